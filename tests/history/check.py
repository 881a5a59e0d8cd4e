"""Holds a record against the promises."""

import math
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import islice

from .answers import (
    AVAILABLE,
    COVERED,
    ERRORS,
    EXACT,
    FRESH,
    RESUMES,
    SNAPSHOT,
    Violation,
    check_answer,
    require,
)
from .owed import Owed
from .record import Timeline, read
from .rig import FULL_HOLD_SECONDS, SPAWN
from .scan import Archive

FRESH_SECONDS, LEAST_RECALL, EXAMPLES_KEPT = 60, 0.95, 3
# Recall is a mean. A kind with fewer answers than this is judged as if the rest were perfect.
RECALL_SAMPLE = 20
# Of the queries that are owed an answer. Fewer than the sample are judged as if the rest got one.
MOST_REFUSED, OWED_SAMPLE = 0.01, 300
WORTH_A_RETRY = {429, 503, 504}
STATUSES = {
    "bad_request": 400,
    "not_found": 404,
    "snapshot_abandoned": 409,
    "snapshot_expired": 410,
    "overloaded": 429,
    "index_behind": 503,
    "catalog_unavailable": 503,
    "store_unavailable": 503,
    "node_unavailable": 503,
    "deadline_exceeded": 504,
}


@dataclass
class Report:
    outcomes: Counter = field(default_factory=Counter)
    violations: Counter = field(default_factory=Counter)
    examples: dict = field(default_factory=dict)
    recall_sums: Counter = field(default_factory=Counter)
    recall_counts: Counter = field(default_factory=Counter)
    # The pairs of node and snapshot that were answered after the faults had ended.
    resumed: set = field(default_factory=set)
    snapshots: set = field(default_factory=set)
    oldest_seconds: float = 0
    # The outcomes of the queries that were owed an answer: "answered", or a code worth a retry.
    owed: Counter = field(default_factory=Counter)

    def note(self, violation, example):
        self.violations[str(violation)] += 1
        examples = self.examples.setdefault(str(violation), [])
        examples += [example][: EXAMPLES_KEPT - len(examples)]

    def add(self, other):
        for name in ["outcomes", "violations", "examples", "recall_sums", "recall_counts"]:
            getattr(self, name).update(getattr(other, name))
        self.owed += other.owed
        self.resumed |= other.resumed
        self.snapshots |= other.snapshots
        self.oldest_seconds = max(self.oldest_seconds, other.oldest_seconds)

    def recalls(self):
        return {kind: self.recall_sums[kind] / count for kind, count in self.recall_counts.items()}

    def misses_too_much(self, kind):
        count = self.recall_counts[kind]
        padding = max(RECALL_SAMPLE - count, 0)
        return (self.recall_sums[kind] + padding) / (count + padding) < LEAST_RECALL

    def refuses_too_much(self):
        refused = self.owed.total() - self.owed["answered"]
        return refused > MOST_REFUSED * max(self.owed.total(), OWED_SAMPLE)


