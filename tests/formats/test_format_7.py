"""An index of release 0.6.0 without commits, of which the table shows nothing, keeps its names.

The archive is written with that release's binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/test_format_7.py
"""

import json
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import index_status, outcome
from formats.histories import MANY_COMMITS, commit, readdress, towels
from formats.test_format_6 import tag
from harness import Lake, Service
from harness.archives import TABLE, register, save

ARCHIVE = Path(__file__).absolute().parent / "tagged" / "format-7.tar.gz"
# The first two are on one snapshot, and were kept before and after the alter.
TOWELS = {"before": 1, "after": 2, "last": 2}
REFUSED = ["plain", "released", "lost"]


def check_tags(service, table):
    assert {name: towels(service, ref=name) for name in TOWELS} == TOWELS
    assert {outcome(service, TABLE, snapshot={"ref": name}) for name in REFUSED} == {"not_found"}
    assert index_status(service.lake, table)["lost_tags"] == ["lost"]


@pytest.mark.parametrize("is_at_own_address", [True, False])
def test_it_opens_whole_and_goes_on_without_a_commit_or_a_rebuild(tmp_path, is_at_own_address):
    with Lake(tmp_path, commits=True) as lake:
        table = register(lake, ARCHIVE)
        if is_at_own_address:
            (registry,) = lake.objects.rglob(f"{table.metadata.table_uuid}.json")
            (index,) = json.loads(registry.read_text())["indexes"]
            readdress(lake, index["binding"]["addresses"][0], lake.catalog_uri)
        service = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
        check_tags(service, table)
        lake.lakepin("verify", TABLE)

        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
        old_files = "|".join(file.rpartition("/")[2] for file in writer.locations(table))
        commit(service, table)
        assert not lake.store_stats(client="^indexer$", key=old_files)["requests"]
        service.restart_node(0)
        check_tags(service, table)
        lake.lakepin("verify", TABLE)
        assert not any(
            it.startswith("lakepin") for it in [*table.refresh().refs(), *table.properties]
        )


def write_archive():
    def keep(name):
        tag(table, name)
        lake.lakepin("keep", TABLE, name)

    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=False) as lake:
        service = Service(lake, nodes=1, LAKEPIN_COMMIT_GAP_MS="100")
        rows = pa.table({"id": [1, 2], "notes": ["two towels", "one towel"]})
        table = lake.create_table(TABLE, rows)
        service.index(table, "--text=notes")
        for name in ("before", "released", "lost"):
            keep(name)
        lake.lakepin("index", "alter", TABLE, "--stem=notes", "--wait")
        keep("after")
        lake.lakepin("keep", TABLE, "released", "--release")
        table.refresh().manage_snapshots().remove_tag("lost").commit()
        commit(service, table, MANY_COMMITS)
        tag(table, "plain")
        writer.compact(table)
        service.catch_up(table)
        keep("last")
        check_tags(service, table)
        stop(service.indexers[0])
        service.close()
        save(lake, table, ARCHIVE)


if __name__ == "__main__":
    write_archive()
