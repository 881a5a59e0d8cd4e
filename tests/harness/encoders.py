"""Servers of embeddings: a stand-in that a test controls, and the one that lakepin ships."""

import json
import os
import threading
import zlib
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import numpy as np
import pytest
import requests

from .outside import CACHE
from .processes import REPOSITORY, Processes, eventually, free_ports


def vector_of(text, dimensions=32):
    """What the stand-in makes of a prompt, or of a picture's `data:` address."""
    values = np.random.default_rng(zlib.crc32(text.encode())).normal(size=dimensions)
    return values.astype(np.float32).tolist()


class StandIn(ThreadingHTTPServer):
    """Records its `calls`. It answers once `open` is set, with what `reply` makes of a call."""

    request_queue_size = 256

    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url, self.open = f"http://127.0.0.1:{self.server_port}/v1", threading.Event()
        self.reset()

    def reset(self):
        self.calls, self.reply = [], lambda call: embedding(vector_of(call["input"][0]))
        self.open.set()

    def handle_error(self, *_):
        """A node hangs up at its query's deadline."""

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.open.set()
        self.shutdown()
        self.server_close()


def embedding(values, model="stand-in"):
    return 200, {"model": model, "data": [{"index": 0, "embedding": values}]}


class Handler(BaseHTTPRequestHandler):
    def do_POST(self):
        call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append(call | {"path": self.path, "key": self.headers["Authorization"]})
        self.server.open.wait()
        status, reply = self.server.reply(call)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(reply).encode())

    def log_message(self, *_):
        pass


def torch_python():
    python = CACHE / "engines" / "torch" / "bin" / "python"
    return python if python.exists() else pytest.skip("scripts/install-engines has not run")


@contextmanager
def real_encoder(folder, *arguments):
    """The URL of `python -m lakepin.encoder_server`."""
    port, source = free_ports(), REPOSITORY / "clients" / "python" / "src"
    command = [torch_python(), "-m", "lakepin.encoder_server", *arguments, f"--port={port}"]
    environment = os.environ | {"PYTHONPATH": str(source), "OMP_NUM_THREADS": "2"}
    with Processes(folder, environment) as processes:
        server, url = processes.start("encoder", command), f"http://127.0.0.1:{port}"
        eventually(lambda: server.poll() is not None or requests.get(url) is not None, timeout=600)
        assert server.poll() is None, (folder / "encoder.log").read_text()
        yield url
