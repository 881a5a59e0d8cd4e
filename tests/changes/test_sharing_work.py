"""How several indexers share a table's tasks."""

import re
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
from changes.checks import index_status, refusal
from harness import Lake, Service, eventually
from harness.processes import LAKEPIN

FILES, FILE_ROWS = 4, 40_000


def test_tasks_that_the_store_failed_go_back_to_the_workers(own_lake: Lake) -> None:
    service = Service(own_lake, nodes=1, indexers=0)
    table = own_lake.create_table("robots.frames", pa.table({"id": pa.array([], pa.int64())}))
    for first in range(0, FILES * FILE_ROWS, FILE_ROWS):
        table.append(pa.table({"id": range(first, first + FILE_ROWS)}))
    # The planner has room for one task, and is held up in it.
    held_up = {"fault": "stall", "stall_ms": 600_000, "client": "planner", "key": "/data/"}
    own_lake.store("faults", [held_up, {"fault": "forbidden", "client": "worker", "key": "/data/"}])
    own_lake.lakepin("index", "create", "robots.frames", "--filter=id")

    def logged(indexer: int, words: str) -> Callable[[], bool]:
        return lambda: words in (service.folder / f"indexer-{indexer}.log").read_text()

    def progress() -> list[int]:
        return index_status(own_lake, table)["progress"] or [0, 0]

    service.start("indexer-0", [LAKEPIN, "indexer", "--memory=1MiB"], AWS_ACCESS_KEY_ID="planner")
    eventually(logged(0, "is now the planner"))
    eventually(lambda: progress()[1] == FILES * FILE_ROWS)
    service.start_indexer(1, AWS_ACCESS_KEY_ID="worker")
    eventually(logged(1, "a task failed"))
    own_lake.store("faults", [held_up])
    others = (FILES - 1) * FILE_ROWS
    eventually(lambda: progress()[0] >= others)
    so_far = f"gone through {others} of {FILES * FILE_ROWS} rows (75%)"
    eventually(lambda: so_far in refusal(service, table).message)


def test_runs_over_many_random_keys_keep_to_the_indexers_memory(own_lake: Lake) -> None:
    service, random = Service(own_lake, nodes=1, indexers=0), np.random.default_rng(1)
    rows = pa.table({f"key_{n}": random.integers(2**62, size=1_500_000) for n in range(24)})
    table = own_lake.create_table("robots.frames", rows.slice(0, 0))
    for first in range(0, len(rows), 50_000):
        table.append(rows.slice(first, 50_000))
    indexer = service.start("indexer-0", [LAKEPIN, "indexer", "--memory=256MiB", "--threads=1"])
    service.index(table, f"--filter={','.join(rows.column_names)}", "--max-segment-rows=50000")
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)
    peak = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{indexer.pid}/status").read_text())
    assert peak and int(peak[1]) < 512 * 1024
    for row in random.integers(len(rows), size=10):
        answer = service.search(table, filter=f"key_7 = {rows['key_7'][row]}", select=["key_0"])
        assert [int(hit["row"]["key_0"]) for hit in answer["hits"]] == [rows["key_0"][row].as_py()]
