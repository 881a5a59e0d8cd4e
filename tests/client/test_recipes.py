"""The recipes do what docs/recipes.md says, and that page shows their code."""

import inspect
import json
import os
from contextlib import nullcontext, suppress
from datetime import UTC, datetime
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import recipes
from changes import scan, writer
from harness import LAKEPIN, Oracle, eventually, frames, vectors
from harness.processes import REPOSITORY
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.types import StringType

import lakepin

ROWS = 1500


def test_the_page_shows_the_tested_code():
    page = (REPOSITORY / "docs" / "recipes.md").read_text()
    for name in [
        "mine_training_set",
        "near_duplicates",
        "drop_duplicates",
        "try_new_model",
        "adopt_new_model",
    ]:
        assert inspect.getsource(getattr(recipes, name)) in page


def test_mining(table, handle, tmp_path, capsys):
    export = recipes.mine_training_set(handle, [4, 9, 20], [700], 0.3, tmp_path / "set.parquet")
    like = [f"frame_id = {frame}" for frame in (4, 9, 20)]
    vector = {"like": like, "unlike": "frame_id = 700", "max_distance": 0.3}
    expected = {row for row, _ in Oracle.of(table).ranking({"vector": vector})}
    written = set(pq.read_table(tmp_path / "set.parquet")["frame_id"].to_pylist())
    assert written == expected and export.rows == len(expected) > 30
    assert f"{export.rows} frames of 1 episodes" in capsys.readouterr().out


def test_duplicates(table, handle):
    dropped = recipes.near_duplicates(handle, "frame_id < 600", 0.07)
    units = Oracle.of(table).vectors("embedding")[:600]
    units /= np.linalg.norm(units, axis=1, keepdims=True)
    near = (1 - units @ units.T <= 0.07) & ~np.eye(600, dtype=bool)
    kept = sorted(set(range(600)) - set(dropped))
    assert 100 < len(dropped) < 580 and near[sorted(dropped)][:, kept].any(axis=1).all()
    assert not near[kept][:, kept].any()


def test_duplicates_among_equal_rows_and_rows_that_came_twice(lake, service):
    values = np.concatenate([np.ones((535, 8)), np.eye(8)]).astype(np.float32)
    rows = pa.table({"frame_id": range(len(values)), "embedding": vectors(values)})
    table = lake.create_table("robots.twice", rows)
    table.append(rows.take([0, 1, 540]))
    service.index(table, "--vector=embedding", "--metric=cosine", "--filter=frame_id")
    handle = lakepin.Client(service.urls).table("robots.twice")
    dropped = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)
    assert dropped == dict.fromkeys([*range(535), 540], 1) | {1: 2}
    recipes.drop_duplicates(table, dropped)
    assert sorted(table.scan().to_arrow()["frame_id"].to_pylist()) == [0, *range(535, 543)]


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


@pytest.fixture
def shell(lake, tmp_path, monkeypatch):
    """Lets the recipes run `lakepin` on the lake."""
    for name, value in lake.environment.items():
        monkeypatch.setenv(name, value)
    (tmp_path / "lakepin").symlink_to(LAKEPIN)
    monkeypatch.setenv("PATH", f"{tmp_path}{os.pathsep}{os.environ['PATH']}")


def column(table, name="frame_id"):
    return sorted(table.refresh().scan().to_arrow()[name].to_pylist())


def test_duplicates_are_dropped_once(small):
    table, handle = small(np.eye(4)[[0, 1, 2, 3, 1]], frame_id=[0, 1, 2, 3, 1])
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)
    recipes.drop_duplicates(table, found)
    assert not recipes.near_duplicates(handle, "frame_id >= 0", 0.02)
    with pytest.raises(RuntimeError, match="count them again"):
        recipes.drop_duplicates(table, found)
    assert column(table) == [0, 1, 2, 3]


