"""A training set: up to a million hits of one snapshot, and the rows around them."""

import json
import mmap
import tempfile
from collections.abc import Callable, Mapping
from datetime import timedelta
from typing import IO, TYPE_CHECKING, Any, NotRequired, TypedDict, cast

import pyarrow as pa
from tqdm.auto import tqdm

from . import export, iceberg
from .errors import BadRequest, error_of
from .export import Export, FilePath
from .nodes import Node
from .query import Query, as_length, encode, query_for
from .result import Result

if TYPE_CHECKING:
    from pyiceberg.catalog import Catalog
    from pyiceberg.table import Table as IcebergTable

# How a node's refusal begins if a set's `reading` records other hits.
_OTHER_HITS = "reading: the ranking is approximate"
_MINING_FIELDS = ("min_separation", "per", "window")


class Window(TypedDict):
    """The rows that share a hit's `by`, and whose `order` lies near its own."""

    by: str
    order: str
    around: NotRequired[str | float | timedelta]
    """A length of time such as `"2s"`, or a number for a numeric column."""
    before: NotRequired[str | float | timedelta]
    """With `after`, in place of `around`."""
    after: NotRequired[str | float | timedelta]
    merge: NotRequired[bool]
    """With False, each hit has its own clip, and rows repeat where clips overlap."""


class Mined(Result):
    """What `Table.mine` gives: the selected columns, `_score`, `_file`, `_position` and, with a
    window, `_clip`. The rows lie in a temporary file, and can be read any number of times."""

    def __init__(
        self,
        rows: pa.Table,
        notes: dict[str, Any],
        table: str,
        query: Query,
        mining: dict[str, Any],
    ) -> None:
        super().__init__(rows)
        self.table = table
        self.explain, self.reading = notes.get("explain"), notes.get("reading", self.reading)
        # A ref may move, so the request names the snapshot itself.
        self._request = export.repeatable(table, query | {"ref": None}, self) | mining
        self._chosen_sides = tuple(query.get("side_snapshots") or ())

    @property
    def query(self) -> dict[str, Any]:
        """The arguments of `mine` that give these rows again, or else raise `BadRequest`."""
        return dict(query_for(json.loads(encode(self._request))))

    def to_parquet(self, path: FilePath) -> Export:
        """Writes a file that records the request and the snapshot, for `Table.repeat`."""
        return self._write(path, self._chosen_sides)

    def _write(self, path: FilePath, chosen_sides: tuple[str, ...]) -> Export:
        record = {"mine": encode(self._request)}
        with export.recording(path, self._hits.schema, record, chosen_sides) as writer:
            writer.write_table(self._hits)
        query = cast(Query, self.query)
        return Export(len(self), self.snapshot, query, chosen_sides=chosen_sides, is_mined=True)

    def to_iceberg(self, name: str, catalog: "Catalog | None" = None) -> "IcebergTable":
        """Writes the rows as a new table, which appears only when it is whole.

        Its properties `mined.table`, `mined.snapshot-id` and `mined.request` record where they came
        from. `_file` and `_position` become `_source_file` and `_source_position`. If the name is
        taken, it raises PyIceberg's `TableAlreadyExistsError`. `catalog` defaults to PyIceberg's.
        """
        origin = {"mined.table": self.table, "mined.request": encode(self._request)}
        if self.snapshot:
            origin["mined.snapshot-id"] = str(self.snapshot.snapshot_id)
        names = self._hits.column_names
        file = len(names) - 2 - ("window" in self._request)
        # Iceberg reserves the name `_file` for a column of its own.
        for place, wanted in enumerate(["_source_file", "_source_position"], file):
            while wanted in names:
                wanted = f"_{wanted}"
            names[place] = wanted
        return iceberg.create(name, self._hits.rename_columns(names), origin, catalog)

    def __repr__(self) -> str:
        return super().__repr__().replace("hits", "rows", 1)


def repeat(
    source: FilePath, path: FilePath, mine: Callable[[Query, dict[str, Any], Any], Mined]
) -> Export:
    """Writes the rows of the mined file `source` to `path` again.

    `mine` takes a query, its further fields, and perhaps the file's hits as `among`.
    """
    recorded = Export.read(source)
    arguments: Any = dict(recorded.query)
    mining = {name: arguments.pop(name) for name in _MINING_FIELDS if name in arguments}
    expected = export.Digest.of_file(source, has_scores=arguments.get("rank") == "fusion")

    try:
        again = mine(arguments, mining, None)
    except BadRequest as refusal:
        if _OTHER_HITS not in str(refusal) or arguments.get("rank"):
            raise
        # An approximate ranking changes with the index's segments.
        again = mine(arguments, mining, export.Chosen(source).by_file())
    comparison = export.Comparison(source, expected)
    for batch in again.to_arrow().to_batches():
        comparison.add(batch)
    comparison.check()
    return again._write(path, recorded.chosen_sides)


def mining_for(
    min_separation: float | None, per: Mapping[str, int] | None, window: Window | None
) -> dict[str, Any]:
    """The fields that the request has beside those of a search."""
    given = {
        "min_separation": min_separation,
        "per": dict(per) if isinstance(per, Mapping) else per,
    }
    mining: dict[str, Any] = {name: it for name, it in given.items() if it is not None}
    if window is None:
        return mining
    if not isinstance(window, Mapping):
        example = {"by": "episode_id", "order": "captured_at", "around": "2s"}
        raise BadRequest(f"window: give a dictionary such as {example}, not {window!r:.100}")
    return mining | {"window": {name: as_length(it) for name, it in window.items()}}


def receive(
    node: Node, path: str, request: dict[str, Any], shows_progress: bool | None
) -> tuple[pa.Table, dict[str, Any]]:
    """The rows of one whole stream, and its last note of each kind."""
    notes: dict[str, Any] = {}
    hidden, rows = None if shows_progress is None else not shows_progress, 0
    with tempfile.TemporaryFile() as file, tqdm(unit="hit", disable=hidden) as bar:
        for batch, metadata in node.mine(path, request, file.write):
            rows += len(batch)
            notes |= {key.decode(): json.loads(text) for key, text in (metadata or {}).items()}
            if "error" in notes:
                raise error_of(node.url, notes["error"])
            if (progress := notes.get("progress")) and not bar.disable:
                _show(bar, rows=rows, progress=progress)
        return _mapped(file), notes


def _show(bar: Any, rows: int, progress: dict[str, Any]) -> None:
    """The bar counts the hits while they are found, and then the rows that have come."""
    is_ranking = progress["rows"] is None
    unit, total = ("hit", progress["limit"]) if is_ranking else ("row", progress["rows"])
    if (bar.unit, bar.total) != (unit, total):
        bar.unit = unit
        bar.reset(total)
    bar.update((progress["hits"] if is_ranking else rows) - bar.n)


def _mapped(file: IO[bytes]) -> pa.Table:
    """The mapping outlasts the file's handle."""
    file.flush()
    mapping = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    stream = pa.ipc.open_stream(pa.py_buffer(mapping))
    return pa.Table.from_batches([batch for batch in stream if len(batch)], stream.schema)
