"""What the catalog has to bear does not grow with the nodes."""

import os
import threading
import time
from contextlib import closing

import psycopg2
import requests
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.outside import postgres
from harness.rest import RestCatalog

NODES = int(os.environ.get("CATALOG_LOAD_NODES", "30"))
SMALL = {"memory": "8MiB", "disk": "16MiB", "LAKEPIN_THREADS": "1"}
STALL_SECONDS = 14


def indexed_table(lake):
    table = lake.create_table("robots.frames", frames(0, 100))
    service = Service(lake, nodes=1)
    service.index(table, *FRAME_INDEX)
    service.close()
    return table


def are_ready(service):
    return all(requests.get(f"{url}/readyz").ok for url in service.urls)


def test_nodes_that_start_together_need_few_connections(tmp_path):
    with (
        postgres() as uri,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
        closing(psycopg2.connect(uri.replace("+psycopg2", ""))) as database,
    ):
        table, counts, is_over = indexed_table(lake), [], threading.Event()
        database.autocommit, cursor = True, database.cursor()

        def count():
            while not is_over.wait(0.01):
                cursor.execute("SELECT sum(numbackends) FROM pg_stat_database")
                counts.append(cursor.fetchone()[0])

        (counter := threading.Thread(target=count, daemon=True)).start()
        service = Service(lake, nodes=NODES, indexers=0, **SMALL)
        eventually(lambda: are_ready(service))
        service.catch_up(table)
        is_over.set()
        counter.join()
        print(f"{NODES} nodes had at most {max(counts) - counts[0]} connections")
        assert 3 <= max(counts) - counts[0] <= 22


class Stalling(RestCatalog):
    def __init__(self, catalog):
        super().__init__(catalog)
        self.is_well, self.held = threading.Event(), []
        self.is_well.set()
        self.loads = 0

    def answer(self, method, target, headers, body):
        self.loads += method == "GET" and target.endswith("/frames")
        if not self.is_well.is_set():
            self.held.append(target)
            self.lock.release()
            self.is_well.wait()
            self.lock.acquire()
        return super().answer(method, target, headers, body)


def test_few_nodes_turn_to_a_catalog_that_stalls(tmp_path):
    """H59."""
    with Lake(tmp_path, commits=True) as lake, (rest := Stalling(lake.catalog)).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table = indexed_table(lake)
        service = Service(lake, nodes=NODES, **SMALL)
        eventually(lambda: are_ready(service))
        rest.is_well.clear()
        # An idle table is read only every 10 s.
        eventually(lambda: sum(target.endswith("/frames") for target in rest.held) >= 3)
        request = {"snapshot": {"ref": "main"}, "deadline_ms": 2500}
        search = {"json": request, "timeout": 60}
        for url in service.urls:
            path = f"{url}/v1/tables/robots.frames/search"
            threading.Thread(target=requests.post, args=[path], kwargs=search).start()
        time.sleep(STALL_SECONDS)
        held, ended_at = len(rest.held), time.monotonic()
        rest.is_well.set()
        table.append(frames(100, 10))
        service.catch_up(table)
        print(f"{NODES} nodes: {held} requests, back after {time.monotonic() - ended_at:.1f} s")
        assert held <= 5 * STALL_SECONDS


def test_all_nodes_check_each_version_at_a_bounded_rate(tmp_path):
    """W219."""
    with Lake(tmp_path, commits=True) as lake, (rest := Stalling(lake.catalog)).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table = indexed_table(lake)
        service = Service(lake, nodes=NODES, **SMALL)
        eventually(lambda: are_ready(service))
        service.catch_up(table)
        began, rest.loads, delays = time.monotonic(), 0, []
        for commit in range(1, 11):
            table.refresh().append(frames(100 * commit, 10))
            committed_at = time.monotonic()
            service.catch_up(table)
            delays.append(time.monotonic() - committed_at)
        rate = rest.loads / (time.monotonic() - began)
        print(
            f"{NODES} nodes: {rate:.0f} loads a second, all searchable within {max(delays):.1f} s"
        )
        # Beside the checks, the watchers poll, the planner does, and every node renews its trust.
        assert rate <= 50 + 15 + 15 + NODES / 20


def test_nodes_whose_catalog_hangs_hold_up_no_other(tmp_path):
    """W219."""
    with Lake(tmp_path, commits=True) as lake, (rest := Stalling(lake.catalog)).serving() as uri:
        table, hung = indexed_table(lake), range(2, NODES)
        service = Service(lake, nodes=NODES, **SMALL)
        for node in hung:
            service.restart_node(node, LAKEPIN_CATALOG=uri)
        eventually(lambda: are_ready(service))
        table.refresh().append(frames(100, 10))
        service.catch_up(table)
        rest.is_well.clear()
        try:
            for commit in range(2, 8):
                table.refresh().append(frames(100 * commit, 10))
                head = {"snapshot": {"at_least": str(table.current_snapshot().snapshot_id)}}
                service.search(table, 0, **head)
                service.search(table, 1, **head, deadline_ms=5000)
        finally:
            rest.is_well.set()
