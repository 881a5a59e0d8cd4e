"""Trust in a peer must end when a failover parts its catalog from that of the node."""

import sqlite3
import time
from contextlib import closing

import pytest
from changes import writer
from changes.catalogs import catalog_at, copy_catalog, stop
from changes.checks import outcome
from harness import FRAME_INDEX, eventually, frames, kept_tag
from harness.lake import s3_settings
from pyiceberg.catalog import load_catalog

MOVED_NODES = (1, 2, 3)
PAPER = {"snapshot": {"ref": "paper"}, "count": True}


def move_the_tag_on(lake, table):
    """It can be searched on the snapshot before the new head too, if it goes back there."""
    kept_tag(lake, table, "paper")
    kept_tag(lake, table, "paper", writer.append(table, frames(100, 50)))


def fail_over(service):
    """Leaves node 0 and the indexer on the old catalog. Returns its tables, and the new catalog."""
    lake = service.lake
    alias, moved = lake.folder / "alias.db", lake.folder / "moved.db"
    alias.symlink_to("catalog.db")
    for node in MOVED_NODES:
        service.restart_node(node, LAKEPIN_CATALOG=f"sqlite:///{alias}")
    # Node 0 must be the first watcher of one of them.
    tables = [lake.create_table(f"robots.t{number}", frames(0, 100)) for number in range(24)]
    for table in tables:
        service.index(table, *FRAME_INDEX)
    for table in tables:
        move_the_tag_on(lake, table)
    for table in tables:
        service.catch_up(table)
    eventually(lambda: service.status(tables[0], 1)["nodes"] == 4)
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as original:
        with closing(sqlite3.connect(moved)) as copy:
            original.backup(copy)
    (link := lake.folder / "link").symlink_to("moved.db")
    link.replace(alias)
    return tables, load_catalog("default", uri=f"sqlite:///{moved}", **s3_settings(lake.endpoint))


def test_a_node_that_a_failover_left_behind_changes_no_other_answer(own_service):
    service = own_service(nodes=4)
    tables, catalog = fail_over(service)
    for table in tables:
        first = table.refresh().current_snapshot().parent_snapshot_id
        catalog.load_table(table.name()).manage_snapshots().create_tag(first, "paper").commit()

    def counts():
        return {service.search(it, node, **PAPER)["count"] for it in tables for node in MOVED_NODES}

    eventually(lambda: 100 in counts())
    assert counts() == {100}


def test_no_node_goes_on_following_the_catalog_that_a_failover_left_behind(own_service):
    service = own_service(nodes=4)
    tables, catalog = fail_over(service)
    service.indexers[0].kill()
    for table in tables:
        moved = catalog.load_table(table.name())
        moved.manage_snapshots().create_tag(moved.metadata.current_snapshot_id, "later").commit()

    def has_tag(table, node):
        return "later" in [tag["name"] for tag in service.status(table, node)["tags"]]

    # No query has made the nodes read their catalog.
    eventually(lambda: all(has_tag(table, node) for table in tables for node in MOVED_NODES))


def test_no_node_believes_peers_whom_the_same_address_leads_to_an_old_catalog(
    own_service, monkeypatch
):
    """W145."""
    lake = (service := own_service(nodes=6)).lake
    tables = [lake.create_table(f"robots.t{number}", frames(0, 100)) for number in range(12)]
    for table in tables:
        lake.lakepin("index", "create", ".".join(table.name()), "--filter=frame_id", "--wait")
        move_the_tag_on(lake, table)
    for table in tables:
        service.catch_up(table)
    (moved := lake.folder / "moved").mkdir()
    catalog = catalog_at(lake, copy_catalog(lake, "catalog", "moved/catalog"))
    for table in tables:
        first = table.current_snapshot().parent_snapshot_id
        catalog.load_table(table.name()).manage_snapshots().create_tag(first, "paper").commit()
    # The address is spelled alike, and leads elsewhere from another folder.
    for node in service.nodes:
        monkeypatch.chdir(lake.folder if node else moved)
        service.restart_node(node, LAKEPIN_CATALOG="sqlite:////proc/self/cwd/catalog.db")
    for table in tables:
        service.catch_up(table)
    eventually(lambda: service.status(tables[0], 0)["nodes"] == 6)
    assert {service.search(table, 0, **PAPER)["count"] for table in tables} == {100}


@pytest.mark.parametrize("successor", ["moved.db", "unreachable/catalog.db"])
def test_a_running_node_that_a_failover_parts_from_its_peers_serves_no_deleted_row(
    own_service, monkeypatch, successor
):
    """W145. All the watchers stay on the old catalog, at an address that is spelled alike."""
    lake = (service := own_service(nodes=6)).lake
    tables = [lake.create_table(f"robots.t{number}", frames(0, 100)) for number in range(10)]
    for table in tables:
        lake.lakepin("index", "create", ".".join(table.name()), "--filter=frame_id", "--wait")
        kept_tag(lake, table, "paper")
    (own := lake.folder / "own").mkdir()
    (own / "catalog.db").symlink_to("../catalog.db")
    for node in service.nodes:
        monkeypatch.chdir(lake.folder if node else own)
        service.restart_node(node, LAKEPIN_CATALOG="sqlite:////proc/self/cwd/catalog.db")
    for table in tables:
        service.catch_up(table)
    eventually(lambda: service.status(tables[0], 0)["nodes"] == 6)
    stop(service.indexers[0])
    catalog = catalog_at(lake, copy_catalog(lake, "catalog", "moved"))
    for table in tables:
        moved = catalog.load_table(table.name())
        moved.delete("frame_id < 50")
        moved.manage_snapshots().create_tag(moved.metadata.current_snapshot_id, "paper").commit()
    (own / "link").symlink_to(f"../{successor}")
    (own / "link").replace(own / "catalog.db")
    stale_at = time.monotonic() + 60

    def outcomes(**request):
        return {outcome(service, it, node=0, deadline_ms=5000, **request) for it in tables}

    assert "ok" not in outcomes(**PAPER)
    while time.monotonic() < stale_at and "ok" in outcomes():
        time.sleep(0.5)
    assert "ok" not in outcomes()
