"""`join` against DuckDB's left join, and on one snapshot of each table."""

import json
import random
import re

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import FRAME_INDEX, Lake, Refused, Service, frames
from harness.mining import mine
from harness.oracle import same
from harness.typed import COLUMNS, FLAGS, database_of, typed_rows
from test_aggregates import COARSE, CONDITIONS, FINE, NUMBERS, check
from test_subqueries import fetched_bytes

import lakepin

CONSENTS = True
JOINS = {
    "ep": {"table": "joined.episodes", "on": ["episode"]},
    "cell": {"table": "joined.cells", "on": ["few", "site"]},
}
# Each alias is a struct, as it is in a request.
WIDE = """CREATE TABLE wide AS SELECT own.*, ep, cell FROM joined.frames own
    LEFT JOIN joined.episodes ep ON ep.episode = own.episode
    LEFT JOIN joined.cells cell ON cell.few = own.few AND cell.site = own.site"""
COLUMN = re.compile(rf"(?<![\w'])({'|'.join(['id', 'run', 'few', *COLUMNS])})(?![\w'])")
TESTS = [it for it in CONDITIONS if "SELECT" not in it]
TESTS += ["tags[1] = 't1'", "readings['a'] > 3", "label IS NOT NULL", "few IS DISTINCT FROM 2"]
EPISODES = {"ep": {"table": "robots.episodes", "on": "episode_id"}}


def frame_rows(first, count):
    """Their episodes are interleaved, and some have none."""
    rows, rng = typed_rows(first, count, 300), random.Random(first)
    episodes = [rng.choice([None, *[rng.randrange(330)] * 20]) for _ in range(count)]
    sites = [rng.choice([None, "", "a", "ab", "b", "c"]) for _ in range(count)]
    return rows.append_column("episode", [episodes]).append_column("site", [sites])


@pytest.fixture(scope="module")
def database(lake, service):
    keys = pa.array([*range(300), None, None], pa.int32())
    cells = [(few, site) for few in [0, 1, 2, 3, None] for site in ["", "a", "ab", "b", None]]
    few, sites = zip(*cells, strict=True)
    cell_rows = typed_rows(2, len(cells), 30).drop_columns("few").append_column("few", [few])
    tables = []
    for name, rows, more in [
        ("frames", frame_rows(0, 4000), "episode,site"),
        ("episodes", typed_rows(1, len(keys), 30).append_column("episode", keys), "episode"),
        ("cells", cell_rows.append_column("site", [sites]), "site"),
    ]:
        tables.append(lake.create_table(f"joined.{name}", rows))
        size = f"--max-segment-rows={max(len(rows) // 3, 100)}"
        service.index(tables[-1], f"{FLAGS[0]},{more}", size)
    tables[0].append(frame_rows(4000, 500))
    for table in tables:
        table.delete("id >= 10 AND id < 14")
    writer.compact(tables[1])
    for table in tables:
        service.catch_up(table)
    database = database_of(*(table.refresh() for table in tables))
    database.execute(WIDE)
    return database


def of_some_table(rng, sql):
    return COLUMN.sub(rng.choice([r"\1", r"ep.\1", r"ep.\1", r"cell.\1"]), sql)


def some_filter(rng, depth=2):
    if depth and rng.random() < 0.6:
        joined = f" {rng.choice(['AND', 'OR', 'AND NOT', 'OR NOT'])} "
        return f"({joined.join(some_filter(rng, depth - 1) for _ in range(2))})"
    test = of_some_table(rng, rng.choice(TESTS))
    return rng.choice([f"({test})", f"({test})", f"(({test}) IS NOT TRUE)"])


def some_aggregate(rng):
    return rng.choice(
        [
            "count(*)",
            of_some_table(rng, f"count({rng.choice(['', 'DISTINCT '])}{rng.choice(FINE)})"),
            of_some_table(rng, f"{rng.choice(['min', 'max'])}({rng.choice(FINE)})"),
            of_some_table(rng, f"{rng.choice(['sum', 'avg'])}({rng.choice(NUMBERS)})"),
            f"{rng.choice(['sum', 'avg'])}({some_filter(rng, 1)})",
        ]
    )


