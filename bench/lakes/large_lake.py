"""Commit to searchable, and what a commit costs, in a large lake: one of very many files and
snapshots, one with upserts by equality deletes, or one that gets a very large commit."""

import argparse
import json
import os
import signal
import sys
import tempfile
import threading
import time
import urllib.error
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

from common import runner
from common.deployment import (
    Deployment,
    Json,
    call,
    cpu_seconds,
    is_ready,
    peak_memory_bytes,
    say,
)
from lakes.bulk_table import BulkTable, Commit, File

PATIENCE_S = 600
UPSERTED_KEYS = 100


class Lake(Deployment):
    """A deployment over a `BulkTable`. The key of its equality deletes is no filter column."""

    filters = ["label"]
    # The caches are shares of this.
    table_bytes = 2 << 30

    def __init__(self, folder: Path, lakepin: Path, args: argparse.Namespace) -> None:
        super().__init__(folder, lakepin, args.lakepin[-1], os.sched_getaffinity(0))
        self.args, self.writer = args, BulkTable(folder, args.dimensions)

    def describe(self) -> Json:
        return {"rows": self.writer.rows_written}

    def indexed_bytes(self, kind: str) -> int:
        return self.table_bytes

    def start_service(self) -> None:
        self.start_store(2)
        with self.fast_store():
            self.index(self.args.indexers, None, self.args.threads)
            self.start_nodes(1, 1, self.args.threads)
            # The node goes on to mount page maps, which is no commit's cost.
            stats, before = f"{self.store_url}/_stats?client=^query$&key=/objects/", None
            while before != (before := json.loads(call(stats))["requests"]):
                time.sleep(3)

    def search(self, **query: object) -> Json:
        url = f"{self.nodes[0].url}/v1/tables/{self.name}/search"
        try:
            return dict(json.loads(call(url, "POST", {"limit": 1, "select": ["id"]} | query)))
        except urllib.error.HTTPError as refusal:
            return dict(json.load(refusal))

    def await_answer(self, **snapshot: str) -> float:
        """The seconds until a query with this choice of snapshot is answered."""
        started = time.monotonic()
        while "error" in (answer := self.search(snapshot=snapshot, deadline_ms=5000)):
            self.check_servers()
            if time.monotonic() - started > PATIENCE_S:
                raise TimeoutError(answer["error"])
            time.sleep(0.1)
        return time.monotonic() - started

    def await_commit(self, commit: Commit) -> float:
        return self.await_answer(at_least=str(commit.snapshot_id))

    def check_rows(self, expected: int) -> None:
        answer = self.search(count=True, deadline_ms=20_000)
        if answer.get("count") != expected:
            sys.exit(f"the table has {expected} rows, but the answer is {answer}")

    def commit(self, *files: File) -> Commit:
        return self.writer.commit(self.writer.manifests(list(files)))

    def append(self) -> Commit:
        return self.commit(self.writer.data_file(self.writer.new_ids(10)))

    def usage(self) -> Json:
        used = {}
        for role, prefix in (("indexer", "indexer"), ("query", "node")):
            pids = [one.pid for name, one in self.servers.items() if name.startswith(prefix)]
            store = json.loads(call(f"{self.store_url}/_stats?client=^{role}$"))
            tables = json.loads(call(f"{self.store_url}/_stats?client=^{role}$&key=metadata.json$"))
            moved, of_tables = (one["bytes_read"] + one["bytes_written"] for one in (store, tables))
            used[f"{prefix}_cpu_ms"] = 1000 * sum(map(cpu_seconds, pids))
            used[f"{prefix}_requests"] = store["requests"]
            used[f"{prefix}_metadata_kb"] = of_tables / 1000
            used[f"{prefix}_other_kb"] = (moved - of_tables) / 1000
        return used

    def cost_of(self, commit: Callable[[], Commit]) -> Json:
        """The mean cost of a commit that comes alone, with the 3 s around it."""
        count = self.args.single_commits
        self.await_commit(commit())
        time.sleep(3)
        before, waits = self.usage(), []
        for _ in range(count):
            waits.append(self.await_commit(commit()))
            time.sleep(max(0, 3 - waits[-1]))
        cost = {name: round((now - before[name]) / count) for name, now in self.usage().items()}
        return cost | {"searchable_s": round(float(np.median(waits)), 2)}

    @contextmanager
    def committing(self, commit: Callable[[], Commit], rate: float) -> Iterator[Json]:
        """Commits and queries during the block. The report is filled in after it."""
        commits: list[Commit] = []
        answers: list[tuple[float, Json]] = []

        def ask() -> None:
            answer = self.search()
            answers.append((time.monotonic(), answer))

        with repeating(ask, 10):
            with repeating(lambda: commits.append(commit()), rate):
                report: Json = {}
                yield report
            self.await_commit(commits[-1])
            time.sleep(1)
        served = [(at, one["snapshot"]["sequence_number"]) for at, one in answers if "hits" in one]
        delays = [
            next((at for at, number in served if number >= one.sequence_number), np.inf) - one.at
            for one in commits
        ]
        refusals = [one["error"]["message"] for _, one in answers if "error" in one]
        p50, p99 = np.percentile(delays, [50, 99], method="higher").round(1).tolist()
        report |= {"commits": len(commits), "searchable_p50_s": p50, "searchable_p99_s": p99}
        report |= {"queries": len(answers), "refused": len(refusals), "why": refusals[-1:]}

    def under_load(self, commit: Callable[[], Commit], rate: float) -> Json:
        before = self.usage()
        with self.committing(commit, rate) as report:
            time.sleep(self.args.seconds)
        for name in ("indexer", "node"):
            used_ms = self.usage()[f"{name}_cpu_ms"] - before[f"{name}_cpu_ms"]
            report[f"{name}_cpu_ms"] = round(used_ms / report["commits"])
        return report | self.peaks()

    def peaks(self) -> Json:
        pids = {name: self.servers[f"{name}-0"].pid for name in ("indexer", "node")}
        return {f"{name}_peak_mb": peak_memory_bytes(pid) >> 20 for name, pid in pids.items()}

    def restarts(self, commit: Callable[[], Commit]) -> Json:
        """The seconds until a new planner has a commit served, and until an empty node answers."""
        for number in range(self.args.indexers):
            self.servers[f"indexer-{number}"].kill()
            self.servers.pop(f"indexer-{number}").wait()
        waiting = commit()
        self.index(self.args.indexers, None, self.args.threads)
        planner_s = self.await_commit(waiting)
        self.stop_nodes()
        started = self.launch_nodes(1, 1, self.args.threads)
        self.wait_for(is_ready)
        self.await_commit(waiting)
        node_s = time.monotonic() - started
        return {"planner_s": round(planner_s, 1), "node_s": round(node_s, 1)} | self.peaks()


