"""A naive model of tables whose heads move at random, and of lagging nodes behind a balancer."""

import json
import math
from dataclasses import dataclass

import pyarrow as pa

import lakepin

SEARCHED, SIDE = "db.frames", "db.labels"
FRESH_MS = 55_000


class History:
    """One table. A snapshot's id is its sequence number."""

    def __init__(self):
        self.parents, self.heads = {1: None}, [(0.0, 1)]
        self.indexed_until = math.inf

    def move(self, random, now):
        """An append, a staged commit, or a move back or forward to any snapshot."""
        kind, new = random.choice(["append", "append", "stage", "set"]), len(self.parents) + 1
        if kind == "set":
            new = random.choice(list(self.parents)[-5:])
        else:
            self.parents[new] = self.heads[-1][1]
        if kind != "stage":
            self.heads.append((now, new))

    def head_at(self, time):
        return next(head for since, head in reversed(self.heads) if since <= time)

    def descends(self, snapshot, ancestor):
        while snapshot not in (ancestor, None):
            snapshot = self.parents[snapshot]
        return snapshot is not None


@dataclass
class View:
    """How one node knows one table."""

    lag_s: float = 0
    stuck_at: float | None = None
    catalog_s: float = 0
    """How long it takes to look up a bound that its snapshot does not meet."""
    answer_s: float = 0
    tells_ages: bool = True
    traces: bool = True
    """Whether it can prove another bound than its own snapshot."""
    old_catalog_at: float | None = None
    """Its catalog stopped then, and it takes that head for the present one."""


class Cluster:
    """Stands in for `Node`'s requests, and for the clock."""

    def __init__(self, random):
        self.random, self.now, self.waits = random, 100.0, False
        self.tables = {SEARCHED: History(), SIDE: History()}
        self.heal()

    def heal(self):
        self.nodes, self.moves_per_request = [View(), View(0.05), View(2)], 0

    def sleep(self, seconds):
        self.now += seconds

    def move(self):
        self.sleep(0.01)
        self.random.choice(list(self.tables.values())).move(self.random, self.now)

    def call(self, path, body, wait_s):
        if body is None:
            return b'{"snapshot": null}'
        return self._encoded(self._answer(path, json.loads(body)))

    def stream(self, path, body):
        request = json.loads(body)
        metadata = {"index": "0", "resume": "null"}
        # Only a refusal of the searched table fails the whole batch.
        answer = self._answer(path, request | request["queries"][0], lists_errors=True)
        yield answer.replace_schema_metadata(answer.schema.metadata | metadata)

    def mine(self, path, request, copy):
        copy(self._encoded(self._answer(path, request)))
        return []

    def _answer(self, path, request, lists_errors=False):
        self.sleep(0.01)
        if self.random.random() < self.moves_per_request:
            self.move()
        view = self.random.choice(self.nodes)
        self._await_freshness(view, request)
        snapshot, age_ms = self._take(view, path.split("/")[3], request.get("snapshot"), request)
        about = {"snapshot": snapshot, "skipped": [], "index_id": "one"}
        if "max_staleness_ms" in request and view.tells_ages:
            about["head_age_ms"] = age_ms
        if age_ms >= FRESH_MS:
            about["staleness_ms"] = age_ms
        if "filter" in request:
            choice = request.get("side_snapshots", {}).get(SIDE)
            try:
                about["side_snapshots"] = {SIDE: self._take(view, SIDE, choice, request)[0]}
            except lakepin.SnapshotAbandoned as error:
                if not lists_errors:
                    raise
                about = {"error": {"code": "snapshot_abandoned", "message": str(error)}}
        self.sleep(view.answer_s)
        metadata = {name: json.dumps(value) for name, value in about.items()}
        return pa.table({"id": [1]}, metadata=metadata)

    def _wait(self, seconds, request):
        left_s = self.arrived_at + request.get("deadline_ms", 5000) / 1000 - self.now
        self.sleep(min(seconds, left_s))
        if seconds > left_s:
            raise lakepin.IndexBehind("the deadline has passed")

    def _await_freshness(self, view, request):
        """A node that merely lags comes to the head of the request's arrival."""
        self.arrived_at = self.now
        wait_s = view.lag_s - request.get("max_staleness_ms", FRESH_MS) / 1000
        if self.waits and wait_s > 0 and not view.stuck_at:
            self._wait(wait_s + 0.001, request)

    def _take(self, view, table, choice, request):
        """A node that is not stuck knows of a rollback before it serves the result."""
        history = self.tables[table]
        proved_at = min(view.stuck_at or self.now - view.lag_s, history.indexed_until)
        served = history.head_at(view.old_catalog_at or proved_at)
        age_ms = 1000 * max(0, self.arrived_at - proved_at)
        bound, read_at = int(choice["at_least"]) if choice else 1, view.stuck_at or self.now
        read_at = view.old_catalog_at or read_at
        if choice and bound != served and not view.traces:
            raise lakepin.CatalogUnavailable("it cannot trace it")
        stands = history.descends(history.head_at(read_at), bound)
        if not stands and any(at <= read_at and head == bound for at, head in history.heads):
            self._wait(view.catalog_s, request)
            raise lakepin.SnapshotAbandoned(f"{table} {bound}")
        is_fresh = age_ms <= request.get("max_staleness_ms", FRESH_MS)
        if not (stands and is_fresh and history.descends(served, bound)):
            self.sleep(0.5)
            raise (lakepin.CatalogUnavailable if view.stuck_at else lakepin.IndexBehind)("behind")
        named = {"id": str(served), "sequence_number": served, "schema_id": 0}
        return named | {"committed_at": "2025-01-01T00:00:00Z"}, age_ms

    def _encoded(self, answer):
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, answer.schema) as stream:
            stream.write(answer)
        return sink.getvalue().to_pybytes()
