"""L380 to L382: what has ended a consent to commits is not forgotten."""

import shutil

import pytest
from changes.catalogs import NAME, stop
from changes.checks import index_folder, index_status
from harness import Service, frames, known_bug

OLD_TRINO = {"trino_query_id": "20240101_000000_00001_abcde"}


@pytest.fixture
def consenting(own_lake):
    """A table with the consent, and its service, whose indexer is stopped."""
    own_lake.commits = False
    table, service = own_lake.create_table(NAME, frames(0, 50)), Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    stop(service.indexers[0])
    return table, service


def restore(backup, home):
    shutil.rmtree(home)
    shutil.copytree(backup, home)


def write_as_an_old_trino(table):
    """Another write follows, so that the snapshot can expire."""
    table.refresh().append(frames(50, 10), snapshot_properties=OLD_TRINO)
    trinos = table.metadata.current_snapshot_id
    table.refresh().append(frames(60, 10))
    return trinos


def is_committed_to(table, service):
    table.refresh().append(frames(70, 10))
    written = table.metadata_location
    service.start_indexer(0)
    service.catch_up(table)
    return table.refresh().metadata_location != written


def test_a_suspension_outlasts_a_restore(own_lake, consenting, tmp_path):
    table, service = consenting
    home = index_folder(own_lake, table).parents[1]
    shutil.copytree(home, tmp_path / "backup")
    trinos = write_as_an_old_trino(table)
    assert not is_committed_to(table, service)
    stop(service.indexers[0])
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    assert not index_status(own_lake, table)["commits"]
    restore(tmp_path / "backup", home)
    has_committed = is_committed_to(table, service)
    with known_bug("L380", "it has committed"):
        assert not has_committed, "it has committed"


def test_an_old_trinos_snapshot_suspends_it_although_it_expired_unseen(consenting):
    table, service = consenting
    trinos = write_as_an_old_trino(table)
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    has_committed = is_committed_to(table, service)
    with known_bug("L381", "it has committed"):
        assert not has_committed, "it has committed"


def test_a_restore_does_not_bring_back_that_of_a_dropped_index(own_lake, consenting, tmp_path):
    table, _ = consenting
    home = index_folder(own_lake, table).parents[1]
    own_lake.lakepin("index", "drop", NAME)
    shutil.copytree(home, tmp_path / "backup")
    own_lake.lakepin("index", "bind", NAME)
    own_lake.lakepin("index", "commits", NAME, "off")
    written = table.refresh().metadata_location
    restore(tmp_path / "backup", home)
    own_lake.lakepin("index", "bind", NAME)
    now = table.refresh().metadata_location
    assert now == written, "it has committed"
