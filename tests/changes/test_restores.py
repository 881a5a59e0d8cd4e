"""A catalog that lags or is restored, and tables that swap names, cost no index its files."""

import json
import time
from contextlib import suppress

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    ReadOnly,
    are_all_there,
    await_a_look,
    await_record,
    catalog_at,
    copy_catalog,
    indexed,
    point_at,
    relocate,
    rename_together,
    second_address,
    stop,
)
from changes.checks import (
    check,
    check_needs_binding,
    has_no_index,
    index_files,
    index_folder,
    index_objects,
    index_status,
    nothing_rebuilt,
    outcome,
    path_of,
)
from harness import FRAME_INDEX, Refused, eventually, frames


@pytest.mark.parametrize("has_index", [True, False], ids=["with an index", "without"])
def test_a_table_loses_nothing_when_an_old_copy_takes_its_name_at_once(own_service, has_index):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    copy = lake.catalog.register_table("robots.restored", table.metadata_location)
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    folder = index_folder(lake, table)
    if has_index:
        service.index(copy, *FRAME_INDEX)
    rename_together(lake, frames="before", restored="frames")
    renamed = lake.catalog.load_table("robots.before")
    writer.append(renamed, frames(400, 100))
    if not has_index:
        check(service, lake.catalog.load_table(NAME))
        assert has_no_index(lake, renamed)
        lake.lakepin("index", "bind", "robots.before")
    eventually(lambda: not are_all_there(objects) or outcome(service, renamed) == "ok", timeout=30)
    check(service, renamed)
    assert are_all_there(objects) and index_folder(lake, renamed) == folder


def test_a_glimpse_of_the_table_from_before_its_index_deletes_nothing(own_service):
    service = own_service(nodes=1)
    lake, table = service.lake, service.lake.create_table(NAME, frames(0, 300))
    copy_catalog(lake, "catalog", "before")
    service.index(table, *FRAME_INDEX)
    await_record(lake, table)
    objects = index_objects(index_folder(lake, table))
    copy_catalog(lake, "catalog", "newest")
    copy_catalog(lake, "before", "catalog")
    await_a_look(lake)
    assert are_all_there(objects) and outcome(service, table) == "ok"
    copy_catalog(lake, "newest", "catalog")
    writer.append(table, frames(300, 100))
    check(service, table)


def test_a_table_of_format_1_is_not_followed_back_at_once(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service, properties={"format-version": "1"})
    copy = catalog_at(lake, copy_catalog(lake, "catalog", "older"))
    older = copy.load_table(NAME).metadata_location
    head = writer.append(table, frames(300, 100))
    service.catch_up(table)
    copy_catalog(lake, "older", "catalog")
    await_a_look(lake)
    assert service.search(table, limit=1)["snapshot"]["id"] == str(head)
    assert table.refresh().metadata_location == older


def write_with_a_slow_clock(lake, table, commits):
    """Version 1 appends, by a writer whose clock is 50 s behind. lakepin sees them all at once."""
    copy = lake.catalog.register_table("unseen.frames", table.refresh().metadata_location)
    for first in range(300, 300 + 10 * commits, 10):
        copy.append(frames(first, 10))
        path = path_of(lake, copy.metadata_location)
        metadata = json.loads(path.read_text())
        metadata["last-updated-ms"] -= 50_000
        path.write_text(json.dumps(metadata))
        copy.refresh()
    lake.catalog.drop_table("unseen.frames")
    with lake.catalog.engine.begin() as catalog:
        catalog.exec_driver_sql(
            "UPDATE iceberg_tables SET metadata_location = ?", (copy.metadata_location,)
        )
    return str(copy.metadata.current_snapshot_id)


def test_a_slow_clock_makes_a_table_of_format_1_seem_neither_older_nor_newer(own_service):
    service = own_service(nodes=1)
    short_log = {"format-version": "1", "write.metadata.previous-versions-max": "1"}
    lake, (table, _) = service.lake, indexed(service, properties=short_log)
    lake.catalog.create_namespace("unseen")
    stop(service.indexers[0])
    copy_catalog(lake, "catalog", "older")
    head = write_with_a_slow_clock(lake, table, 3)
    service.start_indexer(0)
    service.catch_up(table)
    assert "older table" not in (service.folder / "indexer-0.log").read_text()
    copy_catalog(lake, "older", "catalog")
    await_a_look(lake)
    assert service.search(table, limit=1)["snapshot"]["id"] == head


