"""A file that cannot be read costs no work on the others, and no version goes without it."""

import statistics

import pytest
from changes import writer
from changes.checks import path_of
from harness import Lake, Service, eventually, known_bug
from harness.small import indexed, refusal, rows
from pyiceberg.table.update import SetSnapshotRefUpdate

# With few files in its memory, a planner leaves the manifests to tasks.
PLANNERS = pytest.mark.parametrize(
    "planner", [{}, {"LAKEPIN_FILES_IN_MEMORY": "4"}], ids=["few", "many"]
)


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=False) as lake:
        yield lake


def serve(lake, **planner):
    service = Service(lake, nodes=1, indexers=0)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer", **planner)
    return service


def key_of(file):
    return file.file_path.rpartition("/")[2]


def reads(lake, file):
    return lake.store_stats(client="indexer", key=key_of(file))["requests"]


def usual_reads(lake, files):
    """One request reads a small file whole, but a late one may be hedged."""
    return statistics.median(reads(lake, it) for it in files)


def failing(file, fault="forbidden", **limits):
    return {"fault": fault, "client": "indexer", "key": key_of(file), **limits}


def files_of(table, count, rows_a_file, picture_bytes=1, start=0, **options):
    starts = range(start, start + count * rows_a_file, rows_a_file)
    contents = (rows(range(at, at + rows_a_file), picture_bytes) for at in starts)
    return [writer.data_file(table, it, **options) for it in contents]


def check(service, table):
    service.catch_up(table)
    ids = writer.live_rows(table)["id"].to_pylist()
    for sql, passes in ("id >= 0", lambda _: True), ("id % 7 = 3", lambda id: id % 7 == 3):
        found = service.search(table, filter=sql, count=True, limit=0)["count"]
        assert found == sum(map(passes, ids))
    service.lake.lakepin("verify", "db.frames")


@pytest.mark.parametrize("failures", [3, 7])
def test_a_file_that_cannot_be_read_yet_costs_no_second_read_of_the_others(lake, failures):
    """H73. After five failures the planner steps down, and goes on in its next turn."""
    service = serve(lake)
    table = indexed(service, "db.frames", rows([0]))
    files = files_of(table, 12, 300)
    lake.store("faults", [failing(files[-1], times=failures)])
    writer.commit(table, files)
    check(service, table)
    assert usual_reads(lake, files) == 1


def test_a_task_that_fails_ends_no_other(lake):
    """H73. Each of the files fills a task."""
    service = serve(lake)
    table = indexed(service, "db.frames", rows([0]))
    slow, other = files = files_of(table, 2, 40_000)
    lake.store("faults", [failing(slow, "stall", stall_ms=60_000), failing(other, times=2)])
    writer.commit(table, files)
    eventually(lambda: reads(lake, other) > 2)
    assert "cannot index" not in (service.folder / "indexer-0.log").read_text()
    lake.store("faults", [])
    check(service, table)


@PLANNERS
def test_a_first_indexing_keeps_its_work_when_a_file_expires(lake, planner):
    """H769."""
    table = lake.create_table("db.frames", rows([0])[:0])
    names = (f"{table.location()}/data/file-{at:02}.parquet" for at in range(25))
    lost, *others, late = (writer.data_file(table, rows(range(400)), it) for it in names)
    writer.commit(table, [lost, *others])
    lake.store("faults", [failing(lost, "unavailable")])
    service = serve(lake, **planner)
    lake.lakepin("index", "create", "db.frames", "--filter=id", "--max-segment-rows=3200")
    eventually(lambda: sum(reads(lake, it) > 0 for it in others) >= 12)
    writer.commit(table, remove=[lost.file_path])
    writer.expire(table)
    lake.store("faults", [])
    writer.commit(table, [late])
    service.catch_up(table)
    assert sum(reads(lake, it) > 1 for it in others) < 8
    check(service, table)


