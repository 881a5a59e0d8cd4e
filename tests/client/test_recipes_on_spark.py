"""The statements of docs/recipes.md change only what they should, on the real Spark."""

import json
import re
import shlex
from threading import Event
from types import SimpleNamespace

import numpy as np
import pyarrow.parquet as pq
import pytest
import recipes
from engines import Session, rest_lake
from harness import eventually, vectors
from harness.processes import REPOSITORY
from harness.relay import Relay

import lakepin

# PyIceberg's rewrites changed such values: null lists of structs, far times, NaN and -0.0.
OTHER_COLUMNS = """
    IF(id % 2 = 0, NULL, array(named_struct('label', 'cup'))) AS boxes,
    IF(id % 2 = 0, TIMESTAMP '9999-12-31 00:00:00', TIMESTAMP '1600-01-01 00:00:00') AS until,
    CAST(IF(id % 2 = 0, 'NaN', '-0.0') AS double) AS speed
"""


@pytest.fixture(scope="module")
def lake(module_folder):
    with rest_lake(module_folder) as lake:
        yield lake


@pytest.fixture(scope="module")
def relay(lake):
    return Relay(lake.catalog_uri)


@pytest.fixture(scope="module")
def spark(lake, relay):
    return Session(lake, "spark", lake.enter_context(relay.serving()))


@pytest.fixture
def make(lake, service, spark, request, tmp_path):
    """Makes an indexed table whose row `id` has a frame, and a unit vector along an axis."""
    name = "robots." + re.sub(r"\W", "_", request.node.name)

    def sql(statement):
        return spark.sql(statement.strip().replace("robots.frames", name))

    def view(view, rows):
        pq.write_table(rows, path := tmp_path / f"{view}.parquet")
        spark.sql(f"CREATE OR REPLACE TEMPORARY VIEW {view} USING parquet OPTIONS (path '{path}')")

    def rows():
        found = sql("SELECT id, frame_id, boxes, until, speed FROM robots.frames")
        assert len({row[0] for row in found}) == len(found)
        return {row[0]: repr(row) for row in found}

    def make(frames, axes, mode="copy-on-write"):
        def row(id, frame, axis):
            return f"({id}L, {frame}L, array({', '.join(f'{it}F' for it in np.eye(4)[axis])}))"

        values = ", ".join(map(row, range(len(frames)), frames, axes))
        sql(
            f"CREATE TABLE robots.frames TBLPROPERTIES ('write.merge.mode' = '{mode}') AS "
            f"SELECT *, {OTHER_COLUMNS} FROM VALUES {values} AS v(id, frame_id, embedding)"
        )
        table = lake.catalog.load_table(name)
        service.index(table, "--vector=embedding", "--filter=id,frame_id")
        handle = lakepin.Client(service.urls).table(name)
        return SimpleNamespace(table=table, handle=handle, sql=sql, view=view, rows=rows)

    return make


@pytest.mark.parametrize("mode", ["copy-on-write", "merge-on-read"])
def test_only_the_listed_rows_are_dropped_and_only_once(make, mode):
    """Frames 2 and 4 are like frame 1, but frame 4 has another row outside the filter."""
    own = make([0, 1, 2, 3, 4, 4], [0, 1, 1, 2, 1, 3], mode)
    before, found = own.rows(), recipes.near_duplicates(own.handle, "id < 5", 0.01)
    assert sorted(found["frame_id"].to_pylist()) == [2, 4]
    own.view("duplicates", found)
    for _ in range(2):
        own.sql(recipes.DROP_DUPLICATES)
        assert own.rows() == {id: row for id, row in before.items() if id != 2}


@pytest.mark.parametrize("mode", ["copy-on-write", "merge-on-read"])
def test_a_duplicate_stays_if_the_row_that_stood_for_it_is_gone(make, mode):
    own = make([0, 1, 2], [0, 1, 1], mode)
    found = recipes.near_duplicates(own.handle, "id >= 0", 0.01)
    assert found["frame_id"].to_pylist() == [2]
    own.view("duplicates", found)
    own.sql("DELETE FROM robots.frames WHERE frame_id = 1")
    own.sql(recipes.DROP_DUPLICATES)
    assert set(own.rows()) == {0, 2}


def race(spark, relay, slow, quick):
    """Holds up the commit of the statement `slow` while `quick` runs. Gives the former's error."""
    arrived, released = Event(), Event()

    def hold(piece):
        if b'"add-snapshot"' in piece and not arrived.is_set():
            arrived.set()
            released.wait()

    relay.before = hold
    spark.call("begin", slow)
    try:
        assert arrived.wait(120)
        quick()
    finally:
        released.set()
    return spark.call("end")


