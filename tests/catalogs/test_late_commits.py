"""On real Hive metastores, no delay of a commit of ours undoes a writer's."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from threading import Event

import pytest
from harness import FRAME_INDEX, Service, eventually, frames
from harness.clouds import glue_lake, hive, hive_lake, moto
from harness.relay import Relay
from hive_metastore.ttypes import FieldSchema, SerDeInfo, ShowLocksRequest, StorageDescriptor, Table


class Gate:
    """Holds up each swap of a pointer until it is opened."""

    def __init__(self):
        self.is_reached, self.is_open = Event(), Event()

    def __call__(self, piece):
        if b"alter_table_with" in piece and b"lakepin_trial" not in piece:
            self.is_reached.set()
            self.is_open.wait(120)


@contextmanager
def relayed(folder, uri, database):
    with hive_lake(folder, uri) as lake, (relay := Relay(uri)).serving() as relayed_uri:
        lake.catalog.create_namespace(database, {"location": f"file://{folder}/tables"})
        lake.environment["LAKEPIN_CATALOG"] = relayed_uri
        yield lake, relay


@pytest.fixture(scope="module")
def old_hive():
    with hive("2.3.9") as uri:
        yield uri


def rows_in(table):
    return len(table.refresh().scan(selected_fields=("frame_id",)).to_arrow())


def test_indexers_make_no_commit_where_a_stale_one_would_land(tmp_path, old_hive):
    with relayed(tmp_path, old_hive, "served") as (lake, _):
        lake.accept("late-commits")
        table = lake.create_table("served.frames", frames(0, 300))
        lake.lakepin("index", "create", "served.frames", *FRAME_INDEX)
        table.refresh().overwrite(frames(300, 100))
        written, files = table.metadata_location, set(tmp_path.rglob("*.metadata.json"))
        service = Service(lake, nodes=1)
        service.catch_up(table)
        assert table.refresh().metadata_location == written
        assert set(tmp_path.rglob("*.metadata.json")) == files
        with lake.catalog._client as client:
            assert not client.get_table("served", "frames").partitionKeys
        assert list(table.refs()) == ["main"]
        assert "HIVE-26882" in lake.lakepin("doctor", "served.frames").stdout


def test_a_command_keeps_its_lock_while_its_commit_may_land(tmp_path, old_hive):
    with relayed(tmp_path, old_hive, "late") as (lake, relay), ThreadPoolExecutor() as pool:
        lake.accept("late-commits")
        table = lake.create_table("late.frames", frames(0, 300))
        relay.before = gate = Gate()
        command = pool.submit(lake.lakepin, "index", "create", "late.frames", *FRAME_INDEX)
        assert gate.is_reached.wait(120)
        writing = pool.submit(table.append, frames(300, 100))
        # It is longer than lakepin waits for any other reply.
        with pytest.raises(TimeoutError):
            writing.result(timeout=16)
        gate.is_open.set()
        writing.result()
        command.result()
        assert rows_in(table) == 400 and "lakepin.index" in table.properties
        with lake.catalog._client as client:
            assert not client.show_locks(ShowLocksRequest()).locks


def test_a_late_trial_spares_the_view_that_has_taken_the_name(tmp_path, old_hive):
    with relayed(tmp_path, old_hive, "viewed") as (lake, relay):
        lake.create_table("viewed.frames", frames(0, 10))
        columns = StorageDescriptor([FieldSchema("frame_id", "bigint")], serdeInfo=SerDeInfo())
        view = Table("frames", "viewed", sd=columns, partitionKeys=[], tableType="VIRTUAL_VIEW")

        def put_a_view_in_its_place(piece):
            if b"lakepin_trial" in piece:
                relay.before = lambda _piece: None
                lake.catalog.rename_table("viewed.frames", "viewed.last")
                with lake.catalog._client as client:
                    client.create_table(view)

        relay.before = put_a_view_in_its_place
        lake.lakepin("index", "create", "viewed.frames", *FRAME_INDEX, check=False)
        with lake.catalog._client as client:
            assert client.get_table("viewed", "frames").tableType == "VIRTUAL_VIEW"


def test_a_late_commit_spares_the_table_that_has_taken_the_name(tmp_path):
    with hive("2.3.10") as uri, relayed(tmp_path, uri, "robots") as (lake, relay):
        table = lake.create_table("robots.frames", frames(0, 300))
        lake.create_table("robots.next", frames(0, 700))
        service = Service(lake, nodes=1)
        service.index(table, *FRAME_INDEX)
        eventually(lambda: '"current":{' in table.refresh().properties["lakepin.head"])
        relay.before = gate = Gate()
        table.append(frames(300, 100))
        assert gate.is_reached.wait(120)
        lake.catalog.rename_table("robots.frames", "robots.last")
        lake.catalog.rename_table("robots.next", "robots.frames")
        has_ended = Event()
        relay.before = lambda piece: b"unlock" in piece and has_ended.set()
        gate.is_open.set()
        assert has_ended.wait(120)
        assert rows_in(lake.catalog.load_table("robots.frames")) == 700
        assert rows_in(lake.catalog.load_table("robots.last")) == 400


def check_that_it_is_served_without_commits(lake, name):
    table = lake.create_table(name, frames(0, 30))
    written, service = table.metadata_location, Service(lake, nodes=1)
    service.index(table, "--filter=frame_id")
    assert service.search(table, count=True, limit=0)["count"] == 30
    assert "risk-late-commits" in lake.lakepin("keep", name, "paper", check=False).stderr
    lake.lakepin("index", "drop", name)
    assert table.refresh().metadata_location == written


def test_by_default_no_command_commits_to_an_old_metastore(tmp_path, old_hive):
    with relayed(tmp_path, old_hive, "spared") as (lake, _):
        check_that_it_is_served_without_commits(lake, "spared.frames")


def test_by_default_nothing_commits_to_glue(tmp_path):
    with moto() as endpoint, glue_lake(tmp_path, endpoint) as lake:
        del lake.environment["LAKEPIN_CATALOG_PROPERTY"]
        check_that_it_is_served_without_commits(lake, "robots.frames")


def test_an_index_on_glue_is_served_and_dropped_once_its_commits_are_withheld(tmp_path):
    with moto() as endpoint, glue_lake(tmp_path, endpoint) as lake:
        table = lake.create_table("robots.frames", frames(0, 30))
        with Service(lake, nodes=1) as service:
            service.index(table, "--filter=frame_id")
        del lake.environment["LAKEPIN_CATALOG_PROPERTY"]
        table.refresh().overwrite(frames(30, 50))
        written, service = table.metadata_location, Service(lake, nodes=1)
        lake.lakepin("index", "alter", "robots.frames", "--add-filter=model", "--wait")
        service.catch_up(table)
        assert service.search(table, count=True, limit=0)["count"] == 50
        said = " ".join(lake.lakepin("doctor", "robots.frames").stdout.split())
        assert "risk-late-commits" in said and "hold expiry back" in said
        lake.lakepin("index", "drop", "robots.frames")
        assert table.refresh().metadata_location == written


def test_where_commands_commit_a_restored_registry_undoes_no_alter(tmp_path, old_hive):
    with relayed(tmp_path, old_hive, "altered") as (lake, _):
        lake.accept("late-commits")
        lake.create_table("altered.frames", frames(0, 300))
        lake.lakepin("index", "create", "altered.frames", "--filter=frame_id")
        backup = {path: path.read_bytes() for path in tmp_path.glob("**/_lakepin/**/*.json")}
        lake.lakepin("index", "alter", "altered.frames", "--add-filter=model")
        for path, contents in backup.items():
            path.write_bytes(contents)
        assert backup and "model" in lake.lakepin("index", "status", "altered.frames").stdout


def test_a_copy_on_glue_gets_an_index_by_the_remedy_that_create_names(tmp_path):
    with moto() as endpoint, glue_lake(tmp_path, endpoint) as lake:
        table = lake.create_table("robots.frames", frames(0, 30))
        lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
        del lake.environment["LAKEPIN_CATALOG_PROPERTY"]
        copy = lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
        create = ["index", "create", "robots.copy", "--text=notes"]
        assert "commits robots.copy off" in lake.lakepin(*create, check=False).stderr
        off = lake.lakepin("index", "commits", "robots.copy", "off", check=False)
        assert "use an engine" in off.stderr
        for name in set(copy.refs()) - {"main"}:
            copy.manage_snapshots().remove_tag(name).commit()
        ours = [key for key in copy.properties if key.startswith("lakepin")]
        copy.transaction().remove_properties(*ours).commit_transaction()
        lake.lakepin(*create)
        assert "notes" in lake.lakepin("index", "status", "robots.copy").stdout
        assert "notes" not in lake.lakepin("index", "status", "robots.frames").stdout
