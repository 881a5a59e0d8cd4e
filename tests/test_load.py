"""Clients share a node, and a deadline covers all that a query does."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest
import requests
from harness import Service, eventually, vectors
from test_metrics import metrics

ROWS = 10_000
EXPORT = {"limit": ROWS, "select": ["*"]}


@pytest.fixture(scope="module")
def service(lake):
    return Service(lake, nodes=1, memory="0", disk="0")


@pytest.fixture(scope="module")
def url(lake, service):
    values = np.random.default_rng(0).standard_normal((ROWS, 256), dtype=np.float32)
    table = lake.create_table("load.rows", pa.table({"id": range(ROWS), "v": vectors(values)}))
    service.index(table, "--filter", "id")
    return f"{service.urls[0]}/v1/tables/load.rows/search"


def ask(url, client="modest", **request):
    request = {"deadline_ms": 60_000} | request
    return requests.post(url, json=request, headers={"X-Lakepin-Client": client})


@contextmanager
def rows_held_back(lake):
    """Queries that select a column keep running, and those that select none do not."""
    lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "parquet$"}])
    try:
        yield
    finally:
        lake.store("faults", [])


def test_the_deadline_covers_the_encoding_of_the_answer(url):
    def is_refused_between_search_and_encoding():
        response = ask(url, **EXPORT, explain=True)
        searched_ms = response.json()["explain"]["elapsed_ms"]
        encoding_ms = response.elapsed.total_seconds() * 1000 - searched_ms
        hurried = ask(url, **EXPORT, deadline_ms=int(searched_ms + encoding_ms / 2))
        return not hurried.ok and "no answer within" in hurried.json()["error"]["message"]

    eventually(is_refused_between_search_and_encoding)


def test_a_client_that_fills_its_lane_delays_no_light_query(lake, url):
    heavy = {"limit": 2000, "select": ["id"]}
    with ThreadPoolExecutor(60) as threads:
        with rows_held_back(lake):
            held = [threads.submit(ask, url, "greedy", **heavy) for _ in range(60)]
            # One with little time now gives up in line.
            eventually(lambda: ask(url, "greedy", **heavy, deadline_ms=200).status_code == 429)
            assert ask(url, "greedy", select=[]).ok
            assert ask(url, "greedy", select=[], priority="bulk").ok
        assert {response.result().status_code for response in held} <= {200, 429, 503}
    assert ask(url, "greedy", **heavy).ok


def test_facets_hold_memory_until_their_answer_is_sent(lake, service, url):
    def reserved():
        return metrics(service)["lakepin_query_memory_bytes"]

    with ThreadPoolExecutor() as threads:
        with rows_held_back(lake):
            asked = threads.submit(ask, url, facets=["id"], select=["v"], deadline_ms=10_000)
            eventually(lambda: reserved() > 100 * ROWS, timeout=10)
            assert metrics(service)['lakepin_lane_running{lane="heavy"}'] == 1
        asked.result()
    assert len(ask(url, facets=["id"], select=[]).json()["facets"]["id"]) == ROWS
    eventually(lambda: reserved() == 0)


def test_lists_that_do_not_fit_in_memory_together_take_turns(url):
    with ThreadPoolExecutor() as threads:
        asked = [threads.submit(ask, url, filter=f"id IN ({'1,' * 600_000}2)") for _ in range(3)]
    assert [len(response.result().json()["hits"]) for response in asked] == [2, 2, 2]
