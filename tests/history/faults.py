"""The faults, each a context that lasts as long as it does, and a seeded schedule of them."""

import os
import random
import resource
import shutil
import signal
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass

from .rig import FAKETIME

DAY = 86_400
UNLIMITED = resource.RLIM_INFINITY


@contextmanager
def ended(rig, name, how=signal.SIGKILL, limits=()):
    with rig.excused(name):
        rig.note_crash(name)
        rig.processes[name].send_signal(how)
        rig.processes[name].wait(timeout=120)
        yield
        rig.start(name, limits)


def killed(rig, name, _=None):
    return ended(rig, name)


def stopped(rig, name, _=None):
    return ended(rig, name, signal.SIGTERM)


@contextmanager
def paused(rig, name, _=None):
    with rig.excused(name):
        rig.processes[name].send_signal(signal.SIGSTOP)
        yield
        rig.processes[name].send_signal(signal.SIGCONT)


@contextmanager
def back_with_empty_disk(rig, name, _=None):
    with killed(rig, name):
        shutil.rmtree(rig.cache_file(name).parent)
        yield


@contextmanager
def back_with_old_disk(rig, name, _=None):
    """Swaps the disk for the one that the last such fault took from any node."""
    with stopped(rig, name):
        with rig.lock:
            disk, spare, taken = rig.cache_file(name), rig.folder / "spare", rig.folder / "taken"
            for source, target in [(disk, taken), (spare, disk), (taken, spare)]:
                with suppress(FileNotFoundError):
                    source.rename(target)
        yield


@contextmanager
def back_with_corrupt_disk(rig, name, rng):
    with stopped(rig, name), disk_corrupted(rig, name, rng):
        yield


@contextmanager
def back_with_full_disk(rig, name, _=None):
    with ended(rig, name, limits=["--fsize=0:unlimited"]):
        pass
    with disk_full(rig, name):
        yield


@contextmanager
def disk_full(rig, name, _=None):
    """Every write to a file fails, to the log too."""

    def limit(size):
        with suppress(ProcessLookupError):
            resource.prlimit(rig.processes[name].pid, resource.RLIMIT_FSIZE, (size, UNLIMITED))

    limit(0)
    yield
    limit(UNLIMITED)


