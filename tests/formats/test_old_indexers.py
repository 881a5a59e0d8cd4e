"""Indexers of an earlier release that are left running have no part in the new ones' work."""

import threading
from contextlib import contextmanager

import pytest
from changes.checks import index_folder, index_status
from formats.histories import resume
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.archives import TABLE


@contextmanager
def old_indexer(work):
    """Does what an old one does in `work` once it cannot read the state: it keeps the lease, and
    claims every task without running it. Yields the names of the others' files that it has seen."""
    seen, stopped = set(), threading.Event()

    def run():
        while not stopped.wait(0.02):
            (work / "planner").write_bytes(b"a lease that was just renewed")
            for file in work.glob("*.*.*"):
                (work / f"{file.name.partition('.')[0]}.claim").touch()
                seen.add(file.name)

    work.mkdir(parents=True, exist_ok=True)
    thread = threading.Thread(target=run)
    thread.start()
    try:
        eventually((work / "planner").exists)
        yield seen
    finally:
        stopped.set()
        thread.join()


@pytest.mark.parametrize("work", ["work", "work/4"], ids=["0.3.0", "0.4.0"])
def test_an_old_indexer_gets_neither_the_lease_nor_a_task(tmp_path, work):
    with Lake(tmp_path) as lake:
        table = lake.create_table(TABLE, frames(0, 300))
        lake.lakepin("index", "create", TABLE, *FRAME_INDEX)
        with old_indexer(index_folder(lake, table) / work) as seen:
            service = Service(lake, nodes=1, indexers=0)
            # With so little memory, it offers its tasks instead of running them at once.
            service.start_indexer(0, LAKEPIN_MEMORY="1MiB")
            table.refresh().append(frames(300, 100))
            eventually(lambda: index_status(lake, table)["state"] == "current")
            service.catch_up(table)
            assert service.search(table, count=True)["count"] == 400 and not seen


def test_damage_is_reported_to_the_indexers_that_can_read_the_state(tmp_path):
    with Lake(tmp_path) as lake:
        resume(lake, "altering")
        (objects,) = lake.objects.rglob("frames-*/*/objects")
        for file in objects.iterdir():
            file.unlink()
        work = objects.parent / "work"
        assert lake.lakepin("verify", TABLE, check=False).returncode
        assert {report.parent for report in work.rglob("*.damaged")} == {work / "4"}

        for file in list(work.rglob("*.damaged")):
            file.unlink()
        lake.lakepin("index", "alter", TABLE, "--add-filter=id")
        assert lake.lakepin("verify", TABLE, check=False).returncode
        assert {report.parent for report in work.rglob("*.damaged")} == {work / "5"}
