"""Changes the table through PyIceberg, and keeps each snapshot's files for the full scan."""

import os
import random
import time
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path

import numpy as np
import orjson
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from pyiceberg.io.pyarrow import _dataframe_to_data_files
from pyiceberg.types import LongType, StringType

from .catalog import TABLE
from .record import Log

DIMENSIONS, EPISODE_ROWS = 32, 20
WORDS = "the cup gripper slipped lid red towel drawer blue dropped café handle jammed spill".split()
WORD_SHARES = 1 / np.arange(1, len(WORDS) + 1) / sum(1 / np.arange(1, len(WORDS) + 1))
MODELS = ["v5", "v6", "v7", "v7", None]
TAGS, KEPT = ["release", "nightly"], "paper"
SCHEMA = pa.schema(
    {
        "frame_id": pa.int64(),
        "episode_id": pa.int32(),
        "embedding": pa.list_(pa.float32()),
        "notes": pa.string(),
        "model": pa.string(),
        "reviewed": pa.bool_(),
        "force": pa.float64(),
        "stamp": pa.int64(),
        "contacts": pa.list_(pa.int32()),
        "seen": pa.list_(pa.struct({"label": pa.string(), "score": pa.float64()})),
    }
)
FILTER_COLUMNS = ["frame_id", "episode_id", "model", "reviewed", "force", "contacts", "seen"]
INDEX = ["--vector=embedding", "--text=notes", f"--filter={','.join(FILTER_COLUMNS)}"]
LIVE_ROWS, FILE_ROWS, RETAINED_SECONDS = 5000, 200, 15


def centre(episode):
    return np.random.default_rng(episode).normal(size=DIMENSIONS)


def contacts(count, seed):
    """Lists of up to four digits. Some lists and some elements are null."""
    numbers = np.random.default_rng(seed)
    digits = numbers.choice([*range(10), None], (count, 4)).tolist()
    lengths = numbers.integers(-1, 5, count)
    return [None if n < 0 else row[:n] for row, n in zip(digits, lengths, strict=True)]


def seen(count, seed):
    """Lists of up to two detections. Some lists and some fields are null."""
    numbers = np.random.default_rng([seed, 1])
    labels = numbers.choice(["cup", "lid", None], (count, 2), p=[0.5, 0.4, 0.1]).tolist()
    scores = numbers.choice([*(np.arange(10) / 10).tolist(), None], (count, 2)).tolist()
    lists = (
        [{"label": label, "score": score} for label, score in zip(*row, strict=True)]
        for row in zip(labels, scores, strict=True)
    )
    lengths = numbers.integers(-1, 3, count)
    return [None if n < 0 else row[:n] for row, n in zip(lists, lengths, strict=True)]


