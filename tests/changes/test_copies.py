"""A table that has another's UUID and properties, since it was registered or replicated from it."""

import json
import shutil
import signal
import time
from contextlib import suppress

import pytest
from changes import writer
from changes.catalogs import await_record, catalog_at, copy_catalog, point_at, stop
from changes.checks import (
    EVERY_ROW,
    check,
    check_needs_binding,
    has_no_index,
    index_folder,
    index_objects,
    index_status,
    outcome,
    path_of,
)
from harness import FRAME_INDEX, Refused, Service, frames
from harness.archives import TABLE, restore


def indexed(lake, service, name):
    """A table whose metadata records its index, and the metadata file of its first 300 rows."""
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    await_record(lake, table)
    return table, table.metadata_location


def replicate(lake, table, folder):
    """The metadata file of a replica, as Iceberg's rewrite_table_path makes one."""
    metadata = json.loads(path_of(lake, table.refresh().metadata_location).read_text())
    file = f"{folder}/metadata/00009-replica.metadata.json"
    with table.io.new_output(file).create() as out:
        out.write(json.dumps(metadata | {"location": folder, "metadata-log": []}).encode())
    return file


@pytest.mark.parametrize("kind", ["yesterday's", "the latest", "replica"])
def test_a_copy_is_unindexed_until_it_gets_an_index_of_its_own(lake, service, name, kind):
    table, yesterday = indexed(lake, service, name)
    head = writer.append(table, frames(300, 150))
    service.catch_up(table)
    await_record(lake, table)
    replica = replicate(lake, table, f"s3://lake/staging/{name}")
    source = {"yesterday's": yesterday, "the latest": table.metadata_location, "replica": replica}
    copy = lake.catalog.register_table(f"{name}_copy", source[kind])
    assert outcome(service, copy) == "not_found" and has_no_index(lake, f"{name}_copy")
    assert f"copy of {name}" in " ".join(lake.lakepin("doctor", f"{name}_copy").stdout.split())
    assert f"{name}_copy" not in lake.lakepin("index", "status").stdout
    assert str(head) in lake.lakepin("keep", name, "paper").stdout

    objects = index_objects(index_folder(lake, table))
    service.index(copy, *FRAME_INDEX)
    assert index_folder(lake, copy) != index_folder(lake, table)
    writer.append(copy, frames(1000, 20))
    check(service, copy)
    lake.lakepin("index", "drop", f"{name}_copy", "--purge")
    check(service, table)
    assert all(path.exists() for path in objects)


def test_off_on_a_copy_removes_only_what_it_inherited(lake, service, name):
    table, yesterday = indexed(lake, service, name)
    objects = index_objects(index_folder(lake, table))
    copy = lake.catalog.register_table(f"{name}_copy", yesterday)
    refused = lake.lakepin("index", "drop", f"{name}_copy", "--purge", check=False)
    assert "index commits" in refused.stderr and copy.refresh().metadata_location == yesterday
    lake.lakepin("index", "commits", f"{name}_copy", "off", "--remove-guard")
    assert (copy.refresh().properties, list(copy.refs())) == ({}, ["main"])
    assert all(path.exists() for path in objects)
    check(service, table)


def test_a_copy_needs_no_right_to_write_beside_its_original(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service.lake, service, "robots.frames")
    for name in ["trial", "spare"]:
        replica = replicate(lake, table, f"s3://lake/staging/{name}")
        lake.catalog.register_table(f"robots.{name}", replica)
    marker = f"robots[^/]*/_lakepin/{table.metadata.table_uuid}"
    lake.store("faults", [{"fault": "forbidden", "key": marker, "methods": ["PUT"]}])
    lake.lakepin("index", "create", "robots.trial", *FRAME_INDEX)
    lake.lakepin("index", "commits", "robots.spare", "off")
    assert lake.catalog.load_table("robots.spare").properties == {}
    assert not has_no_index(lake, "robots.trial") and not has_no_index(lake, "robots.frames")


@pytest.mark.parametrize("kind", ["registered", "replica"])
def test_a_copy_in_another_catalog_cannot_change_the_index(lake, service, name, kind, tmp_path):
    table, latest = indexed(lake, service, name)
    objects = index_objects(index_folder(lake, table))
    uri = f"sqlite:///{tmp_path}/other.db"
    other = catalog_at(lake, uri)
    other.create_namespace("robots")
    if kind == "replica":
        copy, file = name, replicate(lake, table, f"s3://lake/staging/{name}")
    else:
        copy, file = "robots.copy", latest
    other.register_table(copy, file)
    if kind == "replica":
        assert has_no_index(lake, copy, f"--catalog={uri}")
        assert lake.lakepin(
            "index", "drop", copy, "--purge", f"--catalog={uri}", check=False
        ).returncode
        lake.lakepin("index", "commits", copy, "off", f"--catalog={uri}")
    else:
        check_needs_binding(lake, copy, f"--catalog={uri}")
    assert all(path.exists() for path in objects)
    assert index_status(lake, table)["bound_to"] == name


@pytest.mark.parametrize("is_bound", [False, True])
def test_a_replica_is_not_answered_from_its_originals_files(own_service, is_bound):
    service = own_service(nodes=1)
    lake, (table, latest) = service.lake, indexed(service.lake, service, TABLE)
    # Its snapshot has the same id, but its manifests and its rows lie in its own folder.
    copied = lake.create_table("staging.frames", frames(0, 300))
    metadata = json.loads(path_of(lake, latest).read_text())
    metadata["snapshots"][0]["manifest-list"] = copied.current_snapshot().manifest_list
    metadata |= {"location": copied.location(), "metadata-log": []}
    file = f"{copied.location()}/metadata/00009-replica.metadata.json"
    path_of(lake, file).write_text(json.dumps(metadata))
    lake.catalog.drop_table("staging.frames")
    other = catalog_at(lake, uri := copy_catalog(lake, "catalog", "other"))
    point_at(other.load_table(TABLE), file)
    if is_bound:
        lake.lakepin("index", "bind", TABLE, f"--catalog={uri}", check=False)
    with suppress(Refused):
        hits = Service(lake, 1, 0, LAKEPIN_CATALOG=uri).search(TABLE, **EVERY_ROW)["hits"]
        assert {hit["file"] for hit in hits} == writer.locations(copied)
    check(service, table)


