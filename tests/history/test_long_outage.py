"""A run in which the only indexer is away for longer than a snapshot may be served."""

import pytest

from history.check import check
from history.faults import LONG, LONG_SECONDS, paused
from history.record import read
from history.rig import FULL_HOLD_SECONDS
from history.run import Settings, record


@pytest.mark.own_cores(4)
def test_a_run_through_a_long_outage_of_the_indexer_keeps_every_promise(tmp_path):
    outage = {"indexers": 1, "first_long_fault": LONG.index(("indexer", paused))}
    expiry = {"hold_seconds": FULL_HOLD_SECONDS, "retained_seconds": 0}
    record(tmp_path, Settings(seed=4, seconds=100, queries=1500, faults=1, **outage, **expiry))
    report = check(tmp_path)
    assert not report.unknown(), str(report)
    [fault] = [it for it in read(tmp_path / "events.zst") if it["event"] == "fault"]
    assert fault["target"] == "indexer-0" and fault["end"] - fault["start"] >= LONG_SECONDS
    assert report.owed["answered"] and "page after a compaction and its expiry" in report.ways
