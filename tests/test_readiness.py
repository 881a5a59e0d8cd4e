"""A starting node waits for a table only if another node would serve it better."""

import shutil

import pyarrow as pa
import pytest
import requests
from harness import Lake, Service, eventually

ROWS = pa.table({"id": range(100)})


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path) as lake:
        yield lake


def is_ready(service, node):
    return requests.get(f"{service.urls[node]}/readyz").ok


def started(lake, nodes, *names):
    service = Service(lake, nodes=nodes, LAKEPIN_THREADS="1")
    for name in names:
        service.index(lake.create_table(name, ROWS), "--filter=id")
    eventually(lambda: all(is_ready(service, node) for node in range(nodes)))
    return service


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_table_that_no_node_can_read_stops_no_rolling_restart(lake, is_deleted):
    service = started(lake, 5, "robots.frames", "team.scratch")
    if is_deleted:
        shutil.rmtree(next(lake.objects.glob("tables/team*/scratch")))
    else:
        lake.store("faults", [{"fault": "forbidden", "key": "tables/team"}])
    for node in range(5):
        service.restart_node(node)
        eventually(lambda node=node: is_ready(service, node))
        assert service.search("robots.frames", node=node, count=True)["count"] == len(ROWS)


def test_a_node_that_alone_cannot_mount_a_table_is_not_ready_before_it_can(lake):
    service = started(lake, 3, "robots.frames")
    lake.store("faults", [{"fault": "unavailable", "client": "unlucky", "key": "/objects/"}])
    service.restart_node(0, AWS_ACCESS_KEY_ID="unlucky", LAKEPIN_CACHE_DISK="0")

    def has_found_the_cause():
        assert not is_ready(service, 0)
        return "access to the store changed" in (service.folder / "node-0.log").read_text()

    eventually(has_found_the_cause, every=0.01)
    lake.store("faults", [])
    eventually(lambda: is_ready(service, 0), every=0.01)
    assert service.status("robots.frames")["error"] is None
