#!/usr/bin/env python3
"""The slowest queries of the reference mix: at rest, while rows arrive, and while some nodes also
lose two fifths of their time in bursts, as they do on busy hosts. Those nodes still get their share
of the queries, and the figures are given with and without those."""

import argparse
import math
import random
import signal
import statistics
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import runner
from deployment import Deployment, Json, Node, call, say
from events import Cluster

LOST_SHARE = 0.4


def halt(node: Node, mean_stop_s: float, has_ended: threading.Event) -> None:
    draws = random.Random(node.url)
    mean_run_s = mean_stop_s * (1 - LOST_SHARE) / LOST_SHARE
    while not has_ended.wait(draws.expovariate(1 / mean_run_s)):
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(draws.expovariate(1 / mean_stop_s))
        node.process.send_signal(signal.SIGCONT)


@contextmanager
def halted(nodes: list[Node], mean_stop_s: float) -> Iterator[None]:
    has_ended = threading.Event()
    with ThreadPoolExecutor(len(nodes) + 1) as hosts:
        for node in nodes:
            hosts.submit(halt, node, mean_stop_s, has_ended)
        try:
            yield
        finally:
            has_ended.set()


def counts(nodes: list[Node]) -> Counter[str]:
    """The nodes' counters that have no labels, summed."""
    sums = Counter[str]()
    for node in nodes:
        for line in call(f"{node.url}/metrics").decode().splitlines():
            name, _, value = line.partition(" ")
            if name.startswith("lakepin_") and name.endswith("_total"):
                sums[name] += int(float(value))
    return sums


def p99_ms(figures: Json) -> float:
    """A failed query is infinitely slow, and the report shows that as null."""
    return float(figures["p99_ms"] or math.inf)


def measure(cluster: Deployment, args: argparse.Namespace, victims: int) -> Json:
    times = {"warm_up": f"{args.warm_up}s", "duration": f"{args.seconds}s"}
    with (
        halted(cluster.nodes[:victims], args.stop_ms / 1000),
        cluster.loading(True, rate=args.rate, check=args.check, **times) as report,
    ):
        before = counts(cluster.nodes)
        time.sleep(args.seconds)
        counted = counts(cluster.nodes) - before
    figures = {
        "p50 ms": report["all"]["p50_ms"] or math.inf,
        "p99 ms": p99_ms(report["all"]),
        "a steady node's p99": statistics.median(map(p99_ms, report["nodes"][victims:])),
        "worst second": max(map(p99_ms, report["seconds"])),
        "failed": sum(report["all"]["errors"].values()),
        "CPU ms": report["per_query"]["cpu_ms"],
        "declined calls": counted["lakepin_calls_declined_total"],
        "index reads": counted["lakepin_index_reads_total"],
        "their MB": counted["lakepin_index_read_bytes_total"] / 1e6,
    }
    return {"figures": figures, "load": report}


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    results = {"at rest": measure(cluster, args, 0)}
    changes = {"relabel_every": "10s", "compact_every": "30s"}
    write = cluster.sandbox_command("write", rate=args.ingest, file_rows=args.file_rows, **changes)
    cluster.start("writer", write, "sandbox")
    for victims in args.halted:
        results[f"rows arrive, {victims} halted"] = measure(cluster, args, victims)
    headings = list(results["at rest"]["figures"])
    say(" " * 24 + "  ".join(headings))
    for name, result in results.items():
        say(f"{name:24}" + "  ".join(f"{result['figures'][it]:{len(it)}.0f}" for it in headings))
    return results


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--rate", type=int, default=300, help="queries a second")
    add("--ingest", type=int, default=200_000, help="new rows a second")
    add("--halted", type=int, nargs="+", default=[0, 1, 3], help="so many nodes, in turn")
    add("--stop-ms", type=float, default=20, help="the mean length of a stop")
    parser.set_defaults(rows=4_000_000, file_rows=50_000, max_segment_rows=250_000)
    parser.set_defaults(nodes=12, node_threads=2, indexers=2, cache_scale=3)
    parser.set_defaults(warm_up=5, seconds=12, check=0, deployment=Cluster)
    runner.main(parser, scenario)
