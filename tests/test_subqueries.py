"""`column IN (SELECT … FROM another table)`: against DuckDB, and on one snapshot of each table."""

import itertools
import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from changes import writer
from harness import FRAME_INDEX, Oracle, Refused, Service, eventually, frames
from harness.typed import FLAGS, database_of, typed_rows

import lakepin
from lakepin import batch as python_batch

CONSENTS = True
FAMILIES = [
    ["small", "big", "single", "wide", "price", "exact", "readings['a']", "small % 100"],
    ["day", "naive", "moment", "far", "moment::DATE", "date_trunc('week', naive)"],
    ["label", "lower(label)"],
    ["flag", "few"],
    *[["key"], ["blob"], ["clock"]],
]
SIDE_FILTERS = ["", "WHERE few = 1", "WHERE id < 9", "WHERE false", "WHERE flag AND id % 7 = 0"]
EPISODES = 60


@pytest.fixture(scope="module")
def database(lake, service):
    tables = [
        lake.create_table("robots.typed", typed_rows(0, 9000, 4000)),
        lake.create_table("side.typed", typed_rows(1, 3000, 4000)),
    ]
    for table in tables:
        service.index(table, *FLAGS, f"--max-segment-rows={len(table.scan().to_arrow()) * 2 // 3}")
        table.append(typed_rows(10_000, 200, 20))
        table.delete("id >= 100 AND id < 400")
        service.catch_up(table)
    return database_of(*tables)


def check(service, database, sql):
    """The sum of the ids tells the rows apart. Both outcomes together also show the nulls."""
    for where in (sql, f"NOT ({sql})"):
        query = f"SELECT count(*), sum(id) FROM robots.typed WHERE {where}"
        aggregates = {"ids": "sum(id)"}
        answer = service.search(
            "robots.typed", filter=where, count=True, aggregates=aggregates, limit=0
        )
        found = (answer["count"], answer["aggregates"][0]["values"]["ids"])
        assert found == database.execute(query).fetchone(), where


def test_every_pair_of_types_is_compared_as_in_duckdb(service, database):
    for family in FAMILIES:
        for outer, inner in itertools.product(family, repeat=2):
            check(
                service,
                database,
                f"{outer} IN (SELECT {inner} FROM side.typed WHERE {inner} IS NOT NULL)",
            )


def some_filter(rng, depth):
    family = rng.choice(FAMILIES)
    outer, inner, where = rng.choice(family), rng.choice(family), rng.choice(SIDE_FILTERS)
    if depth and rng.random() < 0.5:
        joined = f" {rng.choice(['AND', 'OR', 'AND NOT', 'OR NOT'])} "
        return f"({joined.join(some_filter(rng, depth - 1) for _ in range(2))})"
    if depth and rng.random() < 0.3:
        where = f"WHERE {some_filter(rng, depth - 1)}"
    if where and rng.random() < 0.5:
        where += f" AND {inner} IS {rng.choice(['NOT', 'NOT', 'NOT', ''])} NULL"
    table = rng.choice(["side.typed", "side.typed", "robots.typed"])
    test = f"{outer} {rng.choice(['IN', 'NOT IN'])} (SELECT {inner} FROM {table} {where})"
    return rng.choice([test, test, test, f"({test}) IS NOT TRUE", "few = 2"])


def test_random_filters_equal_duckdb(service, database):
    rng = random.Random(1)
    for _ in range(150):
        check(service, database, some_filter(rng, 2))


def test_a_subquery_may_be_written_as_people_do(service, database):
    listed = ", ".join(map(str, range(0, 20_000, 3)))
    for subquery in [
        "select distinct small from side.typed where few=1",
        "SELECT s.small FROM side.typed s WHERE s.few = 1 AND S.readings['a'] > 0",
        'SELECT small FROM "side"."typed" AS "t" WHERE t.few IS DISTINCT FROM 1',
        "SELECT typed.small FROM side.typed WHERE side.typed.few = 1",
        "\n  SELECT small -- é )\r\n  FROM side.typed /* FROM a.b */\n  WHERE label <> 'é) FROM'\n",
        f"SELECT small FROM side.typed WHERE id IN ({listed}) AND few = 1",
    ]:
        check(
            service, database, f"label <> 'éé' AND small IN ({subquery}) AND id NOT IN ({listed})"
        )


