"""Compares the hits and the figures of answers with the truth."""

import math
from datetime import datetime
from itertools import pairwise

import numpy as np

from .promises import Promise, require

# Distances are worked out in floats, and BM25 in doubles.
DISTANCE_ERROR, BM25_ERROR = 3e-6, 1e-12


def check_pages(truth, answers):
    """Returns how many of the best ten rows an approximate first page has, and of how many."""
    request, seen, is_whole = truth.request, [], True
    limit = request.get("limit", 10)
    for answer in answers:
        rows = check_hits(truth, answer["hits"])
        require(not set(truth.groups[rows]) & set(truth.groups[seen]), Promise.PAGES, "a repeat")
        require(request.get("allow_partial") or not answer["skipped"], Promise.WHOLE, "unasked")
        check_figures(truth, answer)
        left, seen = len(truth.ranking) - len(seen), seen + rows
        if is_whole := is_whole and not answer["skipped"]:
            require(len(rows) == min(limit, left), Promise.WHOLE, len(rows), "hits of", left)
            has_more = 0 < limit < left
            require(not has_more or "next_cursor" in answer, Promise.CURSOR, "it is missing")
            if not is_approximate(request):
                check_best(truth, seen)
    if not is_approximate(request) or answers[0]["skipped"]:
        return 0, 0
    best = truth.ranking[: min(limit, 10)]
    return sum(not is_before(truth, best[-1], it) for it in seen[: len(best)]), len(best)


def is_approximate(request):
    return "vector" in request and not request.get("exact")


def check_hits(truth, hits):
    """Each is right by itself, and they are in order. Returns their rows."""
    rows = check_fields(truth, hits)
    require(np.isin(rows, truth.matching).all(), Promise.MATCHES)
    for hit, row in zip(hits, rows, strict=True):
        score, true_score = hit.get("score"), None if truth.scores is None else truth.scores[row]
        is_right = score is true_score or (
            None not in (score, true_score) and abs(score - true_score) <= error_of(truth, row)
        )
        require(is_right, Promise.SCORES, score, "is not", true_score)
    require(not any(is_before(truth, b, a) for a, b in pairwise(rows)), Promise.ORDER)
    require(len(set(truth.groups[rows])) == len(rows), Promise.ORDER, "a repeat")
    return rows


def check_fields(truth, hits):
    scan, rows = truth.scan, [truth.scan.row_of(hit) for hit in hits]
    usual = [it for it in scan.rows.column_names if it != "embedding" and not it.startswith("_")]
    selected = scan.rows.select(truth.request.get("select") or usual)
    for hit, row in zip(hits, selected.take(np.array(rows, int)).to_pylist(), strict=True):
        require(equals(hit["row"], row), Promise.FIELDS, hit["row"], "is not", row)
    return rows


def check_best(truth, rows):
    for row, best in zip(rows, truth.ranking, strict=False):
        require(not is_before(truth, best, row), Promise.BEST, truth.keys[best], "is missing")


def is_before(truth, row, other):
    """Whether it must rank before the other, however their scores were rounded."""
    key, other_key = float(truth.keys[row]), float(truth.keys[other])
    if key == other_key and "vector" not in truth.request:
        return row < other
    return key < other_key - 2 * error_of(truth, row)


def error_of(truth, row):
    share = DISTANCE_ERROR if "vector" in truth.request else BM25_ERROR
    return share * max(abs(truth.keys[row]), 1)


def check_figures(truth, answer):
    request, figures = truth.request, {"count": "count(*)"}
    if column := request.get("distinct_by"):
        figures["groups"] = f"count(DISTINCT [{column}])"
    if request.get("count"):
        [totals] = truth.tally([], figures.values())
        given = [answer.get(it) for it in figures]
        require(given == totals, Promise.COUNTS, given, "is not", totals)
    for facet in request.get("facets", []):
        given = [[it[name] for name in ["value", *figures]] for it in answer["facets"][facet]]
        counted = truth.tally([facet], figures.values())
        require(sorted(given, key=str) == sorted(counted, key=str), Promise.COUNTS, given, counted)
        require(all(a[1] >= b[1] for a, b in pairwise(given)), Promise.COUNTS, "out of order")
    keys, aggregates = request.get("group_by", []), request.get("aggregates", {})
    if keys or aggregates:
        groups = answer["aggregates"]
        given = [it["key"] + [it["values"][name] for name in aggregates] for it in groups]
        worked_out = truth.tally(keys, aggregates.values())
        require(equals(given, worked_out, 1e-9), Promise.AGGREGATES, given, "is not", worked_out)


def equals(given, true, error=0):
    """Whether JSON stands for that value."""
    match true, given:
        case dict(), dict():
            return given.keys() == true.keys() and all(equals(given[it], true[it]) for it in true)
        case list(), list():
            pairs = zip(given, true, strict=True)
            return len(given) == len(true) and all(equals(*pair, error) for pair in pairs)
        case datetime(), str():
            return datetime.fromisoformat(given) == true
        case float(), float() | int():
            return math.isclose(given, true, rel_tol=error, abs_tol=error)
    return given == true
