"""`group_by` and `aggregates`, against DuckDB."""

import json
import math
import random
import re

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import FRAME_INDEX, Oracle, Refused, frames
from harness.oracle import same
from harness.typed import FLAGS, database_of, typed_rows
from pyiceberg.types import DoubleType

import lakepin

CONSENTS = True
COARSE = [
    *["few", "flag", "run", "small % 3", "len(tags)", "readings['b']", "floor(id / 9000)"],
    *["date_trunc('month', moment)", "date_trunc('year', day)", "floor(price / 77.7)"],
]
FINE = [
    *["id", "small", "big", "single", "wide", "price", "exact", "day", "naive", "far", "clock"],
    *["label", "lower(label)", "key", "blob", "readings['a']", "moment::DATE", "floor(wide)"],
    *["floor(single / 0.7)", "floor(single / 7e-1)", "floor(wide / -0.1)", "floor(big / 3)"],
    *["floor(exact / 0.3)", "date_trunc('week', naive)"],
]
NUMBERS = ["few", "small", "big", "single", "wide", "price", "exact", "readings['a']", "len(tags)"]
CONDITIONS = [
    *["flag", "few = 2", "few > 1 OR flag", "label LIKE 'é1%'", "wide IS NULL", "few = 9"],
    *["list_contains(tags, 't1')", "few NOT IN (1, NULL)", "small BETWEEN 0 AND 500 AND NOT flag"],
    "few IN (SELECT few FROM robots.typed WHERE id BETWEEN 500 AND 502)",
]
FILTERS = [
    "true",
    "few = 1",
    "id < 9000",
    "id % 997 = 0",
    "false",
    "wide > 3 OR run = 170",
    "id = 99",
]


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.typed", typed_rows(0, 30_000, 3000))
    service.index(table, *FLAGS, "--max-segment-rows=25000")
    table.append(typed_rows(30_000, 2000, 20))
    table.delete("id >= 100 AND id < 400 OR few = 4 AND id > 31000")
    service.catch_up(table)
    return table


def some_aggregate(rng):
    return rng.choice(
        [
            "count(*)",
            f"count({rng.choice([*FINE, 'tags', 'flag'])})",
            f"{rng.choice(['min', 'max'])}({rng.choice([*FINE, 'flag'])})",
            f"{rng.choice(['sum', 'avg'])}({rng.choice(NUMBERS)})",
            f"{rng.choice(['sum', 'avg'])}(({rng.choice(CONDITIONS)}))",
        ]
    )


def check(database, source, request, answer):
    """DuckDB adds conditions only as numbers."""
    keys, named = request.get("group_by", []), request.get("aggregates", {})
    values = [re.sub(r"^(sum|avg)\((\(.*\))\)$", r"\1(\2::INT)", sql) for sql in named.values()]
    places = ", ".join(str(place + 1) for place in range(len(keys)))
    grouped = f"GROUP BY {places} ORDER BY {places}" if keys else ""
    columns = ", ".join(f"{sql} AS c{n}" for n, sql in enumerate([*keys, *values]))
    expected = (
        database.sql(f"SELECT {columns} FROM {source} {grouped}").to_arrow_table().to_pylist()
    )
    assert len(answer["aggregates"]) == len(expected), request
    for group, row in zip(answer["aggregates"], expected, strict=True):
        assert group["values"].keys() == named.keys()
        found = [*group["key"], *map(group["values"].get, named)]
        for sql, value, wanted in zip([*keys, *values], found, row.values(), strict=True):
            assert is_equal(sql, value, wanted), (request, group["key"], sql, value, wanted)


def is_equal(sql, value, wanted):
    if wanted is None or value is None:
        return value is wanted
    if "key" in sql and isinstance(value, str):
        return value == str(wanted)
    if not sql.startswith(("sum", "avg")):
        return same(value, wanted)
    if not isinstance(wanted, float):
        return str(value) == f"{wanted:f}"
    if isinstance(value, str):
        return str(float(value)) == str(wanted)
    # Only a sum of floats depends on the order of its rows.
    slack = {"rel_tol": 1e-11, "abs_tol": 1e-8} if re.search("single|wide|force", sql) else {}
    return math.isclose(value, wanted, **(slack or {"rel_tol": 5e-16}))


