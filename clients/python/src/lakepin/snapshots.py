"""Names for snapshots."""

from collections.abc import Mapping
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any, Protocol, TypeAlias


@dataclass(frozen=True)
class Snapshot:
    """A committed snapshot, and the schema that it was read with."""

    snapshot_id: int
    sequence_number: int
    schema_id: int
    committed_at: datetime

    def is_older_than(self, other: "Snapshot") -> bool:
        return commit_order(self) < commit_order(other)


def commit_order(snapshot: Snapshot) -> tuple[int, datetime]:
    # In format version 1, every sequence number is 0.
    return snapshot.sequence_number, snapshot.committed_at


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


def at_least(snapshot: SnapshotLike | None) -> dict[str, Any]:
    """The part of a request that makes `snapshot` its lower bound."""
    return {} if snapshot is None else {"snapshot": {"at_least": id_of(snapshot)}}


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


def earlier_choice(snapshot: Any) -> Any:
    """What a request's `since` holds as its snapshot."""
    if isinstance(snapshot, Mapping | datetime):
        return side_choice(snapshot)
    return {"exact": id_of(snapshot)}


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
