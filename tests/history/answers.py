"""Holds one answer against the full scan of the snapshot that it names."""

from collections import Counter
from contextlib import suppress
from fractions import Fraction
from itertools import compress

import numpy as np

CLOSE, ROUNDING = 1e-6, 1e-7
RANK_OFFSET, LEAST_WINDOW = 60, 100

# The promises, as violations name them.
SNAPSHOT = "1. one snapshot"
FRESH = "2. fresh"
EXACT = "3. equal to a full scan"
COVERED = "4. every file covered"
WHOLE = "5. never silently partial"
ERRORS = "only documented errors"
DEADLINES = "deadlines hold"
AVAILABLE = "few refusals"
RESUMES = "service resumes"
LASTS = "cursors and exports outlive expiry"
REPEATS = "an export repeats"


class Violation(Exception):
    def __init__(self, promise, what):
        super().__init__(f"{promise}: {what}")
        self.promise, self.what = promise, what


def require(holds, promise, what):
    if not holds:
        raise Violation(promise, what)


def check_answer(scan, field_ids, exchange):
    """Raises `Violation`, or returns the recall if the ranking is approximate and whole."""
    request, answer = exchange["request"], exchange["answer"]
    require(scan.has_examples(request), SNAPSHOT, "the example row is not in the snapshot")
    if "clips" in request and "vector" in request:
        return check_clips_like(scan, field_ids, exchange)
    keys, scores = ranking(scan, request)
    if "per" in request:
        return check_mined(scan, field_ids, exchange, keys, scores)
    if "since" in request:
        keys = new_since(scan.archive.scan(answer["since"]["id"]), scan, request, keys)
    if "clips" in request:
        keys = check_clips(scan, request["clips"], answer["hits"], ~np.isnan(keys))
    *others, last = cuts(keys, request.get("vector", {}).get("max_distance"))
    for cut in others:
        with suppress(Violation):
            return check_ranking(scan, field_ids, exchange, cut, scores)
    return check_ranking(scan, field_ids, exchange, last, scores)


def new_since(then, now, request, keys):
    """`keys` without the rows whose key had a match `then`."""
    limit, key = request.get("vector", {}).get("max_distance", np.inf), request["since"]["key"]
    matched = set(then.keys(key, ranking(then, request)[0] <= limit))
    rows = np.flatnonzero(~np.isnan(keys))
    keys[rows[np.array([it in matched for it in now.keys(key, rows)], bool)]] = np.nan
    return keys


def check_clips(scan, search, hits, matches):
    """Checks the hits' ends, and returns the keys by which the clips' first rows rank."""
    clips, order = scan.clips(search, matches), scan.column(search["order"])
    for hit in hits:
        if (row := scan.row_at(hit["file"], hit["position"])) in clips:
            true = {"start": order[row], "end": order[clips[row]]}
            require(hit["clip"] == true, EXACT, "a clip has other ends")
    keys = np.full(len(scan), np.nan)
    keys[[*clips]] = scan.column(search["by"][0])[[*clips]]
    return keys


def check_clips_like(scan, field_ids, exchange):
    """They are a ranking of first rows, in which each group has one place."""
    request, search = exchange["request"], exchange["request"]["clips"]
    scores, lasts = scan.clips_like(search, request["vector"]["like"])
    order = scan.column(search["order"])
    for hit in exchange["answer"]["hits"]:
        if (row := scan.row_at(hit["file"], hit["position"])) is not None:
            true = {"start": order[row], "end": order[lasts[row]]}
            require(hit["clip"] == true, EXACT, "a clip has other ends")
    may_start, _ = ranking(scan, {it: request[it] for it in request.keys() & {"filter", "text"}})
    keys = np.where(np.isnan(may_start), np.nan, scores)
    grouped = exchange | {"request": request | {"distinct_by": search["by"][0]}}
    return check_ranking(scan, field_ids, grouped, keys, {"score": scores})


