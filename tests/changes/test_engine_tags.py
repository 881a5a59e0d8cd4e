"""An engine's tag is searched only with the definition that `keep` has noted for it."""

import shutil

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import NAME, ReadOnly, stop
from changes.checks import index_folder, index_status, outcome, refusal
from formats.histories import towels
from harness import Service, eventually, kept_tag

PAPER = {"ref": "paper"}
FIRST = "--index-location=s3://lake/first"
both_modes = pytest.mark.parametrize("commits", [False, True], ids=["no commits", "commits"])


def begin(own_service, *flags, commits=False):
    service = own_service(nodes=1)
    service.lake.commits = commits
    table = service.lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes", *flags)
    return service, service.lake, table


def tag(table, name="paper", **options):
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, name, **options).commit()


def stem(service):
    service.lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    eventually(lambda: towels(service) == 2)


def check_refused(service, table=NAME):
    refused = refusal(service, table, snapshot=PAPER)
    assert refused.code == "not_found" and "lakepin keep" in refused.message


def test_it_is_kept_and_released_without_a_commit(own_service):
    service, lake, table = begin(own_service)
    head = table.metadata.current_snapshot_id
    refused = lake.lakepin("keep", NAME, "paper", check=False)
    assert refused.returncode == 2 and f"CREATE TAG `paper` AS OF VERSION {head}" in refused.stderr
    tag(table)
    writer.append(table, pa.table({"notes": ["towels"]}))
    service.catch_up(table)
    metadata = table.refresh().metadata_location
    check_refused(service)
    assert "no: run `lakepin keep`" in lake.lakepin("keep", NAME, "--list").stdout
    for _ in range(2):
        assert f"kept snapshot {head}" in lake.lakepin("keep", NAME, "paper").stdout
    assert towels(service, **PAPER) == 1
    lake.lakepin("index", "alter", NAME, "--stem=notes", "--wait")
    assert towels(service, **PAPER) == 1
    advice = lake.lakepin("keep", NAME, "paper", "--release").stdout
    assert "with an engine" in advice and "two tags of your own" in advice
    check_refused(service)
    advice = lake.lakepin("keep", NAME, "paper", "--release", check=False).stderr
    assert "use an engine" in advice and "two tags of your own" in advice
    assert table.refresh().metadata_location == metadata


@pytest.mark.parametrize("story", ["plain", "moved", "set by keep"])
def test_a_name_blocks_the_drop_only_until_it_is_released(own_service, story):
    """B440."""
    _, lake, table = begin(own_service, commits=story == "set by keep")
    kept_tag(lake, table, "paper")
    if story == "moved":
        writer.append(table, pa.table({"notes": ["cup"]}))
        tag(table)
    elif story == "set by keep":
        lake.lakepin("index", "commits", NAME, "off")
    tag(table, "never-kept")
    assert "kept snapshots paper:" in lake.lakepin("index", "drop", NAME, check=False).stderr
    lake.lakepin("keep", NAME, "paper", "--release")
    lake.lakepin("index", "drop", NAME)
    assert table.refresh().refs().keys() >= {"paper", "never-kept"}


def test_a_node_gives_it_the_new_words_as_soon_as_it_is_kept_anew(own_service):
    service, lake, table = begin(own_service)
    kept_tag(lake, table, "paper")
    stem(service)
    stop(service.indexers[0])
    assert towels(service, **PAPER) == 1
    lake.lakepin("keep", NAME, "paper", "--release")
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, **PAPER) == 2


@both_modes
def test_keep_makes_it_endless_or_says_when_it_may_age_out(own_service, commits):
    _, lake, table = begin(own_service, commits=commits)
    tag(table, max_ref_age_ms=3_600_000)
    assert ("may remove its tag" in lake.lakepin("keep", NAME, "paper").stdout) == (not commits)
    assert (table.refresh().refs()["paper"].max_ref_age_ms > 2**62) == commits


def test_a_search_keeps_it_if_it_is_on_the_snapshot_that_was_read(own_service):
    service, lake, table = begin(own_service)
    search = "search", NAME, f"--url={service.urls[0]}", "--text=towels", "--keep=paper"
    assert "CREATE TAG" in lake.lakepin(*search, check=False).stderr
    tag(table)
    lake.lakepin(*search)
    assert towels(service, **PAPER) == 1


