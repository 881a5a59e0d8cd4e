"""Compares a mined set with the truth."""

from collections import defaultdict
from datetime import timedelta

import numpy as np
import pyarrow.compute as pc

from .contents import DISTANCE_ERROR, check_fields, check_hits, is_approximate, is_before
from .promises import Promise, require


def check_mined(truth, answer):
    """Returns how many of the right hits an approximate set has, and of how many."""
    request = truth.request
    rows = check_fields(truth, answer["hits"])
    hits = [it for it in answer["hits"] if it["score"] is not None]
    if "window" in request:
        hits.sort(key=lambda hit: hit["score"])
    kept = check_hits(truth, hits)
    separation = request.get("min_separation", -np.inf)
    for place, row in enumerate(kept):
        gap = gap_between(truth, row, kept[:place])
        require(gap >= separation - DISTANCE_ERROR, Promise.APART, gap)
    if "window" in request:
        given = [(hit["clip"], row) for hit, row in zip(answer["hits"], rows, strict=True)]
        require(given == list(clips(truth, kept, **request["window"])), Promise.CLIPS)
    missed = sum(1 for _ in missed_rows(truth, kept, separation))
    is_whole = len(kept) == request["limit"] or (len(kept) < request["limit"] and not missed)
    require(is_whole and not answer.get("skipped"), Promise.WHOLE, len(kept), "hits")
    if is_approximate(request):
        return max(len(kept) - missed, 0), len(kept)
    require(not missed, Promise.BEST, missed, "rows are missing")
    return 0, 0


def gap_between(truth, row, others):
    return truth.distances(others, truth.scan.vectors[row]).min(initial=np.inf)


def missed_rows(truth, kept, separation):
    """Those that rank high enough, and that lie near no better hit."""
    for row in truth.ranking:
        if len(kept) == truth.request["limit"] and not is_before(truth, row, kept[-1]):
            return
        if row not in kept:
            better = [it for it in kept if not is_before(truth, row, it)]
            has_equal = truth.groups[row] in truth.groups[better]
            if not has_equal and gap_between(truth, row, better) > separation + DISTANCE_ERROR:
                yield row


def clips(truth, hits, by, order, around):
    """Each row of the result, after its clip's number."""
    frames = truth.scan.rows.select([by, order, "_row"])
    reach = timedelta(milliseconds=int(around.removesuffix("ms")))
    frames = frames.filter(pc.is_in(frames[by], frames[by].take(np.array(hits, int))))
    tracks, rank_of = defaultdict(list), {row: rank for rank, row in enumerate(hits)}
    for frame in frames.drop_null().sort_by(order).to_pylist():
        tracks[frame[by]].append((frame[order], frame["_row"]))
    found = []
    for track in tracks.values():
        windows = []
        for time in (time for time, row in track if row in rank_of):
            overlaps = windows and time - reach <= windows[-1][1]
            windows.append((windows.pop()[0] if overlaps else time - reach, time + reach))
        found += [[row for time, row in track if start <= time <= end] for start, end in windows]
    found += [[row] for row in set(hits).difference(*found)]
    found.sort(key=lambda clip: min(rank_of[row] for row in clip if row in rank_of))
    return ((number, row) for number, clip in enumerate(found) for row in clip)
