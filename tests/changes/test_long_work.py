"""Cursors and batches outlast what happens to their version and their snapshot meanwhile."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pytest
import requests
from changes import writer
from changes.checks import ids, index_folder, index_objects, lose_segments, near, outcome, pins
from harness import FRAME_INDEX, eventually, frames, kept_tag, known_bug
from harness.service import name_of

SHORT_LIVED = {"nodes": 1, "memory": "0", "disk": "0", "LAKEPIN_HOLD_SECONDS": "1"}
SLOW_BATCH = {"queries": 500, "stall_ms": 2000}
RANKINGS = [
    {"order_by": "frame_id DESC"},
    {"text": {"query": "the"}, "distinct_by": "episode_id"},
    {"vector": near(0)},
    {"vector": near(0) | {"max_distance": 0.9}},
    {"vector": near(0), "text": {"query": "cup"}, "rank": "fusion"},
]


def kept_frames(service):
    """A table of two segments, whose head has the tag `paper`."""
    table = service.lake.create_table("robots.frames", frames(0, 600))
    service.index(table, *FRAME_INDEX)
    head = writer.append(table, frames(600, 100))
    kept_tag(service.lake, table, "paper", head)
    service.catch_up(table)
    return table


@pytest.mark.parametrize("snapshot", [None, {"ref": "paper"}], ids=["newest", "kept"])
def test_a_cursor_goes_on_with_its_snapshots_next_version(own_service, snapshot):
    service = own_service(**SHORT_LIVED)
    table = kept_frames(service)
    requests_ = [it | {"snapshot": snapshot, "select": ["frame_id"]} for it in RANKINGS]
    wholes = [ids(service.search(table, **it, limit=1000)) for it in requests_]
    firsts = [service.search(table, **it, limit=5) for it in requests_]
    lose_segments(service, table)
    for request, first, whole in zip(requests_, firsts, wholes, strict=True):
        more = {"cursor": first["next_cursor"], "limit": 1000, "allow_partial": True}
        rest = service.search(table, **request, **more)
        assert (rest["snapshot"], rest["skipped"]) == (first["snapshot"], [])
        assert sorted(ids(first) + ids(rest)) == sorted(whole)


@contextmanager
def held_batch(service, table, queries=12, stall_ms=60_000, **fields):
    """Starts a batch, and holds it up until the block ends. Yields the future of its lines."""
    lake, url = service.lake, f"{service.urls[0]}/v1/tables/{name_of(table)}/batch"
    query = {"vector": near(0), "exact": True, "deadline_ms": 60_000}

    def send():
        lines = requests.post(url, json={"queries": [query] * queries} | fields).text.splitlines()
        return [*map(json.loads, lines)]

    lake.store("reset")
    data = {"key": r"\.parquet$", "client": "^node$"}
    lake.store("faults", [{"fault": "stall", "stall_ms": stall_ms} | data])
    with ThreadPoolExecutor(1) as pool:
        lines = pool.submit(send)
        try:
            eventually(lambda: lake.store_stats(**data)["requests"])
            yield lines
        finally:
            lake.store("faults", [])


def outcomes(lines):
    """Each query's error, or else its number of hits."""
    *answers, last = lines.result()
    assert "done" in last and "error" not in last, last
    return [line.get("error") or len(line["hits"]) for line in answers]


def test_a_batch_goes_on_with_its_snapshots_next_version(own_service):
    service = own_service(**SHORT_LIVED)
    table = kept_frames(service)
    with held_batch(service, table) as lines:
        for path in index_objects(index_folder(service.lake, table)):
            path.unlink(missing_ok=True)
        eventually(lambda: outcome(service, table, vector=near(1), limit=0, count=True) == "ok")
    assert outcomes(lines) == [10] * 12


def test_a_batch_is_resumed_although_its_branch_has_moved_past_the_index(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)

    def post(**request):
        url = f"{service.urls[0]}/v1/tables/{name_of(table)}/batch"
        return requests.post(url, json={"queries": [{"count": True}]} | request)

    resume = post(snapshot={"ref": "main"}).headers["Lakepin-Resume"]
    service.indexers[0].kill()
    writer.append(table, frames(300, 100))
    assert json.loads(post(resume=resume).text.splitlines()[0]).get("count") == 300


def outlast_hold(table):
    """Waits until a snapshot that nobody reads has been pinned and released."""
    witness = writer.compact(table)
    eventually(lambda: witness in pins(table))
    head = writer.compact(table)
    eventually(lambda: head in (pinned := pins(table)) and witness not in pinned)


