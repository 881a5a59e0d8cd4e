"""Holds a record against the promises."""

import math
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import islice
from operator import itemgetter

from .answers import (
    AVAILABLE,
    COVERED,
    ERRORS,
    EXACT,
    LASTS,
    REPEATS,
    RESUMES,
    SNAPSHOT,
    WHOLE,
    Violation,
    check_answer,
    require,
)
from .choices import EXPORTS, STATUSES, UNPINNED_WORK_ENDED, Choices
from .owed import WORTH_A_RETRY, Owed
from .queries import SINGLE_HITS
from .recall import PROMISED_HITS, Recall
from .record import Timeline, read
from .rig import SPAWN
from .scan import Archive
from .sides import check_refusal_of_side, check_side, is_refused_for_side, side_choice, side_name
from .uncommitted import ChoicesWithoutCommits
from .writer import KEPT

EXAMPLES_KEPT, EXAMPLE_CHARACTERS = 3, 600
# Of the queries that are owed an answer. Fewer than the sample are judged as if the rest got one.
MOST_REFUSED, OWED_SAMPLE = 0.01, 300
# Of all requests. A refusal breaks few promises, so a record of little else would prove nothing.
LEAST_ANSWERED, TOO_FEW_ANSWERS = 0.5, "too few answers to judge"


