"""Filters on lists, structs and lists of structs, against DuckDB."""

import random
import re
from datetime import datetime

import pyarrow as pa
import pytest
from harness import Oracle, Refused
from pyiceberg.types import StringType

LABELS = ["cup", "bowl", "lid", None]
DETECTION = pa.struct(
    {"mask": pa.list_(pa.int32()), "label": pa.string(), "box": pa.struct({"width": pa.int32()})}
)
SCHEMA = pa.schema(
    {
        "frame_id": pa.int64(),
        "tags": pa.list_(pa.string()),
        "pose": pa.struct({"note": pa.string(), "arm": pa.struct({"x": pa.int32()})}),
        "detections": pa.list_(DETECTION),
    }
)
FILTERS = [
    "list_has_any(tags, ['cup', 'lid'])",
    "list_has_any(['bowl', NULL], tags)",
    "list_has_any(tags, [])",
    "list_has_all(tags, ['cup', 'lid', NULL])",
    "array_has_all(tags, [])",
    "len(tags) = 0",
    "length(tags) BETWEEN 2 AND 3",
    "len(tags) % 2 = 1",
    "len(tags) IS NULL",
    "pose IS NULL",
    "pose.arm IS NULL",
    "pose.arm IS NOT NULL AND pose.arm.x IS NULL",
    "detections IS NULL",
    "len(detections) > 2",
    "list_contains(detections.label, 'cup')",
    "detections.label IS NULL",
    "len(detections.label) = 1",
    "list_has_any(detections.box.width, [1, 2.0, 2.5])",
    "list_has_all(list_transform(detections, lambda d: d.label), ['cup', 'bowl'])",
]


def some_rows(first, count):
    rng = random.Random(first)

    def maybe(value):
        return value if rng.random() > 0.15 else None

    def detection():
        box = maybe({"width": maybe(rng.randrange(5))})
        return maybe({"mask": [1] * rng.randrange(3), "label": rng.choice(LABELS), "box": box})

    rows = [
        {
            "frame_id": frame,
            "tags": maybe(rng.choices(LABELS, k=rng.randrange(5))),
            "pose": maybe({"note": maybe("a"), "arm": maybe({"x": maybe(1)})}),
            "detections": maybe([detection() for _ in range(rng.randrange(5))]),
        }
        for frame in range(first, first + count)
    ]
    return pa.Table.from_pylist(rows, SCHEMA)


def check(service, table, filters):
    oracle = Oracle.of(table)
    for sql in [*filters, *(f"NOT ({sql})" for sql in filters)]:
        spelled = re.sub(r"detections(\.[\w.]+)", r"list_transform(detections, lambda d: d\1)", sql)
        expected = oracle.rows["frame_id"].to_numpy()[oracle.where(spelled)].tolist()
        hits = service.search(table, filter=sql, select=["frame_id"], limit=10_000)["hits"]
        assert [hit["row"]["frame_id"] for hit in hits] == expected, sql


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.nested", some_rows(0, 900))
    service.index(table, "--filter=tags,pose.arm.x,detections", "--max-segment-rows=400")
    table.append(some_rows(900, 300))
    table.delete("frame_id < 50")
    service.catch_up(table)
    return table


def test_filters_give_what_duckdb_gives(lake, service, table):
    check(service, table, FILTERS)
    names = ["tags", "pose.arm.x", "detections.label", "detections.box.width"]
    assert service.status(table)["index"]["filter"] == names
    assert (
        "already so" in lake.lakepin("index", "alter", "robots.nested", "--add-filter=tags").stdout
    )
    lake.lakepin("verify", "robots.nested")


def test_lengths_and_the_fields_of_a_list_are_counted_and_selected(service, table):
    oracle, request = Oracle.of(table), {"facets": ["len(tags)"], "select": ["frame_id"]}
    oracle.check(request, service.search(table, **request))
    answer = service.search(table, facets=["detections.label"], select=["detections.label"])
    lists = oracle.rows["detections"].to_pylist()
    labels = [found and [it and it["label"] for it in found] for found in lists]
    assert [hit["row"]["detections.label"] for hit in answer["hits"]] == labels[:10]
    counts = {facet["value"]: facet["count"] for facet in answer["facets"]["detections.label"]}
    assert counts["cup"] == sum("cup" in (found or []) for found in labels)


def test_a_new_field_of_a_list_is_null_in_each_older_element(lake, service):
    table = lake.create_table("robots.grown", some_rows(0, 200))
    service.index(table, "--filter=detections.label")
    table.refresh().update_schema().add_column(("detections", "colour"), StringType()).commit()
    lake.lakepin("index", "alter", "robots.grown", "--add-filter=detections.colour", "--wait")
    red = [{"frame_id": 200, "detections": [{"colour": "red"}]}]
    table.refresh().append(pa.Table.from_pylist(red, table.schema().as_arrow()))
    service.catch_up(table)
    check(service, table, ["list_contains(detections.colour, 'red')", "len(detections) = 1"])


def test_what_has_no_meaning_is_refused(lake, service, table):
    for sql, remedy in [
        ("detections.label = 'cup'", "list_contains(detections.label, value)"),
        ("list_contains(detections, 'cup')", "`detections.label`"),
        ("list_contains(detections.mask, 1)", "a list of nested values"),
        ("len(pose) = 0", "takes a list column"),
        ("list_has_any(tags, 'cup')", "as in ['a', 'b']"),
        ("list_has_any(tags, [1])", "cannot compare"),
    ]:
        with pytest.raises(Refused, match=re.escape(remedy)):
            service.search(table, filter=sql)
    done = lake.lakepin(
        "index", "alter", "robots.nested", "--text=detections.box.width", check=False
    )
    assert "a text column is a string" in done.stderr


def test_a_list_of_values_has_one_type_before_it_meets_the_column(lake, service):
    """W224."""
    times = [[datetime(2025, 3, 1, hour)] for hour in (3, 12, 0)]
    rows = {
        "frame_id": [0, 1, 2],
        "doubles": [[0.25], [0.3], [0.3, 0.5]],
        "floats": pa.array([[0.1, 1], [0.5, 1], None], pa.list_(pa.float32())),
        "times": pa.array(times, pa.list_(pa.timestamp("us", "UTC"))),
    }
    table = lake.create_table("robots.mixed", pa.table(rows))
    service.index(table, "--filter=doubles,floats,times")
    lists = [
        "doubles, [0.5, '0.25']",
        "floats, [0.1, 1e0]",
        "floats, [0.1, 1]",
        "times, [TIMESTAMP '2025-01-01', '2025-03-01 12:00:00+09']",
        "times, [DATE '2025-01-01', '2025-03-01 12:00:00']",
    ]
    check(service, table, [f"list_has_{test}({it})" for it in lists for test in ("any", "all")])
    with pytest.raises(Refused, match="one type"):
        service.search(table, filter="list_has_any(doubles, [1, 'NaN'])")
