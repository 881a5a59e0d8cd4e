"""A rolling upgrade from 0.5.0 or 0.6.0, beside a writer and a client that checks every answer.

It needs that release's binary, so it runs only when it is named:

    PREVIOUS_BINARY=/path/to/lakepin pytest tests/formats/side_by_side.py
"""

import json
import os
import signal
import subprocess
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from functools import lru_cache
from pathlib import Path
from unittest.mock import patch

import pytest
from changes import writer
from changes.catalogs import ReadOnly, await_record, point_at, second_address, stop
from changes.checks import check, index_folder, index_status, outcome
from changes.scan import live_rows
from harness import FRAME_INDEX, Lake, Oracle, Refused, Service, eventually, frames
from harness.archives import TABLE, choose_commits, register
from harness.job import behind_rest

REQUEST = {"text": {"query": "cup OR slipped"}, "filter": "model = 'v7'", "count": True}
BRISK = {"LAKEPIN_COMMIT_GAP_MS": "100", "LAKEPIN_HOLD_SECONDS": "10"}


def knows_the_consent():
    """Release 0.5.0 commits unasked, and serves an engine's tags without `keep`."""
    return b" 0.5." not in subprocess.check_output([os.environ["PREVIOUS_BINARY"], "--version"])


def choose_if_unasked(lake):
    if not knows_the_consent():
        choose_commits(lake, TABLE)


@contextmanager
def previous_release():
    """The processes and commands that start meanwhile are of that release."""
    binary = os.environ["PREVIOUS_BINARY"]
    with (
        patch("harness.lake.LAKEPIN", binary),
        patch("harness.service.LAKEPIN", binary),
        nullcontext() if knows_the_consent() else patch.object(Lake, "_consents", lambda *_: False),
    ):
        yield


class Traffic:
    """Asks for each commit and for the tag. Only the `outdated` services may refuse."""

    def __init__(self, table, service):
        self.table, self.services, self.outdated = table, [service], []
        self.counts, self.stopped = Counter(), threading.Event()
        self.oracle = lru_cache(2)(lambda snapshot_id: Oracle.of(table, snapshot_id))

    def run(self):
        while not self.stopped.is_set():
            writer.append(self.table, frames(1000 + 5 * self.counts["commits"], 5))
            head = str(self.table.refresh().metadata.current_snapshot_id)
            paper = str(self.table.refs()["paper"].snapshot_id)
            for service in self.services:
                self.ask(service, head, at_least=head)
                self.ask(service, paper, ref="paper")
            self.counts["commits"] += 1

    def ask(self, service, snapshot_id, **choice):
        deadline_ms = 500 if service in self.outdated else 60_000
        try:
            answer = service.search(TABLE, **REQUEST, snapshot=choice, deadline_ms=deadline_ms)
        except Refused:
            if service not in self.outdated:
                raise
            self.counts["refusals by outdated nodes"] += 1
        else:
            assert answer["snapshot"]["id"] == snapshot_id
            self.oracle(snapshot_id).check(REQUEST, answer)
            self.counts["right answers"] += 1

    @contextmanager
    def running(self):
        with ThreadPoolExecutor() as pool:
            self.task = pool.submit(self.run)
            try:
                yield self
            finally:
                self.stopped.set()
            self.task.result()

    def await_commits(self, number=3):
        goal = self.counts["commits"] + number
        eventually(
            lambda: self.task.result() if self.task.done() else self.counts["commits"] > goal
        )


