"""No client's or table's long work keeps another's short work waiting."""

import json
import os
import re
from collections import Counter
from contextlib import closing, suppress
from http.client import HTTPConnection
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Lake, Service, eventually

TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
TASKS_LOGGED = "info,lakepin_indexer::work::exchange=debug"


def ticks_by_niceness(process):
    """The CPU time of its threads, by how much nicer they are than this process."""
    ticks = Counter()
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = (thread / "stat").read_text().rpartition(")")[2].split()
            ticks[int(fields[16]) - os.nice(0)] += int(fields[11])
    return ticks


@pytest.mark.own_cores(4)
def test_a_bulk_query_on_many_segments_works_at_its_own_priority_and_is_charged(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, nodes=1)
        rows = pa.table({"uri": [f"s3://videos/Site/{row:030}.mp4" for row in range(60_000)]})
        table = lake.create_table("robots.videos", rows)
        service.index(table, "--filter=uri", "--max-segment-rows=500")
        costly = " OR ".join(f"uri ILIKE '%x{number}y%'" for number in range(100))
        before = ticks_by_niceness(service.nodes[0])
        answer = service.search(table, filter=costly, priority="bulk", explain=True)
        spent = ticks_by_niceness(service.nodes[0]) - before
        assert answer["explain"]["segments_visited"] > 100
        assert spent.total() > 2 * spent[0]
        assert answer["explain"]["cpu_ms"] > spent.total() * TICK_MS / 2


ENDLESS = {
    "like": {"filter": " OR ".join(f"log LIKE '%{'x_' * 490}y{it}%'" for it in range(40))},
    "phrase": {"text": {"query": f'"{"x " * 127}1"'}},
}


def service_with_long_logs(lake, nodes):
    service = Service(lake, nodes=nodes, LAKEPIN_THREADS="2")
    logs = pa.table({"log": [f"{'x ' * 2_000_000}{row}" for row in range(8)]})
    service.index(lake.create_table("robots.logs", logs), "--filter=log", "--text=log")
    notes = pa.table({"id": range(300), "note": ["the cup slipped"] * 300})
    service.index(lake.create_table("robots.notes", notes), "--filter=id", "--text=note")
    return service


def greedy_queries(service, client="greedy"):
    queries = service.http.get(f"{service.urls[0]}/v1/queries").json()["queries"]
    return [query for query in queries if query["client"] == f"name {client}"]


def send_greedily(service, requests, client="greedy"):
    """Leaves each of the `requests` under way on a connection of its own."""
    for number, request in enumerate(requests):
        connection = HTTPConnection(service.addresses[number % len(service.addresses)])
        service.lake.enter_context(closing(connection))
        body = json.dumps(request | {"count": True, "deadline_ms": 60_000})
        headers = {"X-Lakepin-Client": client}
        connection.request("POST", "/v1/tables/robots.logs/search", body, headers)
    eventually(
        lambda: sum(bool(it["lane"]) for it in greedy_queries(service, client)) == len(requests)
    )


@pytest.mark.parametrize(
    "kind, nodes, count", [("like", 1, 2), ("like", 2, 100), ("phrase", 1, 60)]
)
@pytest.mark.own_cores(4)
def test_light_queries_do_not_wait_for_those_that_turn_out_costly(tmp_path, kind, nodes, count):
    with Lake(tmp_path, commits=True) as lake:
        service = service_with_long_logs(lake, nodes)
        # No two have the same shape, so none tells what another costs.
        send_greedily(service, [ENDLESS[kind] | {"select": ["log"] * it} for it in range(count)])
        for light in [
            {"text": {"query": '"cup slipped"'}},
            {"distinct_by": "id"},
            {"limit": 200},
            {"filter": "id IN (SELECT id FROM robots.notes WHERE id < 7)"},
            {"facets": ["id"]},
        ]:
            assert service.search("robots.notes", **light)["hits"]
        assert greedy_queries(service)
        eventually(lambda: {query["lane"] for query in greedy_queries(service)} == {"heavy"})


