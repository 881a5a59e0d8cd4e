"""Recall holds for rows that their neighbours do not stand for, and for tiny vectors."""

import json

import numpy as np
import pyarrow as pa
import pytest
from harness import Service, eventually, vectors
from harness.recall import Ask, ExactSearch, unit

CONSENTS = True
pytestmark = pytest.mark.apart
ROWS, DIMENSIONS, EPISODE_FRAMES = 150_000, 128, 150
IDS = np.arange(ROWS)
EPISODES = IDS // EPISODE_FRAMES


def directions(rng, *shape):
    return unit(rng.standard_normal((*shape, DIMENSIONS), dtype=np.float32))


def indexed(lake, service, name, values, *flags, **labels):
    rows = pa.table({"id": np.arange(len(values)), **labels, "embedding": vectors(values)})
    table = lake.create_table(f"hard.{name}", rows)
    filters = ",".join(["id", *(name for name in labels if name != "notes")])
    service.index(table, "--vector=embedding", f"--filter={filters}", *flags)
    return table


@pytest.mark.parametrize("strength", [0.5, 2])
def test_an_object_that_appears_in_twelve_unrelated_frames(lake, service, report_figure, strength):
    rng = np.random.default_rng(1)
    values = directions(rng, EPISODES[-1] + 1)[EPISODES] + 0.3 * directions(rng, ROWS)
    objects, shown_in = directions(rng, 50), rng.choice(ROWS, (50, 12), replace=False)
    values[shown_in] += strength * objects[:, None]
    values = unit(values)
    slipped, model = rng.integers(0, 2, (2, EPISODES[-1] + 1))[:, EPISODES]
    notes = np.where(slipped, "cup slipped", "cup held")
    name, labels = f"rare_{strength * 10:.0f}", {"episode": EPISODES, "model": model}
    table = indexed(lake, service, name, values, "--text=notes", notes=notes, **labels)

    def in_other_episodes(row):
        request = {"filter": f"episode <> {EPISODES[row]}"}
        return Ask(like=row, matches=EPISODES != EPISODES[row], request=request)

    typical = {"text": {"query": "slipped"}, "filter": "model = 1"}
    distinct = {"distinct_by": "episode"}
    examples = shown_in[:, 0].tolist()
    kinds = {
        "prompt": [Ask(prompt) for prompt in objects],
        "one an episode": [Ask(prompt, groups=EPISODES, request=distinct) for prompt in objects],
        "like": [Ask(like=row) for row in examples],
        "other episodes": [in_other_episodes(row) for row in examples],
        "typical": [Ask(like=r, matches=slipped + model == 2, request=typical) for r in examples],
    }
    exact = ExactSearch(values)
    recalls = {kind: exact.mean_recall(service, table, asks) for kind, asks in kinds.items()}
    report_figure(f"lowest recall of rare rows of strength {strength}: {min(recalls.values()):.3f}")
    assert min(recalls.values()) >= 0.95, recalls

    report = json.loads(lake.lakepin("verify", f"hard.{name}", "--json").stdout)
    assert {"an outlying row minus its surroundings", "at an outlying row, in other groups"} <= {
        kind["kind"] for kind in report["recall"] if kind["queries"] == 30
    }


