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
HOUR = {"max_staleness_ms": 3_600_000}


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
            known = rig.writer.head
            rig.writer.delete()
            stale_at = time.monotonic() + FRESH_SECONDS
            rig.catch_up(nodes=[3])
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
        # A node that has lost only the catalog keeps its version: later ones may be lost (W219).
        stale = rig.ask(1, **HOUR)
        assert stale["snapshot"]["id"] == known and stale["staleness_ms"] >= 55_000
        head = {"snapshot": {"at_least": rig.writer.head}, "deadline_ms": 3000}
        assert rig.error_code(1, **head, **HOUR) == "catalog_unavailable"
    rig.catch_up()
    eventually(lambda: all(rig.members(node) == 4 and is_ready(rig, node) for node in range(4)))


def test_b654_a_node_without_peers_is_not_ready_unless_the_others_have_none_either(rig):
    rig.launch(nodes=3)
    eventually(lambda: all(rig.members(node) == 3 and is_ready(rig, node) for node in range(3)))
    with faults.cut_from_peers(rig, "node-0"):
        eventually(lambda: not is_ready(rig, 0))
        assert is_ready(rig, 1) and is_ready(rig, 2)
        with faults.cut(rig, [(1, 2), (2, 1)]):
            eventually(
                lambda: all(rig.members(node) == 1 and is_ready(rig, node) for node in range(3))
            )
    eventually(lambda: all(rig.members(node) == 3 and is_ready(rig, node) for node in range(3)))


def test_nodes_without_their_catalog_cost_the_others_no_answer(rig):
    """W219. Whichever three nodes are the watchers, one of these is among them."""
    rig.launch(nodes=5, indexers=1)
    rig.show_one_catalog()
    with rig.failing("catalog", "node-[012]", fault="reset"):
        # They have lost it for longer than a proof lasts.
        while rig.error_code(0, deadline_ms=1000) != "catalog_unavailable":
            rig.writer.delete()
            assert all(rig.error_code(node) is None for node in (3, 4))
        for _ in range(10):
            rig.writer.delete()
            for node in (3, 4):
                while (answer := rig.ask(node)).get("snapshot", {}).get("id") != rig.writer.head:
                    assert "error" not in answer


@pytest.mark.parametrize("commits_before", [1, 25])
def test_a_node_without_its_catalog_serves_nothing_that_its_peers_saw_rolled_back(
    rig, commits_before
):
    """W219."""
    rig.launch(nodes=4, indexers=1)
    good = rig.writer.head
    rig.show_one_catalog()
    bad = rig.writer.head
    with rig.failing("catalog", "node-1", fault="reset"):
        for _ in range(commits_before):
            rig.writer.append()
            rig.catch_up(nodes=[2])
        rig.writer.table.manage_snapshots().set_current_snapshot(int(good)).commit()
        rig.writer.publish()
        rig.writer.append()
        rig.catch_up(nodes=[0, 2, 3])
        eventually(lambda: rig.error_code(1, deadline_ms=1000, **HOUR), timeout=10)
        for _ in range(3):
            assert rig.ask(1, deadline_ms=1000, **HOUR).get("snapshot", {}).get("id") != bad
