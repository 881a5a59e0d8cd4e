"""Recall against exact distances, for tables whose column `id` numbers the rows of a matrix."""

from dataclasses import dataclass, field

import numpy as np


def unit(values):
    return values / np.linalg.norm(values, axis=-1, keepdims=True)


@dataclass
class Ask:
    """A query by `values` or `like` a row. `matches` are the rows that its `request` lets pass."""

    values: np.ndarray | None = None
    like: int | None = None
    matches: np.ndarray | None = None
    request: dict = field(default_factory=dict)
    # Each row's value of the column that the request names in `distinct_by`.
    groups: np.ndarray | None = None
    # More rows to be like, and those to be unlike.
    also_like: tuple = ()
    unlike: tuple = ()

    @property
    def liked(self):
        return [] if self.like is None else [self.like, *self.also_like]

    def hits(self, service, table, column="embedding", node=None):
        vector = {"column": column}
        if self.like is None:
            vector["values"] = np.float32(self.values).astype(float).tolist()
        else:
            vector["like"] = [f"id = {row}" for row in self.liked]
        if self.unlike:
            vector["unlike"] = [f"id = {row}" for row in self.unlike]
        return service.search(table, node, vector=vector, select=["id"], **self.request)["hits"]


class ExactSearch:
    def __init__(self, values, metric="cosine"):
        self.stored, self.metric = values, metric
        self.values = unit(values.astype(float)) if metric == "cosine" else values.astype(float)
        self.squares = (self.values**2).sum(axis=1)

    def query(self, ask):
        if ask.like is None:
            return ask.values
        if not ask.also_like and not ask.unlike:
            return self.stored[ask.like]
        liked = self.values[ask.liked].mean(axis=0)
        return 2 * liked - self.values[list(ask.unlike)].mean(axis=0) if ask.unlike else liked

    def distances(self, ask):
        query = np.float32(self.query(ask)).astype(float)
        if self.metric == "cosine":
            scores = 1 - self.values @ unit(query)
        elif self.metric == "l2":
            scores = self.squares - 2 * (self.values @ query) + query @ query
        else:
            scores = -(self.values @ query)
        if ask.matches is not None:
            scores[~ask.matches] = np.inf
        scores[[*ask.liked, *ask.unlike]] = np.inf
        return scores

    def recall(self, ask, hits):
        """The share of the exact answer that `hits` hold. A tie with its last row counts."""
        scores = ranked = self.distances(ask)
        if ask.groups is not None:
            ranked = np.full(ask.groups.max() + 1, np.inf)
            np.minimum.at(ranked, ask.groups, scores)
        best = np.sort(ranked[np.isfinite(ranked)])[: ask.request.get("limit", 10)]
        found = [hit["row"]["id"] for hit in hits]
        assert len(set(found)) == len(found) == len(best) and np.isfinite(scores[found]).all()
        return np.mean(scores[found] <= best[-1] + 1e-9 * abs(best[-1])) if found else 1.0

    def mean_recall(self, service, table, asks, column="embedding"):
        return np.mean([self.recall(ask, ask.hits(service, table, column)) for ask in asks])