def test_a_duplicate_stays_if_the_frame_that_stood_for_it_is_gone(small):
    table, handle = small(np.eye(2))
    table.append(table.scan("frame_id = 1").to_arrow().set_column(0, "frame_id", pa.array([2])))
    handle.search(at_least=table)
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)
    table.delete("frame_id = 1")
    with pytest.raises(RuntimeError, match="count them again"):
        recipes.drop_duplicates(table, found)
    assert column(table) == [0, 2]


@pytest.mark.parametrize("gone", ["frame_id = 1", "frame_id < 2"])
def test_a_duplicate_stays_if_that_frame_goes_just_before_the_commit(
    lake, small, monkeypatch, gone
):
    table, handle = small(np.eye(2))
    table.append(table.scan("frame_id = 1").to_arrow().set_column(0, "frame_id", pa.array([2])))
    handle.search(at_least=table)
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)

    def after_a_writer(*arguments):
        monkeypatch.undo()
        lake.catalog.load_table(table.name()).delete(gone)
        return lake.catalog.commit_table(*arguments)

    monkeypatch.setattr(lake.catalog, "commit_table", after_a_writer)
    with pytest.raises(RuntimeError, match="count them again"):
        recipes.drop_duplicates(table, found)
    assert column(table.refresh())[-1:] == [2]


def test_duplicates_are_dropped_beside_a_writer_that_appends(lake, small, monkeypatch):
    table, handle = small(np.eye(2)[[0, 1, 1]])
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)
    new = table.scan("frame_id = 0").to_arrow().set_column(0, "frame_id", pa.array([3]))

    def after_a_writer(*arguments):
        monkeypatch.undo()
        lake.catalog.load_table(table.name()).append(new)
        return lake.catalog.commit_table(*arguments)

    monkeypatch.setattr(lake.catalog, "commit_table", after_a_writer)
    recipes.drop_duplicates(table, found)
    assert column(table.refresh()) == [0, 1, 3]


@pytest.mark.parametrize("when", ["before", "meanwhile"])
@pytest.mark.parametrize("kind", ["equality", "rows"])
def test_deleted_rows_do_not_come_back(lake, small, monkeypatch, kind, when):
    """L50. The deleted frame lies in the duplicate's file, but outside the recipe's filter."""
    table, handle = small(np.eye(4)[[0, 1, 2, 3, 3]])

    def delete():
        own = lake.catalog.load_table(table.name())
        deletes = by_value = writer.equality_deletes(own, frame_id=[0])
        if kind == "rows":
            deletes = writer.position_deletes(own, *writer.locations(own), [0])
            deletes.lower_bounds.update(by_value.lower_bounds)
            deletes.upper_bounds.update(by_value.upper_bounds)
        return eventually(lambda: writer.commit(own, [deletes]))

    def after_a_writer(*arguments):
        monkeypatch.undo()
        delete()
        return lake.catalog.commit_table(*arguments)

    if when == "before":
        handle.search(at_least=delete())
    else:
        monkeypatch.setattr(lake.catalog, "commit_table", after_a_writer)
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)
    with pytest.raises(RuntimeError, match="may bring back"):
        recipes.drop_duplicates(table, found)
    assert sorted(scan.live_rows(table.refresh())["frame_id"].to_pylist()) == [1, 2, 3, 4]


@pytest.mark.parametrize("recipe", ["duplicates", "model"])
@pytest.mark.parametrize("kind", ["equality", "rows"])
def test_a_delete_file_that_outlives_a_compaction_is_no_obstacle(small, shell, kind, recipe):
    """L50b. As after Spark's compaction, the rewritten file has the deletes' sequence number."""
    table, handle = small(np.eye(4)[[0, 0, 1, 2, 3]])
    old, rows = writer.locations(table), table.scan("frame_id != 4").to_arrow()
    deletes = by_value = writer.equality_deletes(table, frame_id=[1, 2, 4])
    if kind == "rows":
        deletes = writer.position_deletes(table, *old, [1, 2, 4])
        deletes.lower_bounds.update(by_value.lower_bounds)
        deletes.upper_bounds.update(by_value.upper_bounds)
    files = [deletes, *writer.files_of(table, rows)]
    handle.search(at_least=eventually(lambda: writer.commit(table, files, old)))
    rewrite(recipe, table, handle)
    left = sorted(scan.live_rows(table.refresh())["frame_id"].to_pylist())
    assert left == ([0, 2, 3] if recipe == "duplicates" else [0, 1, 2, 3])


