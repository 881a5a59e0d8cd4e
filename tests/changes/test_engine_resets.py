"""An engine's commit removes what lakepin has put in the table's metadata."""

import json

import pytest
from changes import writer
from changes.catalogs import NAME, copy_catalog, indexed, outlast_the_log, replace, stop
from changes.checks import (
    check,
    check_exact,
    check_needs_binding,
    has_no_index,
    index_folder,
    index_status,
    outcome,
    refusal,
)
from harness import FRAME_INDEX, eventually, frames

BY_VIDEO = {"filter": "video_uri LIKE 's3%'"}


@pytest.mark.parametrize("is_running", [True, False], ids=["running", "restarted"])
def test_a_replace_that_resets_the_properties_keeps_the_index(own_service, is_running):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder, kept = index_folder(lake, table), table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    if not is_running:
        stop(service.indexers[0])
    replace(table.refresh())
    if not is_running:
        service.start_indexer(0)
    check(service, table)
    check_exact(service, table, kept, ref="paper")
    eventually(lambda: "lakepin.index" in table.refresh().properties)
    assert index_folder(lake, table) == folder


def test_a_tag_that_an_earlier_expiry_takes_is_reported_as_lost(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    first = table.metadata.current_snapshot_id
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    eventually(lambda: all(ref.snapshot_id != first for ref in table.refresh().refs().values()))
    expiry = table.maintenance.expire_snapshots().by_id(first)
    lake.lakepin("keep", NAME, "paper", f"--snapshot={first}")
    expiry.commit()
    assert "paper" not in table.refresh().refs(), "PyIceberg now spares such a tag"
    (row,) = (it for it in lake.lakepin("keep", NAME, "--list").stdout.split("\n") if "paper" in it)
    assert "lost" in row and index_status(lake, table)["lost_tags"] == ["paper"]
    findings = map(json.loads, lake.lakepin("doctor", NAME, "--json").stdout.splitlines())
    assert any(it["check"] == "kept" and "paper" in it["finding"] for it in findings)
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "snapshot_expired")
    assert "paper" in refusal(service, table, snapshot={"ref": "paper"}).message

    assert "--release" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    lake.lakepin("keep", NAME, "paper", "--release")
    lake.lakepin("keep", NAME, "paper")
    check_exact(service, table, table.metadata.current_snapshot_id, ref="paper")
    lake.lakepin("keep", NAME, "paper", "--release")
    assert index_status(lake, table)["lost_tags"] == []


def test_a_copy_that_takes_the_originals_name_keeps_its_index_through_a_replace(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    copy = lake.catalog.register_table("robots.trial", table.refresh().metadata_location)
    service.index(copy, "--filter=frame_id")
    own = index_status(lake, copy)["location"]
    stop(service.indexers[0])
    lake.catalog.drop_table(NAME)
    copy = lake.catalog.rename_table("robots.trial", NAME)
    replace(copy)
    assert index_status(lake, copy)["location"] == own


def test_an_index_that_was_dropped_after_a_restore_does_not_come_back(own_service):
    service = own_service(nodes=1)
    short_log = {"write.metadata.previous-versions-max": "3"}
    lake, (table, _) = service.lake, indexed(service, properties=short_log)
    copy_catalog(lake, "catalog", "backup")
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    stop(service.indexers[0])
    copy_catalog(lake, "backup", "catalog")
    check_needs_binding(lake, table)
    lake.lakepin("index", "bind", NAME)
    lake.lakepin("index", "drop", NAME)
    for first in range(400, 405):
        writer.append(table.refresh(), frames(first, 1))
    replace(table.refresh())
    assert has_no_index(lake, table)


@pytest.mark.parametrize("began_earlier", [True, False], ids=["began earlier", "beyond the log"])
def test_an_alter_that_no_indexer_has_seen_outlives_a_replace(own_service, began_earlier):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    table.refresh()
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri")
    if not began_earlier:
        outlast_the_log(table)
    replace(table)
    service.start_indexer(0)
    eventually(lambda: outcome(service, table, **BY_VIDEO) == "ok")
    check(service, table, [BY_VIDEO])


def test_a_replace_that_began_before_a_drop_brings_the_index_back_at_no_address(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    (link := lake.folder / "link").symlink_to(lake.folder)
    through_the_link = f"--catalog=sqlite:///{link}/catalog.db"
    lake.lakepin("index", "bind", NAME, "--add", through_the_link)
    table.refresh()
    lake.lakepin("index", "drop", NAME, through_the_link)
    replace(table)
    assert has_no_index(lake, table) and has_no_index(lake, table, through_the_link)
    service.restart_node(0)
    assert outcome(service, table) == "not_found"


def test_a_new_index_outlives_a_replace_that_began_before_the_last_was_dropped(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    began_with = lake.catalog.load_table(NAME)
    lake.lakepin("index", "drop", NAME)
    service.index(table, *FRAME_INDEX, "--filter=video_uri")
    stop(service.indexers[0])
    replace(began_with)
    service.start_indexer(0)
    check(service, table, [BY_VIDEO])


@pytest.mark.parametrize("loss", ["state file", "registry", "guard and log", "drop of a clone"])
def test_a_replace_and_another_loss_together_end_no_index(own_service, loss):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder, kept = index_folder(lake, table), table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    stop(service.indexers[0])
    if loss == "drop of a clone":
        check_needs_binding(lake, table, f"--catalog={copy_catalog(lake, 'catalog', 'clone')}")
    if loss in ("guard and log", "drop of a clone"):
        for tag in set(table.refresh().refs()) - {"main", "paper"}:
            table.manage_snapshots().remove_tag(tag).commit()
        outlast_the_log(table)
    replace(table.refresh())
    if loss == "state file":
        (folder / "state.json").unlink()
    if loss == "registry":
        (folder.parents[1] / f"{table.metadata.table_uuid}.json").unlink()
        lake.lakepin("index", "bind", NAME)
    service.restart_node(0)
    service.start_indexer(0)
    check(service, table)
    check_exact(service, table, kept, ref="paper")
    assert index_folder(lake, table) == folder
    if loss in ("guard and log", "drop of a clone"):
        # The table now reads as it does after `index commits off --remove-guard` (L109).
        assert "lakepin.index" not in table.refresh().properties
        lake.lakepin("index", "commits", NAME, "on")
    eventually(lambda: "lakepin.index" in table.refresh().properties)
