"""An address that is not bound leads to a clone, or to the same catalog, as a second login does."""

import json

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    copy_catalog,
    indexed,
    replace,
    second_address,
    stop,
)
from changes.checks import check, check_exact, has_no_index, index_status, outcome
from changes.test_followed_columns import change, expire_schemas
from harness import FRAME_INDEX, eventually, frames
from pyiceberg.types import StringType

OWN_INDEX = ("index", "create", NAME, "--filter=frame_id", "--index-location=s3://lake/own")


def status_at(lake, catalog):
    return json.loads(lake.lakepin("index", "status", NAME, "--json", catalog).stdout)


@pytest.mark.parametrize("is_attended", [True, False])
@pytest.mark.parametrize("waiver", [[], ["--unwitnessed"]], ids=["default", "unwitnessed"])
def test_a_create_there_replaces_no_index(own_service, is_attended, waiver):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    kept, before = table.metadata.current_snapshot_id, index_status(lake, table)["id"]
    lake.lakepin("keep", NAME, "paper")
    if not is_attended:
        stop(service.indexers[0])
    flags = ["--text=notes", "--index-location=s3://lake/own", f"--catalog={second_address(lake)}"]
    done = lake.lakepin("index", "create", NAME, *flags, *waiver, check=False)
    if is_attended:
        assert "is no clone" in done.stderr
    else:
        assert waiver or (done.returncode and "--unwitnessed" in done.stderr)
        service.start_indexer(0)
    assert index_status(lake, table)["id"] == before
    writer.append(table, frames(300, 100))
    service.restart_node(0)
    check(service, table)
    check_exact(service, table, kept, ref="paper")


def test_an_alter_removes_no_column_that_the_indexers_there_have_followed(own_lake, own_service):
    lake, other = own_lake, second_address(own_lake)
    lake.commits = False
    service = own_service(nodes=1, LAKEPIN_CATALOG=other)
    table = lake.create_table(NAME, frames(0, 10))
    service.index(table, "--text=notes")
    change(service, table, lambda schema: schema.rename_column("notes", "words"))
    change(service, table, lambda schema: schema.delete_column("words"))
    change(service, table, lambda schema: schema.add_column("words", StringType()))
    writer.append(table, frames(10, 10).rename_columns({"notes": "words"}))
    service.catch_up(table)
    writer.expire(table)
    expire_schemas(lake, table)
    alter = ["index", "alter", NAME, "--add-filter=frame_id", "--wait"]
    assert "--add" in lake.lakepin(*alter, check=False).stderr
    lake.lakepin("index", "bind", NAME, "--add", f"--catalog={other}")
    lake.lakepin(*alter)
    eventually(
        lambda: outcome(service, table, text={"query": "cup"}, filter="frame_id > 1") == "ok"
    )


@pytest.mark.parametrize("case", ["attended", "unattended", "renamed"])
def test_a_create_under_the_indexers_login_replaces_no_index(own_lake, own_service, case):
    other, name = second_address(own_lake), "robots.renamed" if case == "renamed" else NAME
    service = own_service(nodes=1, LAKEPIN_CATALOG=other)
    service.index(table := own_lake.create_table(NAME, frames(0, 300)), *FRAME_INDEX)
    if case == "unattended":
        stop(service.indexers[0])
    elif case == "renamed":
        table = own_lake.catalog.rename_table(NAME, name)
    create = [name if word == NAME else word for word in OWN_INDEX]
    done = own_lake.lakepin(*create, f"--catalog={other}", check=False)
    assert done.returncode == 2 and "already has another index" in done.stderr
    check(service, table)