def test_random_filters_and_groups_equal_duckdb(service, database):
    rng = random.Random(1)
    for _ in range(100):
        keys = rng.sample(COARSE, rng.randrange(3))
        request = {
            "filter": rng.choice(["true", some_filter(rng), some_filter(rng)]),
            "group_by": [of_some_table(rng, key) for key in keys],
            "aggregates": {f"a{n}": some_aggregate(rng) for n in range(3)} | {"ids": "sum(id)"},
        }
        answer = service.search("joined.frames", join=JOINS, limit=0, **request)
        check(database, f"wide WHERE {request['filter']}", request, answer)


@pytest.mark.parametrize("distinct_by", [None, "episode"])
def test_facets_equal_duckdb(service, database, distinct_by):
    facets = ["ep.label", "few", "cell.flag", "ep.tags", "date_trunc('month', ep.moment)"]
    request = {"filter": "id % 3 = 0", "facets": facets, "distinct_by": distinct_by, "limit": 0}
    answer = service.search("joined.frames", join=JOINS, **request)
    for facet in facets:
        value = "unnest(coalesce(list_distinct(ep.tags), [NULL]))" if "tags" in facet else facet
        expected = database.sql(
            f"""SELECT value, count(*) AS n, count(DISTINCT coalesce(episode, -1)) AS groups
            FROM (SELECT {value} AS value, episode FROM wide WHERE id % 3 = 0)
            GROUP BY 1 ORDER BY 2 DESC, 1"""
        )
        rows = expected.to_arrow_table().to_pylist()
        for found, row in zip(answer["facets"][facet], rows, strict=True):
            assert same(found["value"], row["value"]) and found["count"] == row["n"]
            assert found.get("groups") == (row["groups"] if distinct_by else None)


def test_selected_columns_equal_duckdb(service, database):
    rng = random.Random(2)
    names = [it for it in COLUMNS if it not in ("key", "readings")]
    for _ in range(30):
        select = list(dict.fromkeys(of_some_table(rng, it) for it in rng.sample(names, 4)))
        where, limit = some_filter(rng), rng.choice([1, 10, 300])
        request = {"filter": where, "select": select, "order_by": "id", "limit": limit}
        hits = service.search("joined.frames", join=JOINS, **request)["hits"]
        columns = ", ".join(f'{name} AS "{name}"' for name in select)
        expected = database.sql(f"SELECT {columns} FROM wide WHERE {where} ORDER BY id")
        for hit, row in zip(hits, expected.to_arrow_table().to_pylist()[:limit], strict=True):
            assert list(hit["row"]) == select
            assert all(same(hit["row"][name], row[name]) for name in select), (hit, row)
    mined = mine(service, "joined.frames", join=JOINS, select=["id", "ep.*", "cell.id"], limit=9999)
    assert mined["ep.readings"].type == pa.map_(pa.string(), pa.int64())
    found = sorted(zip(*mined.select(["id", "ep.id", "cell.id"]).to_pydict().values(), strict=True))
    assert found == database.sql("SELECT id, ep.id, cell.id FROM wide ORDER BY 1").fetchall()


def test_clips_may_be_narrowed_and_shown_by_joined_columns(service, database):
    clips = {"by": ["episode"], "order": "id", "steps": ["few = 1", "few = 2"], "within": 900}
    request = {"clips": clips, "limit": 400}
    listed = "episode IN (SELECT episode FROM joined.episodes WHERE flag)"
    expected = service.search("joined.frames", filter=listed, select=["episode"], **request)["hits"]
    joined = {"join": JOINS, "filter": "ep.flag", "select": ["ep.episode"]}
    found = service.search("joined.frames", **joined, **request)["hits"]
    assert found and found == [
        it | {"row": {"ep.episode": it["row"]["episode"]}} for it in expected
    ]


