"""Data sets that are hard for a vector index, each with the queries that make it so."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

from recall.recall_search import Array, Labels, Query, unit

Rng = np.random.Generator
EPISODE_FRAMES = 200
CHUNK_EPISODES = 100
CHUNK_ROWS = CHUNK_EPISODES * EPISODE_FRAMES


class DataSet:
    """Rows in episodes. One more chunk of them is made than the table gets, to serve as new rows.

    A shape fills `vectors`, and may add kinds of query. A kind is a function that makes its n-th
    query, and runs only once the vectors are final.
    """

    def __init__(self, rows: int, dimensions: int, seed: int) -> None:
        self.rows, self.dimensions = -(-rows // CHUNK_ROWS) * CHUNK_ROWS, dimensions
        self.rng = np.random.default_rng(seed)
        self._all = np.zeros((self.rows + CHUNK_ROWS, dimensions), np.float32)
        self.vectors, self.new = self._all[: self.rows], self._all[self.rows :]
        ids, self.episodes = np.arange(self.rows), self.rows // EPISODE_FRAMES
        self.labels: Labels = {
            "id": ids,
            "episode": (ids // EPISODE_FRAMES).astype(np.int32),
            "frame": (ids % EPISODE_FRAMES).astype(np.int32),
            "parity": (ids % 2).astype(np.int32),
            "model": self.rng.integers(0, 10, self.episodes, np.int32).repeat(EPISODE_FRAMES),
            "percent": self.rng.integers(0, 100, self.rows, np.int32),
            "unusual": np.zeros(self.rows, np.int32),
        }
        self.kinds: dict[str, Callable[[int], Query]] = usual_kinds(self)

    def each_chunk(self, change: Callable[[Rng, Array], Array]) -> None:
        """Replaces each chunk, whose axes are episode, frame and dimension, on several threads."""
        chunks = self._all.reshape(-1, CHUNK_EPISODES, EPISODE_FRAMES, self.dimensions)

        def replace(rng: Rng, chunk: Array) -> None:
            chunk[:] = change(rng, chunk)

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
            list(threads.map(replace, self.rng.spawn(len(chunks)), chunks))

    def directions(self, *shape: int, rng: Rng | None = None) -> Array:
        return unit((rng or self.rng).standard_normal((*shape, self.dimensions), np.float32))

    def basis(self) -> Array:
        """Random orthonormal rows."""
        square = self.rng.standard_normal((self.dimensions, self.dimensions))
        return np.linalg.qr(square)[0].astype(np.float32)

    def any_row(self) -> int:
        return int(self.rng.integers(self.rows))

    def new_row(self) -> Array:
        row: Array = self.rng.choice(self.new)
        return row

    def in_other_episodes(self, row: int, *where: tuple[str, str, int]) -> Query:
        return Query(self.vectors[row], row, [("episode", "<>", row // EPISODE_FRAMES), *where])

    def minus_episode_mean(self, row: int) -> Array:
        first = row - row % EPISODE_FRAMES
        result: Array = self.vectors[row] - self.vectors[first : first + EPISODE_FRAMES].mean(0)
        return result if result.any() else self.vectors[row]

    def plant(self, things: Array, times: int, frames: int, strength: float) -> Array:
        """Shows each thing in unrelated episodes, and returns the first row of each appearance."""
        episodes = self.rng.integers(0, self.episodes, (len(things), times))
        starts = episodes * EPISODE_FRAMES
        starts += self.rng.integers(0, EPISODE_FRAMES - frames + 1, starts.shape)
        for frame in range(frames):
            self.vectors[starts + frame] += strength * things[:, None]
            self.labels["unusual"][starts + frame] = 1
        return starts

    def seek(self, name: str, things: Array, starts: Array) -> None:
        """Adds the kinds of query that look for planted things."""
        count = len(things)
        self.kinds[f"{name}: prompt"] = lambda n: Query(things[n % count])
        self.kinds[f"{name}: prompt, one an episode"] = lambda n: Query(
            things[n % count], distinct_by="episode"
        )
        self.kinds[f"{name}: like, other episodes"] = lambda n: self.in_other_episodes(
            int(self.rng.choice(starts[n % count]))
        )
        self.kinds[f"{name}: like, other episodes of four models"] = lambda n: (
            self.in_other_episodes(int(self.rng.choice(starts[n % count])), ("model", "<", 4))
        )


def usual_kinds(data: DataSet) -> dict[str, Callable[[int], Query]]:
    def like(row: int, distinct_by: str | None = None) -> Query:
        return Query(data.vectors[row], row, distinct_by=distinct_by)

    def change(row: int) -> Array:
        result: Array = data.vectors[row] - data.vectors[row - 30]
        return result if result.any() else data.vectors[row]

    def away(row: int) -> Array:
        return np.asarray(2 * data.vectors[row] - data.vectors[row - 30])

    def two_changes() -> Array:
        first, second = (unit(data.minus_episode_mean(data.any_row())) for _ in range(2))
        return np.asarray(first + second)

    def new(*where: tuple[str, str, int]) -> Query:
        return Query(data.new_row(), where=list(where))

    return {
        "a new row": lambda _: new(),
        "a new row, 100 hits": lambda _: Query(data.new_row(), limit=100),
        "a new row, one model": lambda n: new(("model", "=", n % 10)),
        "a new row, 2% of rows": lambda _: new(("percent", "<", 2)),
        "a new row, odd ids": lambda _: new(("parity", "=", 1)),
        "a new row, first frames": lambda _: new(("frame", "<", 3)),
        "a new row, one a model": lambda _: Query(data.new_row(), distinct_by="model"),
        "like a row": lambda _: like(data.any_row()),
        "like, other episodes": lambda _: data.in_other_episodes(data.any_row()),
        "like, one an episode": lambda _: like(data.any_row(), "episode"),
        "a random direction": lambda _: Query(data.directions()),
        "the opposite of a row": lambda _: Query(-data.new_row()),
        "the mean of 20 rows": lambda _: Query(np.mean([data.new_row() for _ in range(20)], 0)),
        "a row minus another": lambda _: Query(data.new_row() - data.vectors[data.any_row()] * 0.9),
        "a row minus its episode": lambda _: Query(data.minus_episode_mean(data.any_row())),
        "a row minus the 30th before": lambda _: Query(change(data.any_row())),
        "like one row, unlike a near one": lambda _: Query(away(data.any_row())),
        "two such differences": lambda _: Query(two_changes()),
    }


def video(data: DataSet, axes: Array | None = None, noise: float = 0.07) -> None:
    """Frames of about length 1 in one cone: a scene, an episode, a random walk and some noise.

    All of these vary along `axes`. By default their variance falls off as in image features.
    """
    if axes is None:
        spread = unit((np.arange(data.dimensions, dtype=np.float32) + 4) ** -0.5)
        axes = spread[:, None] * data.basis()
    scenes = data.rng.standard_normal((max(data.episodes // 10, 1), len(axes)), np.float32)
    shared = 0.8 * data.directions()

    def frames(rng: Rng, _: Array) -> Array:
        shape = (CHUNK_EPISODES, EPISODE_FRAMES, len(axes))
        points = 0.03 * rng.standard_normal(shape, np.float32).cumsum(axis=1)
        points += noise * rng.standard_normal(shape, np.float32)
        points += 0.25 * rng.standard_normal((CHUNK_EPISODES, 1, len(axes)), np.float32)
        points += 0.37 * rng.choice(scenes, CHUNK_EPISODES)[:, None]
        result: Array = points @ axes + shared
        return result

    data.each_chunk(frames)


def events(data: DataSet) -> None:
    """Video with rare events: short and long, weak and strong."""
    video(data)
    for frames in [1, 6, 40]:
        for strength in [0.25, 0.45, 1.2]:
            things = data.directions(40)
            starts = data.plant(things, 12, frames, strength)
            data.seek(f"{frames} frames, strength {strength}", things, starts)
    data.kinds["a new row, unusual rows"] = lambda _: Query(
        data.new_row(), where=[("unusual", "=", 1)]
    )


def clutter(data: DataSet) -> None:
    """One frame in ten shows a rare thing, and in some episodes every frame shows another."""
    video(data)
    things = data.directions(data.rows // 120)
    data.seek("one of many things", things, data.plant(things, 12, 1, 0.6))
    things = data.directions(data.episodes // 50 * EPISODE_FRAMES // 12)
    busy = data.rng.choice(data.episodes, data.episodes // 50, replace=False)
    rows = data.rng.permutation((busy[:, None] * EPISODE_FRAMES + range(EPISODE_FRAMES)).ravel())
    rows = rows[: 12 * len(things)].reshape(-1, 12)
    data.vectors[rows] += 0.6 * things[:, None]
    data.seek("a thing in busy episodes", things, rows)


def glitches(data: DataSet) -> None:
    """One frame in twenty is ruined, and sticks out further than the events that are sought."""
    video(data)
    things = data.directions(100)
    data.seek("an event", things, data.plant(things, 12, 1, 0.6))

    def ruin(rng: Rng, chunk: Array) -> Array:
        ruined = rng.random(chunk.shape[:2]) < 0.05
        chunk[ruined] = unit(chunk[ruined] + 0.7 * data.directions(ruined.sum(), rng=rng))
        return chunk

    data.each_chunk(ruin)


def faint(data: DataSet) -> None:
    """Frames vary along few axes. An event is a small step along the others, which only it uses."""
    basis, used = data.basis(), data.dimensions // 4
    video(data, basis[:used] / np.sqrt(used, dtype=np.float32), noise=0.25)
    data.each_chunk(lambda rng, chunk: chunk - chunk @ basis[used:].T @ basis[used:] * 0.9)
    for strength in [0.03, 0.1, 0.3]:
        things = unit(data.directions(60) @ basis[used:].T @ basis[used:])
        data.seek(f"strength {strength}", things, data.plant(things, 12, 1, strength))


def concepts(data: DataSet) -> None:
    """Each frame adds a few of 50,000 concepts to its scene. Most are rare, and most are weak."""
    video(data)
    things = data.directions(50_000)

    def show(rng: Rng, chunk: Array) -> Array:
        for frames in [1, 5, 25]:
            shape = (CHUNK_EPISODES, EPISODE_FRAMES // frames)
            which = (len(things) ** rng.random(shape)).astype(int)
            weights = rng.exponential(0.1, (*shape, 1)).astype(np.float32)
            chunk += (weights * things[which]).repeat(frames, axis=1)
        return chunk

    def common() -> Array:
        thing: Array = things[data.rng.integers(1, 100)]
        return thing

    data.each_chunk(show)
    data.kinds["a common concept"] = lambda _: Query(common())
    data.kinds["a rare concept"] = lambda n: Query(things[1000 + 37 * n])
    data.kinds["two common concepts"] = lambda _: Query(common() + common())
    data.kinds["a row with a concept"] = lambda n: Query(data.new_row() + things[100 + n])


def borderline(data: DataSet) -> None:
    """Events just strong enough to make frames of other scenes nearer than those of the same."""
    video(data)
    for frames in [1, 8, 60]:
        for strength in [0.55, 0.7]:
            things = data.directions(40)
            starts = data.plant(things, 20, frames, strength)
            data.seek(f"{frames} frames, strength {strength}", things, starts)


def fades(data: DataSet) -> None:
    """Events that come and go smoothly, and point the way in which ordinary frames also vary."""
    video(data)
    for frames in [9, 61]:
        for strength in [0.35, 0.7]:
            things = unit(np.stack([data.new_row() - data.new_row() for _ in range(40)]))
            starts = data.plant(things, 12, frames, 0)
            for frame, weight in enumerate(np.hanning(frames)):
                data.vectors[starts + frame] += strength * weight * things[:, None]
            data.seek(f"{frames} frames, strength {strength}", things, starts + frames // 2)


def cuts(data: DataSet) -> None:
    """Single frames of one sight are cut into other episodes, whole or as a double exposure."""
    video(data)

    def cut_in(share: float, sights: Array) -> None:
        rows = data.rng.integers(0, data.rows, (len(sights), 12))
        data.vectors[rows] += share * (sights[:, None] - data.vectors[rows])
        data.seek(f"a sight that covers {share:.0%}", sights, rows)

    for share, sights in zip([0.3, 0.4, 0.6, 0.95], np.split(data.new[::83][:240], 4), strict=True):
        cut_in(share, sights)


def dissolves(data: DataSet) -> None:
    """As `cuts`, but the sight stays for a few frames, or fades in and out."""
    video(data)
    courses = {"3 frames": np.ones(3), "a fade": np.hanning(21)}
    sights = iter(np.split(data.new[::83][:240], 4))
    for name, course in courses.items():
        for share in [0.3, 0.45]:
            some = next(sights)
            starts = data.plant(some, 12, len(course), 0)
            for frame, weight in enumerate(share * course):
                rows = starts + frame
                data.vectors[rows] += weight * (some[:, None] - data.vectors[rows])
            data.seek(f"{name}, covering {share:.0%}", some, starts + len(course) // 2)


def conveyor(data: DataSet) -> None:
    """Every frame shows another thing, and each thing is seen in about twelve episodes."""
    video(data)
    things = data.directions(data.rows // 12)
    strengths = np.array([0.4, 0.5, 0.6, 0.8], np.float32)

    def show(rng: Rng, chunk: Array) -> Array:
        which = rng.integers(0, len(things) // len(strengths), chunk.shape[:2]) * len(strengths)
        level = np.arange(CHUNK_EPISODES)[:, None] % len(strengths)
        return np.asarray(chunk + strengths[level, None] * things[which + level])

    def like(level: int) -> Callable[[int], Query]:
        def query(_: int) -> Query:
            episode = data.rng.integers(data.episodes // len(strengths)) * len(strengths) + level
            return data.in_other_episodes(int(episode) * EPISODE_FRAMES + EPISODE_FRAMES // 2)

        return query

    data.each_chunk(show)
    for level, strength in enumerate(strengths):
        data.kinds[f"strength {strength:.1f}: like, other episodes"] = like(level)
    data.kinds["any strength: prompt"] = lambda n: Query(things[n])


def pans(data: DataSet) -> None:
    """Each episode pans from one of many sights to another, so its frames lie along a line."""
    video(data)
    sights = 0.8 * data.directions(data.episodes // 6)

    def pan(rng: Rng, chunk: Array) -> Array:
        start, end = rng.choice(sights, (2, CHUNK_EPISODES, 1))
        speed = rng.choice([1, 4, 16], (CHUNK_EPISODES, 1, 1))
        along = np.linspace(0, 1, EPISODE_FRAMES, dtype=np.float32)[:, None] ** speed
        return np.asarray(chunk + start + along * (end - start))

    def last_frame() -> int:
        return int(data.rng.integers(data.episodes) + 1) * EPISODE_FRAMES - 1

    data.each_chunk(pan)
    data.kinds["a sight: prompt"] = lambda n: Query(sights[n % len(sights)])
    data.kinds["a sight: prompt, one an episode"] = lambda n: Query(
        sights[n % len(sights)], distinct_by="episode"
    )
    data.kinds["a last frame: like, one an episode"] = lambda _: Query(
        data.vectors[row := last_frame()], row, distinct_by="episode"
    )


def close_calls(data: DataSet) -> None:
    """Ten frames are nudged straight at a new row, until they are just nearer than any other."""
    video(data)

    def nudge(name: str, targets: Array, ranks: range) -> None:
        for target in targets:
            distances = np.linalg.norm(data.vectors[::50] - target, axis=1)
            nearest = np.argsort(distances)
            rows = nearest[data.rng.choice(ranks, 10, replace=False)] * 50 + 1
            steps = target - data.vectors[rows]
            lengths = np.linalg.norm(steps, axis=1, keepdims=True)
            data.vectors[rows] += steps * (1 - 0.9 * distances[nearest[0]] / lengths)
        data.kinds[f"{name}: a new row"] = lambda n: Query(targets[n % len(targets)])

    rows = data.new[::EPISODE_FRAMES]
    nudge("nudged from near", rows[:50], range(20, 200))
    nudge("nudged from farther", rows[50:], range(200, data.rows // 500))


def hubs(data: DataSet) -> None:
    """Prompts lie in a cone of their own, towards which a few rows lean."""
    video(data)
    language = data.directions(1)
    data.plant(language, 15, 1, 0.3)
    data.plant(language, data.rows // 2000, 1, 0.15)
    data.kinds["a prompt"] = lambda _: Query(language[0] + 0.6 * data.directions())
    data.kinds["a prompt about a scene"] = lambda _: Query(language[0] + 0.3 * data.new_row())


def still(data: DataSet) -> None:
    """Cameras that stand still, so frames are copies or nearly so, apart from a rare blink."""
    scenes = data.directions(200) * 0.5 + data.directions()

    def frames(rng: Rng, chunk: Array) -> Array:
        noise = rng.choice(np.array([0, 1e-4, 1e-2], np.float32), (CHUNK_EPISODES, 1, 1))
        chunk[:] = rng.choice(scenes, CHUNK_EPISODES)[:, None]
        chunk += noise * data.directions(CHUNK_EPISODES, EPISODE_FRAMES, rng=rng)
        return chunk

    data.each_chunk(frames)
    things = data.directions(60)
    data.seek("a blink", things, data.plant(things, 12, 1, 0.3))


def two_models(data: DataSet) -> None:
    """One episode in a hundred was embedded by another model, whose vectors lie elsewhere."""
    video(data)
    rotation = data.basis()
    others = np.flatnonzero((data.rng.random(data.episodes) < 0.01).repeat(EPISODE_FRAMES))
    data.vectors[others] = data.vectors[others] @ rotation
    data.labels["unusual"][others] = 1
    data.kinds["a row of the other model"] = lambda _: Query(data.new_row() @ rotation)
    data.kinds["the same, usual rows"] = lambda _: Query(
        data.new_row() @ rotation, where=[("unusual", "=", 0)]
    )


def activations(data: DataSet) -> None:
    """The output of a ReLU: mostly zeros, with heavy tails. Some queries ask for one feature."""
    video(data)
    scale = np.sqrt(data.dimensions, dtype=np.float32)
    data.each_chunk(lambda _, chunk: np.maximum(chunk * scale - 0.8, 0) ** 3 / scale + 1e-6)
    features = np.eye(data.dimensions)
    data.kinds["one feature"] = lambda n: Query(features[n % data.dimensions])
    data.kinds["three features"] = lambda _: Query(data.rng.choice(features, 3).sum(axis=0))


def sensors(data: DataSet) -> None:
    """Raw readings: offsets and units that differ by orders of magnitude, and rare spikes."""
    video(data)
    units = 10 ** data.rng.uniform(-2, 1, data.dimensions).astype(np.float32)
    offsets = 3 * data.rng.standard_normal(data.dimensions, np.float32)

    def read(rng: Rng, chunk: Array) -> Array:
        spikes = (rng.random(chunk.shape, np.float32) < 1e-4) * rng.standard_normal(chunk.shape)
        result: Array = (chunk + spikes + offsets) * units
        return result

    data.each_chunk(read)


def switch(data: DataSet) -> None:
    """Frames with one reading in raw units, which is off or a thousand times a frame's length."""
    video(data)

    def read(rng: Rng, chunk: Array) -> Array:
        chunk[..., 0] = 1000 * rng.integers(2, size=chunk.shape[:2])
        return chunk

    data.each_chunk(read)


