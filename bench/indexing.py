#!/usr/bin/env python3
"""Times the indexers alone: commit to version, a compaction, and an idle table."""

import argparse
import json
import sqlite3
import statistics
import time
from contextlib import closing

import runner
from deployment import (
    Deployment,
    Json,
    call,
    cpu_seconds,
    cpu_seconds_when_idle,
    peak_memory_bytes,
    say,
)

IDLE_S = 40


def metadata(deployment: Deployment) -> Json:
    with closing(sqlite3.connect(deployment.folder / "catalog.db", timeout=30)) as catalog:
        [[location]] = catalog.execute("SELECT metadata_location FROM iceberg_tables")
    path = deployment.folder / "store" / location.removeprefix("s3://")
    return dict(json.loads(path.read_bytes()))


def current_version(deployment: Deployment, table: Json) -> Json:
    """From the index's state file, or from the table if the release under test has no such file."""
    folder = json.loads(table["properties"]["lakepin.index"])["location"].removeprefix("s3://")
    file = deployment.folder / "store" / folder / "state.json"
    if file.exists():
        return dict(json.loads(file.read_bytes())["state"]["current"])
    return dict(json.loads(table["properties"]["lakepin.head"])["current"])


def served_snapshot(deployment: Deployment, table: Json) -> int:
    return int(current_version(deployment, table)["snapshot_id"])


def is_caught_up(deployment: Deployment) -> bool:
    table = metadata(deployment)
    return served_snapshot(deployment, table) == int(table["current-snapshot-id"])


def delays_of_commits(deployment: Deployment, **writing: object) -> list[float]:
    """Runs a writer. Returns the seconds from each of its commits to a version that covers it."""
    known = {snapshot["snapshot-id"] for snapshot in metadata(deployment)["snapshots"]}
    writer = deployment.start("writer", deployment.sandbox_command("write", **writing), "writer")
    waiting: dict[int, float] = {}
    delays: list[float] = []
    while True:
        has_ended = writer.poll() is not None
        table, now = metadata(deployment), time.monotonic()
        numbers = {one["snapshot-id"]: one["sequence-number"] for one in table["snapshots"]}
        waiting |= {numbers[snapshot]: now for snapshot in numbers.keys() - known}
        known |= numbers.keys()
        served = served_snapshot(deployment, table)
        covered = [number for number in waiting if number <= numbers.get(served, 0)]
        delays += [now - waiting.pop(number) for number in covered]
        if has_ended and not waiting:
            break
        deployment.check_servers()
        time.sleep(0.02)
    if writer.returncode != 0:
        raise RuntimeError((deployment.folder / "logs" / "writer.log").read_text()[-2000:])
    return delays


def measure(deployment: Deployment, name: str, **writing: object) -> Json:
    pids = [server.pid for role, server in deployment.servers.items() if "indexer" in role]
    before = sum(map(cpu_seconds, pids))
    delays = delays_of_commits(deployment, **writing)
    cpu_s = cpu_seconds_when_idle(pids) - before
    memory = max(map(peak_memory_bytes, pids))
    say(
        f"{name}: {len(delays)} commits, published after {statistics.median(delays):.2f} s"
        f" (longest {max(delays):.2f} s); {cpu_s:.1f} CPU s with merges; peak {memory / 1e6:.0f} MB"
    )
    return {"delays_s": delays, "cpu_seconds": cpu_s, "peak_memory_bytes": memory}


def idle(deployment: Deployment) -> Json:
    call(f"{deployment.store_url}/_reset", "POST")
    time.sleep(IDLE_S)
    requests = json.loads(call(f"{deployment.store_url}/_stats?client=^indexer$"))
    say(f"idle for {IDLE_S} s: {requests}")
    return dict(requests)


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    deployment.stop_nodes()
    duration = f"{args.seconds}s"
    upkeep = {"relabel_every": "5s", "compact_every": "30s", "expire_every": "30s"}
    writers: dict[str, Json] = {
        "compact": {"compact": True},
        "relabel": {"relabel": True},
        "lone": {"rate": 250, "commit_every": "4s", "duration": duration},
        "ingest": {"rate": args.ingest, "duration": duration},
        "upkeep": {"rate": args.ingest, "duration": duration} | upkeep,
    }
    return {
        part: idle(deployment) if part == "idle" else measure(deployment, part, **writers[part])
        for part in args.parts
    }


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parts = ["idle", "compact", "relabel", "lone", "ingest", "upkeep"]
    parser.add_argument(
        "--parts", nargs="*", choices=parts, default=parts[:5], help="in this order"
    )
    parser.add_argument("--ingest", type=int, default=200_000, help="rows a second")
    runner.main(parser, scenario)
