"""An index of an earlier release is upgraded by its own table, once its indexers have stopped."""

import json
from pathlib import Path

import pytest
from changes.catalogs import catalog_at, copy_catalog, stop
from changes.checks import check, check_needs_binding, index_status
from formats.histories import address_of
from harness import Lake, Service, frames
from harness.archives import TABLE, choose_commits, restore
from harness.rest import STATUS_OF, RestCatalog
from pyiceberg.exceptions import ServerError

STATUS_OF |= {ServerError: 503}
ALTER = ["index", "alter", TABLE, "--add-filter=video_uri"]
BIND = ["index", "bind", TABLE]
IN_USE = "upgrade or stop them"


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def restored(lake, number):
    """The table, and the folder of its index."""
    table = restore(lake, Path(__file__).parent / f"format-{number}.tar.gz")
    (objects,) = lake.objects.rglob("objects")
    return table, objects.parent


def head_of(table):
    return f"--snapshot={table.metadata.current_snapshot_id}"


def files_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("number", [1, 2, 3])
def test_nothing_changes_while_an_old_planner_of_an_unknown_catalog_is_at_work(lake, number):
    table, folder = restored(lake, number)
    (folder / "work").mkdir(exist_ok=True)
    (folder / "work" / "planner").write_bytes(b"a lease that was just renewed")
    files, metadata = files_in(folder), table.metadata_location
    check_needs_binding(lake, table)
    assert IN_USE in lake.lakepin(*BIND, check=False).stderr
    assert (files_in(folder), table.refresh().metadata_location) == (files, metadata)


def test_no_command_stops_the_planner_of_format_3_at_its_own_address(lake):
    table, folder = restored(lake, 3)
    server, _ = address_of(lake, lake.catalog_uri).split("-")
    stored = json.loads((folder / "state.json").read_text())
    stored["state"]["owner"]["catalog"] = server
    # With a second definition, `keep` would note which one the tag has.
    stored["state"]["pending"] = stored["state"]["definition"]
    (folder / "state.json").write_text(json.dumps(stored))
    (folder / "work").mkdir(exist_ok=True)
    (folder / "work" / "planner").write_bytes(b"a lease that was just renewed")
    files = files_in(folder)
    check_needs_binding(lake, table)
    assert "index bind" in lake.lakepin("keep", TABLE, "paper", head_of(table), check=False).stderr
    assert IN_USE in lake.lakepin(*BIND, check=False).stderr
    assert files_in(folder) == files and "paper" not in table.refresh().refs()
    # A new planner that has yet to write the state is no obstacle.
    (folder / "work" / "8").mkdir()
    (folder / "work" / "planner").rename(folder / "work" / "8" / "planner")
    lake.lakepin(*BIND)
    lake.lakepin(*ALTER)


def test_no_clone_on_the_server_that_format_3_names_may_decide(lake):
    table, folder = restored(lake, 3)
    uri = lake.enter_context(RestCatalog(lake.catalog).serving())
    lake.environment["LAKEPIN_CATALOG"] = uri
    probe = lake.create_table("robots.probe", frames(0, 1))
    lake.lakepin("index", "create", "robots.probe", "--filter=model")
    (address,) = json.loads(probe.refresh().properties["lakepin.record"])[1]["binding"]["addresses"]
    stored = json.loads((folder / "state.json").read_text())
    stored["state"]["owner"]["catalog"] = address.partition("-")[0]
    (folder / "state.json").write_text(json.dumps(stored))
    choose_commits(lake, TABLE)
    # Even the catalog that upgrades the index may be such a clone.
    Service(lake, nodes=1).catch_up(table)
    check_needs_binding(lake, table)
    lake.lakepin(*BIND)
    lake.lakepin(*ALTER)


def test_a_keep_that_an_old_planner_prevents_sets_no_tag(lake):
    table, folder = restored(lake, 3)
    stored = json.loads((folder / "state.json").read_text())
    # The indexed snapshot is from before an alter, so its tag needs a note.
    stored["state"]["pending"] = stored["state"]["definition"] | {"id": "1" * 32}
    (folder / "state.json").write_text(json.dumps(stored))
    (folder / "work").mkdir(exist_ok=True)
    (folder / "work" / "planner").write_bytes(b"a lease that was just renewed")
    metadata = table.metadata_location
    assert "index bind" in lake.lakepin("keep", TABLE, "paper", head_of(table), check=False).stderr
    assert IN_USE in lake.lakepin(*BIND, check=False).stderr
    assert table.refresh().metadata_location == metadata
    (folder / "work" / "planner").unlink()
    lake.lakepin(*BIND)
    lake.lakepin("keep", TABLE, "paper", head_of(table))
    assert "paper" in table.refresh().refs()


def test_the_first_change_stops_an_indexer_that_reads_only_the_properties(lake):
    table, _ = restored(lake, 1)
    guards = {name for name in table.refs() if name.startswith("lakepin-head-")}
    assert guards and isinstance(json.loads(table.properties["lakepin.head"]), dict)
    lake.lakepin(*BIND)
    assert not table.refresh().properties["lakepin.head"].startswith("{")
    assert not guards & table.refs().keys()


@pytest.mark.parametrize("number", [1, 2])
def test_an_upgrade_that_was_rehearsed_on_a_clone_leaves_the_index_as_it_was(lake, number):
    restored(lake, number)
    before, clone = index_status(lake, TABLE)["index"], copy_catalog(lake, "catalog", "clone")
    check_needs_binding(lake, TABLE, f"--catalog={clone}")
    choose_commits(lake, TABLE, f"--catalog={clone}")
    with Service(lake, nodes=1, LAKEPIN_CATALOG=clone) as rehearsal:
        (cloned := catalog_at(lake, clone).load_table(TABLE)).append(frames(5000, 10))
        rehearsal.catch_up(cloned)
        check_needs_binding(lake, TABLE, f"--catalog={clone}")
        stop(rehearsal.indexers[0])
    lake.lakepin(*BIND)
    check(Service(lake, nodes=1), lake.catalog.load_table(TABLE))
    after = index_status(lake, TABLE)["index"]
    assert (after["text"], after["filter"]) == (before["text"], before["filter"])
    lake.lakepin("index", "alter", TABLE, "--remove=model")


@pytest.mark.parametrize("number", [1, 2])
def test_a_copy_of_the_same_name_in_another_namespace_does_not_get_the_index(lake, number):
    table, _ = restored(lake, number)
    lake.catalog.create_namespace("backup")
    lake.catalog.register_table("backup.frames", table.metadata_location)
    assert lake.lakepin("index", "status", "backup.frames", check=False).returncode == 3
    lake.lakepin(*BIND)
    lake.lakepin(*ALTER)


def test_a_copy_does_not_get_the_index_while_the_original_cannot_be_listed(lake):
    class Failing(RestCatalog):
        def answer(self, method, target, headers, body):
            if target.partition("?")[0].endswith("/robots/tables"):
                raise ServerError("not now")
            return super().answer(method, target, headers, body)

    table, folder = restored(lake, 2)
    lake.catalog.create_namespace("backup")
    lake.catalog.register_table("backup.frames", table.metadata_location)
    files = files_in(folder)
    with Failing(lake.catalog).serving() as uri:
        command = "index", "alter", "backup.frames", "--add-filter=video_uri", f"--catalog={uri}"
        refused = lake.lakepin(*command, check=False)
    assert files_in(folder) == files and "not now" in refused.stderr
