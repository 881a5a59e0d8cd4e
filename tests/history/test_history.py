"""A short run keeps every promise, and the checker catches each bug planted in its record."""

import copy
import re

import pytest

from history.answers import (
    AVAILABLE,
    COVERED,
    DEADLINES,
    ERRORS,
    EXACT,
    FRESH,
    LASTS,
    REPEATS,
    RESUMES,
    SNAPSHOT,
    WHOLE,
    first,
    ranking,
)
from history.catalog import TABLE
from history.check import (
    MOST_REFUSED,
    OWED_SAMPLE,
    TOO_FEW_ANSWERS,
    Checker,
    check,
    exchanges_in,
)
from history.choices import NAMED_WORK_ENDED, PIN_SECONDS, Choices
from history.features import Features, Moments
from history.owed import RECOVERY_SECONDS
from history.queries import SINGLE_HITS, as_of, next_page
from history.recall import PROMISED_HITS, RECALL_SAMPLE
from history.rig import FULL_HOLD_SECONDS
from history.run import Settings, record
from history.writer import DIMENSIONS

pytestmark = pytest.mark.own_cores(8)
FEATURES = {*Features.shares, *Moments.shares, "mined"}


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
    report = checker.conclude(checker.exchanges(exchanges))
    assert not report.unknown(), str(report)
    assert report.ways["kept name"] and report.kinds.keys() >= FEATURES


@pytest.mark.own_cores(12)
def test_a_large_table_keeps_them_through_the_directories_and_quick_expiry(tmp_path):
    expiry = {"hold_seconds": FULL_HOLD_SECONDS, "retained_seconds": 0}
    load = {"queries": 2400, "single_hits": 10}
    record(tmp_path, Settings(seed=2, seconds=60, rows=160_000, **load, **expiry))
    report = check(tmp_path, processes=4)
    assert not report.unknown(), str(report)
    ways = {"directory of cells", "BM25 in runs", "page after a compaction and its expiry"}
    assert report.ways.keys() >= ways | {"in a batch", "max_distance", "as_of"}
    assert report.kinds.keys() >= {"several examples", "export", "repeat", *FEATURES}
    assert report.recalls[f"later page of {SINGLE_HITS}"].sought >= RECALL_SAMPLE * PROMISED_HITS


class Plot:
    """A copy of a right exchange, for a bug to be planted in."""

    def __init__(self, checker, exchanges, kind):
        self.checker, self.timeline = copy.copy(checker), checker.timeline
        self.checker.choices = Choices(checker.timeline, checker.archive, FULL_HOLD_SECONDS, [])
        self.exchange = copy.deepcopy(
            next(
                exchange
                for exchange in exchanges
                if exchange["kind"] == kind and is_fit(checker, exchange)
            )
        )
        self.request, self.answer = self.exchange["request"], self.exchange["answer"]
        first = self.answer[0] if kind == "batch" else self.answer
        self.hits, self.named = first["hits"], first["snapshot"]
        self.first_snapshot = next(iter(self.timeline.snapshots))

    def shift(self, seconds):
        self.exchange["sent"] += seconds
        self.exchange["done"] += seconds

    def refuse(self, status, code):
        self.exchange |= {"status": status, "answer": {"error": {"code": code, "message": "no"}}}

    def fail(self, code):
        self.exchange["answer"] = {"error": {"code": code, "message": "no"}, "left_a_file": False}


def is_fit(checker, exchange):
    """Whether it has hits enough. A query of a usual kind must also be from after the faults."""
    answer = exchange["answer"]
    if exchange["kind"] == "mined":
        return len(answer.get("hits", [])) > 20
    if exchange["kind"] in ["export", "repeat"]:
        return "snapshot" not in exchange["request"] and len(answer.get("hits", [])) > 1
    if exchange["status"] != 200:
        return False
    if exchange["kind"] == "batch":
        is_plain = "snapshot" not in exchange["request"]
        return is_plain and len(answer) > 2 and all(line.get("hits") for line in answer[:2])
    if exchange["kind"] == "clips by example":
        return len(answer["hits"]) > 1
    if exchange["kind"] in FEATURES:
        is_exact = "vector" not in exchange["request"] and not answer["skipped"]
        return is_exact and len(answer["hits"]) >= (2 if exchange["kind"] == "since" else 10)
    is_full = len(answer["hits"]) >= min(exchange["request"].get("limit", 10), 10)
    return is_full and exchange["sent"] > checker.calm_at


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


