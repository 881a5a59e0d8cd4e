"""Rows come, change and go, in tables of every layout."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import (
    EVERY_ROW,
    check,
    frame_queries,
    ids,
    index_folder,
    index_objects,
    near,
    outcome,
    refusal,
)
from harness import FRAME_INDEX, Oracle, eventually, frames


def test_copy_on_write_updates_and_deletes(lake, service, name):
    table = lake.create_table(name, frames(0, 900))
    table.append(frames(900, 600))
    service.index(table, *FRAME_INDEX)
    table.delete("episode_id IN (2, 3, 20) OR force > 1")
    check(service, table)
    table.overwrite(frames(300, 200, seed=1), "frame_id >= 300 AND frame_id < 500")
    check(service, table)
    table.overwrite(frames(5000, 100))
    check(service, table)


def test_merge_on_read_updates_and_deletes(lake, service, name):
    table = lake.create_table(name, frames(0, 900))
    (first,) = writer.locations(table)
    service.index(table, *FRAME_INDEX, "--max-segment-rows=400")
    updated = writer.data_file(table, frames(350, 100, seed=1))
    writer.commit(table, [updated, writer.position_deletes(table, first, range(350, 450))])
    check(service, table)
    upserted = writer.data_file(table, frames(440, 30, seed=2))
    writer.commit(table, [upserted, writer.equality_deletes(table, frame_id=range(440, 470))])
    check(service, table)
    labels = writer.equality_deletes(table, model=["v5", None], reviewed=[True, False])
    writer.commit(table, [labels])
    check(service, table)
    # Rows come back when the file that deleted them goes.
    writer.commit(table, remove={labels.file_path})
    check(service, table)
    writer.compact(table)
    check(service, table)


def test_rows_with_equal_indexed_values_keep_their_own_fields(lake, service, name):
    rows = pa.table({"frame_id": range(300), "model": ["v5", "v6", None] * 100})
    table = lake.create_table(name, rows)
    service.index(table, "--filter=model")
    requests = [EVERY_ROW, {"filter": "model = 'v6'", "count": True}]
    table.delete("frame_id < 100")
    check(service, table, requests)
    table.append(rows[:50])
    writer.compact(table)
    check(service, table, requests)


@pytest.mark.parametrize("change", ["compaction", "delete", "overwrite"])
def test_rewritten_files_keep_their_segments(lake, service, name, change):
    table = lake.create_table(name, frames(0, 2000, dimensions=256))
    table.append(frames(2000, 2000, dimensions=256))
    service.index(table, *FRAME_INDEX)
    folder = index_folder(lake, table)
    before = index_objects(folder)
    match change:
        case "compaction":
            writer.compact(table)
        case "delete":
            table.delete("force > 2")
        case "overwrite":
            table.overwrite(table.scan().to_arrow().sort_by("force"))
    check(service, table, frame_queries(256))
    written = sum(size for path, size in index_objects(folder).items() if path not in before)
    assert written < sum(before.values()) / 8


def test_dropped_partitions_and_partition_evolution(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    table.update_spec().add_identity("model").add_identity("reviewed").commit()
    table.append(frames(300, 600))
    check(service, table)
    table.delete("model = 'v6'")
    check(service, table)
    with table.update_spec() as spec:
        spec.remove_field("model").remove_field("reviewed")
        spec.add_identity("episode_id").add_identity("video_uri")
    table.append(frames(900, 600))
    check(service, table)
    table.delete("model IS NULL")
    check(service, table)
    # Old files are still partitioned by this column.
    table.update_schema().delete_column("reviewed").commit()
    check(service, table, [EVERY_ROW])
    writer.compact(table)
    check(service, table, [EVERY_ROW])


def test_imported_files_are_read_through_the_name_mapping(lake, service, name):
    table = lake.create_table(name, frames(0, 0))
    shuffled = frames(0, 400).select(frames(0, 0).column_names[::-1])
    for number, rows in enumerate([shuffled, frames(400, 300).drop_columns("force")]):
        location = f"s3://lake/imports/{name}/{number}.parquet"
        with table.io.new_output(location).create() as stream:
            pq.write_table(rows, stream, row_group_size=150)
        table.add_files([location])
    service.index(table, *FRAME_INDEX)
    check(service, table)
    table.update_schema().rename_column("video_uri", "video").commit()
    table.append(frames(700, 100).rename_columns({"video_uri": "video"}))
    check(service, table)


def test_an_empty_table_answers_and_fills_and_empties_again(lake, service, name):
    table = lake.create_table(name, frames(0, 0))
    service.index(table, *FRAME_INDEX)
    for answer in check(service, table):
        assert (answer["snapshot"], answer["hits"]) == (None, [])
    assert refusal(service, table, vector={"like": "frame_id = 1"}).status in (400, 404)
    table.append(frames(0, 200))
    check(service, table)
    table.delete("frame_id >= 0")
    assert all(answer["hits"] == [] for answer in check(service, table))
    table.append(frames(200, 200))
    check(service, table)


@pytest.mark.parametrize("format_version", [1, 2])
def test_a_table_on_the_file_system(lake, service, name, tmp_path, format_version):
    properties = {"format-version": format_version}
    location = f"file://{tmp_path}/with space/frames"
    table = lake.create_table(name, frames(0, 500), location=location, properties=properties)
    service.index(table, *FRAME_INDEX)
    table.append(frames(500, 200))
    table.delete("model = 'v5'")
    check(service, table)
    table.transaction().upgrade_table_version(2).commit_transaction()
    table.append(frames(700, 200))
    check(service, table)


@pytest.mark.parametrize(
    "properties",
    [
        {
            "write.metadata.delete-after-commit.enabled": "true",
            "write.metadata.previous-versions-max": 1,
        },
        {"write.object-storage.enabled": "true", "write.data.path": "s3://lake/elsewhere"},
        {"write.parquet.compression-codec": "snappy", "write.avro.compression-codec": "zstd"},
        {"write.parquet.compression-codec": "gzip", "write.parquet.row-group-limit": 70},
        {"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": 2},
    ],
    ids=lambda properties: next(iter(properties)),
)
def test_the_properties_of_a_table_change_no_answer(lake, service, name, properties):
    table = lake.create_table(name, frames(0, 300), properties=properties)
    service.index(table, *FRAME_INDEX)
    for first in (300, 400, 500):
        writer.append(table, frames(first, 100))
    table.delete("model = 'v5'")
    check(service, table)


@pytest.mark.parametrize(
    ("deleted", "new", "length", "found"), [("id < 100", 50, 16, 50), ("id >= 800", 90, 8, 100)]
)
def test_only_live_vectors_decide_a_columns_length(
    lake, service, name, deleted, new, length, found
):
    """W197."""

    def rows(first, poses):
        ids = range(first, first + len(poses))
        return pa.table({"id": ids, "pose": pa.array(poses, pa.list_(pa.float32()))})

    table = lake.create_table(name, rows(0, [[1] * 8] * 100 + [None] * 900))
    service.index(table, "--vector=pose", "--filter=id")
    table.refresh().delete(deleted)
    writer.append(table, rows(1000, [[1] * 16] * new))
    service.catch_up(table)
    assert service.search(table, vector={"values": [1] * length}, count=True)["count"] == found


def test_several_vector_and_text_columns_with_every_metric(lake, service, name):
    def rows(first):
        wrist, depth = frames(first, 700, 48, seed=1), frames(first, 700, 5, seed=2)
        scale = np.random.default_rng(first).uniform(0.2, 3, 700)
        scaled = [
            v if v is None else v * s
            for v, s in zip(depth["embedding"].to_numpy(), scale, strict=True)
        ]
        more = frames(first, 700).append_column("wrist", wrist["embedding"])
        more = more.append_column("depth", pa.array(scaled, pa.list_(pa.float64())))
        return more.append_column("task", wrist["notes"])

    table = lake.create_table(name, rows(0))
    vectors = {"embedding": ("cosine", 32), "wrist": ("l2", 48), "depth": ("dot", 5)}
    flags = [f"--{f}" for c, (m, _) in vectors.items() for f in (f"vector={c}", f"metric={m}")]
    service.index(table, *flags, "--text=notes,task", "--filter=frame_id,model")
    named = service.search(table, vector=near(0) | {"column": "embedding"})["hits"]
    assert service.search(table, vector=near(0))["hits"] == named
    for change in (
        lambda: table.append(rows(700)),
        lambda: table.delete("force > 1"),
        lambda: writer.compact(table),
    ):
        change()
        for column, (metric, dimensions) in vectors.items():
            present = pc.field(column).is_valid()
            example = table.scan().to_arrow().filter(present)["frame_id"][0]
            requests = [
                {"vector": vector | {"column": column}} | restriction
                for vector in (near(1, dimensions), {"like": f"frame_id = {example}"})
                for restriction in (
                    {},
                    {"text": {"column": "task", "query": "cup"}, "filter": "model = 'v7'"},
                    {"text": {"column": "notes", "query": "slipped"}, "exact": True},
                )
            ]
            requests.append({"text": {"column": "task", "query": "cup OR lid"}})
            check(service, table, requests, metric=metric)


@pytest.mark.parametrize(
    "request_",
    [{"filter": "reviewed"}, {"text": {"query": "cup"}}, {"vector": near(1), "exact": True}],
    ids=lambda request: "+".join(request),
)
def test_a_cursor_outlives_compaction_deletes_and_a_rename(lake, service, name, request_):
    table = lake.create_table(name, frames(0, 400))
    table.append(frames(400, 300))
    service.index(table, *FRAME_INDEX)
    oracle, pages = Oracle.of(table), service.pages(table, **request_, limit=60)
    answers = [next(pages)]
    for change in (
        lambda: writer.compact(table),
        lambda: table.delete("model = 'v6'"),
        lambda: table.update_schema().rename_column("notes", "remarks").commit(),
    ):
        change()
        service.catch_up(table)
        answers.append(next(pages))
    answers.extend(pages)
    assert all(answer["snapshot"] == answers[0]["snapshot"] for answer in answers)
    whole = {"hits": [hit for answer in answers for hit in answer["hits"]], "skipped": []}
    oracle.check(request_ | {"limit": 10_000}, whole)


def test_a_table_that_is_dropped_and_made_again_shows_no_old_row(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    old = service.search(table)
    lake.catalog.purge_table(name)
    table = lake.create_table(name, frames(1000, 200, dimensions=8))
    eventually(lambda: outcome(service, table, node=0) == "not_found")
    service.index(table, *FRAME_INDEX)
    check(service, table, frame_queries(8))
    assert outcome(service, table, snapshot={"exact": old["snapshot"]["id"]}) == "not_found"
    assert outcome(service, table, cursor=old["next_cursor"]) in ("bad_request", "snapshot_expired")


def test_a_renamed_table_keeps_its_index(lake, service, name):
    service.index(lake.create_table(name, frames(0, 300)), *FRAME_INDEX)
    table = lake.catalog.rename_table(name, f"{name}_renamed")
    table.append(frames(300, 100))
    assert len(ids(check(service, table)[0])) == 400
    eventually(lambda: outcome(service, name) == "not_found")
