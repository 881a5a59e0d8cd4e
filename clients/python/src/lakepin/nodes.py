"""HTTP to any of a cluster's query nodes, with retries."""

import itertools
import json
import os
import random
import re
import ssl
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any, TypeVar, cast

import pyarrow as pa
import urllib3

from .bearer import Token
from .errors import Error, TemporaryError, Unreachable, error_in
from .per_process import PerProcess
from .query import encode

ARROW_STREAM = "application/vnd.apache.arrow.stream"
HEADERS = {"Accept": ARROW_STREAM, "Content-Type": "application/json", "Lakepin-Progress": "true"}
# Arrow takes the end of its input for this mark, so it would pass a stream that has lost hits.
END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"
ENDED_EARLY = "the reply ended before its answer did"
DEFAULT_DEADLINE_MS = 5_000
LONGEST_DEADLINE_S = 60.0
CONNECT_S = 2.0
# A node answers by the query's deadline, so one that is silent for this much longer is stuck.
GRACE_S = 2.0
AVOID_UNREACHABLE_S = 10.0
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.05, 2.0
KEPT_CONNECTIONS = 32

T = TypeVar("T")


class _Body:
    """A reply as a file for Arrow, which fails where it has fewer bytes than are asked for."""

    closed = False

    def __init__(
        self, reply: urllib3.BaseHTTPResponse, copy: Callable[[bytes], object] = len
    ) -> None:
        self._reply, self._copy = reply, copy

    def read(self, size: int) -> bytes:
        if len(data := self._reply.read(size)) < size:
            raise urllib3.exceptions.ProtocolError(ENDED_EARLY)
        self._copy(data)
        return data


class Node:
    """One query node, or a load balancer before several."""

    def __init__(self, url: str, token: Token, ca_file: str | None, client: str | None) -> None:
        scheme = "https" if ca_file else "http"
        url = url if "://" in url else f"{scheme}://{url}"
        # A user and a password are never sent, and errors show the URL.
        self.url = re.sub("://[^/]*@", "://", url, count=1).rstrip("/")
        self.avoid_until = 0.0
        try:
            address = urllib3.util.parse_url(self.url)
        except urllib3.exceptions.LocationValueError as cause:
            raise Error(f"{self.url} is not an HTTP URL") from cause
        if not address.host or address.scheme not in ("http", "https"):
            raise Error(f"{self.url} is not an HTTP URL")
        self._prefix = address.path or ""
        self._token = token
        self._headers = HEADERS | ({"X-Lakepin-Client": _in_header(client)} if client else {})
        tls = {"ca_certs": ca_file} if address.scheme == "https" else {}
        if tls and ca_file and not os.path.isfile(ca_file):
            raise Error(f"`ca_file` names no file: {ca_file}")
        options = {"maxsize": KEPT_CONNECTIONS, "retries": False, **tls}
        self._pool = PerProcess(partial(urllib3.connection_from_url, self.url, **options))

    @property
    def pool(self) -> urllib3.HTTPConnectionPool:
        return self._pool.get()

    def __getstate__(self) -> dict[str, Any]:
        # Another machine has another monotonic clock.
        return self.__dict__ | {"avoid_until": 0.0}

    def call(self, path: str, body: bytes | None, wait_s: float) -> bytes:
        """Posts `body`, or gets `path` if there is none."""
        try:
            if answer := self._open(path, body, wait_s, preload_content=True).data:
                return answer
            raise urllib3.exceptions.ProtocolError("the reply ended within its headers")
        except urllib3.exceptions.HTTPError as cause:
            self.avoid_until = time.monotonic() + AVOID_UNREACHABLE_S
            raise Unreachable(f"{self.url}: {cause}") from cause

    def stream(self, path: str, body: bytes) -> Iterator[pa.Table]:
        """Posts a batch, and gives each query's Arrow stream as it comes.

        Its metadata also holds the batch's `resume`.
        """
        try:
            with self._open(path, body, LONGEST_DEADLINE_S, preload_content=False) as reply:
                resume = {"resume": json.dumps(reply.headers.get("Lakepin-Resume"))}
                while True:
                    answer = pa.ipc.open_stream(_Body(reply)).read_all()
                    if b"done" in answer.schema.metadata:
                        return
                    yield answer.replace_schema_metadata(answer.schema.metadata | resume)
        except (urllib3.exceptions.HTTPError, pa.ArrowException, OSError) as cause:
            self.avoid_until = time.monotonic() + AVOID_UNREACHABLE_S
            raise Unreachable(f"{self.url}: {cause}") from cause

    def mine(
        self, path: str, request: dict[str, Any], copy: Callable[[bytes], object]
    ) -> Iterator[tuple[pa.RecordBatch, Any]]:
        """Posts `request`, and gives each batch with its metadata. `copy` gets the bytes."""
        body, deadline_ms = encode(request).encode(), request.get("deadline_ms")
        is_valid = isinstance(deadline_ms, int | float) and deadline_ms > 0
        wait_s = cast(float, deadline_ms) / 1e3 if is_valid else LONGEST_DEADLINE_S
        try:
            with self._open(path, body, wait_s, preload_content=False) as reply:
                yield from pa.ipc.open_stream(
                    _Body(reply, copy)
                ).iter_batches_with_custom_metadata()
                reply.drain_conn()
        except (urllib3.exceptions.HTTPError, pa.ArrowException) as cause:
            self.avoid_until = time.monotonic() + AVOID_UNREACHABLE_S
            raise Unreachable(f"{self.url}: {cause}") from cause

    def _open(
        self, path: str, body: bytes | None, wait_s: float, *, preload_content: bool
    ) -> urllib3.BaseHTTPResponse:
        """A successful reply. A token that is refused is renewed once."""

        def send(token: str | None) -> urllib3.BaseHTTPResponse:
            return self.pool.urlopen(
                "GET" if body is None else "POST",
                self._prefix + path,
                body,
                self._headers | ({"Authorization": f"Bearer {token}"} if token else {}),
                timeout=urllib3.Timeout(connect=CONNECT_S, read=wait_s + GRACE_S),
                preload_content=preload_content,
            )

        try:
            reply = send(token := self._token.current())
        except urllib3.exceptions.SSLError as error:
            if isinstance(error.args[0], ssl.SSLCertVerificationError):
                raise Error(f"{self.url} has a certificate that is not trusted: {error}") from error
            raise
        if reply.status == 401 and (renewed := self._token.renewed(token)) != token:
            reply.drain_conn()
            reply = send(renewed)
        if reply.status != 200:
            raise error_in(self.url, reply.status, reply.data)
        return reply


