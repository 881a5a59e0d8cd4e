"""Open bugs in what commands and errors say."""

import pyarrow as pa
import pytest
from harness import Lake, known_bug
from harness.job import behind_rest
from harness.lake import s3_settings


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def test_keys_for_a_tables_folder_are_not_used_beside_it(lake):
    table = lake.create_table("db.frames", pa.table({"id": [1]}))
    lake.store("faults", [{"fault": "forbidden", "client": "vended", "key": "frames_index"}])
    with behind_rest(lake, vended=s3_settings(lake.endpoint, "vended")):
        place = f"--index-location={table.location()}_index"
        with known_bug("B767", "403|Denied|denied"):
            lake.lakepin("index", "create", "db.frames", "--filter=id", place)