@bug("far", WHOLE, "9 hits of 10")
def a_short_answer_that_blames_a_directory(plot):
    plot.request["allow_partial"] = True
    plot.answer["skipped"] = [{"reason": "the directory was not read"}]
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


@bug("text", SNAPSHOT, "not the snapshot asked for")
def as_of_that_gives_a_later_snapshot(plot):
    plot.request["snapshot"] = as_of(plot.timeline.moves[-1]["head_since_ms"] - 1)


@bug("text", ERRORS, "an untrue snapshot_expired")
def a_time_of_the_head_called_expired(plot):
    plot.request["snapshot"] = as_of(plot.timeline.moves[-1]["head_since_ms"])
    plot.refuse(410, "snapshot_expired")


@bug("several examples", SNAPSHOT, "a score is not the snapshot's")
def an_example_that_is_ignored(plot):
    """Examples are not counted, so other examples would also make the totals wrong."""
    for total in ["count", "facets"]:
        plot.request.pop(total, None)
        plot.answer.pop(total, None)
    vector = plot.request["vector"]
    vector["like"] = [*vector["like"], vector["like"][0]]
    vector["unlike"] = vector["like"][0]


@bug("within", EXACT, "`count` is wrong")
def a_count_that_loses_a_near_row(plot):
    plot.answer["count"] -= 1


@bug("within", EXACT, "a hit does not match")
def a_hit_beyond_the_distance(plot):
    plot.request["vector"]["max_distance"] = plot.hits[-1]["score"] - 1e-5


@bug("batch", WHOLE, "a batch does not answer each query once")
def a_batch_that_drops_a_query(plot):
    del plot.answer[0]


@bug("batch", SNAPSHOT, "a batch of two snapshots")
def a_batch_that_moves_on(plot):
    plot.named["id"] = "1"


@bug("batch", SNAPSHOT, "a hit is not in the snapshot")
def a_wrong_row_in_a_batch(plot):
    plot.hits[0]["position"] = -1


@bug("batch", LASTS, "a batch ended early")
def a_batch_that_expiry_ends(plot):
    plot.answer[1] |= {"error": {"code": "snapshot_expired", "message": "no"}}


@bug("batch", LASTS, "a batch ended early")
def a_batch_that_expiry_ends_under_a_short_hold(plot):
    plot.checker.choices.is_hurried = True
    plot.answer[1] |= {"error": {"code": "snapshot_expired", "message": "no"}}


@bug("batch", LASTS, "a batch ended early")
def a_long_batch_that_expiry_ends(plot):
    plot.exchange["done"] += 3600
    plot.answer[1] |= {"error": {"code": "snapshot_expired", "message": "no"}}


@bug("later page", ERRORS, "an untrue snapshot_expired")
def a_cursor_that_clean_up_ends_on_a_retained_snapshot(plot):
    plot.checker.choices.is_hurried = True
    plot.refuse(410, "snapshot_expired")


@bug("later page", LASTS, "a cursor ended early")
def a_cursor_that_expiry_ends(plot):
    plot.refuse(410, "snapshot_expired")


def expire_named(plot, seconds, pins):
    """The snapshot of a cursor on `exact` expires after `seconds`, and has had these `pins`."""
    id, began = plot.named["id"], plot.exchange["earlier"]["sent"]
    timeline = plot.checker.choices.timeline = copy.copy(plot.timeline)
    refs = [{}, dict.fromkeys(pins, id), {}, {}]
    timeline.times = [began - 1, began, began + seconds / 2, began + seconds]
    timeline.states, timeline.expired_at = [{"refs": it} for it in refs], {id: began + seconds}
    plot.request["snapshot"] = {"exact": id}
    plot.shift(began + seconds - plot.exchange["sent"])
    plot.refuse(410, "snapshot_expired")


