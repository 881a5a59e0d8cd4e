"""What a client has seen of each table, which later answers must not go back from.

Only two things order two answers: a node's proof that one snapshot descends from the other, and the
time at which a snapshot was the head. Descent alone will not do after a rollback, since what that
took away also descends from what it left. Sequence numbers and writers' clocks prove nothing.
"""

import time
from dataclasses import dataclass, field, replace
from typing import Any

from .per_process import PerProcess, new_lock
from .snapshots import Snapshot, id_of

# An answer that tells of no staleness was the head within this time.
FRESH_MS = 60_000


class Moment:
    """A time on this process's clock."""

    def __init__(self, age_ms: float = 0) -> None:
        self._at_ms = 1000 * time.monotonic() - age_ms

    def age_ms(self) -> float:
        return 1000 * time.monotonic() - self._at_ms

    def __reduce__(self) -> tuple[Any, ...]:
        # Another machine's clock has another origin.
        return Moment, (self.age_ms(),)


@dataclass(frozen=True)
class Floor:
    """A new snapshot must descend from all these, and have been the head since the last cut."""

    snapshots: tuple[Snapshot, ...] = ()
    """Only calls that overlap leave several. The last is likely the newest."""
    index_id: str | None = None
    added: Moment = field(default_factory=Moment)
    cut: Moment | None = None
    """When the client last gave up snapshots, as after a rollback."""

    @property
    def newest(self) -> Snapshot | None:
        return self.snapshots[-1] if self.snapshots else None

    def has(self, snapshot: Snapshot | None) -> bool:
        return id_of(snapshot) in map(id_of, self.snapshots)

    def is_at(self, snapshot: Snapshot | None) -> bool:
        return len(self.snapshots) <= 1 and id_of(snapshot) == id_of(self.newest)

    def known_for_ms(self) -> float:
        """At least this long ago each had been the head, so any head since is no older."""
        return min(it.age_ms() for it in (self.added, self.cut) if it)

    def staleness(self, request: dict[str, Any]) -> dict[str, Any]:
        """What keeps the heads from before the cut out of `request`, if it does not by itself."""
        if self.cut and (age_ms := self.cut.age_ms()) < request.get("max_staleness_ms", FRESH_MS):
            return {"max_staleness_ms": int(age_ms)}
        return {}


class Seen:
    """The floor of one table, which threads share."""

    def __init__(self) -> None:
        self.floor = Floor()
        self._lock = PerProcess(new_lock)

    def add(self, snapshot: Snapshot | None, index_id: str | None, after: Floor) -> Floor:
        """Remembers an answer that is known to meet the floor `after`, and gives its own floor."""
        with self._lock.get():
            now = self.floor
            kept = [it for it in now.snapshots if not after.has(it) or id_of(it) == id_of(snapshot)]
            if snapshot and not (now.has(snapshot) or after.has(snapshot)):
                is_older = bool(kept) and snapshot.is_older_than(kept[-1])
                kept.insert(0 if is_older else len(kept), snapshot)
                now = replace(now, added=Moment(), index_id=index_id or now.index_id)
            # A rollback may also lie between a cut and the first answer after it.
            cut = Moment() if snapshot and now.cut and not after.snapshots else now.cut
            self.floor = replace(now, snapshots=tuple(kept), cut=cut)
        return Floor((snapshot,) if snapshot else (), index_id, cut=after.cut)

    def cut_off(self, floor: Floor) -> Floor:
        """Gives up the snapshots of `floor`. Any head from now on is later than they were."""
        with self._lock.get():
            kept = tuple(it for it in self.floor.snapshots if not floor.has(it))
            self.floor = replace(self.floor, snapshots=kept, cut=Moment())
            return Floor(cut=self.floor.cut)


class Memory:
    """What a client has `Seen` of each table, in a search or in a subquery."""

    def __init__(self) -> None:
        self._tables: dict[str, Seen] = {}

    def of(self, table: str) -> Seen:
        return self._tables.get(table) or self._tables.setdefault(table, Seen())

    def floors(self) -> dict[str, Floor]:
        return {table: seen.floor for table, seen in self._tables.copy().items()}
