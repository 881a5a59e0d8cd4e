"""The Python client against a healthy cluster."""

import json
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from uuid import UUID

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import FRAME_INDEX, Oracle, Service, eventually, frames

import lakepin

CONSENTS = True
TOKEN = "hush-token"
VECTOR = np.random.default_rng(0).normal(size=32).astype(np.float32)


@pytest.fixture(scope="module")
def service(lake):
    service = Service(lake, LAKEPIN_TOKEN=TOKEN)
    service.http.headers["Authorization"] = f"Bearer {TOKEN}"
    return service


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 5000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2000")
    return table


@pytest.fixture
def client(service, table):
    with lakepin.Client(service.urls, token=TOKEN) as client:
        yield client


@pytest.fixture
def handle(client):
    return client.table("robots.frames")


def ids(result):
    return result.to_arrow()["frame_id"].to_pylist()


def test_a_search_gives_what_http_gives(service, table, handle):
    shared = {"filter": "reviewed", "count": True, "facets": ["model"], "distinct_by": "episode_id"}
    result = handle.search(like="frame_id = 4", text="cup", explain=True, **shared)
    answer = service.search(table, vector={"like": "frame_id = 4"}, text={"query": "cup"}, **shared)
    assert [(h["frame_id"], h["_score"], h["_file"], h["_position"]) for h in result.to_list()] == [
        (h["row"]["frame_id"], h["score"], h["file"], h["position"]) for h in answer["hits"]
    ]
    assert (result.count, result.facets, result.skipped) == (answer["count"], answer["facets"], [])
    assert result.snapshot.snapshot_id == table.current_snapshot().snapshot_id
    assert result.explain["segments"] >= 3 and "10 hits" in repr(result)


VECTOR_FORMS = {
    "float32": VECTOR,
    "float64": VECTOR.astype(float),
    "list of scalars": list(VECTOR),
    "arrow array": pa.array(VECTOR),
    "arrow column": pa.chunked_array([VECTOR]),
    "arrow scalar": pa.scalar(VECTOR.tolist()),
    "polars series": pl.Series(VECTOR),
    "batch of one": VECTOR[None],
    "list of one array": [VECTOR],
}


@pytest.mark.parametrize("vector", VECTOR_FORMS.values(), ids=VECTOR_FORMS.keys())
def test_vectors_come_in_any_form(service, table, handle, vector):
    answer = service.search(table, vector={"values": VECTOR.tolist()})
    scores = handle.search(vector=vector, limit=np.int64(10)).to_arrow()["_score"]
    assert scores.to_pylist() == [hit["score"] for hit in answer["hits"]]


def test_data_frames_keep_values_exact(lake, service, client):
    key = UUID(int=7)
    rows = {"id": [2**53 + 1, None], "key": pa.array([key.bytes, None], pa.uuid())}
    service.index(lake.create_table("robots.exact", pa.table(rows)), "--filter=id")
    result = client.table("robots.exact").search()
    assert [(hit["id"], hit["key"]) for hit in result.to_list()] == [(2**53 + 1, key), (None, None)]
    assert int(result.to_pandas()["id"][0]) == 2**53 + 1
    assert result.to_polars()["id"].to_list() == [2**53 + 1, None]
    assert duckdb.from_arrow(result).project("id, key").fetchall()[0] == (2**53 + 1, key)


def test_pages_stay_on_one_snapshot_while_the_table_changes(service, table, handle):
    query = {"filter": "model = 'v5'", "order_by": "force DESC"}
    oracle = Oracle.of(table)
    pages = handle.pages(**query, limit=300, count=True, at_least=table)
    first = next(pages)
    table.delete("model = 'v5' AND frame_id < 500")
    assert handle.search(at_least=table).snapshot != first.snapshot
    rest = list(pages)
    expected = [oracle.rows["frame_id"][row].as_py() for row, _ in oracle.ranking(query)]
    assert [frame for page in [first, *rest] for frame in ids(page)] == expected
    assert first.count == len(expected) and {page.snapshot for page in rest} == {first.snapshot}


