"""Errors to plant in a record, each with the promise that the checker must then find broken."""

import copy
import math
from collections import namedtuple

from history.record import read

from .checker.promises import Promise
from .checker.record import Record
from .checker.verdict import Verdict
from .tables import LABELS, NAMES

Plant = namedtuple("Plant", "promise specimen change")
PLANTS = {}


class Plot:
    """A copy of the events and of one right query. Most plants change its first page."""

    def __init__(self, events, query):
        self.events, self.query = [dict(it) for it in events], copy.deepcopy(query)
        self.pages, self.queries = self.query["pages"], [self.query]
        self.page = self.pages[0]
        self.request, self.answer = self.page["request"], self.page["answer"]
        self.hits = self.answer.get("hits")

    def last(self, event, **fields):
        fields["event"] = event
        return next(it for it in reversed(self.events) if fields.items() <= it.items())

    def first_snapshot(self, name):
        state = next(it for it in self.events if it.get("name") == name)["state"]
        return {"id": state["head"], "schema_id": 0, "sequence_number": 1}

    def delay(self, seconds):
        for page in self.pages:
            page["sent"] += seconds
            page["received"] += seconds

    def refuse(self, status, code, message="it cannot be done"):
        self.pages[-1] |= {
            "status": status,
            "answer": {"error": {"code": code, "message": message}},
        }

    def commit(self, who, **changes):
        """After all else."""
        last, now = self.last("catalog", name=self.query["name"]), self.events[-1]["end"]
        change = {"who": who, "old_name": last["name"], "state": last["state"] | changes}
        self.events.append(last | change | {"start": now + 1, "end": now + 2})


def specimens_in(folder):
    """The last query of each name, which was answered."""
    return {it["specimen"]: it for it in read(folder / "queries.zst") if it.get("specimen")}


def is_caught(name, folder, events, specimens):
    """Whether the plant breaks its promise once more than the true record, if that is whole."""
    plant = PLANTS[name]
    if not any(it["event"] == "last scan" for it in events):
        return False
    plot = Plot(events, specimens[plant.specimen])

    def breaches():
        record = Record(folder, plot.events)
        verdict = Verdict().judge_queries(record, plot.queries).conclude(record)
        return {it.detail for it in verdict.breaches if it.promise == plant.promise}

    before = breaches()
    plant.change(plot)
    return bool(breaches() - before)


def plant(promise, specimen="typical"):
    def register(change):
        PLANTS[change.__name__] = Plant(promise, specimen, change)

    return register


@plant(Promise.COMMITTED)
def a_snapshot_of_another_table(it):
    it.answer["snapshot"] = it.first_snapshot(LABELS)


@plant(Promise.COMMITTED)
def an_unknown_schema(it):
    it.answer["snapshot"]["schema_id"] = 999


@plant(Promise.LIVE)
def a_row_that_is_not_there(it):
    it.hits[0]["position"] += 10**9


@plant(Promise.FIELDS)
def a_field_of_another_commit(it):
    it.hits[-1]["row"]["stamp"] += 1


@plant(Promise.FIELDS)
def a_missing_field(it):
    del it.hits[0]["row"]["notes"]


@plant(Promise.FIELDS, "clips")
def a_wrong_field_beside_a_mined_hit(it):
    next(hit for hit in it.hits if hit["score"] is None)["row"]["stamp"] += 1


@plant(Promise.SCORES)
def an_estimated_distance(it):
    it.hits[-1]["score"] *= 1.001


@plant(Promise.SCORES, "text")
def bm25_that_counts_a_deleted_row(it):
    it.hits[0]["score"] *= 1 + 1e-7


@plant(Promise.SCORES, "nearest")
def the_mean_in_place_of_the_nearest_example(it):
    it.request["vector"]["combine"] = "mean"


@plant(Promise.SCORES, "prompt")
def the_vector_of_another_prompt(it):
    it.request["vector"]["prompt"] += "!"


@plant(Promise.PAGES, "pages")
def a_page_of_another_snapshot(it):
    it.pages[1]["answer"]["snapshot"] = it.first_snapshot(NAMES[0])


@plant(Promise.PAGES, "pages")
def a_row_on_two_pages(it):
    it.pages[1]["answer"]["hits"][0] = it.hits[-1]


