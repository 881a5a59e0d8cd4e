"""Joins with a table that gets commits and expiries."""

import random
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from changes import writer
from changes.checks import index_status
from changes.test_restored_indexes import paused
from harness import Lake, Service, eventually
from harness.small import indexed, refusal, rows, stop_indexer

JOIN = {"ep": {"table": "db.episodes", "on": ["id"]}}


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


@pytest.mark.parametrize("joined", ["db.episodes", "db.frames"])
def test_a_query_for_the_head_outlasts_the_expiry_of_a_joined_table(lake, joined):
    """H636."""
    service = Service(lake, nodes=1, disk="0")
    tables = {it: indexed(service, it, rows(range(2000), 1000)) for it in {"db.frames", joined}}
    stop_indexer(service)
    new = rows(range(2000), 1000)
    tables[joined].overwrite(new)
    writer.expire(tables[joined])
    join = {"ep": {"table": joined, "on": ["id"]}}
    request = {"join": join, "filter": "id = 7", "select": ["ep.picture"]}
    assert refusal(service, "db.frames", **request, deadline_ms=8000).startswith("503 ")

    lake.store("reset")
    with ThreadPoolExecutor(1) as thread:
        waiting = thread.submit(service.search, "db.frames", **request, deadline_ms=60_000)
        eventually(lambda: lake.store_stats(key="/data/")["requests"])
        service.start_indexer(0)
        answer = waiting.result()
    assert answer["side_snapshots"][joined]["id"] == str(
        tables[joined].current_snapshot().snapshot_id
    )
    assert len(answer["hits"]) == 1


def test_a_commit_has_only_its_own_keys_checked(lake):
    """B657."""
    service = Service(lake, nodes=2)
    frames = indexed(service, "db.frames", rows(range(10)))
    episodes = indexed(
        service, "db.episodes", rows(random.Random(1).sample(range(1 << 60), 100_000))
    )

    def received(node):
        answer = service.search(frames, node, join=JOIN, select=["id"], explain=True)
        return answer["explain"]["call_bytes"]

    first = sum(map(received, [0, 1]))
    writer.append(episodes, rows([1, 2, 3]))
    service.catch_up(episodes)
    assert sum(map(received, [0, 1])) < first / 50


@pytest.mark.parametrize("key", [["id"], ["id", "part"]])
def test_a_key_is_refused_for_as_long_as_it_comes_twice(lake, key):
    """After each random append, delete or rollback, the check agrees with a scan."""
    service, rng = Service(lake, nodes=1), random.Random(len(key))

    def some(count):
        ids = rng.sample(range(60), count)
        return pa.table({"id": ids, "part": [rng.randrange(2) for _ in ids]})

    frames, episodes = (lake.create_table(it, some(20)) for it in ["db.frames", "db.episodes"])
    for table in [frames, episodes]:
        service.index(table, "--filter=id,part")
    join, outcomes = {"ep": {"table": "db.episodes", "on": key}}, set()
    for _ in range(25):
        keys = [tuple(it.values()) for it in episodes.scan().to_arrow().select(key).to_pylist()]
        twice = [it for it in keys if keys.count(it) > 1]
        assert ("one row for each" in refusal(service, frames, join=join)) == bool(twice)
        outcomes.add(bool(twice))
        if rng.random() < 0.2:
            earlier = rng.choice(episodes.snapshots()).snapshot_id
            episodes.manage_snapshots().set_current_snapshot(snapshot_id=earlier).commit()
        elif twice:
            episodes.delete(f"id IN ({', '.join(str(it[0]) for it in twice)})")
        else:
            episodes.append(some(2))
        service.catch_up(episodes.refresh())
    assert outcomes == {False, True}


def test_a_key_does_not_pass_twice_while_its_segment_is_repaired(lake):
    """B657."""
    service = Service(lake, nodes=1, disk="0")
    frames = indexed(service, "db.frames", rows(range(5)))
    episodes = indexed(service, "db.episodes", rows(range(100)))
    service.search(frames, join=JOIN)
    before = set(lake.objects.rglob("objects/*"))
    with paused(service.nodes[0]):
        ids = [1, *random.Random(1).sample(range(1 << 50), 3000)]
        head = str(writer.append(episodes, rows(ids)))
        eventually(lambda: index_status(lake, episodes)["state"] == "current")
        # The largest holds the rows' fingerprints, which no query reads.
        sorted(set(lake.objects.rglob("objects/*")) - before, key=lambda it: it.stat().st_size)[
            -2
        ].unlink()

    def is_refused_for_good():
        said = refusal(service, frames, join=JOIN, side_snapshots={"db.episodes": {"exact": head}})
        assert said
        return "one row for each" in said

    eventually(is_refused_for_good)
