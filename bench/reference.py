#!/usr/bin/env python3
"""The reference benchmark: generate, index, send the reference mix, and check the answers."""

import argparse
import json
import statistics
import subprocess

import runner
from deployment import Deployment, Json, peak_memory_bytes, say

MIN_RECALL = 0.95


def start_writer(deployment: Deployment, args: argparse.Namespace) -> subprocess.Popen[bytes]:
    duration = f"{args.warm_up + args.seconds}s"
    upkeep = {"relabel_every": "5s", "compact_every": "30s", "expire_every": "30s"}
    command = deployment.sandbox_command(
        "write", rate=args.ingest, duration=duration, **(upkeep if args.upkeep else {})
    )
    with (deployment.folder / "logs" / "commits.jsonl").open("wb") as commits:
        return deployment.start("writer", command, "writer", stdout=commits)


def finish_writer(deployment: Deployment, writer: subprocess.Popen[bytes]) -> list[Json]:
    logs = deployment.folder / "logs"
    if writer.wait() != 0:
        raise RuntimeError(f"the writer failed: {(logs / 'writer.log').read_text()}")
    commits = [json.loads(line) for line in (logs / "commits.jsonl").read_text().splitlines()]
    times = [commit["commit_ms"] for commit in commits]
    failed = sum(commit["failed_attempts"] for commit in commits)
    say(
        f"{len(commits)} commits: median {statistics.median(times):.0f} ms,"
        f" longest {max(times)} ms, {failed} failed attempts"
    )
    return commits


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    writer = start_writer(deployment, args) if args.ingest or args.upkeep else None
    report = deployment.load(
        rate=args.rate,
        kind=args.kind,
        check=args.check,
        warm_up=f"{args.warm_up}s",
        duration=f"{args.seconds}s",
    )
    memory = [peak_memory_bytes(node.process.pid) for node in deployment.nodes]
    say(f"peak memory of each node: {', '.join(f'{size / 1e6:.0f} MB' for size in memory)}")
    for kind, figures in report["kinds"].items():
        if figures["recall"] is not None and figures["recall"] < MIN_RECALL:
            say(f"recall is below {MIN_RECALL} for {kind}")
    commits = finish_writer(deployment, writer) if writer else []
    return {"load": report, "node_peak_memory_bytes": memory, "commits": commits}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=800, help="queries a second")
    parser.add_argument("--kind", help="only these kinds of query: see `sandbox load`")
    parser.add_argument("--check", type=int, default=100, help="answers of each kind to check")
    parser.add_argument("--ingest", type=int, help="rows a second to append meanwhile")
    parser.add_argument(
        "--upkeep", action="store_true", help="relabel, compact and expire meanwhile"
    )
    runner.main(parser, scenario)
