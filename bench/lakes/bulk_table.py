"""Writes an Iceberg table of very many files or snapshots in seconds, straight into the store's
folder. Real writers take hours for the same, so the manifests' Avro is encoded here."""

import json
import os
import random
import sqlite3
import time
import uuid
import zlib
from contextlib import closing
from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import numpy as np
import orjson
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from common.deployment import BUCKET, Json

Ids = NDArray[np.int64]

LOCATION = f"s3://{BUCKET}/robots/frames"
KEPT_METADATA_FILES = 30
WORDS = pa.array([f"word{number}" for number in range(2000)])
ELEMENT = {"type": "list", "element-id": 5, "element": "float", "element-required": False}
COLUMNS = {"id": "long", "label": "long", "notes": "string", "embedding": ELEMENT}
SCHEMA = {
    "type": "struct",
    "schema-id": 0,
    "fields": [
        {"id": number, "name": name, "type": kind, "required": False}
        for number, (name, kind) in enumerate(COLUMNS.items(), 1)
    ],
}
# What Flink puts in a snapshot's summary, which is most of a metadata file.
SUMMARY = {"operation": "append", "flink.job-id": "0" * 32, "flink.operator-id": "0" * 32} | {
    name: "1234567"
    for name in "added-data-files added-records added-files-size changed-partition-count"
    " total-records total-files-size total-data-files total-delete-files total-position-deletes"
    " total-equality-deletes flink.max-committed-checkpoint-id".split()
}


def arrow_field(name: str, kind: pa.DataType, number: int) -> pa.Field:
    return pa.field(name, kind, metadata={"PARQUET:field_id": str(number)})


ARROW_SCHEMA = pa.schema(
    [
        arrow_field("id", pa.int64(), 1),
        arrow_field("label", pa.int64(), 2),
        arrow_field("notes", pa.string(), 3),
        arrow_field("embedding", pa.list_(arrow_field("element", pa.float32(), 5)), 4),
    ]
)


def record(name: str, /, **fields: tuple[object, int]) -> Json:
    """The Avro schema of a record, from each field's type and id."""
    listed = [{"name": key, "type": kind, "field-id": id} for key, (kind, id) in fields.items()]
    return {"type": "record", "name": name, "fields": listed}


def bounds_type(key: int) -> Json:
    items = record(f"k{key}_v{key + 1}", key=("int", key), value=("bytes", key + 1))
    return {"type": "array", "logicalType": "map", "items": items}


DATA_FILE = record(
    "r2",
    content=("int", 134),
    file_path=("string", 100),
    file_format=("string", 101),
    partition=(record("r102"), 102),
    record_count=("long", 103),
    file_size_in_bytes=("long", 104),
    lower_bounds=(bounds_type(126), 125),
    upper_bounds=(bounds_type(129), 128),
    equality_ids=(["null", {"type": "array", "items": "int", "element-id": 136}], 135),
)
ENTRY = record(
    "manifest_entry",
    status=("int", 0),
    snapshot_id=(["null", "long"], 1),
    sequence_number=(["null", "long"], 3),
    data_file=(DATA_FILE, 2),
)
# The start of an entry that inherits its snapshot and its sequence number.
ADDED = bytes([2, 0, 0])
DATA, POSITIONS, EQUALITY = range(3)
FILE_PATH, POS = 2147483546, 2147483545
MANIFEST = record(
    "manifest_file",
    manifest_path=("string", 500),
    manifest_length=("long", 501),
    partition_spec_id=("int", 502),
    content=("int", 517),
    added_files_count=("int", 504),
    existing_files_count=("int", 505),
    deleted_files_count=("int", 506),
    added_rows_count=("long", 512),
    existing_rows_count=("long", 513),
    deleted_rows_count=("long", 514),
    sequence_number=("long", 515),
    min_sequence_number=("long", 516),
    added_snapshot_id=("long", 503),
)