def test_a_commit_keeps_its_work_when_its_delete_file_is_gone(lake):
    service = serve(lake)
    table = indexed(service, "db.frames", rows([-1, -2]))
    files, (old,) = files_of(table, 12, 300), writer.locations(table)
    deletes = writer.position_deletes(table, old, [0])
    path_of(lake, deletes.file_path).unlink()
    lake.store("faults", [failing(deletes, "stall", stall_ms=500)])
    writer.commit(table, [*files, deletes])
    eventually(lambda: usual_reads(lake, files) >= 1)
    writer.commit(table, remove=[deletes.file_path])
    service.catch_up(table)
    with known_bug("H769", "^AssertionError"):
        assert usual_reads(lake, files) == 1


@PLANNERS
@pytest.mark.parametrize("rewrites", [False, True])
def test_a_commit_waits_for_a_file_that_is_missing(lake, planner, rewrites):
    service = serve(lake, **planner)
    table = indexed(service, "db.frames", rows(range(900)))
    files = files_of(table, 20, 100)
    path = path_of(lake, files[3].file_path)
    contents = path.read_bytes()
    path.unlink()
    writer.commit(table, files, writer.locations(table) if rewrites else ())
    eventually(lambda: reads(lake, files[3]) >= 3)
    assert service.search(table, count=True, limit=0)["count"] == 900
    path.write_bytes(contents)
    check(service, table)
    # A rewrite's new rows are surveyed, and then indexed.
    assert usual_reads(lake, files) <= 1 + rewrites


@PLANNERS
def test_files_that_fail_halfway_have_each_row_once(lake, planner):
    table = lake.create_table("db.frames", rows([0])[:0])
    halfway = {"rows_a_file": 3000, "picture_bytes": 1500, "row_group_size": 1000}
    faults = [{"fault": "forbidden", "client": "indexer", "key": "parquet$", "rate": 0.25}]
    writer.commit(table, files_of(table, 6, **halfway))
    lake.store("faults", [it | {"times": 8} for it in faults])
    service = serve(lake, **planner)
    service.index(table, "--filter=id", "--max-segment-rows=700")
    rewritten = sorted(writer.locations(table))[:2]
    lake.store("faults", [it | {"times": 4} for it in faults])
    writer.commit(table, files_of(table, 2, start=16_000, **halfway), rewritten)
    service.catch_up(table)
    lake.store("faults", [])
    check(service, table)


def test_a_file_whose_rows_come_back_may_be_missing_for_a_while(lake):
    """H910."""
    table = lake.create_table("db.frames", rows([0])[:0])
    (file,) = files_of(table, 1, 40_000)
    deletes = writer.position_deletes(table, file.file_path, [1, 2, 3])
    writer.commit(table, [file, deletes])
    service = serve(lake)
    service.index(table, "--filter=id")
    path, log = path_of(lake, file.file_path), service.folder / "indexer-0.log"
    contents = path.read_bytes()
    path.unlink()
    writer.commit(table, remove=[deletes.file_path])
    eventually(lambda: "cannot index" in log.read_text())
    assert key_of(file) in log.read_text()
    path.write_bytes(contents)
    check(service, table)


def test_a_hole_in_a_branch_is_not_taken_for_done(lake):
    """H910. An outcome is kept for two minutes, so the wait must be shorter."""
    service = serve(lake)
    table = indexed(service, "db.frames", rows([-1]))
    files = files_of(table, 8, 5000)
    lake.store("faults", [failing(files[3])])
    add, _ = writer.new_head(table.refresh(), files, (), is_fast=True)
    head = add.snapshot.snapshot_id
    branch = SetSnapshotRefUpdate(ref_name="audit", type="branch", snapshot_id=head)
    table.catalog.commit_table(table, (), (add, branch))
    eventually(lambda: "cannot index a snapshot" in (service.folder / "indexer-0.log").read_text())
    lake.store("faults", [])
    request = {"snapshot": {"ref": "audit"}, "count": True, "limit": 0}
    eventually(lambda: not refusal(service, table, **request), timeout=100)
    assert service.search(table, **request)["count"] == 40_001
