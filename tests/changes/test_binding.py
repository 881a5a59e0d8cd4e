"""Where two histories leave the same tables, the index stays with its name until `index bind`."""

import shutil

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    ReadOnly,
    Tagless,
    await_record,
    copy_catalog,
    indexed,
    outlast_the_log,
    point_at,
    rename_together,
    replace,
    stop,
)
from changes.checks import (
    check,
    check_exact,
    check_needs_binding,
    has_no_index,
    index_folder,
    index_status,
    nothing_rebuilt,
    outcome,
    refusal,
)
from harness import FRAME_INDEX, eventually, frames

BY_VIDEO = {"filter": "video_uri LIKE 's3%'"}
BY_KEY = {"filter": "frame_id < 20", "count": True}


@pytest.mark.parametrize("is_stamped", [True, False], ids=["a fresh copy", "a bare copy"])
def test_after_a_swap_the_name_has_the_index_and_bind_moves_it(own_service, is_stamped):
    service = own_service(nodes=1)
    lake, table = service.lake, service.lake.create_table(NAME, frames(0, 300))
    bare, kept = table.metadata_location, table.metadata.current_snapshot_id
    service.index(table, *FRAME_INDEX)
    lake.lakepin("keep", NAME, "paper")
    stop(service.indexers[0])
    lake.catalog.register_table(
        "robots.copy", table.refresh().metadata_location if is_stamped else bare
    )
    rename_together(lake, frames="aside", copy="frames")
    service.start_indexer(0)
    copy, original = map(lake.catalog.load_table, [NAME, "robots.aside"])
    writer.append(copy, frames(300, 100))
    check(service, copy)
    assert "lakepin index bind" in refusal(service, original).message

    with nothing_rebuilt(lake):
        lake.lakepin("index", "bind", "robots.aside")
        check(service, original)
        check_exact(service, original, kept, ref="paper")
    eventually(lambda: outcome(service, copy) == "not_found")
    writer.append(original, frames(400, 100))
    check(service, original)


def test_a_table_that_is_restored_and_renamed_is_served_and_bind_resumes_indexing(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    backup = table.metadata_location
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    stop(service.indexers[0])
    point_at(table, backup)
    renamed = lake.catalog.rename_table(NAME, "robots.renamed")
    with nothing_rebuilt(lake):
        service.start_indexer(0)
        check(service, renamed)
        refused = lake.lakepin("index", "alter", "robots.renamed", "--remove=notes", check=False)
        assert refused.returncode == 2 and "lakepin index bind" in refused.stderr
        # It might as well be a backup whose original has moved to another catalog.
        assert renamed.refresh().metadata_location == backup
        lake.lakepin("index", "bind", "robots.renamed")
        check(service, renamed)
    writer.append(renamed, frames(400, 100))
    check(service, renamed)


def test_an_unindexed_copy_that_takes_the_name_gets_the_index_as_a_restore_would(
    own_lake, own_service
):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 300))
    with Tagless(lake.catalog).serving() as lake.environment["LAKEPIN_CATALOG"]:
        service = own_service(nodes=1)
        service.index(table, *FRAME_INDEX)
        folder = index_folder(lake, table)
        stop(service.indexers[0])
        lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
        lake.lakepin("index", "commits", "robots.copy", "off")
        lake.catalog.drop_table(NAME)
        outlast_the_log(copy := lake.catalog.rename_table("robots.copy", NAME))
        assert index_folder(lake, copy) == folder
        replace(copy)
        service.start_indexer(0)
        check(service, copy)
        assert index_folder(lake, copy) == folder


@pytest.mark.parametrize("is_gone", [True, False], ids=["original gone", "original renamed"])
def test_a_copy_does_not_get_its_originals_index_by_dropping_its_own(own_service, is_gone):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder = index_folder(lake, table)
    copy = lake.catalog.register_table("robots.copy", table.metadata_location)
    service.index(copy, "--filter=frame_id")
    stop(service.indexers[0])
    rename_together(lake, frames="aside", copy="frames")
    if is_gone:
        lake.catalog.drop_table("robots.aside")
    lake.lakepin("index", "drop", NAME)
    assert has_no_index(lake, NAME)
    assert is_gone or index_folder(lake, "robots.aside") == folder


