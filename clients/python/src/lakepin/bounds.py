"""Keeps one call and its subqueries from reading older snapshots than the client has seen.

Only an answer tells which tables its subqueries read. If one of those may be older, the call starts
again with a lower bound for it.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

from .errors import SnapshotAbandoned, SnapshotExpired
from .query import Query
from .result import Result
from .snapshots import Memory, Snapshot, id_of

T = TypeVar("T")


class WentBack(Exception):
    """An answer may be older than one before it, so its call must start again."""


def at_least(snapshot: Snapshot | None) -> dict[str, Any]:
    return {"snapshot": {"at_least": str(snapshot.snapshot_id)}} if snapshot else {}


def is_of(answered: Snapshot | None, seen: Snapshot) -> bool:
    """Whether both are one snapshot. Of two, the one with the higher number may be rolled back."""
    return id_of(answered) == id_of(seen)


@dataclass
class Start:
    """The `snapshot` of a batch or a `mine`, which must not go back from the `newest` answer."""

    choice: dict[str, Any] | None
    """None for a call that expects an outage, in which a node may be unable to prove a bound."""
    newest: Result | None = None

    def check(self, result: Result) -> None:
        if self.choice or self.newest is None or not (seen := self.newest.snapshot):
            return
        is_same_table = result.index_id == self.newest.index_id
        if not (is_same_table and is_of(result.snapshot, seen)):
            self.choice = at_least(seen)["snapshot"]
            raise WentBack


class Bounds:
    """The lower bounds for the tables that a call's subqueries read."""

    def __init__(
        self, searched: str, memory: Memory, probe: Callable[[str, str | None], Snapshot | None]
    ) -> None:
        """`probe` gives a snapshot of a table that does not go back, and is at least this one."""
        self._searched, self._memory, self._probe = searched, memory, probe
        self._seen = memory.newest()
        # By table, and by the caller's own bound.
        self._bounds: dict[tuple[str, str | None], Snapshot | None] = {}

    def around(self, call: Callable[[], T]) -> T:
        """Runs `call`, which must `apply` and `check` these bounds, until no answer goes back."""
        may_drop = True
        while True:
            try:
                return call()
            except WentBack:
                pass
            except (SnapshotAbandoned, SnapshotExpired):
                # The caller did not ask for these bounds, and a rollback may just have undone one.
                if not (may_drop and self._bounds):
                    raise
                self._bounds, may_drop = {}, False

    def apply(self, query: Query) -> Query:
        raised = {
            table: {"at_least": bound}
            for (table, own), bound in self._bounds.items()
            if bound and _takes_newest(query, table) and _own_bound(query, table) == own
        }
        if not raised:
            return query
        bounded: Query = {"side_snapshots": {**(query.get("side_snapshots") or {}), **raised}}
        return query | bounded

    def check(self, query: Query, result: Result) -> None:
        """Raises `WentBack`, or remembers what the subqueries of the caller's `query` have read."""
        for table, read in result._other_sides(self._searched).items():
            if not _takes_newest(query, table):
                continue
            seen, key = self._seen.get(table), (table, _own_bound(query, table))
            if seen and key not in self._bounds and not is_of(read, seen):
                self._bounds[key] = self._probe(*key)
                if id_of(self._bounds[key]) != id_of(read):
                    raise WentBack
            known = self._memory.of(table)
            known.add(read, known.index_id, after=self._bounds.get(key, seen))


def _takes_newest(query: Query, table: str) -> bool:
    chosen = query.get("side_snapshots") or {}
    if query.get("cursor"):
        return False
    if table not in chosen:
        return query.get("as_of") is None
    return isinstance(choice := chosen[table], Mapping) and "at_least" in choice


def _own_bound(query: Query, table: str) -> str | None:
    choice: Any = (query.get("side_snapshots") or {}).get(table)
    return id_of(choice["at_least"]) if choice else None
