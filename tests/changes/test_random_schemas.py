"""Seeded mixes of schema changes, replacements and deletes, against PyIceberg's scan after each."""

import copy
import os
import random
import uuid
from collections.abc import Callable
from datetime import datetime, time, timedelta
from decimal import Decimal
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import EVERY_ROW, check, check_exact, outcome
from changes.scan import live_rows
from harness import Lake, Service, eventually
from harness.service import name_of
from pyiceberg import types
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.schema import Schema
from pyiceberg.table import Table
from pyiceberg.table.update import AddSchemaUpdate, SetCurrentSchemaUpdate

HISTORIES = int(os.environ.get("LAKEPIN_TEST_HISTORIES", 3))
STEPS = 25
KEY = "frame_id"
INT, LONG, STRING = types.IntegerType(), types.LongType(), types.StringType()
FLOAT, DOUBLE = types.FloatType(), types.DoubleType()
CENTS, WIDE_CENTS = types.DecimalType(9, 2), types.DecimalType(20, 2)
# The value for a small number. Where they can, types store the same bits for the same number.
VALUES: dict[types.IcebergType, Callable[[int], Any]] = {
    INT: int,
    LONG: int,
    STRING: str,
    FLOAT: lambda number: number / 10,
    DOUBLE: lambda number: number / 10,
    CENTS: lambda number: Decimal(number) / 100,
    WIDE_CENTS: lambda number: Decimal(number) / 100,
    types.TimeType(): lambda number: time(microsecond=number),
    types.TimestampType(): lambda number: datetime(1970, 1, 1) + timedelta(microseconds=number),
}
PROMOTIONS = {INT: LONG, FLOAT: DOUBLE, CENTS: WIDE_CENTS}
# Twins have one type, so that either can take the other's name in files without field ids.
TWINS = {"a": "b", "b": "a", "c": "d", "d": "c"}
FIRST_TYPES = {KEY: pa.string(), "a": pa.int32(), "b": pa.int32()}
FIRST_TYPES |= {"c": pa.float32(), "d": pa.float32()}


class History:
    def __init__(self, service: Service, name: str, seed: int) -> None:
        self.service, self.rng, self.next_key = service, random.Random(seed), 1
        self.table = service.lake.create_table(name, pa.schema(FIRST_TYPES).empty_table())
        self.append()
        service.index(self.table, "--filter=" + ",".join(FIRST_TYPES))

    def step(self) -> str:
        changes = [self.append, self.import_file, self.delete_keys, self.compact, self.replace]
        changes += [self.promote, self.reset_column, self.take_name, self.delete_keys]
        change = self.rng.choice(changes)
        self.table.refresh()
        change()
        return change.__name__

    def append(self) -> None:
        writer.commit(self.table, [writer.data_file(self.table, self._new_rows())])

    def import_file(self) -> None:
        self.import_in_order(self.rng.sample(list(FIRST_TYPES), len(FIRST_TYPES)))

    def import_in_order(self, columns: list[str]) -> None:
        """Adds a file without field ids."""
        location = f"{self.table.location()}/data/{uuid.uuid4()}.parquet"
        with self.table.io.new_output(location).create() as file:
            pq.write_table(self._new_rows().select(columns), file)
        self.table.add_files([location])

    def delete_keys(self) -> None:
        keys = sorted(live_rows(self.table)[KEY].to_pylist())
        for key in self.rng.sample(keys, min(2, len(keys))):
            writer.commit(self.table, [writer.equality_deletes(self.table, **{KEY: [key]})])

    def compact(self) -> None:
        writer.compact(self.table)

    def promote(self) -> None:
        with self.table.update_schema() as schema:
            for name in self._twins():
                if promoted := PROMOTIONS.get(self._type_of(name)):
                    schema.update_column(name, promoted)

    def reset_column(self) -> None:
        """Drops a column and adds it again, perhaps with a default for the old rows."""
        name = self._twins()[0]
        kind = self._type_of(name)
        default = self.rng.choice([None, VALUES[kind](1), VALUES[kind](3)])
        with self.table.transaction() as changes:
            changes.update_schema().delete_column(name).commit()
            changes.update_schema().add_column(name, kind, default_value=default).commit()

    def take_name(self) -> None:
        self.hand_over(*self._twins())

    def hand_over(self, name: str, twin: str) -> None:
        """Drops a column and gives its name to its twin. A new column then becomes the twin."""
        self.table.update_schema().delete_column(name).commit()
        self.table.update_schema().rename_column(twin, name).commit()
        self.check()
        self.table.update_schema().add_column(twin, self._type_of(name)).commit()
        self.service.lake.lakepin(
            "index", "alter", name_of(self.table), f"--add-filter={twin}", "--wait"
        )
        # A node serves the earlier definition, under the same schema, until it has mounted this.
        nodes, request = range(len(self.service.urls)), {"filter": f"{twin} IS NULL"}
        eventually(
            lambda: (
                {outcome(self.service, self.table, node=it, **request) for it in nodes} == {"ok"}
            )
        )

    def replace(self) -> None:
        kinds = dict.fromkeys(self._twins(), self.rng.choice(list(VALUES)))
        self.replace_with(kinds | {KEY: self.rng.choice([LONG, STRING])})

    def replace_with(self, kinds: dict[str, types.IcebergType]) -> None:
        """As Spark's CREATE OR REPLACE does: columns keep their ids, whatever their new types."""
        keys = sorted(int(key) for key in live_rows(self.table)[KEY].to_pylist())
        fields = [
            types.NestedField(field.field_id, field.name, kinds[field.name])
            if field.name in kinds
            else field
            for field in self.table.schema().fields
        ]
        schema = Schema(*fields, schema_id=max(self.table.schemas()) + 1)
        with self.table.transaction() as changes:
            changes._apply((AddSchemaUpdate(schema=schema), SetCurrentSchemaUpdate(schema_id=-1)))
            staged = copy.copy(self.table)
            staged.metadata = changes.table_metadata
            files = [writer.data_file(staged, rows_of(staged, keys))]
            changes._apply(writer.new_head(staged, files, writer.locations(staged)))

    def requests(self) -> list[dict[str, Any]]:
        requests = []
        for field in self.table.refresh().schema().fields:
            value = VALUES[field.field_type](1)
            literal = f"'{value}'" if isinstance(value, str | time | datetime) else value
            filters = [f"{field.name} {test} {literal}" for test in ("=", ">")]
            requests += [EVERY_ROW | {"filter": sql} for sql in filters]
            requests += [EVERY_ROW | {"order_by": field.name}]
        return requests

    def check(self) -> None:
        check(self.service, self.table, self.requests())

    def _twins(self) -> tuple[str, str]:
        return self.rng.choice(list(TWINS.items()))

    def _type_of(self, name: str) -> types.IcebergType:
        return self.table.schema().find_type(name)

    def _new_rows(self) -> pa.Table:
        first, self.next_key = self.next_key, self.next_key + self.rng.choice([5, 150])
        return rows_of(self.table, list(range(first, self.next_key)))


