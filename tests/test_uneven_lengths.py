"""Recall under `l2` where the vectors' lengths differ from frame to frame."""

import numpy as np
import pyarrow as pa
from harness import eventually, vectors

CONSENTS = True
EPISODES, FRAMES, DIMENSIONS = 8000, 100, 128


def test_several_examples_find_the_short_rows_near_their_mean(lake, service):
    rng = np.random.default_rng(1)

    def directions(*shape):
        return rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32) / DIMENSIONS**0.5

    rows = directions(200)[rng.integers(200, size=EPISODES), None] + 0.4 * directions(EPISODES, 1)
    rows = rows + 0.08 * directions(EPISODES, FRAMES)
    rows = (rows + 0.02 * directions(EPISODES, FRAMES).cumsum(1)).reshape(-1, DIMENSIONS)
    rows *= rng.lognormal(0, 0.3, (len(rows), 1))
    table = pa.table({"id": np.arange(len(rows)), "embedding": vectors(rows)})
    table = lake.create_table("robots.uneven", table)
    flags = "--vector=embedding", "--metric=l2", "--filter=id", "--max-segment-rows=25000"
    service.index(table, *flags)
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)

    squares, found = (rows**2).sum(1), []
    for examples in rng.integers(len(rows), size=(60, 5)):
        like = [f"id = {example}" for example in examples]
        hits = service.search(table, vector={"like": like}, select=["id"])["hits"]
        distances = squares - 2 * (rows @ rows[examples].mean(0))
        distances[examples] = np.inf
        tenth = np.partition(distances, 9)[9]
        found += [distances[hit["row"]["id"]] <= tenth + 2e-6 for hit in hits]
    assert np.mean(found) >= 0.95


def test_a_prompt_that_is_added_to_the_mean_finds_short_rows_with_its_object(lake, service):
    rng, episodes = np.random.default_rng(2), 12_000

    def directions(*shape):
        return rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32) / DIMENSIONS**0.5

    objects, scenes = directions(2000), directions(200)[rng.integers(200, size=episodes), None]
    rows = scenes + 0.4 * directions(episodes, 1) + 0.08 * directions(episodes, FRAMES)
    for episode in rows:
        episode += 0.02 * directions(FRAMES).cumsum(0)
        for first in rng.integers(FRAMES - 7, size=2):
            episode[first : first + 8] += 0.3 * objects[rng.integers(len(objects))]
    rows = rows.reshape(-1, DIMENSIONS)
    rows *= rng.lognormal(0, 0.3, (len(rows), 1))
    table = pa.table({"id": np.arange(len(rows)), "embedding": vectors(rows)})
    table = lake.create_table("robots.objects", table)
    service.index(table, "--vector=embedding", "--metric=l2", "--max-segment-rows=50000")
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)

    squares, found = (rows**2).sum(1), []
    for query in rows.mean(0) + 0.6 * objects[:300]:
        hits = service.search(table, vector={"values": query.tolist()}, select=["id"])["hits"]
        distances = squares - 2 * (rows @ query)
        tenth = np.partition(distances, 9)[9]
        found += [distances[hit["row"]["id"]] <= tenth + 2e-6 for hit in hits]
    assert np.mean(found) >= 0.95
