"""No table is left with one ref where Java's expiry would then delete live files (L80, L81, L90).

Before Iceberg 1.10, it does so if a tag goes during that expiry, or has left a gap in the history.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import pyiceberg.table.update.snapshot
import pytest
from changes import writer
from changes.catalogs import await_record, point_at, stop
from changes.checks import index_status, pins, refusal
from harness import FRAME_INDEX, Service, eventually, frames
from harness.relay import Relay
from harness.rest import RestCatalog
from pyiceberg.serializers import FromInputFile
from pyiceberg.table.update import RemoveSnapshotRefUpdate, SetSnapshotRefUpdate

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


def lose_our_tags(table):
    """An engine removes them. The properties still show the consent."""
    ours = [name for name in tags(table) if name.startswith("lakepin")]
    updates = tuple(RemoveSnapshotRefUpdate(ref_name=name) for name in ours)
    table.catalog.commit_table(table, (), updates)


def set_head(table, snapshot):
    update = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=snapshot)
    table.catalog.commit_table(table.refresh(), (), (update,))


def states(table):
    """The metadata that the table has had."""
    log = [entry.metadata_file for entry in table.refresh().metadata.metadata_log]
    return [FromInputFile.table_metadata(table.io.new_input(it)) for it in log] + [table.metadata]


def test_a_guard_never_ages_and_one_that_does_is_reported_and_replaced(own_lake):
    table = indexed_without_indexers(own_lake)
    assert ages(table) == [ENDLESS]
    ((name, guard),) = tags(table).items()
    table.manage_snapshots().create_tag(guard.snapshot_id, name, 24 * 3_600_000).commit()
    report = own_lake.lakepin("doctor", NAME, "--json", check=False)
    assert report.returncode == 7 and "can age out" in report.stdout
    Service(own_lake, nodes=0)
    eventually(lambda: ages(table) == [ENDLESS])


def remove_guard(lake):
    return lake.lakepin("index", "drop", NAME, "--remove-guard", check=False).returncode


@pytest.mark.parametrize("flags", [[], ["--purge", "--unwitnessed"]], ids=["drop", "purge"])
def test_a_drop_leaves_a_guard_until_no_snapshot_lies_behind_a_gap(own_lake, flags):
    table = indexed_without_indexers(own_lake)
    head = leave_a_gap(table)
    assert "--remove-guard" in own_lake.lakepin("index", "drop", NAME, *flags).stdout
    assert (pins(table), ages(table)) == ({head}, [ENDLESS] * 2)
    head = leave_a_gap(table)
    assert remove_guard(own_lake) == 2
    assert (pins(table), ages(table)) == ({head}, [ENDLESS] * 2)
    assert not any(key.startswith("lakepin") for key in table.properties)
    assert own_lake.lakepin("index", "status", NAME, check=False).returncode == 3
    assert "outlived its index" in own_lake.lakepin("doctor", NAME, "--json").stdout
    assert writer.expire(table)
    assert own_lake.lakepin("index", "drop", NAME, check=False).returncode == 3 and tags(table)
    assert remove_guard(own_lake) == 0 and not tags(table)


def test_a_rollback_behind_a_gap_does_not_hide_it(own_lake):
    table = indexed_without_indexers(own_lake)
    first = table.metadata.current_snapshot_id
    leave_a_gap(table)
    set_head(table, first)
    own_lake.lakepin("index", "drop", NAME)
    assert tags(table)
    assert remove_guard(own_lake) == 2 and tags(table)


def test_nor_does_a_branch_that_starts_behind_it(own_lake):
    table = indexed_without_indexers(own_lake)
    table.manage_snapshots().create_branch(table.metadata.current_snapshot_id, "audit").commit()
    table.append(frames(50, 10), branch="audit")
    leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME)
    assert pins(table)
    assert remove_guard(own_lake) == 2 and pins(table)


def test_nobody_is_advised_to_drop_a_live_index_for_the_sake_of_a_last_guard(own_lake):
    table = indexed_without_indexers(own_lake)
    own_lake.lakepin("keep", NAME, "paper")
    (guard,) = set(tags(table)) - {"paper"}
    head = leave_a_gap(table)
    table.manage_snapshots().create_tag(head, "lakepin-head-0-1", ENDLESS).remove_tag(
        guard
    ).commit()
    assert "index drop" not in own_lake.lakepin("keep", NAME, "paper", "--release").stdout
    assert "outlived" not in own_lake.lakepin("doctor", NAME, "--json", check=False).stdout


def test_a_new_index_takes_over_the_guard_that_a_drop_has_left(own_lake):
    table = indexed_without_indexers(own_lake)
    leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME)
    left = set(tags(table))
    assert len(left) == 2
    service = Service(own_lake, nodes=1)
    service.index(table, *FRAME_INDEX)
    assert service.search(table, count=True)["count"] == 30
    assert len(tags(table)) == 1 and not left & set(tags(table))


def test_the_release_of_the_last_tag_leaves_a_guard_if_its_snapshot_lies_behind_a_gap(own_lake):
    table = indexed_without_indexers(own_lake)
    own_lake.lakepin("keep", NAME, "paper")
    head = leave_a_gap(table)
    lose_our_tags(table)
    assert list(tags(table)) == ["paper"]
    own_lake.lakepin("keep", NAME, "paper", "--release")
    assert (pins(table), ages(table)) == ({head}, [ENDLESS] * 2)
    writer.expire(table)
    assert remove_guard(own_lake) == 0 and not tags(table)


def test_a_release_after_a_drop_leaves_the_last_tag_and_says_how_to_remove_it(own_lake):
    """L382. The consent has ended."""
    table = indexed_without_indexers(own_lake)
    own_lake.lakepin("keep", NAME, "paper")
    leave_a_gap(table)
    own_lake.lakepin("index", "drop", NAME, "--force", "--remove-guard")
    refused = own_lake.lakepin("keep", NAME, "paper", "--release", check=False)
    assert refused.returncode == 2 and "two tags of your own" in refused.stderr
    assert list(tags(table)) == ["paper"]


def test_a_release_after_an_interrupted_drop_leaves_a_guard_and_tells_of_it(own_lake):
    """L382. The consent lasts until the drop has made its commit."""
    table = indexed_without_indexers(own_lake)
    own_lake.lakepin("keep", NAME, "paper")
    head = leave_a_gap(table)
    lose_our_tags(table)
    stamped = table.refresh().metadata_location
    own_lake.lakepin("index", "drop", NAME, "--force")
    point_at(table, stamped)
    said = own_lake.lakepin("keep", NAME, "paper", "--release").stdout
    (guard,) = (name for name in tags(table) if name.startswith("lakepin-head-"))
    assert f"the tag {guard} stays" in said and f"index drop {NAME} --remove-guard" in said
    assert (pins(table), ages(table)) == ({head}, [ENDLESS] * 2)
    assert writer.expire(table)
    assert (
        remove_guard(own_lake) == 0 and not tags(table) and "lakepin.index" not in table.properties
    )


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
    with (
        RestCatalog(own_lake.catalog).serving() as far,
        (relay := Relay(far)).serving() as uri,
        ThreadPoolExecutor() as pool,
    ):
        own_lake.environment["LAKEPIN_CATALOG"] = uri
        own_lake.bind_address(NAME, uri)
        lose_our_tags(table)
        relay.before = send_together
        list(pool.map(lambda name: own_lake.lakepin("keep", NAME, name, "--release"), names))
    assert pins(table) == {head}


def test_a_kept_tag_is_not_left_alone_with_a_gap_on_a_table_without_a_head(own_lake):
    table = indexed_without_indexers(own_lake)
    kept = leave_a_gap(table)
    own_lake.lakepin("keep", NAME, "paper", f"--snapshot={kept}")
    own_lake.catalog.commit_table(table.refresh(), (), (RemoveSnapshotRefUpdate(ref_name="main"),))
    Service(own_lake, nodes=0, LAKEPIN_HOLD_SECONDS="1")
    eventually(lambda: all(it == "paper" or "-0-" in it for it in tags(table)))
    assert pins(table) == {kept}
    assert writer.expire(table)
    own_lake.lakepin("keep", NAME, "paper", "--release")
    eventually(lambda: not pins(table))


def test_an_earlier_releases_trial_tag_does_not_go_while_it_has_left_a_gap(own_lake):
    table, trial = own_lake.create_table(NAME, frames(0, 10)), f"lakepin-doctor-{'ab' * 16}"
    table.manage_snapshots().create_tag(table.metadata.current_snapshot_id, trial).commit()
    head = leave_a_gap(table)
    own_lake.lakepin("doctor", NAME, check=False)
    assert list(tags(table)) == [trial]
    remove = "index", "commits", NAME, "off", "--remove-guard"
    assert own_lake.lakepin(*remove, check=False).returncode == 2
    assert (pins(table), ages(table)) == ({head}, [ENDLESS] * 2)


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


def test_a_first_guard_does_not_wait_for_writers_that_never_pause(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10))

    class Busy(RestCatalog):
        def answer(self, method, target, headers, body):
            if b"set-snapshot-ref" in body:
                writer.append(table.refresh(), frames(20, 1))
            return super().answer(method, target, headers, body)

    with Busy(own_lake.catalog).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
        with Service(own_lake, nodes=0):
            eventually(lambda: index_status(own_lake, NAME)["indexed_snapshot"])


def test_an_anchor_does_not_stop_the_removal_of_the_guard(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10))
    with RestCatalog(own_lake.catalog).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)
        for first in 10, 20:
            table.refresh().append(frames(first, 10), snapshot_properties={"wap.id": str(first)})
        assert writer.expire(table) and remove_guard(own_lake) == 2
        assert writer.expire(table.refresh())
        assert remove_guard(own_lake) == 0 and not tags(table)


def with_an_ageing_guard(lake, properties, summary):
    table = indexed_without_indexers(lake)
    ((name, guard),) = tags(table).items()
    table.manage_snapshots().create_tag(guard.snapshot_id, name, 24 * 3_600_000).commit()
    with table.transaction() as change:
        change.set_properties(properties).append(frames(10, 10), snapshot_properties=summary)
    return table


def test_a_release_does_not_count_on_a_guard_that_ages(own_lake):
    table = with_an_ageing_guard(own_lake, {"owner": "robots"}, {})
    own_lake.lakepin("keep", NAME, "paper")
    own_lake.lakepin("keep", NAME, "paper", "--release")
    assert ENDLESS in ages(table)


@pytest.mark.parametrize(
    ("properties", "summary"),
    [
        ({"owner": "trino"}, {"trino_query_id": "1"}),
        ({"write.metadata.delete-after-commit.enabled": "true"}, {}),
    ],
    ids=["old trino", "deleted metadata"],
)
def test_a_table_with_such_a_guard_and_a_suspended_consent_is_refused(
    own_lake, properties, summary
):
    """L80. It gets no commit either, until the operator orders one."""
    table = with_an_ageing_guard(own_lake, properties, summary)
    written, service = table.metadata_location, Service(own_lake, nodes=1)
    eventually(lambda: "index commits" in (service.folder / "indexer-0.log").read_text())
    eventually(lambda: "index commits" in refusal(service, table, deadline_ms=2000).message)
    assert table.refresh().metadata_location == written
    own_lake.lakepin("index", "commits", NAME, "off")
    assert ages(table) == [ENDLESS] * 2
    service.catch_up(table)


@pytest.mark.parametrize("command", [["index", "drop", NAME], ["keep", NAME, "paper", "--release"]])
def test_a_command_during_an_expiry_leaves_a_tag(own_lake, command):
    table = indexed_without_indexers(own_lake)
    if "keep" in command:
        own_lake.lakepin("keep", NAME, "paper")
        lose_our_tags(table)
    victim = writer.append(table, frames(10, 10))
    writer.append(table, frames(20, 10))
    expiry = table.refresh().maintenance.expire_snapshots().by_id(victim)
    own_lake.lakepin(*command)
    expiry.commit()
    assert tags(table)


def test_a_release_that_meets_a_drop_succeeds(own_lake):
    table, dropped = indexed_without_indexers(own_lake), []
    own_lake.lakepin("keep", NAME, "paper")

    class Late(RestCatalog):
        def answer(self, method, target, headers, body):
            if b"remove-snapshot-ref" in body and b'"paper"' in body and not dropped:
                dropped.append(own_lake.lakepin("index", "drop", NAME, "--force"))
            return super().answer(method, target, headers, body)

    with Late(own_lake.catalog).serving() as uri:
        own_lake.bind_address(NAME, uri)
        own_lake.lakepin("keep", NAME, "paper", "--release", f"--catalog={uri}")
    assert dropped and "paper" not in tags(table) and pins(table)


def replace_by_an_empty_table(table):
    table.catalog.commit_table(table.refresh(), (), (RemoveSnapshotRefUpdate(ref_name="main"),))


@pytest.mark.parametrize("past", ["default", "off", "drop", "release"])
def test_a_replace_leaves_no_tag_of_ours_as_the_only_ref(own_lake, past):
    """L90. No indexer runs, and the engines may be old unless commits are on."""
    own_lake.commits = past != "default"
    table = own_lake.create_table(NAME, frames(0, 10))
    with Service(own_lake, nodes=0):
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, "--wait")
    if past == "release":
        own_lake.lakepin("keep", NAME, "paper")
    if past == "off":
        own_lake.lakepin("index", "commits", NAME, "off")
    elif past == "drop":
        own_lake.lakepin("index", "drop", NAME, "--force")
    elif past == "release":
        lose_our_tags(table)
        own_lake.lakepin("keep", NAME, "paper", "--release")
    head = table.refresh().metadata.current_snapshot_id
    replace_by_an_empty_table(table)
    if past in ("default", "off"):
        assert own_lake.lakepin("keep", NAME, "paper", f"--snapshot={head}", check=False).returncode
    assert ages(table) == ([] if past == "default" else [ENDLESS] * 2)


def test_the_guard_takes_no_anchor_along(own_lake):
    """B228. Each head is older than the newest snapshot, which lies on a branch."""
    with RestCatalog(own_lake.catalog).serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        table = indexed_without_indexers(own_lake)
        first = table.metadata.current_snapshot_id
        table.manage_snapshots().create_branch(first, "jobs").commit()
        for start in 10, 20:
            table.append(frames(start, 10), branch="jobs")
        head = table.snapshot_by_name("jobs").parent_snapshot_id
        set_head(table, head)
        with Service(own_lake, nodes=0):
            eventually(lambda: pins(table) == {head})
