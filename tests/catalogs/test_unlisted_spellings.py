"""Spellings of a name while a listing fails."""

import pytest
from changes.checks import index_status, outcome
from harness import LAKEPIN, Service, eventually, frames, free_ports
from harness.rest import RestCatalog
from pyiceberg.exceptions import ForbiddenError
from pyiceberg.table.update import SetLocationUpdate

POLICY = """
[[allow]]
groups = ["hr"]
tables = ["people.*"]

[[allow]]
subjects = ["eve"]
tables = ["People.*"]
"""


@pytest.fixture
def exact_rest(own_lake):
    """A catalog that tells spellings apart."""
    with RestCatalog(own_lake.catalog).serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        yield


def fail_listing(monkeypatch, lake, namespace, error):
    listing = lake.catalog.list_tables

    def answer(asked):
        if asked == (namespace,):
            raise error
        return listing(asked)

    monkeypatch.setattr(lake.catalog, "list_tables", answer)


def test_a_copy_in_a_namespace_of_like_name_takes_no_index(own_lake, exact_rest, monkeypatch):
    table = own_lake.create_table("robots.frames", frames(0, 10))
    own_lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
    own_lake.catalog.create_namespace("Robots")
    copy = own_lake.catalog.register_table("Robots.frames", table.refresh().metadata_location)
    own_lake.catalog.commit_table(copy, (), (SetLocationUpdate(location="s3://lake/trial"),))
    fail_listing(monkeypatch, own_lake, "robots", ForbiddenError("no"))
    done = own_lake.lakepin("index", "alter", "Robots.frames", "--add-text=notes", check=False)
    assert done.returncode != 0, "the copy has altered its original's index"


@pytest.mark.parametrize("guard", ["node", "indexer"])
def test_a_listed_copy_of_like_name_does_not_hide_its_original(
    own_lake, exact_rest, monkeypatch, guard
):
    if guard == "node":
        own_lake.start("indexer-without-a-policy", [LAKEPIN, "indexer"])
    (own_lake.folder / "policy.toml").write_text(POLICY)
    own_lake.environment |= {
        "LAKEPIN_OIDC_ISSUER": f"http://127.0.0.1:{free_ports()}",
        "LAKEPIN_OIDC_AUDIENCE": "search",
        "LAKEPIN_ACCESS_POLICY": str(own_lake.folder / "policy.toml"),
        "LAKEPIN_TOKEN": "hush",
    }
    for namespace in "people", "People":
        own_lake.catalog.create_namespace(namespace)
    service = Service(own_lake, nodes=1, indexers=int(guard == "indexer"))
    service.http.headers["Authorization"] = "Bearer hush"
    service.index(own_lake.create_table("robots.frames", frames(0, 10)), "--filter=frame_id")
    fail_listing(monkeypatch, own_lake, "people", ConnectionResetError())
    pay = own_lake.create_table("people.pay", frames(0, 10), location="s3://lake/hr/salaries")
    own_lake.lakepin("index", "create", "people.pay", "--filter=frame_id")
    outcome(service, pay, count=True, deadline_ms=1000)
    own_lake.catalog.register_table("People.pay", pay.refresh().metadata_location)
    own_lake.lakepin("index", "create", "People.pay", "--filter=frame_id")

    def verdict():
        code = outcome(service, "People.pay", select=["notes"], deadline_ms=1000)
        error = index_status(own_lake, "People.pay")["error"] or ""
        if guard == "indexer" and "access policy" in error:
            return code
        return code in ("ok", "forbidden", "not_allowed") and code

    assert eventually(verdict, timeout=40) != "ok", "Eve's table gives the rows of people.pay"


def test_a_rename_of_case_keeps_the_index_without_a_listing(own_lake, exact_rest, monkeypatch):
    own_lake.create_table("robots.Frames", frames(0, 10))
    own_lake.lakepin("index", "create", "robots.Frames", "--filter=frame_id")
    fail_listing(monkeypatch, own_lake, "robots", ForbiddenError("no"))
    own_lake.catalog.rename_table("robots.Frames", "robots.frames")
    done = own_lake.lakepin("index", "status", "robots.frames", check=False)
    assert done.returncode == 0, done.stderr
