"""A tag of an earlier release keeps its definition when something is lost after the upgrade.

The archives are written with the binaries of 0.1.0, 0.3.0 and commit bfd5146d:

    PYTHONPATH=tests python tests/formats/test_earlier_tags.py BINARY_010 BINARY_030 BINARY_BFD
"""

import json
import shutil
import sys
import tempfile
from contextlib import chdir
from pathlib import Path

import harness.lake
import harness.service
import pyarrow as pa
import pytest
from changes.catalogs import await_record, copy_catalog, point_at, stop
from changes.checks import index_folder, index_status, outcome, refusal
from formats.histories import MANY_COMMITS, commit, restore_at_own_address, towels
from harness import LAKEPIN, Lake, Service, eventually
from harness.archives import TABLE, restore, save

ARCHIVES = Path(__file__).absolute().parent / "tagged"
# Format 3 knows this for one address, in whatever folder.
SAME_ADDRESS = "sqlite:///catalog.db"


def upgraded(lake, table):
    service = Service(lake, nodes=1, memory="0", disk="0", LAKEPIN_COMMIT_GAP_MS="100")
    eventually(lambda: not index_status(lake, table)["rebuilding"], timeout=60)
    return service


def test_tags_keep_a_definition_that_format_1_forgot_when_the_folder_is_lost(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES / "format-1.tar.gz")
        service = upgraded(lake, table)
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("keep", TABLE, "later", f"--snapshot={table.refs()['paper'].snapshot_id}")
        commit(service, table, MANY_COMMITS)
        await_record(lake, table)
        folder = index_folder(lake, table)
        stop(service.indexers[0])
        shutil.rmtree(folder)
        service.restart_node(0)
        service.start_indexer(0)
        assert [towels(service, ref=tag) for tag in ("paper", "later")] == [1, 1]


def test_a_command_finds_an_index_that_is_upgraded_between_two_of_its_reads(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES / "format-1.tar.gz")
        old_metadata = table.metadata_location
        stop(upgraded(lake, table).indexers[0])
        file = next(lake.objects.rglob(f"{table.metadata.table_uuid}.json"))
        new_registry = file.rename(tmp_path / "registry.json")
        point_at(table, old_metadata)

        registry = {"client": "slow", "key": file.name}
        stall = registry | {"fault": "stall", "methods": ["GET"]}
        later_reads = [stall | {"stall_ms": 0, "times": 1}, stall | {"stall_ms": 2000}]
        lake.store("faults", json=later_reads)
        status = lake.start("status", [LAKEPIN, "index", "status", TABLE], AWS_ACCESS_KEY_ID="slow")
        eventually(lambda: lake.store_stats(**registry)["requests"])
        new_registry.replace(file)
        assert status.wait(timeout=120) == 0


def with_lost_roots(lake, roots, metadata_files):
    """Two snapshots have the forgotten definition, and the first has the tag."""
    table = restore(lake, ARCHIVES / "format-1-history.tar.gz")
    for snapshot in table.snapshots()[:roots]:
        version = table.properties[f"lakepin.version.{snapshot.snapshot_id}"]
        next(lake.objects.rglob(json.loads(version)["root"]["id"])).unlink()
    for earlier in lake.objects.rglob("*.metadata.json"):
        if metadata_files == "deleted" and not table.metadata_location.endswith(earlier.name):
            earlier.unlink()
    return table


@pytest.mark.parametrize(("roots", "metadata_files"), [(1, "deleted"), (2, "kept")])
def test_a_tag_keeps_its_definition_when_its_root_of_format_1_is_lost(
    tmp_path, roots, metadata_files
):
    with Lake(tmp_path, commits=True) as lake:
        table = with_lost_roots(lake, roots, metadata_files)
        assert towels(upgraded(lake, table), ref="paper") == 1


def check_refused_until_kept_again(lake, table):
    service = upgraded(lake, table)
    assert towels(service) == 2
    refused = refusal(service, table, snapshot={"ref": "paper"}, count=True)
    assert refused.code == "not_found" and "lakepin keep" in refused.message
    assert "no: run `lakepin keep`" in lake.lakepin("keep", TABLE, "--list").stdout
    lake.lakepin("index", "bind", TABLE)
    lake.lakepin("keep", TABLE, "paper", f"--snapshot={table.refs()['paper'].snapshot_id}")
    assert towels(service, ref="paper") == 2


