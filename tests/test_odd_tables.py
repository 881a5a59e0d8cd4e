"""A table that its own engine reads is served, whatever oddities it has."""

import csv
from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import outcome
from harness import Refused, eventually, kept_tag, known_bug
from pyiceberg.typedef import Record
from pyiceberg.types import DecimalType, StringType

CONSENTS = True
NO_METRICS = {"write.metadata.metrics.default": "none"}


@pytest.fixture
def indexed(lake, service, request):
    """Makes a table of these columns and an `id`, with an index on all."""

    def make(properties=NO_METRICS, **columns):
        rows = pa.table({"id": range(len(next(iter(columns.values()), [0]))), **columns})
        table = lake.create_table(f"odd.{request.node.name}", rows, properties=properties)
        service.index(table, f"--filter={','.join(rows.column_names)}")
        return table

    return make


def rows_of(service, table, **request):
    service.catch_up(table)
    return [hit["row"] for hit in service.search(table, order_by="id", **request)["hits"]]


def add_file(table, rows, metadata=None):
    path = f"{table.location()}/data/imported.parquet"
    with (
        table.io.new_output(path).create() as file,
        pq.ParquetWriter(file, rows.schema, write_statistics=False) as writer,
    ):
        writer.write_table(rows)
        writer.add_key_value_metadata(metadata or {})
    table.add_files([path])


def test_a_named_zone_follows_its_present_rules(service, indexed):
    table = indexed(seen=[datetime(2027, 1, 5, hour, tzinfo=UTC) for hour in (16, 17)])
    # DuckDB has Vancouver seven hours behind UTC in that winter.
    rows = rows_of(service, table, filter="seen = '2027-01-05 09:00:00 America/Vancouver'")
    assert [row["id"] for row in rows] == [0]


def test_far_times_are_values_in_every_format(lake, service, indexed):
    table = indexed(
        zoned=pa.array([2**63 - 1], pa.timestamp("us", "UTC")),
        plain=pa.array([-(2**63) + 1], pa.timestamp("us")),
        day=pa.array([2**31 - 1], pa.date32()),
        time=pa.array([86_400 * 10**6], pa.time64("us")),
    )
    times = {
        "zoned": "+294247-01-10T04:00:54.775807Z",
        "plain": "-290308-12-21T19:59:05.224193",
        "day": "+5881580-07-11",
        "time": "24:00:00",
    }
    assert rows_of(service, table, select=[*times]) == [times]
    facets = service.search(table, facets=[*times])["facets"]
    assert {name: found[0]["value"] for name, found in facets.items()} == times
    shell = ["search", ".".join(table.name()), f"--url={service.urls[0]}", "--format=csv"]
    (row,) = csv.DictReader(lake.lakepin(*shell).stdout.splitlines())
    assert row.items() >= times.items()


@pytest.fixture
def open_ended(service, indexed):
    """Gives the rows that a filter matches, of one in 1970 and one at DuckDB's `infinity`."""
    table = indexed(
        until=pa.array([0, 2**63 - 1], pa.timestamp("us", "UTC")),
        day=pa.array([0, 2**31 - 1], pa.date32()),
    )
    return lambda sql: [row["id"] for row in rows_of(service, table, filter=sql)]


def test_infinity_is_the_largest_value_of_its_type(open_ended):
    for column in ("until", "day"):
        assert open_ended(f"{column} = 'infinity'") == [1]
        assert open_ended(f"{column} < 'infinity'") == [0]


def test_infinity_stays_infinite_in_another_type(open_ended):
    assert open_ended("until::DATE = 'infinity'") == [1]


def test_a_filter_takes_a_far_date_as_an_answer_writes_it(open_ended):
    assert open_ended("day = '+5881580-07-11'") == [1]
    assert open_ended("day = '5881580-07-11'") == [1]


def test_a_character_that_was_cut_costs_only_itself(service, indexed):
    table = indexed(note=["whole"])
    cut = pa.array(["5 €".encode()[:-1], b"caf\xc3\xa9"]).view(pa.string())
    add_file(table, pa.table({"id": [1, 2], "note": cut}))
    assert [row["note"] for row in rows_of(service, table)] == ["whole", "5 \ufffd", "café"]
    assert [row["id"] for row in rows_of(service, table, filter="note LIKE '5 %'")] == [1]


def test_raw_bytes_in_a_footer(service, indexed):
    table = indexed()
    add_file(table, pa.table({"id": [1]}), {b"\xff": b"\x80\x04" * 100})
    assert rows_of(service, table) == [{"id": 0}, {"id": 1}]


