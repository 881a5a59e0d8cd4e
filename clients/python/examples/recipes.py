"""The recipes of docs/recipes.md. Each works on a table of frames with `frame_id` as its key."""

import json
import math
import subprocess
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import cache
from typing import Any
from unittest.mock import patch

import pyarrow as pa
from pyiceberg.exceptions import CommitFailedException, ValidationException
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import ArrowProjectionVisitor, ArrowScan, _get_file_format, _read_deletes
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestContent, ManifestEntry
from pyiceberg.table import FileScanTask, _open_manifest
from pyiceberg.table import Table as IcebergTable
from pyiceberg.table.update import AddSnapshotUpdate, TableUpdate
from pyiceberg.table.update.snapshot import _SnapshotProducer
from pyiceberg.types import DoubleType, FloatType, ListType, MapType, NestedField

import lakepin
from lakepin.file_statistics import true_statistics

# A row's file and position, and rows with their frames.
Address = tuple[str, int]
Rows = dict[Address, int]


def mine_training_set(
    frames: lakepin.Table, failed: Sequence[int], fine: Sequence[int], radius: float, path: str
) -> lakepin.Export:
    """Writes every frame that looks like the `failed` ones, and unlike the `fine` ones."""
    query: dict[str, Any] = {
        "like": [f"frame_id = {frame}" for frame in failed],
        "unlike": [f"frame_id = {frame}" for frame in fine],
        "max_distance": radius,
    }
    preview = frames.search(**query, count=True, facets=["model"], distinct_by="episode_id")
    print(f"{preview.count} frames of {preview.groups} episodes: {preview.facets}")
    return frames.export(path, **query, snapshot=preview.snapshot, reading=preview.reading)


class Duplicates(Counter[int]):
    """How many rows of each frame to drop, and which rows that count rests on."""

    def __init__(self, frames: lakepin.Table, dropped: Rows, staying: Rows) -> None:
        super().__init__(dropped.values())
        self.frames, self.dropped, self.staying = frames, dropped, staying


def near_duplicates(frames: lakepin.Table, where: str, radius: float) -> Duplicates:
    """The rows to drop, so that no two that remain lie within `radius`."""
    # A search waits until the node has a version, which a status does not.
    frames.search(filter=where, select=["frame_id"], limit=1)
    if not (columns := frames.status()["index"]["vector"]):
        raise ValueError("the node serves no index of a vector column for this table")
    index = columns[0]
    if index["metric"] not in ("cosine", "l2"):
        raise ValueError(f"the scores of `{index['metric']}` are no distances: use cosine or l2")
    rows, vectors = Rows(), dict[Address, Any]()
    for page in frames.pages(filter=where, select=["frame_id", index["column"]], limit=10_000):
        for hit, vector in zip(page.to_list(), page.to_arrow()[1], strict=True):
            if hit["frame_id"] is not None:
                rows[address(hit)] = hit["frame_id"]
                if is_searchable(hit[index["column"]], index):
                    vectors[address(hit)] = vector
    # Of a frame's copies, the first that has a vector stands for the frame.
    copies = {rows[row]: row for row in reversed([*vectors, *rows])}
    kept, order = set(copies.values()), [copies[frame] for frame in sorted(copies)]
    near: dict[str, Any] = {"max_distance": radius, "filter": where, "select": ["frame_id"]}
    near |= {"vector_column": index["column"], "exact": True, "now": page.now}
    near |= {"snapshot": page.snapshot, "reading": page.reading}
    near |= {"side_snapshots": page.side_snapshots}
    standing = Rows()
    for start in range(0, len(order), 1000):
        asked = [row for row in order[start : start + 1000] if row in kept and row in vectors]
        queries: list[lakepin.Query] = [{"vector": vectors[row]} for row in asked]
        batch = frames.batch(queries, **near, limit=50, progress=False)
        for row, first in zip(asked, batch.results.values(), strict=True):
            if row in kept:
                rest: dict[str, Any] = near | {"cursor": first.next_cursor, "snapshot": None}
                later = frames.pages(vector=vectors[row], limit=10_000, **rest)
                for found in [first, *later] if first.next_cursor else [first]:
                    for other in map(address, found.to_list()):
                        if other in kept and rows[other] > rows[row]:
                            kept.remove(other)
                            standing[row] = rows[row]
    dropped = {row: frame for row, frame in rows.items() if row not in kept}
    standing |= {copies[frame]: frame for frame in dropped.values() if copies[frame] in kept}
    return Duplicates(frames, dropped, standing)


