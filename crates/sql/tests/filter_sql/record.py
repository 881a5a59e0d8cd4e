"""Records what DuckDB makes of many filters, for main.rs to compare with.

    python record.py [CASES [SEED]]

Writes rows.jsonl and cases.tsv beside this file. A case is one letter for each row (True, False or
Null) and then the filter. Filters on which DuckDB itself fails are left out.
"""

import json
import random
import sys
from pathlib import Path

import duckdb

ROWS = 24
INFINITE = ["infinity", "-infinity"]
INSTANTS = [
    *INFINITE,
    "1969-12-31 23:59:59.999999",
    "1970-01-01 00:00:00",
    "2025-02-28 15:00:00",
    "2025-03-01 00:00:00",
    "2025-03-01 00:00:00.000001",
    "2025-03-01 09:00:00",
    "2025-03-09 07:30:00",
    "2025-11-02 05:30:00",
    "2025-11-02 06:30:00",
]
DAYS = [*INFINITE, "1969-12-31", "1970-01-01", "2025-02-28", "2025-03-01"]
NANOS = [*INSTANTS, "2025-03-01 00:00:00.000000001", "1969-12-31 23:59:59.999999999"]
FLOATS = ["0", "-0.0", "0.1", "0.3", "-2.5", "1", "16777216", "NaN", "inf", "-inf", "0.71234566"]
FLOATS += ["0.0008028549152229672", "0.015434501"]
WIDE = [str(2**53), str(2**53 + 1), str(2**63 - 1), str(-(2**63))]
STRINGS = ["", "v7", "v70", "V7", "v6", "v_", "it's", "é", "é1", "z", "a%", "\U0010ffff"]
STRINGS += ["É1", "İ", "Straße", "ΟΔΟΣ", "ᾳ", "a\nb", "a.\\b"]
UUIDS = [f"{first}0000000-0000-0000-0000-00000000000a" for first in "078f"]

SPACED_NUMBERS = """
    0 1 -1 2 7 +7 1.0 1.5 -1.5 0.1 0.3 .3 1e-1 1e0 2.5e0 -2.5 -0.0 1.25 1.254 1.255 125e-2
    16777217 16777217.0 0.71234566 0.712345660 0.7123456597328186 0.30000000000000004
    0.12345678901234568 2147483648 9007199254740993 9007199254740992e0 9007199254740992.0
    9223372036854775807 9223372036854775808 -9223372036854775808 1e400 1e30 1_000
    1.00000000000000000000000000000000000000001 '1' '1.4' '1.5' '-0.5' '0.1' '1.245' '15e-1'
    0.0008028549152229671635392 0.0154345009999999997763
"""
NUMBERS = SPACED_NUMBERS.split()
REALS = [*NUMBERS, "'NaN'", "'inf'", "'-Infinity'"]
QUOTED_INSTANTS = [
    *(f"'{instant}'" for instant in NANOS),
    *("'2025-03-01'", "'2025-3-1'", "'2025/03/01'", "'2025-02-28 24:00:00'", "'2025-03-01 9:00'"),
    *("'2025-03-01T00:00:00Z'", "'2025-03-01T09:00:00+09:00'", "'2025-02-28 19:00:00-0500'"),
    *("'2025-03-01 09:00:00 Asia/Tokyo'", "'2025-03-01 00:00:00 UTC'", "'epoch'"),
    *("'2025-03-09 02:30:00 America/New_York'", "'2025-11-02 01:30:00 America/New_York'"),
]
TYPES = ["", "", "DATE ", "TIMESTAMP ", "TIMESTAMPTZ ", "TIMESTAMP WITH TIME ZONE "]
TEMPORAL = [kind + text for kind in TYPES for text in QUOTED_INSTANTS] + ["'2025-03-01'::DATE"]
WRITTEN = [text for text in STRINGS if "\n" not in text] + ["v", "w", "i", "STRAẞE", "οδοσ", "ᾼ"]
TEXTS = ["'" + text.replace("'", "''") + "'" for text in WRITTEN]
PATTERNS = ["'v%'", "'v7%'", "'%'", "''", "'v7'", "'é%'", "'v%%'", "NULL", "'v!_%' ESCAPE '!'"]
PATTERNS += ["'%7'", "'%7%'", "'_'", "'v_'", "'V_%'", "'_%_'", "'%É_'", "'%!%' ESCAPE '!'", "'v%0'"]
PATTERNS += ["'%.%'", "'i%'", "'%ß%'", "'%σ'", "'a_b'", "'%__'", "upper('v%')", r"'%\%'"]
UNITS = (
    "microseconds millisecond second minute HOUR day days week month quarter year decade".split()
)
INTERVALS = ["INTERVAL 1 DAY", "INTERVAL 7 days", "INTERVAL '9' HOUR", "INTERVAL (-1) MONTH"]
INTERVALS += [
    "INTERVAL '1 month 1 day'",
    "INTERVAL '1.5 days'",
    "'15 hours'::INTERVAL",
    "INTERVAL '1w'",
]
INTERVALS += ["INTERVAL 1 MICROSECOND", "INTERVAL 1 QUARTER", "INTERVAL 55 YEAR", "INTERVAL '90 m'"]
TIMES = ["day", "timestamp", "zoned", "nanos", "zoned_nanos"]

