"""A node that cannot show that its snapshot is fresh refuses, and recovers unaided."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
import requests
from harness import eventually
from history import faults
from history.choices import FRESH_SECONDS

pytestmark = pytest.mark.own_cores(2)


def is_ready(rig, node):
    return requests.get(f"{rig.urls[node]}/readyz").ok


def test_nodes_refuse_without_the_catalog_and_recover(rig):
    rig.launch()
    with rig.failing("catalog", fault="reset"):
        rig.writer.delete()
        # A clock that is set back must not make the last read of the catalog look recent.
        rig.set_clock("node-0", -3600)
        eventually(lambda: {rig.error_code(node) for node in range(3)} == {"catalog_unavailable"})
        # Nor can such a node tell that a time lies in the future.
        soon = datetime.now(UTC) + timedelta(seconds=30)
        assert rig.error_code(0, snapshot={"as_of": soon.isoformat()}) == "catalog_unavailable"
    rig.catch_up()


def test_no_isolated_node_answers_from_the_past(rig):
    rig.launch(nodes=4)
    rig.show_one_catalog()
    eventually(lambda: all(is_ready(rig, node) for node in range(4)))
    with (
        ThreadPoolExecutor() as threads,
        faults.cut_from_all(rig, "node-0", random.Random(1)),
        rig.failing("catalog", "node-1", fault="reset"),
    ):
        with faults.paused(rig, "node-2"):
            rig.writer.delete()
            stale_at = time.monotonic() + FRESH_SECONDS
            rig.catch_up(nodes=[1, 3])
            eventually(lambda: rig.error_code(0) == "catalog_unavailable")
            assert not is_ready(rig, 0)
            # Its peers may be reading a server that a failover has left behind (W145).
            eventually(lambda: rig.error_code(1) == "catalog_unavailable")
            assert not is_ready(rig, 1)
            assert is_ready(rig, 3)
            time.sleep(max(stale_at - time.monotonic(), 0))
            # These are the first things that the node sees when it wakes.
            waiting = [threads.submit(rig.ask, 2) for _ in range(8)]
        for answer in [future.result() for future in waiting]:
            assert "error" in answer or answer["snapshot"]["id"] == rig.writer.head

        rig.catch_up(nodes=[2, 3])
        # A node that has lost only the catalog still hears from its peers.
        rig.writer.delete()
        head = {"snapshot": {"at_least": rig.writer.head}, "max_staleness_ms": 3_600_000}
        eventually(lambda: rig.error_code(1, **head) is None)
        assert rig.ask(1, **head)["staleness_ms"] >= 55_000
    rig.catch_up()
    eventually(lambda: all(rig.members(node) == 4 and is_ready(rig, node) for node in range(4)))