@pytest.mark.parametrize(
    ("catalog", "old_indexers", "commits"),
    [
        ("sql", "stopped", True),
        ("sql", "stopped", False),
        ("rest", "stopped", True),
        ("rest", "stopped", False),
        ("read-only", "stopped", False),
        ("sql", "paused", True),
    ],
)
def test_a_rolling_upgrade(tmp_path, catalog, old_indexers, commits, report_figure):
    with Lake(tmp_path, commits=commits) as lake:
        if catalog == "rest":
            lake.enter_context(behind_rest(lake))
        elif catalog == "read-only":
            uri = lake.enter_context(ReadOnly(lake.catalog).serving())
            lake.environment["LAKEPIN_CATALOG"] = uri
        table, export = lake.create_table(TABLE, frames(0, 300)), tmp_path / "export.parquet"
        (first_file,) = writer.locations(table)
        with previous_release():
            old = Service(lake, nodes=2, indexers=2, **BRISK)
            old.index(table, *FRAME_INDEX)
            head = table.refresh().metadata.current_snapshot_id
            table.manage_snapshots().create_tag(head, "paper").commit()
            if knows_the_consent():
                lake.lakepin("keep", TABLE, "paper")
            search = "search", TABLE, "--text=cup", "--ref=paper", f"--url={old.urls[0]}"
            lake.lakepin(*search, f"--output={export}")
        folder, vouched = index_folder(lake, table), ["--unwitnessed"] * (catalog == "read-only")

        with Traffic(lake.catalog.load_table(TABLE), old).running() as traffic:
            traffic.await_commits()
            new = Service(lake, 2, 0, memory="0", disk="0", **BRISK)
            # As behind one name, each new node is also told of the old ones.
            new.addresses += old.addresses
            for node in range(2):
                new.restart_node(node)
            traffic.services = [old, new]
            # The old planner moves versions to its log, and takes an alter over.
            traffic.await_commits(10)
            with previous_release():
                lake.lakepin("index", "alter", TABLE, "--remove=force", "--wait", *vouched)
            eventually(lambda: outcome(new, TABLE, filter="force > 0") == "bad_request")

            choose_if_unasked(lake)
            lake.store("reset")
            new.start_indexer(0, AWS_ACCESS_KEY_ID="new")
            eventually(lambda: "earlier release" in (new.folder / "indexer-0.log").read_text())
            traffic.await_commits()
            traffic.outdated = [old]
            for indexer in old.indexers.values():
                indexer.send_signal(signal.SIGSTOP if old_indexers == "paused" else signal.SIGTERM)
            eventually(lambda: json.loads((folder / "state.json").read_text())["format"] == 8)
            traffic.await_commits()

            # Old indexers and commands that come back change nothing.
            with previous_release():
                for indexer in old.indexers.values():
                    indexer.send_signal(signal.SIGCONT)
                old.start_indexer(2)
                for verb, flag in [("alter", "--remove=model"), ("drop", "--force")]:
                    done = lake.lakepin("index", verb, TABLE, flag, check=False)
                    assert done.returncode and "upgrade lakepin" in done.stderr
                lake.lakepin("index", "orphans", "--delete", check=False)
            (orphan := folder / "objects" / ("ab" * 16)).write_bytes(b"gone after a clean-up")
            eventually(lambda: not orphan.exists())
            traffic.await_commits(10)

        check(new, table, [REQUEST])
        assert not lake.store_stats(client="^new$", key=first_file.rpartition("/")[2])["requests"]
        assert outcome(new, TABLE, filter="force > 0", snapshot={"ref": "paper"}) == "ok"
        lake.lakepin("search", TABLE, f"--repeat={export}", f"--url={new.urls[0]}")
        assert index_status(lake, table)["is_bound_here"]
        lake.lakepin("index", "alter", TABLE, "--add-filter=force", "--wait")
        assert index_status(lake, table)["commits"] == commits
        if commits:
            await_record(lake, table)
        stop(new.indexers[0])
        lake.lakepin("verify", TABLE)
        assert len(table.refresh().scan().to_arrow()) == 300 + 5 * traffic.counts["commits"]
        report_figure(f"{catalog}, {old_indexers}, {commits=}: {dict(traffic.counts)}")


def test_off_ends_its_commits_and_costs_its_nodes_with_another_login_no_query(tmp_path):
    """H631."""
    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table(TABLE, frames(0, 300))
        with previous_release():
            old = Service(lake, nodes=1, **BRISK)
            old.index(table, *FRAME_INDEX)
            old.restart_node(0, LAKEPIN_CATALOG=second_address(lake))
        await_record(lake, table)
        lake.lakepin("index", "commits", TABLE, "off")
        for first in range(300, 350, 10):
            assert outcome(old, TABLE) == "ok"
            writer.append(table, frames(first, 10))
            written = table.metadata_location
            old.catch_up(table)
        assert table.refresh().metadata_location == written
        assert "lakepin.index" not in table.properties


