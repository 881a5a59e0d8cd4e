"""What Spark does to the frames and their labels. Each change takes a source of randomness."""

import threading
import time
from itertools import count

import numpy as np
import pyarrow.parquet as pq

from ..tables import EPISODE_ROWS, LABELS, NAMES
from . import rows
from .spark import SparkError

NO_ANCHOR = f"frame_id % {EPISODE_ROWS} <> 0"


class Writers:
    """`name` is the present name of the frames. Nothing expires while `expiry` is held."""

    def __init__(self, rig, table_rows):
        self.rig, self.name, self.stamps = rig, NAMES[0], count()
        self.first_episodes = self.episodes = table_rows // EPISODE_ROWS
        self.expiry, self.numbering = threading.Lock(), threading.Lock()
        (rig.folder / "new").mkdir()

    def create(self, version, rng):
        view = self._new_rows(0, self.episodes, rng)
        properties = f"'format-version'='{version}', 'write.parquet.page-size-bytes'='32768'"
        self.rig.spark.sql(
            f"CREATE TABLE {self.name} USING iceberg TBLPROPERTIES ({properties}) "
            f"AS SELECT /*+ REPARTITION_BY_RANGE(6, frame_id) */ * FROM {view}"
        )
        labels = self._labels("true")
        self.rig.spark.sql(
            f"CREATE TABLE {LABELS} USING iceberg PARTITIONED BY (grasp) AS {labels}"
        )

    def run(self, kind, *call, **fields):
        """Tells whether Spark confirmed it. One that failed may or may not have been committed."""
        with self.rig.noting("statement", kind=kind, call=call, error=None, **fields) as noted:
            try:
                self.rig.spark.call(*call)
            except SparkError as error:
                noted["error"] = str(error)
        return not noted["error"]

    def append(self, rng, name=None):
        (view, anchor), name = self._new_episodes(rng), name or self.name
        statement = f"INSERT INTO {name} SELECT * FROM {view}"
        return self.run("append", "sql", statement, anchor=anchor, name=name)

    def backfill(self, rng):
        """On a branch, whose commit is then picked for `main`."""
        name = self.name
        self.run("branch", "sql", f"ALTER TABLE {name} CREATE OR REPLACE BRANCH backfill")
        view, _ = self._new_episodes(rng)
        self.run("branch", "sql", f"INSERT INTO {name}.branch_backfill SELECT * FROM {view}")
        time.sleep(rng.uniform(0, 2))
        if (state := self.rig.watch.state(name)) and (commit := state["refs"].get("backfill")):
            self.run("backfill", "sql", f"CALL system.cherrypick_snapshot('{name}', {commit})")

    def relabel(self, rng):
        change = rng.choice(
            [
                f"model = '{rng.choice(rows.MODELS)}'",
                f"site = '{rng.choice(rows.SITES)}', grade = {rng.randrange(5)}",
                f"notes = '{rng.choice(rows.NOTES)}'",
                f"task = '{rng.choice(rows.TASKS)}'",
                "reviewed = NOT reviewed",
                "embedding = reverse(embedding)",
                "video = video",
            ]
        )
        change += f", stamp = {next(self.stamps)}"
        self.run("relabel", "sql", f"UPDATE {self.name} SET {change} WHERE {self._some_rows(rng)}")

    def delete(self, rng):
        condition = f"{self._some_rows(rng)} AND {NO_ANCHOR}"
        self.run("delete", "sql", f"DELETE FROM {self.name} WHERE {condition}")

    def delete_by_equality(self, rng):
        videos = [f"video-{rng.randrange(self.episodes)}" for _ in range(3)]
        self.run("delete by equality", "delete_by_equality", self.name, "video", videos)

    def switch_modes(self, rng):
        modes = [
            f"'write.{verb}.mode'='{rng.choice(['copy-on-write'] + 2 * ['merge-on-read'])}'"
            for verb in ("update", "delete")
        ]
        self.run("modes", "sql", f"ALTER TABLE {self.name} SET TBLPROPERTIES ({', '.join(modes)})")

    def label(self, rng):
        new = self._labels(f"id % 7 = {rng.randrange(7)}")
        self.run(
            "label",
            "sql",
            f"MERGE INTO {LABELS} old USING ({new}) new ON old.episode_id = new.episode_id "
            "WHEN MATCHED AND new.grasp IS NULL THEN DELETE WHEN MATCHED THEN UPDATE SET * "
            "WHEN NOT MATCHED THEN INSERT *",
        )

    def compact(self, rng):
        order = rng.choice(["", ", strategy => 'sort', sort_order => 'episode_id, force'"])
        least = rng.choice([0, self.first_episodes, self.first_episodes, self.first_episodes])
        file_bytes = self.first_episodes * EPISODE_ROWS * 10
        self.run(
            "compact",
            "sql",
            f"CALL system.rewrite_data_files(table => '{self.name}'{order}, "
            f"where => 'episode_id >= {least}', "
            f"options => map('rewrite-all', 'true', 'target-file-size-bytes', '{file_bytes}'))",
        )
        if rng.random() < 0.5:
            self._expire(self.name, spared_seconds=0)

    def tidy(self, rng):
        procedure = rng.choice(["rewrite_manifests", "rewrite_position_delete_files"])
        self.run("tidy", "sql", f"CALL system.{procedure}('{self.name}')")

    def expire(self, rng):
        self._expire(rng.choice([self.name, LABELS]), rng.choice([0, 20, 60]))

    def _expire(self, name, spared_seconds):
        if self.expiry.acquire(blocking=False):
            self.run("expire", "expire", name, int((time.time() - spared_seconds) * 1000))
            self.expiry.release()

    def _some_rows(self, rng):
        first, step = rng.randrange(self.episodes), rng.randint(1, 3)
        last = first + rng.randint(0, max(self.episodes // 40, 3))
        return f"episode_id BETWEEN {first} AND {last} AND frame_id % {step} = 0"

    def _labels(self, condition):
        stamp = next(self.stamps)
        grasp = f"array('slip', 'firm', 'firm', 'miss', NULL)[pmod(hash(id, {stamp}), 5)]"
        source = f"range(0, {self.episodes}, 1, 1)"
        return f"SELECT id AS episode_id, {grasp} AS grasp FROM {source} WHERE {condition}"

    def _new_episodes(self, rng):
        """Their view, and their first anchor."""
        episodes = rng.randint(1, max(self.first_episodes // 100, 2))
        with self.numbering:
            first, self.episodes = self.episodes, self.episodes + episodes
        return self._new_rows(first, episodes, rng), first * EPISODE_ROWS

    def _new_rows(self, first_episode, episodes, rng):
        """The name of a view that holds them."""
        stamp = next(self.stamps)
        path, numbers = self.rig.folder / "new" / f"{stamp}.parquet", rng.getrandbits(32)
        new = rows.frames(first_episode, episodes, stamp, np.random.default_rng(numbers))
        pq.write_table(new, path)
        self.rig.spark.call("load", f"new{stamp}", str(path))
        return f"new{stamp}"