@pytest.mark.parametrize("recipe", ["duplicates", "model"])
def test_a_rewrite_records_no_bounds_that_leave_out_rows(small, shell, recipe):
    """W173."""
    notes = ["cup", "cup", "cup", "cup", "slow", "x" * 5000]
    table, handle = small(np.eye(5)[[0, *range(5)]], notes=notes)
    groups = {"write.parquet.row-group-limit": "2"}
    table.refresh().transaction().set_properties(groups).commit_transaction()
    rewrite(recipe, table, handle)
    assert len(table.refresh().scan("notes = 'slow'").to_arrow()) == 1


def test_duplicates_are_dropped_from_a_file_with_position_deletes(small):
    table, handle = small(np.eye(4)[[0, 1, 2, 3, 3]])
    deletes = writer.position_deletes(table, *writer.locations(table), [0])
    handle.search(at_least=eventually(lambda: writer.commit(table, [deletes])))
    recipes.drop_duplicates(table, recipes.near_duplicates(handle, "frame_id >= 0", 0.01))
    assert column(table) == [1, 2, 3]


def test_inner_products_are_not_taken_for_distances(small):
    """L51."""
    _, handle = small([[1, 0], [0.8, 0.6], [0.6, 0.8]], "--metric=dot")
    with pytest.raises(ValueError, match="no distances"):
        recipes.near_duplicates(handle, "frame_id >= 0", 1e-6)


def test_only_the_counted_rows_are_dropped(small):
    ids, models = [0, 1, 1, 2], ["v7", "v7", "v6", "v7"]
    table, handle = small(np.eye(2)[[0, 0, 0, 1]], frame_id=ids, model=models)
    found = recipes.near_duplicates(handle, "model = 'v7'", 0.01)
    table.append(table.scan("model = 'v6'").to_arrow().set_column(2, "model", pa.array(["v8"])))
    recipes.drop_duplicates(table, found)
    assert (column(table), column(table, "model")) == ([0, 1, 1, 2], ["v6", "v7", "v7", "v8"])


@pytest.mark.parametrize(
    ("case", "old", "fixed"), [("plain", None, 5), ("doubled", 0, 5), ("lost", 5, 0)]
)
def test_duplicates_are_dropped_after_a_rename_that_no_write_has_followed(
    lake, service, case, old, fixed
):
    keys = {"Fixed id": [*range(5), fixed]}
    keys |= {} if old is None else {"frame_id": [*range(5), old]}
    rows = pa.table(
        keys | {"row": range(6), "embedding": vectors(np.eye(6, dtype="f4")[[0, 0, 2, 3, 4, 5]])}
    )
    table = lake.create_table(f"robots.renamed_{case}", rows)
    filters = ",".join(f'"{name}"' for name in [*keys, "row"])
    service.index(table, "--vector=embedding", f"--filter={filters}")
    if old is not None:
        table.refresh().update_schema().rename_column("frame_id", "old_id").commit()
    table.refresh().update_schema().rename_column("Fixed id", "frame_id").commit()
    service.catch_up(table)
    handle = lakepin.Client(service.urls).table(f"robots.renamed_{case}")
    found = recipes.near_duplicates(handle, '"row" < 4', 0.01)
    assert found == {1: 1}
    # The index need not know of this yet.
    table.refresh().update_schema().add_column("site", StringType()).commit()
    recipes.drop_duplicates(table, found)
    assert column(table, "row") == [0, 2, 3, 4, 5]