@pytest.mark.parametrize(
    "archive",
    sorted(Path(__file__).parent.rglob("format-[123].tar.gz")),
    ids=lambda path: f"{path.parent.name}/{path.name}",
)
def test_an_older_index_that_the_previous_release_has_rebuilt_serves_at_once(tmp_path, archive):
    def answers(service):
        choices = [{"exact": str(snapshot.snapshot_id)} for snapshot in table.snapshots()]
        choices += [{"ref": name} for name in table.refs() if not name.startswith("lakepin-")]
        request = {"text": {"query": "towels OR cup OR jam"}, "count": True}
        found = [service.search(table, **request, snapshot=choice) for choice in choices]
        return choices, [(it["hits"], it["count"], it["reading"]) for it in found]

    with Lake(tmp_path, commits=True) as lake:
        table = register(lake, archive)
        if knows_the_consent():
            with previous_release():
                choose_commits(lake, TABLE)
        with previous_release(), Service(lake, nodes=1) as old:
            eventually(lambda: not index_status(lake, table)["rebuilding"])
            old.restart_node(0)
            for exact in [{"exact": str(it.snapshot_id)} for it in table.snapshots()]:
                eventually(lambda it=exact: outcome(old, TABLE, snapshot=it) != "index_behind")
            if archive.parent.name == "directories":
                eventually(lambda: old.status(table)["uncovered_segments"] == 0)
            stop(old.indexers[0])
            choices, before = answers(old)
        choose_if_unasked(lake)
        new = Service(lake, nodes=1, indexers=0)
        assert answers(new) == (choices, before)
        lake.lakepin("verify", TABLE)
        new.start_indexer(0)
        writer.append(table, live_rows(table)[:1].drop_columns(["_file", "_position"]))
        new.catch_up(table)
        lake.lakepin("verify", TABLE)


def test_deletes_go_on_from_the_keys_and_delete_files_of_the_previous_release(tmp_path):
    def delete(*frame_ids):
        writer.commit(table, [writer.equality_deletes(table, frame_id=list(frame_ids))])

    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table(TABLE, frames(0, 300))
        (first_file,) = writer.locations(table)
        with previous_release(), Service(lake, **BRISK) as old:
            old.index(table, *FRAME_INDEX)
            for start in range(300, 900, 100):
                writer.append(table, frames(start, 100))
                delete(start - 1, start + 1)
                old.catch_up(table)
            positions = writer.position_deletes(table, first_file, [5, 6])
            writer.commit(table, [positions])
            old.catch_up(table)
        choose_if_unasked(lake)
        with Service(lake, **BRISK) as new:
            for start in range(900, 1500, 100):
                writer.append(table, frames(start, 100))
                delete(*range(start // 100, start + 100, 50))
                check(new, table)
            writer.commit(table, remove=[positions.file_path])
            check(new, table)
            lake.lakepin("verify", TABLE)


@pytest.mark.parametrize("when", ["once", "early", "twice"])
def test_a_restore_brings_back_a_definition_that_the_previous_release_kept(tmp_path, when):
    def keep():
        lake.lakepin("keep", TABLE, "paper", f"--snapshot={table.metadata.current_snapshot_id}")
        return table.refresh().metadata_location

    def commit(first):
        writer.append(table, frames(first, 5))
        service.catch_up(table)

    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table(TABLE, frames(0, 300))
        with previous_release():
            service = Service(lake, nodes=1, indexers=0, **BRISK)
            lake.lakepin("index", "create", TABLE, *FRAME_INDEX)
            backup = when == "early" and keep()
            service.start_indexer(0)
            service.catch_up(table)
            await_record(lake, table)
            backup = backup or keep()
            lake.lakepin("keep", TABLE, "paper", "--release")
            lake.lakepin("index", "alter", TABLE, "--remove=force", "--wait")
            if when == "twice":
                keep()
            stop(service.indexers[0])
        choose_if_unasked(lake)
        service.restart_node(0)
        service.start_indexer(0)
        commit(300)
        point_at(table, backup)
        commit(400)
        eventually(lambda: outcome(service, TABLE, snapshot={"ref": "paper"}) == "ok")
        assert outcome(service, TABLE, filter="force > 0", snapshot={"ref": "paper"}) == "ok"