@pytest.mark.parametrize("is_appended_to", [False, True], ids=["compacted", "appended to"])
def test_a_batch_keeps_its_snapshot_for_as_long_as_it_runs(own_service, is_appended_to):
    service = own_service(**SHORT_LIVED | {"LAKEPIN_HOLD_SECONDS": "10"})
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    with held_batch(service, table, **SLOW_BATCH) as lines:
        if is_appended_to:
            head = writer.append(table, frames(300, 100))
            eventually(lambda: head in pins(table))
            writer.expire(table)
        # One request for a pin counts for a hold and a half.
        outlast_hold(table)
        outlast_hold(table)
        writer.expire(table)
        assert not lines.done()
    assert outcomes(lines) == [10] * 500


def with_older_snapshot(service):
    """A table whose first snapshot has files of its own and no pin, under the full hold."""
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    older, head = table.current_snapshot(), writer.compact(table)
    eventually(lambda: pins(table) == {head})
    service.indexers[0].terminate()
    service.indexers[0].wait()
    service.start_indexer(0, LAKEPIN_HOLD_SECONDS="130")
    # It would remember the snapshot as a recent head.
    service.restart_node(0)
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    return table, older


def named(snapshot, way):
    time = datetime.fromtimestamp(snapshot.timestamp_ms / 1000, UTC) + timedelta(milliseconds=1)
    return {way: {"exact": str(snapshot.snapshot_id), "as_of": time.isoformat()}[way]}


def rows_through_expiry(service, table, snapshot):
    pages = service.pages(table, snapshot=snapshot, limit=200, deadline_ms=20_000)
    first = next(pages)
    writer.expire(table)
    return len(ids(first) + ids(next(pages)))


OF_THE_SIDE = "frame_id IN (SELECT frame_id FROM robots.frames)"


def searched_table(service):
    """Its subqueries read the table whose snapshots are at stake."""
    table = service.lake.create_table("robots.searched", frames(0, 1000))
    service.index(table, *FRAME_INDEX)
    return table


def test_a_cursor_pins_an_older_snapshot_of_a_subquerys_table(own_service):
    service = own_service(**SHORT_LIVED)
    searched, (side, older) = searched_table(service), with_older_snapshot(service)
    request = {"filter": OF_THE_SIDE, "side_snapshots": {name_of(side): str(older.snapshot_id)}}
    pages = service.pages(searched, **request, limit=200, deadline_ms=20_000)
    first = next(pages)
    assert older.snapshot_id in pins(side)
    writer.expire(side)
    assert len(ids(first) + ids(next(pages))) == 300


def test_a_cursor_goes_on_with_the_next_version_of_a_subquerys_table(own_service):
    service = own_service(**SHORT_LIVED)
    searched, side = searched_table(service), kept_frames(service)
    first = service.search(searched, filter=OF_THE_SIDE, limit=5)
    lose_segments(service, side)
    writer.append(side, frames(700, 100))
    service.catch_up(side)
    rest = service.search(searched, filter=OF_THE_SIDE, cursor=first["next_cursor"], limit=1000)
    assert rest["side_snapshots"] == first["side_snapshots"]
    assert ids(first) + ids(rest) == list(range(700))


def test_a_cursor_outlasts_the_version_of_labels_that_were_empty(own_service):
    service = own_service(**SHORT_LIVED)
    searched = searched_table(service)
    side = service.lake.create_table("robots.frames", frames(0, 1)[:0])
    service.index(side, *FRAME_INDEX)
    request = {"filter": f"NOT {OF_THE_SIDE}", "limit": 500}
    first = service.search(searched, **request)
    writer.append(side.refresh(), frames(0, 700))
    service.catch_up(side)
    # Clean-up would take minutes to delete the first root, which the cursor names.
    named = base64.urlsafe_b64decode(first["next_cursor"][2:] + "===").hex()
    for root in (index_folder(service.lake, side) / "objects").iterdir():
        if root.name in named:
            root.unlink()
    service.restart_node(0)
    service.catch_up(side)
    rest = service.search(searched, **request, cursor=first["next_cursor"])
    assert rest["side_snapshots"] == first["side_snapshots"] == {name_of(side): None}
    assert ids(first) + ids(rest) == list(range(1000))


def test_a_subquery_of_the_searched_table_keeps_its_cursors_kept_name(own_service):
    service = own_service(**SHORT_LIVED)
    table = kept_frames(service)
    service.lake.lakepin("keep", name_of(table), "paper")
    request = {"filter": OF_THE_SIDE, "snapshot": {"ref": "paper"}, "limit": 500}
    first = service.search(table, **request)
    service.lake.lakepin("index", "alter", name_of(table), "--metric=l2", "--wait")
    lose_segments(service, table)
    request["cursor"] = first["next_cursor"]
    # The name's version is repaired after the head's.
    eventually(lambda: outcome(service, table, **request) in ("ok", "snapshot_expired"))
    # Without a ranking, the files' random names decide the order.
    orders = list(range(700)), [*range(600, 700), *range(600)]
    assert ids(first) + ids(service.search(table, **request)) in orders