@plant(Promise.BATCH, "batch")
def a_query_left_out_of_a_batch(it):
    del it.answer["lines"][0]


@plant(Promise.BATCH, "batch")
def a_batch_on_two_snapshots_of_the_labels(it):
    it.answer["lines"][1]["side_snapshots"][LABELS]["id"] += "0"


@plant(Promise.SIDE, "subquery")
def an_unnamed_snapshot_of_the_labels(it):
    del it.answer["side_snapshots"]


@plant(Promise.REPEATS)
def a_repeat_that_means_something_else(it):
    it.request["reading"] = it.answer["reading"] | {"vector": [{"field": 4, "by": "dot"}]}


@plant(Promise.REPEATS, "kept")
def a_kept_query_that_cannot_be_repeated(it):
    it.request["reading"] = it.answer["reading"]
    it.refuse(400, "bad_request", "reading: the metric has changed")


@plant(Promise.FRESH)
def a_stale_snapshot(it):
    it.delay(60)
    it.answer["snapshot"] = it.first_snapshot(NAMES[0])


@plant(Promise.FRESH, "subquery")
def stale_labels(it):
    it.delay(60)
    it.answer["side_snapshots"][LABELS] = it.first_snapshot(LABELS)


@plant(Promise.FRESH)
def more_staleness_than_was_allowed(it):
    it.request["max_staleness_ms"] = 0
    it.answer["snapshot"] = it.first_snapshot(NAMES[0])


@plant(Promise.STALENESS)
def staleness_that_is_understated(it):
    it.delay(70)
    it.request |= {"max_staleness_ms": 86_400_000, "snapshot": None}
    it.answer |= {"snapshot": it.first_snapshot(NAMES[0]), "staleness_ms": 65_000}


@plant(Promise.AT_LEAST)
def an_older_snapshot_than_was_asked_for(it):
    it.request["max_staleness_ms"] = 86_400_000
    it.answer["snapshot"] = it.first_snapshot(NAMES[0])


@plant(Promise.NAMED)
def the_head_for_an_exact_snapshot(it):
    it.request["snapshot"] = {"exact": it.first_snapshot(NAMES[0])["id"]}


@plant(Promise.NAMED)
def the_head_for_an_earlier_time(it):
    it.request["snapshot"] = {"as_of": "2001-01-01T00:00:00Z"}


@plant(Promise.NAMED)
def the_head_for_a_kept_name(it):
    it.request["snapshot"] = {"ref": it.last("keep")["tag"]}


@plant(Promise.MATCHES, "text")
def a_hit_without_the_word(it):
    it.request["text"]["query"] += " nowhere"


@plant(Promise.MATCHES, "subquery")
def a_hit_without_the_label(it):
    it.request["filter"] = it.request["filter"].replace(" IN ", " NOT IN ")


@plant(Promise.ORDER)
def hits_out_of_order(it):
    it.hits.reverse()


@plant(Promise.ORDER, "pages")
def ties_out_of_order(it):
    it.hits.reverse()


@plant(Promise.BEST, "text")
def a_better_text_is_missing(it):
    it.request["limit"] = len(it.hits) - 1
    del it.hits[0]


@plant(Promise.BEST, "apart")
def a_better_mined_hit_is_missing(it):
    it.request["limit"] = len(it.hits) - 1
    del it.hits[0]


@plant(Promise.RECALL, "prompt")
def a_recall_of_nine_tenths(it):
    it.request["limit"] = len(it.hits) - 1
    del it.hits[0]
    it.queries *= 20


@plant(Promise.COUNTS, "subquery")
def a_wrong_count(it):
    it.answer["count"] += 1


@plant(Promise.COUNTS, "subquery")
def a_wrong_facet(it):
    it.answer["facets"]["model"][0]["count"] += 1


@plant(Promise.AGGREGATES, "subquery")
def a_wrong_mean(it):
    it.answer["aggregates"][0]["values"]["force"] *= 1 + 1e-6


@plant(Promise.AGGREGATES, "subquery")
def a_missing_group(it):
    it.answer["aggregates"].pop()


@plant(Promise.APART, "apart")
def mined_hits_that_are_too_near(it):
    it.request["min_separation"] = math.inf