def test_hits_depend_on_neither_earlier_queries_nor_the_number_of_nodes(lake, service):
    """Ten rows lean towards the cone in which all prompts lie, so they answer most prompts."""
    rng = np.random.default_rng(2)
    (images, texts), scenes = directions(rng, 2), directions(rng, EPISODES[-1] + 1)
    values = images + 0.7 * scenes[EPISODES] + 0.25 * directions(rng, ROWS)
    values[rng.choice(ROWS, 10, replace=False)] += 0.35 * texts
    values = unit(values)
    table = indexed(lake, service, "hubs", values, f"--max-segment-rows={ROWS // 6}")
    prompts = texts + 0.3 * images + 0.6 * directions(rng, 100) + 0.1 * scenes[:100]
    asks = [Ask(prompt) for prompt in prompts[:60]] + [Ask(like=row) for row in range(0, 3000, 150)]

    def answers(nodes, order=1):
        return [ask.hits(nodes, table) for ask in asks[::order]][::order]

    first = answers(service)
    exact = ExactSearch(values)
    assert np.mean([exact.recall(*pair) for pair in zip(asks[:60], first, strict=False)]) >= 0.95
    for prompt in prompts[60:]:
        Ask(prompt, request={"exact": True}).hits(service, table)
    assert answers(service, order=-1) == first
    with Service(lake, nodes=1, indexers=0) as alone:
        alone.catch_up(table)
        assert answers(alone, order=-1) == first


@pytest.mark.parametrize("metric", ["l2", "dot", "cosine"])
@pytest.mark.parametrize("exponent", [-41, -22, 36])
def test_vectors_at_the_ends_of_the_range_of_floats(lake, service, metric, exponent):
    rng = np.random.default_rng(3)
    points = rng.normal(size=(300, 32))[rng.integers(0, 300, 40_030)]
    points = np.float32((points + 0.35 * rng.normal(size=points.shape)) * 10.0**exponent)
    queries, values = points[:30], points[30:]
    table = indexed(lake, service, f"{metric}_{abs(exponent)}", values, f"--metric={metric}")
    exact = ExactSearch(values, metric)
    far = rng.normal(size=queries.shape) * 3 * 10.0**exponent
    kinds = [map(Ask, queries), map(Ask, far), (Ask(like=row) for row in range(30))]
    assert min(exact.mean_recall(service, table, asks) for asks in kinds) >= 0.95


def one_switch_in_raw_units(rng, rows):
    rows[:, 0] = 3000 * rng.integers(2, size=len(rows))


def one_noisy_axis_in_raw_units(rng, rows):
    rows[:, 0] = 1000 * rng.random(len(rows))


def long_scattered_rows_among_tight_ones(rng, rows):
    rows[:50_000] = 2.2 * rng.standard_normal(rows[:50_000].shape)


