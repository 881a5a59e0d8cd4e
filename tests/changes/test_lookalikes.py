"""Rows, files and schemas that look like earlier ones, and must not be given their index."""

import json
import sqlite3
from contextlib import closing

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import EVERY_ROW, check, check_exact, index_status, outcome, path_of, refusal
from changes.stages import where
from harness import Refused, eventually, known_bug
from harness.trips import BY_BIN, TRIP_INDEX, sorted_anew, trips
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import FloatType, ListType, StringType

MAPPING = "schema.name-mapping.default"
POSE = pa.list_(pa.field("element", pa.float32(), metadata={"PARQUET:field_id": "4"}))


def labelled(labels):
    return pa.table({"frame_id": range(len(labels)), "label": pa.array(labels, pa.string())})


def restore(lake, table, metadata_location):
    with closing(sqlite3.connect(lake.folder / "catalog.db", timeout=60)) as catalog, catalog:
        catalog.execute(
            "UPDATE iceberg_tables SET metadata_location = ? WHERE table_name = ?",
            (metadata_location, table.name()[-1]),
        )
    table.refresh()


def write_plain(lake, table, rows):
    """Writes the same file each time, without field ids."""
    location = f"{table.location()}/day-1.parquet"
    pq.write_table(rows, path_of(lake, location), compression="none")
    return location


def test_a_delete_spares_a_key_that_is_spelled_alike(lake, service, name):
    rows = trips()
    table = lake.create_table(name, rows)
    service.index(table, *TRIP_INDEX)
    keys = rows[:20].select(["from_bin", "to_bin"]).to_pydict()
    writer.commit(table, [writer.equality_deletes(table, **keys)])
    check(service, table, [EVERY_ROW])


def test_a_rewrite_does_not_swap_rows_that_are_spelled_alike(lake, service, name):
    table = lake.create_table(name, trips())
    service.index(table, *TRIP_INDEX)
    writer.commit(table, writer.files_of(table, sorted_anew(trips())), writer.locations(table))
    check(service, table, BY_BIN)


@pytest.mark.parametrize("format_version", ["1", "2"])
def test_a_file_that_is_imported_again_is_read_again(own_lake, own_service, name, format_version):
    service = own_service(nodes=1)
    properties = {"format-version": format_version}
    table = own_lake.create_table(name, labelled(["v6"])[:0], properties=properties)
    table.add_files([write_plain(own_lake, table, labelled(["v6", "v7", "v6"]))])
    service.index(table, "--filter=label")
    service.indexers[0].kill()
    table.refresh().delete()
    table.add_files([write_plain(own_lake, table, labelled(["v6", "v7", "v7"]))])
    service.start_indexer(0)
    check(service, table, [where("label = 'v7'")])


def test_a_rejected_branch_lends_nothing_to_a_file_of_the_same_name(lake, service, name):
    table = lake.create_table(name, labelled(["first"]))
    service.index(table, "--filter=label")
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
    large = 260_000
    table.add_files([write_plain(lake, table, labelled(["v6"] * large))], branch="audit")
    eventually(lambda: outcome(service, table, snapshot={"ref": "audit"}, limit=0) == "ok")
    table.refresh().add_files([write_plain(lake, table, labelled(["v7"] * large))])
    service.catch_up(table)
    assert service.search(table, filter="label = 'v7'", count=True)["count"] == large


def test_a_delete_file_that_is_written_again_is_read_again(lake, service, name):
    table = lake.create_table(name, labelled(["a"] * 9))
    service.index(table, "--filter=label")
    whole, (file,) = table.current_snapshot().snapshot_id, writer.locations(table)
    location = f"{table.location()}/data/deletes.parquet"
    for positions in [1, 2], [5, 6]:
        writer.commit(table, [writer.position_deletes(table, file, positions, location)])
        check(service, table, [EVERY_ROW])
        table.manage_snapshots().rollback_to_snapshot(whole).commit()
        service.catch_up(table)


def test_a_schema_that_takes_the_id_of_a_lost_one_is_served(own_lake, own_service, name):
    service = own_service(nodes=1)
    table = own_lake.create_table(name, labelled(["a"]))
    service.index(table, "--filter=frame_id")
    backup = table.refresh().metadata_location
    table.update_schema().rename_column("label", "lost").commit()
    service.catch_up(table)
    service.indexers[0].kill()
    restore(own_lake, table, backup)
    table.update_schema().rename_column("label", "verdict").commit()
    assert index_status(own_lake, table)["state"] == "behind"
    service.start_indexer(0)
    eventually(lambda: "verdict" in service.search(table)["hits"][0]["row"])


