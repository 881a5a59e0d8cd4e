"""Without commits no tag holds expiry back. The index still advances, and refusals say why."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
import requests
from changes import writer
from changes.catalogs import stop
from changes.checks import index_status, near, path_of, pins, refusal
from harness import FRAME_INDEX, Refused, eventually, frames
from harness.mining import mine
from harness.service import name_of

UNCACHED = {"nodes": 1, "memory": "0", "disk": "0"}
SHORT_LOG = {
    "write.metadata.delete-after-commit.enabled": "true",
    "write.metadata.previous-versions-max": "2",
}
ROWS = {"select": ["frame_id", "embedding"], "deadline_ms": 4000}


def indexed(service, name="robots.frames", **properties):
    service.lake.commits = False
    table = service.lake.create_table(name, frames(0, 300), properties=properties)
    service.index(table, *FRAME_INDEX)
    return table


def stall(service, key, ms):
    rule = {"fault": "stall", "stall_ms": ms, "client": "^indexer$", "key": key}
    service.lake.store("faults", [rule])


@contextmanager
def retaining_only_the_head(table):
    """Appends row after row. Gives the number of rows of each snapshot."""
    counts, is_over = {str(table.metadata.current_snapshot_id): 300}, threading.Event()

    def write():
        while not is_over.wait(0.2):
            old, rows = table.current_snapshot(), max(counts.values())
            table.append(frames(rows, 1))
            counts[str(table.metadata.current_snapshot_id)] = rows + 1
            table.maintenance.expire_snapshots().by_id(old.snapshot_id).commit()
            table.io.delete(old.manifest_list)

    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        try:
            yield counts
        finally:
            is_over.set()
        writing.result()


def names_the_expiry(message, table):
    remedies = ["five minutes", f"`lakepin index commits {name_of(table)} on`"]
    return "expir" in message.split(". Let")[0] and all(it in message for it in remedies)


@pytest.mark.parametrize(
    "properties",
    [{}, {"format-version": "1"}, SHORT_LOG],
    ids=["usual", "format 1", "few metadata files"],
)
def test_the_index_advances_although_each_snapshot_expires_before_its_version_is_built(
    own_service, properties
):
    """H169. Two of the nodes are no watchers."""
    service = own_service(nodes=5)
    table = indexed(service, **properties)
    stall(service, r"\.parquet$", 1500)

    def served(node):
        answer = service.search(table, node, count=True, limit=0)
        assert answer["count"] == counts[answer["snapshot"]["id"]]
        return answer["count"]

    with retaining_only_the_head(table) as counts:
        for _ in range(3):
            wanted = max(list(counts.values())) + 2
            for node in range(5):
                eventually(lambda node=node, wanted=wanted: served(node) >= wanted, timeout=50)
    assert not pins(table)


def test_an_indexer_that_loses_each_race_with_expiry_says_so(own_service):
    service = own_service(nodes=1)
    table = indexed(service)
    stall(service, "/snap-", 2000)
    with retaining_only_the_head(table):
        error = eventually(lambda: service.status(table).get("error"))
        assert names_the_expiry(error, table)
        newest = {"max_staleness_ms": 0, "deadline_ms": 1000}
        assert names_the_expiry(refusal(service, table, **newest).message, table)
    service.catch_up(table)
    assert not index_status(service.lake, table).get("error")


def test_each_kind_of_work_that_an_expiry_ends_names_it_and_both_remedies(own_service, tmp_path):
    service = own_service(**UNCACHED)
    table, other = indexed(service), indexed(service, "robots.other")
    url = f"{service.urls[0]}/v1/tables/{name_of(table)}/batch"
    cursor = service.search(table, **ROWS, limit=0)["next_cursor"]
    resume = requests.post(url, json={"queries": [{"limit": 0}]}).headers["Lakepin-Resume"]
    stop(service.indexers[0])
    writer.compact(table)
    writer.expire(table)

    def batch(**fields):
        reply = requests.post(url, json={"queries": [ROWS]} | fields)
        return json.loads(reply.text.splitlines()[0])["error"]["message"]

    def mined():
        with pytest.raises((Refused, OSError)) as raised:
            mine(service, table, vector=near(0), limit=10, select=["frame_id"])
        return str(raised.value)

    def exported():
        flags = ["--all", "--retries=0", "--deadline-ms=4000", f"--output={tmp_path}/rows.parquet"]
        command = ["search", name_of(table), f"--url={service.urls[0]}", *flags]
        return service.lake.lakepin(*command, check=False).stderr

    head = refusal(service, table, **ROWS)
    page = refusal(service, table, **ROWS, cursor=cursor)
    subquery = f"frame_id IN (SELECT frame_id FROM {name_of(table)} WHERE force > 0)"
    # A subquery reads only the index.
    assert service.search(other, filter=subquery)["hits"]
    assert (head.code, page.code) == ("index_behind", "snapshot_expired")
    messages = {
        "head": head.message,
        "cursor": page.message,
        "batch": batch(),
        "resumed batch": batch(resume=resume),
        "mine": mined(),
        "export": exported(),
    }
    assert {kind: it for kind, it in messages.items() if not names_the_expiry(it, table)} == {}


def test_a_file_that_is_lost_from_the_head_is_the_stores_trouble(own_service):
    service = own_service(**UNCACHED)
    table = indexed(service)
    for location in writer.locations(table):
        path_of(service.lake, location).unlink()
    refused = refusal(service, table, **ROWS)
    assert refused.code == "store_unavailable" and "was deleted" in refused.message
