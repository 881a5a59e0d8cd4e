"""Trust in another catalog address must end when the two addresses part."""

import sqlite3
from contextlib import closing

from changes import writer
from harness import FRAME_INDEX, eventually, frames, known_bug
from harness.lake import s3_settings
from pyiceberg.catalog import load_catalog


@known_bug("W27")
def test_a_node_that_a_failover_left_behind_changes_no_other_answer(own_service):
    service = own_service(nodes=4)
    lake = service.lake
    alias, moved = lake.folder / "alias.db", lake.folder / "moved.db"
    alias.symlink_to("catalog.db")
    for node in (1, 2, 3):
        service.restart_node(node, LAKEPIN_CATALOG=f"sqlite:///{alias}")
    # Node 0 must be the first watcher of one of them.
    tables = [lake.create_table(f"robots.t{number}", frames(0, 100)) for number in range(24)]
    for table in tables:
        service.index(table, *FRAME_INDEX)
    first = [table.refresh().metadata.current_snapshot_id for table in tables]
    for table in tables:
        head = writer.append(table, frames(100, 50))
        table.refresh().manage_snapshots().create_tag(head, "paper").commit()
    for table in tables:
        service.catch_up(table)
    eventually(lambda: service.status(tables[0], 1)["nodes"] == 4)
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as original:
        with closing(sqlite3.connect(moved)) as copy:
            original.backup(copy)
    (link := lake.folder / "link").symlink_to("moved.db")
    link.replace(alias)
    catalog = load_catalog("default", uri=f"sqlite:///{moved}", **s3_settings(lake.endpoint))
    for table, snapshot in zip(tables, first, strict=True):
        catalog.load_table(table.name()).manage_snapshots().create_tag(snapshot, "paper").commit()
    wanted = {"snapshot": {"ref": "paper"}, "count": True}

    def counts():
        return {service.search(it, node, **wanted)["count"] for it in tables for node in (1, 2, 3)}

    eventually(lambda: 100 in counts())
    assert counts() == {100}
