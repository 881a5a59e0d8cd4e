"""Cursors and batches outlast what happens to their version and their snapshot meanwhile."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import requests
from changes import writer
from changes.checks import ids, index_folder, index_objects, lose_segments, near, outcome, pins
from harness import FRAME_INDEX, eventually, frames, known_bug
from harness.service import name_of

SHORT_LIVED = {"nodes": 1, "memory": "0", "disk": "0", "LAKEPIN_HOLD_SECONDS": "1"}
RANKINGS = [
    {"order_by": "frame_id DESC"},
    {"text": {"query": "the"}, "distinct_by": "episode_id"},
    {"vector": near(0)},
    {"vector": near(0) | {"max_distance": 0.9}},
    {"vector": near(0), "text": {"query": "cup"}, "rank": "fusion"},
]


def kept_frames(service):
    """A table of two segments, whose head has the tag `paper`."""
    table = service.lake.create_table("robots.frames", frames(0, 600))
    service.index(table, *FRAME_INDEX)
    head = writer.append(table, frames(600, 100))
    table.refresh().manage_snapshots().create_tag(head, "paper").commit()
    service.catch_up(table)
    return table


@pytest.mark.parametrize("snapshot", [None, {"ref": "paper"}], ids=["newest", "kept"])
def test_a_cursor_goes_on_with_its_snapshots_next_version(own_service, snapshot):
    service = own_service(**SHORT_LIVED)
    table = kept_frames(service)
    requests_ = [it | {"snapshot": snapshot, "select": ["frame_id"]} for it in RANKINGS]
    wholes = [ids(service.search(table, **it, limit=1000)) for it in requests_]
    firsts = [service.search(table, **it, limit=5) for it in requests_]
    lose_segments(service, table)
    for request, first, whole in zip(requests_, firsts, wholes, strict=True):
        more = {"cursor": first["next_cursor"], "limit": 1000, "allow_partial": True}
        rest = service.search(table, **request, **more)
        assert (rest["snapshot"], rest["skipped"]) == (first["snapshot"], [])
        assert sorted(ids(first) + ids(rest)) == sorted(whole)


@contextmanager
def held_batch(service, table):
    """Starts a batch, and holds it up until the block ends. Yields the future of its lines."""
    lake, url = service.lake, f"{service.urls[0]}/v1/tables/{name_of(table)}/batch"
    query = {"vector": near(0), "exact": True, "deadline_ms": 60_000}

    def send():
        lines = requests.post(url, json={"queries": [query] * 12}).text.splitlines()
        return [*map(json.loads, lines)]

    lake.store("reset")
    data = {"key": r"\.parquet$", "client": "^node$"}
    lake.store("faults", [{"fault": "stall", "stall_ms": 60_000} | data])
    with ThreadPoolExecutor(1) as pool:
        lines = pool.submit(send)
        try:
            eventually(lambda: lake.store_stats(**data)["requests"])
            yield lines
        finally:
            lake.store("faults", [])


def test_a_batch_goes_on_with_its_snapshots_next_version(own_service):
    service = own_service(**SHORT_LIVED)
    table = kept_frames(service)
    with held_batch(service, table) as lines:
        for path in index_objects(index_folder(service.lake, table)):
            path.unlink(missing_ok=True)
        eventually(lambda: outcome(service, table, vector=near(1), limit=0, count=True) == "ok")
    assert [len(line.get("hits", line)) for line in lines.result()[:-1]] == [10] * 12


@known_bug("B3")
def test_a_batch_keeps_its_snapshot_for_as_long_as_it_runs(own_service):
    service = own_service(**SHORT_LIVED)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    with held_batch(service, table) as lines:
        head = writer.compact(table)
        eventually(lambda: pins(table) == {head}, timeout=30)
        writer.expire(table)
    assert [line["error"] for line in lines.result() if "error" in line] == []


@known_bug("B3")
def test_a_cursor_on_an_older_snapshot_outlasts_its_expiry(own_service):
    service = own_service(**SHORT_LIVED)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    older, head = table.metadata.current_snapshot_id, writer.compact(table)
    eventually(lambda: pins(table) == {head})
    service.indexers[0].kill()
    service.start_indexer(0, LAKEPIN_HOLD_SECONDS="130")
    pages = service.pages(table, snapshot={"exact": str(older)}, limit=200)
    first = next(pages)
    writer.expire(table)
    assert len(ids(first) + ids(next(pages))) == 300
