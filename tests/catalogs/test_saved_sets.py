"""A mined set is saved on a real Hive metastore, whose fields are short."""

import pyarrow as pa
from harness.clouds import hive, hive_lake

from lakepin import iceberg


def test_a_request_that_outgrows_the_metastore_stands_in_the_summary(tmp_path):
    origin = {"mined.table": "robots.frames", "mined.request": "0.123456789," * 4000}
    with hive("2.3.9") as uri, hive_lake(tmp_path, uri) as lake:
        lake.catalog.create_namespace("sets", {"location": f"file://{tmp_path}/tables"})
        saved = iceberg.create("sets.slips", pa.table({"id": [1, 2]}), origin, lake.catalog)
        assert saved.scan().to_arrow()["id"].to_pylist() == [1, 2]
        assert saved.properties["mined.table"] == "robots.frames"
        assert saved.current_snapshot().summary["mined.request"] == origin["mined.request"]
