"""The client, and its handle on one table."""

import math
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from typing import Any, Self, Unpack, cast
from urllib.parse import quote

import pyarrow as pa

from . import export, groups, mined, snapshots
from .batch import Batch, Sender
from .bearer import Token
from .bounds import Bounds, Start, at_least, is_of
from .errors import (
    BadRequest,
    CatalogUnavailable,
    Error,
    IndexBehind,
    NotFound,
    SnapshotAbandoned,
    SnapshotExpired,
    TooLarge,
    Truncated,
    Unreachable,
)
from .examples import Queries, queries_in
from .export import Export, FilePath
from .mined import Mined, Window
from .nodes import END_OF_STREAM, ENDED_EARLY, Attempt, Node, Nodes
from .query import NO_COUNTS, SNAPSHOT_NAMES, Query, request_for, with_fixed_sides, within
from .result import Result
from .snapshots import Snapshot, SnapshotLike

DEFAULT_URL = "http://127.0.0.1:7470"
MAX_PAGE_ROWS = 10_000
EXPORT_DEADLINE_MS = 20_000
# An answer that tells of no staleness was the head within this time.
FRESH_MS = 60_000
# Asks only which snapshot answers.
PROBE: dict[str, Any] = {"limit": 0, "select": []}
# Beside the snapshot, these decide the columns of a result.
_COLUMN_ARGUMENTS = ["select", "reading", "max_staleness_ms"]


