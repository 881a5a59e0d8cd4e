"""A lake's SQL catalog is backed up, restored, cloned, or closed to commits."""

import json
import sqlite3
import uuid
from contextlib import closing

from changes import writer
from changes.checks import index_folder, index_objects, path_of
from harness import FRAME_INDEX, eventually, frames
from harness.lake import patient
from harness.rest import RestCatalog
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import BadRequestError, ForbiddenError
from pyiceberg.serializers import ToOutputFile
from pyiceberg.table.update import (
    RemovePropertiesUpdate,
    RemoveSnapshotRefUpdate,
    update_table_metadata,
)
from sqlalchemy import text

NAME = "robots.frames"


class Limited(RestCatalog):
    """Answers with `refusal` to every commit whose body holds `word`."""

    refusal, word = None, b""

    def answer(self, method, target, headers, body):
        if self.refusal and method == "POST" and self.word in body:
            raise self.refusal("not here")
        return super().answer(method, target, headers, body)


class ReadOnly(Limited):
    refusal = ForbiddenError


class Tagless(Limited):
    refusal, word = BadRequestError, b"set-snapshot-ref"


def point_at(table, metadata_file):
    """Restores one table, whatever has been committed to it."""
    swap = "UPDATE iceberg_tables SET metadata_location = :file WHERE table_name = :name"
    with table.catalog.engine.begin() as sql:
        sql.execute(text(swap), {"file": metadata_file, "name": table.name()[-1]})
    table.refresh()


def rename_together(lake, **new_names):
    """Renames that no one sees apart."""
    rename = "UPDATE iceberg_tables SET table_name = :new WHERE table_name = :old"
    with lake.catalog.engine.begin() as sql:
        for old, new in new_names.items():
            sql.execute(text(rename), {"old": old, "new": new})


def replace(table, files=None):
    """Trino's CREATE OR REPLACE. Of the table as it was last loaded, it keeps the history and the
    tags but no property, and it overwrites every later commit. Returns the new head."""
    base, properties = table.metadata_location, list(table.properties)
    reset = RemovePropertiesUpdate(removals=properties), RemoveSnapshotRefUpdate(ref_name="main")
    table.metadata = update_table_metadata(table.metadata, reset)
    updates = writer.new_head(table, files or [writer.data_file(table, frames(5000, 100))], ())
    table.metadata = update_table_metadata(table.metadata, updates, metadata_location=base)
    number = int(base.rpartition("/")[2].partition("-")[0]) + 1
    file = f"{table.location()}/metadata/{number:05}-{uuid.uuid4()}.metadata.json"
    ToOutputFile.table_metadata(table.metadata, table.io.new_output(file))
    head = table.metadata.current_snapshot_id
    point_at(table, file)
    return head


def relocate(lake, table, folder):
    """Gives the table a new location, which PyIceberg cannot do."""
    old = table.refresh().metadata_location
    metadata = json.loads(path_of(lake, old).read_text()) | {"location": folder}
    logged = {"metadata-file": old, "timestamp-ms": metadata["last-updated-ms"]}
    metadata["metadata-log"].append(logged)
    with table.io.new_output(new := f"{folder}/metadata/00099-moved.metadata.json").create() as out:
        out.write(json.dumps(metadata).encode())
    point_at(table, new)


def copy_catalog(lake, source, target):
    """Copies one database of the lake's folder over another, and returns that one's URI."""
    paths = [lake.folder / f"{name}.db" for name in (source, target)]
    with closing(sqlite3.connect(paths[0])) as read, closing(sqlite3.connect(paths[1])) as written:
        read.backup(written)
    return f"sqlite:///{paths[1]}"


def second_address(lake):
    """Another URI of the lake's own catalog."""
    (link := lake.folder / "link").symlink_to(lake.folder)
    return f"sqlite:///{link}/catalog.db"


def catalog_at(lake, uri):
    catalog = load_catalog("default", **(lake.catalog.properties | {"uri": uri}))
    catalog.commit_table = patient(catalog.commit_table)
    return catalog


def await_a_look(lake):
    """Waits until the indexer has had the time to act on what the catalog shows now."""
    lake.store("reset")
    reads = {"client": "^indexer$", "key": "state.json$"}
    eventually(lambda: lake.store_stats(**reads)["requests"] >= 6, timeout=30)


def outlast_the_log(table):
    """Commits until the metadata log has forgotten everything before."""
    for number in range(3):
        change = {"write.metadata.previous-versions-max": "1", "number": str(number)}
        table.refresh().transaction().set_properties(change).commit_transaction()


def await_record(lake, table):
    """Waits until the table's metadata records the index's current version."""
    state = index_folder(lake, table) / "state.json"

    def is_recorded():
        root = state.read_text().partition('"root":{"id":"')[2][:32]
        return root and any(root in value for value in table.refresh().properties.values())

    eventually(is_recorded)


def indexed(service, name=NAME, **options):
    """A table of 300 rows whose metadata records its index, and that index's objects."""
    lake = service.lake
    table = lake.create_table(name, frames(0, 300), **options)
    service.index(table, *FRAME_INDEX)
    await_record(lake, table)
    return table, set(index_objects(index_folder(lake, table)))


def stop(process):
    process.terminate()
    process.wait()


def are_all_there(objects):
    return bool(objects) and all(path.exists() for path in objects)
