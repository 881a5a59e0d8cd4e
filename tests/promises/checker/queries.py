"""Judges one query: a search with its pages, a batch or a mined set."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .contents import DISTANCE_ERROR, check_pages
from .mined import check_mined
from .promises import Broken, Promise, require
from .refusals import check_end_of_cursor, check_refusal, has_lost_a_head, is_final
from .truth import Truth
from .versions import choices_of, definition_shown

# For the way to the node and back, on a machine that may be very busy.
LATE_SECONDS = 10


@dataclass
class Tally:
    """What the right queries add up to."""

    counts: Counter = field(default_factory=Counter)
    # Of approximate searches, by kind: the true hits that they found, and all true hits.
    found: Counter = field(default_factory=Counter)
    sought: Counter = field(default_factory=Counter)
    # Each kept name, with a part of its definition and the value that some answer showed.
    kept: set = field(default_factory=set)

    def add(self, other):
        for name, part in vars(other).items():
            getattr(self, name).update(part)

    def answered_share(self):
        refused = sum(it for name, it in self.counts.items() if name.startswith("refused with"))
        answers = self.counts["answers"]
        return answers / max(answers + refused + self.counts["no reply"], 1)


class Judge:
    def __init__(self, record, query, tally):
        self.record, self.tally = record, tally
        self.kind, self.name, self.pages = query["kind"], query["name"], query["pages"]
        self.first = self.pages[0]

    def check(self):
        for page in self.pages:
            self._check_reply(page)
        request, answer = self.first["request"], self.first["answer"]
        if "lines" in answer:
            self._check_batch(request, answer["lines"])
        elif "error" in answer:
            self._check_error(request, answer["error"])
        elif "hits" in answer:
            self._check_answers(
                request, [it["answer"] for it in self.pages if "hits" in it["answer"]]
            )
            last = self.pages[-1]
            if (error := last["answer"].get("error")) and self._is_final(last, error):
                check_end_of_cursor(self._choices(request), answer["snapshot"]["id"], last)

    def _check_reply(self, page):
        sent, received, answer = page["sent"], page["received"], page["answer"]
        has_ended = "error" in answer or not ("failure" in page or "unreadable" in answer)
        self.tally.counts["no reply"] += not has_ended
        if not self.record.during("away", sent, received, process=page["node"]):
            require(has_ended, Promise.DEADLINE, page.get("failure"), answer.get("unreadable"))
            late = received - sent - page["request"].get("deadline_ms", 5000) / 1000
            require(self.kind in ("mine", "batch") or late < LATE_SECONDS, Promise.DEADLINE, late)

    def _check_batch(self, request, lines):
        shared = {name: value for name, value in request.items() if name != "queries"}
        is_done, lines = lines and "done" in lines[-1], [it for it in lines if "done" not in it]
        places, answers = [it["index"] for it in lines], [it for it in lines if "hits" in it]
        require(len(set(places)) == len(places), Promise.BATCH, "answered twice")
        require(not is_done or len(places) == len(request["queries"]), Promise.BATCH, "unanswered")
        require(have_one_version(answers), Promise.BATCH, "several snapshots")
        for line in lines:
            query = request["queries"][line["index"]] | shared
            if "error" in line:
                self._check_error(query, line["error"])
            else:
                self._check_answers(query, [line])

    def _check_error(self, request, error):
        if self._is_final(self.first, error):
            choices = self._choices(request)
            has_ended = self.kind in ("mine", "batch") and error["code"] == "snapshot_expired"
            if has_ended and any(has_lost_a_head(it, it.received) for it in choices):
                return
            self._note_definition(choices[0], check_refusal(choices, request, error))

    def _check_answers(self, request, answers):
        require(have_one_version(answers), Promise.PAGES, "several snapshots")
        answer, (main, *sides) = answers[0], self._choices(request)
        named = answer.get("side_snapshots", {})
        require(named.keys() == {it.name for it in sides}, Promise.SIDE, named)
        is_repeated = request.get("reading", answer["reading"]) == answer["reading"]
        require(is_repeated, Promise.REPEATS, answer["reading"])
        scan = main.check(answer["snapshot"])
        side_scans = {it.name: it.check(named[it.name]) for it in sides}
        main.check_staleness(answer)
        shown = definition_shown(request, answer)
        allowed = main.definitions(answer["snapshot"]["id"])
        promise = Promise.KEPT if main.how == "ref" else Promise.ALTERS
        require(any(shown.items() <= it.items() for it in allowed), promise, shown, allowed)
        self._note_definition(main, shown)
        truths = (Truth(scan, side_scans, it, shown.get("metric")) for it in readings_of(request))
        found, sought = self._check_contents(truths, answers)
        self.tally.found[self.kind] += found
        self.tally.sought[self.kind] += sought
        self._count(main, answers)

    def _check_contents(self, truths, answers):
        """They must agree with one of the truths."""
        failures = []
        for truth in truths:
            try:
                is_mined = self.kind == "mine"
                return check_mined(truth, *answers) if is_mined else check_pages(truth, answers)
            except Broken as broken:
                failures.append(broken)
        raise failures[0]

    def _count(self, choice, answers):
        counts = self.tally.counts
        counts.update(["answers", f"answers of kind {self.kind}"] * len(answers))
        counts[f"answers by {choice.how or 'default'}"] += len(answers)
        counts["answers that are later pages"] += len(answers) - 1
        counts["answers that are partial"] += sum(bool(it.get("skipped")) for it in answers)
        counts["answers that are repeats"] += choice.schema_id is not None
        counts["answers that are stale"] += "staleness_ms" in answers[0]

    def _choices(self, request):
        return choices_of(self.record, self.name, request, self.first)

    def _is_final(self, page, error):
        self.tally.counts[f"refused with {error['code']}"] += 1
        return is_final(page["status"], error)

    def _note_definition(self, choice, shown):
        if choice.how == "ref":
            self.tally.kept |= {(choice.value, *part) for part in shown.items()}


def have_one_version(answers):
    versions = defaultdict(set)
    for answer in answers:
        for table, it in ({None: answer["snapshot"]} | answer.get("side_snapshots", {})).items():
            versions[table].add((it["id"], it["schema_id"]))
    return all(len(it) == 1 for it in versions.values())


def readings_of(request):
    """A distance that is all but `max_distance` may be rounded to either side of it."""
    yield request
    if limit := request.get("vector", {}).get("max_distance"):
        for error in (DISTANCE_ERROR / 10, -DISTANCE_ERROR / 10):
            yield request | {"vector": request["vector"] | {"max_distance": limit + error}}
