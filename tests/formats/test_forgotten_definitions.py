"""A tag keeps a definition that release 0.1.0 forgot, although its snapshot has a later one.

The archive is written with the binaries of 0.1.0 and 0.3.0:

    PYTHONPATH=tests python tests/formats/test_forgotten_definitions.py BINARY_010 BINARY_030
"""

import sys
import tempfile
from pathlib import Path

import harness.lake
import harness.service
import pyarrow as pa
from changes.catalogs import stop
from changes.checks import index_folder, index_objects, index_status, outcome
from harness import Lake, Service, eventually
from harness.archives import TABLE, restore, save

ARCHIVE = Path(__file__).parent / "forgotten" / "format-3.tar.gz"
TOWELS = {"text": {"query": "towels"}, "count": True, "snapshot": {"ref": "paper"}}


def test_a_tag_keeps_its_definition_in_the_rebuild_and_in_a_repair(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVE)
        service = Service(lake, nodes=1, memory="0", disk="0")
        eventually(lambda: outcome(service, table, **TOWELS) != "index_behind", timeout=60)
        assert service.search(table, **TOWELS)["count"] == 1
        eventually(lambda: not index_status(lake, table)["rebuilding"], timeout=60)
        service.restart_node(0)
        assert service.search(table, **TOWELS)["count"] == 1
        for path in index_objects(index_folder(lake, table)):
            path.unlink(missing_ok=True)
        service.restart_node(0)
        eventually(lambda: outcome(service, table, **TOWELS) == "ok", timeout=60)
        assert service.search(table, **TOWELS)["count"] == 1


def write_archive(first, second):
    def start(binary):
        harness.lake.LAKEPIN = harness.service.LAKEPIN = binary
        return Service(lake, nodes=1)

    def commit():
        table.refresh().append(pa.table({"notes": ["a cup"]}))
        service.catch_up(table)

    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = start(first)
        table = lake.create_table(TABLE, pa.table({"notes": ["two towels", "one towel"]}))
        kept = table.current_snapshot().snapshot_id
        service.index(table, "--text=notes")
        lake.lakepin("keep", TABLE, "paper")
        commit()
        lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")
        service.close()
        service = start(second)
        table.refresh().manage_snapshots().rollback_to_snapshot(kept).commit()
        service.catch_up(table)
        commit()
        stop(service.indexers[0])
        service.close()
        save(lake, table, ARCHIVE)


if __name__ == "__main__":
    write_archive(*sys.argv[1:])
