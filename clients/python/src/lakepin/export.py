"""Parquet files of hits, which record the query and the snapshot that gave them."""

import json
import math
import os
from collections import defaultdict
from collections.abc import Generator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import pyarrow as pa

from . import snapshots
from .draft import draft_of
from .errors import BadRequest, Truncated
from .query import Query, encode, query_for, request_for
from .result import Result
from .snapshots import Snapshot

if TYPE_CHECKING:
    from pyarrow.parquet import ParquetWriter

FilePath: TypeAlias = str | os.PathLike[str]
Rows: TypeAlias = pa.Table | pa.RecordBatch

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
# Those of `_score`, `_file` and `_position`.
_ABOUT_TYPES = [pa.float64(), pa.string(), pa.int64()]


@dataclass(frozen=True)
class Export:
    """What an export wrote."""

    rows: int
    snapshot: Snapshot | None
    query: Query
    """The arguments of its query. They name the snapshot."""
    page_rows: int | None = None
    """The size of its pages, if the hits of its ranking depend on that."""
    ref: str | None = None
    """The tag or branch that named the snapshot, which may have moved since."""
    chosen_sides: tuple[str, ...] = ()
    """The tables whose snapshots in `query` the caller chose. The others merely answered."""
    is_mined: bool = False
    """Whether `query` holds the arguments of `Table.mine`."""

    @classmethod
    def read(cls, path: FilePath) -> "Export":
        """What a file says of itself, if an export or `mine` wrote it, in Python or the shell."""
        import pyarrow.parquet

        file = pyarrow.parquet.read_metadata(local(path))
        kind = b"mine" if b"mine" in (file.metadata or {}) else b"query"
        if kind not in (file.metadata or {}):
            raise BadRequest(f"{os.fspath(path)} records no query")
        snapshot, request = (json.loads(file.metadata[key]) for key in (b"snapshot", kind))
        page_rows = json.loads(file.metadata.get(b"page_rows", "null"))
        export = cls._of(file.num_rows, snapshots.parse(snapshot), request, page_rows)
        sides = json.loads(file.metadata.get(b"chosen_sides", "[]"))
        return replace(export, chosen_sides=tuple(sides), is_mined=kind == b"mine")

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
    """Only fused scores are the same to the last bit. `Comparison` compares the others."""
    rows: int = 0
    total: int = 0

    @classmethod
    def of_file(cls, path: FilePath, has_scores: bool) -> "Digest":
        digest = cls(has_scores)
        for hits in _last_columns(path):
            digest.add(hits)
        return digest

    def add(self, hits: Rows) -> None:
        self.rows += len(hits)
        rows = _scores(hits) if self.has_scores else _addresses(hits)
        # The hash of a text is well mixed. That of a number is the number, so sums would collide.
        self.total += sum(hash(repr(row)) for row in rows)


class Comparison:
    """Holds the rows of a repeat to those of the file `source`, which has the `expected` ones.

    Both have nearly the same order, so it reads the file's scores as the hits come.
    """

    def __init__(self, source: FilePath, expected: Digest) -> None:
        self._expected, self._written = expected, Digest(expected.has_scores)
        self._unread = _last_columns(source)
        self._unmatched: dict[tuple[Any, ...], Any] = {}
        self._differing = 0

    def add(self, hits: Rows) -> None:
        self._written.add(hits)
        for address, score in _scored(hits):
            while address not in self._unmatched and (more := next(self._unread, None)) is not None:
                self._unmatched.update(_scored(more))
            old = self._unmatched.pop(address, None)
            self._differing += old != score and (
                old is None or not math.isclose(old, score, rel_tol=_ROUNDING, abs_tol=_ROUNDING)
            )

    def check(self) -> None:
        # The repeat may be about to replace the file.
        self._unread.close()
        written, expected = self._written, self._expected
        if written != expected:
            raise (OtherHits if written.rows == expected.rows else BadRequest)(
                f"the repeat's {written.rows} rows are not the export's {expected.rows}: the index "
                "was rebuilt since, the file was edited, or an earlier release drew the edges of "
                "its windows or clips otherwise. A fused ranking outlasts a rebuild only if it was "
                "first made with `exact`"
            )
        if self._differing:
            raise BadRequest(
                f"{self._differing} of the repeat's scores are not the export's: the index was "
                "rebuilt since, or the file was edited"
            )


class OtherHits(BadRequest):
    """A repeat has as many rows as its export, but not the same."""


