#!/usr/bin/env python3
"""The reference mix behind a load balancer, while rows are appended and a cloud's ordinary events
befall the nodes. They lie in three zones with a third of the cores each, so a zone that is lost
takes its cores along. Each event begins on new nodes, with the reference caches."""

import argparse
import itertools
import json
import math
import shutil
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import runner
from deployment import (
    DISK_SHARE,
    MEMORY_SHARE,
    SLOW,
    Deployment,
    Json,
    Node,
    call,
    flags,
    free_address,
    is_ready,
    pinned,
    say,
)

ZONES = 3
TARGET_MS = 400
# A readiness probe every 2 s is this late on average.
PROBE_LAG_S = 1
DRAIN_MS = 10_000
RATE = 130
RESTART_MBPS = 150


@dataclass
class Phase:
    name: str
    began: float
    # What the nodes had read of the index in the store by then.
    index_bytes: int


class Cluster(Deployment):
    """Node `n` has the `n`th address, and lies in zone `n % 3`."""

    # The load balancer also probes the addresses of so many nodes that may start later.
    further_nodes = 0

    def environment(self, role: str) -> dict[str, str]:
        return super().environment(role) | (self.variables if role == "query" else {})

    def start_under_test(self, name: str, role: str, *arguments: str) -> subprocess.Popen[bytes]:
        """The indexers run beside the store, so that the zones' cores are the nodes' alone."""
        self.servers[name] = self.start(name, [str(self.lakepin), *arguments, self.table[1]], role)
        return self.servers[name]

    def url(self, number: int) -> str:
        return f"http://127.0.{1 + number // 250}.{1 + number % 250}:{self.port}"

    def urls(self) -> list[str]:
        return super().urls() + [self.url(self.count + n) for n in range(self.further_nodes)]

    def status(self, node: Node) -> Json:
        return dict(json.loads(call(f"{node.url}/v1/tables/{self.name}")))

    def launch_nodes(self, count: int, cache_scale: float, threads: int | None = None) -> float:
        self.share = self.indexed_bytes("parquet_bytes") * cache_scale / count
        self.port, self.threads = free_address().rpartition(":")[2], threads
        self.keys, self.count = {"LAKEPIN_CLUSTER_KEY": "first"}, count
        self.running: dict[int, Node] = {}
        self.phases: list[Phase] = []
        started = time.monotonic()
        self.add(*range(count))
        return started

    def add(self, *numbers: int, keep_disk: bool = False, drain_ms: int = DRAIN_MS) -> None:
        for number in numbers:
            cache, peers = self.folder / "caches" / str(number), list(self.running)
            if not keep_disk:
                shutil.rmtree(cache, ignore_errors=True)
            settings = flags(
                listen=self.url(number).removeprefix("http://"),
                join=[self.url(peer).removeprefix("http://") for peer in peers[:2] + peers[-2:]],
                threads=self.threads,
                drain_ms=drain_ms,
                cache_dir=cache,
                cache_memory=f"{int(self.share * MEMORY_SHARE) >> 10}KiB",
                cache_disk=f"{int(self.share * DISK_SHARE) >> 10}KiB",
            )
            # A release without zones ignores the variable, but would refuse the flag.
            self.variables = self.keys | {"LAKEPIN_ZONE": str(number % ZONES)}
            with pinned(sorted(self.cores)[number % ZONES :: ZONES] or self.cores):
                command = [str(self.lakepin), "serve", self.table[1], *settings]
                process = self.start(f"node-{number}", command, "query")
            self.running[number] = Node(self.url(number), process)
            self.servers[f"node-{number}"] = process
        self.nodes = list(self.running.values())

    def end(self, how: signal.Signals, *numbers: int, wait: bool = True) -> None:
        ended = [self.servers.pop(f"node-{number}") for number in numbers]
        for number in numbers:
            self.running.pop(number).process.send_signal(how)
        self.nodes = list(self.running.values())
        for process in ended if wait else []:
            process.wait()

    def stop_nodes(self) -> None:
        self.end(signal.SIGKILL, *self.running)
        shutil.rmtree(self.folder / "caches")

    def phase(self, name: str) -> None:
        read = json.loads(call(f"{self.store_url}/_stats?client=%5Equery$&key=_lakepin"))
        self.phases.append(Phase(name, time.monotonic(), read["bytes_read"]))

    def last(self, seconds: float) -> None:
        """Waits until the present phase has lasted so long."""
        time.sleep(max(0, self.phases[-1].began + seconds - time.monotonic()))


def killed(cluster: Cluster, seconds: int) -> None:
    zone = range(0, cluster.count, ZONES)
    cluster.phase("a zone is killed")
    cluster.end(signal.SIGKILL, *zone)
    cluster.last(seconds)
    cluster.phase("it returns empty")
    cluster.add(*zone)


def paused(cluster: Cluster, seconds: int) -> None:
    for name, how in ("a zone is paused", signal.SIGSTOP), ("it resumes", signal.SIGCONT):
        cluster.phase(name)
        for node in cluster.nodes[::ZONES]:
            node.process.send_signal(how)
        cluster.last(seconds)


def replaced(cluster: Cluster, _: int) -> None:
    cluster.phase("each node is replaced")
    for old in range(cluster.count):
        cluster.add(cluster.count + old)
        cluster.wait_for(is_ready)
        time.sleep(PROBE_LAG_S)
        cluster.end(signal.SIGTERM, old, wait=False)
    cluster.phase("all are new")


