"""W230: a window has the rows of DuckDB's `BETWEEN`, for every type that its `order` may have."""

import random
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from harness.mining import mine

from lakepin.query import as_length

ROWS = 150
TICKS = range(-40, ROWS - 40)
NOON = datetime(2025, 3, 9, 12)
ODD = [np.inf, np.inf, -np.inf, np.nan, np.nan, 0.0, -0.0, 1e38, 1e-40, 2.0**24, 2.0**24 + 2]
TENTHS = [tick * timedelta(milliseconds=100) for tick in TICKS]
NUMBERS = ["0", "0.1", "0.7", "1", "2.55"]
LENGTHS = ["0 seconds", "100 milliseconds", "0.25 seconds", "2 seconds"]
# Each column's values, and the windows that are tried on it.
COLUMNS = {
    "float": (pa.array([tick / 10 for tick in TICKS], pa.float32()), NUMBERS),
    "double": (pa.array([tick / 10 for tick in TICKS]), NUMBERS),
    "epoch": (pa.array([(17_000_000_000 + tick) / 10 for tick in TICKS]), NUMBERS),
    "odd_float": (pa.array(np.resize(ODD, ROWS), pa.float32()), ["0", "0.5", "2"]),
    "odd_double": (pa.array(np.resize(ODD, ROWS)), ["0", "0.5", "2"]),
    "int": (pa.array(TICKS, pa.int32()), NUMBERS),
    "long": (pa.array([2**60 + tick for tick in TICKS]), NUMBERS),
    "decimal": (pa.array([Decimal(tick) / 10 for tick in TICKS], pa.decimal128(9, 1)), NUMBERS),
    "date": (pa.array([date(1970, 1, 1) + timedelta(it) for it in TICKS]), ["2 days", "36 hours"]),
    "time": (pa.array([(NOON + it).time() for it in TENTHS]), LENGTHS),
    "timestamp": (pa.array([NOON + it for it in TENTHS]), LENGTHS),
    "timestamptz": (pa.array([NOON.replace(tzinfo=UTC) + it for it in TENTHS]), LENGTHS),
}
RATES = {"float": pa.float32(), "double": pa.float64()}
FRAMES, EPOCH = np.arange(ROWS), 1_799_591_760.123
# Ways to work out the times of twenty frames a second.
CLOCKS = {
    "float": (FRAMES / 20).astype(np.float32),
    "double": FRAMES / 20,
    "product": FRAMES * 0.05,
    "widened": (FRAMES.astype(np.float32) * np.float32(0.05)).astype(np.float64),
    "sum": np.full(ROWS, 0.05).cumsum(),
    "float_sum": np.full(ROWS, 0.05, np.float32).cumsum(),
    "epoch": EPOCH + FRAMES * 0.05,
    "elapsed": (EPOCH + FRAMES * 0.05) - EPOCH,
}


@pytest.fixture(scope="module")
def rows():
    columns = {f"at_{name}": values for name, (values, _) in COLUMNS.items()}
    thirtieths = [frame / 30 for frame in range(ROWS)]
    columns |= {f"video_{name}": pa.array(thirtieths, kind) for name, kind in RATES.items()}
    columns |= {f"by_{name}": times for name, times in CLOCKS.items()}
    columns["uneven"] = np.r_[9 - 1e-7, 9, 10, 11, 11 + 1e-7, 20 + FRAMES[5:]]
    return pa.table({"frame": range(ROWS), "episode": [0] * ROWS} | columns)


@pytest.fixture(scope="module")
def table(lake, service, rows):
    table = lake.create_table("robots.windows", rows)
    service.index(table, f"--filter={','.join(rows.column_names)}")
    return table


def clip(service, table, hit, order, around):
    window = {"by": "episode", "order": order, "around": around}
    found = mine(service, table, filter=f"frame = {hit}", select=["frame"], window=window)
    return sorted(found["frame"].to_pylist())


def bounds(db, column, hit, around):
    """As a person would write them, from what the hit's value prints as."""
    asked = f"SELECT {column}::VARCHAR, typeof({column}) FROM frames WHERE frame = {hit}"
    text, kind = db.execute(asked).fetchone()
    if " " in around:
        return [f"'{text}'::{kind} {sign} INTERVAL '{around}'" for sign in "-+"]
    edges = [Decimal(text) + sign * Decimal(around) for sign in (-1, 1)]
    return [f"'{edge}'::{kind}" if kind in ("FLOAT", "DOUBLE") else edge for edge in edges]


@pytest.mark.parametrize("name", COLUMNS)
def test_a_window_equals_between(service, table, rows, name):
    db, column = duckdb.connect(), f"at_{name}"
    db.execute("SET TimeZone = 'UTC'; CREATE TABLE frames AS SELECT * FROM rows")
    for around in COLUMNS[name][1]:
        for hit in [*range(len(ODD)), *random.Random(around).sample(range(ROWS), 25)]:
            low, high = bounds(db, column, hit, around)
            between = f"SELECT frame FROM frames WHERE {column} BETWEEN {low} AND {high} ORDER BY 1"
            expected = [frame for (frame,) in db.execute(between).fetchall()]
            assert clip(service, table, hit, column, around) == expected, between


@pytest.mark.parametrize("name", RATES)
def test_rounded_times_keep_both_edge_frames(service, table, name):
    for hit in range(30, ROWS - 30):
        assert clip(service, table, hit, f"video_{name}", 1) == list(range(hit - 30, hit + 31))


@pytest.mark.parametrize("name", CLOCKS)
@pytest.mark.parametrize("seconds", [0.15, 1])
def test_w605_computed_times_keep_both_edge_frames_and_gain_none(service, table, name, seconds):
    edge, order = round(20 * seconds), {"order": f"by_{name}"}
    hits, window = range(edge, ROWS - edge), {"by": "episode", "around": seconds, "merge": False}
    request = {"filter": f"frame BETWEEN {hits[0]} AND {hits[-1]}", "order_by": "frame"}
    found = mine(service, table, **request, limit=ROWS, select=["frame"], window=window | order)
    assert found["frame"].to_pylist() == [it + at for it in hits for at in range(-edge, edge + 1)]
    for apart, clips in [(edge, 1), (edge + 1, 0)]:
        for first in range(0, ROWS - apart, 7):
            steps = {"steps": [f"frame = {first}", f"frame = {first + apart}"], "within": seconds}
            answer = service.search(table, clips={"by": ["episode"]} | order | steps)
            assert len(answer["hits"]) == clips, steps


def test_a_double_that_lies_just_outside_is_not_taken_for_a_rounded_float(service, table):
    assert clip(service, table, 2, "uneven", 1) == [1, 2, 3]


def test_a_length_keeps_its_nanoseconds():
    """W923. `reach.rs` has the node's part."""
    assert as_length(pd.Timedelta(33_333_334, "ns")) == "33333 microseconds 334 nanoseconds"
