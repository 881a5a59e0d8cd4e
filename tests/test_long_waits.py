"""Batches and `mine` wait as long as their deadlines say, and clients outlast what they can."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from harness import Lake, Refused, Service, eventually, mining

import lakepin


def ids(first, end):
    return pa.table({"id": np.arange(first, end)})


@pytest.fixture
def service(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield Service(lake, nodes=1)


@pytest.fixture
def table(service):
    table = service.lake.create_table("db.t", ids(0, 10))
    service.index(table, "--filter=id")
    return table


@contextmanager
def without_indexer(service):
    service.indexers[0].terminate()
    service.indexers[0].wait()
    yield
    service.start_indexer(0)


def test_mine_and_batches_wait_for_their_snapshot_and_mine_is_not_silent(service, table):
    url = f"{service.urls[0]}/v1/tables/db.t/batch"
    with ThreadPoolExecutor() as pool:
        with without_indexer(service):
            head = {"at_least": str(writer.append(table, ids(10, 20)))}
            request = {"snapshot": head, "queries": [{"deadline_ms": 60_000, "count": True}]}
            batch = pool.submit(service.http.post, url, json=request)
            never = pool.submit(mining.post, service, table, snapshot={"at_least": "5"})
            # It returns with the first byte, which must come while nothing is indexed.
            mined = mining.post(service, table, snapshot=head, limit=100)
        assert len(pa.ipc.open_stream(mined.content).read_all()) == 20
        assert '"count":20' in batch.result().text
        key, error = next(mining.notes_in(pa.ipc.open_stream(never.result().raw)))
        assert (key, error["code"]) == ("error", "index_behind")


def test_a_short_wait_of_mine_still_ends_in_a_status(service, table):
    with pytest.raises(Refused, match="^503"):
        mining.post(service, table, snapshot={"at_least": "5"}, deadline_ms=500)


def test_pythons_deadline_holds_for_its_probe_and_for_a_silent_node(service, table, monkeypatch):
    waits, open_ = [], lakepin.nodes.Node._open

    def noting(node, path, body, wait_s, **options):
        waits.append(wait_s)
        return open_(node, path, body, wait_s, **options)

    monkeypatch.setattr(lakepin.nodes.Node, "_open", noting)
    lakepin.Client(service.urls, timeout_s=600).table("db.t").mine(deadline_ms=40_000)
    assert waits == [40, 40]


def test_a_clients_own_bound_fails_nothing_while_the_indexers_are_down(service, table):
    handle, stale = lakepin.Client(service.urls).table("db.t"), {"max_staleness_ms": 3_600_000}
    served = {"at_least": str(handle.search().snapshot.snapshot_id)}

    def cannot_prove_it():
        try:
            service.search(table, snapshot=served, deadline_ms=1000, **stale)
        except Refused as refusal:
            return refusal.code == "index_behind"

    with without_indexer(service):
        later = [writer.append(table.refresh(), ids(n, n + 1)) for n in (10, 11)]
        table.refresh().maintenance.expire_snapshots().by_id(later[0]).commit()
        eventually(cannot_prove_it)
        assert len(handle.search(**stale)) == len(handle.mine(**stale)) == 10
        assert len(handle.batch([{}], **stale)[0]) == 10


def test_a_clients_own_bound_needs_neither_the_catalog_nor_its_snapshot(
    service, table, monkeypatch
):
    handle, post = lakepin.Client(service.urls).table("db.t"), lakepin.nodes.Attempt.post
    handle.search()
    writer.append(table, ids(10, 20))
    service.catch_up(table)
    refusals = []

    def refusing(attempt, path, request):
        if "snapshot" in request and refusals:
            raise refusals.pop(0)
        return post(attempt, path, request)

    monkeypatch.setattr(lakepin.nodes.Attempt, "post", refusing)
    refusals[:] = [lakepin.IndexBehind("the labels"), lakepin.SnapshotExpired("the probe")]
    assert handle.search(count=True, side_snapshots={}).count == 20
    refusals[:] = [lakepin.CatalogUnavailable("it cannot trace it")] * 10_000
    assert handle.search(count=True).count == 20


def test_a_client_takes_no_rolled_back_snapshot_for_a_later_one(service, table, monkeypatch):
    handle, post = (
        lakepin.Client(service.urls, timeout_s=5).table("db.t"),
        lakepin.nodes.Attempt.post,
    )
    first, answers = table.current_snapshot().snapshot_id, []
    table.refresh().manage_snapshots().create_branch(first, "audit").commit()
    table.refresh().append(ids(10, 11), branch="audit")
    writer.append(table, ids(100, 200))
    service.catch_up(table)

    def lagging(attempt, path, request):
        """A node that hears of nothing after its first answer."""
        if "snapshot" in request:
            raise lakepin.CatalogUnavailable("it cannot trace it")
        answers[:] = answers or [post(attempt, path, request)]
        return answers[0]

    with monkeypatch.context() as patched:
        patched.setattr(lakepin.nodes.Attempt, "post", lagging)
        assert lakepin.Client(service.urls).table("db.t").search(count=True).count == 110
    table.refresh().manage_snapshots().set_current_snapshot(ref_name="audit").commit()
    service.catch_up(table)
    assert handle.search(count=True).count == 11
    monkeypatch.setattr(lakepin.nodes.Attempt, "post", lagging)
    with pytest.raises(lakepin.CatalogUnavailable):
        handle.search(count=True, max_staleness_ms=600_000)

    def catching_up(attempt, path, request):
        return answers.pop() if answers else post(attempt, path, request)

    monkeypatch.setattr(lakepin.nodes.Attempt, "post", catching_up)
    assert handle.search(count=True, at_least=first).count == 11


def test_a_later_snapshot_passes_in_the_first_minute_of_an_outage(service, table, monkeypatch):
    handle = lakepin.Client(service.urls, timeout_s=5).table("db.t")
    handle.search()
    writer.append(table, ids(10, 20))
    service.catch_up(table)
    post = lakepin.nodes.Attempt.post

    def unable_to_trace(attempt, path, request):
        if "snapshot" in request:
            raise lakepin.CatalogUnavailable("it cannot trace it")
        return post(attempt, path, request)

    monkeypatch.setattr(lakepin.nodes.Attempt, "post", unable_to_trace)
    try:
        assert handle.search(count=True, max_staleness_ms=600_000).count == 20
    except lakepin.CatalogUnavailable:
        pytest.fail("a new client would have been answered")


def test_large_mines_wait_for_each_other(service):
    count = 1_000_000
    values = np.random.default_rng(0).normal(size=count * 4).astype(np.float32)
    vectors = pa.FixedSizeListArray.from_arrays(values, 4).cast(pa.list_(pa.float32()))
    table = service.lake.create_table("db.large", ids(0, count).append_column("v", vectors))
    service.index(table, "--filter=id", "--vector=v")

    def mine(number):
        request = {"vector": {"like": f"id = {number}"}, "limit": count, "select": []}
        return len(mining.mine(service, table, **request))

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(mine, range(12))) == [count - 1] * 12


def test_a_large_mine_starts_beside_a_stream_of_smaller_ones(tmp_path):
    with Lake(tmp_path, commits=True) as lake, ThreadPoolExecutor(17) as pool:
        service, ended, large = Service(lake, nodes=1, memory="0", disk="0"), [], []
        values = np.random.default_rng(0).normal(size=(20_000, 64)).astype(np.float32)
        table = lake.create_table("db.t", ids(0, 20_000).append_column("v", [list(values)]))
        service.index(table, "--filter=id", "--vector=v")
        lake.store("config", min_ms=30, max_ms=120)

        def mine(client, **request):
            headers = {"X-Lakepin-Client": client}
            request |= {"vector": {"like": "id = 5"}, "filter": "id < 200", "select": []}
            return mining.mine(service, table, headers=headers, **request)

        def keep_mining():
            while len(ended) < 300 and not any(it.done() for it in large):
                ended.append(mine("steady", limit=300_000))

        steady = [pool.submit(keep_mining) for _ in range(16)]
        eventually(lambda: len(ended) > 16)
        window = {"by": "id", "order": "id", "around": 1}
        large.append(
            pool.submit(mine, "large", limit=1_000_000, min_separation=0.001, window=window)
        )
        assert len(large[0].result()) and len(ended) < 300
        assert not any(it.exception() for it in steady)


@pytest.mark.own_cores
def test_groups_at_the_limits_are_answered_and_what_can_never_fit_says_so(service):
    numbers = np.arange(100_000)
    columns = {f"c{n}": np.random.default_rng(n).normal(size=len(numbers)) for n in range(32)}
    table = service.lake.create_table("db.wide", pa.table({"id": numbers} | columns))
    service.index(table, f"--filter=id,{','.join(columns)}")
    means = {name: f"avg({name})" for name in columns}
    answer = service.search(table, group_by=["id"], aggregates=means, limit=0)
    assert len(answer["aggregates"]) == len(numbers)
    with pytest.raises(Refused, match="^413 .* ask for fewer"):
        service.search(table, facets=[f"id % {100_000 - n}" for n in range(64)], limit=0)


def test_long_texts_that_can_never_fit_say_so(service):
    tasks = pa.array([f"{n} " + "move the cup. " * 570 for n in range(200)])
    rows = ids(0, 20_000).append_column("task", tasks.take(np.arange(20_000) % 200))
    table = service.lake.create_table("db.tasks", rows)
    service.index(table, "--filter=id,task")
    firsts = {f"first_{n}": "min(task)" for n in range(4)}
    with pytest.raises(Refused, match="^413 .* ask for fewer"):
        service.search(table, group_by=["id"], aggregates=firsts, limit=0)


def test_every_node_proves_a_bound_with_no_staleness(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        service, table = Service(lake, nodes=5), lake.create_table("db.t", ids(0, 10))
        service.index(table, "--filter=id")
        strict = {
            "snapshot": {"at_least": str(table.current_snapshot().snapshot_id)},
            "max_staleness_ms": 0,
        }
        for url in service.urls * 3:
            reply = service.http.post(
                f"{url}/v1/tables/db.t/search", json=strict | {"deadline_ms": 8000}
            )
            assert reply.ok, reply.text


def test_many_names_for_a_number_do_not_multiply_the_keys(service):
    rows = ids(0, 2000).append_column("task", pa.array(["move the cup. " * 570] * 2000))
    table = service.lake.create_table("db.tasks", rows)
    service.index(table, "--filter=id,task")
    firsts = {f"first_{n}": "min(id)" for n in range(32)}
    answer = service.search(table, group_by=["id", "task"], aggregates=firsts, limit=0)
    assert len(answer["aggregates"]) == 2000
