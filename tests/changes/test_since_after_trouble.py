"""`since` after a restore of the catalog, and after a wrong clock."""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
from harness import Lake, Service
from harness.small import indexed, stop_indexer
from pyiceberg.types import BooleanType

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


def test_only_a_time_that_is_a_little_ahead_is_carried_on(tmp_path):
    """W921."""
    with Lake(tmp_path, commits=False) as lake:
        service, start = Service(lake, nodes=1), datetime.now(UTC)
        table = lake.create_table("db.frames", pa.table({"id": [0], "seen": [start]}))
        service.index(table, "--filter=id,seen")
        earlier = since(table)
        table.append(pa.table({"id": [1], "seen": [start]}))
        service.catch_up(table)

        def after(time):
            request = {"filter": "seen > now() - INTERVAL 10 MINUTE", "select": ["id"]}
            return service.search(table, since=earlier | {"now": time.isoformat()}, **request)

        assert {"id": 1} in [hit["row"] for hit in after(start + timedelta(hours=1))["hits"]]
        soon = datetime.now(UTC) + timedelta(seconds=50)
        assert datetime.fromisoformat(after(soon)["now"]) >= soon