def test_two_partition_fields_of_one_fixed_length(service, indexed):
    pair = {name: pa.array([b"ab"], pa.binary(2)) for name in ("sender", "receiver")}
    table = indexed(**pair)
    table.update_spec().add_identity("sender").add_identity("receiver").commit()
    table.append(pa.table({"id": [1], **pair}))
    assert len(rows_of(service, table, filter="receiver = x'6162'")) == 2


def test_a_default_in_format_1(service, indexed):
    table = indexed({"format-version": "1"})
    table.update_schema().add_column("site", StringType(), default_value="lab").commit()
    table.append(pa.table({"id": [1], "site": ["field"]}))
    assert [row["site"] for row in rows_of(service, table)] == ["lab", "field"]


def test_times_that_run_backwards_in_the_logs(service, indexed):
    table = indexed()
    with table.transaction() as transaction:
        transaction.append(pa.table({"id": [1]}))
        added, *others = transaction._updates
        earlier = {"timestamp_ms": table.current_snapshot().timestamp_ms - 180_000}
        slow = added.model_copy(update={"snapshot": added.snapshot.model_copy(update=earlier)})
        transaction._updates = (slow, *others)
    assert len(rows_of(service, table)) == 2
    table.append(pa.table({"id": [2]}))
    assert len(rows_of(service, table)) == 3
    first, second, _ = table.history()
    assert second.timestamp_ms < first.timestamp_ms - 60_000


def decimals(precision, scale, *values):
    return pa.array(map(Decimal, values), pa.decimal128(precision, scale))


@pytest.mark.parametrize("filters", ["id", "id,force,gain,bias"])
def test_decimals_keep_their_values_when_their_scale_grows(lake, service, filters):
    rows = pa.table({"id": [0, 1], "force": decimals(9, 2, "1.25", "1.25")})
    table = lake.create_table(f"odd.scale_{len(filters)}", rows[:0])
    # Only its partition tells this file's `gain`.
    imported = writer.data_file(table, rows[1:])
    table.update_schema().add_column("gain", DecimalType(9, 2)).commit()
    table.update_spec().add_identity("gain").commit()
    imported[3], imported.spec_id = Record(Decimal("-3.50")), table.spec().spec_id
    writer.commit(table, [imported])
    table.append(rows[:1].append_column("gain", decimals(9, 2, "7")))
    with table.update_schema() as update:
        update.add_column("bias", DecimalType(9, 2), default_value=Decimal("0.50"))
    service.index(table, f"--filter={filters}")
    wide = {name: decimals(12, 4, "0.0125") for name in ("force", "gain", "bias")}
    with table.update_schema() as update:
        for name in wide:
            update.update_column(name, DecimalType(12, 4))
        update.set_default_value("bias", None)
    table.append(pa.table({"id": [2], **wide}))
    assert [[*row.values()] for row in rows_of(service, table)] == [
        [0, "1.2500", "7.0000", "0.5000"],
        [1, "1.2500", "-3.5000", "0.5000"],
        [2, "0.0125", "0.0125", "0.0125"],
    ]
    if filters != "id":
        for sql, ids in [("force = 1.25", [0, 1]), ("gain = -3.5", [1]), ("bias = 0.5", [0, 1])]:
            assert [row["id"] for row in rows_of(service, table, filter=sql)] == ids


@pytest.mark.parametrize("way", ["exact", "as_of", "branch", "tag"])
def test_the_named_head_is_filtered_by_a_decimal_whose_scale_has_grown(service, indexed, way):
    table = indexed(force=decimals(9, 2, "1.25", "3"))
    grow_scale(table)
    service.catch_up(table)
    head = table.metadata.current_snapshot_id
    kept_tag(service.lake, table, "later")
    name = {
        "exact": {"exact": str(head)},
        "as_of": {"as_of": datetime.now(UTC).isoformat()},
        "branch": {"ref": "main"},
        "tag": {"ref": "later"},
    }[way]
    with known_bug("B45", "400 bad_request: filter: `force` is not a filter column"):
        found = rows_of(service, table, filter="force = 1.25", snapshot=name)
    assert [row["id"] for row in found] == [0]


def test_a_kept_head_is_filtered_by_a_decimal_whose_scale_has_grown(lake, service, indexed):
    table = indexed(force=decimals(9, 2, "1.25", "3"))
    lake.lakepin("keep", ".".join(table.name()), "good")
    request = {"filter": "force = 1.25", "snapshot": {"ref": "good"}}
    eventually(lambda: rows_of(service, table, **request))
    grow_scale(table)
    assert [row["id"] for row in rows_of(service, table, **request)] == [0]


