"""A lake's SQLite catalog is backed up, restored, cloned, or closed to commits."""

import json
import sqlite3
from contextlib import closing

from changes.checks import index_folder, index_objects, path_of
from harness import FRAME_INDEX, eventually, frames
from harness.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError

NAME = "robots.frames"


class ReadOnly(RestCatalog):
    def answer(self, method, target, headers, body):
        if method == "POST":
            raise ForbiddenError("not here")
        return super().answer(method, target, headers, body)


def relocate(lake, table, folder):
    """Gives the table a new location, which PyIceberg cannot do."""
    old = table.refresh().metadata_location
    metadata = json.loads(path_of(lake, old).read_text()) | {"location": folder}
    logged = {"metadata-file": old, "timestamp-ms": metadata["last-updated-ms"]}
    metadata["metadata-log"].append(logged)
    with table.io.new_output(new := f"{folder}/metadata/00099-moved.metadata.json").create() as out:
        out.write(json.dumps(metadata).encode())
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as catalog, catalog:
        swap = "UPDATE iceberg_tables SET metadata_location = ? WHERE metadata_location = ?"
        assert catalog.execute(swap, (new, old)).rowcount == 1


def copy_catalog(lake, source, target):
    """Copies one database of the lake's folder over another, and returns that one's URI."""
    paths = [lake.folder / f"{name}.db" for name in (source, target)]
    with closing(sqlite3.connect(paths[0])) as read, closing(sqlite3.connect(paths[1])) as written:
        read.backup(written)
    return f"sqlite:///{paths[1]}"


def await_record(lake, table):
    """Waits until the table's metadata records the index's current version."""
    state = index_folder(lake, table) / "state.json"

    def is_recorded():
        root = state.read_text().partition('"root":{"id":"')[2][:32]
        return root and any(root in text for text in table.refresh().properties.values())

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
