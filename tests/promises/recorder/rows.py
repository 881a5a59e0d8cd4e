"""Generated frames."""

import numpy as np
import pyarrow as pa

from ..tables import EPISODE_ROWS

DIMENSIONS, SCENES = 32, 40
FIRST_MICROSECOND, FRAME_MICROSECONDS = 1_798_761_600_000_000, 100_000
WORDS = (
    "the cup slipped gripper lid red slips towel drawer dropped Café handle jammed spill".split()
)
MODELS, SITES = ["v5", "v6", "v7", "v7"], ["berlin", "osaka", "austin", "pune"]


def centre(episode):
    scene = np.random.default_rng(episode % SCENES).normal(size=DIMENSIONS)
    return scene + np.random.default_rng([episode, 1]).normal(0, 0.6, DIMENSIONS)


def sentences(count):
    rng, shares = np.random.default_rng(count), 1 / np.arange(2, len(WORDS) + 2)
    lengths = rng.integers(0, 9, count)
    return [" ".join(rng.choice(WORDS, length, p=shares / shares.sum())) for length in lengths]


NOTES, TASKS = sentences(1500), sentences(60)


def frames(first_episode, episodes, stamp, rng):
    """`stamp` tells which statement last wrote a row."""
    ids = first_episode * EPISODE_ROWS + np.arange(episodes * EPISODE_ROWS)
    episode_ids, is_anchor = ids // EPISODE_ROWS, ids % EPISODE_ROWS == 0

    def nulls():
        return (rng.random(len(ids)) < 0.03) & ~is_anchor

    def by_episode(values):
        return pa.array(rng.choice(values, episodes).repeat(EPISODE_ROWS), mask=nulls())

    centres = np.array([centre(it) for it in episode_ids[is_anchor]]).repeat(EPISODE_ROWS, axis=0)
    # Few distinct values keep the scans small.
    vectors = np.round(rng.normal(centres, 0.3) * 100) / 100
    values = pa.array(vectors.ravel(), pa.float32())
    embeddings = pa.FixedSizeListArray.from_arrays(values, DIMENSIONS, mask=pa.array(nulls()))
    times = FIRST_MICROSECOND + ids * FRAME_MICROSECONDS
    columns = {
        "frame_id": ids,
        "episode_id": episode_ids.astype(np.int32),
        "captured_at": pa.array(times, pa.timestamp("us", "UTC"), mask=nulls()),
        "embedding": pa.array(embeddings.to_pylist(), pa.list_(pa.float32())),
        "notes": pa.array(rng.choice(NOTES, len(ids)), mask=nulls()),
        "task": by_episode(TASKS),
        "model": by_episode(MODELS),
        "site": by_episode(SITES),
        "reviewed": pa.array(rng.random(len(ids)) < 0.5, mask=nulls()),
        "force": pa.array(rng.normal(10, 5, len(ids)).round(2), mask=nulls()),
        "video": np.where(is_anchor, "anchor", np.char.add("video-", episode_ids.astype(str))),
        "stamp": np.full(len(ids), stamp),
        "grade": pa.array(rng.integers(0, 5, len(ids), np.int32), mask=nulls()),
    }
    return pa.table(columns)