def encode(*values: int | str | bytes) -> bytes:
    """Avro's encoding of integers that are not negative, strings and bytes."""
    out = bytearray()
    for value in values:
        body = b"" if isinstance(value, int) else value
        body = body.encode() if isinstance(body, str) else body
        zigzag = 2 * (value if isinstance(value, int) else len(body))
        while zigzag > 127:
            out.append(zigzag & 127 | 128)
            zigzag >>= 7
        out += bytes([zigzag]) + body
    return bytes(out)


def avro_file(schema: Json, records: list[bytes]) -> bytes:
    marker = b"0123456789abcdef"
    header = encode(2, "avro.schema", json.dumps(schema), "avro.codec", "deflate", 0)
    block = encode(len(records), zlib.compress(b"".join(records), 1, wbits=-15))
    return b"Obj\x01" + header + marker + block + marker


class File(NamedTuple):
    """A data file, a file of equality deletes by `id`, or one of positions in a data file."""

    location: str
    rows: int
    size: int
    content: int
    # The bounds of the ids or of the paths, and any fields of the key, as an entry ends in them.
    bounds: bytes
    # Set once the file has been in another manifest.
    added_in: "Commit | None" = None

    def entry(self) -> bytes:
        commit = self.added_in
        status = encode(0, 1, commit.snapshot_id, 1, commit.sequence_number) if commit else ADDED
        file = encode(self.content, self.location, "PARQUET", self.rows, self.size)
        return status + file + self.bounds


def bounds_of(field_id: int, ends: list[bytes], key: list[int]) -> bytes:
    bounds = b"".join(encode(1, field_id, end, 0) for end in ends)
    return bounds + (encode(1, len(key), *key, 0) if key else encode(0))


@dataclass
class Commit:
    snapshot_id: int
    sequence_number: int
    at: float = field(default_factory=time.monotonic)


