"""Full scans of the recorded snapshots, as arrays. It shares no code with the product."""

import re
from functools import cache, lru_cache
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from harness import words
from harness.sample import hash_of

from .features import ALIAS
from .queries import examples_of
from .record import read
from .writer import DIMENSIONS, FILTER_COLUMNS, SCHEMA, by_field_id

KEY = re.compile(r"frame_id = (\d+)")
KEYS = re.compile(r"frame_id BETWEEN (-?\d+) AND (\d+)")


def passing(rows, sql):
    with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
        connection.register("rows", rows)
        query = f"SELECT coalesce({sql}, false) AS passes FROM rows"
        return connection.execute(query).fetchnumpy()["passes"]


class Archive:
    """The rows of every file that any snapshot had, by file and then by position."""

    def __init__(self, folder, field_ids):
        self.files_of = {entry["snapshot"]: entry["files"] for entry in read(folder / "files.zst")}
        self.spans, tables, rows = {}, [], 0
        for location in sorted(set().union(*self.files_of.values())):
            stored = by_field_id(pq.read_table(folder / "archive" / Path(location).name))
            tables.append(pa.table({str(id): column for id, column in stored.items()}))
            self.spans[location] = range(rows, rows := rows + len(tables[-1]))
        whole = pa.concat_tables(tables, promote_options="permissive")
        self.named = pa.table({name: whole[str(field_ids[name])] for name in SCHEMA.names})
        lists = whole[str(field_ids["embedding"])]
        self.vectors = np.full((rows, DIMENSIONS), np.nan, np.float32)
        values = lists.combine_chunks().flatten().to_numpy().reshape(-1, DIMENSIONS)
        self.vectors[lists.is_valid().to_numpy()] = values
        exact = self.vectors.astype(float)
        self.directions = exact / np.linalg.norm(exact, axis=1, keepdims=True)
        scalars = whole.drop_columns(str(field_ids["embedding"]))
        self.values = {int(id): scalars[id].to_pylist() for id in scalars.column_names}
        self._tokenize(self.named["notes"].to_pylist())
        self.column, self.passes = cache(self._column), cache(self._passes)
        self.occurrences = cache(self._occurrences)
        self.scan = lru_cache(128)(lambda snapshot: Scan(self, snapshot))
        self.joined = lru_cache(16)(lambda snapshot, side: Joined(self, snapshot, side))
        self.sample_ranks = cache(self._sample_ranks)

    def _tokenize(self, notes):
        split, self.term_ids = cache(words.tokens), {}
        self.lengths = np.array([np.nan if text is None else len(split(text)) for text in notes])
        self.tokens = np.full((len(notes), int(np.nanmax(self.lengths))), -1, np.int16)
        for row, text in enumerate(notes):
            ids = [self.term_ids.setdefault(t, len(self.term_ids)) for t in split(text or "")]
            self.tokens[row, : len(ids)] = ids

    def _column(self, name):
        return self.named[name].to_numpy()

    def _passes(self, sql):
        return passing(self.named, sql)

    def _sample_ranks(self, seed):
        """Each frame's place in the sample whose key is `frame_id`."""
        frames = range(self.column("frame_id").max() + 1)
        hashes = np.array([hash_of(seed, [frame]) for frame in frames], np.uint64)
        return np.argsort(np.argsort(hashes))

    def _occurrences(self, *phrase):
        """How often each row holds these tokens in a row."""
        starts = self.tokens.shape[1] - len(phrase) + 1
        matches = [
            self.tokens[:, at : at + starts] == self.term_ids.get(term, -2)
            for at, term in enumerate(phrase)
        ]
        return np.all(matches, axis=0).sum(axis=1).astype(np.uint8)