# Each column's DuckDB type, its values and the literals that it meets.
SCALARS: dict[str, tuple[str, list[str], list[str]]] = {
    "flag": ("BOOLEAN", ["true", "false"], ["TRUE", "FALSE", "'1'", "'0'", "0", "1", "2"]),
    "small": ("INTEGER", ["0", "1", "2", "-1", "7", "1000", "2147483647"], NUMBERS),
    "big": ("BIGINT", ["0", "1", "-1", "16777217", *WIDE], NUMBERS),
    "single": ("FLOAT", FLOATS, REALS),
    "wide": ("DOUBLE", [*FLOATS, "0.30000000000000004", "0.12345678901234568", "1e30"], REALS),
    "price": ("DECIMAL(9,2)", ["0", "1.25", "1.26", "-2.5", "0.1", "0.3", "1"], NUMBERS),
    "huge": ("DECIMAL(38,10)", ["0.1", "1.254", "-1.5", "1", *WIDE], NUMBERS),
    "day": ("DATE", DAYS, TEMPORAL),
    "timestamp": ("TIMESTAMP", INSTANTS, TEMPORAL),
    "zoned": ("TIMESTAMPTZ", INSTANTS, TEMPORAL),
    "nanos": ("TIMESTAMP_NS", NANOS, TEMPORAL),
    "zoned_nanos": ("TIMESTAMPTZ_NS", NANOS, TEMPORAL),
    "time": (
        "TIME",
        ["00:00:00", "12:00:00", "12:00:00.000001", "23:59:59.999999"],
        ["'12:00'", "TIME '12:00:00.0000019'", "'24:00:00'", "'0:0:0'", "'12:00:00+02'"],
    ),
    "model": ("VARCHAR", STRINGS, TEXTS),
    "observation.task": ("VARCHAR", STRINGS, TEXTS),
    "id": ("UUID", UUIDS, [f"'{u.upper()}'" for u in UUIDS] + [f"'{UUIDS[1]}'::UUID"]),
    "blob": ("BLOB", ["", "61", "6100", "ff", "ffff"], ["'a'", r"'a\x00'", "x'ff'", "''"]),
    "pair": ("BLOB", ["0000", "6100", "ffff"], ["'a'", r"'a\x00'", "x'ffff'"]),
}
LISTS = {"tags": "model", "counts": "big", "scores": "single", "days": "day"}
# Each map's keys, as JSON and as SQL writes them, and the column whose values it holds.
MAPS = {
    "labels": ({"a": "'a'", "ab": "'ab'", "": "''"}, "model"),
    "readings": ({"1": "1", "-1": "-1", "200": "'200'"}, "wide"),
    "seen": ({"a": "'a'", "b": "'b'"}, "zoned"),
}
NAMES = {"observation.task": '"observation.task"', "pose.index": "pose.INDEX"}


def random_row(rng: random.Random, number: int) -> dict[str, object]:
    def some(column: str) -> str | None:
        return rng.choice([None, *SCALARS[column][1]])

    row: dict[str, object] = {}
    for column, (_, values, _) in SCALARS.items():
        row[column] = values[number] if number < len(values) else some(column)
    row["flag"] = row["flag"] and row["flag"] == "true"
    for column, like in LISTS.items():
        row[column] = rng.choice([None, *([some(like) for _ in range(n)] for n in range(5))])
    row["pose"] = rng.choice([None, {"index": some("small")}, {"index": some("small")}])
    for column, (keys, like) in MAPS.items():
        entries = {key: some(like) for key in keys if rng.random() < 0.7}
        row[column] = entries if rng.random() < 0.9 else None
    return row


def random_operand(rng: random.Random) -> tuple[str, str]:
    """A column or a function of one, and a column that holds such values."""
    like = name = rng.choice([*SCALARS, "pose.index"])
    name, like = NAMES.get(name, name), "small" if name == "pose.index" else like
    if rng.random() < 0.15:
        name, (keys, like) = rng.choice(list(MAPS.items()))
        name = f"{name}[{rng.choice(list(keys.values()))}]"
    while rng.random() < 0.45:
        if like in TIMES:
            name = random_time_function(rng, name)
        elif SCALARS[like][0] == "VARCHAR":
            name = f"{rng.choice(['lower', 'UPPER'])}({name})"
        elif like in ("small", "big", "price"):
            name = f"({name} % {rng.choice([2, 3, -7, 1000])})"
    return name, like


