"""A vector search's hits depend on neither a node's cache nor what its store refuses (W154)."""

import uuid
from contextlib import suppress

import pyarrow as pa
import pytest
from harness import FRAME_INDEX, Oracle, Refused, Service, eventually, frames


def covered(service, table):
    service.catch_up(table)
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)


def answer_by_directory(service, table, request):
    def answer():
        with suppress(Refused):
            answer = service.search(table, **request)
            return answer["explain"]["entries_scanned"] and answer

    return eventually(answer)


def like_the_first_row(table):
    oracle = Oracle.of(table)
    row = oracle.where("embedding IS NOT NULL")[0]
    values = [float(value) for value in oracle.rows["embedding"][row]]
    return {"vector": {"values": values}, "select": ["frame_id"], "explain": True}


def test_a_search_that_cannot_read_the_directory_of_cells_is_refused_or_says_so(lake):
    warm = Service(lake, nodes=1)
    table = lake.create_table("robots.refused", frames(0, 240_000))
    warm.index(table, "--vector=embedding", "--max-segment-rows=2000")
    covered(warm, table)
    request = like_the_first_row(table)
    hits = answer_by_directory(warm, table, request)["hits"]

    # The directory is built from the finished segments, and its shard is the largest of its files.
    files = [it for it in next(lake.objects.rglob("refused-*")).rglob("objects/*") if it.is_file()]
    newest = sorted(files, key=lambda it: it.stat().st_mtime)[-10:]
    shard = max(newest, key=lambda it: it.stat().st_size)
    lake.store("faults", [{"fault": "forbidden", "key": shard.name}])
    try:
        cold = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
        cold.catch_up(table)
        with pytest.raises(Refused, match="store_unavailable"):
            cold.search(table, **request)
        partial = cold.search(table, **request, allow_partial=True)
        assert len(partial["hits"]) == 10
        assert [list(it) for it in partial["skipped"]] == [["reason"]]
    finally:
        lake.store("faults", [])
    assert answer_by_directory(cold, table, request)["hits"] == hits

    # A lost shard is built again.
    shard.unlink()
    cold = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
    answer_by_directory(cold, table, request)


def test_a_filter_on_a_key_leaves_warm_and_cold_nodes_the_same_segments(lake):
    """A search chooses its way by the segments that may match."""
    keys = [str(uuid.uuid5(uuid.NAMESPACE_OID, str(row))) for row in range(6_000)]
    table = lake.create_table("robots.keyed", frames(0, 6_000).append_column("key", pa.array(keys)))
    warm = Service(lake, nodes=1)
    warm.index(table, *FRAME_INDEX[:-1], "--filter=frame_id,key", "--max-segment-rows=300")
    covered(warm, table)
    cold = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
    covered(cold, table)

    def visited(service, **request):
        answer = service.search(table, **{"explain": True} | request, filter=f"key = '{keys[77]}'")
        return answer["explain"]["segments_visited"]

    eventually(lambda: visited(warm) < 5)
    request = like_the_first_row(table)
    assert visited(warm, **request) == visited(cold, **request)
