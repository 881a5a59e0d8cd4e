"""The work of `since` follows the rows that were written, whatever the index has done meanwhile."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import LAKEPIN, Lake, Service, eventually
from harness.job import behind_rest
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


def test_rows_that_a_new_name_mapping_changes_are_new(lake, service):
    """H635."""
    table, key = lake.create_table("since.mapped", rows_of([0])[:0]), "schema.name-mapping.default"
    with table.io.new_output(file := f"{table.location()}/data/imported.parquet").create() as out:
        pq.write_table(rows_of(range(ROWS)), out)
    table.add_files([file])
    whole = table.properties[key]
    without = json.dumps([it for it in json.loads(whole) if "site" not in it["names"]])
    table.transaction().set_properties({key: without}).commit_transaction()
    service.index(table, "--filter=frame_id,site")
    first = head_of(table)
    writer.append(table, rows_of([ROWS]))
    service.catch_up(table)
    table.refresh().transaction().set_properties({key: whole}).commit_transaction()
    writer.append(table, rows_of([ROWS + 1]))
    service.catch_up(table)
    answer = service.search(table, filter="frame_id > 9 OR site = 0", since=since(first), limit=99)
    assert ids_of(answer) == [0, 5, ROWS, ROWS + 1]


def test_an_id_in_a_flag_needs_no_catalog(tmp_path):
    """W604."""
    with Lake(tmp_path) as lake, behind_rest(lake) as rest:
        table, service = lake.create_table("since.outage", rows_of([0])), Service(lake, nodes=1)
        service.index(table, "--filter=frame_id")
        rest.is_open = False
        flags = [f"--url={service.urls[0]}", f"--since={head_of(table)}", "--since-key=frame_id"]
        lake.lakepin("search", "since.outage", *flags, "--max-staleness-ms=600000")
