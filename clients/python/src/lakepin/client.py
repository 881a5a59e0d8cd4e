"""The client, and its handle on one table."""

import itertools
import math
import os
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from typing import Any, Self, Unpack, cast
from urllib.parse import quote

import pyarrow as pa

from . import export, groups, mined, snapshots
from .batch import Batch, Sender
from .bearer import Token
from .bounds import MAIN_BRANCH, Bounds, Read
from .errors import BadRequest, Error, NotFound, TooLarge, Truncated, Unreachable
from .examples import Queries, queries_in
from .export import Export, FilePath
from .memory import Floor, Memory, leniency
from .mined import Mined, Window
from .nodes import END_OF_STREAM, ENDED_EARLY, Attempt, Node, Nodes
from .probes import Prober
from .query import NO_COUNTS, SNAPSHOT_NAMES, Query, all_fixed, fixed, refuse, request_for, within
from .result import Result
from .snapshots import Snapshot

DEFAULT_URL = "http://127.0.0.1:7470"
MAX_PAGE_ROWS = 10_000
EXPORT_DEADLINE_MS = 20_000
# Beside the snapshot, these decide the columns of a result.
_COLUMN_ARGUMENTS = ["select", "join", "reading", "max_staleness_ms"]
# In a reading, these start the note of a prompt's vector, and leave the schema open.
_VECTOR_NOTE, _ANY_SCHEMA = "encoded ", -1
# These decide which snapshot is the newest that answers.
_OF_THE_NEWEST = ["at_least", "max_staleness_ms", "deadline_ms"]
# These say only how to give hits, and those ask for something else than hits.
_OF_HITS = ["limit", "order_by", "sample", "select", "cursor"]
_BESIDE_HITS = [*NO_COUNTS, "explain"]


