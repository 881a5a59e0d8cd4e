"""Open bugs in what commands and errors say."""

import pyarrow as pa
import pytest
from harness import Lake, known_bug


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def test_a_closed_table_hides_no_orphan(lake):
    for name in ["db.gone", "db.closed"]:
        lake.create_table(name, pa.table({"id": [1]}))
    lake.lakepin("index", "create", "db.gone", "--filter=id")
    lake.create_table("db.kept", pa.table({"id": [1]}))
    lake.catalog.drop_table("db.gone")
    assert "db.gone" in lake.lakepin("index", "orphans").stdout
    lake.store("faults", [{"fault": "forbidden", "key": "/closed/"}])
    with known_bug("B762", "^AssertionError"):
        assert "db.gone" in lake.lakepin("index", "orphans", check=False).stdout
