"""Whether an error is true."""

import math
import re
from dataclasses import replace

import pyarrow.compute as pc

from ..tables import COPY
from .promises import Promise, require
from .truth import scan_of
from .versions import FRESH_SECONDS, optional_columns

WORTH_A_RETRY = {
    "overloaded": 429,
    "index_behind": 503,
    "catalog_unavailable": 503,
    "store_unavailable": 503,
    "node_unavailable": 503,
    "encoder_unavailable": 503,
    "deadline_exceeded": 504,
}
FINAL = {"bad_request": 400, "not_found": 404, "snapshot_abandoned": 409, "snapshot_expired": 410}
CURSOR_SECONDS = 70


def is_final(status, error):
    """An error in a batch or a stream comes with the status 200."""
    statuses = WORTH_A_RETRY | FINAL
    is_documented = error["code"] in statuses and status in (200, statuses[error["code"]])
    require(is_documented and error["message"], Promise.ERRORS, status, error)
    return error["code"] in FINAL


def check_refusal(choices, request, error):
    """Returns what it shows of the index's definition."""
    main, code = choices[0], error["code"]
    promise = Promise.KEPT if main.how == "ref" else Promise.ERRORS
    if code != "bad_request":
        require(any(code in true_errors(it) for it in choices), promise, error)
        return {}
    if error["message"].startswith("reading"):
        require(main.how == "exact" and may_have_changed(main), Promise.REPEATS, error)
        return {}
    if missing := re.search(r"there is no column `(\w+)`", error["message"]):
        is_true = any(missing[1] not in main.columns_in(it) for it in main.recent_states())
        require(is_true, promise, error)
        return {}
    for column in optional_columns(request):
        if f"`{column}` is not" in error["message"]:
            snapshots = {main.snapshot_in(it) for it in main.recent_states()}
            if main.how == "at_least":
                snapshots = {it for it in snapshots if main.record.descends(it, main.value)}
            is_true = any(not it[column] for one in snapshots for it in main.definitions(one))
            require(is_true, Promise.KEPT if main.how == "ref" else Promise.ALTERS, error)
            return {column: False}
    require("like" in error["message"] and lacks_example(main, request), Promise.ERRORS, error)
    return {}


def true_errors(choice):
    record, name = choice.record, choice.name
    lately = choice.sent - FRESH_SECONDS, choice.received
    was_absent = any(not it.state for it in record.spans_of(name, *lately))
    if was_absent or record.during("unindexed", *lately, name=name):
        yield "not_found"
    meanwhile = choice.sent, choice.received
    if record.during("unindexed", *meanwhile, name=name) or record.during("index lost", *lately):
        # The files of its version may be gone.
        yield "snapshot_expired"
    for state in choice.present_states():
        snapshot = choice.snapshot_in(state)
        if choice.how == "at_least":
            yield from true_errors_of_at_least(choice, state)
        elif snapshot not in state["snapshots"]:
            yield from ["snapshot_expired", "not_found"]
        elif choice.how in ("exact", "as_of") and is_older_than_index(choice, snapshot):
            yield "not_found"


def true_errors_of_at_least(choice, state):
    """It may get `snapshot_expired` only where the history between it and the head is lost."""
    record, wanted, before = choice.record, choice.value, (-math.inf, choice.received)
    line = list(record.line_of(state["head"]))
    if wanted not in line:
        yield "snapshot_abandoned"
    has_gap = wanted not in line or not state["snapshots"].keys() >= {
        *line[: line.index(wanted) + 1]
    }
    losses = record.during("index lost", *before) + record.during("undo", *before, kind="replace")
    if has_gap and (losses or choice.name == COPY):
        yield "snapshot_expired"


def is_older_than_index(choice, snapshot):
    record, until = choice.record, (-math.inf, choice.received)
    creations = record.during("definition", *until, is_first=True)
    own = [it for it in creations if it["name"] == choice.name] or creations[:1]
    return all(it.end < own[-1]["end"] for it in record.as_head(choice.name, snapshot, *until))


def may_have_changed(choice):
    """Whether its snapshot was the head under several definitions or schemas."""
    spans = choice.record.as_head(choice.name, choice.value, -math.inf, choice.received)
    schemas = {it.state["schema_id"] for it in spans}
    schemas.add(choice.record.snapshots[choice.value]["schema_id"])
    return len(schemas) > 1 or len(choice.definitions(choice.value)) > 1


def lacks_example(choice, request):
    """Whether a snapshot that might have answered lacks an example's row, or its vector."""
    vector, ids = request.get("vector", {}), set()
    for filters in (vector.get("like", []), vector.get("unlike", [])):
        ids |= {int(it.split()[-1]) for it in ([filters] if isinstance(filters, str) else filters)}
    usable = pc.field("frame_id").isin(ids) & pc.field("embedding").is_valid()
    chosen = ((choice.snapshot_in(it), it) for it in reversed(choice.recent_states()))
    states = {snapshot: it for snapshot, it in chosen if snapshot in it["snapshots"]}
    scans = (
        scan_of(choice.record, it, snapshot, it["schema_id"]) for snapshot, it in states.items()
    )
    return ids and any(len(scan.rows.filter(usable)) < len(ids) for scan in scans)


def has_lost_a_head(choice, until):
    """Without commits, work ends with its snapshot, which may be any that was a recent head."""
    heads = {it["head"] for it in choice.recent_states()}
    states = choice.record.states(choice.name, until, until)
    return not choice.record.has_consent and any(heads - it["snapshots"].keys() for it in states)


def check_end_of_cursor(choices, snapshot, page):
    """`choices` and `snapshot` are those of the first page."""
    error, main = page["answer"]["error"], choices[0]
    record, since = main.record, (main.since, page["received"])
    if any(not it.state for one in choices for it in record.spans_of(one.name, *since)):
        return
    if record.during("unindexed", *since, name=main.name):
        return
    require(error["code"] == "snapshot_expired", Promise.ERRORS, error)
    # The known issue B3: an expiry can end a cursor on a named snapshot.
    named = (replace(it, received=page["received"]) for it in choices if not it.is_of_head)
    if any("snapshot_expired" in true_errors(it) for it in named):
        return
    # A limit: a replace or a restore can remove lakepin's tags, and an expiry can follow.
    undoings = {it["kind"] for it in record.during("undo", *since)}
    has_expired = any(
        snapshot not in it["snapshots"]
        for it in record.states(main.name, main.sent, page["received"])
    )
    if has_expired and (undoings & {"replace", "restore"} or not record.has_consent):
        return
    if any(has_lost_a_head(side, page["received"]) for side in choices[1:]):
        return
    is_owed = page["received"] < main.sent + CURSOR_SECONDS
    require(not is_owed or record.during("index lost", *since), Promise.CURSOR, error)
