"""The newest version is always that of a snapshot which the catalog showed as the head."""

import signal

import pytest
from changes import writer
from changes.checks import EVERY_ROW, check, check_exact, index_status, path_of
from harness import FRAME_INDEX, eventually, frames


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


def test_a_planner_that_resumes_undoes_what_another_published(own_lake, own_service, name):
    service = own_service(nodes=1)
    table = own_lake.create_table(name, frames(0, 10))
    service.index(table, *FRAME_INDEX)
    good = table.current_snapshot().snapshot_id
    service.indexers[0].send_signal(signal.SIGSTOP)
    service.start_indexer(1)
    writer.append(table, frames(10, 10))
    service.catch_up(table)
    service.indexers[1].terminate()
    service.indexers[1].wait()
    table.refresh().manage_snapshots().rollback_to_snapshot(good).commit()
    service.indexers[0].send_signal(signal.SIGCONT)
    eventually(lambda: service.search(table, count=True)["count"] == 10, timeout=40)
