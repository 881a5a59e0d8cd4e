"""A query's only row comes with its address, if its node has the values cached."""

import pytest
from harness import FRAME_INDEX, eventually, frames

ROWS, COLUMNS = frames(0, 3000), ["frame_id", "model", "force", "notes"]


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table("robots.frames", ROWS)
    service.index(table, *FRAME_INDEX, "--max-segment-rows=300")
    return table


def ask(service, table, keys, columns, **request):
    """Checks the rows of some ascending keys, and tells whether they took a stage of their own."""
    request |= {"filter": f"frame_id IN ({', '.join(map(str, keys))})", "select": columns}
    answer = service.search(table, explain=True, **request)
    expected = ROWS.take(keys[: request.get("limit")]).select(columns).to_pylist()
    assert [hit["row"] for hit in answer["hits"]] == expected
    return "rows" in [stage["name"] for stage in answer["explain"]["stages"]]


@pytest.mark.parametrize("columns", [COLUMNS, COLUMNS[::-1], ["notes"]], ids=str)
def test_a_warm_key_takes_no_round_for_its_row(service, table, columns):
    for key in [0, 299, 300, 1234, 2999]:
        eventually(lambda key=key: not ask(service, table, [key], columns))


def test_each_of_several_nodes_may_find_one_row(service, table):
    keys = [7, 1007, 2007, 2907]
    assert ask(service, table, keys, COLUMNS)
    ask(service, table, keys, COLUMNS, limit=1)
