"""W224: a test of exact numbers near DuckDB's 38 digits gives DuckDB's rows, or is refused."""

import random
from collections import Counter
from decimal import Context, Decimal

import duckdb
import pyarrow as pa
import pytest
from harness import Refused

WIDE = Context(prec=100)
TYPES = {
    "int": pa.int32(),
    "long": pa.int64(),
    "cents": pa.decimal128(9, 2),
    "whole": pa.decimal128(38, 0),
    "half": pa.decimal128(38, 19),
    "fine": pa.decimal128(38, 36),
    "float": pa.float32(),
    "double": pa.float64(),
}
SMALL = ["0", "1", "2", "-1", "0.5", "1.5", "1.25", "1.26", "1.255", "1.2500000000000000001"]


def values_of(kind):
    if pa.types.is_decimal(kind):
        unit = Decimal(1).scaleb(-kind.scale)
        return [Decimal(it).quantize(unit, context=WIDE) for it in SMALL]
    return [float(it) if pa.types.is_floating(kind) else int(float(it)) for it in SMALL]


@pytest.fixture(scope="module")
def table(lake, service):
    columns = {"id": list(range(len(SMALL)))}
    for name, kind in TYPES.items():
        values = values_of(kind)
        columns[f"one_{name}"] = pa.array(values, kind)
        columns[f"many_{name}"] = pa.array(
            [[it, values[0]][: 1 + at % 2] for at, it in enumerate(values)], pa.list_(kind)
        )
    table = lake.create_table("robots.wide", pa.table(columns))
    service.index(table, f"--filter={','.join(columns)}")
    return table


def literal(rng):
    """Mostly one that rounds to a value of the table."""
    near = rng.choice(SMALL)
    digits = rng.choice([1, 2, 9, 17, 18, 19, 20, 26, 27, 28, 29, 30, 31, 34, 36, 37])
    dotted = near if "." in near else f"{near}."
    return rng.choice(
        [
            *[near] * 4,
            dotted + "0" * max(0, digits - len(dotted)) + rng.choice("0149"),
            dotted + "4",
            "0" * digits + dotted.lstrip("-") + "0",
            "9" * digits + rng.choice(["", ".5"]),
            f"'{near}'",
            f"{near}e0",
        ]
    )


def some_filter(rng):
    name, values = rng.choice(list(TYPES)), [literal(rng) for _ in range(rng.randint(1, 3))]
    listed, other = ", ".join(values), rng.choice(list(TYPES))
    return rng.choice(
        [
            f"list_contains(many_{name}, {values[0]})",
            f"list_has_any(many_{name}, [{listed}])",
            f"list_has_all(many_{name}, [{listed}])",
            f"one_{name} IN ({listed})",
            f"one_{name} {rng.choice(['=', '<', '>='])} {values[0]}",
            f"one_{name} BETWEEN {values[0]} AND {values[-1]}",
            f"one_{name} IS DISTINCT FROM {values[0]}",
            f"one_{name} IN (SELECT one_{other} FROM robots.wide)",
        ]
    )


@pytest.mark.parametrize("seed", range(2))
def test_what_is_answered_is_what_duckdb_answers(service, table, seed):
    rng, outcomes, wrong = random.Random(seed), Counter(), []
    rows, db = table.scan().to_arrow(), duckdb.connect()  # noqa: F841
    db.execute("CREATE SCHEMA robots; CREATE TABLE robots.wide AS SELECT * FROM rows")
    for sql in [some_filter(rng) for _ in range(1500)]:
        try:
            expected = db.execute(f"SELECT id FROM robots.wide WHERE {sql} ORDER BY id").fetchall()
            hits = service.search(table, filter=sql, select=["id"], limit=100)["hits"]
        except duckdb.Error:
            continue
        except Refused as refusal:
            assert "38 digits" in refusal.message or "one type" in refusal.message, sql
            outcomes["refused"] += 1
            continue
        outcomes["answered"] += 1
        if [(hit["row"]["id"],) for hit in hits] != expected:
            wrong.append(sql)
    assert wrong == []
    assert outcomes["answered"] > 3 * outcomes["refused"] > 0


def test_the_refusal_names_the_remedy(service, table):
    with pytest.raises(Refused, match="bad_request.*38 digits.*fewer"):
        service.search(table, filter="list_contains(many_whole, 1.4)")
    for sql in ["list_contains(many_whole, 1)", "list_has_any(many_half, [1.25, 2])"]:
        assert service.search(table, filter=sql)["hits"]
