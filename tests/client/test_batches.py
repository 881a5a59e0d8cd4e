"""Many queries on one snapshot, through HTTP, Python and the shell."""

import json
import re
import threading
from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import path_of
from harness import FRAME_INDEX, Oracle, Refused, Service, frames, vectors
from harness.service import answer_of

import lakepin
from lakepin import batch as python_batch

CONSENTS = True
MIXED = [
    {"text": {"query": "cup slipped"}, "count": True, "facets": ["model"]},
    {"vector": {"like": ["frame_id = 4", "frame_id = 900"]}, "distinct_by": "episode_id"},
    {"vector": {"like": "frame_id = 4"}, "text": {"query": "cup"}, "rank": "fusion"},
    {"vector": {"like": "frame_id = 4", "max_distance": 0.1}, "count": True, "select": ["jpeg"]},
    {"vector": {"values": [1] * 32}, "limit": 2000, "select": []},
    {"order_by": "force DESC", "limit": 0},
]


@pytest.fixture(scope="module")
def service(lake):
    return Service(lake, memory="0", disk="0")


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 5000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2000")
    return table


@pytest.fixture(scope="module")
def examples(table):
    oracle = Oracle.of(table)
    rows = oracle.rows["frame_id"].take(oracle.where("embedding IS NOT NULL AND frame_id < 4000"))
    return [f"frame_id = {frame}" for frame in rows.to_pylist()[::-9]]


@pytest.fixture
def handle(service, table):
    return lakepin.Client(service.urls).table("robots.frames")


def post(service, **request):
    return service.http.post(f"{service.urls[0]}/v1/tables/robots.frames/batch", json=request)


def lines_of(response, queries):
    *lines, last = map(json.loads, response.iter_lines())
    assert last == {"done": queries} and len(lines) == queries
    by_index = {line.pop("index"): line for line in lines}
    return [by_index[index] for index in range(queries)]


def test_a_batch_gives_what_single_searches_give_for_half_the_reads(lake, service, table, examples):
    queries = [{"vector": {"like": like}} for like in examples] + MIXED

    def with_reads(ask):
        lake.store("reset")
        return ask(), lake.store_stats(key="parquet$")["requests"]

    singles, single_reads = with_reads(lambda: [service.search(table, **it) for it in queries])
    lines, batch_reads = with_reads(lambda: lines_of(post(service, queries=queries), len(queries)))
    assert lines == singles and 0 < batch_reads <= single_reads / 2


def test_scattered_examples_do_not_make_a_batch_read_the_whole_file(lake, service):
    rows = frames(0, 40_000, dimensions=256).select(["frame_id", "embedding"])
    table = lake.create_table("robots.wide", rows)
    service.index(table, "--vector=embedding", "--filter=frame_id")
    usable = rows.drop_null()["frame_id"].to_numpy()
    picks = np.random.default_rng(1).choice(usable, (8, 5), replace=False)
    likes = [[f"frame_id = {frame}" for frame in five] for five in picks]
    queries = [{"like": like, "select": [], "limit": 1} for like in likes]
    handle = lakepin.Client(service.urls).table("robots.wide")

    def bytes_read(ask):
        lake.store("reset")
        ask()
        return lake.store_stats(key="parquet$")["bytes_read"]

    alone = bytes_read(lambda: [handle.search(**query) for query in queries])
    assert 0 < bytes_read(lambda: handle.batch(queries)) <= 2.5 * alone


@pytest.mark.parametrize("allow_partial", [False, True])
@pytest.mark.own_cores
def test_a_query_that_was_held_up_in_company_is_answered_alone(
    lake, service, table, examples, allow_partial
):
    query = {"vector": {"like": examples[0]}, "allow_partial": allow_partial}
    whole = service.search(table, **query)
    lake.store("faults", [{"fault": "stall", "stall_ms": 60_000, "key": "parquet$"}])
    threading.Timer(3, lake.store, ["faults", []]).start()
    assert lines_of(post(service, queries=[query | {"deadline_ms": 4000}] * 3), 3) == [whole] * 3


