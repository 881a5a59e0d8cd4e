#!/usr/bin/env python3
"""Times a first indexing, or a backlog of commits, with many indexers and with one."""

import argparse
import os
import shutil
import time
from pathlib import Path

import runner
from deployment import Deployment, cpu_seconds, say
from indexing import is_caught_up

COMMIT_ROWS, FILE_ROWS = 200_000, 50_000


def create_index(deployment: Deployment) -> None:
    if deployment.create_index().wait() != 0:
        raise RuntimeError((deployment.folder / "logs" / "create.log").read_text())


def write_backlog(folder: Path, args: argparse.Namespace) -> None:
    """Indexes the table, and then appends to it while no indexer runs."""
    with Deployment(folder, args.sandbox, args.sandbox, args.cores) as deployment:
        deployment.start_store(1)
        with deployment.fast_store():
            indexer = deployment.start_under_test("indexer", "indexer", "indexer")
            create_index(deployment)
            indexer.terminate()
            indexer.wait()
            deployment.run_sandbox(
                "write",
                rate=COMMIT_ROWS * 1000,
                commit_every="1ms",
                duration=f"{args.backlog // COMMIT_ROWS}ms",
                file_rows=FILE_ROWS,
            )


def seconds_to_index(work: Path, args: argparse.Namespace, indexers: int) -> float:
    cores = sorted(args.cores)
    with Deployment(work, args.sandbox, args.sandbox, args.cores) as deployment:
        deployment.start_store(args.stores)
        for number in range(indexers):
            deployment.cores = set(cores[number * args.cores_each :][: args.cores_each])
            deployment.start_under_test(f"indexer-{number}", "indexer", "indexer")
        started = time.monotonic()
        if not args.backlog:
            create_index(deployment)
        while not is_caught_up(deployment):
            deployment.check_servers()
            time.sleep(0.05)
        seconds = time.monotonic() - started
        used = [round(cpu_seconds(server.pid)) for server in deployment.servers.values()]
        say(f"{indexers} indexers: {seconds:.1f} s, with {used} CPU s")
        return seconds


def compare(data: Path, work: Path, args: argparse.Namespace) -> None:
    times = []
    for count in [args.indexers, 1]:
        runner.copy_table(data, work)
        times.append(seconds_to_index(work, args, count))
        shutil.rmtree(work)
    say(f"{args.indexers} indexers are {times[1] / times[0]:.1f} times as fast as one")


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--cores-each", type=int, default=2, help="of one indexer")
    parser.add_argument("--backlog", type=int, help="rows of commits to catch up with instead")
    parser.set_defaults(indexers=8)
    args = parser.parse_args()
    [args.sandbox], everywhere = args.lakepin, os.sched_getaffinity(0)
    args.cores = args.cores or everywhere
    if not args.data or len(args.cores) < args.indexers * args.cores_each:
        parser.error("give --data, and enough --cores for all indexers")
    runner.generate(args.data, args)
    data, work = args.data, args.work or args.data.with_name(f"{args.data.name}-scaling")
    if args.backlog:
        data = work.with_name(f"{work.name}-backlog")
        runner.copy_table(args.data, data)
        write_backlog(data, args)
    indexers_cores = set(sorted(args.cores)[: args.indexers * args.cores_each])
    os.sched_setaffinity(0, everywhere - indexers_cores or everywhere)
    for _ in range(args.repeats):
        compare(data, work, args)
    if args.backlog:
        shutil.rmtree(data)
