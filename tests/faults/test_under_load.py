"""Overload, restarts and very many segments."""

import asyncio
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import aiohttp
import pytest
import requests
from harness import eventually
from history import faults
from history.catalog import TABLE
from history.clients import Client
from history.queries import SHARES, WITH_EXAMPLES, Queries
from history.recall import RECALL_SAMPLE

pytestmark = pytest.mark.own_cores

KINDS = [kind for kind in SHARES if kind not in WITH_EXAMPLES]


def test_overload_is_refused_and_the_node_survives(rig):
    rig.launch(nodes=1, caches={0: ("0", "0")})
    query = {"kind": "flood", "request": {"filter": "reviewed", "deadline_ms": 60_000}}

    async def flood():
        async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
            client, sent = Client(rig.folder, rig.search_urls, "flood", session), []
            with faults.paused(rig, "store"):
                while not any(task.done() for task in sent):
                    sent += [asyncio.create_task(client.send(query)) for _ in range(50)]
                    await asyncio.sleep(0.02)
            return await asyncio.gather(*sent)

    exchanges = asyncio.run(flood())
    for exchange in exchanges:
        rig.exchanges.write(exchange)
    assert {200, 429} <= {exchange["status"] for exchange in exchanges}
    rig.catch_up()


def test_a_rolling_restart_fails_no_query(rig):
    rig.launch()
    # As a load balancer would, a restart takes its node out of the rotation until it is ready.
    rotation, done = [threading.Lock() for _ in rig.nodes], threading.Event()

    def keep_asking(node):
        queries, answers = Queries(node), []
        while not done.wait(0.002):
            kind = queries.random.choice(KINDS)
            with rotation[node]:
                answers.append(rig.ask(node, kind, **queries.of_kind(kind, rig.view())))
        return answers

    with ThreadPoolExecutor() as threads:
        clients = [threads.submit(keep_asking, node) for node in range(3)]
        try:
            for name in rig.indexers:
                rig.writer.update()
                with faults.stopped(rig, name):
                    pass
            for node, restart in zip(
                [0, 1, 2] * 2, [faults.stopped] * 3 + [faults.killed] * 3, strict=True
            ):
                with rotation[node]:
                    with restart(rig, rig.nodes[node]):
                        rig.writer.append()
                    eventually(lambda node=node: requests.get(f"{rig.urls[node]}/readyz"))
            rig.catch_up()
        finally:
            done.set()
    for client in clients:
        assert client.result()
        assert [answer for answer in client.result() if "hits" not in answer] == []


def test_a_stopping_node_finishes_its_queries(rig):
    rig.launch(nodes=1, caches={0: ("0", "0")})
    reads = {"client": "node-0", "key": "parquet"}
    with (
        ThreadPoolExecutor() as threads,
        rig.failing("store", fault="stall", stall_ms=800, **reads),
    ):
        rig.lake.store("reset")
        asked = threads.submit(rig.ask, 0, filter="reviewed")
        eventually(lambda: rig.lake.store_stats(**reads)["requests"])
        with faults.stopped(rig, "node-0"):
            assert len(asked.result()["hits"]) == 10


def test_thousands_of_segments_fit_small_caches_and_survive_a_failure(rig):
    rig.launch(segment_rows=2, caches=dict.fromkeys(range(3), ("2MiB", "2MiB")))
    assert requests.get(f"{rig.urls[0]}/v1/tables/{TABLE}").json()["segments"] >= 2000
    queries = Queries(1)

    def ask_every_kind(nodes):
        for kind in KINDS * RECALL_SAMPLE:
            request = queries.of_kind(kind, rig.view())
            assert rig.error_code(random.choice(nodes), kind=kind, **request) is None

    ask_every_kind([0, 1, 2])
    with faults.back_with_empty_disk(rig, "node-1"):
        rig.writer.compact()
        rig.catch_up(nodes=[0, 2])
        ask_every_kind([0, 2])
    rig.catch_up()