def repeat_after_a_write(lake, service, table, change):
    """Keeps an answer, and asks for it again after `change` and the repair that a write brings."""
    service.catch_up(table)
    reading, head = service.search(table)["reading"], table.metadata.current_snapshot_id
    lake.lakepin("keep", ".".join(table.name()), "good")
    change()
    service.catch_up(table)
    writer.append(table, pa.Table.from_pylist([{"id": 2}], table.schema().as_arrow()))
    for name in ({"exact": str(head)}, good := {"ref": "good"}):
        by_force = {"node": 0, "filter": "force = 1.25", "snapshot": name}
        eventually(lambda it=by_force: outcome(service, table, **it) == "ok")
    return [row["id"] for row in rows_of(service, table, node=0, snapshot=good, reading=reading)]


def grow_scale(table):
    table.refresh().update_schema().update_column("force", DecimalType(12, 4)).commit()


def test_an_answer_that_was_kept_before_a_scale_grew_can_be_repeated(lake, service, indexed):
    table = indexed(force=decimals(9, 2, "1.25", "3"))
    table.update_schema().add_column("label", StringType()).commit()
    assert repeat_after_a_write(lake, service, table, lambda: grow_scale(table)) == [0, 1]


def test_an_answer_that_was_kept_after_a_scale_grew_can_be_repeated(lake, service, indexed):
    table = indexed(force=decimals(9, 2, "1.25", "3"))
    grow_scale(table)
    with known_bug("B45", "400 bad_request: reading: the table.s columns have changed"):
        assert repeat_after_a_write(lake, service, table, lambda: None) == [0, 1]


def test_deletes_by_a_decimal_follow_its_scale(lake, service):
    rows = pa.table({"id": [0, 1, 2], "force": decimals(9, 2, "1", "100", "5")})
    table = lake.create_table("odd.scaled_keys", rows)
    service.index(table, "--filter=id")
    writer.commit(table, [writer.equality_deletes(table, force=[Decimal(5)])])
    assert [row["id"] for row in rows_of(service, table)] == [0, 1]
    table.update_schema().update_column("force", DecimalType(12, 4)).commit()
    writer.commit(table, [writer.equality_deletes(table, force=[Decimal(1)])])
    assert rows_of(service, table) == [{"id": 1, "force": "100.0000"}]


def test_a_delete_reaches_its_partition_at_another_scale(lake, service, monkeypatch):
    rows = pa.table({"id": [0, 0], "gain": decimals(9, 2, "1", "100")})
    table = lake.create_table("odd.scaled_partitions", rows[:0])
    table.update_spec().add_identity("gain").commit()
    table.append(rows)
    service.index(table, "--filter=id")
    table.update_schema().update_column("gain", DecimalType(12, 4)).commit()
    # PyIceberg would spoil the older manifests' partitions if it wrote them again.
    older, write = table.current_snapshot().manifests(table.io), writer._write_manifests
    monkeypatch.setattr(
        writer, "_write_manifests", lambda table, id_, _, new: older + write(table, id_, [], new)
    )
    deletes = writer.equality_deletes(table, id=[0])
    deletes[3] = Record(Decimal("1.0000"))
    writer.commit(table, [deletes])
    assert rows_of(service, table) == [{"id": 0, "gain": "100.0000"}]


@pytest.mark.parametrize("scale", [1, 4])
def test_a_value_that_its_type_cannot_hold_is_not_worth_a_retry(lake, service, scale):
    rows = pa.table({"id": [0], "force": decimals(9, 2, "1234567.89")})
    table = lake.create_table(f"odd.unfit_{scale}", rows)
    service.index(table, "--filter=id")
    table.update_schema().update_column("force", DecimalType(9, scale)).commit()
    table.append(pa.table({"id": [1], "force": decimals(9, scale, "2")}))
    assert rows_of(service, table, select=["id"]) == [{"id": 0}, {"id": 1}]
    with pytest.raises(Refused, match="column force") as refused:
        service.search(table, order_by="id")
    assert (refused.value.status, refused.value.code) == (422, "type_mismatch")


def test_a_delete_of_a_nested_null_takes_null_structs_too(lake, service):
    """The spec asks for this, although Java tells a null struct from a struct of nulls."""
    rows = pa.table({"id": [0, 1, 2], "grasp": [None, {"k": None}, {"k": 5}]})
    table = lake.create_table("odd.nested_null", rows)
    service.index(table, "--filter=id")
    deletes = writer.equality_deletes(table, grasp=[{"k": None}])
    deletes.equality_ids[:] = [table.schema().find_field("grasp.k").field_id]
    writer.commit(table, [deletes])
    assert [row["id"] for row in rows_of(service, table)] == [2]
