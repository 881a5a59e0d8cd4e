#!/usr/bin/env python3
"""The reference mix behind a load balancer, while rows are appended and a cloud's ordinary events
befall the nodes. They lie in three zones with a third of the cores each, so a zone that is lost
takes its cores along. Each event begins on new nodes, whose caches the manual's rule sizes."""

import argparse
import csv
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from common import runner
from common.deployment import (
    DISK_SHARE,
    MEMORY_SHARE,
    SLOW,
    Deployment,
    Json,
    Node,
    call,
    cpu_seconds,
    flags,
    free_address,
    is_ready,
    on_cores,
    say,
)

ZONES = 3
TARGET_MS = 400
# A readiness probe every 2 s is this late on average.
PROBE_LAG_S = 1
DRAIN_MS = 10_000
RESTART_MBPS = 150
RECOVERY_S = 3
SHARE_OF_PEAK = 0.6
LIGHT_RATE = 130
# The steps to the peak, as shares of the rate that would fill the cores at a light load's cost.
STEPS = [share / 100 for share in range(60, 150, 8)]
STEP_S = 8
# It takes two thirds of a core, in turns of 4 ms. Its priority needs root.
NEIGHBOUR = """
import os, time
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
while began := time.monotonic():
    while time.monotonic() < began + 0.004: pass
    time.sleep(0.002)
"""

# The second in which a query was due, its milliseconds, and its error, if any.
Outcome = tuple[int, float, str]


@dataclass
class Phase:
    name: str
    began: float
    # What the nodes had read of the index in the store by then.
    index_bytes: int
    cpu_seconds: float


class Cluster(Deployment):
    """Node `n` has the `n`th address, and lies in zone `n % 3`."""

    # The load balancer also probes the addresses of so many nodes that may start later.
    further_nodes = 0
    # Each node's bytes of memory and of disk, in place of a multiple of the reference caches.
    caches: tuple[float, float] | None = None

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
        share = self.indexed_bytes("parquet_bytes") * cache_scale / count
        self.memory, self.disk = self.caches or (share * MEMORY_SHARE, share * DISK_SHARE)
        self.port, self.threads = free_address().rpartition(":")[2], threads
        self.keys, self.count = {"LAKEPIN_CLUSTER_KEY": "first"}, count
        self.running: dict[int, Node] = {}
        self.phases: list[Phase] = []
        self.spent: dict[int, float] = {}
        started = time.monotonic()
        self.add(*range(count))
        return started

    def cores_of(self, number: int) -> list[int]:
        """Its own core if there is one for each node, and else its zone's."""
        cores = sorted(self.cores)
        if len(cores) == self.count:
            return [cores[number % self.count]]
        return cores[number % ZONES :: ZONES] or cores

    def cpu_seconds(self) -> float:
        """Of all nodes so far. Those that have ended count as they were last seen."""
        for pid in self.spent:
            with suppress(OSError):
                self.spent[pid] = cpu_seconds(pid)
        return sum(self.spent.values())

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
                cache_memory=f"{int(self.memory) >> 10}KiB",
                cache_disk=f"{int(self.disk) >> 10}KiB",
            )
            # A release without zones ignores the variable, but would refuse the flag.
            self.variables = self.keys | {"LAKEPIN_ZONE": str(number % ZONES)}
            with on_cores(self.cores_of(number)):
                command = [str(self.lakepin), "serve", self.table[1], *settings]
                process = self.start(f"node-{number}", command, "query")
            self.running[number] = Node(self.url(number), process)
            self.servers[f"node-{number}"] = process
            self.spent[process.pid] = 0
        self.nodes = list(self.running.values())

    def end(self, how: signal.Signals, *numbers: int, wait: bool = True) -> None:
        self.cpu_seconds()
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
        self.phases.append(Phase(name, time.monotonic(), read["bytes_read"], self.cpu_seconds()))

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