def drop_duplicates(table: IcebergTable, found: Duplicates) -> None:
    """Deletes the rows that were found, in one commit, unless the table has lost or moved any."""
    if not found:
        return
    ids, live = sorted({*found, *found.staying.values()}), Rows()
    changed = "the rows have changed since they were counted: count them again"
    head = table.refresh().metadata.current_snapshot_id
    # The commit goes by today's `frame_id`, which may have another name in the snapshot's schema.
    schema = table.scan(snapshot_id=head).projection()
    name = schema.find_column_name(table.schema().find_field("frame_id").field_id)
    if name is None:
        raise RuntimeError(changed)
    key = '"' + name.replace('"', '""') + '"'
    at_head: dict[str, Any] = {"snapshot": head, "reading": {"schema_id": schema.schema_id}}
    for start in range(0, len(ids), 10_000):
        where = any_of(ids[start : start + 10_000], key)
        for page in found.frames.pages(filter=where, select=[key], limit=10_000, **at_head):
            live |= {address(hit): hit[name] for hit in page.to_list()}
    if not (found.dropped | found.staying).items() <= live.items():
        raise RuntimeError(changed)
    spared = defaultdict[str, list[int]](list)
    for file, position in live:
        if (file, position) not in found.dropped:
            spared[file].append(position)
    reader = ArrowScan(table.metadata, table.io, table.schema(), AlwaysTrue())
    try:
        with keeping_values(table):
            files = {it.file.file_path: it.file for it in table.scan(any_of(ids)).plan_files()}
            rows = [reader.to_table([FileScanTask(files[it])]).take(spared[it]) for it in spared]
            # A commit is checked only against the rows it replaces, so those that stay are too.
            table.overwrite(pa.concat_tables(rows, promote_options="permissive"), any_of(ids))
    except ValidationException as cause:
        raise RuntimeError(changed) from cause
    # From here on, this client's answers lack the deleted rows.
    found.frames.search(at_least=table, limit=0, select=[])


def try_new_model(
    table: IcebergTable, embed: Callable[[pa.Table], pa.Array], metric: str | None = None
) -> None:
    """Writes a new model's vectors to the branch `new-model`, and indexes them beside the old."""
    check_rewritable(table.refresh())
    if "embedding_v2" not in table.schema().column_names:
        vectors = ListType(element_id=0, element_type=FloatType(), element_required=False)
        table.update_schema().add_column("embedding_v2", vectors).commit()
    metrics = vector_columns(table)
    metric = metric or metrics.get("embedding_v2") or metrics["embedding"]
    if metric != metrics.get("embedding_v2"):
        alter(table, "--add-vector=embedding_v2", f"--metric={metric}")
    with keeping_values(table.refresh()):
        head = table.metadata.current_snapshot_id
        assert head is not None
        rows = table.scan().to_arrow().drop_columns("embedding_v2")
        rows = rows.append_column("embedding_v2", embed(rows))
        table.refresh().manage_snapshots().create_branch(head, "new-model").commit()
        table.overwrite(rows, branch="new-model", snapshot_properties={"made-from": str(head)})


