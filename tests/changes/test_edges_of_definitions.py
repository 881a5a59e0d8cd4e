"""Histories in which little is left to show which definition a tag or a snapshot has."""

import shutil

import pytest
from changes.catalogs import NAME, await_record, point_at
from changes.checks import index_folder
from changes.test_shifting_definitions import Story
from harness import eventually


@pytest.fixture
def story(own_service):
    return Story(own_service(nodes=1, memory="0", disk="0"))


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_takeover_that_has_served_outlasts_its_planner_and_the_folder(story, is_lost):
    lake, indexer = story.lake, story.service.indexers[0]
    await_record(lake, story.table)
    registry, folder = next(lake.objects.rglob("_lakepin/*.json")), index_folder(lake, story.table)

    def refuse_writes_to(key):
        lake.store("faults", [{"fault": "unavailable", "key": key, "methods": ["PUT"]}])

    refuse_writes_to("state.json$")
    state = (folder / "state.json").read_text()
    lake.lakepin("index", "alter", NAME, "--stem=a")
    eventually(lambda: '"announced"' in registry.read_text())
    refuse_writes_to(registry.name)
    eventually(lambda: (folder / "state.json").read_text() != state)
    indexer.kill()
    indexer.wait()
    lake.store("faults", [])
    story.service.restart_node(0)
    before = story.exact(story.first)
    story.append()
    if is_lost:
        shutil.rmtree(folder)
    story.service.restart_node(0)
    story.service.start_indexer(0)
    story.commit()
    assert story.exact(story.first) >= before


@pytest.mark.parametrize("is_lost", [False, True])
def test_an_alter_in_another_history_changes_no_snapshot_that_a_restore_brings_back(story, is_lost):
    table = story.table
    oldest = table.refresh().metadata_location
    older = [story.commit() for _ in range(5)][:-1]
    await_record(story.lake, table)
    newest = table.refresh().metadata_location
    point_at(table, oldest)
    story.commit()
    story.stem("a")
    if is_lost:
        story.lose_the_folder()
        story.commit()
    point_at(table, newest)
    story.commit()
    assert story.exact(*older) == [0, 0, 0, 0]
