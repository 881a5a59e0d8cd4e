"""A backup of `_lakepin` or of the catalog is put back while processes run."""

import shutil
from contextlib import contextmanager
from signal import SIGCONT, SIGSTOP

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, point_at, second_address, stop
from changes.checks import has_no_index, index_folder, index_status, outcome
from formats.histories import commit, towels
from harness import Lake, Service, eventually
from harness.clocks import start_indexer_ahead


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def indexed(service, *flags):
    rows = pa.table({"id": [1, 2], "notes": ["two towels", "one towel"]})
    table = service.lake.create_table(NAME, rows)
    service.index(table, "--text=notes", *flags)
    return table


def back_up(lake, table):
    """Returns what puts it back. Like a sync of a bucket, that deletes nothing."""
    home = index_folder(lake, table).parents[1]
    files = {path: path.read_bytes() for path in home.rglob("*.json")}

    def restore():
        for path, contents in files.items():
            (staged := lake.folder / "staged").write_bytes(contents)
            staged.replace(path)

    return restore


@contextmanager
def paused(process):
    process.send_signal(SIGSTOP)
    try:
        yield
    finally:
        process.send_signal(SIGCONT)


def alter_twice(service, table):
    """Takes the revision further than one command after a restore does."""
    service.lake.lakepin("index", "alter", NAME, "--add-filter=id", "--wait")
    eventually(lambda: outcome(service, table, filter="id > 0") == "ok")
    service.lake.lakepin("index", "alter", NAME, "--remove=id", "--wait")
    eventually(lambda: outcome(service, table, filter="id > 0") == "bad_request")


def test_an_indexer_that_knows_the_lost_alters_does_not_undo_the_next(lake):
    """L608."""
    service = Service(lake, nodes=1)
    restore = back_up(lake, table := indexed(service))
    alter_twice(service, table)
    with paused(service.indexers[0]):
        restore()
        lake.lakepin("index", "alter", NAME, "--stem=notes", "--unwitnessed")
    commit(service, table)
    eventually(lambda: index_status(lake, table)["state"] == "current")
    eventually(lambda: towels(service) == 2)


def test_a_node_that_knows_them_follows_a_drop_and_a_create(lake):
    """W609."""
    service = Service(lake, nodes=1)
    restore = back_up(lake, table := indexed(service))
    alter_twice(service, table)
    stop(service.indexers[0])
    restore()
    lake.lakepin("index", "drop", NAME)
    eventually(lambda: outcome(service, table) == "not_found")
    service.start_indexer(0)
    lake.lakepin("index", "create", NAME, "--text=notes", "--stem=notes", "--wait")
    assert towels(service) == 2


@pytest.mark.parametrize("keeper", ["an indexer", "an indexer at another address", "the table"])
def test_a_withdrawn_folder_stays_withdrawn(lake, keeper):
    """S610."""

    def is_accepted():
        return "s3://lake/imports" in lake.lakepin("index", "folders", NAME).stdout

    address = second_address(lake) if "address" in keeper else lake.catalog_uri
    service = Service(lake, nodes=1, LAKEPIN_CATALOG=address)
    table = indexed(service, *["--commits"] * (keeper == "the table"))
    lake.lakepin("index", "folders", NAME, "--add=s3://lake/imports")
    if keeper == "the table":
        stop(service.indexers[0])
    restore = back_up(lake, table)
    lake.lakepin("index", "folders", NAME, "--remove=s3://lake/imports")
    if keeper != "the table":
        commit(service, table, 2)
    restore()
    writer.append(table, table.scan().to_arrow())
    eventually(lambda: not is_accepted())


@pytest.mark.parametrize("restored", ["the catalog", "the folder"])
def test_another_login_finds_the_index_on_either_side_of_a_choice(lake, restored):
    """H631."""
    service = Service(lake, nodes=1)
    table = indexed(service, *["--commits"] * (restored == "the folder"))
    stop(service.indexers[0])
    restore, earlier = back_up(lake, table), table.refresh().metadata_location
    if restored == "the folder":
        lake.lakepin("index", "commits", NAME, "off")
        restore()
    else:
        lake.lakepin("index", "commits", NAME, "on")
        point_at(table, earlier)
    assert not has_no_index(lake, NAME, f"--catalog={second_address(lake)}")
    assert not index_status(lake, table)["commits"]


def test_an_on_that_was_cut_short_is_finished_by_no_indexer_and_no_other_command(lake):
    """L612. Its backup holds a consent, and the table shows nothing of the `off` that followed."""
    service = Service(lake, nodes=1)
    table = indexed(service)
    stop(service.indexers[0])
    refusal = "CREATE TRIGGER fails BEFORE UPDATE ON iceberg_tables BEGIN SELECT missing(); END"
    with lake.catalog.engine.begin() as connection:
        connection.exec_driver_sql(refusal)
    assert lake.lakepin("index", "commits", NAME, "on", check=False).returncode
    with lake.catalog.engine.begin() as connection:
        connection.exec_driver_sql("DROP TRIGGER fails")
    restore = back_up(lake, table)
    lake.lakepin("index", "commits", NAME, "off")
    restore()
    writer.append(table, table.scan().to_arrow())
    written = table.metadata_location
    service.start_indexer(0)
    service.catch_up(table)
    assert lake.lakepin("keep", NAME, "paper", check=False).returncode
    lake.lakepin("index", "bind", NAME)
    assert table.refresh().metadata_location == written


def test_a_backup_in_another_location_blocks_no_create(lake):
    """H633."""
    lake.environment["LAKEPIN_INDEX_LOCATION"] = "s3://lake/indexes"
    with Service(lake, nodes=1) as service:
        indexed(service)
    shutil.move(lake.objects / "indexes", lake.objects / "restored")
    lake.environment["LAKEPIN_INDEX_LOCATION"] = "s3://lake/restored"
    service = Service(lake, nodes=1)
    lake.lakepin("index", "create", NAME, "--text=notes", "--stem=notes", "--wait")
    assert towels(service) == 2


def test_nodes_follow_a_restored_index_after_a_clock_that_was_ahead(lake):
    """H930. One node has the lost generation only from its peers."""
    service = Service(lake, nodes=4)
    table = indexed(service)
    stop(service.indexers[0])
    restore = back_up(lake, table)
    start_indexer_ahead(service, "1h")
    commit(service, table)
    service.catch_up(table)
    stop(service.indexers[0])
    restore()
    service.restart_node(0)
    service.start_indexer(0)
    commit(service, table)
    service.catch_up(table)
