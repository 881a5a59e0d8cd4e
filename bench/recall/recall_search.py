"""A vector query that both the service and NumPy can answer, and the exact answers to many."""

import operator
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from common.deployment import Json

Array = np.ndarray[Any, Any]
Labels = dict[str, Array]

CHUNK_ROWS = 10_000
OPERATORS = {"=": operator.eq, "<>": operator.ne, "<": operator.lt, ">=": operator.ge}


@dataclass
class Query:
    values: Array
    like: int | None = None
    """The id of the row that has these values, if the query names it instead of sending them."""
    where: list[tuple[str, str, int]] = field(default_factory=list)
    distinct_by: str | None = None
    limit: int = 10

    def request(self) -> Json:
        vector: Json = {"values": self.values.astype(np.float32).astype(float).tolist()}
        parts = {
            "vector": vector if self.like is None else {"like": f"id = {self.like}"},
            "filter": " AND ".join(" ".join(map(str, condition)) for condition in self.where),
            "distinct_by": self.distinct_by,
            "limit": self.limit,
        }
        return {name: part for name, part in parts.items() if part}

    def allowed(self, ids: Array, labels: Labels) -> Array:
        """Which of these rows may be hits."""
        passing: Array = ids != (-1 if self.like is None else self.like)
        for column, sign, value in self.where:
            passing &= OPERATORS[sign](labels[column][ids], value)
        return passing


def unit(vectors: Array) -> Array:
    result: Array = vectors / np.linalg.norm(vectors, axis=-1, keepdims=True).clip(1e-30)
    return result


@dataclass
class ExactSearch:
    """A row's id is its number in `vectors`. Scores are doubles, and lower is nearer."""

    vectors: Array
    labels: Labels
    metric: str

    def scores(self, queries: Array, rows: Array) -> Array:
        """They rank as the service's do, but leave out terms that are the same for all rows."""
        rows = unit(rows.astype(float)) if self.metric == "cosine" else rows.astype(float)
        scores: Array = -queries.astype(np.float32).astype(float) @ rows.T
        if self.metric == "l2":
            scores += (rows**2).sum(axis=1) / 2
        return scores

    def answers(self, queries: list[Query]) -> list[Array]:
        """The ids of each query's hits, in one pass over the rows."""
        values = np.reshape([query.values for query in queries], (-1, self.vectors.shape[1]))
        best = [(np.empty(0, int), np.empty(0)) for _ in queries]
        for start in range(0, len(self.vectors), CHUNK_ROWS):
            chunk = self.scores(values, self.vectors[start : start + CHUNK_ROWS])
            for number, (query, scores) in enumerate(zip(queries, chunk, strict=True)):
                held_ids, held = best[number]
                rows = np.flatnonzero(scores < (held[-1] if len(held) == query.limit else np.inf))
                rows = rows[query.allowed(start + rows, self.labels)] if len(rows) else rows
                if len(rows):
                    ids = np.append(held_ids, start + rows)
                    best[number] = self.best(query, ids, np.append(held, scores[rows]))
        return [ids for ids, _ in best]

    def best(self, query: Query, ids: Array, scores: Array) -> tuple[Array, Array]:
        order = np.argsort(scores)
        if query.distinct_by:
            _, leaders = np.unique(self.labels[query.distinct_by][ids[order]], return_index=True)
            order = order[np.sort(leaders)]
        return ids[order[: query.limit]], scores[order[: query.limit]]

    def recall(self, query: Query, answer: Array, hits: Array) -> float:
        """The share of the exact answer that the hits hold. A tie with its last row counts."""
        groups = self.labels[query.distinct_by or "id"][hits]
        if not (len(set(groups)) == len(answer) and query.allowed(hits, self.labels).all()):
            raise RuntimeError(f"{hits} is no possible answer to {query.request()}")
        if not len(answer):
            return 1.0
        *found, last = self.scores(query.values, self.vectors[np.append(hits, answer[-1])])
        return float(np.mean(np.array(found) <= last + 1e-12 * abs(last)))