def adopt_new_model(table: IcebergTable) -> None:
    """Moves `main` to the branch, and makes the new vectors the ones that queries use."""
    branch = table.refresh().snapshot_by_name("new-model")
    made_from = branch and branch.summary and branch.summary["made-from"]
    if made_from != str(table.metadata.current_snapshot_id):
        raise RuntimeError("`main` has writes that the branch lacks: run try_new_model again")
    # This commit fails if `main` has moved since the check.
    table.manage_snapshots().set_current_snapshot(ref_name="new-model").commit()
    others = [it for it in vector_columns(table) if it not in ("embedding", "embedding_v2")]
    alter(table, "--remove=embedding", *(f"--vector={it}" for it in ["embedding_v2", *others]))


@contextmanager
def keeping_values(table: IcebergTable) -> Iterator[None]:
    """Makes PyIceberg rewrite the table's rows as they are, or refuses where it cannot."""
    check_rewritable(table)
    schema, spec, commit = table.schema(), table.spec(), table._do_commit

    def check_unchanged() -> None:
        # PyIceberg writes rows by their names, and lists files under whichever spec it saw last.
        if table.spec() != spec or any(it not in table.schema().fields for it in schema.fields):
            raise RuntimeError("the table's columns or partitions have changed: run this again")
        check_deletes(table)

    def checked_commit(updates: tuple[TableUpdate, ...], requirements: Any) -> None:
        # After a conflict, PyIceberg commits on top of what a writer has added meanwhile.
        check_unchanged()
        try:
            commit(updates, requirements)
        except CommitFailedException:
            # A commit that was sent again, since its reply was lost, conflicts with itself.
            own = [it.snapshot.snapshot_id for it in updates if isinstance(it, AddSnapshotUpdate)]
            if not any(map(table.refresh().snapshot_by_id, own)):
                check_unchanged()
                raise

    with (
        patch("pyiceberg.io.pyarrow.ArrowProjectionVisitor", FaithfulProjection),
        patch("pyiceberg.io.pyarrow._get_file_format", format_with_far_times),
        patch("pyiceberg.io.pyarrow.data_file_statistics_from_parquet_metadata", true_statistics),
        patch("pyiceberg.table._open_manifest", without_equality_deletes),
        # A commit that seems to have failed may have landed, so its manifests must stay.
        patch.object(_SnapshotProducer, "_clean_all_uncommitted"),
        patch.object(_SnapshotProducer, "_cleanup_uncommitted"),
        patch.object(table, "_do_commit", checked_commit),
    ):
        yield


def check_rewritable(table: IcebergTable) -> None:
    for field in table.spec().fields:
        if table.schema().find_type(field.source_id) in (FloatType(), DoubleType()):
            # It sorts rows into partitions with `==`, so it writes 0.0 and -0.0 into both.
            raise RuntimeError(f"PyIceberg may double rows of the float partition `{field.name}`")
    check_deletes(table)


def check_deletes(table: IcebergTable) -> None:
    """Refuses delete files that hold the values of rows. PyIceberg overlooks those that its filter
    does not match, and so writes their rows back into the table.
    """
    data_files = cache(lambda: entries(table, ManifestContent.DATA))
    for entry in entries(table, ManifestContent.DELETES):
        file = entry.data_file
        counts = file.value_counts, file.null_value_counts, file.lower_bounds, file.upper_bounds
        fields = {field for it in counts for field in it or {}}
        has_values = any(field <= table.metadata.last_column_id for field in fields)
        holds_rows = has_values or file.content == DataFileContent.EQUALITY_DELETES
        if holds_rows and still_applies(table, entry, data_files()):
            raise RuntimeError(
                f"PyIceberg may bring back the rows that {file.file_path} deletes: "
                "first rewrite all the table's data files, with Spark or Trino"
            )


def entries(table: IcebergTable, content: ManifestContent) -> list[ManifestEntry]:
    head = table.current_snapshot()
    manifests = [it for it in head.manifests(table.io) if it.content == content] if head else []
    return [entry for it in manifests for entry in it.fetch_manifest_entry(table.io)]