@bug("later page", LASTS, NAMED_WORK_ENDED)
def a_named_cursor_that_never_gets_its_pin(plot):
    expire_named(plot, PIN_SECONDS + 1, [])


@bug("later page", LASTS, NAMED_WORK_ENDED)
def a_named_cursor_whose_pin_goes_early(plot):
    expire_named(plot, 2, ["lakepin-pin-read-1-2"])


@bug("later page", LASTS, "a page never came")
def a_cursor_that_is_refused_for_ever(plot):
    plot.shift(RECOVERY_SECONDS)
    plot.refuse(503, "store_unavailable")
    plot.exchange["gives_up"] = True


@bug("export", LASTS, "a cursor ended early")
def an_export_that_expiry_ends(plot):
    plot.fail("snapshot_expired")


@bug("export", LASTS, "an export failed")
def an_export_that_runs_out_of_retries(plot):
    plot.fail("temporary")


@bug("repeat", REPEATS, "other rows")
def a_repeat_with_fewer_rows(plot):
    plot.hits.pop()


@bug("repeat", REPEATS, "a refusal that names no change")
def a_repeat_that_is_refused_without_cause(plot):
    plot.fail("bad_request")


@bug("elements", EXACT, "a hit does not match")
def a_test_of_elements_that_is_ignored(plot):
    plot.request["filter"] = f"NOT ({plot.request['filter']})"


@bug("lambda", EXACT, "a hit does not match")
def a_lambda_that_is_ignored(plot):
    plot.request["filter"] = f"NOT ({plot.request['filter']})"


@bug("mined", EXACT, "a mined set has other rows")
def a_value_that_gets_too_many_hits(plot):
    plot.request["per"] = {"reviewed": 1}


@bug("clips by example", SNAPSHOT, "a score is not the snapshot's")
def a_clip_that_is_scored_by_its_codes(plot):
    plot.hits[0]["score"] -= 1e-3


@bug("clips by example", EXACT, "a clip has other ends")
def a_clip_that_is_shorter_than_its_example(plot):
    plot.hits[0]["clip"]["end"] -= 1


@bug("clips by example", EXACT, "a nearer row is missing")
def an_exact_search_that_misses_the_best_clip(plot):
    del plot.hits[0]
    plot.request |= {"limit": len(plot.hits), "exact": True}
    plot.answer["next_cursor"] = "more"


@bug("sample", EXACT, "other hits, or another order")
def a_sample_that_ignores_its_seed(plot):
    plot.request["sample"]["seed"] += 1


@bug("distinct count", EXACT, "a distinct count is wrong")
def an_episode_that_two_segments_count(plot):
    plot.answer["aggregates"][0]["values"]["episodes"] += 1


@bug("clips", EXACT, "a clip has other ends")
def a_clip_that_ends_late(plot):
    plot.hits[0]["clip"]["end"] += 1


@bug("clips", EXACT, "other hits, or another order")
def a_clip_that_is_passed_over(plot):
    del plot.hits[0]
    plot.request["limit"], plot.answer["next_cursor"] = len(plot.hits), "more"


@bug("join", SNAPSHOT, "a field is not the snapshot's")
def a_partner_of_another_version(plot):
    plot.request["select"] = ["was.stamp"]
    for hit in plot.hits:
        hit["row"] = {"was.stamp": -1}


@bug("join", SNAPSHOT, "not the snapshot asked for")
def a_join_that_forgets_its_snapshot(plot):
    plot.request["side_snapshots"] = {TABLE: {"exact": "1"}}


@bug("since", EXACT, "a hit does not match")
def old_rows_that_are_called_new(plot):
    named = plot.named | {"schema_id": plot.timeline.snapshots[plot.named["id"]]["schema_id"]}
    plot.request["since"]["snapshot"], plot.answer["since"] = {"exact": named["id"]}, named


@bug("since", EXACT, "other hits, or another order")
def a_new_row_that_is_passed_over(plot):
    del plot.hits[0]
    plot.request["limit"], plot.answer["next_cursor"] = len(plot.hits), "more"


@bug("since", SNAPSHOT, "not the snapshot asked for")
def since_another_snapshot(plot):
    plot.request["since"]["snapshot"] = {"exact": plot.named["id"]}


