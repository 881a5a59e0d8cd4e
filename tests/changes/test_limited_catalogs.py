"""An index on a catalog that takes no tags, or no commits, or on which ours never win."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from changes import writer
from changes.catalogs import Limited, await_record, stop
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    index_files,
    index_folder,
    index_status,
    outcome,
    pins,
)
from changes.slow import held_query
from harness import FRAME_INDEX, Oracle, Refused, eventually, frames
from pyiceberg.exceptions import BadRequestError, CommitFailedException, ForbiddenError
from sqlalchemy.exc import OperationalError


@pytest.mark.parametrize(
    "refusal, word, location",
    [
        (BadRequestError, b"set-snapshot-ref", ""),
        (ForbiddenError, b"", ""),
        (ForbiddenError, b"", "s3://lake/indexes"),
    ],
    ids=["no tags", "read-only", "read-only and elsewhere"],
)
def test_an_index_lives_its_whole_life(own_lake, own_service, refusal, word, location):
    lake, name, catalog = own_lake, "robots.frames", Limited(own_lake.catalog)
    table = lake.create_table(name, frames(0, 300))
    first, catalog.refusal, catalog.word = table.metadata.current_snapshot_id, refusal, word
    with catalog.serving() as uri:
        lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_INDEX_LOCATION": location}
        service = own_service()
        service.index(table, *FRAME_INDEX)
        table.delete("model = 'v5'")
        insists = ["--unwitnessed"] * (not word)
        lake.lakepin("index", "alter", name, "--add-filter=video_uri", "--wait", *insists)
        check(service, table)
        check_exact(service, table, first)
        assert pins(table) == set()
        assert ("lakepin.head" in table.properties) == bool(word)
        assert "expiry can delete files" in " ".join(lake.lakepin("doctor", name).stdout.split())
        refused = lake.lakepin("keep", name, "set", check=False)
        # Without a stamp it does not try (L612).
        code, cause = (1, "not allowed") if word else (2, "the catalog has refused them")
        assert refused.returncode == code and cause in refused.stderr

        folder = index_folder(lake, table)
        lake.lakepin("index", "drop", name, *insists)
        eventually(lambda: all(outcome(service, table) == "not_found" for _ in service.urls))
        if not word:
            # Nothing shows a running indexer that the drop was not a clone's.
            stop(service.indexers[0])
        lake.lakepin("index", "drop", name, "--purge", *insists)
        eventually(lambda: not index_files(folder.parents[1]))


def await_refusal_for_tags(service, table, head):
    """Waits until a query for `head` is told that its tags are missing. None may be answered."""

    def names_the_cause():
        with pytest.raises(Refused, match="index_behind") as refused:
            service.search(table, snapshot={"at_least": str(head)}, deadline_ms=1000)
        return "wait for the tags" in str(refused.value)

    eventually(names_the_cause, timeout=180)


@pytest.mark.parametrize("refusal", [CommitFailedException, ForbiddenError])
def test_no_version_is_served_without_tags_while_our_commits_fail(own_lake, own_service, refusal):
    """B2."""
    catalog = Limited(own_lake.catalog)
    table = own_lake.create_table("robots.frames", frames(0, 300))
    with catalog.serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        service = own_service(LAKEPIN_HOLD_SECONDS="5")
        service.index(table, *FRAME_INDEX)
        await_record(own_lake, table)
        catalog.refusal = refusal
        writer.append(table, frames(300, 100))
        head = writer.compact(table)
        await_refusal_for_tags(service, table, head)
        catalog.refusal = None
        eventually(lambda: f"lakepin.version.{head}" in table.refresh().properties)
        assert head in pins(table)
        check(service, table)


def test_indexers_that_may_no_longer_commit_go_on_once_the_tags_are_removed(own_lake, own_service):
    catalog = Limited(own_lake.catalog)
    table = own_lake.create_table("robots.frames", frames(0, 300))
    with catalog.serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="5")
        service.index(table, *FRAME_INDEX)
        await_record(own_lake, table)
        catalog.refusal = ForbiddenError
        head = writer.compact(table)
        await_refusal_for_tags(service, table, head)
        for name in set(table.refresh().refs()) - {"main"}:
            table.manage_snapshots().remove_tag(name).commit()
        eventually(
            lambda: index_status(own_lake, table)["indexed_snapshot"] == str(head), timeout=180
        )
        check(service, table)


def test_a_planner_that_is_denied_gives_way_to_one_that_may_commit(own_lake, own_service):
    class ByLogin(Limited):
        denied = None

        def answer(self, method, target, headers, body):
            if method == "POST" and headers["Authorization"] == f"Bearer {self.denied}":
                raise ForbiddenError("not for this login")
            return super().answer(method, target, headers, body)

    catalog = ByLogin(own_lake.catalog)
    table = own_lake.create_table("robots.frames", frames(0, 300))
    with catalog.serving() as uri:
        own_lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_CATALOG_TOKEN": "old"}
        service = own_service(nodes=1)
        service.index(table, *FRAME_INDEX)
        await_record(own_lake, table)
        catalog.denied = "old"
        service.start_indexer(1, LAKEPIN_CATALOG_TOKEN="new")
        head = writer.compact(table)
        eventually(lambda: head in pins(table), timeout=180)
        check(service, table)


def test_a_slow_indexer_tags_before_it_serves_beside_a_writer_that_never_pauses(own_service):
    service, done = own_service(nodes=1), Event()
    lake, table = service.lake, service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    slow = {"fault": "stall", "stall_ms": 400, "client": "^indexer$", "key": "metadata.json$"}
    lake.store("faults", [slow])

    def write():
        busy = lake.catalog.load_table("robots.frames")
        busy.append(frames(300, 100))
        while not done.is_set():
            with suppress(CommitFailedException):
                busy.transaction().set_properties(at=str(time.time())).commit_transaction()

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            eventually(lambda: service.search(table, count=True)["count"] == 400)
            assert table.refresh().metadata.current_snapshot_id in pins(table)
        finally:
            done.set()
        writing.result()


def test_a_store_too_slow_for_a_locked_commit_does_not_turn_the_tags_off(own_service):
    service, done = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="5"), Event()
    lake, table = service.lake, service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    await_record(lake, table)
    of_metadata = {"client": "^indexer$", "key": "metadata.json$"}
    lake.store("faults", [{"fault": "stall", "stall_ms": 2200} | of_metadata])
    lake.store("reset")

    def write():
        busy = lake.catalog.load_table("robots.frames")
        while not done.wait(0.3):
            # It may not get SQLite's lock in time.
            with suppress(CommitFailedException, OperationalError):
                busy.overwrite(frames(0, 10))

    def has_tried_for_long():
        served = current()
        assert served in pins(table) or served != current()
        writes = lake.store_stats(**of_metadata)["operations"].get("Put")
        return writes and writes["requests"] >= 6

    def current():
        return int(index_status(lake, table)["indexed_snapshot"])

    with ThreadPoolExecutor() as pool:
        writing = pool.submit(write)
        try:
            eventually(has_tried_for_long, timeout=240)
        finally:
            done.set()
        writing.result()
    lake.store("faults", [])
    check(service, table)


@pytest.mark.parametrize("idle_s", [0, 4])
@pytest.mark.own_cores
def test_a_query_that_no_pin_protects_waits_for_the_next_version(own_lake, own_service, idle_s):
    """H66: an idle table is read only every 10 s."""
    table = own_lake.create_table("robots.frames", frames(0, 300))
    catalog = Limited(own_lake.catalog)
    catalog.refusal = ForbiddenError
    with catalog.serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        service = own_service(memory="0", disk="0")
        service.index(table, *FRAME_INDEX)
        service.indexers[0].send_signal(signal.SIGSTOP)
        time.sleep(idle_s)
        with held_query(service, table, **EVERY_ROW) as answer:
            head = writer.compact(table)
            assert writer.expire(table)
            own_lake.store("faults", [])
            time.sleep(5)
            service.indexers[0].send_signal(signal.SIGCONT)
        assert answer.result()["snapshot"]["id"] == str(head)
        Oracle.of(table).check(EVERY_ROW, answer.result())
