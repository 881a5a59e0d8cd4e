"""One stalled segment or one indexer's full disk should stay its own trouble."""

import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from harness import LAKEPIN, Lake, Refused, Service, eventually, vectors
from harness.known_bugs import known_bug

import lakepin

ENDLESS = " OR ".join(f"log LIKE '%{'x_' * 490}y{it}%'" for it in range(200))


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def random_rows(count, dimensions):
    values = np.random.default_rng(0).normal(size=(count, dimensions)).astype("float32")
    return pa.table({"id": range(count), "group": np.arange(count) // 5, "v": vectors(values)})


@pytest.mark.own_cores
def test_one_stalled_segment_leaves_a_partial_answer_the_hits_of_the_others(lake):
    service = Service(lake, nodes=1, memory="0", disk="0")
    table = lake.create_table("robots.frames", random_rows(4000, 16))
    service.index(table, "--vector=v", "--filter=id,group", "--max-segment-rows=1000")
    request = {"vector": {"values": [1] * 16}, "distinct_by": "group", "allow_partial": True}
    segment = max(lake.objects.rglob("objects/*"), key=lambda path: path.stat().st_size)
    lake.store("faults", [{"fault": "stall", "stall_ms": 60_000, "key": segment.name}])
    lake.store("config", min_ms=200, max_ms=200)
    answer = service.search(table, **request, deadline_ms=10_000)
    assert len(answer["hits"]) == 10
    assert [it["segment"] for it in answer["skipped"]] == [segment.name]


def test_another_querys_stalled_read_gets_no_segment_skipped_early(lake):
    service = Service(lake, nodes=1, disk="0", LAKEPIN_THREADS="2")
    logs = lake.create_table("robots.logs", pa.table({"log": ["x " * 2_000_000]}))
    service.index(logs, "--filter=log")
    service.index(lake.create_table("robots.other", random_rows(100, 512)), "--filter=id")
    lake.store("faults", [{"fault": "stall", "stall_ms": 60_000, "key": "other.*/data/"}])

    def seconds_until_skipped():
        began = time.monotonic()
        with suppress(Refused):
            service.search(logs, filter=ENDLESS, allow_partial=True, deadline_ms=6000)
        return time.monotonic() - began

    with ThreadPoolExecutor() as pool:
        for _ in range(3):
            lake.store("reset")
            pool.submit(service.search, "robots.other", select=["v"], deadline_ms=7000)
            eventually(lambda: lake.store_stats(key="other.*/data/")["requests"])
            assert seconds_until_skipped() > 5


@pytest.mark.parametrize("zeros", [0, 400_000], ids=["pictures", "compressed"])
def test_rows_that_outgrow_the_light_lane_are_read_once(lake, zeros):
    service, random = (
        Service(lake, nodes=1, memory="0"),
        np.random.default_rng(0),
    )
    values = [random.bytes(400_000) + bytes(zeros) for _ in range(70 if zeros else 100)]
    rows = pa.table({"id": range(len(values)), "jpeg": values})
    properties = {"write.parquet.page-row-limit": "1"}
    table = lake.create_table("robots.frames", rows.slice(0, 0), properties=properties)
    for first in range(0, len(rows), 10):
        table.append(rows.slice(first, 10))
    service.index(table, "--filter=id")
    service.search(table, filter="id % 10 = 0", select=["jpeg"])
    lake.store("reset")
    handle = lakepin.Client(service.urls).table("robots.frames")
    assert len(handle.search(limit=100, select=["jpeg"], deadline_ms=60_000)) == len(rows)
    with known_bug("B183", "^AssertionError: assert", when=zeros > 0):
        assert lake.store_stats(key="parquet$")["bytes_read"] < 410_000 * len(rows)


@pytest.mark.own_cores
def test_a_heavy_query_gets_its_share_of_a_core_beside_another_program(lake):
    service, core = Service(lake, nodes=1), min(os.sched_getaffinity(0))
    logs = lake.create_table("robots.logs", pa.table({"log": ["x " * 2_000_000]}))
    service.index(logs, "--filter=log")
    node = service.nodes[0]
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), {core})
    other = service.start("other", ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])

    def ticks():
        stats = (Path(f"/proc/{it.pid}/stat").read_text() for it in (node, other))
        return np.array([int(it.split()[13]) for it in stats])

    before = ticks()
    with suppress(Refused):
        service.search(logs, filter=ENDLESS, exact=True, deadline_ms=5000)
    of_node, of_other = ticks() - before
    with known_bug("H145", "^AssertionError: assert"):
        assert of_node > 0.8 * of_other


def test_waiting_for_an_alter_outlasts_one_indexers_full_disk(lake):
    service = Service(lake, nodes=0, indexers=0)
    planner = service.start("planner", ["env", "--ignore-signal=XFSZ", LAKEPIN, "indexer"])
    service.index(lake.create_table("robots.frames", random_rows(40_000, 768)), "--vector=v")
    # The healthy one must not be done before the planner has met its trouble.
    lake.store("faults", [{"fault": "stall", "stall_ms": 500, "client": "healthy"}])
    service.start_indexer(0, AWS_ACCESS_KEY_ID="healthy")
    resource.prlimit(planner.pid, resource.RLIMIT_FSIZE, (1 << 20, resource.RLIM_INFINITY))
    lake.lakepin("index", "alter", "robots.frames", "--metric=l2", "--wait")
