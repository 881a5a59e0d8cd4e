#!/usr/bin/env python3
"""Many query processes that all coordinate, on a table of many segments, at a low rate. Run it with
four nodes too. With `--cache-scale 2`, all nodes must hold segments."""

import argparse
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import runner
from deployment import Deployment, Json, Node, call, cpu_seconds, memory_bytes, say
from events import Cluster

IDLE_S = 5


def cpu(nodes: list[Node]) -> float:
    return sum(cpu_seconds(node.process.pid) for node in nodes)


def footprint(nodes: list[Node]) -> Json:
    pids = [node.process.pid for node in nodes]
    threads = sum(len(list(Path(f"/proc/{pid}/task").iterdir())) for pid in pids)
    files = sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in pids)
    return {
        "open files a node": files / len(pids),
        "MB a node": sum(memory_bytes(pid, "RssAnon") for pid in pids) / len(pids) / 1e6,
        "threads a node": threads / len(pids),
    }


def commit(cluster: Cluster) -> Json:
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
    time.sleep(IDLE_S)
    read = json.loads(call(f"{cluster.store_url}/_stats?client=%5Equery$&key=/objects/"))["keys"]
    new = {key: size for key, size in objects().items() if key not in old and key in read}
    times = sum(read[key]["bytes_read"] for key in new) / sum(new.values())
    return {"s until all serve a commit": seconds, "times that its bytes were read": times}


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    assert isinstance(cluster, Cluster)
    results = {f"{name} at the start": value for name, value in footprint(cluster.nodes).items()}
    time.sleep(3 * IDLE_S)
    before = cpu(cluster.nodes)
    time.sleep(IDLE_S)
    idle_cores = (cpu(cluster.nodes) - before) / IDLE_S
    load = {"rate": args.rate, "check": args.check, "duration": f"{args.seconds}s"}
    steady = cluster.load(True, warm_up=f"{args.warm_up}s", **load)
    results |= {
        "idle cores": idle_cores,
        "CPU ms a query beyond idling": steady["per_query"]["cpu_ms"]
        - 1e3 * idle_cores / args.rate,
        "p99 ms": steady["all"]["p99_ms"],
        "failures": steady["all"]["errors"],
    }
    results |= commit(cluster) | footprint(cluster.nodes)
    victims = random.sample(list(cluster.running), args.nodes // 10)
    cluster.nodes = [node for number, node in cluster.running.items() if number not in victims]
    with cluster.loading(True, **load) as struck:
        cluster.end(signal.SIGKILL, *victims)
    results |= {
        "p99 ms while a tenth are killed": struck["all"]["p99_ms"],
        "failures then": struck["all"]["errors"],
    }
    for name, value in results.items():
        say(f"{name}: {round(value, 1) if isinstance(value, float) else value}")
    return results


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=20, help="queries a second")
    parser.set_defaults(rows=1_000_000, file_rows=5000, max_segment_rows=500, stores=1, check=5)
    parser.set_defaults(nodes=1000, node_threads=1, cache_scale=80, deployment=Cluster)
    runner.main(parser, scenario)
