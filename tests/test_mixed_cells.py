"""Recall holds for rows that share cells with unrelated ones, as new and relabelled rows do."""

import numpy as np
import pyarrow as pa
import pytest
from harness import eventually, vectors
from harness.recall import Ask, ExactSearch

CONSENTS = True
pytestmark = pytest.mark.apart
ROWS, DIMENSIONS, CLIP_FRAMES, QUERIES = 200_000, 128, 10, 20
# Few segments rank their own cells, and many go through the directory.
LAYOUTS = [("cosine", 50_000), ("dot", 50_000), ("l2", 5_000), ("dot", 5_000)]


def episodes(rng, rows, frames, scenes, offset=0.45, step=0.04, dimensions=DIMENSIONS):
    """A frame is its scene, plus its episode's own offset, plus a random walk."""
    steps = step * rng.standard_normal((rows // frames, frames, dimensions), np.float32)
    places = rng.standard_normal((scenes, dimensions))[rng.integers(scenes, size=len(steps))]
    steps[:, 0] = places + offset * rng.standard_normal(places.shape)
    return steps.cumsum(axis=1).reshape(-1, dimensions)


def rows_of(values, ids, reviewed=()):
    labels = {"id": ids, "half": ids % 2, "reviewed": np.isin(ids, reviewed)}
    return pa.table(labels | {"embedding": vectors(values[ids])})


def index(service, table, metric, segment_rows):
    columns = ["--vector=embedding", f"--metric={metric}", "--filter=id,half,reviewed"]
    service.index(table, *columns, f"--max-segment-rows={segment_rows}")


def settle(service, table):
    service.catch_up(table)
    if service.status(table)["segments"] > 20:
        eventually(lambda: service.status(table)["uncovered_segments"] <= 1)


def assert_recall(rng, service, table, exact, examples):
    settle(service, table)
    rows, values = rng.choice(examples, QUERIES).tolist(), exact.stored
    odd = {"matches": np.arange(len(values)) % 2 == 1, "request": {"filter": "half = 1"}}
    kinds = {
        "like": [Ask(like=row) for row in rows],
        "filtered": [Ask(like=row, **odd) for row in rows],
        "own vector": [Ask(values[row]) for row in rows],
        "with noise": [Ask(rng.normal(values[row], 0.3)) for row in rows],
    }
    recalls = {kind: exact.mean_recall(service, table, asks) for kind, asks in kinds.items()}
    assert min(recalls.values()) >= 0.95, (len(examples), recalls)


@pytest.mark.parametrize(("metric", "segment_rows"), LAYOUTS)
def test_new_and_relabelled_rows_are_found(lake, service, metric, segment_rows):
    rng = np.random.default_rng(1)
    values = episodes(rng, ROWS, frames=20, scenes=4)
    clips = rng.permutation(np.arange(ROWS).reshape(-1, CLIP_FRAMES))
    commits = [it.ravel() for it in np.split(clips[:2222], [2, 22, 222])]
    old = np.setdiff1d(np.arange(ROWS), np.concatenate(commits))
    table = lake.create_table(f"mixed.new_{metric}_{segment_rows}", rows_of(values, old))
    table.append(rows_of(values, commits[-1]))
    index(service, table, metric, segment_rows)
    for ids in commits[:-1]:
        table.append(rows_of(values, ids))
        service.catch_up(table)
    reviewed = commits[-1][:200]
    with table.transaction() as rewrite:
        rewrite.delete(f"id IN ({', '.join(map(str, reviewed))})")
        rewrite.append(rows_of(values, reviewed, reviewed))

    exact = ExactSearch(values, metric)
    for examples in [*commits, reviewed]:
        assert_recall(rng, service, table, exact, examples)


@pytest.mark.parametrize(("metric", "segment_rows"), [*LAYOUTS[:3], ("cosine", 5_000)])
def test_new_rows_are_found_by_queries_that_were_moved_away(lake, service, metric, segment_rows):
    """The rows have a common mean, as real embeddings do."""
    rng = np.random.default_rng(3)
    values = 3 + episodes(rng, ROWS + 360, frames=20, scenes=4, offset=0.25)
    old, new = np.arange(ROWS), np.arange(ROWS, len(values))
    table = lake.create_table(f"mixed.moved_{metric}_{segment_rows}", rows_of(values, old))
    index(service, table, metric, segment_rows)
    for ids in np.split(new, 3):
        table.append(rows_of(values, ids))
        service.catch_up(table)
    settle(service, table)

    def some(rows, count):
        return tuple(rng.choice(rows, count, replace=False).tolist())

    def of_its_scene(row):
        others = rng.choice(old, 200)
        return others[np.linalg.norm(values[others] - values[row], axis=1).argsort()[:20]]

    rows, mean = some(new, QUERIES), values.mean(axis=0)
    kinds = {
        "unlike one": [Ask(like=row, unlike=some(old, 1)) for row in rows],
        "unlike ten": [Ask(like=row, unlike=some(old, 10)) for row in rows],
        "unlike its scene": [Ask(like=row, unlike=some(of_its_scene(row), 3)) for row in rows],
        "like three": [Ask(like=row, also_like=some(new, 2)) for row in rows],
        "outwards": [Ask(mean + 1.5 * (values[row] - mean)) for row in rows],
        "far outwards": [Ask(mean + 2 * (values[row] - mean)) for row in rows],
    }
    exact = ExactSearch(values, metric)
    recalls = {kind: exact.mean_recall(service, table, asks) for kind, asks in kinds.items()}
    assert min(recalls.values()) >= 0.95, recalls


@pytest.mark.parametrize("metric", ["cosine", "dot"])
def test_frames_of_many_robots_that_send_in_turn_are_found(lake, service, metric):
    rng = np.random.default_rng(2)
    values = episodes(rng, 2 * ROWS, frames=100, scenes=2)
    in_turn = np.arange(len(values)).reshape(-1, 100).T.ravel()
    table = lake.create_table(f"mixed.turns_{metric}", rows_of(values, in_turn))
    index(service, table, metric, 30_000)
    assert_recall(rng, service, table, ExactSearch(values, metric), in_turn)


@pytest.mark.parametrize(("metric", "segment_rows"), LAYOUTS[::2])
def test_shuffled_frames_are_found_by_vectors_far_from_them(lake, service, metric, segment_rows):
    """The scenes lie so far apart that such hits are still strong."""
    rng = np.random.default_rng(4)
    values = episodes(rng, 2 * ROWS, frames=20, scenes=2, offset=0.25, step=0.02, dimensions=256)
    shuffled = rng.permutation(len(values))
    table = lake.create_table(f"mixed.far_{metric}_{segment_rows}", rows_of(values, shuffled))
    index(service, table, metric, segment_rows)
    settle(service, table)

    def others(row):
        some = values[rng.choice(len(values), 30)]
        return some[np.linalg.norm(some - values[row], axis=1).argsort()[:3]].mean(axis=0)

    rows = rng.choice(len(values), 2 * QUERIES)
    kinds = {
        "with much noise": [Ask(rng.normal(values[row], 0.5)) for row in rows],
        "away from its scene": [Ask(2 * values[row] - others(row)) for row in rows],
    }
    exact = ExactSearch(values, metric)
    recalls = {kind: exact.mean_recall(service, table, asks) for kind, asks in kinds.items()}
    assert min(recalls.values()) >= 0.95, recalls


def test_a_busy_scene_among_many_is_found_through_the_directory(lake, service):
    """Its cells are mixed, and yet narrow beside the distances between the scenes."""
    rng, shape = np.random.default_rng(5), {"offset": 0.15, "step": 0.0135}
    old = episodes(rng, 3 * ROWS, frames=100, scenes=200, **shape)
    values = np.concatenate([old, episodes(rng, 250_000, frames=100, scenes=1, **shape)])
    table = lake.create_table("mixed.busy", rows_of(values, np.arange(len(old))))
    index(service, table, "cosine", 25_000)
    settle(service, table)
    in_turn = np.arange(len(old), len(values)).reshape(-1, 100).T.ravel()
    table.append(rows_of(values, in_turn))
    assert_recall(rng, service, table, ExactSearch(values, "cosine"), in_turn)


def test_a_tight_scene_that_came_after_the_directory_is_searched_whole(lake, service):
    """Its centroids are coded against far groups, with errors that outweigh their differences."""
    rng = np.random.default_rng(6)
    old = episodes(rng, ROWS, frames=100, scenes=200)
    new = episodes(rng, 160_000, frames=40, scenes=1, offset=0.1, step=0.009)
    values, ids = np.concatenate([old, new]), np.arange(len(old) + len(new))
    table = lake.create_table("mixed.unseen", rows_of(values, ids[:ROWS]))
    index(service, table, "cosine", 8_000)
    settle(service, table)
    table.append(rows_of(values, ids[ROWS:]))
    settle(service, table)

    def in_other_episodes(row):
        first = row - row % 40
        request = {"filter": f"id < {first} OR id >= {first + 40}"}
        return Ask(like=row, matches=ids // 40 != row // 40, request=request)

    rows = rng.choice(ids[ROWS:], (2 * QUERIES, 3)).tolist()
    kinds = {
        "other episodes": [in_other_episodes(row) for row, *_ in rows],
        "like three": [Ask(like=row, also_like=tuple(more)) for row, *more in rows],
        "with noise": [Ask(rng.normal(values[row], 0.5)) for row, *_ in rows],
    }
    exact = ExactSearch(values, "cosine")
    recalls = {kind: exact.mean_recall(service, table, asks) for kind, asks in kinds.items()}
    assert min(recalls.values()) >= 0.95, recalls