def test_the_indexers_of_two_logins_do_not_take_turns_at_the_stamp(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    other, stamps, first = second_address(lake), [], table.refresh().properties["lakepin.index"]
    stop(service.indexers[0])
    lake.lakepin(*OWN_INDEX, f"--catalog={other}", "--unwitnessed")
    service.start_indexer(0)
    service.start_indexer(1, LAKEPIN_CATALOG=other)

    def has_changed_four_times():
        stamp = table.refresh().properties.get("lakepin.index")
        if stamps[-1:] != [stamp]:
            stamps.append(stamp)
        return len(stamps) > 4

    with pytest.raises(TimeoutError):
        eventually(has_changed_four_times)
    eventually(lambda: table.refresh().properties["lakepin.index"] == first)
    assert index_status(lake, table)["commits"]
    assert not status_at(lake, f"--catalog={other}")["commits"]


def test_a_clone_gets_an_index_on_the_word_of_productions_indexer(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    clone = f"--catalog={copy_catalog(lake, 'catalog', 'clone')}"
    lake.lakepin(*OWN_INDEX, clone)
    assert status_at(lake, clone)["id"] != index_status(lake, table)["id"]


@pytest.mark.parametrize("flags", [[], ["--index-location=s3://lake/indexes"]], ids=len)
def test_production_does_not_need_the_folder_of_a_clones_index(own_lake, flags):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--text=notes", *flags)
    own, other = index_status(lake, table)["id"], f"--catalog={second_address(lake)}"
    lake.lakepin(*OWN_INDEX, f"--catalog={copy_catalog(lake, 'catalog', 'clone')}", "--unwitnessed")
    lake.store("faults", [{"fault": "unavailable", "key": "own/"}])
    assert status_at(lake, other)["id"] == own
    replace(table.refresh())
    assert status_at(lake, other)["id"] == own
    for verb in "bind", "drop", "bind":
        lake.lakepin("index", verb, NAME)
    lake.lakepin("index", "bind", NAME, "--add", f"--index={own}", other)
    assert index_status(lake, table)["id"] == own


@pytest.mark.parametrize("place", ["a clone", "another login"])
def test_no_keep_or_release_at_another_address_changes_productions_names(own_service, place):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    lake.lakepin("keep", NAME, "paper")
    uri = copy_catalog(lake, "catalog", "clone") if place == "a clone" else second_address(lake)
    for command in (["paper", "--release"], ["poster"]):
        refused = lake.lakepin("keep", NAME, *command, f"--catalog={uri}", check=False)
        assert refused.returncode and "index bind" in refused.stderr
    assert not index_status(lake, table)["lost_tags"]
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    assert index_status(lake, table)["lost_tags"] == ["paper"]


def test_a_clone_that_may_not_write_to_productions_folder_can_get_an_index(own_service):
    service = own_service(nodes=1)
    lake, _ = service.lake, indexed(service)
    clone = f"--catalog={copy_catalog(lake, 'catalog', 'clone')}"
    lake.store("faults", [{"fault": "forbidden", "key": r"\.question$", "methods": ["PUT"]}])
    assert "--unwitnessed" in lake.lakepin(*OWN_INDEX, clone, check=False).stderr
    lake.lakepin(*OWN_INDEX, clone, "--unwitnessed")


def test_a_rename_that_only_the_indexers_there_have_seen_blocks_no_alter(own_lake, own_service):
    """B653."""
    lake, lake.commits = own_lake, False
    service = own_service(nodes=1, LAKEPIN_CATALOG=second_address(lake))
    service.index(lake.create_table(NAME, frames(0, 10)), "--text=notes")
    table = lake.catalog.rename_table(NAME, "robots.renamed")
    writer.append(table, frames(10, 10))
    eventually(lambda: index_status(lake, table)["state"] == "current")
    lake.lakepin("index", "alter", "robots.renamed", "--add-filter=frame_id", "--wait")
    assert index_status(lake, table)["bound_to"] == "robots.renamed"


def test_a_clones_create_gives_production_no_index(own_lake):
    """B720."""
    own_lake.create_table(NAME, frames(0, 10))
    clone = copy_catalog(own_lake, "catalog", "clone")
    own_lake.lakepin("index", "create", NAME, "--text=notes", f"--catalog={clone}")
    assert has_no_index(own_lake, NAME)