class Client:
    """Connections to a cluster's query nodes. Threads and processes may share it.

    `nodes` is a URL or several, and defaults to `LAKEPIN_URL`. `token` defaults to
    `LAKEPIN_TOKEN`. If it is a function, that is called for the first token, and again whenever a
    node refuses the last. A call retries temporary errors on other nodes for `timeout_s`. `ca_file`
    holds the certificates to trust in place of the system's.
    """

    def __init__(
        self,
        nodes: str | Sequence[str] | None = None,
        *,
        token: str | Callable[[], str] | None = None,
        timeout_s: float = 60,
        ca_file: str | None = None,
    ) -> None:
        nodes = nodes or os.environ.get("LAKEPIN_URL") or DEFAULT_URL
        listed = nodes.split(",") if isinstance(nodes, str) else nodes
        urls = [url.strip() for url in listed if url.strip()]
        if not urls:
            raise Error("`nodes` holds no URL")
        bearer = Token(token or os.environ.get("LAKEPIN_TOKEN"))
        self._nodes = Nodes([Node(url, bearer, ca_file) for url in urls], timeout_s)
        self._tables: dict[str, Table] = {}
        self._memory = snapshots.Memory()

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

    def __init__(self, name: str, nodes: Nodes, memory: snapshots.Memory) -> None:
        self.name = name
        self._nodes, self._memory, self._seen = nodes, memory, memory.of(name)
        self._path = f"/v1/tables/{quote(name, safe='')}"

    def status(self) -> dict[str, Any]:
        """Its schema, index, served snapshot and lag."""
        return cast(dict[str, Any], self._nodes.retrying(lambda attempt: attempt.get(self._path)))

    def search(self, **query: Unpack[Query]) -> Result:
        """The best `limit` hits. `Query` describes the arguments."""
        return self._page(query, None)[0]

    def aggregate(self, **query: Unpack[Query]) -> Result:
        """The result of `group_by` and `aggregates`, with a row for each group in place of hits."""
        if not (query.get("group_by") or query.get("aggregates")):
            raise BadRequest("give `group_by`, `aggregates` or both")
        no_hits: Query = {**query, "limit": 0}
        return groups.as_rows(self.search(**no_hits), query)

    def pages(self, **query: Unpack[Query]) -> Iterator[Result]:
        """The whole ranking from one snapshot, `limit` hits a page.

        Only the first page has `count`, `facets` and `aggregates`.
        """
        return self._pages(query, None)

    def export(
        self, path: FilePath, *, page_rows: int = MAX_PAGE_ROWS, **query: Unpack[Query]
    ) -> Export:
        """Writes the hits of one snapshot to a Parquet file: all of them, or the best `limit`.

        Two pages are in memory at a time. The file appears only when it is whole, and records the
        query and the snapshot.
        """
        pages = self._export_pages(query, page_rows)
        return export.write(path, self.name, query, page_rows, next(pages), pages)

    def repeat(self, source: FilePath, path: FilePath, *, page_rows: int = MAX_PAGE_ROWS) -> Export:
        """Writes the rows of the export `source` to `path` again, by the query that it records.

        If the table's columns or its index have changed what that query gives, it raises
        `BadRequest`, which names the change. An approximate ranking gets the pages of its export,
        whatever `page_rows` is.
        """
        recorded = Export.read(source)
        query, snapshot = recorded.query, recorded.snapshot
        if snapshot:
            query = {"reading": {"schema_id": snapshot.schema_id}, **query}
        digest = export.Digest.of_file(source, has_scores=query.get("rank") == "fusion")

        size = recorded.page_rows or page_rows

        def write(query: Query) -> Export:
            pages = self._export_pages(query, size)
            try:
                scores = export.Scores(source)
                return export.write(
                    path, self.name, query, size, next(pages), pages, digest, scores
                )
            except export.OtherHits:
                if not export.is_approximate(query) or query.get("rank") or query.get("cursor"):
                    raise
            chosen, scores = export.Chosen(source), export.Scores(source)
            pages = self._export_pages(chosen.widened(query), page_rows)
            return export.write(
                path, self.name, query, size, next(pages), pages, digest, scores, chosen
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
        start, bounds = self._start_for(shared), self._bounds_for(shared)
        unnamed: Any = {name: part for name, part in shared.items() if name not in SNAPSHOT_NAMES}
        unnamed.pop("max_staleness_ms", None)
        whole = [with_fixed_sides(within(unnamed, query)) for query in queries_in(queries)]
        timed: Query = {"as_of": shared.get("as_of")}

        def complete(index: int, first: Result) -> Result:
            start.check(first)
            bounds.check(timed | whole[index], first)
            return self._completed(whole[index], first) if all_pages else first

        def run() -> Batch:
            of_all = {"snapshot": start.choice} | _staleness(request_for(shared))
            sender = Sender(f"{self._path}/batch", of_all, skip_errors, complete)
            return sender.run([bounds.apply(query) for query in whole], self._nodes, progress)

        batch = bounds.around(run)
        if not batch.results:
            named: Any = {it: shared.get(it) for it in [*SNAPSHOT_NAMES, *_COLUMN_ARGUMENTS]}
            # What is wrong with these has been listed for each query.
            with suppress(*[Error] * bool(batch.errors)):
                batch._no_hits = self.search(**named, limit=0)
        if start.newest is not None:
            self._seen.add(batch.snapshot, start.newest.index_id, after=start.newest.snapshot)
        return batch

    def mine(
        self,
        *,
        min_separation: float | None = None,
        window: Window | None = None,
        progress: bool | None = None,
        **query: Unpack[Query],
    ) -> Mined:
        """The best `limit` hits of one snapshot, up to a million, at bulk priority.

        Going down the ranking, a row is passed over if it lies nearer than `min_separation` to a
        hit that was kept. With a `window`, the result is every row around a hit. If a node fails,
        another starts again. By default a terminal or a notebook shows the `progress`.
        """
        mining, query = mined.mining_for(min_separation, window), with_fixed_sides(query)
        start, bounds = self._start_for(query), self._bounds_for(query)

        def run() -> Mined:
            request = request_for(bounds.apply(query)) | mining | {"snapshot": start.choice}
            rows, notes = self._nodes.retrying(
                lambda it: mined.receive(it.node, f"{self._path}/mine", request, progress),
                tries_all=True,
            )
            result = Mined(rows, self.name, query, mining)
            result.explain = notes.get("explain")
            start.check(result)
            bounds.check(query, result)
            return result

        result = bounds.around(run)
        if start.newest is not None:
            self._seen.add(result.snapshot, result.index_id, after=start.newest.snapshot)
        return result

    def _start_for(self, query: Query) -> Start:
        choice = request_for(query).get("snapshot")
        if choice and "at_least" not in choice:
            return Start(choice)
        newest = self._probe(query, query.get("at_least"))
        is_stale_enough = query.get("max_staleness_ms") is not None and not choice
        return Start(None if is_stale_enough else at_least(newest.snapshot).get("snapshot"), newest)

    def _bounds_for(self, query: Query) -> Bounds:
        def probe(table: str, bound: str | None) -> Snapshot | None:
            return Table(table, self._nodes, self._memory)._probe(query, bound).snapshot

        return Bounds(self.name, self._memory, probe)

    def _probe(self, query: Query, bound: SnapshotLike | None) -> Result:
        """Which snapshot answers now, after as long a wait as `query` allows."""
        waits: Any = {name: query.get(name) for name in ("max_staleness_ms", "deadline_ms")}
        return self.search(limit=0, select=[], at_least=bound, **waits)

    def _completed(self, query: Query, first: Result) -> Result:
        """No argument sets the size of the later pages, so they shrink until they fit."""
        pages, page_rows = [first], MAX_PAGE_ROWS
        while cursor := pages[-1].next_cursor:
            rest: Query = {**NO_COUNTS, "cursor": cursor, "limit": None, "side_snapshots": None}
            try:
                for page in self._export_pages(query | rest, page_rows):
                    pages.append(page)
            except TooLarge:
                if page_rows == 1:
                    raise
                page_rows = math.ceil(page_rows / 4)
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
        query, bounds = with_fixed_sides(query), self._bounds_for(query)

        def run() -> tuple[Result, Node]:
            request = request_for(bounds.apply(query))
            page, node = self._nodes.retrying(
                lambda attempt: (self._search(attempt, request), attempt.node), first
            )
            bounds.check(query, page)
            return page, node

        return bounds.around(run)

    def _pages(self, query: Query, left: int | None) -> Iterator[Result]:
        """They end once they have held the hits that are `left`."""
        page, node = self._page(query, None)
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
            page, node = self._page(query | {"cursor": page.next_cursor}, node)
        yield page

    def _export_pages(self, query: Query, page_rows: int) -> Iterator[Result]:
        if page_rows < 1:
            raise BadRequest("`page_rows` must be above 0")
        limit = query.get("limit")
        paged: Query = {"priority": "bulk", "deadline_ms": EXPORT_DEADLINE_MS, **query}
        page_rows = page_rows if limit is None else min(page_rows, limit)
        return self._pages(paged | {"limit": page_rows, "allow_partial": False}, limit)

    def _search(self, attempt: Attempt, request: dict[str, Any]) -> Result:
        choice = request.get("snapshot")
        if "cursor" in request or (choice and "at_least" not in choice):
            return self._post(attempt, request)
        if not choice:
            return self._not_going_back(attempt, request)
        # A request holds one lower bound. The caller's is most often the later one.
        seen, result = self._seen.newest(), self._post(attempt, request)
        if seen and not is_of(result.snapshot, seen):
            probe = PROBE | _staleness(request)
            seen = self._not_going_back(attempt, probe).snapshot
            if seen and not is_of(result.snapshot, seen):
                # Look for a snapshot that is known to meet both bounds.
                later = self._post(attempt, probe | {"snapshot": choice})
                if _may_be_older(later, seen):
                    raise IndexBehind(f"{attempt.node.url} may be behind an earlier answer")
                result = self._post(attempt, request | at_least(later.snapshot))
        self._seen.add(result.snapshot, result.index_id, after=seen)
        return result

    def _not_going_back(self, attempt: Attempt, request: dict[str, Any]) -> Result:
        """The caller asked for no bound, so one that can never be met is dropped."""
        while True:
            seen, expects_outage = self._seen.newest(), "max_staleness_ms" in request
            if expects_outage and (result := self._without_bound(attempt, request)) is not None:
                return result
            try:
                result = self._post(attempt, request | at_least(seen))
            except (SnapshotAbandoned, SnapshotExpired):
                if not seen or ("side_snapshots" in request and self._serves(attempt, seen)):
                    raise
                self._seen.discard(seen)
            except (IndexBehind, CatalogUnavailable) as error:
                # The wait for `seen` may have taken all the time, and would in every later call.
                attempt = attempt.prolonged()
                may_be_ours = not (expects_outage or "side_snapshots" in request)
                if may_be_ours and (result := self._without_bound(attempt, request)) is not None:
                    return result
                if not (seen and isinstance(error, IndexBehind) and self._has_left(attempt, seen)):
                    raise
                self._seen.clear()
            else:
                self._seen.add(result.snapshot, result.index_id, after=seen)
                return result

    def _without_bound(self, attempt: Attempt, request: dict[str, Any]) -> Result | None:
        """The answer, if it shows by itself that it does not go back.

        In an outage, a node may be unable to trace its snapshot to the one that was seen.
        """
        if not (seen := self._seen.newest()):
            return None
        known_for_ms = self._seen.known_for_ms()
        try:
            result = self._post(attempt, request)
        except Unreachable:
            raise
        except Error:
            return None
        is_same_table = self._seen.index_id in (None, result.index_id)
        was_head_since = (result.staleness_ms or FRESH_MS) < known_for_ms
        if not (is_same_table and (was_head_since or is_of(result.snapshot, seen))):
            return None
        self._seen.add(result.snapshot, result.index_id, after=seen)
        return result

    def _serves(self, attempt: Attempt, bound: Snapshot) -> bool:
        """Whether a refusal was about another table's snapshot than this `bound`."""
        try:
            self._post(attempt, PROBE | at_least(bound))
        except (SnapshotAbandoned, SnapshotExpired):
            return False
        return True

    def _has_left(self, attempt: Attempt, seen: Snapshot) -> bool:
        """Whether a node that has not come to `seen` never will.

        Another table has taken the name, or the catalog was restored and the table has gone on.
        """
        status = attempt.get(self._path)
        served = snapshots.parse(status["snapshot"])
        has_gone_on = served is not None and served.committed_at > seen.committed_at
        is_another = status.get("index_id") not in (None, self._seen.index_id)
        if not (is_another or has_gone_on):
            return False
        # A node that only lags may show either. Its catalog must also say that it lacks `seen`.
        try:
            self._post(attempt, PROBE | {"snapshot": {"exact": str(seen.snapshot_id)}})
        except NotFound:
            return True
        except (SnapshotAbandoned, SnapshotExpired):
            pass
        return False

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


def _staleness(request: dict[str, Any]) -> dict[str, Any]:
    return {name: ms for name, ms in request.items() if name == "max_staleness_ms"}


def _may_be_older(result: Result, seen: Snapshot | None) -> bool:
    return bool(seen and result.snapshot and not result.snapshot.surely_follows(seen))
