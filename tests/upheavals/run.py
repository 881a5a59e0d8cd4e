"""One run: clients, writers and dying indexers, beside an operator who goes through upheavals."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from itertools import count, product

from changes import writer
from changes.catalogs import NAME, rename_together
from changes.checks import EVERY_ROW, await_clean_up, near, outcome, pins
from harness import FRAME_INDEX, Refused, Service, eventually
from harness.queries import FILTERS, TEXTS
from requests.adapters import HTTPAdapter

from .table import Ledger, Table, Timeline

METRICS = ["cosine", "l2", "dot"]
NODES, INDEXERS, WRITERS, QUERIES_PER_SECOND = 3, 2, 2, 10
# Enough for every query to wait for a minute.
THREADS = 700


@dataclass
class Kept:
    snapshot: int
    # An alter may have been taking over.
    metrics: set


@dataclass
class Exchange:
    name: str
    request: dict
    sent: float
    received: float
    answer: dict | Refused


class Run:
    """`table` is the one in production. Each alter changes the metric, which every answer names."""

    def __init__(self, lake, seed):
        self.lake, self.seed, self.rng, self.numbers = lake, seed, random.Random(seed), count()
        self.ledger, self.kept, self.exchanges, self.kills = Ledger(), {}, [], 0
        self.table = Table(lake, self.ledger, NAME)
        self.tables = [self.table]
        # The name under which the table must be found, or None while it is changing names.
        self.owed_name = Timeline()
        self.turns = [threading.Lock() for _ in range(WRITERS)]
        self.is_over = threading.Event()
        self.service = Service(lake, NODES, INDEXERS, LAKEPIN_THREADS="2")
        self.service.http.mount("http://", HTTPAdapter(pool_maxsize=THREADS))

    def go(self, rounds):
        for _ in range(10):
            self.table.write(self.rng)
        self.create(self.table, METRICS[0])
        self.settle()
        upheavals = [self.rename, self.replace, self.copy, self.swap, self.restore]
        upheavals.append(self.restore_over_later_commits)
        with ThreadPoolExecutor(THREADS) as pool:
            work = [pool.submit(self.write, number) for number in range(WRITERS)]
            work.append(pool.submit(self.send_queries, pool))
            try:
                for _ in range(rounds):
                    for upheaval in self.rng.sample(upheavals, len(upheavals)):
                        self.go_through(upheaval, pool)
            finally:
                self.is_over.set()
            for future in work:
                future.result()
        self.keep()
        self.settle()
        self.ask_after_clean_up()
        assert not self.table.lost_commits()

    def ask_after_clean_up(self):
        """Neither a cache nor an indexer may make up for a file that the index has lost."""
        self.end_indexers()
        # On REST, pins go only soon after a commit.
        self.table.write(self.rng)
        # To serve that takes up to half a hold, so a short one can only follow.
        self.service.start_indexer(0)
        self.await_service(self.table)
        self.service.indexers[0].terminate()
        self.service.indexers[0].wait()
        self.service.start_indexer(0, LAKEPIN_HOLD_SECONDS="1")
        eventually(lambda: pins(self.table.load()) == {self.table.heads.last})
        writer.expire(self.table.load())
        await_clean_up(self.lake, self.table.name)
        self.service.close()
        self.lake.lakepin("verify", self.table.name)
        self.service = Service(self.lake, nodes=1, indexers=0)
        choices = [{"ref": tag} for tag in self.kept] + [{"at_least": str(self.table.heads.last)}]
        for choice, request in product(choices, [EVERY_ROW, typical(self.rng)]):
            request = {"vector": near(0), "snapshot": choice} | request
            answer = self.ask(self.table.name, 0, request)
            assert not isinstance(answer, Refused), answer

    def go_through(self, upheaval, pool):
        print(f"{time.strftime('%X')} {upheaval.__name__}")
        for stage in (upheaval, self.await_commits):
            victims = self.rng.sample(range(INDEXERS), self.rng.randint(1, INDEXERS))
            killing = pool.submit(self.kill, victims, self.rng.uniform(0, 3))
            stage()
            killing.result()
        self.settle()
        with self.writers_held():
            writer.expire(self.table.load())

    # The upheavals. Each has an alter that the indexers have had no time to finish.

    def rename(self):
        self.alter(self.table)
        self.keep()
        self.change_names((self.table, self.unused_name()))

    def replace(self):
        with self.writers_held():
            self.keep()
            began_with = self.table.load()
            self.alter(self.table)
            self.table.replace(self.rng.choice([began_with, self.table.load()]))

    def restore(self):
        with self.restored_afterwards():
            self.await_commits()
            self.await_service(self.table)
            self.alter(self.table)

    def restore_over_later_commits(self):
        with self.restored_afterwards():
            self.alter(self.table)
            self.await_commits()

    def copy(self):
        """A copy gets an index of its own, which is altered and then purged."""
        self.keep()
        copy = self.register_a_copy()
        self.alter(self.table)
        self.create(copy, self.next_metric(self.table))
        self.await_service(copy)
        self.alter(copy)
        self.lake.lakepin("index", "drop", copy.name, "--force", "--purge", "--unwitnessed")
        self.lake.catalog.drop_table(copy.name)

    def swap(self):
        """A copy takes the table's name, and with it the index, until `bind` moves that."""
        self.alter(self.table)
        self.keep()
        copy = self.register_a_copy()
        copy.metrics = self.table.metrics
        self.change_names((self.table, self.unused_name()), (copy, self.table.name))
        self.await_commits()
        self.lake.lakepin("index", "bind", self.table.name)
        self.lake.catalog.drop_table(copy.name)

    # The operator's steps.

    def create(self, table, metric):
        table.metrics.begin(metric)
        flags = [flag for flag in FRAME_INDEX if not flag.startswith("--metric")]
        self.lake.lakepin("index", "create", table.name, *flags, f"--metric={metric}")

    def alter(self, table):
        table.metrics.begin(metric := self.next_metric(table))
        self.lake.lakepin("index", "alter", table.name, f"--metric={metric}")

    def next_metric(self, table):
        return METRICS[(METRICS.index(table.metrics.last) + 1) % len(METRICS)]

    def keep(self):
        tag, head, start = f"kept{next(self.numbers)}", self.table.heads.last, time.monotonic()
        self.lake.lakepin("keep", self.table.name, tag, f"--snapshot={head}")
        self.kept[tag] = Kept(head, self.table.metrics.between(start, time.monotonic()))

    def unused_name(self):
        return f"{NAME}{next(self.numbers)}"

    def register_a_copy(self):
        with self.writers_held():
            self.tables.append(copy := self.table.copy(self.unused_name()))
        copy.write(self.rng)
        return copy

    def change_names(self, *changes):
        self.owed_name.begin(None)
        names = {table.name.split(".")[1]: new.split(".")[1] for table, new in changes}
        with self.writers_held():
            for table, new in changes:
                table.names.begin(new)
            rename_together(self.lake, **names)
            for table, _ in changes:
                table.names.settle()

    @contextmanager
    def restored_afterwards(self):
        with self.writers_held():
            self.keep()
            backup = self.table.load()
        yield
        with self.writers_held():
            self.table.restore(backup)

    @contextmanager
    def writers_held(self):
        """PyIceberg's commit to a name that has just gone would create a table there."""
        with ExitStack() as held:
            for turn in self.turns:
                held.enter_context(turn)
            assert not self.table.lost_commits()
            yield

    def await_commits(self):
        wanted = len(self.table.commits) + 3
        eventually(lambda: len(self.table.commits) >= wanted)

    def await_service(self, table):
        """Waits until every node serves the table's head by its last confirmed definition."""
        request = {"vector": near(0), "snapshot": {"at_least": str(table.heads.last)}}

        def serves(node):
            answer = self.ask(table.name, node, request | {"deadline_ms": 5000})
            return isinstance(answer, dict) and metric_of(answer) == table.metrics.last

        for node in range(NODES):
            eventually(lambda node=node: serves(node), timeout=180, every=0.5)
        table.metrics.settle()

    def settle(self):
        """Everything must work again, with no further command."""
        self.await_service(self.table)
        for tag in self.kept:
            request = {"vector": near(0), "snapshot": {"ref": tag}}
            eventually(lambda it=request: outcome(self.service, self.table.name, **it) == "ok")
            self.ask(self.table.name, None, request)
        self.owed_name.begin(self.table.name)
        self.owed_name.settle()

    # What goes on meanwhile.

    def kill(self, victims, after_seconds):
        time.sleep(after_seconds)
        self.end_indexers(victims)
        for victim in victims:
            self.service.start_indexer(victim)

    def end_indexers(self, victims=range(INDEXERS)):
        for victim in victims:
            assert self.service.indexers[victim].poll() is None, "an indexer has crashed"
            self.service.indexers[victim].kill()
            self.kills += 1

    def write(self, number):
        rng = random.Random(f"{self.seed} writer {number}")
        while not self.is_over.wait(rng.uniform(0.5, 3)):
            with self.turns[number]:
                self.table.write(rng)

    def send_queries(self, pool):
        rng, asking = random.Random(f"{self.seed} queries"), []
        while not self.is_over.wait(rng.expovariate(QUERIES_PER_SECOND)):
            table = rng.choice([self.table] * 5 + self.tables[-1:])
            choices = [{}, {}, {"snapshot": {"at_least": str(table.heads.last)}}]
            if self.kept and table is self.table:
                choices.append({"snapshot": {"ref": rng.choice(list(self.kept))}})
            request = typical(rng) | rng.choice(choices)
            asking.append(pool.submit(self.ask, table.name, rng.randrange(NODES), request))
        for future in asking:
            future.result()

    def ask(self, name, node, request):
        sent = time.monotonic()
        try:
            answer = self.service.search(name, node, **request)
        except Refused as refused:
            answer = refused
        self.exchanges.append(Exchange(name, request, sent, time.monotonic(), answer))
        return answer


def typical(rng):
    return {
        "vector": near(rng.randrange(2**32)),
        "text": {"query": rng.choice(TEXTS)},
        "filter": rng.choice(FILTERS[:4]),
        "count": True,
    }


def metric_of(answer):
    return answer["reading"]["vector"][0]["by"]
