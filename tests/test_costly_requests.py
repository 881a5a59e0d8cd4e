"""A request within the limits gets a reply, and takes neither endless time nor too much memory."""

import json
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import requests
from harness import FRAME_INDEX, Service, frames


@pytest.fixture(scope="module")
def table(lake):
    table = lake.create_table("robots.frames", frames(0, 100))
    with Service(lake, nodes=1) as service:
        service.index(table, *FRAME_INDEX)
    return table


@pytest.fixture
def node(lake, table):
    """A new node, so that its peak of memory is one test's."""
    with Service(lake, nodes=1, indexers=0) as service:
        service.catch_up(table)
        yield service


def post(node, route, request):
    url = f"{node.urls[0]}/v1/tables/robots.frames/{route}"
    return requests.post(url, data=json.dumps(request, separators=",:"), timeout=100)


def peak_mib(node):
    status = Path(f"/proc/{node.nodes[0].pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) >> 10


@pytest.mark.parametrize("field", ["filter", "facets"])
def test_a_short_text_with_endless_readings_is_refused(node, field):
    text = "(x) -> " * 60 + "frame_id = "
    response = post(node, "search", {field: text if field == "filter" else [text]})
    assert response.status_code == 400


@pytest.mark.parametrize(
    "sql",
    [
        "frame_id IN (SELECT 1" + " UNION SELECT 1" * 300_000 + ")",
        "frame_id IN (VALUES (1)" + " UNION SELECT 1" * 300_000 + ")",
        "/* don't */ frame_id IN (" + "+1," * 2_000_000 + "1)",
        "frame_id = " + "1'a'" * 2_000_000,
    ],
    ids=["select", "values", "comment", "no marks"],
)
def test_a_long_filter_is_refused_in_little_memory(node, sql):
    assert post(node, "search", {"filter": sql, "deadline_ms": 60_000}).status_code == 400
    assert peak_mib(node) < 800


def test_many_patterns_take_little_memory(node):
    patterns = (f"model LIKE '{number}{'_' * 300}'" for number in range(200))
    request = {"filter": " OR ".join(patterns), "deadline_ms": 60_000}
    with ThreadPoolExecutor(12) as clients:
        assert all(clients.map(lambda _: post(node, "search", request).ok, range(12)))
    assert peak_mib(node) < 400


@pytest.mark.parametrize(
    "query",
    [
        lambda items: {"limit": items},
        lambda items: {"snapshot": {"exact": items}},
        lambda items: {"vector": {"like": items}},
    ],
    ids=["limit", "snapshot", "like"],
)
def test_a_list_in_the_place_of_a_value_is_refused_unread(node, query):
    line, _ = post(node, "batch", {"queries": [query([{"": 0}] * 2_000_000)]}).text.splitlines()
    assert "bad_request" in line and len(line) < 2000 and peak_mib(node) < 300


def test_a_batch_with_too_long_a_filter_ends(node):
    query = {"filter": f"frame_id IN ({','.join(['12345678'] * 5_000_000)})"}
    line, done = post(node, "batch", {"queries": [query]}).text.splitlines()
    assert "too long" in line and json.loads(done) == {"done": 1}
