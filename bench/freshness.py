#!/usr/bin/env python3
"""Commit to searchable while three writers append and a fourth relabels, compacts and expires."""

import argparse
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

import runner
from deployment import Deployment, Json, call, cpu_seconds, say
from large_lake import repeating

APPENDERS = 3
UPKEEP = {"relabel_every": "2s", "compact_every": "30s", "expire_every": "30s"}


def planner(deployment: Deployment) -> str:
    """The running indexer whose log last says that it plans."""
    for name in deployment.servers:
        log = (deployment.folder / "logs" / f"{name}.log").read_text()
        if log.rfind("is now the planner") > log.rfind("is no longer the planner"):
            return name
    raise RuntimeError("no indexer is the planner")


def await_writers(deployment: Deployment, writers: list[subprocess.Popen[bytes]]) -> None:
    """Fails as soon as any has, since the others would wait for its turn for ever."""
    while (codes := [writer.poll() for writer in writers]) != [0] * len(writers):
        for number, code in enumerate(codes):
            if code:
                log = (deployment.folder / "logs" / f"writer-{number}.log").read_text()
                raise RuntimeError(f"writer {number} failed: {log[-300:]}")
        time.sleep(0.1)


@contextmanager
def watching_upkeep(deployment: Deployment) -> Iterator[Json]:
    """What the indexers leave uncovered and ask of the store. It is filled in after the block."""
    status = f"{deployment.nodes[0].url}/v1/tables/{deployment.name}"
    stats = f"{deployment.store_url}/_stats?client=^indexer$"

    def count() -> Json:
        counts = json.loads(call(stats))
        return {
            "listings_a_second": counts["operations"]["List"]["requests"],
            "requests_a_second": counts["requests"],
            "written_bytes_a_second": counts["bytes_written"],
        }

    uncovered: list[int] = []
    report: Json = {}
    before, started = count(), time.monotonic()
    with repeating(lambda: uncovered.append(json.loads(call(status))["uncovered_segments"]), 2):
        yield report
    seconds = time.monotonic() - started
    report |= {name: round((now - before[name]) / seconds) for name, now in count().items()}
    report["mean_uncovered_segments"] = round(sum(uncovered) / len(uncovered), 1)
    report["most_uncovered_segments"] = max(uncovered)


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    roles: list[Json] = [
        {"rate": args.ingest, "turn": f"{n}/{APPENDERS}"} for n in range(APPENDERS)
    ]
    common = {"file_rows": args.file_rows, "duration": f"{args.warm_up + args.seconds}s"}
    indexers = {name: one for name, one in deployment.servers.items() if "indexer" in name}
    before = {name: cpu_seconds(one.pid) for name, one in indexers.items()}
    writers = [
        deployment.start(f"writer-{n}", deployment.sandbox_command("write", **role, **common), "w")
        for n, role in enumerate([*roles, UPKEEP])
    ]
    times = {"warm_up": f"{args.warm_up}s", "duration": f"{args.seconds}s"}
    with (
        watching_upkeep(deployment) as upkeep,
        deployment.loading(quiet=True, rate=args.rate, check=args.check, **times) as report,
    ):
        if args.kill_planner or args.kill_worker:
            time.sleep(args.seconds / 2)
            name = planner(deployment)
            if args.kill_worker:
                workers = indexers.keys() - {name}
                name = max(workers, key=lambda one: cpu_seconds(indexers[one].pid) - before[one])
            del indexers[name]
            deployment.servers.pop(name).kill()
    used = [round(cpu_seconds(one.pid) - before[name]) for name, one in indexers.items()]
    say(f"{deployment.index_size()['segments']} segments; the indexers used {used} CPU s")
    say(f"commit to searchable: {json.dumps(report['commit_to_searchable'])}")
    say(f"upkeep: {json.dumps(upkeep)}")
    await_writers(deployment, writers)
    return {"loads": [report], "indexer_cpu_seconds": used, "upkeep": upkeep}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--ingest", type=int, default=200_000, help="rows a second")
    parser.add_argument("--rate", type=int, default=20, help="queries a second")
    fault = parser.add_mutually_exclusive_group()
    fault.add_argument("--kill-planner", action="store_true", help="half way through")
    fault.add_argument("--kill-worker", action="store_true", help="the busiest other indexer")
    parser.set_defaults(indexers=3, indexer_threads=4, file_rows=50_000, warm_up=10, seconds=90)
    parser.set_defaults(check=0)
    runner.main(parser, scenario)
