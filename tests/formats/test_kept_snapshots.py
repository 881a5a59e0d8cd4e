"""Kept snapshots and a long history outlive an upgrade, and an alter after it.

The archive is written with the release's own binary:

    PYTHONPATH=tests python tests/formats/test_kept_snapshots.py tests/formats/kept/format-N.tar.gz
"""

import sys
import tempfile
from pathlib import Path

import pytest
from changes.catalogs import await_a_look
from changes.checks import index_folder
from formats.histories import ARCHIVES, restore_at_own_address, resume, serve
from harness import FRAME_INDEX, Lake, Oracle, Service, eventually, frames
from harness.archives import TABLE, restore, save
from harness.job import behind_rest

REQUEST = {"text": {"query": "cup"}, "filter": "model = 'v7'", "count": True}
KEPT = sorted(Path(__file__).parent.glob("kept/*.tar.gz"))
# The first of those, after release 0.4.0 has built it again.
REBUILT = ARCHIVES / "rebuilt.tar.gz"
# From format 5 on, `keep` gives each tag an endless age of its own.
UNSEALED = [archive for archive in KEPT if archive.name < "format-5"]


@pytest.mark.parametrize("archive", [*KEPT, REBUILT], ids=lambda p: p.name)
def test_kept_snapshots_outlive_an_upgrade(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        if archive == REBUILT:
            resume(lake, "rebuilt")
        else:
            restore_at_own_address(lake, archive)
        table = lake.catalog.load_table(TABLE)
        service = serve(lake, archive, 2, memory="0", disk="0", LAKEPIN_HOLD_SECONDS="2")

        def check(snapshot, **choice):
            answer = service.search(table, **REQUEST, snapshot=choice)
            assert answer["snapshot"]["id"] == str(snapshot.snapshot_id)
            Oracle.of(table, snapshot.snapshot_id).check(REQUEST, answer)

        def check_names():
            for name in ("early", "last"):
                check(table.snapshot_by_name(name), ref=name)

        check_names()
        for snapshot in table.snapshots():
            check(snapshot, exact=str(snapshot.snapshot_id))

        service.start_indexer(0)
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--remove=model", "--stem=notes", "--wait")
        objects = index_folder(lake, table) / "objects"
        (orphan := objects / ("ab" * 16)).write_bytes(b"gone once clean-up has run")
        eventually(lambda: not orphan.exists())
        check_names()
        eventually(lambda: sum(name.startswith("lakepin-") for name in table.refresh().refs()) == 1)


@pytest.mark.parametrize("archive", UNSEALED, ids=lambda p: p.name)
def test_no_kept_tag_takes_on_a_later_maximum_age_of_the_table(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore_at_own_address(lake, archive)
        head = table.current_snapshot().snapshot_id
        table.manage_snapshots().create_tag(head, "weekly", max_ref_age_ms=10**15).commit()
        lake.lakepin("index", "bind", TABLE)
        service = Service(lake, nodes=1)

        def ages():
            return {name: ref.max_ref_age_ms for name, ref in table.refresh().refs().items()}

        eventually(lambda: ages()["early"] == ages()["last"] == 2**63 - 1, timeout=60)
        service.catch_up(table)
        table.manage_snapshots().create_tag(head, "an-engines").commit()
        lake.lakepin("keep", TABLE, "new")
        guards = ages().keys()
        table.append(frames(500, 5))
        service.catch_up(table)
        eventually(lambda: ages().keys() != guards)
        assert ages()["new"] >= 2**63 - 2**40
        assert [ages()[name] for name in ("weekly", "an-engines")] == [10**15, None]


@pytest.mark.parametrize("turns", [5, 8], ids=["with room in its log", "with none"])
def test_kept_tags_of_an_idle_rest_table_get_their_age_with_the_consent(tmp_path, turns):
    with Lake(tmp_path, commits=True) as lake:
        lake.accept("clones")
        table = restore(lake, Path(__file__).parent / "kept/format-3.tar.gz")
        table.append(frames(500, 5))
        written = table.metadata_location
        tidy = {"delete-after-commit.enabled": "true", "previous-versions-max": "8"}
        for turn in range(turns):
            properties = {f"write.metadata.{key}": value for key, value in tidy.items()}
            table.transaction().set_properties(
                properties | {"turn": str(turn)}
            ).commit_transaction()
        with behind_rest(lake):
            # The consent holds only once this address is bound.
            idle = table.metadata_location
            lake.lakepin("index", "commits", TABLE, "on")
            Service(lake, nodes=1, AWS_ACCESS_KEY_ID="indexer").catch_up(table)
            await_a_look(lake)
            assert table.refresh().metadata_location == idle
            assert table.io.new_input(written).exists()
            lake.lakepin("index", "bind", TABLE)
            assert table.refresh().refs()["early"].max_ref_age_ms == 2**63 - 1


def test_a_tag_that_is_older_than_the_index_can_be_kept_again(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table(TABLE, frames(0, 5))
        first = table.current_snapshot().snapshot_id
        table.manage_snapshots().create_tag(first, "early").commit()
        table.append(frames(5, 5))
        lake.lakepin("index", "create", TABLE, "--filter=frame_id")
        assert lake.lakepin("keep", TABLE, "other", f"--snapshot={first}", check=False).returncode
        lake.lakepin("keep", TABLE, "early", f"--snapshot={first}")
        assert table.refresh().refs()["early"].max_ref_age_ms == 2**63 - 1


def test_no_tag_is_changed_on_a_table_without_an_index(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table(TABLE, frames(0, 5))
        first = table.current_snapshot().snapshot_id
        table.manage_snapshots().create_tag(first, "early").commit()
        assert lake.lakepin("keep", TABLE, "other", f"--snapshot={first}", check=False).returncode
        assert lake.lakepin("keep", TABLE, "early", f"--snapshot={first}", check=False).returncode
        assert table.refresh().refs()["early"].max_ref_age_ms is None


def write_archive(path):
    """There are more versions than the table's properties hold, so the first are in the log."""
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = Service(lake, nodes=1)
        table = lake.create_table(TABLE, frames(0, 60))
        service.index(table, *FRAME_INDEX)
        lake.lakepin("keep", TABLE, "early")
        for first in range(60, 110, 5):
            table.append(frames(first, 5))
            service.catch_up(table)
        lake.lakepin("keep", TABLE, "last")
        service.close()
        save(lake, table, path)


if __name__ == "__main__":
    write_archive(sys.argv[1])
