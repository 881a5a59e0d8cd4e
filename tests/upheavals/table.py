"""A table that threads write to, and what it must hold by their own account."""

import math
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from itertools import count

import pyarrow as pa
from changes import catalogs, writer
from harness import frames
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.table.update import AssertRefSnapshotId

FILE_ROWS, MOST_FILES, MOST_ROWS = 100, 12, 2000


@dataclass
class Span:
    """A time within which something may have had `value`."""

    value: object
    start: float
    end: float = math.inf


class Timeline:
    """The values that one thing has had. Their spans overlap while a change is under way."""

    def __init__(self, spans=()):
        self.spans = [Span(it.value, it.start, it.end) for it in spans]

    @property
    def last(self):
        return self.spans[-1].value

    def begin(self, value, start=None):
        self.spans.append(Span(value, start or time.monotonic()))

    def settle(self):
        """From now on it has only its last value."""
        for span in self.spans[:-1]:
            span.end = min(span.end, time.monotonic())

    def between(self, start, end):
        return {span.value for span in self.spans if span.start <= end and start <= span.end}


@dataclass
class Ledger:
    """Every confirmed commit to a table or its copies. None of it is read back from them."""

    rows_in: dict = field(default_factory=dict)
    files_of: dict = field(default_factory=lambda: {None: frozenset()})
    parent_of: dict = field(default_factory=dict)
    first_frames: count = field(default_factory=lambda: count(0, FILE_ROWS))

    def rows_of(self, snapshot):
        return pa.concat_tables(self.rows_in[file] for file in self.files_of[snapshot])

    def lineage(self, snapshot):
        while snapshot:
            yield snapshot
            snapshot = self.parent_of[snapshot]


class Table:
    """It stays the same through renames. A copy is another one."""

    def __init__(self, lake, ledger, name, heads=()):
        self.lake, self.ledger = lake, ledger
        self.names, self.heads, self.metrics = Timeline(), Timeline(heads), Timeline()
        self.names.begin(name)
        # The commits since the last replace or restore.
        self.commits = []
        self._noting = threading.Lock()

    @property
    def name(self):
        return self.names.last

    def load(self):
        return self.lake.catalog.load_table(self.name)

    def copy(self, name):
        self.lake.catalog.register_table(name, self.load().metadata_location)
        return Table(self.lake, self.ledger, name, self.heads.spans)

    def write(self, rng):
        """Appends, deletes or compacts. It does nothing if it loses its race."""
        table = self.load()
        parent = table.metadata.current_snapshot_id
        with self._noting:
            files = sorted(self.ledger.files_of[parent])
        removed, added = self._change(files, rng)
        added = [self._file(table, rows) for rows in added]
        updates = writer.new_head(table, added, removed)
        unmoved = AssertRefSnapshotId(ref="main", snapshot_id=parent)
        with suppress(CommitFailedException), self._moving_head() as moved_to:
            table.catalog.commit_table(table, (unmoved,), updates)
            kept = set(files) - set(removed)
            moved_to(self._note(updates[0].snapshot.snapshot_id, parent, kept, added))

    def replace(self, began_with):
        added = [self._file(began_with, self._new_rows())]
        with self._moving_head() as moved_to:
            self.commits = []
            moved_to(self._note(catalogs.replace(began_with, added), None, set(), added))

    def restore(self, backup):
        head = backup.metadata.current_snapshot_id
        with self._moving_head() as moved_to:
            self.commits = []
            catalogs.point_at(backup, backup.metadata_location)
            moved_to(head)

    def lost_commits(self):
        head = self.load().metadata.current_snapshot_id
        return set(self.commits) - set(self.ledger.lineage(head))

    def _change(self, files, rng):
        """The files to remove, and the rows to add."""

        def rows_in(chosen):
            rows = pa.concat_tables(self.ledger.rows_in[file] for file in chosen)
            return rows.drop_columns(["_file", "_position"])

        if files and len(rows_in(files)) > MOST_ROWS:
            return rng.sample(files, 1), []
        if len(files) > MOST_FILES:
            return (chosen := rng.sample(files, 3)), [rows_in(chosen)[::-1]]
        if files and rng.random() < 0.3:
            return (chosen := rng.sample(files, 1)), [rows_in(chosen)[::2]]
        return [], [self._new_rows()]

    def _new_rows(self):
        return frames(next(self.ledger.first_frames), FILE_ROWS)

    def _file(self, table, rows):
        file = writer.data_file(table, rows)
        rows = rows.append_column("_file", pa.repeat(file.file_path, len(rows)))
        self.ledger.rows_in[file.file_path] = rows.append_column("_position", [range(len(rows))])
        return file

    def _note(self, snapshot, parent, kept, added):
        self.ledger.files_of[snapshot] = kept | {file.file_path for file in added}
        self.ledger.parent_of[snapshot] = parent
        self.commits.append(snapshot)
        return snapshot

    @contextmanager
    def _moving_head(self):
        with self._noting:
            start = time.monotonic()
            yield lambda head: self.heads.begin(head, start)
            self.heads.settle()
