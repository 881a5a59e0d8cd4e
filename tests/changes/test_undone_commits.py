"""What a rollback or a failover has undone does not come back into a node's answers."""

import itertools
import json
import time
from contextlib import contextmanager, suppress
from datetime import UTC, datetime

import pytest
from changes import writer
from changes.catalogs import catalog_at, copy_catalog, point_at, stop
from changes.checks import index_folder, outcome, path_of, refusal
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


@contextmanager
def as_one_commit(service, table):
    """Gives a copy of the table, all of whose commits the node then sees at once."""
    uri = copy_catalog(service.lake, "catalog", "copy")
    yield (copy := catalog_at(service.lake, uri).load_table(table.name()))
    point_at(table, copy.refresh().metadata_location)
    await_read(service, table, "read")


@pytest.mark.parametrize("appends", [1, 2])
def test_a_rollback_is_known_although_an_expiry_has_erased_the_parents(own_service, appends):
    """W216, W217."""
    service = own_service(nodes=1)
    table, good, _ = three_commits(service)
    stop(service.indexers[0])
    with as_one_commit(service, table) as copy:
        roll_back(copy, good)
        later = [writer.append(copy.refresh(), frames(30 + it, 1)) for it in range(appends)]
        copy.refresh().maintenance.expire_snapshots().by_ids([good, *later[:-1]]).commit()
    assert outcome(service, table, **HOUR) == "index_behind"


@pytest.mark.parametrize("is_rolled_back", [False, True])
@pytest.mark.parametrize(("cut", "version"), [("expiry", "1"), ("expiry", "2"), ("replace", "2")])
def test_earlier_metadata_shows_what_lies_behind_a_cut(own_service, cut, version, is_rolled_back):
    """W217, B212."""
    service, properties = own_service(nodes=1), {"format-version": version}
    table = service.lake.create_table("robots.frames", frames(0, 10), properties=properties)

    def append(table):
        table.refresh().append(frames(10, 1))
        return table.metadata.current_snapshot_id

    good, _ = append(table), append(table)
    service.index(table, "--filter=frame_id")
    stop(service.indexers[0])
    with as_one_commit(service, table) as copy:
        if is_rolled_back:
            roll_back(copy, good)
        if cut == "replace":
            replace_rows(copy)
        else:
            first, _ = append(copy), append(copy)
            copy.maintenance.expire_snapshots().by_ids([good, first]).commit()
    if is_rolled_back:
        eventually(lambda: "has abandoned" in str(refusal(service, table, **HOUR)))
    else:
        assert outcome(service, table, **HOUR | {"deadline_ms": 60_000}) == "ok"


def test_a_cut_that_cannot_be_traced_ends_stale_queries_until_an_indexer_runs(own_service):
    """W217."""
    service = own_service(nodes=1)
    table, good, _ = three_commits(service)
    stop(service.indexers[0])
    with as_one_commit(service, table) as copy:
        roll_back(copy, good)
        first, _ = (writer.append(copy.refresh(), frames(it, 1)) for it in (30, 31))
        last_file = path_of(service.lake, copy.refresh().metadata_location)
        copy.maintenance.expire_snapshots().by_ids([good, first]).commit()
        last_file.unlink()
    assert "not ruled out a rollback" in str(refusal(service, table, **HOUR))
    service.start_indexer(0)
    service.catch_up(table)
    assert outcome(service, table, **HOUR) == "ok"


def test_an_expiry_of_commits_that_a_node_has_seen_needs_no_earlier_metadata(own_service):
    service = own_service(nodes=1)
    table, *_ = three_commits(service)
    stop(service.indexers[0])
    first, _ = (writer.append(table.refresh(), frames(it, 1)) for it in (30, 31))
    await_read(service, table, "seen")
    with as_one_commit(service, table) as copy:
        writer.append(copy, frames(32, 1))
        last_file = path_of(service.lake, copy.refresh().metadata_location)
        copy.maintenance.expire_snapshots().by_id(first).commit()
        last_file.unlink()
    assert outcome(service, table, **HOUR) == "ok"


def replace_rows(table):
    change = table.refresh().transaction()
    change.append(frames(30, 1))
    for update in change._updates:
        if hasattr(update, "snapshot"):
            update.snapshot.__dict__["parent_snapshot_id"] = None
    change.commit_transaction()


def test_a_replace_is_no_rollback(own_service):
    """B212."""
    service = own_service(nodes=1)
    table, *_ = three_commits(service)
    stop(service.indexers[0])
    replace_rows(table)
    await_read(service, table, "read")
    assert outcome(service, table, **HOUR) == "ok"


def test_a_snapshot_serves_again_however_far_back_main_has_it(own_service):
    """B206."""
    service = own_service(nodes=1)
    table, good, _ = three_commits(service)
    stop(service.indexers[0])
    later = [writer.append(table.refresh(), frames(30 + number, 1)) for number in range(25)]
    roll_back(table, good)
    await_read(service, table, "back")
    assert outcome(service, table, **HOUR) == "index_behind"
    table.refresh().manage_snapshots().set_current_snapshot(snapshot_id=later[-1]).commit()
    await_read(service, table, "forward")
    assert outcome(service, table, **HOUR) == "ok"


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


