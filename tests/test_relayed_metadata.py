"""What is new in a table's metadata reaches most nodes from their peers (H626)."""

import json

import pyarrow as pa
import pytest
from harness import Lake, Service
from harness.rest import RestCatalog
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate

NODES = 8
OF_NODES = {"AWS_ACCESS_KEY_ID": "node", "LAKEPIN_CATALOG_TOKEN": "node"}


class Counting(RestCatalog):
    """Counts the nodes' loads of whole tables. `alter` may change what it says of a table."""

    whole_loads = 0

    def alter(self, reply, is_brief):
        pass

    def answer(self, method, target, headers, body):
        is_brief = target.endswith("?snapshots=refs")
        reply = super().answer(method, self.as_heard(target), headers, body)
        if "metadata" in (reply or {}):
            self.whole_loads += not is_brief and headers["Authorization"] == "Bearer node"
            self.alter(reply, is_brief)
        return reply

    def as_heard(self, target):
        return target


class Deaf(Counting):
    def as_heard(self, target):
        return target.removesuffix("?snapshots=refs")


class Nameless(Counting):
    """Its brief answers name no file."""

    def alter(self, reply, is_brief):
        if is_brief:
            del reply["metadata-location"]


def rows(commit):
    return pa.table({"id": range(10 * commit, 10 * commit + 10)})


def with_a_long_history(lake):
    table = lake.create_table("robots.followed", rows(0))
    line = [table.current_snapshot()]
    for number in range(2, 300):
        ids = {"snapshot_id": number, "parent_snapshot_id": line[-1].snapshot_id}
        line.append(line[0].model_copy(update=ids | {"sequence_number": number}))
    updates = [AddSnapshotUpdate(snapshot=snapshot) for snapshot in line[1:]]
    head = SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=line[-1].snapshot_id)
    lake.catalog.commit_table(table, (), (*updates, head))
    return table.refresh()


def serve(lake, table, nodes=NODES):
    Service(lake, nodes=0)
    service = Service(lake, nodes=nodes, indexers=0, **OF_NODES)
    service.index(table, "--filter=id")
    return service


def follow(service, table, commits):
    """Appends, and has every node answer for each commit. Gives the commits' metadata files."""
    files = []
    for commit in commits:
        table.append(rows(commit))
        files.append(table.io.new_input(table.metadata_location))
        head = {"at_least": str(table.metadata.current_snapshot_id)}
        for node in range(len(service.urls)):
            answer = service.search(table, node=node, snapshot=head, count=True, limit=0)
            assert answer["count"] == 10 * (commit + 1)
    return files


def check_reads(lake, files):
    for file in files:
        reads = lake.store_stats(client="^node$", key=file.location.rpartition("/")[2])
        assert reads["bytes_read"] <= 4 * len(file)


@pytest.mark.own_cores(4)
def test_each_file_leaves_the_store_at_most_four_times(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        table = lake.create_table("robots.followed", rows(0))
        check_reads(lake, follow(serve(lake, table), table, range(1, 7)))


@pytest.mark.own_cores(4)
def test_nodes_ask_a_rest_catalog_for_a_long_history_only_once(tmp_path):
    with Lake(tmp_path, commits=False) as lake, (rest := Counting(lake.catalog)).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"], rest.gives_etags = uri, True
        table = with_a_long_history(lake)
        service = serve(lake, table, nodes=6)
        follow(service, table, [1])
        rest.whole_loads = 0
        check_reads(lake, follow(service, table, range(2, 6)))
        assert rest.whole_loads == 0


@pytest.mark.parametrize("kind", [Deaf, Nameless])
def test_nodes_follow_a_rest_catalog_whose_brief_answers_are_of_no_use(tmp_path, kind):
    with Lake(tmp_path, commits=False) as lake, kind(lake.catalog).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table = with_a_long_history(lake)
        follow(serve(lake, table, nodes=1), table, range(1, 3))


class Elsewhere(Counting):
    """It keeps the truth to itself, and names files that are missing or that say something else."""

    def __init__(self, lake, is_missing):
        super().__init__(lake.catalog)
        self.lake, self.is_missing = lake, is_missing

    def alter(self, reply, _):
        real = reply["metadata-location"]
        named = reply["metadata-location"] = real.replace(".metadata", "-copy.metadata")
        path = self.lake.objects / named.removeprefix("s3://lake/")
        if not self.is_missing and not path.exists():
            empty = {"current-snapshot-id": -1, "refs": {}, "snapshots": [], "snapshot-log": []}
            path.write_text(json.dumps(reply["metadata"] | empty))


@pytest.mark.parametrize("is_missing", [False, True])
def test_a_rest_catalog_is_believed_before_the_file_that_it_names(tmp_path, is_missing):
    with Lake(tmp_path, commits=False) as lake, Elsewhere(lake, is_missing).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table = with_a_long_history(lake)
        follow(serve(lake, table, nodes=1), table, range(1, 3))