@pytest.mark.parametrize(("metric", "dropped"), [("l2", [1, 5]), ("cosine", [5])])
def test_duplicates_among_zero_and_broken_vectors(small, metric, dropped):
    values = [[0, 0], [0, 0], [np.nan, 1], [np.inf, 1], [1, 2], [1, 2]]
    _, handle = small(values, f"--metric={metric}")
    assert sorted(recipes.near_duplicates(handle, "frame_id >= 0", 0.01)) == dropped


def test_a_new_model_becomes_the_default_and_finds_the_duplicates(service, small, shell):
    table, handle = small(np.eye(4), "--vector=wrist", wrist=vectors(np.eye(4, dtype=np.float32)))
    recipes.try_new_model(table, lambda _: vectors(np.eye(4, dtype=np.float32)[[3, 2, 2, 0]]))
    recipes.adopt_new_model(table)

    def columns():
        return [
            [it["column"] for it in service.status(table, n)["index"]["vector"]] for n in range(3)
        ]

    eventually(lambda: all("embedding" not in found for found in columns()))
    assert columns()[0] == ["embedding_v2", "wrist"]
    service.catch_up(table)
    assert recipes.near_duplicates(handle, "frame_id >= 0", 0.01) == {2: 1}


@pytest.mark.parametrize(("given", "metric"), [(None, "l2"), ("dot", "dot")])
def test_a_new_model_has_the_old_metric_unless_it_is_given_one(small, shell, given, metric):
    table, _ = small(np.eye(4), "--metric=l2")
    recipes.try_new_model(table, lambda rows: rows["embedding"], *filter(None, [given]))
    assert recipes.vector_columns(table) == {"embedding": "l2", "embedding_v2": metric}
    recipes.try_new_model(table, lambda rows: rows["embedding"], "cosine")
    recipes.try_new_model(table, lambda rows: rows["embedding"])
    assert recipes.vector_columns(table) == {"embedding": "l2", "embedding_v2": "cosine"}


def rewrite(recipe, table, handle):
    if recipe == "duplicates":
        recipes.drop_duplicates(table, recipes.near_duplicates(handle, "frame_id < 2", 0.01))
    else:
        recipes.try_new_model(table, lambda rows: rows["embedding"])
        recipes.adopt_new_model(table)


@pytest.mark.parametrize("recipe", ["duplicates", "model"])
def test_a_rewrite_keeps_every_other_value(lake, service, shell, recipe):
    box, one = pa.struct([("a", pa.string()), ("b", pa.string())]), {"a": "cup", "b": "lid"}
    kinds = {
        "boxes": (pa.list_(box), [[one, None], [], None]),
        "large": (pa.large_list(box), [[one], None, []]),
        "named": (pa.map_(pa.string(), box), [[("k", one), ("l", None)], None, []]),
        "deep": (pa.list_(pa.list_(box)), [[[one], None, []], None, [None]]),
        "mixed": (pa.map_(pa.int32(), pa.list_(box)), [[(1, [one]), (2, None)], [], None]),
        "inner": (pa.struct([("boxes", pa.list_(box))]), [{"boxes": [one]}, {}, None]),
        "pair": (pa.list_(pa.int32(), 2), [[1, 2], [None, 3], [4, 5]]),
        "tags": (pa.list_(pa.string()), [["", None], [], None]),
        "speed": (pa.float64(), [float("nan"), -0.0, None]),
        "price": (pa.decimal128(9, 2), [Decimal("-1.50"), Decimal(0), None]),
        "at": (pa.timestamp("us", "UTC"), [datetime(1, 1, 1, tzinfo=UTC), -1, None]),
        "a name": (pa.binary(), [b"", b"\xff", None]),
    }
    rows = pa.table(
        {"frame_id": range(9), "embedding": vectors(np.eye(9, dtype="f4")[[0, 0, *range(2, 9)]])}
        | {name: pa.array(values * 3, kind) for name, (kind, values) in kinds.items()}
    )
    small_files = {"write.target-file-size-bytes": "1000"}
    table = lake.catalog.create_table(f"robots.kept_{recipe}", rows.schema, properties=small_files)
    path = f"{table.location()}/data/imported.parquet"
    with table.io.new_output(path).create() as file:
        pq.write_table(rows, file, row_group_size=4)
    table.add_files([path])
    with table.update_schema() as schema:
        schema.rename_column("deep.element.element.a", "c")
        schema.delete_column("mixed.value.element.b")
    with table.update_schema() as schema:
        schema.add_column(("mixed", "value", "element", "b"), StringType())
        schema.add_column("later", table.schema().find_type("boxes"))
    table.append(rows.select([0, 1]).slice(8).set_column(0, "frame_id", pa.array([9])))
    service.index(table, "--vector=embedding", "--filter=frame_id")
    handle = lakepin.Client(service.urls).table(f"robots.kept_{recipe}")

    def values():
        names = ["frame_id", *(f'"{name}"' for name in [*kinds, "later"])]
        hits = handle.search(select=names, at_least=table.refresh()).to_arrow()
        return {row["frame_id"]: repr(row) for row in hits.select(range(len(names))).to_pylist()}

    expected = values()
    assert len(expected) == 10 and "'c': 'cup'" in expected[0] and "'boxes': None" in expected[2]
    rewrite(recipe, table, handle)
    if recipe == "duplicates":
        del expected[1]
    assert values() == expected
    assert path not in [task.file.file_path for task in table.scan().plan_files()]


