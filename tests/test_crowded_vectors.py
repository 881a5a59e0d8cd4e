"""Recall holds where thousands of rows lie closer together than their codes can tell."""

import numpy as np
import pyarrow as pa
import pytest
from harness import vectors

CONSENTS = True
QUERIES = 20
# A miss among small crowds is rare and costs most of an answer.
SMALL_CROWD_QUERIES = 300


def towns(rng):
    """Latitudes and longitudes: a few dense towns, and places all over the world."""
    world = rng.uniform((-60, -180), (70, 180), (40_000, 2))
    crowd = world[rng.integers(0, 3, 60_000)] + rng.normal(0, 0.01, (60_000, 2))
    return world, crowd


def still_camera(rng):
    others = rng.standard_normal((12_000, 128))
    return others, others[0] + rng.normal(0, 1e-4, (8000, 128))


def copies_among_near_copies(rng):
    others, crowd = still_camera(rng)
    crowd[::2] = crowd[0]
    return others, crowd


def long_stillness(rng):
    """In order, so that it fills some segments and shares one with other rows."""
    others = rng.standard_normal((16_000, 128))
    return others, others[0] + rng.normal(0, 1e-4, (24_000, 128))


def small_crowds(rng):
    """Each segment has a few rows of each crowd, whose codes there err alike."""
    others = rng.standard_normal((15_000, 64))
    return others, others[rng.integers(0, 150, 11_000)] + rng.normal(0, 1e-4, (11_000, 64))


def distances(values, query, metric):
    values, query = values.astype(float), query.astype(float)
    if metric == "cosine":
        values = values / np.linalg.norm(values, axis=1, keepdims=True)
        query = query / np.linalg.norm(query)
    return -values @ query if metric == "dot" else ((values - query) ** 2).sum(axis=1)


@pytest.mark.parametrize(
    ("shape", "metric"),
    [
        (towns, "l2"),
        (still_camera, "l2"),
        (still_camera, "cosine"),
        (still_camera, "dot"),
        (copies_among_near_copies, "l2"),
        (long_stillness, "cosine"),
        (small_crowds, "cosine"),
    ],
)
def test_recall_in_a_crowd(lake, service, report_figure, shape, metric):
    rng = np.random.default_rng(5)
    others, crowd = shape(rng)
    order = (np.arange if shape is long_stillness else rng.permutation)(len(others) + len(crowd))
    values = np.concatenate([crowd, others]).astype(np.float32)[order]
    ids, in_crowd = np.arange(len(values)), np.flatnonzero(order < len(crowd))
    rows = pa.table({"id": ids, "kind": ids % 40, "embedding": vectors(values)})
    table = lake.create_table(f"crowds.{shape.__name__}_{metric}", rows)
    columns = ["--vector", "embedding", "--metric", metric, "--filter", "id,kind"]
    service.index(table, *columns, "--max-segment-rows", str(len(rows) // 3 + 1))

    recalls = {"values": [], "like": [], "distinct_by": []}
    queries, offset = QUERIES, crowd.std(axis=0).min() / 1e3
    if shape is small_crowds:
        queries, offset = SMALL_CROWD_QUERIES, 0.3
    for row in rng.choice(in_crowd, queries):
        query = values[row] + rng.normal(0, offset, values.shape[1])
        query = query.astype(np.float32)
        of_query, of_row = (distances(values, to, metric) for to in (query, values[row]))
        of_row[row] = np.inf
        by_values = {"vector": {"values": query.tolist()}}
        for kind, request, scores, ranked in [
            ("values", by_values, of_query, of_query),
            ("like", {"vector": {"like": f"id = {row}"}}, of_row, of_row),
            (
                "distinct_by",
                by_values | {"distinct_by": "kind"},
                of_query,
                of_query.reshape(-1, 40).min(axis=0),
            ),
        ]:
            hits = service.search(table, select=["id"], deadline_ms=60_000, **request)["hits"]
            tenth = np.sort(ranked)[9]
            recalls[kind].append(sum(scores[hit["row"]["id"]] <= tenth for hit in hits) / 10)
    means = {kind: round(np.mean(found).item(), 3) for kind, found in recalls.items()}
    report_figure(f"recall in {shape.__name__} under {metric}: {means}")
    assert min(means.values()) >= 0.95
