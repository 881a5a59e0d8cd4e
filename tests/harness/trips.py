"""Trips between bins whose names differ in few bits. A weak hash takes one trip for another."""

from itertools import permutations

import pyarrow as pa

BINS = [f"{aisle}-0{rack}-{level}" for aisle in "AB" for rack in (1, 2) for level in (1, 2, 3)]
TRIP_INDEX = ["--text=notes", "--filter=from_bin,to_bin"]
BY_BIN = [{"filter": f"from_bin = '{name}'", "limit": 100, "count": True} for name in BINS]


def sorted_anew(rows):
    return rows.sort_by([("to_bin", "ascending"), ("from_bin", "ascending")])


def trips(notes="planned"):
    starts, ends = zip(*permutations(BINS, 2), strict=True)
    count = len(starts)
    return pa.table(
        {"from_bin": starts, "to_bin": ends, "frame_id": range(count), "notes": [notes] * count}
    )
