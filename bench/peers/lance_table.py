"""The generated rows as a Lance table, indexed and tuned to Lance's best advantage."""

import itertools
import json
import math
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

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

from common.deployment import FILTERS, TEXT, VECTOR, Json, say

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
TUNING_RECALL, LEAST_RECALL = 0.96, 0.95
FIRST_PROBES, MAX_PROBES = 32, 4096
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


def converted(file: Path) -> pa.Table:
    rows = pq.read_table(file)
    values = rows[VECTOR].combine_chunks().flatten()
    vectors = pa.FixedSizeListArray.from_arrays(values, len(values) // len(rows))
    words = pc.replace_substring_regex(pc.utf8_lower(rows[TEXT]), "[:,]", "")
    columns = dict(zip(rows.schema.names, rows.columns, strict=True))
    return pa.table(columns | {VECTOR: vectors, TOKENS: pc.split_pattern(words, " ")})


def write(files: list[Path]) -> int:
    with ThreadPoolExecutor(4) as pool:
        parts = pool.map(converted, files)
        first = next(parts)
        batches = (batch for part in itertools.chain([first], parts) for batch in part.to_batches())
        rows = pa.RecordBatchReader.from_batches(first.schema, batches)
        table = lance.write_dataset(rows, URI, mode="overwrite", storage_options=storage_options())
    return int(table.version)


def latest_version() -> int:
    return int(lance.dataset(URI, storage_options=storage_options()).version)


def build_index(version: int, column: str, options: Json) -> Json:
    """For a process of its own, whose CPU time is then this index's alone."""
    table = open_table(version, prewarm=False)
    build = table.create_index if column == VECTOR else table.create_scalar_index
    started = time.process_time()
    build(column, name=column, replace=True, **options)
    cpu_seconds = time.process_time() - started
    size = next(i.total_size_bytes for i in table.describe_indices() if i.name == column)
    say(f"  {column} {options['index_type']}: {cpu_seconds:.1f} CPU s")
    return {"cpu_seconds": cpu_seconds, "bytes": size}


def scalar_indexes() -> dict[str, Json]:
    kinds = {name: "BTREE" if name in ORDERED_FILTERS else "BITMAP" for name in FILTERS}
    return {
        TOKENS: {"index_type": "LABEL_LIST"},
        TEXT: {"index_type": "INVERTED", **TEXT_INDEX},
        **{name: {"index_type": kind} for name, kind in kinds.items()},
    }


def vector_index(candidate: str) -> Json:
    """A candidate such as `sq:2048` has about 2,048 rows a partition. The vectors have length 1,
    so L2 ranks as cosine does, and costs less."""
    kind, _, rows = candidate.partition(":")
    partitions = {"target_partition_size": int(rows)} if rows else {}
    return VECTOR_INDEXES[kind] | partitions | {"metric": "L2"}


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
    with path.open() as lines:
        return list(map(json.loads, itertools.islice(lines, part.start, part.stop, part.step)))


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


def sweep(
    table: lance.LanceDataset, queries: list[Json], option: str, extra: Json, to_beat_ms: float
) -> list[Json]:
    """Seeks the fewest probes that reach the recall, to within a tenth, and returns every trial.
    Gives up when the recall stops rising, or when too few probes already cost too much."""
    trials: list[Json] = []
    too_few, enough, probes, recall = 0, None, FIRST_PROBES, 0.0
    while probes <= MAX_PROBES:
        nearest = {option: probes, **extra}
        found: Json = {**measure(table, queries, nearest), "nearest": nearest}
        trials.append(found)
        if found["recall"] >= TUNING_RECALL:
            enough = probes
        elif found["cpu_ms"] > to_beat_ms or (not enough and found["recall"] < recall + 0.002):
            break
        else:
            too_few, recall = probes, found["recall"]
        if enough and enough - too_few <= max(1, too_few // 10):
            break
        probes = (too_few + enough) // 2 if enough else 2 * probes
    return trials


def tune(versions: dict[str, int], path: Path, count: int) -> tuple[Setting, list[Json]]:
    """The setting that reaches the recall with the least CPU time, and every trial."""
    queries = read_queries(path, slice(count))
    options = PROBE_OPTIONS if "filter" in queries[0]["request"] else PROBE_OPTIONS[:1]
    trials: list[Json] = []
    best, best_ms = None, math.inf
    for index, version in versions.items():
        table = open_table(version, prewarm=True)
        measure(table, queries, {"nprobes": FIRST_PROBES})
        extras: list[Json] = [{}, {"refine_factor": 10 if index[:2] == "pq" else 2}]
        extras += [{"approx_mode": "accurate"}] if index[:2] == "rq" else []
        for option, extra in itertools.product(options, extras):
            for trial in sweep(table, queries, option, extra, best_ms):
                say(f"  {index}: {trial}")
                trials.append(trial | {"index": index})
                if trial["recall"] >= TUNING_RECALL and trial["cpu_ms"] < best_ms:
                    best, best_ms = Setting(index, version, trial["nearest"]), trial["cpu_ms"]
    if not best:
        raise RuntimeError(f"no setting of Lance reaches a recall of {TUNING_RECALL}")
    return best, trials


def confirmed(setting: Setting, path: Path, part: slice) -> tuple[Setting, float]:
    """The setting and its recall on other queries, with more probes if those need them."""
    table, queries = open_table(setting.version, prewarm=True), read_queries(path, part)
    option = next(option for option in PROBE_OPTIONS if option in setting.nearest)
    while True:
        recall = measure(table, queries, setting.nearest)["recall"]
        if recall >= LEAST_RECALL or setting.nearest[option] > MAX_PROBES:
            return setting, recall
        setting.nearest[option] += 1 + setting.nearest[option] // 10


def first_query_ms(setting: Setting, path: Path, number: int) -> tuple[float, float]:
    """For a new process: the time to open the table, and that of the query."""
    request = read_queries(path, slice(number, number + 1))[0]["request"]
    started = time.monotonic()
    table = open_table(setting.version, prewarm=False)
    opened = time.monotonic()
    table.to_table(**scan_options(request, setting.nearest))
    return (opened - started) * 1e3, (time.monotonic() - opened) * 1e3