def test_a_batch_takes_a_csv_of_keys_and_a_matrix(lake, service, handle, examples, tmp_path):
    def from_shell(path, *flags):
        flags = [f"--batch={path}", f"--url={service.urls[0]}", "--format=jsonl", *flags]
        lines = lake.lakepin("search", "robots.frames", *flags).stdout.splitlines()
        hits = sorted(map(json.loads, lines), key=lambda hit: hit["query"])
        return [hit["row"]["frame_id"] for hit in hits]

    def ids(queries):
        return handle.batch(queries).to_arrow()["frame_id"].to_pylist()

    keys = [int(like.split()[-1]) for like in examples[:3]]
    expected, path = ids([{"like": like} for like in examples[:3]]), tmp_path / "keys.csv"
    path.write_text("\r\n".join(map(str, ["frame_id", *keys, ""])), encoding="utf-8-sig")
    assert from_shell(path) == ids(path) == ids(pyarrow.table({"frame_id": keys})) == expected
    path.write_text("\n".join(["note;frame_id", *(f"a, b;{key}" for key in keys)]))
    assert from_shell(path, "--batch-key=frame_id") == expected

    matrix, path = np.random.default_rng(0).normal(size=(3, 32)), tmp_path / "prompts.npy"
    expected = ids([{"vector": vector} for vector in matrix])
    for stored in [matrix.astype(np.float32), np.asfortranarray(matrix)]:
        np.save(path, stored)
        assert from_shell(path) == ids(path) == ids(stored) == expected


def test_a_wrong_query_fails_alone(service, table):
    wrong = [{"limt": 1}, 7, {"vector": {"like": "frame_id = -1"}}, {"snapshot": {"ref": "a"}}]
    *errors, answer = lines_of(post(service, queries=[*wrong, {}]), 5)
    causes = ["`limt`", "not a JSON object", "picks none", "one snapshot"]
    assert all(
        cause in line["error"]["message"] for cause, line in zip(causes, errors, strict=True)
    )
    assert len(answer["hits"]) == 10 and lines_of(post(service, queries=[]), 0) == []
    for request, cause in [
        ({"queries": [{}] * 100_001}, "at most 100000"),
        ({"queries": [{}], "snapshot": {"ref": "absent"}}, "not_found"),
        ({"querys": []}, "querys"),
    ]:
        with pytest.raises(Refused, match=cause):
            answer_of(post(service, **request))


def test_an_unreadable_file_fails_only_the_queries_that_need_it(lake, service):
    table = lake.create_table("robots.halves", frames(0, 100))
    lost = next(iter(table.scan().plan_files())).file.file_path.rpartition("/")[2]
    table.append(frames(100, 100))
    service.index(table, *FRAME_INDEX)
    queries = [{"filter": f"frame_id = {n}", "select": ["embedding"]} for n in (1, 101)]
    queries.append(queries[0] | {"allow_partial": True})
    lake.store("faults", [{"fault": "forbidden", "key": lost}])
    url = f"{service.urls[0]}/v1/tables/robots.halves/batch"
    failed, whole, partial = lines_of(service.http.post(url, json={"queries": queries}), 3)
    lake.store("faults", [])
    assert failed["error"]["code"] == "store_unavailable"
    assert len(whole["hits"]) == len(partial["skipped"]) == 1


def test_python_keeps_to_one_snapshot_across_requests_and_broken_streams(
    service, table, handle, examples, monkeypatch
):
    expected = [handle.search(like=like, limit=3).to_list() for like in examples]
    snapshot, stream = table.current_snapshot().snapshot_id, lakepin.nodes.Node.stream

    def breaking(node, path, body):
        for number, answer in enumerate(stream(node, path, body)):
            yield answer
            if number == 99:
                table.append(frames(9000, 1))
                service.catch_up(table)
                raise lakepin.Unreachable("the node went away")

    monkeypatch.setattr(python_batch, "REQUEST_QUERIES", 300)
    monkeypatch.setattr(lakepin.nodes.Node, "stream", breaking)
    batch = handle.batch(({"like": like} for like in examples), limit=3)
    assert [result.to_list() for result in batch] == expected
    assert batch.snapshot.snapshot_id == snapshot != table.current_snapshot().snapshot_id
    assert batch.to_arrow()["_query"].to_pylist() == sorted([*range(len(examples))] * 3)


