"""Many queries on one snapshot."""

import json
from collections.abc import Callable, Sequence
from typing import Any

import pyarrow as pa
from tqdm.auto import tqdm

from .errors import BadRequest, Error, TemporaryError, error_of
from .nodes import Attempt, Nodes
from .query import Query, encode, request_for
from .result import Result
from .snapshots import Snapshot

# What one request holds, within the service's limits.
REQUEST_QUERIES, REQUEST_BYTES = 100_000, 32 << 20


class Batch:
    """The answers to many queries, all from one snapshot."""

    def __init__(self) -> None:
        self.snapshot: Snapshot | None = None
        self.results: dict[int, Result] = {}
        """Each answer, by its query's place among those that were given, and in that order."""
        self.errors: dict[int, Error] = {}
        """With `skip_errors`, why each of the other queries failed."""
        self._no_hits: Result | None = None
        """If no query was answered, a result that has the columns which theirs would have had."""

    @property
    def unfinished(self) -> list[int]:
        """The places of the queries that have more hits than their results hold."""
        return [index for index, it in self.results.items() if it.next_cursor or it.truncated]

    def to_arrow(self) -> pa.Table:
        """The hits of all queries. `_query` holds the place of each hit's query.

        It gets more underscores if the table has a column of that name.
        """
        name, results = "_query", {0: self._no_hits} if self._no_hits is not None else self.results
        while any(name in result.to_arrow().column_names for result in results.values()):
            name = f"_{name}"
        tables = [
            result.to_arrow().append_column(name, pa.repeat(index, len(result)))
            for index, result in results.items()
        ]
        hits = pa.concat_tables(tables or [pa.table({})], promote_options="default")
        return hits.replace_schema_metadata()

    def __getitem__(self, index: int) -> Result:
        """The answer to one query. If that failed, its error is raised."""
        index = range(len(self))[index]
        if index in self.errors:
            raise self.errors[index]
        return self.results[index]

    def __len__(self) -> int:
        return len(self.results) + len(self.errors)


class Sender:
    """Sends the queries that still lack an answer, until none does."""

    def __init__(
        self,
        path: str,
        shared: Callable[[], dict[str, Any]],
        skips_errors: bool,
        complete: Callable[[int, Result], Result],
    ) -> None:
        """`complete` makes a query's result of its first page."""
        self._path, self._skips_errors, self._complete = path, skips_errors, complete
        self._shared, self._resume = shared, dict[str, Any]()
        self._pending: dict[int, str] = {}
        # The last error of each pending query that has had one.
        self._setbacks: dict[int, Error] = {}
        self._batch = Batch()

    def run(self, queries: Sequence[Query], nodes: Nodes, shows_progress: bool | None) -> Batch:
        for index, query in enumerate(queries):
            try:
                self._pending[index] = encode(request_for(query))
            except BadRequest as error:
                self._fail(index, error)
        hidden = None if shows_progress is None else not shows_progress
        with tqdm(total=len(self._pending), unit="query", disable=hidden) as bar:
            try:
                while self._pending:
                    nodes.retrying(lambda attempt: self._send(attempt, bar), tries_all=True)
            except TemporaryError as error:
                if not (self._skips_errors and self._batch.results):
                    raise
                for index in self._pending:
                    self._fail(index, self._setbacks.get(index, error))
        self._batch.results = dict(sorted(self._batch.results.items()))
        self._batch.errors = dict(sorted(self._batch.errors.items()))
        return self._batch

    def _send(self, attempt: Attempt, bar: Any) -> None:
        """Fails only if it settles no query, so that the time for retries counts from the last."""
        indexes, unsettled = self._next_indexes(), len(self._pending)
        queries = ",".join(self._pending[index] for index in indexes)
        shared = self._shared() | self._resume
        fields = [f'"{name}":{encode(value)}' for name, value in shared.items()]
        body = "{" + ",".join([*fields, f'"queries":[{queries}]']) + "}"
        failure: Error = TemporaryError(f"{attempt.node.url} left queries unanswered")
        try:
            for answer in attempt.node.stream(self._path, body.encode()):
                index = indexes[int(answer.schema.metadata[b"index"])]
                try:
                    self._keep(index, self._complete(index, _result_in(answer, attempt.node.url)))
                    self._resume["resume"] = json.loads(answer.schema.metadata[b"resume"])
                except TemporaryError as error:
                    self._setbacks[index], failure = error, _of_query(index, error)
                    continue
                except Error as error:
                    self._fail(index, error)
                del self._pending[index]
                bar.update()
        except TemporaryError as error:
            failure = error
        if len(self._pending) == unsettled:
            raise failure

    def _next_indexes(self) -> list[int]:
        indexes, size = list[int](), 0
        for index, request in self._pending.items():
            if size > REQUEST_BYTES or len(indexes) == REQUEST_QUERIES:
                break
            indexes.append(index)
            size += len(request)
        return indexes

    def _keep(self, index: int, result: Result) -> None:
        if self._batch.results and result.snapshot != self._batch.snapshot:
            raise Error("it was read with another snapshot or schema than the queries before it")
        self._batch.snapshot, self._batch.results[index] = result.snapshot, result

    def _fail(self, index: int, error: Error) -> None:
        if not self._skips_errors:
            raise _of_query(index, error) from None
        self._batch.errors[index] = _of_query(index, error)


def _result_in(answer: pa.Table, url: str) -> Result:
    if refusal := answer.schema.metadata.get(b"error"):
        raise error_of(url, json.loads(refusal))
    return Result(answer)


def _of_query(index: int, error: Error) -> Error:
    return type(error)(f"query {index}: {error}")
