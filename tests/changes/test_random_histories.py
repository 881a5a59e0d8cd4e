"""Seeded mixes of every change, most of them made without waiting for the indexer."""

import copy
import os
import random
import time
from functools import cache
from statistics import mean

import pytest
from changes import writer
from changes.checks import check, check_exact, frame_queries, outcome
from changes.scan import live_rows
from harness import FRAME_INDEX, Oracle, eventually, frames
from pyiceberg.types import StringType

HISTORIES = int(os.environ.get("LAKEPIN_TEST_HISTORIES", 3))
STEPS = 30


class History:
    def __init__(self, table, seed):
        self.table, self.rng, self.next_id = table, random.Random(seed), 200
        # Each snapshot's parent, which the table forgets on expiry.
        self.parents = {}
        # The table after each step.
        self.states = [copy.copy(table)]

    def step(self):
        changes = [self.append, self.upsert, self.delete_positions, self.drop_file] * 2
        changes += [self.rewrite_file, self.compact, self.roll_back, self.expire, self.reset_column]
        self.rng.choice(changes)()
        for snapshot in self.table.refresh().snapshots():
            self.parents.setdefault(snapshot.snapshot_id, snapshot.parent_snapshot_id)
        self.states.append(copy.copy(self.table))

    def append(self):
        count = self.rng.choice([1, 20, 150])
        writer.append(self.table, frames(self.next_id, count))
        self.next_id += count

    def upsert(self):
        first = self.rng.randrange(self.next_id - 30)
        rows = writer.data_file(self.table, frames(first, 30, seed=self.rng.randrange(3)))
        deletes = writer.equality_deletes(self.table, frame_id=range(first, first + 30))
        writer.commit(self.table, [rows, deletes])

    def delete_positions(self):
        if file := self._some_file():
            positions = [n for n in file[1]["_position"].to_pylist() if self.rng.random() < 0.6]
            writer.commit(
                self.table, [writer.position_deletes(self.table, file[0], positions or [0])]
            )

    def drop_file(self):
        if file := self._some_file():
            writer.commit(self.table, remove={file[0]})

    def rewrite_file(self):
        if file := self._some_file():
            writer.commit(self.table, [writer.data_file(self.table, file[1][::-2])], {file[0]})

    def compact(self):
        writer.compact(self.table)

    def roll_back(self):
        snapshot = self.rng.choice(self.table.snapshots()).snapshot_id
        self.table.manage_snapshots().set_current_snapshot(snapshot).commit()

    def expire(self):
        snapshots = [snapshot.snapshot_id for snapshot in self.table.snapshots()]
        writer.expire(self.table, *self.rng.sample(snapshots, (len(snapshots) + 1) // 2))

    def reset_column(self):
        default = self.rng.choice([None, "v7"])
        with self.table.transaction() as changes:
            changes.update_schema().delete_column("model").commit()
            changes.update_schema().add_column(
                "model", StringType(), default_value=default
            ).commit()

    def ancestors(self):
        snapshot = self.table.metadata.current_snapshot_id
        while snapshot:
            yield snapshot
            snapshot = self.parents.get(snapshot)

    def _some_file(self):
        """A data file and its live rows."""
        rows = live_rows(self.table)
        if len(rows):
            file = self.rng.choice(rows["_file"].to_pylist())
            return file, rows.filter([other == file for other in rows["_file"].to_pylist()])
        return None


def check_head(service, history, requests):
    """Like `check`. But a rollback can return to a head that the nodes have yet to leave, and they
    may then serve the heads in between before they return too. Those answers must be right too."""
    heads = [(it.metadata.current_snapshot_id, it.schema().schema_id) for it in history.states]
    head, states = heads[-1], dict(zip(heads, history.states, strict=True))
    oracle = cache(lambda named: Oracle(live_rows(states[named])))

    def recall_of_head(request):
        while time.monotonic() < deadline:
            answer = service.search(history.table, **request)
            named = int(answer["snapshot"]["id"]), answer["snapshot"]["schema_id"]
            assert named in heads[heads.index(head) :]
            recall = oracle(named).check(request, answer)
            if named == head:
                return recall
        raise TimeoutError("the nodes do not return to the head")

    service.catch_up(history.table)
    deadline = time.monotonic() + 60
    assert mean(map(recall_of_head, requests)) >= 0.95


@pytest.mark.parametrize("seed", range(HISTORIES))
def test_every_snapshot_of_a_random_history_equals_a_scan(own_service, seed):
    service = own_service(LAKEPIN_HOLD_SECONDS="3")
    table = service.lake.create_table("robots.frames", frames(0, 200))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=300")
    history, requests = History(table, seed), frame_queries()[:7]
    for _ in range(STEPS):
        history.step()
        if history.rng.random() < 0.3:
            check_head(service, history, requests)
    writer.append(table, frames(history.next_id, 1))
    history.parents[table.metadata.current_snapshot_id] = (
        table.current_snapshot().parent_snapshot_id
    )
    check(service, table, requests)
    for snapshot in table.snapshots():
        choice = {"exact": str(snapshot.snapshot_id)}
        eventually(lambda c=choice: outcome(service, table, snapshot=c, facets=["model"]) == "ok")
        check_exact(service, table, snapshot.snapshot_id, requests)
    ancestors = set(history.ancestors())
    for snapshot in history.parents:
        answer = outcome(
            service,
            table,
            snapshot={"at_least": str(snapshot)},
            deadline_ms=60_000 if snapshot in ancestors else 300,
        )
        assert (answer == "ok") == (snapshot in ancestors), answer
