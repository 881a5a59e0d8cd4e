"""Open bugs that make queries fail, wait or cost too much."""

import os
import re
import time

import pytest
from changes import writer
from harness import Lake, Service, eventually, known_bug
from harness.job import behind_rest
from harness.lake import s3_settings
from harness.small import indexed, refusal, rows, stop_indexer
from pyiceberg.exceptions import ForbiddenError
from test_metrics import metrics


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def test_a_file_that_cannot_be_read_yet_costs_no_second_read_of_the_others(lake):
    service = Service(lake, nodes=1, indexers=0)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    table = indexed(service, "db.frames", rows([0]))

    def reads_of_the_first(failures):
        files = [writer.data_file(table, rows(range(1000))) for _ in range(4)]
        first, *_, last = (it.file_path.rpartition("/")[2] for it in files)
        lake.store("faults", [{"fault": "forbidden", "key": last, "times": failures}])
        writer.commit(table, files)
        service.catch_up(table)
        return lake.store_stats(client="indexer", key=first)["requests"]

    usual, beside_a_failure = reads_of_the_first(0), reads_of_the_first(3)
    with known_bug("H73", "^AssertionError"):
        assert beside_a_failure <= usual


def test_a_first_indexing_keeps_its_work_when_a_file_expires(lake):
    table = lake.create_table("db.frames", rows([0])[:0])
    lost, *others, late = (f"{table.location()}/data/{at:02}.parquet" for at in range(25))

    def add(*locations):
        writer.commit(table, [writer.data_file(table, rows(range(400)), it) for it in locations])

    def reads(location):
        return lake.store_stats(client="indexer", key=location[-16:])["requests"]

    add(lost, *others)
    lake.store("faults", [{"fault": "unavailable", "client": "indexer", "key": lost[-16:]}])
    service = Service(lake, nodes=1, indexers=0)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    lake.lakepin("index", "create", "db.frames", "--filter=id", "--max-segment-rows=3200")
    eventually(lambda: sum(reads(it) > 0 for it in others) >= 12)
    writer.commit(table, remove=[lost])
    writer.expire(table)
    lake.store("faults", [])
    add(late)
    service.catch_up(table)
    with known_bug("H769", "^AssertionError"):
        # One request reads such a file whole.
        assert sum(reads(it) > 1 for it in others) < 8


def test_a_closed_table_under_its_old_name_does_not_stop_a_renamed_one(lake):
    with behind_rest(lake) as rest:
        table = lake.create_table("db.frames", rows([1]))
        lake.lakepin("index", "create", "db.frames", "--filter=id")
        lake.catalog.rename_table(table.name(), "db.archive")
        lake.create_table("db.frames", rows([2]))
        answer = rest.answer

        def closed(method, target, *others):
            if re.search(r"/tables/frames\b", target):
                raise ForbiddenError("not yours")
            return answer(method, target, *others)

        rest.answer = closed
        with known_bug("H760", "not yours"):
            lake.lakepin("index", "bind", "db.archive")


def test_a_quiet_node_uses_the_latest_keys_that_it_was_vended(lake):
    def keys(name, life_s):
        expiry = str(int(1000 * (time.time() + life_s)))
        temporary = {"s3.session-token": "t", "s3.session-token-expires-at-ms": expiry}
        return s3_settings(lake.endpoint, name) | temporary

    with behind_rest(lake, vended=keys("first", 0)) as rest:
        # Without a disk, it reads a data file only for a query.
        service = Service(lake, nodes=1, disk="0")
        table = indexed(service, "db.frames", rows(range(2000), 1000))
        service.search(table, filter="id = 0", select=["id"])
        rest.vended = keys("second", 3600)
        service.search(table, limit=0, select=[], max_staleness_ms=0)
        stop_indexer(service)
        rest.is_open = False
        lake.store("faults", [{"fault": "forbidden", "client": "first"}])
        with known_bug("H761", "Refused"):
            service.search(table, filter="id = 1999", select=["picture"], deadline_ms=5000)


def test_a_killed_node_keeps_its_disk(lake):
    """B765."""
    service = Service(lake, nodes=0)
    table = lake.create_table("db.frames", rows(range(200_000)))
    lake.lakepin("index", "create", "db.frames", "--filter=id,picture", "--wait")
    service = Service(lake, nodes=1, indexers=0, AWS_ACCESS_KEY_ID="node")

    def bytes_read():
        service.catch_up(table)
        service.search(table, facets=["picture"], filter="id % 2 = 0", limit=0)
        return lake.store_stats(client="node", key="/objects/")["bytes_read"]

    first = bytes_read()
    eventually(lambda: metrics(service).get("lakepin_missing_bytes") == 0)
    service.restart_node(0, keeps_disk=True)
    assert bytes_read() < 1.5 * first
