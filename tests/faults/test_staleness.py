"""Requests that accept staleness outlast the catalog and the indexers, and no others do."""

import json
from contextlib import ExitStack

import pytest
import requests
from harness import eventually
from history import faults
from history.catalog import TABLE

import lakepin

pytestmark = pytest.mark.own_cores(2)

HOUR = {"max_staleness_ms": 3_600_000}


def codes(rig, **request):
    return {rig.error_code(node, **request) for node in range(len(rig.nodes))}


def assert_stale_answers(rig, indexed, earlier):
    for node in range(len(rig.nodes)):
        for snapshot in [{}, {"snapshot": {"at_least": earlier}}]:
            answer = rig.ask(node, count=True, **snapshot, **HOUR)
            assert answer["snapshot"]["id"] == indexed and answer["staleness_ms"] >= 55_000
    request = {"limit": 1, "deadline_ms": 60_000} | HOUR
    first = requests.post(f"{rig.urls[0]}/v1/tables/{TABLE}/search", json=request).json()
    request["cursor"] = first["next_cursor"]
    second = requests.post(f"{rig.urls[1]}/v1/tables/{TABLE}/search", json=request).json()
    assert second["staleness_ms"] >= 55_000
    assert_stale_batches(rig)
    assert codes(rig, snapshot={"exact": earlier}) == {None}
    assert codes(rig, snapshot={"exact": indexed}) == {None}
    assert None not in codes(rig, snapshot={"at_least": rig.writer.head}, deadline_ms=300, **HOUR)
    assert None not in codes(rig, max_staleness_ms=60_000) | codes(rig)


def assert_stale_batches(rig):
    query, asked = {"limit": 1, "deadline_ms": 60_000}, HOUR
    for url in [f"{rig.urls[node]}/v1/tables/{TABLE}" for node in (0, 1, 0)]:
        reply = requests.post(f"{url}/batch", json={"queries": [query]} | asked)
        first = json.loads(reply.text.splitlines()[0])
        second = requests.post(f"{url}/search", json=query | {"cursor": first["next_cursor"]})
        assert min(it.get("staleness_ms", 0) for it in (first, second.json())) >= 55_000
        asked = {"resume": reply.headers["Lakepin-Resume"]}


def assert_clients_get_them(rig):
    with lakepin.Client(rig.urls[0]) as client:
        table = client.table(TABLE)
        results = [table.search(**HOUR), *table.batch([{}, {"limit": 1}], **HOUR).results.values()]
        assert [result.staleness_ms >= 55_000 for result in results] == [True] * 3
        assert table.export(rig.folder / "all.parquet", page_rows=500, **HOUR).rows > 500
    search = ["search", TABLE, f"--url={rig.urls[0]}", "--max-staleness-ms=3600000"]
    assert "stale: " in rig.lake.lakepin(*search).stderr
    (batch := rig.folder / "batch.jsonl").write_text('{"limit": 1}\n{"limit": 2}\n')
    hits = rig.lake.lakepin(*search, f"--batch={batch}", "--format=jsonl").stdout
    assert len(hits.splitlines()) == 3


def test_staleness_is_given_only_to_those_who_ask(rig):
    rig.launch(nodes=4)
    earlier = rig.writer.head
    rig.writer.append()
    indexed = rig.writer.head
    for node in range(4):
        assert rig.ask(node, max_staleness_ms=0)["snapshot"]["id"] == indexed
        assert "staleness_ms" not in rig.ask(node, **HOUR)
    too_long = requests.post(rig.search_urls[0], json={"max_staleness_ms": 86_400_001})
    assert too_long.status_code == 400 and "max_staleness_ms" in too_long.text

    with ExitStack() as outage:
        for name in rig.indexers:
            outage.enter_context(faults.killed(rig, name))
        rig.writer.append()
        assert codes(rig, snapshot={"exact": earlier}, limit=0) == {None}
        with rig.failing("catalog", fault="reset"):
            eventually(lambda: codes(rig) == {"catalog_unavailable"}, every=1)
            assert_stale_answers(rig, indexed, earlier)
            assert_clients_get_them(rig)
        eventually(lambda: codes(rig) == {"index_behind"})
        assert_stale_answers(rig, indexed, earlier)

        rig.writer.table.manage_snapshots().set_current_snapshot(int(earlier)).commit()
        rig.writer.publish()
        eventually(lambda: codes(rig, **HOUR) == {"index_behind"})
        assert "rollback" in rig.ask(0, **HOUR)["error"]["message"]
    rig.catch_up()


def test_no_node_serves_a_rolled_back_snapshot_while_the_store_is_down(rig):
    """W180."""
    rig.launch(nodes=8, indexers=1)
    good = rig.writer.head
    rig.show_one_catalog()
    request = {"limit": 0, "deadline_ms": 1000} | HOUR
    with rig.failing("store", "^(node|indexer)", fault="unavailable"):
        for url in rig.urls:
            eventually(lambda url=url: requests.get(f"{url}/v1/tables/{TABLE}").json().get("error"))
        rig.writer.table.manage_snapshots().set_current_snapshot(int(good)).commit()
        rig.writer.publish()
        for node in range(8):
            # This makes the node read the catalog.
            rig.ask(node, snapshot={"ref": "main"}, limit=0)
            assert rig.error_code(node, **request) is not None
