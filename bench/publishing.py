#!/usr/bin/env python3
"""Publishing beside other users of the catalog: whether writers starve the indexer, what it costs
them, what an idle cluster asks of the catalog, and how soon a skipped snapshot is served."""

import argparse
import json
import logging
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import CommitFailedException

import runner
from bulk_table import Commit
from deployment import TABLE, Json, call, say
from large_lake import Lake, repeating
from rest_catalog import RestCatalog

# A commit that is not searchable this long after the writers' last counts as never.
PATIENCE_S = 10


class SharedLake(Lake):
    """A lake with several writers, behind a SQL or a REST catalog."""

    def __init__(self, folder: Path, lakepin: Path, args: argparse.Namespace) -> None:
        super().__init__(folder, lakepin, args)
        self.rest, self.turn = RestCatalog(self.writer, args.namespaces), threading.Lock()
        self.rest_url = args.catalog == "rest" and self.enter_context(self.rest.serving())
        self.commit(*self.writer.copies(args.files, 4, distinct=1000))
        self.writer.add_history(args.snapshots)
        self.writer.sql("ALTER TABLE iceberg_tables ADD COLUMN iceberg_type")

    def catalog_uri(self, role: str) -> str:
        return f"{self.rest_url}/{role}" if self.rest_url else f"sqlite:///{self.folder}/catalog.db"

    def start_under_test(self, name: str, role: str, *arguments: str) -> subprocess.Popen[bytes]:
        self.table[1] = f"--catalog={self.catalog_uri(role)}"
        return super().start_under_test(name, role, *arguments)

    def contested_append(self) -> Commit:
        """An optimistic commit, with Java's pauses between its tries."""
        with self.turn:
            added = self.writer.manifests([self.writer.data_file(self.writer.new_ids(10))])
        for tries in range(sys.maxsize):
            base = self.rest.location()
            time.sleep(self.args.window_ms / 1000)
            with self.turn, suppress(OSError):
                if self.rest.location() == base:
                    return self.writer.commit(added)
            time.sleep(min(0.1 * 2**tries, 1) * random.uniform(1, 1.1))
        raise AssertionError

    def write_for(self, seconds: float) -> list[Commit]:
        """Each writer begins a commit once a second, or as soon as its last has landed."""
        commits, until = [], time.monotonic() + seconds

        def write(_: int) -> None:
            time.sleep(random.random())
            while (began := time.monotonic()) < until:
                commits.append(self.contested_append())
                time.sleep(max(0, began + random.uniform(0.9, 1.1) - time.monotonic()))

        with ThreadPoolExecutor(self.args.writers) as pool:
            list(pool.map(write, range(self.args.writers)))
        return commits


@contextmanager
def new_lake(lakepin: Path, args: argparse.Namespace) -> Iterator[SharedLake]:
    with tempfile.TemporaryDirectory(prefix="lakepin-bench-") as folder:
        with SharedLake(Path(folder), lakepin, args) as lake:
            yield lake


def starvation(lakepin: Path, args: argparse.Namespace) -> Json:
    """The writers also run alone at the same time, so that other work slows both alike."""
    with new_lake(lakepin, args) as unindexed, new_lake(lakepin, args) as lake:
        lake.start_service()
        stall = {"fault": "stall", "stall_ms": args.delay_ms, "client": "^indexer$"}
        call(f"{lake.store_url}/_faults", "POST", [stall | {"key": "metadata.json$"}])
        lake.rest.delays_s["indexer"] = args.delay_ms / 1000
        answers: list[tuple[Json, float]] = []
        with repeating(lambda: answers.append((lake.search(), time.monotonic())), 10):
            with ThreadPoolExecutor() as pool:
                alone, commits = pool.map(lambda it: it.write_for(args.seconds), (unindexed, lake))
            refused = sum("error" in answer for answer, _ in answers)
            time.sleep(PATIENCE_S)
    served = [(at, one["snapshot"]["sequence_number"]) for one, at in answers if "hits" in one]
    delays = [
        next((at for at, number in served if number >= one.sequence_number), np.inf) - one.at
        for one in commits
    ]
    p50, p99 = np.percentile(delays, [50, 99], method="higher").round(1).tolist()
    return {"searchable_p50_s": p50, "searchable_p99_s": p99, "refused": refused} | {
        "commits_alone": len(alone),
        "commits_beside": len(commits),
    }


