"""Every Iceberg type that PyIceberg writes, selected as JSON and as Arrow, and filtered."""

import json
from datetime import UTC, date, datetime, time
from decimal import Decimal
from uuid import UUID

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Oracle

A_UUID, MAX_UUID = "f79c3e09-677c-4bbd-a479-3f349cb785e7", "ffffffff-ffff-ffff-ffff-ffffffffffff"
NINES = "9" * 28 + "." + "9" * 10

# Each column's type, and two values, each beside its JSON. A third row is all null.
SCALARS = {
    "flag": (pa.bool_(), (False, False), (True, True)),
    "small": (pa.int32(), (-(2**31), -(2**31)), (2**31 - 1, 2**31 - 1)),
    "big": (pa.int64(), (-(2**63), -(2**63)), (2**53 + 1, 2**53 + 1)),
    "single": (pa.float32(), (0.1, 0.1), (float("inf"), "Infinity")),
    "wide": (pa.float64(), (-5e-324, -5e-324), (float("nan"), "NaN")),
    "price": (pa.decimal128(9, 2), (Decimal("-0.05"), "-0.05"), (Decimal(12), "12.00")),
    "exact": (pa.decimal128(38, 10), (Decimal(0), "0.0000000000"), (Decimal(NINES), NINES)),
    "day": (pa.date32(), (date(1, 1, 1), "0001-01-01"), (date(9999, 12, 31), "9999-12-31")),
    "clock": (pa.time64("us"), (time(0), "00:00:00"), (time(23, 59, 59, 1), "23:59:59.000001")),
    "naive": (
        pa.timestamp("us"),
        (datetime(1969, 12, 31, 23, 59, 59, 999999), "1969-12-31T23:59:59.999999"),
        (datetime(9999, 1, 2), "9999-01-02T00:00:00"),
    ),
    "moment": (
        pa.timestamp("us", "UTC"),
        (datetime(1, 1, 2, tzinfo=UTC), "0001-01-02T00:00:00Z"),
        (datetime(2027, 1, 4, 10, 0, 2, 114000, UTC), "2027-01-04T10:00:02.114Z"),
    ),
    "label": (pa.string(), ("", ""), ('é"\\\0\n🤖', 'é"\\\0\n🤖')),
    "key": (pa.uuid(), (UUID(A_UUID).bytes, A_UUID), (UUID(MAX_UUID).bytes, MAX_UUID)),
    "digest": (pa.binary(16), (bytes(16), "A" * 22 + "=="), (b"\xff" * 16, "/" * 21 + "w==")),
    "blob": (pa.binary(), (b"", ""), (b"\x00\xfe", "AP4=")),
}


def nested(kind, low, high):
    """A scalar in a list, in a struct and in a map."""
    (low, low_json), (high, high_json) = low, high
    in_struct = pa.struct([("value", kind)])
    return {
        "list": (pa.list_(kind), ([], []), ([low, None, high], [low_json, None, high_json])),
        "struct": (
            in_struct,
            *(({"value": v}, {"value": j}) for v, j in [(None, None), (high, high_json)]),
        ),
        "map": (
            pa.map_(pa.string(), kind),
            ([], {}),
            ([("a", low), ("b", None)], {"a": low_json, "b": None}),
        ),
    }


COLUMNS = SCALARS | {
    f"{name}_{shape}": column
    for name, scalar in SCALARS.items()
    for shape, column in nested(*scalar).items()
}
COLUMNS |= {
    "by_number": (pa.map_(pa.int64(), pa.bool_()), ([], {}), ([(-7, True)], {"-7": True})),
    "by_key": (pa.map_(pa.uuid(), pa.int32()), ([], {}), ([(UUID(A_UUID).bytes, 1)], {A_UUID: 1})),
    "deep": (
        pa.struct([("paths", pa.list_(pa.list_(pa.int32())))]),
        ({"paths": [None]},) * 2,
        ({"paths": [[1, None], [], None]},) * 2,
    ),
}
FILTERED = [f"{name}{suffix}" for name in SCALARS for suffix in ("", "_list", "_struct")]


def stored(kind):
    """PyArrow builds nested UUIDs only by a cast from their bytes."""
    if pa.types.is_map(kind):
        return pa.map_(stored(kind.key_type), stored(kind.item_type))
    if pa.types.is_list(kind):
        return pa.list_(stored(kind.value_type))
    if pa.types.is_struct(kind):
        return pa.struct([(field.name, stored(field.type)) for field in kind])
    return pa.binary(16) if kind == pa.uuid() else kind


ROWS = pa.table(
    {"id": [0, 1, 2]}
    | {
        name: pa.array([low, high, None], stored(kind)).cast(kind)
        for name, (kind, (low, _), (high, _)) in COLUMNS.items()
    }
)


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.types", ROWS)
    service.index(table, f"--filter={','.join(FILTERED)}")
    return table


@pytest.fixture(scope="module")
def oracle(table):
    return Oracle.of(table, key="id")


def ids(answer):
    return [hit["row"]["id"] for hit in answer["hits"]]