@pytest.mark.parametrize("seed", range(3))
def test_random_queries_equal_duckdb(service, table, seed):
    rng, database = random.Random(seed), database_of(table)
    for _ in range(50):
        keys = rng.sample(COARSE, rng.randrange(4)) + rng.sample(FINE, rng.random() < 0.3)
        rng.shuffle(keys)
        count = rng.randrange(0 if keys else 1, 5)
        aggregates = {f"a{n}": some_aggregate(rng) for n in range(count)}
        request = {"filter": rng.choice(FILTERS), "group_by": keys, "aggregates": aggregates}
        answer = service.search(table, **request, limit=0)
        check(database, f"robots.typed WHERE {request['filter']}", request, answer)


def test_counts_of_distinct_values_equal_duckdb(service, table):
    rng, database = random.Random(3), database_of(table)
    for value in [*COARSE, *FINE]:
        keys = rng.sample(COARSE, rng.randrange(3)) + rng.sample(FINE, rng.random() < 0.2)
        aggregates = {"values": f"count(DISTINCT {value})", "other": some_aggregate(rng)}
        request = {"filter": rng.choice(FILTERS), "group_by": keys, "aggregates": aggregates}
        answer = service.search(table, **request, limit=0)
        check(database, f"robots.typed WHERE {request['filter']}", request, answer)


def test_a_long_chain_in_an_aggregate_ends_no_node(service, table):
    """H135."""
    chain = " OR ".join(["flag"] * 10_000)
    sums = {"long": f"sum(CASE WHEN {chain} THEN 1 ELSE 0 END)", "short": "sum(flag)"}
    found = service.search(table, aggregates=sums, limit=0)["aggregates"][0]["values"]
    assert found["long"] == found["short"] > 0
    with pytest.raises(Refused, match="not supported as an aggregate"):
        service.search(table, aggregates={"n": f"sum(DISTINCT id{'+1' * 3000})"}, limit=0)


def test_an_aggregate_may_have_as_many_patterns_as_a_filter(service, clips):
    """B188."""
    likes = " OR ".join(f"model LIKE '%{n}%'" for n in range(7, 157))
    [found] = service.search(clips, aggregates={"n": f"sum({likes})"})["aggregates"]
    assert found["values"]["n"] == service.search(clips, filter=likes, count=True)["count"] > 0


@pytest.mark.own_cores
def test_groups_by_two_lists_cost_no_more_than_their_rows(lake, service):
    tags = pa.array([[n] for n in range(60_000)])
    table = lake.create_table(
        "robots.tagged", pa.table({"a": tags, "b": tags, "id": range(60_000)})
    )
    service.index(table, "--filter=a,b,id")
    request = {"filter": "id < 10000", "group_by": ["a", "b"], "aggregates": {"n": "min(id)"}}
    assert len(service.search(table, **request, deadline_ms=2000)["aggregates"]) == 10_000


def test_groups_by_lists_of_many_values_equal_duckdb(lake, service):
    """B211. Most groups are small, and the one of 0 is large."""
    rng, ids = random.Random(1), range(1500)

    def tags():
        some = [rng.choice([0, rng.randrange(400)]) for _ in range(rng.randrange(4))]
        return None if rng.random() < 0.1 else some

    rows = pa.table({"id": ids} | {name: [tags() for _ in ids] for name in "abc"})
    table = lake.create_table("robots.many_tags", rows)
    service.index(table, "--filter=a,b,c,id")
    database = duckdb.connect()
    database.register("tagged", rows)
    for keys in (["a", "b"], ["c", "a", "b"], ["b", "id % 7", "c"]):
        source = "(FROM tagged WHERE id % 5 > 0)"
        for it in filter(str.isalpha, keys):
            element = f"unnest(coalesce(list_distinct({it}), [NULL]))"
            source = f"(SELECT * EXCLUDE {it}, {element} AS {it} FROM {source})"
        for values in ({"n": "count(*)", "late": "sum((id > 700))"}, {"total": "sum(id)"}):
            request = {"group_by": keys, "aggregates": values}
            answer = service.search(table, **request, filter="id % 5 > 0", limit=0)
            check(database, source, request, answer)


