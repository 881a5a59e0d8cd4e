#!/usr/bin/env python3
"""The reference benchmark: generate, index, send the reference mix, and check the answers."""

import argparse
import json
import statistics
import subprocess

from common import runner
from common.deployment import (
    Deployment,
    Json,
    cpu_seconds,
    cpu_seconds_when_idle,
    peak_memory_bytes,
    say,
)

MIN_RECALL = 0.95
LATER_WARM_UP_S = 2


def start_writer(deployment: Deployment, args: argparse.Namespace) -> subprocess.Popen[bytes]:
    duration = f"{args.warm_up + args.seconds}s"
    upkeep = {"relabel_every": "5s", "compact_every": "30s", "expire_every": "30s"}
    steady = {"rate": args.ingest, "duration": duration} | (upkeep if args.upkeep else {})
    command = deployment.sandbox_command("write", **({"compact": True} if args.compact else steady))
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
    indexers = [server.pid for name, server in deployment.servers.items() if "indexer" in name]
    cpu_before = sum(map(cpu_seconds, indexers))
    is_changing = args.ingest or args.upkeep or args.compact
    writer = start_writer(deployment, args) if is_changing else None
    reports = [
        deployment.load(
            rate=rate,
            kind=args.kind,
            check=args.check,
            warm_up=f"{LATER_WARM_UP_S if number else args.warm_up}s",
            duration=f"{args.seconds}s",
        )
        for number, rate in enumerate(args.rate)
    ]
    memory = [peak_memory_bytes(node.process.pid) for node in deployment.nodes]
    say(f"peak memory of each node: {', '.join(f'{size / 1e6:.0f} MB' for size in memory)}")
    for kind, figures in (pair for report in reports for pair in report["kinds"].items()):
        if figures["recall"] is not None and figures["recall"] < MIN_RECALL:
            say(f"recall is below {MIN_RECALL} for {kind}")
    result: Json = {"loads": reports, "node_peak_memory_bytes": memory}
    if writer:
        result["commits"] = finish_writer(deployment, writer)
        result["indexer_cpu_seconds"] = cpu_seconds_when_idle(indexers) - cpu_before
        say(f"the indexers used {result['indexer_cpu_seconds']:.0f} CPU s meanwhile")
    return result


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument(
        "--rate", type=int, nargs="+", default=[800], help="queries a second, in turn"
    )
    parser.add_argument("--kind", help="only these kinds of query: see `sandbox load`")
    parser.add_argument("--ingest", type=int, help="rows a second to append meanwhile")
    parser.add_argument(
        "--upkeep", action="store_true", help="relabel, compact and expire meanwhile"
    )
    parser.add_argument("--compact", action="store_true", help="rewrite every file meanwhile")
    runner.main(parser, scenario)