def test_what_has_no_meaning_is_refused(service, database):
    def ep(**changed):
        return {"join": {"ep": JOINS["ep"] | changed}}

    twice = " OR ".join(f"(few = {n} AND ep.id = {n})" for n in range(33))
    for request, cause in [
        (ep(on=["few"]), r"400 .*join\.ep: joined.episodes has \d+ rows for 5 keys"),
        (ep(table="joined.absent"), r"404 .*join\.ep: "),
        (ep(on=["site"]), r"400 .*join\.ep: in joined.episodes, there is no column `site`"),
        (ep(on=["tags"]), r"400 .*join\.ep: .*is a list"),
        (ep(on=[]), "400 .*at least one column"),
        (ep(on=["id"] * 4), "400 .*at most 3"),
        ({"join": {"few": JOINS["ep"]}}, r"400 .*join\.few: the table has a column `few`"),
        ({"join": {"e.p": JOINS["ep"]}}, "400 .*an alias is a word"),
        (ep() | {"order_by": "ep.id"}, "400 .*order_by: a joined column may stand only"),
        (ep() | {"distinct_by": "ep.id"}, "400 .*distinct_by: a joined column may stand only"),
        (ep() | {"select": ["ep.absent"]}, "400 .*select: there is no column `ep.absent`"),
        (ep() | {"filter": twice}, "400 .*join: at most 32 separate conditions"),
        ({"select": ["ep.id"]}, "400 .*select: there is no column `ep.id`"),
        (
            {"join": JOINS, "group_by": ["id", "run", "flag", "few"]}
            | {"aggregates": {"cells": "count(DISTINCT cell.id)", "eps": "count(DISTINCT ep.id)"}},
            "400 .*group_by: .* more than 5 expressions",
        ),
    ]:
        with pytest.raises(Refused, match=cause):
            service.search("joined.frames", **request)


@pytest.fixture(scope="module")
def tables(lake, service):
    """Frames, and episodes that have no snapshot yet."""
    table = lake.create_table("robots.frames", frames(0, 200))
    service.index(table, *FRAME_INDEX)
    episodes = lake.create_table("robots.episodes", episode_rows([], ""))
    service.index(episodes, "--filter=episode_id,site")
    return table, episodes


def episode_rows(ids, site):
    schema = pa.schema({"episode_id": pa.int64(), "site": pa.string(), "video": pa.string()})
    return pa.table([ids, [site] * len(ids), [f"{id}.mp4" for id in ids]], schema=schema)


def sites_of(*answers):
    return {hit["row"]["ep.site"] for answer in answers for hit in answer["hits"]}


def test_all_that_follows_an_answer_keeps_the_joined_snapshot(lake, service, tables, tmp_path):
    (table, episodes), request = tables, {"join": EPISODES, "select": ["frame_id", "ep.site"]}
    empty = service.search(table, **request, facets=["ep.site"], filter="ep.site IS NULL")
    assert sites_of(empty) == {None} and empty["side_snapshots"] == {"robots.episodes": None}
    assert empty["facets"] == {"ep.site": [{"value": None, "count": 200}]}
    writer.append(episodes, episode_rows([0, 1, 2, 3], "Oslo"))
    service.catch_up(episodes)
    pages = service.pages(table, **request, vector={"like": "frame_id = 7"}, limit=90)
    first, url = next(pages), f"{service.urls[1]}/v1/tables/robots.frames/batch"
    resume = service.http.post(url, json={"queries": [request]}).headers["Lakepin-Resume"]
    flags = ["robots.frames", f"--url={service.urls[0]}", "--join=ep=robots.episodes:episode_id"]
    paths = [tmp_path / f"{it}.parquet" for it in range(3)]
    lake.lakepin("search", *flags, "--select=ep.site", "--all", "--keep=oslo", "-o", paths[0])
    lake.lakepin("mine", *flags, "--select=ep.site", "--limit=200", "-o", paths[1])
    with lakepin.Client(service.urls) as client:
        searched, join = client.table("robots.frames"), {"ep": ("robots.episodes", "episode_id")}
        searched.export(paths[2], join=join, select=["ep.site"], page_rows=70)

        episodes.refresh().overwrite(episode_rows([0, 1, 2, 3], "Lima"))
        service.catch_up(episodes)
        assert sites_of(service.search(table, **request)) == {"Lima"}
        line = service.http.post(url, json={"queries": [request], "resume": resume}).text
        assert sites_of(
            first,
            *pages,
            json.loads(line.splitlines()[0]),
            service.search(table, **request, side_snapshots=first["side_snapshots"]),
            service.search(table, **request, snapshot={"ref": "oslo"}),
        ) == {"Oslo"}
        for path in paths:
            searched.repeat(path, again := tmp_path / "again.parquet")
            assert pq.read_table(again)["ep.site"].to_pylist() == ["Oslo"] * 200
    other = {"ep": EPISODES["ep"] | {"on": "frame_id", "table": "robots.frames"}}
    with pytest.raises(Refused, match="cursor"):
        service.search(
            table, join=other, vector={"like": "frame_id = 7"}, cursor=first["next_cursor"]
        )

    since = {"snapshot": {"exact": first["snapshot"]["id"]}, "key": "frame_id"}
    writer.append(table, frames(200, 5))
    writer.append(episodes, episode_rows([4], "Pune"))
    episodes.update_schema().rename_column("video", "film").commit()
    for changed in tables:
        service.catch_up(changed)
    [hit, *_] = service.search(table, join=EPISODES, select=["ep"], since=since)["hits"]
    assert hit["row"] == {"ep.episode_id": 4, "ep.site": "Pune", "ep.film": "4.mp4"}
    with pytest.raises(Refused, match="since: the filter reads another table"):
        service.search(table, join=EPISODES, filter="ep.site = 'Pune'", since=since)


