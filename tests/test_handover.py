"""Queries stay warm while segments move between nodes."""

import re
import signal

import numpy as np
import pytest
import requests
from harness import FRAME_INDEX, Lake, Refused, Service, frames, known_bug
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
        eventually(lambda: answering_nodes(service) == 5)
        await_quiet(lake)
        yield service


def stages(service, node=0, **request):
    vector = {"values": RANDOM.normal(size=32).tolist()}
    request = {"vector": vector, "select": []} | request
    answer = service.search(TABLE, node=node, explain=True, **request)
    return {stage["name"]: stage for stage in answer["explain"]["stages"]}


def answering_nodes(service, node=0):
    """A deep bulk ranking calls every first owner. A light query keeps to one side of them."""
    return stages(service, node, limit=200, priority="bulk")["rank"]["nodes"]


def reads(lake):
    return lake.store_stats(client="service", key=f"{INDEX_OBJECTS}|parquet$")["requests"]


def await_quiet(lake):
    counts = []
    eventually(lambda: counts.append(reads(lake)) or counts[-3:] == [counts[-1]] * 3, every=1)


def metric(service, node, name):
    metrics = service.http.get(f"{service.urls[node]}/metrics").text
    return sum(map(int, re.findall(rf"^lakepin_{name}\S* (\d+)", metrics, re.M)))


def bytes_read(service, node):
    return metric(service, node, "index_read_bytes_total")


def is_ready(service, node):
    return requests.get(f"{service.urls[node]}/readyz").ok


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
    service.wipe(4)
    stall_copies(service.lake)
    service.start_node(4)
    eventually(lambda: service.status(TABLE, node=4)["segments"] == SEGMENTS)
    for node in range(5):
        assert stages(service, node)["rank"]["store_requests"] == 0


def test_a_merged_segment_is_served_only_once_an_owner_has_it(module_folder):
    with Lake(module_folder / "merged") as lake:
        indexing = Service(lake, nodes=1)
        table = lake.create_table(TABLE, frames(0, 8000))
        indexing.index(table, *FRAME_INDEX, "--max-segment-rows=1000")
        service = Service(lake, nodes=1, indexers=0, AWS_ACCESS_KEY_ID="service")
        service.catch_up(table)
        eventually(lambda: stages(service)["rank"]["store_requests"] == 0)
        # The node is away while the segments are merged, so that the new one's copy can be held up.
        service.nodes[0].send_signal(signal.SIGSTOP)
        lake.lakepin("index", "alter", TABLE, "--max-segment-rows=100000")
        eventually(lambda: indexing.status(TABLE)["segments"] == 1)
        merged = max(lake.objects.rglob("objects/*"), key=lambda path: path.stat().st_size)
        stall = {"fault": "stall", "stall_ms": 60_000, "key": merged.name, "client": "service"}
        lake.store("faults", json=[stall])
        table.append(frames(8000, 10))
        indexing.catch_up(table)
        service.nodes[0].send_signal(signal.SIGCONT)
        eventually(lambda: service.status(TABLE)["rows"] == 8010)
        with known_bug("H621", "deadline_exceeded|store_unavailable"):
            stages(service, deadline_ms=3000)


def test_second_owners_have_the_narrow_columns_of_a_failed_node(service):
    service.nodes[4].kill()
    service.nodes[4].wait()
    rows = stages(service, vector=None, select=["frame_id", "model"], limit=8000)["rows"]
    assert rows["store_requests"] == 0


def test_a_node_that_the_store_refuses_is_not_ready_and_holds_up_nobody(service):
    service.nodes[4].terminate()
    service.nodes[4].wait()
    service.start_node(4, AWS_ACCESS_KEY_ID="stale")
    eventually(lambda: is_ready(service, 4) and answering_nodes(service) == 5)

    service.lake.store("faults", json=[{"fault": "forbidden", "client": "stale"}])
    table = service.lake.catalog.load_table(TABLE)
    table.append(frames(8000, 2000))
    head = {"at_least": str(table.current_snapshot().snapshot_id)}
    eventually(lambda: "this one cannot" in requests.get(f"{service.urls[4]}/readyz").text)
    for node in range(5):
        # Without the table's metadata, node 4 cannot check the commit and keeps its version (W219).
        snapshot, rows = (None, 8000) if node == 4 else (head, 10_000)
        answer = service.search(TABLE, node, select=["frame_id"], limit=10_000, snapshot=snapshot)
        assert len({hit["row"]["frame_id"] for hit in answer["hits"]}) == rows
        assert answering_nodes(service, node) <= 4
        assert is_ready(service, node) == (node != 4)

    service.lake.store("faults", json=[])
    eventually(lambda: is_ready(service, 4) and answering_nodes(service) == 5)


def test_when_the_store_refuses_all_nodes_they_answer_what_they_hold(service):
    # Vectors this long are not copied ahead of time.
    wide = service.lake.create_table("robots.wide", frames(0, 400, dimensions=512))
    service.index(wide, *FRAME_INDEX)
    eventually(lambda: all(is_ready(service, node) for node in range(5)))
    await_quiet(service.lake)
    service.lake.store("faults", json=[{"fault": "forbidden", "client": "service"}])
    for node in range(5):
        with pytest.raises(Refused, match="store_unavailable"):
            service.search(wide, node=node, select=["embedding"])
    for node in range(5):
        assert service.search(wide, node=node, limit=0, count=True)["count"] == 400
        assert is_ready(service, node)


def test_a_node_unmounts_what_other_nodes_take_over(service):
    def mounted():
        return metric(service, 0, "mounted_headers")

    for node in range(1, 5):
        service.nodes[node].terminate()
        service.nodes[node].wait()
    eventually(lambda: mounted() > SEGMENTS)
    for node in range(1, 5):
        service.start_node(node)
    eventually(lambda: mounted() < SEGMENTS * 0.6)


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
