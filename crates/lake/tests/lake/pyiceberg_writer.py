"""Appends to a new v1 table with PyIceberg while the Rust test commits to it."""

import sqlite3
import sys

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import CommitFailedException

uri, warehouse, catalog_schema, appends = sys.argv[1:]
catalog = SqlCatalog("default", uri=uri, warehouse=warehouse)
if catalog_schema == "v0":
    with sqlite3.connect(uri.removeprefix("sqlite:///")) as database:
        database.execute("ALTER TABLE iceberg_tables DROP COLUMN iceberg_type")
    catalog = SqlCatalog("default", uri=uri, warehouse=warehouse)
rows = pa.table({"id": [1, 2], "task": ["pick up/cup#1", None]})
catalog.create_namespace("robots")
table = catalog.create_table("robots.frames", rows.schema, properties={"format-version": "1"})
table.append(rows)
with table.update_spec() as spec:
    spec.add_identity("task")
table.append(rows)
with table.transaction() as transaction:
    transaction.upgrade_table_version(2)
print("ready", flush=True)

done = 2
while done < int(appends):
    try:
        catalog.load_table("robots.frames").append(rows)
        done += 1
    except CommitFailedException:
        pass
print("appended", flush=True)

commits = sys.stdin.readline().strip()
table = catalog.load_table("robots.frames")
assert len(table.scan().to_arrow()) == 2 * done
assert table.properties["commits"] == commits
assert len(table.refs()) == 1 + int(commits)
