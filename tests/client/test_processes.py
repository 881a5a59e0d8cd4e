"""A client that other processes inherit or unpickle, as a data loader's workers do."""

import multiprocessing
import pickle

import pytest

ROWS = 100

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")


def fetch_each(handle, wanted):
    for frame in wanted:
        (hit,) = handle.search(filter=f"frame_id = {frame}", select=["frame_id"]).to_list()
        assert hit["frame_id"] == frame


def forked(*arguments):
    fork = multiprocessing.get_context("fork")
    (worker := fork.Process(target=fetch_each, args=arguments, daemon=True)).start()
    return worker


def check_ends_well(worker):
    worker.join(120)
    assert worker.exitcode == 0


def test_forked_workers_get_their_own_rows(handle):
    fetch_each(handle, range(3))
    workers = [forked(handle, range(first, ROWS)) for first in range(3)]
    fetch_each(handle, range(50, ROWS))
    for worker in workers:
        check_ends_well(worker)


def test_a_fork_does_not_inherit_a_held_lock(handle):
    with handle._seen._lock.get():
        worker = forked(handle, [7])
    check_ends_well(worker)


def test_a_pickled_table_is_searched_and_remembers_its_snapshot(handle):
    seen = handle.search().snapshot
    copy = pickle.loads(pickle.dumps(handle))
    assert copy._seen.floor.newest == seen
    fetch_each(copy, range(3))
