"""A backlog takes bounded memory, and nodes copy its segments while the rest is being built."""

import re
from pathlib import Path

import numpy as np
import pyarrow as pa
from changes import writer
from changes.checks import index_status
from harness import Service, eventually
from test_metrics import metrics

CONSENTS = True

# Each commit is too large to share a task with the other.
ROWS = 150_000
VALUE_BYTES = 1000


def rows(count, value_bytes):
    random = pa.py_buffer(np.random.default_rng(count).bytes(count * value_bytes))
    values = pa.Array.from_buffers(pa.binary(value_bytes), count, [None, random])
    return pa.table({"value": values.cast(pa.binary())})


def test_finished_segments_are_copied_but_not_served_before_their_version_is_whole(lake):
    def count():
        return service.search(table, limit=0, count=True)["count"]

    def copied():
        return metrics(service, 0)["lakepin_index_read_bytes_total"]

    table = lake.create_table("backlog.rows", rows(10, 1))
    service = Service(lake, nodes=1)
    service.index(table, "--filter", "value")
    service.indexers[0].terminate()
    service.indexers[0].wait()
    with table.transaction() as transaction:
        # So many snapshots become one version.
        for _ in range(16):
            transaction.append(rows(10, 1))
        transaction.append(rows(ROWS, VALUE_BYTES))
        transaction.append(rows(ROWS + 1, 1))
    (last,) = (it.file for it in table.scan().plan_files() if it.file.record_count == ROWS + 1)
    stall = {"fault": "stall", "stall_ms": 600_000, "key": last.file_path.rpartition("/")[2]}
    lake.store("faults", [stall])
    service.start_indexer(0)
    eventually(lambda: copied() > ROWS * VALUE_BYTES)
    assert service.status(table)["rows"] == 10

    lake.store("faults", [])
    service.catch_up(table)
    assert count() == 2 * ROWS + 171
    assert copied() < 1.5 * ROWS * VALUE_BYTES


def test_a_backlog_of_upserts_takes_no_more_memory_than_one(lake):
    commits, each = 18, 200_000
    table = lake.create_table("backlog.upserts", pa.table({"id": [0], "part": [0]}))
    service = Service(lake, nodes=1)
    service.index(table, "--filter", "part")
    service.indexers[0].terminate()
    service.indexers[0].wait()
    for ids in np.random.default_rng(1).permutation(commits * each).reshape(commits, each):
        data = writer.data_file(table, pa.table({"id": ids, "part": np.ones(each, np.int64)}))
        writer.commit(table, [data, writer.equality_deletes(table, id=ids)], is_fast=True)
    # Each of these removes a row, wherever its hash lies.
    writer.commit(table, [writer.equality_deletes(table, id=np.arange(1, 5001))], is_fast=True)
    service.start_indexer(0, LAKEPIN_MEMORY="128MiB", LAKEPIN_THREADS="2")
    head = str(table.metadata.current_snapshot_id)
    eventually(lambda: index_status(lake, table)["indexed_snapshot"] == head, timeout=600)
    status = Path(f"/proc/{service.indexers[0].pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 500 * 1024
    service.catch_up(table)
    assert service.search(table, count=True, filter="part = 1")["count"] == commits * each - 5000
    assert service.search(table, count=True, filter="part = 0")["count"] == 0