@both_modes
def test_a_moved_tag_is_kept_anew_and_has_its_old_words_when_it_moves_back(own_service, commits):
    service, lake, table = begin(own_service, commits=commits)
    first = table.metadata.current_snapshot_id
    kept_tag(lake, table, "paper")
    stem(service)
    writer.append(table, pa.table({"notes": ["cup"]}))
    tag(table)
    check_refused(service)
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, **PAPER) == 2
    table.refresh().manage_snapshots().create_tag(first, "paper").commit()
    assert towels(service, **PAPER) == 1


def test_a_lost_tag_that_an_engine_brings_back_has_its_own_words(own_service):
    """W201."""
    service, lake, table = begin(own_service)
    kept_tag(lake, table, "paper")
    stem(service)
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    writer.append(table, pa.table({"notes": ["cup"]}))
    service.catch_up(table)
    assert index_status(lake, table)["lost_tags"] == ["paper"]
    first = table.refresh().current_snapshot().parent_snapshot_id
    assert f"AS OF VERSION {first}" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    kept_tag(lake, table, "paper", first)
    assert towels(service, **PAPER) == 1


@both_modes
@pytest.mark.parametrize("place", [[], [FIRST]], ids=["beside the table", "elsewhere"])
def test_it_does_not_take_the_words_of_a_new_index(own_service, place, commits):
    """W176. Without commits, an index that lies elsewhere leaves no trace."""
    service = own_service(nodes=1, **{"LAKEPIN_INDEX_LOCATION": "s3://lake/first"} if place else {})
    lake, lake.commits = service.lake, commits
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    service.index(table, "--text=notes", *place)
    kept_tag(lake, table, "paper", None, *place)
    assert towels(service, **PAPER) == 1
    service.close()
    lake.lakepin("index", "drop", NAME, "--force", *place)
    service, lake.commits = own_service(nodes=1), True
    service.index(table, "--text=notes", "--stem=notes")
    check_refused(service)
    lake.lakepin("keep", NAME, "paper")
    assert towels(service, **PAPER) == 2


@pytest.mark.parametrize("still_denies", [True, False])
def test_nor_if_the_catalog_has_denied_the_earlier_indexs_commits(own_lake, still_denies):
    """W176 and W222."""
    lake, catalog = own_lake, ReadOnly(own_lake.catalog)
    table = lake.create_table(NAME, pa.table({"notes": ["towel", "towels"]}))
    tag(table)
    with catalog.serving() as lake.environment["LAKEPIN_CATALOG"]:
        lake.lakepin("index", "create", NAME, "--text=notes", FIRST)
        lake.lakepin("index", "drop", NAME, "--force", "--unwitnessed", FIRST)
        if not still_denies:
            catalog.refusal = None
        with Service(lake, nodes=1) as service:
            service.index(table, "--text=notes", "--stem=notes")
            check_refused(service)
            lake.lakepin("keep", NAME, "paper")
            assert towels(service, **PAPER) == 2


def test_a_copy_that_takes_the_originals_name_does_not_get_its_words(own_service):
    service, lake, table = begin(own_service)
    copy = lake.catalog.register_table("robots.copy", table.metadata_location)
    service.index(copy, "--text=notes", "--stem=notes")
    own = index_status(lake, copy)["id"]
    kept_tag(lake, copy, "paper")
    assert towels(service, "robots.copy", **PAPER) == 2
    lake.catalog.rename_table(NAME, "robots.former")
    lake.catalog.rename_table("robots.copy", NAME)
    service.restart_node(0)
    check_refused(service)
    lake.lakepin("index", "bind", NAME, f"--index={own}")
    service.restart_node(0)
    assert towels(service, **PAPER) == 2


def test_a_copy_that_borrows_the_index_changes_no_note_of_its_original(own_service):
    service, lake, table = begin(own_service)
    kept_tag(lake, table, "paper")
    lake.catalog.register_table("robots.copy", table.metadata_location)
    assert lake.lakepin("keep", "robots.copy", "paper", "--release", check=False).returncode
    assert towels(service, **PAPER) == 1


def test_it_is_refused_once_the_index_is_restored_to_before_its_alter(own_service, tmp_path):
    service, lake, table = begin(own_service)
    folder = index_folder(lake, table).parents[1]
    stop(service.indexers[0])
    shutil.copytree(folder, backup := tmp_path / "backup")
    service.start_indexer(0)
    stem(service)
    writer.append(table, pa.table({"notes": ["cup"]}))
    kept_tag(lake, table, "paper")
    assert towels(service, **PAPER) == 2
    service.close()
    shutil.rmtree(folder)
    shutil.copytree(backup, folder)
    service = own_service(nodes=1)
    service.catch_up(table)
    assert towels(service) == 1
    assert outcome(service, table, snapshot=PAPER) == "not_found"
