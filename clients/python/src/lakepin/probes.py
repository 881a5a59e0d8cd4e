"""Finds, with small requests, a snapshot that does not go back from what the client has seen."""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from . import snapshots
from .errors import CatalogUnavailable, IndexBehind, NotFound, SnapshotAbandoned, SnapshotExpired
from .memory import FRESH_MS, Floor, Seen
from .nodes import DEFAULT_DEADLINE_MS, Attempt
from .result import Result
from .snapshots import Snapshot, SnapshotLike, at_least, id_of

# The refusals of a lower bound that no node will meet, and of one that this node cannot prove now.
CUT_OFF = (SnapshotAbandoned, SnapshotExpired)
UNPROVED = (IndexBehind, CatalogUnavailable)
# The caller did not ask for the client's bound, so a probe soon looks for other proof.
TRACE_DEADLINE_MS = 1_000
# The table may move between two requests, and a balancer may give them to different nodes.
TRIES = 2
STILL_LOOKING = "the time was up before the client found which of its snapshots the table still has"


@dataclass
class Prober:
    """Asks one table which snapshot answers. Each request may reach another node."""

    seen: Seen
    path: str
    post: Callable[[Attempt, dict[str, Any]], Result]
    waits: dict[str, Any]
    """The caller's `deadline_ms` and `leniency`. A strict staleness is for its call to prove."""

    def settle(self, attempt: Attempt, own: str | None, read: Snapshot | None) -> Floor:
        """A floor of one snapshot at most, which also meets the caller's `own` bound.

        The snapshot that a call has `read` is known to meet that.
        """
        for _ in range(TRIES):
            floor = self._advance(attempt)
            is_read = read is not None and floor.is_at(read)
            if own is None or is_read or self._leads_to(attempt, self.waits, own, floor.newest):
                return floor
        raise _behind(attempt)

    def _advance(self, attempt: Attempt) -> Floor:
        whole_ms = self.waits.get("deadline_ms", DEFAULT_DEADLINE_MS)
        wait_ms = min(whole_ms, TRACE_DEADLINE_MS)
        given = attempt
        while (floor := self.seen.floor).snapshots:
            try:
                return self._trace(attempt, floor, wait_ms)
            except CUT_OFF as refusal:
                # What was given up stays so, and the next call goes on from there.
                if floor.undone and given.is_over(whole_ms):
                    raise IndexBehind(STILL_LOOKING) from refusal
                attempt = attempt.prolonged()
            except UNPROVED:
                # The wait may have taken all the time, and would in every later call.
                attempt = attempt.prolonged()
                if by_age := self._by_age(attempt, floor):
                    return by_age
                if self._has_left(attempt, floor):
                    self.seen.cut_off(*floor.snapshots, *floor.earlier)
                elif wait_ms < whole_ms:
                    wait_ms = whole_ms
                else:
                    raise
        return self._trace(attempt, floor, whole_ms)

    def _trace(self, attempt: Attempt, floor: Floor, wait_ms: int) -> Floor:
        """By the nodes' proof that a snapshot descends from each of the floor's."""
        waits = self.waits | floor.staleness(self.waits) | {"deadline_ms": wait_ms}
        found = self._ask_from(attempt, waits, floor.newest)
        if not all(
            self._leads_to(attempt, waits, it, found.snapshot) for it in floor.snapshots[:-1]
        ):
            raise _behind(attempt)
        return self._add(found, floor)

    def _leads_to(
        self, attempt: Attempt, waits: dict[str, Any], bound: SnapshotLike, found: Snapshot | None
    ) -> bool:
        answers = (self._ask_from(attempt, waits, bound).snapshot for _ in range(TRIES))
        return id_of(found) == id_of(bound) or id_of(found) in map(id_of, answers)

    def _by_age(self, attempt: Attempt, floor: Floor) -> Floor | None:
        """By a later snapshot that has been the head since, which needs no catalog."""
        known_for_ms = floor.known_since().age_ms()
        # Only a request that names its bound is told the snapshot's age.
        found = self._ask(attempt, {"max_staleness_ms": FRESH_MS} | self.waits)
        age_ms = FRESH_MS if found._head_age_ms is None else found._head_age_ms
        if floor.is_at(snapshot := found.snapshot):
            return floor
        # A node on an old copy of the catalog takes an older one for the head.
        is_later = snapshot and not any(map(snapshot.is_older_than, floor.snapshots))
        if not (is_later and age_ms < known_for_ms and floor.index_id in (None, found.index_id)):
            return None
        # Nothing shows that no rollback lies between the two.
        return self._add(found, replace(floor, undone=floor.undone or floor.newest))

    def _add(self, found: Result, after: Floor) -> Floor:
        return self.seen.add(found.snapshot, found.index_id, after, found._head_age_ms or 0)

    def _has_left(self, attempt: Attempt, floor: Floor) -> bool:
        """Whether a node that has not come to the floor never will.

        Another table has taken the name, or the catalog was restored and the table has gone on.
        """
        status = attempt.get(self.path)
        served = snapshots.parse(status["snapshot"])
        is_another = status.get("index_id") not in (None, floor.index_id)
        try:
            for seen in floor.snapshots:
                # A node that only lags may show either. Its catalog must also lack the snapshot.
                if is_another or (served and served.committed_at > seen.committed_at):
                    with suppress(*CUT_OFF):
                        self._ask(attempt, {"snapshot": {"exact": id_of(seen)}})
        except NotFound:
            return True
        return False

    def _ask_from(
        self, attempt: Attempt, waits: dict[str, Any], bound: SnapshotLike | None
    ) -> Result:
        """The client gives up a bound of its own that is refused for good, and no other."""
        try:
            return self._ask(attempt, waits | at_least(bound))
        except CUT_OFF:
            if isinstance(bound, Snapshot):
                self.seen.cut_off(bound)
            raise

    def _ask(self, attempt: Attempt, request: dict[str, Any]) -> Result:
        return self.post(attempt, {"limit": 0, "select": []} | request)


def _behind(attempt: Attempt) -> IndexBehind:
    return IndexBehind(f"{attempt.node.url} may be behind an earlier answer")