def test_a_rename_keeps_the_index_from_a_copy_and_from_whatever_takes_the_name(own_service):
    service = own_service()
    lake = service.lake
    table, yesterday = indexed(lake, service, "robots.frames")
    writer.append(table, frames(300, 150))
    service.catch_up(table)
    await_record(lake, table)
    folder = index_folder(lake, table)
    objects = index_objects(folder)
    copy = lake.catalog.register_table("robots.copy", yesterday)
    service.indexers[0].send_signal(signal.SIGSTOP)
    renamed = lake.catalog.rename_table("robots.frames", "robots.renamed")
    # Until the rename is recorded, the copy may search its own snapshot.
    check(service, copy)
    assert lake.lakepin("index", "alter", "robots.copy", "--remove=notes", check=False).returncode
    check(service, renamed)
    service.indexers[0].send_signal(signal.SIGCONT)
    writer.append(renamed, frames(450, 50))
    check(service, renamed)
    assert has_no_index(lake, copy)

    lake.catalog.register_table("robots.frames", yesterday)
    assert has_no_index(lake, "robots.frames")
    assert lake.lakepin("index", "drop", "robots.frames", "--purge", check=False).returncode
    lake.lakepin("index", "commits", "robots.frames", "off")
    time.sleep(3)
    assert index_folder(lake, renamed) == folder and all(path.exists() for path in objects)


def test_a_table_that_gets_a_new_location_keeps_its_index(lake, service, name):
    table, _ = indexed(lake, service, name)
    folder = index_folder(lake, table)
    # PyIceberg cannot set a location, so another catalog's commit is played here.
    old = table.refresh().metadata_location
    metadata = json.loads(path_of(lake, old).read_text()) | {"location": f"s3://lake/moved/{name}"}
    new = f"s3://lake/moved/{name}/metadata/00009-moved.metadata.json"
    with table.io.new_output(new).create() as out:
        out.write(json.dumps(metadata).encode())
    point_at(table, new)
    writer.append(table, frames(300, 100))
    check(service, table)
    assert index_folder(lake, table) == folder


def test_a_catalog_that_is_restored_at_another_address_keeps_its_indexes(own_service, tmp_path):
    service = own_service()
    lake = service.lake
    table, _ = indexed(lake, service, "robots.frames")
    shutil.copy(lake.folder / "catalog.db", tmp_path / "backup.db")
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    flag = f"--catalog=sqlite:///{tmp_path}/backup.db"
    status = json.loads(lake.lakepin("index", "status", "robots.frames", "--json", flag).stdout)
    assert path_of(lake, status["location"]) == index_folder(lake, table)

    # It might as well be a clone of a catalog that is still in use.
    objects = index_objects(index_folder(lake, table))
    check_needs_binding(lake, table, flag)
    assert all(path.exists() for path in objects)
    check(service, table)


@pytest.mark.parametrize("is_indexing", [True, False], ids=["beside", "instead of"])
def test_the_indexers_of_a_cloned_catalog_do_no_harm(own_service, tmp_path, is_indexing):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    lake = service.lake
    table, _ = indexed(lake, service, "robots.frames")
    folder, uri = index_folder(lake, table), f"sqlite:///{tmp_path}/clone.db"
    if not is_indexing:
        stop(service.indexers[0])
    shutil.copy(lake.folder / "catalog.db", tmp_path / "clone.db")
    clone = catalog_at(lake, uri).load_table("robots.frames")
    clone.delete("frame_id < 100")
    other = own_service(nodes=1, LAKEPIN_CATALOG=uri, LAKEPIN_HOLD_SECONDS="1")
    if not is_indexing:
        # So far it is just like a restored catalog.
        check(other, clone)
        check_needs_binding(lake, clone, f"--catalog={uri}")
        check(other, clone)
        check(service, table)
        service.start_indexer(0)
    create = ["index", "create", "robots.frames", *FRAME_INDEX, f"--catalog={uri}"]
    lake.lakepin(*create, check=False)
    writer.append(table, frames(300, 100))
    check(service, table)
    assert index_folder(lake, table) == folder
    assert "video_uri" not in json.dumps(index_status(lake, table))
    check_needs_binding(lake, clone, f"--catalog={uri}")
    lake.lakepin(*create, "--index-location=s3://lake/clone", "--wait")
    for each in (clone, table):
        writer.append(each, frames(400, 100))
    check(other, clone)
    check(service, table)
    assert index_folder(lake, table) == folder


@pytest.mark.parametrize("archive", ["format-1", "format-2"])
def test_an_index_of_an_earlier_release_is_not_shared_with_a_copy(own_lake, archive, request):
    table = restore(own_lake, request.path.parents[1] / "formats" / f"{archive}.tar.gz")
    own_lake.catalog.register_table("robots.copy", table.metadata_location)
    assert has_no_index(own_lake, "robots.copy") and not has_no_index(own_lake, TABLE)
    own_lake.catalog.drop_table("robots.copy")
    own_lake.catalog.rename_table(TABLE, "robots.renamed")
    assert not has_no_index(own_lake, "robots.renamed")