class BulkTable:
    """The table `robots.frames` in a deployment's folder. It is the table's only writer."""

    def __init__(self, folder: Path, dimensions: int) -> None:
        self.folder, self.dimensions = folder, dimensions
        self.random = np.random.default_rng(1)
        self.rows_written = 0
        # Without them, any file may hold any key, as where keys are random.
        self.has_key_bounds = True
        # The records of the list of manifests at the head of each branch, by their manifests.
        self.lists: dict[str, dict[bytes, bytes]] = {"main": {}}
        for part in ("data", "metadata"):
            self.path(f"{LOCATION}/{part}").mkdir(parents=True)
        self.metadata: Json = {
            "format-version": 2,
            "table-uuid": str(uuid.uuid4()),
            "location": LOCATION,
            "last-sequence-number": 0,
            "last-updated-ms": time.time_ns() // 10**6,
            "last-column-id": 5,
            "current-schema-id": 0,
            "schemas": [SCHEMA],
            "default-spec-id": 0,
            "partition-specs": [{"spec-id": 0, "fields": []}],
            "last-partition-id": 999,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
            "refs": {},
            "snapshots": [],
            "snapshot-log": [],
            "metadata-log": [],
        }
        self.location = self.put("metadata/0-{}.metadata.json", orjson.dumps(self.metadata))
        self.sql(
            "CREATE TABLE iceberg_tables (catalog_name, table_namespace, table_name,"
            " metadata_location TEXT, previous_metadata_location TEXT)"
        )
        row = "'default', 'robots', 'frames', ?, ''"
        self.sql(f"INSERT INTO iceberg_tables VALUES ({row})", self.location)

    def name_the_key(self) -> None:
        """Makes `id` the identifier field, before the first commit."""
        key, *others = self.metadata["schemas"][0]["fields"]
        named = {"fields": [key | {"required": True}, *others], "identifier-field-ids": [1]}
        self.metadata["schemas"] = [SCHEMA | named]

    def sql(self, statement: str, *values: str) -> list[tuple[str]]:
        with closing(sqlite3.connect(self.folder / "catalog.db", timeout=30)) as catalog, catalog:
            return catalog.execute(statement, values).fetchall()

    def path(self, location: str) -> Path:
        return self.folder / "store" / location.removeprefix("s3://")

    def put(self, name: str, contents: bytes) -> str:
        location = f"{LOCATION}/{name.format(uuid.uuid4())}"
        self.path(location).write_bytes(contents)
        return location

    def new_ids(self, count: int) -> Ids:
        self.rows_written += count
        return np.arange(self.rows_written - count, self.rows_written, dtype=np.int64)

    def data_file(self, ids: Ids, folder: str = "data") -> File:
        values = self.random.standard_normal(len(ids) * self.dimensions, dtype=np.float32)
        offsets = np.arange(len(ids) + 1, dtype=np.int32) * self.dimensions
        notes = WORDS.take(self.random.integers(0, len(WORDS), len(ids)))
        columns = [ids, ids % 100, notes, pa.ListArray.from_arrays(offsets, values)]
        return self.parquet_file(pa.table(columns, schema=ARROW_SCHEMA), DATA, folder)

    def delete_file(self, ids: Ids, folder: str = "data") -> File:
        keys = pa.table([ids], schema=pa.schema([ARROW_SCHEMA.field("id")]))
        return self.parquet_file(keys, EQUALITY, folder)

    def positions_file(self, file: File, position: int) -> File:
        path, pos = arrow_field("file_path", pa.string(), FILE_PATH), ("pos", pa.int64(), POS)
        schema = pa.schema([path, arrow_field(*pos)])
        return self.parquet_file(pa.table([[file.location], [position]], schema=schema), POSITIONS)

    def parquet_file(self, rows: pa.Table, content: int, folder: str = "data") -> File:
        out = pa.BufferOutputStream()
        pq.write_table(rows, out, compression="zstd", store_schema=False, use_dictionary=["notes"])
        contents, first = out.getvalue().to_pybytes(), rows.column(0).to_numpy()
        if content == POSITIONS:
            bounds = bounds_of(FILE_PATH, [first[0].encode()] * 2, [])
        else:
            span = (first.min(), first.max()) if self.has_key_bounds else (-(2**62), 2**62)
            ends = [int(end).to_bytes(8, "little", signed=True) for end in span]
            bounds = bounds_of(1, ends, [1] if content == EQUALITY else [])
        location = self.put(f"{folder}/{{}}.parquet", contents)
        return File(location, len(rows), len(contents), content, bounds)

    def copies(self, count: int, rows: int, distinct: int) -> list[File]:
        """So many data files, as hard links to a few `distinct` ones."""
        files = [self.data_file(self.new_ids(rows)) for _ in range(min(count, distinct))]
        for number in range(len(files), count):
            source, location = files[number % distinct], f"{LOCATION}/data/{uuid.uuid4()}.parquet"
            os.link(self.path(source.location), self.path(location))
            files.append(source._replace(location=location))
        return files

    def folder_of_files(self, count: int, rows: int) -> list[File]:
        """So many new data files, in a folder of their own."""
        name = self.new_folder()
        return [self.data_file(self.new_ids(rows), name) for _ in range(count)]

    def new_folder(self) -> str:
        name = f"data/{uuid.uuid4().hex[:8]}"
        self.path(f"{LOCATION}/{name}").mkdir()
        return name

    def mirror(self, files: list[File]) -> list[File]:
        """The `files` of one folder under other names, by one link to that folder."""
        source, name = files[0].location.rpartition("/")[0], uuid.uuid4().hex
        link = f"{LOCATION}/data/{name}"
        self.path(link).symlink_to(self.path(source))
        return [file._replace(location=link + file.location[len(source) :]) for file in files]

    def manifests(self, files: list[File], files_each: int = 1000) -> list[bytes]:
        """Writes manifests of `files`, and returns the start of each one's record in a list."""
        written = []
        for deletes in (False, True):
            left = (file for file in files if (file.content != DATA) == deletes)
            while some := list(islice(left, files_each)):
                contents = avro_file(ENTRY, [file.entry() for file in some])
                counts = (len(some), 0, 0, sum(file.rows for file in some), 0, 0)
                location = self.put("metadata/{}-m0.avro", contents)
                written.append(encode(location, len(contents), 0, int(deletes), *counts))
        return written

    def commit(
        self,
        added: list[bytes],
        removed: list[bytes] | None = None,
        branch: str = "main",
        source: int | None = None,
    ) -> Commit:
        """Adds a snapshot to a branch, which starts at the head of `main` if it is new.

        `source` is the snapshot that it is cherry-picked from.
        """
        snapshot_id, number = random.getrandbits(62), self.metadata["last-sequence-number"] + 1
        listed = self.lists.setdefault(branch, dict(self.lists["main"]))
        for manifest in removed or []:
            del listed[manifest]
        listed.update({one: one + encode(number, number, snapshot_id) for one in added})
        location = self.put("metadata/snap-{}.avro", avro_file(MANIFEST, list(listed.values())))
        while True:
            self.add_snapshot(snapshot_id, location, branch, source)
            if self.swap():
                return Commit(snapshot_id, number)

    def add_history(self, snapshots: int) -> None:
        """Commits so many snapshots that change nothing."""
        listed = avro_file(MANIFEST, list(self.lists["main"].values()))
        location = self.put("metadata/snap-{}.avro", listed)
        for _ in range(snapshots):
            self.add_snapshot(random.getrandbits(62), location, "main")
        assert self.swap()

    def add_snapshot(
        self, snapshot_id: int, manifest_list: str, branch: str, source: int | None = None
    ) -> None:
        summary = SUMMARY | ({"source-snapshot-id": str(source)} if source else {})
        metadata, refs = self.metadata, self.metadata["refs"]
        metadata["last-sequence-number"] += 1
        metadata["last-updated-ms"] = max(time.time_ns() // 10**6, metadata["last-updated-ms"])
        stamp = {"snapshot-id": snapshot_id, "timestamp-ms": metadata["last-updated-ms"]}
        parent = refs.get(branch) or refs.get("main")
        metadata["snapshots"].append(
            stamp
            | ({"parent-snapshot-id": parent["snapshot-id"]} if parent else {})
            | {"sequence-number": metadata["last-sequence-number"], "schema-id": 0}
            | {"summary": summary, "manifest-list": manifest_list}
        )
        refs[branch] = {"snapshot-id": snapshot_id, "type": "branch"}
        if branch == "main":
            metadata["current-snapshot-id"] = snapshot_id
            metadata["snapshot-log"].append(stamp)

    def swap(self) -> bool:
        """Commits the metadata. If an indexer has committed meanwhile, loads that instead."""
        base, log = self.location, self.metadata["metadata-log"]
        if self.sql("SELECT metadata_location FROM iceberg_tables") == [(base,)]:
            log.append({"metadata-file": base, "timestamp-ms": self.metadata["last-updated-ms"]})
            dropped, log[:] = log[:-KEPT_METADATA_FILES], log[-KEPT_METADATA_FILES:]
            location = self.put("metadata/0-{}.metadata.json", orjson.dumps(self.metadata))
            update = "UPDATE iceberg_tables SET metadata_location = ? WHERE metadata_location = ?"
            if self.sql(f"{update} RETURNING 1", location, base):
                for entry in dropped:
                    self.path(entry["metadata-file"]).unlink(missing_ok=True)
                self.location = location
                return True
            self.path(location).unlink()
        [(self.location,)] = self.sql("SELECT metadata_location FROM iceberg_tables")
        self.metadata = orjson.loads(self.path(self.location).read_bytes())
        return False