def test_what_has_no_meaning_is_refused(service, database):
    many = " OR ".join(["id IN (SELECT id FROM side.typed)"] * 17)
    for sql, status, cause in [
        ("id IN (SELECT id FROM side.absent)", 404, "subquery of side.absent"),
        (
            "id IN (SELECT nobody FROM side.typed)",
            400,
            "subquery of side.typed: there is no column",
        ),
        ("id IN (SELECT label FROM side.typed)", 400, "cannot compare `id`"),
        ("id IN (SELECT tags FROM side.typed)", 400, "is a list"),
        ("id IN (SELECT id FROM typed)", 400, "needs a namespace.table"),
        ("id IN (SELECT id FROM side.my-labels)", 400, "double quotes"),
        ("id IN (SELECT * FROM side.typed)", 400, "must select one column"),
        ("id IN (SELECT id, few FROM side.typed)", 400, "must select one column"),
        ("id IN (SELECT max(id) FROM side.typed)", 400, "is not supported"),
        ("id IN (SELECT id FROM side.typed LIMIT 5)", 400, "only WHERE"),
        ("id IN (SELECT id FROM side.typed a JOIN side.typed b USING (id))", 400, "only WHERE"),
        ("id IN (SELECT id FROM side.typed WHERE flag LIMIT 5)", 400, "must end with its WHERE"),
        (
            "id IN (SELECT id FROM side.typed WHERE flag GROUP BY id)",
            400,
            "must end with its WHERE",
        ),
        ("id IN (SELECT id FROM side.typed WHERE)", 400, "not valid SQL"),
        ("id IN (SELECT id FROM side.typed", 400, "closing parenthesis"),
        ("id IN (SELECT id FROM side.typed s WHERE s.few = typed.few)", 400, "no column"),
        ("id = (SELECT id FROM side.typed)", 400, "write column IN (SELECT"),
        ("EXISTS (SELECT 1 FROM side.typed)", 400, "write column IN (SELECT"),
        (many, 400, "at most 16 subqueries"),
    ]:
        with pytest.raises(Refused) as refusal:
            service.search("robots.typed", filter=sql)
        assert refusal.value.status == status and cause in refusal.value.message, refusal.value
    for sides, status in [({"side.absent": "1"}, 404), ({"side.typed": "1"}, 404), ([1], 400)]:
        with pytest.raises(Refused, match=f"^{status}"):
            service.search("robots.typed", side_snapshots=sides)


@pytest.fixture(scope="module")
def clips(lake, service):
    table = lake.create_table("robots.clips", frames(0, 50 * EPISODES))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=1200")
    return table


class Labels:
    """A table in which the `episodes` have slipped."""

    def __init__(self, lake, service, name):
        self.service, self.name, self.episodes = service, name, []
        self.filter = f"episode_id IN (SELECT episode FROM {name} WHERE grasp = 'slip')"
        self.table = lake.create_table(name, self.rows([]))
        service.index(self.table, "--filter=episode,grasp,labelled_at")

    def rows(self, episodes):
        labels = [
            (n, "slip" if n in episodes else "firm", datetime.now(UTC)) for n in range(EPISODES)
        ]
        return pa.table(list(zip(*labels, strict=True)), ["episode", "grasp", "labelled_at"])

    def relabel(self, episodes):
        """Returns the id of the new snapshot, which keeps no file of the last."""
        self.episodes, old = list(episodes), writer.locations(self.table)
        writer.commit(self.table, [writer.data_file(self.table, self.rows(episodes))], old)
        self.service.catch_up(self.table)
        return str(self.table.current_snapshot().snapshot_id)


@pytest.fixture
def labels(lake, service, request):
    return Labels(lake, service, f"labels.{re.sub(r'[^a-z0-9]', '', request.node.name)}")


