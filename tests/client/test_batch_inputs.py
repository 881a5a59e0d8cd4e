"""A batch takes its queries in the forms in which people hold them, or says what it needs."""

import numpy as np
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import vectors

import lakepin

GRIPS = np.random.default_rng(11).normal(size=(48, 5)).astype(np.float32)


@pytest.fixture(scope="module")
def picks(lake, service):
    bins = pa.array([[(3, "bolt")]] * 48, pa.map_(pa.int32(), pa.string()))
    rows = pa.table({"pick": np.arange(48), "grip": vectors(GRIPS), "bins": bins})
    service.index(
        lake.create_table("db.picks", rows), "--vector=grip", "--metric=l2", "--filter=pick"
    )
    return lakepin.Client(service.urls).table("db.picks")


def first_hits(picks, queries):
    return picks.batch(queries, select=["pick"], limit=1, exact=True).to_arrow()["pick"].to_pylist()


def test_a_table_of_hits_may_have_any_other_columns(picks):
    hits = picks.search(filter="pick IN (9, 30)").to_pandas()
    nearest = [((GRIPS - GRIPS[it]) ** 2).sum(axis=1).argsort()[1] for it in (9, 30)]
    marked = hits.assign(verdict=[1, "unsure"], picture=[np.zeros((4, 4, 3))] * 2)
    assert first_hits(picks, hits) == first_hits(picks, marked) == nearest


def test_any_sequence_of_vectors_is_a_batch(picks):
    hits = picks.search(filter="pick IN (9, 30)", select=["grip"])
    columns = [hits.to_arrow()["grip"], hits.to_pandas()["grip"], hits.to_polars()["grip"]]
    for queries in [(GRIPS[9], GRIPS[30]), GRIPS[[9, 30]].tolist(), *columns]:
        assert first_hits(picks, queries) == [9, 30]


def test_other_inputs_are_refused_with_what_to_give(picks):
    keys = picks.search(filter="pick IN (9, 30)", select=["pick"]).to_pandas()[["pick"]]
    columns = [keys["pick"], polars.Series([9]), pa.chunked_array([[9]]), GRIPS[0]]
    for wrong in [*columns, ["pick = 9"], {"like": "pick = 9"}, 9, keys.assign(more=[1, "a"])]:
        with pytest.raises(lakepin.BadRequest, match="a batch takes|should hold only keys"):
            picks.batch(wrong)


def test_a_batch_without_answers_has_the_columns_of_its_hits(lake, service, picks, tmp_path):
    schema = picks.batch(GRIPS[:1], select=["pick"]).to_arrow().schema
    for queries in [GRIPS[:0], picks.search(filter="false"), [{"like": "pick = -1"}]]:
        assert picks.batch(queries, select=["pick"], skip_errors=True).to_arrow().schema == schema
    np.save(tmp_path / "none.npy", GRIPS[:0])
    flags = [f"--url={service.urls[0]}", f"--batch={tmp_path}/none.npy", "--select=pick"]
    lake.lakepin("search", "db.picks", *flags, f"--output={tmp_path}/hits.parquet")
    assert pq.read_schema(tmp_path / "hits.parquet") == schema


def test_the_default_columns_hold_no_picture_or_vector_at_any_depth(lake, service):
    by_name = pa.map_(pa.string(), pa.list_(pa.float64()))
    columns = {
        "event": [1],
        "sound": [{"bytes": b"RIFF", "path": "horn.wav"}],
        "pictures": [[b"PNG"]],
        "masks": [[{"label": "cart", "mask": b"1"}]],
        "grip": [{"model": {"name": "v2", "size": 5}, "values": [1, 2]}],
        "patches": [[[0.5]]],
        "cameras": pa.array([[("left", [0.5])]], by_name),
        "pose": [{"x": 0.5, "joints": [1]}],
    }
    table = lake.create_table("db.events", pa.table(columns))
    service.index(table, "--vector=grip.values", "--metric=l2")
    assert service.search(table)["hits"][0]["row"] == {
        "event": 1,
        "sound.path": "horn.wav",
        "masks.label": ["cart"],
        "grip.model": {"name": "v2", "size": 5},
        "pose": {"x": 0.5, "joints": [1]},
    }
