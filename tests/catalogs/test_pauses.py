"""A process that is paused inside a statement on SQLite stops no writer."""

import os
import signal
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest
from harness import FRAME_INDEX, LAKEPIN, Service, eventually, frames

NAME = "robots.frames"
SLOW_READS = """
    ALTER TABLE iceberg_tables RENAME TO hidden;
    CREATE VIEW iceberg_tables AS SELECT * FROM hidden WHERE (
        WITH RECURSIVE up(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM up WHERE n < 2000000)
        SELECT count(*) FROM up
    );
"""


def connect(lake, timeout):
    return closing(sqlite3.connect(lake.folder / "catalog.db", timeout, isolation_level=None))


def can_run(lake, statement):
    with connect(lake, timeout=0) as connection:
        try:
            connection.execute(statement).fetchall()
        except sqlite3.OperationalError:
            return False
        return True


def test_a_node_that_is_paused_during_a_read_stops_no_writer(own_lake):
    table, service = own_lake.create_table(NAME, frames(0, 10)), Service(own_lake, nodes=1)
    service.index(table, *FRAME_INDEX)
    service.indexers[0].kill()
    with connect(own_lake, timeout=60) as connection:
        connection.executescript(SLOW_READS)
    for _ in range(3):
        eventually(lambda: not can_run(own_lake, "BEGIN EXCLUSIVE"))
        service.nodes[0].send_signal(signal.SIGSTOP)
        eventually(lambda: can_run(own_lake, "BEGIN EXCLUSIVE"), timeout=30)
        service.nodes[0].send_signal(signal.SIGCONT)


def children_of(process):
    tasks = Path(f"/proc/{process.pid}/task").glob("*/children")
    return [int(pid) for task in tasks for pid in task.read_text().split()]


@pytest.mark.parametrize(
    "who, has_children_paused", [("indexer", False), ("indexer", True), ("command", False)]
)
def test_a_process_that_is_paused_during_its_commit_stops_no_writer(
    own_lake, who, has_children_paused
):
    lake, create = own_lake, ["index", "create", NAME, "--commits", *FRAME_INDEX]
    table = lake.create_table(NAME, frames(0, 10))
    if who == "indexer":
        lake.lakepin(*create)
    with connect(lake, timeout=60) as reader:
        # A commit waits for this reader, and has the lock meanwhile.
        reader.execute("BEGIN")
        reader.execute("SELECT * FROM iceberg_tables").fetchall()
        process = lake.start(who, [LAKEPIN, *(["indexer"] if who == "indexer" else create)])
        eventually(lambda: not can_run(lake, "BEGIN IMMEDIATE"))
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        paused = children_of(process) if has_children_paused else []
        for child in paused:
            os.kill(child, signal.SIGSTOP)
            status = Path(f"/proc/{child}/status")
            eventually(lambda it=status: "(stopped)" in it.read_text())
    try:
        # Nothing can end the lock of a child that is paused too, so writers wait for it.
        assert not (has_children_paused and can_run(lake, "BEGIN EXCLUSIVE"))
    finally:
        for child in paused:
            os.kill(child, signal.SIGCONT)
    eventually(lambda: can_run(lake, "BEGIN EXCLUSIVE"), timeout=15)
    table.refresh().append(frames(10, 10))


def test_a_node_and_an_indexer_go_on_when_their_children_are_killed(own_lake):
    table, service = own_lake.create_table(NAME, frames(0, 10)), Service(own_lake, nodes=1)
    service.index(table, *FRAME_INDEX)

    def kill_children(process):
        return [os.kill(child, signal.SIGKILL) for child in children_of(process)]

    for process in service.nodes[0], service.indexers[0]:
        eventually(lambda process=process: kill_children(process), timeout=30)
    table.refresh().append(frames(10, 10))
    service.catch_up(table)
