"""A short run keeps every promise, and the checker catches each bug planted in its record."""

import copy

import pytest

from history.answers import (
    AVAILABLE,
    COVERED,
    DEADLINES,
    ERRORS,
    EXACT,
    FRESH,
    RESUMES,
    SNAPSHOT,
    WHOLE,
)
from history.check import MOST_REFUSED, OWED_SAMPLE, RECALL_SAMPLE, Checker, exchanges_in
from history.owed import RECOVERY_SECONDS
from history.run import Settings, record


@pytest.fixture(scope="module")
def folder(module_folder):
    record(module_folder, Settings())
    return module_folder


@pytest.fixture(scope="module")
def checker(folder):
    return Checker(folder)


@pytest.fixture(scope="module")
def exchanges(folder):
    return list(exchanges_in(folder))


def test_a_short_run_keeps_every_promise(checker, exchanges):
    assert len(exchanges) >= Settings.queries and len(checker.events["fault"]) == Settings.faults
    assert checker.conclude(checker.exchanges(exchanges)).examples == {}


class Plot:
    """A copy of a right exchange from after the faults, for a bug to be planted in."""

    def __init__(self, checker, exchanges, kind):
        self.checker, self.timeline = checker, checker.timeline
        self.exchange = copy.deepcopy(
            next(
                exchange
                for exchange in exchanges
                if exchange["kind"] == kind
                and exchange["sent"] > checker.calm_at
                and exchange["status"] == 200
                and len(exchange["answer"]["hits"]) >= min(exchange["request"].get("limit", 10), 10)
            )
        )
        self.request, self.answer = self.exchange["request"], self.exchange["answer"]
        self.hits, self.named = self.answer["hits"], self.answer["snapshot"]
        self.first_snapshot = next(iter(self.timeline.snapshots))

    def shift(self, seconds):
        self.exchange["sent"] += seconds
        self.exchange["done"] += seconds

    def refuse(self, status, code):
        self.exchange |= {"status": status, "answer": {"error": {"code": code, "message": "no"}}}


BUGS = []


def bug(kind, promise, what):
    def register(plant):
        BUGS.append(pytest.param(kind, plant, f"{promise}: {what}", id=plant.__name__))

    return register


@bug("text", SNAPSHOT, "the snapshot was not committed")
def an_uncommitted_snapshot(plot):
    plot.shift(-3600)


@bug("text", SNAPSHOT, "a hit is not in the snapshot")
def a_deleted_row(plot):
    archive = plot.checker.archive
    plot.hits[0] |= {"file": min(archive.spans.keys() - archive.files_of[plot.named["id"]])}


@bug("text", SNAPSHOT, "a field is not the snapshot's")
def a_field_of_another_version(plot):
    plot.hits[-1]["row"]["stamp"] += 1


@bug("text", SNAPSHOT, "a hit has other columns than the schema")
def a_dropped_column(plot):
    plot.hits[0]["row"]["dropped"] = None


@bug("text", SNAPSHOT, "a score is not the snapshot's")
def statistics_that_count_a_deleted_row(plot):
    plot.hits[0]["score"] *= 1.0001


@bug("near", SNAPSHOT, "a score is not the snapshot's")
def an_estimated_distance(plot):
    plot.hits[-1]["score"] += 1e-5


@bug("later page", SNAPSHOT, "pages of two snapshots")
def a_cursor_that_moves_on(plot):
    plot.exchange["earlier"]["snapshot"]["id"] = plot.first_snapshot


@bug("text", SNAPSHOT, "not the snapshot asked for")
def exact_that_gives_the_head(plot):
    plot.request["snapshot"] = {"exact": plot.first_snapshot}


@bug("text", SNAPSHOT, "not the snapshot asked for")
def a_ref_that_gives_the_head(plot):
    plot.request["snapshot"] = {"ref": "release"}


@bug("whole", FRESH, "not the head in the last 60 s")
def a_stale_snapshot(plot):
    del plot.request["snapshot"]
    plot.shift(61)


@bug("whole", FRESH, "not a descendant of `at_least`")
def at_least_that_gives_an_ancestor(plot):
    plot.request["snapshot"] = {"at_least": plot.timeline.states[-1]["head"]}


@bug("filter", EXACT, "a hit does not match")
def a_filter_that_is_ignored(plot):
    plot.request["filter"] = f"NOT ({plot.request['filter']})"


@bug("filter", EXACT, "other hits, or another order")
def ties_in_the_wrong_order(plot):
    plot.hits.reverse()


@bug("text", EXACT, "other hits, or another order")
def a_best_row_that_is_passed_over(plot):
    del plot.hits[0]
    plot.request["limit"] = len(plot.hits)


