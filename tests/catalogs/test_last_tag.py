"""No table is left with `main` alone where Java's expiry would then delete live files (L80, L81).

Before Iceberg 1.10, it does so if a tag goes during that expiry, or has left a gap in the history.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier, Event

import pyiceberg.table.update.snapshot
import pytest
from changes import writer
from changes.catalogs import await_record, stop
from changes.checks import pins
from harness import FRAME_INDEX, Service, eventually, frames, known_bug
from harness.relay import Relay
from harness.rest import RestCatalog
from pyiceberg.serializers import FromInputFile
from pyiceberg.table.update import RemoveSnapshotRefUpdate

NAME = "robots.frames"
ENDLESS = 2**63 - 1


def tags(table):
    return {name: ref for name, ref in table.refresh().refs().items() if name != "main"}


def ages(table):
    return [ref.max_ref_age_ms for ref in tags(table).values()]


def indexed_without_indexers(lake):
    table, service = lake.create_table(NAME, frames(0, 10)), Service(lake, nodes=0)
    lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    await_record(lake, table)
    stop(service.indexers[0])
    return table


def leave_a_gap(table):
    """Returns the new head."""
    writer.append(table, frames(10, 10))
    head = writer.append(table, frames(20, 10))
    assert writer.expire(table)
    return head


def test_a_guard_never_ages_and_one_that_does_is_reported_and_replaced(own_lake):
    table = indexed_without_indexers(own_lake)
    assert ages(table) == [ENDLESS]
    ((name, guard),) = tags(table).items()
    table.manage_snapshots().create_tag(guard.snapshot_id, name, 24 * 3_600_000).commit()
    report = own_lake.lakepin("doctor", NAME, "--json", check=False)
    assert report.returncode == 7 and "can age out" in report.stdout
    Service(own_lake, nodes=0)
    eventually(lambda: ages(table) == [ENDLESS])


@pytest.mark.parametrize("flags", [[], ["--purge", "--unwitnessed"]], ids=["drop", "purge"])
def test_a_drop_leaves_a_guard_until_no_snapshot_lies_behind_a_gap(own_lake, flags):
    table = indexed_without_indexers(own_lake)
    for _ in range(2):
        head = leave_a_gap(table)
        assert "stays" in own_lake.lakepin("index", "drop", NAME, *flags).stdout
        assert (pins(table), ages(table)) == ({head}, [ENDLESS])
    assert not any(key.startswith("lakepin") for key in table.properties)
    assert own_lake.lakepin("index", "status", NAME, check=False).returncode == 3
    assert "outlived its index" in own_lake.lakepin("doctor", NAME, "--json").stdout
    assert writer.expire(table)
    assert "the tag" not in own_lake.lakepin("index", "drop", NAME).stdout
    assert not tags(table)


def test_a_new_index_takes_over_the_guard_that_a_drop_has_left(own_lake):
    table = indexed_without_indexers(own_lake)
    leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME)
    (left,) = tags(table)
    service = Service(own_lake, nodes=1)
    service.index(table, *FRAME_INDEX)
    assert service.search(table, count=True)["count"] == 30
    assert len(tags(table)) == 1 and left not in tags(table)


def test_the_release_of_the_last_tag_leaves_a_guard_if_its_snapshot_lies_behind_a_gap(own_lake):
    table = indexed_without_indexers(own_lake)
    own_lake.lakepin("keep", NAME, "paper")
    head = leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME, "--force")
    assert list(tags(table)) == ["paper"]
    assert "stays" in own_lake.lakepin("keep", NAME, "paper", "--release").stdout
    assert (pins(table), ages(table)) == ({head}, [ENDLESS])
    writer.expire(table)
    own_lake.lakepin("index", "drop", NAME)
    assert not tags(table)


def test_a_gap_counts_although_a_writers_totals_hide_the_earlier_files(own_lake, monkeypatch):
    table = indexed_without_indexers(own_lake)
    totals = pyiceberg.table.update.snapshot.update_snapshot_summaries
    monkeypatch.setattr(
        pyiceberg.table.update.snapshot,
        "update_snapshot_summaries",
        lambda summary, **_: totals(summary),
    )
    head = leave_a_gap(table)
    summary = table.current_snapshot().summary
    assert summary["total-data-files"] == summary["added-data-files"]
    own_lake.lakepin("index", "drop", NAME)
    assert pins(table) == {head}


def test_two_releases_at_once_do_not_count_on_each_others_tag(own_lake):
    table, names, both = indexed_without_indexers(own_lake), ["paper", "poster"], Barrier(2)
    unsent = list(names)

    def send_together(piece):
        if piece.startswith(b"POST") and unsent:
            unsent.pop()
            both.wait(120)

    for name in names:
        own_lake.lakepin("keep", NAME, name)
    head = leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME, "--force")
    with (
        RestCatalog(own_lake.catalog).serving() as far,
        (relay := Relay(far)).serving() as uri,
        ThreadPoolExecutor() as pool,
    ):
        relay.before, own_lake.environment["LAKEPIN_CATALOG"] = send_together, uri
        list(pool.map(lambda name: own_lake.lakepin("keep", NAME, name, "--release"), names))
    assert pins(table) == {head}


def test_a_kept_tag_is_not_left_alone_with_a_gap_on_a_table_without_a_head(own_lake):
    table = indexed_without_indexers(own_lake)
    kept = leave_a_gap(table)
    own_lake.lakepin("keep", NAME, "paper", f"--snapshot={kept}")
    own_lake.catalog.commit_table(table.refresh(), (), (RemoveSnapshotRefUpdate(ref_name="main"),))
    Service(own_lake, nodes=0, LAKEPIN_HOLD_SECONDS="1")
    eventually(lambda: all(it == "paper" or "-head-0-" in it for it in tags(table)))
    assert pins(table) == {kept}
    assert writer.expire(table)
    eventually(lambda: not pins(table))


def test_on_rest_a_new_index_leaves_the_earlier_guards_snapshot_pinned(own_lake):
    table = indexed_without_indexers(own_lake)
    guarded = leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME)
    head = writer.append(table, frames(30, 10))
    with RestCatalog(own_lake.catalog).serving() as uri:
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, f"--catalog={uri}")
    assert pins(table) == {guarded, head}


def test_doctor_leaves_its_trial_tag_if_that_has_left_a_gap(own_lake):
    table, heads = own_lake.create_table(NAME, frames(0, 10)), []

    class Late(RestCatalog):
        def answer(self, method, target, headers, body):
            if b"remove-snapshot-ref" in body and not heads:
                heads.append(leave_a_gap(table))
            return super().answer(method, target, headers, body)

    with Late(own_lake.catalog).serving() as uri:
        own_lake.lakepin("doctor", NAME, f"--catalog={uri}", check=False)
    assert ages(table) == [ENDLESS]


def test_a_gap_of_format_1_counts_whatever_the_writers_clocks_say(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10), properties={"format-version": "1"})
    own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
    head = leave_a_gap(table.refresh())
    with table.io.new_input(table.metadata_location).open() as file:
        metadata = json.loads(file.read())
    (behind,) = [it for it in metadata["snapshots"] if it["snapshot-id"] != head]
    behind["timestamp-ms"] = table.current_snapshot().timestamp_ms + 1
    with table.io.new_output(table.metadata_location).create(overwrite=True) as file:
        file.write(json.dumps(metadata).encode())
    own_lake.lakepin("index", "drop", NAME)
    assert metadata["format-version"] == 1 and pins(table) == {head}


class Delaying(RestCatalog):
    """Calls `before_tags` ahead of the next commit that sets a tag."""

    before_tags = None

    def answer(self, method, target, headers, body):
        if self.before_tags and method == "POST" and b"set-snapshot-ref" in body:
            before, self.before_tags = self.before_tags, None
            before()
        return super().answer(method, target, headers, body)


def test_an_expiry_that_takes_the_guards_new_snapshot_leaves_another_tag(own_lake):
    table, catalog = own_lake.create_table(NAME, frames(0, 10)), Delaying(own_lake.catalog)
    is_sent, may_land = Event(), Event()
    with catalog.serving() as uri:
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        Service(own_lake, nodes=0)
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
        await_record(own_lake, table)
        first = table.metadata.current_snapshot_id
        catalog.before_tags = lambda: is_sent.set() or may_land.wait(120)
        victim = writer.append(table, frames(10, 10))
        assert is_sent.wait(120)
        head = writer.append(table, frames(20, 10))
        # The expiry chooses its victim here.
        may_land.set()
        eventually(lambda: head in pins(table))
    for entry in table.metadata.metadata_log:
        state = FromInputFile.table_metadata(table.io.new_input(entry.metadata_file))
        tagged = {ref.snapshot_id for name, ref in state.refs.items() if name != "main"}
        assert state.current_snapshot_id in (None, first) or tagged - {victim}


@known_bug("L80")
def test_the_guard_of_an_earlier_release_does_not_age_where_commits_are_withheld(own_lake):
    table = indexed_without_indexers(own_lake)
    ((name, guard),) = tags(table).items()
    table.manage_snapshots().create_tag(guard.snapshot_id, name, 24 * 3_600_000).commit()
    table.append(frames(10, 10), snapshot_properties={"trino_query_id": "1"})
    Service(own_lake, nodes=1).catch_up(table)
    assert ENDLESS in ages(table)


@known_bug("L81")
def test_a_drop_during_an_expiry_leaves_a_tag(own_lake):
    table = indexed_without_indexers(own_lake)
    victim = writer.append(table, frames(10, 10))
    writer.append(table, frames(20, 10))
    expiry = table.refresh().maintenance.expire_snapshots().by_id(victim)
    own_lake.lakepin("index", "drop", NAME)
    expiry.commit()
    assert tags(table)
