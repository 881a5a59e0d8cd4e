"""S47: an index reads only where an operator has said, whatever its table's writers choose."""

import json

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import index_status, outcome
from formats.histories import restore_at_own_address
from formats.test_format_6 import ARCHIVE
from harness import Lake, Service, eventually
from harness.archives import TABLE
from harness.service import name_of
from pyiceberg.table.update import SetLocationUpdate

CONSENTS = True
REMEDY = "lakepin index folders TABLE --add FOLDER"


@pytest.fixture(scope="module")
def service(lake):
    """Some of these nodes hear of the index only from the others."""
    return Service(lake, nodes=5, memory="32MiB", disk="0")


def rows(*ids):
    return pa.table({"id": ids})


def ids(service, table, node=0):
    return sorted(hit["row"]["id"] for hit in service.search(table, node=node)["hits"])


def folders(lake, table, *flags):
    return lake.lakepin("index", "folders", name_of(table), *flags).stdout.splitlines()


def move(table, location):
    table.catalog.commit_table(table.refresh(), (), (SetLocationUpdate(location=location),))
    table.refresh().transaction().set_properties(moved="yes").commit_transaction()


def private_file(table, folder):
    with table.io.new_output(file := f"{folder}/data/pay.parquet").create() as stream:
        pq.write_table(rows(7), stream)
    return file


def by_location(table, folder):
    move(table, folder)
    table.add_files([private_file(table, folder)])
    return [1, 2, 7]


def by_replace(table, folder):
    """As Trino does it: the same UUID in a new folder, and none of the old files."""
    move(table, folder)
    writer.commit(table, writer.files_of(table, rows(7)), remove=writer.locations(table))
    return [7]


def by_data_path(table, folder):
    table.transaction().set_properties({"write.data.path": folder}).commit_transaction()
    table.append(rows(7))
    return [1, 2, 7]


def by_metadata_path(table, folder):
    path = {"write.metadata.path": f"{folder}/metadata"}
    table.transaction().set_properties(path).commit_transaction()
    table.append(rows(7))
    return [1, 2, 7]


def by_import(table, folder):
    table.add_files([private_file(table, folder)])
    return [1, 2, 7]


def by_delete_file(table, folder):
    """Its manifests stay at home, and a move then makes the file look like the table's own."""
    (file,) = writer.locations(table)
    deletes = writer.position_deletes(table, file, [0], at=f"{folder}/data/deletes.parquet")
    updates = (*writer.new_head(table, [deletes], ()), SetLocationUpdate(location=folder))
    table.catalog.commit_table(table, (), updates)
    table.refresh().transaction().set_properties(moved="yes").commit_transaction()
    return [2]


def by_manifest(table, folder):
    move(table, folder)
    home = min(writer.locations(table)).rpartition("/")[0]
    writer.commit(table, [writer.data_file(table, rows(7), f"{home}/more.parquet")])
    return [1, 2, 7]


WAYS = [by_location, by_replace, by_data_path, by_metadata_path, by_import]
WAYS += [by_delete_file, by_manifest]


def await_refusal(lake, table, folder):
    def refusal():
        return REMEDY in (error := str(index_status(lake, table)["error"])) and error

    assert folder in eventually(refusal, timeout=60)


@pytest.mark.parametrize("way", WAYS)
def test_a_folder_is_read_only_once_it_is_accepted(lake, service, way):
    table = lake.create_table(f"robots.{way.__name__}", rows(1, 2))
    service.index(table, "--filter=id")
    home, folder = table.location(), f"s3://lake/private/{way.__name__}"
    expected = way(table.refresh(), folder)
    await_refusal(lake, table, folder)
    for node in range(5):
        assert outcome(service, table, node=node) != "ok" or ids(service, table, node) == [1, 2]

    assert folders(lake, table) == [home]
    assert sorted(folders(lake, table, f"--add={folder}")) == sorted([home, folder])
    for node in range(5):
        eventually(lambda n=node: ids(service, table, n) == expected)


def test_every_node_refuses_a_folder_that_is_withdrawn(lake, service):
    table = lake.create_table("robots.withdrawn", rows(1, 2))
    service.index(table, "--filter=id")
    folders(lake, table, "--add=s3://lake/imports")
    by_import(table.refresh(), "s3://lake/imports")
    eventually(lambda: outcome(service, table, filter="id = 7") == "ok")
    service.catch_up(table)
    other = lake.create_table("robots.other", rows(1))
    service.index(other, "--filter=id")
    other.refresh().add_files(["s3://lake/imports/data/pay.parquet"])
    await_refusal(lake, other, "s3://lake/imports")

    assert folders(lake, table, "--remove=s3://lake/imports") == [table.location()]
    for node in range(5):
        eventually(lambda node=node: outcome(service, table, node=node) == "forbidden")
    for flag in ["--remove=s3://lake/imports", "--add=imports"]:
        assert lake.lakepin("index", "folders", "robots.withdrawn", flag, check=False).returncode
    assert folders(lake, table) == [table.location()]


def test_a_move_keeps_the_old_files_served_and_doctor_names_the_remedy(lake, service):
    table = lake.create_table("robots.moved", rows(1, 2))
    service.index(table, "--filter=id")
    move(table, "s3://lake/second/moved")
    said = lake.lakepin("doctor", "robots.moved", check=False).stdout
    assert "lakepin index folders robots.moved --add s3://lake/second/moved" in " ".join(
        said.split()
    )
    service.restart_node(0)
    assert ids(service, table) == [1, 2]


def test_the_tables_own_record_accepts_no_folder(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table, folder = lake.create_table("robots.frames", rows(1, 2)), "s3://lake/private/frames"
        lake.lakepin("index", "create", "robots.frames", "--filter=id", "--commits")
        form, record = json.loads(table.refresh().properties["lakepin.record"])
        record["decisions"]["binding"] = [1]
        decisions = {"s3://lake": {"accepts": True, "decision": [1]}}
        record["notes"]["folders"] = {"revision": 9, "all": ["s3://lake"], "decisions": decisions}
        changed = {"lakepin.record": json.dumps([form, record])}
        table.transaction().set_properties(changed).commit_transaction()
        by_location(table, folder)
        Service(lake, nodes=0)
        await_refusal(lake, table, folder)


def test_an_upgrade_accepts_the_folder_that_the_table_has(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore_at_own_address(lake, ARCHIVE)
        home, service = table.location(), Service(lake, nodes=1)
        table.append(table.scan().to_arrow()[:1])
        service.catch_up(table)
        move(table, folder := "s3://lake/private/frames")
        table.append(table.scan().to_arrow()[:1])
        await_refusal(lake, table, folder)
        assert folders(lake, TABLE) == [home]
