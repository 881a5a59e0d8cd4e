"""Queries stay warm while segments move between nodes."""

import numpy as np
import pytest
from harness import FRAME_INDEX, Lake, Service, frames
from harness.processes import eventually

INDEX_OBJECTS = "/objects/"
TABLE = "robots.frames"
SEGMENTS = 40
RANDOM = np.random.default_rng(1)


@pytest.fixture
def service(module_folder, request):
    """Five nodes that have copied their shares of the segments."""
    with Lake(module_folder / request.node.name) as lake:
        service = Service(lake, nodes=5, AWS_ACCESS_KEY_ID="service")
        table = lake.create_table(TABLE, frames(0, 8000))
        service.index(table, *FRAME_INDEX, "--max-segment-rows=200")
        eventually(lambda: stages(service)["rank"]["nodes"] == 5)
        counts = []
        eventually(lambda: counts.append(reads(lake)) or counts[-3:] == [counts[-1]] * 3, every=1)
        yield service


def stages(service, node=0, **request):
    vector = {"values": RANDOM.normal(size=32).tolist()}
    request = {"vector": vector, "select": []} | request
    answer = service.search(TABLE, node=node, explain=True, **request)
    return {stage["name"]: stage for stage in answer["explain"]["stages"]}


def reads(lake):
    return lake.store_stats(client="service", key=f"{INDEX_OBJECTS}|parquet$")["requests"]


def stall_copies(lake):
    """The largest of the index's objects are its segments."""
    objects = sorted(lake.objects.rglob("objects/*"), key=lambda path: path.stat().st_size)
    segments = "|".join(path.name for path in objects[-SEGMENTS:])
    lake.store("faults", json=[{"fault": "stall", "stall_ms": 60_000, "key": segments}])


def test_former_owners_answer_until_the_new_ones_have_copied_their_segments(service):
    before = reads(service.lake)
    stall_copies(service.lake)
    service.nodes[4].terminate()
    eventually(lambda: service.status(TABLE)["nodes"] == 4 and reads(service.lake) > before)
    for _ in range(5):
        assert stages(service)["rank"]["store_requests"] == 0


def test_a_node_that_returns_with_an_empty_disk_leaves_its_segments_to_the_warm(service):
    service.nodes[4].kill()
    service.nodes[4].wait()
    stall_copies(service.lake)
    service.start_node(4)
    eventually(lambda: service.status(TABLE, node=4)["segments"] == SEGMENTS)
    for node in range(5):
        assert stages(service, node)["rank"]["store_requests"] == 0


def test_second_owners_have_the_narrow_columns_of_a_failed_node(service):
    service.nodes[4].kill()
    service.nodes[4].wait()
    rows = stages(service, vector=None, select=["frame_id", "model"], limit=8000)["rows"]
    assert rows["store_requests"] == 0
