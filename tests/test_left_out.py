"""W232: every answer to a vector says how many rows have a vector of another length."""

import json

import pyarrow as pa
import pytest
from changes import writer
from harness import Refused
from harness.mining import mine

import lakepin

ARROW = {"Accept": "application/vnd.apache.arrow.stream"}
SHORT, LONG = {"values": [1] * 4}, {"values": [1] * 6}


def rows(first, lengths):
    poses = [length and [1, at, *[2] * (length - 2)] for at, length in enumerate(lengths)]
    columns = {"pose": poses, "even": [[1, at] for at in range(len(poses))]}
    columns = {name: pa.array(it, pa.list_(pa.float32())) for name, it in columns.items()}
    ids = range(first, first + len(poses))
    return pa.table({"id": ids, "notes": ["cup"] * len(poses)} | columns)


def mixed(lake, service, name):
    """100 rows have 4 values and 27 another number. Rows without a vector lie among both."""
    table = lake.create_table(name, rows(0, [4] * 100 + [None] * 5))
    service.index(table, "--vector=pose,even", "--text=notes", "--filter=id")
    table.refresh().append(rows(200, [6, None] * 20))
    table.append(rows(300, [3] * 7))
    service.catch_up(table)
    return table


@pytest.fixture(scope="module")
def table(lake, service):
    return mixed(lake, service, "robots.mixed")


def test_each_route_and_encoding_counts_them(service, table):
    url, fused = f"{service.urls[0]}/v1/tables/robots.mixed", {"text": {"query": "cup"}}
    for request in [
        {"vector": SHORT, "limit": 0, "count": True},
        {"vector": {"like": "id = 3"}, "filter": "id < 50", "exact": True},
        {"vector": SHORT | {"max_distance": 0.5}},
        {"vector": SHORT, "rank": "fusion", **fused},
    ]:
        batch = {"queries": [request]}
        line = service.http.post(f"{url}/batch", json=batch).text.splitlines()[0]
        answers = [service.search(table, **request), json.loads(line)]
        streams = [
            service.http.post(f"{url}/{route}", json=body, headers=ARROW).content
            for route, body in [("search", request), ("batch", batch)]
        ]
        schemas = [pa.ipc.open_stream(stream).schema for stream in streams]
        schemas.append(mine(service, table, **request | {"count": None}).schema)
        said = [answer["left_out"] for answer in answers]
        said += [json.loads(schema.metadata[b"left_out"]) for schema in schemas]
        assert [it["rows"] for it in said] == [27] * 5
        assert "`pose` is searched by vectors of 4 values" in said[0]["reason"]
    pages = service.pages(table, vector=SHORT, limit=40)
    assert [page["left_out"]["rows"] for page in pages] == [27] * 3
    for request in [{}, fused, {"vector": {"column": "even", "values": [1, 1]}}]:
        assert "left_out" not in service.search(table, **request)
    with pytest.raises(Refused, match="another length"):
        service.search(table, vector={"like": "id = 200"})


def test_the_number_is_that_of_the_answers_snapshot(lake, service):
    table, expected = mixed(lake, service, "robots.changing"), {}

    def check(vector, count, left_out):
        service.catch_up(table)
        expected[table.current_snapshot().snapshot_id] = vector, count, left_out
        for snapshot, (vector, *numbers) in expected.items():
            answer = service.search(table, vector=vector, count=True, snapshot={"exact": snapshot})
            assert [answer["count"], answer.get("left_out", {}).get("rows")] == numbers

    check(SHORT, 100, 27)
    table.delete("id >= 200 AND id < 210")
    check(SHORT, 100, 22)
    table.refresh().append(rows(400, [6] * 200))
    check(LONG, 215, 107)
    writer.compact(table)
    check(LONG, 215, 107)
    table.refresh().delete("id < 100 OR (id >= 300 AND id < 400)")
    check(LONG, 215, None)


def test_python_warns(service, table, tmp_path):
    with lakepin.Client(service.urls[0]) as client:
        frames, asked = client.table("robots.mixed"), {"like": "id = 3"}
        for call in [
            lambda: frames.search(**asked),
            lambda: frames.aggregate(**asked, aggregates={"n": "count(*)"}),
            lambda: frames.batch([asked]).results[0],
            lambda: frames.mine(**asked),
        ]:
            with pytest.warns(lakepin.RowsLeftOut, match="in 27 of"):
                assert call().left_out["rows"] == 27
        with pytest.warns(lakepin.RowsLeftOut, match="in 27 of"):
            frames.export(tmp_path / "all.parquet", **asked)


def test_the_command_line_says_so_once(lake, service, table, tmp_path):
    (batch := tmp_path / "batch.jsonl").write_text(f"{json.dumps({'vector': SHORT})}\n" * 2)
    for command, *flags in [
        ["search", "--like=id = 3"],
        ["search", "--like=id = 3", "--aggregate=count(*)"],
        ["search", "--like=id = 3", "--all", f"--output={tmp_path}/all.parquet"],
        ["search", f"--batch={batch}", "--format=jsonl"],
        ["mine", "--like=id = 3", f"--output={tmp_path}/mined.parquet"],
    ]:
        said = lake.lakepin(command, "robots.mixed", f"--url={service.urls[0]}", *flags).stderr
        assert said.count("left out: `pose`") == 1 and "in 27 of" in said


def test_verify_searches_with_the_length_that_the_index_has(lake, service):
    """B768."""
    table = lake.create_table("left.halves", rows(0, [4, 3] * 500 + [3]))
    service.index(table, "--vector=pose")
    for seed in range(8):
        lake.lakepin("verify", "left.halves", f"--seed={seed}")
