"""W385: a running node takes the index that is created after the loss of its folder."""

import shutil
from contextlib import suppress
from functools import partial
from signal import SIGCONT, SIGSTOP

from changes import writer
from changes.catalogs import NAME, stop
from changes.checks import index_folder, index_status
from harness import Refused, Service, eventually, frames


def test_running_nodes_leave_a_lost_index_for_its_successor(own_lake):
    lake, lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 300)), Service(lake, nodes=2)
    service.index(table, "--text=notes")
    word = {"text": {"query": "slips"}, "limit": 0, "count": True}
    lost = service.search(table, **word)
    assert lost["count"] == 0
    home = index_folder(lake, table).parents[1]
    stop(service.indexers[0])
    shutil.rmtree(home)
    service.start_indexer(0)
    lake.lakepin("index", "create", NAME, "--text=notes", "--stem=notes", "--wait")

    def answer(node):
        with suppress(Refused):
            found = service.search(table, node, **word)
            return found["index_id"] != lost["index_id"] and found

    for node in range(2):
        assert eventually(partial(answer, node))["count"] > 0


def test_an_indexer_that_was_paused_does_not_bring_the_lost_one_back(own_lake):
    lake, lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 300)), Service(lake, nodes=0)
    lake.lakepin("index", "create", NAME, "--text=notes", "--wait")
    home = index_folder(lake, table).parents[1]
    service.indexers[0].send_signal(SIGSTOP)
    shutil.rmtree(home)
    lake.lakepin("index", "create", NAME, "--text=notes", "--stem=notes")
    folder = index_folder(lake, table)
    service.indexers[0].send_signal(SIGCONT)
    head = writer.append(table, frames(300, 100))
    eventually(lambda: index_status(lake, table)["indexed_snapshot"] == str(head))
    assert index_folder(lake, table) == folder
    assert Service(lake, 1, 0).search(table, text={"query": "slips"}, count=True)["count"] > 0
