"""The schema changes under the index, with and without a write afterwards."""

from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest
from changes import writer
from changes.checks import EVERY_ROW, check, check_exact, frame_queries, ids, near, outcome, refusal
from harness import FRAME_INDEX, eventually, frames
from pyiceberg.types import (
    BinaryType,
    DecimalType,
    DoubleType,
    FloatType,
    ListType,
    LongType,
    NestedField,
    StringType,
    StructType,
    TimestamptzType,
)


@pytest.fixture
def table(lake, service, name):
    table = lake.create_table(name, frames(0, 400))
    service.index(table, *FRAME_INDEX)
    return table


def check_through_writes(service, table, more_rows, requests, **columns):
    """Checks a schema change alone, then after an append, then after a compaction."""
    first = check(service, table, requests, **columns)
    writer.append(table, more_rows)
    check(service, table, requests, **columns)
    writer.compact(table)
    check(service, table, requests, **columns)
    return first


def test_renamed_columns_keep_their_index(service, table):
    before = table.metadata.current_snapshot_id
    renames = {"notes": "remarks", "embedding": "image", "model": "policy", "video_uri": "video"}
    with table.update_schema() as schema:
        for old, new in renames.items():
            schema.rename_column(old, new)
    requests = [
        EVERY_ROW | {"facets": ["policy"]},
        {"text": {"column": "remarks", "query": "cup"}, "filter": "policy = 'v7'"},
        {"vector": near(1) | {"column": "image"}, "select": ["frame_id", "image", "video"]},
    ]
    service.catch_up(table)
    assert "model" in refusal(service, table, filter="model = 'v7'").message
    check_exact(service, table, before)
    more = frames(400, 200).rename_columns(renames)
    check_through_writes(service, table, more, requests, vector="image", text="remarks")
    check_exact(service, table, before)


def test_two_columns_swap_their_names(service, table):
    for old, new in [("model", "spare"), ("video_uri", "model"), ("spare", "video_uri")]:
        table.update_schema().rename_column(old, new).commit()
    more = frames(400, 200).rename_columns({"model": "video_uri", "video_uri": "model"})
    check_through_writes(service, table, more, [EVERY_ROW, {"filter": "video_uri = 'v7'"}])
    assert refusal(service, table, filter="model = 'v7'").code == "bad_request"


@pytest.mark.parametrize(
    ("column", "request_"),
    [
        ("model", {"filter": "model = 'v7'"}),
        ("notes", {"text": {"query": "cup"}}),
        ("embedding", {"vector": near(1)}),
        ("video_uri", {"select": ["frame_id", "video_uri"]}),
    ],
    ids=["filter", "text", "vector", "unindexed"],
)
@pytest.mark.parametrize("is_seen", [True, False], ids=["seen", "unseen"])
def test_a_dropped_and_added_column_starts_empty(service, table, column, request_, is_seen):
    before, field = table.metadata.current_snapshot_id, table.schema().find_field(column)
    with table.transaction() as changes:
        changes.update_schema().delete_column(column).commit()
        if not is_seen:
            changes.update_schema().add_column(column, field.field_type).commit()
    if is_seen:
        check(service, table, [EVERY_ROW])
        assert refusal(service, table, **request_).code == "bad_request"
        check_exact(service, table, before)
        table.update_schema().add_column(column, field.field_type).commit()
    check_through_writes(service, table, frames(400, 200), [*frame_queries(), request_])
    check_exact(service, table, before)


def test_a_column_that_comes_back_with_an_unfit_type_is_not_indexed(service, table):
    before = table.metadata.current_snapshot_id
    unfit = {"notes": [7] * 20, "embedding": [b"x"] * 20, "model": [{"name": "v7"}] * 20}
    pose = StructType(NestedField(0, "name", StringType()))
    with table.update_schema() as schema:
        for column in unfit:
            schema.delete_column(column)
    with table.update_schema() as schema:
        for column, kind in zip(unfit, [LongType(), BinaryType(), pose], strict=True):
            schema.add_column(column, kind)
    rows = frames(400, 20).drop_columns(list(unfit))
    writer.append(table, pa.table(dict(zip(rows.column_names, rows.columns, strict=True)) | unfit))
    check(service, table, [EVERY_ROW])
    for request in [{"text": {"query": "7"}}, {"vector": near(1)}, {"filter": "model.name = 'v7'"}]:
        assert refusal(service, table, **request).code == "bad_request"
    check_exact(service, table, before)


def test_a_table_that_drops_its_only_indexed_column_stays_searchable(lake, service, name):
    def rows(*keys, **more):
        return pa.table({"frame_id": keys, **more})

    table = lake.create_table(name, rows(0, 1, 2, notes=["cup", "pan", "cup"]))
    service.index(table, "--text=notes")
    table.refresh().update_schema().delete_column("notes").commit()
    writer.append(table, rows(3, 4, 5))
    table.refresh().delete("frame_id IN (1, 4)")
    service.catch_up(table)
    assert sorted(ids(service.search(table, select=["frame_id"]))) == [0, 2, 3, 5]
    lake.lakepin("verify", name)

    table.refresh().update_schema().add_column("notes", StringType()).commit()
    writer.append(table, rows(6, 7, notes=["cup", "pan"]))
    table.refresh().delete("frame_id = 3")
    service.catch_up(table)
    assert sorted(ids(service.search(table, select=["frame_id"]))) == [0, 2, 5, 6, 7]
    assert ids(service.search(table, text={"query": "cup"}, select=["frame_id"])) == [6]
    lake.lakepin("verify", name)


