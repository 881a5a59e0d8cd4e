"""Writes rows as a new Iceberg table."""

import math
import uuid
from typing import TYPE_CHECKING

import pyarrow as pa

from .errors import BadRequest

if TYPE_CHECKING:
    from pyiceberg.catalog import Catalog
    from pyiceberg.manifest import DataFile
    from pyiceberg.table import Table

# Both are sizes in memory.
FILE_BYTES, ROW_GROUP_BYTES = 1 << 30, 128 << 20
# These catalogs copy each property of a table into a field of their own.
LONGEST_PROPERTY_BYTES = {"HiveCatalog": 32_672, "GlueCatalog": 512_000}


def create(
    name: str, rows: pa.Table, properties: dict[str, str], catalog: "Catalog | None"
) -> "Table":
    """One commit makes the table with all its rows, and fails if the name has been taken."""
    import pyarrow.parquet
    from pyiceberg.catalog import load_catalog
    from pyiceberg.exceptions import TableAlreadyExistsError
    from pyiceberg.io.pyarrow import schema_to_pyarrow

    for field in filter(_holds_variant, rows.schema):
        raise BadRequest(
            f"`{field.name}` holds variants, which PyIceberg cannot write: leave it out of `select`"
        )
    catalog = catalog or load_catalog()
    if catalog.table_exists(name):
        raise TableAlreadyExistsError(f"{name} exists already, and was left as it is")
    if not catalog.namespace_exists(namespace := catalog.namespace_from(name)):
        catalog.create_namespace_if_not_exists(namespace)
    longest = LONGEST_PROPERTY_BYTES.get(type(catalog).__name__, math.inf)
    fitting = {key: value for key, value in properties.items() if len(value.encode()) <= longest}
    creation = catalog.create_table_transaction(name, rows.schema, properties=fitting)
    table, locations = creation._table, []
    # PyIceberg's own writer would make a null list or map of structs empty.
    schema = schema_to_pyarrow(table.schema())
    row_bytes = max(1, rows.nbytes // max(1, len(rows)))
    file_rows, group_rows = (max(1, size // row_bytes) for size in (FILE_BYTES, ROW_GROUP_BYTES))
    for first in range(0, len(rows), file_rows):
        locations.append(table.location_provider().new_data_location(f"{uuid.uuid4()}.parquet"))
        part, options = rows.slice(first, file_rows), {"store_decimal_as_integer": True}
        with (
            table.io.new_output(locations[-1]).create() as file,
            pyarrow.parquet.ParquetWriter(file, schema, compression="zstd", **options) as writer,
        ):
            for start in range(0, len(part), group_rows):
                writer.write_table(_cast(part.slice(start, group_rows), schema))
    with creation.update_snapshot(properties).fast_append() as snapshot:
        for location in locations:
            snapshot.append_data_file(_data_file(table, location))
    creation.commit_transaction()
    return catalog.load_table(name)


def _holds_variant(field: pa.Field) -> bool:
    """PyIceberg would take one for a struct of two binary fields."""
    kind, noted = field.type, (field.metadata or {}).get(b"ARROW:extension:name", b"")
    if getattr(kind, "extension_name", noted.decode()) == "arrow.parquet.variant":
        return True
    return any(_holds_variant(kind.field(place)) for place in range(kind.num_fields))


def _cast(rows: pa.Table, schema: pa.Schema) -> pa.Table:
    """Arrow's cast refuses the nulls that a required field has where its struct is null."""
    batches = rows.cast(pa.schema(map(_optional, schema))).to_batches()
    strict = [pa.ipc.read_record_batch(batch.serialize(), schema) for batch in batches]
    return pa.Table.from_batches(strict, schema)


def _optional(field: pa.Field) -> pa.Field:
    kind = field.type
    if pa.types.is_struct(kind):
        kind = pa.struct(map(_optional, kind))
    elif pa.types.is_map(kind):
        kind = pa.map_(kind.key_field, _optional(kind.item_field))
    elif pa.types.is_large_list(kind):
        kind = pa.large_list(_optional(kind.value_field))
    return field.with_type(kind).with_nullable(True)


def _data_file(table: "Table", location: str) -> "DataFile":
    import pyarrow.parquet
    from pyiceberg.io.pyarrow import compute_statistics_plan, parquet_path_to_id_mapping
    from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
    from pyiceberg.typedef import Record

    from .file_statistics import true_statistics

    file, schema = table.io.new_input(location), table.schema()
    with file.open() as stream:
        footer = pyarrow.parquet.read_metadata(stream)
    plan = compute_statistics_plan(schema, table.properties)
    return DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=location,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        file_size_in_bytes=len(file),
        **true_statistics(footer, plan, parquet_path_to_id_mapping(schema)).to_serialized_dict(),
    )
