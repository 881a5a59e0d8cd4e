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
        Lake(tmp_path, catalog_uri=uri) as lake,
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

    def answer(self, method, target, headers, body):
        if not self.is_well.is_set():
            self.held.append(target)
            self.lock.release()
            self.is_well.wait()
            self.lock.acquire()
        return super().answer(method, target, headers, body)


def test_few_nodes_turn_to_a_catalog_that_stalls(tmp_path):
    """H59."""
    with Lake(tmp_path) as lake, (rest := Stalling(lake.catalog)).serving() as uri:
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
