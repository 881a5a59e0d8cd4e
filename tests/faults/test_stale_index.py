"""With no indexer, nodes refuse before they would be stale, and nothing is lost."""

import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
import requests
from harness import eventually
from history import faults
from history.catalog import TABLE

pytestmark = pytest.mark.own_cores(2)

SINCE_RELEASE = {"snapshot": {"ref": "release"}, "key": ["frame_id"]}


@contextmanager
def no_indexers(rig):
    with ExitStack() as outage:
        for name in rig.indexers:
            outage.enter_context(faults.killed(rig, name))
        yield


def test_nodes_refuse_an_old_index_and_recover(rig):
    rig.launch()
    indexed = rig.writer.head
    with no_indexers(rig):
        rig.writer.append()
        newest = {"at_least": rig.writer.head}
        assert rig.error_code(0, snapshot=newest, deadline_ms=300) == "index_behind"
        eventually(lambda: {rig.error_code(node) for node in range(3)} == {"index_behind"})
        assert rig.ask(1, snapshot={"exact": indexed})["snapshot"]["id"] == indexed

        # A node that starts now has never seen the indexed snapshot as the head.
        with faults.killed(rig, "node-2"):
            pass
        assert rig.error_code(2) == "index_behind"
    rig.catch_up()


def test_at_least_outlives_history_that_expired_while_no_indexer_ran(rig):
    rig.launch()
    with no_indexers(rig):
        for _ in range(3):
            rig.writer.update()
        rig.writer.expire(retained_seconds=0)
        for snapshot in rig.writer.committed:
            code = rig.error_code(0, snapshot={"at_least": snapshot}, deadline_ms=300)
            assert code in (None, "index_behind", "deadline_exceeded")
    rig.catch_up()
    for snapshot in rig.writer.committed:
        assert rig.ask(0, snapshot={"at_least": snapshot})["snapshot"]["id"] == rig.writer.head
    assert rig.error_code(0, snapshot={"exact": rig.writer.committed[1]}) == "snapshot_expired"


def commit_and_expire(rig):
    """Leaves a gap in the table's history, before the parent of its head."""
    for _ in range(3):
        rig.writer.append()
    rig.writer.expire(retained_seconds=0)
    rig.writer.append()


def test_since_knows_an_ancestor_whatever_has_become_of_the_later_history(rig):
    rig.launch(nodes=1, commits=False)
    commit_and_expire(rig)
    rig.writer.tag("nightly")
    rig.catch_up()
    with no_indexers(rig):
        commit_and_expire(rig)
        assert rig.error_code(0, since=SINCE_RELEASE, snapshot={"ref": "nightly"}) is None


def test_since_says_so_if_nothing_shows_the_history_between(rig):
    rig.launch(nodes=1, commits=False)
    with no_indexers(rig):
        commit_and_expire(rig)
        current = rig.writer.path_of(rig.writer.table.metadata_location)
        for earlier in set(current.parent.glob("*.metadata.json")) - {current}:
            earlier.unlink()
    rig.catch_up()
    error = rig.ask(0, since=SINCE_RELEASE)["error"]
    assert error["code"] == "snapshot_expired" and "the history between" in error["message"]


def test_a_snapshot_that_expires_before_its_pin_fails_only_its_own_query_of_a_batch(rig):
    rig.launch(nodes=1)
    table, head = rig.writer.table, int(rig.writer.head)
    # No query waits for a pin before the table records a version.
    eventually(lambda: '"current":{' in "".join(table.refresh().properties.values()))
    with no_indexers(rig):
        rig.writer.append()
        aside = {"exact": rig.writer.head}
        table.manage_snapshots().set_current_snapshot(head).commit()
    key = {"filter": "frame_id = 1"}
    join = {"join": {"was": {"table": TABLE, "on": ["frame_id"]}}, "side_snapshots": {TABLE: aside}}
    with ThreadPoolExecutor() as threads, rig.failing("catalog", fault="reset", methods=["POST"]):
        eventually(lambda: "hits" in rig.ask(0, snapshot=aside, **key))
        url = rig.search_urls[0].replace("/search", "/batch")
        batch = threads.submit(requests.post, url, json={"queries": [key, key | join]})
        asks = {"client": "node-0", "key": f"{aside['exact']}.read.wanted"}
        eventually(lambda: rig.lake.store_stats(**asks)["requests"])
        rig.writer.expire(retained_seconds=0)
        lines = {it.get("index"): it for it in map(json.loads, batch.result().iter_lines())}
    assert batch.result().ok, lines
    assert len(lines[0]["hits"]) == 1 and lines[1]["error"]["code"] == "snapshot_expired"


def test_two_planners_publish_only_whole_versions(rig):
    rig.launch()

    def planners():
        logs = [(rig.folder / f"{name}.log").read_text() for name in rig.indexers]
        return sum(
            log.count("now the planner") > log.count("no longer the planner") for log in logs
        )

    def two_lead():
        with faults.two_planners(rig):
            rig.writer.update()
            rig.catch_up()
            if planners() < 2:
                return False
            for _ in range(15):
                rig.writer.change()
                rig.ask(0, count=True, facets=["model"])
            rig.catch_up()
            return True

    eventually(two_lead)
    assert "hits" in rig.ask(0, limit=10_000)


def test_a_backlog_is_not_served_with_a_later_schema(rig):
    """The checker requires that an answer's snapshot and schema were once the head together."""
    rig.launch(indexers=1)
    with no_indexers(rig):
        rig.writer.append()
        rig.writer.append()
        rig.writer.evolve()
        second = rig.writer.files[-1].file_path.removeprefix("s3://")
        rig.enter_context(rig.failing("store", key=second, fault="stall", stall_ms=2000, times=2))
    rig.catch_up()
