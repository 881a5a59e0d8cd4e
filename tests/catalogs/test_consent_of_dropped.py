"""`index commits off` also ends the consent of the indexes that a table had before (L108)."""

import pytest
from changes.catalogs import NAME
from harness import Service, frames


@pytest.mark.parametrize("has_successor", [False, True])
def test_no_dropped_index_commits_after_off(own_lake, has_successor):
    lake, lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 50)), Service(lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    lake.lakepin("index", "drop", NAME)
    if has_successor:
        lake.lakepin("index", "create", NAME, "--filter=frame_id", "--wait")
    lake.lakepin("index", "commits", NAME, "off")
    if has_successor:
        lake.lakepin("index", "drop", NAME)
    head = table.refresh().current_snapshot().snapshot_id
    table.manage_snapshots().create_tag(head, "paper").commit()
    written = table.refresh().metadata_location

    refused = lake.lakepin("keep", NAME, "paper", "--release", check=False)
    assert refused.returncode and "use an engine" in refused.stderr
    if not has_successor:
        lake.lakepin("index", "bind", NAME)
        assert table.refresh().metadata_location == written
        table.append(frames(50, 50))
        written = table.metadata_location
        service.catch_up(table)
    assert table.refresh().metadata_location == written
