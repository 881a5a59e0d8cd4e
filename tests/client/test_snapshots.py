"""The Python client reads its own writes, and never goes back."""

import sqlite3
from contextlib import closing, suppress

import pytest
from harness import FRAME_INDEX, Service, eventually, frames
from pyiceberg.table.update import RemoveSnapshotRefUpdate

import lakepin


@pytest.fixture
def table(lake, service, request):
    table = lake.create_table(f"robots.{request.node.name}", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    return table


def handle_on(urls, table, **options):
    return lakepin.Client(urls, **options).table(".".join(table.name()))


def rows(handle, **query):
    return handle.search(count=True, **query).count


def test_one_argument_reads_a_write(service, table):
    handle, first = handle_on(service.urls, table), table.current_snapshot()
    forms = [lambda: table, table.current_snapshot, lambda: table.current_snapshot().snapshot_id]
    for appends, written in enumerate(forms, 1):
        table.refresh().append(frames(100 * appends, 100))
        assert rows(handle, at_least=written()) == 100 * (appends + 1)
    assert rows(handle, snapshot=first) == 100
    assert rows(handle) == rows(handle, at_least=first) == 400


def test_a_table_without_a_snapshot_answers(lake, service):
    table = lake.create_table("robots.empty", frames(0, 1)[:0])
    service.index(table, *FRAME_INDEX)
    result = handle_on(service.urls, table).search(at_least=table)
    assert (len(result), result.snapshot) == (0, None)


def test_a_node_that_is_behind_is_passed_over(lake, service, table):
    # A node of its own, on a copy of the catalog that hears of no later commit.
    # The indexer may be committing, so the file cannot simply be copied.
    with closing(sqlite3.connect(lake.folder / "catalog.db")) as catalog:
        catalog.execute("VACUUM INTO ?", [str(copy := lake.folder / "stale.db")])
    with Service(lake, nodes=1, indexers=0, LAKEPIN_CATALOG=f"sqlite:///{copy}") as stale:
        stale.catch_up(table)
        first = table.current_snapshot()
        table.append(frames(100, 100))
        service.catch_up(table)
        handle = handle_on([*stale.urls, service.urls[0]], table, timeout_s=600)
        assert rows(handle, at_least=table) == 200
        for query in [{}, {}, {"at_least": first}, {"at_least": first}]:
            assert rows(handle, **query) == 200
        assert rows(handle_on(stale.urls, table)) == 100


def test_only_a_rollback_takes_it_back(service, table):
    handle, first = handle_on(service.urls, table), table.current_snapshot()
    for appends in (1, 2):
        table.refresh().append(frames(100 * appends, 100))
        assert rows(handle, at_least=table) == 100 * (appends + 1)
    abandoned = table.current_snapshot()
    table.refresh().manage_snapshots().rollback_to_snapshot(first.snapshot_id).commit()
    service.catch_up(table)
    assert rows(handle) == 100
    with pytest.raises(lakepin.SnapshotAbandoned):
        handle.search(at_least=abandoned)


def test_it_follows_a_table_that_was_made_again(lake, service, table):
    handle = handle_on(service.urls, table)
    table.append(frames(100, 100))
    assert rows(handle, at_least=table) == 200
    lake.catalog.drop_table(table.name())
    service.index(lake.create_table(handle.name, frames(0, 7)), *FRAME_INDEX)
    assert rows(handle) == 7


def test_it_follows_a_new_table_although_the_wait_takes_all_its_time(lake, service, table):
    handle = handle_on(service.urls, table, timeout_s=3)
    assert eventually(lambda: rows_if_in_time(handle)) == 100
    lake.catalog.drop_table(table.name())
    service.index(lake.create_table(handle.name, frames(0, 7)), *FRAME_INDEX)
    assert eventually(lambda: rows_if_in_time(handle), timeout=40) == 7


def rows_if_in_time(handle):
    with suppress(lakepin.TemporaryError):
        return rows(handle)


def test_a_write_that_is_never_indexed_is_a_typed_error(service, table):
    handle = handle_on(service.urls, table, timeout_s=1)
    with pytest.raises(lakepin.IndexBehind, match="snapshot 5"):
        handle.search(at_least=5)


def test_as_of_takes_a_time_or_its_text(service, table):
    handle = handle_on(service.urls, table)
    then = handle.search().snapshot.committed_at
    table.refresh().append(frames(100, 100))
    assert rows(handle, at_least=table) == 200
    for time in (then, then.replace(tzinfo=None), then.isoformat()):
        assert rows(handle, as_of=time) == 100


@pytest.mark.parametrize("count", [0, 7])
def test_it_follows_an_older_table_that_takes_the_name(lake, service, count):
    other = lake.create_table(f"robots.rebuilt_{count}", frames(0, 7)[:count])
    table = lake.create_table(f"robots.swapped_{count}", frames(0, 100))
    for each in (other, table):
        service.index(each, *FRAME_INDEX)
    handle = handle_on(service.urls, table, timeout_s=20)
    assert rows(handle) == 100
    lake.catalog.rename_table(handle.name, f"robots.backup_{count}")
    table = lake.catalog.rename_table(other.name(), handle.name)
    service.catch_up(table)
    assert rows(handle) == count


def test_it_goes_on_once_its_snapshot_is_no_ancestor_that_can_be_traced(service, table):
    handle = handle_on(service.urls, table)
    assert rows(handle) == 100
    # This is how engines commit `CREATE OR REPLACE TABLE`.
    table.catalog.commit_table(table, (), (RemoveSnapshotRefUpdate(ref_name="main"),))
    table.refresh().append(frames(0, 7))
    assert table.current_snapshot().parent_snapshot_id is None
    service.catch_up(table)
    assert rows(handle) == 7


def test_format_1_is_not_ordered_by_its_writers_clocks(lake, service):
    table = lake.create_table("robots.first", frames(0, 100), properties={"format-version": "1"})
    service.index(table, *FRAME_INDEX)
    handle = handle_on(service.urls, table, timeout_s=20)
    assert rows(handle) == 100
    with table.refresh().transaction() as transaction:
        transaction.append(frames(100, 7))
        added, *others = transaction._updates
        earlier = {"timestamp_ms": table.current_snapshot().timestamp_ms - 20_000}
        slow = added.model_copy(update={"snapshot": added.snapshot.model_copy(update=earlier)})
        transaction._updates = (slow, *others)
    assert rows(handle, at_least=table) == rows(handle) == 107


def test_a_lagging_node_with_a_later_time_does_not_take_it_back(service, table, monkeypatch):
    handle, post = handle_on(service.urls, table, timeout_s=2), lakepin.nodes.Attempt.post
    lagging = service.status(table)
    lagging["snapshot"]["committed_at"] = "2999-01-01T00:00:00Z"
    table.append(frames(100, 100))
    assert rows(handle, at_least=table) == 200

    def behind(attempt, path, request):
        if "snapshot" in request:
            raise lakepin.IndexBehind("not yet")
        return post(attempt, path, request | {"snapshot": {"exact": lagging["snapshot"]["id"]}})

    monkeypatch.setattr(lakepin.nodes.Attempt, "post", behind)
    monkeypatch.setattr(lakepin.nodes.Attempt, "get", lambda *_: lagging | {"lag_ms": 0})
    with pytest.raises(lakepin.IndexBehind):
        rows(handle)
