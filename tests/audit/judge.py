"""Holds a record against the promises. A broken one is named with its number in the docs."""

import json
from collections import Counter, defaultdict
from datetime import datetime

import numpy as np

from .ranking import DISTANCE_ERROR, SCORE_ERROR, Ranking
from .scan import Scan
from .table import TAG, VECTORS

FRESH_SECONDS, CURSOR_SECONDS, LATE_SECONDS, RECALL_SAMPLE = 60, 70, 2, 30
# Of all requests. A refusal breaks few promises, so a record of little else would prove nothing.
LEAST_ANSWERED, LATE = 0.5, "of all these, late"
STATUS = {"bad_request": 400, "not_found": 404, "snapshot_abandoned": 409, "snapshot_expired": 410}
STATUS |= {"overloaded": 429, "node_unavailable": 503, "deadline_exceeded": 504}
STATUS |= dict.fromkeys(["index_behind", "catalog_unavailable", "store_unavailable"], 503)


class Broken(Exception):
    pass


def hold(condition, promise):
    if not np.all(condition):
        raise Broken(promise)


def same(name, served, stored):
    if name in VECTORS and served and stored:
        return np.array_equal(np.array(served, "f4"), np.array(stored, "f4"))
    return (datetime.fromisoformat(served) if name == "captured_at" else served) == stored


