"""A tag never gets a definition that its name has stood for before."""

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, await_a_look, point_at, stop
from changes.checks import outcome
from formats.histories import towels
from harness import eventually


@pytest.mark.parametrize("past", ["none", "released"])
def test_an_engines_tag_after_an_alter_has_the_new_definition_once_it_is_kept(own_service, past):
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    if past == "released":
        lake.lakepin("keep", NAME, "paper")
        lake.lakepin("keep", NAME, "paper", "--release")
    await_a_look(lake)
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, "paper").commit()
    assert outcome(service, table, snapshot={"ref": "paper"}) == "not_found"
    lake.lakepin("keep", NAME, "paper")
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "ok")
    assert towels(service, ref="paper") == 2


@pytest.mark.parametrize("event", ["set anew", "restored"])
def test_only_a_restore_brings_back_a_released_tags_definition(own_service, event):
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)
    stop(service.indexers[0])
    backup, head = table.refresh().metadata_location, table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper", "--release")
    if event == "restored":
        point_at(table, backup)
    else:
        table.refresh().manage_snapshots().create_tag(head, "paper").commit()
    stop(service.nodes[0])
    service.start_node(0)
    if event == "restored":
        assert towels(service, ref="paper") == 1
    else:
        assert eventually(lambda: outcome(service, table, snapshot={"ref": "paper"})) == "not_found"


def test_a_lost_name_is_kept_again_only_on_its_own_snapshot(own_service):
    """W200."""
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towels"]}))
    service.index(table, "--text=notes")
    lake.lakepin("keep", NAME, "paper")
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    head = writer.append(table, pa.table({"notes": ["towels"]}))
    service.catch_up(table)
    assert lake.lakepin("keep", NAME, "paper", f"--snapshot={head}", check=False).returncode == 2
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, ref="paper") == 1


def test_a_lost_name_is_kept_again_with_its_own_words(own_service):
    """W201."""
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)
    stop(service.indexers[0])
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    service.start_indexer(0)
    await_a_look(lake)
    lake.lakepin("keep", NAME, "paper")
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "ok")
    assert towels(service, ref="paper") == 1


def lost_after_an_alter(service):
    """The name `paper` was kept without stemming."""
    table = service.lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    service.lake.lakepin("keep", NAME, "paper")
    service.lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    return table


def test_a_kept_name_that_an_engine_has_set_anew_is_kept_again_with_its_own_words(own_service):
    """W201."""
    service = own_service(nodes=1)
    table = lost_after_an_alter(service)
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    service.lake.lakepin("keep", NAME, "paper")
    assert towels(service, ref="paper") == 1


def test_a_search_that_fails_to_keep_a_lost_name_leaves_no_tag(own_service):
    """B227."""
    service = own_service(nodes=1)
    table = lost_after_an_alter(service)
    search = "search", NAME, f"--url={service.urls[0]}", "--text=towels", "--keep=paper"
    done = service.lake.lakepin(*search, check=False)
    assert done.returncode and "--release" in done.stderr
    assert "paper" not in table.refresh().refs()
    service.lake.lakepin("keep", NAME, "paper", "--release")
    service.lake.lakepin(*search)
    assert towels(service, ref="paper") == 2