def test_json_is_as_documented(service, table):
    rows = [hit["row"] for hit in service.search(table, select=["*"])["hits"]]
    for name, (_, (_, low), (_, high)) in COLUMNS.items():
        assert json.dumps([row[name] for row in rows]) == json.dumps([low, high, None]), name


def test_arrow_holds_what_was_written(service, table):
    response = service.http.post(
        f"{service.urls[0]}/v1/tables/robots.types/search",
        json={"select": ["*"], "deadline_ms": 60_000},
        headers={"Accept": "application/vnd.apache.arrow.stream"},
    )
    rows = pa.ipc.open_stream(response.content).read_all()
    rows.validate(full=True)
    assert rows.column_names == [*ROWS.column_names, "_score", "_file", "_position"]
    for name in ROWS.column_names:
        # As text, NaN equals itself.
        read, written = rows[name].cast(ROWS[name].type).to_pylist(), ROWS[name].to_pylist()
        assert repr(read) == repr(written), name
    assert rows["key"].type == rows["key_list"].type.value_type == pa.uuid()
    snapshot = json.loads(rows.schema.metadata[b"snapshot"])
    assert snapshot["id"] == str(table.current_snapshot().snapshot_id)


def test_a_parquet_export_keeps_uuids_and_names_its_snapshot(lake, service, table, tmp_path):
    file, url = tmp_path / "rows.parquet", f"--url={service.urls[0]}"
    lake.lakepin("search", ".".join(table.name()), url, "--select=*", "--all", "--output", file)
    keys = duckdb.read_parquet(str(file)).select("key").fetchall()
    assert {key for (key,) in keys} == {UUID(A_UUID), UUID(MAX_UUID), None}
    for metadata in pq.read_schema(file).metadata, pq.read_metadata(file).metadata:
        assert json.loads(metadata[b"snapshot"])["id"] == str(table.current_snapshot().snapshot_id)


def test_a_struct_field_is_selected_by_its_path(service, table):
    rows = [hit["row"] for hit in service.search(table, select=["key_struct.value"])["hits"]]
    assert rows == [{"key_struct.value": value} for value in (None, MAX_UUID, None)]


@pytest.mark.parametrize("name", SCALARS)
def test_facets_and_order_agree_with_the_rows(service, table, name):
    _, (_, low), (_, high) = SCALARS[name]
    answer = service.search(table, select=["id"], facets=[name], order_by=f"{name} DESC")
    assert answer["facets"][name] == [{"value": value, "count": 1} for value in (low, high, None)]
    assert ids(answer) == [1, 0, 2]


LITERALS = {
    "flag": "true",
    "small": "2147483647",
    "big": "9007199254740993",
    "single": "'Infinity'",
    "wide": "'NaN'",
    "price": "12",
    "exact": NINES,
    "day": "DATE '9999-12-31'",
    "clock": "TIME '23:59:59.000001'",
    "naive": "TIMESTAMP '9999-01-02'",
    "moment": "TIMESTAMPTZ '2027-01-04 12:00:02.114+02'",
    "label": "''",
    "key": f"'{MAX_UUID}'",
    "digest": "'" + r"\xFF" * 16 + "'",
    "blob": r"'\x00\xFE'",
}


@pytest.mark.parametrize("name", SCALARS)
def test_filters_give_what_duckdb_gives(service, table, oracle, name):
    value = LITERALS[name]
    filters = [
        form.format(column)
        for column in (name, f"{name}_struct.value")
        for form in (f"{{}} = {value}", f"{{}} < {value}", f"{{}} NOT IN ({value})", "{} IS NULL")
    ]
    filters += [f"{negation} list_contains({name}_list, {value})" for negation in ("", "NOT")]
    assert len(oracle.where(filters[0])) == 1
    for sql in filters:
        assert ids(service.search(table, filter=sql, select=["id"])) == oracle.where(sql), sql


@pytest.mark.parametrize("kind", [pa.int8(), pa.uint8(), pa.int64()], ids=str)
def test_a_list_of_integers_can_be_a_vector(lake, service, kind):
    values = np.random.default_rng(1).integers(0, 128, (2000, 32))
    lists = pa.array(values.tolist(), pa.list_(kind))
    rows = pa.table({"id": range(len(values)), "codes": lists, "labels": lists})
    table = lake.create_table(f"types.vectors_{kind}", rows)
    service.index(table, "--vector=codes", "--metric=l2", "--filter=id")
    distances = ((values - values[7]) ** 2).sum(axis=1)
    for vector, skipped in [({"like": "id = 7"}, 1), ({"values": values[7].tolist()}, 0)]:
        hits = service.search(table, vector=vector, exact=True)["hits"]
        assert [hit["score"] for hit in hits] == sorted(distances)[skipped : skipped + 10]
        assert all(hit["score"] == distances[hit["row"]["id"]] for hit in hits)
        assert set(hits[0]["row"]) == {"id", "labels"}
    lake.lakepin("verify", f"types.vectors_{kind}")
