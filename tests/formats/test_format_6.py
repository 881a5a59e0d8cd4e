"""An index of release 0.5.0 keeps its tags, with their words, before and after its upgrade.

The archive is written with that release's binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/test_format_6.py
"""

import json
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import await_record, stop
from changes.checks import index_folder, index_status, outcome
from formats.histories import commit, restore_at_own_address, towels
from harness import Lake, Service, eventually
from harness.archives import TABLE, restore, save

ARCHIVE = Path(__file__).absolute().parent / "tagged" / "format-6.tar.gz"
# An engine has set all but the first. No indexer has seen the last.
TOWELS = {"kept": 1, "before": 1, "after": 2, "unseen": 2}


def formats(lake, table):
    folder = index_folder(lake, table)
    (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
    files = folder / "state.json", registry, folder / "record.json"
    return [json.loads(file.read_text())["format"] for file in files]


def check_tags(service):
    assert {name: towels(service, ref=name) for name in TOWELS} == TOWELS
    assert outcome(service, TABLE, snapshot={"ref": "during"}) == "not_found"


@pytest.mark.parametrize("load", [restore_at_own_address, restore])
def test_it_opens_whole_and_is_upgraded_without_a_rebuild(tmp_path, load):
    with Lake(tmp_path, commits=True) as lake:
        table = load(lake, ARCHIVE)
        ours = [name for name in table.refs() if name.startswith("lakepin-")]
        assert {name.split("-")[1] for name in ours} == {"head", "pin"}
        service = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
        check_tags(service)
        lake.lakepin("verify", TABLE)
        assert index_status(lake, table)["lost_tags"] == ["lost"]
        assert formats(lake, table) == [6, 5, 5]

        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
        old_files = "|".join(file.rpartition("/")[2] for file in writer.locations(table))
        commit(service, table)
        assert formats(lake, table) == [8, 8, 8]
        assert not lake.store_stats(client="^indexer$", key=old_files)["requests"]
        check_tags(service)
        service.restart_node(0)
        check_tags(service)
        assert index_status(lake, table)["lost_tags"] == ["lost"]
        lake.lakepin("verify", TABLE)

        # The upgrade has kept the tags that it found (W613), and no later one.
        unseen = table.refresh().refs()["unseen"].snapshot_id
        table.manage_snapshots().remove_tag("unseen").commit()
        assert index_status(lake, table)["lost_tags"] == ["lost", "unseen"]
        tag(table, "unseen", unseen)
        lake.lakepin("index", "bind", TABLE)
        for name in ("later", "lost"):
            tag(table, name, table.refresh().refs()["kept"].snapshot_id)
        assert outcome(service, TABLE, snapshot={"ref": "later"}) == "not_found"
        assert towels(service, ref="lost") == 1
        roll_back = table.refresh().manage_snapshots().rollback_to_snapshot
        roll_back(table.refs()["before"].snapshot_id).commit()
        service.catch_up(table)
        assert towels(service) == 2
        check_tags(service)


def test_it_serves_no_tag_that_another_index_may_have_served_before_a_bind(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore_at_own_address(lake, ARCHIVE)
        old = index_status(lake, table)["id"]
        # The upgrade would note its tags, so it is dropped as that release dropped it.
        (file,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
        registry = json.loads(file.read_text())
        registry["indexes"][0] |= {"life": {"dropped": {"at_ms": int(time.time() * 1000)}}}
        registry["indexes"][0]["revision"] += 1
        file.write_text(json.dumps(registry))
        tag(table, "later")
        lake.lakepin("index", "bind", TABLE, f"--index={old}")
        service = Service(lake, nodes=1, indexers=0)
        assert towels(service, ref="after") == 2
        assert outcome(service, table, snapshot={"ref": "later"}) == "not_found"


def tag(table, name, snapshot_id=None):
    snapshot_id = snapshot_id or table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(snapshot_id, name).commit()


def write_archive():
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = Service(lake, nodes=1, LAKEPIN_COMMIT_GAP_MS="100")
        rows = pa.table({"id": [1, 2], "notes": ["two towels", "one towel"]})
        table = lake.create_table(TABLE, rows)
        service.index(table, "--text=notes")
        tag(table, "before")
        commit(service, table)
        tag(table, "during")
        for name in ("kept", "lost"):
            lake.lakepin("keep", TABLE, name)
        lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")
        table.refresh().manage_snapshots().remove_tag("lost").commit()
        commit(service, table)
        tag(table, "after")
        commit(service, table)
        writer.compact(table)
        service.catch_up(table)
        eventually(lambda: any(it.startswith("lakepin-pin-") for it in table.refresh().refs()))
        await_record(lake, table)
        stop(service.indexers[0])
        tag(table, "unseen")
        check_tags(service)
        service.close()
        save(lake, table, ARCHIVE, with_history=True)


if __name__ == "__main__":
    write_archive()