def test_a_column_that_takes_the_id_of_a_lost_one_lacks_its_default(lake, service, name):
    table = lake.create_table(name, labelled(["a", "b"]))
    service.index(table, "--filter=frame_id,label")
    table.update_schema().delete_column("label").commit()
    backup = table.refresh().metadata_location
    table.update_schema().add_column("label", StringType(), default_value="lab").commit()
    check(service, table, [where("label = 'lab'")])
    restore(lake, table, backup)
    service.catch_up(table)
    table.refresh().update_schema().add_column("label", StringType()).commit()
    check(service, table, [where("label = 'lab'"), where("label IS NULL")])


def test_a_roll_forward_serves_its_own_values_of_a_dropped_column(lake, service, name):
    table = lake.create_table(name, labelled([None] * 4))
    service.index(table, "--filter=frame_id,label")
    unlabelled, rows = table.current_snapshot().snapshot_id, labelled(["good", "bad"] * 2)
    filled = writer.commit(table, [writer.data_file(table, rows)], writer.locations(table))
    for change in (
        lambda: table.manage_snapshots().set_current_snapshot(unlabelled),
        lambda: table.update_schema().delete_column("label"),
        lambda: table.manage_snapshots().set_current_snapshot(filled),
    ):
        service.catch_up(table)
        change().commit()
    service.catch_up(table)
    check_exact(service, table, filled, [where("label = 'good'"), where("label IS NULL")])


def test_a_changed_name_mapping_counts_as_a_commit(own_lake, own_service, name):
    service, rows = own_service(nodes=1), labelled(["good"]).append_column("guess", [["bad"]])
    table = own_lake.create_table(name, rows[:0])
    table.add_files([write_plain(own_lake, table, rows)])
    service.index(table, "--filter=label")
    service.indexers[0].kill()
    _, label, guess = mapping = json.loads(table.refresh().properties[MAPPING])
    label["names"], guess["names"] = guess["names"], label["names"]
    table.transaction().set_properties({MAPPING: json.dumps(mapping)}).commit_transaction()
    assert index_status(own_lake, table)["state"] == "behind"
    eventually(lambda: service.status(table)["lag_ms"], timeout=20)
    service.start_indexer(0)
    eventually(lambda: service.search(table, filter="label = 'bad'")["hits"])


def test_a_reading_is_refused_once_its_schema_id_names_other_columns(lake, service, name):
    table = lake.create_table(name, labelled(["a"]).append_column("guess", [["b"]]))
    service.index(table, "--filter=frame_id")
    backup = table.refresh().metadata_location
    table.update_schema().add_column("extra", StringType()).commit()
    service.catch_up(table)
    reading = service.search(table)["reading"]
    restore(lake, table, backup)
    service.catch_up(table)
    table.update_schema().delete_column("label").rename_column("guess", "verdict").commit()
    service.catch_up(table)
    assert table.schema().schema_id == reading["schema_id"]
    assert "now has other ones" in refusal(service, table, reading=reading).message


def test_a_reading_outlasts_a_rename_but_not_the_loss_of_an_imported_name(lake, service, name):
    table = lake.create_table(name, labelled(["old"])[:0])
    table.add_files([write_plain(lake, table, labelled(["old"]))])
    service.index(table, "--filter=frame_id")
    first = service.search(table)
    again = {"snapshot": {"exact": first["snapshot"]["id"]}, "reading": first["reading"]}
    table.update_schema().rename_column("frame_id", "id").commit()
    service.catch_up(table)
    assert service.search(table, node=0, **again)["hits"] == first["hits"]
    table.update_schema().delete_column("label").commit()
    table.update_schema().add_column("label", StringType()).commit()
    service.catch_up(table)
    assert "name mapping" in refusal(service, table, **again).message


def with_ids(rows, *ids):
    """`rows` with these field ids. A column with `None` gets none."""
    fields = [
        field.with_metadata({"PARQUET:field_id": str(id)}) if id else field
        for field, id in zip(rows.schema, ids, strict=True)
    ]
    return rows.cast(pa.schema(fields))


