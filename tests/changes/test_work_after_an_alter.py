"""Rows that have an index are not indexed again because of an alter."""

import re

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.checks import outcome
from harness import eventually

# A commit of more rows than this goes on from a branch's version.
LARGE = 260_000


def rows(count):
    ids = np.arange(count)
    return pa.table({"id": ids, "site": ids % 5, "model": ids % 3})


@pytest.fixture
def service(own_service):
    return own_service(nodes=1, LAKEPIN_LOG="lakepin_indexer::work::exchange=debug")


def rows_built(service):
    log = (service.folder / "indexer-0.log").read_text()
    return sum(map(int, re.findall(r'task done job="build" rows=(\d+)', log)))


def fast_forward(table):
    table.manage_snapshots().set_current_snapshot(ref_name="backfill").commit()


def cherry_pick(table):
    staged = table.snapshot_by_name("backfill").snapshot_id
    files = [task.file for task in table.scan(snapshot_id=staged).plan_files()]
    with (
        table.transaction() as change,
        change.update_snapshot({"source-snapshot-id": str(staged)}).fast_append() as append,
    ):
        append.append_data_file(max(files, key=lambda file: file.record_count))


@pytest.mark.parametrize("publish", [fast_forward, cherry_pick])
def test_a_branch_is_not_built_again_after_a_column_was_added(own_lake, service, name, publish):
    table = own_lake.create_table(name, rows(10))
    service.index(table, "--filter=id")
    head = table.refresh().current_snapshot().snapshot_id
    table.manage_snapshots().create_branch(head, "backfill").commit()
    table.append(rows(LARGE), branch="backfill")
    eventually(lambda: outcome(service, table, snapshot={"ref": "backfill"}, limit=0) == "ok")
    own_lake.lakepin("index", "alter", name, "--add-filter=site", "--wait")
    before = rows_built(service)
    publish(table.refresh())
    service.catch_up(table)
    assert rows_built(service) == before
    assert service.search(table, filter="site = 3", count=True)["count"] == (LARGE + 10) // 5
    own_lake.lakepin("verify", name)


def check_sites(service, table):
    service.catch_up(table)
    live = writer.live_rows(table)
    expected = [
        id
        for id, site in zip(*live.select(["id", "site"]).to_pydict().values(), strict=True)
        if site == 3
    ]
    hits = service.search(table, filter="site = 3", select=["id"], limit=1000)["hits"]
    assert sorted(hit["row"]["id"] for hit in hits) == sorted(expected)
    service.lake.lakepin("verify", ".".join(table.name()))


def test_a_compaction_builds_nothing_after_columns_were_removed(own_lake, service, name):
    """B126. Its segments have two of those, one and none."""
    table = own_lake.create_table(name, rows(1000))
    service.index(table, "--filter=id,site,model")
    for column in ["model", "id"]:
        own_lake.lakepin("index", "alter", name, f"--remove={column}", "--wait")
        writer.append(table, rows(1100)[1000:])
        service.catch_up(table)
    before = rows_built(service)
    for _ in range(2):
        writer.compact(table)
        check_sites(service, table)
    assert rows_built(service) == before


def test_a_rewrite_after_a_removal_builds_the_rows_that_have_changed(own_lake, service, name):
    table = own_lake.create_table(name, rows(1000))
    service.index(table, "--filter=id,site,model")
    own_lake.lakepin("index", "alter", name, "--remove=model", "--wait")
    before, sites = rows_built(service), np.arange(1000) % 5
    sites[:100] += 1
    changed = rows(1000).set_column(1, "site", [sites])[:950]
    writer.commit(table, writer.files_of(table, changed), writer.locations(table))
    check_sites(service, table)
    assert rows_built(service) == before + 100
