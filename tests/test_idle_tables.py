"""Tables that nobody writes or searches cost few requests, and wake when they are needed."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg2
from harness import Lake, Service, eventually, frames
from harness.outside import postgres

TABLES = int(os.environ.get("IDLE_TABLES", "12"))
NODES = int(os.environ.get("IDLE_NODES", "4"))
SECONDS = int(os.environ.get("IDLE_SECONDS", "8"))
# lakepin makes no commit to such a table, so the catalog shows nothing of an alter.
NO_COMMITS = {"write.metadata.delete-after-commit.enabled": "true"}


def test_idle_tables_cost_little_and_wake(tmp_path):
    with (
        postgres() as uri,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
        closing(psycopg2.connect(uri.replace("+psycopg2", ""))) as database,
    ):
        database.autocommit, cursor = True, database.cursor()
        service = Service(lake, nodes=NODES, indexers=2, memory="16MiB", disk="32MiB")
        names = [f"team{number}.frames" for number in range(TABLES)]
        tables = [lake.create_table(names[0], frames(0, 50), properties=NO_COMMITS)]
        tables += [lake.create_table(name, frames(0, 50)) for name in names[1:]]

        def create(name):
            lake.lakepin("index", "create", name, "--filter=frame_id", "--wait")

        def counters():
            cursor.execute("SELECT sum(xact_commit) FROM pg_stat_database")
            return time.monotonic(), lake.store_stats()["requests"], int(cursor.fetchone()[0])

        def cost_little():
            before = counters()
            time.sleep(SECONDS)
            seconds, *used = (now - then for now, then in zip(counters(), before, strict=True))
            store, catalog = (count / seconds for count in used)
            print(f"a second: {store:.1f} store requests, {catalog:.1f} catalog transactions")
            return store < 2 * TABLES and catalog < 30 + 4 * NODES

        with ThreadPoolExecutor(6) as threads:
            list(threads.map(create, names))
        eventually(cost_little, timeout=120 + 3 * SECONDS)

        lake.lakepin("index", "alter", names[0], "--filter=frame_id,model", "--wait")
        for node in range(NODES):
            eventually(lambda node=node: "model" in str(service.status(names[0], node)["index"]))
        tables[1].append(frames(50, 50))
        written = {"at_least": str(tables[1].current_snapshot().snapshot_id)}
        for node in range(NODES):
            assert service.search(tables[1], node, snapshot=written, count=True)["count"] == 100