def gauge(data: DataSet) -> None:
    """Still episodes in 60 scenes, with one reading in raw units that is mere noise."""
    scenes = 0.5 + data.rng.standard_normal((60, data.dimensions), np.float32)

    def read(rng: Rng, chunk: Array) -> Array:
        starts = scenes[rng.integers(len(scenes), size=(CHUNK_EPISODES, 1))]
        starts += 0.6 * rng.standard_normal(starts.shape, np.float32)
        chunk = starts + 0.3 * rng.standard_normal(chunk.shape, np.float32)
        chunk[..., 0] = 1000 * rng.random(chunk.shape[:2])
        return chunk

    data.each_chunk(read)


def long_noise(data: DataSet) -> None:
    """One episode in eight is noise, of twice the length of the other frames."""
    video(data)

    def replace(rng: Rng, chunk: Array) -> Array:
        chunk[::8] = 2 * data.directions(*chunk[::8].shape[:2], rng=rng)
        return chunk

    data.each_chunk(replace)


def noise(data: DataSet) -> None:
    """No structure at all."""
    data.each_chunk(lambda rng, chunk: data.directions(*chunk.shape[:2], rng=rng))


def heavy_tails(data: DataSet) -> None:
    """Episodes whose noise follows Student's t with three degrees of freedom."""
    video(data)
    scale = 0.15 / np.sqrt(data.dimensions)
    data.each_chunk(lambda rng, chunk: chunk + scale * rng.standard_t(3, chunk.shape))