def pyiceberg_appends(uri: str, store_url: str, seconds: int, dimensions: int) -> Json:
    """Appends with PyIceberg as fast as it can."""
    settings = {"s3.endpoint": store_url, "s3.region": "us-east-1"}
    settings |= {"s3.access-key-id": "writer", "s3.secret-access-key": "dummy"}
    catalog = load_catalog("default", uri=uri, **settings)
    commit, counts = catalog.commit_table, {"appends": 0, "lost_races": 0}

    def counted(*arguments: Any) -> Any:
        try:
            return commit(*arguments)
        except CommitFailedException:
            counts["lost_races"] += 1
            raise

    setattr(catalog, commit.__name__, counted)
    logging.disable(logging.WARNING)
    table, until = catalog.load_table(TABLE), time.monotonic() + seconds
    row = {"id": 1, "label": 1, "notes": "cup", "embedding": [1.0] * dimensions}
    while time.monotonic() < until:
        table.append(pa.Table.from_pylist([row], table.schema().as_arrow()))
        counts["appends"] += 1
    return counts


def writers(lakepin: Path, args: argparse.Namespace) -> Json:
    """Both writers run at the same time, so that the machine's other work slows them alike."""
    with new_lake(lakepin, args) as unindexed, new_lake(lakepin, args) as indexed:
        unindexed.start_store(1)
        indexed.start_service()
        time.sleep(5)
        with ProcessPoolExecutor(2, get_context("spawn")) as pool:
            shape = (args.seconds, args.dimensions)
            runs = [
                pool.submit(pyiceberg_appends, lake.catalog_uri("writer"), lake.store_url, *shape)
                for lake in (unindexed, indexed)
            ]
            alone, beside = (run.result() for run in runs)
    share = round(beside["appends"] / alone["appends"], 3)
    return {"alone": alone, "beside": beside, "share": share}


def idle(lakepin: Path, args: argparse.Namespace) -> Json:
    with new_lake(lakepin, args) as lake:
        lake.start_store(1)
        lake.index(args.indexers, None, args.threads)
        lake.start_nodes(3, 1, args.threads)
        time.sleep(10)
        before = len(lake.rest.requests)
        time.sleep(args.seconds)
        rate = (len(lake.rest.requests) - before) / args.seconds
        searchable_s = lake.await_commit(lake.append())
        lake.rest.retry_after_s, before = 20, len(lake.rest.requests)
        time.sleep(15)
        return {
            "requests_a_second": round(rate, 2),
            "next_commit_searchable_s": round(searchable_s, 1),
            "requests_in_15_s_of_retry_after_20": len(lake.rest.requests) - before,
        }


def skipped(lakepin: Path, args: argparse.Namespace) -> Json:
    with new_lake(lakepin, args) as lake:
        lake.start_service()
        for number in range(args.indexers):
            lake.servers[f"indexer-{number}"].kill()
        commits = [lake.append() for _ in range(args.skipped)]
        lake.index(args.indexers, None, args.threads)
        lake.await_commit(commits[-1])
        waits = []
        with repeating(lake.append, 0.5):
            for appends in random.sample(range(1, args.skipped // 2), 10):
                exact = str(commits[appends - 1].snapshot_id)
                waits.append(lake.await_answer(exact=exact))
                answer = lake.search(snapshot={"exact": exact}, count=True, deadline_ms=20_000)
                if answer.get("count") != 4 * args.files + 10 * appends:
                    sys.exit(f"after {appends} appends, the answer is {answer}")
        return {"median_s": round(float(np.median(waits)), 1), "longest_s": round(max(waits), 1)}


def parser() -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(description=__doc__)
    conditions = result.add_subparsers(required=True)
    common = {"files": 100, "snapshots": 100, "namespaces": 1, "seconds": 90, "repeats": 1}
    common |= {"dimensions": 8, "indexers": 1, "threads": 2}
    for scenario, defaults in (
        (starvation, {"writers": 8, "window_ms": 100, "delay_ms": 1200}),
        (writers, {}),
        (idle, {"namespaces": 100, "seconds": 60}),
        (skipped, {"skipped": 5000}),
    ):
        shown = argparse.ArgumentDefaultsHelpFormatter
        one = conditions.add_parser(scenario.__name__, formatter_class=shown)
        one.add_argument("lakepin", nargs="+", type=runner.binary, help="binaries to measure")
        kinds = ["rest"] if scenario is idle else ["sql", "rest"]
        one.add_argument("--catalog", choices=kinds, default=kinds[0], help=" ")
        for flag, default in (common | defaults).items():
            one.add_argument(f"--{flag.replace('_', '-')}", type=int, default=default, help=" ")
        one.set_defaults(scenario=scenario)
    return result


if __name__ == "__main__":
    arguments = parser().parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for binary in arguments.lakepin * arguments.repeats:
        say(f"\n{binary}")
        print(json.dumps(arguments.scenario(binary, arguments)), flush=True)
