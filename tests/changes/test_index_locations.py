"""An index is found wherever it lies, and wherever its table goes, also without its stamp."""

import json

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    await_a_look,
    await_record,
    copy_catalog,
    indexed,
    point_at,
    relocate,
    replace,
    stop,
)
from changes.checks import check, index_folder, index_status, path_of
from harness import FRAME_INDEX, eventually, frames, known_bug

OWN = "--index-location=s3://lake/indexes"


def status_at(lake, uri):
    return json.loads(lake.lakepin("index", "status", NAME, "--json", f"--catalog={uri}").stdout)


@pytest.mark.parametrize("loss", ["drop", "replace", "restore"])
@pytest.mark.parametrize("has_flag", ["create", "all others"])
def test_it_outlasts_its_stamp_where_not_all_have_the_same_flag(own_service, loss, has_flag):
    flagged = {"LAKEPIN_INDEX_LOCATION": "s3://lake/indexes"}
    service = own_service(nodes=1, **(flagged if has_flag == "all others" else {}))
    lake, table = service.lake, service.lake.create_table(NAME, frames(0, 300))
    backup = table.metadata_location
    service.index(table, *FRAME_INDEX, *[OWN] * (has_flag == "create"))
    await_record(lake, table)
    before = index_folder(lake, table)
    stop(service.indexers[0])
    if has_flag == "all others":
        lake.environment |= flagged
    if loss == "drop":
        lake.lakepin("index", "drop", NAME)
        lake.lakepin("index", "bind", NAME)
    elif loss == "replace":
        replace(table.refresh())
    else:
        point_at(table, backup)
    assert index_folder(lake, table) == before
    service.restart_node(0)
    service.start_indexer(0)
    writer.append(table, frames(300, 100))
    check(service, table)


@pytest.mark.parametrize("folder", ["indexes", "_lakepin"])
@pytest.mark.parametrize("loss", ["drop", "restore"])
def test_a_clone_gets_its_own_index_back_and_not_the_originals(own_lake, folder, loss):
    lake, place = own_lake, f"s3://lake/staging/{folder}"
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    clone = copy_catalog(lake, "catalog", "clone")
    there = f"--catalog={clone}"
    flags = [f"--index-location={place}", "--unwitnessed", there]
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, *flags)
    own = status_at(lake, clone)["location"]
    assert own.startswith(place)
    if loss == "drop":
        lake.lakepin("index", "drop", NAME, there)
        lake.lakepin("index", "bind", NAME, there)
    else:
        copy_catalog(lake, "catalog", "clone")
    assert status_at(lake, clone)["location"] == own and index_status(lake, table)["is_bound_here"]


def test_bind_on_a_copy_leaves_the_original_its_index_after_a_lost_registry(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    copy = lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
    service.index(copy, "--text=notes")
    own = index_folder(lake, copy)
    lake.lakepin("index", "drop", "robots.copy")
    stop(service.indexers[0])
    (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
    registry.unlink()
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "bind", "robots.copy")
    assert index_folder(lake, copy) == own and index_status(lake, table)["bound_to"] == NAME


def test_indexers_find_a_table_that_was_replaced_under_another_parent(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    replace(table.refresh())
    relocate(lake, table, "s3://lake/other/robots/frames")
    service.start_indexer(0)
    check(service, table)


def test_a_table_whose_paths_were_rewritten_under_its_own_name_can_get_an_index(own_service):
    service = own_service(nodes=1)
    lake = service.lake
    table, _ = indexed(service, properties={"write.avro.compression-codec": "null"})
    stop(service.indexers[0])
    old, file = table.location(), table.refresh().metadata_location
    new = old[:-1] + "z"
    lake.catalog.drop_table(NAME)
    path_of(lake, old).rename(path_of(lake, new))
    for path in path_of(lake, new).glob("metadata/*"):
        before = path.read_bytes()
        path.write_bytes(before.replace(f"{old}/".encode(), f"{new}/".encode()))
    metadata = json.loads((path := path_of(lake, file.replace(old, new))).read_text())
    path.write_text(json.dumps(metadata | {"location": new}))
    table = lake.catalog.register_table(NAME, file.replace(old, new))
    service.start_indexer(0)
    service.index(table, *FRAME_INDEX)
    check(service, table)


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_registered_copy_takes_the_index_only_once_it_is_written_to(own_service, comes_back):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    file = table.refresh().metadata_location
    copy = lake.catalog.register_table("robots.copy", file)
    lake.catalog.drop_table(NAME)
    service.start_indexer(0)
    await_a_look(lake)
    check(service, copy)
    lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX)
    assert index_status(lake, copy)["created_as"] == NAME
    table = lake.catalog.register_table(NAME, file) if comes_back else copy
    writer.append(table, frames(300, 100))
    check(service, table)
    eventually(lambda: index_status(lake, table)["bound_to"] == ".".join(table.name()))


@pytest.mark.parametrize("survivor", [NAME, "robots.copy"])
@pytest.mark.parametrize("has_committed", [False, True])
def test_without_commits_only_the_original_keeps_its_index_through_a_rename(
    own_lake, survivor, has_committed
):
    lake, tidy = own_lake, {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, frames(0, 10), properties=tidy)
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    own = index_folder(lake, table)
    lake.catalog.register_table("robots.copy", table.metadata_location)
    lake.lakepin("index", "create", "robots.copy", "--text=notes")
    lake.lakepin("index", "drop", "robots.copy")
    renamed = lake.catalog.rename_table(survivor, "robots.renamed")
    copy = "robots.copy" if survivor == NAME else "robots.renamed"
    assert "has no index" in lake.lakepin("index", "status", copy, check=False).stderr
    lake.catalog.drop_table("robots.copy" if survivor == NAME else NAME)
    if has_committed:
        renamed.transaction().set_properties(owner="robots").commit_transaction()
    if survivor == NAME:
        with known_bug("H114", "has no index"):
            assert index_folder(lake, renamed) == own
    else:
        assert "has no index" in lake.lakepin("index", "status", copy, check=False).stderr


def test_without_commits_it_follows_a_rename_although_it_had_an_index_under_another_name(own_lake):
    """H140."""
    lake, tidy = own_lake, {"write.metadata.delete-after-commit.enabled": "true"}
    lake.create_table(NAME, frames(0, 10), properties=tidy)
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    lake.lakepin("index", "drop", NAME)
    table = lake.catalog.rename_table(NAME, "robots.second")
    lake.lakepin("index", "create", "robots.second", "--text=notes")
    own = index_folder(lake, table)
    assert index_folder(lake, lake.catalog.rename_table("robots.second", "robots.third")) == own


def test_without_commits_a_rename_gains_a_table_no_former_copys_index(own_lake):
    lake, tidy = own_lake, {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, frames(0, 10), properties=tidy)
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    lake.catalog.register_table("robots.copy", table.metadata_location)
    lake.lakepin("index", "create", "robots.copy", "--text=notes")
    lake.catalog.drop_table("robots.copy")
    lake.lakepin("index", "drop", NAME)
    lake.catalog.rename_table(NAME, "robots.renamed")
    assert "has no index" in lake.lakepin("index", "status", "robots.renamed", check=False).stderr
