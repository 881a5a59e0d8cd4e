"""Nothing that lakepin does removes a metadata file that a table needs."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from threading import Barrier, BrokenBarrierError

import pytest
from changes.catalogs import catalog_at, copy_catalog, stop
from changes.checks import check, index_status, pins
from harness import FRAME_INDEX, Service, eventually, frames
from harness.clouds import glue_lake, moto
from harness.job import behind_rest
from harness.relay import Relay
from hive_metastore.ttypes import MetaException
from pyiceberg.table import StaticTable

NAME = "robots.frames"


@pytest.fixture
def own_lake(own_lake):
    """Here only a table's own consent stands between a REST server and lakepin's commits."""
    own_lake.accept("clones")
    return own_lake


def tidy(kept):
    return {
        "write.metadata.delete-after-commit.enabled": "true",
        "write.metadata.previous-versions-max": str(kept),
    }


def files_of(table):
    return [table.metadata_location, *(it.metadata_file for it in table.metadata.metadata_log)]


def missing_from(table):
    return [file for file in files_of(table) if not table.io.new_input(file).exists()]


def as_in_a_clone(lake, table):
    """A copy of `table`, in a catalog that does not have the original."""
    lake.catalog.drop_table(table.name())
    return lake.catalog.register_table("robots.copy", table.metadata_location)


def stored_files(lake):
    return {path.name for path in lake.objects.rglob("*.metadata.json")}


@pytest.mark.parametrize("words", ["not authorized to publish", "The table has been modified", "?"])
@pytest.mark.parametrize("is_overtaken", [False, True], ids=["last", "overtaken"])
def test_a_hive_commit_that_lands_and_then_fails_keeps_its_file(
    own_lake, metastore, words, is_overtaken
):
    lake = own_lake
    metastore.add(table := lake.create_table(NAME, frames(0, 10)))

    def fail():
        metastore.after_swap = lambda: None
        if is_overtaken:
            writers = lake.catalog.register_table("robots.writers", metastore.pointer("frames"))
            writers.append(frames(10, 10))
            metastore.tables["frames"].parameters["metadata_location"] = writers.metadata_location
        raise MetaException(words)

    metastore.after_swap = fail
    lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    table = StaticTable.from_metadata(metastore.pointer("frames"), table.io.properties)
    assert not missing_from(table) and "lakepin.index" in table.properties
    assert len(table.scan().to_arrow()) == (20 if is_overtaken else 10)


def test_a_glue_commit_that_a_gateway_repeats_keeps_its_file(tmp_path):
    with moto() as endpoint, glue_lake(tmp_path, endpoint) as lake:
        table = lake.create_table(NAME, frames(0, 10))
        lake.environment["AWS_ACCESS_KEY_ID"] = "twice"
        lake.lakepin("index", "create", NAME, *FRAME_INDEX, check=False)
        assert not missing_from(table.refresh()) and "lakepin.index" in table.properties


def test_a_commit_that_is_denied_leaves_no_file(tmp_path):
    with moto() as endpoint, glue_lake(tmp_path, endpoint) as lake:
        lake.create_table(NAME, frames(0, 10))
        lake.environment["AWS_ACCESS_KEY_ID"] = "reader"
        before = stored_files(lake)
        lake.lakepin("index", "create", NAME, *FRAME_INDEX)
        assert stored_files(lake) == before


@pytest.mark.parametrize("kept", [1, 3])
@pytest.mark.parametrize("is_rest", [False, True], ids=["sql", "rest"])
def test_no_command_on_a_copy_takes_the_originals_file(own_lake, is_rest, kept):
    lake, name = own_lake, "robots.copy"
    table = lake.create_table(NAME, frames(0, 10), properties=tidy(kept))
    as_in_a_clone(lake, table)
    with behind_rest(lake) if is_rest else nullcontext():
        lake.lakepin("doctor", name)
        assert not missing_from(table)
        lake.lakepin("index", "create", name, *FRAME_INDEX)
        for command in [("drop", name), ("create", name, *FRAME_INDEX)] * 2:
            lake.lakepin("index", *command)
    assert lake.catalog.load_table(name).metadata_location == table.metadata_location
    assert table.io.new_input(table.metadata_location).exists()


def test_no_command_on_a_copy_that_was_written_to_takes_the_originals_file(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10), properties=tidy(2))
    copy = own_lake.catalog.register_table("robots.copy", table.metadata_location)
    copy.append(frames(10, 10))
    with behind_rest(own_lake):
        own_lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX)
        assert table.io.new_input(table.metadata_location).exists()
        # Once the original has a file of its own, the two share only their past.
        table.append(frames(20, 10))
        own_lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX, "--commits")
    assert "lakepin.index" in copy.refresh().properties and len(table.scan().to_arrow()) == 20


@pytest.mark.parametrize("is_rest", [False, True], ids=["sql", "rest"])
def test_no_command_on_a_clone_that_is_written_to_takes_the_originals_file(own_lake, is_rest):
    """The two writes alone would leave it in the log."""
    table = own_lake.create_table(NAME, frames(0, 10), properties=tidy(2))
    (copy := as_in_a_clone(own_lake, table)).append(frames(10, 10))
    with behind_rest(own_lake) if is_rest else nullcontext():
        own_lake.lakepin("doctor", "robots.copy")
        own_lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX, check=False)
    copy.refresh().append(frames(20, 10))
    assert table.io.new_input(table.metadata_location).exists()


def test_no_commit_of_ours_to_a_written_clone_has_a_rest_server_take_the_originals_file(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10), properties=tidy(1))
    as_in_a_clone(own_lake, table).append(frames(10, 10))
    with behind_rest(own_lake):
        own_lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX, check=False)
    assert table.io.new_input(table.metadata_location).exists()


def test_no_commands_that_overlap_on_a_rest_clone_take_the_originals_file(own_lake):
    lake, together = own_lake, Barrier(3, timeout=60)
    table = lake.create_table(NAME, frames(0, 10), properties=tidy(2))
    as_in_a_clone(lake, table)

    def commit_together(piece):
        if piece.startswith(b"POST"):
            with suppress(BrokenBarrierError):
                together.wait()
            together.abort()

    with behind_rest(lake), (relay := Relay(lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"], relay.before = uri, commit_together
        with ThreadPoolExecutor(together.parties) as pool:
            for _ in range(together.parties):
                pool.submit(lake.lakepin, "index", "create", "robots.copy", *FRAME_INDEX)
    assert table.io.new_input(table.metadata_location).exists()


def test_a_writer_that_has_not_seen_our_commits_deletes_no_file_for_them(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10), properties=tidy(100))
    table.append(frames(10, 10))
    earlier = stored_files(own_lake)
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
    table.append(frames(20, 10))
    assert earlier <= stored_files(own_lake)


def test_a_writer_deletes_our_files_with_its_own(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10), properties=tidy(1))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
    table.refresh().append(frames(10, 10))
    assert stored_files(own_lake) == {file.rpartition("/")[2] for file in files_of(table)}
    assert len(stored_files(own_lake)) == 2


def test_a_known_copy_gets_no_commit_that_would_delete_a_file(own_lake):
    lake = own_lake
    table = lake.create_table(NAME, frames(0, 10), properties=tidy(3))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--commits")
    table.refresh().append(frames(10, 10))
    head = table.metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, "paper").commit()
    lake.catalog.register_table("robots.copy", table.metadata_location)
    with behind_rest(lake):
        for command in (
            ("index", "create", "robots.copy", *FRAME_INDEX),
            ("index", "drop", "robots.copy"),
            ("keep", "robots.copy", "paper", "--release"),
        ):
            assert lake.lakepin(*command, check=False).returncode == 2
        off = lake.lakepin("index", "commits", "robots.copy", "off", check=False)
        assert "delete-after-commit" in off.stderr
    assert lake.catalog.load_table("robots.copy").metadata_location == table.metadata_location
    assert not missing_from(table)


@pytest.mark.parametrize("is_rest", [False, True], ids=["sql", "rest"])
def test_a_table_that_deletes_its_metadata_gets_no_commit_without_consent(own_lake, is_rest):
    lake = own_lake
    table = lake.create_table(NAME, frames(0, 300), properties=tidy(2))
    with behind_rest(lake) if is_rest else nullcontext():
        service = Service(lake, nodes=1)
        table.delete("frame_id < 100")
        written = table.metadata_location
        done = lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
        said = " ".join((done.stdout + done.stderr).split())
        assert all(it in said for it in ["makes no commits", "index commits", "expiry"])
        lake.lakepin("index", "alter", NAME, "--add-filter=video_uri", "--wait")
        lake.lakepin("index", "bind", NAME)
        check(service, table)
        lake.lakepin("doctor", NAME)
        assert "index commits" in lake.lakepin("keep", NAME, "paper", check=False).stderr
        assert table.refresh().metadata_location == written

        lake.lakepin("index", "commits", NAME, "on")
        lake.lakepin("keep", NAME, "paper")
        table.refresh().append(frames(300, 100))
        eventually(lambda: table.metadata.current_snapshot_id in pins(table))
        check(service, table)


@pytest.mark.parametrize("twin", ["a clone", "a copy whose original is gone"])
def test_no_clone_or_copy_inherits_the_consent(own_lake, twin):
    lake, service = own_lake, Service(own_lake, nodes=1)
    table = lake.create_table(NAME, frames(0, 300), properties=tidy(2))
    service.index(table, *FRAME_INDEX, "--commits")
    assert index_status(lake, table)["commits"]
    stop(service.indexers[0])
    table.refresh()
    if twin == "a clone":
        lake.environment["LAKEPIN_CATALOG"] = uri = copy_catalog(lake, "catalog", "clone")
        copy = catalog_at(lake, uri).load_table(NAME)
    else:
        copy = as_in_a_clone(lake, table)
    copy.append(frames(300, 100))
    written = copy.metadata_location
    check(Service(lake, nodes=1), copy)
    assert lake.lakepin("keep", ".".join(copy.name()), "paper", check=False).returncode != 0
    assert copy.refresh().metadata_location == written
    assert not index_status(lake, copy)["commits"]


def test_no_process_on_a_clone_at_the_same_address_takes_the_originals_file(own_lake):
    lake = own_lake
    table = lake.create_table(NAME, frames(0, 10), properties=tidy(1))
    with behind_rest(lake) as rest:
        with Service(lake, nodes=1) as service:
            service.index(table, *FRAME_INDEX, "--commits")
        assert "lakepin.index" in table.refresh().properties
        rest.catalog = catalog_at(lake, copy_catalog(lake, "catalog", "clone"))
        del lake.environment["LAKEPIN_CATALOG_PROPERTY"]
        (clone := rest.catalog.load_table(NAME)).append(frames(10, 10))
        written = clone.metadata_location
        Service(lake, nodes=1).catch_up(clone)
        lake.lakepin("index", "alter", NAME, "--add-filter=video_uri", check=False)
        assert "risk-clones" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    assert clone.refresh().metadata_location == written
    assert table.io.new_input(table.metadata_location).exists()


def test_a_table_that_begins_to_delete_its_metadata_needs_the_consent_again(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10))
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    table.refresh().transaction().set_properties(tidy(2)).commit_transaction()
    assert not index_status(own_lake, table)["commits"]
    assert "on` or `off" in own_lake.lakepin("index", "drop", NAME, check=False).stderr
    own_lake.lakepin("index", "commits", NAME, "on")
    assert index_status(own_lake, table)["commits"]
