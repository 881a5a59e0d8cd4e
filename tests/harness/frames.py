"""Small tables of robot frames."""

import numpy as np
import pyarrow as pa

FRAME_INDEX = [
    "--vector=embedding",
    "--metric=cosine",
    "--text=notes",
    "--filter=frame_id,episode_id,captured_at,model,reviewed,force",
]
WORDS = (
    "the cup gripper slipped bowl dropped left right grasp failed retry lid drawer towel "
    "spoon tilted missed blue red Café ÉTAGÈRE shelf pick-up 7mm"
).split()
EPISODE_FRAMES = 50


def frames(first, count, dimensions=32, seed=0):
    """The frames with ids from `first` on: episodes of near-duplicates, with nulls everywhere."""
    rng = np.random.default_rng([seed, first])
    ids = np.arange(first, first + count)
    episodes = ids // EPISODE_FRAMES
    local = episodes - first // EPISODE_FRAMES
    centres = rng.normal(size=(count // EPISODE_FRAMES + 2, dimensions))
    vectors = (centres[local] + 0.3 * rng.normal(size=(count, dimensions))).astype(np.float32)
    odds = 1 / np.arange(1, len(WORDS) + 1)

    def words(most):
        return " ".join(rng.choice(WORDS, rng.integers(most + 1), p=odds / odds.sum()))

    def nulls(share):
        return rng.random(count) < share

    topics = [words(6) for _ in centres]
    start_us = 1_800_000_000_000_000
    return pa.table(
        {
            "frame_id": ids,
            "episode_id": episodes.astype(np.int32),
            "captured_at": pa.array(start_us + ids * 33_000, pa.timestamp("us", "UTC")),
            "model": pa.array([f"v{5 + n % 3}" for n in episodes], pa.string(), mask=nulls(0.05)),
            "reviewed": pa.array(rng.random(count) < 0.6, mask=nulls(0.05)),
            "force": pa.array(rng.normal(size=count).round(2), mask=nulls(0.05)),
            "notes": pa.array(
                [f"{topics[n]}, {words(3)}" for n in local], pa.string(), nulls(0.05)
            ),
            "video_uri": pa.array([f"s3://videos/{n}.mp4" for n in episodes], pa.string()),
            "jpeg": pa.array([rng.bytes(40) for _ in ids], pa.binary()),
            "embedding": pa.array(list(vectors), pa.list_(pa.float32()), mask=nulls(0.02)),
        }
    )


def walks(episodes, rng):
    """Unit vectors that wander through each episode's 100 frames. A search misses a few of them."""
    scenes = rng.normal(size=(50, 64))[rng.integers(50, size=episodes), None]
    starts = scenes + 0.45 * rng.normal(size=(episodes, 1, 64))
    values = (starts + 0.04 * rng.normal(size=(episodes, 100, 64)).cumsum(1)).reshape(-1, 64)
    return (values / np.linalg.norm(values, axis=1, keepdims=True)).astype(np.float32)


def vectors(values):
    """The rows of a matrix, as a column of lists."""
    offsets = np.arange(0, values.size + 1, values.shape[1], dtype=np.int32)
    return pa.ListArray.from_arrays(offsets, values.ravel())