def test_a_vector_column_comes_back_with_other_dimensions(service, table):
    before = table.metadata.current_snapshot_id
    table.update_schema().delete_column("embedding").commit()
    floats = ListType(0, FloatType(), element_required=False)
    table.update_schema().add_column("embedding", floats).commit()
    check_through_writes(service, table, frames(400, 200, dimensions=12), frame_queries(12))
    check_exact(service, table, before)


def test_promoted_columns_match_old_and_new_values(lake, service, name):
    def rows(first, count, weight, price, element):
        numbers = range(first, first + 200)
        return pa.table(
            {
                "frame_id": numbers,
                "count": pa.array([n - 100 for n in numbers], count),
                "weight": pa.array([n / 10 for n in numbers], weight),
                "price": pa.array([Decimal(n) / 4 for n in numbers], pa.decimal128(price, 2)),
                "embedding": frames(0, 200)["embedding"].cast(pa.list_(element)),
            }
        )

    table = lake.create_table(name, rows(0, pa.int32(), pa.float32(), 9, pa.float32()))
    service.index(table, "--vector=embedding", "--filter=count,weight,price")
    with table.update_schema() as schema:
        schema.update_column("count", LongType()).update_column("weight", DoubleType())
        schema.update_column("price", DecimalType(24, 2))
    filters = ["count < 0", "count > 4000000000", "weight = 0.5", "weight = 0.1", "weight > 0.1"]
    requests = [
        EVERY_ROW | {"facets": ["count", "weight", "price"]},
        *(EVERY_ROW | {"filter": sql} for sql in [*filters, "price >= 10.25"]),
        *({"order_by": f"{column} DESC", "limit": 300} for column in ("count", "weight", "price")),
        {"vector": near(1), "filter": "count > 0"},
    ]
    more = rows(2**40, pa.int64(), pa.float64(), 24, pa.float32())
    check_through_writes(service, table, more, requests)


def test_an_initial_default_stands_in_for_older_rows(service, table):
    before = table.metadata.current_snapshot_id
    table.update_schema().delete_column("model").commit()
    table.update_schema().add_column("model", StringType(), default_value="v7").commit()
    answers = check_through_writes(service, table, frames(400, 200), frame_queries())
    assert answers[0]["facets"]["model"] == [{"value": "v7", "count": 400}]
    eventually(
        lambda: outcome(service, table, snapshot={"exact": str(before)}, facets=["model"]) == "ok"
    )
    check_exact(service, table, before)


def test_a_default_just_before_1970_works_for_writers_and_is_refused_for_old_rows(
    own_lake, own_service
):
    lake, service = own_lake, own_service()
    table, other = (lake.create_table(name, frames(0, 400)) for name in ("db.a", "db.b"))
    moment = datetime(1969, 12, 31, 23, 59, 59, 500_000, UTC)
    table.update_schema().add_column("due", TimestamptzType()).commit()
    table.update_schema().set_default_value("due", moment).commit()
    service.index(table, *FRAME_INDEX)
    assert service.search(table, select=["due"], limit=1)["hits"][0]["row"] == {"due": None}

    table.update_schema().add_column("since", TimestamptzType(), default_value=moment).commit()
    service.index(other, *FRAME_INDEX)
    status = lake.lakepin("index", "status", check=False)
    assert status.returncode == 1 and "db.b" in status.stdout
    assert "db.a: the initial default of `since` lies before 1970" in status.stderr

    table.update_schema().delete_column("since").commit()
    check(service, table, frame_queries())
    assert not any("panicked" in log.read_text() for log in service.folder.glob("*.log"))


def test_fields_of_a_struct_are_renamed_added_and_dropped(lake, service, name):
    def rows(first, pose):
        poses = [pose(n) if n % 7 else None for n in range(first, first + 100)]
        return pa.table({"frame_id": range(first, first + 100), "pose": poses})

    table = lake.create_table(name, rows(0, lambda n: {"x": n % 5, "arm": f"a{n % 3}"}))
    service.index(table, "--filter=pose")
    with table.update_schema() as schema:
        schema.rename_column("pose.x", "height").delete_column("pose.arm")
    table.update_schema().add_column(("pose", "arm"), StringType()).commit()
    filters = ["pose.height = 2", "pose.arm IS NULL", "pose.arm = 'a1' OR pose.height IS NULL"]
    more = rows(100, lambda n: {"height": n % 5, "arm": f"a{n % 3}"})
    answers = check_through_writes(
        service, table, more, [EVERY_ROW | {"filter": f} for f in filters]
    )
    assert ids(answers[1]) == list(range(100))