def episodes_of(*answers):
    return sorted({hit["row"]["episode_id"] for answer in answers for hit in answer["hits"]})


def test_it_works_with_every_kind_of_search(service, clips, labels):
    labels.relabel(range(0, EPISODES, 4))
    oracle, listed = Oracle.of(clips), f"episode_id IN {tuple(labels.episodes)}"
    like, words = {"like": "frame_id = 130"}, {"query": "cup OR slipped"}
    for request in [
        {"vector": like, "exact": True, "count": True, "facets": ["model"]},
        {"vector": like | {"max_distance": 0.8}, "count": True, "limit": 500},
        {"vector": like, "text": words, "distinct_by": "episode_id"},
        {"vector": like},
        {"text": words, "limit": 100},
        {"order_by": "force DESC", "distinct_by": "model"},
    ]:
        for sql, plain in [(labels.filter, listed), (f"NOT {labels.filter}", f"NOT {listed}")]:
            answer = service.search(clips, filter=sql, **request)
            assert oracle.check(request | {"filter": plain}, answer) == 1
    fused = {"vector": like, "text": words, "rank": "fusion", "exact": True}
    picked = f"frame_id IN (SELECT episode FROM {labels.name} WHERE episode = 8)"
    for own, plain in [
        (fused | {"filter": labels.filter}, fused | {"filter": listed}),
        ({"vector": {"like": picked}}, {"vector": {"like": "frame_id = 8"}}),
    ]:
        assert service.search(clips, **own)["hits"] == service.search(clips, **plain)["hits"]


def test_an_answer_names_the_sides_snapshot_and_that_gives_it_again(lake, service, clips, labels):
    first = labels.relabel([1, 2])
    request = {"filter": labels.filter, "limit": 1000}
    answer, then = service.search(clips, **request), datetime.now(UTC).isoformat()
    assert answer["side_snapshots"] == {labels.name: service.search(labels.name)["snapshot"]}
    assert "side_snapshots" not in service.search(clips)
    lake.lakepin("keep", labels.name, "first")
    second = labels.relabel([7])
    assert episodes_of(
        service.search(clips, **request, snapshot={"exact": answer["snapshot"]["id"]})
    ) == [7]
    for earlier in [
        {"side_snapshots": answer["side_snapshots"], "reading": answer["reading"]},
        {"side_snapshots": {labels.name: first}},
        {"side_snapshots": {labels.name: {"ref": "first"}}},
        {"snapshot": {"as_of": then}},
    ]:
        again = service.search(clips, **request, **earlier)
        assert (again["hits"], again["side_snapshots"]) == (
            answer["hits"],
            answer["side_snapshots"],
        )
    newer = service.search(clips, **request, side_snapshots={labels.name: {"at_least": first}})
    assert newer["side_snapshots"][labels.name]["id"] == second
    empty = service.search(clips, **request, side_snapshots={labels.name: None})
    assert (empty["hits"], empty["side_snapshots"]) == ([], {labels.name: None})


