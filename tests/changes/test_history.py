"""Which snapshot a query gets: `at_least`, `exact` and `ref`, through rollbacks and expiry."""

import pytest
from changes import writer
from changes.checks import EVERY_ROW, check, check_exact, ids, outcome, refusal
from harness import FRAME_INDEX, eventually, frames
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
    table.manage_snapshots().create_tag(first, "train-1").create_branch(first, "audit").commit()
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