def rows_of(table: Table, keys: list[int]) -> pa.Table:
    """The rows with these keys. Each column has other values, and a few nulls."""
    columns = {}
    for field in table.schema().fields:
        value, period = VALUES[field.field_type], 3 + ord(field.name[0]) % 4
        numbers = keys if field.name == KEY else [key % period or None for key in keys]
        columns[field.name] = [number and value(number) for number in numbers]
    return pa.table(columns, schema_to_pyarrow(table.schema(), include_field_ids=False))


@pytest.mark.parametrize("seed", range(HISTORIES))
def test_every_state_of_a_changing_schema_equals_a_scan(
    lake: Lake, service: Service, name: str, seed: int
) -> None:
    history = History(service, name, seed)
    for _ in range(STEPS):
        print(history.step())
        history.check()
    lake.lakepin("verify", name)


def test_a_promoted_default_is_indexed_for_each_schema(service: Service, name: str) -> None:
    history = History(service, name, seed=0)
    table = history.table
    table.update_schema().delete_column("c").commit()
    table.update_schema().add_column("c", FLOAT, default_value=0.1).commit()
    history.append()
    history.check()
    before, requests = table.metadata.current_snapshot_id, history.requests()
    table.update_schema().update_column("c", DOUBLE).commit()
    history.check()
    exact = {"snapshot": {"exact": str(before)}, "filter": "c = 0.1"}
    assert outcome(service, table, **exact) == "bad_request"
    history.append()
    eventually(lambda: outcome(service, table, **exact) == "ok")
    check_exact(service, table, before, requests)


def test_a_replaced_table_keeps_no_segment_of_other_types(service: Service, name: str) -> None:
    history = History(service, name, seed=0)
    for kind in (LONG, types.TimeType(), CENTS, LONG):
        history.replace_with({"a": kind, KEY: LONG})
        history.delete_keys()
        history.check()


@pytest.mark.parametrize("order", ["ab", "ba"])
def test_a_column_takes_a_dropped_name_in_an_imported_file(
    service: Service, name: str, order: str
) -> None:
    history = History(service, name, seed=0)
    history.import_in_order([KEY, *order, "c", "d"])
    history.check()
    for name, twin in ("ab", "dc", "ba"):
        history.hand_over(name, twin)
        history.check()
