"""No kind of call goes back, whichever node each of its requests reaches (W211, H155)."""

import pickle
import random
import time
from contextlib import suppress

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


def call_at_random(cluster, client, orders, options=({}, {}, HOUR)):
    choose = cluster.random.choice
    table, query, own = choose([SEARCHED, SEARCHED, SIDE]), dict(choose(options)), []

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


@pytest.mark.parametrize("tells_ages", [True, False])
@pytest.mark.parametrize("has_faults", [True, False])
def test_slow_nodes_answer_within_the_callers_limits(monkeypatch, tells_ages, has_faults):
    """H156, H158."""
    options = [{}, HOUR, {"max_staleness_ms": 0}, {"deadline_ms": 3000}, {"deadline_ms": 20_000}]
    for seed in range(40):
        print("seed", seed)
        cluster, client = modelled(monkeypatch, seed)
        choose = cluster.random.choice
        orders = {name: Order(history) for name, history in cluster.tables.items()}
        cluster.moves_per_request, cluster.waits = choose([0, 0.1]), True
        slow = {"catalog_s": choose([0, 1.2]), "answer_s": choose([0, 0.3])}
        lags = choose([[2], [0, 0.05, 2]])
        cluster.nodes = [View(lag_s, tells_ages=tells_ages, **slow) for lag_s in lags]
        for _ in range(100):
            for _ in range(choose([0, 0, 1, 3])):
                cluster.move()
            cluster.sleep(choose([0] * 10 + [1] * 5 + [10, 70]))
            if has_faults and choose([True, False, False]):
                choose(cluster.nodes).stuck_at = choose([None, cluster.now])
            try:
                call_at_random(cluster, client, orders, options)
            except lakepin.TemporaryError:
                assert any(node.stuck_at for node in cluster.nodes)


class Story:
    """One client, and one node that is well until a test says otherwise."""

    def __init__(self, monkeypatch, kind):
        self.cluster, client = modelled(monkeypatch)
        self.cluster.nodes = [View()]
        self.handle, self.history = client.table(SEARCHED), self.cluster.tables[SEARCHED]
        self.kind = kind

    def heads(self, *snapshots):
        """A new one is appended to the head before it."""
        for snapshot in snapshots:
            self.cluster.sleep(1)
            self.history.parents.setdefault(snapshot, self.history.heads[-1][1])
            self.history.heads.append((self.cluster.now, snapshot))
            self.cluster.sleep(1)

    def sees(self, *snapshots):
        for snapshot in snapshots:
            self.heads(snapshot)
            assert self.ask() == snapshot

    def ask(self, **query):
        call = getattr(self.handle, self.kind)
        return (call([{}], **query) if self.kind == "batch" else call(**query)).snapshot.snapshot_id


@pytest.fixture(params=["search", "batch", "mine"])
def story(monkeypatch, request):
    return Story(monkeypatch, request.param)


def test_a_client_goes_back_no_further_than_the_newest_snapshot_that_stands(story):
    """W215."""
    story.sees(2, 3, 4)
    story.heads(2)
    saved = pickle.dumps(story.handle)
    story.cluster.nodes.append(View(old_catalog_at=50))
    for _ in range(30):
        story.handle = pickle.loads(saved)
        assert story.ask() == 2


def test_a_deep_rollback_takes_no_call_far_past_its_timeout(story):
    """B213. Each call goes on where the last one's time was up."""
    story.handle = lakepin.Client("http://balancer.invalid", timeout_s=3).table(SEARCHED)
    story.sees(*range(2, 42))
    story.heads(2)
    story.cluster.nodes = [View(catalog_s=0.4)]
    answers = []
    # The 39 refusals take 16 s.
    for _ in range(7):
        began = story.cluster.now
        with suppress(lakepin.IndexBehind):
            answers.append(story.ask())
        assert story.cluster.now - began < 3 + lakepin.nodes.GRACE_S + 0.5
    assert set(answers) == {2}


def test_the_first_try_follows_a_rollback_for_its_whole_deadline(story):
    """B221."""
    story.handle = lakepin.Client("http://balancer.invalid", timeout_s=0).table(SEARCHED)
    story.sees(*range(2, 22))
    story.heads(2)
    story.cluster.nodes = [View(catalog_s=0.4)]
    assert story.ask(deadline_ms=20_000) == 2


def test_an_old_rollback_ends_no_stale_queries(story):
    """H157. The indexers stop, and then work through their backlog."""
    story.sees(2)
    story.heads(1, 3, 4, 5, 6)
    for since, snapshot in story.history.heads[-4:]:
        story.history.indexed_until = since + 1
        assert story.ask() == story.ask(**HOUR) == snapshot


def test_a_rollback_asks_nothing_of_another_table(story):
    """H159."""
    story.sees(2)
    story.cluster.tables[SIDE].indexed_until = story.cluster.now - 5
    for snapshot in (1, 3):
        story.heads(snapshot)
        assert story.ask(filter=f"id IN (SELECT id FROM {SIDE})") == snapshot


@pytest.mark.parametrize("tells_ages", [True, False])
def test_an_idle_client_is_answered_early_in_an_outage_of_the_catalog(story, tells_ages):
    """H159."""
    story.sees(2)
    story.heads(3)
    story.cluster.sleep(70)
    stuck = View(stuck_at=story.cluster.now - 2, traces=False, tells_ages=tells_ages)
    story.cluster.nodes = [stuck]
    assert story.ask() == story.ask() == 3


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
