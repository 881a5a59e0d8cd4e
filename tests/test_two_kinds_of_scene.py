"""W601, W781 and W811: recall of blurs and glimpses, where scenes are of two kinds or arms move."""

import numpy as np
import pyarrow as pa
import pytest
from harness import eventually, known_bug, vectors
from harness.recall import Ask, ExactSearch, unit

pytestmark = pytest.mark.apart
EPISODES, FRAMES, DIMENSIONS, QUERIES = 12_000, 100, 128, 150


def normal(rng, *shape):
    return rng.standard_normal((*shape, DIMENSIONS), np.float32)


def episodes(rng, scenes, variety=0.2):
    """The view of each scene, the scene of each episode, and its frames, which wander."""
    views, scene = 0.4 * normal(rng, scenes, 1), rng.integers(scenes, size=EPISODES)
    frames = views[scene] + variety * normal(rng, EPISODES, 1)
    frames = frames + 0.03 * normal(rng, EPISODES, FRAMES).cumsum(axis=1)
    frames += 0.07 * normal(rng, EPISODES, FRAMES)
    return views, scene, frames


def moments(rng, share, width):
    """A weight for each frame, which rises to 1 once in this share of the episodes."""
    chosen, peaks = rng.random((EPISODES, 1)) < share, rng.integers(FRAMES, size=(EPISODES, 1))
    return np.float32(chosen * np.exp(-(((np.arange(FRAMES) - peaks) / width) ** 2)))[..., None]


def embedded(rng, frames):
    """Like real embeddings, these share a direction and vary more along some axes."""
    spread = unit((np.arange(DIMENSIONS, dtype=np.float32) + 4) ** -0.5)
    frames *= spread
    frames += 0.8 * unit(normal(rng))
    return frames.reshape(-1, DIMENSIONS)


def mean_recall(lake, service, name, values, scene, asks):
    rows = pa.table({"id": np.arange(len(values)), "scene": scene, "embedding": vectors(values)})
    table = lake.create_table(f"kinds.{name}", rows)
    service.index(table, "--vector=embedding", "--filter=id,scene", "--max-segment-rows=40000")
    # Recall is higher until a node searches through the directory of cells.
    eventually(lambda: all(service.status(table, n)["uncovered_segments"] == 0 for n in range(3)))
    return ExactSearch(values).mean_recall(service, table, asks)


def test_blurred_frames_of_other_scenes(lake, service):
    """Blur leads towards the mean of a scene's kind, which is far from the table's centre."""
    rng = np.random.default_rng(1)
    _, scene, frames = episodes(rng, scenes=500)
    blur = moments(rng, share=0.01, width=6) * 0.5 * rng.random((EPISODES, 1, 1))
    frames *= 1 - blur
    looks = normal(rng, 2)
    frames += 1.2 * looks[scene % 2, None]
    # The light drifts along both looks, between four random levels an episode.
    ramps = np.maximum(0, 1 - abs(np.linspace(0, 3, FRAMES)[:, None] - np.arange(4)))
    frames += np.float32(0.1 * ramps @ rng.standard_normal((EPISODES, 4, 2), np.float32)) @ looks
    values, scene = embedded(rng, frames), scene.repeat(FRAMES)

    examples = rng.choice(np.flatnonzero(blur > 0.3), QUERIES).tolist()
    asks = [Ask(like=row, groups=scene, request={"distinct_by": "scene"}) for row in examples]
    recall = mean_recall(lake, service, "blurs", values, scene, asks)
    assert recall >= 0.95


def test_glimpses_of_the_examples_scene_in_other_scenes(lake, service):
    """In a few episodes, another scene fills a third of the view for about eight frames."""
    rng = np.random.default_rng(1)
    views, scene, frames = episodes(rng, scenes=30)
    seen = 0.35 * moments(rng, share=0.015, width=4)
    frames += seen * (views[rng.integers(len(views), size=EPISODES)] - frames)
    frames += 2 * normal(rng, 2)[scene % 2, None]
    values, scene = embedded(rng, frames), scene.repeat(FRAMES)

    def in_other_scenes(row):
        request = {"filter": f"scene <> {scene[row]}"}
        return Ask(like=row, matches=scene != scene[row], request=request)

    asks = map(in_other_scenes, rng.choice(len(values), QUERIES).tolist())
    recall = mean_recall(lake, service, "glimpses", values, scene, asks)
    assert recall >= 0.95


def test_glimpses_beside_an_arm_that_moves_in_view(lake, service):
    """Six joints move in every episode, and the query is like five frames of one scene."""
    rng = np.random.default_rng(1)
    views, scene, frames = episodes(rng, scenes=8, variety=0.12)
    ramps = np.maximum(0, 1 - abs(np.linspace(0, 4, FRAMES)[:, None] - np.arange(5)))
    joints = np.float32(ramps) @ rng.standard_normal((EPISODES, 5, 6), np.float32)
    frames += 0.13 * joints @ normal(rng, 6)
    seen = 0.4 * moments(rng, share=0.002, width=4)
    frames += seen * (views[rng.integers(len(views), size=EPISODES)] - frames)
    values, scene = embedded(rng, frames), scene.repeat(FRAMES)

    def in_other_scenes(own):
        first, *more = rng.choice(np.flatnonzero(scene == own), 5).tolist()
        request = {"filter": f"scene <> {own}"}
        return Ask(like=first, also_like=tuple(more), matches=scene != own, request=request)

    asks = map(in_other_scenes, rng.integers(len(views), size=QUERIES))
    recall = mean_recall(lake, service, "arms", values, scene, asks)
    assert recall >= 0.95


def test_faint_glimpses_beside_a_motion_of_many_joints(lake, service):
    """Long vectors, in which another scene shows at a sixth for three frames."""
    rng, count, scenes, width = np.random.default_rng(1), 4000, 60, 768

    def drawn(*shape):
        return rng.standard_normal((*shape, width), np.float32)

    views, scene = 0.4 * drawn(scenes, 1), rng.integers(scenes, size=count)
    frames = 0.01 * drawn(count, FRAMES).cumsum(axis=1)
    frames += 0.02 * drawn(count, FRAMES)
    frames += views[scene] + 0.08 * drawn(count, 1)
    ramps = np.maximum(0, 1 - abs(np.linspace(0, 7, FRAMES)[:, None] - np.arange(8)))
    ramps = np.float32(3 * ramps**2 - 2 * ramps**3)
    frames += 0.04 * (ramps @ rng.standard_normal((count, 8, 24), np.float32)) @ drawn(24)
    seen = 0.16 * moments(rng, share=0.05, width=1.5)[:count]
    frames += seen * (views[rng.integers(scenes, size=count)] - frames)
    frames *= unit((np.arange(width, dtype=np.float32) + 4) ** -0.5)
    frames += 0.8 * unit(drawn())
    values, scene = frames.reshape(-1, width), scene.repeat(FRAMES)

    def in_other_scenes(own):
        first, *more = rng.choice(np.flatnonzero(scene == own), 5, replace=False).tolist()
        request = {"filter": f"scene <> {own}"}
        return Ask(like=first, also_like=tuple(more), matches=scene != own, request=request)

    asks = map(in_other_scenes, rng.integers(scenes, size=3 * QUERIES))
    recall = mean_recall(lake, service, "supple", values, scene, asks)
    # A fix must have the corpus's margin.
    with known_bug("W950", "^AssertionError"):
        assert recall >= 0.97
