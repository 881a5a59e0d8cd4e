"""The generated rows as a Lance table, indexed and tuned to Lance's best advantage."""

import itertools
import json
import os
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import lance
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from lance.query import (
    BooleanQuery,
    FullTextOperator,
    FullTextQuery,
    MatchQuery,
    Occur,
    PhraseQuery,
)

from deployment import FILTERS, TEXT, VECTOR, Json, say

URI = "s3://lake/frames.lance"

# These lift Lance's limits on I/O concurrency, cores and request rate.
ENVIRONMENT = {"LANCE_IO_THREADS": "256", "LANCE_IO_CORE_RESERVATION": "0", "LANCE_LOG": "error"}
UNTHROTTLED = {
    "lance_aimd_initial_rate": "1000000",
    "lance_aimd_max_rate": "1000000",
    "lance_aimd_burst_capacity": "100000",
}

# An extra column with the words of the notes: its index is Lance's fastest text pre-filter.
TOKENS = "tokens"
ORDERED_FILTERS = {"frame_id", "episode_id", "captured_at"}
TEXT_INDEX = {"stem": False, "remove_stop_words": False, "with_position": True}
VECTOR_INDEXES: dict[str, Json] = {
    "sq": {"index_type": "IVF_SQ"},
    "rq5": {"index_type": "IVF_RQ", "num_bits": 5},
    "rq7": {"index_type": "IVF_RQ", "num_bits": 7},
    "pq": {"index_type": "IVF_PQ", "num_sub_vectors": 64},
    "hnsw_sq": {"index_type": "IVF_HNSW_SQ"},
}

# A little above 0.95, so that other queries than those of the tuning also reach that.
TUNING_RECALL = 0.96
MAX_PROBES = 4096
# With `minimum_nprobes`, Lance probes on until a filter leaves enough rows.
PROBE_OPTIONS = ["nprobes", "minimum_nprobes"]


@dataclass
class Setting:
    """A version of the table, which has one vector index, and how to search it."""

    index: str
    version: int
    nearest: Json


