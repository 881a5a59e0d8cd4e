"""Faults that other search systems have had with deleted, updated and moved rows."""

import pyarrow as pa
from changes import writer
from changes.checks import EVERY_ROW, check_exact, ids, near
from changes.stages import saying, where
from harness import FRAME_INDEX, frames
from pyiceberg.types import StringType


def labelled(keys, labels):
    return pa.table({"frame_id": keys, "label": pa.array(labels, pa.string())})


def test_a_cache_returns_a_deleted_vector(lake, service, stages, name):
    rows = frames(0, 100)
    table = lake.create_table(name, rows)
    service.index(table, *FRAME_INDEX)
    first, (file,) = table.metadata.current_snapshot_id, writer.locations(table)
    request = {"vector": {"values": rows["embedding"][7].as_py()}}
    stages.expect_now(table, (request, None))
    writer.commit(table, [writer.position_deletes(table, file, [7])])
    (answers,) = stages.expect(table, (request, None))
    assert all(len(ids(answer)) == 10 and 7 not in ids(answer) for answer in answers)
    assert ids(check_exact(service, table, first, [request])[0])[0] == 7


def test_a_position_delete_misses_in_a_later_row_group(lake, service, stages, name):
    table = lake.create_table(name, frames(0, 0))
    file = writer.data_file(table, frames(0, 300), row_group_size=100)
    writer.commit(table, [file])
    service.index(table, *FRAME_INDEX)
    writer.commit(table, [writer.position_deletes(table, file.file_path, [250])])
    cases = (EVERY_ROW, set(range(300)) - {250}), (where("frame_id IN (50, 150, 250)"), [50, 150])
    stages.expect(table, *cases)


def test_an_equality_delete_hits_rows_of_its_own_commit(lake, service, stages, name):
    table = lake.create_table(name, labelled([1], ["old"]))
    service.index(table, "--filter=label")
    new = writer.data_file(table, labelled([1, 2], ["new", "withdrawn"]))
    deletes = writer.equality_deletes(table, frame_id=[1])
    writer.commit(table, [new, deletes, writer.position_deletes(table, new.file_path, [1])])
    stages.expect(table, (EVERY_ROW, [1]), (where("label = 'new'"), [1]))


def test_an_equality_delete_of_a_value_takes_nulls_too(lake, service, stages, name):
    table = lake.create_table(name, labelled([0, 1, 2], ["bad", "ok", None]))
    service.index(table, "--filter=label")
    writer.commit(table, [writer.equality_deletes(table, label=["bad"])])
    stages.expect_now(table, (EVERY_ROW, [1, 2]))
    writer.commit(table, [writer.equality_deletes(table, label=[None])])
    stages.expect(table, (EVERY_ROW, [1]))


def test_the_index_keeps_old_addresses_after_a_compaction(lake, service, stages, name):
    rows = labelled(range(15), [None if n in (2, 13) else f"label {n}" for n in range(15)])
    table = lake.create_table(name, rows[:5])
    table.append(rows[5:10])
    table.append(rows[10:])
    service.index(table, "--filter=label")
    writer.commit(table, [writer.data_file(table, rows[1:])], writer.locations(table))
    stages.expect(table, (where("label IS NULL"), [2, 13]), (EVERY_ROW, range(1, 15)))


def test_a_merge_revives_the_old_vector_of_an_updated_row(lake, service, stages, name):
    rows = pa.table({"frame_id": range(20), "embedding": [[1.0, n / 10] for n in range(20)]})
    table = lake.create_table(name, rows)
    service.index(table, "--vector=embedding")
    (file,) = writer.locations(table)
    updated = writer.data_file(table, pa.table({"frame_id": [3], "embedding": [[-1.0, 0.0]]}))
    writer.commit(table, [updated, writer.position_deletes(table, file, [3])])
    request = {"vector": {"values": rows["embedding"][3].as_py()}, "limit": 100}
    (answers,) = stages.expect(table, (request, None))
    assert all(ids(answer).count(3) == 1 and ids(answer)[-1] == 3 for answer in answers)


def test_deleted_rows_stay_in_the_text_statistics(lake, service, stages, name):
    rows = pa.table({"frame_id": range(55), "notes": ["slipped"] * 50 + ["dropped"] * 5})
    table = lake.create_table(name, rows)
    service.index(table, "--text=notes")
    request = saying("slipped OR dropped")
    stages.expect_now(table, (request, range(55)))
    writer.commit(table, [writer.equality_deletes(table, frame_id=range(49))])
    (answers,) = stages.expect(table, (request, range(49, 55)))
    assert all(ids(answer)[0] == 49 for answer in answers)


def test_tied_rows_repeat_or_go_missing_between_pages(lake, service, name):
    same = {"notes": ["cup"] * 25, "embedding": [[1.0, 2.0]] * 25, "model": ["v7"] * 25}
    rows = pa.table({"frame_id": range(25)} | same)
    table = lake.create_table(name, rows[:9])
    service.index(table, "--vector=embedding", "--text=notes", "--filter=model")
    table.append(rows[9:17])
    table.append(rows[17:])
    service.catch_up(table)
    for request in [{}, {"text": {"query": "cup"}}, {"vector": near(1, 2)}, {"order_by": "model"}]:
        pages = []
        for page in service.pages(table, **request):
            pages.append(page)
            writer.compact(table)
            service.catch_up(table)
        assert sorted(key for page in pages for key in ids(page)) == list(range(25))
        assert all(page["snapshot"] == pages[0]["snapshot"] for page in pages)


def test_columns_are_matched_by_name(lake, service, stages, name):
    rows = labelled([0, 1], ["good", "bad"]).append_column("notes", [["cup", "lid"]])
    table = lake.create_table(name, rows)
    service.index(table, "--text=notes", "--filter=label")
    table.update_schema().rename_column("notes", "remarks").delete_column("label").commit()
    table.update_schema().add_column("label", StringType()).commit()
    table.append(labelled([2], ["new"]).append_column("remarks", [["cup"]]))
    cases = [(where("label IS NULL"), [0, 1]), (where("label = 'good'"), [])]
    stages.expect(table, (saying("cup"), [0, 2]), *cases, text="remarks")


def test_a_filter_takes_an_initial_default_for_null(lake, service, stages, name):
    table = lake.create_table(name, pa.table({"frame_id": [1]}))
    table.update_schema().add_column("site", StringType(), default_value="lab").commit()
    table.append(pa.table({"frame_id": [2], "site": ["plant"]}))
    service.index(table, "--filter=site")
    stages.expect(table, (where("site = 'lab'"), [1]), (where("site IS NULL"), []))


def test_another_scheme_or_an_escaped_key_loses_a_file(lake, service, name):
    table = lake.create_table(name, frames(0, 0))
    folder = table.location().removeprefix("s3://")
    places = [
        f"s3://{folder}/data/task=pick+up%2Fcup%231/a.parquet",
        f"s3a://{folder}/data/#1 é.parquet",
    ]
    files = [writer.data_file(table, frames(10 * n, 10), place) for n, place in enumerate(places)]
    writer.commit(table, files)
    service.index(table, *FRAME_INDEX)
    writer.commit(table, [writer.position_deletes(table, place, [3]) for place in places])
    service.catch_up(table)
    hits = service.search(table, **EVERY_ROW)["hits"]
    found = [(hit["file"], hit["position"], hit["row"]["frame_id"]) for hit in hits]
    assert found == [(places[n // 10], n % 10, n) for n in range(20) if n % 10 != 3]
