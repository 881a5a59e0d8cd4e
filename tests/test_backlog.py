"""Query nodes copy a backlog's segments while the rest of it is still being built."""

import numpy as np
import pyarrow as pa
from harness import Service, eventually
from test_metrics import metrics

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