def test_a_batch_keeps_the_snapshot_of_a_subquerys_table(own_service):
    service = own_service(**SHORT_LIVED | {"LAKEPIN_HOLD_SECONDS": "10"})
    searched, side = (
        searched_table(service),
        service.lake.create_table("robots.frames", frames(0, 9)),
    )
    service.index(side, *FRAME_INDEX)
    read = side.current_snapshot().snapshot_id
    with held_batch(
        service, searched, **SLOW_BATCH, side_snapshots={name_of(side): str(read)}
    ) as lines:
        outlast_hold(side)
        outlast_hold(side)
        assert read in pins(side) and not lines.done()
    assert outcomes(lines) == [10] * 500


@pytest.mark.parametrize("way", ["exact", "as_of"])
def test_a_cursor_on_an_older_snapshot_outlasts_an_expiry(own_service, way):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    assert rows_through_expiry(service, table, named(older, way)) == 300


def test_so_does_the_cursor_of_a_page_without_hits(own_service):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    request = {"snapshot": named(older, "exact"), "deadline_ms": 20_000}
    cursor = service.search(table, **request, limit=0)["next_cursor"]
    writer.expire(table)
    with known_bug("B219", "410 snapshot_expired"):
        assert len(ids(service.search(table, **request, limit=300, cursor=cursor))) == 300


def test_a_batch_on_an_older_snapshot_outlasts_an_expiry(own_service):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    exact = {"exact": str(older.snapshot_id)}
    with held_batch(service, table, **SLOW_BATCH, snapshot=exact) as lines:
        eventually(lambda: older.snapshot_id in pins(table))
        writer.expire(table)
        assert not lines.done()
    assert outcomes(lines) == [10] * 500


def test_later_pages_keep_a_snapshot_whose_tag_has_gone(own_service):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    service.lake.lakepin("keep", name_of(table), "paper", f"--snapshot={older.snapshot_id}")
    pages = service.pages(table, snapshot={"ref": "paper"}, limit=1, select=["frame_id"])
    found = ids(next(pages))
    assert older.snapshot_id not in pins(table)
    table.manage_snapshots().remove_tag("paper").commit()
    eventually(lambda: found.extend(ids(next(pages))) or older.snapshot_id in pins(table), every=1)
    writer.expire(table)
    assert len(found + [id for page in pages for id in ids(page)]) == 300


def test_a_planner_looks_for_readers_with_one_request(own_service):
    service = own_service(**SHORT_LIVED)
    service.index(service.lake.create_table("robots.frames", frames(0, 10)), *FRAME_INDEX)

    def looks():
        return service.lake.store_stats(key=r"bell\.wanted$")["operations"]

    eventually(lambda: looks().get("Get", {}).get("requests", 0) >= 3)
    assert set(looks()) == {"Get"}


@pytest.mark.parametrize("way", ["exact", "as_of"])
def test_a_cursor_on_an_older_snapshot_outlasts_an_expiry_while_no_indexer_runs(own_service, way):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    service.indexers[0].terminate()
    service.indexers[0].wait()
    with known_bug("B3", "410 snapshot_expired"):
        assert rows_through_expiry(service, table, named(older, way)) == 300


def test_a_batch_on_an_older_snapshot_outlasts_an_expiry_while_no_indexer_runs(own_service):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    service.indexers[0].terminate()
    service.indexers[0].wait()
    with held_batch(service, table, snapshot={"exact": str(older.snapshot_id)}) as lines:
        writer.expire(table)
    with known_bug("B3", "snapshot_expired"):
        assert outcomes(lines) == [10] * 12


@pytest.mark.parametrize("is_moved", [False, True], ids=["removed", "moved"])
def test_a_cursor_outlasts_an_expiry_that_follows_the_loss_of_its_tag(own_service, is_moved):
    service = own_service(**SHORT_LIVED)
    table, older = with_older_snapshot(service)
    kept_tag(service.lake, table, "paper", older.snapshot_id)
    pages = service.pages(table, snapshot={"ref": "paper"}, limit=200)
    first = next(pages)
    tags, head = table.refresh().manage_snapshots(), table.metadata.current_snapshot_id
    (tags.create_tag(head, "paper") if is_moved else tags.remove_tag("paper")).commit()
    writer.expire(table)
    assert len(ids(first) + ids(next(pages))) == 300
