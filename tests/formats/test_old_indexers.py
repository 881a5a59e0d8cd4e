"""Indexers of an earlier release that are left running have no part in the new ones' work."""

import json
import signal
import threading
from contextlib import contextmanager
from pathlib import Path

import pytest
from changes.catalogs import copy_catalog
from changes.checks import index_folder, index_status
from formats.histories import resume
from harness import FRAME_INDEX, LAKEPIN, Lake, Service, eventually, frames
from harness.archives import TABLE, restore

ARCHIVES = Path(__file__).parent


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


@pytest.mark.parametrize("work", ["work", "work/4", "work/5", "work/6", "work/7"])
def test_an_old_indexer_gets_neither_the_lease_nor_a_task(tmp_path, work):
    with Lake(tmp_path, commits=True) as lake:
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
    with Lake(tmp_path, commits=True) as lake:
        resume(lake, "altering")
        (objects,) = lake.objects.rglob("frames-*/*/objects")
        for file in objects.iterdir():
            file.unlink()
        work = objects.parent / "work"
        assert lake.lakepin("verify", TABLE, check=False).returncode
        assert {report.parent for report in work.rglob("*.damaged")} == {work / "4", work / "8"}

        for file in list(work.rglob("*.damaged")):
            file.unlink()
        lake.lakepin("index", "alter", TABLE, "--add-filter=id")
        assert lake.lakepin("verify", TABLE, check=False).returncode
        assert {report.parent for report in work.rglob("*.damaged")} == {work / "8"}


def old_index(lake, format):
    """The table, its state file, and the folder of that format's indexers, which has no lease."""
    table = restore(lake, ARCHIVES / f"format-{format}.tar.gz")
    (state,) = lake.objects.rglob("state.json")
    (work := state.parent / f"work/{format}").mkdir(parents=True, exist_ok=True)
    (work / "planner").unlink(missing_ok=True)
    return table, state, work


def format_of(state):
    return json.loads(state.read_text())["format"]


@pytest.mark.parametrize("format", [4, 5, 6, 7])
def test_new_indexers_wait_for_an_old_one_that_takes_a_free_lease(tmp_path, format):
    with Lake(tmp_path, commits=True) as lake:
        table, state, work = old_index(lake, format)
        service = Service(lake, nodes=1, indexers=0)
        # The lease appears only after the new indexer's first look, however slowly that comes.
        service.start_indexer(0, LAKEPIN_LOG="info")
        log = service.folder / "indexer-0.log"
        eventually(lambda: "no earlier indexer" in log.read_text() or format_of(state) != format)
        service.indexers[0].send_signal(signal.SIGSTOP)
        with old_indexer(work):
            service.indexers[0].send_signal(signal.SIGCONT)
            eventually(lambda: "earlier release" in log.read_text() or format_of(state) != format)
            assert format_of(state) == format and not list(work.parent.glob("8/*"))
        (work / "planner").unlink()
        table.append(frames(5000, 10))
        service.catch_up(table)
        assert format_of(state) == 8


@pytest.mark.parametrize("format", [4, 5, 6, 7])
def test_new_nodes_ask_the_old_indexers_for_pins(tmp_path, format):
    with Lake(tmp_path, commits=True) as lake:
        table, _, work = old_index(lake, format)
        older = table.history()[0].snapshot_id
        for name, ref in table.refs().items():
            if ref.snapshot_id == older:
                table.manage_snapshots().remove_tag(name).commit()
        service = Service(lake, nodes=1, indexers=0)
        service.search(table, limit=1, snapshot={"exact": str(older)})
        eventually((work / "bell.wanted").exists)
        assert (work / f"{older}.read.wanted").exists()


@pytest.mark.parametrize("format", [4, 5, 6, 7])
def test_a_clone_asks_the_planner_of_the_earlier_format(tmp_path, format):
    """Those of format 4 answer no questions, so the user has to vouch for the clone."""
    with Lake(tmp_path, commits=True) as lake:
        _, _, work = old_index(lake, format)
        (work / "planner").write_bytes(b"a lease")
        flags = ["--filter=frame_id", "--index-location=s3://lake/own", "--unwitnessed"]
        clone = f"--catalog={copy_catalog(lake, 'catalog', 'clone')}"
        create = lake.start(
            "create", [LAKEPIN, "index", "create", TABLE, "--commits", *flags, clone]
        )

        def has_ended():
            (work / "planner").write_bytes(b"a lease")
            for question in work.glob("*.question") if format >= 5 else []:
                question.unlink(missing_ok=True)
                question.with_suffix(".answer").write_bytes(b"no")
            return create.poll() is not None

        eventually(has_ended, timeout=180)
        assert create.returncode == 0
