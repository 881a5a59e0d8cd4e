"""Which snapshot a query gets: `at_least`, `exact` and `ref`, through rollbacks and expiry."""

import json
import re
import time
from datetime import UTC, datetime
from unittest.mock import Mock, patch

import pytest
from changes import writer
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    ids,
    index_folder,
    outcome,
    path_of,
    refusal,
)
from harness import FRAME_INDEX, eventually, frames, kept_tag
from harness.relay import Relay, Trickle
from harness.rest import RestCatalog
from pyiceberg.types import StringType


@pytest.fixture
def table(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    return table


def at_least(snapshot_id):
    return {"snapshot": {"at_least": str(snapshot_id)}}


def roll_back(table, snapshot_id):
    table.refresh().manage_snapshots().set_current_snapshot(snapshot_id).commit()


def stop_indexer(service):
    service.indexers[0].kill()
    service.indexers[0].wait()


def test_at_least_outlasts_more_unseen_commits_than_a_metadata_log_holds(own_service):
    """B187."""
    service, short_log = own_service(nodes=1), {"write.metadata.previous-versions-max": "5"}
    table = service.lake.create_table("robots.frames", frames(0, 10), properties=short_log)
    service.index(table, "--filter=frame_id")
    seen = writer.append(table, frames(10, 10))
    service.catch_up(table)
    stop_indexer(service)
    unseen = [writer.append(table, frames(first, 1)) for first in range(20, 24)]
    writer.expire(table, *unseen[:-1])
    for first in range(24, 32):
        writer.append(table, frames(first, 1))
    service.start_indexer(0)
    service.catch_up(table)
    for ancestor in seen, unseen[0]:
        assert service.search(table, **at_least(ancestor), count=True)["count"] == 32


@pytest.mark.parametrize("case", ["no version", "empty", "branch", "rollback"])
def test_at_least_outlasts_many_unseen_commits_of_any_history(own_service, case):
    """B218."""
    service, short_log = own_service(nodes=1), {"write.metadata.previous-versions-max": "5"}
    rows = frames(0, 10)[: 0 if case == "empty" else 10]
    table = service.lake.create_table("robots.frames", rows, properties=short_log)
    base, branch = table.metadata.current_snapshot_id, "side" if case == "branch" else "main"
    if case != "no version":
        service.index(table, "--filter=frame_id")
    stop_indexer(service)
    if case == "no version":
        service.lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
    if case == "branch":
        table.refresh().manage_snapshots().create_branch(base, branch).commit()

    def append(first):
        table.refresh().append(frames(first, 1), branch=branch)
        return table.refs()[branch].snapshot_id

    retained, *expired, _ = map(append, range(20, 24))
    writer.expire(table, *expired)
    *_, last = map(append, range(24, 32))
    for head in {"branch": [last], "rollback": [base, last]}.get(case, []):
        roll_back(table, head)
    service.start_indexer(0)
    service.catch_up(table)
    for ancestor in retained, expired[0]:
        assert service.search(table, **at_least(ancestor), count=True)["count"] == len(rows) + 12


def test_a_new_index_does_not_trace_the_history_from_before_it(own_service):
    service, short_log = own_service(nodes=1), {"write.metadata.previous-versions-max": "5"}
    table = service.lake.create_table("robots.frames", frames(0, 10), properties=short_log)
    oldest = table.metadata_location.rpartition("/")[2]
    for first in range(10, 20):
        writer.append(table, frames(first, 1))
        writer.expire(table)
    service.lake.store("reset")
    service.index(table, "--filter=frame_id")
    assert not service.lake.store_stats(client="^indexer$", key=oldest)["requests"]


def test_at_least_reads_its_own_write(service, table):
    for first in range(300, 400, 20):
        snapshot = writer.append(table, frames(first, 20))
        answer = service.search(table, **at_least(snapshot), count=True)
        assert (answer["snapshot"]["id"], answer["count"]) == (str(snapshot), first + 20)
    assert outcome(service, table, **at_least(12345), deadline_ms=300) != "ok"


def test_a_rollback_is_served_and_can_be_undone(service, table):
    first, second = table.metadata.current_snapshot_id, writer.append(table, frames(300, 100))
    check(service, table)
    roll_back(table, first)
    check(service, table)
    for node in range(len(service.urls)):
        refused = refusal(service, table, node=node, **at_least(second))
        assert (refused.status, refused.code) == (409, "snapshot_abandoned")
    check_exact(service, table, second)
    roll_back(table, second)
    check(service, table)
    assert service.search(table, **at_least(second), count=True)["count"] == 400


def test_a_rollback_to_before_the_index_and_before_a_schema_change(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    first = table.metadata.current_snapshot_id
    table.delete("model = 'v5'")
    service.index(table, *FRAME_INDEX)
    assert outcome(service, table, snapshot={"exact": str(first)}) == "not_found"
    table.update_schema().delete_column("video_uri").add_column("site", StringType()).commit()
    roll_back(table, first)
    check(service, table)
    check_exact(service, table, first)


def test_tags_and_branches_are_served_by_name(service, table):
    first = table.metadata.current_snapshot_id
    kept_tag(service.lake, table, "train-1")
    table.manage_snapshots().create_branch(first, "audit").commit()
    table.delete("model = 'v5'")
    table.append(frames(300, 100), branch="audit")
    audited = table.snapshot_by_name("audit").snapshot_id
    check(service, table)
    check_exact(service, table, first, ref="train-1")
    check_exact(service, table, audited, ref="audit")
    check_exact(service, table, table.metadata.current_snapshot_id, ref="main")
    assert outcome(service, table, snapshot={"ref": "absent"}) == "not_found"
    roll_back(table, audited)
    check(service, table)


def test_snapshots_that_no_indexer_saw_get_versions_in_their_own_schemas(own_service):
    service = own_service()
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    for first in range(300, 600, 30):
        writer.append(table, frames(first, 30))
    table.delete("model = 'v5'")
    table.update_schema().delete_column("model").commit()
    table.update_schema().add_column("model", StringType()).commit()
    writer.append(table, frames(600, 100))
    writer.compact(table)
    table.update_schema().rename_column("video_uri", "video").commit()
    head = {"exact": str(table.metadata.current_snapshot_id)}
    assert outcome(service, table, snapshot=head) == "index_behind"
    service.start_indexer(0)
    check(service, table)
    for snapshot in table.snapshots():
        check_exact(service, table, snapshot.snapshot_id)


def test_an_expired_snapshot_is_gone_for_exact_and_an_ancestor_for_at_least(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="1")
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    first = table.metadata.current_snapshot_id
    writer.compact(table)
    writer.append(table, frames(300, 100))
    eventually(lambda: writer.expire(table) is not None and len(table.snapshots()) == 1)
    check(service, table)
    refused = refusal(service, table, snapshot={"exact": str(first)})
    assert (refused.status, refused.code) == (410, "snapshot_expired")
    writer.append(table, frames(400, 100))
    service.catch_up(table)
    assert len(ids(service.search(table, **at_least(first), **EVERY_ROW))) == 500


def as_of(time_ms):
    return {"snapshot": {"as_of": datetime.fromtimestamp(time_ms / 1000, UTC).isoformat()}}


def test_as_of_serves_the_head_of_that_time(lake, service, table):
    first, second = table.metadata.current_snapshot_id, writer.append(table, frames(300, 100))
    service.catch_up(table)
    roll_back(table, first)
    check(service, table)
    created, appended, undone = (entry.timestamp_ms for entry in table.history())
    times = {created: first, appended - 1: first, appended: second, undone: first}
    for time_ms, snapshot in times.items():
        check_exact(service, table, snapshot)
        assert service.search(table, **as_of(time_ms))["snapshot"]["id"] == str(snapshot)
    assert outcome(service, table, **as_of(created - 1)) == "not_found"
    assert "ISO 8601" in refusal(service, table, snapshot={"as_of": "yesterday"}).message
    assert "in the future" in refusal(service, table, **as_of(undone + 3_600_000)).message
    flags = [f"--url={service.urls[0]}", f"--as-of={as_of(appended)['snapshot']['as_of']}"]
    found = lake.lakepin("search", ".".join(table.name()), *flags, "--all", "--format=jsonl")
    assert len(found.stdout.splitlines()) == 400


def test_a_rollback_does_not_put_a_past_time_in_the_future(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    first, later = table.metadata.current_snapshot_id, time.time() + 600
    # To this writer, the node's clock is ten minutes slow.
    with patch("pyiceberg.table.snapshots.time", Mock(time=lambda: later)):
        undone = writer.append(table, frames(100, 100))
    service.catch_up(table)
    then = as_of(table.history()[-1].timestamp_ms)
    assert service.search(table, **then)["snapshot"]["id"] == str(undone)
    roll_back(table, first)
    service.catch_up(table)
    assert outcome(service, table, **then) == "ok"


def test_at_least_says_why_main_lacks_a_snapshot(service, table):
    table.manage_snapshots().create_branch(table.metadata.current_snapshot_id, "audit").commit()
    table.append(frames(300, 100), branch="audit")
    audited = table.snapshot_by_name("audit").snapshot_id
    eventually(lambda: [tag["name"] for tag in service.status(table)["tags"]] == ["audit"])

    def why():
        return refusal(service, table, **at_least(audited), deadline_ms=2000).message

    eventually(lambda: "on branch `audit`" in why())
    table.refresh().manage_snapshots().remove_branch("audit").commit()
    eventually(lambda: "no branch leads to it" in why())
    table.append(frames(300, 100), snapshot_properties={"source-snapshot-id": str(audited)})
    copy = table.current_snapshot().snapshot_id
    eventually(lambda: f"cherry-picked as snapshot {copy}" in why())


def test_a_node_that_has_lost_the_catalog_does_not_speak_for_it(own_lake, own_service):
    table, catalog = (
        own_lake.create_table("robots.frames", frames(0, 300)),
        RestCatalog(own_lake.catalog),
    )
    with catalog.serving() as uri:
        service = own_service(nodes=1, LAKEPIN_CATALOG=uri)
        service.index(table, *FRAME_INDEX)
        with catalog.lock:
            unseen = writer.append(table, frames(300, 100))
            refused = refusal(service, table, **at_least(unseen), deadline_ms=3000)
        assert refused.code == "catalog_unavailable"


def test_a_skipped_snapshot_that_a_query_asks_for_is_built_first(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    skipped = [writer.append(table, frames(first, 5)) for first in range(300, 450, 5)]
    work = index_folder(service.lake, table) / "work" / "8"
    assert outcome(service, table, snapshot={"exact": str(skipped[2])}) == "index_behind"
    eventually(lambda: list(work.glob("*.wanted")))
    service.start_indexer(0, LAKEPIN_LOG="lakepin=debug")
    check_exact(service, table, skipped[2])
    eventually(lambda: not list(work.glob("*.wanted")))
    built = re.findall(
        r"built a skipped snapshot snapshot=(\d+)", (service.folder / "indexer-0.log").read_text()
    )
    assert built[0] == str(skipped[2])


@pytest.mark.parametrize("version", ["1", "2"])
def test_as_of_does_not_guess_in_a_hole_that_expiry_left_before_a_rollback(own_service, version):
    service = own_service(LAKEPIN_HOLD_SECONDS="1")
    table = service.lake.create_table(
        "robots.frames", frames(0, 300), properties={"format-version": version}
    )
    service.index(table, *FRAME_INDEX)
    first = table.metadata.current_snapshot_id
    table.append(frames(300, 100))
    kept = table.metadata.current_snapshot_id
    table.manage_snapshots().create_tag(kept, "kept").commit()
    table.append(frames(400, 100))
    undone = table.metadata.current_snapshot_id
    service.catch_up(table)
    roll_back(table, first)
    check(service, table)
    then = as_of(table.history()[2].timestamp_ms + 1)
    check_exact(service, table, undone)
    assert service.search(table, **then)["snapshot"]["id"] == str(undone)
    eventually(lambda: undone in writer.expire(table, undone))
    assert outcome(service, table, **then) == "snapshot_expired"


def rolled_back_long_ago(lake, service, name):
    """A table, a snapshot that a rollback undid, and a time at which that was the head."""
    short_log = {"write.metadata.previous-versions-max": "3"}
    table = lake.create_table(name, frames(0, 100), properties=short_log)
    expired, first = table.metadata.current_snapshot_id, writer.append(table, frames(100, 100))
    writer.expire(table, expired)
    service.index(table, *FRAME_INDEX)
    undone = writer.append(table, frames(200, 100))
    service.catch_up(table)
    then = as_of(table.history()[-1].timestamp_ms + 1)
    roll_back(table, first)
    for turn in range(10):
        table.refresh().transaction().set_properties(turn=str(turn)).commit_transaction()
    return table, undone, then


def test_as_of_finds_a_head_from_before_the_metadata_log(lake, service, name):
    table, undone, then = rolled_back_long_ago(lake, service, name)
    assert service.search(table, **then)["snapshot"]["id"] == str(undone)


@pytest.mark.parametrize("later_commits", [2, 12], ids=["in the state", "in the log"])
def test_at_least_outlasts_the_fast_forward_of_a_long_branch(lake, service, name, later_commits):
    short_log = {"write.metadata.previous-versions-max": "1"}
    table = lake.create_table(name, frames(0, 100), properties=short_log)
    service.index(table, *FRAME_INDEX)
    first = table.metadata.current_snapshot_id
    table.refresh().manage_snapshots().create_branch(first, "backfill").commit()

    def stage(number):
        table.refresh().append(frames(100 + number, 1), branch="backfill")
        tip = table.snapshot_by_name("backfill").snapshot_id
        eventually(lambda: outcome(service, table, snapshot={"exact": str(tip)}) == "ok")
        return tip

    expired, _ = stage(0), stage(1)
    writer.expire(table, expired)
    *_, tip = (stage(2 + number) for number in range(later_commits))
    assert "backfill" in refusal(service, table, **at_least(tip), deadline_ms=500).message
    roll_back(table, tip)
    service.catch_up(table)
    assert service.search(table, **at_least(first))["snapshot"]["id"] == str(tip)


def test_at_least_outlasts_a_branch_whose_snapshot_expired_unseen(own_service):
    service = own_service(nodes=1)
    short_log = {"write.metadata.previous-versions-max": "8"}
    table = service.lake.create_table("robots.frames", frames(0, 100), properties=short_log)
    service.index(table, *FRAME_INDEX)
    first = table.metadata.current_snapshot_id
    table.refresh().manage_snapshots().create_branch(first, "backfill").commit()

    def stage(number):
        table.refresh().append(frames(100 + number, 1), branch="backfill")
        return table.snapshot_by_name("backfill").snapshot_id

    stop_indexer(service)
    expired, tip = stage(0), stage(1)
    writer.expire(table, expired)
    service.start_indexer(0)
    # The metadata log still has the proof now, and loses it to the later commits.
    eventually(lambda: outcome(service, table, snapshot={"exact": str(tip)}) == "ok")
    *_, last = (stage(2 + number) for number in range(10))
    roll_back(table, last)
    service.catch_up(table)
    assert outcome(service, table, **at_least(first)) == "ok"


@pytest.mark.parametrize("version", ["1", "2"])
def test_at_least_blames_a_rollback_whose_line_expired_unseen(own_service, version):
    service, properties = own_service(nodes=1), {"format-version": version}
    table = service.lake.create_table("robots.frames", frames(0, 100), properties=properties)
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    first = table.metadata.current_snapshot_id
    gone, undone = (writer.append(table, frames(start, 1)) for start in (100, 101))
    roll_back(table, first)
    writer.expire(table, gone)
    assert outcome(service, table, **at_least(undone), deadline_ms=1000) != "snapshot_expired"
    service.start_indexer(0)
    assert outcome(service, table, **at_least(undone)) == "snapshot_abandoned"


def test_no_version_waits_for_the_earlier_metadata_of_a_branch(own_service):
    service = own_service(nodes=1)
    lake, table = service.lake, service.lake.create_table("robots.frames", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    head = table.metadata.current_snapshot_id
    table.refresh().manage_snapshots().create_branch(head, "backfill").commit()
    for start in (100, 101):
        table.append(frames(start, 1), branch="backfill")
    writer.expire(table, table.snapshot_by_name("backfill").parent_snapshot_id)
    file, reads = table.metadata.metadata_log[-1].metadata_file.rpartition("/")[2], []

    def hold_up_that_file(piece):
        if f"{file} HTTP/1.1".encode() in piece:
            reads.append(piece)
            raise Trickle

    writer.append(table, frames(200, 100))
    with (relay := Relay(lake.endpoint)).serving() as endpoint:
        relay.before = hold_up_that_file
        service.start_indexer(0, AWS_ENDPOINT_URL=endpoint)
        service.catch_up(table)
        eventually(lambda: reads)
        writer.append(table, frames(300, 100))
        service.catch_up(table)
        # That read was never given up.
        assert file not in (service.folder / "indexer-0.log").read_text()


def test_history_that_expired_unseen_is_refused_for_that_reason(own_service):
    service = own_service(nodes=1)
    table, kept, _ = kept_and_superseded_unseen(service)
    gone = [writer.append(table, frames(start, 10)) for start in (30, 40)][0]
    writer.expire(table)
    delete_earlier_metadata(service, table)
    service.start_indexer(0)
    service.catch_up(table)
    for snapshot in ({"at_least": kept}, {"at_least": str(gone)}, {"exact": str(gone)}):
        refused = refusal(service, table, snapshot=snapshot, deadline_ms=2000)
        assert "expired before an indexer saw it" in refused.message
    assert outcome(service, table, snapshot={"exact": kept}) == "ok"


def test_a_head_from_before_the_index_is_kept_only_once_it_has_a_version(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 100))
    first = table.metadata.current_snapshot_id
    table.append(frames(100, 100))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    roll_back(table, first)
    keep = "keep", "robots.frames", "good", f"--snapshot={first}"
    assert "only once an indexer" in service.lake.lakepin(*keep, check=False).stderr
    assert "good" not in table.refresh().refs()
    service.start_indexer(0)
    service.catch_up(table)
    service.lake.lakepin(*keep)
    writer.append(table, frames(200, 100))
    service.catch_up(table)
    check_exact(service, table, first, ref="good")


def test_at_least_outlasts_a_store_that_refuses_old_metadata_for_a_while(own_service):
    service = own_service(nodes=1)
    lake, table = service.lake, service.lake.create_table("robots.frames", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    first = table.metadata.current_snapshot_id
    *between, _ = (writer.append(table, frames(start, 100)) for start in [100, 200, 300])
    files = [table.metadata_location, *(it.metadata_file for it in table.metadata.metadata_log)]
    old = "|".join(file.rpartition("/")[2] for file in files)
    writer.expire(table, *between)
    lake.store("faults", [{"fault": "unavailable", "key": old, "client": "^indexer$"}])
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    log = service.folder / "indexer-0.log"
    eventually(lambda: "cannot index" in log.read_text() or service.status(table)["rows"] == 400)
    lake.store("faults", [])
    service.catch_up(table)
    assert service.search(table, **at_least(first), count=True)["count"] == 400


def test_as_of_finds_a_head_that_was_rolled_back_once_its_metadata_is_deleted(lake, service, name):
    table, undone, then = rolled_back_long_ago(lake, service, name)
    service.catch_up(table)
    for file in path_of(lake, table.metadata_location).parent.glob("*.metadata.json"):
        if json.loads(file.read_text()).get("current-snapshot-id") == undone:
            file.unlink()
    assert service.search(table, **then)["snapshot"]["id"] == str(undone)


def test_as_of_finds_each_of_many_moves_between_two_publications(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 10))
    first = table.current_snapshot().snapshot_id
    service.index(table, *FRAME_INDEX)
    heads = [writer.append(table, frames(start, 10)) for start in range(10, 100, 10)]
    service.catch_up(table)
    stop_indexer(service)
    times = []
    for head in heads[:8]:
        table.refresh().manage_snapshots().set_current_snapshot(snapshot_id=head).commit()
        times.append(table.history()[-1].timestamp_ms + 1)
    service.start_indexer(0)
    for start in (100, 110):
        writer.append(table, frames(start, 10))
        service.catch_up(table)
    for head in heads[:8]:
        check_exact(service, table, head)
    table.refresh().maintenance.expire_snapshots().by_id(first).commit()
    delete_earlier_metadata(service, table)
    service.restart_node(0)
    eventually(lambda: outcome(service, table) == "ok")
    assert [outcome(service, table, **as_of(time_ms)) for time_ms in times] == ["ok"] * 8


def cut_the_log(lake, table):
    """Java's expiry removes every entry of the log of heads up to the last expired one."""
    path = path_of(lake, table.refresh().metadata_location)
    metadata = json.loads(path.read_text())
    metadata["snapshot-log"] = metadata["snapshot-log"][-1:]
    path.write_text(json.dumps(metadata))


def kept_and_superseded_unseen(service):
    """A table, a kept snapshot whose successor expired while no indexer ran, and when it ended."""
    table = service.lake.create_table("robots.frames", frames(0, 10))
    service.index(table, *FRAME_INDEX)
    service.lake.lakepin("keep", "robots.frames", "paper")
    stop_indexer(service)
    kept, gone = table.metadata.current_snapshot_id, writer.append(table, frames(10, 10))
    writer.append(table, frames(20, 10))
    ended = table.history()[1].timestamp_ms
    writer.expire(table, gone)
    return table, str(kept), ended


def delete_earlier_metadata(service, table):
    for entry in table.refresh().metadata.metadata_log:
        path_of(service.lake, entry.metadata_file).unlink(missing_ok=True)


@pytest.mark.parametrize("is_cut", [False, True], ids=["a hole", "a cut"])
def test_as_of_finds_a_kept_snapshot_whose_successor_expired_unseen(own_service, is_cut):
    service = own_service(nodes=1)
    table, kept, ended = kept_and_superseded_unseen(service)
    if is_cut:
        cut_the_log(service.lake, table)

    def check_its_time():
        service.restart_node(0)
        assert service.search(table, **as_of(ended - 1))["snapshot"]["id"] == kept
        assert outcome(service, table, **as_of(ended)) == "snapshot_expired"

    check_its_time()
    service.start_indexer(0)
    service.catch_up(table)
    state = index_folder(service.lake, table) / "state.json"
    eventually(lambda: f'"until_ms":{ended}' in state.read_text())
    delete_earlier_metadata(service, table)
    check_its_time()


@pytest.mark.parametrize("is_cut", [False, True], ids=["a hole", "a cut"])
def test_as_of_is_refused_once_nothing_shows_when_a_snapshot_was_replaced(own_service, is_cut):
    service = own_service(nodes=1)
    table, _, ended = kept_and_superseded_unseen(service)
    if is_cut:
        cut_the_log(service.lake, table)
    delete_earlier_metadata(service, table)
    service.start_indexer(0)
    service.catch_up(table)
    assert outcome(service, table, **as_of(ended - 1)) == "snapshot_expired"
    assert outcome(service, table, snapshot={"ref": "paper"}) == "ok"


def kept_and_superseded(service):
    """A table, a kept snapshot, its two successors, and when it ended. An indexer has seen all."""
    table = service.lake.create_table("robots.frames", frames(0, 10))
    service.index(table, "--filter=frame_id")
    service.lake.lakepin("keep", "robots.frames", "paper")
    kept = table.metadata.current_snapshot_id
    later = [writer.append(table, frames(start, 10)) for start in (10, 20)]
    service.catch_up(table)
    return table, kept, later, table.history()[1].timestamp_ms


def forget(service, table, snapshots):
    def have_expired():
        writer.expire(table)
        return not any(map(table.refresh().snapshot_by_id, snapshots))

    eventually(have_expired)
    delete_earlier_metadata(service, table)
    service.restart_node(0)


def test_as_of_finds_a_kept_snapshot_whose_successors_were_rolled_back(own_service):
    """B4."""
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    table, kept, later, ended = kept_and_superseded(service)
    table.refresh().manage_snapshots().rollback_to_snapshot(kept).commit()
    state = index_folder(service.lake, table) / "state.json"
    eventually(lambda: f'{later[-1]},"from_ms"' in state.read_text())
    forget(service, table, later)
    assert service.search(table, **as_of(ended - 1))["snapshot"]["id"] == str(kept)
    # So many that the index's state moves what it knows to the log.
    later = [writer.append(table, frames(start, 10)) for start in range(30, 430, 10)]
    service.catch_up(table)
    forget(service, table, later[:-1])
    assert service.search(table, **as_of(ended - 1))["snapshot"]["id"] == str(kept)


def test_as_of_finds_a_kept_snapshot_by_a_time_that_an_earlier_release_recorded(own_service):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    table, _, later, ended = kept_and_superseded(service)
    forget(service, table, later[:1])
    stop_indexer(service)
    state = index_folder(service.lake, table) / "state.json"
    state.write_text(re.sub(r',"sequel":\d+', "", state.read_text()))
    service.restart_node(0)
    assert outcome(service, table, **as_of(ended - 1)) == "ok"


def test_as_of_finds_a_tagged_snapshot_whose_successor_expired_right_after_a_rollback(own_service):
    """B205."""
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    table = service.lake.create_table("robots.frames", frames(0, 10))
    service.index(table, "--filter=frame_id")
    first = table.metadata.current_snapshot_id
    tagged, undone = (writer.append(table, frames(start, 10)) for start in (10, 20))
    table.refresh().manage_snapshots().create_tag(tagged, "release").commit()
    service.catch_up(table)
    then = as_of(table.history()[-1].timestamp_ms - 1)
    roll_back(table, first)
    state = index_folder(service.lake, table) / "state.json"
    eventually(lambda: f'{undone},"from_ms"' in state.read_text())
    forget(service, table, [undone])
    writer.append(table, frames(30, 10))
    service.catch_up(table)
    forget(service, table, [first])
    assert service.search(table, **then)["snapshot"]["id"] == str(tagged)


def test_as_of_finds_a_tagged_snapshot_whose_successors_have_expired(own_service):
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="1")
    table = service.lake.create_table("robots.frames", frames(0, 10))
    service.index(table, *FRAME_INDEX)
    kept = writer.append(table, frames(10, 10))
    table.refresh().manage_snapshots().create_tag(kept, "kept").commit()
    # So many that the index's state moves what it knows to the log.
    for start in range(20, 420, 10):
        writer.append(table, frames(start, 10))
    service.catch_up(table)
    began, ended = (entry.timestamp_ms for entry in table.history()[1:3])
    eventually(lambda: writer.expire(table) is not None and len(table.snapshots()) == 2)
    for entry in table.metadata.metadata_log:
        path_of(service.lake, entry.metadata_file).unlink()
    service.restart_node(0)
    check_exact(service, table, kept)
    for time_ms in [began, ended - 1]:
        assert service.search(table, **as_of(time_ms))["snapshot"]["id"] == str(kept)
    assert outcome(service, table, **as_of(ended)) == "snapshot_expired"


def test_a_query_for_a_branch_makes_another_indexer_take_over(own_service):
    service = own_service(nodes=1)
    table = service.lake.create_table("robots.frames", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    stop_indexer(service)
    table.refresh().manage_snapshots().create_branch(
        table.metadata.current_snapshot_id, "audit"
    ).commit()
    table.append(frames(100, 100), branch="audit")
    service.start_indexer(1)
    # While nothing waits, a lease lasts 45 s.
    eventually(lambda: outcome(service, table, snapshot={"ref": "audit"}) == "ok", timeout=30)
