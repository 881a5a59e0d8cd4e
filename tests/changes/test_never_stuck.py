"""Tables and machines on which indexing could fail again and again."""

import json

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.checks import ids, index_status, outcome, path_of
from harness import eventually
from pyiceberg.schema import Schema
from pyiceberg.table.update import AddSchemaUpdate, SetCurrentSchemaUpdate
from pyiceberg.types import LongType, NestedField


def is_indexed(lake, table):
    return index_status(lake, table)["state"] == "current"


def test_a_delete_that_reaches_no_file_needs_no_key(lake, service, name):
    table = lake.create_table(name, pa.table({"frame_id": [1, 2], "key": ["a", "b"]}))
    (first,) = writer.locations(table)
    writer.commit(table, [writer.equality_deletes(table, key=["a"])])
    writer.commit(
        table, [writer.data_file(table, pa.table({"frame_id": [2], "key": ["b"]}))], [first]
    )
    table.update_schema().delete_column("key").commit()
    writer.append(table, pa.table({"frame_id": [3]}))
    writer.expire(table)
    # PyIceberg's expiry cannot remove the unused schemas, as Spark's does.
    path = path_of(lake, table.metadata_location)
    metadata = json.loads(path.read_text())
    path.write_text(json.dumps(metadata | {"schemas": metadata["schemas"][-1:]}))
    cleaned = path.rename(path.with_name("00099-cleaned.metadata.json"))
    table = lake.catalog.register_table(
        f"{name}_cleaned", f"{table.location()}/metadata/{cleaned.name}"
    )
    lake.catalog.drop_table(name)

    lake.lakepin("index", "create", f"{name}_cleaned", "--filter=frame_id")
    eventually(lambda: is_indexed(lake, table), timeout=30)
    service.catch_up(table)
    assert sorted(ids(service.search(table))) == [2, 3]


def test_a_delete_applies_after_a_struct_was_flattened(lake, service, name):
    table = lake.create_table(name, pa.table({"frame_id": [1], "pose": [{"x": 1}]})[:0])
    service.index(table, "--filter=frame_id")
    # As `CREATE OR REPLACE` does, it gives the new column the id of the field of its name.
    flat = NestedField(table.schema().find_field("pose.x").field_id, "pose.x", LongType())
    schema = Schema(table.schema().find_field("frame_id"), flat, schema_id=1)
    updates = AddSchemaUpdate(schema=schema), SetCurrentSchemaUpdate(schema_id=-1)
    lake.catalog.commit_table(table, (), updates)
    rows = pa.table({"frame_id": [1, 2], "pose.x": [3, 4]})
    writer.commit(table, [writer.data_file(table.refresh(), rows)])
    writer.commit(table, [writer.equality_deletes(table, frame_id=[1])])
    eventually(lambda: is_indexed(lake, table), timeout=30)
    service.catch_up(table)
    assert ids(service.search(table)) == [2]


def test_clean_up_spares_what_a_long_task_has_written(own_lake, own_service, name):
    table = own_lake.create_table(name, pa.table({"frame_id": [1]}))
    # One task reads them in several waves, and stores each file's page map as it goes.
    files = [writer.data_file(table, pa.table({"frame_id": [key]})) for key in range(2, 500)]
    writer.commit(table, files)
    stall = {"fault": "stall", "stall_ms": 2000, "client": "indexer", "key": "parquet$"}
    own_lake.store("faults", [stall])
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    own_lake.lakepin("index", "create", name, "--filter=frame_id")
    eventually(lambda: is_indexed(own_lake, table), timeout=45, every=0.5)
    service.catch_up(table)
    assert service.search(table, count=True)["count"] == 499


@pytest.mark.parametrize("work", ["commit", "alter"])
def test_a_planner_without_a_temporary_folder_leaves_the_work_to_another(
    own_lake, own_service, name, work
):
    def rows(count):
        values = np.random.default_rng(count).random(count * 2048, np.float32)
        offsets = np.arange(count + 1, dtype=np.int32) * 2048
        return pa.table(
            {"id": range(count), "embedding": pa.ListArray.from_arrays(offsets, values)}
        )

    service = own_service(nodes=0, TMPDIR=str(own_lake.folder / "missing"))
    table = own_lake.create_table(name, rows(1))
    service.index(table, "--filter=id" if work == "alter" else "--vector=embedding")
    service.start_indexer(1, TMPDIR=str(own_lake.folder))
    # Over 256 MiB of vectors go through the disk.
    writer.commit(
        table, [writer.data_file(table, rows(33_000), compression="none", use_dictionary=False)]
    )
    eventually(lambda: is_indexed(own_lake, table), timeout=90, every=0.5)
    if work == "alter":
        own_lake.lakepin("index", "alter", name, "--vector=embedding")
        eventually(lambda: index_status(own_lake, table)["index"]["vector"], timeout=90, every=0.5)
    assert "cannot keep vectors" in (service.folder / "indexer-0.log").read_text()


def test_a_branch_is_served_soon_after_the_store_has_failed_its_build(own_lake, own_service, name):
    service, table = own_service(nodes=1), own_lake.create_table(name, pa.table({"id": [1]}))
    service.index(table, "--filter=id")
    head = table.refresh().current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(head, "trial").commit()
    own_lake.store("faults", [{"fault": "unavailable", "client": "indexer", "key": "parquet$"}])
    table.append(pa.table({"id": [2]}), branch="trial")
    log = service.folder / "indexer-0.log"
    eventually(lambda: "cannot index a snapshot" in log.read_text(), timeout=60)
    own_lake.store("faults", [])
    eventually(lambda: outcome(service, table, snapshot={"ref": "trial"}) == "ok", timeout=30)
