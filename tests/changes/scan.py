"""A full scan that applies both kinds of delete file, which PyIceberg's own does not."""

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import ArrowScan
from pyiceberg.manifest import DataFileContent
from pyiceberg.table import FileScanTask


def entries(table, snapshot_id=None):
    """The manifest entries of a snapshot's live files. By default the head's."""
    snapshot = table.snapshot_by_id(snapshot_id) if snapshot_id else table.current_snapshot()
    manifests = snapshot.manifests(table.io) if snapshot else []
    return [entry for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io)]


def live_rows(table, snapshot_id=None):
    """A snapshot's rows in its own schema, or the head's in the current one, with addresses."""
    schema = table.scan(snapshot_id=snapshot_id).projection()
    reader = ArrowScan(table.metadata, table.io, schema, AlwaysTrue())
    live = entries(table, snapshot_id)
    deletes = [
        (entry, pq.read_table(table.io.new_input(entry.data_file.file_path).open()))
        for entry in live
        if entry.data_file.content != DataFileContent.DATA
    ]
    files = [_with_addresses(reader.to_table([]), "")]
    for entry in live:
        if entry.data_file.content == DataFileContent.DATA:
            rows = reader.to_table([FileScanTask(entry.data_file)])
            rows = _with_addresses(rows, entry.data_file.file_path)
            for delete, keys in deletes:
                rows = _without(rows, keys, delete, entry.sequence_number)
            files.append(rows)
    return pa.concat_tables(files, promote_options="permissive")


def _with_addresses(rows, location):
    rows = rows.append_column("_file", pa.repeat(location, len(rows)))
    return rows.append_column("_position", pa.array(range(len(rows)), pa.int64()))


def _without(rows, keys, delete, sequence_number):
    if delete.data_file.content == DataFileContent.POSITION_DELETES:
        keys = keys.select(["file_path", "pos"]).rename_columns(["_file", "_position"])
        applies = sequence_number <= delete.sequence_number
    else:
        applies = sequence_number < delete.sequence_number
    dead = {tuple(key.values()) for key in keys.to_pylist() if applies}
    own = rows.select(keys.column_names).to_pylist()
    return rows.filter(pa.array([tuple(key.values()) not in dead for key in own], pa.bool_()))
