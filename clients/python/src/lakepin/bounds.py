"""Keeps one call, of any kind, from going back in the searched table or in that of a subquery.

An answer passes if its request held the client's floor, or if it has the floor's very snapshot.
Otherwise probes raise the floor. If that does not come to the answer's snapshot, the call starts
again with the floor as its bound.

A request has one `max_staleness_ms` for all its tables. So it holds a floor's cut only as a last
resort, when that table moves too fast for probes.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import cache
from typing import Any, NamedTuple, TypeVar

from .errors import Error
from .memory import Floor, Memory, leniency
from .probes import CUT_OFF, UNPROVED
from .query import SNAPSHOT_NAMES, Query, request_for
from .result import Result
from .snapshots import Snapshot, at_least, id_of

T = TypeVar("T")
MAIN_BRANCH = "main"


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
        has_ref: Callable[[str, str], bool],
    ) -> None:
        """`settle` is a `Prober`'s, and takes the snapshot that the call has read. `has_ref` asks a
        node whether a table has a ref."""
        named: Any = {it: query.get(it) for it in [*SNAPSHOT_NAMES, "max_staleness_ms"]}
        self._asked, self._memory, self._settle = request_for(named), memory, settle
        choice = self._asked.get("snapshot", {"at_least": None})
        self._ref, self._has_ref = choice.get("ref", MAIN_BRANCH), cache(has_ref)
        self._searched = Read(table, choice.get("at_least"))
        self._takes_newest = "at_least" in choice and not query.get("cursor")
        floors = memory.floors().items()
        self._before = {
            name: it for name, it in floors if not it.is_at(None) or it.staleness(self._asked)
        }
        # The floors that meet the caller's bounds too, and those of them that the request holds.
        self._settled: dict[Read, Floor] = {}
        self._sent: dict[Read, Floor] = {}
        # Of those that have a recent cut, the ones whose cut the request holds too, and the others.
        self._dated: set[Read] = set()
        self._undated: set[Read] = set()
        # The refusals that a batch got without any bound of the client's on a subquery.
        self._refusals: set[str] = set()

    def start_from_memory(self) -> None:
        """Bounds the first request, if that takes no probe and the caller expects no outage."""
        floor = self._before.get(self._searched.table, Floor())
        is_plain = self._takes_newest and not self._searched.own and not leniency(self._asked)
        if is_plain and floor.newest and floor.is_at(floor.newest):
            self._settled[self._searched] = floor
            self._hold()

    def start_from_probe(self) -> None:
        """For a long call. One that expects an outage gets no bound, which might not be proved."""
        if self._takes_newest:
            self._settled[self._searched] = self._settle(self._searched, None)
            if self._searched.own or not leniency(self._asked):
                self._hold()

    def around(self, call: Callable[[], T], *, is_short: bool = False) -> T:
        """Runs `call`, which must hold and `check` these bounds, until no answer goes back.

        The caller did not ask for them, so it runs without them if they may be why it is refused.
        For bounds that are merely unproved it does so once, if it `is_short` or held a cut.
        """
        may_retry = True
        while True:
            try:
                return call()
            except WentBack:
                pass
            except CUT_OFF:
                if not self._sent:
                    raise
                self._settled, self._dated = {}, set()
            except UNPROVED:
                if not (may_retry and self._sent and (is_short or self._dated)):
                    raise
                may_retry, self._settled, self._dated = False, {}, set()
            self._hold()

    def _hold(self) -> None:
        self._sent = dict(self._settled)
        cut = {read for read, floor in self._sent.items() if floor.staleness(self._asked)}
        self._undated = cut - self._dated

    def of_call(self) -> dict[str, Any]:
        """The `snapshot` and `max_staleness_ms` of a request that is sent now."""
        fields = self._asked | at_least(self._sent.get(self._searched, Floor()).newest)
        for read in self._dated:
            fields |= self._sent[read].staleness(fields)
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
            if (read := _side_read(query, table)) and not self._is_read_by_ref(read, query):
                self._check(read, snapshot, None)

    def _is_read_by_ref(self, read: Read, query: Query) -> bool:
        """A node reads a subquery's table by the call's ref, if it has one of that name too."""
        is_chosen = read.table in (query.get("side_snapshots") or {}) or read in self._sent
        return self._ref != MAIN_BRANCH and not is_chosen and self._has_ref(read.table, self._ref)

    def check_skipped(self, errors: Iterable[Error]) -> None:
        """Raises one of a batch's skipped errors, if a subquery's bound may be its cause."""
        new = [it for it in errors if isinstance(it, CUT_OFF) and str(it) not in self._refusals]
        if new and any(read.is_side for read in self._sent):
            raise new[0]
        self._refusals.update(map(str, new))

    def _check(self, read: Read, snapshot: Snapshot | None, index_id: str | None) -> None:
        floor = self._settled.get(read) or self._before.get(read.table)
        is_held = read in self._sent and read not in self._undated
        if floor and not is_held and not floor.is_at(snapshot):
            floor = self._settled[read] = self._settle(read, snapshot)
            if not floor.is_at(snapshot):
                self._dated |= {read} & self._undated
                raise WentBack
        self._memory.of(read.table).add(snapshot, index_id, after=floor or Floor())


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
