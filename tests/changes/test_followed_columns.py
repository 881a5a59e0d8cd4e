"""An indexed column whose schemas no longer tell its story."""

import json
from uuid import uuid4

import pyarrow as pa
from changes import writer
from changes.catalogs import NAME, point_at, stop
from changes.checks import index_folder, index_objects, index_status, outcome, path_of, refusal
from harness import eventually
from pyiceberg.types import StringType

BY_DEFAULT = {"text": {"query": "cup"}, "count": True}


def test_a_column_stays_indexed_when_it_is_renamed_back_and_no_kept_snapshot_changes(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel"], "better": ["cup"]}))
    service.index(table, "--text=notes")

    def write_and_keep(name):
        writer.append(table, pa.table({"better": ["cup"]}))
        service.catch_up(table)
        lake.lakepin("keep", NAME, name)

    def outcomes():
        choices = [{"ref": "before"}, {"ref": "after"}, None]
        return [outcome(service, table, **BY_DEFAULT, snapshot=it) for it in choices]

    change(service, table, lambda schema: schema.delete_column("notes"))
    write_and_keep("before")
    first = table.metadata.current_schema_id
    change(service, table, lambda schema: schema.rename_column("better", "notes"))
    eventually(lambda: outcome(service, table, **BY_DEFAULT) == "ok")
    change(service, table, lambda schema: schema.rename_column("notes", "better"))
    write_and_keep("after")
    assert table.metadata.current_schema_id == first
    assert outcomes() == ["bad_request", "ok", "ok"]

    for path in index_objects(index_folder(lake, table)):
        path.unlink()
    service.restart_node(0)
    eventually(lambda: outcomes() == ["bad_request", "ok", "ok"])
    assert service.search(table, **BY_DEFAULT)["count"] == 3


def test_an_id_that_may_be_another_columns_is_not_searched_until_an_alter(own_service):
    service = own_service(nodes=1)
    lake, table = service.lake, service.lake.create_table(NAME, pa.table({"task": ["cup"]}))
    backup = table.metadata_location
    table.update_schema().add_column("notes", StringType()).commit()
    expire_schemas(lake, table)
    service.index(table, "--text=notes,task")

    stop(service.indexers[0])
    point_at(table, backup)
    table.refresh().update_schema().add_column("site", StringType()).commit()
    writer.append(table, pa.table({"task": ["fold", "pour"], "site": ["cup", "cup"]}))
    expire_schemas(lake, table)
    service.start_indexer(0)
    service.catch_up(table)
    for column in (None, "site"):
        refused = refusal(service, table, text={"query": "cup", "column": column})
        assert refused.code == "bad_request" and "index alter" in refused.message
    assert index_status(lake, table)["missing_columns"] == ["notes"]

    lake.lakepin("index", "alter", NAME, "--text=site,task", "--wait")
    eventually(lambda: outcome(service, table, **BY_DEFAULT) == "ok")
    assert service.search(table, **BY_DEFAULT)["count"] == 2


def change(service, table, edit):
    """Changes the schema while no commit of an indexer can get in the way."""
    stop(service.indexers[0])
    edit(table.refresh().update_schema()).commit()
    service.start_indexer(0)


def expire_schemas(lake, table):
    """Leaves only the current schema, as Java's expiry can."""
    metadata = json.loads(path_of(lake, table.refresh().metadata_location).read_text())
    current = metadata["current-schema-id"]
    metadata["schemas"] = [it for it in metadata["schemas"] if it["schema-id"] == current]
    metadata["snapshots"] = [it | {"schema-id": current} for it in metadata["snapshots"]]
    file = f"{table.metadata_location.rpartition('/')[0]}/{uuid4()}.metadata.json"
    path_of(lake, file).write_text(json.dumps(metadata))
    point_at(table, file)
