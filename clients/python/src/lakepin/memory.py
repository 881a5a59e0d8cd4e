"""What a client has seen of each table, which later answers must not go back from.

Only two things order two answers: a node's proof that one snapshot descends from the other, and the
time at which a snapshot was the head. Descent alone will not do after a rollback, since what that
took away also descends from what it left. Sequence numbers and writers' clocks prove nothing.
"""

import time
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from numbers import Real
from typing import Any

from .per_process import PerProcess, new_lock
from .snapshots import Snapshot, commit_order, id_of

# An answer that tells of no staleness was the head within this time.
FRESH_MS = 60_000
REMEMBERED_SNAPSHOTS = 256


def leniency(request: Any) -> dict[str, Any]:
    """The request's `max_staleness_ms`, if that allows more than the default, as for an outage."""
    ms = request.get("max_staleness_ms")
    return {"max_staleness_ms": ms} if isinstance(ms, Real) and float(ms) > FRESH_MS else {}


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
    """A head from before this may be one that a rollback has undone."""
    earlier: tuple[Snapshot, ...] = ()
    """Those seen before, oldest first. A rollback may leave them standing."""
    undone: Snapshot | None = None
    """The newest of those that were given up since the last answer."""

    @property
    def newest(self) -> Snapshot | None:
        return self.snapshots[-1] if self.snapshots else None

    def has(self, snapshot: Snapshot | None) -> bool:
        return id_of(snapshot) in map(id_of, self.snapshots)

    def is_at(self, snapshot: Snapshot | None) -> bool:
        """Whether it is the last answer's, and so needs no proof."""
        is_single = len(self.snapshots) <= 1 and not self.undone
        return is_single and id_of(snapshot) == id_of(self.newest)

    def known_since(self) -> Moment:
        """By then each had been the head, so any head since is no older."""
        return _latest(self.added, self.cut)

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

    def add(
        self, snapshot: Snapshot | None, index_id: str | None, after: Floor, age_ms: float = 0
    ) -> Floor:
        """Remembers an answer that is known to meet the floor `after`, and gives its own floor."""
        with self._lock.get():
            now = self.floor
            kept = [it for it in now.snapshots if not after.has(it) or id_of(it) == id_of(snapshot)]
            if snapshot and not (now.has(snapshot) or after.has(snapshot)):
                kept.append(snapshot)
                now = replace(now, added=Moment(), index_id=index_id or now.index_id)
            if after.undone:
                # What was undone may descend from an older snapshot, whose age may date from then.
                is_later = snapshot and after.undone.is_older_than(snapshot)
                cut = _latest(Moment(age_ms if is_later else 0), now.cut)
                undone = None if now.undone == after.undone else now.undone
                now = replace(now, cut=cut, undone=undone)
            if tuple(kept) != now.snapshots:
                earlier = _without(now.earlier + now.snapshots, kept)[-REMEMBERED_SNAPSHOTS:]
                now = replace(now, snapshots=tuple(sorted(kept, key=commit_order)), earlier=earlier)
            self.floor = now
        return Floor((snapshot,) if snapshot else (), index_id, cut=now.cut)

    def cut_off(self, *lost: Snapshot) -> None:
        """Gives these up. The newest of the earlier snapshots takes their place."""
        with self._lock.get():
            now = self.floor
            if undone := [it for it in lost if now.has(it)]:
                earlier = _without(now.earlier, lost)
                self.floor = replace(
                    now,
                    snapshots=_without(now.snapshots + earlier[-1:], lost),
                    earlier=earlier[:-1],
                    cut=now.known_since(),
                    undone=max(filter(None, [*undone, now.undone]), key=commit_order),
                )


def _without(snapshots: Iterable[Snapshot], others: Iterable[Snapshot]) -> tuple[Snapshot, ...]:
    """Oldest first."""
    ids = {it.snapshot_id for it in others}
    return tuple(sorted((it for it in snapshots if it.snapshot_id not in ids), key=commit_order))


def _latest(*moments: Moment | None) -> Moment:
    return min(filter(None, moments), key=Moment.age_ms)


class Memory:
    """What a client has `Seen` of each table, in a search or in a subquery."""

    def __init__(self) -> None:
        self._tables: dict[str, Seen] = {}

    def of(self, table: str) -> Seen:
        return self._tables.get(table) or self._tables.setdefault(table, Seen())

    def floors(self) -> dict[str, Floor]:
        return {table: seen.floor for table, seen in self._tables.copy().items()}
