"""PyIceberg writes, lakepin indexes, and every answer equals a full scan's."""

import pytest
from harness import FRAME_INDEX, Oracle, frames
from harness.queries import check_queries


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
