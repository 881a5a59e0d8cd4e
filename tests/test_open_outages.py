"""Open bugs that make queries fail, wait or cost too much."""

import re

import pytest
from harness import Lake, Service, eventually, known_bug
from harness.job import behind_rest
from harness.small import rows
from pyiceberg.exceptions import ForbiddenError
from test_metrics import metrics


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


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
