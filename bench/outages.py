#!/usr/bin/env python3
"""The reference mix behind a load balancer, while rows are appended and the catalog or the indexers
are down for minutes, or a release or a cluster key is rolled out by the documented steps. Several
clients send it side by side, each with its own choice of snapshot."""

import argparse
import itertools
import json
import signal
import sqlite3
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import dataclass

import runner
from deployment import Deployment, Json, flags, is_ready, say
from events import BEFORE_S, PROBE_LAG_S, Cluster, figures

KEPT = "paper"
STALENESS_MS = 3_600_000
REFUSALS = {"index_behind", "catalog_unavailable"}


class Run:
    """One event on a cluster, with its writer."""

    def __init__(self, cluster: Cluster, args: argparse.Namespace) -> None:
        self.cluster, self.args = cluster, args
        self.writer: subprocess.Popen[bytes] | None = None

    def start_writer(self) -> None:
        changes = {"commit_every": "2s", "relabel_every": "10s", "compact_every": "30s"}
        # No pin keeps a stale snapshot.
        if not {"stale", "exact"} & set(self.args.clients):
            changes["expire_every"] = "30s"
        rows = {"rate": self.args.ingest, "file_rows": self.args.file_rows}
        write = self.cluster.sandbox_command("write", **rows, **changes)
        self.writer = self.cluster.start("writer", write, "sandbox")

    def stop_writer(self) -> None:
        assert self.writer and self.writer.poll() is None, "the writer has failed"
        self.writer.kill()
        self.writer.wait()

    def start_indexers(self, prefix: str) -> None:
        threads = flags(threads=self.args.indexer_threads)
        for number in range(self.args.indexers):
            self.cluster.start_under_test(f"{prefix}-{number}", "indexer", "indexer", *threads)

    def indexers(self) -> list[str]:
        return [name for name in self.cluster.servers if not name.startswith("node")]

    def end_indexers(self, how: signal.Signals, names: list[str]) -> None:
        ended = [self.cluster.servers.pop(name) for name in names]
        for process in ended:
            process.send_signal(how)
        for process in ended:
            process.wait()

    def lakepin(self, *command: str, arguments: tuple[str, ...] = ()) -> str:
        line = [str(self.cluster.lakepin), *command, *self.cluster.table, *arguments]
        return subprocess.check_output(line, env=self.cluster.environment("operator"), text=True)


def catalog(run: Run) -> None:
    run.stop_writer()
    run.cluster.phase("the catalog is down")
    with closing(sqlite3.connect(run.cluster.folder / "catalog.db", timeout=60)) as database:
        database.execute("BEGIN EXCLUSIVE")
        run.cluster.last(run.args.down)
    run.cluster.phase("it is back")
    run.start_writer()


def indexers(run: Run) -> None:
    run.cluster.phase("the indexers are down")
    run.end_indexers(signal.SIGKILL, run.indexers())
    run.cluster.last(run.args.down)
    run.cluster.phase("they are back")
    run.start_indexers("returned-indexer")


def release(run: Run) -> None:
    cluster, old_indexers = run.cluster, run.indexers()
    cluster.phase("new nodes start")
    cluster.lakepin, old_nodes, cluster.running = run.args.sandbox, cluster.running, {}
    cluster.add(*range(cluster.count, 2 * cluster.count))
    cluster.wait_for(is_ready)
    time.sleep(PROBE_LAG_S)
    cluster.phase("the old nodes stop")
    cluster.running |= old_nodes
    cluster.end(signal.SIGTERM, *old_nodes)
    cluster.phase("the indexers change")
    assert "index bind" not in run.lakepin("index", "status")
    run.start_indexers("new-indexer")
    run.end_indexers(signal.SIGTERM, old_indexers)


def key(run: Run) -> None:
    cluster, (old,) = run.cluster, run.cluster.keys.values()
    own, other, new = "LAKEPIN_CLUSTER_KEY", "LAKEPIN_OTHER_CLUSTER_KEY", f"{old}+"
    steps = {
        "accepted": {own: old, other: new},
        "used": {own: new, other: old},
        "alone": {own: new},
    }
    for name, cluster.keys in steps.items():
        cluster.phase(f"the new key is {name}")
        for number in list(cluster.running):
            cluster.end(signal.SIGTERM, number)
            cluster.add(number, keep_disk=True, drain_ms=2000 * PROBE_LAG_S)
            cluster.wait_for(is_ready)
            time.sleep(PROBE_LAG_S)


