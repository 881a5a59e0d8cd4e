"""`since` after a restore of the catalog, and after a wrong clock."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
from harness import Lake, Service
from harness.small import indexed, stop_indexer
from pyiceberg.types import BooleanType, ListType, StringType

from .test_lookalikes import restore


def since(table):
    return {"snapshot": {"exact": str(table.current_snapshot().snapshot_id)}, "key": ["id"]}


def test_a_column_that_a_restore_has_undone_was_null(tmp_path):
    """W920."""
    with Lake(tmp_path, commits=False) as lake:
        service = Service(lake, nodes=1)
        table = indexed(service, "db.frames", pa.table({"id": range(100)}))
        earlier, backup = since(table), table.metadata_location
        table.update_schema().add_column("ok", BooleanType(), default_value=True).commit()
        lake.lakepin("index", "alter", "db.frames", "--add-filter=ok", "--wait")
        table.append(pa.table({"id": [100], "ok": [True]}))
        service.catch_up(table)
        stop_indexer(service)
        restore(lake, table, backup)
        table.update_schema().add_column("ok", BooleanType()).commit()
        table.overwrite(pa.table({"id": range(10), "ok": [True] * 10}), "id < 10")
        service.start_indexer(0)
        service.catch_up(table)
        new = (
            service.search(table, filter=it, since=earlier, count=True)
            for it in ["ok", "ok IS NULL"]
        )
        assert [answer["count"] for answer in new] == [10, 0]


def test_a_time_that_lies_ahead_is_not_carried_on(tmp_path):
    """W921."""
    with Lake(tmp_path, commits=False) as lake:
        service, start = Service(lake, nodes=1), datetime.now(UTC)
        table = lake.create_table("db.frames", pa.table({"id": [0], "seen": [start]}))
        service.index(table, "--filter=id,seen")
        for ahead in [timedelta(hours=1), timedelta(seconds=50)]:
            earlier = since(table) | {"now": (datetime.now(UTC) + ahead).isoformat()}
            answer = service.search(table, since=earlier, filter="seen < now()")
            assert datetime.fromisoformat(answer["now"]) <= datetime.now(UTC)


def test_the_elements_of_a_new_list_were_null(tmp_path):
    """B928."""
    with Lake(tmp_path, commits=False) as lake:
        service = Service(lake, nodes=1)
        table = indexed(service, "db.frames", pa.table({"id": [0]}))
        earlier = since(table)
        table.append(pa.table({"id": [1]}))
        service.catch_up(table)
        table.update_schema().add_column("tags", ListType(9, StringType(), False)).commit()
        lake.lakepin("index", "alter", "db.frames", "--add-filter=tags", "--wait")
        table.overwrite(pa.table({"id": [0], "tags": [["a"]]}), "id = 0")
        service.catch_up(table)
        for sql, id in [("tags[1] = 'a'", 0), ("tags[1] IS NULL", 1)]:
            hits = service.search(table, filter=sql, since=earlier, select=["id"])["hits"]
            assert [hit["row"]["id"] for hit in hits] == [id]