def documents(data: DataSet) -> None:
    """Texts in no order, on topics of Zipf sizes, with tight groups of near-duplicates."""
    topics, shared = data.directions(100_000), data.directions()

    def texts(rng: Rng, chunk: Array) -> Array:
        shape = chunk.shape[:2]
        result: Array = 0.4 * data.directions(*shape, rng=rng) + 0.5 * shared
        for weight in [0.7, 0.4]:
            result += weight * topics[(len(topics) ** rng.random(shape)).astype(int)]
        return result

    data.each_chunk(texts)
    data.kinds["a rare topic"] = lambda n: Query(topics[-1 - n])
    things = data.directions(60)
    data.seek("a rare phrase", things, data.plant(things, 12, 1, 0.7))


def snapshots(data: DataSet) -> None:
    """One frame of each episode, in no order, so that no row has a near-duplicate."""
    spread = unit((np.arange(data.dimensions, dtype=np.float32) + 4) ** -0.5)
    axes = spread[:, None] * data.basis()
    scenes = 0.36 * data.rng.standard_normal((data.rows // 100, len(axes)), np.float32) @ axes
    shared, language = 0.84 * data.directions(2)

    def frames(rng: Rng, chunk: Array) -> Array:
        own = 0.4 * rng.standard_normal(chunk.shape, np.float32) @ axes
        return np.asarray(shared + scenes[rng.integers(len(scenes), size=chunk.shape[:2])] + own)

    data.each_chunk(frames)
    data.kinds["a prompt about a scene"] = lambda n: Query(
        language + shared / 4 + scenes[n % len(scenes)] + 0.5 * data.directions()
    )


def real_motion(data: DataSet) -> None:
    """Blends of real robot clips. It needs `robot-frames/` in the folder `LAKEPIN_TEST_DATA`."""
    file = pq.read_table(Path(os.environ["LAKEPIN_TEST_DATA"], "robot-frames/robot-frames.parquet"))
    frames = unit(np.stack(file["embedding"].to_numpy()).astype(np.float32))
    kept = data.rng.permutation(frames.shape[1])[np.arange(data.dimensions) % frames.shape[1]]
    frames, clips = frames[:, kept], file["clip"].to_numpy()
    _, starts, lengths = np.unique(clips, return_index=True, return_counts=True)

    def blend(rng: Rng, chunk: Array) -> Array:
        for weights in rng.dirichlet([0.7] * 4, CHUNK_EPISODES).T:
            clip = rng.integers(0, len(starts), (CHUNK_EPISODES, 1))
            step = rng.integers(0, 1000, clip.shape) + np.arange(EPISODE_FRAMES)
            there_and_back = abs(step % (2 * lengths[clip]) - lengths[clip] + 0.5).astype(int)
            chunk += weights[:, None, None] * frames[starts[clip] + there_and_back]
        return chunk

    data.each_chunk(blend)


SHAPES = {
    shape.__name__: shape
    for shape in [
        events,
        clutter,
        glitches,
        faint,
        concepts,
        borderline,
        fades,
        cuts,
        dissolves,
        conveyor,
        pans,
        close_calls,
        hubs,
        still,
        two_models,
        activations,
        sensors,
        switch,
        gauge,
        long_noise,
        noise,
        heavy_tails,
        documents,
        snapshots,
        real_motion,
    ]
}


def vary_lengths(data: DataSet) -> None:
    """Lengths differ by half between episodes, and by a tenth within. A few are far off."""

    def stretch(rng: Rng, chunk: Array) -> Array:
        shape = (CHUNK_EPISODES, EPISODE_FRAMES, 1)
        lengths = rng.lognormal(0, 0.4, (CHUNK_EPISODES, 1, 1)) * rng.lognormal(0, 0.1, shape)
        result: Array = chunk * lengths * rng.choice([1, 3, 0.2], shape, p=[0.9998, 1e-4, 1e-4])
        return result

    data.each_chunk(stretch)