def import_file(lake, table, rows):
    """As Spark's `add_files` does, which takes any file."""
    location = write_plain(lake, table, rows)
    size = path_of(lake, location).stat().st_size
    about = {"file_format": FileFormat.PARQUET, "partition": Record(), "record_count": len(rows)}
    file = DataFile.from_args(
        content=DataFileContent.DATA, file_path=location, file_size_in_bytes=size, **about
    )
    file.spec_id = 0
    writer.commit(table.refresh(), [file])


def set_mapping(table, *names):
    mapping = [{"field-id": id, "names": it} for id, it in enumerate(names, 1)]
    table.refresh().transaction().set_properties(
        {MAPPING: json.dumps(mapping)}
    ).commit_transaction()


def test_equality_deletes_reach_a_key_that_a_new_mapping_finds(lake, service, name):
    """W198. The key is not indexed."""
    rows = labelled(["a", "b", "c"])
    table = lake.create_table(name, rows[:0])
    set_mapping(table, ["frame_id"], ["label"])
    import_file(lake, table, rows.rename_columns(["ID", "label"]))
    writer.commit(table, [writer.equality_deletes(table, frame_id=[0, 1])])
    service.index(table, "--filter=label")
    assert service.search(table, count=True)["count"] == 3
    set_mapping(table, ["frame_id", "ID"], ["label"])
    writer.append(table, labelled(["d"]))
    service.catch_up(table)
    assert sorted(hit["row"]["label"] for hit in service.search(table)["hits"]) == ["c", "d"]


def test_a_file_that_a_wrong_mapping_had_emptied_gets_its_rows_back(lake, service, name):
    """W198's twin."""
    rows = labelled(["a", "b", "c"])
    table = lake.create_table(name, rows[:0])
    set_mapping(table, ["episode"], ["label"])
    import_file(lake, table, rows.append_column("episode", [[1, 1, 1]]))
    writer.commit(table, [writer.equality_deletes(table, frame_id=[1])])
    service.index(table, "--filter=label")
    assert not service.search(table)["hits"]
    set_mapping(table, ["frame_id"], ["label"])
    writer.append(table, labelled(["d"]))
    service.catch_up(table)
    assert sorted(hit["row"]["label"] for hit in service.search(table)["hits"]) == ["a", "c", "d"]


def test_a_first_mapping_finds_a_column_without_an_id_beside_others_with_one(lake, service, name):
    """W198's twin."""
    rows = labelled(["a", "b"])
    table = lake.create_table(name, rows[:0])
    import_file(lake, table, with_ids(rows, 1, None))
    service.index(table, "--filter=label")
    set_mapping(table, ["frame_id"], ["label"])
    writer.append(table, labelled(["a"]))
    service.catch_up(table)
    assert service.search(table, filter="label = 'a'", count=True)["count"] == 2


def test_a_new_column_is_not_taken_for_null_where_an_imported_file_has_its_id(lake, service, name):
    """W199."""
    rows = labelled(["a", "b"]).append_column("pose", pa.array([[1, 2], [3, 4]], POSE))
    table = lake.create_table(name, labelled(["a"])[:0])
    import_file(lake, table, with_ids(rows, 1, 2, 3))
    service.index(table, "--filter=label")
    writer.append(table, labelled(["c"]))
    service.catch_up(table)
    table.refresh().update_schema().add_column("pose", ListType(4, FloatType(), False)).commit()
    lake.lakepin("index", "alter", name, "--add-vector=pose", "--wait")
    nearest = {"vector": {"values": [1, 1]}, "exact": True}
    eventually(lambda: outcome(service, table, node=0, **nearest) == "ok")
    assert len(service.search(table, node=0, **nearest)["hits"]) == 2


def test_an_imported_column_that_comes_back_with_another_type_stops_nothing_else(own_service):
    service, rows = own_service(nodes=1), labelled(["a", "b"])
    table = service.lake.create_table("robots.frames", rows[:0])
    table.add_files([write_plain(service.lake, table, rows)])
    service.index(table, "--filter=frame_id,label")
    table.refresh().update_schema().delete_column("label").commit()
    table.update_schema().add_column("label", FloatType()).commit()
    head = {
        "at_least": str(
            writer.append(
                table, pa.table({"frame_id": [2], "label": [None]}, table.schema().as_arrow())
            )
        )
    }
    assert outcome(service, table, select=["frame_id"], snapshot=head, deadline_ms=10_000) == "ok"


