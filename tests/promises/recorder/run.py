"""One run: clients, writers, the operator and faults at once, and then the proof of recovery."""

import asyncio
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from functools import partial
from random import Random

from history.record import read

from ..tables import LABELS
from . import faults
from .asking import SHARES, SPECIMENS, Asker
from .clients import Clients
from .operating import Stuck
from .rig import Rig
from .spark import SparkError
from .upheavals import Upheaver
from .writers import Writers

RECOVERY_SECONDS = 240


@dataclass
class Settings:
    catalog: str = "rest"
    # `faults` has every fault. `upheavals` renames, replaces, copies and restores the table, and
    # only kills indexers. `both` has all of these.
    trouble: str = "faults"
    seed: int = 1
    seconds: int = 10
    rate: int = 25
    # Vector searches go through the directory of cells from 100,000 rows on.
    rows: int = 3000
    nodes: int = 3
    format_version: int = 2
    # Without the consent, the trouble must be `faults`.
    commits: bool = True


def record(folder, settings):
    with Rig(folder, settings.catalog, settings.nodes) as rig:
        rig.open_lake()
        run = Run(rig, settings)
        with suppress(Stuck):
            run.prepare()
            run.go()
            run.prove_recovery()
            run.prove_that_nothing_is_lost()
        rig.note_panics()
        run.scan_every_snapshot()


