"""Parquet files of hits, which record the query and the snapshot that gave them."""

import json
import math
import os
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any, TypeAlias

import pyarrow as pa

from . import snapshots
from .draft import draft_of
from .errors import BadRequest, Truncated
from .query import Query, encode, query_for, request_for
from .result import Result
from .snapshots import Snapshot

FilePath: TypeAlias = str | os.PathLike[str]

CUT_OFF = (
    "more rows match than the 10,000 at which this ranking ends: set `max_distance`, narrow the "
    "filter, or ask for the best `limit=10_000`"
)
# The fields of a request that have no say in which rows are written.
_UNRECORDED = (
    "aggregates",
    "allow_partial",
    "count",
    "deadline_ms",
    "explain",
    "facets",
    "group_by",
    "max_staleness_ms",
    "priority",
)
# By how much of itself a score may differ on another machine.
_ROUNDING = 1e-6


@dataclass(frozen=True)
class Export:
    """What an export wrote."""

    rows: int
    snapshot: Snapshot | None
    query: Query
    """The arguments that give these rows again. They name the snapshot."""
    page_rows: int | None = None
    """The size of its pages, if the hits of its ranking depend on that."""
    ref: str | None = None
    """The tag or branch that named the snapshot, which may have moved since."""
    chosen_sides: tuple[str, ...] = ()
    """The tables whose snapshots in `query` the caller chose. The others merely answered."""

    @classmethod
    def read(cls, path: FilePath) -> "Export":
        """What a file says of itself, if `Table.export` or `lakepin search` wrote it."""
        import pyarrow.parquet

        file = pyarrow.parquet.read_metadata(path)
        if b"query" not in (file.metadata or {}):
            raise BadRequest(f"{os.fspath(path)} records no query")
        snapshot, request = (json.loads(file.metadata[key]) for key in (b"snapshot", b"query"))
        page_rows = json.loads(file.metadata.get(b"page_rows", "null"))
        export = cls._of(file.num_rows, snapshots.parse(snapshot), request, page_rows)
        sides = json.loads(file.metadata.get(b"chosen_sides", "[]"))
        return replace(export, chosen_sides=tuple(sides))

    @classmethod
    def _of(
        cls, rows: int, snapshot: Snapshot | None, request: dict[str, Any], page_rows: int | None
    ) -> "Export":
        """A ref may move, so the arguments name the snapshot itself."""
        ref = request.get("snapshot", {}).get("ref")
        if snapshot and ref:
            request = request | {"snapshot": {"exact": str(snapshot.snapshot_id)}}
        return cls(rows, snapshot, query_for(request), page_rows, ref)


@dataclass
class Digest:
    """Stands for a set of a snapshot's rows."""

    has_scores: bool
    """Only fused scores are the same to the last bit. `Scores` compares the others."""
    rows: int = 0
    total: int = 0

    @classmethod
    def of_file(cls, path: FilePath, has_scores: bool) -> "Digest":
        digest = cls(has_scores)
        for hits in _last_columns(path):
            digest.add(hits)
        return digest

    def add(self, hits: pa.Table | pa.RecordBatch) -> None:
        """The last three columns of `hits` are their scores, files and positions."""
        self.rows += len(hits)
        columns = [column.to_pylist() for column in hits.columns[-3 if self.has_scores else -2 :]]
        # The hash of a text is well mixed. That of a number is the number, so sums would collide.
        self.total += sum(hash(repr(hit)) for hit in zip(*columns, strict=True))


class Scores:
    """Compares the score of each hit of a repeat with that in its export.

    Both have nearly the same order, so it reads the file as the hits come.
    """

    def __init__(self, path: FilePath) -> None:
        self._unread = _last_columns(path)
        self._unmatched: dict[tuple[Any, ...], Any] = {}
        self._differing = 0

    def compare(self, hits: pa.Table) -> None:
        if hits.columns[-3].null_count == len(hits):
            return
        for address, score in _scores(hits):
            while address not in self._unmatched and (more := next(self._unread, None)) is not None:
                self._unmatched.update(_scores(more))
            old = self._unmatched.pop(address, None)
            self._differing += old != score and (
                None in (old, score)
                or not math.isclose(old, score, rel_tol=_ROUNDING, abs_tol=_ROUNDING)
            )

    def check(self) -> None:
        # The repeat may be about to replace the file.
        self._unread.close()
        if self._differing:
            raise BadRequest(
                f"{self._differing} of the repeat's scores are not the export's: the index was "
                "rebuilt since, or the file was edited"
            )


class OtherHits(BadRequest):
    """A repeat has as many rows as its export, but not the same."""


