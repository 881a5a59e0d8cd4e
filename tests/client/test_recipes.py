"""The recipes find what docs/recipes.md says, and that page shows their calls and their SQL."""

import inspect

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import recipes
from harness import Oracle, vectors
from harness.processes import REPOSITORY

import lakepin

ROWS = 1500


def test_the_page_shows_the_tested_code():
    page = (REPOSITORY / "docs" / "recipes.md").read_text()
    for function in [recipes.mine_training_set, recipes.near_duplicates, recipes.write_new_vectors]:
        parameters = ", ".join(inspect.signature(function).parameters)
        assert f"```python\n{function.__name__}({parameters})\n```" in page
    for statement in [recipes.DROP_DUPLICATES, recipes.ADD_COLUMN, recipes.FILL_COLUMN]:
        assert f"```sql{statement}```" in page


def duplicates(*arguments):
    return recipes.near_duplicates(*arguments)["frame_id"].to_pylist()


def test_mining(table, handle, tmp_path, capsys):
    export = recipes.mine_training_set(handle, [4, 9, 20], [700], 0.3, tmp_path / "set.parquet")
    like = [f"frame_id = {frame}" for frame in (4, 9, 20)]
    vector = {"like": like, "unlike": "frame_id = 700", "max_distance": 0.3}
    expected = {row for row, _ in Oracle.of(table).ranking({"vector": vector})}
    written = set(pq.read_table(tmp_path / "set.parquet")["frame_id"].to_pylist())
    assert written == expected and export.rows == len(expected) > 30
    assert f"{export.rows} frames of 1 episodes" in capsys.readouterr().out


def test_duplicates(table, handle):
    dropped = duplicates(handle, "frame_id < 600", 0.07)
    units = Oracle.of(table).vectors("embedding")[:600]
    units /= np.linalg.norm(units, axis=1, keepdims=True)
    near = (1 - units @ units.T <= 0.07) & ~np.eye(600, dtype=bool)
    kept = sorted(set(range(600)) - set(dropped))
    assert 100 < len(dropped) < 580 and near[sorted(dropped)][:, kept].any(axis=1).all()
    assert not near[kept][:, kept].any()


def test_duplicates_among_many_equal_rows(small):
    _, handle = small(np.concatenate([np.ones((535, 8)), np.eye(8)]))
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01).sort_by("frame_id")
    assert found.to_pydict() == {"frame_id": [*range(1, 535)], "kept_id": [0] * 534}


@pytest.mark.parametrize("ids", [[0, 1, 1], [0, 1, None]])
def test_a_frame_id_that_is_no_key_is_refused(small, ids):
    """L6. A delete by that key would remove the copy that should stay too."""
    _, handle = small(np.eye(2)[[0, 1, 1]], frame_id=ids)
    with pytest.raises(ValueError, match="no key"):
        recipes.near_duplicates(handle, "TRUE", 0.01)


@pytest.fixture
def small(lake, service, request):
    """Makes an indexed table with a frame for each of the `values`, and gives it and its handle."""

    def make(values, *flags, **columns):
        embedding = vectors(np.asarray(values, np.float32))
        rows = pa.table({"frame_id": range(len(values)), "embedding": embedding} | columns)
        name = f"robots.{request.node.name}".replace("[", "_").replace("-", "_").rstrip("]")
        table = lake.create_table(name, rows)
        filters = ",".join(name for name in rows.column_names if name in ("frame_id", "model"))
        service.index(table, "--vector=embedding", f"--filter={filters}", *flags)
        return table, lakepin.Client(service.urls).table(name)

    return make


def test_inner_products_are_not_taken_for_distances(small):
    """L51."""
    _, handle = small([[1, 0], [0.8, 0.6], [0.6, 0.8]], "--metric=dot")
    with pytest.raises(ValueError, match="no distances"):
        recipes.near_duplicates(handle, "frame_id >= 0", 1e-6)


@pytest.mark.parametrize(("metric", "dropped"), [("l2", [1, 5]), ("cosine", [5])])
def test_duplicates_among_zero_and_broken_vectors(small, metric, dropped):
    values = [[0, 0], [0, 0], [np.nan, 1], [np.inf, 1], [1, 2], [1, 2]]
    _, handle = small(values, f"--metric={metric}")
    assert sorted(duplicates(handle, "frame_id >= 0", 0.01)) == dropped
