"""Exports and mines rows with the Python client and the command line, and repeats both."""

import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import orjson
import pyarrow.parquet as pq
from harness import LAKEPIN

import lakepin
from lakepin.query import query_for

from .catalog import TABLE
from .features import Sets
from .queries import Queries
from .record import Log
from .writer import TAGS

EXPORTERS, MINERS = 4, 2
# The command's pauses between so many tries add up to about the client's minute.
RETRIES = 14
PAUSES_SECONDS = [0, 0, 2, 10]


class Exporter:
    """Its exchanges have no node, since a client goes from one to the next."""

    kind, subcommand, requests = "export", "search", Queries

    def __init__(self, folder, urls, seed):
        self.folder, self.urls, self.queries = folder, urls, self.requests(f"exports {seed}")
        self.log, self.random = Log(folder, f"exchanges-exports-{seed}"), self.queries.random
        self.path, self.again = (folder / f"{name}-{seed}.parquet" for name in ["export", "again"])

    def run(self, until):
        while time.monotonic() < until:
            request = self.queries.export(orjson.loads((self.folder / "view.json").read_bytes()))
            request |= self.queries.some([(0.3, {"snapshot": {"ref": self.random.choice(TAGS)}})])
            page_rows = self.page_rows(request)
            export = self.random.choice([self.export_by_client, self.export_by_command])
            first = self.record(self.kind, request, self.path, export, page_rows)
            time.sleep(self.random.choice(PAUSES_SECONDS) + 0.2)
            if "hits" in first["answer"]:
                repeat = self.random.choice([self.repeat_by_client, self.repeat_by_command])
                self.record(
                    "repeat", request, self.again, repeat, page_rows, original=first["answer"]
                )
        self.log.close()

    def page_rows(self, request):
        return request.pop("limit")

    def record(self, kind, request, path, write, page_rows, **more):
        path.unlink(missing_ok=True)
        sent = time.monotonic()
        error = write(request, page_rows)
        exchange = {"kind": kind, "by": write.__name__, "request": request} | more
        exchange |= {"node": None, "sent": sent, "done": time.monotonic()}
        answer = {"error": error, "left_a_file": path.exists()} if error else answer_in(path)
        self.log.write(exchange := exchange | {"answer": answer})
        return exchange

    def export_by_client(self, request, page_rows):
        return self.call(lambda it: it.export(self.path, page_rows=page_rows, **query_for(request)))

    def repeat_by_client(self, _, page_rows):
        return self.call(lambda it: it.repeat(self.path, self.again, page_rows=page_rows))

    def export_by_command(self, request, page_rows):
        flags = "--all", "--request=-", f"--limit={page_rows}", f"--output={self.path}"
        return self.command(*flags, input=orjson.dumps(request).decode())

    def repeat_by_command(self, *_):
        return self.command(f"--repeat={self.path}", f"--output={self.again}")

    def call(self, work):
        try:
            with lakepin.Client(self.random.sample(self.urls, len(self.urls))) as client:
                work(client.table(TABLE))
        except lakepin.TemporaryError as error:
            return {"code": "temporary", "message": str(error)}
        except lakepin.Error as error:
            code = re.sub(r"\B[A-Z]", r"_\g<0>", type(error).__name__).lower()
            return {"code": code, "message": str(error)}

    def command(self, *flags, **options):
        urls = ",".join(self.random.sample(self.urls, len(self.urls)))
        command = [LAKEPIN, self.subcommand, TABLE, f"--url={urls}", f"--retries={RETRIES}", *flags]
        done = subprocess.run(command, capture_output=True, text=True, **options)
        if done.returncode:
            codes = {2: "bad_request", 3: "not_found", 5: "temporary"}
            code = "snapshot_expired" if "snapshot_expired" in done.stderr else None
            return {"code": code or codes.get(done.returncode, "error"), "message": done.stderr}


class Miner(Exporter):
    kind, subcommand, requests = "mined", "mine", Sets

    def page_rows(self, _):
        """A mined set has no pages."""

    def export_by_client(self, request, _):
        query = query_for(request) | {"progress": False}
        return self.call(lambda it: it.mine(**query).to_parquet(self.path))

    def repeat_by_client(self, *_):
        return self.call(lambda it: it.repeat(self.path, self.again))

    def export_by_command(self, request, _):
        flags = "--request=-", f"--output={self.path}"
        return self.command(*flags, input=orjson.dumps(request).decode())


def answer_in(path):
    """A file's rows, as one answer would give them."""
    table = pq.read_table(path)
    hits = [
        {"score": row.pop("_score"), "file": row.pop("_file"), "position": row.pop("_position")}
        | ({"clip": row.pop("_clip")} if "_clip" in row else {})
        | {"row": row}
        for row in table.to_pylist()
    ]
    snapshot = orjson.loads(pq.read_metadata(path).metadata[b"snapshot"])
    return {"snapshot": snapshot, "hits": hits, "skipped": []}


def run(folder, urls, seed, until):
    exporters = [Exporter(folder, urls, f"{seed}-{number}") for number in range(EXPORTERS)]
    exporters += [Miner(folder, urls, f"{seed}-miner-{number}") for number in range(MINERS)]
    with ThreadPoolExecutor(len(exporters)) as threads:
        list(threads.map(lambda exporter: exporter.run(until), exporters))