@plant(Promise.CLIPS, "clips")
def a_row_missing_from_a_clip(it):
    it.hits.remove(next(hit for hit in it.hits if hit["score"] is None))


@plant(Promise.COMMITS)
def a_confirmed_append_that_no_snapshot_has(it):
    it.last("statement", kind="append", error=None)["anchor"] = 10**9


@plant(Promise.COMMITS)
def a_commit_that_undoes_others(it):
    it.commit("lakepin", head=it.first_snapshot(NAMES[0])["id"])


@plant(Promise.COMMITS)
def a_row_that_spark_no_longer_finds(it):
    scan = it.last("last scan", ref="main")
    scan["found"] = [scan["found"][0] - 1, scan["found"][1]]


@plant(Promise.HARMLESS)
def a_property_that_lakepin_removed(it):
    it.commit("lakepin", properties={})


@plant(Promise.ALTERS)
def the_metric_from_before_an_alter(it):
    [column] = it.answer["reading"]["vector"]
    column["by"] = {"l2": "cosine", "cosine": "l2"}[column["by"]]


@plant(Promise.ALTERS)
def a_column_that_an_alter_has_removed(it):
    alter = it.last("definition", is_first=False)
    alter["definition"] = alter["definition"] | {"site": False}
    it.request["filter"] += " AND (site IS NULL OR true)"


@plant(Promise.ALTERS)
def no_column_where_an_alter_has_added_one(it):
    alter = it.last("definition", is_first=False)
    alter["definition"] = alter["definition"] | {"site": True}
    it.request["filter"] = "site = 'pune'"
    it.refuse(400, "bad_request", "filter: `site` is not a filter column")


@plant(Promise.KEPT)
def a_kept_tag_that_has_gone(it):
    it.commit("lake", refs={"main": it.answer["snapshot"]["id"]})


@plant(Promise.KEPT, "kept")
def a_kept_name_that_is_refused(it):
    it.refuse(410, "snapshot_expired")


@plant(Promise.KEPT, "kept")
def a_kept_name_with_another_metric(it):
    it.answer["reading"]["vector"][0]["by"] = "dot"


@plant(Promise.VERIFIED)
def a_finding_of_verify(it):
    it.last("command")["code"] = 7


@plant(Promise.NO_CRASH)
def a_panic(it):
    it.events.append({"event": "crash", "process": "node-0", "cause": "panicked"})


@plant(Promise.RECOVERS)
def a_node_that_never_answers_again(it):
    it.last("wait")["succeeded"] = False


@plant(Promise.WHOLE)
def too_few_hits(it):
    it.hits.pop()


@plant(Promise.WHOLE)
def an_omission_that_was_not_allowed(it):
    it.answer["skipped"] = [{"segment": "0", "reason": "it is slow"}]


@plant(Promise.WHOLE, "apart")
def a_mined_set_that_ends_early(it):
    it.hits.pop()


@plant(Promise.CURSOR)
def no_cursor_although_hits_remain(it):
    del it.answer["next_cursor"]


@plant(Promise.CURSOR, "pages")
def a_cursor_that_ends_early(it):
    it.delay(1000)
    it.refuse(410, "snapshot_expired")


@plant(Promise.DEADLINE)
def a_late_answer(it):
    it.delay(1000)
    it.page["received"] += 20


@plant(Promise.DEADLINE)
def no_reply_from_a_node_that_is_up(it):
    it.page |= {"status": None, "failure": "reset", "answer": {}}


@plant(Promise.ERRORS)
def an_internal_error(it):
    it.refuse(500, "internal")


@plant(Promise.ERRORS)
def the_head_is_called_abandoned(it):
    it.refuse(409, "snapshot_abandoned")


@plant(Promise.ERRORS)
def the_table_is_not_found(it):
    it.delay(1000)
    it.refuse(404, "not_found")


@plant(Promise.ERRORS)
def an_example_is_not_found(it):
    it.refuse(400, "bad_request", "vector.like: it must pick exactly one row, and picks none")


@plant(Promise.ANSWERED)
def two_refusals_for_each_answer(it):
    answered = copy.deepcopy(it.query)
    it.refuse(429, "overloaded")
    it.queries += [it.query, answered]