def test_a_kept_name_reads_the_labels_that_were_kept_with_it(
    lake, service, clips, labels, tmp_path
):
    """W231."""

    def shell(command, *flags):
        words = [command, "robots.clips", f"--url={service.urls[0]}", *flags]
        lake.lakepin(*words, "-o", tmp_path / "out.parquet")
        return sorted(set(pq.read_table(tmp_path / "out.parquet")["episode_id"].to_pylist()))

    def episodes(result):
        return sorted(set(result.to_arrow()["episode_id"].to_pylist()))

    flags, asked = [f"--filter={labels.filter}", "--limit=1000"], {"filter": labels.filter}
    lake.lakepin("keep", "robots.clips", "frames-only")
    labels.relabel([1])
    assert shell("search", *flags, "--keep=set-1") == [1]
    (tmp_path / "out.parquet").rename(tmp_path / "first.parquet")
    labels.relabel([2])
    assert shell("mine", *flags, "--keep=set-2") == [2]
    labels.relabel([3])

    # The client has seen the newest labels, and must not ask for them in place of the kept ones.
    handle = lakepin.Client(service.urls).table("robots.clips")
    assert episodes(handle.search(**asked)) == [3]
    for name, wanted in [("set-1", [1]), ("set-2", [2]), ("frames-only", [3]), ("main", [3])]:
        pages = service.pages(clips, **asked, limit=20, snapshot={"ref": name})
        assert episodes_of(*pages) == wanted
        for command in ["search", "mine"]:
            assert shell(command, *flags, f"--ref={name}") == wanted
        for call in [handle.search, handle.mine]:
            assert episodes(call(**asked, limit=1000, ref=name)) == wanted
        assert episodes(handle.batch([asked], limit=1000, ref=name)) == wanted
    assert episodes(handle.search(**asked)) == [3]
    newest = {labels.name: {"ref": "main"}}
    assert episodes(handle.search(**asked, ref="set-1", side_snapshots=newest)) == [3]
    for name, wanted in [("set-1", [1]), ("set-2", [2]), ("frames-only", [1])]:
        assert shell("search", f"--repeat={tmp_path}/first.parquet", f"--ref={name}") == wanted

    labels.table.refresh().manage_snapshots().remove_tag("set-1").commit()
    with pytest.raises(Refused, match=f"subquery of {labels.name}: .*tag was lost"):
        service.search(clips, **asked, snapshot={"ref": "set-1"})


def test_a_kept_result_follows_the_schema_the_index_and_the_time(lake, service, clips, labels):
    labels.relabel([3])
    recent = f"episode_id IN (SELECT episode FROM {labels.name} WHERE labelled_at < now())"
    for now, count in [("2020-01-01T00:00:00Z", 0), ("2099-01-01T00:00:00Z", 50 * EPISODES)]:
        answer = service.search(clips, node=0, filter=recent, now=now, count=True)
        assert (answer["count"], answer["now"]) == (count, now)
    answer = service.search(clips, node=0, filter=labels.filter)
    labels.table.refresh().update_schema().rename_column("grasp", "grip").commit()
    service.catch_up(labels.table)
    with pytest.raises(Refused, match="no column `grasp`"):
        service.search(clips, node=0, filter=labels.filter)
    renamed = labels.filter.replace("grasp", "grip")
    with pytest.raises(Refused, match=f"reading: the columns of {labels.name} have changed"):
        service.search(clips, filter=renamed, reading=answer["reading"])
    earlier = {name: answer[name] for name in ("side_snapshots", "reading")}
    assert service.search(clips, filter=labels.filter, **earlier)["hits"] == answer["hits"]
    assert episodes_of(service.search(clips, node=0, filter=renamed)) == [3]
    lake.lakepin("index", "alter", labels.name, "--remove=grip", "--wait")
    eventually(lambda: "grip" not in service.status(labels.name)["index"]["filter"])
    with pytest.raises(Refused, match="`grip` is not a filter column"):
        service.search(clips, node=0, filter=renamed)


def test_pages_keep_the_sides_snapshot(service, clips, labels):
    first = labels.relabel([1, 30, 59])
    pages = service.pages(clips, filter=labels.filter, limit=40)
    answers = [next(pages)]
    second = labels.relabel([2, 31])
    answers += pages
    assert (episodes_of(*answers), sum(len(it["hits"]) for it in answers)) == ([1, 30, 59], 150)
    assert {answer["side_snapshots"][labels.name]["id"] for answer in answers} == {first}
    request = {"filter": labels.filter, "cursor": answers[0]["next_cursor"]}
    assert service.search(clips, **request, side_snapshots={labels.name: first})["hits"]
    with pytest.raises(Refused, match="side_snapshots: .* read one snapshot of it"):
        service.search(clips, **request, side_snapshots={labels.name: second})


