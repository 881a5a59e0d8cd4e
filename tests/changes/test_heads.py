"""The newest version is always that of a snapshot which the catalog showed as the head."""

import itertools
import os
import signal
import sqlite3
from contextlib import closing, suppress
from datetime import UTC, datetime

import pytest
from changes import writer
from changes.checks import EVERY_ROW, check, check_exact, index_status, path_of
from harness import FRAME_INDEX, eventually, frames
from pyiceberg.exceptions import CommitFailedException


def in_one_transaction(table, files):
    with table.transaction() as transaction:
        for file in files:
            with transaction.update_snapshot().fast_append() as append:
                append.append_data_file(file)


def by_fast_forward(table, files):
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
    for file in files:
        with (
            table.transaction() as transaction,
            transaction.update_snapshot(branch="audit").fast_append() as append,
        ):
            append.append_data_file(file)
    table.manage_snapshots().set_current_snapshot(ref_name="audit").commit()


@pytest.mark.parametrize("commit", [in_one_transaction, by_fast_forward])
def test_the_middle_of_a_commit_is_never_the_newest(own_lake, own_service, name, commit):
    service = own_service(nodes=1)
    table = own_lake.create_table(name, frames(0, 10))
    service.index(table, *FRAME_INDEX)
    before = table.current_snapshot().snapshot_id
    files = [writer.data_file(table, frames(first, 10)) for first in (10, 20)]
    late = path_of(own_lake, files[1].file_path)
    hidden = late.rename(own_lake.folder / "late")
    service.indexers[0].kill()
    commit(table.refresh(), files)
    service.start_indexer(0)

    check_exact(service, table, table.refresh().current_snapshot().parent_snapshot_id, [EVERY_ROW])
    assert index_status(own_lake, table)["indexed_snapshot"] == str(before)
    assert service.search(table, count=True)["count"] == 10
    hidden.rename(late)
    check(service, table, [EVERY_ROW])


def pause_outside_the_catalog(lake, process):
    """A process that is paused within a statement keeps SQLite locked."""
    with closing(sqlite3.connect(lake.folder / "catalog.db", timeout=60)) as catalog:
        catalog.execute("BEGIN EXCLUSIVE")
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)


def test_a_planner_that_resumes_undoes_what_another_published(own_lake, own_service, name):
    service = own_service(nodes=1)
    table = own_lake.create_table(name, frames(0, 10))
    service.index(table, *FRAME_INDEX)
    good = table.current_snapshot().snapshot_id
    pause_outside_the_catalog(own_lake, service.indexers[0])
    service.start_indexer(1)
    writer.append(table, frames(10, 10))
    service.catch_up(table)
    service.indexers[1].terminate()
    service.indexers[1].wait()
    table.refresh().manage_snapshots().rollback_to_snapshot(good).commit()
    service.indexers[0].send_signal(signal.SIGCONT)
    eventually(lambda: service.search(table, count=True)["count"] == 10, timeout=40)


@pytest.mark.parametrize("takes_guard", [False, True])
@pytest.mark.own_cores
def test_the_index_advances_beside_a_writer_that_expires_all_but_the_head(
    own_lake, own_service, name, takes_guard
):
    service = own_service(nodes=1, LAKEPIN_COMMIT_GAP_MS="1000")
    table = own_lake.create_table(name, frames(0, 10))
    service.index(table, *FRAME_INDEX)
    # No version is built before the next commit has come.
    own_lake.store(
        "faults", [{"fault": "stall", "stall_ms": 2000, "client": "indexer", "key": "parquet$"}]
    )
    counts, firsts = set(), itertools.count(10, 10)

    def has_advanced_twice():
        writer.append(table, frames(next(firsts), 10))
        # The indexer may have tagged one meanwhile.
        with suppress(CommitFailedException, ValueError):
            table.refresh().maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
        counts.add(service.search(table, count=True, limit=0)["count"])
        return len(counts) > 2

    eventually(has_advanced_twice, timeout=50)

    def has_taken_a_new_guard():
        """As an expiry does that was planned just before the guard moved."""
        has_advanced_twice()
        for ref, found in table.refresh().refs().items():
            if ref.startswith("lakepin-head-") and found.snapshot_id != served():
                with suppress(CommitFailedException):
                    return table.manage_snapshots().remove_tag(ref).commit() or True
        return False

    def served():
        return int(service.status(table)["snapshot"]["id"])

    if takes_guard:
        eventually(has_taken_a_new_guard, timeout=50)
        counts.clear()
        eventually(has_advanced_twice, timeout=30)
    own_lake.store("faults", [])
    check(service, table, [EVERY_ROW])


def test_the_guard_reaches_a_head_although_each_expires_within_one_of_our_commits(
    own_lake, own_service, name
):
    """H160."""
    service = own_service(nodes=1)
    table = own_lake.create_table(name, frames(0, 10))
    service.index(table, *FRAME_INDEX)
    of_metadata = {"client": "^indexer$", "key": "metadata.json$"}
    own_lake.store("faults", [{"fault": "stall", "stall_ms": 500} | of_metadata])
    firsts = itertools.count(10, 10)

    def has_advanced():
        with suppress(CommitFailedException, ValueError):
            writer.append(table, frames(next(firsts), 10))
            table.refresh().maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
        return service.search(table, count=True, limit=0)["count"] > 10

    eventually(has_advanced)
    own_lake.store("faults", [])
    check(service, table, [EVERY_ROW])