class Run:
    def __init__(self, rig, settings):
        self.rig, self.settings, self.rng = rig, settings, Random(str(settings))
        self.writers, self.clients = Writers(rig, settings.rows), Clients(rig)
        self.faults = faults.Faults(rig)
        segment_rows = max(settings.rows // 16, 500)
        self.operator = Upheaver(rig, self.writers, self.faults, segment_rows, settings.commits)
        self.asker = Asker(self.operator, Random(self.rng.random()))

    def prepare(self):
        rig = self.rig
        rig.note("settings", **asdict(self.settings))
        self.writers.create(self.settings.format_version, self.rng)
        self.operator.gives_up_at = time.monotonic() + RECOVERY_SECONDS
        rig.open_service()
        self.operator.create_indexes()
        # Even the shortest run has each of these.
        for step in (self.operator.keep, self.operator.alter, self.writers.label):
            step(self.rng)
        self._on_all_nodes(self._save_old_disk)

    def go(self):
        start = time.monotonic()
        until = start + self.settings.seconds
        self.operator.gives_up_at = until + faults.LONG_SECONDS + RECOVERY_SECONDS
        decks = self._writers_decks() + self._operators_decks() + self._fault_decks(until)
        with self.rig.noting("load"), ThreadPoolExecutor(len(decks)) as threads:
            work = [threads.submit(play, *it, until, Random(self.rng.random())) for it in decks]
            asyncio.run(self.clients.load(self.asker, self.settings.rate, until))
            for future in work:
                future.result()

    def prove_recovery(self):
        """With no further command, each node answers each kind, and each snapshot is served."""
        name, insist = self.writers.name, self.operator.insist
        insist("append", lambda: self.writers.append(self.rng))
        state = self.rig.watch.state(name)
        newest = {"snapshot": {"at_least": state["head"]}}
        for node in self.rig.nodes:
            for kind in SHARES:
                self._insist_on(node, kind, newest, also=400 if kind == "altered" else 200)
        for specimen, (kind, request) in SPECIMENS.items():
            choice = {"snapshot": {"ref": self.operator.kept[-1]}} if specimen == "kept" else newest
            ask = partial(self.clients.ask, node, kind, name, request | choice, specimen)
            insist(specimen, lambda ask=ask: ask() == 200)
        for snapshot in list(state["snapshots"])[-20:]:
            node = self.rng.choice(self.rig.nodes)
            self._insist_on(node, "census", {"snapshot": {"exact": snapshot}}, also=404)

    def prove_that_nothing_is_lost(self):
        """Neither a cache nor an indexer may make up for a lost file, nor the attic for Spark."""
        rig, name, node = self.rig, self.writers.name, self.rig.nodes[-1]
        choices = [{"ref": tag} for tag in self.operator.kept]
        for choice in choices:
            self._insist_on(node, "census", {"snapshot": choice})
        for process in rig.indexers + rig.nodes:
            rig.end(process)
        shutil.rmtree(rig.disk(node).parent)
        self._on_all_nodes(rig.launch)
        for choice in [None, *choices]:
            for kind in ("census", "typical"):
                self._insist_on(node, kind, {"snapshot": choice})
        rig.lakepin("verify", name, "--queries=0")
        for table, ref in [(LABELS, "main"), *((name, it) for it in ["main", *self.operator.kept])]:
            with rig.noting("last scan", name=table, ref=ref, found=None) as noted:
                totals = f"SELECT count(*), sum(episode_id) FROM {table} VERSION AS OF '{ref}'"
                with suppress(SparkError):
                    [noted["found"]] = rig.spark.sql(totals)

    def scan_every_snapshot(self):
        events = read(self.rig.folder / "events.zst")
        states = [it["state"] for it in events if it["event"] == "catalog" and it["state"]]
        files = {snapshot: it["file"] for it in states[::-1] for snapshot in it["snapshots"]}
        scan = partial(self.rig.spark.call, "scan", str(self.rig.folder))
        with self.rig.noting("scans"), ThreadPoolExecutor(4) as threads:
            list(threads.map(scan, files.values(), files))

    def _insist_on(self, node, kind, fields, also=200):
        def is_answered():
            request = getattr(self.asker, kind)() | fields
            return self.clients.ask(node, kind, self.writers.name, request) in (200, also)

        self.operator.insist(f"{kind} of {fields} on {node}", is_answered)

    def _on_all_nodes(self, step):
        with ThreadPoolExecutor(len(self.rig.nodes)) as threads:
            list(threads.map(step, self.rig.nodes))

    def _save_old_disk(self, node):
        """Only a node that stops by itself leaves a cache for the next."""
        self._insist_on(node, "subquery", {})
        with faults.stopped(self.rig, node, self.rng):
            shutil.copytree(self.rig.disk(node), self.rig.disk(f"old-{node}"))

    def _writers_decks(self):
        it = self.writers
        edits = (
            [it.relabel] * 3
            + [it.delete] * 2
            + [it.delete_by_equality, it.switch_modes, it.compact, it.tidy]
        )
        pause = min(self.settings.seconds / 12, 5)
        return [
            ([it.append] * 2 + [it.label, it.backfill], pause),
            (edits, pause),
            ([it.expire], 3 * pause),
        ]

    def _operators_decks(self):
        it = self.operator
        steps = [it.alter, it.keep, it.tag_with_spark, it.roll_back, it.drop_and_add_column]
        upheavals = [it.rename, it.replace, it.copy, it.restore_catalog, it.restore_store]
        upheavals += [it.swap, it.drop_and_bind]
        steps += [it.alter, it.keep] if self.settings.trouble == "faults" else upheavals
        return [([partial(self._take_step, step) for step in steps], self.settings.seconds / 60)]

    def _take_step(self, step, rng):
        with self.rig.noting("step", kind=step.__name__):
            step(rng)

    def _fault_decks(self, until):
        longest = min(self.settings.seconds / 6, 8)

        def short(whom, fault, rng):
            self.faults.inflict(whom, fault, rng.uniform(0, longest), rng)

        def long(whom, fault, rng):
            if time.monotonic() + faults.LONG_SECONDS < until:
                self.faults.inflict(whom, fault, faults.LONG_SECONDS, rng)

        decks = [
            (short, faults.NODES, longest),
            (short, faults.INDEXERS, 3 * longest),
            (short, faults.SERVICES, 4 * longest),
            (long, faults.LONG, 1.5 * faults.LONG_SECONDS),
        ]
        if self.settings.trouble == "upheavals":
            decks = [(short, faults.INDEXER_KILLS, 3 * longest)]
        return [([partial(how, *it) for it in deck], pause) for how, deck, pause in decks]


def play(deck, longest_pause, until, rng):
    """Goes through the deck's steps in ever new orders, with a random pause before each."""
    while True:
        for step in rng.sample(deck, len(deck)):
            pause = rng.uniform(0, longest_pause)
            if time.monotonic() + pause > until:
                return
            time.sleep(pause)
            step(rng)
