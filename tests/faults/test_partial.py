"""What cannot be read fails a query or is listed, and a damaged index is rebuilt."""

import random
import re
import time

import pytest
from harness import eventually
from history import faults
from history.queries import Queries

pytestmark = pytest.mark.own_cores

NO_CACHES = dict.fromkeys(range(3), ("0", "0"))
ALL_ROWS = {"limit": 10_000, "select": ["frame_id"]}
FAILURES = [{"fault": "forbidden"}, {"fault": "stall", "stall_ms": 600_000}]
REFUSALS = ("store_unavailable", "deadline_exceeded")


def index_files(rig):
    return sorted(rig.folder.glob("store/lake/tables/*/_lakepin/*/*/objects/*"))


@pytest.mark.parametrize("failure", FAILURES, ids=lambda failure: failure["fault"])
def test_an_unreadable_data_file_fails_the_query_or_is_listed(rig, failure):
    rig.launch(caches=NO_CACHES)
    lost = rig.writer.files[3].file_path
    request = {"deadline_ms": 4000, "filter": "force > 1"} | ALL_ROWS
    with rig.failing("store", key=re.escape(lost.removeprefix("s3://")), **failure):
        assert rig.error_code(0, **request) in REFUSALS

        def lists_only_that_file():
            answer = rig.ask(1, **request, allow_partial=True, count=True)
            return [entry.get("file") for entry in answer.get("skipped", [])] == [lost]

        eventually(lists_only_that_file)
    eventually(lambda: rig.ask(2, **request, allow_partial=True).get("skipped") == [])


@pytest.mark.parametrize("failure", FAILURES, ids=lambda failure: failure["fault"])
def test_an_unreadable_segment_fails_the_query_or_is_listed(rig, failure):
    rig.launch(caches=NO_CACHES)
    segment = max(index_files(rig), key=lambda file: file.stat().st_size).name
    request = {"deadline_ms": 4000, "filter": "force > 1", "allow_partial": True} | ALL_ROWS
    whole = rig.ask(0, **request | {"deadline_ms": 60_000})["hits"]
    with rig.failing("store", "^node", key=segment, **failure):
        assert rig.error_code(0, **request | {"allow_partial": False}) in REFUSALS
        # Counts and BM25's statistics are whole, or there is no answer.
        assert rig.error_code(0, **request, count=True) in REFUSALS
        assert rig.error_code(0, **request, text={"query": "cup"}) in REFUSALS

        def lists_only_that_segment():
            answer = rig.ask(1, **request)
            return [entry.get("segment") for entry in answer.get("skipped", [])] == [
                segment
            ] and answer

        hits = eventually(lists_only_that_segment)["hits"]
        assert hits == [hit for hit in whole if hit in hits]
        assert len(whole) / 2 < len(hits) < len(whole)
    eventually(lambda: rig.ask(2, **request).get("hits") == whole)


def test_fused_ranks_are_whole_or_the_query_fails(rig):
    rig.launch(caches=NO_CACHES)
    request = {"vector": {"values": [1] * 32}, "text": {"query": "cup"}, "rank": "fusion"}
    best = rig.ask(0, **request)["hits"][0]["file"]
    with rig.failing("store", key=re.escape(best.removeprefix("s3://")), fault="forbidden"):
        assert rig.error_code(1, **request, allow_partial=True) in REFUSALS


def test_an_exact_search_passes_over_only_the_rows_that_it_lists(rig):
    rig.launch(caches=NO_CACHES)
    rng = random.Random(1)
    vectors = [{"values": [rng.gauss(0, 1) for _ in range(32)]} for _ in range(100)]
    wholes = [rig.ask(0, vector=vector, exact=True, limit=100)["hits"] for vector in vectors]
    lost = [file.file_path for file in rig.writer.files[::2]]
    keys = "|".join(re.escape(file.removeprefix("s3://")) for file in lost)
    with rig.failing("store", key=keys, fault="forbidden"):
        parts = [rig.ask(1, vector=v, exact=True, allow_partial=True)["hits"] for v in vectors]
    assert sum(map(len, parts)) > 300
    for hits, whole in zip(parts, wholes, strict=True):
        assert hits == [hit for hit in whole if hit["file"] not in lost][: len(hits)]


def test_a_stalled_store_ends_queries_at_their_deadline(rig):
    rig.launch(caches=NO_CACHES)
    with rig.failing("store", **FAILURES[1]):
        assert rig.error_code(0, filter="reviewed", deadline_ms=200) == "deadline_exceeded"
    rig.catch_up()


def test_allow_partial_ends_nothing_early_that_it_cannot_skip(rig):
    rig.launch(caches=NO_CACHES)
    example = rig.ask(0, select=["frame_id"], limit=1)["hits"][0]
    like = {"vector": {"like": f"frame_id = {example['row']['frame_id']}"}}
    file = re.escape(example["file"].removeprefix("s3://"))
    for request, key in [(like, file), ({"filter": "force > 1", "count": True}, "/objects/")]:
        with rig.failing("store", "^node", key=key, **FAILURES[1]):
            sent = time.monotonic()
            error = rig.ask(0, **request, allow_partial=True, deadline_ms=1000)["error"]
            assert time.monotonic() - sent >= 1
            assert error["code"] == "deadline_exceeded"
            assert "node" not in error["message"]


@pytest.mark.parametrize("damage", ["lost", "corrupt"])
def test_damaged_index_files_are_rebuilt(rig, damage):
    rig.launch(caches=NO_CACHES)
    rng, queries = random.Random(1), Queries(1)
    with faults.killed(rig, "node-0"):
        for file in index_files(rig):
            if damage == "lost":
                file.unlink()
            else:
                file.write_bytes(rng.randbytes(file.stat().st_size))

    def all_are_served():
        requests = [queries.of_kind(kind, rig.view()) for kind in ["far", "text", "sorted"]]
        asked = [(node, request) for node in range(3) for request in [ALL_ROWS, *requests]]
        return not any(rig.error_code(node, **request) for node, request in asked)

    eventually(all_are_served, timeout=300, every=0.5)