class Judge:
    def __init__(self, folder):
        self.states = [json.loads(line) for line in (folder / "states.jsonl").open()]
        self.snapshots = {state["head"]: state for state in reversed(self.states)}
        self.scan = Scan(folder / "archive", {id: s["files"] for id, s in self.snapshots.items()})

    def during(self, start, end):
        """The states that the table may have been in at some moment between two times."""
        ends = [state["seen"] for state in self.states[1:]] + [np.inf]
        spans = zip(self.states, ends, strict=True)
        return [state for state, over in spans if state["began"] <= end and over >= start]

    def descends(self, snapshot, ancestor):
        while snapshot != ancestor and snapshot in self.snapshots:
            snapshot = self.snapshots[snapshot]["parent"]
        return snapshot == ancestor

    def eligible(self, exchange):
        """The snapshots that may answer a first page."""
        wanted = exchange["request"].get("snapshot", {})
        states = self.during(exchange["sent"] - FRESH_SECONDS, exchange["done"])
        if "exact" in wanted:
            return {wanted["exact"]}
        ids = {state["refs"][wanted.get("ref", "main")] for state in states}
        return {id for id in ids if self.descends(id, wanted.get("at_least", id))}

    def query(self, query):
        """The outcomes of a query's exchanges, the promise that it broke, and its recall."""
        outcomes, pages, recall = Counter(), [], None
        try:
            for exchange in query["exchanges"]:
                request, answer = exchange["request"], exchange["answer"]
                if exchange["status"] is None:
                    outcomes["no reply"] += 1
                    continue
                allowed = request.get("deadline_ms", 5000) / 1000 + LATE_SECONDS
                outcomes[LATE] += exchange["done"] - exchange["sent"] > allowed
                if exchange["status"] != 200:
                    outcomes[answer["error"]["code"]] += 1
                    self.refusal(exchange, pages)
                    continue
                outcomes["partial answer" if answer["skipped"] else "whole answer"] += 1
                self.snapshot(exchange, pages)
                if not pages:
                    ranking, seen = Ranking(self.scan, answer["snapshot"]["id"], request), []
                found = self.page(ranking, request, answer, seen)
                recall = recall if pages else found
                pages.append(exchange)
            hold(pages or query["kind"] != "settled", "4: no answer once the faults were over")
        except Broken as broken:
            return outcomes, str(broken), None
        return outcomes, None, recall

    def refusal(self, exchange, pages):
        request, code = exchange["request"], exchange["answer"]["error"]["code"]
        hold(STATUS.get(code) == exchange["status"], "an undocumented error")
        wanted, reasons = request.get("snapshot", {}), set()
        states = self.during(exchange["sent"] - FRESH_SECONDS, exchange["done"])
        if pages:
            # With commits, the index pins recent heads. Other snapshots are the lake's to keep.
            is_gone = pages[0]["answer"]["snapshot"]["id"] not in states[-1]["retained"]
            is_old = exchange["done"] > pages[0]["sent"] + CURSOR_SECONDS
            is_pinned = states[-1]["commits"] and not wanted.keys() & {"exact", "ref"}
            if is_old or (is_gone and not is_pinned):
                reasons.add("snapshot_expired")
        elif wanted.get("ref") == TAG:
            if not all(it["is_kept"] for it in self.during(exchange["sent"], exchange["done"])):
                reasons.add("not_found")
        elif "at_least" in wanted:
            known = [s for s in states if s["seen"] >= self.snapshots[wanted["at_least"]]["seen"]]
            if not all(self.descends(state["head"], wanted["at_least"]) for state in known):
                reasons.add("snapshot_abandoned")
        elif wanted and not self.eligible(exchange) <= set(states[-1]["retained"]):
            reasons |= {"snapshot_expired", "not_found"} if "exact" in wanted else set()
        if code == "bad_request" and "like" in request.get("vector", {}) and not pages:
            vector = request["vector"]
            fits = self.scan.where(vector["like"]) & self.scan.vectors(vector["column"])[0]
            if any((fits & self.scan.live(id)).sum() != 1 for id in self.eligible(exchange)):
                reasons.add(code)
        hold(exchange["status"] >= 429 or code in reasons, f"an untrue {code}")

    def snapshot(self, exchange, pages):
        named = exchange["answer"]["snapshot"]
        state = self.snapshots.get(named["id"])
        hold(state and state["began"] <= exchange["done"], "1: the snapshot was not committed")
        ms = round(datetime.fromisoformat(named["committed_at"]).timestamp() * 1000)
        is_true = (named["sequence_number"], ms) == (state["sequence_number"], state["ms"])
        hold(is_true, "1: the snapshot is wrongly described")
        if pages:
            hold(named == pages[0]["answer"]["snapshot"], "1: pages of two snapshots")
        else:
            hold(named["id"] in self.eligible(exchange), "2: stale, or not the snapshot asked for")

    def page(self, ranking, request, answer, seen):
        """Judges a page, adds its groups to `seen`, and returns its recall if it has one."""
        hits, rows, keys, slack = answer["hits"], ranking.rows, ranking.keys, ranking.slack
        hold(len(ranking.examples) == 1, "1: `like` picks no single row")
        hold(request.get("allow_partial") or not answer["skipped"], "5: partial, unasked")
        hold(all(hit["file"] in self.scan.starts for hit in hits), "1: an unknown file")
        numbers = np.array([self.scan.starts[hit["file"]] + hit["position"] for hit in hits], int)
        hold(self.scan.live(answer["snapshot"]["id"])[numbers], "1: a dead row")
        hold(np.isin(numbers, rows), "3: a hit does not match")
        at, by = np.searchsorted(rows, numbers), request.get("distinct_by")
        self.fields(request, hits, numbers)
        self.tallies(request, answer, rows)
        self.scores(ranking, hits, at, by)
        groups = self.scan.groups(by)[1][rows] if by else np.arange(len(rows))
        is_open = ~np.isin(groups, seen)
        hold(len(set(groups[at])) == len(hits) and is_open[at].all(), "3: a row or value repeats")
        seen += groups[at].tolist()
        best = np.full(groups.max(initial=0) + 1, np.inf)
        np.minimum.at(best, groups[is_open], (keys + slack)[is_open])
        left, limit = np.isfinite(best).sum(), request.get("limit", 10)
        hold(len(hits) <= limit, "3: too many hits")
        if not answer["skipped"]:
            hold(len(hits) == min(limit, left), "5: too few hits")
            hold(not limit or ("next_cursor" in answer) == (left > limit), "5: `next_cursor`")
        if not hits or (ranking.fused and by) or (answer["skipped"] and (by or ranking.fused)):
            return None
        if ranking.approximate:
            bar = np.partition(best, len(hits) - 1)[len(hits) - 1]
            is_judged = limit == 10 and not answer["skipped"]
            return np.mean((keys - slack)[at] <= bar) if is_judged else None
        hold((keys - slack)[at] <= best[groups[at]], "3: not the best row of its value")
        last, passed = at[-1], ~np.isin(groups, seen)
        better = keys + slack < keys[last] - slack[last]
        if "vector" not in request:
            better |= (keys == keys[last]) & (rows < rows[last])
        self.missing(rows[passed & better], answer["skipped"])
        return None

    def missing(self, rows, skipped):
        """A client cannot know a segment's rows, but it can a file's."""
        if not any("segment" in item for item in skipped):
            locations, starts = list(self.scan.starts), list(self.scan.starts.values())
            files = {locations[at - 1] for at in set(np.searchsorted(starts, rows, "right"))}
            hold(files <= {item["file"] for item in skipped}, "3: a better row is missing")

    def fields(self, request, hits, numbers):
        every = self.scan.rows.column_names
        names = request.get("select", [name for name in every if name not in VECTORS])
        names = every if names == ["*"] else names
        for hit, row in zip(hits, self.scan.rows.take(numbers).to_pylist(), strict=True):
            hold(hit["row"].keys() == set(names), "1: other columns than those selected")
            hold([same(name, hit["row"][name], row[name]) for name in names], "1: a wrong field")

    def tallies(self, request, answer, rows):
        hold(answer.get("count") == (len(rows) if "count" in request else None), "3: a wrong count")
        for name in request.get("facets", []):
            values, groups = self.scan.groups(name)
            counts = {values[at]: n for at, n in enumerate(np.bincount(groups[rows])) if n}
            served = [(facet["value"], facet["count"]) for facet in answer["facets"][name]]
            hold(dict(served) == counts, "3: a wrong facet")
            hold([n for _, n in served] == sorted(counts.values())[::-1], "3: facets out of order")

    def scores(self, ranking, hits, at, by):
        keys = ranking.keys[at]
        if ranking.sign is None:
            hold([hit["score"] is None for hit in hits], "1: a score without a ranking")
        else:
            keys = np.array([ranking.sign * hit["score"] for hit in hits])
            # Fused scores follow from ranks, which only an exact search of rows settles.
            if not (ranking.fused and (ranking.approximate or by)):
                hold(abs(keys - ranking.keys[at]) <= ranking.slack[at], "1: a wrong score")
        for hit, place in zip(hits, at, strict=True) if ranking.fused else ():
            distance, bm25 = ranking.distances[place], ranking.bm25[place]
            error = abs(hit.get("vector_score", distance) - distance) / max(abs(distance), 1)
            is_right = abs(hit.get("text_score", bm25) - bm25) <= SCORE_ERROR
            hold(is_right and error <= DISTANCE_ERROR, "1: a wrong part of a fused score")
        order = list(zip(keys, at, strict=True))
        hold(order == sorted(order), "3: hits out of order")


def summarise(verdicts):
    """`verdicts` pairs each query's kind with what `Judge.query` made of it."""
    outcomes, violations, recalls = Counter(), defaultdict(list), defaultdict(list)
    for line, (kind, (counts, broken, recall)) in enumerate(verdicts, 1):
        outcomes += counts
        if broken:
            violations[broken].append(line)
        if recall is not None:
            recalls[kind].append(recall)
    for kind, values in recalls.items():
        # One unlucky miss must not condemn a kind that has few answers.
        if 1 - (len(values) - sum(values)) / max(len(values), RECALL_SAMPLE) < 0.95:
            violations["3: low recall"].append(kind)
    answers = outcomes["whole answer"] + outcomes["partial answer"]
    requests = outcomes.total() - outcomes[LATE]
    if answers < LEAST_ANSWERED * max(requests, 1):
        violations["too few answers to judge"].append(f"{answers} of {requests}")
    means = {kind: f"{np.mean(values):.4f} of {len(values)}" for kind, values in recalls.items()}
    report = {"recall": dict(sorted(means.items())), "outcomes": dict(outcomes.most_common())}
    return report | {"violations": dict(violations)}