@pytest.mark.parametrize("recipe", ["duplicates", "model"])
def test_a_table_that_pyiceberg_would_double_rows_of_is_not_rewritten(small, shell, recipe):
    table, handle = small(np.eye(3)[[0, 0, 1, 2]], speed=[1.0, 1.0, 0.0, -0.0])
    table.refresh().update_spec().add_identity("speed").commit()
    with pytest.raises(RuntimeError, match="float partition `speed`"):
        rewrite(recipe, table, handle)
    assert column(table) == [0, 1, 2, 3] and "embedding_v2" not in table.schema().column_names


@pytest.mark.parametrize("lands", ["at once", "late"])
def test_a_commit_that_lands_but_is_reported_as_failed_keeps_its_files(
    lake, small, monkeypatch, lands
):
    """L62. A late commit lands after the recipe has looked for it."""
    table, handle = small(np.eye(3)[[0, 0, 1, 2]])
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)

    def fail(*arguments):
        monkeypatch.undo()

        def land_after_a_look(name):
            monkeypatch.undo()
            before = lake.catalog.load_table(name)
            eventually(lambda: lake.catalog.commit_table(*arguments))
            return before

        if lands == "late":
            monkeypatch.setattr(lake.catalog, "load_table", land_after_a_look)
        else:
            land_after_a_look(table.name())
        raise CommitFailedException("the table has been changed")

    monkeypatch.setattr(lake.catalog, "commit_table", fail)
    with suppress(RuntimeError) if lands == "late" else nullcontext():
        recipes.drop_duplicates(table, found)
    assert column(table) == [0, 2, 3]


@pytest.mark.parametrize("recipe", ["duplicates", "model"])
def test_a_rewrite_keeps_the_far_times_of_imported_files(lake, service, shell, recipe):
    """L63."""
    times = [datetime(year, 12, 31, 0, 0, 0, 1, UTC) for year in (1, 2027, 1600, 9999)]
    embedding = vectors(np.eye(3, dtype="f4")[[0, 0, 1, 2]])
    rows = pa.table({"frame_id": range(4), "embedding": embedding, "until": times})
    table = lake.catalog.create_table(f"robots.far_{recipe}", rows.schema)
    file = writer.data_file(table, rows, use_deprecated_int96_timestamps=True, store_schema=False)
    writer.commit(table, [file])
    service.index(table, "--vector=embedding", "--filter=frame_id")
    rewrite(recipe, table, lakepin.Client(service.urls).table(f"robots.far_{recipe}"))
    if recipe == "duplicates":
        del times[1]
    assert column(table, "until") == sorted(times)


