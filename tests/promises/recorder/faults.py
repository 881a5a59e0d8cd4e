"""The faults. Each is a context that takes the rig, a process's name and a `Random`."""

import shutil
import signal
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import product
from random import Random

# Longer than the 60 s for which a snapshot may be served.
LONG_SECONDS = 75


@contextmanager
def killed(rig, name, _rng, number=signal.SIGKILL):
    with rig.noting("away", process=name):
        rig.end(name, number)
        yield
        rig.launch(name)


def stopped(rig, name, rng):
    return killed(rig, name, rng, signal.SIGTERM)


@contextmanager
def paused(rig, name, _rng):
    with rig.noting("away", process=name):
        rig.send_signal(name, signal.SIGSTOP)
        yield
        rig.send_signal(name, signal.SIGCONT)


@contextmanager
def back_with_empty_disk(rig, node, rng):
    with killed(rig, node, rng):
        shutil.rmtree(rig.disk(node))
        yield


@contextmanager
def back_with_old_disk(rig, node, rng):
    """With the disk that it had at the start of the run."""
    with stopped(rig, node, rng):
        shutil.rmtree(rig.disk(node))
        shutil.copytree(rig.disk(f"old-{node}"), rig.disk(node))
        yield


@contextmanager
def cut_from_other_zones(rig, node, rng):
    """Both ways, or only one."""
    (zone,) = (zone for zone in rig.zones if node in zone)
    others = [number for number, other in enumerate(rig.nodes) if other not in zone]
    outward = list(product([rig.nodes.index(node)], others))
    inward = [way[::-1] for way in outward]
    ways = rng.choice([outward + inward, outward + inward, outward, inward])
    for source, target in ways:
        rig.network.cuts[source][target] = 1
    yield
    for source, target in ways:
        rig.network.cuts[source][target] = 0


def cut_from_catalog(rig, name, rng):
    return rig.gate.cut([name], rng.choice(["requests", "replies", "resets"]))


def cut_from_store(rig, name, rng):
    rule = rng.choice([{"fault": "reset"}, {"fault": "stall", "stall_ms": 20_000}])
    return rig.store_failing(client=f"^{name}$", **rule)


@contextmanager
def cut_from_all(rig, name, rng):
    cuts = [cut_from_catalog, cut_from_store] + [cut_from_other_zones] * (name in rig.nodes)
    with ExitStack() as stack:
        for cut in cuts:
            stack.enter_context(cut(rig, name, rng))
        yield


def unreliable(rig, _store, rng):
    fault = rng.choice(["unavailable", "reset", "lost_reply", "lost_reply", "cut_short"])
    return rig.store_failing(fault=fault, rate=0.3)


def stalls_some_files(rig, _store, rng):
    """That makes partial answers."""
    key = f"/(data/[0-9]+-[0-9]+-|objects/)[{''.join(rng.sample('0123456789abcdef', 4))}]"
    return rig.store_failing(fault="stall", stall_ms=20_000, client="^node", key=key)


@contextmanager
def silent(rig, _encoder, _rng):
    rig.encoder.open.clear()
    yield
    rig.encoder.open.set()


OF_ANY_PROCESS = [killed, stopped, paused, cut_from_catalog, cut_from_store, cut_from_all]
OF_NODES = [*OF_ANY_PROCESS, back_with_empty_disk, back_with_old_disk, cut_from_other_zones]
# The faults of a deck follow one another, and the decks run side by side.
NODES = [*product(["a node", "a zone"], OF_NODES), ("all nodes", killed)]
INDEXERS = list(product(["an indexer", "an indexer", "all indexers"], OF_ANY_PROCESS))
INDEXER_KILLS = [("an indexer", killed), ("an indexer", killed), ("all indexers", killed)]
SERVICES = [
    *product(["the store"], [killed, paused, unreliable, unreliable, stalls_some_files]),
    *product(["the catalog", "the database"], [killed, paused]),
    *product(["everyone"], [cut_from_catalog, cut_from_store]),
    ("the encoder", silent),
]
LONG = [
    ("everyone", cut_from_catalog),
    ("all indexers", paused),
    ("a zone", cut_from_all),
    ("an indexer", paused),
    ("a node", paused),
    ("all nodes", cut_from_catalog),
]


class Faults:
    def __init__(self, rig):
        # A process has one fault at a time that stops it.
        self.rig, self.turns = rig, defaultdict(threading.Lock)

    def inflict(self, whom, fault, seconds, rng):
        names, seed = self._names(whom, rng), rng.random()
        with (
            self.rig.noting("fault", whom=whom, kind=fault.__name__, names=names),
            ThreadPoolExecutor(len(names)) as threads,
        ):
            list(threads.map(lambda name: self._strike(name, fault, seconds, Random(seed)), names))

    def _strike(self, name, fault, seconds, rng):
        turn = ExitStack() if fault.__name__.startswith("cut_") else self.turns[name]
        with turn, fault(self.rig, name, rng):
            time.sleep(seconds)

    def _names(self, whom, rng):
        rig = self.rig
        return {
            "a node": [rng.choice(rig.nodes)],
            "a zone": rng.choice(rig.zones),
            "all nodes": rig.nodes,
            "an indexer": [rng.choice(rig.indexers)],
            "all indexers": rig.indexers,
            "everyone": [*rig.nodes, *rig.indexers, "operator"],
            "the store": ["store"],
            "the catalog": [rig.catalog],
            "the database": ["postgres"],
            "the encoder": ["encoder"],
        }[whom]
