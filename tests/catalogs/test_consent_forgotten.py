"""L380 to L382: what has ended a consent to commits is not forgotten."""

import shutil

import pytest
from changes import writer
from changes.catalogs import NAME, await_record, outlast_the_log, point_at, stop
from changes.checks import index_folder, index_status, path_of, pins
from harness import Service, eventually, frames

OLD_TRINO = {"trino_query_id": "20240101_000000_00001_abcde"}
in_both_formats = pytest.mark.parametrize("consenting", ["1", "2"], indirect=True)


@pytest.fixture
def consenting(own_lake, request):
    """A table with the consent, and its service, whose indexer is stopped."""
    own_lake.commits, properties = False, {"format-version": getattr(request, "param", "2")}
    table = own_lake.create_table(NAME, frames(0, 50), properties=properties)
    service = Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    await_record(own_lake, table)
    stop(service.indexers[0])
    return table, service


def restore(backup, home):
    shutil.rmtree(home)
    shutil.copytree(backup, home)


def write_as(table, summary, branch="main"):
    """Returns the snapshot. Another write follows, so that it can expire."""
    table.refresh().append(frames(50, 10), snapshot_properties=summary, branch=branch)
    written = table.snapshot_by_name(branch).snapshot_id
    table.refresh().append(frames(60, 10), branch=branch)
    return written


def expire(table, snapshot):
    table.refresh().maintenance.expire_snapshots().by_id(snapshot).commit()


def write_on_a_branch_and_expire(table, summary):
    """Returns the metadata files that show the snapshot. No version of `main` needs them."""
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_branch(head, "backfill").commit()
    expire(table, write_as(table, summary, "backfill"))
    return [entry.metadata_file for entry in table.refresh().metadata.metadata_log[-2:]]


def is_committed_to(table, service):
    table.refresh().append(frames(70, 10))
    written = table.metadata_location
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    service.catch_up(table)
    return table.refresh().metadata_location != written


def pattern_of(files):
    return "|".join(file.rpartition("/")[2] for file in files)


@pytest.mark.parametrize("is_lost", [False, True], ids=["restore", "loss"])
def test_a_suspension_outlasts_a_restore(own_lake, consenting, tmp_path, is_lost):
    table, service = consenting
    home = index_folder(own_lake, table).parents[1]
    shutil.copytree(home, tmp_path / "backup")
    trinos = write_as(table, OLD_TRINO)
    assert not is_committed_to(table, service)
    stop(service.indexers[0])
    expire(table, trinos)
    assert not index_status(own_lake, table)["commits"]
    shutil.rmtree(home)
    if not is_lost:
        shutil.copytree(tmp_path / "backup", home)
    assert not is_committed_to(table, service)
    eventually(lambda: not index_status(own_lake, table)["commits"])


@in_both_formats
@pytest.mark.parametrize("story", ["plain", "rolled back", "beyond the log"])
def test_an_old_trinos_snapshot_suspends_it_although_it_expired_unseen(own_lake, consenting, story):
    table, service = consenting
    first = table.refresh().metadata.current_snapshot_id
    trinos = write_as(table, OLD_TRINO)
    if story == "rolled back":
        undone = table.metadata.current_snapshot_id
        table.manage_snapshots().set_current_snapshot(snapshot_id=first).commit()
        expire(table, undone)
    expire(table, trinos)
    if story == "beyond the log":
        outlast_the_log(table)
    assert not is_committed_to(table, service)
    assert "Trino" in own_lake.lakepin("doctor", NAME, check=False).stdout
    own_lake.lakepin("index", "commits", NAME, "on")
    head = writer.append(table, frames(80, 10))
    service.catch_up(table)
    assert head in pins(table)


@in_both_formats
def test_no_command_commits_after_such_a_snapshot(own_lake, consenting):
    table, _ = consenting
    own_lake.lakepin("keep", NAME, "paper")
    expire(table, write_as(table, OLD_TRINO))
    written = table.refresh().metadata_location
    assert "Trino" in own_lake.lakepin("keep", NAME, "poster", check=False).stderr
    for verb, flag in [("alter", "--text=notes"), ("drop", "--force")]:
        assert "on` or `off" in own_lake.lakepin("index", verb, NAME, flag, check=False).stderr
    assert "its tag stays" in own_lake.lakepin("keep", NAME, "paper", "--release").stdout
    own_lake.lakepin("index", "bind", NAME)
    assert table.refresh().metadata_location == written
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id", "--commits")
    own_lake.lakepin("index", "alter", NAME, "--text=notes")


def test_a_restored_catalog_hides_none_by_giving_out_its_numbers_again(own_lake, consenting):
    table, _ = consenting
    backup = table.refresh().metadata_location
    write_as(table, {})
    own_lake.lakepin("index", "commits", NAME, "on")
    point_at(table, backup)
    expire(table, write_as(table, OLD_TRINO))
    written = table.refresh().metadata_location
    own_lake.lakepin("index", "bind", NAME)
    assert table.refresh().metadata_location == written


@pytest.mark.parametrize("summary", [{}, OLD_TRINO], ids=["another writer", "old trino"])
def test_versions_go_on_without_commits_while_the_past_cannot_be_read(
    own_lake, consenting, summary
):
    table, service = consenting
    files = write_on_a_branch_and_expire(table, summary)
    own_lake.store("faults", [{"fault": "unavailable", "key": pattern_of(files)}])
    assert not is_committed_to(table, service)
    written = table.metadata_location
    refused = own_lake.lakepin("index", "alter", NAME, "--text=notes", check=False)
    assert "which engines wrote" in refused.stderr and table.refresh().metadata_location == written
    own_lake.store("faults", [])
    if summary:
        eventually(lambda: not index_status(own_lake, table)["commits"])
        assert table.refresh().metadata_location == written
    else:
        eventually(lambda: table.metadata.current_snapshot_id in pins(table))


@in_both_formats
def test_no_file_is_judged_again_after_a_commit(own_lake, consenting):
    table, service = consenting
    files = write_on_a_branch_and_expire(table, {})
    assert is_committed_to(table, service)
    await_record(own_lake, table)
    stop(service.indexers[0])
    own_lake.store("faults", [{"fault": "unavailable", "key": pattern_of(files)}])
    own_lake.lakepin("index", "alter", NAME, "--text=notes")


def test_the_limit_is_a_snapshot_of_which_no_file_is_left_to_tell(own_lake, consenting):
    """Both writers then leave the same lake, and one of them must not end the commits."""
    table, service = consenting

    def telling_files():
        files = [own_lake.folder / "catalog.db", *own_lake.objects.rglob("*")]
        return {it for it in files if it.is_file() and b"trino_query_id" in it.read_bytes()}

    files = {path_of(own_lake, it) for it in write_on_a_branch_and_expire(table, OLD_TRINO)}
    assert telling_files() == files
    for file in files:
        file.unlink()
    assert is_committed_to(table, service)


def test_a_restore_does_not_bring_back_that_of_a_dropped_index(own_lake, consenting, tmp_path):
    table, _ = consenting
    home = index_folder(own_lake, table).parents[1]
    own_lake.lakepin("index", "drop", NAME)
    shutil.copytree(home, tmp_path / "backup")
    own_lake.lakepin("index", "bind", NAME)
    own_lake.lakepin("index", "commits", NAME, "off")
    written = table.refresh().metadata_location
    restore(tmp_path / "backup", home)
    own_lake.lakepin("index", "bind", NAME)
    now = table.refresh().metadata_location
    assert now == written, "it has committed"
