"""A call reads a table of examples once, since it may give other rows the next time (W223)."""

import itertools

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lakepin

ROWS = 300
RANKING = {"select": ["frame_id"], "limit": 8, "exact": True}


class Sample:
    """Each reading gives another frame, as a random sample of DuckDB's does."""

    def __init__(self):
        self._frames = itertools.count(20, 20)

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.table({"frame_id": [next(self._frames)]}).__arrow_c_stream__()


def ids(result):
    return result.to_arrow()["frame_id"].to_pylist()


@pytest.fixture
def expected(handle):
    return ids(handle.search(like="frame_id = 1", unlike="frame_id = 20", **RANKING))


def query():
    return {"like": "frame_id = 1", "unlike": Sample()}


def test_all_queries_of_a_batch_get_the_same_examples(handle, expected):
    shared = handle.batch([{}, {}], **query(), **RANKING)
    own = handle.batch([query()] * 2, **RANKING)
    assert [ids(batch[at]) for batch in (shared, own) for at in (0, 1)] == [expected] * 4


def test_all_pages_get_the_same_examples(handle, expected):
    pages = handle.pages(**query(), **RANKING | {"limit": 4})
    assert ids(next(pages)) + ids(next(pages)) == expected


def test_a_mined_set_records_the_examples_that_it_searched(handle, expected):
    mined = handle.mine(**query(), **RANKING)
    assert ids(mined) == ids(handle.mine(**mined.query)) == expected


def test_so_does_an_export(handle, expected, tmp_path):
    handle.export(path := tmp_path / "hits.parquet", **query(), **RANKING)
    again = handle.search(**lakepin.Export.read(path).query)
    assert pq.read_table(path)["frame_id"].to_pylist() == ids(again) == expected
