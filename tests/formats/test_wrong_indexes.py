"""An index that an earlier release built wrongly is refused until it is built again.

Each archive is written with that release's binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/test_wrong_indexes.py tests/formats/wrong/format-N.tar.gz

One in the folder `swapped` ends after the rewrite, so that no row is missing from its index.
"""

import json
import sys
import tempfile
from pathlib import Path

import pyarrow as pa
import pytest
from changes import writer
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    ids,
    index_folder,
    index_status,
    outcome,
    path_of,
)
from changes.scan import live_rows
from harness import Lake, Service, eventually
from harness.archives import TABLE, restore, save
from harness.trips import BY_BIN, TRIP_INDEX, sorted_anew, trips

# Format 1 finds no long word by its start, and format 2 no word after an invisible character.
NOTES = "\u26a0\ufe0fjam trace" + "0a" * 40
REQUESTS = [EVERY_ROW, *BY_BIN, *({"text": {"query": query}} for query in ("jam", "trace*"))]
BY_LOST_COLUMN = {"filter": "to_bin = 'A-01-1'", "limit": 100}
ARCHIVES = sorted(Path(__file__).parent.glob("wrong/*.tar.gz"))


def is_refused(service, **snapshot):
    request = {"count": True, "deadline_ms": 1000} | ({"snapshot": snapshot} if snapshot else {})
    return outcome(service, TABLE, **request) == "index_behind"


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_wrong_index_is_repaired_with_its_kept_snapshots(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, archive)
        service = Service(lake, nodes=1, indexers=0)
        assert is_refused(service) and is_refused(service, ref="rewritten")

        service.start_indexer(0)
        check(service, table, REQUESTS)
        for name, requests in ("rewritten", [*REQUESTS, BY_LOST_COLUMN]), ("deleted", REQUESTS):
            kept = table.snapshot_by_name(name).snapshot_id
            check_exact(service, table, kept, requests, ref=name)
        eventually(lambda: not index_status(lake, table)["rebuilding"])
        lake.lakepin("verify", TABLE)


def test_rows_that_an_earlier_release_swapped_are_put_right(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, Path(__file__).parent / "swapped/format-3.tar.gz")
        check(Service(lake, nodes=1), table, [*REQUESTS, BY_LOST_COLUMN])
        lake.lakepin("verify", TABLE)


def test_a_tag_keeps_a_dropped_column_that_only_its_version_had(tmp_path):
    """Before format 4, an alter after the drop left such a column out of the definition."""
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES[-1])
        field, kept = table.schema().find_field("to_bin"), table.snapshot_by_name("rewritten")
        rows = live_rows(table, kept.snapshot_id)
        table.update_schema().delete_column("to_bin").commit()
        stored = json.loads((state := index_folder(lake, table) / "state.json").read_text())
        definition = stored["state"]["retired"][0]["definition"]
        definition["columns"]["filters"].remove(field.field_id)
        del definition["names"][str(field.field_id)]
        state.write_text(json.dumps(stored))
        service = Service(lake, nodes=1)
        check_exact(service, table, kept.snapshot_id, [BY_LOST_COLUMN], rows=rows, ref="rewritten")


def test_commits_during_the_rebuild_are_served_after_it(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES[-1])
        rows = live_rows(table)
        # The rebuild cannot end without this file, and no commit needs it.
        needed = path_of(lake, f"{table.location()}/last.parquet")
        hidden = needed.rename(tmp_path / "hidden")
        service = Service(lake, nodes=1)
        for commit in range(1, 10):
            writer.append(table, trips(f"commit{commit}")[:2])
        assert is_refused(service) and index_status(lake, table)["rebuilding"]
        assert lake.lakepin("doctor", TABLE, check=False).returncode

        hidden.rename(needed)
        service.catch_up(table)
        assert ids(service.search(table, text={"query": "commit9"})) == [0, 1]
        assert service.search(table, count=True, limit=0)["count"] == len(rows) + 18
        eventually(lambda: not index_status(lake, table)["rebuilding"])
        lake.lakepin("verify", TABLE)


def test_an_alter_that_cannot_be_built_is_reported_and_can_be_called_off(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES[-1])
        row = trips()[:1].append_column("huge", pa.array([[1.0] * 70_000], pa.list_(pa.float32())))
        with table.update_schema() as schema:
            schema.union_by_name(row.schema)
        writer.append(table, row)
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--add-vector=huge")
        service = Service(lake, nodes=1)
        eventually(lambda: "70000 dimensions" in (index_status(lake, table)["error"] or ""))
        lake.lakepin("index", "alter", TABLE, "--remove=huge")
        check(service, table, REQUESTS)
        eventually(lambda: not index_status(lake, table)["rebuilding"])


def test_the_upgrade_is_not_done_while_a_kept_snapshot_waits(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, ARCHIVES[-1])
        path_of(lake, table.snapshot_by_name("rewritten").manifest_list).unlink()
        Service(lake, nodes=0)
        eventually(lambda: index_status(lake, table)["indexed_snapshot"])
        assert index_status(lake, table)["rebuilding"]


def write_archive(path):
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service, rows = Service(lake, nodes=1), trips(NOTES)
        table = lake.create_table(TABLE, rows)
        service.index(table, *TRIP_INDEX)
        writer.commit(table, writer.files_of(table, sorted_anew(rows)), writer.locations(table))
        service.catch_up(table)
        lake.lakepin("keep", TABLE, "rewritten")
        if Path(path).parent.name == "swapped":
            service.close()
            return save(lake, table, path)
        keys = rows[:20].select(["from_bin", "to_bin"]).to_pydict()
        writer.commit(table, [writer.equality_deletes(table, **keys)])
        service.catch_up(table)
        lake.lakepin("keep", TABLE, "deleted")
        # Release 0.1.0 takes the whole new definition.
        can_remove = "--remove" in lake.lakepin("index", "alter", "--help").stdout
        flags = ["--remove=to_bin"] if can_remove else ["--text=notes", "--filter=from_bin"]
        lake.lakepin("index", "alter", TABLE, *flags, "--wait")
        last = rows[-1:].set_column(2, "frame_id", [[len(rows)]])
        writer.commit(table, [writer.data_file(table, last, f"{table.location()}/last.parquet")])
        service.catch_up(table)
        service.close()
        save(lake, table, path)


if __name__ == "__main__":
    write_archive(sys.argv[1])
