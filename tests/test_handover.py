"""Queries stay warm while segments move between nodes."""

import numpy as np
from harness import FRAME_INDEX, Service, frames
from harness.processes import eventually

INDEX_OBJECTS = "/objects/"


def test_former_owners_answer_until_the_new_ones_have_copied_their_segments(lake):
    service = Service(lake, nodes=5, AWS_ACCESS_KEY_ID="service")
    table = lake.create_table("robots.frames", frames(0, 8000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=200")
    random = np.random.default_rng(1)

    def rank():
        vector = {"values": random.normal(size=32).tolist()}
        explain = service.search(table, node=0, vector=vector, select=[], explain=True)["explain"]
        return next(stage for stage in explain["stages"] if stage["name"] == "rank")

    def reads():
        return lake.store_stats(client="service", key=INDEX_OBJECTS)["requests"]

    def is_quiet(counts):
        counts.append(reads())
        return counts[-3:] == [counts[-1]] * 3

    counts = []
    eventually(lambda: rank()["nodes"] == 5)
    eventually(lambda: is_quiet(counts), every=1)

    lake.store("faults", json=[{"fault": "stall", "stall_ms": 60_000, "key": INDEX_OBJECTS}])
    service.nodes[4].terminate()
    eventually(lambda: service.status(table)["nodes"] == 4 and reads() > counts[-1])
    for _ in range(5):
        assert rank()["store_requests"] == 0
    lake.store("faults", json=[])