class Chosen:
    """The hits of an approximate ranking, which a search of other segments may not give again."""

    def __init__(self, path: FilePath) -> None:
        scores = dict(hit for hits in _last_columns(path) for hit in _scored(hits))
        self._addresses = set(scores)
        farthest: float = max(scores.values(), default=0.0)
        self._max_distance = farthest + abs(farthest) * _ROUNDING

    def widened(self, query: Query) -> Query:
        """An exact search that holds them all."""
        if clips := query.get("clips"):
            return query | {"clips": {**clips, "among": self.by_file()}, "limit": None}
        return query | {"max_distance": self._max_distance, "distinct_by": None, "limit": None}

    def among(self, hits: pa.Table) -> pa.Table:
        return hits.filter(pa.array([it in self._addresses for it in _addresses(hits)], pa.bool_()))

    def by_file(self) -> dict[str, list[int]]:
        """Their positions, as the `among` of a request."""
        rows = defaultdict[str, list[int]](list)
        for file, position in self._addresses:
            rows[file].append(position)
        return rows


def is_approximate(query: Query) -> bool:
    """Whether its vector search may miss rows, by the segments and by the depth of each page."""
    vector = request_for(query).get("vector")
    return vector is not None and not query.get("exact") and "max_distance" not in vector


def local(path: FilePath) -> Path:
    """`Path` would take a location in a store for a folder on this machine."""
    if "://" in os.fspath(path):
        raise BadRequest(
            f"{os.fspath(path)} is not on this machine: use a local file, or `lakepin search` or "
            "`lakepin mine`, whose --output and --repeat reach object stores"
        )
    return Path(path)


def _place_of_score(schema: pa.Schema) -> int:
    """`_file`, `_position` and perhaps `_clip` follow it, and any may have more underscores."""
    for place in (len(schema) - 3, len(schema) - 4):
        if place >= 0 and schema.types[place : place + 3] == _ABOUT_TYPES:
            return place
    raise BadRequest("the file's last columns are not `_score`, `_file` and `_position`")


def _last_columns(path: FilePath) -> Generator[pa.RecordBatch, None, None]:
    import pyarrow.parquet

    with pyarrow.parquet.ParquetFile(path) as file:
        first = _place_of_score(file.schema_arrow)
        yield from file.iter_batches(columns=file.schema_arrow.names[first : first + 3])


def _scores(hits: Rows) -> Iterator[tuple[tuple[Any, ...], Any]]:
    scores = hits.column(_place_of_score(hits.schema)).to_pylist()
    return zip(_addresses(hits), scores, strict=True)


def _scored(hits: Rows) -> Iterator[tuple[tuple[Any, ...], Any]]:
    """The same for only the rows that have a score."""
    if hits.column(_place_of_score(hits.schema)).null_count == len(hits):
        return iter(())
    return (hit for hit in _scores(hits) if hit[1] is not None)


def _addresses(hits: Rows) -> Iterator[tuple[Any, ...]]:
    file = _place_of_score(hits.schema) + 1
    return zip(hits.column(file).to_pylist(), hits.column(file + 1).to_pylist(), strict=True)


@contextmanager
def recording(
    path: FilePath, schema: pa.Schema, record: dict[str, str], chosen_sides: tuple[str, ...]
) -> Iterator["ParquetWriter"]:
    """Writes rows of an answer's `schema` with their `record`. The file appears unless it fails."""
    import pyarrow.parquet

    metadata: dict[Any, Any] = {"snapshot": schema.metadata[b"snapshot"], **record}
    if chosen_sides:
        metadata["chosen_sides"] = json.dumps(chosen_sides)
    schema = schema.with_metadata(metadata)
    with (
        draft_of(local(path)) as unfinished,
        pyarrow.parquet.ParquetWriter(unfinished, schema, compression="zstd") as writer,
    ):
        yield writer


def write(
    path: FilePath,
    table: str,
    query: Query,
    page_rows: int,
    first: Result,
    later: Iterator[Result],
    chosen_sides: tuple[str, ...],
    comparison: Comparison | None = None,
    chosen: Chosen | None = None,
) -> Export:
    """Writes the pages of `query`, up to its `limit`, unless they fail the `comparison`.

    Of the pages of a wider search, it writes only the `chosen` hits.
    """
    limit, rows, size = query.get("limit"), 0, None
    record = {"query": encode(repeatable(table, query, first))}
    if is_approximate(query):
        size = min(page_rows, limit or page_rows)
        record["page_rows"] = str(size)
    with (
        recording(path, first.to_arrow().schema, record, chosen_sides) as writer,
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
            if comparison:
                comparison.add(hits)
            page = upcoming.result()
        if comparison:
            comparison.check()
    return replace(
        Export._of(rows, first.snapshot, json.loads(record["query"]), size),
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
    if first.since and "cursor" not in request:
        request["since"] |= {"snapshot": snapshots.earlier_choice(first.since)}
    # A subquery of the searched table follows by itself, also if the request gets another snapshot.
    request.pop("side_snapshots", None)
    sides = request_for({"side_snapshots": first._other_sides(table)})
    fixed = {"now": first.now, "reading": first.reading} | sides
    return request | {name: part for name, part in fixed.items() if part}
