"""A table or a folder that lakepin may not read is in no other table's way."""

import re

import pytest
from changes.checks import has_no_index
from harness import Lake, Service
from harness.job import behind_rest
from harness.small import rows
from pyiceberg.exceptions import ForbiddenError


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def close_in_catalog(rest, name):
    answer = rest.answer

    def closed(method, target, *others):
        if re.search(rf"/tables/{name}\b", target):
            raise ForbiddenError("not yours")
        return answer(method, target, *others)

    rest.answer = closed


def close_in_store(lake, key):
    lake.store("faults", [{"fault": "forbidden", "key": key}])


def test_a_closed_table_hides_no_orphan(lake):
    """B762."""
    for name in ["db.gone", "db.closed", "db.kept"]:
        lake.create_table(name, rows([1]))
        lake.lakepin("index", "create", name, "--filter=id")
    lake.catalog.drop_table("db.gone")
    close_in_store(lake, "/closed/")
    listed = lake.lakepin("index", "orphans").stdout
    assert re.search("db.gone.*cannot be read", listed)
    assert "db.closed" not in listed
    found = " ".join(lake.lakepin("doctor", "db.kept", check=False).stdout.split())
    assert "db.gone" in found
    assert "--delete" not in found


def test_a_closed_folder_hides_no_orphan_in_another(lake):
    """B762."""
    for name in ["db.gone", "db.kept", "away.frames"]:
        lake.create_table(name, rows([1]))
        lake.lakepin("index", "create", name, "--filter=id")
    lake.catalog.drop_table("db.gone")
    close_in_store(lake, "away/_lakepin")
    assert "db.gone" in lake.lakepin("index", "orphans").stdout
    named = lake.lakepin("index", "orphans", "s3://lake/tables/away/_lakepin", check=False)
    assert named.returncode != 0


@pytest.mark.parametrize("closer", ["catalog", "store"])
def test_bind_gives_a_renamed_table_its_index_beside_a_closed_one_of_its_old_name(lake, closer):
    """H760. Until then it may be a copy of the closed one."""
    table = lake.create_table("db.frames", rows([1]))
    rest = lake.enter_context(behind_rest(lake)) if closer == "catalog" else None
    lake.lakepin("index", "create", "db.frames", "--filter=id")
    table = lake.catalog.rename_table(table.name(), "db.archive")
    lake.catalog.create_table("db.frames", rows([2]).schema, location="s3://lake/tables/theirs")
    if rest:
        close_in_catalog(rest, "frames")
    else:
        close_in_store(lake, "/theirs/")
    assert has_no_index(lake, "db.archive")
    lake.lakepin("index", "bind", "db.archive")
    with Service(lake, nodes=1) as service:
        service.catch_up(table)
        assert service.search(table, count=True, limit=0)["count"] == 1
    lake.lakepin("index", "drop", "db.archive", "--unwitnessed")
