#!/usr/bin/env python3
"""Times the first indexing of a table by some indexers, each on cores of its own."""

import argparse
import os
import shutil
import time
from pathlib import Path

import runner
from deployment import FILTERS, TEXT, VECTOR, Deployment, cpu_seconds, flags, say


def first_indexing(work: Path, args: argparse.Namespace, indexers: int) -> float:
    [lakepin], cores = args.lakepin, sorted(args.cores)
    with Deployment(work, lakepin, lakepin, args.cores) as deployment:
        deployment.start_store(args.stores)
        for number in range(indexers):
            deployment.cores = set(cores[number * args.cores_each :][: args.cores_each])
            deployment.start_under_test(f"indexer-{number}", "indexer", "indexer")
        columns = flags(vector=VECTOR, metric="cosine", text=TEXT, filter=FILTERS)
        create = [str(lakepin), "index", "create", *deployment.table, "--wait", *columns]
        started = time.monotonic()
        if deployment.start("create", create, "operator").wait() != 0:
            raise RuntimeError((work / "logs" / "create.log").read_text())
        seconds = time.monotonic() - started
        used = [round(cpu_seconds(server.pid)) for server in deployment.servers.values()]
        say(f"{indexers} indexers: {seconds:.1f} s, with {used} CPU s")
        return seconds


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--cores-each", type=int, default=2, help="of one indexer")
    parser.set_defaults(indexers=8)
    args = parser.parse_args()
    args.sandbox, args.cores = args.lakepin[-1], args.cores or os.sched_getaffinity(0)
    if not args.data or len(args.cores) < args.indexers * args.cores_each:
        parser.error("give --data, and enough --cores for all indexers")
    runner.generate(args.data, args)
    work = args.work or args.data.with_name(f"{args.data.name}-scaling")
    times = []
    for count in [args.indexers, 1]:
        work.mkdir()
        runner.copy_table(args.data, work)
        times.append(first_indexing(work, args, count))
        shutil.rmtree(work)
    say(f"{args.indexers} indexers are {times[1] / times[0]:.1f} times as fast as one")
