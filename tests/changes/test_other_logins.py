"""One catalog has two addresses, as with two logins to PostgreSQL, and only one is bound."""

import pytest
from changes import writer
from changes.catalogs import NAME, indexed, second_address, stop
from changes.checks import check, check_exact, index_status, outcome
from changes.test_followed_columns import change, expire_schemas
from harness import eventually, frames
from pyiceberg.types import StringType


@pytest.mark.parametrize("is_attended", [True, False])
def test_a_create_there_replaces_no_index(own_service, is_attended):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    kept, before = table.metadata.current_snapshot_id, index_status(lake, table)["id"]
    lake.lakepin("keep", NAME, "paper")
    if not is_attended:
        stop(service.indexers[0])
    flags = ["--text=notes", "--index-location=s3://lake/own", f"--catalog={second_address(lake)}"]
    done = lake.lakepin("index", "create", NAME, *flags, check=False)
    if is_attended:
        assert "is no clone" in done.stderr
    else:
        service.start_indexer(0)
    assert index_status(lake, table)["id"] == before
    writer.append(table, frames(300, 100))
    service.restart_node(0)
    check(service, table)
    check_exact(service, table, kept, ref="paper")


def test_an_alter_removes_no_column_that_the_indexers_there_have_followed(own_lake, own_service):
    lake, other = own_lake, second_address(own_lake)
    service = own_service(nodes=1, LAKEPIN_CATALOG=other)
    table = lake.create_table(NAME, frames(0, 10))
    service.index(table, "--text=notes")
    change(service, table, lambda schema: schema.rename_column("notes", "words"))
    change(service, table, lambda schema: schema.delete_column("words"))
    change(service, table, lambda schema: schema.add_column("words", StringType()))
    writer.append(table, frames(10, 10).rename_columns({"notes": "words"}))
    service.catch_up(table)
    first = table.snapshots()[0].snapshot_id
    eventually(lambda: all(it.snapshot_id != first for it in table.refresh().refs().values()))
    writer.expire(table)
    expire_schemas(lake, table)
    alter = ["index", "alter", NAME, "--add-filter=frame_id", "--wait"]
    assert "--add" in lake.lakepin(*alter, check=False).stderr
    lake.lakepin("index", "bind", NAME, "--add", f"--catalog={other}")
    lake.lakepin(*alter)
    eventually(
        lambda: outcome(service, table, text={"query": "cup"}, filter="frame_id > 1") == "ok"
    )