def still_applies(table: IcebergTable, deletes: ManifestEntry, data: list[ManifestEntry]) -> bool:
    """A compaction can leave a delete file listed, although all the files that it hit are gone."""
    file = deletes.data_file
    if file.content == DataFileContent.POSITION_DELETES:
        targets = _read_deletes(table.io, file)
        return any(it.data_file.file_path in targets for it in data)
    return any((it.sequence_number or 0) < (deletes.sequence_number or 0) for it in data)


def without_equality_deletes(*arguments: Any) -> list[ManifestEntry]:
    """PyIceberg refuses to read past any, even those that `check_deletes` has found to be spent."""
    found = _open_manifest(*arguments)
    return [it for it in found if it.data_file.content != DataFileContent.EQUALITY_DELETES]


def format_with_far_times(kind: FileFormat, **options: Any) -> Any:
    """PyIceberg reads Spark's INT96 times as nanoseconds, which wrap outside 1677 to 2262."""
    if kind == FileFormat.PARQUET:
        options["coerce_int96_timestamp_unit"] = "us"
    return _get_file_format(kind, **options)


class FaithfulProjection(ArrowProjectionVisitor):
    """PyIceberg 0.12 makes a NULL list or map of structs empty, and where lists and maps nest, it
    matches their structs' fields by name. This keeps each list and map, and swaps only its content.
    """

    def list(self, list_type: ListType, list_array: Any, value_array: Any) -> Any:
        if list_array is None or value_array is None:
            return None
        field, values = self._part(list_type.element_field, value_array)
        if isinstance(list_array, pa.FixedSizeListArray):
            fixed = pa.list_(field, list_array.type.list_size)
            return self._holding(list_array, fixed, values).cast(pa.list_(field))
        kind = pa.large_list if isinstance(list_array, pa.LargeListArray) else pa.list_
        return self._holding(list_array, kind(field), values)

    def map(self, map_type: MapType, map_array: Any, key_result: Any, value_result: Any) -> Any:
        if map_array is None or key_result is None or value_result is None:
            return None
        key, keys = self._part(map_type.key_field, key_result)
        value, values = self._part(map_type.value_field, value_result)
        entries = pa.StructArray.from_arrays([keys, values], fields=[key, value])
        return self._holding(map_array, pa.map_(key, value), entries)

    def _part(self, field: NestedField, values: pa.Array) -> tuple[pa.Field, pa.Array]:
        values = self._cast_if_needed(field, values)
        return self._construct_field(field, values.type), values

    def _holding(self, array: pa.Array, kind: pa.DataType, content: pa.Array) -> pa.Array:
        own = array.buffers()[: kind.num_buffers]
        return pa.Array.from_buffers(kind, len(array), own, offset=array.offset, children=[content])


def alter(table: IcebergTable, *flags: str) -> None:
    name = ".".join(table.name())
    subprocess.run(["lakepin", "index", "alter", name, *flags, "--wait"], check=True)


def vector_columns(table: IcebergTable) -> dict[str, str]:
    """The indexed ones, each with its metric."""
    command = ["lakepin", "index", "status", ".".join(table.name()), "--json"]
    status = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    return {vector["column"]: vector["metric"] for vector in status["index"]["vector"]}


def address(hit: dict[str, Any]) -> Address:
    return hit["_file"], hit["_position"]


def any_of(frames: Iterable[int], key: str = "frame_id") -> str:
    return f"{key} IN ({', '.join(map(str, frames))})"


def is_searchable(vector: list[float | None] | None, index: dict[str, Any]) -> bool:
    """Whether the vector has a distance to others, in the `index` of its column."""
    if not vector or len(vector) != index["dimensions"]:
        return False
    is_finite = all(value is not None and math.isfinite(value) for value in vector)
    return is_finite and (index["metric"] != "cosine" or any(vector))
