"""The arguments of a search, and the request that they make."""

import base64
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, Literal, NotRequired, Protocol, TypedDict, cast

from .errors import BadRequest
from .keys import Frame, examples_in, is_frame, plain
from .pictures import Picture, in_base64
from .snapshots import SnapshotLike, as_text, earlier_choice, id_of, side_choice


class Array(Protocol):
    """A vector of NumPy, PyArrow, PyTorch or the like."""

    def tolist(self) -> Any: ...


class Sample(TypedDict):
    """A fair order of the matches, by a hash of the `seed` and the filter columns of the `key`."""

    seed: int
    key: str | Sequence[str]


class Clips(TypedDict):
    """Each group's first rows that meet the `steps` in turn, by rising `order`.

    Without steps, each group's run of rows that is most like those that `like` picks.
    """

    by: str | Sequence[str]
    order: str
    steps: NotRequired[Sequence[str]]
    within: NotRequired[str | float | timedelta]
    """How far the last step may lie after the first."""
    among: NotRequired[Mapping[str, Sequence[int]]]
    """With an example, the only rows that may begin a clip, as their positions by data file."""


class Query(TypedDict, total=False):
    """The keyword arguments of a search. All are optional, and None stands for an absent one."""

    vector: Sequence[float] | Array | None
    """Ranks by distance to these numbers."""
    prompt: str | None
    """Ranks by distance to this text, which the column's encoder turns into a vector."""
    image: Picture | None
    """The same for a picture: its file's path or bytes, or a Pillow image."""
    like: str | Sequence[str] | Frame | None
    """Ranks by distance to the one row that a filter picks, or to the mean of several such rows.
    A table of keys or of hits stands for a filter for each of its rows."""
    combine: Literal["mean", "nearest"] | None
    """With `nearest`, a row's score is its least distance from any of the `like` rows."""
    unlike: str | Sequence[str] | Frame | None
    """Counter-examples, picked in the same way."""
    max_distance: float | None
    """Only rows whose score is at most this match."""
    vector_column: str | None
    text: str | None
    """Words that a row must hold. Without a vector, BM25 ranks."""
    text_mode: Literal["grammar", "any"] | None
    """With `any`, `text` is plain text, of which a row needs any one word."""
    text_column: str | None
    text_columns: Sequence[str] | None
    """Several text columns. A word may stand in any of them."""
    filter: str | None
    """A SQL `WHERE` expression."""
    join: Mapping[str, tuple[str, str | Sequence[str]] | Mapping[str, Any]] | None
    """Other tables by an alias, each with its key: `{"ep": ("robots.episodes", "episode_id")}`."""
    since: SnapshotLike | datetime | Mapping[str, Any] | None
    """Only rows whose key matched no row in this earlier snapshot. It may also be a time, or a
    choice such as `{"ref": "monday"}`."""
    since_key: str | Sequence[str] | None
    """The filter columns that tell which rows are the same."""
    since_now: datetime | str | None
    """What `now()` stands for in the snapshot of `since`, such as an earlier result's `now`."""
    now: datetime | str | None
    """What `now()` stands for in filters. A time without a zone is in UTC."""
    reading: dict[str, Any] | None
    """An earlier result's `reading`. The query then means what it meant there, or is refused."""
    select: Sequence[str] | None
    limit: int | None
    distinct_by: str | None
    order_by: str | None
    sample: Sample | None
    """Ranks the matches in a fair order, as in `{"seed": 7, "key": ["frame_id"]}`."""
    clips: Clips | None
    """Finds sequences. Each hit is a clip's first row, with its `start` and `end` in `_clip`."""
    rank: Literal["fusion"] | None
    vector_weight: float | None
    """How much the vector ranking counts under fusion. The default is 1."""
    text_weight: float | None
    count: bool | None
    facets: Sequence[str] | None
    group_by: str | Sequence[str] | None
    """Up to four expressions as `facets` takes them, or `floor(column / number)`."""
    aggregates: Mapping[str, str] | None
    """What to work out for each group, by name, as in `{"rate": "avg(outcome = 'failure')"}`."""
    exact: bool | None
    """Searches vectors exhaustively."""
    explain: bool | None
    allow_partial: bool | None
    deadline_ms: int | None
    """How long a node may take before the next is tried."""
    max_staleness_ms: int | None
    priority: Literal["normal", "bulk"] | None
    """Bulk queries yield to others. Exports and batches are bulk."""
    cursor: str | None
    at_least: SnapshotLike | None
    """This snapshot or a descendant. Pass a PyIceberg table to read what you wrote to it."""
    snapshot: SnapshotLike | None
    """Exactly this snapshot."""
    as_of: datetime | str | None
    """The snapshot that was the head at this time. A time without a zone is in UTC."""
    ref: str | None
    """The snapshot that this tag or branch names, also in each subquery's table that has it."""
    side_snapshots: Mapping[str, SnapshotLike | Mapping[str, Any] | None] | None
    """For the tables that subqueries read: an earlier result's `side_snapshots`, or for each table
    a snapshot, or a choice such as `{"ref": "reviewed"}`."""


