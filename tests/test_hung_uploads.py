"""H50: an indexer whose uploads hang does not keep the work from one that is well."""

import pytest
from harness import FRAME_INDEX, Lake, Service, eventually, frames

HANG = {"fault": "stall", "stall_ms": 600_000, "methods": ["PUT"], "key": "/objects/"}
# The time that a planner has whose commits fail.
TAKEOVER_SECONDS = 20


@pytest.fixture
def indexed(tmp_path):
    """The planner has the key `first`, and a second indexer is at hand."""
    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table("robots.frames", frames(0, 100))
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="first")
        service.index(table, *FRAME_INDEX)
        service.start_indexer(1, AWS_ACCESS_KEY_ID="second")
        eventually(lambda: lake.store_stats(client="second", key="/work/")["requests"])
        yield lake, service, table


def await_rows(service, rows):
    eventually(lambda: service.status("robots.frames")["rows"] == rows, timeout=TAKEOVER_SECONDS)


@pytest.mark.parametrize("rows", [10, 60_000], ids=["run by the planner", "claimed"])
def test_another_indexer_takes_the_planning_and_the_tasks(indexed, rows):
    lake, service, table = indexed
    lake.store("faults", [HANG | {"client": "^first"}])
    for commit in range(3):
        table.append(frames(100 + commit * rows, rows))
        await_rows(service, 100 + (commit + 1) * rows)


def test_indexing_goes_on_after_the_uploads_of_all_have_hung(indexed):
    lake, service, table = indexed
    lake.store("faults", [HANG])
    table.append(frames(100, 10))
    logs = [service.folder / f"indexer-{number}.log" for number in range(2)]
    eventually(lambda: all("is now the planner" in log.read_text() for log in logs))
    lake.store("faults", [])
    await_rows(service, 110)


def test_indexers_whose_uploads_are_all_slow_do_not_oust_each_other_for_ever(indexed):
    lake, service, table = indexed
    lake.store("faults", [HANG | {"stall_ms": 7000}])
    table.append(frames(100, 10))
    service.catch_up(table)


def test_the_probes_of_slow_uploads_add_little_to_the_stores_load(indexed):
    """H73. Sixteen indexers' probes took most of a slow store, and so called for each other."""
    lake, service, table = indexed
    lake.store("reset")
    lake.store("faults", [HANG | {"stall_ms": 2200}])
    table.append(frames(100, 10))
    service.catch_up(table)
    assert lake.store_stats(key="/objects/")["bytes_written"] < 500_000
