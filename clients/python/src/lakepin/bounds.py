"""Keeps one call, of any kind, from going back in the searched table or in that of a subquery.

An answer passes if its request held the client's floor, or if it has the floor's very snapshot.
Otherwise probes raise the floor. If that does not come to the answer's snapshot, the call starts
again with the floor as its bound.
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, NamedTuple, TypeVar

from .errors import Error
from .memory import Floor, Memory
from .probes import CUT_OFF
from .query import SNAPSHOT_NAMES, Query, request_for
from .result import Result
from .snapshots import Snapshot, at_least, id_of

T = TypeVar("T")


class WentBack(Exception):
    """An answer may be older than one before it, so its call must start again."""


class Read(NamedTuple):
    """A call's use of a table's newest snapshot."""

    table: str
    own: str | None
    """The caller's own lower bound."""
    is_side: bool = False


class Bounds:
    """The lower bounds that the client adds to one call."""

    def __init__(
        self,
        table: str,
        query: Query,
        memory: Memory,
        settle: Callable[[Read, Snapshot | None], Floor],
    ) -> None:
        """`settle` is a `Prober`'s, and takes the snapshot that the call has read."""
        named: Any = {it: query.get(it) for it in [*SNAPSHOT_NAMES, "max_staleness_ms"]}
        self._asked, self._memory, self._settle = request_for(named), memory, settle
        choice = self._asked.get("snapshot", {"at_least": None})
        self._searched = Read(table, choice.get("at_least"))
        self._takes_newest = "at_least" in choice and not query.get("cursor")
        floors = memory.floors().items()
        self._before = {
            name: it for name, it in floors if it.snapshots or it.staleness(self._asked)
        }
        # The floors that meet the caller's bounds too, and those of them that the request holds.
        self._settled: dict[Read, Floor] = {}
        self._sent: dict[Read, Floor] = {}
        # Those that a request held when it was refused for good, and all such refusals.
        self._refused: dict[Read, Floor] = {}
        self._refusals: set[str] = set()

    def start_from_memory(self) -> None:
        """Bounds the first request, if that takes no probe and asks no more of the nodes."""
        floor = self._before.get(self._searched.table, Floor())
        is_plain = self._takes_newest and not self._asked and not floor.staleness(self._asked)
        if is_plain and len(floor.snapshots) == 1:
            self._settled[self._searched] = self._sent[self._searched] = floor

    def start_from_probe(self) -> None:
        """For a long call. One that expects an outage gets no bound, which might not be proved."""
        if self._takes_newest:
            self._settled[self._searched] = self._settle(self._searched, None)
            if self._searched.own or "max_staleness_ms" not in self._asked:
                self._sent = dict(self._settled)

    def around(self, call: Callable[[], T], unproved: tuple[type[Error], ...] = ()) -> T:
        """Runs `call`, which must hold and `check` these bounds, until no answer goes back.

        The caller did not ask for them, so it runs without them if they may be why it is refused.
        It does so only once for the errors that leave them `unproved`.
        """
        while True:
            try:
                return call()
            except WentBack:
                self._sent = dict(self._settled)
            except CUT_OFF:
                if not self._sent:
                    raise
                self._refused, self._sent, self._settled = self._sent, {}, {}
            except unproved:
                if not self._sent:
                    raise
                unproved, self._sent, self._settled = (), {}, {}

    def of_call(self) -> dict[str, Any]:
        """The request's `snapshot` and `max_staleness_ms`."""
        fields = self._asked | at_least(self._sent.get(self._searched, Floor()).newest)
        for floor in self._sent.values():
            fields |= floor.staleness(fields)
        return fields

    def apply(self, query: Query) -> Query:
        """`query` with the bounds of its subqueries."""
        raised = {
            read.table: {"at_least": floor.newest}
            for read, floor in self._sent.items()
            if floor.newest and read == _side_read(query, read.table)
        }
        if not raised:
            return query
        bounded: Query = {"side_snapshots": {**(query.get("side_snapshots") or {}), **raised}}
        return query | bounded

    def check(self, query: Query, result: Result) -> None:
        """Raises `WentBack`, or remembers what the caller's `query` has read."""
        if self._takes_newest:
            self._check(self._searched, result.snapshot, result.index_id)
        for table, snapshot in result._other_sides(self._searched.table).items():
            if read := _side_read(query, table):
                self._check(read, snapshot, None)

    def check_skipped(self, errors: Iterable[Error]) -> None:
        """Raises one of a batch's skipped errors, if a subquery's bound may be its cause."""
        new = [it for it in errors if isinstance(it, CUT_OFF) and str(it) not in self._refusals]
        self._refusals.update(map(str, new))
        if new and any(read.is_side for read in self._sent):
            raise new[0]

    def _check(self, read: Read, snapshot: Snapshot | None, index_id: str | None) -> None:
        seen = self._memory.of(read.table)
        floor = self._settled.get(read) or self._before.get(read.table)
        if floor and read not in self._sent and not (snapshot and floor.is_at(snapshot)):
            # A probe might reach a node that has not heard of the rollback.
            if refused := self._refused.pop(read, None):
                seen.cut_off(refused)
            floor = self._settled[read] = self._settle(read, snapshot)
            if not floor.is_at(snapshot):
                raise WentBack
        seen.add(snapshot, index_id, after=floor or Floor())


def _side_read(query: Query, table: str) -> Read | None:
    """None if the query chooses another snapshot of `table` than the newest."""
    chosen = query.get("side_snapshots") or {}
    if query.get("cursor"):
        return None
    if table not in chosen:
        return Read(table, None, is_side=True) if query.get("as_of") is None else None
    if isinstance(choice := chosen[table], Mapping) and "at_least" in choice:
        return Read(table, id_of(choice["at_least"]), is_side=True)
    return None