class TwoServers:
    """Five nodes, whose one address leads each to the writers' catalog or to an older replica."""

    def __init__(self, own_service):
        self.service = own_service(nodes=5)
        self.lake = self.service.lake
        self.tables = [self.lake.create_table(f"robots.t{it}", frames(0, 10)) for it in range(24)]
        for table in self.tables:
            self.service.index(table, "--filter=frame_id")
        copy_catalog(self.lake, "catalog", "replica")

    def lead(self, nodes, catalog):
        for node in nodes:
            (folder := self.lake.folder / f"of-{node}").mkdir(exist_ok=True)
            (folder / "link").symlink_to(f"../{catalog}.db")
            (folder / "link").replace(folder / "catalog.db")

    def restart(self, node, monkeypatch):
        monkeypatch.chdir(self.lake.folder / f"of-{node}")
        self.service.restart_node(node, LAKEPIN_CATALOG="sqlite:////proc/self/cwd/catalog.db")

    def restart_on_the_replica(self, monkeypatch, replica="replica"):
        self.lead(range(5), replica)
        for node in range(5):
            self.restart(node, monkeypatch)
        for table, node in itertools.product(self.tables, range(5)):
            eventually(lambda it=table, node=node: self.service.status(it, node)["nodes"] == 5)

    def count(self, table, node, **request):
        with suppress(Refused):
            return self.service.search(table, node, count=True, deadline_ms=300, **request)["count"]

    def first_count(self, table, node, **request):
        return eventually(lambda: self.count(table, node, **request))

    def check_that_only_node_0_lacks(self, rows):
        for table, node in itertools.product(self.tables, range(1, 5)):
            eventually(lambda it=table, node=node: self.service.status(it, node)["rows"] == rows)
        assert rows not in {self.count(table, 0) for table in self.tables}


def test_watchers_that_turn_to_the_old_catalog_bring_back_no_lost_commit(own_service, monkeypatch):
    """W218."""
    servers = TwoServers(own_service)
    for table in servers.tables:
        writer.append(table.refresh(), frames(10, 10))
    for table in servers.tables:
        servers.service.catch_up(table)
    servers.restart_on_the_replica(monkeypatch)
    servers.lead(range(1, 5), "catalog")
    servers.check_that_only_node_0_lacks(20)


def test_no_lost_commit_comes_back_that_is_indexed_only_after_the_watchers_turn(
    own_service, monkeypatch
):
    """W219."""
    servers = TwoServers(own_service)
    servers.restart_on_the_replica(monkeypatch)
    # One of node 0's own reads may save it in one round.
    for rows in (20, 30, 40):
        stop(servers.service.indexers[0])
        for table in servers.tables:
            writer.append(table.refresh(), frames(rows - 10, 10))
        servers.lead(range(1, 5), "catalog")
        servers.service.start_indexer(0)
        servers.check_that_only_node_0_lacks(rows)
        copy_catalog(servers.lake, "catalog", f"replica-{rows}")
        servers.lead(range(5), f"replica-{rows}")
        for table in servers.tables:
            eventually(lambda it=table, rows=rows: servers.service.status(it, 0)["rows"] == rows)


def test_no_lost_rollback_takes_a_node_back_along_main(own_service, monkeypatch):
    """W219. The node's own catalog shows that snapshot on `main` too."""
    servers = TwoServers(own_service)
    for table in servers.tables:
        writer.append(table.refresh(), frames(10, 10))
    for table in servers.tables:
        servers.service.catch_up(table)
    copy_catalog(servers.lake, "catalog", "later")
    servers.restart_on_the_replica(monkeypatch, "later")
    stop(servers.service.indexers[0])
    for table in servers.tables:
        roll_back(table, table.current_snapshot().parent_snapshot_id)
    servers.lead(range(1, 5), "catalog")
    servers.service.start_indexer(0)
    servers.check_that_only_node_0_lacks(10)


@pytest.mark.parametrize("is_cold", [False, True])
def test_no_request_for_a_snapshot_gets_a_lost_one(own_service, monkeypatch, is_cold):
    """W219."""
    service = (servers := TwoServers(own_service)).service
    servers.restart_on_the_replica(monkeypatch)
    stop(service.indexers[0])
    lost = [str(writer.append(table.refresh(), frames(10, 10))) for table in servers.tables]
    servers.lead(range(1, 5), "catalog")
    service.start_indexer(0)
    for table in servers.tables:
        eventually(lambda it=table: service.status(it, 1)["rows"] == 20)
    if is_cold:
        servers.restart(0, monkeypatch)
        eventually(lambda: service.status(servers.tables[0], 0)["nodes"] == 5)
    for table, snapshot in zip(servers.tables, lost, strict=True):
        now = datetime.now(UTC).isoformat()
        for way in [{"exact": snapshot}, {"at_least": snapshot}, {"ref": "main"}, {"as_of": now}]:
            assert servers.count(table, 0, snapshot=way) != 20, way
        assert servers.count(table, 0, max_staleness_ms=3_600_000) != 20
        # Refusals alone would pass the checks above.
        for way in [{"ref": "main"}, {"as_of": now}]:
            assert servers.first_count(table, 0, snapshot=way) == 10, way
        # A cold node has served no snapshot that could be stale.
        assert is_cold or servers.first_count(table, 0, max_staleness_ms=3_600_000) == 10
