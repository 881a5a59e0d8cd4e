"""`mine` outlasts what happens to its version and its snapshot meanwhile."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from changes import writer
from changes.checks import index_folder, index_objects, near, outcome, pins
from harness import FRAME_INDEX, eventually, frames
from harness.mining import mine

SHORT_LIVED = {"nodes": 1, "memory": "0", "disk": "0", "LAKEPIN_HOLD_SECONDS": "1"}
WINDOW = {"by": "episode_id", "order": "frame_id", "around": 3}
REQUESTS = {
    "ranking": {"vector": near(0), "limit": 300, "min_separation": 0.05, "window": WINDOW},
    "rows": {"order_by": "frame_id", "limit": 1000},
}


@contextmanager
def held(service, table, request):
    """Starts to mine, and holds that up at its first read of the table until the block ends."""
    lake, data = service.lake, {"key": r"\.parquet$", "client": "^node$"}
    lake.store("reset")
    lake.store("faults", [{"fault": "stall", "stall_ms": 600_000} | data])
    with ThreadPoolExecutor(1) as pool:
        rows = pool.submit(mine, service, table, **request)
        try:
            eventually(lambda: lake.store_stats(**data)["requests"])
            yield rows
            assert not rows.done()
        finally:
            lake.store("faults", [])


def frames_in_three_commits(service):
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    for first in [300, 600]:
        writer.append(table, frames(first, 300))
        service.catch_up(table)
    return table


@pytest.mark.parametrize("stage", REQUESTS)
def test_it_goes_on_with_its_snapshots_next_version(own_service, stage):
    service = own_service(**SHORT_LIVED)
    table = frames_in_three_commits(service)
    expected = mine(service, table, **REQUESTS[stage])
    with held(service, table, REQUESTS[stage]) as rows:
        for path in index_objects(index_folder(service.lake, table)):
            path.unlink(missing_ok=True)
        eventually(lambda: outcome(service, table, vector=near(1), limit=0, count=True) == "ok")
    assert rows.result() == expected


def test_it_keeps_its_snapshot_for_as_long_as_it_runs(own_service):
    service = own_service(**SHORT_LIVED | {"LAKEPIN_HOLD_SECONDS": "10"})
    table = frames_in_three_commits(service)
    expected, snapshot = mine(service, table, **REQUESTS["ranking"]), table.current_snapshot()
    with held(service, table, REQUESTS["ranking"]) as rows:
        witness = writer.compact(table)
        eventually(lambda: witness in pins(table))
        head = writer.compact(table)
        eventually(lambda: head in (pinned := pins(table)) and witness not in pinned)
        assert snapshot.snapshot_id in pins(table)
        writer.expire(table)
    assert rows.result() == expected