def test_a_slow_clock_makes_no_skipped_snapshot_older_than_the_index(own_service, monkeypatch):
    service, real_time = own_service(nodes=1), time.time
    with monkeypatch.context() as fast_clock:
        fast_clock.setattr(time, "time", lambda: real_time() + 50)
        table = service.lake.create_table(NAME, frames(0, 300), properties={"format-version": "1"})
    service.index(table, *FRAME_INDEX)
    stop(service.indexers[0])
    for first in range(300, 318):
        writer.append(table, frames(first, 1))
    skipped = {"exact": str(table.history()[1].snapshot_id)}
    service.start_indexer(0)
    eventually(lambda: outcome(service, table, snapshot=skipped) == "ok", timeout=30)
    assert service.search(table, snapshot=skipped, count=True)["count"] == 301


def test_a_dropped_index_does_not_come_back_for_an_old_copy(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    copy = lake.catalog.register_table("robots.yesterday", table.metadata_location)
    lake.lakepin("index", "drop", NAME, "--purge")
    assert lake.lakepin("index", "status", "robots.yesterday", check=False).returncode == 3
    assert outcome(service, copy) == "not_found" and not index_files(folder)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_the_properties_of_a_dropped_index_do_not_replace_its_successor(own_service, is_restarted):
    """Spark's CREATE OR REPLACE commits the properties that the table had when it began."""
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    dropped, at_first = index_folder(lake, table), dict(table.properties)
    lake.lakepin("index", "drop", NAME, "--purge")
    service.index(table, "--text=notes")
    await_record(lake, table)
    successor = index_status(lake, table)["id"]
    if is_restarted:
        stop(service.indexers[0])
    with table.refresh().transaction() as replacing:
        replacing.remove_properties(*table.properties).set_properties(at_first)
    assert index_status(lake, table)["id"] == successor
    if is_restarted:
        service.start_indexer(0)
    writer.append(table, frames(300, 100))
    check(service, table, [{"text": {"query": "cup"}}])
    eventually(lambda: successor in table.refresh().properties["lakepin.index"])
    assert not index_files(dropped)


def test_a_drop_through_another_address_needs_that_to_be_bound(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    through_the_link = f"--catalog={second_address(lake)}"
    check_needs_binding(lake, table, through_the_link)
    lake.lakepin("index", "bind", NAME, "--add", through_the_link)
    lake.lakepin("index", "drop", NAME, "--purge", through_the_link)
    eventually(lambda: not index_files(folder))


def test_a_drop_spares_a_kept_snapshot_from_before_the_index(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    first = table.metadata.current_snapshot_id
    writer.append(table, frames(300, 100))
    service.index(table, *FRAME_INDEX)
    table.refresh().manage_snapshots().rollback_to_snapshot(first).commit()
    service.catch_up(table)
    lake.lakepin("keep", name, "paper")
    writer.append(table, frames(400, 100))
    assert lake.lakepin("keep", name, "--list").stdout.split()[-1] == "yes"
    assert "paper" in lake.lakepin("index", "drop", name, check=False).stderr


@pytest.mark.parametrize("change", ["rename", "relocation"])
def test_a_table_keeps_its_index_in_a_backup_from_before_it_moved(own_service, change):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    copy_catalog(lake, "catalog", "backup")
    moved = table
    if change == "rename":
        moved = lake.catalog.rename_table(NAME, "robots.renamed")
    else:
        relocate(lake, table, "s3://lake/tables/robots/moved")
    head = writer.append(moved, frames(300, 100))
    eventually(lambda: str(head) in (folder / "state.json").read_text())
    stop(service.indexers[0])
    copy_catalog(lake, "backup", "catalog")
    assert index_folder(lake, table) == folder


def test_an_indexer_at_the_old_address_only_delays_a_move(own_service):
    service = own_service(nodes=0)
    lake, table = service.lake, service.lake.create_table(NAME, frames(0, 300))
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    lake.lakepin("keep", NAME, "paper")
    uri = copy_catalog(lake, "catalog", "moved")
    check_needs_binding(lake, table, f"--catalog={uri}")
    lake.lakepin("index", "bind", NAME, f"--catalog={uri}")
    alter = ["index", "alter", NAME, "--add-filter=video_uri", f"--catalog={uri}"]
    assert "stop them" in lake.lakepin(*alter, check=False).stderr
    await_a_look(lake)
    stop(service.indexers[0])
    lake.lakepin(*alter)
    moved = own_service(nodes=1, LAKEPIN_CATALOG=uri)
    assert outcome(moved, table, snapshot={"ref": "paper"}) == "ok"
    eventually(lambda: outcome(moved, table, filter="video_uri LIKE 's3%'") == "ok")


@pytest.mark.parametrize("change", ["rename", "relocation"])
def test_a_table_that_takes_no_commits_keeps_its_index_when_it_moves(own_lake, own_service, change):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 300))
    with ReadOnly(lake.catalog).serving() as uri:
        lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_ALLOW_LOCATION": "s3://lake"}
        service = own_service(nodes=1)
        service.index(table, *FRAME_INDEX)
        folder, first = index_folder(lake, table), table.metadata.current_snapshot_id
        if change == "relocation":
            relocate(lake, table, "s3://lake/elsewhere/frames")
            writer.append(table, frames(300, 100))
            service.catch_up(table)
        stop(service.indexers[0])
        writer.append(table, frames(400, 100))
        writer.expire(table, first)
        if change == "rename":
            table = lake.catalog.rename_table(NAME, "robots.renamed")
        assert index_folder(lake, table) == folder
        service.start_indexer(0)
        check(service, table)


def test_an_alter_undoes_that_of_a_clone_at_the_same_address(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri")
    copy_catalog(lake, "catalog", "original")
    lake.lakepin("index", "alter", NAME, "--remove=notes,video_uri")
    lake.lakepin("keep", NAME, "rehearsal")
    copy_catalog(lake, "original", "catalog")
    writer.append(table, frames(300, 100))
    service.start_indexer(0)
    eventually(lambda: index_status(lake, table)["pending"] is None)
    lake.lakepin("index", "alter", NAME, "--add-text=notes", "--add-filter=video_uri")
    eventually(lambda: outcome(service, table, filter="video_uri LIKE 's3%'") == "ok")
    check(service, table, [{"text": {"query": "cup"}}])


def test_a_command_of_an_outdated_clone_does_not_let_it_drop_the_index(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    copy_catalog(lake, "catalog", "clone")
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    stop(service.indexers[0])
    copy_catalog(lake, "clone", "catalog")
    writer.append(table, frames(400, 100))
    check_needs_binding(lake, table)
    assert are_all_there(objects)


@pytest.mark.parametrize("change", ["rename", "relocation"])
@pytest.mark.parametrize("is_marker_lost", [False, True])
def test_index_create_brings_back_the_index_of_a_table_that_takes_no_commits(
    own_lake, own_service, change, is_marker_lost
):
    lake, short_log = own_lake, {"write.metadata.previous-versions-max": "2"}
    table = lake.create_table(NAME, frames(0, 300), properties=short_log)
    with ReadOnly(lake.catalog).serving() as uri:
        lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_ALLOW_LOCATION": "s3://lake"}
        service = own_service(nodes=1)
        service.index(table, *FRAME_INDEX)
        folder = index_folder(lake, table)
        stop(service.indexers[0])
        if change == "rename":
            table = lake.catalog.rename_table(NAME, "robots.renamed")
        else:
            relocate(lake, table, "s3://lake/elsewhere/frames")
        for start in range(300, 340, 10):
            writer.append(table, frames(start, 10))
        if is_marker_lost:
            (folder.parents[1] / f"{table.metadata.table_uuid}.json").unlink()
        lake.lakepin("index", "create", ".".join(table.name()), *FRAME_INDEX)
        assert index_folder(lake, table) == folder
        service.start_indexer(0)
        check(service, table)


def test_a_clone_at_the_same_address_spares_an_index_whose_indexers_are_down(own_service):
    service = own_service(nodes=1)
    lake, (table, objects) = service.lake, indexed(service)
    stop(service.indexers[0])
    copy_catalog(lake, "catalog", "original")
    lake.lakepin("index", "drop", NAME)
    copy_catalog(lake, "original", "catalog")
    assert are_all_there(objects)
    with nothing_rebuilt(lake):
        service.start_indexer(0)
        lake.lakepin("index", "bind", NAME)
        check(service, table)


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_snapshot_that_a_restore_has_lost_is_not_the_present_head(own_service, is_renamed):
    """W181. Under another name, the restore also takes the index from the table."""
    service = own_service(nodes=1)
    table = service.lake.create_table(NAME, frames(0, 10))
    backup = table.metadata_location
    service.index(table, "--filter=frame_id")
    service.restart_node(0, LAKEPIN_CATALOG=second_address(service.lake))
    writer.append(table, frames(10, 10))
    service.catch_up(table)
    stop(service.indexers[0])
    if is_renamed:
        table = service.lake.catalog.rename_table(NAME, "robots.renamed")
        service.catch_up(table)
    point_at(table, backup)
    restored = str(table.refresh().metadata.current_snapshot_id)
    for request in ({"max_staleness_ms": 0}, {"snapshot": {"ref": "main"}}):
        with suppress(Refused):
            answer = service.search(table, deadline_ms=2000, **request)
            assert not is_renamed and answer["snapshot"]["id"] == restored