def of_joined_episodes(lake, service, name, episodes, rows, **request):
    """The groups of some `rows` that are joined with their `episodes`."""
    for suffix, table in [("episodes", episodes), ("frames", rows)]:
        service.index(
            lake.create_table(f"{name}.{suffix}", table), f"--filter={','.join(table.column_names)}"
        )
    join = {"ep": {"table": f"{name}.episodes", "on": ["episode"]}}
    return service.search(f"{name}.frames", join=join, limit=0, **request)["aggregates"]


def test_a_mean_of_a_joined_column_takes_no_group_for_each_of_its_values(lake, service):
    """B652."""
    seconds, rows = np.random.default_rng(1).uniform(5, 60, 10_000), np.arange(1_200_000)
    episodes = pa.table({"episode": range(len(seconds)), "seconds": seconds})
    rows = pa.table({"episode": rows // 120, "frame": rows % 120})
    request = {"group_by": ["frame"], "aggregates": {"it": "avg(ep.seconds)"}}
    groups = of_joined_episodes(lake, service, "timed", episodes, rows, **request)
    assert [group["values"]["it"] for group in groups] == pytest.approx([seconds.mean()] * 120)


def test_h783_the_joined_numbers_of_a_query_share_one_list_of_keys(lake, service):
    keys, rng = [f"{it:0250}" for it in range(4000)], np.random.default_rng(2)
    # Each column has nulls for other keys.
    numbers = {
        f"c{it}": pa.array(rng.integers(-999, 999, len(keys)), mask=rng.random(len(keys)) < 0.3)
        for it in range(8)
    }
    episodes, rows = pa.table({"episode": keys} | numbers), pa.table({"episode": keys})
    for name, table in [("episodes", episodes), ("frames", rows)]:
        flags = [f"--filter={','.join(table.column_names)}", "--max-segment-rows=200"]
        service.index(lake.create_table(f"shared.{name}", table), *flags)
    join, before = {"ep": {"table": "shared.episodes", "on": ["episode"]}}, fetched_bytes(service)
    request = {"group_by": ["episode"], "aggregates": {it: f"max(ep.{it})" for it in numbers}}
    groups = service.search("shared.frames", join=join, limit=0, **request)["aggregates"]
    assert [group["values"] for group in groups] == pa.table(numbers).to_pylist()
    of_one_list = (len(service.urls) - 1) * len(keys) * len(keys[0])
    assert 0 < fetched_bytes(service) - before < 1.5 * of_one_list


def test_the_texts_of_as_many_joined_keys_as_the_limit_allows_can_be_counted(tmp_path):
    """B652."""
    keys = range(990_000)
    videos = [
        f"s3://videos/robots/chunk-000/observation.images.top/episode_{it}.mp4" for it in keys
    ]
    episodes, rows = pa.table({"episode": keys, "video": videos}), pa.table({"episode": range(10)})
    with Lake(tmp_path, commits=True) as lake:
        service, request = (
            Service(lake, nodes=1),
            {"aggregates": {"it": "count(DISTINCT ep.video)"}},
        )
        [group] = of_joined_episodes(lake, service, "filmed", episodes, rows, **request)
    assert group["values"]["it"] == 10