def refuse_since(plot, status, code, message):
    """As if the answering snapshot had been named for both."""
    plot.request["snapshot"] = plot.request["since"]["snapshot"] = {"exact": plot.named["id"]}
    plot.exchange["sent"] = plot.exchange["done"] = plot.timeline.snapshots[plot.named["id"]]["at"]
    plot.refuse(status, code)
    plot.exchange["answer"]["error"]["message"] = f"since.snapshot: {message}"


@bug("since", ERRORS, "an untrue bad_request")
def an_ancestor_that_is_denied(plot):
    refuse_since(plot, 400, "bad_request", "it is no ancestor")


@bug("since", ERRORS, "an untrue snapshot_expired")
def a_retained_ancestor_called_expired(plot):
    refuse_since(plot, 410, "snapshot_expired", "it has expired")


@pytest.mark.parametrize(("kind", "plant", "violation"), BUGS)
def test_a_planted_bug_is_caught(checker, exchanges, kind, plant, violation):
    plot = Plot(checker, exchanges, kind)
    assert not plot.checker.exchanges([plot.exchange]).violations
    plant(plot)
    assert list(plot.checker.exchanges([plot.exchange]).violations) == [violation]


@pytest.mark.parametrize(
    ("other_fault", "hold_seconds", "is_excused"),
    [
        ({}, 15, True),
        ({"target": None}, 15, True),
        ({"target": "node-1"}, 15, False),
        ({"target": "indexer-0"}, 15, False),
        ({"end": 49}, 15, False),
        ({"start": 51}, 15, False),
        ({}, 35, False),
    ],
)
def test_a_batch_may_begin_on_an_expired_snapshot_only_after_its_hold_and_under_a_fault(
    checker, other_fault, hold_seconds, is_excused
):
    timeline = copy.copy(checker.timeline)
    timeline.times, timeline.states = [0, 10], [{"head": "old"}, {"head": "new"}]
    timeline.expired_at = {"old": 40}
    fault = {"target": "node-0", "start": 5, "end": 60} | other_fault
    choices = Choices(timeline, checker.archive, hold_seconds, [fault])
    batch = {"pinned": "old", "node": 0, "sent": 50, "done": 55}
    assert choices.began_after_its_hold(batch) == is_excused


def pages_with(checker, ranks_of_pages):
    """The pages of a search of the first snapshot that has found the rows of these true ranks."""
    snapshot, vector = next(iter(checker.timeline.snapshots.values())), {"values": [1] * DIMENSIONS}
    scan = checker.archive.scan(snapshot["id"])
    keys, _ = ranking(scan, {"vector": vector})
    addresses = [(file, at) for file, span in scan.spans.items() for at in range(len(span))]
    hits = [
        {"file": addresses[row][0], "position": addresses[row][1], "score": keys[row], "row": {}}
        for row in first(keys, 200)
    ]
    request = {"vector": vector, "select": [], "snapshot": {"exact": snapshot["id"]}}
    page = {"kind": "rare", "request": request}
    for ranks in ranks_of_pages:
        answer = {"snapshot": snapshot, "hits": [hits[rank] for rank in ranks], "skipped": []}
        exchange = page | {"node": 0, "sent": snapshot["at"], "done": snapshot["at"], "status": 200}
        exchange["request"] = page["request"] | {"limit": len(ranks)}
        exchange["answer"] = answer | {"next_cursor": "more"}
        yield exchange
        page = next_page(exchange)


def low_recalls(checker, exchanges):
    report = checker.exchanges(exchanges)
    assert not report.violations, str(report)
    named = (re.search("the recall of `(.*)`", it) for it in checker.conclude(report).violations)
    return {it[1]: report.examples[it.string][0] for it in named if it}