@dataclass(frozen=True)
class Attempt:
    """One node's turn at a call that must end by the monotonic time `ends_at`."""

    node: Node
    ends_at: float
    first_since: float | None = None
    """When it began, if it is the call's first. That is no retry, so it gets a whole deadline."""

    def get(self, path: str) -> Any:
        return json.loads(self.node.call(path, None, self._allowed_ms(DEFAULT_DEADLINE_MS) / 1e3))

    def post(self, path: str, request: dict[str, Any]) -> bytes:
        is_by_example = "clips" in request and "vector" in request
        usual_ms = int(LONGEST_DEADLINE_S * 1e3) if is_by_example else DEFAULT_DEADLINE_MS
        deadline_ms = self._allowed_ms(request.get("deadline_ms", usual_ms))
        body = encode(request | {"deadline_ms": deadline_ms})
        return self.node.call(path, body.encode(), deadline_ms / 1e3)

    def prolonged(self) -> "Attempt":
        """This turn, with the time for a few short requests even if the call's is up."""
        return replace(self, ends_at=max(self.ends_at, time.monotonic() + GRACE_S))

    def is_over(self, deadline_ms: int) -> bool:
        return time.monotonic() >= self._end_for(deadline_ms)

    def _allowed_ms(self, deadline_ms: int) -> int:
        left_ms = int((self._end_for(deadline_ms) - time.monotonic()) * 1e3)
        return min(max(1, left_ms), deadline_ms)

    def _end_for(self, deadline_ms: int) -> float:
        if self.first_since is None:
            return self.ends_at
        return max(self.ends_at, self.first_since + min(LONGEST_DEADLINE_S, deadline_ms / 1e3))


class Nodes:
    """Spreads calls over nodes, and moves on from one that fails."""

    def __init__(self, nodes: Sequence[Node], timeout_s: float) -> None:
        self._nodes, self._timeout_s = list(nodes), timeout_s
        self._turns = PerProcess(partial(_turns_among, len(nodes)))

    def retrying(
        self, call: Callable[[Attempt], T], first: Node | None = None, *, tries_all: bool = False
    ) -> T:
        """Tries each node from `first` on, pauses, and goes round again until the time is up.

        With `tries_all`, the first round is finished even if one silent node takes all the time.
        """
        began_at = time.monotonic()
        ends_at, pause_s = began_at + self._timeout_s, FIRST_PAUSE_S
        failure: TemporaryError | None = None
        while True:
            for node in self._in_turn(first):
                if failure and not tries_all and time.monotonic() >= ends_at:
                    raise failure
                try:
                    return call(Attempt(node, ends_at, None if failure else began_at))
                except Unreachable as error:
                    # What a node said tells more than another's silence.
                    failure = error if isinstance(failure, Unreachable | None) else failure
                except TemporaryError as error:
                    failure = error
            time.sleep(max(0, min(random.uniform(0.5, 1) * pause_s, ends_at - time.monotonic())))
            pause_s, tries_all = min(2 * pause_s, LONGEST_PAUSE_S), False

    def at_random(self) -> Node:
        return random.choice(self._nodes)

    def close(self) -> None:
        for node in self._nodes:
            node.pool.close()

    def _in_turn(self, start: Node | None) -> list[Node]:
        """All nodes from `start` or the next in turn, with the lately unreachable ones last."""
        now = time.monotonic()
        first = self._nodes.index(start) if start else next(self._turns.get()) % len(self._nodes)
        rotated = self._nodes[first:] + self._nodes[:first]
        return sorted(rotated, key=lambda node: node.avoid_until > now)


def _in_header(name: str) -> str:
    """A node reads a name as UTF-8, and Python writes a header as Latin-1."""
    if not name.strip() or re.search(r"[\x00-\x1f\x7f]", name):
        raise Error("`client` must not be blank, or hold a control character")
    return name.strip().encode().decode("latin-1")


def _turns_among(nodes: int) -> Iterator[int]:
    return itertools.count(random.randrange(nodes))
