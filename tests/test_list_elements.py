"""Elements of lists in filters, and lists of strings as text, against DuckDB and a naive BM25."""

import random
import re

import pyarrow as pa
import pytest
from harness import Oracle, Refused
from pyiceberg.types import DoubleType, StringType

LABELS = ["cup", "Cup", "bowl", "lid", "", None]
SCORES = [0.1, 0.5, 0.9, 0.95, float("nan"), None]
TASKS = ["pick the cup", "cup the lid", "the lid", "pick", "", "...", None]
# Some lists reach beyond the positions that have a part of their own.
LENGTHS = [0, 1, 1, 2, 2, 3, 3, 5] * 20 + [128, 129, 133]
DETECTION = pa.struct(
    {"label": pa.string(), "score": pa.float32(), "box": pa.struct({"width": pa.int32()})}
)
SCHEMA = pa.schema(
    {
        "frame_id": pa.int64(),
        "state": pa.list_(pa.float32()),
        "tasks": pa.list_(pa.string()),
        "arm": pa.struct({"held": pa.list_(pa.bool_())}),
        "detections": pa.list_(DETECTION),
        "embedding": pa.list_(pa.float32()),
    }
)
INDEX = ["--filter=frame_id,state,tasks,arm,detections", "--text=tasks,detections.label"]
SUBQUERY = "IN (SELECT frame_id FROM robots.elements WHERE frame_id BETWEEN 1 AND 2)"
TESTS = {
    "real": ["{} > 0.5", "{} = 0.9", "{} <> 0.1", "{} BETWEEN 0.2 AND 0.9", "floor({} / 0.5) = 1"],
    "whole": ["{} > 0", "{} = 0", "{} >= 2", "{} IN (0, 3)", "{} % 2 = 1", "{} > 40", "1 < {}"],
    "text": ["{} = 'cup'", "{} < 'lid'", "{} ILIKE '%cu_'", "{} LIKE 'p%'", "upper({}) <> 'CUP'"],
    "flag": ["{}", "{} = FALSE", "{} IS NOT TRUE"],
}
TESTS["whole"] += ["{} " + SUBQUERY, "{} NOT " + SUBQUERY]
OF_ANY = ["{} IS NULL", "{} IS NOT NULL", "{} IS DISTINCT FROM NULL"]
# Each list with the paths into its elements.
LISTS = {
    "state": {"": "real"},
    "tasks": {"": "text"},
    "arm.held": {"": "flag"},
    "detections": {".label": "text", ".score": "real", ".box.width": "whole"},
}


def some_rows(first, count):
    rng = random.Random(first)

    def maybe(value):
        return value if rng.random() > 0.1 else None

    def several(draw):
        return maybe([draw() for _ in range(rng.choice(LENGTHS))])

    def detection():
        box = maybe({"width": maybe(rng.randrange(4))})
        return maybe({"label": rng.choice(LABELS), "score": rng.choice(SCORES), "box": box})

    rows = [
        {
            "frame_id": frame,
            "state": several(lambda: rng.choice([rng.random(), *SCORES])),
            "tasks": several(lambda: rng.choice(TASKS)),
            "arm": maybe({"held": several(lambda: maybe(rng.random() < 0.5))}),
            "detections": several(detection),
            "embedding": [rng.gauss() for _ in range(8)],
        }
        for frame in range(first, first + count)
    ]
    return pa.Table.from_pylist(rows, SCHEMA)


def some_condition(rng, draw_test, depth=2):
    if not depth or rng.random() < 0.4:
        return draw_test()
    left, right = (some_condition(rng, draw_test, depth - 1) for _ in range(2))
    return rng.choice([f"({left} AND {right})", f"({left} OR {right})", f"NOT ({left})"])


def some_filter(rng, lists):
    name = rng.choice(list(lists))

    def test_of(element):
        path, kind = rng.choice(list(lists[name].items()))
        return rng.choice(TESTS[kind] * 2 + OF_ANY).format(element + path)

    def test_of_row():
        if rng.random() < 0.5:
            return test_of(f"{name}[{rng.choice([1, 1, 2, 3, 0, -1, -2, 128, 129, -130, 500])}]")
        each = some_condition(rng, lambda: test_of("d"))
        # DuckDB takes no subquery in a lambda.
        count = f"len(list_filter({name}, lambda d: {each.replace(SUBQUERY, 'IN (1, 2)')}))"
        return rng.choice(TESTS["whole"] + OF_ANY).format(count)

    return some_condition(rng, test_of_row)


def check(service, table, seed, lists=LISTS, count=60):
    oracle, rng, telling = Oracle.of(table), random.Random(seed), 0
    for _ in range(count):
        drawn = some_filter(rng, lists)
        for sql in [drawn, f"NOT ({drawn})"]:
            expected = oracle.where(sql.replace("robots.elements", "range(3) t(frame_id)"))
            hits = service.search(table, filter=sql, select=["frame_id"], limit=10_000)["hits"]
            assert [oracle.index_of[hit["row"]["frame_id"]] for hit in hits] == expected, sql
            telling += 0 < len(expected) < len(oracle.rows)
    assert telling > count


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.elements", some_rows(0, 900))
    service.index(table, *INDEX, "--vector=embedding", "--max-segment-rows=150")
    table.append(some_rows(900, 300))
    table.delete("frame_id >= 100 and frame_id < 170")
    service.catch_up(table)
    return table


def test_random_filters_give_what_duckdb_gives(lake, service, table):
    check(service, table, seed=1, count=150)
    lake.lakepin("verify", "robots.elements")


