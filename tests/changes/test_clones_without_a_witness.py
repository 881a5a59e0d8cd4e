"""A clone at the original's address decides nothing where it can be told apart (L92).

No commit shows that: lakepin makes none, or no indexer runs.
"""

import pytest
from changes import writer
from changes.catalogs import NAME, copy_catalog, stop
from changes.checks import index_folder, index_objects, index_status
from changes.test_clones import Forked
from harness import FRAME_INDEX, eventually, frames

DECISIONS = [("alter", NAME, "--remove=force"), ("drop", NAME)]


def set_a_property(table, key):
    table.refresh().transaction().set_properties({key: "set"}).commit_transaction()


@pytest.fixture
def catalog(own_lake):
    with (catalog := Forked(own_lake)).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        yield catalog


@pytest.mark.parametrize("commits", [False, True])
def test_another_database_is_refused_while_no_indexer_runs(own_lake, own_service, commits):
    lake, own_lake.commits = own_lake, commits
    table, service = lake.create_table(NAME, frames(0, 10)), own_service(nodes=1)
    service.index(table, *FRAME_INDEX)
    stop(service.indexers[0])
    before, file = index_status(lake, table), lake.folder / "catalog.db"
    copy_catalog(lake, "catalog", "clone")
    original = file.rename(lake.folder / "original.db")
    (lake.folder / "clone.db").rename(file)
    others = [("commits", NAME, "off" if commits else "on"), ("folders", NAME, "--add=s3://lake/a")]
    for decision in [*DECISIONS, *others]:
        done = lake.lakepin("index", *decision, check=False)
        assert done.returncode == 2 and "another database" in done.stderr
    original.rename(file)
    assert index_status(lake, table) == before
    for decision in DECISIONS:
        lake.lakepin("index", *decision)


@pytest.mark.parametrize("commits", [False, True])
def test_so_is_a_table_that_lacks_a_commit_which_the_index_has_seen(
    own_lake, own_service, catalog, commits
):
    lake, own_lake.commits = own_lake, commits
    table, service = lake.create_table(NAME, frames(0, 10)), own_service(nodes=1)
    service.index(table, *FRAME_INDEX)
    catalog.fork()
    # The clone still has the newest snapshot.
    table.refresh().update_schema().rename_column("video_uri", "video").commit()
    service.catch_up(table)
    stop(service.indexers[0])
    for decision in DECISIONS:
        done = catalog.in_the_clone("index", *decision)
        assert done.returncode == 2 and "a commit that it lacks" in done.stderr
    for decision in DECISIONS:
        lake.lakepin("index", *decision)


@pytest.mark.parametrize("changed", [["clone"], ["original"], ["original", "clone"]], ids="+".join)
def test_on_rest_an_indexer_tells_a_clone_by_its_table(own_lake, own_service, catalog, changed):
    lake, own_lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 10)), own_service(nodes=1)
    service.index(table, *FRAME_INDEX)
    catalog.fork()
    for which in changed:
        set_a_property(catalog.clone.load_table(NAME) if which == "clone" else table, which)
    done = catalog.in_the_clone("index", "drop", NAME)
    assert done.returncode == 2 and "other commits" in done.stderr
    writer.append(table, frames(10, 10))
    for decision in DECISIONS:
        lake.lakepin("index", *decision)


def test_an_indexer_in_the_same_database_allows_a_purge_without_commits(own_lake, own_service):
    lake, own_lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 10)), own_service(nodes=1)
    service.index(table, *FRAME_INDEX)
    folder = index_folder(lake, table)
    lake.lakepin("index", "drop", NAME, "--purge")
    eventually(lambda: not index_objects(folder))
