"""Faults that other systems have had with clean-up, commits and resources."""

import re
from pathlib import Path

import pyarrow as pa
from changes import writer
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    ids,
    index_folder,
    index_objects,
    outcome,
    pins,
    refusal,
)
from changes.slow import held_query
from harness import FRAME_INDEX, Oracle, eventually, frames, kept_tag
from harness.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException

UNCACHED = {"memory": "0", "disk": "0"}


def test_clean_up_takes_files_of_another_scheme_for_orphans(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="2", **UNCACHED)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX, "--index-location=s3a://lake/indexes")
    folder = index_folder(service.lake, table)
    needed, orphan = index_objects(folder), folder / "objects" / ("ab" * 16)
    orphan.write_bytes(b"left by a crash")
    eventually(lambda: not orphan.exists())
    assert needed.keys() <= index_objects(folder).keys()
    check(service, table)


def test_expiring_one_snapshot_takes_files_that_another_needs(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="1", **UNCACHED)
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    first, oracle = table.metadata.current_snapshot_id, Oracle.of(table)
    kept_tag(service.lake, table, "train")
    folder = index_folder(service.lake, table)
    second = writer.commit(table, remove=writer.locations(table))
    service.catch_up(table)
    writer.append(table, frames(300, 100))
    eventually(lambda: second not in pins(table))
    with held_query(service, table, first, snapshot={"ref": "train"}, **EVERY_ROW) as answer:
        assert writer.expire(table) == {second}
    oracle.check(EVERY_ROW, answer.result())
    (orphan := folder / "objects" / ("ab" * 16)).write_bytes(b"gone once clean-up has run")
    eventually(lambda: not orphan.exists())
    check_exact(service, table, first)
    check(service, table)


class ForgetfulCatalog(RestCatalog):
    """Applies every other commit and then reports a conflict, as after a proxy's retry."""

    commits = 0

    def answer(self, method, target, headers, body):
        reply = super().answer(method, target, headers, body)
        self.commits += method == "POST"
        if method == "POST" and self.commits % 2:
            raise CommitFailedException("the table has changed")
        return reply


def test_a_commit_that_landed_is_taken_for_a_conflict(own_lake, own_service):
    lake = own_lake
    table = lake.create_table("robots.frames", frames(0, 300))
    lake.store(
        "faults", [{"fault": "lost_reply", "client": "^indexer$", "methods": ["PUT"], "rate": 0.3}]
    )
    with ForgetfulCatalog(lake.catalog).serving() as lake.environment["LAKEPIN_CATALOG"]:
        service = own_service(LAKEPIN_HOLD_SECONDS="2", **UNCACHED)
        service.index(table, *FRAME_INDEX)
        for first in range(300, 600, 100):
            writer.append(table, frames(first, 100))
            check(service, table)
        (orphan := index_folder(lake, table) / "objects" / ("ab" * 16)).write_bytes(b"orphan")
        eventually(lambda: not orphan.exists())
        for snapshot in table.snapshots():
            check_exact(service, table, snapshot.snapshot_id)
        assert sum(tag.startswith("lakepin-head") for tag in table.refresh().refs()) == 1


def test_a_follower_cannot_go_on_once_its_snapshot_has_expired(own_service):
    service = own_service()
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    first = table.metadata.current_snapshot_id
    service.indexers[0].kill()
    service.indexers[0].wait()
    second = writer.append(table, frames(300, 100))
    table.delete("model = 'v5'")
    writer.compact(table)
    for tag in [name for name in table.refs() if name != "main"]:
        table.manage_snapshots().remove_tag(tag).commit()
    assert {first, second} <= writer.expire(table)
    service.start_indexer(0)
    check(service, table)
    for snapshot in (first, second):
        assert outcome(service, table, snapshot={"at_least": str(snapshot)}) == "ok"


def test_a_snapshot_that_a_rollback_abandoned_is_chosen_by_its_time(lake, service, stages, name):
    table = lake.create_table(name, frames(0, 100))
    service.index(table, *FRAME_INDEX)
    first, second = table.metadata.current_snapshot_id, writer.append(table, frames(100, 100))
    service.catch_up(table)
    table.manage_snapshots().rollback_to_snapshot(first).commit()
    writer.append(table, frames(200, 100))
    stages.expect(table, (EVERY_ROW, [*range(100), *range(200, 300)]))
    assert refusal(service, table, snapshot={"at_least": str(second)}).code == "snapshot_abandoned"


def test_a_denied_row_fetch_gives_a_count_and_no_hits(own_service):
    service = own_service(**UNCACHED)
    table = service.lake.create_table("robots.frames", frames(0, 100))
    service.index(table, *FRAME_INDEX)
    service.lake.store("faults", [{"fault": "forbidden", "key": "parquet$", "client": "^node$"}])
    refused = refusal(service, table, **EVERY_ROW)
    assert refused.code == "store_unavailable" and "403" in refused.message
    partial = service.search(table, **EVERY_ROW, allow_partial=True)
    assert ids(partial) == [] and "403" in str(partial["skipped"])


def test_a_broad_query_on_many_segments_exhausts_memory(own_service):
    service = own_service(nodes=1, memory="16MiB")
    rows = pa.table({"frame_id": range(20_000), "notes": ["cup slipped"] * 20_000})
    table = service.lake.create_table("robots.frames", rows)
    service.index(table, "--text=notes", "--max-segment-rows=10")
    assert service.status(table)["segments"] == 2000
    for _ in range(20):
        assert service.search(table, text={"query": "cup"}, count=True)["count"] == 20_000
    status = Path(f"/proc/{service.nodes[0].pid}/status").read_text()
    assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) < 256 * 1024
