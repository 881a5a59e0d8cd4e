#!/usr/bin/env python3
"""Many query processes that all coordinate, on a table of many segments. Run it with four nodes
too. With `--cache-scale 2`, all nodes must hold segments."""

import argparse
import json
import math
import os
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import runner
from deployment import Deployment, Json, Node, call, cpu_seconds, memory_bytes, say
from events import Cluster

IDLE_S = 8
COPIES_S = 5

Figures = Iterator[tuple[str, Json]]


def cpu(nodes: list[Node]) -> float:
    return sum(cpu_seconds(node.process.pid) for node in nodes)


def idle_cores(nodes: list[Node]) -> float:
    before, began = cpu(nodes), time.monotonic()
    time.sleep(IDLE_S)
    return (cpu(nodes) - before) / (time.monotonic() - began)


def footprint(nodes: list[Node]) -> Json:
    """The mean of a node."""
    pids = [node.process.pid for node in nodes]
    return {
        "files": sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids) / len(pids),
        "MB": sum(memory_bytes(pid, "RssAnon") for pid in pids) / len(pids) / 1e6,
        "threads": sum(len(os.listdir(f"/proc/{pid}/task")) for pid in pids) / len(pids),
    }


def latency(report: Json) -> Json:
    """A failed query is infinitely slow, and the report shows that as null."""
    times = {name: report["all"][f"{name}_ms"] or math.inf for name in ("p50", "p99")}
    return times | {"failed": report["all"]["errors"], "right": report["all"]["checked"]}


def steady(cluster: Cluster, args: argparse.Namespace) -> Figures:
    """Idling is measured after each load, since nodes that have just started are still copying."""
    for number, rate in enumerate(args.rate):
        times = {"warm_up": f"{0 if number else args.warm_up}s", "duration": f"{args.seconds}s"}
        report = cluster.load(True, rate=rate, check=args.check, **times)
        idle, cost = idle_cores(cluster.nodes), report["per_query"]
        costs = {"CPU ms": cost["cpu_ms"] - 1e3 * idle / rate, "idle cores": idle}
        yield f"{rate} q/s", costs | {"reads": cost["store_requests"]} | latency(report)


def commit(cluster: Cluster, _: argparse.Namespace) -> Figures:
    """How soon all nodes serve an append, and how often its index objects leave the store."""

    def objects() -> dict[str, int]:
        store = cluster.folder / "store"
        paths = store.glob("lake/**/objects/*")
        return {str(path.relative_to(store)): path.stat().st_size for path in paths}

    def serves(node: Node) -> None:
        while written["snapshot"] != cluster.status(node)["snapshot"]["id"]:
            time.sleep(0.2)

    old = objects()
    written, began = json.loads(cluster.run_sandbox("write", rows=20_000)), time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(serves, cluster.nodes))
    seconds = time.monotonic() - began
    time.sleep(COPIES_S)
    read = json.loads(call(f"{cluster.store_url}/_stats?client=%5Equery$&key=/objects/"))["keys"]
    new = {key: size for key, size in objects().items() if key not in old and key in read}
    times = sum(read[key]["bytes_read"] for key in new) / sum(new.values())
    yield "a commit", {"s until all serve it": seconds, "times read": times}


def kill(cluster: Cluster, args: argparse.Namespace) -> Figures:
    """A tenth of the nodes are killed, while the others get queries at the first rate."""
    victims = random.sample(list(cluster.running), args.nodes // 10)
    cluster.nodes = [node for number, node in cluster.running.items() if number not in victims]
    load = {"rate": args.rate[0], "check": args.check, "duration": f"{args.seconds}s"}
    with cluster.loading(True, **load) as report:
        cluster.end(signal.SIGKILL, *victims)
    cores = (report["per_query"]["cpu_ms"] or math.inf) * args.rate[0] / 1e3
    yield "a tenth killed", latency(report) | {"cores": cores}


STEPS = {step.__name__: step for step in (steady, commit, kill)}


def measure(cluster: Cluster, args: argparse.Namespace) -> Figures:
    yield "a started node", footprint(cluster.nodes) | {"CPU s": cpu(cluster.nodes) / args.nodes}
    for name in args.step:
        yield from STEPS[name](cluster, args)
    yield "a node at the end", footprint(cluster.nodes)


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    """Each line is printed as soon as it is known. CPU ms are a query's, beyond idling."""
    assert isinstance(cluster, Cluster)
    results = {}
    for name, figures in measure(cluster, args):
        results[name] = figures
        rounded = {k: round(v, 1) if isinstance(v, float) else v for k, v in figures.items()}
        say(f"{name}: " + ", ".join(f"{key} {value or 0}" for key, value in rounded.items()))
    cluster.stop_nodes()
    return results


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--rate", type=int, nargs="+", default=[20, 100], help="queries a second, in turn")
    add("--step", nargs="+", choices=STEPS, default=list(STEPS), help="in turn")
    parser.set_defaults(rows=1_000_000, file_rows=5000, max_segment_rows=500, stores=1, check=5)
    parser.set_defaults(nodes=1000, node_threads=1, cache_scale=80, deployment=Cluster)
    runner.main(parser, scenario)
