"""A table with variants, which PyIceberg cannot declare."""

import json

import duckdb
import pyarrow as pa
from changes import writer


def table_of_variants(lake, name):
    """Five rows with an `id`, a variant that DuckDB has `shredded`, and a `blank` one."""
    texts = pa.array([""] * 5)
    rows = pa.table({"id": range(5), "shredded": texts, "blank": texts})
    table = lake.create_table(name, rows[:0])
    path, file = lake.folder / f"{name}.parquet", writer.data_file(table, rows)
    duckdb.execute(
        f"COPY (SELECT i id, {{'a': i}}::variant shredded FROM range(5) r(i)) TO '{path}' "
        "(field_ids {id: 1, shredded: 2})"
    )
    overwrite(table, file.file_path, path.read_bytes())
    fields = {"content": file.content, "file_format": file.file_format, "partition": file.partition}
    fields |= {"file_path": file.file_path, "file_size_in_bytes": path.stat().st_size}
    file = type(file).from_args(record_count=5, **fields)
    file.spec_id = 0
    writer.commit(table, [file])

    metadata = json.loads(table.metadata.model_dump_json())
    for field in metadata["schemas"][0]["fields"][1:]:
        field["type"] = "variant"
    metadata |= {"format-version": 3, "next-row-id": 0}
    overwrite(table, table.metadata_location, json.dumps(metadata).encode())
    lake.lakepin("index", "create", name, "--filter=id", "--wait")


def overwrite(table, location, content):
    with table.io.new_output(location).create(overwrite=True) as file:
        file.write(content)