def test_pages_of_no_hits_end(handle):
    assert [len(page) for page in islice(handle.pages(limit=0), 3)] == [0]


@pytest.mark.parametrize("limit", [None, 0, 700, 1000, 10**9])
def test_an_export_holds_the_matching_rows(table, handle, tmp_path, limit):
    path, oracle = tmp_path / "set.parquet", Oracle.of(table)
    query = {"filter": "reviewed", "select": ["*"], "limit": limit, "at_least": table}
    export = handle.export(path, page_rows=500, **query)
    written, expected = pq.read_table(path), oracle.rows.take(oracle.where("reviewed"))[:limit]
    assert written.drop_columns("_score").to_pylist() == expected.to_pylist()
    assert export.rows == len(expected) and list(tmp_path.iterdir()) == [path]
    named = json.loads(written.schema.metadata[b"snapshot"])["id"]
    assert int(named) == export.snapshot.snapshot_id == table.current_snapshot().snapshot_id


def test_a_failed_export_leaves_the_old_file(handle, tmp_path, monkeypatch):
    (path := tmp_path / "set.parquet").write_text("old")
    page = handle._page

    def with_wrong_cursor(query, node):
        return page(query | {"cursor": query.get("cursor") and "?"}, node)

    monkeypatch.setattr(handle, "_page", with_wrong_cursor)
    with pytest.raises(lakepin.BadRequest, match="cursor"):
        handle.export(path, page_rows=100)
    assert list(tmp_path.iterdir()) == [path] and path.read_text() == "old"


@pytest.mark.parametrize(
    ("query", "error", "cause"),
    [
        ({"filter": "modle = 1"}, lakepin.BadRequest, "`model`"),
        ({"vector": np.full(32, np.nan)}, lakepin.BadRequest, "finite"),
        ({"vector": np.ones((2, 32))}, lakepin.BadRequest, "vector.values"),
        ({"ref": "golden", "at_least": 1}, lakepin.BadRequest, "only one"),
        ({"ref": "golden"}, lakepin.NotFound, "golden"),
        ({"fliter": "reviewed"}, TypeError, "fliter"),
    ],
)
def test_errors_are_typed(handle, query, error, cause):
    with pytest.raises(error, match=cause):
        handle.search(**query)


def test_nodes_and_token_come_from_the_environment(service, table, monkeypatch):
    monkeypatch.setenv("LAKEPIN_URL", ",".join(service.addresses))
    monkeypatch.setenv("LAKEPIN_TOKEN", "wrong")
    with pytest.raises(lakepin.Unauthorized):
        lakepin.Client().tables()
    monkeypatch.setenv("LAKEPIN_TOKEN", TOKEN)
    assert "robots.frames" in [status["name"] for status in lakepin.Client().tables()]
    assert lakepin.Client().table("robots.frames").status()["index"]["text"][0]["column"] == "notes"


def test_threads_share_a_client(handle):
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda n: handle.search(filter=f"frame_id = {n}"), range(1000, 1200))
    assert [ids(result) for result in results] == [[n] for n in range(1000, 1200)]


def test_a_refused_token_is_renewed_once(service, table):
    tokens = ["expired", TOKEN, "never asked for"]
    frames = lakepin.Client(service.urls, token=lambda: tokens.pop(0)).table("robots.frames")
    assert [len(frames.search()) for _ in service.urls] == [10] * 3 and len(tokens) == 1
    tokens[:] = [TOKEN]
    frames._nodes._nodes[0]._token._value = "expired"
    assert len(frames.batch([{}], ref="main")[0]) == 10 and not tokens
    with pytest.raises(lakepin.Unauthorized):
        lakepin.Client(service.urls, token=lambda: "wrong").tables()