def check_mined(scan, field_ids, exchange, keys, scores):
    """The ranking is exact, and a window is not merged."""
    request, hits = exchange["request"], exchange["answer"]["hits"]
    [(column, most)] = request["per"].items()
    values, counts, kept = scan.column(column), Counter(), []
    for row in first(keys, len(keys)):
        counts[values[row]] += 1
        kept += [row] * (counts[values[row]] <= most)
        if len(kept) == request["limit"]:
            break
    found, true = rows_of(scan, field_ids, request, hits), [(row, None) for row in kept]
    if window := request.get("window"):
        true = [(row, at) for at, hit in enumerate(kept) for row in scan.around(hit, window)]
    given = [(row, hit.get("clip")) for row, hit in zip(found, hits, strict=True)]
    require(given == true, EXACT, "a mined set has other rows")
    is_hit = [clip is None or row == kept[clip] for row, clip in given]
    check_scores(request, compress(hits, is_hit), compress(found, is_hit), scores)


def cuts(keys, limit):
    """`keys` without the rows beyond `limit`, in each way that rounding to floats may decide."""
    if limit is None:
        return [keys]
    ends = [limit - ROUNDING, *keys[np.abs(keys - limit) < ROUNDING]]
    return [np.where(keys <= end, keys, np.nan) for end in ends]


def check_ranking(scan, field_ids, exchange, keys, scores):
    request, answer = exchange["request"], exchange["answer"]
    found = rows_of(scan, field_ids, request, answer["hits"])
    earlier = [scan.row_at(*address) for address in exchange.get("earlier", {}).get("hits", [])]
    require(len(set(found + earlier)) == len(found + earlier), EXACT, "a row repeats")
    require(not np.isnan(keys[found]).any(), EXACT, "a hit does not match")
    check_totals(scan, request, answer, ~np.isnan(keys))
    check_scores(request, answer["hits"], found, scores)
    remaining = keys.copy()
    remaining[earlier] = np.nan
    limit = request.get("limit", 10)
    groups = scan.column(request["distinct_by"]) if "distinct_by" in request else None
    if groups is not None:
        remaining[np.isin(groups, groups[earlier])] = np.nan
    best = first(remaining, limit + 1, groups)
    best, more = best[:limit], len(best) > limit
    if groups is not None:
        require(len(set(groups[found + earlier])) == len(found + earlier), EXACT, "a group repeats")
    if answer["skipped"]:
        check_partial(scan, request, answer["skipped"], found, best)
    # A search that did without a directory has still looked at every segment.
    if any(entry.keys() != {"reason"} for entry in answer["skipped"]):
        return None
    require(len(found) == len(best), WHOLE, f"{len(found)} hits of {len(best)}")
    require(("next_cursor" in answer) == more, WHOLE, "`next_cursor` does not say what remains")
    if "vector" not in request:
        require(found == best, EXACT, "other hits, or another order")
        return None
    missed = missed_by(earlier + found, keys, groups)
    require(not (missed and request.get("exact")), EXACT, "a nearer row is missing")
    if answer["skipped"] or not found:
        return None
    # A row that is still missing has counted against the page on which it was due.
    return 1 - Fraction(max(missed - missed_by(earlier, keys, groups), 0), len(found))


def missed_by(rows, keys, groups):
    """How many of as many best rows are not among `rows`, ties apart."""
    best = first(keys, len(rows), groups) if rows else []
    return int((keys[rows] > keys[best[-1]] + ROUNDING).sum()) if best else 0


def rows_of(scan, field_ids, request, hits):
    found = [scan.row_at(hit["file"], hit["position"]) for hit in hits]
    require(None not in found, SNAPSHOT, "a hit is not in the snapshot")
    selected = set(request.get("select", field_ids.keys() - {"embedding"}))
    for row, hit in zip(found, hits, strict=True):
        require(hit["row"].keys() == selected, SNAPSHOT, "a hit has other columns than the schema")
        require(scan.holds(row, field_ids, hit["row"]), SNAPSHOT, "a field is not the snapshot's")
    return found


