"""A dropped index keeps its files for seven days, in which `index bind` brings it back."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from changes import writer
from changes.catalogs import NAME, are_all_there, indexed, stop
from changes.checks import (
    check,
    check_exact,
    has_no_index,
    index_files,
    index_folder,
    index_status,
    nothing_rebuilt,
    outcome,
)
from harness import eventually, frames
from harness.clocks import ahead_by, start_indexer_ahead

DELETE_ORPHANS = ["index", "orphans", "--delete", "--watch-seconds=0"]


def test_bind_undoes_a_drop_without_a_rebuild(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    kept = table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    writer.append(table, frames(300, 100))
    lake.lakepin("index", "alter", NAME, "--metric=l2", "--wait")
    said = lake.lakepin("index", "drop", NAME, "--force", "--remove-guard").stdout
    assert "seven days" in said and "lakepin index bind" in said
    eventually(lambda: outcome(service, table) == "not_found")
    assert (table.refresh().properties, set(table.refs())) == ({}, {"main", "paper"})
    assert are_all_there(objects)
    with nothing_rebuilt(lake):
        lake.lakepin("index", "bind", NAME)
        check(service, table, metric="l2")
        check_exact(service, table, kept, ref="paper")
    writer.append(table, frames(400, 100))
    check(service, table, metric="l2")


def test_a_later_purge_removes_the_files_for_good(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    lake.lakepin("index", "drop", NAME)
    lake.lakepin("index", "drop", NAME, "--purge")
    assert not index_files(folder)
    assert lake.lakepin("index", "bind", NAME, check=False).returncode != 0
    assert has_no_index(lake, table)


@pytest.mark.parametrize("has_successor", [False, True])
def test_an_indexer_removes_the_files_after_seven_days(own_service, has_successor):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    lake, (early, _), (_, objects) = service.lake, indexed(service), indexed(service, "robots.late")
    folder = index_folder(lake, early)
    lake.lakepin("index", "drop", NAME)
    if has_successor:
        service.index(early, "--text=notes")
    stop(service.indexers[0])
    lake.environment |= ahead_by("2h")
    lake.lakepin("index", "drop", "robots.late")
    start_indexer_ahead(service, f"{7 * 24 + 1}h")
    eventually(lambda: not index_files(folder))
    indexed(service, "robots.meanwhile")
    assert are_all_there(objects)


def test_orphans_removes_them_only_after_seven_days_and_spares_the_next_index(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    lake.lakepin("index", "drop", NAME)
    service.index(table, "--text=notes")
    stop(service.indexers[0])
    lake.environment |= ahead_by(f"{7 * 24 - 1}h")
    lake.lakepin(*DELETE_ORPHANS)
    assert are_all_there(objects)
    lake.environment |= ahead_by(f"{7 * 24 + 1}h")
    lake.lakepin(*DELETE_ORPHANS)
    assert not index_files(folder)
    service.restart_node(0)
    check(service, table, [{"text": {"query": "cup"}}])


def test_a_purge_spares_an_index_that_was_dropped_earlier(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    first = index_folder(lake, table)
    lake.lakepin("index", "drop", NAME)
    service.index(table, "--text=notes")
    second = index_folder(lake, table)
    for _ in range(2):
        lake.lakepin("index", "drop", NAME, "--purge")
        assert are_all_there(objects) and not index_files(second)
    lake.lakepin("index", "bind", NAME, f"--index={first.name}")
    check(service, table)


def test_a_drop_fails_if_a_snapshot_is_kept_while_it_waits_for_its_witness(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    lake.store("faults", [{"fault": "forbidden", "key": r"\.answer$", "methods": ["PUT"]}])
    with ThreadPoolExecutor() as pool:
        dropping = pool.submit(lake.lakepin, "index", "drop", NAME, "--purge", check=False)
        eventually(lambda: "lakepin.proof" in table.refresh().properties)
        lake.lakepin("keep", NAME, "paper", "--unwitnessed")
        lake.store("faults", [])
    assert "kept snapshots paper" in dropping.result().stderr and index_files(folder)
    check_exact(service, table, table.metadata.current_snapshot_id, ref="paper")


def test_without_a_witness_a_purge_needs_to_be_asked_for_again(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    stop(service.indexers[0])
    for _ in range(2):
        done = lake.lakepin("index", "drop", NAME, "--purge", check=False)
        assert done.returncode == 2 and "--unwitnessed" in done.stderr and are_all_there(objects)
    lake.lakepin("index", "drop", NAME, "--purge", "--unwitnessed")
    assert not index_files(folder)


def test_a_repeated_purge_takes_no_index_in_another_location(own_lake):
    """L73. A table without commits can have an index in each location."""
    lake, trial = own_lake, "--index-location=s3://lake/trial"
    table = lake.create_table("robots.frames", frames(0, 10))
    table.transaction().set_properties(
        {"write.metadata.delete-after-commit.enabled": "true"}
    ).commit_transaction()
    lake.lakepin("index", "create", "robots.frames", "--filter=frame_id", trial)
    lake.lakepin("index", "create", "robots.frames", "--filter=model")
    before = lake.lakepin("index", "status", "robots.frames", "--json").stdout
    assert "/trial/" not in json.loads(before)["location"]
    lake.lakepin("index", "drop", "robots.frames", trial)
    again = lake.lakepin("index", "drop", "robots.frames", trial, check=False)
    assert "dropped already" in again.stderr
    lake.lakepin("index", "drop", "robots.frames", "--purge", "--unwitnessed", trial)
    after = lake.lakepin("index", "status", "robots.frames", "--json").stdout
    assert json.loads(after)["location"] == json.loads(before)["location"]


@pytest.mark.parametrize("is_dropped", [False, True])
@pytest.mark.parametrize("way", ["flag", "variable"])
def test_a_purge_of_an_old_location_takes_the_index_there(own_lake, way, is_dropped):
    lake, trial = own_lake, "--index-location=s3://lake/trial"
    table = lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id", trial)
    old = index_folder(lake, table)
    lake.lakepin("index", "drop", NAME, trial)
    lake.lakepin("index", "create", NAME, "--filter=model")
    real, variables = index_folder(lake, table), dict(lake.environment)
    if is_dropped:
        lake.lakepin("index", "drop", NAME)
    if way == "variable":
        lake.environment["LAKEPIN_INDEX_LOCATION"] = "s3://lake/trial"
    flags = ["--purge", "--unwitnessed", *[trial] * (way == "flag")]
    assert "with an engine" not in lake.lakepin("index", "drop", NAME, *flags).stdout
    lake.environment = variables
    lake.lakepin("index", "bind", NAME)
    assert index_folder(lake, table) == real and not (old / "record.json").exists()


@pytest.mark.parametrize("command", ["drop", "drop --purge --unwitnessed", "bind"])
@pytest.mark.parametrize("variable", ["", "s3://lake/trail"])
def test_a_command_with_a_mistyped_location_changes_no_index(own_lake, command, variable):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=model")
    lake.environment["LAKEPIN_INDEX_LOCATION"] = variable
    flags = [*command.split(), NAME, "--index-location=s3://lake/trail"]
    assert lake.lakepin("index", *flags, check=False).returncode == 2
    assert index_status(lake, table)["revision"] == 1
