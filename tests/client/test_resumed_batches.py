"""A batch that takes several requests means the same in all of them, and loses no answer."""

import json
import signal
from base64 import urlsafe_b64decode, urlsafe_b64encode
from datetime import UTC, datetime

import numpy as np
import pandas
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import Service, eventually, frames
from pyiceberg.types import StringType

import lakepin
from lakepin import batch as python_batch

CONSENTS = True
ROWS = 300
VECTORS = np.random.default_rng(0).normal(size=(6, 32))


@pytest.fixture
def one_query_a_request(monkeypatch):
    monkeypatch.setattr(python_batch, "REQUEST_QUERIES", 1)


@pytest.fixture
def shell(lake, service, handle, tmp_path):
    """The exit code, the messages and the hits of `lakepin search --batch`."""

    def run(lines, *flags, name="queries.txt", url=service.urls[0]):
        (path := tmp_path / name).write_text("\n".join(lines))
        flags = [f"--batch={path}", f"--url={url}", "-o", tmp_path / "hits.parquet", *flags]
        done = lake.lakepin("search", handle.name, *flags, check=False)
        return done.returncode, done.stderr, pq.read_table(tmp_path / "hits.parquet")

    return run


def alter_to_l2(lake, service, handle):
    lake.lakepin("index", "alter", handle.name, "--metric=l2", "--wait")
    for node in range(3):
        eventually(lambda n=node: "l2" in str(service.status(handle.name, n)["index"]))


def test_a_kept_name_keeps_its_index(lake, service, handle, shell, one_query_a_request):
    lake.lakepin("keep", handle.name, "v1")
    expected = handle.batch(VECTORS, ref="v1").to_arrow()
    alter_to_l2(lake, service, handle)
    assert handle.batch(VECTORS, ref="v1").to_arrow() == expected
    # Five long queries fill the first request of the shell.
    line = json.dumps({"vector": {"values": list(VECTORS[0])}})
    padded = json.dumps({"limit": 0, "filter": f"model = '{'v' * 7_000_000}'"})
    code, said, hits = shell([*[padded] * 5, line], "--ref=v1")
    assert code == 0, said
    assert hits["_score"].to_pylist() == expected["_score"].to_pylist()[:10]


def test_an_alter_between_two_requests_is_refused(lake, service, handle):
    def post(**request):
        url = f"{service.urls[0]}/v1/tables/{handle.name}/batch"
        return service.http.post(url, json={"queries": [{}]} | request)

    resume = post().headers["Lakepin-Resume"]
    assert post(resume=resume).ok and post(resume=resume[1:]).status_code == 400
    alter_to_l2(lake, service, handle)
    assert "altered during the batch" in post(resume=resume).json()["error"]["message"]


def test_a_batch_goes_on_after_its_snapshot_has_expired(service, table, handle):
    def post(node, **request):
        url = f"{service.urls[node]}/v1/tables/{handle.name}/batch"
        return service.http.post(url, json={"queries": [{"count": True}]} | request)

    resume, first = post(0).headers["Lakepin-Resume"], table.metadata.current_snapshot_id
    writer.append(table, frames(ROWS, 10))
    service.catch_up(table)
    eventually(lambda: all(it.snapshot_id != first for it in table.refresh().refs().values()))
    writer.expire(table, first)
    eventually(lambda: post(1, snapshot={"exact": str(first)}).status_code == 410)
    answer = json.loads(post(1, resume=resume).text.splitlines()[0])
    assert (answer["snapshot"]["id"], answer["count"]) == (str(first), ROWS)

    unsigned = json.loads(urlsafe_b64decode(f"{resume}==")) | {"signature": [0] * 32}
    forged = urlsafe_b64encode(json.dumps(unsigned).encode()).decode().rstrip("=")
    assert post(1, resume=forged).status_code == 410


def test_a_new_column_stays(service, table, handle, one_query_a_request):
    table.update_schema().add_column("site", StringType()).commit()
    service.catch_up(table)
    assert handle.batch(VECTORS, select=["site"], limit=1).to_arrow()["site"].null_count == 6


def test_one_querys_now_is_not_the_others(handle, one_query_a_request):
    queries = [{"now": "2020-01-01T00:00:00Z"}, {}, {}]
    own, *others = handle.batch(queries, filter="captured_at < now()")
    assert own.now.startswith("2020") and others[0].now == others[1].now
    assert datetime.fromisoformat(others[0].now).year == datetime.now(UTC).year


def test_both_filters_hold(table, handle, shell):
    own, shared = "frame_id < 20 OR frame_id > 280 -- the ends", "reviewed"
    wanted = table.scan("(frame_id < 20 OR frame_id > 280) AND reviewed = true").to_arrow()
    batch = handle.batch([{"filter": own}, {"filter": None}], filter=shared, limit=ROWS)
    *_, hits = shell([json.dumps({"filter": own})], f"--filter={shared}", f"--limit={ROWS}")
    assert batch[0].to_arrow()["frame_id"] == hits["frame_id"] == wanted["frame_id"]
    assert len(batch[1]) == len(table.scan("reviewed = true").to_arrow())