def ranking(scan, request):
    """For each row a key that ascends with its rank, NaN if it cannot hit, and its true scores."""
    passes = scan.passes(request.get("filter"))
    text = scan.bm25(request["text"]["query"]) if "text" in request else None
    if request.get("rank") == "fusion":
        scores = {"vector_score": scan.distances(request["vector"]), "text_score": text}
        sides = [np.where(passes, keys, np.nan) for keys in [scores["vector_score"], -text]]
        return -fused(sides, max(request.get("limit", 10), LEAST_WINDOW)), scores
    if text is not None:
        passes = passes & ~np.isnan(text)
    if "vector" in request:
        keys = score = scan.distances(request["vector"])
    elif "sample" in request:
        ranks = scan.archive.sample_ranks(request["sample"]["seed"])
        keys, score = ranks[scan.column("frame_id")], None
    elif "order_by" in request:
        column, direction = request["order_by"].split()
        keys = np.nan_to_num(scan.column(column) * (-1 if direction == "DESC" else 1), nan=np.inf)
        score = None
    else:
        keys, score = (0.0, None) if text is None or "clips" in request else (-text, text)
    return np.where(passes, keys, np.nan), {"score": score}


def fused(sides, window):
    """Reciprocal rank fusion. A row beyond both windows is no hit here, and scores 0."""
    scores = np.where(np.isnan(sides).all(axis=0), np.nan, 0.0)
    for keys in sides:
        best = first(keys, window)
        scores[best] += 1 / (RANK_OFFSET + np.arange(1, len(best) + 1))
    return scores


def first(keys, count, groups=None):
    """The rows with the least keys, in order. With `groups`, only the first row of each."""
    rows = np.flatnonzero(~np.isnan(keys))
    if groups is None and len(rows) > count:
        rows = rows[keys[rows] <= np.partition(keys[rows], count - 1)[count - 1]]
    rows = rows[np.argsort(keys[rows], kind="stable")]
    if groups is not None:
        rows = rows[np.sort(np.unique(groups[rows], return_index=True)[1])]
    return rows[:count].tolist()


def check_scores(request, hits, found, scores):
    for name, true in scores.items():
        for row, hit in zip(found, hits, strict=True):
            given = hit.get(name)
            if given is None:
                require(true is None or name != "score", SNAPSHOT, "a score is missing")
            else:
                same = true is not None and abs(given - true[row]) <= CLOSE * max(1, abs(given))
                require(same, SNAPSHOT, "a score is not the snapshot's")
    if "vector" in request:
        sign = -1 if "rank" in request else 1
        places = [(sign * hit["score"], row) for row, hit in zip(found, hits, strict=True)]
        require(places == sorted(places), EXACT, "the hits are out of order")


def check_totals(scan, request, answer, matches):
    """These are whole even in a partial answer."""
    promise = EXACT if request.keys() & {"vector", "text", "filter"} else COVERED
    if request.get("count"):
        require(answer["count"] == matches.sum(), promise, "`count` is wrong")
    for column in request.get("facets", []):
        facet = [(entry["value"], entry["count"]) for entry in answer["facets"][column]]
        true = Counter(scan.column(column)[matches].tolist())
        require(dict(facet) == true, promise, "a facet is wrong")
        counts = [count for _, count in facet]
        require(counts == sorted(true.values(), reverse=True), EXACT, "a facet is out of order")
    if "aggregates" in request:
        true = Counter(model for model, _ in set(scan.keys(["model", "episode_id"], matches)))
        groups = sorted(true, key=lambda model: (model is None, model))
        true = [{"key": [model], "values": {"episodes": true[model]}} for model in groups]
        require(answer["aggregates"] == true, EXACT, "a distinct count is wrong")


def check_partial(scan, request, skipped, found, best):
    """A client cannot tell which rows a segment holds, but it can for a file."""
    require(request.get("allow_partial"), WHOLE, "a partial answer that was not allowed")
    require(len(found) <= len(best), EXACT, "too many hits")
    for entry in skipped:
        is_directory = "vector" in request and entry.keys() == {"reason"}
        named = entry.get("segment") or entry.get("file") in scan.spans or is_directory
        require(named and entry["reason"], WHOLE, "`skipped` names no part or no reason")
    if "vector" not in request and all("file" in entry for entry in skipped):
        lost = [scan.spans[entry["file"]] for entry in skipped]
        rest = [row for row in best if not any(row in span for span in lost)]
        require(found[: len(rest)] == rest, WHOLE, "a row is missing that `skipped` does not cover")
