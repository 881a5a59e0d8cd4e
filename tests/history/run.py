"""One run: load, table changes and faults at once, and then the proof that service has resumed."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass

from harness import eventually

from . import clients, exports, faults
from .queries import SHARES, Queries, next_page
from .rig import Rig
from .writer import LIVE_ROWS, RETAINED_SECONDS

RATE_PER_CLIENT = 600
RECOVERY_SECONDS = 300
LEAST_SEGMENT_ROWS, SEGMENTS = 800, 80


@dataclass
class Settings:
    seed: int = 1
    seconds: int = 40
    queries: int = 6000
    faults: int = 30
    nodes: int = 4
    indexers: int = 3
    # Short, so that expiry and clean-up delete files although the planners keep dying.
    hold_seconds: int = 15
    # What the writer's expiry spares. With 0 it also follows each compaction at once.
    retained_seconds: int = RETAINED_SECONDS
    # With 0 lakepin has no consent to commit, and so sets no tags.
    commits: int = 1
    # The writer's expiry also spares the snapshots that were the head within this time.
    spared_seconds: int = 0
    # Vector searches go through the directory of cells from 100,000 on.
    rows: int = LIVE_ROWS
    # With 1, only nodes have faults, and the run ends once clean-up has deleted files. That takes
    # one planner two holds.
    until_clean_up: int = 0
    # The place in the list of the faults of 70 s at which their turns begin.
    first_long_fault: int = 0
    # Further searches that are read one hit at a time, for each hundred queries.
    single_hits: int = 0


def record(folder, settings):
    """Runs, and leaves the record in `folder`."""
    with Rig(folder) as rig:
        # One node's caches are too small for its share, so that it keeps reading the store.
        caches = {0: ("2MiB", "1MiB")}
        processes = settings.nodes, settings.indexers, settings.hold_seconds, caches
        segment_rows = max(settings.rows // SEGMENTS, LEAST_SEGMENT_ROWS)
        rig.launch(settings.seed, *processes, segment_rows, settings.rows, bool(settings.commits))
        rig.keep_a_name()
        rig.writer.retained_seconds = settings.retained_seconds
        rig.writer.spared_seconds = settings.spared_seconds
        extent = settings.seconds, settings.faults, bool(settings.until_clean_up)
        plan = faults.schedule(rig, settings.seed, *extent, settings.first_long_fault)
        with ThreadPoolExecutor(len(plan) + 1) as threads:
            loads, start = start_clients(rig, settings), time.monotonic()
            work = [threads.submit(write, rig, start + settings.seconds)]
            turns, early = {}, set()
            for planned in plan:
                time.sleep(max(start + planned.start - time.monotonic(), 0))
                if planned.start < settings.hold_seconds / 2:
                    early |= index_objects(folder)
                before = turns.get(planned.target) if planned.target else None
                turns[planned.target] = threads.submit(inflict, rig, planned, before)
                work.append(turns[planned.target])
            for future in work:
                future.result()
        for load in loads:
            load.join()
            assert load.exitcode == 0, "a client failed"
        if settings.until_clean_up:
            eventually(lambda: early - index_objects(folder), timeout=3 * settings.hold_seconds)
        recover(rig)
        rig.note_crashes()


def index_objects(folder):
    return set(folder.glob("store/lake/tables/*/_lakepin/*/*/objects/[0-9a-f]*"))


def start_clients(rig, settings):
    rate = settings.queries / settings.seconds
    count = int(rate // RATE_PER_CLIENT) + 1
    share = rate / count, -(-settings.queries // count), settings.single_hits / 100
    seeds = [f"{settings.seed}-{client}" for client in range(count)]
    loads = [rig.spawn(clients.run, rig.folder, rig.search_urls, seed, *share) for seed in seeds]
    until = time.monotonic() + settings.seconds
    return [*loads, rig.spawn(exports.run, rig.folder, rig.urls, settings.seed, until)]


def write(rig, until):
    while time.monotonic() < until:
        rig.events.write({"event": "change", "kind": rig.writer.change(), "at": time.monotonic()})
        time.sleep(rig.writer.random.choice([0, 0.5, 1, 2]))


def inflict(rig, planned, before):
    """On a busy machine, the target's previous fault may not be over when this one is due."""
    if before:
        before.result()
    start = time.monotonic()
    with planned.fault(rig, planned.target, random.Random(planned.seed)):
        time.sleep(planned.seconds)
    what = {"kind": planned.fault.__name__, "target": planned.target}
    rig.events.write({"event": "fault", "start": start, "end": time.monotonic()} | what)


def recover(rig):
    """Asks for all that must work again once no fault is left. The checker judges the outcome."""
    rig.writer.append()
    rig.events.write({"event": "calm", "at": time.monotonic()})
    deadline, nodes, queries = time.monotonic() + RECOVERY_SECONDS, len(rig.nodes), Queries(0)

    def wait(probe):
        with suppress(TimeoutError):
            return eventually(probe, timeout=max(deadline - time.monotonic(), 1), every=0.2)

    def insist(node, query, wanted="hits"):
        def answered():
            exchange = rig.send(node, query())
            return exchange["status"] == 200 and wanted in exchange["answer"] and exchange

        return wait(answered)

    def of_kind(kind):
        options = {"snapshot": {"at_least": rig.writer.head}, "count": kind != "fusion"}
        return {"kind": kind, "request": queries.of_kind(kind, rig.view()) | options}

    for node in range(nodes):
        for kind in SHARES:
            wanted = "hits" if kind == "key" else "next_cursor"
            first = insist(node, lambda kind=kind: of_kind(kind), wanted)
            if page := first and next_page(first):
                insist((node + 1) % nodes, lambda page=page: page)
        if wait(lambda node=node: rig.members(node) == nodes):
            rig.events.write({"event": "rejoined", "node": node})
    for turn, snapshot in enumerate(rig.writer.table.refresh().snapshots()):
        whole = {"snapshot": {"exact": str(snapshot.snapshot_id)}, "limit": 10_000, "count": True}
        request = whole | {"select": ["frame_id", "stamp"], "deadline_ms": 60_000}
        insist(turn % nodes, lambda request=request: {"kind": "whole", "request": request})
