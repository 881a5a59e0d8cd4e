"""A command that names no snapshot does not fail because the one that it chose has expired."""

import signal
from contextlib import suppress

import pytest
from catalogs.test_pauses import can_run
from changes import writer
from harness import Lake, Service, eventually, frames
from harness.processes import LAKEPIN

TABLE = "robots.frames"
SLOW_READS = {"client": "slow", "key": "parquet$"}


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def expire(table, snapshot):
    def is_tagged():
        return snapshot in {ref.snapshot_id for ref in table.refresh().refs().values()}

    eventually(lambda: not is_tagged())
    table.maintenance.expire_snapshots().by_id(snapshot).commit()


def pause_between_statements(lake, command):
    """A command that is paused within a statement of SQLite stops every writer (H49)."""
    command.send_signal(signal.SIGSTOP)
    with suppress(TimeoutError):
        return eventually(lambda: can_run(lake, "BEGIN EXCLUSIVE"), timeout=1)
    command.send_signal(signal.SIGCONT)
    return False


def test_search_keeps_the_next_snapshot_if_the_served_one_has_expired(lake):
    table = lake.create_table(TABLE, frames(0, 100))
    served = table.current_snapshot().snapshot_id
    service = Service(lake, nodes=1, indexers=0)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="slow")
    service.index(table, "--filter=frame_id")
    lake.store("faults", [SLOW_READS | {"fault": "unavailable"}])
    head = writer.append(table, frames(100, 100))
    expire(table, served)

    default = lake.lakepin("keep", TABLE, "newest", check=False)
    search = ["search", TABLE, f"--url={service.urls[0]}", "--keep=set"]
    assert lake.lakepin(*search, f"--snapshot={served}", check=False).returncode == 3
    kept = lake.start("search", [LAKEPIN, *search, "--retries=20"], AWS_ACCESS_KEY_ID="shell")
    # It reads the table only once a node has named the snapshot.
    eventually(lambda: lake.store_stats(client="shell")["requests"])
    lake.store("faults", [])
    assert kept.wait(timeout=120) == 0
    assert table.refresh().refs()["set"].snapshot_id == head
    assert default.returncode == 5 and "newest" not in table.refs()


def test_verify_outlasts_the_expiry_of_the_snapshot_that_it_reads(lake):
    table = lake.create_table(TABLE, frames(0, 100))
    service = Service(lake, nodes=1)
    service.index(table, "--vector=embedding", "--filter=frame_id")

    def reads():
        """Each stage begins with the manifests."""
        return lake.store_stats(client="slow", key="avro$")["requests"]

    first = lake.start("first", [LAKEPIN, "verify", TABLE, "--queries=0"], AWS_ACCESS_KEY_ID="slow")
    assert first.wait(timeout=60) == 0
    of_first_stage = reads()
    lake.store("faults", [SLOW_READS | {"fault": "stall", "stall_ms": 1000}])
    verify = lake.start(
        "verify", [LAKEPIN, "verify", TABLE, "--queries=1"], AWS_ACCESS_KEY_ID="slow"
    )
    eventually(lambda: reads() > 2 * of_first_stage)
    eventually(lambda: pause_between_statements(lake, verify), every=0.01)
    read = table.refresh().current_snapshot().snapshot_id
    writer.append(table, frames(100, 100))
    service.catch_up(table)
    expire(table, read)
    assert verify.poll() is None
    verify.send_signal(signal.SIGCONT)
    assert verify.wait(timeout=60) == 0