def test_they_hold_beside_a_vector_words_and_aggregates(service, table):
    oracle = Oracle.of(table)
    cup = "len(list_filter(detections, lambda d: d.label = 'cup' AND d.score > 0.9)) > 0"
    for sql in [cup, f"NOT {cup} AND state[2] > 0.5"]:
        request = {"filter": sql, "text": {"column": "tasks", "query": "lid"}, "count": True}
        request |= {"vector": {"values": [1] * 8}, "select": ["frame_id"]}
        assert oracle.check(request, service.search(table, **request)) >= 0.9
        [group] = service.search(table, aggregates={"n": f"sum({sql})"})["aggregates"]
        assert group["values"]["n"] == len(oracle.where(sql))


def test_other_spellings_mean_the_same(service, table):
    count = "len(list_filter(detections, lambda d: d.box.width IN (1, 2))) = 1"
    labelled = "frame_id IN (SELECT d.frame_id FROM robots.elements d WHERE {})"
    for plain, other in [
        ("detections[2].label = 'cup'", "DETECTIONS.label[2] = 'cup'"),
        (count, "length(array_filter(detections.box.width, lambda State: state IN (1, 2))) = 1"),
        (count, count.replace("IN (1, 2)", SUBQUERY)),
        (count, labelled.replace("d.frame_id", "frame_id").format(count)),
    ]:
        expected, found = (service.search(table, filter=it, limit=10_000) for it in (plain, other))
        assert found["hits"] == expected["hits"] != [], other


def test_a_list_of_strings_is_one_text_whose_phrases_stay_in_an_element(service, table):
    oracle = Oracle.of(table)
    for query in ["cup", "pick lid", '"the cup"', '"cup the"', '"pick the lid" OR cu*', "-pick"]:
        request = {"text": {"column": "tasks", "query": query}, "count": True, "limit": 50}
        request["select"] = ["frame_id", "tasks"]
        oracle.check(request, service.search(table, **request))
    for query, sql in [
        ("bowl", "list_contains(detections.label, 'bowl')"),
        ('"bowl lid"', "FALSE"),
    ]:
        found = service.search(
            table, text={"column": "detections.label", "query": query}, count=True
        )
        assert found["count"] == service.search(table, filter=sql, count=True)["count"]


def test_fields_of_one_element_line_up_through_compactions_and_new_schemas(lake, service, table):
    grown = lake.create_table("robots.grown_elements", some_rows(0, 300))
    service.index(grown, "--filter=detections.label,state", "--max-segment-rows=120")
    kept = some_rows(0, 300).filter([frame % 3 > 0 for frame in range(300)])
    grown.overwrite(kept.sort_by([("frame_id", "descending")]))
    service.catch_up(grown)
    with grown.refresh().update_schema() as update:
        update.add_column(("detections", "colour"), StringType())
        update.rename_column("state", "joints")
    grown.update_schema().update_column("joints.element", DoubleType()).commit()
    lake.lakepin("index", "alter", "robots.grown_elements", "--add-filter=detections", "--wait")
    cups = [{"frame_id": 300, "detections": [{"label": "lid"}, {"colour": "cup", "score": 0.9}]}]
    grown.refresh().append(pa.Table.from_pylist(cups, grown.schema().as_arrow()))
    service.catch_up(grown)
    lists = {"joints": LISTS["state"], "detections": LISTS["detections"] | {".colour": "text"}}
    check(service, grown, seed=2, lists=lists)
    lake.lakepin("verify", "robots.grown_elements")


def test_what_the_index_cannot_answer_is_refused(service, table):
    def counted(condition):
        return {"filter": f"len(list_filter(detections, lambda d: {condition})) > 0"}

    for request, remedy in [
        ({"filter": "state[frame_id] > 0"}, "an index is a whole number"),
        ({"filter": "state[1.5] > 0"}, "an index is a whole number"),
        ({"filter": "state[1:2] IS NULL"}, "one pair of brackets"),
        ({"filter": "frame_id[1] = 1"}, "one pair of brackets"),
        ({"filter": "embedding[1] > 0"}, "not a filter column"),
        ({"filter": "detections[1] IS NULL"}, "name one of their fields"),
        ({"filter": "state[1] > state[2]"}, "compare one column with a literal"),
        ({"filter": "list_filter(state, lambda d: d > 0) IS NULL"}, "write len(list_filter("),
        ({"filter": "len(list_filter(state, lambda d, i: i > 0)) > 0"}, "one parameter"),
        ({"filter": "len(list_filter(frame_id, lambda d: d > 0)) > 0"}, "is not a list"),
        (counted("frame_id = 1"), "test `frame_id` outside it"),
        (counted("state[1] > 0"), "outside any lambda"),
        (counted("list_contains(tasks, 'a')"), "test `tasks` outside it"),
        (counted("arm IS NULL"), "test `arm` outside it"),
        (counted("d.box IS NULL"), "`detections.box.width`"),
        (counted("len(list_filter(state, lambda s: s > 0)) > 0"), "lambdas do not nest"),
        ({"facets": ["state[1]"]}, "can only be tested"),
        ({"group_by": ["len(list_filter(state, lambda d: d > 0))"]}, "can only be tested"),
        ({"aggregates": {"a": "avg(state[1])"}}, "can only be tested"),
        ({"aggregates": {"a": "max(state[1])"}}, "can only be tested"),
        ({"filter": "frame_id IN (SELECT state[1] FROM robots.elements)"}, "can only be tested"),
    ]:
        with pytest.raises(Refused, match=re.escape(remedy)):
            service.search(table, **request)
