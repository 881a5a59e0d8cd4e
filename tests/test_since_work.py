"""The work of `since` follows the rows that were written, whatever the index has done meanwhile."""

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from harness import LAKEPIN, Service, eventually
from test_since import head_of, ids_of, since

ROWS = 200_000


@pytest.fixture(scope="module")
def service(lake):
    """Its segments grow as a large table's do."""
    service = Service(lake, nodes=2, indexers=0)
    service.start("indexer-0", [LAKEPIN, "indexer", "--least-table-rows=1000000000"])
    return service


def rows_of(ids):
    ids = np.array(ids)
    vectors = pa.ListArray.from_arrays(
        np.arange(len(ids) + 1, dtype=np.int32), (1 + ids % 7).astype(np.float32)
    )
    # Keys without order lie within the bounds of every segment.
    key = ids * 2_654_435_761 % 2**32
    return pa.table({"frame_id": ids, "key": key, "site": ids % 5, "embedding": vectors})


def new_rows(service, table, first):
    """With the bytes that nodes have sent each other to find them, of which a key takes several."""
    found, sent = set(), 0
    for node in service.nodes:
        answer = service.search(table, node, since=since(first, "key"), limit=99, explain=True)
        found.add(tuple(ids_of(answer)))
        sent += sum(stage["call_bytes"] for stage in answer["explain"]["stages"])
    (ids,) = found
    return list(ids), sent


@pytest.mark.parametrize("alter", ["--add-filter=site", "--add-vector=embedding"])
def test_an_alter_makes_no_row_a_candidate(lake, service, alter):
    """H635."""
    name = f"since.altered_{alter.partition('=')[2]}"
    table = lake.create_table(name, rows_of(range(ROWS)))
    service.index(table, "--filter=frame_id,key")
    first = head_of(table)
    writer.append(table, rows_of([ROWS]))
    service.catch_up(table)
    lake.lakepin("index", "alter", name, alter, "--wait")
    writer.append(table, rows_of([ROWS + 1]))
    service.catch_up(table)
    ids, sent = new_rows(service, table, first)
    assert ids == [ROWS, ROWS + 1] and sent < ROWS / 2


def test_a_merge_makes_no_row_a_candidate(lake, service):
    """H635. A row that has come back from a delete lies in an old file, and is new all the same."""
    table = lake.create_table("since.merged", rows_of([0]))
    service.index(table, "--filter=frame_id,key")
    # The eighth segment of one size starts a merge.
    for start in range(1, ROWS, 30_000):
        file = writer.data_file(table.refresh(), rows_of(range(start, start + 30_000)))
        writer.commit(table, [file])
        service.catch_up(table)
    undone = writer.position_deletes(table, file.file_path, [2, 3])
    writer.commit(table, [undone, writer.position_deletes(table, file.file_path, [7])])
    service.catch_up(table)
    first = head_of(table)
    writer.commit(table, [writer.position_deletes(table, file.file_path, [9])], [undone.file_path])
    service.catch_up(table)
    writer.commit(table, [writer.data_file(table, rows_of([1] * 30_000 + [2 * ROWS]))])
    service.catch_up(table)
    eventually(lambda: service.status(table)["segments"] <= 3)
    ids, sent = new_rows(service, table, first)
    assert ids == [start + 2, start + 3, 2 * ROWS] and sent < ROWS / 2
