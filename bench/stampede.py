#!/usr/bin/env python3
"""New versions land on a thousand query processes under load: what they read, and how soon."""

import argparse
import json
import math
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from subprocess import check_output

import runner
from deployment import BUCKET, TABLE, Deployment, Json, Node, call, cpu_seconds, memory_bytes, say
from indexing import current_version, metadata
from peak import shown

APPENDED_ROWS = 20_000
# This many segments of one size are merged.
MERGED_SEGMENTS = 8
IDLE_S = 5
LONGEST_WAIT_S = 120
INDEX_OBJECT = "/_lakepin/.*/objects/."


def on_all(nodes: list[Node], path: str) -> list[bytes]:
    with ThreadPoolExecutor(16) as pool:
        return list(pool.map(call, [node.url + path for node in nodes]))


def counts(deployment: Deployment, metric: str) -> list[int]:
    """Each node's value of a metric."""
    line = re.compile(rf"^lakepin_{metric} (\d+)".encode(), re.MULTILINE)
    return [sum(map(int, line.findall(text))) for text in on_all(deployment.nodes, "/metrics")]


def catalog_reads(deployment: Deployment) -> int:
    return sum(counts(deployment, "catalog_reads_total"))


def index_sizes(deployment: Deployment) -> dict[str, int]:
    store = deployment.folder / "store"
    files = (path for path in (store / BUCKET).rglob("*") if re.search(INDEX_OBJECT, str(path)))
    return {str(path.relative_to(store)): path.stat().st_size for path in files}


def await_version(deployment: Deployment, most_segments: float) -> tuple[str, float]:
    """Waits for a version of the table's head. Returns that snapshot, and when it was published."""
    status = [str(deployment.lakepin), "index", "status", *deployment.table, "--json"]
    deadline, seen = time.monotonic() + LONGEST_WAIT_S, None
    while (now := time.monotonic()) < deadline:
        table = metadata(deployment)
        current = current_version(deployment, table)
        if current != seen and current["snapshot_id"] == table["current-snapshot-id"]:
            seen, index = current, check_output(status, env=deployment.environment("operator"))
            if json.loads(index)["segments"] <= most_segments:
                return str(current["snapshot_id"]), now
        time.sleep(0.02)
    raise TimeoutError("the indexer published no such version")


def write(deployment: Deployment, most_segments: float = math.inf, **flags: object) -> float:
    """Returns the seconds from a new version's publication until all nodes serve it."""
    deployment.run_sandbox("write", **flags)
    snapshot, published = await_version(deployment, most_segments)
    behind = deployment.nodes
    while behind:
        if time.monotonic() > published + LONGEST_WAIT_S:
            raise TimeoutError(f"{len(behind)} nodes do not serve snapshot {snapshot}")
        time.sleep(0.25)
        statuses = map(json.loads, on_all(behind, f"/v1/tables/{TABLE}"))
        behind = [
            node
            for node, status in zip(behind, statuses, strict=True)
            if status["snapshot"]["id"] != snapshot or status["segments"] > most_segments
        ]
    return time.monotonic() - published


def merge(deployment: Deployment, rows: int) -> float:
    segments = deployment.index_size()["segments"]
    for _ in range(MERGED_SEGMENTS - 1):
        deployment.run_sandbox("write", rows=rows // MERGED_SEGMENTS)
    return write(deployment, segments + 1, rows=rows // MERGED_SEGMENTS)


def measure(
    deployment: Deployment, args: argparse.Namespace, name: str, event: Callable[[], float]
) -> Json:
    """Runs an event, which returns its seconds until served. A restart is followed by the load, and
    the other events happen under it."""
    is_restart = name == "restart"
    old = {} if is_restart else index_sizes(deployment)
    reads_before = 0 if is_restart else catalog_reads(deployment)
    started = time.monotonic()
    call(f"{deployment.store_url}/_reset", "POST")
    served_s = event() if is_restart else 0
    with deployment.loading(True, rate=args.rate, duration=f"{args.seconds}s", check=5) as load:
        served_s = served_s if is_restart else event()
    reads_per_s = (catalog_reads(deployment) - reads_before) / (time.monotonic() - started)
    read = json.loads(call(f"{deployment.store_url}/_stats?client=^query$&key=_lakepin"))["keys"]
    new = {key: size for key, size in index_sizes(deployment).items() if key not in old}
    times = {key: read[key]["bytes_read"] / size for key, size in new.items() if key in read}
    overall = sum(times[key] * new[key] for key in times) / sum(new[key] for key in times)
    of_old = sum(count["bytes_read"] for key, count in read.items() if key in old)
    latency = load["all"]
    say(
        f"{name}: served everywhere after {served_s:.1f} s; {len(times)} new objects left the store"
        f" {overall:.2f} times, and one {max(times.values()):.2f} times;"
        f" {of_old / 1e6:.1f} MB of old ones; {reads_per_s:.0f} catalog reads a second;"
        f" p99 {shown(latency['p99_ms'], 0)} ms, errors {latency['errors']}"
    )
    return {
        "served_seconds": served_s,
        "times_read": times,
        "old_bytes_read": of_old,
        "catalog_reads_per_second": reads_per_s,
        "load": load,
    }


def idle(deployment: Deployment) -> Json:
    pids = [node.process.pid for node in deployment.nodes]
    time.sleep(IDLE_S)
    before = sum(map(cpu_seconds, pids))
    time.sleep(IDLE_S)
    cores = (sum(map(cpu_seconds, pids)) - before) / IDLE_S
    resident, own = ([memory_bytes(pid, kind) for pid in pids] for kind in ("VmRSS", "RssAnon"))
    holders = sum(map(bool, counts(deployment, 'cache_bytes{tier="disk"}')))
    say(f"{holders} of {len(pids)} nodes have some of the index on their disks")
    say(
        f"idle: {cores:.1f} cores in all; a node has {sum(resident) / len(pids) / 1e6:.0f} MB"
        f" resident (at most {max(resident) / 1e6:.0f}),"
        f" {sum(own) / len(pids) / 1e6:.0f} MB its own"
    )
    return {"holders": holders, "cores": cores, "resident_bytes": resident, "own_bytes": own}


def first_load(deployment: Deployment, args: argparse.Namespace) -> Json:
    """No node has called an owner yet, so all connect at once."""
    load = deployment.load(True, rate=args.rate, duration=f"{args.seconds}s", check=5)
    say(f"first load: p99 {shown(load['all']['p99_ms'], 0)} ms, errors {load['all']['errors']}")
    return load


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    def restart() -> float:
        deployment.stop_nodes()
        return deployment.start_nodes(args.nodes, args.cache_scale, args.node_threads)

    events: dict[str, Callable[[], float]] = {
        "append": partial(write, deployment, rows=APPENDED_ROWS),
        "merge": partial(merge, deployment, min(APPENDED_ROWS, args.max_segment_rows)),
        "compaction": partial(write, deployment, compact=True),
        "restart": restart,
    }
    result = {"idle": idle(deployment), "first_load": first_load(deployment, args)}
    return result | {name: measure(deployment, args, name, events[name]) for name in args.events}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    names = ["append", "merge", "compaction", "restart"]
    parser.add_argument("--events", nargs="*", choices=names, default=names, help="in this order")
    parser.add_argument("--rate", type=int, default=800, help="queries a second")
    # A thousandth of the reference caches would hold no segment.
    parser.set_defaults(nodes=1000, node_threads=2, rows=1_000_000, cache_scale=500, seconds=15)
    # Two segments for each node, so that all of them answer calls.
    parser.set_defaults(max_segment_rows=500)
    runner.main(parser, scenario)