def test_a_count_needs_no_star(service, table):
    [found] = service.search(table, aggregates={"a": "count()", "b": "count(*)"})["aggregates"]
    assert found["values"]["a"] == found["values"]["b"] > 0


def test_a_page_that_does_not_use_now_passes_it_on(service, table):
    """W221."""
    past = {"aggregates": {"past": "sum(day < now())"}}
    first = service.search(table, **past)
    second = service.search(table, cursor=first["next_cursor"])
    assert service.search(table, cursor=second["next_cursor"], **past)["now"] == first["now"]


def test_each_expression_groups_and_is_measured_as_in_duckdb(service, table):
    database, where = database_of(table), "id % 10 = 0 OR id < 2000"
    for sql in COARSE + FINE:
        extremes = {name: f"{name}({sql})" for name in ("min", "max", "count")}
        for request in [
            {"group_by": [sql], "aggregates": {"rows": "count(*)"}},
            {"group_by": ["few"], "aggregates": extremes},
        ]:
            answer = service.search(table, **request, filter=where, limit=0)
            check(database, f"robots.typed WHERE {where}", request, answer)


@pytest.mark.parametrize("keys", [["few", "id % 200"], ["run", "flag", "small % 30"], ["id % 70"]])
def test_groups_of_shuffled_rows_equal_duckdb(service, table, keys):
    database, rates = database_of(table), [f"avg(({it}))" for it in CONDITIONS]
    folds = [f"{fold}({it})" for fold in ("sum", "min", "max") for it in NUMBERS]
    for where in ("true", "flag OR id < 500"):
        for values in (["count(*)", *rates], folds):
            request = {"group_by": keys, "aggregates": dict(zip(values, values, strict=True))}
            answer = service.search(table, **request, filter=where, limit=0)
            check(database, f"robots.typed WHERE {where}", request, answer)


def test_a_row_counts_once_for_each_element_of_its_list(service, table):
    unnested = """(SELECT * EXCLUDE tags, unnest(coalesce(list_distinct(tags), [NULL])) AS tags
        FROM robots.typed)"""
    for keys in (["tags"], ["few", "tags"], ["tags", "day"]):
        request = {"group_by": keys, "aggregates": {"rate": "avg((flag))", "total": "sum(price)"}}
        check(database_of(table), unnested, request, service.search(table, **request, limit=0))


