"""Which of the keys that a REST catalog vends are used, and where."""

import time

import pytest
from harness import Lake, Service, eventually
from harness.job import behind_rest
from harness.lake import s3_settings
from harness.small import indexed, refusal, rows, stop_indexer


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def temporary(lake, name, life_s=3600):
    expiry = str(int(1000 * (time.time() + life_s)))
    token = {"s3.session-token": "t", "s3.session-token-expires-at-ms": expiry}
    return s3_settings(lake.endpoint, name) | token


def test_a_quiet_node_uses_the_latest_keys_that_it_was_vended(lake):
    """H761."""
    with behind_rest(lake, vended=temporary(lake, "first", 0)) as rest:
        # Without a disk, it reads a data file only for a query.
        service = Service(lake, nodes=1, disk="0")
        table = indexed(service, "db.frames", rows(range(2000), 1000))
        service.search(table, filter="id = 0", select=["id"])
        rest.vended = temporary(lake, "second")
        service.search(table, limit=0, select=[], max_staleness_ms=0)
        stop_indexer(service)
        rest.is_open = False
        lake.store("faults", [{"fault": "forbidden", "client": "first"}])
        answer = service.search(table, filter="id = 1999", select=["picture"], deadline_ms=5000)
        assert len(answer["hits"]) == 1


def test_a_name_does_not_keep_the_keys_of_its_former_table(lake):
    """H922."""
    with behind_rest(lake, config=temporary(lake, "former")) as rest:
        service = Service(lake, nodes=1)
        indexed(service, "db.frames", rows([1]))
        lake.catalog.drop_table("db.frames")
        rest.config = temporary(lake, "present")
        lake.store("faults", [{"fault": "forbidden", "client": "former"}])
        table = lake.create_table("db.frames", rows([2]), location="s3://lake/db/frames-2")
        lake.lakepin("index", "create", "db.frames", "--filter=id")
        eventually(lambda: not refusal(service, table, max_staleness_ms=0, deadline_ms=1000))
        assert service.search(table, select=["id"])["hits"][0]["row"] == {"id": 2}


def test_keys_for_a_tables_folder_are_not_used_beside_it(lake):
    """B767."""
    table = lake.create_table("db.frames", rows([1]))
    lake.store("faults", [{"fault": "forbidden", "client": "vended", "key": "frames_index"}])
    with behind_rest(lake, vended=s3_settings(lake.endpoint, "vended")):
        place = f"{table.location()}_index"
        Service(lake, nodes=0, LAKEPIN_INDEX_LOCATION=place)
        lake.lakepin(
            "index", "create", "db.frames", "--filter=id", f"--index-location={place}", "--wait"
        )
    assert lake.store_stats(client="vended", key="/data/")["requests"]
