"""What a rollback or a failover has undone does not come back into a node's answers."""

import json
import time
from contextlib import suppress

import pytest
from changes import writer
from changes.catalogs import catalog_at, copy_catalog, point_at, stop
from changes.checks import index_folder, outcome, path_of
from harness import Refused, eventually, frames

HOUR = {"max_staleness_ms": 3_600_000, "limit": 0, "deadline_ms": 2000}


def three_commits(service):
    table = service.lake.create_table("robots.frames", frames(0, 10))
    good, bad = (writer.append(table, frames(first, 10)) for first in (10, 20))
    service.index(table, "--filter=frame_id")
    return table, good, bad


def roll_back(table, snapshot):
    table.refresh().manage_snapshots().rollback_to_snapshot(snapshot).commit()


def await_read(service, table, tag):
    """Tags the head, and waits until the node has read that."""
    head = table.refresh().metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, tag).commit()
    eventually(lambda: tag in tags(service, table))


def tags(service, table):
    return [tag["name"] for tag in service.status(table)["tags"]]


@pytest.mark.parametrize("commits_before", [0, 30])
def test_a_rollback_is_known_however_many_versions_cannot_be_mounted(own_service, commits_before):
    """W212."""
    service = own_service(nodes=1)
    service.restart_node(0, AWS_ACCESS_KEY_ID="node")
    table, good, _ = three_commits(service)
    service.lake.store("faults", [{"fault": "unavailable", "client": "^node$", "key": "/objects/"}])
    state = index_folder(service.lake, table) / "state.json"
    for commit in range(31):
        if commit == commits_before:
            roll_back(table, good)
        head = writer.append(table.refresh(), frames(100 + commit, 1))
        eventually(lambda head=head: str(head) in state.read_text())
        await_read(service, table, f"commit-{commit}")
    assert outcome(service, table, **HOUR) != "ok"


def test_a_rollback_is_known_although_its_target_has_expired(own_service):
    """W213."""
    service = own_service(nodes=1)
    table, good, bad = three_commits(service)
    stop(service.indexers[0])
    # The node sees these three commits as one.
    uri = copy_catalog(service.lake, "catalog", "copy")
    copy = catalog_at(service.lake, uri).load_table(table.name())
    roll_back(copy, good)
    head = writer.append(copy.refresh(), frames(30, 10))
    copy.refresh().maintenance.expire_snapshots().by_id(good).commit()
    # Java's expiry leaves the parents' ids.
    file = path_of(service.lake, copy.refresh().metadata_location)
    metadata = json.loads(file.read_text())
    for snapshot in metadata["snapshots"]:
        if snapshot["snapshot-id"] in (bad, head):
            snapshot["parent-snapshot-id"] = good
    file.write_text(json.dumps(metadata))
    point_at(table, copy.refresh().metadata_location)
    await_read(service, table, "read")
    assert outcome(service, table, **HOUR) == "index_behind"


def test_a_catalog_that_shows_an_older_state_for_a_while_makes_nothing_fresh(own_service):
    """W214."""
    service = own_service(nodes=1)
    table, _, _ = three_commits(service)
    older = table.refresh().metadata_location
    writer.append(table, frames(30, 10))
    service.catch_up(table)
    stop(service.indexers[0])
    table.refresh().delete("frame_id >= 30")
    await_read(service, table, "deleted")
    deleted_at, newest = time.monotonic(), table.refresh().metadata_location

    def since_the_delete():
        """Half of the time is left for the request's way to the node."""
        bound_ms = int(500 * (time.monotonic() - deleted_at))
        return outcome(service, table, **HOUR | {"max_staleness_ms": bound_ms})

    eventually(lambda: outcome(service, table, **HOUR | {"max_staleness_ms": 20_000}) != "ok")
    point_at(table, older)
    eventually(lambda: not tags(service, table))
    point_at(table, newest)
    eventually(lambda: tags(service, table))
    assert since_the_delete() == "index_behind"


def test_watchers_that_restart_on_the_old_catalog_bring_back_no_lost_commit(
    own_service, monkeypatch
):
    """W210. The address is spelled alike, and leads elsewhere from the folder of node 0."""
    lake = (service := own_service(nodes=5)).lake
    tables = [lake.create_table(f"robots.t{number}", frames(0, 10)) for number in range(12)]
    (own := lake.folder / "own").mkdir()
    (own / "catalog.db").symlink_to("../catalog.db")

    def restart(nodes):
        for node in nodes:
            monkeypatch.chdir(lake.folder if node else own)
            service.restart_node(node, LAKEPIN_CATALOG="sqlite:////proc/self/cwd/catalog.db")
        eventually(lambda: service.status(tables[0], 0)["nodes"] == 5)

    def counts():
        found = set()
        for table in tables:
            with suppress(Refused):
                found.add(service.search(table, 0, count=True, deadline_ms=300)["count"])
        return found

    for table in tables:
        service.index(table, "--filter=frame_id")
    restart(range(5))
    copy_catalog(lake, "catalog", "replica")
    for table in tables:
        writer.append(table.refresh(), frames(10, 10))
        service.catch_up(table)
    stop(service.indexers[0])
    (own / "link").symlink_to("../replica.db")
    (own / "link").replace(own / "catalog.db")
    failed_over_at = time.monotonic()
    eventually(lambda: time.monotonic() > failed_over_at + 60 and 20 not in counts())
    restart(range(1, 5))
    for table in tables:
        for node in range(1, 5):
            eventually(lambda it=table, node=node: outcome(service, it, node=node) == "ok")
            assert 20 not in counts()
