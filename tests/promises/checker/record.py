"""The events of a run, and what each name of the catalog stood for at each time."""

import math
from collections import defaultdict
from dataclasses import dataclass, replace


@dataclass
class Span:
    """A state can have been visible only within this time. Without a table, it is None."""

    state: dict | None
    start: float
    end: float = math.inf


class Record:
    def __init__(self, folder, events):
        self.folder, self.events = folder, defaultdict(list)
        for event in events:
            self.events[event["event"]].append(event)
        self.spans = defaultdict(lambda: [Span(None, -math.inf)])
        # Every snapshot by its id, and by metadata file the whole log, which expiry cuts short.
        self.snapshots, self.logs = {}, {}
        # Each change of the catalog, with the state before it.
        self.changes = []
        for change in self.events["catalog"]:
            self._follow(change)

    @property
    def has_consent(self):
        return self.events["settings"][0]["commits"]

    def spans_of(self, name, start, end):
        return [it for it in self.spans[name] if it.start <= end and start <= it.end]

    def states(self, name, start, end):
        return [it.state for it in self.spans_of(name, start, end) if it.state]

    def as_head(self, name, snapshot, start, end):
        """Those of the spans in which it was the head."""
        spans = self.spans_of(name, start, end)
        return [it for it in spans if it.state and it.state["head"] == snapshot]

    def during(self, event, start, end, **fields):
        overlapping = (it for it in self.events[event] if it["start"] <= end and start <= it["end"])
        return [it for it in overlapping if fields.items() <= it.items()]

    def line_of(self, snapshot):
        """It and its ancestors."""
        while snapshot:
            yield snapshot
            snapshot = self.snapshots[snapshot]["parent"]

    def descends(self, snapshot, ancestor):
        return ancestor in self.line_of(snapshot)

    def head_as_of(self, state, time_ms):
        earlier = [entry for entry in self.logs[state["file"]] if entry[0] <= time_ms]
        return earlier[-1][1] if earlier else None

    def _follow(self, change):
        old_name, name, state = change["old_name"], change["name"], change["state"]
        before = self.spans[old_name][-1].state
        self.changes.append((before, change))
        if state:
            self.snapshots |= state["snapshots"]
            cut_off = (
                [it for it in self.logs[before["file"]] if it < state["log"][0]] if before else []
            )
            self.logs.setdefault(state["file"], cut_off + state["log"])
            if name != old_name:
                self._inherit(name, state, change["end"])
            self._begin(name, state, change)
        if old_name not in (None, name):
            self._begin(old_name, None, change)

    def _inherit(self, name, state, now):
        """A renamed table or a copy has the past that it had under the other name."""
        for other, spans in list(self.spans.items()):
            if other != name and any(it.state == state for it in spans):
                past = [replace(it, end=min(it.end, now)) for it in spans if it.state]
                known = {it.start for it in self.spans[name]}
                self.spans[name][:0] = [it for it in past if it.start not in known]

    def _begin(self, name, state, change):
        self.spans[name][-1].end = change["end"]
        self.spans[name].append(Span(state, change["start"]))