def test_a_tag_is_refused_when_nothing_holds_its_definition(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        check_refused_until_kept_again(lake, with_lost_roots(lake, 2, "deleted"))


def test_a_tag_is_refused_when_its_entry_of_format_1_is_lost(tmp_path):
    """The record lists only the latest versions, and the log with the others may be lost."""
    with Lake(tmp_path, commits=True) as lake:
        table = with_lost_roots(lake, 0, "deleted")
        entries = [f"lakepin.version.{it.snapshot_id}" for it in table.snapshots()[:2]]
        table.transaction().remove_properties(*entries).commit_transaction()
        check_refused_until_kept_again(lake, table)


@pytest.mark.parametrize("is_released", [False, True])
def test_a_backup_from_before_the_upgrade_brings_back_the_unreleased_tags(tmp_path, is_released):
    with chdir(tmp_path), Lake(tmp_path, catalog_uri=SAME_ADDRESS, commits=True) as lake:
        table, tags = restore(lake, ARCHIVES / "format-3.tar.gz"), ("paper", "head")
        copy_catalog(lake, "catalog", "backup")
        service = upgraded(lake, table)
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--stem=notes", "--filter=id", "--wait")
        older = table.refresh().refs()["paper"].snapshot_id
        table.manage_snapshots().rollback_to_snapshot(older).commit()
        service.catch_up(table)
        for tag in tags:
            if is_released:
                lake.lakepin("keep", TABLE, tag, "--release")
            else:
                table.refresh().manage_snapshots().remove_tag(tag).commit()
        commit(service, table)
        state = index_folder(lake, table) / "state.json"
        eventually(lambda: '"kept":[]' in state.read_text())
        await_record(lake, table)
        copy_catalog(lake, "backup", "catalog")
        service.restart_node(0)
        if is_released:
            assert {outcome(service, table, snapshot={"ref": it}) for it in tags} == {"not_found"}
        else:
            assert [towels(service, ref=tag) for tag in tags] == [1, 1]


@pytest.mark.parametrize("is_bound", [True, False])
def test_a_tag_that_was_set_anew_has_the_words_that_the_upgrade_found(tmp_path, is_bound):
    """B162."""
    with Lake(tmp_path, commits=True) as lake:
        load = restore_at_own_address if is_bound else restore
        table, paper = load(lake, ARCHIVES / "format-5.tar.gz"), {"ref": "paper"}
        service = Service(lake, nodes=1, indexers=0, LAKEPIN_COMMIT_GAP_MS="100")
        assert outcome(service, table, snapshot=paper) == "ok"
        service.start_indexer(0)
        commit(service, table)
        assert towels(service, **paper) == 2
        point_at(table, table.properties["backup"])
        assert towels(service, **paper) == 2
        commit(service, table.refresh(), 2)
        assert towels(service, **paper) == 2


def write_archive(binary, name, history, with_history=False):
    harness.lake.LAKEPIN = harness.service.LAKEPIN = binary
    with (
        tempfile.TemporaryDirectory() as folder,
        chdir(folder),
        Lake(folder, catalog_uri=SAME_ADDRESS, commits=True) as lake,
    ):
        service = Service(lake, nodes=1)
        rows = pa.table({"id": [1, 2], "notes": ["two towels", "one towel"]})
        table = lake.create_table(TABLE, rows)
        service.index(table, "--text=notes")
        history(service, table)
        stop(service.indexers[0])
        service.close()
        save(lake, table, ARCHIVES / name, with_history)


def altered_after_the_tag(service, table):
    service.lake.lakepin("keep", TABLE, "paper")
    commit(service, table)
    service.lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")


def altered_two_commits_later(service, table):
    service.lake.lakepin("keep", TABLE, "paper")
    commit(service, table, 2)
    service.lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")


def altered_before_the_tags(service, table):
    service.lake.lakepin("index", "alter", TABLE, "--add-filter=id", "--wait")
    commit(service, table)
    service.lake.lakepin("keep", TABLE, "paper")
    commit(service, table, MANY_COMMITS)
    service.lake.lakepin("keep", TABLE, "head")
    await_record(service.lake, table)


def set_anew_after_an_alter(service, table):
    def change(edit):
        before = notes()
        edit(table.refresh().manage_snapshots()).commit()
        eventually(lambda: notes() != before)

    def notes():
        text = next(service.lake.objects.rglob(f"{table.metadata.table_uuid}.json")).read_text()
        return text.count('"seen"'), text.count('"gone_at_ms"')

    head = table.current_snapshot().snapshot_id
    change(lambda it: it.create_tag(head, "paper"))
    backup = table.metadata_location
    service.lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")
    change(lambda it: it.remove_tag("paper"))
    change(lambda it: it.create_tag(head, "paper"))
    assert towels(service, ref="paper") == 2
    stop(service.indexers[0])
    table.refresh().transaction().set_properties(backup=backup).commit_transaction()


if __name__ == "__main__":
    write_archive(sys.argv[1], "format-1.tar.gz", altered_after_the_tag)
    write_archive(sys.argv[1], "format-1-history.tar.gz", altered_two_commits_later, True)
    write_archive(sys.argv[2], "format-3.tar.gz", altered_before_the_tags)
    write_archive(sys.argv[3], "format-5.tar.gz", set_anew_after_an_alter, True)
