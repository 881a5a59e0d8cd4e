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
TEXTS += ["(slipped OR lid) AND NOT blue", "sl* -(cup towel)"]
LEAST_RECALL = 0.95
# Recall is a mean, and any one query may miss a row. So each kind gets this many queries, by limit.
LEAST_SAMPLE = {1: 8, 10: 20, 300: 1}
# A kind that falls short is judged on this many.
DOUBTED_SAMPLE = 100
# Among this many more, every kind comes up about that often.
SPARE_QUERIES = 10_000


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
    oracle, recalls, doubted = Oracle.of(table), defaultdict(list), set()
    for number, (kind, request) in enumerate(queries(oracle, seed, total + SPARE_QUERIES)):
        request |= more
        if "order_by" in request:
            request.pop("vector", None)
        limit = request.get("limit", 10)
        sample = recalls[kind, limit]
        wanted = DOUBTED_SAMPLE if (kind, limit) in doubted else LEAST_SAMPLE[limit]
        is_approximate = "vector" in request and not request.get("exact")
        if number >= total and not (is_approximate and len(sample) < wanted):
            continue
        answer = service.search(table, **request)
        assert answer["snapshot"]["id"] == str(table.current_snapshot().snapshot_id)
        recall = oracle.check(request, answer)
        # A query that nothing matches cannot miss, and would hide those that do.
        if answer["hits"]:
            sample.append(recall)
            if len(sample) >= wanted and mean(sample) < LEAST_RECALL:
                doubted.add((kind, limit))
    means = {kind: mean(sample) for kind, sample in recalls.items() if sample}
    assert {kind: recall for kind, recall in means.items() if recall < LEAST_RECALL} == {}
