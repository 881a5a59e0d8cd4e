"""The full scan: every row that the table ever had, in the order of file and position."""

import re
import unicodedata
from functools import cache, lru_cache
from pathlib import Path

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

DATA, POSITIONS, EQUALITY = 0, 1, 2


@cache
def column(archive, location, name):
    return pq.ParquetFile(archive / Path(location).name).read([name])[0].to_numpy()


def live_positions(archive, files, location):
    """`files` gives the content and sequence number of each of a snapshot's files."""
    frames, born = column(archive, location, "frame_id"), files[location][1]
    live = np.ones(len(frames), bool)
    for other, (content, number) in files.items():
        if content == POSITIONS and column(archive, other, "file_path")[0] == location:
            live[column(archive, other, "pos")] = False
        elif content == EQUALITY and number > born:
            live &= ~np.isin(frames, column(archive, other, "frame_id"))
    return np.flatnonzero(live)


def tokens(text):
    return [token.lower() for token in re.findall(r"[^\W_]+", unicodedata.normalize("NFC", text))]


class Scan:
    """A set of rows is a mask over all rows, and a row is its number among them."""

    def __init__(self, archive, files_by_snapshot):
        self.archive, self.files, self.starts, tables = archive, files_by_snapshot, {}, []
        every = {f for files in self.files.values() for f in files if files[f][0] == DATA}
        for location in sorted(every):
            self.starts[location] = sum(map(len, tables))
            tables.append(pq.read_table(archive / Path(location).name))
        self.rows = pa.concat_tables(tables).combine_chunks()
        self.frames, self.ids = self.rows["frame_id"].to_numpy(), {}
        notes = self.rows["notes"].to_pylist()
        self.worded = np.array([note is not None for note in notes])
        ids = [[self.id(token) for token in tokens(note or "")] for note in notes]
        self.lengths = np.array(list(map(len, ids)))
        words = np.zeros((len(ids), self.lengths.max()), np.int16)
        words[np.arange(words.shape[1]) < self.lengths[:, None]] = [i for row in ids for i in row]
        self.words = words.T.copy()
        self.live, self.vectors = lru_cache(100)(self.live), cache(self.vectors)
        self.groups, self.database = cache(self.groups), cache(self.database)

    def id(self, token):
        return self.ids.setdefault(token, len(self.ids) + 1)

    def database(self):
        database, rows = duckdb.connect(config={"threads": 1, "async_threads": 0}), self.rows  # noqa: F841
        return database.execute("CREATE TABLE t AS SELECT * EXCLUDE (embedding) FROM rows")

    def live(self, snapshot):
        live, files = np.zeros(len(self.rows), bool), self.files[snapshot]
        for location in files.keys() & self.starts.keys():
            live[self.starts[location] + live_positions(self.archive, files, location)] = True
        return live

    def where(self, condition):
        found = self.database().execute(f"SELECT rowid FROM t WHERE {condition}").fetchnumpy()
        return np.bincount(found["rowid"], minlength=len(self.rows)) > 0

    def groups(self, name):
        """A column's distinct values, and each row's place among them."""
        encoded = pc.dictionary_encode(self.rows[name].chunk(0), null_encoding="encode")
        return encoded.dictionary.to_pylist(), encoded.indices.to_numpy()

    def vectors(self, name):
        """Which rows have a vector, and each row's vector, which is of ones where it has none."""
        usable, flat = self.rows[name].is_valid().to_numpy(), pc.list_flatten(self.rows[name])
        vectors = np.ones((len(usable), len(flat) // usable.sum()), "f4")
        vectors[usable] = flat.to_numpy().reshape(usable.sum(), -1)
        return usable, vectors

    def distances(self, name, query, rows):
        vectors, query = self.vectors(name)[1][rows], np.array(query, "f4")
        if name == "pose":
            return np.einsum("ij,ij->i", vectors - query, vectors - query).astype("f8")
        products = (vectors @ query).astype("f8")
        if name == "action":
            return -products
        return 1 - products / np.sqrt(np.einsum("ij,ij->i", vectors, vectors) * (query @ query))

    def phrase(self, words):
        places = len(self.words) - len(words) + 1
        shifted = [self.words[at : at + places] == self.id(word) for at, word in enumerate(words)]
        return np.logical_and.reduce(shifted).any(axis=0)

    def matching(self, query):
        """The rows that match a text query, and the tokens that score."""
        matches, scoring = np.zeros(len(self.rows), bool), set()
        for side in query.split(" OR "):
            fits = self.worded.copy()
            for minus, part in re.findall(r'(-?)("[^"]*"|\S+)', side):
                words = tokens(part)
                fits &= self.phrase(words) != bool(minus)
                scoring |= set() if minus else set(words)
            matches |= fits
        return matches, scoring

    def bm25(self, scoring, live, rows):
        counted, scores = live & self.worded, np.zeros(len(rows))
        total, relative = counted.sum(), self.lengths[rows] / self.lengths[counted].mean()
        for token in sorted(scoring):
            counts = (self.words == self.id(token)).sum(axis=0, dtype=np.int8)
            df, tf = np.count_nonzero(counts[counted]), counts[rows].astype("f8")
            idf = np.log(1 + (total - df + 0.5) / (df + 0.5))
            scores += idf * tf * 2.2 / (tf + 1.2 * (0.25 + 0.75 * relative))
        return scores
