"""What a request means on one snapshot."""

import numpy as np

# The scan's distances come from 32-bit sums.
DISTANCE_ERROR, SCORE_ERROR = 2e-5, 1e-9


def ranks(keys, error):
    """Each key's best and worst rank. Exact ties go by file and position, if there is no error."""
    order = np.argsort(keys, kind="stable")
    if not error:
        return (np.argsort(order) + 1,) * 2
    best = np.searchsorted(keys[order], keys - error) + 1
    return best, np.searchsorted(keys[order], keys + error, "right")


class Ranking:
    """`rows` could hit. The lower a row's key, the better, and `slack` is the doubt about it."""

    def __init__(self, scan, snapshot, request):
        live = scan.live(snapshot)
        allowed = live & scan.where(request["filter"]) if "filter" in request else live.copy()
        vector, text, self.fused = request.get("vector"), request.get("text"), "rank" in request
        worded, scoring = scan.matching(text["query"]) if text else (True, None)
        usable, vectors = scan.vectors(vector["column"]) if vector else (True, None)
        self.examples = [None]
        if vector and "like" in vector:
            self.examples = np.flatnonzero(live & usable & scan.where(vector["like"]))
            allowed[self.examples] = False
        self.rows = np.flatnonzero(allowed & (worded | usable if self.fused else worded & usable))
        self.keys, self.slack, self.sign = np.zeros(len(self.rows)), 0, None
        self.approximate = bool(vector) and not request.get("exact")
        if text and (self.fused or not (vector or "order_by" in request)):
            self.bm25 = scan.bm25(scoring, live, self.rows)
            self.keys, self.slack, self.sign = -self.bm25, SCORE_ERROR, -1
        if vector and len(self.examples) == 1:
            query = vector.get("values") or vectors[self.examples[0]]
            self.distances = scan.distances(vector["column"], query, self.rows)
            self.keys, self.sign = self.distances, 1
            self.slack = DISTANCE_ERROR * np.maximum(np.abs(self.keys), 1) / 2
            if self.fused:
                self.fuse(usable[self.rows], worded[self.rows], max(request.get("limit", 10), 100))
        if "order_by" in request:
            name, *descending = request["order_by"].split()
            values = scan.rows[name].take(self.rows)
            keys = values.to_numpy().astype("f8") * (-1 if descending else 1)
            self.keys = np.where(values.is_valid(), keys, 1e300)
        self.slack = np.broadcast_to(self.slack, len(self.rows))

    def fuse(self, usable, worded, window):
        places = np.full((2, 2, len(self.rows)), np.inf)
        places[:, 0, usable] = ranks(self.distances[usable], DISTANCE_ERROR)
        places[:, 1, worded] = ranks(-self.bm25[worded], 0)
        shares = 1 / (60 + places)
        most, least = np.maximum((shares * (places <= window)).sum(axis=1), shares.max(axis=1))
        self.keys, self.slack, self.sign = -(most + least) / 2, (most - least) / 2 + SCORE_ERROR, -1
