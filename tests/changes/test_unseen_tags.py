"""A tag from before an alter is refused, even if it was never seen."""

import pytest
from changes.catalogs import (
    NAME,
    await_a_look,
    catalog_at,
    copy_catalog,
    outlast_the_log,
    point_at,
    stop,
)
from changes.checks import outcome, path_of
from changes.test_shifting_definitions import Story


@pytest.fixture
def story(own_service):
    return Story(own_service(nodes=1, memory="0", disk="0"))


def tag(story, table):
    table.refresh().manage_snapshots().create_tag(story.first, "paper").commit()


def alter(story, has_namesake):
    story.stem("a")
    if has_namesake:
        tag(story, story.table)
        await_a_look(story.lake)


def age(lake, table, past):
    """Leaves the table's present metadata file `logged`, `unlogged` or `deleted`."""
    file = table.refresh().metadata_location
    if past != "logged":
        outlast_the_log(table)
    if past == "deleted":
        path_of(lake, file).unlink()


def assert_refused(story):
    assert outcome(story.service, story.table, snapshot={"ref": "paper"}) == "not_found"


@pytest.mark.parametrize(
    ("past", "has_namesake"),
    [
        ("logged", False),
        ("unlogged", False),
        ("deleted", False),
        ("logged", True),
        ("unlogged", True),
        ("deleted", True),
    ],
)
def test_a_restored_tag_does_not_pass_for_a_later_one(story, past, has_namesake):
    service, table = story.service, story.table
    stop(service.indexers[0])
    tag(story, table)
    backup = table.metadata_location
    table.manage_snapshots().remove_tag("paper").commit()
    service.start_indexer(0)
    alter(story, has_namesake)
    stop(service.indexers[0])
    point_at(table, backup)
    age(story.lake, table, past)
    story.append()
    service.start_indexer(0)
    story.commit()
    assert_refused(story)


@pytest.mark.parametrize(
    ("past", "has_namesake"),
    [
        ("deleted", False),
        ("deleted", True),
        ("logged", False),
        ("unlogged", True),
    ],
)
def test_a_clones_tag_does_not_pass_for_a_later_one(story, past, has_namesake):
    uri = copy_catalog(story.lake, "catalog", "clone")
    clone = catalog_at(story.lake, uri).load_table(NAME)
    tag(story, clone)
    alter(story, has_namesake)
    age(story.lake, clone, past)
    story.service.restart_node(0, LAKEPIN_CATALOG=uri)
    assert_refused(story)


@pytest.mark.parametrize("is_bound", [False, True])
def test_a_clones_tag_does_not_pass_for_one_that_was_watched_meanwhile(story, is_bound):
    lake, uri = story.lake, copy_catalog(story.lake, "catalog", "clone")
    clone = catalog_at(lake, uri).load_table(NAME)
    tag(story, clone)
    alter(story, has_namesake=True)
    for _ in range(5):
        age(lake, clone, "deleted")
    for _ in range(10):
        outlast_the_log(story.table)
    await_a_look(lake)
    stop(story.service.indexers[0])
    if is_bound:
        lake.lakepin("index", "bind", NAME, f"--catalog={uri}")
    story.service.restart_node(0, LAKEPIN_CATALOG=uri)
    assert_refused(story)