@pytest.mark.parametrize(
    "own",
    [
        "frame_id = 1) OR (frame_id = 2",
        "model = '(') OR (frame_id > 0",
        "/* /* */ ' */ frame_id = 1) OR (frame_id = 2 --'",
    ],
    ids=["plain", "after a quoted one", "after a nested comment"],
)
def test_no_filter_undoes_the_other(handle, shell, own):
    code, said, _ = shell(["{}", json.dumps({"filter": own})], "--filter=frame_id = 3")
    assert code == 6 and "line 2: filter" in said
    with pytest.raises(lakepin.BadRequest, match="filter"):
        handle.batch([{"filter": own}], filter="frame_id = 3")
    quoted = "\"model\" <> ')' /* ) */ -- )"
    assert len(handle.batch([{"filter": quoted}], filter="frame_id = 3")[0]) == 1


def test_an_id_that_is_not_exact_is_refused(handle, shell, tmp_path):
    lines = ["frame_id", "7.0", "81.723", "81.000", "1.2E+2", " 7 "]
    code, said, hits = shell(lines, "--limit=1", name="ids.csv")
    assert code == 6 and said.count("is not an exact id") == 3
    assert sorted(hits["_query"].to_pylist()) == [1, 5]
    assert list(handle.batch(tmp_path / "ids.csv", skip_errors=True).errors) == [1, 2, 3]


def test_python_reads_each_row_of_a_csv_or_refuses(handle, tmp_path):
    path = tmp_path / "ids.csv"
    pandas.DataFrame({"frame_id": [5, None, 7]}).to_csv(path, index=False, encoding="utf-16")
    assert list(handle.batch(path, skip_errors=True).results) == [0, 2]
    path.write_text('frame_id,model\n5,"v5\n7,v5\n')
    with pytest.raises(lakepin.BadRequest, match="quotes"):
        handle.batch(path)


def test_skip_errors_skips_what_cannot_be_sent_or_finished(service, table, handle):
    table.append(frames(ROWS, 10_500))
    service.catch_up(table)
    queries = [{"vector": [np.nan] * 32}, {"vector": VECTORS[0]}, {"filter": "frame_id = 1"}]
    batch = handle.batch(queries, select=[], skip_errors=True, all_pages=True)
    assert [*map(type, batch.errors.values())] == [lakepin.BadRequest, lakepin.Truncated]
    assert list(batch.results) == [2]


def test_a_lasting_outage_of_one_file_fails_only_its_queries(lake, service, table, handle, shell):
    lost = next(iter(table.scan().plan_files())).file.file_path.rpartition("/")[2]
    table.append(frames(ROWS, 10))
    service.catch_up(table)
    queries = [{"filter": f"frame_id = {frame}", "select": ["jpeg"]} for frame in (1, ROWS)]
    with Service(lake, nodes=1, indexers=0, memory="0", disk="0") as cold:
        cold.catch_up(table)
        lake.store("faults", [{"fault": "forbidden", "key": lost}])
        try:
            code, said, hits = shell(map(json.dumps, queries), "--retries=1", url=cold.urls[0])
            impatient = lakepin.Client(cold.urls, timeout_s=5).table(handle.name)
            batch = impatient.batch(queries, skip_errors=True)
        finally:
            lake.store("faults", [])
    assert code == 6 and "line 1: " in said and hits["_query"].to_pylist() == [1]
    assert list(batch.results) == [1] and type(batch.errors[0]) is lakepin.StoreUnavailable


def test_files_are_whole_with_no_answer_and_with_a_column_named_query(
    service, table, handle, shell
):
    code, _, hits = shell(["frame_id = -1"])
    assert (code, len(hits)) == (6, 0)
    table.update_schema().add_column("_query", StringType()).commit()
    table.append(frames(ROWS, 1).append_column("_query", pa.array(["mine"])))
    service.catch_up(table)
    query = {"filter": f"frame_id = {ROWS}"}
    for hits in shell([json.dumps(query)])[2], handle.batch([query]).to_arrow():
        assert hits.select(["_query", "__query"]).to_pylist() == [{"_query": "mine", "__query": 0}]


def test_a_client_does_not_go_back_after_a_batch(service, table, handle, monkeypatch):
    stream, post, bounds = lakepin.nodes.Node.stream, lakepin.nodes.Attempt.post, []

    def after_a_commit(*arguments):
        table.append(frames(ROWS, 1))
        service.catch_up(table)
        return stream(*arguments)

    def noting_bound(attempt, path, request):
        bounds.append(request.get("snapshot"))
        return post(attempt, path, request)

    monkeypatch.setattr(lakepin.nodes.Node, "stream", after_a_commit)
    monkeypatch.setattr(lakepin.nodes.Attempt, "post", noting_bound)
    answered = handle.batch([{}]).snapshot
    handle.search()
    assert bounds[-1] == {"at_least": str(answered.snapshot_id)}


def test_python_moves_on_from_a_node_that_is_silent_for_all_its_time(lake, table, monkeypatch):
    monkeypatch.setattr(lakepin.nodes, "LONGEST_DEADLINE_S", 5)
    with Service(lake, nodes=1, indexers=0) as paused, Service(lake, nodes=1, indexers=0) as well:
        well.catch_up(table)
        paused.nodes[0].send_signal(signal.SIGSTOP)
        try:
            client = lakepin.Client([*paused.urls, *well.urls], timeout_s=5)
            for _ in range(2):
                assert (
                    len(client.table(".".join(table.name())).batch([{}], snapshot=table)[0]) == 10
                )
        finally:
            paused.nodes[0].send_signal(signal.SIGCONT)
