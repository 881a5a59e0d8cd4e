"""An operator can tell who is slow and why, and can stop them."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import requests
from harness import FRAME_INDEX, Service, eventually, frames

CONSENTS = True
SECRET = "frame_id < 987654"


@pytest.fixture(scope="module")
def service(lake):
    service = Service(lake, nodes=2, memory="0", disk="0", LAKEPIN_LOG_FORMAT="json")
    service.index(lake.create_table("robots.frames", frames(0, 2000)), *FRAME_INDEX)
    return service


def ask(service, client, query_id="", route="search", **request):
    headers = {"X-Lakepin-Client": client, "X-Request-Id": query_id}
    url = f"{service.urls[0]}/v1/tables/robots.frames/{route}"
    return requests.post(url, json=request, headers=headers)


def logged(service, client):
    text = (service.folder / "node-0.log").read_text()
    lines = [json.loads(line) for line in text.splitlines(True) if line.endswith("}\n")]
    return [line for line in lines if line.get("client") == f"name {client}"]


def operate(service, *flags, **options):
    """Asks the node that received none of the queries."""
    return service.lake.lakepin("queries", f"--url={service.urls[1]}", *flags, **options)


def activity(service):
    return json.loads(operate(service, "--json").stdout)


@contextmanager
def slow_rows(lake, ms):
    lake.store("faults", [{"fault": "stall", "stall_ms": ms, "key": "parquet$"}])
    try:
        yield
    finally:
        lake.store("faults", [])


@pytest.mark.own_cores
def test_slow_and_failed_queries_are_logged_without_their_values(lake, service):
    request = {"filter": SECRET, "limit": 3}
    with slow_rows(lake, 1200):
        assert ask(service, "ada", "slow", **request, select=["force"], deadline_ms=60_000).ok
    with slow_rows(lake, 600_000):
        late = ask(service, "ada", "late", **request, select=["notes"], deadline_ms=3000)
    assert "the store, which had left a read unanswered" in late.json()["error"]["message"]
    assert ask(service, "ada", "wrong", filter=f"{SECRET} AND 987654 +").status_code == 400

    lines = eventually(lambda: (lines := logged(service, "ada"))[2:] and lines)
    assert [(line["id"], line["outcome"]) for line in lines] == [
        ("slow", "slow"),
        ("late", "deadline_exceeded"),
        ("wrong", "bad_request"),
    ]
    for line in lines[:2]:
        assert (line["table"], line["lane"]) == ("robots.frames", "light")
        assert line["shape"] == f"filter_bytes={len(SECRET)} limit=3 select=1"
        assert line["slowest_stage"] == "rows" and 1200 <= line["stage_ms"] <= line["elapsed_ms"]
    assert lines[0]["store_bytes"] > 0 and lines[0]["cpu_ms"] < lines[0]["elapsed_ms"]
    assert "frame_id" not in json.dumps(lines) and "987654 " not in json.dumps(lines)


def test_a_flood_of_refusals_is_summed_up(service):
    for _ in range(250):
        assert ask(service, "flood", limit=10**9).status_code >= 400

    def count():
        return sum(line.get("queries", 1) for line in logged(service, "flood"))

    eventually(lambda: count() == 250)
    assert len(logged(service, "flood")) < 125
    [usage] = [it for it in activity(service)["clients"] if it["client"] == "name flood"]
    assert (usage["queries"], usage["failed"]) == (250, 250)


@pytest.mark.parametrize("route", ["search", "batch"])
def test_any_node_lists_and_cancels_a_query(lake, service, route):
    query = {"filter": SECRET, "select": ["notes"], "deadline_ms": 60_000}
    request = query if route == "search" else {"queries": [query] * 3}

    def listed():
        return [it for it in activity(service)["queries"] if it["stage"] == "rows"]

    with ThreadPoolExecutor() as threads, slow_rows(lake, 600_000):
        response = threads.submit(ask, service, "bob", "a/b c", route, **request)
        [running] = eventually(listed)
        assert (running["id"], running["client"]) == ("a/b c", "name bob")
        assert running["node"] == service.addresses[0]
        shown = operate(service).stdout
        assert "name bob" in shown and "987654" not in shown
        assert operate(service, "--cancel", "a/b c").stdout == "cancelled 1\n"
        lines = [json.loads(line) for line in response.result().text.splitlines()]

    codes = [line["error"]["code"] for line in lines if "done" not in line]
    assert codes == ["cancelled"] * (1 if route == "search" else 3)
    eventually(lambda: not activity(service)["queries"])
    assert "no query with this id" in operate(service, "--cancel", "a/b c", check=False).stderr
    eventually(lambda: logged(service, "bob")[-1]["outcome"] == "cancelled")
