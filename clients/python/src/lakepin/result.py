"""What a search returns."""

import json
import warnings
from typing import TYPE_CHECKING, Any, cast

import pyarrow as pa

from . import snapshots
from .errors import RowsLeftOut
from .snapshots import Snapshot

if TYPE_CHECKING:
    import pandas
    import polars


class Result:
    """One snapshot's hits, best first: the selected columns, `_score`, `_file`, `_position`."""

    def __init__(self, hits: pa.Table) -> None:
        self._hits = hits
        about = {key.decode(): json.loads(text) for key, text in self._hits.schema.metadata.items()}
        self.snapshot: Snapshot | None = snapshots.parse(about["snapshot"])
        """None for a table that has no snapshot."""
        self.side_snapshots: dict[str, Snapshot | None] = {
            table: snapshots.parse(named)
            for table, named in about.get("side_snapshots", {}).items()
        }
        """The same for each table that a subquery read."""
        self.since: Snapshot | None = snapshots.parse(about.get("since"))
        """With `since`, the snapshot that the hits are new to."""
        self.staleness_ms: int | None = about.get("staleness_ms")
        """How long ago the snapshot was last known to be the head, if that may be over 60 s."""
        self._head_age_ms: int | None = about.get("head_age_ms", self.staleness_ms)
        self.index_id: str | None = about.get("index_id")
        """Differs after every `index create`."""
        self.skipped: list[dict[str, str]] = about["skipped"]
        """What `allow_partial` left out."""
        self.left_out: dict[str, Any] | None = about.get("left_out")
        """The number of `rows` whose vectors have another length, and the `reason` in words."""
        if self.left_out:
            warnings.warn(self.left_out["reason"], RowsLeftOut, stacklevel=2)
        self.count: int | None = about.get("count")
        self.groups: int | None = about.get("groups")
        """With `count` and `distinct_by`, the number of that column's values."""
        self.model: str | None = about.get("model")
        """The model that made the vector of `prompt` or `image`."""
        self.now: str | None = about.get("now")
        """What `now()` stood for, if a filter used it."""
        self.reading: dict[str, Any] | None = about.get("reading")
        """What the query's names and words stood for."""
        self.facets: dict[str, list[dict[str, Any]]] | None = about.get("facets")
        self.aggregates: list[dict[str, Any]] | None = about.get("aggregates")
        """Each group's `key` and `values`, ascending by key with nulls last."""
        self.explain: dict[str, Any] | None = about.get("explain")
        self.next_cursor: str | None = about.get("next_cursor")
        self.truncated: bool = about.get("truncated", False)
        """Whether the ranking ends here, at its 10,000th hit, although more rows match."""

    def _other_sides(self, searched: str) -> dict[str, Snapshot | None]:
        """`side_snapshots` without the `searched` table, if that had this result's own snapshot."""
        return {
            table: read
            for table, read in self.side_snapshots.items()
            if (table.lower(), read) != (searched.lower(), self.snapshot)
        }

    def to_arrow(self) -> pa.Table:
        return self._hits

    def to_list(self) -> list[dict[str, Any]]:
        """A dictionary for each hit."""
        return cast(list[dict[str, Any]], self._hits.to_pylist())

    def to_pandas(self) -> "pandas.DataFrame":
        """Integers beside a null stay Python's own, since floats would round them."""
        import pandas

        # PyArrow cannot give pandas a UUID within a list, a map or a struct.
        hits, schema = self._hits, self._hits.schema
        nested = [at for at, field in enumerate(schema) if _holds_extension(field.type)]
        for at in nested:
            hits = hits.set_column(at, schema.names[at], pa.nulls(len(hits)))
        frame = hits.to_pandas(integer_object_nulls=True, use_threads=False)
        for at in nested:
            values = pandas.Series(self._hits.column(at).to_pylist(), dtype=object)
            frame.isetitem(at, values)
        return cast("pandas.DataFrame", frame)

    def to_polars(self) -> "polars.DataFrame":
        import polars

        return polars.DataFrame(self)

    def __arrow_c_stream__(self, requested_schema: object = None) -> object:
        """Lets DuckDB and other readers of Arrow take the hits as they are."""
        return self._hits.__arrow_c_stream__(requested_schema)

    def __len__(self) -> int:
        return len(self._hits)

    def __repr__(self) -> str:
        snapshot_id = self.snapshot and self.snapshot.snapshot_id
        return f"<{len(self)} hits of snapshot {snapshot_id}: {', '.join(self._hits.column_names)}>"


def _holds_extension(kind: pa.DataType) -> bool:
    parts = (kind.field(at).type for at in range(kind.num_fields))
    return any(isinstance(part, pa.BaseExtensionType) or _holds_extension(part) for part in parts)
