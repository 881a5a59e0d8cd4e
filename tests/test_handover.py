"""Queries stay warm while segments move between nodes."""

import re
import signal

import numpy as np
import pytest
from harness import FRAME_INDEX, Lake, Refused, Service, frames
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
        await_quiet(lake)
        yield service


def stages(service, node=0, **request):
    vector = {"values": RANDOM.normal(size=32).tolist()}
    request = {"vector": vector, "select": []} | request
    answer = service.search(TABLE, node=node, explain=True, **request)
    return {stage["name"]: stage for stage in answer["explain"]["stages"]}


def reads(lake):
    return lake.store_stats(client="service", key=f"{INDEX_OBJECTS}|parquet$")["requests"]


def await_quiet(lake):
    counts = []
    eventually(lambda: counts.append(reads(lake)) or counts[-3:] == [counts[-1]] * 3, every=1)


def bytes_read(service, node):
    metrics = service.http.get(f"{service.urls[node]}/metrics").text
    return sum(map(int, re.findall(r"^lakepin_index_read_bytes_total (\d+)", metrics, re.M)))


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


def test_in_a_large_cluster_no_coordinator_stands_in_for_silent_owners(module_folder):
    with Lake(module_folder / "large") as lake:
        service = Service(lake, nodes=20, AWS_ACCESS_KEY_ID="service", LAKEPIN_THREADS="2")
        service.index(lake.create_table(TABLE, frames(0, 2000)), *FRAME_INDEX)
        eventually(lambda: all(service.status(TABLE, node)["nodes"] == 20 for node in range(20)))
        await_quiet(lake)
        # This node has read the least, so it owns nothing.
        idle = min(range(20), key=lambda node: bytes_read(service, node))
        before, others = bytes_read(service, idle), set(range(20)) - {idle}
        for node in others:
            service.nodes[node].send_signal(signal.SIGSTOP)
        try:
            with pytest.raises(Refused, match="deadline_exceeded"):
                stages(service, idle, deadline_ms=1000)
            assert bytes_read(service, idle) == before
        finally:
            for node in others:
                service.nodes[node].send_signal(signal.SIGCONT)
        assert stages(service, idle)["rank"]