@pytest.fixture(scope="module")
def clips(lake, service):
    table = lake.create_table("robots.clips", frames(0, 6000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2500")
    [file] = writer.locations(table)
    writer.commit(table, add=[writer.position_deletes(table, file, list(range(3, 6000, 7)))])
    service.catch_up(table)
    return table


RATES = {
    "group_by": ["model", "date_trunc('minute', captured_at)"],
    "aggregates": {"rows": "count(*)", "rate": "avg((reviewed))", "force": "avg(force)"},
}


@pytest.mark.parametrize(
    "matching",
    [
        {},
        {"text": {"query": "slipped OR cup"}, "filter": "force > 0"},
        {"vector": {"like": "frame_id = 700"}},
        {"vector": {"like": "frame_id = 700", "max_distance": 0.8}, "filter": "force < 1"},
    ],
)
def test_they_cover_the_rows_that_count_counts(service, clips, matching):
    oracle = Oracle.of(clips)
    ranked = [row for row, _ in oracle.ranking(matching)]
    oracle.sql.register("ranked", pa.table({"_row": ranked}))
    for _ in range(4):
        answer = service.search(clips, **matching, **RATES, count=True)
        assert answer["count"] == len(ranked) > 200 and len(answer["hits"]) == 10
        check(oracle.sql, "rows JOIN ranked USING (_row)", RATES, answer)


def test_they_read_no_data_file(lake, service, clips):
    aggregates = {"last": "max(captured_at)", "total": "sum(force)"}
    answer = service.search(
        clips, group_by="episode_id", aggregates=aggregates, limit=0, explain=True
    )
    assert "rows" not in [stage["name"] for stage in answer["explain"]["stages"] if stage["parts"]]
    assert len(answer["aggregates"]) == 120


def test_the_shell_python_and_batches_give_the_same(lake, service, clips, tmp_path):
    request = {"group_by": RATES["group_by"], "aggregates": {"rate": "avg(model = 'v7')"}}
    expected = service.search(clips, **request)["aggregates"]
    handle = lakepin.Client(service.urls).table("robots.clips")
    assert handle.search(**request).aggregates == expected
    assert [it.aggregates for it in handle.batch([request, {}])] == [expected, None]
    pages = [page.aggregates for page in handle.pages(**request, limit=3000, select=[])]
    assert pages == [expected, None]
    with pytest.raises(lakepin.BadRequest, match="`group_by` has no place in a file of hits"):
        handle.export(tmp_path / "hits.parquet", **request, limit=5)
    flags = [f"--url={service.urls[0]}", f"--group-by={','.join(request['group_by'])}"]
    flags += ["--aggregate=rate=avg(model = 'v7')"]
    done = lake.lakepin("search", "robots.clips", *flags, "--format=json")
    assert json.loads(done.stdout)["aggregates"] == expected
    done = lake.lakepin("search", "robots.clips", *flags, "--aggregate=count(*)", "--limit=10")
    assert re.search(r'^"v7", "2027-\S+": count\(\*\) \d+, rate 1.0$', done.stderr, re.M), (
        done.stderr
    )
    assert "more remain" in done.stderr
    assert "more remain" not in lake.lakepin("search", "robots.clips", *flags, "--limit=0").stderr


def test_the_groups_are_the_rows_of_a_file_or_a_frame(lake, service, table, tmp_path):
    sums = {"few": "sum(few)", "rate": "avg(few = 1)", "sum": "sum(big)", "top": "max(wide)"}
    request = {"group_by": ["few", "flag"], "aggregates": sums | {"least": "min(price)"}}
    rows = [
        {**it["values"], "_few": it["values"]["few"], "few": it["key"][0], "flag": it["key"][1]}
        for it in service.search(table, **request)["aggregates"]
    ]
    flags = [f"--aggregate={name}={sql}" for name, sql in request["aggregates"].items()]
    search = ["search", "robots.typed", f"--url={service.urls[0]}", "--group-by=few,flag", *flags]
    assert [*map(json.loads, lake.lakepin(*search, "--format=jsonl").stdout.splitlines())] == rows
    shown = lake.lakepin(*search)
    assert len(shown.stdout.splitlines()) == 1 + len(rows)
    assert shown.stderr.startswith(f"groups: {len(rows)}, from snapshot")

    for name in ("groups.csv", "groups.parquet"):
        lake.lakepin(*search, f"--output={tmp_path / name}")
    texts = pyarrow.csv.ConvertOptions(column_types={"sum": "string", "least": "string"})
    for found in [
        pyarrow.csv.read_csv(tmp_path / "groups.csv", convert_options=texts),
        pq.read_table(tmp_path / "groups.parquet"),
        lakepin.Client(service.urls).table("robots.typed").aggregate(**request).to_arrow(),
    ]:
        for row, wanted in zip(found.to_pylist(), rows, strict=True):
            assert row | {"sum": int(row["sum"])} == wanted


def test_a_batch_writes_each_querys_groups(lake, service, table, tmp_path):
    """W751. Only the second query's sums outgrow 64 bits."""
    filters, path = ["id < 0", "big > 0", "big < 0"], tmp_path / "queries.txt"
    path.write_text("".join(f"{json.dumps({'filter': it})}\n" for it in filters))
    request = {"group_by": ["flag"], "aggregates": {"sum": "sum(big)"}}
    rows = [
        {"flag": group["key"][0], **group["values"], "_query": line}
        for line, sql in enumerate(filters)
        for group in service.search(table, filter=sql, **request)["aggregates"]
    ]
    assert {row["_query"] for row in rows if row["sum"] > 2**63} == {1}
    batch = ["search", "robots.typed", f"--url={service.urls[0]}", f"--batch={path}"]
    search = [*batch, "--group-by=flag", "--aggregate=sum=sum(big)"]
    for more in [], ["--limit=0"]:
        done = lake.lakepin(*search, *more, "--format=jsonl")
        assert [*map(json.loads, done.stdout.splitlines())] == rows
        assert done.stderr.startswith(f"groups: {len(rows)} for 3 queries")
    lake.lakepin(*search, "-o", tmp_path / "groups.parquet")
    assert pq.read_table(tmp_path / "groups.parquet").to_pylist() == rows
    header, *lines = lake.lakepin(*search, "--format=csv").stdout.splitlines()
    assert header == '"flag","sum","_query"' and len(lines) == len(rows)
    assert '"row"' in lake.lakepin(*search, "--limit=1", "--format=jsonl").stdout

    for other, cause in [({}, "others for hits"), ({"group_by": ["few"]}, "different columns")]:
        path.write_text(f"{json.dumps(request)}\n{json.dumps(other)}\n")
        done = lake.lakepin(*batch, "--format=csv", check=False)
        assert (done.returncode, done.stdout) == (2, "") and cause in done.stderr


def test_a_rate_may_be_written_with_case(service, table):
    case = "{}(CASE WHEN few > 1 THEN {} ELSE {} END)".format
    named = {"a": case("avg", 1, 0), "b": case("avg", "1.0", "0.0"), "c": case("sum", 1, 0)}
    request = {"group_by": ["flag"], "aggregates": named}
    check(database_of(table), "robots.typed", request, service.search(table, **request))
    for sql in [case("avg", 10, 0), case("avg", 0, 1), case("max", 1, 0), case("sum", 1, "NULL")]:
        with pytest.raises(Refused, match="is not supported"):
            service.search(table, aggregates={"a": sql})


def test_odd_floats_large_sums_new_columns_and_too_many_groups(lake, service):
    count, nines = 100_001, pa.scalar(10**38 - 1, pa.decimal128(38, 0))
    odd = np.tile([np.nan, np.inf, -np.inf, -0.0, 1.5], count)[:count]
    rows = pa.table({"id": np.arange(count), "wide": odd, "huge": pa.repeat(nines, count)})
    table = lake.create_table("robots.odd", rows)
    service.index(table, "--filter=id,wide,huge", "--max-segment-rows=40000")
    table.refresh().update_schema().add_column("force", DoubleType()).commit()
    lake.lakepin("index", "alter", "robots.odd", "--add-filter=force", "--wait")
    service.catch_up(table)
    database = database_of(table)
    aggregates = {
        f"{f}({c})": f"{f}({c})" for f in ("sum", "avg", "min", "max") for c in ("wide", "force")
    }
    for keys in (["id % 5"], ["id % 2", "force"], ["floor(wide / 2)"], []):
        request = {"group_by": keys, "aggregates": aggregates}
        check(database, "robots.odd", request, service.search(table, **request, limit=0))
    assert len(service.search(table, group_by=["id"], filter="id > 0")["aggregates"]) == count - 1
    with pytest.raises(Refused, match="413 too_large: group_by: .* more than 100000 groups"):
        service.search(table, group_by=["id"])
    with pytest.raises(Refused, match="400 .* aggregates.total: the sum does not fit"):
        service.search(table, aggregates={"total": "sum(huge)"})


def test_what_has_no_meaning_is_refused(service, table):
    for request, cause in [
        ({"group_by": ["few"] * 5}, "at most 4"),
        ({"group_by": ["nobody"]}, "group_by: there is no column `nobody`"),
        ({"group_by": ["readings"]}, "is a map"),
        ({"group_by": ["floor(few / 0)"]}, "other than 0"),
        ({"group_by": ["floor(label / 2)"]}, "numeric column"),
        ({"aggregates": ["count(*)"]}, "names with their aggregates"),
        ({"aggregates": {str(n): "count(*)" for n in range(33)}}, "at most 32"),
        ({"aggregates": {"a": ""}}, "aggregates.a: it is empty"),
        ({"aggregates": {"a": "few"}}, "write count(*)"),
        ({"aggregates": {"a": "median(few)"}}, "write count(*)"),
        ({"aggregates": {"a": "sum(DISTINCT few)"}}, "write count(*)"),
        ({"aggregates": {"a": "count(DISTINCT few, flag)"}}, "write count(*)"),
        ({"aggregates": {"a": "count(DISTINCT tags)"}}, "is a list"),
        ({"aggregates": {"a": "count(*) FILTER (WHERE flag)"}}, "aggregates.a"),
        ({"aggregates": {"a": "sum(few) OVER ()"}}, "write count(*)"),
        ({"aggregates": {"a": "sum(few) / count(*)"}}, "write count(*)"),
        ({"aggregates": {"a": "avg(label)"}}, "take a number or a condition"),
        ({"aggregates": {"a": "max(tags)"}}, "is a list"),
    ]:
        with pytest.raises(Refused) as refusal:
            service.search(table, **request)
        assert refusal.value.status == 400 and cause in refusal.value.message, refusal.value


def test_a_key_may_be_a_time_plus_an_interval(service, table):
    for key in ["naive + INTERVAL 9 HOUR", "day - 1"]:
        request = {"aggregates": {"n": "count(*)"}, "filter": "id < 50"}
        bare, enclosed = (
            service.search(table, group_by=[it], **request) for it in (key, f"({key})")
        )
        assert bare["aggregates"] == enclosed["aggregates"]


def test_groups_keep_their_types_whatever_their_values(lake, service, tmp_path):
    columns = {"blob": [b"\x00\xfb"], "word": ["NaN"], "formula": ["-1e5"], "x": [math.nan]}
    service.index(lake.create_table("odd.kinds", pa.table(columns)), "--filter=blob,word,formula,x")
    named = {"mean": "avg(x)", "least": "min(word)", "top": "max(formula)"}
    flags = [f"--aggregate={name}={sql}" for name, sql in named.items()]
    shell = ["search", "odd.kinds", f"--url={service.urls[0]}", "--group-by=blob", *flags]
    lake.lakepin(*shell, "-o", tmp_path / "groups.parquet")
    handle = lakepin.Client(service.urls).table("odd.kinds")
    for found in [
        pq.read_table(tmp_path / "groups.parquet"),
        handle.aggregate(group_by="blob", aggregates=named).to_arrow(),
    ]:
        [row] = found.to_pylist()
        assert math.isnan(row.pop("mean"))
        assert row == {"blob": b"\x00\xfb", "least": "NaN", "top": "-1e5"}
    line = lake.lakepin(*shell, "--format=csv").stdout.splitlines()[1]
    assert line == r'''"\x00\xFB","NaN",NaN,"'-1e5"'''


def test_a_sum_of_doubles_is_exact_in_any_layout(lake, service):
    rng = np.random.default_rng(0)
    large, groups = rng.normal(size=3000) * 10.0 ** rng.integers(30, size=3000), np.arange(3000)
    values = np.concatenate([large, rng.normal(size=3000), -large])
    rows = pa.table({"x": values, "few": np.tile(groups % 3, 3), "many": np.tile(groups % 99, 3)})
    table = lake.create_table("robots.cancelling", rows)
    service.index(table, "--filter=x,few,many", "--max-segment-rows=4000")
    for by in [], ["few"], ["many"]:
        request = {"limit": 0, "aggregates": {"sum": "sum(x)"}} | ({"group_by": by} if by else {})
        for group in service.search(table, **request)["aggregates"]:
            own = values[rows[by[0]].to_numpy() == group["key"][0]] if by else values
            assert group["values"]["sum"] == math.fsum(own)
