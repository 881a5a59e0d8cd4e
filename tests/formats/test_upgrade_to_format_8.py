"""An index that release 0.6.0 has upgraded and decided on keeps all of that, and its indexers go on
until they are stopped.

The archive is written with that release's binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/test_upgrade_to_format_8.py
"""

import json
import tempfile
from pathlib import Path

import pytest
from changes.catalogs import await_record, second_address, stop
from changes.checks import has_no_index, index_folder, index_status, outcome
from changes.test_restored_indexes import back_up
from formats import test_format_6
from formats.histories import COPY, commit, readdress, recorded_address, towels
from formats.test_format_6 import formats, tag
from formats.test_old_indexers import old_indexer
from harness import Lake, Service, eventually
from harness.archives import TABLE, register, save

ARCHIVE = Path(__file__).absolute().parent / "tagged" / "format-7-5d73a019.tar.gz"
# Release 0.5.0 served the engines' tags `after` and `before`, of which the second has gone since.
TOWELS = {"kept": 1, "after": 2, "unseen": 2, "new": 2}
RELEASES = {6: test_format_6.ARCHIVE, 7: ARCHIVE}


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def at_own_address(lake, archive):
    table = register(lake, archive)
    readdress(lake, recorded_address(table.properties), lake.catalog_uri)
    return table.refresh()


def imports(lake):
    return [it for it in lake.lakepin("index", "folders", TABLE).stdout.split() if "import" in it]


def registration(lake, table):
    (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
    return json.loads(registry.read_text())["indexes"][0]


def test_it_opens_whole_and_keeps_the_engines_tags_that_it_serves(lake):
    """W613."""

    def check():
        assert {name: towels(service, ref=name) for name in TOWELS} == TOWELS
        assert outcome(service, TABLE, snapshot={"ref": "during"}) == "not_found"
        assert imports(lake) == ["s3://lake/imports"] and index_status(lake, table)["commits"]
        lake.lakepin("verify", TABLE)

    table, service = at_own_address(lake, ARCHIVE), Service(lake, nodes=1, indexers=0)
    check()
    assert formats(lake, table) == [7, 7, 7]
    service.start_indexer(0)
    commit(service, table)
    assert formats(lake, table) == [8, 8, 8]
    check()
    assert index_status(lake, table)["lost_tags"] == ["before", "lost"]
    table.refresh().manage_snapshots().remove_tag("after").commit()
    assert index_status(lake, table)["lost_tags"] == ["after", "before", "lost"]
    lake.lakepin("keep", TABLE, "before")
    assert towels(service, ref="before") == 1


def test_a_backup_of_format_7_undoes_nothing_that_an_indexer_knows(lake):
    table = at_own_address(lake, ARCHIVE)
    restore, service = back_up(lake, table), Service(lake, nodes=1)
    commit(service, table)
    lake.lakepin("index", "commits", TABLE, "off")
    lake.lakepin("index", "folders", TABLE, "--remove=s3://lake/imports")
    commit(service, table, 2)
    # The backup has the lease of the old indexer, which the restore dates anew.
    (work := index_folder(lake, table) / "work/7").mkdir(exist_ok=True)
    (work / "planner").write_bytes(b"a lease")
    restore()
    eventually(lambda: formats(lake, table) == [8, 8, 8])
    assert not imports(lake) and registration(lake, table)["binding"]["commits"] == "off"


@pytest.mark.parametrize("format", RELEASES)
def test_off_tells_the_old_release_in_its_format_that_the_stamp_goes(lake, format):
    """H631."""
    table = at_own_address(lake, RELEASES[format])
    before = formats(lake, table)
    with old_indexer(index_folder(lake, table) / f"work/{format}"):
        # The archive was written beside another database.
        lake.lakepin("index", "commits", TABLE, "off", "--unwitnessed")
    binding = registration(lake, table)["binding"]
    assert formats(lake, table) == before and "lakepin.index" not in table.refresh().properties
    assert not binding["is_stamped"] and (binding["commits"] == "off") == (format == 7)
    assert not has_no_index(lake, TABLE, f"--catalog={second_address(lake)}")


@pytest.mark.parametrize("format", RELEASES)
def test_no_create_on_a_copy_stops_the_old_indexers_of_its_original(lake, format):
    """H632."""
    table = at_own_address(lake, RELEASES[format])
    before, work = formats(lake, table), index_folder(lake, table) / f"work/{format}"
    lake.catalog.register_table(COPY, table.metadata_location)
    create = "index", "create", COPY, "--text=notes"
    with old_indexer(work):
        assert "earlier release" in lake.lakepin(*create, check=False).stderr
    assert formats(lake, table) == before
    (work / "planner").unlink()
    lake.lakepin(*create)


def test_an_on_that_waited_in_a_backup_stamps_no_table_after_an_off(lake):
    """L612."""
    table = at_own_address(lake, RELEASES[6])
    lake.lakepin("index", "commits", TABLE, "on")
    restore = back_up(lake, table)
    lake.lakepin("index", "commits", TABLE, "off")
    restore()
    written, folder = table.refresh().metadata_location, index_folder(lake, table)
    Service(lake, nodes=0)
    eventually(lambda: not (folder / "commits.json").exists())
    assert table.refresh().metadata_location == written


def write_archive():
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        table = at_own_address(lake, test_format_6.ARCHIVE)
        lake.lakepin("index", "commits", TABLE, "on")
        service = Service(lake, nodes=1, LAKEPIN_COMMIT_GAP_MS="100")
        commit(service, table)
        tag(table, "new")
        lake.lakepin("keep", TABLE, "new")
        lake.lakepin("index", "folders", TABLE, "--add=s3://lake/imports", "--add=s3://lake/import")
        lake.lakepin("index", "folders", TABLE, "--remove=s3://lake/import")
        table.refresh().manage_snapshots().remove_tag("before").commit()
        commit(service, table)
        await_record(lake, table)
        stop(service.indexers[0])
        service.close()
        save(lake, table, ARCHIVE, with_history=True)


if __name__ == "__main__":
    write_archive()
