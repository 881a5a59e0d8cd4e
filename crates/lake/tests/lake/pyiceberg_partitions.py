"""Makes a table of two files for each way to partition by identity. Arguments: catalog, warehouse.

The files are only listed, since PyIceberg cannot split rows by a UUID.
"""

import sys
from decimal import Decimal
from uuid import UUID

import pyarrow as pa
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

SOURCES = {
    "plain": (pa.string(), ["a", "b"]),
    "größe": (pa.string(), ["a", "b"]),
    "robot-id": (pa.int64(), [1, 2]),
    "flag": (pa.bool_(), [True, False]),
    "bytes": (pa.binary(), [b"a", b"b"]),
    "day": (pa.date32(), [20089, 20090]),
    "at": (pa.timestamp("us"), [1, 2]),
    "at_utc": (pa.timestamp("us", "UTC"), [1, 2]),
    "price": (pa.decimal128(9, 2), [Decimal("-1.50"), Decimal("2.25")]),
    "uuid": (pa.uuid(), [UUID(int=number << 120).bytes for number in (1, 2)]),
    "meta.site": (pa.struct({"site": pa.string()}), ["a", "b"]),
}

catalog = SqlCatalog("default", uri=sys.argv[1], warehouse=sys.argv[2])
catalog.create_namespace("by")
for number, (source, (kind, values)) in enumerate(SOURCES.items()):
    table = catalog.create_table(f"by.t{number:02}", pa.schema({source.split(".")[0]: kind}))
    with table.update_spec() as spec:
        spec.add_identity(source)
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        for place, value in enumerate(values):
            file = DataFile.from_args(
                content=DataFileContent.DATA,
                file_path=f"{table.location()}/{place}.parquet",
                file_format=FileFormat.PARQUET,
                partition=Record(value),
                record_count=1,
                file_size_in_bytes=1,
            )
            file.spec_id = table.spec().spec_id
            append.append_data_file(file)
