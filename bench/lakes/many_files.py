"""What each kind of commit, a takeover and a node's start cost in a table of millions of files. The
files are those of one folder, to which the others are links."""

import argparse
import json
import random
import re
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from common import runner
from common.deployment import (
    Json,
    call,
    cpu_seconds,
    flags,
    is_ready,
    memory_bytes,
    peak_memory_bytes,
)
from lakes import large_lake
from lakes.bulk_table import Commit, File
from lakes.large_lake import Lake, Results

FILES_A_MANIFEST = 1000
INDEX = "store/*/*/_lakepin/**"
OBJECTS = f"{INDEX}/objects/*"
QUERY = {"filter": "label = 7", "select": ["id", "notes"], "limit": 10, "explain": True}


@dataclass
class Manifest:
    record: bytes
    # Its files are those of the first folder from `first` on, in this `folder`.
    folder: str
    first: int
    dead_rows: int = 0


class Table:
    """Commits to the table, and counts the rows that it should then have."""

    def __init__(self, lake: Lake, args: argparse.Namespace) -> None:
        self.lake, self.writer, self.args = lake, lake.writer, args
        self.writer.has_key_bounds = bool(args.key_bounds)
        if args.named_key:
            self.writer.name_the_key()
        self.distinct = self.writer.folder_of_files(min(args.files, 10_000), args.file_rows)
        self.new = self.writer.folder_of_files(args.new_files, args.new_file_rows)
        self.manifests: list[Manifest] = []
        for _ in range(args.files // len(self.distinct)):
            files = self.writer.mirror(self.distinct)
            folder = files[0].location.rpartition("/")[0]
            for number, record in enumerate(self.writer.manifests(files, FILES_A_MANIFEST)):
                self.manifests.append(Manifest(record, folder, number * FILES_A_MANIFEST))
        self.first = self.writer.commit([one.record for one in self.manifests])
        self.rows = args.files // len(self.distinct) * len(self.distinct) * args.file_rows
        self.upserted = 0

    def files_of(self, manifest: Manifest) -> list[File]:
        files = self.distinct[manifest.first :][:FILES_A_MANIFEST]
        names = [file.location.rpartition("/")[2] for file in files]
        return [
            file._replace(location=f"{manifest.folder}/{name}", added_in=self.first)
            for file, name in zip(files, names, strict=True)
        ]

    def take(self, count: int) -> tuple[list[bytes], list[File]]:
        """The oldest manifests, which no later commit touches, and their files."""
        taken, self.manifests = self.manifests[:count], self.manifests[count:]
        return [one.record for one in taken], [it for one in taken for it in self.files_of(one)]

    def append(self) -> Commit:
        self.rows += self.args.new_files * self.args.new_file_rows
        return self.lake.commit(*self.writer.mirror(self.new))

    def expire(self, manifests: int) -> Commit:
        self.rows += sum(one.dead_rows for one in self.manifests[:manifests])
        records, files = self.take(manifests)
        self.rows -= len(files) * self.args.file_rows
        return self.writer.commit([], records)

    def compact(self) -> Commit:
        """Moves the rows of a manifest's files to other files, in which the dead ones live."""
        self.rows += self.manifests[0].dead_rows
        records, files = self.take(1)
        moved = self.writer.mirror([file._replace(added_in=None) for file in files])
        return self.writer.commit(self.writer.manifests(moved), records)

    def merge_manifests(self, count: int) -> Commit:
        records, files = self.take(count)
        return self.writer.commit(self.writer.manifests(files, 50_000), records)

    def delete(self) -> Commit:
        """Deletes a row of each of up to 100 scattered files, by a delete file each."""
        chosen = random.Random(1).sample(self.manifests, min(100, len(self.manifests)))
        files = [self.files_of(manifest)[0] for manifest in chosen]
        self.kill_a_row_of(chosen)
        return self.lake.commit(*(self.writer.positions_file(file, 0) for file in files))

    def upsert(self) -> Commit:
        """Replaces the rows that have one key, of which each folder has one."""
        self.upserted += 1
        key = np.array([len(self.distinct) * self.args.file_rows - self.upserted])
        last = len(self.distinct) - FILES_A_MANIFEST
        self.kill_a_row_of([one for one in self.manifests if one.first >= last])
        self.rows += 1
        return self.lake.commit(self.writer.data_file(key), self.writer.delete_file(key))

    def pile_up_deletes(self, count: int) -> Commit:
        """Adds so many files of equality deletes, whose keys no row has."""
        folder, keys = self.writer.new_folder(), range(-FILES_A_MANIFEST, 0)
        files = [self.writer.delete_file(np.array([key]), folder) for key in keys]
        copies = (self.writer.mirror(files) for _ in range(count // len(files)))
        return self.lake.commit(*(file for copy in copies for file in copy))

    def kill_a_row_of(self, manifests: list[Manifest]) -> None:
        for manifest in manifests:
            manifest.dead_rows += 1
        self.rows -= len(manifests)


@contextmanager
def watching_memory(pid: int) -> Iterator[Json]:
    """The most memory that a process holds during the block, by ten looks a second."""
    seen = [memory_bytes(pid, "VmRSS")]
    with large_lake.repeating(lambda: seen.append(memory_bytes(pid, "VmRSS")), 10):
        report: Json = {}
        yield report
    report["planner_mb"] = max(seen) >> 20


def forget_requests(lake: Lake) -> None:
    """The store counts them by key, which takes much of its memory here."""
    call(f"{lake.store_url}/_reset", "POST")


def planners_so_far(lake: Lake) -> int:
    logs = lake.folder.glob("logs/indexer-*.log")
    return sum(log.read_text().count("is now the planner") for log in logs)


def timed(lake: Lake, commit: Callable[[], Commit]) -> Json:
    pid = lake.servers["indexer-0"].pid
    forget_requests(lake)
    before, planners, made = lake.usage(), planners_so_far(lake), commit()
    with watching_memory(pid) as report:
        lake.await_commit(made)
        report["searchable_s"] = round(time.monotonic() - made.at, 1)
    report["new_planners"] = planners_so_far(lake) - planners
    used = {name: round(now - before[name]) for name, now in lake.usage().items()}
    return report | {name: used[name] for name in ("indexer_cpu_ms", "indexer_requests")}


def start_planner(lake: Lake) -> subprocess.Popen[bytes]:
    """It has one thread, so that little of its memory is that of tasks."""
    return lake.start_under_test("indexer-0", "indexer", "indexer", "--threads=1")


def start_helpers(lake: Lake) -> None:
    """Starts the indexers beside the planner."""
    for number in range(1, lake.args.indexers):
        settings = flags(threads=lake.args.threads)
        lake.start_under_test(f"indexer-{number}", "indexer", "indexer", *settings)


def await_rest(lake: Lake) -> None:
    """Waits until the planner has reported no work for two seconds."""
    [report], idle = lake.folder.glob(f"{INDEX}/work/*/progress"), 0
    while idle < 10:
        idle = 0 if any(json.loads(report.read_text()).values()) else idle + 1
        time.sleep(0.2)


def first_indexing(lake: Lake, args: argparse.Namespace) -> Json:

    def join() -> None:
        while not any(lake.folder.glob(f"{INDEX}/planner")):
            time.sleep(0.1)
        start_helpers(lake)

    lake.start_store(args.stores)
    planner = start_planner(lake)
    started, creating = time.monotonic(), lake.create_index()
    threading.Thread(target=join, daemon=True).start()
    with lake.fast_store(), large_lake.repeating(lambda: forget_requests(lake), 0.1):
        if creating.wait() != 0:
            raise RuntimeError((lake.folder / "logs" / "create.log").read_text()[-2000:])
        seconds, pids = time.monotonic() - started, [one.pid for one in lake.servers.values()]
        await_rest(lake)
    (lake.folder / "index.json").write_text("{}")
    return {
        "seconds": round(seconds),
        "at_rest_s": round(time.monotonic() - started),
        "cpu_s": round(sum(map(cpu_seconds, pids))),
        "planner_peak_mb": peak_memory_bytes(planner.pid) >> 20,
        "largest_peak_mb": max(map(peak_memory_bytes, pids)) >> 20,
    }


def start_of_nodes(lake: Lake, count: int, head: Commit) -> Json:
    lake.stop_nodes()
    started = lake.launch_nodes(count, lake.args.cache_scale, lake.args.threads)
    lake.wait_for(is_ready)
    lake.await_commit(head)
    seconds = round(time.monotonic() - started, 1)
    time.sleep(lake.args.seconds / 4)
    for node in lake.nodes:
        call(f"{node.url}/v1/tables/{lake.name}/search", "POST", QUERY)
    time.sleep(3)
    held = [(mounted(one.url), peak_memory_bytes(one.process.pid) >> 20) for one in lake.nodes]
    return {"seconds": seconds, "fewest_files_and_mb": min(held), "most_files_and_mb": max(held)}


def mounted(url: str) -> int:
    """How many files and segments a node has mounted."""
    found = re.search(rb"^lakepin_mounted_headers\S* (\d+)", call(f"{url}/metrics"), re.MULTILINE)
    return int(found[1]) if found else 0


def takeover(lake: Lake, commit: Callable[[], Commit]) -> Json:
    """Kills all indexers, and starts one."""
    for name in [name for name in lake.servers if name.startswith("indexer")]:
        lake.servers[name].kill()
        lake.servers.pop(name).wait()
    waiting, planner = commit(), start_planner(lake)
    seconds = round(lake.await_commit(waiting), 1)
    return {"seconds": seconds, "planner_peak_mb": peak_memory_bytes(planner.pid) >> 20}


def warm_query(lake: Lake) -> Json:
    explained = [lake.search(**QUERY) for _ in range(3)][-1]["explain"]
    return {name: explained[name] for name in ("waves", "cpu_ms", "segments")}


def scenario(lake: Lake, args: argparse.Namespace) -> Results:
    table = Table(lake, args)
    yield "a first indexing", first_indexing(lake, args)
    yield "its size", {"mb": sum(it.stat().st_size for it in lake.folder.glob(OBJECTS)) >> 20}
    for count in args.nodes:
        yield f"{count} empty nodes", start_of_nodes(lake, count, table.first)
    yield "a warm query", warm_query(lake)
    yield "a takeover", takeover(lake, lake.append)
    table.rows += 10
    start_helpers(lake)
    forget_requests(lake)
    with watching_memory(lake.servers["indexer-0"].pid) as memory:
        report = lake.under_load(table.append, 1)
    yield f"{args.new_files} new files a second", report | memory
    fifth = len(table.manifests) // 5
    yield "position deletes", timed(lake, table.delete)
    if args.upserts:
        yield "the first upsert", timed(lake, table.upsert)
        yield "an upsert", timed(lake, table.upsert)
        yield "a takeover with an upsert", takeover(lake, table.upsert)
        start_helpers(lake)
    for name, commit in (
        ("a compaction of 1,000 files", table.compact),
        ("an expiry of 1,000 files", lambda: table.expire(1)),
        ("a merge of a fifth of the manifests", lambda: table.merge_manifests(fifth)),
        ("an expiry of a fifth of the files", lambda: table.expire(fifth)),
    ):
        yield name, timed(lake, commit)
    if args.delete_files:
        with lake.fast_store():
            yield "many delete files", timed(lake, lambda: table.pile_up_deletes(args.delete_files))
        yield "a takeover with those", takeover(lake, lake.append)
        table.rows += 10
    lake.check_rows(table.rows)
    yield "the end", {"rows": table.rows}


def parser() -> argparse.ArgumentParser:
    result = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    result.add_argument("lakepin", nargs="+", type=runner.binary, help="binaries to measure")
    sizes = {"files": 1_000_000, "file_rows": 4, "new_files": 500, "new_file_rows": 400}
    others = {"dimensions": 8, "indexers": 3, "threads": 4, "stores": 2, "seconds": 60}
    steps = {"upserts": 1, "named_key": 0, "key_bounds": 1, "delete_files": 0, "repeats": 1}
    for flag, default in (sizes | others | steps).items():
        result.add_argument(f"--{flag.replace('_', '-')}", type=int, default=default, help=" ")
    result.add_argument("--nodes", type=int, nargs="+", default=[8, 1], help="sizes to start")
    result.add_argument("--cache-scale", type=float, default=1, help="multiplies the nodes' caches")
    result.add_argument("--out", type=Path, help="append each run's result, as a line of JSON")
    result.set_defaults(scenario=scenario)
    return result


if __name__ == "__main__":
    large_lake.PATIENCE_S = 3600
    large_lake.main(parser().parse_args())
