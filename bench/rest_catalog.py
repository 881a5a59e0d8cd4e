"""A REST catalog in front of a `BulkTable`'s database, which counts requests and can delay them.

A client's role is the first part of its URL's path. Every namespace but `robots` is empty.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import orjson

from bulk_table import BulkTable
from deployment import Json

# As Java's server, it starts a commit again if another got in between its read and its swap.
COMMIT_TRIES = 4
# The time for which it reads and writes the table's metadata in a commit.
COMMIT_S = 0.15

Reply = tuple[int, bytes, dict[str, str]]


class RestCatalog:
    def __init__(self, table: BulkTable, namespaces: int) -> None:
        self.table = table
        self.namespaces = ["robots"] + [f"empty{number}" for number in range(1, namespaces)]
        self.requests: list[tuple[float, str]] = []
        self.delays_s: dict[str, float] = {}
        self.retry_after_s = 0

    @contextmanager
    def serving(self) -> Iterator[str]:
        catalog = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, reply, headers = catalog.answer(
                    self.path, self.headers["If-None-Match"], body
                )
                self.send_response(status)
                for name, value in (headers | {"Content-Length": str(len(reply))}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(reply)

            do_POST = do_GET

            def log_message(self, *_: Any) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size, daemon_threads = 256, False

            def handle_error(self, *_: Any) -> None:
                """Clients are killed while they wait."""

        with Server(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            yield f"http://127.0.0.1:{server.server_port}"
            server.shutdown()

    def answer(self, target: str, etag: str | None, body: bytes) -> Reply:
        path, _, query = target.partition("?")
        role, _, *route = path.split("/")[1:]
        self.requests.append((time.monotonic(), role))
        time.sleep(self.delays_s.get(role, 0))
        if self.retry_after_s:
            return 429, b"{}", {"Retry-After": str(self.retry_after_s)}
        match route:
            case ["config"]:
                reply: Json = {"defaults": {}, "overrides": {}}
            case ["namespaces"]:
                reply = {"namespaces": [[one] for one in self.namespaces if "parent" not in query]}
            case ["namespaces", namespace, "tables"]:
                table = {"namespace": ["robots"], "name": "frames"}
                reply = {"identifiers": [table] if namespace == "robots" else []}
            case _:
                return self.commit(orjson.loads(body)) if body else self.load(etag)
        return 200, orjson.dumps(reply), {}

    def location(self) -> str:
        return self.table.sql("SELECT metadata_location FROM iceberg_tables")[0][0]

    def load(self, etag: str | None) -> Reply:
        location = self.location()
        if etag == f'"{location}"':
            return 304, b"", {}
        metadata = orjson.Fragment(self.table.path(location).read_bytes())
        reply = orjson.dumps({"metadata-location": location, "metadata": metadata})
        return 200, reply, {"ETag": f'"{location}"'}

    def commit(self, change: Json) -> Reply:
        for _ in range(COMMIT_TRIES):
            base = self.location()
            metadata = orjson.loads(self.table.path(base).read_bytes())
            if not all(is_met(one, metadata) for one in change["requirements"]):
                break
            for update in change["updates"]:
                apply(update, metadata)
            time.sleep(COMMIT_S)
            location = self.table.put("metadata/0-{}.metadata.json", orjson.dumps(metadata))
            swap = "UPDATE iceberg_tables SET metadata_location = ? WHERE metadata_location = ?"
            if self.table.sql(f"{swap} RETURNING 1", location, base):
                return 200, orjson.dumps({"metadata-location": location, "metadata": metadata}), {}
            self.table.path(location).unlink()
        error = {"message": "the table has changed", "type": "CommitFailedException", "code": 409}
        return 409, orjson.dumps({"error": error}), {}


def is_met(requirement: Json, metadata: Json) -> bool:
    if requirement["type"] != "assert-ref-snapshot-id":
        return True
    found = metadata["refs"].get(requirement["ref"], {})
    return bool(found.get("snapshot-id") == requirement.get("snapshot-id"))


def apply(update: Json, metadata: Json) -> None:
    properties, refs = metadata.setdefault("properties", {}), metadata["refs"]
    match update["action"]:
        case "set-properties":
            properties |= update["updates"]
        case "remove-properties":
            for name in update["removals"]:
                properties.pop(name, None)
        case "remove-snapshot-ref":
            refs.pop(update["ref-name"], None)
        case "set-snapshot-ref":
            kept = ("snapshot-id", "type", "max-ref-age-ms")
            refs[update["ref-name"]] = {name: update[name] for name in kept if update.get(name)}
            metadata["current-snapshot-id"] = refs["main"]["snapshot-id"]
        case "add-snapshot":
            snapshot = update["snapshot"]
            metadata["snapshots"].append(snapshot)
            metadata["last-sequence-number"] = snapshot["sequence-number"]
            metadata["last-updated-ms"] = snapshot["timestamp-ms"]
        case action:
            raise NotImplementedError(action)