@pytest.mark.own_cores(4)
def test_one_clients_long_computations_leave_threads_for_anothers_heavy_query(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        service = service_with_long_logs(lake, nodes=1)
        # It then admits as many at once as the coordinators of a large cluster send to each node.
        count = 49 + len(os.sched_getaffinity(0))
        service.restart_node(0, LAKEPIN_THREADS=str(count))
        service.search("robots.logs", limit=0), service.search("robots.notes")
        send_greedily(service, [ENDLESS["like"] | {"select": [], "limit": 2000}] * count)
        threads = Path(f"/proc/{service.nodes[0].pid}/task")

        def heavy_threads():
            with suppress(FileNotFoundError, ProcessLookupError):
                return sum(it.read_text() == "heavy\n" for it in threads.glob("*/comm"))

        eventually(lambda: (heavy_threads() or 0) >= 36)
        for _ in range(20):
            assert service.search("robots.notes", facets=["id"])["hits"]
        assert len(greedy_queries(service)) == count


@pytest.mark.own_cores(4)
def test_a_few_clients_long_searches_do_not_shut_the_heavy_lane(tmp_path):
    """H624."""
    with Lake(tmp_path, commits=True) as lake:
        service, clients = service_with_long_logs(lake, nodes=1), ["a", "b", "c", "d"]
        for client in clients:
            send_greedily(service, [ENDLESS["like"] | {"select": [], "limit": 2000}], client)
        for _ in range(20):
            assert service.search("robots.notes", facets=["id"], deadline_ms=5000)["hits"]
        assert all(greedy_queries(service, client) for client in clients)


def service_with_short_table(lake, threads, memory):
    service = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
    service.start_indexer(
        0, LAKEPIN_THREADS=threads, LAKEPIN_MEMORY=memory, LAKEPIN_LOG=TASKS_LOGGED
    )
    short = lake.create_table("robots.short", pa.table({"id": range(100)}))
    service.index(short, "--filter=id")
    return service, short


@pytest.mark.parametrize("threads, memory", [("1", "2GiB"), ("2", "550MiB")])
def test_a_commit_does_not_wait_for_another_tables_long_texts(tmp_path, threads, memory):
    with Lake(tmp_path, commits=True) as lake:
        service, short = service_with_short_table(lake, threads, memory)
        logs = pa.array(["Greifkraftüberschreitung " * 4000] * 250)
        rows = pa.table({"log": pa.chunked_array([logs] * 250)})
        no_statistics = {"write.metadata.metrics.default": "none"}
        long = lake.create_table("robots.long", rows.slice(0, 0), properties=no_statistics)
        content = pa.BufferOutputStream()
        pq.write_table(rows, content, write_statistics=False)
        content, files = content.getvalue(), [f"{long.location()}/{n}.parquet" for n in range(8)]
        for location in files:
            with long.io.new_output(location).create() as file:
                file.write(content)
        long.add_files(files)

        before = ticks_by_niceness(service.indexers[0]).total()
        lake.lakepin("index", "create", "robots.long", "--text=log")
        eventually(lambda: ticks_by_niceness(service.indexers[0]).total() > before + 300)
        short.append(pa.table({"id": range(25_000)}))
        service.catch_up(short)
        built = re.findall(r'table=([\w.]+).* task done job="build"', log_of(service))
        assert set(built) == {"robots.short"}


def test_a_task_that_gave_way_is_run_again(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        service, short = service_with_short_table(lake, threads="4", memory="550MiB")
        long = lake.create_table("robots.long", pa.table({"id": range(60_000)}))
        for _ in range(3):
            long.append(pa.table({"id": range(60_000)}))
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "long/data/"}])
        lake.lakepin("index", "create", "robots.long", "--filter=id")

        def has_had_room_made():
            short.append(pa.table({"id": range(25_000)}))
            service.catch_up(short)
            return "gives way" in log_of(service)

        eventually(has_had_room_made)
        lake.store("faults", [])
        service.catch_up(long)
        assert service.search(long, count=True)["count"] == 240_000


def log_of(service):
    return (service.folder / "indexer-0.log").read_text()


def test_the_client_that_fills_the_line_is_listed_first(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, nodes=1, memory="0", disk="0", LAKEPIN_THREADS="1")
        logs = lake.create_table("robots.logs", pa.table({"log": ["x " * 2_000_000]}))
        service.index(logs, "--filter=log")

        def clients():
            return service.http.get(f"{service.urls[0]}/v1/queries").json()["clients"]

        eventually(
            lambda: service.search(logs, filter="log LIKE '%x_y%'") and clients()[0]["cpu_ms"] > 300
        )
        lake.store("faults", [{"fault": "stall", "stall_ms": 60_000}])
        send_greedily(service, [{"exact": True}] * 40)
        first = clients()[0]
        assert first["client"] == "name greedy" and first["waiting"] > 16
