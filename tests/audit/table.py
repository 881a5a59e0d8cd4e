"""Changes a table, and notes every state that it is seen in, with a copy of every file."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from changes import writer as engine

from .scan import DATA, POSITIONS, live_positions

NAME, TAG, BRANCH = "audit.frames", "kept", "marked"
EPISODE_ROWS, RETAINED_SECONDS = 50, 30
VECTORS = {"embedding": 64, "pose": 12, "action": 8}
INDEX = [
    *(f"--vector={column}" for column in VECTORS),
    *("--metric=cosine", "--metric=l2", "--metric=dot", "--text=notes"),
    "--filter=frame_id,episode_id,captured_at,model,reviewed,force,tags",
]
WORDS = ["the", "cup", "slipped", "Café", "pick-up", "v7", *(f"w{n}" for n in range(400))]
SHARES = 1 / np.arange(1, len(WORDS) + 1) / sum(1 / np.arange(1, len(WORDS) + 1))
MODELS, LABELS = ["v5", "v6", "v7", "v7", "x1", None], [[], ["a"], ["a", "b"], ["c", None], None]


def centre(episode, dimensions):
    """Episodes of one scene look alike."""
    scene, own = (np.random.default_rng(seed) for seed in ([1, episode % 97], [2, episode]))
    return scene.normal(size=dimensions) + 0.6 * own.normal(size=dimensions)


def draw(numbers, frames):
    """New values for these frames."""
    count, episodes = len(frames), frames // EPISODE_ROWS
    distinct, which = np.unique(episodes, return_inverse=True)
    words, lengths = numbers.choice(WORDS, (count, 9), p=SHARES), numbers.integers(0, 10, count)

    def holes():
        return numbers.random(count) < 0.02

    def vectors(dimensions):
        centres = np.array([centre(episode, dimensions) for episode in distinct])
        values = (centres[which] + numbers.normal(0, 0.25, (count, dimensions))).astype("f4")
        offsets = pa.array(np.arange(count + 1) * dimensions, pa.int32())
        return pa.ListArray.from_arrays(offsets, values.ravel(), mask=pa.array(holes()))

    notes = [" ".join(row[:length]) for row, length in zip(words.tolist(), lengths, strict=True)]
    columns = {
        "frame_id": frames,
        "episode_id": episodes,
        "captured_at": pa.array(frames * 33_333, pa.timestamp("us")),
        "notes": pa.array(notes, mask=holes()),
        "model": pa.array(MODELS).take((episodes + (numbers.random(count) < 0.1)) % len(MODELS)),
        "reviewed": pa.array(numbers.random(count) < 0.4, mask=holes()),
        "force": pa.array(numbers.normal(size=count).round(3), mask=holes()),
        "tags": pa.array(LABELS).take(numbers.integers(0, len(LABELS), count)),
        "stamp": numbers.integers(0, 2**62, count),
    }
    return pa.table(columns | {name: vectors(size) for name, size in VECTORS.items()})


class Writer:
    """The table's only writer. Its changes may fail, so it trusts only what it reads back.

    `keep` runs the command that keeps the tag, and tells whether it has succeeded.
    """

    def __init__(self, catalog, folder, rows, seed, commits, keep):
        self.commits, self.keep = commits, keep
        self.operator, self.keeping = ThreadPoolExecutor(1), None
        self.archive, self.log = folder / "archive", (folder / "states.jsonl").open("w", 1)
        self.archive.mkdir(parents=True)
        self.random, self.numbers = random.Random(seed), np.random.default_rng(seed)
        self.frames, self.file_rows, self.files, self.retained = 0, rows // 25, {}, set()
        catalog.create_namespace_if_not_exists(NAME.split(".")[0])
        self.table = catalog.create_table(NAME, draw(self.numbers, np.arange(100)).schema)
        engine.commit(self.table, [f for _ in range(25) for f in self.new_file(self.file_rows)])
        self.move_names()
        self.observe("create", time.time())

    def is_kept(self):
        return bool(self.keeping and self.keeping.done() and self.keeping.result())

    def go_on_keeping(self):
        """A moved tag must be kept anew. The table goes on changing meanwhile."""
        if not self.keeping or (self.keeping.done() and not self.keeping.result()):
            self.keeping = self.operator.submit(self.keep)

    def await_keeping(self, seconds):
        until = time.time() + seconds
        while not (self.is_kept() and self.observe("keep", time.time())):
            assert time.time() < until, "the tag cannot be kept"
            self.go_on_keeping()
            time.sleep(0.5)

    def change(self):
        shares = {self.append: 8, self.delete: 3, self.relabel: 4, self.upsert: 2, self.drop: 0.5}
        shares |= {self.compact: 3, self.expire: 2, self.tag: 1, self.roll_back: 0.5}
        [change], began = self.random.choices(list(shares), shares.values()), time.time()
        name = change.__name__
        try:
            change()
        except Exception as error:
            name += f" failed: {error!r}"
        while not self.observe(name, began):
            time.sleep(0.5)
        self.go_on_keeping()

    def observe(self, change, began):
        """Notes a state that began between `began` and now. False if it cannot be read yet."""
        is_kept = self.is_kept()
        try:
            snapshot = self.table.refresh().current_snapshot()
            head = str(snapshot.snapshot_id)
            self.files[head] = self.files.get(head) or self.copy(snapshot)
        except Exception as error:
            print(f"cannot read the table: {error!r}")
            return False
        self.head, self.retained = head, {str(s.snapshot_id) for s in self.table.snapshots()}
        state = {"change": change, "began": began, "seen": time.time(), "head": head}
        state |= {"parent": str(snapshot.parent_snapshot_id), "files": self.files[head]}
        state |= {"sequence_number": snapshot.sequence_number, "ms": snapshot.timestamp_ms}
        state |= {"retained": list(self.retained), "is_kept": is_kept, "commits": self.commits}
        state["refs"] = {name: str(ref.snapshot_id) for name, ref in self.table.refs().items()}
        print(json.dumps(state), file=self.log)
        return True

    def copy(self, snapshot):
        io, files = self.table.io, {}
        for entry in (e for m in snapshot.manifests(io) for e in m.fetch_manifest_entry(io)):
            location = entry.data_file.file_path
            files[location] = int(entry.data_file.content), entry.sequence_number
            if not (copy := self.archive / Path(location).name).exists():
                with io.new_input(location).open() as stream:
                    copy.write_bytes(stream.read())
        return files

    def new_file(self, count):
        self.frames += count
        frames = np.arange(self.frames - count, self.frames)
        return engine.files_of(self.table, draw(self.numbers, frames))

    def pick(self, count):
        """Some data files, each with its live positions and their rows."""
        files = self.files[self.head]
        data = [location for location, (content, _) in files.items() if content == DATA]
        for location in self.random.sample(data, count):
            positions = live_positions(self.archive, files, location)
            rows = pq.read_table(self.archive / Path(location).name).take(positions)
            yield location, positions, rows

    def append(self):
        engine.commit(self.table, self.new_file(self.random.randint(1, self.file_rows // 4)))

    def delete(self, relabel=False):
        [(location, positions, rows)] = self.pick(1)
        chosen = self.numbers.permutation(len(rows))[: 1 + len(rows) // 10]
        added = [engine.position_deletes(self.table, location, positions[chosen].tolist())]
        if relabel:
            rows, name = rows.take(chosen), self.random.choice(rows.column_names[3:])
            column = draw(self.numbers, rows["frame_id"].to_numpy())[name]
            rows = rows.set_column(rows.column_names.index(name), name, column)
            added += engine.files_of(self.table, rows)
        engine.commit(self.table, added)

    def relabel(self):
        self.delete(relabel=True)

    def upsert(self):
        frames = np.unique(self.numbers.integers(0, self.frames, 200))
        added = engine.files_of(self.table, draw(self.numbers, frames))
        engine.commit(self.table, [*added, engine.equality_deletes(self.table, frame_id=frames)])

    def compact(self, count=4, keep=1.0):
        locations, _, tables = zip(*self.pick(count), strict=True)
        rows = pa.concat_tables(tables)
        rows = rows.take(self.numbers.permutation(len(rows))[: int(keep * len(rows))])
        parts = [rows.slice(at, self.file_rows) for at in range(0, len(rows), self.file_rows)]
        spent = [
            location
            for location, (content, _) in self.files[self.head].items()
            if content == POSITIONS
            and pq.read_table(self.archive / Path(location).name)[0][0].as_py() in locations
        ]
        added = [file for part in parts for file in engine.files_of(self.table, part)]
        engine.commit(self.table, added, [*locations, *spent])

    def drop(self):
        self.compact(count=1, keep=0)

    def tag(self):
        self.keeping.result()
        self.keeping = None
        self.move_names()

    def move_names(self):
        head = self.table.refresh().metadata.current_snapshot_id
        self.table.manage_snapshots().create_branch(head, BRANCH).create_tag(head, TAG).commit()

    def roll_back(self):
        if parent := self.table.current_snapshot().parent_snapshot_id:
            self.table.manage_snapshots().set_current_snapshot(parent).commit()

    def expire(self):
        """Expires the old snapshots that have no tag, and deletes the files that only they used."""
        metadata, oldest_ms = self.table.refresh().metadata, (time.time() - RETAINED_SECONDS) * 1000
        old = {s.snapshot_id for s in metadata.snapshots if s.timestamp_ms < oldest_ms}
        if old := old - {ref.snapshot_id for ref in metadata.refs.values()}:
            self.table.maintenance.expire_snapshots().by_ids(list(old)).commit()
            kept = [self.files[str(snapshot.snapshot_id)] for snapshot in self.table.snapshots()]
            for location in set().union(*(self.files[str(id)] for id in old)).difference(*kept):
                self.table.io.delete(location)