def retyped(service, new_type, *flags):
    """An indexed table whose imported `label` has come back with another type, and that file."""
    rows = labelled(["a", "b"])
    table = service.lake.create_table("robots.frames", rows[:0])
    table.add_files([file := write_plain(service.lake, table, rows)])
    service.index(table, *flags)
    table.refresh().update_schema().delete_column("label").commit()
    table.update_schema().add_column("label", new_type).commit()
    return table, file


def append_label(table, frame_id, label):
    rows = pa.table({"frame_id": [frame_id], "label": [label]}, table.schema().as_arrow())
    return str(writer.append(table, rows))


@pytest.mark.parametrize("remedy", ["delete", "mapping"])
def test_a_column_that_cannot_be_read_is_refused_until_it_can(own_service, remedy):
    """H137."""
    service = own_service(nodes=1)
    table, file = retyped(service, FloatType(), "--filter=frame_id,label")
    with_file = append_label(table, 2, 1.5)
    service.catch_up(table)
    ids = {"select": ["frame_id"], "count": True}
    assert service.search(table, filter="frame_id > 0", **ids)["count"] == 2
    assert outcome(service, table, filter="label IS NULL", **ids) == "bad_request"
    status = index_status(service.lake, table)
    assert status["error"] is None and "label is not indexed" in status["warnings"][0]

    if remedy == "delete":
        writer.commit(table, remove={file})
    else:
        set_mapping(table, ["frame_id"])
    eventually(lambda: outcome(service, table, filter="label = 1.5", **ids) == "ok")
    assert service.search(table, filter="label = 1.5", **ids)["count"] == 1
    nulls = service.search(table, filter="label IS NULL", **ids)["count"]
    assert nulls == (0 if remedy == "delete" else 2)
    assert not index_status(service.lake, table)["warnings"]

    table.refresh().manage_snapshots().set_current_snapshot(int(with_file)).commit()
    service.catch_up(table)
    assert service.search(table, **ids)["count"] == 3


def test_skipped_snapshots_go_without_a_column_only_if_they_cannot_read_it(own_service):
    """H137."""
    service = own_service(nodes=1)
    table, file = retyped(service, ListType(9, StringType(), False), "--filter=frame_id,label")
    service.catch_up(table)
    stop(service.indexers[0])
    # An indexer goes past so many in one step.
    snapshots = [append_label(table, frame_id, ["c"]) for frame_id in range(2, 20)]
    without_file = {"exact": str(writer.commit(table, remove={file}))}
    import_file(service.lake, table, labelled(["a", "b"]))
    append_label(table, 20, ["c"])
    service.start_indexer(0)
    service.catch_up(table)

    def count(snapshot, sql):
        request = {"select": ["frame_id"], "count": True, "snapshot": snapshot, "filter": sql}
        eventually(lambda: outcome(service, table, **request) != "index_behind")
        return service.search(table, **request)["count"]

    assert count({"exact": snapshots[5]}, "frame_id >= 0") == 8
    assert count(without_file, "label IS NOT NULL") == 18
    with pytest.raises(Refused, match="not a filter column"):
        count({"exact": snapshots[6]}, "label IS NULL")
    service.lake.lakepin("verify", "robots.frames")
    service.lake.lakepin("index", "alter", "robots.frames", "--remove=label", "--wait")
    assert not index_status(service.lake, table)["warnings"]


def test_one_unfit_file_does_not_cost_a_column_the_index_that_it_has(own_service):
    """H137."""
    service = own_service(nodes=1)
    table, file = retyped(service, FloatType(), "--filter=frame_id,label")
    writer.commit(table, remove={file})
    append_label(table, 2, 1.5)
    service.catch_up(table)
    eventually(lambda: outcome(service, table, filter="label = 1.5") == "ok")
    import_file(service.lake, table, labelled(["a", "b"]))
    assert "does not fit" in eventually(lambda: index_status(service.lake, table)["error"])


def test_an_unseen_rollback_to_an_unreadable_column_stops_nothing_else(own_service):
    """H137."""
    service = own_service(nodes=1)
    table, file = retyped(service, FloatType(), "--filter=frame_id,label")
    with_file = append_label(table, 2, 1.5)
    service.catch_up(table)
    writer.commit(table, remove={file})
    eventually(lambda: outcome(service, table, filter="label = 1.5") == "ok")
    stop(service.indexers[0])
    table.refresh().manage_snapshots().set_current_snapshot(int(with_file)).commit()
    append_label(table, 3, 2.5)
    service.start_indexer(0)
    service.catch_up(table)
    assert service.search(table, select=["frame_id"], count=True)["count"] == 4