@contextmanager
def repeating(action: Callable[[], object], rate: float) -> Iterator[None]:
    """Does `action` so many times a second, on another thread."""
    stop, started = threading.Event(), time.monotonic()

    def repeat() -> None:
        done = 0
        while not stop.wait(started + done / rate - time.monotonic()):
            action()
            done += 1

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


Results = Iterator[tuple[str, Json]]


def many_files(lake: Lake, args: argparse.Namespace) -> Results:
    writer = lake.writer
    writer.commit(writer.manifests(writer.copies(args.files, args.file_rows, distinct=10_000)))
    writer.add_history(args.snapshots)
    lake.start_service()
    appends = len(writer.lists["main"])
    yield "a first indexing", lake.peaks()
    yield "an append", lake.cost_of(lake.append)
    yield f"{args.rate} appends a second", lake.under_load(lake.append, args.rate)
    yield "restarts", lake.restarts(lake.append)
    lake.check_rows(args.files * args.file_rows + 10 * (len(writer.lists["main"]) - appends))


def upserts(lake: Lake, args: argparse.Namespace) -> Results:
    writer, rows = lake.writer, args.files * args.file_rows

    def upsert(times: int = 1) -> Commit:
        ids = writer.random.choice(rows, (times, UPSERTED_KEYS), replace=False)
        return lake.commit(writer.data_file(ids.ravel()), *map(writer.delete_file, ids))

    lake.commit(*(writer.data_file(writer.new_ids(args.file_rows)) for _ in range(args.files)))
    lake.start_service()
    yield "the first upsert", {"searchable_s": round(lake.await_commit(upsert()), 1)}
    seconds = lake.await_commit(upsert(args.delete_files))
    yield f"{args.delete_files} delete files at once", {"searchable_s": round(seconds, 1)}
    yield f"{args.rate} upserts a second", lake.under_load(upsert, args.rate)
    yield "an upsert", lake.cost_of(upsert)
    yield "restarts", lake.restarts(upsert)
    lake.check_rows(rows)
    yield "an append", lake.cost_of(lake.append)