def test_any_hit_is_an_example_without_a_key(lake, service):
    table = lake.create_table("robots.keyless", frames(0, 60).select(["embedding"]).drop_null())
    table.append(frames(60, 60).select(["embedding"]).drop_null())
    service.index(table, "--vector=embedding")
    handle = lakepin.Client(service.urls, token=TOKEN).table("robots.keyless")
    rows = handle.search(select=["embedding"], limit=200).to_list()
    for row in [row for row in rows if row["_position"] in (0, 1, 55)]:
        itself, *others = handle.search(vector=row["embedding"], exact=True, limit=6).to_list()
        assert handle.search(like=lakepin.example(row), exact=True, limit=5).to_list() == others
        assert lakepin.example(itself) == lakepin.example(row)
    for wrong in [{"_position": 60}, {"_file": "s3://lake/other.parquet"}]:
        with pytest.raises(lakepin.BadRequest, match="picks none"):
            handle.search(like=lakepin.example(rows[0] | wrong))


@pytest.mark.parametrize("weights", [(1, 0.25), (0.5, 3)])
def test_weights_scale_each_ranking_of_a_fusion(lake, service, table, client, weights):
    oracle, text = Oracle.of(table), {"query": 'the 12" towel', "mode": "any"}
    rankings = [oracle.ranking({"vector": {"values": VECTOR}}), oracle.ranking({"text": text})]
    summed, largest = np.zeros(len(oracle.rows)), np.zeros(len(oracle.rows))
    for weight, ranking in zip(weights, rankings, strict=True):
        rows, shares = [row for row, _ in ranking], weight / (61 + np.arange(len(ranking)))
        summed[rows[:100]] += shares[:100]
        largest[rows] = np.maximum(largest[rows], shares)
    scores = np.maximum(summed, largest)
    best = np.argsort(-scores, kind="stable")[:300]

    query = {"text": text["query"], "text_mode": "any", "rank": "fusion", "exact": True}
    query |= {"vector_weight": weights[0], "text_weight": weights[1], "limit": 100}
    handle = client.table("robots.frames")
    pages = islice(handle.pages(vector=VECTOR, **query), 3)
    hits = [hit for page in pages for hit in page.to_list()]
    assert [hit["frame_id"] for hit in hits] == oracle.rows["frame_id"].take(best).to_pylist()
    assert [hit["_score"] for hit in hits] == pytest.approx(scores[best].tolist())

    flags = [f"--{name.replace('_', '-')}={it}" for name, it in query.items() if it is not True]
    flags += [f"--vector={VECTOR.tolist()}", f"--url={service.urls[0]}", f"--token={TOKEN}"]
    lines = lake.lakepin("search", "robots.frames", *flags, "--exact", "--format=jsonl").stdout
    assert [json.loads(it)["score"] for it in lines.splitlines()] == [
        h["_score"] for h in hits[:100]
    ]

    for wrong in [{"text_weight": 0}, {"rank": None}]:
        with pytest.raises(lakepin.BadRequest, match="weights"):
            handle.search(vector=VECTOR, **query | wrong)
    assert len(handle.search(vector=VECTOR, **query | {"text": "?!"})) == 100
    assert len(handle.search(vector=VECTOR, text="?!", text_mode="any")) == 0


def test_both_clients_can_name_themselves(lake, service, table, monkeypatch):
    """B229."""
    name, url = ".".join(table.name()), service.urls[0]
    monkeypatch.setenv("LAKEPIN_TOKEN", TOKEN)
    lakepin.Client(url, client="Zoë's notebook").table(name).search()
    lake.lakepin("search", name, f"--url={url}", f"--token={TOKEN}", "--client=Zoë's shell")
    monkeypatch.setenv("LAKEPIN_CLIENT", "from a variable")
    lakepin.Client(url).table(name).search()

    def names():
        return {it["client"] for it in service.http.get(f"{url}/v1/queries").json()["clients"]}

    wanted = {f"name {it}" for it in ("Zoë's notebook", "Zoë's shell", "from a variable")}
    eventually(lambda: names() >= wanted)
    with pytest.raises(lakepin.Error, match="control character"):
        lakepin.Client(url, client="two\nlines")
    assert lake.lakepin("search", name, "--client=two\nlines", check=False).returncode == 2
