"""Catalogs that answer to several spellings of a table's name."""

import pytest
import requests
from harness import Refused, Service, frames, free_ports
from harness.rest import RestCatalog
from pyiceberg.table.update import SetLocationUpdate

POLICY = """
[[allow]]
groups = ["robotics"]
tables = ["robots.*"]

[[allow]]
subjects = ["ada"]
tables = ["robots.frames"]

[[allow]]
subjects = ["eve"]
tables = ["*.FRAMES"]
"""


class RestOverHive(RestCatalog):
    def _on_table(self, method, name, body):
        return super()._on_table(method, tuple(part.strip().lower() for part in name), body)


@pytest.fixture
def table(own_lake):
    return own_lake.create_table("robots.frames", frames(0, 10))


@pytest.fixture
def rest(own_lake):
    with RestOverHive(own_lake.catalog).serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        yield


def test_another_spelling_neither_shuts_a_table_nor_passes_its_rules(own_lake, table, rest):
    (own_lake.folder / "policy.toml").write_text(POLICY)
    own_lake.environment |= {
        "LAKEPIN_OIDC_ISSUER": f"http://127.0.0.1:{free_ports()}",
        "LAKEPIN_OIDC_AUDIENCE": "search",
        "LAKEPIN_ACCESS_POLICY": str(own_lake.folder / "policy.toml"),
        "LAKEPIN_TOKEN": "hush",
    }
    service = Service(own_lake, nodes=1)
    service.http.headers["Authorization"] = "Bearer hush"
    service.index(table, "--filter=frame_id")
    for spelling in ("robots.Frames", "Robots.frames", "robots.frames "):
        assert service.search(spelling, count=True)["count"] == 10
        assert service.search(table, count=True)["count"] == 10
    # Eve's rule matches only this spelling, so it is refused whoever asks.
    with pytest.raises(Refused, match="403"):
        service.search("robots.FRAMES", count=True)
    assert service.search(table, count=True)["count"] == 10


@pytest.mark.parametrize(
    ("spelling", "moves"), [("robots.frames ", False), ("Robots.Frames", True)]
)
def test_a_table_is_no_copy_of_itself(own_lake, table, rest, spelling, moves):
    own_lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
    if moves:
        move = SetLocationUpdate(location=f"{table.location()}-moved")
        own_lake.catalog.commit_table(table.refresh(), (), (move,))
    declared = table.refresh().properties
    own_lake.lakepin("index", "create", spelling, "--filter=frame_id")
    assert table.refresh().properties == declared


def test_hive_is_asked_for_a_name_as_it_spells_it(own_lake, table, metastore):
    locked = set()
    metastore.add(table)
    lock = metastore.lock

    def note(request):
        locked.update((it.dbname, it.tablename) for it in request.component)
        return lock(request)

    metastore.lock = note
    own_lake.lakepin("index", "create", " Robots.Frames ", "--filter=frame_id")
    assert locked == {("robots", "frames")}


def test_a_table_is_listed_once(own_lake, table, rest):
    service = Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id")
    cursor = service.search("robots.Frames", limit=6)["next_cursor"]
    assert len(service.search("robots.Frames", limit=6, cursor=cursor)["hits"]) == 4
    listed = requests.get(f"{service.urls[0]}/v1/tables").json()["tables"]
    assert [it["name"] for it in listed] == ["robots.frames"]


def test_two_spellings_are_not_taken_for_one_while_neither_is_listed(own_lake, table, monkeypatch):
    with RestCatalog(own_lake.catalog).serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        own_lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
        own_lake.catalog.register_table("robots.Frames", table.refresh().metadata_location)
        monkeypatch.setattr(own_lake.catalog, "list_tables", lambda _: [])
        done = own_lake.lakepin("index", "alter", "robots.Frames", "--add-text=notes", check=False)
    assert done.returncode != 0 and "lakepin index bind" in done.stderr


def test_a_second_index_without_a_stamp_is_found_under_another_spelling(own_lake, table, rest):
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table.transaction().set_properties(tidy).commit_transaction()
    own_lake.catalog.register_table("robots.trial", table.refresh().metadata_location)
    for name, column in ("robots.trial", "frame_id"), ("robots.frames", "model"):
        own_lake.lakepin("index", "create", name, f"--filter={column}")
    assert "model" in own_lake.lakepin("index", "status", "Robots.Frames").stdout
