"""The directory spares queries most segments, and changes no answer."""

import random
import uuid

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, Oracle, Refused, Service, eventually, frames
from harness.queries import FILTERS, TEXTS

CONSENTS = True
ROWS, SEGMENT_ROWS = 12_000, 60
INDEX = [*FRAME_INDEX[:-1], FRAME_INDEX[-1] + ",key", f"--max-segment-rows={SEGMENT_ROWS}"]
ORDERS = ["captured_at DESC", "captured_at", "force DESC", "model", "reviewed DESC", "key"]


def key_of(frame):
    return str(uuid.UUID(int=random.Random(frame).getrandbits(128)))


def rows(first, count):
    """Frames with a random key, and with a word that stands in few episodes."""
    table = frames(first, count)
    ids, notes = table["frame_id"].to_pylist(), table["notes"].to_pylist()
    notes = [text and f"{text} scene{id // 150}" for id, text in zip(ids, notes, strict=True)]
    table = table.set_column(table.column_names.index("notes"), "notes", pa.array(notes))
    return table.append_column("key", pa.array(map(key_of, ids)))


def covered(service, table):
    """Waits until every node serves the head, and runs cover it."""
    service.catch_up(table)
    for node in range(len(service.urls)):
        eventually(lambda node=node: service.status(table, node)["uncovered_segments"] <= 1)


