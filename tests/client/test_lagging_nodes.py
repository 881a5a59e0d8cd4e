"""No kind of call goes back, whichever node each of its requests reaches (W211, H155)."""

import pickle
import random
import time

import pytest
from client.lagging_nodes import SEARCHED, SIDE, Cluster, View

import lakepin

HOUR = {"max_staleness_ms": 3_600_000}


def modelled(monkeypatch, seed=0):
    cluster = Cluster(random.Random(seed))
    for name in ("call", "stream", "mine"):
        monkeypatch.setattr(lakepin.nodes.Node, name, getattr(cluster, name))
    monkeypatch.setattr(lakepin.nodes, "random", cluster.random)
    monkeypatch.setattr(time, "monotonic", lambda: cluster.now)
    monkeypatch.setattr(time, "sleep", cluster.sleep)
    return cluster, lakepin.Client("http://balancer.invalid")


class Order:
    """An answer descends from the last, or was the head after it. The latter shows a rollback, and
    no head from before that may come again."""

    def __init__(self, history):
        self.history, self.answers, self.earliest = history, [], 0

    def check(self, snapshot):
        heads, last = [head for _, head in self.history.heads], self.answers[-1:]
        self.answers.append(new := snapshot.snapshot_id)
        shows_rollback = last and not self.history.descends(new, last[0])
        start = heads.index(last[0], self.earliest) if shows_rollback else self.earliest
        assert new in heads[start:], f"{self.answers} went back in {heads}"
        if shows_rollback:
            self.earliest = heads.index(new, start)


def call_at_random(cluster, client, orders):
    choose = cluster.random.choice
    table, query, own = choose([SEARCHED, SEARCHED, SIDE]), dict(choose([{}, {}, HOUR])), []

    def bound(table):
        snapshot = choose([1, choose(cluster.tables[table].heads)[1]])
        own.append(f"{table} {snapshot}")
        return {"at_least": snapshot}

    if choose([True, False, False]):
        query |= bound(table)
    if table == SEARCHED and choose([True, False]):
        query["filter"] = f"id IN (SELECT id FROM {SIDE})"
        if choose([True, False, False]):
            query["side_snapshots"] = {SIDE: bound(SIDE)}
    handle = client.table(table)

    def batch(**query):
        return handle.batch([{}], skip_errors=choose([True, False]), **query)[0]

    try:
        result = choose([handle.search, handle.search, handle.mine, batch])(**query)
    except lakepin.SnapshotAbandoned as error:
        assert str(error).endswith(tuple(own)), "the caller did not ask for that snapshot"
        return
    for name, snapshot in ({table: result.snapshot} | result.side_snapshots).items():
        orders[name].check(snapshot)


@pytest.mark.parametrize(
    "seeds", [range(first, first + 50) for first in range(0, 200, 50)], ids=str
)
def test_no_call_goes_back_or_fails_for_a_bound_of_the_clients(monkeypatch, seeds):
    for seed in seeds:
        print("seed", seed)
        cluster, client = modelled(monkeypatch, seed)
        choose = cluster.random.choice
        orders = {name: Order(history) for name, history in cluster.tables.items()}
        cluster.moves_per_request = choose([0, 0.1])
        for _ in range(100):
            for _ in range(choose([0, 0, 1, 3])):
                cluster.move()
            cluster.sleep(choose([0] * 10 + [1] * 5 + [10, 70]))
            if choose([True, False, False]):
                choose(cluster.nodes).stuck_at = choose([None, cluster.now])
            try:
                call_at_random(cluster, client, orders)
            except lakepin.TemporaryError:
                assert any(node.stuck_at for node in cluster.nodes)
        cluster.heal()
        for _ in range(5):
            call_at_random(cluster, client, orders)


def test_both_of_two_calls_that_overlap_bound_the_next(monkeypatch):
    """Snapshot 2 was staged, and took the place of 3."""
    cluster, client = modelled(monkeypatch)
    handle, history = client.table(SEARCHED), cluster.tables[SEARCHED]
    history.parents |= {2: 1, 3: 1}
    history.heads += [(90, 3), (95, 2)]
    lagging, well = View(stuck_at=92), View()

    def overtaken(_, *request):
        cluster.nodes = [lagging]
        answer = cluster.call(*request)
        monkeypatch.setattr(lakepin.nodes.Node, "call", cluster.call)
        cluster.nodes = [well]
        assert handle.search().snapshot.snapshot_id == 2
        return answer

    monkeypatch.setattr(lakepin.nodes.Node, "call", overtaken)
    assert handle.search().snapshot.snapshot_id == 3
    cluster.nodes = [lagging] * 3 + [well]
    assert {handle.search().snapshot.snapshot_id for _ in range(20)} == {2}


@pytest.mark.parametrize("clock_ahead_s", [-10_000, 10_000])
def test_a_pickled_client_judges_ages_on_a_machine_with_another_clock(monkeypatch, clock_ahead_s):
    """W195. Snapshot 2 has taken the place of 3, and no node can trace it."""
    cluster, client = modelled(monkeypatch)
    history = cluster.tables[SEARCHED]
    history.parents |= {2: 1, 3: 1, 4: 2}
    history.heads += [(10, 3), (20, 2), (110, 4)]
    assert client.table(SEARCHED).search().snapshot.snapshot_id == 2
    cluster.sleep(100)
    saved = pickle.dumps(client)

    def unable_to_trace(_, path, body, wait_s):
        if b"at_least" in (body or b""):
            cluster.sleep(wait_s)
            raise lakepin.CatalogUnavailable("it cannot trace it")
        return cluster.call(path, body, wait_s)

    monkeypatch.setattr(lakepin.nodes.Node, "call", unable_to_trace)
    monkeypatch.setattr(time, "monotonic", lambda: cluster.now + clock_ahead_s)
    cluster.nodes = [View(stuck_at=120)]
    assert pickle.loads(saved).table(SEARCHED).search(**HOUR).snapshot.snapshot_id == 4
    cluster.nodes = [View(stuck_at=15)]
    with pytest.raises(lakepin.CatalogUnavailable):
        pickle.loads(saved).table(SEARCHED).search(**HOUR)