def random_time_function(rng: random.Random, time: str) -> str:
    return rng.choice(
        [
            f"({time})::DATE",
            f"CAST({time} AS DATE)",
            f"(date({time}) - {rng.choice([1, 8])})",
            f"date_trunc('{rng.choice(UNITS)}', {time})",
            f"date_trunc('{rng.choice(UNITS)}', {time})",
            f"({time} {rng.choice('+-')} {rng.choice(INTERVALS)})",
            f"({rng.choice(INTERVALS)} + {time})",
        ]
    )


def random_test(rng: random.Random) -> str:
    def literal(column: str) -> str:
        if column in TIMES and rng.random() < 0.25:
            kind = rng.choice(["DATE", "TIMESTAMP", "TIMESTAMPTZ"])
            return random_time_function(rng, f"{kind} '{rng.choice(INSTANTS)}'")
        return "NULL" if rng.random() < 0.04 else rng.choice(SCALARS[column][2])

    (name, like), negated = random_operand(rng), rng.choice(["", "NOT "])
    text = rng.choice(["model", "model", "lower(model)", "upper(model)", "labels['a']", "'v7'"])
    operator = rng.choice(["=", "=", "==", "!=", "<>", "<", "<=", ">", ">="])
    values = ", ".join(literal(like) for _ in range(rng.randint(1, 4)))
    list_column = rng.choice(list(LISTS))
    element = rng.choice(SCALARS[LISTS[list_column]][2])
    shapes = {
        f"{name} {operator} {literal(like)}": 8,
        f"{literal(like)} {operator} {name}": 2,
        f"{name} {negated}BETWEEN {literal(like)} AND {literal(like)}": 3,
        f"{name} {negated}IN ({values})": 3,
        f"{rng.choice([name, name, list_column, *MAPS])} IS {negated}NULL": 1,
        f"{name} IS {negated}DISTINCT FROM {literal(like)}": 1,
        f"{text} {negated}{rng.choice(['LIKE', 'ILIKE'])} {rng.choice(PATTERNS)}": 3,
        f"list_contains({list_column}, {element})": 2,
        rng.choice(["flag", "TRUE", "FALSE", "NULL", "1 = 1", "1.5 < 1", "'a' < 'b'"]): 1,
    }
    return rng.choices(list(shapes), list(shapes.values()))[0]


def random_filter(rng: random.Random, depth: int) -> str:
    if depth == 0:
        return random_test(rng)
    left, right = (random_filter(rng, rng.randrange(depth)) for _ in range(2))
    truth = rng.choice(["TRUE", "FALSE"])
    return rng.choice(
        [
            f"{left} AND {right}",
            f"{left} OR {right}",
            f"({left} OR {right})",
            f"NOT {left}",
            f"NOT ({left} AND {right})",
            f"({left}) IS {rng.choice(['', 'NOT '])}{truth}",
            f"({left}) {rng.choice(['=', '<>'])} {truth}",
        ]
    )


def load(rows: Path) -> duckdb.DuckDBPyConnection:
    def typed(value: str, column: str) -> str:
        kind = SCALARS[column][0]
        return f"unhex({value})" if kind == "BLOB" else f"({value})::{kind}"

    columns = [typed(f"json->>'$.\"{name}\"'", name) + f' AS "{name}"' for name in SCALARS]
    for name, like in LISTS.items():
        strings = f"json_extract(json, '$.{name}')::VARCHAR[]"
        columns.append(f"{strings}::{SCALARS[like][0]}[] AS {name}")
    for name, (_, like) in MAPS.items():
        key = "INTEGER" if name == "readings" else "VARCHAR"
        strings = f"json_extract(json, '$.{name}')::MAP(VARCHAR, VARCHAR)"
        columns.append(f"{strings}::MAP({key}, {SCALARS[like][0]}) AS {name}")
    columns.append("(json->'pose')::STRUCT(index INTEGER) AS pose")
    database = duckdb.connect()
    database.execute("SET TimeZone = 'UTC'")
    # Its rewrite of `date_trunc('hour', day) > DATE …` wrongly lets that very day through.
    database.execute("SET disabled_optimizers = 'expression_rewriter'")
    database.execute(
        f"CREATE TABLE frames AS SELECT {', '.join(columns)} FROM read_ndjson_objects('{rows}')"
    )
    return database


def main(count: int = 2500, seed: int = 1) -> None:
    rng, folder = random.Random(seed), Path(__file__).parent
    rows = [json.dumps(random_row(rng, number)) for number in range(ROWS)]
    (folder / "rows.jsonl").write_text("\n".join(rows) + "\n")
    database = load(folder / "rows.jsonl")
    cases: list[str] = []
    while len(cases) < count:
        sql = random_filter(rng, rng.choice([0, 0, 0, 0, 1, 3]))
        try:
            truths = database.execute(f"SELECT ({sql})::BOOLEAN FROM frames").fetchall()
        except (duckdb.ConversionException, duckdb.BinderException, duckdb.ParserException):
            continue
        letters = "".join({True: "T", False: "F", None: "N"}[truth] for (truth,) in truths)
        cases.append(f"{letters}\t{sql}\n")
    (folder / "cases.tsv").write_text("".join(cases), encoding="utf-8")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
