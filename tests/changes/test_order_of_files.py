"""A commit's files are indexed in the order of their times, whatever their names."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import eventually

FILES, FILE_ROWS = 120, 50


@pytest.mark.parametrize("planner", [{}, {"LAKEPIN_FILES_IN_MEMORY": "60"}], ids=["few", "many"])
def test_h790_neighbours_in_time_share_a_segment(own_lake, own_service, planner):
    """Otherwise the frames of a fleet's videos do not meet, and get no cells of their own."""
    service, rng = own_service(nodes=1, **planner), np.random.default_rng(1)
    ids = np.arange(FILES * FILE_ROWS)
    # Each file has a row that came late.
    seconds = np.where(ids % FILE_ROWS == 0, -rng.integers(10**6, size=len(ids)), ids)
    rows = pa.table({"id": ids, "at": pa.array(seconds * 10**6, pa.timestamp("us"))})
    table = own_lake.create_table("fleet.frames", rows[:0])
    files = [f"{table.location()}/data/{number:03}.parquet" for number in rng.permutation(FILES)]
    for place, file in enumerate(files):
        with table.io.new_output(file).create() as out:
            pq.write_table(rows.slice(place * FILE_ROWS, FILE_ROWS), out)
    table.add_files(sorted(files))
    service.index(table, "--filter=id", "--max-segment-rows=1000")

    # Only the directory rules segments out, and it may come a version later.
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)
    assert service.status(table)["segments"] >= 6
    for first in range(0, len(ids), 400):
        request = {"filter": f"id >= {first} AND id < {first + 400}", "count": True}
        answer = service.search(table, **request, explain=True)
        assert answer["count"] == 400
        assert answer["explain"]["segments_visited"] <= 2
