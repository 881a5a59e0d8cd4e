"""The conditions of a fleet's real table, each beside a plain one: files that hold the frames, a
store that fails during a first indexing, long text, many columns, small files, frames in huge
pages, and vectors whose pages are read whole."""

import argparse
import json
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from common import runner
from common.deployment import Json, call, cpu_seconds, peak_memory_bytes
from lakes import large_lake
from lakes.bulk_table import ARROW_SCHEMA, SCHEMA, File, arrow_field
from lakes.large_lake import Lake

Results = Iterator[tuple[str, Json]]

INGEST_ROWS, FRAME_FILE_ROWS, FRAME_FILE_BYTES = 200_000, 400, 512 << 20
EXTRA, MANY_COLUMNS = "extra", 1500


def stats(lake: Lake, client: str, key: str = "") -> Json:
    return dict(json.loads(call(f"{lake.store_url}/_stats?client=^{client}$&key={key}")))


def with_hole(lake: Lake, file: File, size: int) -> File:
    """A hole before the footer stands for frames, which an indexer never reads."""
    path = lake.writer.path(file.location)
    contents = path.read_bytes()
    footer = int.from_bytes(contents[-8:-4], "little") + 8
    with path.open("r+b") as out:
        out.seek(max(size, file.size) - footer)
        out.write(contents[-footer:])
    return file._replace(size=max(size, file.size))


