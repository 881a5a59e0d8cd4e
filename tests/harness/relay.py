"""A TCP relay that lets a test hold up or cut what a client sends."""

import socket
import time
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer
from threading import Thread
from urllib.parse import urlsplit

from .processes import in_background


class Cut(Exception):
    """A hook raises it to close the client's connection."""


class Trickle(Exception):
    """A hook raises it to answer a read with a file that never ends, and never falls silent."""


class Relay:
    """`before` sees each piece that a client sends, and may wait or raise `Cut` or `Trickle`."""

    def __init__(self, uri):
        self.target, self.before = urlsplit(uri), lambda _piece: None

    @contextmanager
    def serving(self):
        """Its URI."""
        relay = self

        class Handler(BaseRequestHandler):
            def handle(self):
                with socket.create_connection((relay.target.hostname, relay.target.port)) as far:
                    Thread(target=pump, args=(far, self.request), daemon=True).start()
                    pump(self.request, far, lambda piece: relay.before(piece))

        server = ThreadingTCPServer(("127.0.0.1", 0), Handler)
        server.daemon_threads = True
        with in_background(server) as port:
            yield f"{self.target.scheme}://127.0.0.1:{port}"


def pump(source, sink, before=lambda _piece: None):
    with suppress(OSError, Cut):
        while piece := source.recv(1 << 20):
            try:
                before(piece)
            except Trickle:
                trickle(source)
            sink.sendall(piece)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_WR)


def trickle(client):
    """Goes on until the client has left."""
    client.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 1000000\r\n\r\n")
    while True:
        client.sendall(b" ")
        time.sleep(0.1)