def test_python_gives_the_whole_message_of_a_damaged_file(lake, service):
    table = lake.create_table("robots.damaged", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    (file,) = writer.locations(table)
    path = path_of(lake, file)
    path.write_bytes(bytes(path.stat().st_size))
    handle = lakepin.Client(service.urls).table("robots.damaged")
    query = {"filter": "frame_id = 1", "select": ["embedding"]}
    with pytest.raises(lakepin.Error) as alone:
        handle.search(**query)
    for error in alone.value, handle.batch([query], skip_errors=True).errors[0]:
        assert type(error) is lakepin.Error and file in str(error)
        assert str(error).removeprefix("query 0: ").startswith("corrupt_file: ")


def test_python_raises_or_lists_errors_and_shows_progress(handle, capsys):
    queries = [{"text": "cup"}, {"like": "frame_id = -1"}]
    with pytest.raises(lakepin.BadRequest, match="query 1: .*picks none"):
        handle.batch(queries)
    batch = handle.batch(queries, skip_errors=True, progress=True)
    assert (list(batch.results), list(batch.errors), len(batch.to_arrow())) == ([0], [1], 10)
    assert "2/2" in capsys.readouterr().err


@pytest.mark.parametrize("suffix", ["parquet", "csv", "jsonl"])
def test_the_shell_writes_each_hit_with_its_query(
    lake, service, handle, examples, tmp_path, suffix
):
    lines = [*examples[:40], "", '{"text": {"query": "cup"}}', "frame_id = -1"]
    flags = ["--batch=-", "--limit=2", "--select=frame_id", f"--url={service.urls[0]}"]
    path, stdin = tmp_path / f"hits.{suffix}", "\r\n".join(lines)
    done = lake.lakepin("search", "robots.frames", *flags, "-o", path, input=stdin, check=False)
    assert done.returncode == 6 and "line 43: vector.like" in done.stderr
    if suffix == "jsonl":
        hits = [(hit["query"], hit["row"]["frame_id"]) for hit in map(json.loads, path.open())]
    else:
        rows = (pq.read_table if suffix == "parquet" else pyarrow.csv.read_csv)(path).to_pylist()
        hits = [(row["_query"], row["frame_id"]) for row in rows]
    queries = dict(enumerate({"like": like} for like in examples[:40])) | {41: {"text": "cup"}}
    assert sorted(hits, key=lambda hit: hit[0]) == [
        (line, hit["frame_id"])
        for line, query in queries.items()
        for hit in handle.search(**query, limit=2).to_list()
    ]


def test_the_shell_tells_that_more_remain_and_gives_them_with_all(
    lake, service, handle, examples, tmp_path
):
    def batch(*more):
        flags = ["--batch=-", "--max-distance=0.9", "--select=frame_id", f"--url={service.urls[0]}"]
        stdin = "\n".join(examples[:3])
        done = lake.lakepin("search", "robots.frames", *flags, *more, "-o", path, input=stdin)
        rows = pq.read_table(path).to_pylist()
        return done.stderr, [[it["frame_id"] for it in rows if it["_query"] == n] for n in range(3)]

    path, query = tmp_path / "hits.parquet", {"max_distance": 0.9, "select": ["frame_id"]}
    alone = [handle.search(like=like, **query, limit=10_000) for like in examples[:3]]
    expected = [result.to_arrow()["frame_id"].to_pylist() for result in alone]
    said, hits = batch("--count", "--facets=reviewed")
    assert hits == [ids[:10] for ids in expected] and "more remain for 3 queries" in said
    for line, ids in enumerate(expected, 1):
        assert f"line {line}: hits: 10 of {len(ids)}\nline {line}: reviewed: true (" in said
    for paging in [[], ["--limit=170", "--count"]]:
        said, hits = batch("--all", *paging)
        assert hits == expected and len(hits[0]) > 500 and "more remain" not in said


def test_python_tells_that_more_remain_and_gives_them_with_all_pages(handle, examples):
    queries = [{"like": examples[0]}, {"like": examples[1], "max_distance": -1}]
    near = {"max_distance": 0.9, "select": ["frame_id"], "count": True}
    assert handle.batch(queries, **near).unfinished == [0]
    batch = handle.batch(queries, **near, all_pages=True)
    assert batch.unfinished == [] and len(batch.to_arrow()) == batch[0].count > 500
    assert batch[0].to_list() == handle.search(**queries[0], **near, limit=10_000).to_list()


def test_the_openapi_document_describes_batches_and_defines_all_that_it_names(service):
    text = service.http.get(f"{service.urls[0]}/openapi.json").text
    document = json.loads(text)
    assert "/v1/tables/{table}/batch" in document["paths"]
    named = set(re.findall(r"#/components/schemas/([\w.]+)", text))
    assert {"BatchRequest", "BatchLine"} <= named <= document["components"]["schemas"].keys()


def test_all_pages_shrink_until_wide_rows_fit(lake, service):
    rows = pa.table({"id": range(90), "scan": [bytes([n]) * 3_200_000 for n in range(90)]})
    service.index(lake.create_table("robots.scans", rows), "--filter=id")
    handle = lakepin.Client(service.urls).table("robots.scans")
    batch = handle.batch([{}], select=["id", "scan"], order_by="id", limit=1, all_pages=True)
    assert batch[0].to_arrow()["id"].to_pylist() == [*range(90)]


def test_all_pages_of_a_fused_ranking_of_wide_rows_fit(lake, service):
    rows = pa.table({"id": range(90), "scan": [bytes([n]) * 3_200_000 for n in range(90)]})
    rows = rows.append_column("notes", [["cup"] * 90])
    rows = rows.append_column("embedding", vectors(np.eye(90, dtype=np.float32)))
    flags = ["--filter=id", "--text=notes", "--vector=embedding"]
    service.index(lake.create_table("robots.fused_scans", rows), *flags)
    handle = lakepin.Client(service.urls).table("robots.fused_scans")
    query = {"vector": [*range(90)], "text": "cup", "rank": "fusion"}
    try:
        batch = handle.batch([query], select=["id", "scan"], limit=1, all_pages=True)
    except lakepin.TooLarge as refusal:
        pytest.fail(str(refusal))
    assert len(batch[0]) == 90


@pytest.fixture(scope="module")
def widening(lake, service):
    """A table whose last 90 rows are too wide for one page, after 500 that fill a first page."""
    scans = [b""] * 500 + [bytes([n]) * 3_200_000 for n in range(90)]
    rows = pa.table({"id": range(590), "scan": scans})
    service.index(lake.create_table("robots.widening", rows), "--filter=id")
    flags = f"--url={service.urls[0]}", "--all", "--select=id,scan", "--order-by=id"
    return partial(lake.lakepin, "search", "robots.widening", *flags)


def test_all_pages_of_wide_rows_fit_in_the_shell(widening, tmp_path):
    widening("--batch=-", "-o", file := tmp_path / "all.parquet", input="{}")
    assert pq.read_table(file, columns=["id"])["id"].to_pylist() == [*range(590)]


def test_the_pages_of_pythons_repeat_of_wide_rows_fit(service, widening, tmp_path):
    widening("--limit=40", "-o", file := tmp_path / "all.parquet")
    handle = lakepin.Client(service.urls, timeout_s=600).table("robots.widening")
    assert handle.repeat(file, tmp_path / "again.parquet").rows == 590