def doubled(cluster: Cluster, seconds: int) -> None:
    cluster.phase("the nodes are doubled")
    cluster.add(*range(cluster.count, 2 * cluster.count))
    cluster.last(seconds)
    cluster.phase("they are halved")
    cluster.end(signal.SIGTERM, *range(0, 2 * cluster.count, 2), wait=False)


def restarted(cluster: Cluster, _: int) -> None:
    call(f"{cluster.store_url}/_config?total_mbps={RESTART_MBPS}", "POST")
    one_copy_s = cluster.index_size()["index_bytes"] / (RESTART_MBPS * 1e6)
    cluster.phase(f"all restart ({one_copy_s:.1f} s a copy)")
    cluster.stop_nodes()
    cluster.add(*range(cluster.count))


def throttled(cluster: Cluster, _: int) -> None:
    """The limit is to the nodes' reads as a prefix's 5,500 are to the reference load's 3,040."""

    def requests() -> int:
        return int(json.loads(call(f"{cluster.store_url}/_stats?client=%5Equery$"))["requests"])

    before = requests()
    time.sleep(5)
    limit = (requests() - before) / 5 * 5500 / 3040
    rule = {"fault": "unavailable", "client": "^query$", "beyond_per_second": limit}
    call(f"{cluster.store_url}/_faults", "POST", [rule])
    cluster.phase("a throttled node joins")
    cluster.add(cluster.count)


# Each with how many times `--seconds` it lasts.
EVENTS: dict[str, tuple[Callable[[Cluster, int], None], int]] = {
    event.__name__: (event, spans)
    for event, spans in {
        killed: 2,
        paused: 2,
        replaced: 4,
        doubled: 2,
        restarted: 1,
        throttled: 1,
    }.items()
}
BEFORE_S = 8


def figures(phase: Phase, following: Phase, seconds: list[Json]) -> Json:
    """A failed query is infinitely slow, and the report shows that as null."""
    p99s = [math.inf if second["p99_ms"] is None else second["p99_ms"] for second in seconds]
    slow = [number for number, p99 in enumerate(p99s, 1) if p99 > TARGET_MS]
    failing = [number for number, second in enumerate(seconds, 1) if second["errors"]]
    return {
        "seconds": len(seconds),
        "queries": sum(second["count"] for second in seconds),
        "last failure s": max(failing, default=0),
        "worst p99 ms": max(p99s, default=0),
        "slow seconds": len(slow),
        "last slow s": max(slow, default=0),
        "store MB": (following.index_bytes - phase.index_bytes) / 1e6,
        "failures": dict(sum((Counter(second["errors"]) for second in seconds), Counter[str]())),
    }


def measure(cluster: Cluster, args: argparse.Namespace, name: str) -> Json:
    event, spans = EVENTS[name]
    duration = BEFORE_S + spans * args.seconds
    changes = {"commit_every": "2s", "relabel_every": "10s", "compact_every": "30s"}
    write = cluster.sandbox_command("write", rate=args.ingest, file_rows=args.file_rows, **changes)
    writer = cluster.start("writer", write, "sandbox")
    times = {"warm_up": f"{args.warm_up}s", "duration": f"{duration}s"}
    with cluster.loading(True, rate=args.rate, check=args.check, balance=True, **times) as report:
        cluster.phase(f"before {name}")
        cluster.last(BEFORE_S)
        event(cluster, args.seconds)
        time.sleep(max(0, cluster.phases[0].began + duration - time.monotonic()))
        cluster.phase("the end")
        writer.kill()
        call(f"{cluster.store_url}/_config?{SLOW}", "POST")
        call(f"{cluster.store_url}/_faults", "POST", [])

    def second(phase: Phase) -> int:
        return int(phase.began - cluster.phases[0].began)

    is_cut_short = second(cluster.phases[-2]) >= duration
    if is_cut_short:
        say(f"{name} outlasted the load: raise --seconds")
    phases = {
        phase.name: figures(phase, following, report["seconds"][second(phase) : second(following)])
        for phase, following in itertools.pairwise(cluster.phases)
    }
    return {"phases": phases, "load": report, "is_cut_short": is_cut_short}


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    assert isinstance(cluster, Cluster)
    results: Json = {}
    for name in args.event:
        cluster.further_nodes = 0 if name == "restarted" else args.nodes
        if results:
            cluster.stop_nodes()
            cluster.start_nodes(args.nodes, args.cache_scale, args.node_threads)
        results[name] = measure(cluster, args, name)
    phases = [phase for result in results.values() for phase in result["phases"].items()]
    *headings, _ = phases[0][1]
    say(" " * 28 + "  ".join(headings))
    for name, phase in phases:
        cells = "  ".join(f"{phase[heading]:{len(heading)}.0f}" for heading in headings)
        say(f"{name:28}{cells}  {phase['failures'] or ''}")
    return results


def parser(description: str | None) -> argparse.ArgumentParser:
    result = runner.parser(description)
    result.add_argument("--rate", type=int, default=RATE, help="queries a second")
    result.add_argument("--ingest", type=int, default=5000, help="new rows a second")
    result.add_argument("--event", nargs="+", choices=EVENTS, default=list(EVENTS), help="in turn")
    result.set_defaults(rows=4_000_000, file_rows=50_000, max_segment_rows=125_000, stores=1)
    result.set_defaults(nodes=12, node_threads=1, warm_up=10, seconds=20, check=10)
    result.set_defaults(deployment=Cluster)
    return result


if __name__ == "__main__":
    runner.main(parser(__doc__), scenario)