@bug("exhaustive", EXACT, "a nearer row is missing")
def an_exhaustive_search_that_is_not(plot):
    del plot.hits[0]
    plot.request["limit"] = len(plot.hits)


@bug("later page", EXACT, "a row repeats")
def pages_that_overlap(plot):
    plot.exchange["earlier"]["hits"][0] = [plot.hits[0]["file"], plot.hits[0]["position"]]


@bug("text", EXACT, "`count` is wrong")
def a_wrong_count(plot):
    plot.answer["count"] += 1


@bug("census", COVERED, "a facet is wrong")
def a_row_that_was_never_indexed(plot):
    plot.answer["facets"]["model"][-1]["count"] -= 1


@bug("far", WHOLE, "9 hits of 10")
def a_silently_short_answer(plot):
    plot.hits.pop()


@bug("text", WHOLE, "`next_cursor` does not say what remains")
def a_ranking_that_ends_early(plot):
    del plot.answer["next_cursor"]


@bug("far", WHOLE, "a partial answer that was not allowed")
def skipping_unasked(plot):
    plot.answer["skipped"] = [{"segment": "0", "reason": "lost"}]


@bug("whole", WHOLE, "a row is missing that `skipped` does not cover")
def skipping_more_than_is_listed(plot):
    plot.request["allow_partial"] = True
    plot.answer["skipped"] = [{"file": plot.hits.pop(0)["file"], "reason": "lost"}]
    plot.answer["hits"] = []


@bug("text", ERRORS, "500 internal for a sound request")
def an_undocumented_error(plot):
    plot.refuse(500, "internal")


@bug("text", ERRORS, "an untrue snapshot_abandoned")
def a_rollback_that_never_was(plot):
    plot.refuse(409, "snapshot_abandoned")


@bug("text", ERRORS, "an untrue snapshot_expired")
def a_retained_snapshot_called_expired(plot):
    plot.request["snapshot"] = {"exact": plot.named["id"]}
    plot.refuse(410, "snapshot_expired")


@bug("text", ERRORS, "an untrue not_found")
def a_retained_snapshot_that_is_not_found(plot):
    plot.request["snapshot"] = {"exact": plot.named["id"]}
    plot.refuse(404, "not_found")


@bug("text", ERRORS, "no reply from a node that was up")
def a_query_that_hangs(plot):
    plot.exchange |= {"status": None, "answer": "TimeoutError()"}


@bug("text", DEADLINES, "a reply long after the deadline")
def an_answer_whose_encoding_ignores_the_deadline(plot):
    plot.request["deadline_ms"] = 100
    plot.exchange["done"] += 3


@bug("text", DEADLINES, "deadline_exceeded before the deadline")
def a_timeout_that_is_not_the_querys(plot):
    plot.exchange["done"] = plot.exchange["sent"] + 1
    plot.refuse(504, "deadline_exceeded")


@pytest.mark.parametrize(("kind", "plant", "violation"), BUGS)
def test_a_planted_bug_is_caught(checker, exchanges, kind, plant, violation):
    plot = Plot(checker, exchanges, kind)
    assert not checker.exchanges([plot.exchange]).violations
    plant(plot)
    assert list(checker.exchanges([plot.exchange]).violations) == [violation]


@pytest.mark.parametrize("answers", [RECALL_SAMPLE // 2, RECALL_SAMPLE])
def test_low_recall_in_one_kind_is_caught(checker, exchanges, answers):
    plot = Plot(checker, exchanges, "far")
    plot.exchange["kind"], plot.request["limit"] = "rare", 9
    del plot.hits[0]
    report = checker.conclude(checker.exchanges(exchanges + [plot.exchange] * answers))
    assert list(report.violations) == [f"{EXACT}: the recall of `rare` is too low"]


@pytest.mark.parametrize("has_excuse", [False, True])
def test_refusals_are_caught_unless_a_fault_explains_them(checker, exchanges, has_excuse):
    plot = Plot(checker, exchanges, "text")
    del plot.request["snapshot"]
    plot.refuse(429, "overloaded")
    fault = next(fault for fault in checker.events["fault"] if fault["target"] is None)
    plot.shift(fault["start"] - plot.exchange["sent"] if has_excuse else RECOVERY_SECONDS)
    report = checker.exchanges([plot.exchange] * int(MOST_REFUSED * OWED_SAMPLE + 1))
    violation = f"{AVAILABLE}: too many refusals in good health"
    assert (violation in checker.conclude(report).violations) != has_excuse


def test_a_node_that_never_recovers_is_caught(checker, exchanges):
    others = (exchange for exchange in exchanges if exchange["node"] != 1)
    report = checker.conclude(checker.exchanges(others))
    assert f"{RESUMES}: a node does not serve the head" in report.violations