class Writer:
    """The only writer of a rig's table. No fault reaches it."""

    def __init__(self, lake, seed, rows=LIVE_ROWS):
        self.rows, self.file_rows = rows, max(FILE_ROWS, rows // 100)
        self.retained_seconds, self.spared_seconds, self.heads = RETAINED_SECONDS, 0, []
        self.folder, self.archive = lake.folder, lake.folder / "archive"
        self.archive.mkdir()
        self.log = Log(self.folder, "files")
        self.random, self.numbers = random.Random(seed), np.random.default_rng(seed)
        merging = {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": 8}
        self.table = lake.catalog.create_table(TABLE, SCHEMA, properties=merging)
        self.next_frame, self.stamp, self.committed, self.uses = 0, 0, [], {}
        self.moved_at_ms = []
        self.append(files=rows // self.file_rows)
        for name in TAGS:
            self.tag(name)

    @property
    def head(self):
        return str(self.table.metadata.current_snapshot_id)

    def change(self):
        """Makes one change of a random kind, and returns the kind's name."""
        shares = {
            self.append: 8,
            self.delete: 4,
            self.update: 4,
            self.compact if self.retained_seconds else self.compact_and_expire: 3,
            self.expire: 3,
            self.evolve: 1,
            self.tag: 1,
            self.roll_back: 0.7,
        }
        [change] = self.random.choices(list(shares), shares.values())
        if sum(file.record_count for file in self.files) > 1.2 * self.rows:
            change = self.drop_oldest
        change()
        return change.__name__

    def append(self, files=None):
        rows = self.file_rows
        sizes = [rows] * files if files else [self.random.randint(1, 2 * rows)]
        self.commit([], [self.new_rows(size) for size in sizes])

    def delete(self):
        files = self.pick(2)
        tables = map(self.rows_of, files)
        self.commit(files, [rows.filter(self.numbers.random(len(rows)) > 0.2) for rows in tables])

    def update(self):
        """Changes one column of some rows. After `stamp`, the index can keep their codes."""
        files = self.pick(2)
        rows = pa.concat_tables(map(self.rows_of, files))
        name = self.random.choice(["model", "reviewed", "notes", "embedding", "stamp"])
        changed = pa.array(self.numbers.random(len(rows)) < 0.3)
        column = pc.if_else(changed, self.draw(rows["frame_id"].to_numpy())[name], rows[name])
        self.commit(files, [rows.set_column(rows.column_names.index(name), name, column)])

    def compact(self):
        files = self.pick(6)
        rows = pa.concat_tables(map(self.rows_of, files))
        rows = rows.take(self.numbers.permutation(len(rows)))
        step = 3 * self.file_rows // 2
        self.commit(files, [rows.slice(start, step) for start in range(0, len(rows), step)])

    def compact_and_expire(self):
        self.compact()
        self.expire()

    def drop_oldest(self):
        ages = {file: pc.mean(self.rows_of(file)["frame_id"]).as_py() for file in self.files}
        self.commit(sorted(ages, key=ages.get)[:3], [])

    def roll_back(self):
        target = self.table.current_snapshot()
        for _ in range(self.random.randint(1, 3)):
            target = self.table.snapshot_by_id(target.parent_snapshot_id) or target
        self.table.manage_snapshots().set_current_snapshot(target.snapshot_id).commit()
        self.publish()

    def evolve(self):
        """Promotes an indexed column, and then adds, renames or drops one that is not."""
        schema = self.table.schema()
        extra = schema.fields[len(SCHEMA) :]
        with self.table.update_schema() as update:
            if schema.find_field("episode_id").field_type != LongType():
                update.update_column("episode_id", LongType())
            elif not extra:
                update.add_column("remark", StringType())
            elif extra[0].name == "remark":
                update.rename_column("remark", "comment")
            else:
                update.delete_column("comment")

    def tag(self, name=None):
        """Moves a name to the head. It is a branch, since a moved tag must be kept anew."""
        refs = self.table.manage_snapshots()
        refs.create_branch(int(self.head), name or self.random.choice(TAGS)).commit()

    @contextmanager
    def detour(self):
        """While this lasts, the head has some of its rows in files of their own. So a tag on it
        spares no file that an expiry would otherwise take, and no random choice is used up."""
        head, rows = int(self.head), pa.concat_tables(map(self.rows_of, self.files))
        rows = rows.sort_by("frame_id").slice(max(len(rows) - LIVE_ROWS // 2, 0))
        starts = range(0, len(rows), FILE_ROWS)
        self.commit(self.files, [rows.slice(start, FILE_ROWS) for start in starts])
        yield
        self.table.manage_snapshots().set_current_snapshot(head).commit()
        self.publish()

    def expire(self, retained_seconds=None):
        """Expires the old snapshots that have no tag, and deletes the files that only they used."""
        metadata = self.table.refresh().metadata
        tagged = {ref.snapshot_id for ref in metadata.refs.values()}
        seconds = self.retained_seconds if retained_seconds is None else retained_seconds
        oldest_ms = (time.time() - seconds) * 1000
        old = {s.snapshot_id for s in metadata.snapshots if s.timestamp_ms < oldest_ms} - tagged
        spared_from = time.monotonic() - self.spared_seconds
        old -= {head for (head, _), (_, until) in pairwise(self.heads) if until > spared_from}
        if old:
            self.table.maintenance.expire_snapshots().by_ids(list(old)).commit()
            unused = set().union(*map(self.uses.pop, old)).difference(*self.uses.values())
            for location in unused:
                self.path_of(location).unlink()

    def commit(self, removed, added):
        with self.table.transaction() as transaction:
            update = transaction.update_snapshot()
            with update.overwrite() if removed else update.merge_append() as snapshot:
                for file in removed:
                    snapshot.delete_data_file(file)
                for rows in filter(len, added):
                    for file in _dataframe_to_data_files(self.table.metadata, rows, self.table.io):
                        os.link(self.path_of(file.file_path), self.archived(file))
                        snapshot.append_data_file(file)
        self.committed.append(self.head)
        self.publish()
        snapshot, files = self.table.current_snapshot(), [file.file_path for file in self.files]
        manifests = [manifest.manifest_path for manifest in snapshot.manifests(self.table.io)]
        self.uses[snapshot.snapshot_id] = {snapshot.manifest_list, *manifests, *files}
        self.log.write({"snapshot": self.head, "files": files})

    def publish(self):
        """Tells the clients what there is to ask for, and lists the head as a reader would."""
        self.heads.append((int(self.head), time.monotonic()))
        self.moved_at_ms.append(self.table.metadata.snapshot_log[-1].timestamp_ms)
        view = {
            "snapshots": self.committed[-100:],
            "moved_at_ms": self.moved_at_ms[-100:],
            "frames": [max(self.next_frame - self.rows // 2, 0), self.next_frame],
            "has_kept": KEPT in self.table.refs(),
        }
        (self.folder / "view.new").write_bytes(orjson.dumps(view))
        (self.folder / "view.new").replace(self.folder / "view.json")
        files = [task.file for task in self.table.scan().plan_files()]
        self.files = sorted(files, key=lambda file: self.archived(file).stat().st_mtime_ns)

    def pick(self, most):
        return self.random.sample(self.files, min(self.random.randint(1, most), len(self.files)))

    def new_rows(self, count):
        self.next_frame += count
        return self.draw(np.arange(self.next_frame - count, self.next_frame))

    def draw(self, frames):
        """New values for these frames, in the current schema."""
        count, episodes, numbers = len(frames), frames // EPISODE_ROWS, self.numbers
        self.stamp += 1
        vectors = [centre(e) + numbers.normal(0, 0.4, DIMENSIONS) for e in episodes]
        notes = [" ".join(numbers.choice(WORDS, n, p=WORD_SHARES)) for n in 1 + frames % 7]

        def holey(values):
            return [None if self.random.random() < 0.03 else value for value in values]

        columns = {
            "frame_id": frames,
            "episode_id": episodes,
            "embedding": holey(vectors),
            "notes": holey(notes),
            "model": self.random.choices(MODELS, k=count),
            "reviewed": holey((numbers.random(count) < 0.5).tolist()),
            "force": holey(numbers.normal(size=count).round(2)),
            "stamp": [self.stamp] * count,
            "contacts": contacts(count, self.stamp),
            "seen": seen(count, self.stamp),
        }
        remarks = [f"remark {self.stamp}"] * count
        schema = self.arrow_schema()
        return pa.table([columns.get(name, remarks) for name in schema.names], schema)

    def rows_of(self, file):
        stored, schema = by_field_id(pq.read_table(self.archived(file))), self.arrow_schema()
        ids = [field.field_id for field in self.table.schema().fields]
        columns = [stored.get(id, pa.nulls(file.record_count)) for id in ids]
        return pa.table(columns, schema.names).cast(schema)

    def arrow_schema(self):
        fields = self.table.schema().as_arrow()
        plain = {name: SCHEMA.field(name).type for name in ["embedding", "contacts", "seen"]}
        return pa.schema({field.name: plain.get(field.name, field.type) for field in fields})

    def archived(self, file):
        return self.archive / Path(file.file_path).name

    def path_of(self, location):
        return self.folder / "store" / location.removeprefix("s3://")


def by_field_id(rows):
    ids = [int(field.metadata[b"PARQUET:field_id"]) for field in rows.schema]
    return dict(zip(ids, rows.columns, strict=True))