@pytest.mark.parametrize("answers", [RECALL_SAMPLE // 2 + 1, RECALL_SAMPLE])
def test_low_recall_in_one_kind_is_caught_and_described(checker, answers):
    [page] = pages_with(checker, [range(1, 11)])
    [(kind, words)] = low_recalls(checker, [page] * answers).items()
    assert kind == "rare"
    assert words.startswith(
        f"0.9000 of {10 * answers} hits, and the worst pages had 9 of 10 after 0"
    )


def test_later_pages_that_each_miss_another_row_are_caught(checker):
    pages = pages_with(checker, [range(11 * page, 11 * page + 10) for page in range(16)])
    assert list(low_recalls(checker, pages)) == ["later page of vectors"]


def test_short_pages_that_miss_are_caught_among_many_right_ones(checker):
    [wrong], [right] = pages_with(checker, [[1]]), pages_with(checker, [range(10)])
    assert list(low_recalls(checker, [wrong] * 11 + [right] * 220)) == ["short pages"]


@pytest.mark.parametrize("limit", [1, 3, 10])
def test_one_missed_row_is_no_low_recall_however_it_is_paged(checker, limit):
    """B400: it counted again on each later page, and as ten hits on a page of one."""
    ranks = [range(1 + page * limit, 1 + (page + 1) * limit) for page in range(15)]
    pages = list(pages_with(checker, ranks))
    assert low_recalls(checker, pages) == {}
    recalls = checker.exchanges(pages).recalls
    assert (recalls["rare"].missed, recalls["later page of vectors"].missed) == (1, 0)


def test_a_recall_of_just_the_promise_is_enough(checker):
    """B400: as floats, these pages added up to less."""
    [wrong], [right] = pages_with(checker, [range(1, 11)]), pages_with(checker, [range(10)])
    assert low_recalls(checker, [right] * 10 + [wrong] * 10) == {}


def test_a_report_says_in_one_line_what_was_asked(checker, exchanges):
    plot = Plot(checker, exchanges, "filter")
    plot.hits.reverse()
    line = str(checker.exchanges([plot.exchange]))
    assert line.startswith(f"{EXACT}: other hits, or another order (1 times); ")
    assert plot.request["filter"] in line and "\n" not in line


@pytest.mark.parametrize(("has_excuse", "at_least"), [(False, False), (False, True), (True, False)])
def test_refusals_are_caught_unless_a_fault_explains_them(checker, exchanges, has_excuse, at_least):
    plot = Plot(checker, exchanges, "text")
    del plot.request["snapshot"]
    if at_least:
        plot.request["snapshot"] = {"at_least": next(iter(checker.owed.served_at))}
    plot.refuse(429, "overloaded")
    fault = next(fault for fault in checker.events["fault"] if fault["target"] is None)
    plot.shift(fault["start"] - plot.exchange["sent"] if has_excuse else RECOVERY_SECONDS)
    report = checker.exchanges([plot.exchange] * int(MOST_REFUSED * OWED_SAMPLE + 1))
    violation = f"{AVAILABLE}: too many refusals in good health"
    assert (violation in checker.conclude(report).violations) != has_excuse


def test_refusals_before_the_first_answer_are_caught(checker, exchanges):
    plot = Plot(checker, exchanges, "text")
    del plot.request["snapshot"]
    plot.refuse(503, "index_behind")
    plot.shift(min(exchange["sent"] for exchange in exchanges) - plot.exchange["done"])
    report = checker.exchanges([plot.exchange] * int(MOST_REFUSED * OWED_SAMPLE + 1))
    assert f"{AVAILABLE}: too many refusals in good health" in checker.conclude(report).violations


def test_a_record_of_mostly_refusals_fails_although_faults_excuse_each(checker, exchanges):
    refusal = {"status": 429, "answer": {"error": {"code": "overloaded", "message": "no"}}}
    excused = [
        exchange | refusal
        for exchange in exchanges
        if exchange["kind"] == "text" and not checker.owed.answer(exchange)
    ]
    report = checker.exchanges(exchanges)
    report.add(checker.exchanges(excused[:1] * report.kinds.total()))
    assert list(checker.conclude(report).unknown()) == [f"{AVAILABLE}: {TOO_FEW_ANSWERS}"]


def test_a_node_that_never_recovers_is_caught(checker, exchanges):
    others = (exchange for exchange in exchanges if exchange["node"] != 1)
    report = checker.conclude(checker.exchanges(others))
    assert f"{RESUMES}: a node does not serve the head" in report.violations
