"""The user's load on several machines, unattended. Run `run.py fleet setup` and then this on each.

Every machine does its own part of each act, and waits for the others where it must.

  build   writes the table, indexes it, and waits until the nodes have copied the index
  load    sends queries while the table changes, kills a zone, and brings it back empty
  check   compares that load's answers with a full scan

Each result lies in the folder of the logs as soon as it is known. `fleet_report.py` sums them up.
"""

import argparse
import json
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from common.deployment import BUCKET, LAUNCHER, TABLE, call, flags
from fleet import fleet as steps
from fleet import fleet_meter
from fleet.fleet import HOME, NODE_PORT, STORE_PORT, ZONES, Fleet, sql

FILE_ROWS = 50_000
# The writers start this long before the measurement, and the queries half as long.
LEAD_S = 40
METRICS_EVERY_S = 10


class Run:
    def __init__(self, fleet: Fleet, args: argparse.Namespace) -> None:
        self.fleet, self.args, self.driver = fleet, args, [fleet.driver]
        self.workers = fleet.nodes + fleet.indexers + fleet.writers
        self.scan_folder = f"s3://{BUCKET}/scan/{args.name}"

    def command(self, *arguments: object, **settings: object) -> list[str]:
        return [sys.executable, LAUNCHER, "fleet", *map(str, arguments), *flags(**settings)]

    def take(self, *arguments: object, **settings: object) -> None:
        subprocess.run(self.command(*arguments, **settings), check=True)

    def wait(self, step: str, machines: list[str]) -> None:
        missing = f"(SELECT count(*) FROM done WHERE step = '{step}') < {len(machines)}"
        sql(f"DO $$ BEGIN WHILE {missing} LOOP PERFORM pg_sleep(0.2); END LOOP; END $$")

    @contextmanager
    def step(self, name: str) -> Iterator[None]:
        """Keeps the times of this machine's part, and tells the others when it is done."""
        began = time.time()
        yield
        self.keep("steps", {"step": name, "began": began, "ended": time.time()})
        sql(f"INSERT INTO done VALUES ('{name}', '{self.fleet.me}') ON CONFLICT DO NOTHING")

    def keep(self, file: str, record: object) -> None:
        with Path(self.fleet.logs, f"{file}.jsonl").open("a") as lines:
            print(json.dumps(record), file=lines)

    def start(self) -> None:
        fleet = self.fleet
        self.take("usage")
        if fleet.me == fleet.driver:
            self.take("catalog", self.args.subnet)
        if fleet.me in fleet.stores + self.driver:
            self.take("store")
        if fleet.me not in fleet.stores:
            self.take("gateway", work_store=f"http://{fleet.driver}:{STORE_PORT}")
        while not has_catalog():
            time.sleep(1)
        with self.step("start"):
            pass

    def build(self) -> None:
        fleet, args = self.fleet, self.args
        self.start()
        if fleet.me == fleet.driver:
            self.wait("start", self.driver + fleet.stores + self.workers)
            with self.step("create"):
                self.take("create", dimensions=args.dimensions, streams=args.streams)
            self.wait("write", self.workers)
            with self.step("index"):
                self.take("declare", wait=True, max_segment_rows=args.segment_rows or None)
            with self.step("directory"):
                self.wait("serve", fleet.nodes)
                while not is_covered(fleet.urls[0]):
                    time.sleep(1)
            self.wait("copy", fleet.nodes)
        elif fleet.me in self.workers:
            self.wait("create", self.driver)
            with self.step("write"):
                shares = args.rows // args.share_rows
                files = {"file_rows": args.file_rows, "parallel_files": args.parallel_files}
                self.take("write", shares, rows=args.share_rows, layout=args.layout, **files)
            self.index()

    def index(self) -> None:
        """All machines help with the first indexing, but only a lasting indexer may plan."""
        fleet, args = self.fleet, self.args
        if fleet.me not in fleet.indexers:
            self.wait("write", self.workers)
            time.sleep(args.planner_lead)
        self.take("indexer", memory=args.indexer_memory)
        if fleet.me in fleet.nodes:
            self.wait("index", self.driver)
            with self.step("serve"):
                self.serve()
        if fleet.me not in fleet.indexers:
            self.wait("directory", self.driver)
            self.take("stop", "indexer")
        if fleet.me in fleet.nodes:
            with self.step("copy"):
                self.wait_for_copies()

    def serve(self) -> None:
        caches = {"cache_memory": self.args.cache_memory, "cache_disk": self.args.cache_disk}
        self.fleet.serve(flags(threads=self.args.threads or None, **caches))

    def wait_for_copies(self) -> None:
        own = f"http://{self.fleet.me}:{NODE_PORT}"
        while not is_covered(own) or fleet_meter.total([own], "missing_bytes") != 0:
            time.sleep(1)

    def load(self) -> None:
        fleet, args, name = self.fleet, self.args, self.args.name
        seconds = args.steady + args.lost + args.returned
        if fleet.me == fleet.driver:
            self.send(seconds)
        elif fleet.me in fleet.writers and args.ingest:
            self.wait(f"{name} begins", self.driver)
            self.change(LEAD_S + seconds)
        elif fleet.me in fleet.nodes[len(ZONES) - 1 :: len(ZONES)] and args.lost:
            self.wait(f"{name} steady", self.driver)
            self.take("kill", "serve")
            for cache in HOME.glob("cache*"):
                shutil.rmtree(cache)
            self.wait(f"{name} lost", self.driver)
            with self.step(f"{name} refill"):
                self.serve()
                self.wait_for_copies()

    def change(self, seconds: int) -> None:
        """The writers append in turn, and the last also relabels, compacts and expires."""
        both = {"file_rows": self.args.file_rows, "layout": self.args.layout}
        both |= {"duration": f"{seconds}s", "parallel_files": max(8, self.args.parallel_files)}
        commands = [self.command("ingest", rate=self.args.ingest, **both)]
        if self.fleet.me == self.fleet.writers[-1]:
            upkeep = {"relabel_every": "5s", "compact_every": "30s", "expire_every": "30s"}
            retain = f"{self.args.retain}s"
            commands.append(self.command("sandbox", "write", TABLE, retain=retain, **upkeep | both))
        with Path(self.fleet.logs, f"{self.args.name}-commits.jsonl").open("a") as commits:
            writers = [subprocess.Popen(command, stdout=commits) for command in commands]
        if any([writer.wait() for writer in writers]):
            raise SystemExit("a writer failed")

    def send(self, seconds: int, warm_up_s: int = LEAD_S // 2) -> subprocess.Popen[bytes]:
        """Leaves the load waiting for its scanners, if it has answers to check."""
        args, name, logs = self.args, self.args.name, Path(self.fleet.logs)
        settings = flags(
            rate=args.rate,
            kind=args.kinds,
            balance=True,
            warm_up=f"{warm_up_s}s",
            duration=f"{seconds}s",
            check=args.check,
            scanners=args.scanners if args.check and args.scanners else None,
            scan_folder=self.scan_folder if args.check and args.scanners else None,
            json=logs / f"{name}.json",
            times=logs / f"{name}-times.csv",
        )
        with self.step(f"{name} begins"):
            pass
        time.sleep(LEAD_S // 2 if args.ingest else 0)
        said = logs / f"{name}.log"
        with said.open("w") as log:
            load = subprocess.Popen(self.fleet.load_command(*settings), stdout=log, stderr=log)
        while "measuring" not in said.read_text():
            if load.poll() is not None:
                raise SystemExit(said.read_text())
            time.sleep(0.02)
        with self.metering():
            ends = time.time()
            for phase in ["steady", "lost", "returned"]:
                if length := getattr(args, phase):
                    with self.step(f"{name} {phase}"):
                        ends += length
                        time.sleep(ends - time.time())
        return load

    @contextmanager
    def metering(self) -> Iterator[None]:
        over = threading.Event()

        def keep_reading() -> None:
            while not over.is_set():
                series = fleet_meter.metrics(self.fleet.urls, fleet_meter.NO_BUCKETS)
                sums = {name: [sum(it.values()), max(it.values())] for name, it in series.items()}
                self.keep("metrics", {"time": time.time(), "sum_and_most": sums})
                over.wait(METRICS_EVERY_S)

        threading.Thread(target=keep_reading).start()
        try:
            yield
        finally:
            over.set()

    def check(self) -> None:
        if self.fleet.me in self.workers:
            last = "returned" if self.args.returned else "lost" if self.args.lost else "steady"
            self.wait(f"{self.args.name} {last}", self.driver)
            with self.step(f"{self.args.name} scan"):
                self.take("scan", self.args.scanners, scan_folder=self.scan_folder)


def has_catalog() -> bool:
    with suppress(subprocess.CalledProcessError):
        return bool(sql("SELECT count(*) FROM done"))
    return False


def is_covered(url: str) -> bool:
    """Whether the node serves a version whose directory lists all but the newest segments."""
    with suppress(OSError):
        status = json.loads(call(f"{url}/v1/tables/{TABLE}"))
        segments: int = status["segments"]
        return segments > 0 and status["uncovered_segments"] <= max(1, segments // 20)
    return False


def parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for flag, default, meaning in [
        ("subnet", "10.0.0.0/8", "the machines that may use the catalog"),
        ("rows", 1_000_000_000, "at the start"),
        ("share-rows", 2_500_000, "the rows that a machine takes on at a time"),
        ("dimensions", 256, "of a vector"),
        ("streams", 6667, "episodes that arrive interleaved, as a fleet sends them"),
        ("file-rows", FILE_ROWS, "in a data file"),
        ("layout", "pyiceberg", "whose Parquet defaults to follow"),
        ("parallel-files", 3, "that a share writes at once. The ingest writes at least 8"),
        ("segment-rows", 0, "the most in a segment, if that is to be limited"),
        ("threads", 0, "of each node, if not one for each core"),
        ("indexer-memory", "8GiB", "of each indexer"),
        ("planner-lead", 5, "seconds by which the lasting indexers start earlier"),
        ("cache-memory", "5GB", "of each node"),
        ("cache-disk", "24GB", "of each node"),
        ("name", "load", "of this load and its files. A further load needs another"),
        ("rate", 800, "queries a second"),
        ("kinds", "", "send these in equal shares, in place of the reference mix"),
        ("ingest", 200_000, "new rows a second"),
        ("steady", 600, "seconds before the zone is killed"),
        ("lost", 60, "seconds without the zone"),
        ("returned", 180, "seconds after its return"),
        ("retain", 360, "the age in seconds at which a snapshot expires"),
        ("check", 200, "answers of each kind to sample. Only retained snapshots can be scanned"),
        ("scanners", 120, "the shares of the scan"),
    ]:
        text = f"{meaning} [default: %(default)s]"
        parser.add_argument(f"--{flag}", type=type(default), default=default, help=text)
    return parser


if __name__ == "__main__":
    arguments = parser(__doc__)
    arguments.add_argument("acts", nargs="+", choices=["build", "load", "check"])
    args = arguments.parse_args()
    run = Run(steps.load_fleet(), args)
    for act in args.acts:
        getattr(run, act)()
