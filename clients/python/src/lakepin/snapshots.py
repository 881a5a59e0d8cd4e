"""Names for snapshots, and the memory that keeps a client from going back."""

import time
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any, Protocol, TypeAlias

from .per_process import PerProcess, new_lock

REMEMBERED_SNAPSHOTS = 256


@dataclass(frozen=True)
class Snapshot:
    """A committed snapshot, and the schema that it was read with."""

    snapshot_id: int
    sequence_number: int
    schema_id: int
    committed_at: datetime

    def surely_follows(self, other: "Snapshot") -> bool:
        """Whether it is `other` or a later one, if both are on `main`. Clocks prove nothing.

        That is not known of two nodes' answers, since one may have missed a rollback.
        """
        return self.snapshot_id == other.snapshot_id or self.sequence_number > other.sequence_number

    def is_older_than(self, other: "Snapshot") -> bool:
        # In format version 1, every sequence number is 0.
        mine, theirs = ((s.sequence_number, s.committed_at) for s in (self, other))
        return mine < theirs


class HasSnapshotId(Protocol):
    """A snapshot, lakepin's or PyIceberg's."""

    @property
    def snapshot_id(self) -> int: ...


class HasCurrentSnapshot(Protocol):
    """A PyIceberg table."""

    def current_snapshot(self) -> HasSnapshotId | None: ...


SnapshotLike: TypeAlias = int | str | HasSnapshotId | HasCurrentSnapshot


def id_of(snapshot: Any) -> str | None:
    """The id of a `SnapshotLike`, or None for a table that has no snapshot."""
    if hasattr(snapshot, "current_snapshot"):
        snapshot = snapshot.current_snapshot()
    return None if snapshot is None else str(getattr(snapshot, "snapshot_id", snapshot))


def side_choice(snapshot: Any) -> Any:
    """What a request's `side_snapshots` holds for one table."""
    if isinstance(snapshot, Snapshot):
        return {"id": str(snapshot.snapshot_id), "schema_id": snapshot.schema_id}
    if isinstance(snapshot, Mapping):
        return {
            way: id_of(it) if way in ("at_least", "exact") else as_text(it)
            for way, it in snapshot.items()
        }
    if isinstance(snapshot, datetime):
        return {"as_of": as_text(snapshot)}
    return id_of(snapshot)


def as_text(value: Any) -> Any:
    """A time as a request holds it, in UTC if it has no zone. Other values stay as they are."""
    if isinstance(value, datetime):
        return value.replace(tzinfo=value.tzinfo or UTC).isoformat()
    return value


def parse(named: dict[str, Any] | None) -> Snapshot | None:
    """The `snapshot` field of an answer."""
    if named is None:
        return None
    committed_at = datetime.fromisoformat(named["committed_at"])
    return Snapshot(int(named["id"]), named["sequence_number"], named["schema_id"], committed_at)


class Seen:
    """The snapshots of one table that answers came from.

    Older ones are kept because a rollback that abandons the newest may leave them standing.
    """

    def __init__(self) -> None:
        self._oldest_first: deque[Snapshot] = deque(maxlen=REMEMBERED_SNAPSHOTS)
        self._lock = PerProcess(new_lock)
        self.index_id: str | None = None
        """That of the newest."""
        self._added_at = time.monotonic()

    def __getstate__(self) -> dict[str, Any]:
        # Another machine's clock has another origin.
        return vars(self) | {"_added_at": self._added_at - time.monotonic()}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state, _added_at=state["_added_at"] + time.monotonic())

    def newest(self) -> Snapshot | None:
        with self._lock.get():
            return self._oldest_first[-1] if self._oldest_first else None

    def add(self, snapshot: Snapshot | None, index_id: str | None, after: Snapshot | None) -> None:
        """Remembers an answer, which is known to be no older than the snapshot `after`."""
        with self._lock.get():
            known = self._oldest_first
            if snapshot is None or (known and known[-1].snapshot_id == snapshot.snapshot_id):
                return
            if not known or known[-1] == after or not snapshot.is_older_than(known[-1]):
                known.append(snapshot)
                self.index_id = index_id
                self._added_at = time.monotonic()

    def known_for_ms(self) -> float:
        """At least this long ago each had been the head, so any head since is no older."""
        return 1000 * (time.monotonic() - self._added_at)

    def discard(self, snapshot: Snapshot) -> None:
        with self._lock.get():
            if snapshot in self._oldest_first:
                self._oldest_first.remove(snapshot)

    def clear(self) -> None:
        with self._lock.get():
            self._oldest_first.clear()


class Memory:
    """What a client has `Seen` of each table, in a search or in a subquery."""

    def __init__(self) -> None:
        self._tables: dict[str, Seen] = {}

    def of(self, table: str) -> Seen:
        return self._tables.get(table) or self._tables.setdefault(table, Seen())

    def newest(self) -> dict[str, Snapshot | None]:
        return {table: seen.newest() for table, seen in self._tables.copy().items()}
