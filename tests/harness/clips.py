"""Scores every clip against an example."""

from typing import Any, NamedTuple

import numpy as np

from .oracle import Oracle

Json = dict[str, Any]


class Clip(NamedTuple):
    score: float
    # The key of its first row.
    first: int
    group: tuple[object, ...]
    bounds: Json


class AllClips:
    """Those of a request, whose text may only be one word."""

    def __init__(self, oracle: Oracle, request: Json, metric: str = "cosine") -> None:
        by, order = request["clips"]["by"], request["clips"]["order"]
        self.oracle, self.by, self.order = oracle, by, order
        known = " AND ".join(f"{name} IS NOT NULL" for name in [*by, order])
        matches = request.get("filter", "TRUE")
        if text := request.get("text"):
            matches += f" AND list_contains(string_split(notes, ' '), '{text['query']}')"
        query = f"""
            SELECT _row, dense_rank() OVER (ORDER BY {", ".join(by)}),
                ({request["vector"]["like"]}) IS TRUE, ({matches}) IS TRUE
            FROM rows WHERE {known} ORDER BY {", ".join(by)}, {order}, _row
        """
        self.rows, groups, is_example, may_start = oracle.sql.sql(query).fetchnumpy().values()
        values = oracle.vectors(request["vector"].get("column", oracle.vector))[self.rows]
        example, own = values[is_example], set(groups[is_example])
        self.has_example = len(example) > 1 and len(own) == 1 and not np.isnan(example).any()
        if not self.has_example:
            return
        self.length, starts = len(example), len(self.rows) - len(example) + 1
        distances = all_distances(example.astype(float), values.astype(float), metric)
        scores = sum(distances[at, at : at + starts] for at in range(self.length)) / self.length
        is_clip = may_start[:starts] & (groups[:starts] == groups[self.length - 1 :])
        is_clip &= np.isfinite(scores) & (groups[:starts] != own.pop())
        self.scores = np.where(is_clip, scores, np.nan)
        ranked = np.flatnonzero(is_clip)[np.argsort(self.scores[is_clip], kind="stable")]
        self.bests = ranked[np.sort(np.unique(groups[ranked], return_index=True)[1])]

    def best(self, limit: int | None = None) -> list[Clip]:
        """One of each group, in order."""
        return [self._clip(start) for start in self.bests[:limit]]

    def starting_at(self, key: int) -> Clip:
        """Where none starts, the score is not a number."""
        return self._clip(np.flatnonzero(self.rows == self.oracle.index_of[key])[0])

    def recall(self, hits: list[Json]) -> float:
        """The share of the ten best clips that are among the first ten hits."""
        firsts, best = {hit["row"][self.oracle.key] for hit in hits[:10]}, self.best(10)
        return sum(clip.first in firsts for clip in best) / len(best)

    def _clip(self, start: int) -> Clip:
        def value(name: str, at: int = 0) -> Any:
            return self.oracle.rows[name][self.rows[start + at]].as_py()

        bounds = {"start": value(self.order), "end": value(self.order, self.length - 1)}
        return Clip(self.scores[start], value(self.oracle.key), tuple(map(value, self.by)), bounds)


def all_distances(example: np.ndarray, values: np.ndarray, metric: str) -> np.ndarray:
    products = example @ values.T
    of_example, of_values = (example**2).sum(axis=1)[:, None], (values**2).sum(axis=1)
    lengths = np.sqrt(of_example * of_values)
    by_metric = {
        "cosine": lambda: 1 - products / np.where(lengths > 0, lengths, np.nan),
        "l2": lambda: of_example + of_values - 2 * products,
        "dot": lambda: -products,
    }
    return np.asarray(by_metric[metric]())
