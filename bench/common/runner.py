"""What all benchmarks share: their flags, the generated table, and alternating runs."""

import argparse
import json
import os
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from common.deployment import BUCKET, Deployment, Json, say

Scenario = Callable[[Deployment, argparse.Namespace], Json]


def parse_cores(text: str) -> set[int]:
    spans = (part.split("-") for part in text.split(","))
    return {core for span in spans for core in range(int(span[0]), int(span[-1]) + 1)}


def binary(text: str) -> Path:
    return Path(shutil.which(text) or text).resolve(strict=True)


def parser(
    description: str | None, cache_scale: str = "times the reference caches; 0 is cold"
) -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = result.add_argument
    add("lakepin", nargs="+", type=binary, help="binaries to measure in turn")
    add("--sandbox", type=binary, help="the binary that drives them, if not the last one")
    add("--repeats", type=int, default=1, help="runs of each binary")
    add("--data", type=Path, help="keeps the generated table for later runs, which never change it")
    add("--work", type=Path, help="keeps one binary's index and logs for later runs")
    add("--rows", type=int, default=10_000_000, help="of a new table")
    add("--dimensions", type=int, default=256, help="of a new table")
    add("--seed", type=int, default=1, help="of a new table")
    add("--vectors", help="of a new table: gaussian if not given, curved or plain")
    add("--layout", default="pyiceberg", help="of a new table: see `sandbox write`")
    add("--file-rows", type=int, help="of a new table")
    add("--streams", type=int, help="of a new table: the episodes that are interleaved by time")
    add("--shuffle", action="store_true", help="scatter a new table's episodes")
    add("--max-segment-rows", type=int, help="of a new index")
    add("--cores", type=parse_cores, help="such as 8-15, for the system under test alone")
    add("--nodes", type=int, default=3, help="query nodes")
    add("--node-threads", type=int, help="of each query node, if not one a core")
    add("--indexers", type=int, default=1, help="indexers")
    add("--indexer-threads", type=int, help="of each indexer, if not one a core")
    add("--stores", type=int, default=2, help="store processes")
    add("--cache-scale", type=float, default=1, help=cache_scale)
    add("--warm-up", type=int, default=30, help="seconds of load before measuring")
    add("--seconds", type=int, default=30, help="of each measurement")
    add("--check", type=int, default=100, help="answers of each kind to check")
    add("--out", type=Path, help="append each run's whole result to this file, as a line of JSON")
    result.set_defaults(deployment=Deployment)
    return result


def generate(data: Path, args: argparse.Namespace) -> None:
    done = data / "table.json"
    if done.exists():
        return
    if data.exists() and any(data.iterdir()):
        sys.exit(f"{data} holds no finished table: empty it, or name another folder")
    say(f"generating {args.rows:,} rows")
    with args.deployment(data, args.sandbox, args.sandbox, args.cores) as deployment:
        deployment.start_store(1)
        with deployment.fast_store():
            started = time.monotonic()
            deployment.write(
                seed=args.seed,
                rows=args.rows,
                dimensions=args.dimensions,
                vectors=args.vectors,
                layout=args.layout,
                file_rows=args.file_rows,
                streams=args.streams,
                shuffle=args.shuffle,
            )
            say(f"generated in {time.monotonic() - started:.0f} s")
            done.write_text(json.dumps(deployment.describe()))


def copy_table(data: Path, work: Path) -> None:
    """The store never changes a file in place, so a hard link is as good as a copy."""
    if (work / "catalog.db").exists():
        return
    work.mkdir(parents=True, exist_ok=True)
    copy = os.link if data.stat().st_dev == work.stat().st_dev else shutil.copy2
    shutil.copytree(data / "store" / BUCKET, work / "store" / BUCKET, copy_function=copy)
    for file in data.glob("catalog.db*"):
        shutil.copy(file, work)


def run_once(scenario: Scenario, args: argparse.Namespace, lakepin: Path, work: Path) -> Json:
    with args.deployment(work, lakepin, args.sandbox, args.cores) as deployment:
        deployment.start_store(args.stores)
        table = deployment.describe()
        index = deployment.index(args.indexers, args.max_segment_rows, args.indexer_threads)
        index["ready_seconds"] = deployment.start_nodes(
            args.nodes, args.cache_scale, args.node_threads
        )
        deployment.wait_for_directory()
        index |= deployment.index_size()
        say(
            f"{table['rows']:,} rows of {table['dimensions']} dimensions:"
            f" {index['rows_per_cpu_second']:,.0f} indexed per CPU-second,"
            f" in {index['seconds']:.0f} s; {index['segments']} segments,"
            f" {index['index_bytes'] / table['rows']:.0f} bytes a row,"
            f" {index['index_share_of_raw_bytes']:.1%} of the raw bytes;"
            f" nodes ready in {index['ready_seconds']:.1f} s"
        )
        return {"table": table, "index": index} | scenario(deployment, args)


def main(arguments: argparse.ArgumentParser, scenario: Scenario) -> None:
    """Runs a scenario on a new deployment of each binary in turn."""
    args = arguments.parse_args()
    if args.work and len(args.lakepin) > 1:
        arguments.error("--work holds the index of one binary")
    args.sandbox = args.sandbox or args.lakepin[-1]
    everywhere = os.sched_getaffinity(0)
    args.cores = args.cores or everywhere
    os.sched_setaffinity(0, everywhere - args.cores or everywhere)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    beside = args.data and args.data.resolve().parent
    if beside:
        beside.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="lakepin-bench-", dir=beside) as scratch:
        data = (args.data or Path(scratch, "data")).resolve()
        generate(data, args)
        for lakepin in args.lakepin * args.repeats:
            say(f"\n{lakepin}")
            work = (args.work or Path(scratch, "work")).resolve()
            copy_table(data, work)
            result = {"binary": str(lakepin), "cores": len(args.cores), "command": sys.argv}
            result |= run_once(scenario, args, lakepin, work)
            if args.out:
                with args.out.open("a") as out:
                    print(json.dumps(result), file=out)
            if not args.work:
                shutil.rmtree(work)
