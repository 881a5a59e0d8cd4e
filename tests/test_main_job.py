"""PyIceberg writes, lakepin indexes, and every answer equals a full scan's."""

import random
from collections import defaultdict
from statistics import mean

import pytest
from harness import FRAME_INDEX, Oracle, frames
from harness.frames import WORDS

FILTERS = [
    "model = 'v7' AND reviewed",
    "NOT reviewed OR model IS NULL",
    "model NOT IN ('v5', 'v6')",
    "force BETWEEN -0.5 AND 0.25",
    "episode_id IN (3, 17, 90, 141) OR force > 2.5",
    "captured_at >= TIMESTAMP '2027-01-15 08:01:00' AND model LIKE 'v%'",
    "frame_id < 7",
    "frame_id < 0",
]
TEXTS = ["slipped", "cup slipped", '"the cup"', "lid OR towel -blue", "café", "-the", "absent"]


def queries(oracle, seed, total):
    """Seeded queries of every kind, each with the name of its kind."""
    rng = random.Random(seed)
    examples = oracle.where("embedding IS NOT NULL")
    for _ in range(total):
        example = rng.choice(examples)
        vectors = {
            "like": {"like": f"frame_id = {oracle.rows['frame_id'][example]}"},
            "near": {
                "values": [v + rng.gauss(0, 0.1) for v in oracle.vectors("embedding")[example]]
            },
            "far": {"values": [rng.gauss(0, 1) for _ in range(32)]},
            "none": None,
        }
        kind = rng.choice(list(vectors))
        parts = {
            "vector": vectors[kind],
            "text": rng.choice([None, {"query": rng.choice(TEXTS + WORDS)}]),
            "filter": rng.choice([None, rng.choice(FILTERS)]),
            "limit": rng.choice([None, None, None, 1, 300]),
            "select": rng.choice([None, None, ["frame_id", "jpeg", "embedding"]]),
        }
        request = {name: part for name, part in parts.items() if part is not None}
        yield (kind, "text" in request, "filter" in request), request


def check_queries(service, table, seed, total=300, **more):
    service.catch_up(table)
    oracle, recalls = Oracle.of(table), defaultdict(list)
    for kind, request in queries(oracle, seed, total):
        request |= more
        if "order_by" in request:
            request.pop("vector", None)
        answer = service.search(table, **request)
        assert answer["snapshot"]["id"] == str(table.current_snapshot().snapshot_id)
        recalls[kind].append(oracle.check(request, answer))
    assert min(map(mean, recalls.values())) >= 0.95


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 6000))
    table.append(frames(6000, 3000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2500")
    return table


def test_answers_equal_a_full_scan_as_pyiceberg_goes_on_writing(lake, service, table):
    check_queries(service, table, seed=1)
    reloaded = lake.catalog.load_table("robots.frames")
    reloaded.append(frames(9000, 2000))
    check_queries(service, table, seed=2)
    reloaded.refresh().delete("episode_id >= 20 AND episode_id < 130 AND model = 'v6'")
    check_queries(service, table, seed=3)


@pytest.mark.parametrize(
    "more",
    [
        {"exact": True},
        {"count": True, "facets": ["model", "reviewed", "episode_id"]},
        {"distinct_by": "episode_id"},
        {"distinct_by": "model"},
        {"order_by": "force DESC"},
        {"order_by": "model", "distinct_by": "episode_id"},
    ],
    ids=lambda more: "+".join(more),
)
def test_options_keep_answers_equal_to_a_full_scan(service, table, more):
    check_queries(service, table, seed=4, total=150, **more)


@pytest.mark.parametrize(
    "request_",
    [
        {"filter": "reviewed"},
        {"text": {"query": "cup"}},
        {"text": {"query": "the"}, "distinct_by": "episode_id"},
        {"order_by": "force DESC", "filter": "model = 'v5'"},
        {"vector": {"like": "frame_id = 4"}, "filter": "force > 1"},
        {"vector": {"like": "frame_id = 4"}, "distinct_by": "episode_id"},
    ],
    ids=lambda request: "+".join(request),
)
def test_pages_lose_and_repeat_no_row(service, table, request_):
    service.catch_up(table)
    hits = [hit for page in service.pages(table, **request_, limit=97) for hit in page["hits"]]
    if "vector" in request_:
        hits.sort(key=lambda hit: hit["score"])
    whole = {"hits": hits, "skipped": []}
    assert Oracle.of(table).check(request_ | {"limit": 10_000}, whole) >= 0.99
