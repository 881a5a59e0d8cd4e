"""Seeded queries over `frames`, checked against a full scan."""

import random
from collections import defaultdict
from statistics import mean

from .frames import WORDS
from .oracle import Oracle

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
# By limit, the fewest vector queries whose mean says anything: one of them may miss a row.
LEAST_SAMPLE = {1: 100, 10: 10, 300: 1}
# Among this many more, every kind comes up that often.
SPARE_QUERIES = 2000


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
    """Checks `total` queries, and then more of each kind that has too few to judge its recall."""
    service.catch_up(table)
    oracle, recalls = Oracle.of(table), defaultdict(list)
    for number, (kind, request) in enumerate(queries(oracle, seed, total + SPARE_QUERIES)):
        limit = request.get("limit", 10)
        # Queries for one row find it or not, so all their kinds together make one sample.
        sample = recalls[limit, "vector" in request if limit == 1 else kind]
        if number >= total and ("vector" not in request or len(sample) >= LEAST_SAMPLE[limit]):
            continue
        request |= more
        if "order_by" in request:
            request.pop("vector", None)
        answer = service.search(table, **request)
        assert answer["snapshot"]["id"] == str(table.current_snapshot().snapshot_id)
        sample.append(oracle.check(request, answer))
    assert {
        kind: sample for kind, sample in recalls.items() if sample and mean(sample) < 0.95
    } == {}
