"""Runs under faults in which lakepin has no consent to commit, as by default."""

import pytest

from history.check import check, exchanges_in
from history.record import Timeline, read
from history.rig import FULL_HOLD_SECONDS
from history.run import Settings, record
from history.sides import is_refused_for_side
from history.uncommitted import REMEDIES, SPARED_SECONDS

pytestmark = pytest.mark.own_cores(4)
DEFAULT_MODE = {"commits": 0, "hold_seconds": FULL_HOLD_SECONDS, "retained_seconds": 0}


def checked(folder):
    report = check(folder, processes=4)
    assert not report.examples, str(report)
    assert report.ways["kept name"]
    assert {state["by"] for state in read(folder / "catalog.zst")} == {"writer"}
    return report


def ended_by_expiry(folder):
    return [it for it in exchanges_in(folder) if REMEDIES[1] in str(it["answer"])]


def test_an_expiry_of_all_but_the_head_changes_no_answer_and_is_named(tmp_path):
    record(tmp_path, Settings(seed=4, seconds=60, queries=4000, **DEFAULT_MODE))
    checked(tmp_path)
    assert ended_by_expiry(tmp_path)


def test_an_expiry_that_spares_five_minutes_ends_no_work_on_the_head(tmp_path):
    load = {"seconds": SPARED_SECONDS + 60, "queries": 5400, "faults": 30}
    record(tmp_path, Settings(seed=5, spared_seconds=SPARED_SECONDS, **load, **DEFAULT_MODE))
    checked(tmp_path)
    assert len(Timeline(tmp_path).expired_at) > 10
    on_the_head = [
        exchange
        for exchange in ended_by_expiry(tmp_path)
        if exchange["request"].get("snapshot", {}).keys() <= {"at_least"}
        and "original" not in exchange
        and not is_refused_for_side(exchange)
    ]
    assert on_the_head == []