def indexed(lake, service, name):
    table = lake.create_table(name, rows(0, ROWS // 2))
    service.index(table, *INDEX)
    for first in range(ROWS // 2, ROWS, ROWS // 8):
        table.append(rows(first, ROWS // 8))
    covered(service, table)
    return table


@pytest.fixture(scope="module")
def table(lake, service):
    return indexed(lake, service, "robots.many")


def check_random_queries(service, table, seed, total):
    rng, oracle = random.Random(seed), Oracle.of(table)
    for _ in range(total):
        frame = rng.randrange(ROWS)
        filters = [
            f"key = '{key_of(frame)}'",
            f"frame_id >= {frame}",
            f"episode_id <> {frame // 50}",
        ]
        texts = [f"scene{frame // 150}", f"scene{frame // 150} OR towel", f"scene{frame // 1500}*"]
        parts = {
            "filter": rng.choice([None, rng.choice(FILTERS), rng.choice(filters)]),
            "text": rng.choice([None, {"query": rng.choice(TEXTS)}, {"query": rng.choice(texts)}]),
            "order_by": rng.choice([None, None, rng.choice(ORDERS)]),
            "distinct_by": rng.choice([None, None, None, "episode_id", "model"]),
            "limit": rng.choice([1, 10, 10, 700]),
            "count": rng.random() < 0.5,
            "facets": rng.choice([None, None, ["model"]]),
        }
        request = {name: part for name, part in parts.items() if part is not None}
        oracle.check(request, service.search(table, select=["frame_id"], **request))


def test_answers_equal_a_scan_while_the_table_changes(lake, service):
    table = indexed(lake, service, "robots.changing")
    check_random_queries(service, table, seed=1, total=150)
    table.delete("frame_id > 900 AND frame_id < 7000 AND model = 'v6'")
    table.append(rows(ROWS, 200))
    service.catch_up(table)
    # The same queries, so that the counts that nodes have kept are put to the test.
    check_random_queries(service, table, seed=1, total=150)
    covered(service, table)
    lake.lakepin("verify", "robots.changing")


@pytest.mark.parametrize("ranking", [{}, {"order_by": "force DESC"}, {"text": {"query": "cup"}}])
def test_pages_lose_no_row(service, table, ranking):
    request = ranking | {"filter": "reviewed", "limit": 450}
    oracle = Oracle.of(table)
    hits = [hit for page in service.pages(table, **request) for hit in page["hits"]]
    assert [oracle.check_row(hit) for hit in hits] == [row for row, _ in oracle.ranking(request)]


@pytest.mark.parametrize(
    ("request_", "most"),
    [
        ({"filter": "frame_id = 7001"}, 2),
        ({"filter": f"key = '{key_of(7001)}'"}, 3),
        ({"vector": {"like": f"key = '{key_of(7001)}'"}, "filter": "episode_id = 3"}, 6),
        ({"filter": "captured_at < TIMESTAMP '2027-01-15 08:00:05'", "count": True}, 4),
        ({"filter": "reviewed", "order_by": "captured_at DESC"}, 9),
        ({"filter": "reviewed"}, 9),
        ({"text": {"query": "scene31"}}, 5),
        ({"text": {"query": "spoon"}}, 73),
    ],
)
def test_a_query_visits_few_segments(service, table, request_, most):
    # A query that finds its first round cold asks all the other segments at once.
    answer = [service.search(table, node=0, explain=True, **request_) for _ in range(2)][-1]
    Oracle.of(table).check(request_, answer)
    explain = answer["explain"]
    assert explain["segments"] >= 200 and explain["segments_visited"] <= most


@pytest.mark.parametrize(
    "request_",
    [
        {"text": {"query": "scene31"}},
        {"text": {"query": "scene31"}, "allow_partial": True},
        {"text": {"query": "scene31"}, "order_by": "force", "count": True},
    ],
)
@pytest.mark.own_cores(2)
def test_a_late_directory_is_not_replaced_by_all_segments(lake, table, request_):
    """H623. The query ends in a stage that asks the runs, so it has asked no segment instead."""
    with Service(lake, nodes=1, indexers=0, memory="0", disk="0", AWS_ACCESS_KEY_ID="late") as cold:
        covered(cold, table)
        stall = {"fault": "stall", "stall_ms": 10_000, "client": "^late$", "key": "/objects/"}
        lake.store("faults", [stall])
        try:
            with pytest.raises(Refused, match=r"deadline_exceeded.*`(directory|words)`"):
                cold.search(table, **request_, deadline_ms=1500)
        finally:
            lake.store("faults", [])


def test_explain_counts_the_calls_and_the_cpu_time_of_each_stage(service, table):
    request = {"filter": "reviewed", "facets": ["force"]}
    explain = service.search(table, node=0, explain=True, **request)["explain"]
    stages = explain["stages"]
    assert any(stage["nodes"] > 1 for stage in stages)
    for stage in stages:
        assert stage["calls"] >= stage["nodes"] - 1
        # A stage may have nothing to ask of any node.
        assert (stage["cpu_ms"] > 0) == (stage["nodes"] > 0)
        assert (stage["call_bytes"] > 0) == (stage["calls"] > 0)
    assert explain["calls"] == sum(stage["calls"] for stage in stages)
    coordinating, answering = (
        sum(stage[name] for stage in stages) for name in ["coordinator_cpu_ms", "cpu_ms"]
    )
    assert 0 < coordinating <= explain["coordinator_cpu_ms"] + 1e-6
    assert explain["cpu_ms"] == pytest.approx(explain["coordinator_cpu_ms"] + answering, abs=0.1)


def test_runs_rank_by_bm25_and_count_live_words_without_their_segments(lake, service):
    table = indexed(lake, service, "robots.worded")
    table.delete(f"frame_id IN {tuple(range(0, ROWS, 97))}")
    covered(service, table)
    oracle = Oracle.of(table)

    def segments_visited(request):
        answer = service.search(table, node=0, explain=True, **request)
        oracle.check(request, answer)
        return answer["explain"]["segments_visited"]

    # The runs' owners answer once they have their copies.
    eventually(lambda: segments_visited({"text": {"query": "the OR cup"}}) <= 1)
    for query in ["spoon", "towel OR slipped OR scene7", "slipped -cup", "(cup OR towel) shelf"]:
        assert segments_visited({"text": {"query": query}}) <= 1, query
    for more in [{"filter": "reviewed"}, {"distinct_by": "episode_id"}]:
        assert 1 < segments_visited({"text": {"query": "cup OR towel"}} | more) < 100, more

    for request in [{"text": {"query": "cup"}}, {"text": {"query": '"the cup" OR spoon'}}]:
        pages = service.pages(table, limit=300, **request)
        hits = [oracle.check_row(hit) for page in pages for hit in page["hits"]]
        assert hits == [row for row, _ in oracle.ranking(request)]


def test_a_count_asks_only_the_segments_that_changed(lake, service):
    table = indexed(lake, service, "robots.counted")
    request = {"filter": "force > 0", "count": True, "facets": ["model"], "limit": 0}

    def segments_counted():
        answer = service.search(table, node=0, explain=True, **request)
        Oracle.of(table).check(request, answer)
        return sum(it["parts"] for it in answer["explain"]["stages"] if it["name"] == "tally")

    assert segments_counted() >= 200
    assert segments_counted() == 0
    table.append(rows(ROWS, 50))
    service.catch_up(table)
    assert segments_counted() == 1


def test_a_lost_run_changes_no_answer_and_is_built_again(lake):
    service = Service(lake, nodes=2, memory="0", disk="0")
    table = lake.create_table("robots.lost", rows(0, 3_000))
    service.index(table, *INDEX)
    covered(service, table)
    # A run's body is the newest object that holds a word.
    folder = next(lake.objects.rglob("lost-*"))
    objects = [path for path in folder.rglob("*") if path.is_file()]
    newest = max(objects, key=lambda path: (b"scene0" in path.read_bytes(), path.stat().st_mtime))
    newest.unlink()
    # These nodes have mounted nothing yet.
    service = Service(lake, nodes=2, indexers=0, memory="0", disk="0")
    service.catch_up(table)
    request = {"text": {"query": "scene7"}, "count": True}
    Oracle.of(table).check(request, service.search(table, **request))

    def visits_few():
        return service.search(table, explain=True, **request)["explain"]["segments_visited"] <= 5

    eventually(visits_few)
    eventually(lambda: lake.lakepin("verify", "robots.lost", check=False).returncode == 0)


def test_vector_searches_through_the_directory_of_cells_keep_their_recall(lake, service):
    """The later segments come as levels of their own, and the delete leaves dead rows in all."""
    table = lake.create_table("robots.cells", frames(0, 200_000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2000")
    for first in range(200_000, 240_000, 20_000):
        covered(service, table)
        table.append(frames(first, 20_000))
    table.delete("model = 'v6' AND force > 0")
    covered(service, table)
    oracle, rng = Oracle.of(table), random.Random(1)
    examples = oracle.where("embedding IS NOT NULL")
    for more in [
        {},
        {"distinct_by": "episode_id"},
        {"filter": "model = 'v7' AND reviewed", "text": {"query": "tow*"}},
        {"filter": "(NOT reviewed OR model IS NULL) AND force > 2"},
        {"filter": "force > 3.2"},
        {"filter": "frame_id > 70000"},
        {"filter": "reviewed", "text": {"query": '"shelf 7mm" -cup'}},
    ]:
        recalls, cells = [], []
        for _ in range(6):
            like = f"frame_id = {oracle.rows['frame_id'][rng.choice(examples)]}"
            request = {"vector": {"like": like}, "explain": True} | more
            answer = service.search(table, **request)
            assert answer["explain"]["entries_scanned"] > 0, more
            recalls.append(oracle.check(request, answer))
            cells.append(answer["explain"]["cells_scanned"])
        assert sum(recalls) / len(recalls) >= 0.95, more
        assert more or sum(cells) / len(cells) < 0.6 * 240_000 / 128
    lake.lakepin("verify", "robots.cells")
