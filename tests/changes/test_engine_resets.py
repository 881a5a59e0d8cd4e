"""An engine's commit removes what lakepin has put in the table's metadata."""

import pytest
from changes import writer
from changes.catalogs import NAME, indexed, stop
from changes.checks import check, check_exact, index_folder
from harness import eventually, frames, known_bug
from pyiceberg.table.update import RemovePropertiesUpdate, RemoveSnapshotRefUpdate


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "restarted"])
def test_a_replace_that_resets_the_properties_keeps_the_index(own_service, is_running):
    """Trino's CREATE OR REPLACE keeps the history and the tags, but no property."""
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder, kept = index_folder(lake, table), table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    if not is_running:
        stop(service.indexers[0])
    removals = list(table.refresh().properties)
    updates = RemovePropertiesUpdate(removals=removals), RemoveSnapshotRefUpdate(ref_name="main")
    lake.catalog.commit_table(table, (), updates)
    writer.append(table.refresh(), frames(5000, 100))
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
