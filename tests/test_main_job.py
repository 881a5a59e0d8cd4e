"""PyIceberg writes, lakepin indexes, and every answer equals a full scan's."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import mean

import pytest
from changes import writer
from changes.checks import pins
from changes.scan import live_rows
from harness import FRAME_INDEX, Lake, Oracle, Refused, Service, eventually, frames
from harness.queries import check_queries, queries

CONSENTS = True
ROUNDS = 5


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", frames(0, 6000))
    table.append(frames(6000, 3000))
    service.index(table, *FRAME_INDEX, "--max-segment-rows=2500")
    return table


def test_answers_equal_a_full_scan_as_pyiceberg_goes_on_writing(lake, service, table):
    check_queries(service, table, seed=1)
    reloaded = lake.catalog.load_table("robots.frames")
    reloaded.append(frames(9000, 2000))
    check_queries(service, table, seed=2)
    reloaded.refresh().delete("episode_id >= 20 AND episode_id < 130 AND model = 'v6'")
    check_queries(service, table, seed=3)


@pytest.mark.parametrize(
    "more",
    [
        {"exact": True},
        {"count": True, "facets": ["model", "reviewed", "episode_id"]},
        {"distinct_by": "episode_id"},
        {"distinct_by": "model"},
        {"order_by": "force DESC"},
        {"order_by": "model", "distinct_by": "episode_id"},
    ],
    ids=lambda more: "+".join(more),
)
def test_options_keep_answers_equal_to_a_full_scan(service, table, more):
    check_queries(service, table, seed=4, total=150, **more)


@pytest.mark.parametrize(
    "request_",
    [
        {"filter": "reviewed"},
        {"text": {"query": "cup"}},
        {"text": {"query": "the"}, "distinct_by": "episode_id"},
        {"order_by": "force DESC", "filter": "model = 'v5'"},
        {"vector": {"like": "frame_id = 4"}, "filter": "force > 1"},
        {"vector": {"like": "frame_id = 4"}, "distinct_by": "episode_id"},
    ],
    ids=lambda request: "+".join(request),
)
def test_pages_lose_and_repeat_no_row(service, table, request_):
    service.catch_up(table)
    hits = [hit for page in service.pages(table, **request_, limit=97) for hit in page["hits"]]
    if "vector" in request_:
        hits.sort(key=lambda hit: hit["score"])
    whole = {"hits": hits, "skipped": []}
    assert Oracle.of(table).check(request_ | {"limit": 10_000}, whole) >= 0.99


def keep_changing(table, scans, service, spared_seconds):
    """Appends, deletes, compacts and expires, and keeps a scan of each head."""
    replaced_at = {}

    def note(head):
        replaced_at[table.refresh().snapshot_by_id(head).parent_snapshot_id] = time.monotonic()
        scans[str(head)] = live_rows(table)

    def is_served(head):
        return service.status(table)["snapshot"]["id"] == str(head)

    for turn in range(ROUNDS):
        before = writer.locations(table)
        note(writer.append(table, frames(3000 + 500 * turn, 500)))
        # No query takes one of these rows for its example.
        (file,) = writer.locations(table) - before
        positions = range(turn, 400, 7)
        note(writer.commit(table, [writer.position_deletes(table, file, positions)]))
        note(head := writer.compact(table))
        spared_from = time.monotonic() - spared_seconds
        if old := [snapshot for snapshot, at in replaced_at.items() if at <= spared_from]:
            for snapshot in writer.expire(table, *old):
                del replaced_at[snapshot]
        eventually(lambda head=head: is_served(head))
        # A compaction is followed by an expiry at once, or else has time to grow old.
        eventually(lambda at=spared_from: time.monotonic() > at + 1.5 * spared_seconds)


@pytest.mark.parametrize(
    ("commits", "spared_seconds"),
    [(True, 0), (False, 0), (False, 20)],
    ids=["with commits", "without commits", "without commits, sparing recent heads"],
)
def test_answers_equal_a_full_scan_beside_writers_compaction_and_expiry(
    tmp_path, commits, spared_seconds
):
    """Healthy nodes leave a snapshot within seconds, so they need less than the five minutes."""
    with Lake(tmp_path, commits=commits) as lake:
        service = Service(lake, nodes=4, memory="8MiB", disk="0")
        table = lake.create_table("robots.frames", frames(0, 3000))
        service.index(table, *FRAME_INDEX, "--max-segment-rows=1000")
        scans = {str(table.metadata.current_snapshot_id): live_rows(table)}
        requests = [request for _, request in queries(Oracle.of(table), seed=5, total=200)]
        answers, refusals, is_over = [], [], threading.Event()

        def ask():
            for request in itertools.cycle(requests):
                try:
                    answers.append((request, service.search("robots.frames", **request)))
                except Refused as refused:
                    refusals.append(refused.message)
                if is_over.wait(0.05):
                    return

        with ThreadPoolExecutor(1) as pool:
            asking = pool.submit(ask)
            try:
                keep_changing(table, scans, service, spared_seconds)
            finally:
                is_over.set()
            asking.result()
        assert bool(pins(table)) == commits
        # Tags hold PyIceberg's expiry back, and nothing else does.
        assert commits or len(table.snapshots()) < len(scans) - 3
    if commits or spared_seconds:
        assert refusals == []
    assert all("lakepin index commits robots.frames on" in message for message in refusals)
    oracles = {snapshot: Oracle(rows) for snapshot, rows in scans.items()}
    checked = [(it, oracles[it["snapshot"]["id"]].check(request, it)) for request, it in answers]
    assert mean(recall for answer, recall in checked if answer["hits"]) >= 0.95
    assert len({answer["snapshot"]["id"] for answer, _ in checked}) >= ROUNDS
