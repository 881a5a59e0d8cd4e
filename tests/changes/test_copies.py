"""A table that has another's UUID and properties, since it was registered or replicated from it."""

import json
import shutil
import signal
import sqlite3
import time
from contextlib import closing

import pytest
from changes import writer
from changes.checks import check, index_folder, index_objects, index_status, outcome, path_of
from harness import FRAME_INDEX, eventually, frames
from harness.archives import TABLE, restore
from harness.lake import patient
from pyiceberg.catalog import load_catalog


def indexed(lake, service, name):
    """A table whose metadata records its index, and the metadata file of its first 300 rows."""
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    recorded(table)
    return table, table.metadata_location


def recorded(table):
    head = table.refresh().metadata.current_snapshot_id
    eventually(lambda: f"lakepin.version.{head}" in table.refresh().properties)


def replicate(lake, table, folder):
    """The metadata file of a replica, as Iceberg's rewrite_table_path makes one."""
    metadata = json.loads(path_of(lake, table.refresh().metadata_location).read_text())
    file = f"{folder}/metadata/00009-replica.metadata.json"
    with table.io.new_output(file).create() as out:
        out.write(json.dumps(metadata | {"location": folder, "metadata-log": []}).encode())
    return file


def has_no_index(lake, name):
    done = lake.lakepin("index", "status", name, check=False)
    return done.returncode == 3 and "has no index" in done.stderr


@pytest.mark.parametrize("kind", ["yesterday's", "the latest", "replica"])
def test_a_copy_is_unindexed_until_it_gets_an_index_of_its_own(lake, service, name, kind):
    table, yesterday = indexed(lake, service, name)
    head = writer.append(table, frames(300, 150))
    recorded(table)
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
    lake.lakepin("index", "drop", f"{name}_copy")
    check(service, table)
    assert all(path.exists() for path in objects)


def test_a_drop_on_a_copy_removes_only_what_it_inherited(lake, service, name):
    table, yesterday = indexed(lake, service, name)
    objects = index_objects(index_folder(lake, table))
    copy = lake.catalog.register_table(f"{name}_copy", yesterday)
    lake.lakepin("index", "drop", f"{name}_copy")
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
    lake.lakepin("index", "drop", "robots.spare")
    assert lake.catalog.load_table("robots.spare").properties == {}
    assert not has_no_index(lake, "robots.trial") and not has_no_index(lake, "robots.frames")


@pytest.mark.parametrize("kind", ["registered", "replica"])
def test_a_copy_in_another_catalog_shares_no_index(lake, service, name, kind, tmp_path):
    table, latest = indexed(lake, service, name)
    objects = index_objects(index_folder(lake, table))
    uri = f"sqlite:///{tmp_path}/other.db"
    other = load_catalog("default", **(lake.catalog.properties | {"uri": uri}))
    other.create_namespace("robots")
    if kind == "replica":
        copy, file = name, replicate(lake, table, f"s3://lake/staging/{name}")
    else:
        copy, file = "robots.copy", latest
    other.register_table(copy, file)
    assert lake.lakepin("index", "status", copy, f"--catalog={uri}", check=False).returncode == 3
    lake.lakepin("index", "drop", copy, f"--catalog={uri}")
    assert all(path.exists() for path in objects)


def test_a_rename_keeps_the_index_from_a_copy_and_from_whatever_takes_the_name(own_service):
    service = own_service()
    lake = service.lake
    table, yesterday = indexed(lake, service, "robots.frames")
    writer.append(table, frames(300, 150))
    recorded(table)
    folder = index_folder(lake, table)
    objects = index_objects(folder)
    lake.catalog.register_table("robots.copy", yesterday)
    service.indexers[0].send_signal(signal.SIGSTOP)
    renamed = lake.catalog.rename_table("robots.frames", "robots.renamed")
    assert has_no_index(lake, "robots.copy")
    check(service, renamed)
    service.indexers[0].send_signal(signal.SIGCONT)
    writer.append(renamed, frames(450, 50))
    check(service, renamed)

    lake.catalog.register_table("robots.frames", yesterday)
    assert has_no_index(lake, "robots.frames")
    lake.lakepin("index", "drop", "robots.frames")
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
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as catalog, catalog:
        swap = "UPDATE iceberg_tables SET metadata_location = ? WHERE metadata_location = ?"
        assert catalog.execute(swap, (new, old)).rowcount == 1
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
    lake.lakepin("index", "drop", "robots.frames", flag)
    assert all(path.exists() for path in objects)
    check(service, table)


@pytest.mark.parametrize("is_indexing", [True, False], ids=["beside", "instead of"])
def test_the_indexers_of_a_cloned_catalog_do_no_harm(own_service, tmp_path, is_indexing):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    lake = service.lake
    table, _ = indexed(lake, service, "robots.frames")
    folder, uri = index_folder(lake, table), f"sqlite:///{tmp_path}/clone.db"
    if not is_indexing:
        service.indexers[0].terminate()
        service.indexers[0].wait()
    shutil.copy(lake.folder / "catalog.db", tmp_path / "clone.db")
    catalog = load_catalog("default", **(lake.catalog.properties | {"uri": uri}))
    catalog.commit_table = patient(catalog.commit_table)
    clone = catalog.load_table("robots.frames")
    clone.delete("frame_id < 100")
    other = own_service(nodes=1, LAKEPIN_CATALOG=uri, LAKEPIN_HOLD_SECONDS="1")
    if not is_indexing:
        # So far it is just like a restored catalog.
        check(other, clone)
        lake.lakepin(
            "index",
            "alter",
            "robots.frames",
            "--add-filter=video_uri",
            "--wait",
            f"--catalog={uri}",
        )
        check(other, clone)
        check(service, table)
        service.start_indexer(0)
    create = ["index", "create", "robots.frames", *FRAME_INDEX, f"--catalog={uri}"]
    eventually(lambda: "a clone of theirs" in lake.lakepin(*create, check=False).stderr)
    writer.append(table, frames(300, 100))
    check(service, table)
    assert index_folder(lake, table) == folder
    assert "video_uri" not in json.dumps(index_status(lake, table))
    lake.lakepin("index", "drop", "robots.frames", f"--catalog={uri}")
    lake.lakepin(*create, "--wait")
    check(other, clone)
    check(service, table)


@pytest.mark.parametrize("archive", ["format-1", "format-2"])
def test_an_index_of_an_earlier_release_is_not_shared_with_a_copy(own_lake, archive, request):
    table = restore(own_lake, request.path.parents[1] / "formats" / f"{archive}.tar.gz")
    own_lake.catalog.register_table("robots.copy", table.metadata_location)
    assert has_no_index(own_lake, "robots.copy") and not has_no_index(own_lake, TABLE)
    own_lake.catalog.drop_table("robots.copy")
    own_lake.catalog.rename_table(TABLE, "robots.renamed")
    assert not has_no_index(own_lake, "robots.renamed")
