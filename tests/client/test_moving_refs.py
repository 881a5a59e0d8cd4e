"""A repeat keeps its snapshot if the ref moves between the look at it and the first page."""

import json
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow.parquet as pq
import pytest
import requests
from changes.checks import outcome
from harness import FRAME_INDEX, eventually, frames
from harness.processes import in_background

import lakepin

CONSENTS = True
ROWS = 300


class Relay(BaseHTTPRequestHandler):
    """Passes searches on, and runs the server's `moves` before one asks a ref for rows."""

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        request = json.loads(body)
        if self.server.moves and "ref" in request.get("snapshot", {}) and request.get("limit") != 0:
            self.server.moves.pop()()
        headers = {name: self.headers[name] for name in ("Accept", "Content-Type")}
        reply = requests.post(self.server.node + self.path, body, headers=headers)
        self.send_response(reply.status_code)
        self.send_header("Content-Type", reply.headers["Content-Type"])
        self.send_header("Content-Length", str(len(reply.content)))
        self.end_headers()
        self.wfile.write(reply.content)

    def log_message(self, *_):
        pass


@contextmanager
def moving_before_the_first_page(node, move):
    server = ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    server.node, server.moves = node, [move]
    with in_background(server) as port:
        yield f"http://127.0.0.1:{port}"
    assert not server.moves


@pytest.mark.parametrize("client", ["python", "shell"])
@pytest.mark.parametrize("fate", ["moved", "released"])
def test_a_repeat_outlives_its_ref(lake, service, client, fate, tmp_path):
    name = f"robots.{client}_{fate}"
    table = lake.create_table(name, frames(0, ROWS))
    service.index(table, *FRAME_INDEX)
    path, again = tmp_path / "set.parquet", tmp_path / "again.parquet"
    lake.lakepin("keep", name, "set")
    lakepin.Client(service.urls).table(name).export(path, filter="frame_id < 50", ref="set")
    table.refresh().delete("frame_id < 20")
    service.catch_up(table)

    def move():
        by_name = {"node": 0, "snapshot": {"ref": "set"}, "limit": 0}
        lake.lakepin("keep", name, "set", "--release")
        eventually(lambda: outcome(service, table, **by_name) == "not_found")
        if fate == "moved":
            lake.lakepin("keep", name, "set")
            eventually(lambda: outcome(service, table, **by_name) == "ok")

    with moving_before_the_first_page(service.urls[0], move) as url:
        if client == "python":
            lakepin.Client([url]).table(name).repeat(path, again)
        else:
            lake.lakepin("search", name, f"--url={url}", f"--repeat={path}", "-o", again)
    assert len(pq.read_table(again)) == 50 and pq.read_table(again).equals(pq.read_table(path))
    assert lakepin.Export.read(again).snapshot == lakepin.Export.read(path).snapshot
