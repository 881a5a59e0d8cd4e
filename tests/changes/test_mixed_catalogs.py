"""A node takes no other's word on a table, unless both read the same catalog."""

import sqlite3
from contextlib import closing

from changes import writer
from harness import FRAME_INDEX, eventually, frames, kept_tag


def test_nodes_on_a_clone_do_not_change_the_answers_of_the_others(own_service):
    service = own_service(nodes=4)
    lake, clone_file = service.lake, service.lake.folder / "clone.db"
    # Of four nodes, one asks the others about each table.
    tables = [lake.create_table(f"robots.t{number}", frames(0, 100)) for number in range(3)]
    for table in tables:
        service.index(table, *FRAME_INDEX)
        kept_tag(lake, table, "paper")
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as original:
        with closing(sqlite3.connect(clone_file)) as copy:
            original.backup(copy)
    clone_uri = f"sqlite:///{clone_file}"
    for table in tables:
        kept_tag(lake, table, "paper", writer.append(table, frames(100, 50)))
        service.catch_up(table)

    for node in range(4):
        service.restart_node(node, LAKEPIN_CATALOG=clone_uri)
    for node in range(4):
        service.restart_node(node)
        for table in tables:
            eventually(lambda table=table, node=node: service.status(table, node)["nodes"] == 4)
            answer = service.search(table, node, snapshot={"ref": "paper"}, count=True)
            assert answer["count"] == 150
        service.restart_node(node, LAKEPIN_CATALOG=clone_uri)
