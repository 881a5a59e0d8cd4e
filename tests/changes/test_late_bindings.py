"""What a rename, a replace or a restore does to an index that has been bound or renamed before."""

import pytest
from changes import writer
from changes.catalogs import NAME, await_a_look, indexed, point_at, replace, stop
from changes.checks import check, check_exact, index_status, outcome
from harness import FRAME_INDEX, eventually, frames


@pytest.mark.parametrize("event", ["replace", "restore"])
def test_a_bind_and_a_later_alter_outlast_the_stamp_of_the_displaced_index(own_service, event):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    first, kept = index_status(lake, table)["id"], table.metadata.current_snapshot_id
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "drop", NAME, "--force")
    service.index(table, "--text=notes", "--stem=notes")
    began_with = lake.catalog.load_table(NAME)
    lake.lakepin("index", "bind", NAME, f"--index={first}")
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri", "--wait")
    if event == "replace":
        replace(began_with)
    else:
        point_at(table, began_with.metadata_location)
    assert index_status(lake, table)["id"] == first
    check(service, table, [{"filter": "video_uri LIKE 's3%'"}])
    check_exact(service, table, kept, ref="paper")


@pytest.mark.parametrize("backup", ["robots.backup", NAME])
def test_a_second_rename_is_followed_beside_an_outdated_copy(own_service, backup):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    yesterday = table.metadata_location
    table = lake.catalog.rename_table(NAME, "robots.second")
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    lake.catalog.register_table(backup, yesterday)
    table = lake.catalog.rename_table("robots.second", "robots.third")
    head = {"at_least": str(writer.append(table, frames(400, 100)))}
    assert outcome(service, table, snapshot=head, deadline_ms=20_000) == "ok"


def test_a_guard_that_lakepin_may_no_longer_move_goes_or_is_reported(own_service):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    lake, (table, _) = service.lake, indexed(service)
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table.transaction().set_properties(tidy).commit_transaction()
    table.refresh().delete("frame_id < 100")
    service.catch_up(table)
    await_a_look(lake)
    stale = {name for name in table.refresh().refs() if name.startswith("lakepin-")}
    findings = lake.lakepin("doctor", NAME, check=False).stdout
    assert stale and all(name in findings for name in stale)


def test_an_index_without_a_stamp_follows_a_rename_although_the_table_had_another(own_service):
    service = own_service(nodes=1)
    lake, tidy = service.lake, {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, frames(0, 300), properties=tidy)
    service.index(table, "--text=notes")
    lake.lakepin("index", "drop", NAME)
    service.index(table, *FRAME_INDEX)
    table = lake.catalog.rename_table(NAME, "robots.second")
    writer.append(table, frames(300, 100))
    check(service, table)


def test_a_restored_and_renamed_table_is_indexed_until_the_original_returns(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    backup, kept = table.metadata_location, writer.append(table, frames(300, 100))
    service.catch_up(table)
    lake.lakepin("keep", NAME, "paper")
    stop(service.indexers[0])
    newest = table.refresh().metadata_location
    point_at(table, backup)
    renamed = lake.catalog.rename_table(NAME, "robots.renamed")
    service.start_indexer(0)
    for first in 400, 500:
        writer.append(renamed, frames(first, 100))
    written = renamed.refresh().metadata_location
    check(service, renamed)
    assert renamed.refresh().metadata_location == written

    original = lake.catalog.register_table(NAME, newest)
    check_exact(service, original, kept, ref="paper")
    for first in 600, 700:
        writer.append(original, frames(first, 100))
    check(service, original)
    eventually(lambda: outcome(service, renamed) == "not_found")