@contextmanager
def disk_corrupted(rig, name, rng):
    """Overwrites a byte in about every 2 KB of the cache that was ever written."""
    with suppress(OSError), rig.cache_file(name).open("r+b", buffering=0) as file:
        # The list of contents comes first. If it is hit, the node starts empty.
        end = rng.choice([0, 1 << 16, 1 << 16])
        while True:
            start = file.seek(end, os.SEEK_DATA)
            end = file.seek(start, os.SEEK_HOLE)
            for _ in range((end - start) // 2048):
                os.pwrite(file.fileno(), rng.randbytes(1), rng.randrange(start, end))
    yield


@contextmanager
def wrong_clock(rig, name, rng):
    rig.set_clock(name, rng.choice([-1, 1]) * rng.choice([90, 3600, 3 * DAY, 400 * DAY]))
    yield
    rig.set_clock(name, 0)


@contextmanager
def back_with_wrong_clock(rig, name, rng):
    with wrong_clock(rig, name, rng), killed(rig, name):
        yield


@contextmanager
def cut(rig, ways):
    """Nothing passes along these (from, to) pairs of nodes."""

    def count(change):
        with rig.lock:
            for source, target in ways:
                rig.network.cuts[source][target] += change

    count(1)
    yield
    count(-1)


def cut_from_peers(rig, name, _=None):
    return cut(rig, [way for way in all_ways(rig) if rig.nodes.index(name) in way])


def partitioned(rig, _, rng):
    """Splits the nodes in two, or cuts random ways in one direction only."""
    side, ways = rng.sample(range(len(rig.nodes)), len(rig.nodes) // 2), all_ways(rig)
    across = [(source, target) for source, target in ways if (source in side) != (target in side)]
    return cut(rig, rng.choice([across, rng.sample(ways, len(ways) // 3)]))


def all_ways(rig):
    nodes = range(len(rig.nodes))
    return [(source, target) for source in nodes for target in nodes if source != target]


def silence(rng):
    return rng.choice([{"fault": "reset"}, {"fault": "stall", "stall_ms": 20_000}])


def cut_from_store(rig, name, rng):
    return rig.failing("store", f"^{name}$", **silence(rng))


def cut_from_catalog(rig, name, rng):
    return rig.failing("catalog", f"^{name}$", **silence(rng))


@contextmanager
def cut_from_all(rig, name, rng):
    with ExitStack() as cuts:
        for fault in [cut_from_store, cut_from_catalog] + [cut_from_peers] * (name in rig.nodes):
            cuts.enter_context(fault(rig, name, rng))
        yield


@contextmanager
def two_planners(rig, _=None, __=None):
    """The planner cannot read or renew its lease and carries on, while another indexer takes it."""
    with rig.failing("store", "^indexer", fault="forbidden", key="work/8/planner", methods=["GET"]):
        for lease in rig.folder.glob("store/lake/tables/*/_lakepin/*/*/work/8/planner"):
            lease.unlink(missing_ok=True)
        yield


def failure(service, name, **rule):
    """The fault in which `service` fails by `rule` for every node and indexer."""

    def fault(rig, *_):
        return rig.failing(service, **rule)

    fault.__name__ = f"{service}_{name}"
    return fault


# Each fault's share, by whom it befalls.
SHARES = {
    "node": {
        killed: 3,
        stopped: 2,
        paused: 4,
        back_with_empty_disk: 2,
        back_with_old_disk: 2,
        back_with_corrupt_disk: 2,
        back_with_full_disk: 1,
        disk_full: 1,
        disk_corrupted: 2,
        cut_from_peers: 3,
        cut_from_store: 2,
        cut_from_catalog: 2,
        cut_from_all: 2,
    },
    "indexer": {killed: 3, stopped: 1, paused: 3, cut_from_store: 1.5, cut_from_catalog: 1.5},
    "store": {killed: 1, paused: 0.7},
    "all": {
        partitioned: 3,
        two_planners: 2,
        failure("store", "throttles", fault="unavailable", rate=0.5): 1.5,
        failure("store", "stalls", fault="stall", stall_ms=4000, rate=0.2): 1.5,
        failure("store", "resets", fault="reset", rate=0.3): 1,
        failure("store", "loses_replies", fault="lost_reply", rate=0.4): 1.5,
        failure("store", "cuts_replies_short", fault="cut_short", rate=0.3): 1,
        failure("catalog", "is_down", fault="reset"): 1.5,
        failure("catalog", "throttles", fault="unavailable", rate=0.6): 1,
        failure("catalog", "commits_late", fault="stall", stall_ms=12_000, methods=["POST"]): 1,
        failure("catalog", "replies_late", fault="late_reply", stall_ms=4000, rate=0.3): 1,
        failure("catalog", "loses_commit_replies", fault="lost_reply", methods=["POST"]): 2,
    },
}
if FAKETIME:
    for role in ["node", "indexer"]:
        SHARES[role] |= {wrong_clock: 1.5, back_with_wrong_clock: 1}

NODES_LOSE_CATALOG = failure("catalog", "is_down_for_nodes", client="^node", fault="reset")
# Longer than the 60 s for which a snapshot may be served. They take turns, and overlap the rest.
LONG_SECONDS, LONG_EVERY_SECONDS = 70, 100
LONG = [
    ("node", paused),
    ("indexer", paused),
    ("node", cut_from_all),
    ("all", failure("catalog", "is_down_for_indexers", client="^indexer", fault="reset")),
    ("node", back_with_old_disk),
    ("all", NODES_LOSE_CATALOG),
    ("indexer", cut_from_all),
    ("node", cut_from_peers),
]
# The short and long faults that no planner notices.
OF_NODES = (
    {"node": SHARES["node"], "all": {partitioned: 3}},
    [("node", paused), ("all", NODES_LOSE_CATALOG)],
)


@dataclass
class Planned:
    start: float
    seconds: float
    fault: object
    target: str | None
    seed: int


def schedule(rig, seed, seconds, count, spares_planner=False, first_long=0):
    """`count` faults within `seconds`, by start. A process has one fault of its own at a time."""
    rng, plan = random.Random(seed), []
    shares, long = OF_NODES if spares_planner else (SHARES, LONG)
    targets = {"node": rig.nodes, "indexer": rig.indexers, "store": ["store"], "all": [None]}

    def add(role, fault, start, lasting):
        target = rng.choice(targets[role])
        clashes = (
            other.target == target
            and other.start - 1 < start + lasting
            and start - 1 < other.start + other.seconds
            for other in plan
        )
        if not (target and any(clashes)):
            plan.append(Planned(start, lasting, fault, target, rng.getrandbits(32)))

    starts = range(10, int(seconds) - LONG_SECONDS, LONG_EVERY_SECONDS)
    for turn, start in enumerate(starts, first_long):
        add(*long[turn % len(long)], start, LONG_SECONDS)
    kinds = {(role, fault): share for role in shares for fault, share in shares[role].items()}
    while len(plan) < count:
        [(role, fault)] = rng.choices(list(kinds), kinds.values())
        # An indexer's lease lasts 5 s.
        longest = 12 if role == "indexer" or fault is two_planners else 3 if role == "store" else 6
        lasting = rng.uniform(0.2, longest)
        add(role, fault, rng.uniform(0, seconds - lasting), lasting)
    return sorted(plan, key=lambda planned: planned.start)
