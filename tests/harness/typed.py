"""Rows with a column of each scalar type, and the same in DuckDB under their tables' names."""

import random
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import duckdb
import pyarrow as pa

START = datetime(2027, 1, 1)
# Each column's type, and its value for a number. Columns of one family share some values.
COLUMNS = {
    "flag": (pa.bool_(), lambda n: n % 3 == 0),
    "small": (pa.int32(), lambda n: n if n % 7 else 2**24 + n),
    "big": (pa.int64(), lambda n: n if n % 5 else (2**62 if n % 2 else 2**24) + n),
    "single": (pa.float32(), lambda n: n / 10 if n % 7 else 2.0**24 + n),
    "wide": (pa.float64(), lambda n: n / 10 if n % 5 else 2.0**62 + n),
    "price": (pa.decimal128(9, 2), lambda n: Decimal(n) / (10 if n % 3 else 4)),
    "exact": (pa.decimal128(38, 10), lambda n: Decimal(n) / 10 if n % 5 else Decimal(2**62 + n)),
    "day": (pa.date32(), lambda n: date(2027, 1, 1) + timedelta(n // 3)),
    "naive": (pa.timestamp("us"), lambda n: START + timedelta(hours=6 * n)),
    "moment": (pa.timestamp("us", "UTC"), lambda n: START.replace(tzinfo=UTC) + timedelta(hours=n)),
    "far": (pa.timestamp("us"), lambda n: START + timedelta(days=40 * n if n > 0 else n)),
    "clock": (pa.time64("us"), lambda n: time(n % 24, n % 60)),
    "label": (pa.string(), lambda n: f"{'Éé'[n % 2]}{n // 2}" * (1 + n % 3)),
    "key": (pa.uuid(), lambda n: UUID(int=hash((n, 1)) ** 2).bytes),
    "blob": (pa.binary(), lambda n: str(n).encode()),
    "tags": (pa.list_(pa.string()), lambda n: [f"t{n % 5}", f"t{n % 3}"][: n % 4]),
    "readings": (pa.map_(pa.string(), pa.int64()), lambda n: [("a", n), ("b", 1)][n % 3 :]),
}
FLAGS = [f"--filter=id,few,run,{','.join(COLUMNS)}"]


def typed_rows(first, count, spread):
    """`run` changes every 100 rows, `few` has five values, and the others up to 2 * `spread`."""
    rng = random.Random(first)

    def column(kind, value):
        numbers = (rng.randint(-spread, spread) for _ in range(count))
        return pa.array([value(n) if rng.random() > 0.05 else None for n in numbers], kind)

    ids = range(first, first + count)
    own = {"id": ids, "run": [n // 100 for n in ids], "few": column(pa.int32(), lambda n: n % 5)}
    return pa.table(own | {name: column(*how) for name, how in COLUMNS.items()})


def database_of(*tables):
    """The heads of some PyIceberg tables."""
    database = duckdb.connect(config={"threads": 1, "async_threads": 0})
    database.execute("SET TimeZone = 'UTC'")
    for table in tables:
        namespace, name = table.name()
        database.register("scan", table.refresh().scan().to_arrow())
        database.execute(f"CREATE SCHEMA IF NOT EXISTS {namespace}")
        database.execute(f"CREATE TABLE {namespace}.{name} AS FROM scan")
    return database
