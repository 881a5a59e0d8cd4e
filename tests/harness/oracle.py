"""What a full scan of one snapshot answers: DuckDB filters, naive BM25 and exact distances."""

import base64
import math
from datetime import date, datetime, time
from decimal import Decimal
from functools import cache
from uuid import UUID

import duckdb
import numpy as np
import pyarrow as pa
from pyiceberg.expressions import AlwaysTrue
from pyiceberg.io.pyarrow import ArrowScan

from . import sample, words

# Scores this close tie, since sums in another order round differently.
CLOSE = 1e-6


class Oracle:
    """The live `rows` of a snapshot, which the column `key` tells apart.

    With columns `_file` and `_position`, addresses and the order of ties are checked too.
    """

    def __init__(
        self, rows, key="frame_id", vector="embedding", text="notes", metric="cosine", plain=False
    ):
        self.plain = plain
        self.key, self.vector, self.text, self.metric = key, vector, text, metric
        self.has_addresses = "_file" in rows.column_names
        if self.has_addresses:
            rows = rows.sort_by([("_file", "ascending"), ("_position", "ascending")])
        self.rows = rows.combine_chunks()
        self.index_of = {value: index for index, value in enumerate(rows[key].to_pylist())}
        assert len(self.index_of) == len(rows), f"{key} is not unique"
        self.sql = duckdb.connect(config={"threads": 1, "async_threads": 0})
        self.sql.execute("SET TimeZone = 'UTC'")
        self.sql.register("scan", self.rows.append_column("_row", pa.array(np.arange(len(rows)))))
        self.sql.execute("CREATE TABLE rows AS FROM scan")
        self.tokens, self.vectors = cache(self._tokens), cache(self._vectors)

    @classmethod
    def of(cls, table, snapshot_id=None, **columns):
        """A snapshot as PyIceberg reads it. By default the head, with the current schema."""
        scan = table.scan(snapshot_id=snapshot_id and int(snapshot_id))
        tasks = list(scan.plan_files())
        if not tasks or any(task.delete_files for task in tasks):
            return cls(scan.to_arrow(), **columns)
        reader = ArrowScan(table.metadata, table.io, scan.projection(), AlwaysTrue())
        files = []
        for task in tasks:
            rows = reader.to_table([task])
            rows = rows.append_column("_file", pa.repeat(task.file.file_path, len(rows)))
            files.append(rows.append_column("_position", pa.array(np.arange(len(rows)))))
        return cls(pa.concat_tables(files, promote_options="permissive"), **columns)

    def ranking(self, request):
        """Every row that can hit, best first, as (index, score)."""
        order = f"{request['order_by']} NULLS LAST, " if "order_by" in request else ""
        ranked = [(row, None) for row in self.where(request.get("filter"), order)]
        if text := request.get("text"):
            columns = text.get("columns", [text.get("column", self.text)])
            query = text["query"]
            if text.get("mode") == "any":
                query = " OR ".join(words.tokens(query, self.plain)) or "unheardof"
            scores = words.bm25([*map(self.tokens, columns)], query, self.plain)
            ranked = [
                (row, None if order else scores[row])
                for row, _ in ranked
                if scores[row] is not None
            ]
        if drawn := request.get("sample"):
            keys = list(zip(*(self.rows[name].to_pylist() for name in drawn["key"]), strict=True))
            ranked = [(row, None) for row, _ in ranked]
            ranked.sort(key=lambda hit: sample.hash_of(drawn["seed"], keys[hit[0]]))
        if vector := request.get("vector"):
            scores = self.distances(vector)
            ranked = [(row, scores[row]) for row, _ in ranked if not math.isnan(scores[row])]
            return sorted(ranked, key=lambda hit: hit[1])
        return sorted(ranked, key=lambda hit: -round(hit[1] or 0, 11))

    def check(self, request, answer):
        """Asserts all that is promised of one answer, and returns its recall."""
        ranked, hits = self.ranking(request), answer["hits"]
        assert answer["skipped"] == []
        if request.get("count"):
            assert answer["count"] == len(ranked)
            groups = [count.get("groups") for count in self._counts("NULL", request, ranked)]
            assert answer.get("groups") == (groups or [0 if "distinct_by" in request else None])[0]
        for column in request.get("facets", []):
            facet, counts = answer["facets"][column], self._counts(column, request, ranked)
            assert [e | {"value": 0} for e in facet] == [c | {"value": 0} for c in counts]
            assert all(same(e["value"], c["value"]) for e, c in zip(facet, counts, strict=True))
        score_of = dict(ranked)
        found = [self.check_row(hit) for hit in hits]
        assert len(set(found)) == len(found), "a row repeats"
        for row, hit in zip(found, hits, strict=True):
            assert row in score_of, f"{hit} does not match"
            assert close(hit["score"], score_of[row]), f"{hit} should score {score_of[row]}"
        if column := request.get("distinct_by"):
            values = self.rows[column].to_pylist()
            assert len({values[row] for row in found}) == len(found), "a group repeats"
            leaders = {}
            ranked = [
                leaders.setdefault(values[h[0]], h) for h in ranked if values[h[0]] not in leaders
            ]
        best = ranked[: request.get("limit", 10)]
        assert len(hits) == len(best)
        assert ("next_cursor" in answer or "truncated" in answer) == (len(ranked) > len(best))
        if "vector" in request:
            places = [(hit["score"], hit["file"], hit["position"]) for hit in hits]
            assert places == sorted(places)
            near = sum(score_of[row] <= best[-1][1] + CLOSE for row in found)
            assert near == len(best) or not request.get("exact")
            return near / len(best) if best else 1.0
        if self.has_addresses:
            assert found == [row for row, _ in best]
        assert all(close(hit["score"], score) for hit, (_, score) in zip(hits, best, strict=True))
        return 1.0

    def check_row(self, hit):
        """Asserts that a hit's fields are its row's, and returns that row's index."""
        assert hit["row"][self.key] in self.index_of, f"{hit} is not in the snapshot"
        index = self.index_of[hit["row"][self.key]]
        fields = hit["row"]
        if self.has_addresses:
            fields = fields | {"_file": hit["file"], "_position": hit["position"]}
        for name, value in fields.items():
            expected = self.rows[name][index].as_py()
            assert same(value, expected), f"{name} is {value!r}, and should be {expected!r}"
        return index

    def where(self, sql, order=""):
        query = f"SELECT _row FROM rows WHERE {sql or 'true'} ORDER BY {order} _row"
        return self.sql.execute(query).fetchnumpy()["_row"].tolist()

    def distances(self, search):
        """Each row's exact score, or NaN where it cannot hit."""
        vectors = self.vectors(search.get("column", self.vector))
        like, unlike = (self._examples(search.get(kind, [])) for kind in ("like", "unlike"))
        if search.get("combine") == "nearest" and like:
            alone = (search | {"values": vectors[row], "like": []} for row in like)
            scores = np.fmin.reduce([self.distances(it) for it in alone])
            scores[like] = np.nan
            return scores
        query = self._mean(vectors[like] if like else np.float32([search["values"]]).astype(float))
        if unlike:
            query = 2 * query - self._mean(vectors[unlike])
        if unlike or len(like) > 1:
            # Like any query, one that is made of examples consists of floats.
            query = query.astype(np.float32).astype(float)
        if not vectors.size:
            return np.full(len(vectors), np.nan)
        with np.errstate(invalid="ignore"):
            if self.metric == "l2":
                scores = ((vectors - query) ** 2).sum(axis=1)
            elif self.metric == "dot":
                scores = -(vectors @ query)
            else:
                lengths = np.linalg.norm(vectors, axis=1) * np.linalg.norm(query)
                scores = 1 - vectors @ query / lengths
        scores[like + unlike] = np.nan
        scores[scores > search.get("max_distance", np.inf)] = np.nan
        return scores

    def _examples(self, filters):
        return [self.where(sql)[0] for sql in ([filters] if isinstance(filters, str) else filters)]

    def _mean(self, vectors):
        if self.metric == "cosine":
            vectors = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
        return vectors.mean(axis=0)

    def _counts(self, facet, request, ranked):
        """Each value of a column or an expression among the `ranked` rows, as a facet lists it."""
        rows = pa.table({"_row": pa.array([row for row, _ in ranked], pa.int64())})
        self.sql.register("ranked", rows)
        value = f'"{facet}"' if facet in self.rows.column_names else facet
        group = request.get("distinct_by")
        groups = f', count(DISTINCT ["{group}"]) AS groups' if group else ""
        counts = f"""
            SELECT {value} AS value, count(*) AS count {groups} FROM rows JOIN ranked USING (_row)
            GROUP BY 1 ORDER BY 2 DESC, 1 NULLS LAST
        """
        return self.sql.sql(counts).to_arrow_table().to_pylist()

    def _tokens(self, column):
        return [
            None if text is None else words.tokens(text, self.plain)
            for text in self.rows[column].to_pylist()
        ]

    def _vectors(self, column):
        lists = self.rows[column].to_numpy()
        width = max((len(values) for values in lists if values is not None), default=0)
        vectors = np.full((len(lists), width), np.nan)
        for row, values in enumerate(lists):
            if values is not None and len(values) and np.isfinite(values).all():
                vectors[row] = values
        return vectors


def close(score, expected):
    if score is None or expected is None:
        return score is expected
    return math.isclose(score, expected, rel_tol=CLOSE, abs_tol=CLOSE)


def same(json, value):
    """Whether `json` is how an answer writes `value`."""
    match value:
        case _ if json is None:
            return value is None
        case datetime() | date() | time():
            return type(value).fromisoformat(json) == value
        case Decimal():
            return isinstance(json, str) and Decimal(json) == value
        case UUID():
            return json == str(value)
        case bytes():
            return base64.b64decode(json) == value
        case float() if math.isnan(value):
            return json == "NaN"
        case float():
            return float(json) == value or np.float32(json) == value
        case dict():
            return json.keys() == value.keys() and all(same(json[k], value[k]) for k in value)
        case list() if isinstance(json, dict):
            return same(json, {str(key): item for key, item in value})
        case list():
            return len(json) == len(value) and all(map(same, json, value))
    return type(json) is type(value) and json == value