def large_files(lake: Lake, args: argparse.Namespace) -> Results:
    """Ingest in files of 400 rows, without and with their frames."""
    lake.append()
    lake.start_service()
    for name, size in (("without frames", 0), ("with frames", FRAME_FILE_BYTES)):
        commits = []
        for _ in range(args.seconds):
            ids = np.split(lake.writer.new_ids(INGEST_ROWS), INGEST_ROWS // FRAME_FILE_ROWS)
            commits.append([with_hole(lake, lake.writer.data_file(some), size) for some in ids])
        started, waits = time.monotonic(), []
        with ThreadPoolExecutor(len(commits)) as pool:
            for second, files in enumerate(commits):
                time.sleep(max(0, started + second - time.monotonic()))
                waits.append(pool.submit(lake.await_commit, lake.commit(*files)))
        seconds = sorted(round(wait.result(), 1) for wait in waits)
        yield name, {"median_s": seconds[len(seconds) // 2], "longest_s": seconds[-1]}
    lake.check_rows(lake.writer.rows_written)


def failing_store(lake: Lake, args: argparse.Namespace) -> Results:
    """A first indexing during which the workers' reads fail for a while. Give `--indexers`."""
    lake.commit(*lake.writer.copies(args.rows // 50_000, 50_000, distinct=4))
    lake.start_store(2)
    # The planner is spared, or it would start over and so hide what becomes of the others' tasks.
    fault = {"fault": "forbidden", "key": "/data/", "client": "^indexer[1-9]"}
    call(f"{lake.store_url}/_faults", "POST", [fault])
    waiting = lake.create_index()
    for number in range(args.indexers):
        lake.start_under_test(f"indexer-{number}", f"indexer{number}", "indexer", "--threads=1")
        log = lake.folder / "logs" / "indexer-0.log"
        while "is now the planner" not in log.read_text():
            time.sleep(0.1)
    time.sleep(args.seconds)
    call(f"{lake.store_url}/_faults", "POST", [])
    call(f"{lake.store_url}/_reset", "POST")
    started = time.monotonic()
    waiting.wait()
    seconds = time.monotonic() - started
    read = [stats(lake, f"indexer{n}", "/data/")["bytes_read"] for n in range(args.indexers)]
    yield "afterwards", {"seconds": round(seconds, 1), "busiest_share": max(read) / sum(read)}


def with_extra(lake: Lake, kind: str, *columns: pa.Array) -> File:
    """A file with more columns, in pages and dictionaries as PyIceberg writes them."""
    writer, names = lake.writer, [f"{EXTRA}{number or ''}" for number in range(len(columns))]
    fields: list[Json] = [
        {"id": id, "name": name, "type": kind, "required": False}
        for id, name in enumerate(names, 6)
    ]
    writer.metadata["schemas"] = [SCHEMA | {"fields": [*SCHEMA["fields"], *fields]}]  # type: ignore[misc]
    writer.metadata["last-column-id"] = fields[-1]["id"]
    file = writer.data_file(writer.new_ids(len(columns[0])))
    path = writer.path(file.location)
    rows = pq.read_table(path, schema=ARROW_SCHEMA)
    for field, values in zip(fields, columns, strict=True):
        rows = rows.append_column(arrow_field(field["name"], values.type, field["id"]), values)
    options: Json = {"use_dictionary": ["notes", *names], "write_batch_size": 20_000}
    pq.write_table(rows, path, compression="zstd", store_schema=False, **options)
    return file._replace(size=path.stat().st_size)


def timed_queries(
    lake: Lake, args: argparse.Namespace, select: list[str] | None = ARROW_SCHEMA.names
) -> Json:
    """Open-loop queries for ten random rows, each timed from when it was due."""

    def send(due: float) -> tuple[float, bool]:
        time.sleep(max(0, due - time.monotonic()))
        ids = ",".join(map(str, random.sample(range(lake.writer.rows_written), 10)))
        answer = lake.search(filter=f"id IN ({ids})", limit=10, select=select)
        return 1000 * (time.monotonic() - due), "error" in answer

    started, before = time.monotonic(), stats(lake, "query")["bytes_read"]
    cpu_before = cpu_seconds(pid := lake.nodes[0].process.pid)
    with ThreadPoolExecutor(256) as pool:
        due = (started + number / args.rate for number in range(args.rate * args.seconds))
        times, failed = zip(*pool.map(send, due), strict=True)
    median, p99 = np.percentile(times, [50, 99]).round()
    read = (stats(lake, "query")["bytes_read"] - before) / len(times) / 1e6
    cpu_ms = round(1000 * (cpu_seconds(pid) - cpu_before) / len(times), 1)
    used = {"cpu_ms": cpu_ms, "mb": read, "peak_mib": peak_memory_bytes(pid) >> 20}
    return {"median_ms": median, "p99_ms": p99, "failed": sum(failed)} | used


def serve(lake: Lake, files: list[File], more_row_bytes: int = 0) -> None:
    """Starts one node with the reference caches, and lets it fill them."""
    lake.commit(*files)
    lake.filters = ["id", "label"]
    lake.table_bytes = lake.writer.rows_written * (4 * lake.args.dimensions + 20 + more_row_bytes)
    lake.start_service()
    before = None
    with lake.fast_store():
        while before != (before := stats(lake, "query", "/data/")["requests"]):
            time.sleep(4)


def plain(lake: Lake, args: argparse.Namespace) -> Results:
    """Files of 50,000 rows, to compare `long_text` and `small_files` with."""
    writer = lake.writer
    serve(lake, [writer.data_file(writer.new_ids(50_000)) for _ in range(args.rows // 50_000)])
    yield "queries", timed_queries(lake, args)


def long_text(lake: Lake, args: argparse.Namespace) -> Results:
    """The same with a text of 1 KB a row, which no query selects."""
    texts = pa.array([random.randbytes(500).hex() for _ in range(50_000)])
    serve(lake, [with_extra(lake, "string", texts) for _ in range(args.rows // 50_000)])
    yield "queries", timed_queries(lake, args)


def many_columns(lake: Lake, args: argparse.Namespace) -> Results:
    """The default `select` on 1,500 columns of floats, which the disk holds with `--roomy`."""
    shape = (MANY_COLUMNS, 10_000)
    values = (np.random.default_rng(n).random(shape, "f4") for n in range(args.rows // shape[1]))
    files = [with_extra(lake, "float", *map(pa.array, columns)) for columns in values]
    serve(lake, files, 16 * MANY_COLUMNS if args.roomy else 0)
    yield "queries", timed_queries(lake, args, None)


def small_files(lake: Lake, args: argparse.Namespace) -> Results:
    """The same rows in 10,000 files."""
    writer = lake.writer
    serve(lake, [writer.data_file(writer.new_ids(args.rows // 10_000)) for _ in range(10_000)])
    yield "queries", timed_queries(lake, args)


def odd_vectors(lake: Lake, args: argparse.Namespace) -> Results:
    """Vectors in a `--layout` whose pages are read whole, as written or with `--small-pages`."""
    writer, schema = lake.writer, ARROW_SCHEMA
    options: Json = {"compression": "gzip" if args.layout == "gzip" else "zstd"}
    if args.layout == "split":
        options |= {"use_dictionary": False, "use_byte_stream_split": ["embedding.list.element"]}
    if args.layout == "doubles":
        writer.metadata["schemas"] = [json.loads(json.dumps(SCHEMA).replace("float", "double"))]
        doubles = pa.list_(arrow_field("element", pa.float64(), 5))
        schema = schema.set(3, arrow_field("embedding", doubles, 4))
    if args.small_pages:
        options |= {"data_page_size": 16384, "dictionary_pagesize_limit": 4096}
    options["write_batch_size"] = 256 if args.small_pages else 20_000
    files = []
    for _ in range(args.rows // 50_000):
        file = writer.data_file(writer.new_ids(50_000))
        path = writer.path(file.location)
        pq.write_table(pq.read_table(path).cast(schema), path, store_schema=False, **options)
        files.append(file._replace(size=path.stat().st_size))
    serve(lake, files)
    yield "queries", timed_queries(lake, args)


def huge_pages(lake: Lake, args: argparse.Namespace) -> Results:
    """Queries alone, and beside a client that selects frames from a page of 520 MB."""
    frames = pa.array([random.randbytes(26_000) for _ in range(20_000)], pa.binary())
    writer = lake.writer
    files = [with_extra(lake, "binary", frames)]
    files += [writer.data_file(writer.new_ids(50_000)) for _ in range(args.rows // 50_000)]
    serve(lake, files)
    yield "alone", timed_queries(lake, args)
    has_ended = threading.Event()
    seconds: list[object] = []

    def select_frames() -> None:
        while not has_ended.is_set():
            started, only = time.monotonic(), f"id = {random.randrange(len(frames))}"
            answer = lake.search(filter=only, select=[EXTRA], deadline_ms=25_000)
            seconds.append(answer.get("error") or round(time.monotonic() - started, 1))
            time.sleep(0.2)

    with ThreadPoolExecutor() as pool:
        client = pool.submit(select_frames)
        beside = timed_queries(lake, args)
        has_ended.set()
        client.result()
    yield "beside frames", beside | {"frames_s": seconds}


CONDITIONS: dict[str, Callable[[Lake, argparse.Namespace], Results]] = {
    one.__name__: one
    for one in (
        large_files,
        failing_store,
        plain,
        long_text,
        many_columns,
        small_files,
        odd_vectors,
        huge_pages,
    )
}

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario", type=CONDITIONS.__getitem__, metavar="|".join(CONDITIONS))
    add("lakepin", nargs="+", type=runner.binary, help="binaries to measure in turn")
    add("--rows", type=int, default=1_000_000)
    add("--dimensions", type=int, default=32)
    add("--indexers", type=int, default=1)
    add("--threads", type=int, default=4, help="of the node and of each indexer")
    add("--rate", type=int, default=50, help="queries a second")
    add("--seconds", type=int, default=20, help="of queries, of ingest or of the store's failure")
    add("--layout", choices=["doubles", "split", "gzip"], help="of `odd_vectors`")
    add("--small-pages", action="store_true", help="for `odd_vectors`, as `doctor` advises")
    add("--roomy", action="store_true", help="for `many_columns`")
    add("--repeats", type=int, default=1)
    add("--out", type=Path, help="append each run's figures to this file, as a line of JSON")
    large_lake.main(parser.parse_args())
