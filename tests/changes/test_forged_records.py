"""A table's writer can give it another table's UUID and any properties, which reach no index."""

import json

import pytest
from changes.catalogs import NAME, are_all_there, await_a_look, indexed, stop
from changes.checks import check, has_no_index, index_status, path_of
from harness import frames

FORGED, HOME = "robots.forged", "s3://lake/tables/robots/forged"
CLAIMS = {
    "dropped long ago": lambda record: record.update(life={"dropped": {"at_ms": 0}}),
    "renamed": lambda record: record["binding"]["name"].update(name="forged"),
}
SUBJECTS = ["binding", "definition", "consent"]


def forge(lake, victim, properties):
    draft = lake.create_table("robots.draft", frames(0, 0), location=HOME)
    lake.catalog.drop_table("robots.draft")
    metadata = json.loads(path_of(lake, draft.metadata_location).read_text())
    metadata |= {"table-uuid": str(victim.metadata.table_uuid), "properties": properties}
    path_of(lake, file := f"{HOME}/metadata/00001-a.metadata.json").write_text(json.dumps(metadata))
    lake.catalog.register_table(FORGED, file)


@pytest.mark.parametrize("claim", CLAIMS)
@pytest.mark.parametrize("place", ["record", "record, without a registry", "own registry"])
def test_another_tables_index_is_neither_purged_nor_taken(own_service, claim, place):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    stop(service.indexers[0])
    uuid, stamp = table.metadata.table_uuid, table.refresh().properties["lakepin.index"]
    version, record = json.loads(table.properties["lakepin.record"])
    record["revision"] += 100
    record["decisions"]["first_revision"] += 100
    record["decisions"] |= {it: [*record["decisions"].get(it, []), 1] for it in SUBJECTS}
    record["notes"]["homes"] = [HOME]
    CLAIMS[claim](record)
    (registry,) = lake.objects.rglob(f"{uuid}.json")
    if place == "own registry":
        own = json.loads(registry.read_text()) | {"indexes": [record]}
        forge(lake, table, {"lakepin.index": stamp.replace("/_lakepin/", "/forged/_lakepin/")})
        path_of(lake, f"{HOME}/_lakepin").mkdir()
        path_of(lake, f"{HOME}/_lakepin/{uuid}.json").write_text(json.dumps(own))
    else:
        forge(
            lake, table, {"lakepin.index": stamp, "lakepin.record": json.dumps([version, record])}
        )
    if place == "record, without a registry":
        registry.unlink()
    assert has_no_index(lake, FORGED)
    service.start_indexer(0)
    await_a_look(lake)
    table.refresh().append(frames(300, 100))
    check(service, table)
    assert index_status(lake, table)["bound_to"] == NAME and are_all_there(objects)
