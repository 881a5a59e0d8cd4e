"""`verify` and `doctor` fail an index that answers wrongly or not at all, and no other."""

import json
import signal
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import index_folder, index_objects, index_status, path_of
from harness import Lake, Service, eventually
from harness.archives import TABLE, restore
from harness.processes import LAKEPIN
from pyiceberg.types import StringType

ROWS = {
    "frame_id": [1, 2, 3],
    "site": ["lab", "lab", "dock"],
    "tags": [["a"], ["b", "c"], []],
    "notes": ["cup cup lid", "towel", None],
    "embedding": [[1.0, 0.0], [0.0, 1.0], [1.0, 1.0]],
}
INDEX = ["--vector=embedding", "--text=notes", "--filter=frame_id,site,tags"]


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def problems(lake):
    done = lake.lakepin("verify", TABLE, "--json", "--queries=0", check=False)
    found = json.loads(done.stdout)["problems"]
    assert done.returncode == (7 if found else 0)
    return [problem.partition(": ")[2] for problem in found]


def test_verify_compares_every_column_after_one_was_removed(lake):
    table = lake.create_table(TABLE, pa.table(ROWS)[:0])
    location = f"{table.location()}/rows.parquet"

    def write(**changed):
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        pq.write_table(pa.table(ROWS | changed), path_of(lake, location), **plain)

    write()
    table.add_files([location])
    with Service(lake, nodes=0):
        lake.lakepin("index", "create", TABLE, *INDEX, "--wait")
        lake.lakepin("index", "alter", TABLE, "--remove=frame_id", "--wait")
    assert problems(lake) == []
    for column, values in [
        ("site", ["lab", "dock", "lab"]),
        ("tags", [["b"], ["a", "c"], []]),
        ("notes", ["cup lid lid", "towel", None]),
        ("embedding", [[1.0, 0.0], [0.0, 1.0], [1.0, -1.0]]),
    ]:
        write(**{column: values})
        (problem,) = problems(lake)
        assert problem.startswith(f"its values of {column}")


@pytest.mark.parametrize(
    "archive", ["wrong/format-1", "wrong/format-2", "wrong/format-3", "swapped/format-3"]
)
def test_verify_passes_nothing_that_an_earlier_release_indexed_wrongly(lake, archive):
    restore(lake, Path(__file__).parent / "formats" / f"{archive}.tar.gz")
    done = lake.lakepin("verify", TABLE, check=False)
    assert done.returncode and "no version" in done.stderr


@pytest.mark.parametrize("is_a_part", [False, True])
def test_verify_takes_no_cleaned_up_version_for_a_damaged_one(lake, is_a_part):
    table = lake.create_table(TABLE, pa.table(ROWS))
    Service(lake, nodes=0, LAKEPIN_HOLD_SECONDS="1").index(table, *INDEX)
    old = set(index_objects(index_folder(lake, table)))
    lake.store(
        "faults", [{"fault": "stall", "stall_ms": 2000, "client": "slow", "key": "objects/"}]
    )
    part = ["--part=1/1", f"--snapshot={table.metadata.current_snapshot_id}"] * is_a_part
    verify = lake.start("verify", [LAKEPIN, "verify", TABLE, *part], AWS_ACCESS_KEY_ID="slow")
    eventually(lambda: lake.store_stats(client="slow", key="objects/")["requests"])
    verify.send_signal(signal.SIGSTOP)
    lake.lakepin("index", "alter", TABLE, "--metric=l2", "--wait")
    eventually(lambda: not any(path.exists() for path in old))
    lake.store("faults", [])
    verify.send_signal(signal.SIGCONT)
    # The other parts may have checked the old version, so a part may ask to be run again.
    assert verify.wait(timeout=60) in ([0, 1, 5] if is_a_part else [0])


def add_a_column(table):
    table.update_schema().add_column("label", StringType()).commit()


def expire_a_commit(table):
    expired = writer.append(table, pa.table(ROWS))
    writer.append(table, pa.table(ROWS))
    table.maintenance.expire_snapshots().by_id(expired).commit()


@pytest.mark.parametrize("change", [add_a_column, expire_a_commit])
def test_doctor_finds_a_stopped_indexer_where_the_table_keeps_no_time(lake, change):
    table = lake.create_table(TABLE, pa.table(ROWS))
    with Service(lake, nodes=0):
        lake.lakepin("index", "create", TABLE, *INDEX, "--wait")
    change(table.refresh())
    done = lake.lakepin("doctor", TABLE, "--strict", check=False)
    assert done.returncode == 7 and "has waited" in done.stdout


def test_status_says_that_an_index_whose_root_is_lost_is_failing(lake):
    table = lake.create_table(TABLE, pa.table(ROWS))
    service = Service(lake, nodes=0)
    lake.lakepin("index", "create", TABLE, *INDEX, "--wait")
    stop(service.indexers[0])
    for path in index_objects(index_folder(lake, table)):
        path.unlink()
    status = index_status(lake, table)
    assert status["state"] == "failing" and "damaged" in status["error"]
    service.start_indexer(0)
    eventually(lambda: index_status(lake, table)["state"] == "current")
    assert index_status(lake, table)["rows"] == 3
