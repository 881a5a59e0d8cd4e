"""One stalled segment or one indexer's full disk should stay its own trouble."""

import resource

import numpy as np
import pyarrow as pa
import pytest
from harness import LAKEPIN, Lake, Service, vectors


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path) as lake:
        yield lake


def random_rows(count, dimensions):
    values = np.random.default_rng(0).normal(size=(count, dimensions)).astype("float32")
    return pa.table({"id": range(count), "group": np.arange(count) // 5, "v": vectors(values)})


def test_one_stalled_segment_leaves_a_partial_answer_the_hits_of_the_others(lake):
    service = Service(lake, nodes=1, memory="0", disk="0")
    table = lake.create_table("robots.frames", random_rows(4000, 16))
    service.index(table, "--vector=v", "--filter=id,group", "--max-segment-rows=1000")
    request = {"vector": {"values": [1] * 16}, "distinct_by": "group", "allow_partial": True}
    segment = max(lake.objects.rglob("objects/*"), key=lambda path: path.stat().st_size)
    lake.store("faults", [{"fault": "stall", "stall_ms": 60_000, "key": segment.name}])
    lake.store("config", min_ms=200, max_ms=200)
    assert service.search(table, **request, deadline_ms=10_000)["hits"]


def test_waiting_for_an_alter_outlasts_one_indexers_full_disk(lake):
    service = Service(lake, nodes=0, indexers=0)
    planner = service.start("planner", ["env", "--ignore-signal=XFSZ", LAKEPIN, "indexer"])
    service.index(lake.create_table("robots.frames", random_rows(40_000, 768)), "--vector=v")
    # The healthy one must not be done before the planner has met its trouble.
    lake.store("faults", [{"fault": "stall", "stall_ms": 500, "client": "healthy"}])
    service.start_indexer(0, AWS_ACCESS_KEY_ID="healthy")
    resource.prlimit(planner.pid, resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
    lake.lakepin("index", "alter", "robots.frames", "--metric=l2", "--wait")