def test_a_mapping_that_finds_an_unreadable_column_again_stops_nothing_else(own_service):
    """H137."""
    service = own_service(nodes=1)
    table, _ = retyped(service, FloatType(), "--filter=frame_id,label")
    set_mapping(table, ["frame_id"])
    append_label(table, 2, 1.5)
    service.catch_up(table)
    eventually(lambda: outcome(service, table, filter="label = 1.5") == "ok")
    set_mapping(table, ["frame_id"], [], ["label"])
    append_label(table, 3, 2.5)
    service.catch_up(table)
    assert service.search(table, select=["frame_id"], count=True)["count"] == 4


def test_a_move_to_a_branch_with_an_unreadable_column_stops_nothing_else(own_service):
    """H137."""
    service = own_service(nodes=1)
    table, file = retyped(service, FloatType(), "--filter=frame_id,label")
    table.manage_snapshots().create_branch(int(append_label(table, 2, 1.5)), "old").commit()
    service.catch_up(table)
    writer.commit(table, remove={file})
    eventually(lambda: outcome(service, table, filter="label = 1.5") == "ok")
    stop(service.indexers[0])
    table.append(
        pa.table({"frame_id": [3], "label": [2.5]}, table.schema().as_arrow()), branch="old"
    )
    table.manage_snapshots().set_current_snapshot(ref_name="old").commit()
    service.start_indexer(0)
    service.catch_up(table)
    assert service.search(table, select=["frame_id"], count=True)["count"] == 4


def test_the_snapshot_that_removes_an_unfit_file_has_its_column(own_service):
    """B225. One commit brings it and the next."""
    service = own_service(nodes=1)
    table, file = retyped(service, FloatType(), "--filter=frame_id,label")
    append_label(table, 2, 1.5)
    service.catch_up(table)
    more = pa.table({"frame_id": [3], "label": [2.5]}, table.schema().as_arrow())
    with table.refresh().transaction() as change:
        with change.update_snapshot().overwrite() as rewrite:
            rewrite.delete_data_file(
                next(it.file for it in table.scan().plan_files() if it.file.file_path == file)
            )
            rewrite.append_data_file(writer.files_of(table, more)[0])
        change.append(more)
    service.catch_up(table)
    removing = {"exact": str(table.current_snapshot().parent_snapshot_id)}
    request = {"filter": "label > 0", "count": True, "snapshot": removing}
    eventually(lambda: outcome(service, table, **request) == "ok")
    assert service.search(table, **request)["count"] == 2


def test_a_reading_without_an_unreadable_column_outlasts_the_next_commit(own_service):
    """B225."""
    service = own_service(nodes=1)
    table, _ = retyped(service, FloatType(), "--filter=frame_id,label")
    append_label(table, 2, 1.5)
    service.catch_up(table)
    table.update_schema().rename_column("frame_id", "id").commit()
    service.catch_up(table)
    first = service.search(table, select=["id"])
    again = {"snapshot": {"exact": first["snapshot"]["id"]}, "reading": first["reading"]}
    rows = pa.table({"id": [3], "label": [2.5]}, table.schema().as_arrow())
    table.manage_snapshots().create_branch(writer.append(table, rows), "side").commit()
    service.catch_up(table)
    # The round that gives the branch its version would also replace the first.
    table.append(rows, branch="side")
    eventually(lambda: outcome(service, table, limit=0, snapshot={"ref": "side"}) == "ok")
    writer.append(table, rows)
    service.catch_up(table)
    assert service.search(table, select=["id"], **again)["hits"] == first["hits"]


def test_a_head_keeps_its_column_across_an_unseen_change_of_type(own_service):
    service, rows = own_service(nodes=1), labelled(["a", "b"])
    table = service.lake.create_table("robots.frames", rows[:0])
    table.add_files([write_plain(service.lake, table, rows)])
    service.index(table, "--filter=frame_id,label")
    stop(service.indexers[0])
    head = {"exact": append_label(table.refresh(), 2, "c")}
    table.update_schema().delete_column("label").commit()
    table.update_schema().add_column("label", FloatType()).commit()
    service.start_indexer(0)
    service.catch_up(table)
    request = {"select": ["frame_id"], "snapshot": head, "filter": "label = 'c'"}
    eventually(lambda: outcome(service, table, **request) != "index_behind")
    with known_bug("B225", "`label` is not a filter column"):
        assert len(service.search(table, **request)["hits"]) == 1
