"""What engines do to a table and PyIceberg cannot: delete files, compaction and real expiry."""

import uuid
from collections import defaultdict

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyarrow.fs import FileSelector
from pyiceberg.conversions import to_bytes
from pyiceberg.io.pyarrow import _dataframe_to_data_files, schema_to_pyarrow
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestEntryStatus,
    ManifestWriterV2,
    write_manifest_list,
)
from pyiceberg.schema import Schema
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, AssertRefSnapshotId, SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from pyiceberg.types import IntegerType, LongType, NestedField, StringType

from .scan import entries, live_rows

POSITION_DELETES = Schema(
    NestedField(2147483546, "file_path", StringType(), required=True),
    NestedField(2147483545, "pos", LongType(), required=True),
)


class DeleteManifestWriter(ManifestWriterV2):
    def content(self):
        return ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}


def data_file(table, rows, location=None, **options):
    """A file of an unpartitioned table. `options` go to the Parquet writer."""
    return _write(table, table.schema(), rows, DataFileContent.DATA, location, None, options)


def position_deletes(table, file, positions, at=None):
    rows = pa.table({"file_path": [file] * len(positions), "pos": sorted(positions)})
    return _write(table, POSITION_DELETES, rows, DataFileContent.POSITION_DELETES, at, None, {})


def equality_deletes(table, **columns):
    schema = table.schema().select(*columns)
    ids, rows = [field.field_id for field in schema.fields], pa.table(columns)
    return _write(table, schema, rows, DataFileContent.EQUALITY_DELETES, None, ids, {})


def _write(table, schema, rows, content, location, equality_ids, options):
    location = location or f"{table.location()}/data/{uuid.uuid4()}.parquet"
    arrow_schema = schema_to_pyarrow(schema)
    # PyIceberg's own files would cut the key at a `#`.
    scheme, _, path = location.partition("://")
    with table.io.fs_by_scheme(scheme, None).open_output_stream(path) as stream:
        pq.write_table(rows.select(arrow_schema.names).cast(arrow_schema), stream, **options)
        size = stream.tell()
    file = DataFile.from_args(
        content=content,
        file_path=location,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=len(rows),
        file_size_in_bytes=size,
        equality_ids=equality_ids,
        **_statistics(schema, rows),
    )
    file.spec_id = table.spec().spec_id
    return file


def _statistics(schema: Schema, rows: pa.Table) -> dict[str, dict[int, object]]:
    """What Java's writers record of the columns that can be keys."""
    lower, upper, nulls = {}, {}, {}
    for field in schema.fields:
        if field.field_type in (IntegerType(), LongType(), StringType()):
            column = rows[field.name]
            nulls[field.field_id] = column.null_count
            if column.null_count < len(column):
                lower[field.field_id] = to_bytes(field.field_type, pc.min(column).as_py())
                upper[field.field_id] = to_bytes(field.field_type, pc.max(column).as_py())
    return {"lower_bounds": lower, "upper_bounds": upper, "null_value_counts": nulls}


def commit(table, add=(), remove=(), operation=Operation.OVERWRITE, is_fast=False):
    """One snapshot that adds files and removes the files at some locations. Returns its id.

    One that `is_fast` only adds, and keeps its parent's manifests.
    """
    requirement = AssertRefSnapshotId(
        ref="main", snapshot_id=table.refresh().metadata.current_snapshot_id
    )
    updates = new_head(table, add, remove, operation, is_fast)
    table.catalog.commit_table(table, (requirement,), updates)
    table.refresh()
    return updates[0].snapshot.snapshot_id