@pytest.mark.parametrize("change", ["rename", "drop", "add"])
def test_a_new_model_keeps_the_columns_that_change_while_it_embeds(lake, small, shell, change):
    """L71."""
    table, _ = small(np.eye(2), notes=["cup", "lid"])

    def alter():
        with lake.catalog.load_table(table.name()).update_schema() as schema:
            if change == "rename":
                schema.rename_column("notes", "old")
            elif change == "drop":
                schema.delete_column("notes")
        with lake.catalog.load_table(table.name()).update_schema() as schema:
            schema.add_column("site" if change == "add" else "notes", StringType())

    def embed(rows):
        alter()
        return rows["embedding"]

    with nullcontext() if change == "add" else pytest.raises(RuntimeError, match="have changed"):
        recipes.try_new_model(table, embed)
        recipes.adopt_new_model(table)
    assert column(table, "embedding") == [[0, 1], [1, 0]]
    notes = table.scan().to_arrow().sort_by("frame_id")["notes"].to_pylist()
    assert notes == (["cup", "lid"] if change == "add" else [None, None])


def test_rows_are_not_filed_under_a_partitioning_that_came_meanwhile(lake, small, monkeypatch):
    """L72."""
    table, handle = small(np.eye(3)[[0, 0, 1, 2]], model=["v5"] * 4, site=["berlin"] * 4)
    table.refresh().update_spec().add_identity("site").commit()
    new = table.scan("frame_id = 3").to_arrow().set_column(0, "frame_id", pa.array([4]))
    found = recipes.near_duplicates(handle, "frame_id >= 0", 0.01)

    def after_a_writer(*arguments):
        monkeypatch.undo()
        own = lake.catalog.load_table(table.name())
        own.update_spec().remove_field("site").add_identity("model").commit()
        own.append(new)
        return lake.catalog.commit_table(*arguments)

    monkeypatch.setattr(lake.catalog, "commit_table", after_a_writer)
    with pytest.raises(RuntimeError, match="partitions have changed"):
        recipes.drop_duplicates(table, found)
    assert len(table.refresh().scan("model = 'v5'").to_arrow()) == 5


def test_new_model(lake, service, table, handle, shell):
    def embed(rows):
        angles = rows["frame_id"].to_numpy() / 500
        return vectors(np.stack([np.cos(angles), np.sin(angles)], axis=1).astype(np.float32))

    def nearest(**query):
        hits = handle.search(like="frame_id = 4", limit=4, **query).to_list()
        return {hit["frame_id"] for hit in hits}

    old = nearest()
    recipes.try_new_model(table, embed)
    assert nearest(ref="new-model", vector_column="embedding_v2") == {2, 3, 5, 6} != old
    assert nearest() == old

    table.refresh().append(frames(ROWS, 100))
    table.delete("frame_id >= 1000 AND frame_id < 1050")
    with pytest.raises(RuntimeError, match="writes that the branch lacks"):
        recipes.adopt_new_model(table)
    recipes.try_new_model(table, embed)
    recipes.adopt_new_model(table)
    eventually(lambda: nearest(at_least=table) == {2, 3, 5, 6})
    ids = handle.search(select=["frame_id"], limit=10_000).to_arrow()["frame_id"].to_pylist()
    assert sorted(ids) == [*range(1000), *range(1050, ROWS + 100)]

    def without_vector():
        service.catch_up(table)
        status = json.loads(lake.lakepin("index", "status", handle.name, "--json").stdout)
        return status["without_vector"]

    assert without_vector() == []
    # A writer that knows only the old model.
    table.append(frames(9000, 500))
    table.delete("frame_id >= 9450")
    assert without_vector() == [{"column": "embedding_v2", "rows": 450, "of_rows": 2000}]
    found = "450 of 2,000 rows have no usable vector in embedding_v2"
    assert found in lake.lakepin("index", "status", handle.name).stdout
    findings = map(json.loads, lake.lakepin("doctor", handle.name, "--json").stdout.splitlines())
    assert [it["level"] for it in findings if found in it["finding"]] == ["warning"]