class Scan:
    """One snapshot. Its rows are numbered by file and then by position, which is how ties go."""

    def __init__(self, archive, snapshot):
        self.archive, self.spans, rows = archive, {}, 0
        files = sorted(archive.files_of[snapshot])
        for file in files:
            self.spans[file] = range(rows, rows := rows + len(archive.spans[file]))
        spans = [archive.spans[file] for file in files]
        self.archived = np.concatenate([np.arange(span.start, span.stop) for span in spans])
        self.column = cache(lambda name: archive.column(name)[self.archived])
        self.bm25, self._passes = cache(self._bm25), cache(self._passes)
        self.in_order = cache(self._in_order)

    def __len__(self):
        return len(self.archived)

    def row_at(self, file, position):
        span = self.spans.get(file, ())
        return span[position] if 0 <= position < len(span) else None

    def holds(self, row, field_ids, fields):
        """Whether a hit's `fields` are this row's."""
        archived, values = self.archived[row], self.archive.values
        for name, value in fields.items():
            if name == "embedding":
                stored = self.archive.vectors[archived]
                same = (stored == np.float32(value)).all() if value else np.isnan(stored[0])
            else:
                column = values.get(field_ids[name])
                same = value == (column and column[archived])
            if not same:
                return False
        return True

    def keys(self, columns, rows):
        """The values of `columns` in some `rows`, as tuples."""
        return [*zip(*(self.column(name)[rows].tolist() for name in columns), strict=True)]

    def _in_order(self, by, order):
        return np.lexsort([self.column(order), self.column(by)])

    def around(self, row, window):
        """The rows of a hit's window, in order."""
        by, order = self.column(window["by"]), self.column(window["order"])
        rows = np.flatnonzero(by == by[row])
        steps = order[rows] - order[row]
        rows = rows[(steps >= -window["before"]) & (steps <= window["after"])]
        return rows[np.argsort(order[rows])].tolist()

    def clips_like(self, search, like):
        """The score and the last row of the clip that starts at each row. Where none does, the
        score is NaN. The example lies in one group."""
        [by] = search["by"]
        rows = self.in_order(by, search["order"])
        groups, is_example = self.column(by)[rows], self.passes(like)[rows]
        directions = self.archive.directions
        cosines = (directions @ directions[self.archived[rows[is_example]]].T)[self.archived[rows]]
        length = cosines.shape[1]
        starts = len(rows) - length + 1
        means = 1 - sum(cosines[at : at + starts, at] for at in range(length)) / length
        own = groups[is_example][0]
        is_clip = (groups[:starts] == groups[length - 1 :]) & (groups[:starts] != own)
        scores, lasts = np.full(len(self), np.nan), np.full(len(self), -1)
        scores[rows[:starts]] = np.where(is_clip, means, np.nan)
        lasts[rows[:starts]] = rows[length - 1 :]
        return scores, lasts

    def clips(self, search, matches):
        """The last row of each group's clip, by its first. No rows tie in `order`."""
        [by], order = search["by"], self.column(search["order"])
        rows = self.in_order(by, search["order"])
        rows = rows[matches[rows]]
        groups, (first_step, *steps) = self.column(by)[rows], search["steps"]
        # For each row, the latest start of the steps so far that end with it.
        starts = np.where(self.passes(first_step)[rows], np.arange(len(rows)), -1)
        for step in steps:
            before = np.append(-1, np.maximum.accumulate(starts))[:-1]
            starts = np.where(self.passes(step)[rows], before, -1)
        is_short = order[rows] - order[rows[starts]] <= search["within"]
        ends = np.flatnonzero((starts >= 0) & (groups[starts] == groups) & is_short)
        ends = ends[np.unique(groups[ends], return_index=True)[1]]
        return dict(zip(rows[starts[ends]].tolist(), rows[ends].tolist(), strict=True))

    def passes(self, sql):
        if key := sql and KEY.fullmatch(sql):
            return self.column("frame_id") == int(key[1])
        if keys := sql and KEYS.fullmatch(sql):
            frames = self.column("frame_id")
            return (frames >= int(keys[1])) & (frames <= int(keys[2]))
        return self._passes(sql or "true")

    def _passes(self, sql):
        return self.archive.passes(sql)[self.archived]

    def example(self, like):
        """The row that `like` picks, or None if it picks none that has a vector."""
        rows = np.flatnonzero(self.passes(like))
        usable = len(rows) == 1 and not np.isnan(self.archive.vectors[self.archived[rows[0]], 0])
        return rows[0] if usable else None

    def has_examples(self, request):
        search = request.get("vector", {})
        if search and "clips" in request:
            rows = self.archived[self.passes(search["like"])]
            return len(rows) > 1 and not np.isnan(self.archive.vectors[rows, 0]).any()
        filters = examples_of(search, "like") + examples_of(search, "unlike")
        return all(self.example(sql) is not None for sql in filters)

    def distances(self, search):
        """Each row's cosine distance, or NaN where it cannot hit."""
        directions = self.archive.directions
        like, unlike = ([*map(self.example, examples_of(search, it))] for it in ["like", "unlike"])
        if like:
            query = directions[self.archived[like]].mean(axis=0)
        else:
            query = np.float32(search["values"]).astype(float)
        if unlike:
            query = 2 * query - directions[self.archived[unlike]].mean(axis=0)
        distances = 1 - (directions @ (query / np.linalg.norm(query)))[self.archived]
        distances[like + unlike] = np.nan
        return distances

    def _bm25(self, query):
        """Each row's score, or NaN where it does not match."""

        def count(*phrase):
            return self.archive.occurrences(*phrase)[self.archived]

        tree, lengths = words.parse(query), self.archive.lengths[self.archived]
        present = ~np.isnan(lengths)
        norms = 1.2 * (0.25 + 0.75 * lengths / lengths[present].mean())
        scores = np.zeros(len(self))
        for term in words.scored(tree):
            counts = count(term)
            holders = np.count_nonzero(counts)
            rarity = np.log(1 + (present.sum() - holders + 0.5) / (holders + 0.5))
            scores += rarity * counts * 2.2 / (counts + norms)
        matches = words.evaluate(tree, lambda phrase: count(*phrase) > 0)
        return np.where(present & matches, scores, np.nan)


class Joined(Scan):
    """One snapshot, in which each row also has the columns of its frame in a `side` snapshot."""

    def __init__(self, archive, snapshot, side):
        super().__init__(archive, snapshot)
        own, other = archive.scan(snapshot), archive.scan(side)
        frames = [pa.array(scan.column("frame_id")) for scan in [own, other]]
        scalars = archive.named.select([*FILTER_COLUMNS, "stamp"])
        partners = scalars.take(other.archived).take(pc.index_in(*frames))
        self.rows = scalars.take(self.archived).append_column(ALIAS, partners.to_struct_array())
        self.joined = {f"{ALIAS}.{name}": partners[name] for name in partners.column_names}
        self.column = lambda it: self.joined[it].to_numpy() if it in self.joined else own.column(it)

    def _passes(self, sql):
        return passing(self.rows, sql)

    def holds(self, row, field_ids, fields):
        joined = fields.keys() & self.joined.keys()
        own = {name: value for name, value in fields.items() if name not in joined}
        are_same = all(fields[name] == self.joined[name][row].as_py() for name in joined)
        return are_same and super().holds(row, field_ids, own)