def new_head(table, add, remove, operation=Operation.OVERWRITE, is_fast=False):
    """The updates of such a commit."""
    parent = table.metadata.current_snapshot_id
    snapshot_id, number = table.metadata.new_snapshot_id(), table.metadata.next_sequence_number()
    manifest_list = f"{table.location()}/metadata/snap-{snapshot_id}.avro"
    kept = [entry for entry in entries(table) if entry.data_file.file_path not in remove]
    manifests = _write_manifests(table, snapshot_id, [] if is_fast else kept, add)
    if is_fast and parent:
        manifests += table.current_snapshot().manifests(table.io)
    output = table.io.new_output(manifest_list)
    with write_manifest_list(2, output, snapshot_id, parent, number, "deflate") as writer:
        writer.add_manifests(manifests)
    snapshot = Snapshot(
        snapshot_id=snapshot_id,
        parent_snapshot_id=parent,
        sequence_number=number,
        manifest_list=manifest_list,
        summary=Summary(operation),
        schema_id=table.schema().schema_id,
    )
    return (
        AddSnapshotUpdate(snapshot=snapshot),
        SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot_id),
    )


def _write_manifests(table, snapshot_id, kept, added):
    added = [ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=f) for f in added]
    groups, manifests = defaultdict(list), []
    for entry in [*kept, *added]:
        file = entry.data_file
        groups[file.spec_id, file.content == DataFileContent.DATA].append(entry)
    for (spec_id, is_data), group in groups.items():
        output = table.io.new_output(f"{table.location()}/metadata/{uuid.uuid4()}.avro")
        kind = ManifestWriterV2 if is_data else DeleteManifestWriter
        with kind(table.specs()[spec_id], table.schema(), output, snapshot_id, "deflate") as writer:
            for entry in group:
                (writer.add if entry.snapshot_id is None else writer.existing)(entry)
        manifests.append(writer.to_manifest_file())
    return manifests


def files_of(table, rows):
    """Data files as PyIceberg writes them, one for each partition."""
    files = list(_dataframe_to_data_files(table.metadata, rows, table.io))
    for file in files:
        file.spec_id = table.spec().spec_id
    return files


def append(table, rows):
    """Appends with PyIceberg, and returns the snapshot's id."""
    table.refresh().append(rows)
    return table.current_snapshot().snapshot_id


def locations(table, snapshot_id=None):
    """The data and delete files of a snapshot."""
    return {entry.data_file.file_path for entry in entries(table, snapshot_id)}


def compact(table):
    """Replaces every file by files of the live rows, in reverse order."""
    rows = live_rows(table.refresh()).drop_columns(["_file", "_position"])
    files = files_of(table, rows[::-1]) if len(rows) else []
    return commit(table, files, locations(table), Operation.REPLACE)


def expire(table, *snapshot_ids):
    """Expires snapshots that no ref protects, and deletes the files that only they held.

    By default those are all but the head. Returns the ids that it expired.
    """
    before = {s.snapshot_id: locations(table, s.snapshot_id) for s in table.refresh().snapshots()}
    protected = {ref.snapshot_id for ref in table.refs().values()}
    expired = set(snapshot_ids or before) - protected
    if expired:
        table.maintenance.expire_snapshots().by_ids(list(expired)).commit()
    kept = set().union(*(files for snapshot, files in before.items() if snapshot not in expired))
    for location in set().union(*before.values()) - kept:
        table.io.delete(location)
    table.refresh()
    return expired


def remove_orphans(table):
    """Deletes every file in the table's folder that its metadata does not reach."""
    known = {table.refresh().metadata_location}
    for snapshot in table.snapshots():
        known |= {manifest.manifest_path for manifest in snapshot.manifests(table.io)}
        known |= {snapshot.manifest_list} | locations(table, snapshot.snapshot_id)
    scheme, _, folder = table.location().partition("://")
    for file in table.io.fs_by_scheme(scheme, None).get_file_info(
        FileSelector(folder, recursive=True)
    ):
        # Engines spare young files, since a commit under way may be about to name them.
        is_young = file.path.endswith(".metadata.json")
        if file.is_file and not is_young and f"{scheme}://{file.path}" not in known:
            table.io.delete(f"{scheme}://{file.path}")
