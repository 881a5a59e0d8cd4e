"""Recall of each kind of query, with default settings, on data that is hard for a vector index.

A case is a shape, and then any of `:l2`, `:dot`, `:lengths` (varied lengths), `:shuffled` (rows in
random order), `:interleaved` (20 robots write at once) and `:segments` (small ones), as in
`events:dot:lengths`. The exit code is 1 if any kind's recall is under 0.95.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pyarrow as pa
import urllib3
from pyiceberg.catalog.sql import SqlCatalog

from common.deployment import VECTOR, Deployment, Json, cpu_seconds, flags, say
from common.runner import binary
from recall.recall_data import EPISODE_FRAMES, SHAPES, DataSet, vary_lengths
from recall.recall_search import Array, ExactSearch, Query

PROMISED_RECALL = 0.95
OPTIONS = {"l2", "dot", "lengths", "shuffled", "interleaved", "segments"}
CASES = [
    *(shape for shape in SHAPES if shape != "real_motion"),
    "events:shuffled",
    "events:interleaved",
    "events:segments",
    "events:l2:lengths",
    "events:dot:lengths",
    "concepts:dot:shuffled",
    "sensors:l2",
    "switch:l2",
    "switch:l2:segments",
    "gauge:l2",
    "gauge:l2:segments",
    "long_noise:dot",
    "long_noise:dot:segments",
    "activations:dot",
]
FILE_BYTES = 200 << 20
SMALL_SEGMENT_ROWS = 20_000
PARALLEL_QUERIES = 4


class Case:
    def __init__(self, name: str, args: argparse.Namespace) -> None:
        shape, *self.options = name.split(":")
        self.name, self.seed = name, args.seed
        self.metric = next((it for it in self.options if it in ("l2", "dot")), "cosine")
        self.data = DataSet(args.rows, args.dimensions, args.seed)
        SHAPES[shape](self.data)
        if "lengths" in self.options:
            vary_lengths(self.data)
        self.kinds: dict[str, list[Query]] = {}
        for kind, make in self.data.kinds.items():
            if re.search(args.kinds, kind):
                # A kind's queries are the same whichever other kinds are asked for.
                self.data.rng = np.random.default_rng([args.seed, *kind.encode()])
                self.kinds[kind] = [make(number) for number in range(args.queries)]
        self.exact = ExactSearch(self.data.vectors, self.data.labels, self.metric)
        answers = iter(self.exact.answers([it for kind in self.kinds.values() for it in kind]))
        self.answers = {kind: [next(answers) for _ in range(args.queries)] for kind in self.kinds}

    def row_order(self) -> Array:
        rng, rows = np.random.default_rng(self.seed), self.data.rows
        if "interleaved" in self.options:
            return np.arange(rows).reshape(-1, 20, EPISODE_FRAMES).transpose(0, 2, 1).ravel()
        return rng.permutation(rows) if "shuffled" in self.options else np.arange(rows)

    def save(self, folder: Path) -> None:
        """Row n of `queries.npy` belongs to line n of `queries.jsonl`."""
        folder.mkdir(parents=True, exist_ok=True)
        queries = [query for kind in self.kinds.values() for query in kind]
        arrays = {"vectors": self.data.vectors, "order": self.row_order(), **self.data.labels}
        arrays["queries"] = np.array([query.values for query in queries], np.float32)
        for name, array in arrays.items():
            np.save(folder / f"{name}.npy", array)
        with (folder / "queries.jsonl").open("w") as lines:
            for kind in self.kinds:
                for query, answer in zip(self.kinds[kind], self.answers[kind], strict=True):
                    line = {"kind": kind, "metric": self.metric, "request": query.request()}
                    print(json.dumps(line | {"exact": answer.tolist()}), file=lines)


class Table(Deployment):
    """A case's rows in a table of local files, since recall does not depend on the store."""

    name = "hard.vectors"

    def __init__(self, case: Case, folder: Path, lakepin: Path) -> None:
        super().__init__(folder, lakepin, lakepin, os.sched_getaffinity(0))
        self.case, self.http = case, urllib3.PoolManager(maxsize=PARALLEL_QUERIES)

    def fill(self) -> None:
        data, order = self.case.data, self.case.row_order()
        uri, warehouse = f"sqlite:///{self.folder / 'catalog.db'}", self.folder.as_uri()
        catalog = SqlCatalog("default", uri=uri, warehouse=warehouse)
        catalog.create_namespace("hard")
        for ids in np.array_split(order, -(-data.vectors.nbytes // FILE_BYTES)):
            offsets = np.arange(len(ids) + 1, dtype=np.int32) * data.dimensions
            vectors = pa.ListArray.from_arrays(offsets, data.vectors[ids].ravel())
            rows = pa.table({name: it[ids] for name, it in data.labels.items()} | {VECTOR: vectors})
            plain = {"write.parquet.compression-codec": "uncompressed"}
            table = catalog.create_table_if_not_exists(self.name, rows.schema, properties=plain)
            table.append(rows)

    def describe(self) -> Json:
        return {"rows": self.case.data.rows}

    def indexed_bytes(self, kind: str) -> int:
        return self.case.data.vectors.nbytes

    def create_index(self, max_segment_rows: int | None = None) -> subprocess.Popen[bytes]:
        columns = flags(vector=VECTOR, metric=self.case.metric, filter=list(self.case.data.labels))
        create = [str(self.lakepin), "index", "create", *self.table, "--wait", *columns]
        return self.start("create", create + flags(max_segment_rows=max_segment_rows), "operator")

    def hits(self, number: int, query: Query) -> Array:
        """The deadline is long, so that a busy machine fails no query."""
        url = f"{self.nodes[number % len(self.nodes)].url}/v1/tables/{self.name}/search"
        request = query.request() | {"select": ["id"], "deadline_ms": 60_000}
        response = self.http.request("POST", url, json=request)
        if response.status != 200:
            raise RuntimeError(f"{response.data.decode()} in answer to {request}")
        return np.array([hit["row"]["id"] for hit in response.json()["hits"]], int)

    def measure(self, kind: str) -> Json:
        queries, answers = self.case.kinds[kind], self.case.answers[kind]
        before = sum(cpu_seconds(node.process.pid) for node in self.nodes)
        with ThreadPoolExecutor(PARALLEL_QUERIES) as threads:
            hits = list(threads.map(self.hits, range(len(queries)), queries))
        cpu_s = sum(cpu_seconds(node.process.pid) for node in self.nodes) - before
        recall = np.mean(list(map(self.case.exact.recall, queries, answers, hits)))
        return {"kind": kind, "recall": float(recall), "cpu_ms": 1e3 * cpu_s / len(queries)}


def run(case: Case, lakepin: Path, args: argparse.Namespace) -> list[Json]:
    with ExitStack() as stack:
        folder = stack.enter_context(tempfile.TemporaryDirectory(prefix="lakepin-recall-"))
        table = stack.enter_context(Table(case, Path(folder), lakepin))
        table.fill()
        table.index(1, SMALL_SEGMENT_ROWS if "segments" in case.options else None)
        table.start_nodes(args.nodes, args.cache_scale)
        size = table.index_size()
        say(
            f"{case.name} on {lakepin}: {case.data.rows:,} rows in {size['segments']} segments,"
            f" {size['index_bytes'] / case.data.rows:.0f} index bytes a row\n  recall  CPU ms"
        )
        results = []
        for result in map(table.measure, case.kinds):
            verdict = "  MISSED" if result["recall"] < PROMISED_RECALL else ""
            say(f"  {result['recall']:6.3f} {result['cpu_ms']:7.1f}  {result['kind']}{verdict}")
            results.append({"case": case.name, "binary": str(lakepin)} | result)
        return results


def case_name(text: str) -> str:
    shape, *options = text.split(":")
    if shape not in SHAPES or not OPTIONS.issuperset(options):
        raise argparse.ArgumentTypeError(f"{text} is no case: see --help")
    return text


def main() -> None:
    summaries = (f"  {name}: {shape.__doc__}".splitlines()[0] for name, shape in SHAPES.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="shapes:\n" + "\n".join(summaries),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("lakepin", nargs="*", type=binary, help="binaries to measure in turn")
    add("--cases", nargs="+", type=case_name, default=CASES, help="default: all the usual ones")
    add("--kinds", default="", help="only kinds of query that match this regular expression")
    add("--rows", type=int, default=2_000_000)
    add("--dimensions", type=int, default=128)
    add("--queries", type=int, default=60, help="of each kind")
    add("--seed", type=int, default=1)
    add("--nodes", type=int, default=3)
    add("--cache-scale", type=float, default=5, help="times the reference caches")
    add("--save", type=Path, help="write each case's vectors, labels and queries below this folder")
    add("--out", type=Path, help="append each kind's figures to this file, as a line of JSON")
    args = parser.parse_args()
    if not (args.lakepin or args.save):
        parser.error("name a binary to measure, or a folder to --save to")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))

    misses = []
    for name in args.cases:
        case = Case(name, args)
        if not case.kinds:
            say(f"{name} has no kind of query that matches --kinds")
            continue
        if args.save:
            case.save(args.save / name.replace(":", "-"))
        results = [result for lakepin in args.lakepin for result in run(case, lakepin, args)]
        misses += [result for result in results if result["recall"] < PROMISED_RECALL]
        if args.out:
            with args.out.open("a") as out:
                out.writelines(json.dumps(result) + "\n" for result in results)
        del case
    for miss in misses:
        print(f"{miss['recall']:.3f}  {miss['case']}  {miss['kind']}  ({miss['binary']})")
    sys.exit(bool(misses))


if __name__ == "__main__":
    main()
