"""Weak hits are found through the directory, with a filter or beside far rows."""

import numpy as np
import pyarrow as pa
from harness import eventually, vectors
from harness.recall import Ask, ExactSearch, unit

CONSENTS = True
FRAMES, DIMENSIONS = 200, 128


def frames(rng, episodes, scenes, size, run, seen, cameras=1, apart=1.0):
    """Each shows a scene, and an object of this `size`. That stays in view for a `run` of frames,
    and is `seen` in about so many episodes of each camera."""

    def normal(*shape):
        return rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32)

    values = 0.05 * normal(episodes, FRAMES).cumsum(axis=1) + 0.6 * normal(episodes, 1)
    values += normal(scenes, 1)[rng.integers(scenes, size=episodes)]
    values *= unit((np.arange(DIMENSIONS) + 4) ** -0.25)
    values += apart * unit(normal(cameras, 1))[rng.integers(cameras, size=episodes)]
    runs = episodes * FRAMES // run
    objects = size * unit(normal(runs // cameras // seen))
    in_view = rng.integers(len(objects), size=runs).repeat(run)
    return unit(values.reshape(-1, DIMENSIONS) + objects[in_view])


def indexed(lake, service, name, values, segment_rows, **labels):
    ids = np.arange(len(values))
    rows = pa.table({"id": ids, "episode": ids // FRAMES, **labels, "embedding": vectors(values)})
    table = lake.create_table(f"weak.{name}", rows)
    filters = ",".join(["id", "episode", *labels])
    flags = [f"--filter={filters}", f"--max-segment-rows={segment_rows}"]
    service.index(table, "--vector=embedding", *flags)
    return table


def wait_for_the_directory(service, table):
    def stages():
        answer = service.search(table, vector={"like": "id = 0"}, select=[], explain=True)
        return [stage["name"] for stage in answer["explain"]["stages"]]

    eventually(lambda: service.status(table)["uncovered_segments"] <= 1 and "cells" in stages())


def recall_in_other_episodes(rng, service, table, values):
    episode = np.arange(len(values)) // FRAMES
    asks = [
        Ask(like=row, matches=episode != own, request={"filter": f"episode <> {own}"})
        for row in rng.choice(len(values), 60).tolist()
        for own in [episode[row]]
    ]
    return ExactSearch(values).mean_recall(service, table, asks)


def test_the_examples_own_scene_does_not_hide_its_object_from_the_directory(lake, service):
    rng = np.random.default_rng(1)
    values = frames(rng, episodes=2000, scenes=250, size=1.2, run=10, seen=12)
    table = indexed(lake, service, "scenes", values, 12_000)
    wait_for_the_directory(service, table)
    assert recall_in_other_episodes(rng, service, table, values) >= 0.95


def test_a_filter_that_passes_under_half_of_the_rows_keeps_the_closer_look(lake, service):
    rng = np.random.default_rng(1)
    values = frames(rng, episodes=2500, scenes=100_000, size=0.8, run=4, seen=24)
    model = rng.integers(10, size=2500).repeat(FRAMES)
    table = indexed(lake, service, "labels", values, 15_000, model=model)
    wait_for_the_directory(service, table)
    examples = rng.choice(np.flatnonzero(model >= 4), 60).tolist()
    asks = [Ask(like=row, matches=model < 4, request={"filter": "model < 4"}) for row in examples]
    assert ExactSearch(values).mean_recall(service, table, asks) >= 0.95


def test_a_second_camera_that_is_not_very_far(lake, service):
    rng = np.random.default_rng(1)
    values = frames(rng, episodes=3000, scenes=200, size=1.2, run=10, seen=12, cameras=2, apart=1.5)
    table = indexed(lake, service, "cameras", values, 60_000)
    assert recall_in_other_episodes(rng, service, table, values) >= 0.95


def test_one_camera_of_a_hundred_is_searched_by_its_marks(lake, service):
    rng = np.random.default_rng(1)
    values = frames(rng, 3000, scenes=200, size=1.2, run=10, seen=6, cameras=100, apart=1.5)
    table = indexed(lake, service, "hundred", values, 15_000)
    wait_for_the_directory(service, table)
    assert recall_in_other_episodes(rng, service, table, values) >= 0.95
    answer = service.search(table, vector={"like": "id = 0"}, select=[], explain=True)
    assert answer["explain"]["marks_scanned"] > 0
