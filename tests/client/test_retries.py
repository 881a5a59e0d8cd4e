"""The Python client outlasts failing nodes."""

import json
import signal
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer
from types import SimpleNamespace

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, frames, free_ports
from harness.processes import in_background

import lakepin
from lakepin.nodes import HEADERS

CONSENTS = True


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 2000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=300")
    return table


@contextmanager
def failing_node(status, body, length=None):
    """The URL of a server that always gives one reply, and the requests that it has had."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            requests.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(status)
            self.send_header("Content-Length", str(length or len(body)))
            self.end_headers()
            self.wfile.write(body)

    with in_background(HTTPServer(("127.0.0.1", 0), Handler)) as port:
        yield f"http://127.0.0.1:{port}", requests


def counts(urls, searches, **options):
    handle = lakepin.Client(urls, **options).table("robots.frames")
    return {handle.search(count=True).count for _ in range(searches)}


@pytest.mark.parametrize(
    "reply",
    [
        (429, b'{"error": {"code": "overloaded", "message": "busy"}}'),
        (502, b"<h1>Bad Gateway</h1>"),
        (200, b"cut short", 1000),
        (200, b""),
    ],
    ids=["overloaded", "proxy", "cut short", "cut in the headers"],
)
def test_a_temporary_failure_moves_on_to_another_node(service, table, reply):
    with failing_node(*reply) as (url, requests):
        assert counts([url, service.urls[0]], 4) == {2000}
    assert requests


@pytest.mark.parametrize("route", ["search", "batch"])
def test_a_body_that_a_proxy_ends_early_is_no_answer(service, table, route):
    request = {"queries": [{}]} if route == "batch" else {}
    url = f"{service.urls[0]}/v1/tables/robots.frames/{route}"
    body = service.http.post(url, json=request, headers=HEADERS).content
    reader = pa.ipc.open_stream(first := pa.BufferReader(body))
    after_schema = first.tell()
    reader.read_all()
    for cut in 2, after_schema, after_schema + 20, first.tell() - 8:
        with failing_node(200, body[:cut]) as (proxy, requests):
            handle = lakepin.Client([proxy, service.urls[0]]).table("robots.frames")
            while not requests:
                if route == "batch":
                    results = handle.batch([{}, {}], snapshot=table).results.values()
                else:
                    results = [handle.search(), handle.search()]
                assert [*map(len, results)] == [10, 10]


@pytest.mark.parametrize("status", [429, 502, 503, 504])
def test_the_shell_retries_a_load_balancers_refusal(lake, service, table, status):
    with failing_node(status, b"<h1>Try later</h1>") as (url, _):
        lake.lakepin("search", "robots.frames", f"--url={url},{service.urls[0]}")
        assert lake.lakepin("search", "robots.frames", f"--url={url}", check=False).returncode == 5


def test_a_lasting_error_is_not_retried():
    with failing_node(410, b'{"error": {"code": "snapshot_expired", "message": "gone"}}') as node:
        with pytest.raises(lakepin.SnapshotExpired, match="gone"):
            counts(node[0], 1)
    assert len(node[1]) == 1


def test_a_server_that_is_not_lakepin_is_named():
    with failing_node(200, b"<html>") as (url, _), pytest.raises(lakepin.Error, match=url):
        counts(url, 1)


def test_retries_end_with_the_most_telling_error():
    nobody = f"http://127.0.0.1:{free_ports()}"
    with pytest.raises(lakepin.Unreachable, match=nobody):
        counts(nobody, 1, timeout_s=0.2)
    with failing_node(429, b'{"error": {"code": "overloaded", "message": "busy"}}') as (url, _):
        with pytest.raises(lakepin.Overloaded):
            counts([url, nobody], 1, timeout_s=3)


@pytest.mark.parametrize(
    ("timeout_s", "deadline_ms", "expected"),
    [(0, None, [5000]), (0, 20_000, [20_000]), (3, 20_000, [20_000, 2000, 1000])],
)
def test_the_timeout_cuts_only_the_deadlines_of_retries(
    monkeypatch, timeout_s, deadline_ms, expected
):
    """B221. Each request takes a second on the client's clock."""
    with failing_node(429, b'{"error": {"code": "overloaded", "message": "busy"}}') as (url, sent):
        clock = SimpleNamespace(monotonic=lambda: len(sent), sleep=lambda _: None)
        monkeypatch.setattr(lakepin.nodes, "time", clock)
        with pytest.raises(lakepin.Overloaded):
            lakepin.Client(url, timeout_s=timeout_s).table("a.b").search(deadline_ms=deadline_ms)
    assert [json.loads(body)["deadline_ms"] for body in sent] == expected


def test_a_paused_node_and_a_killed_one_fail_no_call(service, table):
    handle = lakepin.Client(service.urls).table("robots.frames")
    found = []
    for number, page in enumerate(handle.pages(order_by="frame_id", limit=100)):
        found += page.to_arrow()["frame_id"].to_pylist()
        if number == 3:
            service.nodes[0].send_signal(signal.SIGSTOP)
        if number == 10:
            service.nodes[0].send_signal(signal.SIGCONT)
            service.nodes[1].kill()
    assert found == list(range(2000))


def test_an_error_shows_no_password():
    client = lakepin.Client(f"http://ada:hu@sh@127.0.0.1:{free_ports()}", timeout_s=0)
    with pytest.raises(lakepin.Unreachable, match="^http://127.0.0.1:") as raised:
        client.tables()
    assert "sh@" not in str(raised.value)


def test_a_list_of_urls_may_have_spaces_and_a_last_comma(lake, service, table):
    urls = f"{service.urls[0]}, {service.urls[0].removeprefix('http://')},"
    assert len(lakepin.Client(urls).tables()) == 1
    lake.lakepin("search", ".".join(table.name()), f"--url={urls}")
    for wrong in ",", "http://", "127.0.0.1:port", "ftp://127.0.0.1":
        with pytest.raises(lakepin.Error):
            lakepin.Client(wrong)
        assert lake.lakepin("search", "a.b", f"--url={wrong}", check=False).returncode == 2
