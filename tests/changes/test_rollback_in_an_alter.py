"""A rollback brings a file back while an alter indexes a new column."""

import time

import pyarrow as pa
import pytest
from changes import writer
from harness import eventually

NAME, FILES, FILE_ROWS = "robots.frames", 4, 1000


@pytest.mark.parametrize("moment", ["before", "during"])
def test_a_file_that_a_rollback_brings_back_has_the_new_column(own_service, moment):
    service = own_service()
    lake, count = service.lake, FILES * FILE_ROWS
    rows = pa.table({"frame_id": range(count), "site": ["lab"] * count})
    table = lake.create_table(NAME, rows[:0])
    files = [
        writer.data_file(table, rows.slice(at, FILE_ROWS)) for at in range(0, count, FILE_ROWS)
    ]
    whole = writer.commit(table, files)
    service.index(table, "--filter=frame_id")
    writer.commit(table, remove=[files[0].file_path])
    service.catch_up(table)

    def roll_back():
        table.refresh().manage_snapshots().set_current_snapshot(whole).commit()
        service.catch_up(table)

    if moment == "before":
        roll_back()
    reads = {"client": "^indexer$", "key": "parquet$"}
    lake.store("reset")
    lake.store("faults", [{"fault": "stall", "stall_ms": 20_000, **reads}])
    lake.lakepin("index", "alter", NAME, "--add-filter=site")
    eventually(lambda: lake.store_stats(**reads)["requests"])
    if moment == "during":
        roll_back()
    # A round of the alter that takes over 5 s is not its last.
    time.sleep(6)
    lake.store("faults", [])
    eventually(lambda: "site" in service.status(table)["index"]["filter"])
    assert service.search(table, node=0, filter="site = 'lab'", count=True)["count"] == count
    lake.lakepin("verify", NAME)
