"""Open bugs that make queries fail, wait or cost too much."""

import time

import pytest
from harness import Lake, Service, eventually, known_bug
from harness.job import behind_rest
from harness.lake import s3_settings
from harness.small import indexed, rows, stop_indexer
from test_metrics import metrics


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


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