def slowed(cluster: Cluster, seconds: int) -> None:
    cluster.phase("a node is 3 times slower")
    with on_cores(cluster.cores_of(1)):
        neighbour = cluster.start("neighbour", [sys.executable, "-c", NEIGHBOUR], "none")
    cluster.last(seconds)
    if neighbour.poll() is not None:
        raise RuntimeError("only root can slow a node")
    neighbour.kill()


def overloaded(cluster: Cluster, seconds: int) -> None:
    """The load changes its rate by itself."""
    cluster.phase("twice the peak")
    cluster.last(OVERLOAD_SPANS * seconds)
    cluster.phase("the overload is over")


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
    # Half of the old nodes and half of the new leave, so that each core keeps one.
    leaving = [n + n % 2 * cluster.count for n in range(cluster.count)]
    cluster.end(signal.SIGTERM, *leaving, wait=False)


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


OVERLOAD_SPANS = 3
# Each with how many times `--seconds` it lasts.
EVENTS: dict[str, tuple[Callable[[Cluster, int], None], int]] = {
    event.__name__: (event, spans)
    for event, spans in {
        killed: 2,
        paused: 2,
        slowed: 1,
        overloaded: OVERLOAD_SPANS + 1,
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


def p99_ms(outcomes: list[Outcome]) -> float:
    times = sorted(math.inf if error else ms for _, ms, error in outcomes)
    return times[math.ceil(0.99 * len(times)) - 1] if times else 0


def between(outcomes: list[Outcome], start: int, end: int) -> list[Outcome]:
    return [outcome for outcome in outcomes if start <= outcome[0] < end]


def latencies(outcomes: list[Outcome], start: int, end: int, cpu_s: float) -> Json:
    own = between(outcomes, start, end)
    answers = [ms for _, ms, error in own if not error]
    return {
        "p99 after 3 s": p99_ms(between(own, start + RECOVERY_S, end)),
        "in time a second": sum(ms <= TARGET_MS for ms in answers) / max(end - start, 1),
        "p99 of failures": p99_ms([(second, ms, "") for second, ms, error in own if error]),
        "CPU ms": 1e3 * cpu_s / max(len(answers), 1),
    }


def has_its_copies(url: str) -> bool:
    return "\nlakepin_missing_bytes 0\n" in call(f"{url}/metrics").decode()


def renew_nodes(cluster: Cluster, args: argparse.Namespace, duration: int) -> None:
    """The rule of docs/operations.md, for the table as it will be after a load of that duration."""
    table, index_bytes = cluster.describe(), cluster.index_size()["index_bytes"]
    rows = (table["rows"] + args.ingest * (args.warm_up + duration)) / args.nodes
    memory, disk = rows * table["dimensions"] / 4 / 0.6, 3 * index_bytes * rows / table["rows"]
    cluster.caches = memory * args.cache_scale, disk * args.cache_scale
    cluster.stop_nodes()
    cluster.start_nodes(args.nodes, args.cache_scale, args.node_threads)
    if args.cache_scale >= 1:
        cluster.wait_for(has_its_copies)


def start_writer(cluster: Cluster, args: argparse.Namespace) -> subprocess.Popen[bytes]:
    upkeep = {"relabel_every": "10s", "compact_every": "30s", "expire_every": "30s"}
    write = cluster.sandbox_command(
        "write", rate=args.ingest, file_rows=args.file_rows, retain="100s", **upkeep
    )
    return cluster.start("writer", write, "sandbox")


def load_settings(cluster: Cluster, args: argparse.Namespace, duration: int) -> Json:
    times = {"warm_up": f"{args.warm_up}s", "duration": f"{duration}s"}
    return times | {"balance": True, "times": cluster.folder / "logs" / "times.csv"}


def read_outcomes(settings: Json) -> list[Outcome]:
    with settings["times"].open() as lines:
        return [(int(second), float(ms), error) for second, ms, error in csv.reader(lines)]


def find_peak(cluster: Cluster, args: argparse.Namespace) -> Json:
    """The rate rises in steps while rows arrive. The peak is the highest step at which no query
    fails and the p99 meets the target."""
    duration = len(STEPS) * STEP_S
    renew_nodes(cluster, args, duration)
    light = cluster.load(True, rate=LIGHT_RATE, check=0, warm_up="5s", duration="5s")
    full = 1e3 * len(cluster.cores) / light["per_query"]["cpu_ms"]
    rates = {number * STEP_S: int(share * full) for number, share in enumerate(STEPS)}
    writer, settings = start_writer(cluster, args), load_settings(cluster, args, duration)
    changes = [f"{start}s={rate}" for start, rate in rates.items()]
    cluster.load(True, rate=rates[0], change_rate=changes, check=0, **settings)
    writer.kill()
    outcomes = read_outcomes(settings)
    steps = {rate: between(outcomes, start, start + STEP_S) for start, rate in rates.items()}
    p99s = {
        rate: math.inf if any(error for *_, error in step) else p99_ms(step)
        for rate, step in steps.items()
    }
    peak = max((rate for rate, p99 in p99s.items() if p99 < TARGET_MS), default=0)
    say(f"the peak is {peak} q/s: " + " ".join(f"{rate}:{p99:.0f}" for rate, p99 in p99s.items()))
    return {"rate": peak, "p99_ms": p99s, "phases": {}}


def measure(cluster: Cluster, args: argparse.Namespace, name: str) -> Json:
    event, spans = EVENTS[name]
    duration = BEFORE_S + spans * args.seconds
    cluster.further_nodes = args.nodes if event in (replaced, doubled, throttled) else 0
    renew_nodes(cluster, args, duration)
    rate = int(args.load * args.peak)
    writer, settings = start_writer(cluster, args), load_settings(cluster, args, duration)
    if event is overloaded:
        over_s = BEFORE_S + OVERLOAD_SPANS * args.seconds
        settings["change_rate"] = [f"{BEFORE_S}s={2 * args.peak}", f"{over_s}s={rate}"]
    with cluster.loading(True, rate=rate, check=args.check, **settings) as report:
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
    phases, outcomes = {}, read_outcomes(settings)
    for phase, following in itertools.pairwise(cluster.phases):
        start, end = second(phase), second(following)
        phases[phase.name] = figures(phase, following, report["seconds"][start:end])
        phases[phase.name] |= latencies(
            outcomes, start, end, following.cpu_seconds - phase.cpu_seconds
        )
    caches = {"memory_bytes": cluster.memory, "disk_bytes": cluster.disk}
    return {"phases": phases, "load": report, "caches": caches, "is_cut_short": is_cut_short}


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    assert isinstance(cluster, Cluster)
    results: Json = {}
    if not args.peak:
        results["peak"] = find_peak(cluster, args)
        args.peak = results["peak"]["rate"]
    for name in args.event:
        results[name] = measure(cluster, args, name)
    phases = [phase for result in results.values() for phase in result["phases"].items()]
    headings = [heading for _, phase in phases[:1] for heading in phase if heading != "failures"]
    say(" " * 28 + "  ".join(headings))
    for name, phase in phases:
        cells = "  ".join(f"{phase[heading]:{len(heading)}.0f}" for heading in headings)
        say(f"{name:28}{cells}  {phase['failures'] or ''}")
    return results


def parser(description: str | None) -> argparse.ArgumentParser:
    result = runner.parser(description, cache_scale="times the caches of the manual's rule")
    add = result.add_argument
    add("--peak", type=int, help="queries a second, which are measured if not given")
    add("--load", type=float, default=SHARE_OF_PEAK, help="the share of the peak to send")
    add("--ingest", type=int, default=20_000, help="new rows a second")
    add("--event", nargs="*", choices=EVENTS, default=list(EVENTS), help="in turn")
    result.set_defaults(rows=8_000_000, file_rows=50_000, max_segment_rows=250_000, stores=1)
    result.set_defaults(nodes=6, warm_up=12, seconds=20, check=10, deployment=Cluster)
    result.set_defaults(cores=set(sorted(os.sched_getaffinity(0))[:6]))
    return result


if __name__ == "__main__":
    runner.main(parser(__doc__), scenario)
