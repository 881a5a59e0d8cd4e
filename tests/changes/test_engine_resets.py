"""An engine's commit removes what lakepin has put in the table's metadata."""

import pytest
from changes import writer
from changes.catalogs import NAME, copy_catalog, indexed, stop
from changes.checks import check, check_exact, index_folder, index_status
from harness import eventually, frames, known_bug
from pyiceberg.table.update import RemovePropertiesUpdate, RemoveSnapshotRefUpdate


def replace(lake, table):
    """Trino's CREATE OR REPLACE keeps the history and the tags, but no property."""
    removals = list(table.refresh().properties)
    updates = RemovePropertiesUpdate(removals=removals), RemoveSnapshotRefUpdate(ref_name="main")
    lake.catalog.commit_table(table, (), updates)
    writer.append(table.refresh(), frames(5000, 100))


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "restarted"])
def test_a_replace_that_resets_the_properties_keeps_the_index(own_service, is_running):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder, kept = index_folder(lake, table), table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    if not is_running:
        stop(service.indexers[0])
    replace(lake, table)
    if not is_running:
        service.start_indexer(0)
    check(service, table)
    check_exact(service, table, kept, ref="paper")
    eventually(lambda: "lakepin.index" in table.refresh().properties)
    assert index_folder(lake, table) == folder


@known_bug("L29")
def test_a_kept_snapshot_outlives_an_expiry_that_had_chosen_it(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    first = table.metadata.current_snapshot_id
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    eventually(lambda: all(ref.snapshot_id != first for ref in table.refresh().refs().values()))
    expiry = table.maintenance.expire_snapshots().by_id(first)
    lake.lakepin("keep", NAME, "paper", f"--snapshot={first}")
    expiry.commit()
    assert "paper" in table.refresh().refs()


def test_a_copy_that_takes_the_originals_name_keeps_its_index_through_a_replace(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    copy = lake.catalog.register_table("robots.trial", table.refresh().metadata_location)
    service.index(copy, "--filter=frame_id")
    own = index_status(lake, copy)["location"]
    stop(service.indexers[0])
    lake.catalog.drop_table(NAME)
    copy = lake.catalog.rename_table("robots.trial", NAME)
    replace(lake, copy)
    assert index_status(lake, copy)["location"] == own


def test_an_index_that_was_dropped_after_a_restore_does_not_come_back(own_service):
    service = own_service(nodes=1)
    short_log = {"write.metadata.previous-versions-max": "3"}
    lake, (table, _) = service.lake, indexed(service, properties=short_log)
    copy_catalog(lake, "catalog", "backup")
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    stop(service.indexers[0])
    copy_catalog(lake, "backup", "catalog")
    lake.lakepin("index", "drop", NAME)
    for first in range(400, 405):
        writer.append(table.refresh(), frames(first, 1))
    replace(lake, table)
    assert lake.lakepin("index", "status", NAME, check=False).returncode == 3
