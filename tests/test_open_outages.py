"""Open bugs that make queries fail, wait or cost too much."""

import pytest
from harness import Lake, Service, eventually
from harness.small import rows
from test_metrics import metrics


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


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
