"""Recall where one large dimension, which all rows share, differs from frame to frame."""

import numpy as np
import pyarrow as pa
from harness import eventually, vectors

EPISODES, FRAMES, DIMENSIONS = 6000, 100, 128


def test_a_prompt_that_is_added_to_the_mean_finds_its_rows(lake, service):
    rng = np.random.default_rng(1)

    def directions(*shape):
        return rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32) / DIMENSIONS**0.5

    objects, scenes = directions(2000), directions(200)[rng.integers(200, size=EPISODES), None]
    rows = scenes + 0.4 * directions(EPISODES, 1) + 0.08 * directions(EPISODES, FRAMES)
    rows += 0.02 * directions(EPISODES, FRAMES).cumsum(1)
    for episode in rows:
        for first in rng.integers(FRAMES - 5, size=2):
            episode[first : first + 6] += 0.35 * objects[rng.integers(len(objects))]
    rows = rows.reshape(-1, DIMENSIONS)
    rows[:, 0] += rng.normal(8, 1.5, len(rows))
    table = pa.table({"id": np.arange(len(rows)), "embedding": vectors(rows)})
    table = lake.create_table("robots.flickering", table)
    service.index(table, "--vector=embedding", "--max-segment-rows=25000")
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)

    mean, units, found = rows.mean(0), rows / np.linalg.norm(rows, axis=1, keepdims=True), []
    for query in mean + 0.6 * objects[:100]:
        hits = service.search(table, vector={"values": query.tolist()}, select=["id"])["hits"]
        likeness = units @ query
        tenth = np.partition(likeness, -10)[-10]
        found += [likeness[hit["row"]["id"]] >= tenth - 2e-6 for hit in hits]
    assert np.mean(found) >= 0.95
