"""Histories that could give a snapshot or a tag another definition. Each test also has a case
without the trigger."""

import shutil

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, await_record, point_at, stop
from changes.checks import index_folder, outcome
from harness import eventually, kept_tag
from harness.rest import RestCatalog


class Story:
    """A table whose definitions differ in how many of its two text columns are stemmed."""

    def __init__(self, service):
        self.service, self.lake = service, service.lake
        rows = pa.table({"a": ["towel", "cup"], "b": ["cup", "towel"]})
        self.table = self.lake.create_table(NAME, rows)
        service.index(self.table, "--text=a,b")
        self.first = self.table.metadata.current_snapshot_id

    def stemmed(self, **snapshot):
        request = {"text": {"query": "towels", "columns": ["a", "b"]}, "count": True}
        request |= {"snapshot": snapshot} if snapshot else {}
        eventually(lambda: outcome(self.service, self.table, **request) == "ok")
        return self.service.search(self.table, **request)["count"]

    def exact(self, *snapshots):
        return [self.stemmed(exact=str(snapshot)) for snapshot in snapshots]

    def stem(self, *columns):
        self.lake.lakepin("index", "alter", NAME, f"--stem={','.join(columns)}", "--wait")
        eventually(lambda: self.stemmed() == len(columns))

    def append(self):
        return writer.append(self.table, pa.table({"a": ["cup"], "b": ["cup"]}))

    def commit(self):
        snapshot = self.append()
        self.service.catch_up(self.table)
        return snapshot

    def go_to(self, snapshot):
        self.table.refresh().manage_snapshots().set_current_snapshot(snapshot).commit()
        self.service.catch_up(self.table)

    def lose_the_folder(self):
        """The record lists the latest versions, so ten commits come first."""
        for _ in range(10):
            self.commit()
        await_record(self.lake, self.table)
        folder = index_folder(self.lake, self.table)
        stop(self.service.indexers[0])
        shutil.rmtree(folder)
        self.service.restart_node(0)
        self.service.start_indexer(0)


@pytest.fixture
def story(own_service):
    return Story(own_service(nodes=1, memory="0", disk="0"))


@pytest.mark.parametrize("is_kept_again", [False, True])
def test_a_restore_brings_back_the_definition_of_a_name_that_was_kept_again(story, is_kept_again):
    story.lake.lakepin("keep", NAME, "paper")
    backup = story.table.refresh().metadata_location
    story.lake.lakepin("keep", NAME, "paper", "--release")
    story.stem("a")
    if is_kept_again:
        story.lake.lakepin("keep", NAME, "paper")
    point_at(story.table, backup)
    story.service.restart_node(0)
    assert story.stemmed(ref="paper") == 0


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_a_rollback_that_is_undone_changes_no_snapshot_in_between(story, is_rolled_back):
    between, head = story.commit(), story.commit()
    story.stem("a")
    if is_rolled_back:
        story.go_to(story.first)
        story.go_to(head)
    assert story.exact(between) == [0]


@pytest.mark.parametrize("is_altered", [False, True])
def test_a_borrowers_takeover_changes_no_snapshot_of_the_original(story, is_altered):
    lake, backup = story.lake, story.table.refresh().metadata_location
    older = [story.commit() for _ in range(4)][:-1]
    stop(story.service.indexers[0])
    if is_altered:
        lake.lakepin("index", "alter", NAME, "--stem=a")
    newest = story.table.refresh().metadata_location
    point_at(story.table, backup)
    story.table = lake.catalog.rename_table(NAME, "robots.renamed")
    story.append()
    story.service.start_indexer(0)
    story.service.catch_up(story.table)
    eventually(lambda: story.stemmed() == is_altered)
    stop(story.service.indexers[0])
    story.table = lake.catalog.register_table(NAME, newest)
    story.service.start_indexer(0)
    story.commit()
    before = story.exact(*older)
    story.lose_the_folder()
    assert story.exact(*older) == before