def test_a_table_that_is_restored_to_a_dropped_index_has_the_later_one_of_its_name(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    backup, first = table.metadata_location, index_status(lake, table)["id"]
    lake.lakepin("index", "drop", NAME)
    point_at(table, backup)
    lake.catalog.rename_table(NAME, "robots.aside")
    service.index(lake.catalog.register_table(NAME, backup), "--filter=frame_id")
    later = index_status(lake, NAME)["id"]
    stop(service.indexers[0])
    lake.catalog.drop_table(NAME)
    replace(table := lake.catalog.rename_table("robots.aside", NAME))
    service.start_indexer(0)
    assert index_status(lake, table)["id"] == later
    check(service, table, [BY_KEY])
    assert outcome(service, table, text={"query": "cup"}) == "bad_request"

    lake.lakepin("index", "bind", NAME, f"--index={first}")
    eventually(lambda: outcome(service, table, text={"query": "cup"}) == "ok")
    check(service, table)


def test_bind_chooses_between_a_renamed_table_and_an_equally_fresh_copy(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    copy = lake.catalog.register_table("robots.copy", table.metadata_location)
    renamed = lake.catalog.rename_table(NAME, "robots.renamed")
    for twin in (copy, renamed):
        check(service, twin)
        done = lake.lakepin("index", "alter", ".".join(twin.name()), "--remove=notes", check=False)
        assert done.returncode == 2 and "lakepin index bind" in done.stderr
    lake.lakepin("index", "bind", "robots.renamed")
    writer.append(renamed, frames(300, 100))
    check(service, renamed)
    assert has_no_index(lake, copy)


def test_bind_does_not_guess_among_indexes(own_lake):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    assert lake.lakepin("index", "bind", NAME, check=False).returncode == 3
    for name in ("robots.trial", "robots.bare"):
        lake.catalog.register_table(name, table.metadata_location)
    ids = []
    for name in (NAME, "robots.trial"):
        lake.lakepin("index", "create", name, "--filter=frame_id")
        ids.append(index_status(lake, name)["id"])
    refused = lake.lakepin("index", "bind", "robots.bare", check=False)
    assert refused.returncode == 2 and all(it in refused.stderr for it in [*ids, "--index"])
    assert lake.lakepin(
        "index", "bind", "robots.bare", f"--index={'0' * 32}", check=False
    ).returncode
    assert has_no_index(lake, "robots.bare")
    lake.lakepin("index", "bind", "robots.bare", f"--index={ids[1]}")
    assert [index_status(lake, name)["id"] for name in (NAME, "robots.bare")] == ids
    assert has_no_index(lake, "robots.trial")


@pytest.mark.parametrize("flags", [[], ["--add"]], ids=["instead", "as well"])
def test_bind_retires_the_other_addresses_unless_it_adds_one(own_lake, flags):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    moved = f"--catalog={copy_catalog(lake, 'catalog', 'moved')}"

    def findings():
        return lake.lakepin("doctor", NAME, moved, "--json", check=False).stdout

    assert "lakepin index bind" in findings()
    lake.lakepin("index", "bind", NAME, moved, *flags)
    assert "index bind" not in findings()
    lake.lakepin("index", "alter", NAME, "--add-filter=model", moved)
    assert "model" in str(index_status(lake, table))
    if flags:
        lake.lakepin("index", "alter", NAME, "--add-filter=video_uri")
    else:
        check_needs_binding(lake, table)


def test_an_alter_holds_at_every_address_although_the_table_never_changes(own_lake, own_service):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 300))
    catalog = ReadOnly(lake.catalog)
    with catalog.serving() as lake.environment["LAKEPIN_CATALOG"], catalog.serving() as second:
        service = own_service(nodes=1)
        service.index(table, *FRAME_INDEX)
        stop(service.indexers[0])
        service.start_indexer(0, LAKEPIN_CATALOG=second)
        lake.lakepin("index", "bind", NAME, at_second := f"--catalog={second}")
        lake.lakepin(
            "index", "alter", NAME, "--add-filter=video_uri", "--wait", "--unwitnessed", at_second
        )
        eventually(lambda: outcome(service, table, **BY_VIDEO) == "ok")
        stop(service.indexers[0])
        service.start_indexer(0)
        writer.append(table, frames(300, 100))
        check(service, table, [BY_VIDEO])


@pytest.mark.parametrize("loss", ["no registry", "an older registry", "nothing left"])
def test_the_record_in_the_table_heals_the_registry(own_service, loss):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    folder, kept = index_folder(lake, table), table.metadata.current_snapshot_id
    registry = folder.parents[1] / f"{table.metadata.table_uuid}.json"
    older = registry.read_bytes()
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("index", "alter", NAME, "--metric=l2", "--wait")
    await_record(lake, table)
    stop(service.indexers[0])
    registry.write_bytes(older) if loss == "an older registry" else registry.unlink()
    if loss == "nothing left":
        shutil.rmtree(registry.parent)
    service.restart_node(0)
    service.start_indexer(0)
    writer.append(table, frames(300, 100))
    check(service, table, metric="l2")
    # Until a version with lost files is built again, its queries get a code that clients retry.
    passing = {"index_behind"} | ({"store_unavailable"} if loss == "nothing left" else set())
    first = eventually(lambda: {outcome(service, table, snapshot={"ref": "paper"})} - passing)
    assert first == {"ok"}
    check_exact(service, table, kept, ref="paper")
    assert index_folder(lake, table) == folder and registry.read_bytes() != older
