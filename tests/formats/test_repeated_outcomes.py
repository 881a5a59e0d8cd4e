"""Files that go and come back while the indexer catches up are indexed anew each time.

Indexers of format 5 took the outcome of the earlier task again. The archives have the indexes that
came of it, and are written with such a binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/test_repeated_outcomes.py
"""

import json
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import outcome
from changes.scan import live_rows
from harness import Lake, Service, eventually
from harness.archives import TABLE, restore, save

ARCHIVES = Path(__file__).absolute().parent / "repeated"
# A task of so many rows leaves its outcome in the store.
LARGE = 25_000
# With more new snapshots than this, the indexer goes straight to the head.
MOST_STOPS = 16


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def rows(ids, batch=0):
    return pa.table({"id": pa.array(ids, pa.int64()), "batch": np.full(len(ids), batch)})


def add(table, ids, batch=0, deletes=()):
    return writer.commit(table, [writer.data_file(table, rows(ids, batch)), *deletes], is_fast=True)


def upsert(table, id):
    return add(table, [id], deletes=[writer.equality_deletes(table, id=[id])])


def tag(table, snapshot_id, name):
    table.refresh().manage_snapshots().create_tag(snapshot_id, name).commit()


def roll_back(service, table, snapshot_id):
    table.refresh().manage_snapshots().rollback_to_snapshot(snapshot_id).commit()
    service.catch_up(table)


def absence(lake, ids):
    """A served table whose indexer has stopped, and has missed many commits."""
    service = Service(lake, nodes=1, LAKEPIN_COMMIT_GAP_MS="100")
    table = lake.create_table(TABLE, rows(ids))
    service.index(table, "--filter=id")
    stop(service.indexers[0])
    for _ in range(MOST_STOPS):
        writer.commit(table)
    return service, table


def come_back(service, table, snapshot_id):
    """Returns once the indexer has built a snapshot unasked. A request would change its order."""
    service.start_indexer(0, LAKEPIN_LOG="info,lakepin_indexer::planner::backfill=debug")
    log, built = service.folder / "indexer-0.log", f"skipped snapshot snapshot={snapshot_id}"
    eventually(lambda: built in log.read_text())
    eventually(lambda: outcome(service, table, snapshot={"exact": str(snapshot_id)}) == "ok")
    service.catch_up(table)


def segment(lake):
    """The tag's rows move to their equals in a later snapshot, and then their file comes back."""
    service, table = absence(lake, [0])
    before = writer.locations(table)
    tag(table, add(table, [1] * LARGE, batch=1), "first")
    first = writer.locations(table) - before
    both = add(table, [1] * LARGE, batch=2)
    writer.commit(table, remove=first)
    writer.compact(table)
    come_back(service, table, both)
    return service, table, both


def keys(lake):
    """The tag's file loses its keys to a compaction, and then comes back."""
    service, table = absence(lake, [])
    add(table, [1] * LARGE + [2, 3, 4, 5])
    tag(table, upsert(table, 2), "daily")
    appended = add(table, [6])
    writer.compact(table)
    writer.compact(table)
    come_back(service, table, appended)
    roll_back(service, table, appended)
    for id in (3, 4, 5):
        upsert(table, id)
        service.catch_up(table)
    return service, table, table.metadata.current_snapshot_id


def is_right(service, table, snapshot_id):
    ids, exact = live_rows(table, snapshot_id)["id"].to_pylist(), {"exact": str(snapshot_id)}
    if outcome(service, table, snapshot=exact, limit=0) != "ok":
        return False
    requests = [{"filter": f"id = {id}", "count": True, "snapshot": exact} for id in range(7)]
    counts = [service.search(table, **request)["count"] for request in requests]
    return counts == [ids.count(id) for id in range(7)]


def verify(lake, table, ref):
    flags = ["--part=1/1", f"--snapshot={table.snapshot_by_name(ref).snapshot_id}"]
    return lake.lakepin("verify", TABLE, *flags, check=False)


@pytest.mark.parametrize("history", [segment, keys])
def test_a_file_that_comes_back_is_served_as_a_scan_reads_it(lake, history):
    assert is_right(*history(lake))


def test_a_version_with_one_segment_twice_is_refused_and_reported(lake):
    table = restore(lake, ARCHIVES / "segment.tar.gz")
    both = table.snapshot_by_name("wrong").snapshot_id
    service = Service(lake, nodes=1, indexers=0)
    assert outcome(service, table, count=True) == "ok"
    assert outcome(service, table, snapshot={"ref": "wrong"}, deadline_ms=2000) != "ok"
    verified = verify(lake, table, "wrong")
    assert verified.returncode and "twice" in verified.stdout + verified.stderr
    service.start_indexer(0)
    eventually(lambda: is_right(service, table, both))


@pytest.mark.parametrize("history", [segment, keys])
def test_versions_that_are_already_wrong_are_repaired_unasked(lake, history):
    table = restore(lake, ARCHIVES / f"{history.__name__}.tar.gz")
    assert verify(lake, table, "wrong").returncode
    for report in lake.objects.rglob("*.damaged"):
        report.unlink()
    Service(lake, nodes=0)
    (state,) = lake.objects.rglob("state.json")
    eventually(lambda: json.loads(state.read_text())["state"].get("is_audited"))
    service = Service(lake, nodes=1, indexers=0)
    for name in ("wrong", "main"):
        assert is_right(service, table, table.snapshot_by_name(name).snapshot_id)
        assert not verify(lake, table, name).returncode


def write_archive(history):
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service, table, wrong = history(lake)
        assert not is_right(service, table, wrong)
        tag(table, wrong, "wrong")
        add(table, [6])
        service.catch_up(table)
        stop(service.indexers[0])
        save(lake, table, ARCHIVES / f"{history.__name__}.tar.gz")


if __name__ == "__main__":
    ARCHIVES.mkdir(exist_ok=True)
    write_archive(segment)
    write_archive(keys)