@dataclass
class Event:
    happen: Callable[[Run], None]
    clients: list[str]
    is_outage: bool


EVENTS = {
    "catalog": Event(catalog, ["default", "stale", "exact"], True),
    "indexers": Event(indexers, ["default", "stale", "exact"], True),
    "release": Event(release, ["default", "kept"], False),
    "key": Event(key, ["default", "kept"], False),
}


def fields_of(client: str, run: Run) -> Json:
    """What a client adds to its queries."""
    if client == "kept":
        run.lakepin("keep", arguments=(KEPT,))
        return {"snapshot": {"ref": KEPT}}
    if client == "exact":
        return {"snapshot": {"exact": run.cluster.status(run.cluster.nodes[0])["snapshot"]["id"]}}
    return {"max_staleness_ms": STALENESS_MS} if client == "stale" else {}


def after_refusals(seconds: list[Json]) -> Json:
    refusing = [number for number, one in enumerate(seconds, 1) if REFUSALS & one["errors"].keys()]
    last = max(refusing, default=0)
    failed = sum(count for one in seconds[last:] for count in one["errors"].values())
    return {"last refusal s": last, "failed since": failed}


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    assert isinstance(cluster, Cluster)
    event, run = EVENTS[args.event], Run(cluster, args)
    cluster.further_nodes = args.nodes if args.event == "release" else 0
    duration = BEFORE_S + event.is_outage * args.down + args.seconds
    args.clients = args.clients or event.clients
    clients = {client: fields_of(client, run) for client in args.clients}
    cluster.load(True, rate=args.rate, duration=f"{args.warm_up}s", check=0, balance=True)
    load = {"rate": max(1, args.rate // len(clients)), "duration": f"{duration}s", "balance": True}
    reports, began = {}, {}
    with ExitStack() as loads:
        for client, fields in clients.items():
            loading = cluster.loading(
                True, check=args.check, **load, **{"with": json.dumps(fields)}
            )
            reports[client], began[client] = loads.enter_context(loading), time.monotonic()
        run.start_writer()
        cluster.phase("before")
        cluster.last(BEFORE_S)
        event.happen(run)
        if (left := min(began.values()) + duration - time.monotonic()) < 0:
            say("the event outlasted the load: raise --seconds")
        time.sleep(max(0, left))
        cluster.phase("the end")
        run.stop_writer()
        cluster.check_servers()
        say(run.lakepin("index", "status"))

    rows = {}
    for client, report in reports.items():
        for phase, following in itertools.pairwise(cluster.phases):
            start, end = (int(one.began - began[client]) for one in (phase, following))
            seconds = report["seconds"][start:end]
            row = after_refusals(seconds) | figures(phase, following, seconds)
            rows[f"{client}: {phase.name}"] = row
    *headings, _ = next(iter(rows.values()))
    say(" " * 34 + "  ".join(headings))
    for name, row in rows.items():
        cells = "  ".join(f"{row[heading]:{len(heading)}.0f}" for heading in headings)
        say(f"{name:34}{cells}  {row['failures'] or ''}")
    for client, report in reports.items():
        say(
            f"{client}: {report['all']['checked']} answers were checked. {report['messages'] or ''}"
        )
    return {"phases": rows, "loads": reports}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--event", choices=EVENTS, required=True, help="`release` rolls out the binary --sandbox")
    add("--clients", nargs="+", choices=["default", "stale", "exact", "kept"], help="if not all")
    add("--down", type=int, default=300, help="seconds of an outage")
    add("--rate", type=int, default=120, help="queries a second, of all clients together")
    add("--ingest", type=int, default=5000, help="new rows a second")
    parser.set_defaults(rows=4_000_000, file_rows=50_000, stores=1, indexers=2, nodes=6)
    parser.set_defaults(warm_up=10, seconds=120, check=10, deployment=Cluster)
    runner.main(parser, scenario)