# The arguments that make up one field of the request, and their names there.
_PARTS = {
    "vector": ("vector", "values"),
    "prompt": ("vector", "prompt"),
    "image": ("vector", "image"),
    "like": ("vector", "like"),
    "combine": ("vector", "combine"),
    "unlike": ("vector", "unlike"),
    "max_distance": ("vector", "max_distance"),
    "vector_column": ("vector", "column"),
    "text": ("text", "query"),
    "text_mode": ("text", "mode"),
    "vector_weight": ("weights", "vector"),
    "text_weight": ("weights", "text"),
    "text_column": ("text", "column"),
    "text_columns": ("text", "columns"),
    "since": ("since", "snapshot"),
    "since_key": ("since", "key"),
    "since_now": ("since", "now"),
    "at_least": ("snapshot", "at_least"),
    "snapshot": ("snapshot", "exact"),
    "ref": ("snapshot", "ref"),
    "as_of": ("snapshot", "as_of"),
}
# What only the first page of a ranking asks for.
NO_COUNTS: Query = {"count": None, "facets": None, "group_by": None, "aggregates": None}
SNAPSHOT_NAMES = [name for name, (field, _) in _PARTS.items() if field == "snapshot"]


def request_for(query: Query) -> dict[str, Any]:
    """The body of a search. The service checks it."""
    request: dict[str, Any] = {}
    for name, value in fixed(query).items():
        if name not in Query.__optional_keys__:
            raise TypeError(f"unexpected keyword argument {name!r}")
        if name in ("at_least", "snapshot") and value is not None:
            value = id_of(value)
            if value is None and name == "snapshot":
                raise BadRequest("snapshot: the table has none")
        if value is None:
            continue
        value = as_text(value)
        if name == "vector":
            value = _one_vector(value)
        if name == "clips" and isinstance(value, Mapping):
            value = {part: as_length(it) for part, it in value.items()}
        if name == "image":
            value = in_base64(value)
        if name in _PARTS:
            field, part = _PARTS[name]
            request.setdefault(field, {})[part] = value
        else:
            request[name] = value
    if len(request.get("snapshot", ())) > 1:
        raise BadRequest("give only one of `at_least`, `snapshot`, `ref` and `as_of`")
    return request


def as_length(value: Any) -> Any:
    if isinstance(value, timedelta):
        # Those of pandas can be finer.
        nanos = getattr(value, "nanoseconds", 0)
        return (
            f"{value // timedelta(microseconds=1)} microseconds"
            + f" {nanos} nanoseconds" * bool(nanos)
        )
    return value


def refuse(query: Query, names: Iterable[str], reason: str) -> None:
    """Refuses the arguments of these `names`, which a call would otherwise have to ignore."""
    for name in names:
        value = query.get(name)
        if value is not None and value is not False:
            raise BadRequest(f"`{name}` {reason}")


