"""A dropped index keeps its files for seven days, in which `index bind` brings it back."""

import pytest
from changes import writer
from changes.catalogs import NAME, are_all_there, indexed, stop
from changes.checks import (
    check,
    check_exact,
    has_no_index,
    index_files,
    index_folder,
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
    said = lake.lakepin("index", "drop", NAME, "--force").stdout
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