class Chosen:
    """The hits of an approximate export, which a search of other segments may not give again."""

    def __init__(self, path: FilePath) -> None:
        import pyarrow.parquet

        with pyarrow.parquet.ParquetFile(path) as file:
            hits = file.read(file.schema_arrow.names[-3:])
        self._addresses = set(_addresses(hits))
        scores: list[Any] = hits.column(0).to_pylist()
        self._farthest: float = max(scores)

    def widened(self, query: Query) -> Query:
        """An exact search that holds them all."""
        max_distance = self._farthest + abs(self._farthest) * _ROUNDING
        return query | {"max_distance": max_distance, "distinct_by": None, "limit": None}

    def among(self, hits: pa.Table) -> pa.Table:
        return hits.filter(pa.array([it in self._addresses for it in _addresses(hits)], pa.bool_()))


def is_approximate(query: Query) -> bool:
    """Whether its vector search may miss rows, by the segments and by the depth of each page."""
    vector = request_for(query).get("vector")
    return vector is not None and not query.get("exact") and "max_distance" not in vector


def _last_columns(path: FilePath) -> Generator[pa.RecordBatch, None, None]:
    import pyarrow.parquet

    with pyarrow.parquet.ParquetFile(path) as file:
        yield from file.iter_batches(columns=file.schema_arrow.names[-3:])


def _scores(hits: pa.Table | pa.RecordBatch) -> Iterator[tuple[tuple[Any, ...], Any]]:
    return zip(_addresses(hits), hits.columns[-3].to_pylist(), strict=True)


def _addresses(hits: pa.Table | pa.RecordBatch) -> Iterator[tuple[Any, ...]]:
    return zip(*(column.to_pylist() for column in hits.columns[-2:]), strict=True)


def write(
    path: FilePath,
    table: str,
    query: Query,
    page_rows: int,
    first: Result,
    later: Iterator[Result],
    chosen_sides: tuple[str, ...],
    expected: Digest | None = None,
    scores: Scores | None = None,
    chosen: Chosen | None = None,
) -> Export:
    """Writes the pages of `query`, up to its `limit`, unless they lack the `expected` rows.

    They must have these `scores`.
    Of the pages of a wider search, it writes only the `chosen` hits.
    """
    import pyarrow.parquet

    limit, schema = query.get("limit"), first.to_arrow().schema
    request = repeatable(table, query, first)
    metadata = {"snapshot": schema.metadata[b"snapshot"], "query": encode(request)}
    if chosen_sides:
        metadata["chosen_sides"] = json.dumps(chosen_sides)
    size = None
    if is_approximate(query):
        size = min(page_rows, limit or page_rows)
        metadata["page_rows"] = str(size)
    schema, rows = schema.with_metadata(metadata), 0
    written = Digest(expected is not None and expected.has_scores)
    with draft_of(Path(path)) as unfinished:
        with (
            pyarrow.parquet.ParquetWriter(unfinished, schema, compression="zstd") as writer,
            ThreadPoolExecutor(1) as reader,
        ):
            page: Result | None = first
            while page is not None:
                hits = chosen.among(page.to_arrow()) if chosen else page.to_arrow()
                hits = hits.slice(0, None if limit is None else limit - rows)
                rows += len(hits)
                if page.truncated and rows != limit:
                    raise Truncated(CUT_OFF)
                upcoming = reader.submit(next, later if rows != limit else iter(()), None)
                writer.write_table(hits)
                if expected:
                    written.add(hits)
                if scores:
                    scores.compare(hits)
                page = upcoming.result()
        if expected and written != expected:
            raise (OtherHits if rows == expected.rows else BadRequest)(
                f"the repeat's {rows} rows are not the export's {expected.rows}: the index was "
                "rebuilt since, or the file was edited. A fused ranking outlasts a rebuild only "
                "with `exact`"
            )
        if scores:
            scores.check()
    return replace(
        Export._of(rows, first.snapshot, json.loads(metadata["query"]), size),
        chosen_sides=chosen_sides,
    )


def repeatable(table: str, query: Query, first: Result) -> dict[str, Any]:
    """The request, with all that its first page fixed. A kept name also keeps its index."""
    request = {name: part for name, part in request_for(query).items() if name not in _UNRECORDED}
    if "cursor" in request:
        # It names the snapshot itself.
        request.pop("snapshot", None)
    elif first.snapshot and "ref" not in request.get("snapshot", {}):
        request["snapshot"] = {"exact": str(first.snapshot.snapshot_id)}
    # A subquery of the searched table follows by itself, also if the request gets another snapshot.
    request.pop("side_snapshots", None)
    sides = request_for({"side_snapshots": first._other_sides(table)})
    fixed = {"now": first.now, "reading": first.reading} | sides
    return request | {name: part for name, part in fixed.items() if part}