def fixed(query: Query) -> Query:
    return all_fixed([query])[0]


def all_fixed(queries: list[Query]) -> list[Query]:
    """The `queries` with what their tables stand for now. A call reads each once, since a table of
    examples may be a stream or a sample, and the head of one in `side_snapshots` may move."""
    examples: dict[int, list[str]] = {}

    def read(name: str, value: Any) -> Any:
        if name == "side_snapshots" and value is not None:
            return {table: side_choice(it) for table, it in value.items()}
        if name == "join" and value is not None:
            return {alias: _joined_table(it) for alias, it in value.items()}
        if name == "since" and value is not None:
            return earlier_choice(value)
        if name not in ("like", "unlike") or not is_frame(value):
            return value
        if id(value) not in examples:
            examples[id(value)] = examples_in(value)
        return examples[id(value)]

    return [cast(Query, {name: read(name, value) for name, value in it.items()}) for it in queries]


def _joined_table(joined: Any) -> Any:
    is_pair = isinstance(joined, tuple | list) and len(joined) == 2
    return dict(zip(["table", "on"], joined, strict=True)) if is_pair else joined


def within(shared: Query, own: Query) -> Query:
    """A batch's query. Its `own` arguments go before the `shared` ones, table by table in
    `side_snapshots` and `join`. Both filters hold, and a blank one is none."""
    query: Any = {**shared, **{name: value for name, value in own.items() if value is not None}}
    given = [it.get("filter") for it in (shared, own)]
    filters = [it for it in given if it is not None and str(it).strip()]
    for name in ("side_snapshots", "join"):
        if shared.get(name) and own.get(name):
            query[name] = {**cast(Any, shared.get(name)), **query[name]}
    if filters:
        query["filter"] = " AND ".join(map(_enclosed, filters)) if filters[1:] else filters[0]
    return cast(Query, query)


_TOKEN = re.compile(r"""'[^']*'|"[^"]*"|--[^\n]*|/\*|[()]""")
_COMMENT_TOKEN = re.compile(r"/\*|\*/")


def _enclosed(condition: Any) -> str:
    """`condition` in parentheses. One such as `a) OR (b` would undo what it is joined with."""
    text, at, depth, comments = str(condition), 0, 0, 0
    # Comments nest, and quotes mean nothing within them.
    while token := (_COMMENT_TOKEN if comments else _TOKEN).search(text, at):
        at = token.end()
        comments += {"/*": 1, "*/": -1}.get(token[0], 0)
        depth += {"(": 1, ")": -1}.get(token[0], 0)
        if depth < 0:
            raise BadRequest(
                f"filter: it closes a parenthesis that is not open: {condition!s:.200}"
            )
    # A line break ends any comment.
    return f"({condition}\n)"


def query_for(request: dict[str, Any]) -> Query:
    """The arguments that make `request`."""
    nested = {field for field, _ in _PARTS.values()}
    query = {name: value for name, value in request.items() if name not in nested}
    for name, (field, part) in _PARTS.items():
        if part in request.get(field, {}):
            query[name] = request[field][part]
    if not query.get("image", "data:").startswith("data:"):
        query["image"] = base64.b64decode(query["image"])
    return cast(Query, query)


def encode(request: Any) -> str:
    try:
        return json.dumps(request, separators=(",", ":"), allow_nan=False, default=plain)
    except ValueError as cause:
        raise BadRequest("vector: its values, `max_distance` and weights must be finite") from cause


def _one_vector(vector: Any) -> Any:
    """Takes it out of a batch of one, which is what an encoder gives for one prompt."""
    values = vector if isinstance(vector, Sequence) else plain(vector)
    first = values[0] if isinstance(values, Sequence) and values else None
    if not isinstance(first, list | tuple) and getattr(first, "ndim", 0) == 0:
        return values
    if len(values) > 1:
        raise BadRequest(f"vector.values: give one vector, not a batch of {len(values)}")
    return first
