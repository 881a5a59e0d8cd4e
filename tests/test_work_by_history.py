"""The indexers' work on one snapshot does not follow the number of the others."""

import os

import pytest
from changes import writer
from harness import Lake, Service, eventually
from harness.small import indexed, refusal, rows, stop_indexer


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def await_versions(service, table, snapshots):
    for id in snapshots:
        eventually(lambda id=id: not refusal(service, table, snapshot={"exact": str(id)}))


def damage_segment(service, objects):
    # The largest holds the rows' fingerprints, which no query reads.
    segment = sorted(objects, key=lambda it: it.stat().st_size)[-2]
    segment.write_bytes(os.urandom(segment.stat().st_size))
    service.restart_node(0)


def await_repair(service, table, **request):
    eventually(lambda: "store_unavailable" in refusal(service, table, **request))
    eventually(lambda: not refusal(service, table, **request))


def written_for(service, table, files):
    before = set(service.lake.objects.rglob("objects/*"))
    writer.commit(table, files, is_fast=True)
    service.catch_up(table)
    return set(service.lake.objects.rglob("objects/*")) - before


def many_rows(table, start):
    return [writer.data_file(table, rows(range(start, start + 60_000, 3)))]


def test_a_second_repair_does_not_wait_for_a_walk_through_all_snapshots(lake):
    """H634. One after another, the old roots would take longer than the test waits."""
    service = Service(lake, nodes=1, indexers=0, disk="0")
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    table = indexed(service, "db.frames", rows([0]))
    before = set(lake.objects.rglob("objects/*"))
    await_versions(service, table, [writer.commit(table, is_fast=True) for _ in range(70)])
    old = [it.name for it in set(lake.objects.rglob("objects/*")) - before]
    first, second = (written_for(service, table, many_rows(table, at)) for at in [1, 100_000])
    slow = {"client": "indexer", "key": "|".join(old), "methods": ["GET"]}
    lake.store("faults", [slow | {"fault": "stall", "stall_ms": 2500}])
    for objects, id in (first, 7), (second, 100_003):
        damage_segment(service, objects)
        await_repair(service, table, filter=f"id = {id}")


def test_a_file_that_only_old_versions_have_is_repaired_in_all_of_them(lake):
    service = Service(lake, nodes=1, disk="0")
    table = indexed(service, "db.frames", rows([0]))
    files = many_rows(table, 1)
    objects = written_for(service, table, files)
    having = [writer.commit(table, is_fast=True) for _ in range(12)]
    writer.commit(table, remove=[files[0].file_path])
    service.catch_up(table)
    await_versions(service, table, having)
    damage_segment(service, objects)
    await_repair(service, table, filter="id = 7", snapshot={"exact": str(having[5])})
    for id in having:
        request = {"filter": "id = 7", "snapshot": {"exact": str(id)}}
        eventually(lambda request=request: not refusal(service, table, **request))
        assert len(service.search(table, **request)["hits"]) == 1


def test_skipped_upserts_cost_the_same_however_many_came_before(lake):
    """H637."""
    service = Service(lake, nodes=1)

    def requests_a_snapshot(name, commits):
        table = indexed(service, name, rows(range(1000)))
        stop_indexer(service)
        skipped = []
        for id in range(commits):
            files = [writer.data_file(table, rows([id])), writer.equality_deletes(table, id=[id])]
            skipped.append(writer.commit(table, files, is_fast=True))
        service.start_indexer(0, AWS_ACCESS_KEY_ID=name)
        await_versions(service, table, skipped)
        requests = lake.store_stats(client=name)["requests"]
        for id in skipped:
            found = service.search(table, snapshot={"exact": str(id)}, count=True, limit=0)
            assert found["count"] == 1000
        return requests / commits

    few, many = requests_a_snapshot("db.few", 10), requests_a_snapshot("db.many", 50)
    assert many < 1.5 * few
