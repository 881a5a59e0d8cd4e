"""Runs one test's checks in every state that the same rows can be served from."""

import pyarrow.compute as pc
from harness import eventually

from . import writer
from .checks import EVERY_ROW, check, ids
from .scan import live_rows

# Eight segments of like size are merged.
COPIES = 8


class Stages:
    def __init__(self, warm, cold):
        self.warm, self.cold = warm, cold

    def expect(self, table, *cases, merge=True, **columns):
        """Each case is a request, and the ids of its hits in any order or None to ask the scan.

        Answers must be right as the table is, after a merge of segments and after a compaction.
        Returns all of them, as a list for each request.
        """
        changes = [lambda _: None, *[self._merge] * merge, writer.compact]
        rounds = []
        for change in changes:
            change(table)
            rounds += self.expect_now(table, *cases, **columns)
        return list(zip(*rounds, strict=True))

    def expect_now(self, table, *cases, **columns):
        """The same with no change: with no cache, and twice with one."""
        requests, rows = [request for request, _ in cases], live_rows(table.refresh())
        services = (self.cold, self.warm, self.warm)
        rounds = [check(service, table, requests, rows=rows, **columns) for service in services]
        for answers in rounds:
            for (request, wanted), answer in zip(cases, answers, strict=True):
                assert wanted is None or sorted(ids(answer)) == sorted(wanted), request
        return rounds

    def _merge(self, table):
        """Adds copies of the rows until segments merge, and removes the copies again."""
        rows, copies = live_rows(table).drop_columns(["_file", "_position"]), []
        before = self.warm.status(table)["segments"]
        for copy in range(1, COPIES + 1):
            keys = pc.add(rows["frame_id"], copy * 10**9)
            files = writer.files_of(table, rows.set_column(0, rows.field(0), keys))
            writer.commit(table, files)
            copies += [file.file_path for file in files]
        self.warm.catch_up(table)
        eventually(lambda: self.warm.status(table)["segments"] < before + COPIES)
        writer.commit(table, remove=copies)


def where(sql):
    return EVERY_ROW | {"filter": sql}


def saying(query):
    return EVERY_ROW | {"text": {"query": query}}
