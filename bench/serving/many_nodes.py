"""Many query processes that all coordinate, on a table of many segments. Run it with four nodes
too. With `--cache-scale 2`, all nodes must hold segments."""

import argparse
import json
import math
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from common import runner
from common.deployment import Deployment, Json, Node, call, cpu_seconds, memory_bytes, say
from events import Cluster, start_writer

IDLE_S = 8
COPIES_S = 5
CENSUS_S = 2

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


@contextmanager
def counting_threads(nodes: list[Node]) -> Iterator[Json]:
    """Fills in the highest mean of the nodes' threads, and the names of the most that one had."""
    found: Json = {"threads": 0, "most": {}}
    ended = threading.Event()

    def count() -> None:
        while not ended.wait(CENSUS_S):
            with suppress(OSError):
                folders = (Path(f"/proc/{node.process.pid}/task") for node in nodes)
                tasks = [list(folder.iterdir()) for folder in folders]
                found["threads"] = max(found["threads"], sum(map(len, tasks)) / len(tasks))
                if len(most := max(tasks, key=len)) > sum(found["most"].values()):
                    names = ((task / "comm").read_text().rstrip("-0123456789\n") for task in most)
                    found["most"] = dict(Counter(names).most_common())

    threading.Thread(target=count, daemon=True).start()
    try:
        yield found
    finally:
        ended.set()


def latency(report: Json) -> Json:
    """A failed query is infinitely slow, and the report shows that as null."""
    times = {name: report["all"][f"{name}_ms"] or math.inf for name in ("p50", "p99")}
    return times | {"failed": report["all"]["errors"], "right": report["all"]["checked"]}


def steady(cluster: Cluster, args: argparse.Namespace) -> Figures:
    """Idling is measured after each load, since nodes that have just started are still copying."""
    for number, rate in enumerate(args.rate):
        times = {"warm_up": f"{0 if number else args.warm_up}s", "duration": f"{args.seconds}s"}
        with counting_threads(cluster.nodes) as threads:
            report = cluster.load(True, rate=rate, check=args.check, **times)
        idle, cost = idle_cores(cluster.nodes), report["per_query"]
        costs = {"CPU ms": (cost["cpu_ms"] or math.inf) - 1e3 * idle / rate, "idle cores": idle}
        yield f"{rate} q/s", costs | {"reads": cost["store_requests"]} | latency(report) | threads


def objects(cluster: Cluster) -> dict[str, int]:
    store = cluster.folder / "store"
    paths = store.glob("lake/**/objects/*")
    return {str(path.relative_to(store)): path.stat().st_size for path in paths}


def times_read(cluster: Cluster, old: dict[str, int]) -> float:
    """How often the bytes of new index objects have left the store, of those that were read."""
    time.sleep(COPIES_S)
    read = json.loads(call(f"{cluster.store_url}/_stats?client=%5Equery$&key=/objects/"))["keys"]
    new = {key: size for key, size in objects(cluster).items() if key not in old and key in read}
    return float(sum(read[key]["bytes_read"] for key in new) / sum(new.values()))


def commit(cluster: Cluster, _: argparse.Namespace) -> Figures:
    """How soon all nodes serve an append."""

    def serves(node: Node) -> None:
        while written["snapshot"] != cluster.status(node)["snapshot"]["id"]:
            time.sleep(0.2)

    old = objects(cluster)
    written, began = json.loads(cluster.run_sandbox("write", rows=20_000)), time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(serves, cluster.nodes))
    seconds = time.monotonic() - began
    yield "a commit", {"s until all serve it": seconds, "times read": times_read(cluster, old)}


def under_ingest(cluster: Cluster, args: argparse.Namespace, victims: list[int]) -> Json:
    """The victims are killed as the measurement begins, and the others get the last rate."""
    cluster.nodes = [node for number, node in cluster.running.items() if number not in victims]
    old, writer = objects(cluster), start_writer(cluster, args)
    load = {"rate": args.rate[-1], "check": args.check, "duration": f"{args.seconds}s"}
    with counting_threads(cluster.nodes) as threads, cluster.loading(True, **load) as report:
        cluster.end(signal.SIGKILL, *victims)
        time.sleep(args.seconds)
        writer.kill()
    costs = {"CPU ms": report["per_query"]["cpu_ms"], "times read": times_read(cluster, old)}
    fresh = {"searchable s": (report["commit_to_searchable"]["p99_ms"] or math.inf) / 1e3}
    return latency(report) | costs | fresh | threads


def ingest(cluster: Cluster, args: argparse.Namespace) -> Figures:
    yield "ingest", under_ingest(cluster, args, [])


def kill(cluster: Cluster, args: argparse.Namespace) -> Figures:
    victims = random.sample(list(cluster.running), args.nodes // 10)
    yield "a tenth killed", under_ingest(cluster, args, victims)


STEPS = {step.__name__: step for step in (steady, commit, ingest, kill)}


def measure(cluster: Cluster, args: argparse.Namespace) -> Figures:
    yield "a started node", footprint(cluster.nodes) | {"CPU s": cpu(cluster.nodes) / args.nodes}
    for name in args.step:
        yield from STEPS[name](cluster, args)
    yield "a node at the end", footprint(cluster.nodes)


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    """Each line is printed as soon as it is known. CPU ms are a query's: beyond idling in the
    steady steps, and with all of the nodes' work under ingest."""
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
    add("--ingest", type=int, default=500, help="new rows a second, in the last two steps")
    add("--step", nargs="+", choices=STEPS, default=list(STEPS), help="in turn")
    parser.set_defaults(rows=1_000_000, file_rows=5000, max_segment_rows=500, stores=1, check=5)
    parser.set_defaults(nodes=1000, node_threads=1, cache_scale=80, seconds=40, deployment=Cluster)
    runner.main(parser, scenario)
