"""Backups, restores and clones of a lake's SQLite catalog."""

import sqlite3
from contextlib import closing

from changes.checks import index_folder, index_objects
from harness import FRAME_INDEX, eventually, frames

NAME = "robots.frames"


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