@pytest.mark.parametrize("dies_midway", [False, True])
def test_an_alter_that_was_called_off_defines_no_later_tag(story, dies_midway):
    lake, indexer = story.lake, story.service.indexers[0]
    await_record(lake, story.table)
    registry = next(lake.objects.rglob("_lakepin/*.json"))
    if dies_midway:
        lake.store("faults", [{"fault": "unavailable", "key": "state.json$", "methods": ["PUT"]}])
    else:
        stop(indexer)
    lake.lakepin("index", "alter", NAME, "--stem=a")
    eventually(lambda: registry.read_text().count('"snapshot_ids"') == 1 + dies_midway)
    indexer.kill()
    indexer.wait()
    lake.store("faults", [])
    lake.lakepin("keep", NAME, "draft", f"--snapshot={story.append()}")
    lake.lakepin("index", "alter", NAME, "--stem=")
    lake.lakepin("keep", NAME, "paper", f"--snapshot={story.append()}")
    story.service.start_indexer(0)
    assert story.stemmed(ref="paper") == story.stemmed(ref="draft") == 0


@pytest.mark.parametrize("is_altered_again", [False, True])
def test_a_record_from_before_a_takeover_does_not_undo_it(story, is_altered_again):
    lake, table = story.lake, story.table
    second = story.commit()
    await_record(lake, table)
    older = {key: it for key, it in table.refresh().properties.items() if key != "lakepin.record"}
    story.stem("a")
    snapshots = [story.first, second, story.commit()]
    story.commit()
    folder = index_folder(lake, table)
    stop(story.service.indexers[0])
    newer = set(table.refresh().properties) - set(older) - {"lakepin.record"}
    table.transaction().remove_properties(*newer).set_properties(older).commit_transaction()
    shutil.rmtree(folder)
    if is_altered_again:
        lake.lakepin("index", "alter", NAME, "--stem=a,b")
    story.service.restart_node(0)
    story.service.start_indexer(0)
    assert story.stemmed() in (1, 1 + is_altered_again)
    assert story.exact(*snapshots) == [0, 1, 1]


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_snapshot_that_is_built_again_does_not_take_its_tags_definition(story, is_kept):
    second = story.commit()
    if is_kept:
        story.lake.lakepin("keep", NAME, "paper")
    story.stem("a")
    story.commit()
    story.stem("a", "b")
    before = story.exact(story.first, second)
    story.lose_the_folder()
    assert story.exact(story.first, second) == before


@pytest.mark.parametrize("is_released", [False, True])
def test_a_tag_that_an_engine_sets_anew_has_its_kept_words_until_a_release(story, is_released):
    kept_tag(story.lake, story.table, "paper")
    story.stem("a")
    stop(story.service.indexers[0])
    if is_released:
        story.lake.lakepin("keep", NAME, "paper", "--release")
    else:
        story.table.refresh().manage_snapshots().remove_tag("paper").commit()
    story.table.refresh().manage_snapshots().create_tag(story.first, "paper").commit()
    story.service.start_indexer(0)
    story.commit()
    if is_released:
        assert outcome(story.service, story.table, snapshot={"ref": "paper"}) == "not_found"
    else:
        assert story.stemmed(ref="paper") == 0
    story.lake.lakepin("keep", NAME, "paper")
    assert story.stemmed(ref="paper") == is_released


@pytest.fixture
def unbound(own_lake):
    """Another address of the same catalog."""
    with RestCatalog(own_lake.catalog).serving() as uri:
        yield uri


def test_an_unbound_address_neither_keeps_nor_releases_a_name_until_it_is_bound(story, unbound):
    lake, there = story.lake, f"--catalog={unbound}"
    lake.lakepin("keep", NAME, "paper")
    story.stem("a")
    story.table.refresh().manage_snapshots().create_tag(story.first, "poster").commit()
    for command in (["paper", "--release"], ["poster"], ["new"]):
        assert "index bind" in lake.lakepin("keep", NAME, *command, there, check=False).stderr
    assert story.stemmed(ref="paper") == 0
    assert outcome(story.service, story.table, snapshot={"ref": "poster"}) == "not_found"
    lake.lakepin("index", "bind", NAME, "--add", there)
    lake.lakepin("keep", NAME, "poster", there)
    assert story.stemmed(ref="poster") == 1