def storage_options() -> dict[str, str]:
    names = ["AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
    access = {name.lower(): os.environ[name] for name in names}
    return (
        UNTHROTTLED
        | access
        | {"aws_endpoint": os.environ["AWS_ENDPOINT_URL"], "allow_http": "true"}
    )


def open_table(version: int, prewarm: bool) -> lance.LanceDataset:
    table = lance.dataset(
        URI,
        version=version,
        storage_options=storage_options(),
        index_cache_size_bytes=16 << 30,
        metadata_cache_size_bytes=2 << 30,
    )
    for index in table.describe_indices() if prewarm else []:
        table.prewarm_index(index.name, with_position=index.name == TEXT)
    return table


def converted(files: list[Path]) -> Iterator[pa.RecordBatch]:
    for file in files:
        for batch in pq.ParquetFile(file).iter_batches():
            values = batch[VECTOR].flatten()
            vectors = pa.FixedSizeListArray.from_arrays(values, len(values) // len(batch))
            words = pc.replace_substring_regex(pc.utf8_lower(batch[TEXT]), "[:,]", "")
            columns = dict(zip(batch.schema.names, batch.columns, strict=True))
            yield pa.record_batch(columns | {VECTOR: vectors, TOKENS: pc.split_pattern(words, " ")})


def write(files: list[Path]) -> int:
    schema = next(converted(files)).schema
    rows = pa.RecordBatchReader.from_batches(schema, converted(files))
    table = lance.write_dataset(rows, URI, mode="overwrite", storage_options=storage_options())
    return int(table.version)


def build_indexes(version: int, candidates: list[str]) -> Json:
    """Builds the text and filter indexes, then each vector index in a version of its own. A
    candidate such as `sq:2048` has about 2,048 rows a partition."""
    table = open_table(version, prewarm=False)

    def measured(column: str, build: Any, **options: Any) -> Json:
        started = time.process_time()
        build(column, name=column, replace=True, **options)
        cpu_seconds = time.process_time() - started
        size = next(i.total_size_bytes for i in table.describe_indices() if i.name == column)
        say(f"  {column} {options['index_type']}: {cpu_seconds:.1f} CPU s")
        return {"cpu_seconds": cpu_seconds, "bytes": size, "version": table.version}

    kinds = {name: "BTREE" if name in ORDERED_FILTERS else "BITMAP" for name in FILTERS}
    scalar: dict[str, Json] = {name: {"index_type": kind} for name, kind in kinds.items()}
    scalar[TOKENS] = {"index_type": "LABEL_LIST"}
    scalar[TEXT] = {"index_type": "INVERTED", **TEXT_INDEX}
    built = {name: measured(name, table.create_scalar_index, **scalar[name]) for name in scalar}
    vector = {}
    for candidate in candidates:
        kind, _, rows = candidate.partition(":")
        options = VECTOR_INDEXES[kind] | ({"target_partition_size": int(rows)} if rows else {})
        # The vectors have length 1, so L2 ranks as cosine does, and costs less.
        vector[candidate] = measured(VECTOR, table.create_index, metric="L2", **options)
    return {"scalar": built, "vector": vector}


def text_query(query: str) -> FullTextQuery:
    """Translates the forms that `sandbox queries` prints."""
    if " OR " in query:
        return MatchQuery(query.replace(" OR ", " "), TEXT)
    if re.fullmatch(r"[\w ]+", query):
        return MatchQuery(query, TEXT, operator=FullTextOperator.AND)
    clauses: list[tuple[Occur, FullTextQuery]] = []
    for phrase, minus, word in re.findall(r'"([^"]+)"|(-?)(\w+)', query):
        clause = PhraseQuery(phrase, TEXT) if phrase else MatchQuery(word, TEXT)
        clauses.append((Occur.MUST_NOT if minus else Occur.MUST, clause))
    return BooleanQuery(clauses)


def scan_options(request: Json, nearest: Json) -> Json:
    """The arguments of `to_table` for one of lakepin's requests."""
    text = request.get("text", {}).get("query")
    if "vector" not in request:
        columns = [*request["select"], "_score"]
        return {"columns": columns, "full_text_query": text_query(text), "limit": request["limit"]}
    conditions = [request["filter"]] if "filter" in request else []
    conditions += [f"array_has_any({TOKENS}, ['{text}'])"] if text else []
    vector = np.array(request["vector"]["values"], "f4")
    return {
        "columns": [*request["select"], "_distance"],
        "nearest": {"column": VECTOR, "q": vector, "k": request["limit"], **nearest},
        "filter": " AND ".join(conditions).replace("reviewed", "reviewed = true") or None,
        "prefilter": True,
    }


def read_queries(path: Path, part: slice) -> list[Json]:
    return [json.loads(line) for line in path.read_text().splitlines()[part]]


def measure(table: lance.LanceDataset, queries: list[Json], nearest: Json) -> Json:
    """The mean recall and CPU time of queries that have exact answers."""

    def recall(query: Json) -> float:
        hits = table.to_table(**scan_options(query["request"], nearest))
        return len(set(hits["frame_id"].to_pylist()) & set(query["exact"])) / len(query["exact"])

    queries = [query for query in queries if query["exact"]]
    started = time.process_time()
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        mean = sum(pool.map(recall, queries)) / len(queries)
    return {"recall": mean, "cpu_ms": (time.process_time() - started) * 1e3 / len(queries)}


def cheapest(
    table: lance.LanceDataset, queries: list[Json], option: str, extra: Json
) -> Json | None:
    """The fewest probes that reach the recall, to within a tenth, if any do."""
    best: Json | None = None
    too_few, probes, recall = 0, 2, 0.0
    while probes <= MAX_PROBES:
        nearest = {option: probes, **extra}
        found: Json = {**measure(table, queries, nearest), "nearest": nearest}
        if found["recall"] >= TUNING_RECALL:
            best = found
        elif not best and probes > 64 and found["recall"] < recall + 0.002:
            break
        else:
            too_few, recall = probes, found["recall"]
        if best and best["nearest"][option] - too_few <= max(1, too_few // 10):
            break
        probes = (too_few + best["nearest"][option]) // 2 if best else 2 * probes
    return best


def tune(versions: dict[str, int], path: Path, count: int) -> Setting:
    """The setting that reaches the recall with the least CPU time."""
    queries, reaching = read_queries(path, slice(count)), []
    options = PROBE_OPTIONS if "filter" in queries[0]["request"] else PROBE_OPTIONS[:1]
    for index, version in versions.items():
        table = open_table(version, prewarm=True)
        extras: list[Json] = [{}, {"refine_factor": 10 if index[:2] == "pq" else 2}]
        extras += [{"approx_mode": "accurate"}] if index[:2] == "rq" else []
        for option, extra in itertools.product(options, extras):
            if found := cheapest(table, queries, option, extra):
                say(f"  {index}: {found}")
                reaching.append((found["cpu_ms"], Setting(index, version, found["nearest"])))
    if not reaching:
        raise RuntimeError(f"no setting of Lance reaches a recall of {TUNING_RECALL}")
    return min(reaching, key=lambda found: found[0])[1]


def held_out_recall(setting: Setting, path: Path, part: slice) -> float:
    table = open_table(setting.version, prewarm=True)
    return float(measure(table, read_queries(path, part), setting.nearest)["recall"])


def first_query_ms(setting: Setting, path: Path, number: int) -> float:
    """For a new process. Opening the table is left out."""
    request = read_queries(path, slice(number, number + 1))[0]["request"]
    table = open_table(setting.version, prewarm=False)
    started = time.monotonic()
    table.to_table(**scan_options(request, setting.nearest))
    return (time.monotonic() - started) * 1e3