@dataclass
class Report:
    outcomes: Counter = field(default_factory=Counter)
    violations: Counter = field(default_factory=Counter)
    # The answers that were right, by their kind and by what else they have put to the test.
    kinds: Counter = field(default_factory=Counter)
    ways: Counter = field(default_factory=Counter)
    examples: dict = field(default_factory=dict)
    recalls: defaultdict = field(default_factory=lambda: defaultdict(Recall))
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

    def unknown(self):
        """The examples of all violations but what is left of B3."""
        known = [f"{LASTS}: {UNPINNED_WORK_ENDED}"]
        return {name: examples for name, examples in self.examples.items() if name not in known}

    def __str__(self):
        """One line that names every violation, and then gives an example of each."""
        names = [f"{name} ({count} times)" for name, count in self.violations.items()]
        examples = [brief(examples[0]) for examples in self.examples.values()]
        return "; ".join(names + examples)

    def add(self, other):
        for name in ["outcomes", "violations", "examples"]:
            getattr(self, name).update(getattr(other, name))
        for kind, recall in other.recalls.items():
            self.recalls[kind].add(recall)
        self.owed += other.owed
        self.kinds += other.kinds
        self.ways += other.ways
        self.resumed |= other.resumed
        self.snapshots |= other.snapshots
        self.oldest_seconds = max(self.oldest_seconds, other.oldest_seconds)

    def answered_share(self):
        """A batch counts by its queries."""
        return self.kinds.total() / max(self.outcomes.total() - self.outcomes["whole batch"], 1)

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
        self.owed = Owed(self.events, self.launch["indexers"], exchanges_in(folder))
        hold_seconds = self.launch["hold_seconds"]
        choices = Choices if self.launch.get("commits", True) else ChoicesWithoutCommits
        self.choices = choices(self.timeline, self.archive, hold_seconds, self.owed.felt)
        self.purges = [
            it["at"] for it in self.events["change"] if it["kind"] == "compact_and_expire"
        ]
        self.calm_at = min((event["at"] for event in self.events["calm"]), default=math.inf)

    def exchanges(self, exchanges):
        report = Report()
        for exchange in exchanges:
            judges = {"batch": self.batch} | dict.fromkeys([*EXPORTS, "repeat"], self.export)
            self.judge(judges.get(exchange["kind"], self.exchange), exchange, report)
        return report

    def judge(self, judge, exchange, report):
        """A `judge` raises `Violation`, or returns the kind of outcome."""
        try:
            report.outcomes[judge(exchange, report)] += 1
        except Violation as violation:
            report.note(violation, exchange)
        except (KeyError, TypeError) as error:
            report.note(Violation(ERRORS, f"a malformed reply: {error!r}"), exchange)

    def exchange(self, exchange, report):
        is_lost = exchange.get("gives_up") and self.owed.is_well(exchange)
        require(not is_lost, LASTS, "a page never came")
        if exchange["status"] is None:
            return self.silence(exchange)
        self.owed.check_deadline(exchange)
        if self.owed.answer(exchange):
            is_refused = exchange["status"] in WORTH_A_RETRY
            report.owed[exchange["answer"]["error"]["code"] if is_refused else "answered"] += 1
        return self.reply(exchange, report)

    def reply(self, exchange, report):
        if is_refused_for_side(exchange) and side_choice(exchange["request"]):
            return check_refusal_of_side(self.choices, exchange)
        if exchange["status"] != 200:
            return self.choices.check_refusal(exchange)
        check_side(self.choices, exchange)
        named = exchange["answer"]["snapshot"]
        report.oldest_seconds = max(report.oldest_seconds, self.choices.check(exchange))
        scan, field_ids = self.archive.scan(named["id"]), self.timeline.schemas[named["schema_id"]]
        if "join" in exchange["request"]:
            scan = self.archive.joined(named["id"], side_name(exchange["answer"])["id"])
        if (recall := check_answer(scan, field_ids, exchange)) is not None:
            for kind in self.kinds_of_recall(exchange):
                report.recalls[kind].note(recall, exchange)
        report.snapshots.add(named["id"])
        report.kinds[exchange["kind"]] += 1
        report.ways.update(self.ways(exchange))
        if exchange["sent"] > self.calm_at:
            report.resumed.add((exchange["node"], named["id"]))
        return "partial answer" if exchange["answer"]["skipped"] else "whole answer"

    def kinds_of_recall(self, exchange):
        """Short pages weigh little in their own kind, so they are also judged together."""
        yield exchange["kind"]
        if "directory of cells" in self.ways(exchange):
            yield f"{exchange['kind']}, by the directory"
        is_single = exchange["kind"].endswith(SINGLE_HITS)
        if len(exchange["answer"]["hits"]) < PROMISED_HITS and not is_single:
            yield "short pages"

    def ways(self, exchange):
        """What an answer has put to the test, beside its kind."""
        request, explain = exchange["request"], exchange["answer"].get("explain", {})
        began = exchange.get("earlier", exchange)["sent"]
        is_after_purge = any(began < at < exchange["sent"] for at in self.purges)
        parts = {stage["name"]: stage["parts"] for stage in explain.get("stages", [])}
        ways = {
            "in a batch": "index" in exchange["answer"],
            "kept name": request.get("snapshot") == {"ref": KEPT},
            "max_distance": "max_distance" in request.get("vector", {}),
            "directory of cells": explain.get("entries_scanned"),
            "BM25 in runs": "words" in parts and parts.get("rank", 0) < explain["segments"] / 2,
            "page after a compaction and its expiry": is_after_purge,
        }
        return [way for way, is_taken in ways.items() if is_taken] + [*request.get("snapshot", {})]

    def batch(self, batch, report):
        """Each line is judged as the reply to its query, but for its time."""
        if batch["status"] is None:
            return self.silence(batch)
        if batch["status"] != 200:
            return self.choices.check_refusal(batch)
        (*lines, last), shared = batch["answer"], dict(batch["request"])
        queries = shared.pop("queries")
        indexes = sorted(line["index"] for line in lines)
        is_whole = last == {"done": len(queries)} and indexes == [*range(len(queries))]
        require(is_whole, WHOLE, "a batch does not answer each query once")
        named = [line["snapshot"] for line in lines if "error" not in line]
        require(all(it == named[0] for it in named), SNAPSHOT, "a batch of two snapshots")
        for line in lines:
            status = STATUSES.get(line["error"]["code"]) if "error" in line else 200
            query = {
                "kind": batch["kinds"][line["index"]],
                "request": queries[line["index"]] | shared,
                "pinned": named[0]["id"] if named and named[0] else None,
            }
            self.judge(self.reply, batch | query | {"status": status, "answer": line}, report)
        return "whole batch"

    def export(self, export, report):
        """A file is judged as one page that holds the whole ranking."""
        request, answer, original = export["request"], export["answer"], export.get("original")
        if error := answer.get("error"):
            require(not answer["left_a_file"], WHOLE, "an export that failed left a file")
            if error["code"] == "temporary":
                require(not self.owed.export(export), LASTS, "an export failed")
                return f"{export['kind']}: a long fault"
            status = {"status": STATUSES.get(error["code"])}
            return f"{export['kind']}: {self.choices.check_refusal(export | status)}"
        hits = answer["hits"]
        if "vector" in request:
            # A later page may bring up a row that the first one missed.
            hits = sorted(hits, key=itemgetter("score", "file", "position"))
        whole = {"request": {"limit": sys.maxsize - 1} | request, "answer": answer | {"hits": hits}}
        is_same = not original or answer["snapshot"] == original["snapshot"]
        require(is_same, REPEATS, "another snapshot or schema")
        is_same = not original or addresses(answer) == addresses(original)
        require(is_same, REPEATS, "other rows")
        self.reply(export | whole | {"status": 200}, report)
        return f"whole {export['kind']}"

    def silence(self, exchange):
        require(not self.owed.reply(exchange), ERRORS, "no reply from a node that was up")
        return "no reply from a node that was down"

    def conclude(self, report):
        """Adds what only the whole record can show."""
        failed = [
            (Violation(EXACT, f"the recall of `{kind}` is too low"), str(recall))
            for kind, recall in report.recalls.items()
            if recall.is_too_low()
        ]
        failed += [
            (Violation(RESUMES, "a process crashed"), event) for event in self.events["crash"]
        ]
        # A run without a schedule makes its own faults, which the record does not show.
        if self.events["fault"] and report.refuses_too_much():
            failed.append((Violation(AVAILABLE, "too many refusals in good health"), report.owed))
        if self.events["calm"]:
            if report.answered_share() < LEAST_ANSWERED:
                failed.append((Violation(AVAILABLE, TOO_FEW_ANSWERS), report.outcomes))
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


def brief(example):
    """An exchange by its outcome and its request, with the parts that say little left out."""
    if isinstance(example, dict) and "request" in example:
        answer, request = example["answer"], example["request"]
        if isinstance(answer, dict):
            answer = {name: answer[name] for name in answer.keys() & {"error", "skipped", "count"}}
        if "values" in request.get("vector", {}):
            request = request | {"vector": request["vector"] | {"values": "…"}}
        example = {name: example.get(name) for name in ["kind", "node", "status"]} | {
            "seconds": round(example["done"] - example["sent"], 2),
            "request": request | dict.fromkeys(request.keys() & {"cursor", "queries"}, "…"),
            "answer": answer,
        }
    return str(example)[:EXAMPLE_CHARACTERS]


def addresses(answer):
    return sorted((hit["file"], hit["position"]) for hit in answer["hits"])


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