class Checker:
    def __init__(self, folder):
        self.timeline, self.events = Timeline(folder), defaultdict(list)
        self.archive = Archive(folder, self.timeline.schemas[0])
        for event in read(folder / "events.zst"):
            self.events[event["event"]].append(event)
        [self.launch] = self.events["launch"]
        self.owed = Owed(self.events, self.launch["indexers"])
        self.calm_at = min((event["at"] for event in self.events["calm"]), default=math.inf)

    def exchanges(self, exchanges):
        report = Report()
        for exchange in exchanges:
            try:
                report.outcomes[self.exchange(exchange, report)] += 1
            except Violation as violation:
                report.note(violation, exchange)
            except (KeyError, TypeError) as error:
                report.note(Violation(ERRORS, f"a malformed reply: {error!r}"), exchange)
        return report

    def exchange(self, exchange, report):
        """Raises `Violation`, or returns the kind of outcome."""
        if exchange["status"] is None:
            return self.silence(exchange)
        self.owed.check_deadline(exchange)
        if self.owed.answer(exchange):
            is_refused = exchange["status"] in WORTH_A_RETRY
            report.owed[exchange["answer"]["error"]["code"] if is_refused else "answered"] += 1
        if exchange["status"] != 200:
            return self.refusal(exchange)
        named = exchange["answer"]["snapshot"]
        report.oldest_seconds = max(report.oldest_seconds, self.choice(exchange))
        scan, field_ids = self.archive.scan(named["id"]), self.timeline.schemas[named["schema_id"]]
        if (recall := check_answer(scan, field_ids, exchange)) is not None:
            report.recall_sums[exchange["kind"]] += recall
            report.recall_counts[exchange["kind"]] += 1
        report.snapshots.add(named["id"])
        if exchange["sent"] > self.calm_at:
            report.resumed.add((exchange["node"], named["id"]))
        return "partial answer" if exchange["answer"]["skipped"] else "whole answer"

    def choice(self, exchange):
        """Checks which snapshot answered. Returns how long ago it was the head, if it had to be."""
        timeline, named = self.timeline, exchange["answer"]["snapshot"]
        wanted, sent, done = exchange["request"].get("snapshot", {}), *span_of(exchange)
        snapshot = timeline.snapshots.get(named["id"])
        require(snapshot and snapshot["at"] <= done, SNAPSHOT, "the snapshot was not committed")
        numbered = snapshot["sequence_number"] == named["sequence_number"]
        require(numbered, SNAPSHOT, "another snapshot's sequence number")
        if "earlier" in exchange:
            require(named == exchange["earlier"]["snapshot"], SNAPSHOT, "pages of two snapshots")
            return 0
        if "exact" in wanted or "ref" in wanted:
            require(named["id"] in self.named_by(exchange), SNAPSHOT, "not the snapshot asked for")
            require(named["schema_id"] == snapshot["schema_id"], SNAPSHOT, "not its own schema")
            return 0
        if "at_least" in wanted:
            descends = wanted["at_least"] in timeline.lineage(named["id"])
            require(descends, FRESH, "not a descendant of `at_least`")
        replaced_at = done
        for state in reversed(timeline.between(sent - FRESH_SECONDS, done)):
            if (state["head"], state["schema_id"]) == (named["id"], named["schema_id"]):
                return max(sent - replaced_at, 0)
            replaced_at = state["at"]
        raise Violation(FRESH, f"not the head in the last {FRESH_SECONDS} s")

    def named_by(self, exchange):
        """The snapshots that may answer, newest first."""
        wanted, sent, done = exchange["request"].get("snapshot", {}), *span_of(exchange)
        if "earlier" in exchange:
            return [exchange["earlier"]["snapshot"]["id"]]
        if "exact" in wanted:
            return [wanted["exact"]]
        if "ref" in wanted:
            return [state["refs"][wanted["ref"]] for state in self.timeline.between(sent, done)]
        states = reversed(self.timeline.between(sent - FRESH_SECONDS, done))
        return list(dict.fromkeys(state["head"] for state in states if state["head"]))

    def refusal(self, exchange):
        """An error that is not worth a retry must be true."""
        request, error, done = exchange["request"], exchange["answer"]["error"], exchange["done"]
        code, wanted = error["code"], request.get("snapshot", {})
        documented = STATUSES.get(code) == exchange["status"] and error["message"]
        require(documented, ERRORS, f"{exchange['status']} {code} for a sound request")
        match code:
            case "bad_request":
                like = request.get("vector", {}).get("like")
                scans = map(self.archive.scan, self.named_by(exchange))
                true = like and any(scan.example(like) is None for scan in scans)
            case "not_found":
                # It may have expired before any indexer saw it.
                true = self.timeline.has_expired(wanted.get("exact"), done)
            case "snapshot_abandoned":
                true = "at_least" in wanted and self.timeline.was_abandoned(
                    wanted["at_least"], done
                )
            case "snapshot_expired" if "earlier" in exchange or wanted.keys() & {"exact", "ref"}:
                # A shortened hold lets clean-up take a version that a node may still serve.
                hurried = "earlier" in exchange and self.launch["hold_seconds"] < FULL_HOLD_SECONDS
                snapshots = self.named_by(exchange)
                true = hurried or any(self.timeline.has_expired(id, done) for id in snapshots)
            case _:
                true = code != "snapshot_expired"
        require(true, ERRORS, f"an untrue {code}")
        return code

    def silence(self, exchange):
        require(not self.owed.reply(exchange), ERRORS, "no reply from a node that was up")
        return "no reply from a node that was down"

    def conclude(self, report):
        """Adds what only the whole record can show."""
        failed = [
            (Violation(EXACT, f"the recall of `{kind}` is too low"), recall)
            for kind, recall in report.recalls().items()
            if report.misses_too_much(kind)
        ]
        failed += [
            (Violation(RESUMES, "a process crashed"), event) for event in self.events["crash"]
        ]
        # A run without a schedule makes its own faults, which the record does not show.
        if self.events["fault"] and report.refuses_too_much():
            failed.append((Violation(AVAILABLE, "too many refusals in good health"), report.owed))
        if self.events["calm"]:
            last, nodes = self.timeline.states[-1], range(self.launch["nodes"])
            behind = [node for node in nodes if (node, last["head"]) not in report.resumed]
            apart = set(nodes) - {event["node"] for event in self.events["rejoined"]}
            lost = set(last["retained"]) - {snapshot for _, snapshot in report.resumed}
            failed += [(Violation(RESUMES, "a node does not serve the head"), n) for n in behind]
            failed += [(Violation(RESUMES, "a node lacks some peers"), node) for node in apart]
            failed += [(Violation(COVERED, "a retained snapshot is not served"), id) for id in lost]
        for violation, example in failed:
            report.note(violation, example)
        return report


def span_of(exchange):
    return exchange["sent"], exchange["done"]


def exchanges_in(folder):
    for path in sorted(folder.glob("exchanges-*.zst")):
        yield from read(path)


def check_share(folder, share, shares):
    return Checker(folder).exchanges(islice(exchanges_in(folder), share, None, shares))


def check(folder, processes=1):
    """The report on the record in `folder`."""
    checker = Checker(folder)
    with ProcessPoolExecutor(processes, SPAWN) as pool:
        others = [
            pool.submit(check_share, folder, share, processes) for share in range(1, processes)
        ]
        report = checker.exchanges(islice(exchanges_in(folder), 0, None, processes))
        for other in others:
            report.add(other.result())
    return checker.conclude(report)
