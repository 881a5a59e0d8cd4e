"""The verdict on a whole record."""

import multiprocessing
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from itertools import islice

from history.record import read

from .losses import CHECKS
from .promises import Broken, Promise, require
from .queries import Judge, Tally
from .record import Record

LEAST_RECALL, LEAST_ANSWERED = 0.95, 0.5
# Fewer true hits say too little about a mean.
LEAST_SAMPLE = 200


@dataclass
class Breach:
    promise: Promise
    detail: str
    query: dict | None


@dataclass
class Verdict:
    breaches: list = field(default_factory=list)
    tally: Tally = field(default_factory=Tally)

    def judge_queries(self, record, queries):
        for query in queries:
            with self._noting(query):
                Judge(record, query, self.tally).check()
        return self

    def conclude(self, record):
        """Adds what no single query shows."""
        for check in CHECKS:
            with self._noting():
                check(record)
        for kind, recall in self.recalls().items():
            with self._noting():
                require(recall >= LEAST_RECALL, Promise.RECALL, kind, recall)
        for (tag, part), values in Counter(it[:2] for it in self.tally.kept).items():
            with self._noting():
                require(values == 1, Promise.KEPT, tag, "has changed its", part)
        with self._noting():
            share = self.tally.answered_share()
            require(share >= LEAST_ANSWERED, Promise.ANSWERED, f"{share:.0%} were answered")
        return self

    def recalls(self):
        found, sought = self.tally.found, self.tally.sought
        return {kind: found[kind] / it for kind, it in sought.items() if it >= LEAST_SAMPLE}

    @contextmanager
    def _noting(self, query=None):
        try:
            yield
        except Broken as broken:
            self.breaches.append(Breach(broken.promise, broken.detail, query))


def judge(folder, processes):
    verdict, total = Verdict(), sum(1 for _ in read(folder / "queries.zst"))
    bounds = [total * part // processes for part in range(processes + 1)]
    with ProcessPoolExecutor(processes, multiprocessing.get_context("spawn")) as pool:
        for part in pool.map(partial(judge_part, folder), bounds, bounds[1:]):
            verdict.breaches += part.breaches
            verdict.tally.add(part.tally)
    return verdict.conclude(Record(folder, read(folder / "events.zst")))


def judge_part(folder, start, end):
    record = Record(folder, read(folder / "events.zst"))
    return Verdict().judge_queries(record, islice(read(folder / "queries.zst"), start, end))
