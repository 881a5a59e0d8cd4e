"""Ordinary events do not stop the service."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
import requests
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from history import faults
from history.rig import Rig

pytestmark = pytest.mark.own_cores

CATALOG_FAULTS = [{"fault": "reset"}, {"fault": "stall", "stall_ms": 600_000}]


def catalog_requests(rig: Rig) -> dict[str, int]:
    counts = requests.get(f"{rig.catalog_url}/_requests").json()
    return {name: counts.get(name, 0) for name in rig.nodes}


def catalog_readers(rig: Rig) -> set[str]:
    """Nodes read this catalog often only just after a commit, so each look needs its own."""
    rig.show_one_catalog()
    before = catalog_requests(rig)
    time.sleep(2)
    return {name for name, count in catalog_requests(rig).items() if count > before[name] + 3}


def watchers(rig: Rig) -> set[str]:
    return eventually(lambda: (found := catalog_readers(rig)) and len(found) == 3 and found)


def commit_while_some_lack_the_catalog(rig: Rig, lacking: set[str]) -> None:
    """All must hear of the commit and its version. Only those that check it may serve it."""
    rig.writer.delete()
    rig.catch_up(nodes=[node for node, name in enumerate(rig.nodes) if name not in lacking])
    head = {"snapshot": {"at_least": rig.writer.head}, "deadline_ms": 300}

    def has_heard(node: int) -> bool:
        status = requests.get(rig.search_urls[node].removesuffix("/search")).json()
        refusal = rig.ask(node, **head)["error"]["message"]
        return status["snapshots"][0]["id"] == rig.writer.head and "its own catalog" in refusal

    for name in lacking:
        eventually(lambda name=name: has_heard(rig.nodes.index(name)))


def test_a_new_index_leaves_every_node_ready(tmp_path: Path) -> None:
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, AWS_ACCESS_KEY_ID="service")
        service.index(lake.create_table("robots.old", frames(0, 100)), *FRAME_INDEX)

        def are_ready() -> bool:
            return all(requests.get(f"{url}/readyz").ok for url in service.urls)

        eventually(are_ready)
        service.indexers[0].kill()
        lake.create_table("robots.new", frames(0, 100))
        lake.lakepin("index", "create", "robots.new", *FRAME_INDEX)
        assert [service.status("robots.new", node)["rows"] for node in range(3)] == [0] * 3
        assert are_ready()

        service.nodes[0].kill()
        service.nodes[0].wait()
        service.start_node(0)
        eventually(are_ready)

        # All nodes take up the first version at once, which these stalls draw out.
        stall = {"fault": "stall", "stall_ms": 500, "key": "/objects/", "client": "service"}
        lake.store("faults", json=[stall])
        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
        while service.status("robots.new")["rows"] == 0:
            assert are_ready()
        assert all(are_ready() for _ in range(50))


def test_queries_do_not_flood_a_catalog_that_is_late(rig: Rig) -> None:
    rig.launch(nodes=1, indexers=1)
    with rig.failing("catalog", "node-0", fault="stall", stall_ms=3000, methods=["GET"]):
        with faults.killed(rig, "node-0"):
            pass
        before = catalog_requests(rig)["node-0"]
        with ThreadPoolExecutor(20) as threads:
            codes = set(threads.map(lambda _: rig.error_code(0, deadline_ms=50), range(400)))
        assert "deadline_exceeded" in codes
        assert catalog_requests(rig)["node-0"] - before < 40
    rig.catch_up()


def test_one_node_that_has_the_catalog_tells_all_others_of_new_versions(rig: Rig) -> None:
    rig.launch(nodes=6, indexers=1)
    for failure in CATALOG_FAULTS:
        usual = watchers(rig)
        others = set(rig.nodes) - {min(set(rig.nodes) - usual)}
        with rig.failing("catalog", "|".join(map(re.escape, others)), **failure):
            for _ in range(2):
                commit_while_some_lack_the_catalog(rig, others)
        rig.catch_up()
        if failure["fault"] == "reset":
            assert watchers(rig) == usual


def test_a_watcher_that_has_seen_more_than_the_others_finds_the_stand_in(rig: Rig) -> None:
    """H65. It cannot take the word of the other addresses, whose last reads were earlier."""
    rig.launch(nodes=4, indexers=1)
    usual = watchers(rig)
    (stand_in,) = set(rig.nodes) - usual

    def state_reads() -> int:
        return int(rig.lake.store_stats(client=stand_in, key="state.json")["requests"])

    with ExitStack() as outage:
        losses = {name: outage.enter_context(ExitStack()) for name in usual}
        before = state_reads()
        for name, loss in losses.items():
            loss.enter_context(rig.failing("catalog", name, fault="reset"))
        # Without a commit meanwhile, the stand-in calls only one of them.
        eventually(lambda: state_reads() > before + 10)
        for name, loss in losses.items():
            loss.close()
            commit_while_some_lack_the_catalog(rig, usual - {name})
            node = rig.nodes.index(name)
            eventually(lambda node=node: rig.error_code(node, snapshot={"ref": "main"}) is None)
            loss.enter_context(rig.failing("catalog", name, fault="reset"))
            commit_while_some_lack_the_catalog(rig, usual)


def test_a_watcher_that_loses_the_store_is_not_ready_and_holds_nobody_back(rig: Rig) -> None:
    rig.launch(nodes=5, indexers=1)
    lost = rig.nodes.index(min(watchers(rig)))
    healthy = [node for node in range(5) if node != lost]
    with rig.failing("store", rig.nodes[lost], fault="stall", stall_ms=600_000):
        eventually(lambda: not requests.get(f"{rig.urls[lost]}/readyz").ok)
        rig.writer.delete()
        rig.catch_up()
        assert all(requests.get(f"{rig.urls[node]}/readyz").ok for node in healthy)
    eventually(lambda: requests.get(f"{rig.urls[lost]}/readyz").ok)


def test_a_node_that_starts_without_the_catalog_holds_no_query_up(rig: Rig) -> None:
    rig.launch(nodes=4, indexers=1, segment_rows=250)
    with rig.failing("catalog", "node-0", **CATALOG_FAULTS[1]):
        with faults.killed(rig, "node-0"):
            pass
        eventually(lambda: all(rig.members(node) == 4 for node in range(4)))
        heavy = {"facets": ["model"], "limit": 1000, "deadline_ms": 8000}
        assert [rig.error_code(1 + turn % 3, **heavy) for turn in range(30)] == [None] * 30


def test_named_snapshots_are_found_while_the_catalog_hangs_for_one_watcher(rig: Rig) -> None:
    rig.launch(nodes=5, indexers=1)
    request = {"snapshot": {"ref": "release"}, "deadline_ms": 8000}
    by_id = request | {"snapshot": {"exact": rig.ask(0, **request)["snapshot"]["id"]}}
    for watcher in watchers(rig):
        with rig.failing("catalog", watcher, **CATALOG_FAULTS[1]):
            codes = {name: rig.error_code(at, **request) for at, name in enumerate(rig.nodes)}
            # Only its own catalog can tell a node what a name stands for (W145).
            assert codes.pop(watcher) in ("catalog_unavailable", "deadline_exceeded")
            assert set(codes.values()) == {None}
            assert [rig.error_code(node, **by_id) for node in range(5)] == [None] * 5
        # A read that hangs already does so for its 10 s, which would make two faulty nodes.
        eventually(lambda: not any(rig.error_code(at, **request) for at in range(5)), timeout=30)


def test_no_node_takes_the_end_of_an_outage_of_the_store_for_a_fault_of_its_own(rig: Rig) -> None:
    rig.launch(nodes=3, indexers=1)
    logs = [rig.folder / f"{node}.log" for node in rig.nodes]
    # These outages end after a node's own probe has failed, and while it waits for its peers'.
    for seconds in [5, 6]:
        rig.processes["store"].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        rig.processes["store"].send_signal(signal.SIGCONT)
        rig.writer.append()
        rig.catch_up()
    assert not all("access to the store changed" in log.read_text() for log in logs)


def test_at_least_takes_a_served_descendant_while_a_slow_node_holds_the_newest_back(
    rig: Rig,
) -> None:
    rig.launch(nodes=3, indexers=1, hold_seconds=1)
    old = rig.writer.head
    rig.writer.append()
    between = int(rig.writer.head)
    rig.writer.append()
    eventually(lambda: rig.writer.expire(0) or not rig.writer.table.snapshot_by_id(between))
    with rig.failing("store", "node-2", key="objects/", fault="stall", stall_ms=2500):
        for _ in range(3):
            rig.writer.append(files=4)
            head = rig.writer.head
            eventually(
                lambda head=head: rig.error_code(0, snapshot={"exact": head}, limit=0) is None
            )
            request = {"snapshot": {"at_least": old}, "limit": 0, "select": [], "deadline_ms": 2000}
            assert rig.error_code(0, **request) is None


def test_a_node_that_cannot_prove_its_version_fresh_is_ready_only_after_a_while(
    tmp_path: Path,
) -> None:
    with Lake(tmp_path, commits=True) as lake:
        service, table = Service(lake, nodes=1), lake.create_table("robots.old", frames(0, 100))
        service.index(table, *FRAME_INDEX)
        service.indexers[0].kill()
        table.append(frames(100, 100))
        stopped_at = time.monotonic()
        service.restart_node(0)
        eventually(lambda: requests.get(f"{service.urls[0]}/readyz"))
        assert time.monotonic() - stopped_at > 10
