"""`combine: "nearest"` and `mine` give what a naive scan gives."""

import http.client
import io
import json
from datetime import timedelta
from decimal import Decimal
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest
import requests
from harness import Oracle, Refused, Service, eventually, frames, mining, vectors
from harness.frames import walks
from harness.mining import mine
from harness.oracle import close

FILTERS = "--filter=frame_id,episode_id,captured_at,model,reviewed,force,price,tags"
FAILURES = [f"frame_id = {frame}" for frame in range(1007, 9000, 401)]
NEAREST = {"like": FAILURES, "combine": "nearest"}
WINDOW = {"by": "episode_id", "order": "captured_at", "around": "100ms"}


def rows_of(first, count, seed):
    """Frames whose examples have vectors, with a second camera and some exact copies."""
    rows, rng = frames(first, count, seed=seed), np.random.default_rng([seed, first])
    embedding = rows["embedding"].to_pylist()
    for row in range(count):
        if (first + row) % 401 == 1007 % 401 and embedding[row] is None:
            embedding[row] = rng.normal(size=32).tolist()
        elif row % 97 == 1:
            embedding[row] = embedding[row - 1]
    embedding = pa.array(embedding, pa.list_(pa.float32()))
    rows = rows.set_column(rows.column_names.index("embedding"), "embedding", embedding)
    rows = rows.append_column("wrist", vectors(walks(count // 100, rng)))
    prices = [Decimal(int(cents)) / 100 for cents in rng.integers(1000, size=count)]
    rows = rows.append_column("price", pa.array(prices, pa.decimal128(9, 2)))
    return rows.append_column("tags", pa.repeat(pa.scalar(["a"]), count))


def indexed(lake, service, name, metric):
    """Several segments and files, with deleted rows."""
    table = lake.create_table(name, rows_of(0, 6000, 1))
    table.append(rows_of(6000, 4000, 1).take(np.random.default_rng(0).permutation(4000)))
    flags = ["--vector=embedding,wrist", f"--metric={metric}", "--text=notes", FILTERS]
    service.index(table, *flags, "--max-segment-rows=4000")
    table.append(rows_of(10_000, 2000, 1))
    table.delete("frame_id >= 10100 AND frame_id < 10320")
    service.catch_up(table)
    return table, Oracle.of(table, metric=metric)


@pytest.fixture(scope="module")
def tables(lake, service):
    return {it: indexed(lake, service, f"db.{it}", it) for it in ["cosine", "l2", "dot"]}


def assert_rows(oracle, rows, expected):
    """`expected` holds each row's index and score, and with a window its clip."""
    indexes, scores, *clips = zip(*expected, strict=True) if expected else ([], [])
    wanted = oracle.rows.take(pa.array(indexes, pa.int64()))
    for name in set(rows.column_names) - {"_score", "_clip"}:
        assert rows[name].to_pylist() == wanted[name].to_pylist(), name
    assert all(map(close, rows["_score"].to_pylist(), scores))
    assert not clips or rows["_clip"].to_pylist() == list(clips[0])


@pytest.mark.parametrize("metric", ["cosine", "l2", "dot"])
def test_a_search_ranks_by_the_nearest_example(service, tables, metric):
    table, oracle = tables[metric]
    scores = np.sort(oracle.distances(NEAREST))
    within = NEAREST | {"max_distance": (scores[700] + scores[720]) / 2 + 1e-7}
    counted = {"count": True, "facets": ["model"]}
    for request in [
        {"vector": NEAREST},
        {"vector": NEAREST | {"column": "wrist"}, "limit": 300, **counted},
        {"vector": NEAREST, "limit": 1500, "filter": "reviewed", "text": {"query": "cup"}},
        {"vector": NEAREST, "limit": 60, "distinct_by": "episode_id", **counted},
        {"vector": NEAREST | {"like": FAILURES[:2] * 2}, "limit": 200},
        {"vector": NEAREST | {"like": FAILURES[0]}},
        {"vector": within, "limit": 900},
        {"vector": within, "limit": 5, "distinct_by": "episode_id", **counted},
        {"vector": within, "filter": "model = 'v7'", **counted},
    ]:
        for exact in [False, True]:
            asked = request | {"exact": exact, "select": ["frame_id"]}
            assert oracle.check(asked, service.search(table, **asked)) >= 0.95


def test_its_pages_batches_and_fusion_agree_with_one_exact_search(service, tables):
    table, oracle = tables["cosine"]
    request = {"vector": NEAREST, "filter": "frame_id < 3000", "select": ["frame_id"]}
    expected = [oracle.rows["frame_id"][row].as_py() for row, _ in oracle.ranking(request)]

    def ids(*answers):
        return [hit["row"]["frame_id"] for answer in answers for hit in answer["hits"]]

    assert ids(*service.pages(table, **request, limit=700, exact=True)) == expected
    assert sorted(ids(*service.pages(table, **request, limit=700))) == sorted(expected)
    batch = {"queries": [request | {"exact": True, "limit": 50}] * 3}
    lines = service.http.post(f"{service.urls[0]}/v1/tables/db.cosine/batch", json=batch).text
    assert [ids(json.loads(line)) for line in lines.splitlines()[:-1]] == [expected[:50]] * 3
    fused = {"rank": "fusion", "text": {"query": "unheardof"}, "exact": True, "limit": 50}
    assert ids(service.search(table, **request, **fused)) == expected[:50]
    with pytest.raises(Refused, match="bad_request.*vector.combine.*unlike"):
        service.search(table, vector=NEAREST | {"unlike": "frame_id = 7"})


@pytest.mark.parametrize("metric", ["cosine", "l2"])
@pytest.mark.parametrize("seed", range(3))
def test_random_requests_equal_a_naive_version(service, tables, metric, seed):
    (table, oracle), rng = tables[metric], np.random.default_rng(seed)

    def some(*choices):
        return choices[rng.integers(len(choices))]

    for _ in range(8):
        column, size = some(("embedding", 32), ("wrist", 64))
        vector = some(
            NEAREST,
            {"like": FAILURES[3]},
            {"like": FAILURES[:3], "unlike": FAILURES[4]},
            {"values": rng.normal(size=size).tolist()},
        ) | {"column": column}
        if rng.random() < 0.3:
            vector["max_distance"] = np.nanquantile(oracle.distances(vector), 0.3) + 1e-7
        points = mining.points(oracle, {"vector": vector})
        gaps = ((points[:5000] - points[some(1, 5, 40) :][:5000]) ** 2).sum(axis=1)
        request = {
            "vector": vector,
            "limit": some(0, 1, 40, 900, 20_000),
            "min_separation": some(None, 0, np.nanquantile(gaps, rng.random()) + 1e-7),
            "exact": some(False, True),
        }
        request |= some({}, {"filter": "reviewed"}, {"text": {"query": "cup"}})
        request |= some({}, {}, {"distinct_by": some("episode_id", "model", "force")})
        rows = mine(service, table, node=rng.integers(3), **request)
        assert_rows(oracle, rows, mining.hits(oracle, request))


@pytest.mark.parametrize(
    "by, order, around, reach",
    [
        ("episode_id", "captured_at", "100ms", timedelta(milliseconds=100)),
        ("episode_id", "captured_at", "0.099 seconds", timedelta(milliseconds=99)),
        ("model", "frame_id", 2.5, 2),
        ("episode_id", "force", 0.125, 0.125),
        ("episode_id", "price", "0.29", Decimal("0.29")),
        ("reviewed", "episode_id", 0, 0),
        ("frame_id", "frame_id", 1e30, 10**30),
    ],
)
def test_a_window_adds_the_rows_around_each_hit(service, tables, by, order, around, reach):
    table, oracle = tables["cosine"]
    window = {"by": by, "order": order, "around": around}
    for request in [
        {"vector": NEAREST, "filter": "reviewed", "limit": 400, "min_separation": 0.08},
        {"text": {"query": "slipped"}, "limit": 90},
        {"filter": "false"},
    ]:
        rows = mine(service, table, **request, window=window)
        found = mining.hits(oracle, request)
        assert_rows(oracle, rows, mining.clips(oracle, found, by, order, reach))


def test_every_other_ranking_can_be_mined(service, tables):
    table, oracle = tables["cosine"]
    for request in [
        {"limit": 1_000_000},
        {"text": {"query": "cup"}, "limit": 11_000},
        {"text": {"query": "cup"}, "distinct_by": "episode_id", "limit": 100},
        {"order_by": "force DESC", "filter": "reviewed", "limit": 5000, "select": ["*"]},
        {"order_by": "force", "distinct_by": "frame_id", "limit": 11_000, "select": []},
    ]:
        assert_rows(oracle, mine(service, table, **request), mining.hits(oracle, request))
    table, oracle = tables["dot"]
    request = {"vector": NEAREST, "limit": 11_000}
    assert_rows(oracle, mine(service, table, **request), mining.hits(oracle, request))
    fused = {"vector": NEAREST, "text": {"query": "cup"}, "rank": "fusion", "exact": True}
    for request in [fused | {"limit": 500}, fused | {"limit": 30, "distinct_by": "episode_id"}]:
        hits = service.search(table, **request)["hits"]
        rows = mine(service, table, **request).select(["_file", "_position", "_score"])
        assert [(*it.values(),) for it in rows.to_pylist()] == [
            (hit["file"], hit["position"], hit["score"]) for hit in hits
        ]


@pytest.mark.parametrize(
    "request_, cause",
    [
        ({"limit": 1_000_001}, "limit: at most 1000000"),
        ({"count": True}, "count: `mine` counts nothing"),
        ({"facets": ["model"]}, "facets: `mine` counts nothing"),
        ({"cursor": "2.abc"}, "cursor: "),
        ({"min_separation": 0.1}, "min_separation: it needs a `vector`"),
        ({"vector": NEAREST, "min_separation": -1}, "min_separation: .*from 0 up"),
        ({"vector": NEAREST, "min_separation": 1}, "min_separation: .*`dot`"),
        ({"vector": {"like": "frame_id < 0"}}, "vector.like: .*picks none"),
        ({"window": "2s"}, '"by"'),
        (
            {"window": {"by": "episode_id", "order": "captured_at"}},
            "give either `around`, or `before`",
        ),
        ({"window": WINDOW | {"by": "notes"}}, "window.by: `notes` is not a filter column"),
        ({"window": WINDOW | {"by": "tags"}}, "window.by: `tags` is a list"),
        ({"window": WINDOW | {"order": "model"}}, "order by a number or a time"),
        ({"window": WINDOW | {"around": 2}}, "needs a length of time"),
        ({"window": WINDOW | {"order": "force"}}, "needs a number"),
        ({"seperation": 1}, "unknown field `seperation`"),
    ],
)
def test_a_wrong_request_is_refused_before_its_stream(service, tables, request_, cause):
    with pytest.raises(Refused, match=f"400 bad_request: .*{cause}"):
        mine(service, tables["dot"][0], **request_)


@pytest.fixture(scope="module")
def deep(lake, service):
    """More rows than one sweep lists, or than one page of an exact ranking holds."""
    values, ids = walks(1500, np.random.default_rng(2)), np.arange(150_000)
    values[50_000:120_000:2] = values[7]
    rows = pa.table({"frame_id": ids, "episode_id": ids // 100, "embedding": vectors(values)})
    table = lake.create_table("db.deep", rows)
    flags = ["--vector=embedding", "--metric=cosine", "--filter=frame_id,episode_id"]
    service.index(table, *flags, "--max-segment-rows=60000")
    return table, Oracle.of(table)


def test_the_ranking_holds_the_true_one_at_every_depth(service, deep):
    table, oracle = deep
    for vector in [NEAREST, {"like": "frame_id = 7"}, {"values": [1.0] * 64}]:
        request = {"vector": vector, "limit": 100_000, "select": ["frame_id"]}
        truth = np.array([score for _, score in mining.hits(oracle, request)])
        rows = mine(service, table, **request)
        ids, scores = rows["frame_id"].to_numpy(), rows["_score"].to_numpy()
        assert len(set(ids)) == 100_000 and (np.diff(scores) >= 0).all()
        assert scores == pytest.approx(oracle.distances(vector)[ids], abs=1e-9)
        held = np.searchsorted(scores, truth + 1e-9, side="right")
        assert (held >= 0.95 * np.arange(1, 100_001)).all()


@pytest.mark.parametrize("exact", [False, True])
def test_separated_hits_may_lie_at_the_end_of_the_ranking(service, deep, exact):
    table, oracle = deep
    request = {"vector": NEAREST, "limit": 300, "min_separation": 0.19, "exact": exact}
    expected = mining.hits(oracle, request)
    assert (oracle.distances(NEAREST) < expected[-1][1]).sum() > 70_000
    assert_rows(oracle, mine(service, table, **request), expected)


def test_exact_rankings_and_clips_go_on_beyond_their_pages(service, deep):
    table, _ = deep
    request = {"order_by": "frame_id DESC", "limit": 70_000}
    rows = mine(service, table, **request, distinct_by="frame_id")
    assert rows["frame_id"].to_pylist() == list(range(149_999, 79_999, -1))
    rows = mine(
        service, table, **request, window={"by": "frame_id", "order": "frame_id", "around": 1}
    )
    assert pc.add(rows["frame_id"], rows["_clip"]).to_pylist() == [149_999] * 70_000


def test_clips_of_over_ten_million_rows_are_refused(lake, service):
    ones = pa.table({"episode": np.ones(10_000_001, np.int32)})
    table = lake.create_table("db.endless", ones)
    service.index(table, "--filter=episode")
    with pytest.raises(Refused, match="413 too_large: window: .* more than 10000000 rows"):
        mine(service, table, limit=1, window={"by": "episode", "order": "episode", "around": 0})


@pytest.fixture
def stalled(lake, service, tables):
    """Begins a stream whose reads of the table stall, and gives what has come of it."""

    def begin(service, **request):
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "parquet$"}])
        connection = http.client.HTTPConnection(urlsplit(service.urls[0]).netloc)
        vector = {"values": np.random.default_rng().normal(size=32).tolist()}
        body = json.dumps({"vector": vector, "limit": 5000, "select": ["jpeg"]} | request)
        headers = {"Lakepin-Progress": "true", "X-Request-Id": "mined"}
        connection.request("POST", "/v1/tables/db.l2/mine", body, headers)
        response = connection.getresponse()
        assert response.status == 200
        return response

    yield begin
    lake.store("faults", [])


@pytest.fixture
def cold(lake, tables):
    with Service(lake, indexers=0, memory="0", disk="0") as service:
        service.catch_up(tables["l2"][0])
        yield service


def cut_short(response):
    """The notes of a stream that fails both as HTTP and as Arrow."""
    with pytest.raises(http.client.IncompleteRead) as failure:
        response.read()
    notes = {}
    with pytest.raises((pa.ArrowInvalid, OSError)):
        notes.update(mining.notes_in(pa.ipc.open_stream(io.BytesIO(failure.value.partial))))
    return notes


def test_a_stream_whose_node_is_killed_fails_in_its_reader(cold, stalled):
    response = stalled(cold)
    response.peek()
    cold.nodes[0].kill()
    assert cut_short(response)["progress"] == {"hits": 0, "limit": 5000, "rows": None}


def test_a_stream_that_fails_names_the_cause(cold, stalled):
    notes = cut_short(stalled(cold, deadline_ms=3000))
    assert notes["error"]["code"] in ["deadline_exceeded", "store_unavailable"]
    response = stalled(cold)
    listed = requests.get(f"{cold.urls[1]}/v1/queries").json()["queries"]
    assert [(it["shape"].split()[0], it["lane"]) for it in listed] == [("mine", "bulk")]
    requests.delete(f"{cold.urls[1]}/v1/queries/mined").raise_for_status()
    assert cut_short(response)["error"]["code"] == "cancelled"


def test_h625_a_wait_for_memory_ends_at_the_deadline(cold, stalled):
    """Together these would need more memory than a client may hold, and they make no progress."""
    large = {"limit": 1_000_000, "min_separation": 1.0}
    ahead = [stalled(cold, **large) for _ in range(2)]
    error = cut_short(stalled(cold, **large, deadline_ms=3000))["error"]
    assert error["code"] == "deadline_exceeded" and "of the node's memory" in error["message"]
    assert len(requests.get(f"{cold.urls[0]}/v1/queries").json()["queries"]) >= len(ahead)


def test_another_nodes_death_changes_nothing(lake, cold, tables, stalled):
    oracle = tables["l2"][1]
    request = {"vector": NEAREST, "limit": 3000, "min_separation": 4.0, "select": ["*"]}
    response = stalled(cold, **request)
    cold.nodes[1].kill()
    cold.nodes[2].kill()
    lake.store("faults", [])
    rows = pa.ipc.open_stream(response.read()).read_all()
    assert_rows(oracle, rows, mining.hits(oracle, request))


def test_a_client_that_hangs_up_leaves_no_memory_held(cold, stalled):
    def reserved():
        lines = requests.get(f"{cold.urls[0]}/metrics").text.splitlines()
        return sum(float(it.split()[1]) for it in lines if it.startswith("lakepin_query_mem"))

    response = stalled(cold, min_separation=1.0)
    assert reserved() > 0
    response.close()
    eventually(lambda: reserved() == 0)


@pytest.mark.parametrize("around", [str(2**63 - 1), "1e20", "1e99"])
def test_a_window_of_any_width_keeps_its_order(lake, service, around):
    places = np.random.default_rng(0).permutation(1000)
    rows = pa.table({"episode": places // 100, "frame": places % 100})
    table = lake.create_table(f"robots.wide_{around}", rows)
    service.index(table, "--filter=episode,frame")
    window = {"by": "episode", "order": "frame", "around": around}
    mined = mine(service, table, filter="frame IN (10, 50)", limit=20, window=window)
    assert mined["frame"].to_pylist() == list(range(100)) * 10


def test_a_filter_that_is_slow_to_bind_ends_at_the_deadline(lake, service):
    """B123. Binding all of it would take many minutes."""
    table = lake.create_table("robots.slow", pa.table({"id": range(10)}))
    service.index(table, "--filter=id")
    slow = "id IN (" + ",".join(["'0e32000'"] * 700_000) + ")"
    for sql in slow, f"id IN (SELECT id FROM robots.slow WHERE {slow})":
        url, request = f"{service.urls[0]}/v1/tables/robots.slow/mine", {"filter": sql}
        reply = service.http.post(url, json=request | {"deadline_ms": 3000}, timeout=60)
        assert b"deadline_exceeded" in reply.content