def test_a_batch_keeps_the_sides_snapshot(service, clips, labels, monkeypatch):
    def post(node, **request):
        queries = [
            {"filter": labels.filter},
            {"filter": "frame_id IN (SELECT id FROM no.table)"},
            {},
        ]
        response = service.http.post(
            f"{service.urls[node]}/v1/tables/robots.clips/batch",
            json={"queries": queries} | request,
        )
        assert response.ok, response.text
        lines = sorted(map(json.loads, response.text.splitlines()[:-1]), key=lambda it: it["index"])
        assert lines[1]["error"]["code"] == "not_found" and "side_snapshots" not in lines[2]
        return lines[0], response.headers["Lakepin-Resume"]

    labels.relabel([4])
    answer, resume = post(0)
    labels.relabel([5])
    assert (episodes_of(answer), episodes_of(post(1)[0])) == ([4], [5])
    for again, _ in [post(1, resume=resume), post(2, side_snapshots=answer["side_snapshots"])]:
        assert again | {"next_cursor": None} == answer | {"next_cursor": None}

    def relabelling(*arguments):
        labels.relabel([labels.episodes[0] + 1])
        return keep(*arguments)

    keep = python_batch.Sender._keep
    monkeypatch.setattr(python_batch, "REQUEST_QUERIES", 1)
    monkeypatch.setattr(python_batch.Sender, "_keep", relabelling)
    handle = lakepin.Client(service.urls).table("robots.clips")
    hits = handle.batch([{}, {}], filter=labels.filter, all_pages=True, limit=20).to_arrow()
    assert hits["episode_id"].to_pylist() == [5] * 100


def test_exports_are_repeated_on_the_sides_snapshot(lake, service, clips, labels, tmp_path):
    first = labels.relabel([10, 11])
    handle, shell = lakepin.Client(service.urls).table("robots.clips"), ["search", "robots.clips"]
    shell.append(f"--url={service.urls[0]}")
    result = handle.search(filter=labels.filter)
    assert result.side_snapshots[labels.name].snapshot_id == int(first)
    handle.export(tmp_path / "python.parquet", filter=labels.filter, page_rows=30)
    flags = [f"--filter={labels.filter}", "--all", "--limit=30", "--keep=slips"]
    said = lake.lakepin(*shell, *flags, "-o", tmp_path / "shell.parquet").stderr
    assert f"{labels.name}: from snapshot {first}" in said
    assert labels.table.refresh().refs()["slips"].snapshot_id == int(first)
    labels.relabel([12])
    assert (
        handle.search(filter=labels.filter, side_snapshots=result.side_snapshots).to_list()
        == result.to_list()
    )
    again = tmp_path / "again.parquet"
    for repeat in [
        lambda: handle.repeat(tmp_path / "python.parquet", again),
        lambda: handle.repeat(tmp_path / "shell.parquet", again),
        lambda: lake.lakepin(*shell, f"--repeat={tmp_path / 'python.parquet'}", "-o", again),
        lambda: lake.lakepin(*shell, f"--repeat={tmp_path / 'shell.parquet'}", "-o", again),
        lambda: lake.lakepin(
            *shell, *flags[:2], f"--side-snapshot={labels.name}=slips", "-o", again
        ),
    ]:
        repeat()
        assert pq.read_table(again)["frame_id"].to_pylist() == list(range(500, 600))
        again.unlink()


def test_mining_reads_one_snapshot_of_a_side_and_records_it(service, clips, labels):
    first, handle = labels.relabel([10, 11]), lakepin.Client(service.urls).table("robots.clips")
    query = {
        "like": "frame_id = 3",
        "filter": labels.filter,
        "limit": 1000,
        "select": ["episode_id"],
    }
    mined = handle.mine(**query)
    hits = mined.to_arrow()
    assert set(hits["episode_id"].to_pylist()) == {10, 11}
    assert mined.query["side_snapshots"][labels.name]["id"] == first
    labels.relabel([12])
    assert handle.mine(**mined.query).to_arrow()["episode_id"] == hits["episode_id"]
    with pytest.raises(lakepin.BadRequest, match="`mine` counts nothing"):
        handle.mine(group_by="model").to_arrow()


def fetched_bytes(service):
    texts = [service.http.get(f"{url}/metrics").text for url in service.urls]
    return sum(
        int(re.search(r"^lakepin_subquery_fetched_bytes_total (\d+)", it, re.M)[1]) for it in texts
    )


