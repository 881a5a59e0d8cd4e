"""A tag never gets a definition that its name has stood for before."""

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, ReadOnly, await_a_look, copy_catalog, point_at, stop
from changes.checks import outcome
from formats.histories import towels
from harness import Service, eventually, known_bug


@pytest.mark.parametrize("past", ["none", "released", "a clone's"])
def test_an_engines_tag_after_an_alter_has_the_new_definition_once_it_is_kept(own_service, past):
    service = own_service(nodes=1)
    lake = service.lake
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes")
    if past == "released":
        lake.lakepin("keep", NAME, "paper")
        lake.lakepin("keep", NAME, "paper", "--release")
    if past == "a clone's":
        lake.lakepin("keep", NAME, "paper", f"--catalog={copy_catalog(lake, 'catalog', 'clone')}")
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


@pytest.mark.parametrize("place", [[], ["--index-location=s3://lake/own"]])
def test_an_engines_tag_does_not_take_the_words_of_a_new_index(own_service, place):
    """W176."""
    service = own_service(nodes=1)
    lake, paper = service.lake, {"ref": "paper"}
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes", *place)
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, "paper").commit()
    eventually(lambda: outcome(service, table, snapshot=paper) == "ok")
    await_a_look(lake)
    assert towels(service, **paper) == 1
    lake.lakepin("index", "drop", NAME, "--force")
    service.index(table, "--text=notes", "--stem=notes")
    eventually(lambda: towels(service) == 2)
    assert outcome(service, table, snapshot=paper) == "not_found"
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, **paper) == 2


def test_nor_if_the_earlier_index_has_left_no_trace(own_service):
    service = own_service(nodes=1, LAKEPIN_INDEX_LOCATION="s3://lake/first")
    lake, paper = service.lake, {"ref": "paper"}
    no_commits = {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}), properties=no_commits)
    service.index(table, "--text=notes", "--index-location=s3://lake/first")
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    eventually(lambda: outcome(service, table, snapshot=paper) == "ok")
    service.close()
    lake.lakepin("index", "drop", NAME, "--force", "--index-location=s3://lake/first")
    service = own_service(nodes=1)
    service.index(table, "--text=notes", "--stem=notes")
    assert outcome(service, table, snapshot=paper) == "not_found"
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "poster").commit()
    assert towels(service, ref="poster") == 2


def test_nor_if_the_table_takes_commits_only_since_then(own_service):
    service, first = own_service(nodes=1), "--index-location=s3://lake/first"
    lake, setting = service.lake, "write.metadata.delete-after-commit.enabled"
    table = lake.create_table(NAME, pa.table({"notes": ["towel"]}), properties={setting: "true"})
    lake.lakepin("index", "create", NAME, "--text=notes", first)
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    lake.lakepin("index", "drop", NAME, "--force", first)
    table.transaction().remove_properties(setting).commit_transaction()
    service.index(table, "--text=notes", "--stem=notes")
    assert outcome(service, table, snapshot={"ref": "paper"}) == "not_found"


@pytest.mark.parametrize("still_denies", [True, False])
def test_nor_if_the_catalog_has_denied_the_earlier_indexs_commits(own_lake, still_denies):
    """W222."""
    lake, catalog, first = own_lake, ReadOnly(own_lake.catalog), "--index-location=s3://lake/first"
    table = lake.create_table(NAME, pa.table({"notes": ["towel"]}))
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    with catalog.serving() as lake.environment["LAKEPIN_CATALOG"]:
        lake.lakepin("index", "create", NAME, "--text=notes", first)
        lake.lakepin("index", "drop", NAME, "--force", "--unwitnessed", first)
        if not still_denies:
            catalog.refusal = None
        with Service(lake, nodes=1) as service:
            service.index(table, "--text=notes", "--stem=notes")
            with known_bug("W176", "assert 'ok' == 'not_found'", when=not still_denies):
                assert outcome(service, table, snapshot={"ref": "paper"}) == "not_found"


def test_a_first_index_serves_the_tags_whose_time_the_metadata_log_covers(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    service.index(table, "--text=notes")
    assert towels(service, ref="paper") == 1


def test_an_older_tag_is_named_and_served_once_it_is_kept(own_service):
    service = own_service(nodes=1)
    lake, paper = service.lake, {"ref": "paper"}
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    table.io.delete(table.metadata.metadata_log[-1].metadata_file)
    assert "paper" in lake.lakepin("index", "create", NAME, "--text=notes", "--wait").stdout
    service.catch_up(table)
    assert outcome(service, table, snapshot=paper) == "not_found"
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, **paper) == 1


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
    service = own_service(nodes=1)
    table = lost_after_an_alter(service)
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, "paper").commit()
    service.lake.lakepin("keep", NAME, "paper")
    with known_bug("W201", "^AssertionError: assert"):
        assert towels(service, ref="paper") == 1


def test_a_search_that_fails_to_keep_a_lost_name_leaves_no_tag(own_service):
    service = own_service(nodes=1)
    table = lost_after_an_alter(service)
    flags = [f"--url={service.urls[0]}", "--text=towels", "--keep=paper"]
    done = service.lake.lakepin("search", NAME, *flags, check=False)
    with known_bug("B227", "reading: the index has changed"):
        assert (done.returncode == 0) == ("paper" in table.refresh().refs()), done.stderr