@pytest.mark.parametrize("segment_rows", [60_000, 3_000])
@pytest.mark.parametrize(
    ("reshape", "metric"),
    [
        (one_switch_in_raw_units, "l2"),
        (one_noisy_axis_in_raw_units, "l2"),
        (long_scattered_rows_among_tight_ones, "dot"),
    ],
)
def test_recall_holds_whatever_the_scales(lake, service, reshape, metric, segment_rows):
    """Few segments rank their own cells, and many go through the directory."""
    rng = np.random.default_rng(5)
    centres = rng.standard_normal((2000, 10)) @ rng.standard_normal((10, 48)) / 10**0.5
    of_rows = np.concatenate([np.arange(400_000) // 200, rng.integers(250, 2000, 60)])
    points = (centres[of_rows] + 0.3 * rng.standard_normal((len(of_rows), 48))).astype(np.float32)
    reshape(rng, points)
    values, queries = points[:400_000], points[400_000:]
    flags = [f"--metric={metric}", f"--max-segment-rows={segment_rows}"]
    table = indexed(lake, service, f"{reshape.__name__}_{segment_rows}", values, *flags)
    eventually(lambda: service.status(table)["uncovered_segments"] <= 1 or segment_rows > 3_000)
    found = 0
    for query in queries:
        scores = -(values @ query) if metric == "dot" else ((values - query) ** 2).sum(axis=1)
        hits = service.search(table, vector={"values": query.tolist()}, select=["id"])["hits"]
        found += len({hit["row"]["id"] for hit in hits} & set(np.argpartition(scores, 10)[:10]))
    assert found >= 0.95 * 10 * len(queries)


def test_long_vectors_with_one_reading_that_is_mere_noise(lake, service):
    """The reading makes every cell far wider than its rows lie from their nearest."""
    rng, rows, dimensions = np.random.default_rng(6), 400_000, 384
    starts = rng.standard_normal((60, dimensions), np.float32)[rng.integers(60, size=rows // 200)]
    starts += 0.6 * rng.standard_normal(starts.shape, np.float32)
    values = starts.repeat(200, axis=0) + 0.3 * rng.standard_normal((rows, dimensions), np.float32)
    values[:, 0] = 1000 * rng.random(rows)
    table = indexed(lake, service, "gauge", values, "--metric=l2", "--max-segment-rows=10000")
    eventually(lambda: service.status(table)["uncovered_segments"] <= 1)
    asks = [Ask(like=row) for row in rng.choice(rows, 40).tolist()]
    assert ExactSearch(values, "l2").mean_recall(service, table, asks) >= 0.95


def test_frames_of_a_far_camera_do_not_make_weak_hits_strong(lake, service):
    """Each frame of a conveyor shows a part that is seen about twelve times."""
    rng, shape = np.random.default_rng(7), (2400, 200)
    episode = np.arange(np.prod(shape)) // shape[1]
    values = 0.03 * directions(rng, *shape).cumsum(axis=1) + 0.25 * directions(rng, shape[0], 1)
    values += 0.37 * directions(rng, 240, 1)[rng.integers(240, size=shape[0])]
    values = values.reshape(-1, DIMENSIONS) * unit((np.arange(DIMENSIONS) + 4) ** -0.5)
    values *= DIMENSIONS**0.5
    is_far, pool = episode % 3 == 2, episode % 4
    parts = directions(rng, 4, 6600) * np.array([0.46, 0.57, 0.69, 0.92])[:, None, None]
    values += parts[pool, rng.integers(6600, size=len(values))] * ~is_far[:, None]
    values += 4 * directions(rng, 2)[is_far.astype(int)]
    table = indexed(lake, service, "cameras", values, "--max-segment-rows=40000", episode=episode)

    def in_other_episodes(row):
        request = {"filter": f"episode <> {episode[row]}"}
        return Ask(like=row, matches=episode != episode[row], request=request)

    examples = rng.choice(np.flatnonzero(~is_far & (pool < 2)), 40).tolist()
    assert ExactSearch(values).mean_recall(service, table, map(in_other_episodes, examples)) >= 0.95


def joint_states(rng, rows, tasks, width):
    task = rng.integers(0, tasks, rows // 40)
    walks = 0.06 * rng.standard_normal((len(task), 40, width), np.float32).cumsum(axis=1)
    walks += 0.6 * rng.standard_normal((len(task), 1, width), np.float32)
    return (rng.standard_normal((tasks, 1, width), np.float32)[task] + walks).reshape(rows, width)


@pytest.mark.parametrize(
    ("width", "left_width", "left_rows", "resting_rows"),
    [(64, 32, 20_000, 40_000), (40, 16, 0, 60_000)],
)
def test_tight_cells_behind_wide_ones_that_do_not_vary_along_the_query(
    lake, service, width, left_width, left_rows, resting_rows
):
    """W226. Left arms, right arms and a two-armed robot at rest share one layout of joints."""
    rng = np.random.default_rng(1)
    left, right = joint_states(rng, 20_000, 50, width), joint_states(rng, 160_000, 300, width)
    pose = rng.standard_normal(width, np.float32)
    left += 0.1 * pose
    left[:, left_width:] = right[:, :left_width] = 0
    parts = [left[:left_rows], right, pose + 0.05 * joint_states(rng, resting_rows, 300, width)]
    values, robot = np.vstack(parts), np.repeat([0, 1, 2], [len(part) for part in parts])
    table = indexed(lake, service, f"arms_{width}", values, robot=robot)
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)
    request = {"filter": "robot <> 0"}
    asks = [Ask(query, matches=robot != 0, request=request) for query in rng.choice(left, 60)]
    assert ExactSearch(values).mean_recall(service, table, asks) >= 0.95