@pytest.fixture(scope="module")
def many(lake, service):
    """A third of 900,000 keys, which fill several pages. Returns the filter and the count."""
    rng = np.random.default_rng(1)
    ids = rng.permutation(900_000) * 1_000_003
    for name, rows in [
        ("many.keys", {"id": ids}),
        ("many.labels", {"id": ids[::3], "n": ids[::3] % 99}),
    ]:
        table = lake.create_table(name, pa.table(rows))
        service.index(
            table, f"--filter={','.join(rows)}", f"--max-segment-rows={len(rows['id']) // 6}"
        )
    return lambda n: (
        f"id IN (SELECT id FROM many.labels WHERE n <> {n})",
        int((ids[::3] % 99 != n).sum()),
    )


def test_a_repeated_subquery_is_neither_run_nor_sent_again(service, many):
    sql, count = many(0)

    def explained(node):
        answer = service.search(
            "many.keys", node=node, filter=sql, limit=0, count=True, order_by="id", explain=True
        )
        assert answer["count"] == count
        return {stage["name"] for stage in answer["explain"]["stages"]}, answer["explain"][
            "call_bytes"
        ]

    before = fetched_bytes(service)
    assert all("subquery" in explained(node)[0] for node in range(3))
    assert 0 < (fetched := fetched_bytes(service)) - before < 2 * 6 * count
    for stages, call_bytes in map(explained, range(3)):
        assert "subquery" not in stages and call_bytes < 10_000
    assert fetched_bytes(service) == fetched


def test_a_subquery_is_not_run_again_for_a_version_with_the_same_rows(lake, service, many):
    table = lake.create_table("many.few", pa.table({"id": [0, 1_000_003]}))
    service.index(table, "--filter=id")

    def is_run():
        sql = "id IN (SELECT id FROM many.few)"
        answer = service.search("many.keys", node=0, filter=sql, limit=0, count=True, explain=True)
        assert answer["count"] == 2
        return any(stage["name"] == "subquery" for stage in answer["explain"]["stages"])

    assert is_run()
    table.append(pa.table({"id": pa.array([], pa.int64())}))
    service.catch_up(table)
    assert len(table.snapshots()) == 2 and not is_run()


def test_a_node_that_is_killed_causes_no_wrong_answer(lake, many):
    service, answered, is_over = Service(lake, indexers=0, memory="16MiB"), [], []

    def ask(number):
        for n in itertools.count(number, 3):
            if is_over:
                return
            (sql, count), request = many(n % 99), {"aggregates": {"rows": "count(*)"}, "limit": 0}
            try:
                answer = service.search(
                    "many.keys", node=n // 3 % 3, filter=sql, group_by="id % 2", **request
                )
            except (Refused, requests.RequestException) as error:
                assert not isinstance(error, Refused) or error.status in (429, 503, 504), error
                time.sleep(0.05)
                continue
            answered.append((sum(it["values"]["rows"] for it in answer["aggregates"]), count))

    with service, ThreadPoolExecutor(3) as pool:
        clients = [pool.submit(ask, number) for number in range(3)]
        try:
            for node in (0, 1, 2, None):
                eventually(lambda: len(answered) > 6 * (1 + (3 if node is None else node)))  # noqa: B023
                if node is not None:
                    service.restart_node(node)
        finally:
            is_over.append(True)
    assert not any(client.result() for client in clients)
    assert all(found == count for found, count in answered)


def test_ten_million_keys_are_the_most(lake, service, many):
    table = lake.create_table("many.most", pa.table({"id": np.arange(10_000_001)}))
    service.index(table, "--filter=id")
    sql = "id IN (SELECT id FROM many.most WHERE id > 0)"
    assert service.search("many.keys", filter=sql, count=True)["count"] == 9
    with pytest.raises(Refused, match="413 too_large: subquery of many.most: .* than 10000000"):
        service.search("many.keys", filter=sql.replace(">", ">="))
