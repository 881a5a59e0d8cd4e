"""How several indexers share a table's tasks."""

import re
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.checks import index_folder, index_status, refusal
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


def test_a_planner_with_less_memory_goes_on_with_a_first_indexing(own_lake: Lake) -> None:
    service = Service(own_lake, nodes=0, indexers=0)
    table = own_lake.create_table("robots.frames", pa.table({"id": pa.array([], pa.int64())}))
    for first in range(0, 1_000_000, 125_000):
        table.append(pa.table({"id": np.arange(first, first + 125_000)}))
    held_up = next(iter(writer.locations(table))).rpartition("/")[2]
    stall = {"fault": "stall", "stall_ms": 600_000, "client": "first", "key": held_up}
    own_lake.store("faults", [stall])
    own_lake.lakepin("index", "create", "robots.frames", "--filter=id")
    indexer = [LAKEPIN, "indexer", "--least-table-rows=10000000000"]
    planner = service.start("indexer-0", [*indexer, "--memory=1GiB"], AWS_ACCESS_KEY_ID="first")
    eventually(lambda: (index_status(own_lake, table)["progress"] or [0])[0] == 500_000)
    planner.kill()
    service.start("indexer-1", [*indexer, "--memory=300MiB"])
    eventually(lambda: index_status(own_lake, table)["state"] == "current")
    assert index_status(own_lake, table)["segments"] == 2


def test_the_first_file_holds_up_no_other_task(own_lake: Lake) -> None:
    service = Service(own_lake, nodes=0, indexers=0)
    table = own_lake.create_table("robots.frames", pa.table({"id": np.arange(500_000)}))
    [first] = writer.locations(table)
    table.append(pa.table({"id": np.arange(500_000, 1_000_000)}))
    stall = {"fault": "stall", "stall_ms": 600_000, "key": first.rpartition("/")[2]}
    own_lake.store("faults", [stall | {"client": "indexer"}])
    own_lake.lakepin("index", "create", "robots.frames", "--filter=id")
    indexer = [LAKEPIN, "indexer", "--least-table-rows=10000000000", "--memory=1GiB"]
    service.start("indexer-0", indexer, AWS_ACCESS_KEY_ID="indexer")
    eventually(lambda: (index_status(own_lake, table)["progress"] or [0])[0] == 500_000)


def test_an_idle_member_of_a_crowd_seldom_lists_between_two_steps(own_lake: Lake) -> None:
    service = Service(own_lake, nodes=0, indexers=0)
    table = own_lake.create_table("robots.frames", pa.table({"id": [1]}))
    own_lake.lakepin("index", "create", "robots.frames", "--filter=id")
    work = index_folder(own_lake, table) / "work" / "8"
    work.mkdir(parents=True, exist_ok=True)
    for number in range(3300):
        (work / f"{number:032x}.{'worker' if number < 300 else 'done'}").touch()
    (work / "planner").touch()
    # It cannot take the lease, however late the signs of life come.
    own_lake.store("faults", [{"fault": "forbidden", "methods": ["PUT"], "key": "/planner$"}])
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")

    def pages() -> int:
        operations = own_lake.store_stats(client="^indexer$")["operations"]
        return int(operations.get("List", {}).get("requests", 0))

    eventually(lambda: pages() >= 4)
    for _ in range(200):
        (work / "planner").touch()
        time.sleep(0.2)
    # A listing has four pages. Alone, it would list once a second.
    assert pages() <= 4 * 10


@pytest.mark.parametrize("late", ["parquet$", "deletes-"])
def test_an_indexer_sends_less_to_a_store_that_answers_too_late(own_lake: Lake, late: str) -> None:
    table = own_lake.create_table("robots.frames", pa.table({"id": [0]}))
    files = [writer.data_file(table, pa.table({"id": [it]})) for it in range(200)]
    writer.commit(table, files)
    if late == "deletes-":
        names = [(it.file_path, it.file_path.replace("/data/", "/data/deletes-")) for it in files]
        writer.commit(table, [writer.position_deletes(table, of, [0], at) for of, at in names])
    reads = {"client": "^indexer$", "key": late}
    own_lake.store("faults", [{"fault": "stall", "stall_ms": 6000, **reads}])
    Service(own_lake, nodes=0, AWS_ACCESS_KEY_ID="indexer")
    own_lake.lakepin("index", "create", "robots.frames", "--filter=id")
    eventually(lambda: own_lake.store_stats(**reads)["requests"])
    time.sleep(10)
    own_lake.store("reset")
    time.sleep(20)
    assert own_lake.store_stats(**reads)["requests"] < 100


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
