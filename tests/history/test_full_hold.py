"""A run with faults of 70 s, which lasts until clean-up has deleted files at the full hold."""

import pytest

from history.check import check
from history.faults import LONG_SECONDS
from history.record import read
from history.rig import FULL_HOLD_SECONDS
from history.run import Settings, record


@pytest.mark.own_cores(4)
def test_a_run_through_long_faults_and_clean_up_keeps_every_promise(tmp_path):
    # With one indexer, no other takes the planner's place and starts the two holds again.
    planner = {"indexers": 1, "until_clean_up": 1, "hold_seconds": FULL_HOLD_SECONDS}
    expiry = {"retained_seconds": 0}
    record(tmp_path, Settings(seed=3, seconds=275, queries=4400, faults=20, **planner, **expiry))
    report = check(tmp_path, processes=4)
    assert not report.unknown(), str(report)
    assert {"page after a compaction and its expiry", "in a batch"} <= report.ways.keys()
    faults = [it for it in read(tmp_path / "events.zst") if it["event"] == "fault"]
    assert sum(it["end"] - it["start"] >= LONG_SECONDS for it in faults) == 2