@pytest.fixture
def copies(spark, request):
    """Makes a table of frames 1 to 4, in which 1 stays for 3. Those two lie in different files."""
    name = "robots." + re.sub(r"\W", "_", request.node.name)

    def copies(mode, version=2):
        weakest = "".join(
            f", 'write.{it}.mode' = '{mode}', 'write.{it}.isolation-level' = 'snapshot'"
            for it in ["delete", "merge"]
        )
        spark.sql(
            f"CREATE TABLE {name} (frame_id long, name string) "
            f"TBLPROPERTIES ('format-version' = {version}{weakest})"
        )
        for first in [1, 3]:
            rows = f"range({first}, {first + 2}, 1, 1)"
            spark.sql(f"INSERT INTO {name} SELECT id, string(id) FROM {rows}")
        spark.sql("CREATE OR REPLACE TEMPORARY VIEW duplicates AS SELECT 3L frame_id, 1L kept_id")
        return name

    return copies


def frames_of(spark, name):
    return sorted(frame for (frame,) in spark.sql(f"SELECT frame_id FROM {name}"))


@pytest.mark.parametrize(
    ("mode", "version", "how", "left"),
    [
        ("copy-on-write", 2, "frame_id = 1", [2, 3, 4]),
        ("copy-on-write", 2, "by equality", [2, 3, 4]),
        ("merge-on-read", 2, "frame_id = 1", [2, 3, 4]),
        ("merge-on-read", 2, "frame_id < 3", [3, 4]),
        ("merge-on-read", 2, "by equality", [2, 3, 4]),
        ("merge-on-read", 3, "frame_id = 1", [2, 3, 4]),
    ],
)
def test_a_duplicate_stays_if_another_job_deletes_its_frame_just_before_the_commit(
    spark, relay, copies, mode, version, how, left
):
    name = copies(mode, version)
    drop = recipes.DROP_DUPLICATES.replace("robots.frames", name)

    def delete():
        if how == "by equality":
            return spark.call("delete_by_equality", name, "name", ["1"])
        spark.sql(f"DELETE FROM {name} WHERE {how}")

    error = race(spark, relay, drop, delete)
    assert frames_of(spark, name) == left
    assert "ValidationException" in error
    spark.sql(drop)
    assert frames_of(spark, name) == left


@pytest.mark.parametrize("mode", ["copy-on-write", "merge-on-read"])
def test_two_runs_that_rely_on_each_others_duplicates_leave_a_copy(spark, relay, copies, mode):
    name = copies(mode)
    drop = recipes.DROP_DUPLICATES.replace("robots.frames", name)
    opposite = drop.replace(" duplicates ", " (SELECT 1L frame_id, 3L kept_id) ")
    error = race(spark, relay, drop, lambda: spark.sql(opposite))
    assert frames_of(spark, name) == [2, 3, 4]
    assert "ValidationException" in error


def test_a_new_model_takes_the_old_ones_place(lake, service, spark, make, tmp_path):
    own = make([0, 1, 2, 3], [0, 0, 1, 2])
    page, name = (REPOSITORY / "docs" / "recipes.md").read_text(), own.handle.name
    add, adopt = re.findall(r"^lakepin (index alter .*)", page.replace("robots.frames", name), re.M)

    def embed(rows):
        return vectors(np.eye(3, dtype=np.float32)[[0, 1, 2, 0]][rows["id"].to_numpy()])

    def nearest(**query):
        hits = own.handle.search(like="id = 0", limit=1, at_least=own.table.refresh(), **query)
        return hits.to_list()[0]["id"]

    own.sql(recipes.ADD_COLUMN)
    lake.lakepin(*shlex.split(add))
    recipes.write_new_vectors(own.handle, ["id"], embed, path := tmp_path / "vectors.parquet")
    spark.call("load", "vectors", str(path))
    # Writers go on meanwhile. One of them knows only the old model.
    own.sql("DELETE FROM robots.frames WHERE id = 2")
    own.sql("INSERT INTO robots.frames VALUES (9, 9, array(0F, 0F, 0F, 1F), NULL, NULL, 0, NULL)")
    before = own.rows()
    own.sql(recipes.FILL_COLUMN)
    assert own.rows() == before and set(before) == {0, 1, 3, 9}
    service.catch_up(own.table)
    eventually(lambda: all(len(service.status(name, n)["index"]["vector"]) == 2 for n in range(3)))
    assert (nearest(), nearest(vector_column="embedding_v2")) == (1, 3)

    status = json.loads(lake.lakepin("index", "status", name, "--json").stdout)
    assert {"column": "embedding_v2", "rows": 1, "of_rows": 4} in status["without_vector"]
    lacking = "1 of 4 rows have no usable vector in embedding_v2"
    assert lacking in lake.lakepin("index", "status", name).stdout
    findings = map(json.loads, lake.lakepin("doctor", name, "--json").stdout.splitlines())
    assert [it["level"] for it in findings if lacking in it["finding"]] == ["warning"]

    lake.lakepin(*shlex.split(adopt))
    eventually(lambda: all(len(service.status(name, n)["index"]["vector"]) == 1 for n in range(3)))
    assert nearest() == 3
