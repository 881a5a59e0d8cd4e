"""Which snapshot, schema and definition may answer a request."""

import math
from dataclasses import dataclass
from datetime import datetime

from ..tables import COPY, LABELS
from .promises import Promise, require
from .record import Record
from .truth import scan_of

FRESH_SECONDS = 60


@dataclass
class Choice:
    """What one request asks of one table."""

    record: Record
    name: str
    how: str | None
    value: str | None
    # Only a repeat names one.
    schema_id: int | None
    staleness_seconds: float
    sent: float
    received: float

    @property
    def is_of_head(self):
        return self.how in (None, "at_least")

    @property
    def since(self):
        return self.sent - self.staleness_seconds

    def recent_states(self):
        """Those that a node may take for the present one."""
        seconds = self.staleness_seconds if self.is_of_head else FRESH_SECONDS
        return self.record.states(self.name, min(self.since, self.sent - seconds), self.received)

    def present_states(self):
        return self.record.states(self.name, self.sent, self.received)

    def snapshot_in(self, state):
        match self.how:
            case "exact":
                return self.value
            case "ref":
                return state["refs"].get(self.value)
            case "as_of":
                time_ms = round(datetime.fromisoformat(self.value).timestamp() * 1000)
                return self.record.head_as_of(state, time_ms)
        return state["head"]

    def columns_in(self, state):
        own = self.record.snapshots.get(self.snapshot_in(state), state)
        return state["schemas"].get(str((state if self.is_of_head else own)["schema_id"]), {})

    def check(self, named):
        """Checks what an answer names, and returns its scan."""
        record, snapshot, schema = self.record, named["id"], named["schema_id"]
        ever = reversed(record.states(self.name, -math.inf, self.received))
        with_both = (
            it for it in ever if snapshot in it["snapshots"] and str(schema) in it["schemas"]
        )
        state = next(with_both, None)
        require(state, Promise.COMMITTED, self.name, "never had", named)
        committed = record.snapshots[snapshot]
        require(named["sequence_number"] == committed["sequence_number"], Promise.COMMITTED, named)
        states = [it for it in self.recent_states() if self.snapshot_in(it) == snapshot]
        if self.is_of_head:
            require(
                any(it["schema_id"] == schema for it in states), Promise.FRESH, self.name, named
            )
            require(not self.how or record.descends(snapshot, self.value), Promise.AT_LEAST, named)
        else:
            if self.how == "as_of":
                states = [it for it in self.present_states() if self.snapshot_in(it) == snapshot]
            wanted = committed["schema_id"] if self.schema_id is None else self.schema_id
            require(states and schema == wanted, Promise.NAMED, self.name, named)
        return scan_of(record, state, snapshot, schema)

    def check_staleness(self, answer):
        seconds = answer.get("staleness_ms", FRESH_SECONDS * 1000) / 1000
        claimed = self.name, answer["snapshot"]["id"], self.sent - seconds, self.received
        require(not self.is_of_head or self.record.as_head(*claimed), Promise.STALENESS, seconds)

    def definitions(self, snapshot):
        """Those that may serve it. An alter takes over some time between its start and its end."""
        if self.how == "ref":
            spans = self.record.during("keep", -math.inf, math.inf, tag=self.value)
            start, end = spans[0]["start"], spans[0]["end"]
        else:
            since = self.since if self.is_of_head else -math.inf
            spans = self.record.as_head(self.name, snapshot, since, self.received)
            # Nothing is promised of a branch's snapshot, which was never the head.
            start = max(min((it.start for it in spans), default=-math.inf), since)
            end = min(max((it.end for it in spans), default=math.inf), self.received)
        alters = self.record.events["definition"]
        alters = [it for it in alters if (it["name"] == COPY) == (self.name == COPY)]
        ends = [it["end"] for it in alters[1:]] + [math.inf]
        reigns = zip(alters, ends, strict=False)
        return [it["definition"] for it, until in reigns if it["start"] <= end and start <= until]


def choices_of(record, name, request, exchange):
    """That of the searched table, and then that of its subquery's table, if it has one."""
    asked = {name: request.get("snapshot")}
    if LABELS in request.get("filter", ""):
        usual = asked[name] if "as_of" in (asked[name] or {}) else None
        asked[LABELS] = request.get("side_snapshots", {}).get(LABELS, usual)
    seconds = request.get("max_staleness_ms", FRESH_SECONDS * 1000) / 1000
    times = seconds, exchange["sent"], exchange["received"]
    choices = []
    for table, it in asked.items():
        schema_id = request.get("reading", {}).get("schema_id") if table == name else None
        if it and "id" in it:
            it, schema_id = {"exact": it["id"]}, it["schema_id"]
        [(how, value)] = (it or {None: None}).items()
        choices.append(Choice(record, table, how, value, schema_id, *times))
    return choices


def optional_columns(request):
    """The columns that it needs, of those that alters add and remove."""
    needs = {
        "site": "site" in request.get("filter", ""),
        "task": request.get("text", {}).get("column") == "task",
    }
    return [column for column, is_needed in needs.items() if is_needed]


def definition_shown(request, answer):
    """What an answer shows of its index's definition."""
    shown = dict.fromkeys(optional_columns(request), True)
    return shown | ({"metric": answer["reading"]["vector"][0]["by"]} if "vector" in request else {})
