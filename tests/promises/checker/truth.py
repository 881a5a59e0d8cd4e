"""What a request means on Spark's scan of a snapshot. DuckDB evaluates all SQL."""

import re
from functools import cache, cached_property, lru_cache

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from harness.encoders import vector_of

from . import words
from .promises import Promise, require


class Scan:
    """Rows are numbered by file and position, which is also the order of ties."""

    def __init__(self, rows):
        rows = rows.sort_by([("_file", "ascending"), ("_position", "ascending")]).combine_chunks()
        self.rows = rows.append_column("_row", [np.arange(len(rows))])
        self.positions, self.rows_of_file, start = rows["_position"].to_numpy(), {}, 0
        for file in rows["_file"].value_counts().to_pylist():
            self.rows_of_file[file["values"]] = start, (start := start + file["counts"])

    def row_of(self, hit):
        start, end = self.rows_of_file.get(hit["file"], (0, 0))
        row = start + int(np.searchsorted(self.positions[start:end], hit["position"]))
        require(row < end and self.positions[row] == hit["position"], Promise.LIVE, hit)
        return row

    @cached_property
    def vectors(self):
        """A null vector is all NaN."""
        column = self.rows["embedding"]
        values = pc.list_flatten(column).to_numpy().reshape(len(column) - column.null_count, -1)
        vectors = np.full((len(column), values.shape[1]), np.nan, np.float32)
        vectors[column.is_valid().to_numpy()] = values
        return vectors

    def ranks(self, column, direction="ASC"):
        """Equal values have equal ranks, and nulls the last."""
        order = "descending" if direction == "DESC" else "ascending"
        return pc.rank(self.rows[column], order, tiebreaker="dense").to_numpy()


def scan_of(record, state, snapshot, schema_id):
    """Spark reads a snapshot in its own schema. Field ids carry that over to another."""
    own = state["schemas"][str(record.snapshots[snapshot]["schema_id"])]
    own_names = {field: name for name, field in own.items()}
    columns = tuple(
        (name, own_names.get(it)) for name, it in state["schemas"][str(schema_id)].items()
    )
    return read_scan(record.folder / "scans" / snapshot, columns)


@lru_cache(32)
def read_scan(folder, columns):
    rows = pq.read_table(folder)
    named = {name: rows[own] if own else pa.nulls(len(rows), pa.int32()) for name, own in columns}
    return Scan(pa.table(named | {name: rows[name] for name in ("_file", "_position")}))


@cache
def database():
    connection = duckdb.connect(config={"threads": 1, "autoinstall_known_extensions": False})
    return connection.execute("SET TimeZone = 'UTC'")


class Truth:
    """`matching` has the rows that could be hits. By row, `keys` rank them, with the least first,
    and `scores` are their scores, if the request has any."""

    def __init__(self, scan, side_scans, request, metric):
        self.scan, self.side_scans, self.request, self.metric = scan, side_scans, request, metric
        self.matching = self._passing(request.get("filter", "true"))
        self.keys, self.scores = np.zeros(len(scan.rows)), None
        if text := request.get("text"):
            matches, self.scores = words.search(scan.rows[text.get("column", "notes")], text)
            self.matching, self.keys = self.matching[matches[self.matching]], -self.scores
        if order := request.get("order_by"):
            self.keys, self.scores = scan.ranks(*order.split()), None
        if vector := request.get("vector"):
            self._rank_by(vector)

    @cached_property
    def groups(self):
        """By row, a number for its value of `distinct_by`, or else for the row itself."""
        return self.scan.ranks(self.request.get("distinct_by", "_row"))

    @cached_property
    def ranking(self):
        """The best row of each group, best first."""
        ranked = self.matching[np.argsort(self.keys[self.matching], kind="stable")]
        return ranked[np.sort(np.unique(self.groups[ranked], return_index=True)[1])]

    def distances(self, rows, target):
        vectors, target = self.scan.vectors[rows].astype(float), np.asarray(target, float)
        if self.metric == "l2":
            return ((vectors - target) ** 2).sum(axis=1)
        return 1 - unit(vectors) @ unit(target)

    def tally(self, keys, figures):
        """Over the matching rows: each group's keys and then its figures, ascending."""
        # DuckDB takes no mean of a condition.
        figures = [re.sub(r"avg(\(.*\))", r"avg(\1::DOUBLE)", it) for it in figures]
        places = ", ".join(str(place + 1) for place in range(len(keys)))
        grouping = f"GROUP BY {places} ORDER BY {places}" if keys else ""
        matching = self.scan.rows.drop_columns(["embedding", "_file"]).take(self.matching)
        found = self._sql(f"SELECT {', '.join([*keys, *figures])} FROM frames {grouping}", matching)
        return [list(row) for row in zip(*(it.to_pylist() for it in found.columns), strict=True)]

    def _rank_by(self, vector):
        liked, unliked = (self._examples(vector.get(it, [])) for it in ("like", "unlike"))
        scale = unit if self.metric == "cosine" else np.asarray
        if not liked:
            targets = [vector.get("values") or vector_of(vector["prompt"])]
        elif vector.get("combine") == "nearest":
            targets = self.scan.vectors[liked]
        else:
            targets = [scale(self.scan.vectors[liked]).mean(axis=0)]
        if unliked:
            targets = [2 * targets[0] - scale(self.scan.vectors[unliked]).mean(axis=0)]
        rows = self.matching[~np.isin(self.matching, liked + unliked)]
        self.keys = self.scores = np.full(len(self.keys), np.nan)
        self.keys[rows] = np.min([self.distances(rows, it) for it in targets], axis=0)
        self.matching = rows[self.keys[rows] <= vector.get("max_distance", np.inf)]

    def _examples(self, filters):
        picked = [self._passing(it) for it in ([filters] if isinstance(filters, str) else filters)]
        require(all(len(it) == 1 for it in picked), Promise.LIVE, "no row is one of", filters)
        return [it[0] for it in picked]

    def _passing(self, condition):
        found = self._sql(f"SELECT _row FROM frames WHERE {condition}", self.scan.rows)
        return np.sort(found["_row"].to_numpy())

    def _sql(self, statement, frames):
        database().register("frames", frames)
        for number, (name, scan) in enumerate(self.side_scans.items()):
            database().register(f"side{number}", scan.rows)
            statement = statement.replace(name, f"side{number}")
        return database().sql(statement).to_arrow_table()


def unit(vectors):
    return vectors / np.linalg.norm(vectors, axis=-1, keepdims=True)
