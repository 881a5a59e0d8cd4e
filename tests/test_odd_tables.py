"""A table that its own engine reads is served, whatever oddities it has."""

import csv

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.types import StringType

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