class Client:
    """Connections to a cluster's query nodes. Threads and processes may share it.

    `nodes` is a URL or several, and defaults to `LAKEPIN_URL`. `token` defaults to
    `LAKEPIN_TOKEN`. If it is a function, that is called for the first token, and again whenever a
    node refuses the last. A call retries temporary errors on other nodes for `timeout_s`. `ca_file`
    holds the certificates to trust in place of the system's. `client` defaults to `LAKEPIN_CLIENT`,
    and is the name by which nodes count this client's share, unless its token names a person.
    """

    def __init__(
        self,
        nodes: str | Sequence[str] | None = None,
        *,
        token: str | Callable[[], str] | None = None,
        timeout_s: float = 60,
        ca_file: str | None = None,
        client: str | None = None,
    ) -> None:
        nodes = nodes or os.environ.get("LAKEPIN_URL") or DEFAULT_URL
        listed = nodes.split(",") if isinstance(nodes, str) else nodes
        urls = [url.strip() for url in listed if url.strip()]
        if not urls:
            raise Error("`nodes` holds no URL")
        bearer = Token(token or os.environ.get("LAKEPIN_TOKEN"))
        client = client or os.environ.get("LAKEPIN_CLIENT")
        self._nodes = Nodes([Node(url, bearer, ca_file, client) for url in urls], timeout_s)
        self._tables: dict[str, Table] = {}
        self._memory = Memory()

    def table(self, name: str) -> "Table":
        """The table `namespace.table`. Nothing is sent until it is used."""
        return self._tables.setdefault(name, Table(name, self._nodes, self._memory))

    def tables(self) -> list[dict[str, Any]]:
        """The status of each indexed table."""
        listing = self._nodes.retrying(lambda attempt: attempt.get("/v1/tables"))
        return cast(list[dict[str, Any]], listing["tables"])

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Table:
    """An indexed table, from `Client.table`.

    Unless a query names its snapshot, the answer is never from an older one than an earlier answer
    was, except after a rollback that abandoned that one.
    """

    def __init__(self, name: str, nodes: Nodes, memory: Memory) -> None:
        self.name = name
        self._nodes, self._memory, self._seen = nodes, memory, memory.of(name)
        self._path = f"/v1/tables/{quote(name, safe='')}"

    def status(self) -> dict[str, Any]:
        """Its schema, index, served snapshot and lag."""
        return cast(dict[str, Any], self._nodes.retrying(lambda attempt: attempt.get(self._path)))

    def search(self, **query: Unpack[Query]) -> Result:
        """The best `limit` hits. `Query` describes the arguments."""
        return self._page(fixed(query), None)[0]

    def aggregate(self, **query: Unpack[Query]) -> Result:
        """The result of `group_by` and `aggregates`, with a row for each group in place of hits."""
        if not (query.get("group_by") or query.get("aggregates")):
            raise BadRequest("give `group_by`, `aggregates` or both")
        given: Query = {**query, "limit": query.get("limit") or None}
        refuse(given, _OF_HITS, "applies to hits, and `aggregate` gives all groups, by their keys")
        no_hits: Query = {**query, "limit": 0}
        return groups.as_rows(self.search(**no_hits), query)

    def pages(self, **query: Unpack[Query]) -> Iterator[Result]:
        """The whole ranking from one snapshot, `limit` hits a page.

        Only the first page has `count`, `facets` and `aggregates`.
        """
        return self._pages(fixed(query), None)

    def follow(self, *, every_s: float = 1, **query: Unpack[Query]) -> Iterator[Result]:
        """Pages of the matches that are new `since` a snapshot, and then of each later commit's.

        It never ends, and asks again `every_s`. A page without a `next_cursor` is the last of its
        snapshot, so a later call can go on with its `snapshot` as `since` and its `now` as
        `since_now`.
        """
        if query.get("since") is None or query.get("since_key") is None:
            raise BadRequest("give `since` and `since_key`")
        refuse(query, ["snapshot", "ref", "as_of", "cursor"], "cannot hold: the newest one answers")
        refuse(query, ["allow_partial"], "cannot hold, since skipped rows would never come")
        if query.get("limit") == 0:
            raise BadRequest("`limit` is the size of a page, and must be above 0")
        return self._follow(fixed(query), every_s)

    def _follow(self, query: Query, every_s: float) -> Iterator[Result]:
        page_rows = query.get("limit")
        query = asked = query | {"limit": None}

        def after(snapshot: Snapshot | None, now: datetime | str | None) -> Query:
            """If the table had no snapshot, every match is new."""
            if snapshot is None:
                return query | {"since": None, "since_key": None, "since_now": None}
            return query | {"since": snapshot, "since_now": now}

        # The newest indexed snapshot stands for `main`, since a busy head is never indexed yet.
        if query["since"] == {"ref": MAIN_BRANCH}:
            own = cast(Query, {name: query.get(name) for name in _OF_THE_NEWEST})
            asked = after(self._page(own | {"limit": 0}, None)[0].snapshot, query.get("since_now"))
        while True:
            # The nodes' clocks may differ, and rows would then be lost or come twice.
            timed = asked | {"now": asked.get("now") or datetime.now(UTC)}
            for page in self._export_pages(timed, page_rows or MAX_PAGE_ROWS, not page_rows):
                if len(page):
                    yield page
                if page.truncated:
                    raise Truncated(export.CUT_OFF)
            reading = _for_next_round(query.get("reading"), page.reading)
            asked = after(page.snapshot, page.now) | {"reading": reading}
            time.sleep(every_s)

    def export(
        self, path: FilePath, *, page_rows: int = MAX_PAGE_ROWS, **query: Unpack[Query]
    ) -> Export:
        """Writes the hits of one snapshot to a Parquet file: all of them, or the best `limit`.

        Two pages are in memory at a time. The file appears only when it is whole, and records the
        query and the snapshot.
        """
        refuse(query, _BESIDE_HITS, "has no place in a file of hits: ask `search` for it")
        refuse(query, ["allow_partial"], "cannot hold, since an export is whole or fails")
        path, query = export.local(path), fixed(query)
        pages = self._export_pages(query, page_rows)
        sides = tuple(query.get("side_snapshots") or ())
        return export.write(path, self.name, query, page_rows, next(pages), pages, sides)

    def repeat(self, source: FilePath, path: FilePath, *, page_rows: int = MAX_PAGE_ROWS) -> Export:
        """Writes the rows of an export or a mined file to `path` again, by the recorded query.

        If the table's columns or its index have changed what that query gives, it raises
        `BadRequest`, which names the change. An approximate ranking is first tried with its
        export's pages, since its hits depend on them. Pages that are too large shrink to fit.
        """
        recorded, path = Export.read(source), export.local(path)
        if recorded.is_mined:
            if page_rows != MAX_PAGE_ROWS:
                raise BadRequest("`page_rows` cannot hold, since a mined set has no pages")
            return mined.repeat(source, path, self._mine)
        query, snapshot = recorded.query, recorded.snapshot
        if snapshot:
            query = {"reading": {"schema_id": snapshot.schema_id}, **query}
        digest = export.Digest.of_file(source, has_scores=query.get("rank") == "fusion")

        size, sides = recorded.page_rows or page_rows, recorded.chosen_sides

        def write(query: Query) -> Export:
            pages = self._export_pages(query, size, may_shrink=True)
            try:
                same = export.Comparison(source, digest)
                return export.write(path, self.name, query, size, next(pages), pages, sides, same)
            except export.OtherHits:
                if not export.is_approximate(query) or query.get("rank") or query.get("cursor"):
                    raise
            chosen, same = export.Chosen(source), export.Comparison(source, digest)
            pages = self._export_pages(chosen.widened(query), page_rows, may_shrink=True)
            return export.write(
                path, self.name, query, size, next(pages), pages, sides, same, chosen
            )

        ref = recorded.ref
        if not (snapshot and ref):
            return write(query)
        # A branch moves on, and a name that was released may be given again, at any moment.
        if self._named_by(ref) == snapshots.id_of(snapshot):
            try:
                return write(query | {"ref": ref, "snapshot": None})
            except (BadRequest, NotFound):
                if self._named_by(ref) == snapshots.id_of(snapshot):
                    raise
        return write(query)

    def batch(
        self,
        queries: Queries,
        *,
        progress: bool | None = None,
        skip_errors: bool = False,
        all_pages: bool = False,
        **shared: Unpack[Query],
    ) -> Batch:
        """Runs many queries on one snapshot, with fewer store requests than one by one.

        `queries` may be a matrix or a list with a vector a row, a table of keys with an example a
        row, or the path of a `.npy` or `.csv` file that holds one.

        Otherwise each is a dictionary of `search`'s arguments, which go before the `shared` ones,
        except that both filters hold. Only the shared ones may name the snapshot or its staleness.
        A query that fails raises its error, unless `skip_errors` is set. By
        default a terminal or a notebook shows the `progress`. With `all_pages`, each result holds
        all its query's hits, and `limit` is the size of the first page.
        """
        shared, *own = all_fixed([shared, *queries_in(queries)])
        bounds = self._bounds_for(shared)
        bounds.start_from_probe()
        unnamed: Any = {name: part for name, part in shared.items() if name not in SNAPSHOT_NAMES}
        unnamed.pop("max_staleness_ms", None)
        whole = [within(unnamed, query) for query in own]
        timed: Query = {"as_of": shared.get("as_of")}

        def complete(index: int, first: Result) -> Result:
            bounds.check(timed | whole[index], first)
            return self._completed(whole[index], first) if all_pages else first

        def run() -> Batch:
            sender = Sender(f"{self._path}/batch", bounds.of_call, skip_errors, complete)
            batch = sender.run([bounds.apply(query) for query in whole], self._nodes, progress)
            bounds.check_skipped(batch.errors.values())
            return batch

        batch = bounds.around(run)
        if not batch.results:
            named: Any = {it: shared.get(it) for it in [*SNAPSHOT_NAMES, *_COLUMN_ARGUMENTS]}
            # What is wrong with these has been listed for each query.
            with suppress(*[Error] * bool(batch.errors)):
                batch._no_hits = self.search(**named, limit=0)
        return batch

    def mine(
        self,
        *,
        min_separation: float | None = None,
        per: Mapping[str, int] | None = None,
        window: Window | None = None,
        progress: bool | None = None,
        **query: Unpack[Query],
    ) -> Mined:
        """The best `limit` hits of one snapshot, up to a million, at bulk priority.

        Going down the ranking, a row is passed over if it lies nearer than `min_separation` to a
        hit that was kept, or if its value has as many hits as `per` allows, as in
        `{"episode_id": 20}`. With a `window`, the result is every row around a hit. If a node
        fails, another starts again. By default a terminal or a notebook shows the `progress`.
        """
        refuse(query, ["allow_partial"], "cannot hold, since a mined set is whole or fails")
        mining = mined.mining_for(min_separation, per, window)
        return self._mine(fixed(query), mining, None, progress)

    def _mine(
        self, query: Query, mining: dict[str, Any], among: Any, progress: bool | None = None
    ) -> Mined:
        bounds = self._bounds_for(query)
        bounds.start_from_probe()

        def run() -> Mined:
            path, request = f"{self._path}/mine", request_for(bounds.apply(query)) | mining
            request |= {} if among is None else {"among": among}
            rows, notes = self._nodes.retrying(
                lambda it: mined.receive(it.node, path, request | bounds.of_call(), progress),
                tries_all=True,
            )
            result = Mined(rows, notes, self.name, query, mining)
            bounds.check(query, result)
            return result

        return bounds.around(run)

    def _bounds_for(self, query: Query, attempt: Attempt | None = None) -> Bounds:
        """Their probes belong to `attempt`, or else go to any node."""
        waits = leniency(query)
        if (deadline_ms := query.get("deadline_ms")) is not None:
            waits["deadline_ms"] = deadline_ms

        def settle(read: Read, snapshot: Snapshot | None) -> Floor:
            table = Table(read.table, self._nodes, self._memory)
            prober = Prober(table._seen, table._path, table._post, waits)
            if attempt:
                return prober.settle(attempt.prolonged(), read.own, snapshot)
            # In turn, the probes of a call that starts again might always meet one lagging node.
            first = self._nodes.at_random() if snapshot else None
            return self._nodes.retrying(lambda it: prober.settle(it, read.own, snapshot), first)

        def has_ref(table: str, ref: str) -> bool:
            return Table(table, self._nodes, self._memory)._named_by(ref) is not None

        return Bounds(self.name, query, self._memory, settle, has_ref)

    def _completed(self, query: Query, first: Result) -> Result:
        """No argument sets the size of the later pages, so they shrink until they fit."""
        pages = [first]
        if cursor := first.next_cursor:
            rest: Query = {**NO_COUNTS, "cursor": cursor, "limit": None, "side_snapshots": None}
            pages += self._export_pages(query | rest, MAX_PAGE_ROWS, may_shrink=True)
        if pages[-1].truncated:
            raise Truncated(export.CUT_OFF)
        result = Result(pa.concat_tables(page.to_arrow() for page in pages))
        result.next_cursor = None
        return result

    def _named_by(self, ref: str) -> str | None:
        try:
            return snapshots.id_of(self.search(ref=ref, limit=0, select=[]).snapshot)
        except NotFound:
            return None

    def _page(self, query: Query, first: Node | None) -> tuple[Result, Node]:
        request = request_for(query)
        return self._nodes.retrying(lambda it: (self._search(it, query, request), it.node), first)

    def _pages(self, query: Query, left: int | None, may_shrink: bool = False) -> Iterator[Result]:
        """They end once they have held the hits that are `left`."""

        def fitting(query: Query, first: Node | None) -> tuple[Query, Result, Node]:
            while True:
                try:
                    return query, *self._page(query, first)
                except TooLarge:
                    if not may_shrink or (rows := query["limit"] or 0) <= 1:
                        raise
                    query = query | {"limit": math.ceil(rows / 4)}

        query, page, node = fitting(query, None)
        query = query | NO_COUNTS
        # The cursor holds the snapshots, and a table that was given for one may move on.
        query = query | {"at_least": None, "snapshot": None, "side_snapshots": None}
        while page.next_cursor and query.get("limit") != 0:
            if left is not None:
                if (left := left - len(page)) <= 0:
                    break
                query = query | {"limit": min(left, query["limit"] or left)}
            yield page
            # The node that gave a page may have kept work for the next.
            query, page, node = fitting(query | {"cursor": page.next_cursor}, node)
        yield page

    def _export_pages(
        self, query: Query, page_rows: int, may_shrink: bool = False
    ) -> Iterator[Result]:
        if page_rows < 1:
            raise BadRequest("`page_rows` must be above 0")
        limit = query.get("limit")
        paged: Query = {"priority": "bulk", "deadline_ms": EXPORT_DEADLINE_MS, **query}
        page_rows = page_rows if limit is None else min(page_rows, limit)
        return self._pages(paged | {"limit": page_rows, "allow_partial": False}, limit, may_shrink)

    def _search(self, attempt: Attempt, query: Query, request: dict[str, Any]) -> Result:
        bounds, runs = self._bounds_for(query, attempt), itertools.count()
        bounds.start_from_memory()

        def run() -> Result:
            sides = request_for({"side_snapshots": bounds.apply(query).get("side_snapshots")})
            # The wait for a bound may have taken all the time, and would in every later call.
            turn = attempt.prolonged() if next(runs) else attempt
            result = self._post(turn, request | sides | bounds.of_call())
            bounds.check(query, result)
            return result

        return bounds.around(run, is_short=True)

    def _post(self, attempt: Attempt, request: dict[str, Any]) -> Result:
        answer = attempt.post(f"{self._path}/search", request)
        try:
            hits = pa.ipc.open_stream(answer).read_all()
        except (pa.ArrowException, OSError) as cause:
            # Every message of a stream begins as its end mark does.
            if END_OF_STREAM.startswith(answer[:4]) and not answer.endswith(END_OF_STREAM):
                raise Unreachable(f"{attempt.node.url}: {ENDED_EARLY}") from cause
            raise Error(f"{attempt.node.url} did not answer with Arrow: {cause}") from cause
        if not answer.endswith(END_OF_STREAM):
            raise Unreachable(f"{attempt.node.url}: {ENDED_EARLY}")
        return Result(hits)


def _for_next_round(
    own: dict[str, Any] | None, last: dict[str, Any] | None
) -> dict[str, Any] | None:
    """A follower's `own` reading, with the `last` one's vector of a prompt or picture."""

    def texts(reading: dict[str, Any] | None, are_vectors: bool) -> list[dict[str, Any]]:
        every = (reading or {}).get("text", [])
        return [it for it in every if it["by"].startswith(_VECTOR_NOTE) == are_vectors]

    if not (vector := texts(last, True)):
        return own
    return (own or {"schema_id": _ANY_SCHEMA}) | {"text": texts(own, False) + vector}
