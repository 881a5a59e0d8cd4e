"""44,263 frames of real robot clips from DROID, embedded with ResNet-18. The labels are made up."""

from functools import cache

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Oracle, outside_data, vectors
from harness.clips import AllClips
from harness.recall import Ask, ExactSearch, unit

CONSENTS = True
QUERIES_A_KIND = 60
METRICS = ["cosine", "l2", "dot"]
# The frames of every tenth clip stay out of the table, and serve as new frames.
HELD_OUT_CLIPS = 10


class Frames:
    def __init__(self, file):
        clips = file["clip"].to_numpy()
        values = np.stack(file["embedding"].to_numpy()).astype(np.float32)
        is_new = clips % HELD_OUT_CLIPS == 0
        self.new, self.values, self.clip = values[is_new], values[~is_new], clips[~is_new]
        self.unit, self.id = unit(self.values), np.arange(len(self.values))
        rng = np.random.default_rng(1)
        self.model = rng.integers(5, 8, clips.max() + 1)[self.clip]
        self.reviewed = rng.random(len(self.id)) < 0.3
        self.slipped = (rng.random(len(self.id) // 40 + 1) < 0.2)[self.id // 40]
        self.draw = rng.random(len(self.id))
        # Rows by how much they look like the first, for a filter that keeps the least like it.
        self.likeness = np.argsort(np.argsort(self.unit @ self.unit[0])) / len(self.id)

    def labels(self):
        names = ["id", "clip", "model", "reviewed", "draw", "likeness"]
        notes = np.where(self.slipped, "the cup slipped", "the gripper holds the cup")
        return pa.table({name: getattr(self, name) for name in names} | {"notes": notes})

    def typical(self, **vector):
        request = {"text": {"query": "slipped"}, "filter": "model = 7 AND reviewed"}
        matches = self.slipped & (self.model == 7) & self.reviewed
        return Ask(**vector, matches=matches, request=request)

    def in_other_clips(self, row, **vector):
        clip = self.clip[row]
        return Ask(**vector, matches=self.clip != clip, request={"filter": f"clip <> {clip}"})

    def where(self, sql, matches, row):
        return Ask(self.new_frame(row), matches=matches, request={"filter": sql})

    def new_frame(self, row):
        return self.new[row % len(self.new)]

    def minus_clip_mean(self, row):
        return self.unit[row] - self.unit[self.clip == self.clip[row]].mean(axis=0)

    def far_prompt(self, row):
        """As a text's vector does, it lies outside the frames' cone and leans towards one scene."""
        words = unit(np.random.default_rng(row).normal(size=self.values.shape[1]))
        return words + 0.3 * unit(self.new_frame(row))


KINDS = {
    "typical, like a row": lambda f, row: f.typical(like=row),
    "typical, a new frame": lambda f, row: f.typical(values=f.new_frame(row)),
    "a row's own vector": lambda f, row: Ask(f.values[row]),
    "a new frame": lambda f, row: Ask(f.new_frame(row)),
    "a hundred hits": lambda f, row: Ask(f.new_frame(row), request={"limit": 100}),
    "like a row, in other clips": lambda f, row: f.in_other_clips(row, like=row),
    "one hit a clip": lambda f, row: Ask(like=row, groups=f.clip, request={"distinct_by": "clip"}),
    "a broad filter": lambda f, row: f.where("reviewed", f.reviewed, row),
    "a narrow filter": lambda f, row: f.where("draw < 0.01", f.draw < 0.01, row),
    "a window": lambda f, row: f.where(
        f"id BETWEEN {row - 2000} AND {row}", (f.id >= row - 2000) & (f.id <= row), row
    ),
    "an anti-correlated filter": lambda f, row: Ask(
        f.values[np.argsort(-f.likeness)[row % 2000]],
        matches=f.likeness < 0.25,
        request={"filter": "likeness < 0.25"},
    ),
    "a far prompt": lambda f, row: Ask(f.far_prompt(row)),
    "a frame minus its clip's mean": lambda f, row: Ask(f.minus_clip_mean(row)),
    "the same, in other clips": lambda f, row: f.in_other_clips(row, values=f.minus_clip_mean(row)),
    "a frame minus the one 30 before": lambda f, row: Ask(f.unit[row] - f.unit[row - 30]),
}


@pytest.fixture(scope="module")
def frames():
    return Frames(pq.read_table(outside_data("robot-frames/robot-frames.parquet")))


@pytest.fixture(scope="module")
def exact(frames):
    return cache(lambda metric: ExactSearch(frames.values, metric))


@pytest.fixture(scope="module")
def table(lake, service, frames):
    """One vector column for each metric, in three segments so that every node takes part."""
    rows, flags = frames.labels(), ["--text=notes", "--filter=id,clip,model,reviewed,draw,likeness"]
    for metric in METRICS:
        rows = rows.append_column(metric, vectors(frames.values))
        flags += [f"--vector={metric}", f"--metric={metric}"]
    table = lake.create_table("robots.real_frames", rows)
    service.index(table, *flags, f"--max-segment-rows={len(rows) // 3 + 1}")
    return table


@pytest.mark.parametrize("metric", METRICS)
def test_recall_of_each_kind_is_at_least_95_percent(
    service, table, frames, exact, metric, report_figure
):
    rows = np.random.default_rng(2).choice(frames.id, QUERIES_A_KIND, replace=False).tolist()
    recalls = {
        kind: exact(metric).mean_recall(service, table, [ask(frames, row) for row in rows], metric)
        for kind, ask in KINDS.items()
    }
    worst = min(recalls, key=recalls.get)
    report_figure(f"lowest recall on real frames under {metric}: {recalls[worst]:.3f}, {worst}")
    assert {kind: recall.round(3) for kind, recall in recalls.items() if recall < 0.95} == {}


@pytest.mark.parametrize("metric", METRICS)
def test_recall_of_clips_by_example_is_at_least_95_percent(
    service, table, frames, metric, report_figure
):
    oracle = Oracle(frames.labels().append_column(metric, vectors(frames.values)), key="id")
    rng, recalls = np.random.default_rng(3), []
    for length in [4, 30, 100] * 6:
        first = rng.choice(np.flatnonzero(frames.clip[:-length] == frames.clip[length:]))
        like = {"column": metric, "like": f"id BETWEEN {first} AND {first + length - 1}"}
        request = {"clips": {"by": ["clip"], "order": "id"}, "vector": like}
        request |= rng.choice([{}, {"filter": "reviewed"}, {"text": {"query": "slipped"}}])
        hits = service.search(table, **request)["hits"]
        recalls.append(AllClips(oracle, request, metric).recall(hits))
    report_figure(f"recall of clips on real frames under {metric}: {np.mean(recalls):.3f}")
    assert np.mean(recalls) >= 0.95, recalls


@pytest.mark.parametrize(
    "request_",
    [
        {"text": {"query": "slipped OR holds"}, "filter": "model = 6 AND NOT reviewed"},
        {"filter": "id = 20000"},
        {"filter": "draw < 0.1", "order_by": "likeness DESC", "distinct_by": "clip"},
    ],
    ids=str,
)
def test_queries_without_a_vector_are_exact(service, table, frames, request_):
    request = request_ | {"select": ["id", "clip", "notes"], "count": True}
    assert Oracle(frames.labels(), key="id").check(request, service.search(table, **request)) == 1


def test_verify_passes(lake, table):
    assert "passed" in lake.lakepin("verify", "robots.real_frames").stdout