def backfill(lake: Lake, args: argparse.Namespace) -> Results:
    writer, turn = lake.writer, threading.Lock()

    def commit(
        added: list[bytes], removed: list[bytes], branch: str = "main", source: int | None = None
    ) -> Commit:
        with turn:
            return writer.commit(added, removed, branch, source)

    def append() -> Commit:
        return commit(writer.manifests([writer.data_file(writer.new_ids(10))]), [])

    def large() -> list[bytes]:
        return writer.manifests(writer.copies(args.files, args.file_rows, distinct=4))

    append()
    lake.start_service()
    first, second, third = large(), large(), large()
    for name, added, removed in (("a large append", first, []), ("a rewrite", second, first)):
        before = [cpu_seconds(lake.servers[f"indexer-{n}"].pid) for n in range(args.indexers)]
        with lake.committing(append, args.rate) as report:
            lake.await_commit(commit(added, removed))
        used = [cpu_seconds(lake.servers[f"indexer-{n}"].pid) - s for n, s in enumerate(before)]
        yield name, report | {"cpu_s_of_each_indexer": [round(one) for one in used]}
    with lake.committing(append, args.rate) as report:
        staged = commit(third, [], "staged")
        staged_s = lake.await_answer(ref="staged")
        # As a cherry-pick does, since `main` has moved on.
        lake.await_commit(commit(third, [], source=staged.snapshot_id))
    yield "a staged append", report | {"indexed_on_its_branch_s": round(staged_s, 1)}
    appends = len(writer.lists["main"]) - len(second) - len(third)
    lake.check_rows(2 * args.files * args.file_rows + 10 * appends)


def parser() -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(description=__doc__)
    conditions = result.add_subparsers(required=True)
    for name, scenario, defaults in (
        ("files", many_files, {"files": 500_000, "file_rows": 4, "snapshots": 5000, "rate": 8}),
        ("upserts", upserts, {"files": 1600, "file_rows": 100_000, "delete_files": 5000}),
        ("backfill", backfill, {"files": 800, "file_rows": 125_000, "indexers": 4}),
    ):
        one = conditions.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        one.add_argument("lakepin", nargs="+", type=runner.binary, help="binaries to measure")
        common = {"dimensions": 8, "indexers": 1, "threads": 4, "rate": 1, "seconds": 90}
        for flag, default in (common | {"single_commits": 10, "repeats": 1} | defaults).items():
            one.add_argument(f"--{flag.replace('_', '-')}", type=int, default=default, help=" ")
        one.add_argument("--out", type=Path, help="append each run's result, as a line of JSON")
        one.set_defaults(scenario=scenario)
    return result


def main(args: argparse.Namespace) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for lakepin in args.lakepin * args.repeats:
        say(f"\n{lakepin}")
        results: Json = {"binary": str(lakepin), "command": sys.argv}
        with tempfile.TemporaryDirectory(prefix="lakepin-bench-") as folder:
            with Lake(Path(folder), lakepin, args) as lake:
                for name, result in args.scenario(lake, args):
                    say(f"{name}: {json.dumps(result)}")
                    results[name] = result
        if args.out:
            with args.out.open("a") as out:
                print(json.dumps(results), file=out)


if __name__ == "__main__":
    main(parser().parse_args())
