"""Parquet files as other writers make them, added to a table as they are."""

import itertools
import json

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import FRAME_INDEX, Lake, Oracle, frames

# Enough for pages whose rows are read in part.
ROWS, DIMENSIONS = 600, 256
VECTORS = "embedding.list.element"
CODECS = ["none", "snappy", "gzip", "brotli", "lz4", "zstd"]
ENCODINGS = {
    "dictionary": {},
    "plain": {"use_dictionary": False},
    "delta": {
        "use_dictionary": False,
        "column_encoding": {
            "frame_id": "DELTA_BINARY_PACKED",
            "episode_id": "DELTA_BINARY_PACKED",
            "reviewed": "RLE",
            "notes": "DELTA_BYTE_ARRAY",
            "jpeg": "DELTA_LENGTH_BYTE_ARRAY",
        },
    },
    "split": {
        "use_dictionary": False,
        "use_byte_stream_split": ["frame_id", "episode_id", "captured_at", "force", VECTORS],
    },
}


def pyarrow(vectors=None, **options):
    def write(rows, path):
        if vectors:
            rows = rows.cast(rows.schema.set(len(rows.schema) - 1, pa.field("embedding", vectors)))
        pq.write_table(rows, path, **options)

    return write


def duck(options):
    return lambda rows, path: duckdb.connect().execute(f"COPY rows TO '{path}' ({options})")


def polars(**options):
    return lambda rows, path: pl.from_arrow(rows).write_parquet(path, **options)


HALVES = pa.list_(pa.float16())
WRITERS = {
    "pyarrow": [
        pyarrow(compression=codec, data_page_version=version, **encoding)
        for codec, version, encoding in itertools.product(
            CODECS, ["1.0", "2.0"], ENCODINGS.values()
        )
    ],
    "pyarrow_layouts": [
        pyarrow(version="2.4", store_schema=False),
        pyarrow(write_page_index=True, write_page_checksum=True, data_page_size=4096),
        pyarrow(row_group_size=77, write_batch_size=7, dictionary_pagesize_limit=999),
        pyarrow(use_content_defined_chunking=True, compression="zstd"),
        pyarrow(coerce_timestamps="ms"),
        pyarrow(pa.large_list(pa.float32())),
    ],
    "float16": [pyarrow(HALVES, compression="zstd", **encoding) for encoding in ENCODINGS.values()],
    "duckdb": [
        duck(f"FORMAT parquet, COMPRESSION {codec}, PARQUET_VERSION {version}")
        for codec in ["uncompressed", "snappy", "zstd", "lz4_raw"]
        for version in ["V1", "V2"]
    ],
    "polars": [
        polars(compression=codec, data_page_size=size)
        for codec in ["uncompressed", "snappy", "zstd", "lz4"]
        for size in [None, 4096]
    ],
}


@pytest.fixture(scope="module")
def lake(module_folder):
    """The files are local and the tables are on S3, which the operator must allow."""
    with Lake(
        module_folder, variables={"LAKEPIN_ALLOW_LOCATION": str(module_folder)}, commits=True
    ) as lake:
        yield lake


@pytest.mark.parametrize("writer", WRITERS)
def test_every_row_reads_as_it_was_written(lake, service, writer):
    table, written = lake.create_table(f"imported.{writer}", frames(0, 0)), {}
    for number, write in enumerate(WRITERS[writer]):
        rows, path = frames(number * ROWS, ROWS, DIMENSIONS), lake.folder / f"{writer}-{number}"
        if writer == "float16":
            halves = rows["embedding"].cast(HALVES).cast(rows["embedding"].type)
            rows = rows.drop_columns("embedding").append_column("embedding", halves)
        write(rows, path)
        addresses = {"_file": pa.repeat(str(path), ROWS), "_position": np.arange(ROWS)}
        written[str(path)] = pa.table(
            dict(zip(rows.column_names, rows.columns, strict=True)) | addresses
        )
    table.add_files(list(written))
    service.index(table, *FRAME_INDEX)

    oracle = Oracle(pa.concat_tables(written.values()))
    for first in range(0, len(written) * ROWS, ROWS):
        in_file = f"frame_id BETWEEN {first} AND {first + ROWS - 1}"
        for request in [
            {"filter": in_file, "order_by": "force", "select": ["*"], "facets": ["reviewed"]},
            {"filter": in_file, "vector": {"values": [1] * DIMENSIONS}, "exact": True},
        ]:
            oracle.check(request, service.search(table, **request))
    request = {"text": {"query": "cup slipped"}, "filter": "model = 'v7'", "count": True}
    oracle.check(request, service.search(table, **request))


def test_a_file_with_some_field_ids_is_read_by_them_and_named_by_doctor(lake, service):
    rows = pa.table({"a": [1], "b": [2], "c": [3]})
    rows = rows.append_column("d", pa.array([[("k", 4)]], pa.map_(pa.string(), pa.int64())))
    table = lake.create_table("imported.partly", rows)
    plain, partial = (str(lake.folder / f"{name}.parquet") for name in ("plain", "partial"))
    a, b, *others = rows.schema
    swapped = [it.with_metadata({"PARQUET:field_id": n}) for it, n in [(a, "2"), (b, "1")]]
    pq.write_table(rows, plain)
    pq.write_table(rows.cast(pa.schema([*swapped, *others])), partial)
    table.add_files([plain, partial])
    service.index(table, "--filter=a")

    (hit,) = service.search(table, filter="a = 2", select=["a", "b", "c"])["hits"]
    assert (hit["file"], hit["row"]) == (partial, {"a": 2, "b": 1, "c": 3})
    lines = lake.lakepin("doctor", "imported.partly", "--json").stdout.splitlines()
    (found,) = (it for it in map(json.loads, lines) if it["check"] == "field ids")
    assert found["level"] == "warning" and found["finding"].endswith(f"by the names: {partial}")


def test_a_file_may_have_more_row_groups_than_16_bits_count(lake, service):
    rows = pa.table({"tick": range(33_000)})
    table = lake.create_table("imported.ticks", rows.slice(0, 0))
    ticks, export, again = (lake.folder / f"{it}.parquet" for it in ("ticks", "export", "again"))
    pq.write_table(rows, ticks, row_group_size=1)
    table.add_files([str(ticks)])
    service.index(table, "--filter=tick")
    search = ["search", "imported.ticks", f"--url={service.urls[0]}", "--deadline-ms=60000"]
    lake.lakepin(*search, "--all", f"--output={export}")
    assert pq.read_table(export)["tick"] == rows["tick"]

    pq.write_table(pq.read_table(export), export, row_group_size=1, write_statistics=False)
    lake.lakepin(*search, f"--repeat={export}", f"--output={again}")
    assert pq.read_table(again)["tick"] == rows["tick"]
