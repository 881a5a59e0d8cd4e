"""An index has served a copy for a while, and `bind` has given it back to the original."""

from datetime import UTC, datetime

import pytest
from changes import writer
from changes.catalogs import NAME, indexed, rename_together, stop
from changes.checks import outcome, path_of
from harness import frames


@pytest.mark.parametrize("metadata_files", ["kept", "deleted"])
@pytest.mark.parametrize("copy_changes", ["not at all", "by a commit", "by a rollback"])
def test_as_of_follows_the_table_s_own_history(own_service, copy_changes, metadata_files):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    first, second = table.metadata.current_snapshot_id, writer.append(table, frames(300, 100))
    service.catch_up(table)
    stop(service.indexers[0])
    lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
    rename_together(lake, frames="aside", copy="frames")
    service.start_indexer(0)
    copy, original = map(lake.catalog.load_table, [NAME, "robots.aside"])

    if copy_changes == "by a rollback":
        copy.manage_snapshots().set_current_snapshot(first).commit()
    elif copy_changes == "by a commit":
        writer.append(copy, frames(400, 100))
    service.catch_up(copy)
    then = {"as_of": datetime.now(UTC).isoformat()}
    writer.append(copy, frames(500, 100))
    service.catch_up(copy)

    third = writer.append(original, frames(600, 100))
    writer.append(original, frames(700, 100))
    assert writer.expire(original, third)
    lake.lakepin("index", "bind", "robots.aside")
    service.catch_up(original)
    if metadata_files == "deleted":
        for earlier in original.refresh().metadata.metadata_log:
            path_of(lake, earlier.metadata_file).unlink()
        if outcome(service, original, snapshot=then) == "snapshot_expired":
            return
    assert service.search(original, snapshot=then)["snapshot"]["id"] == str(second)
