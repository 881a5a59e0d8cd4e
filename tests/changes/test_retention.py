"""Files go: the lake's by expiry or by accident, and the index's by its own clean-up."""

import time

from changes import writer
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    index_folder,
    index_objects,
    index_status,
    path_of,
    pins,
    refusal,
)
from changes.slow import held_query
from harness import FRAME_INDEX, Oracle, eventually, frames, kept_tag

UNCACHED = {"memory": "0", "disk": "0"}


def indexed_frames(service, rows=300):
    table = service.lake.create_table("robots.frames", frames(0, rows))
    service.index(table, *FRAME_INDEX)
    return table


def test_a_pin_keeps_a_slow_query_alive_through_expiry_and_orphan_removal(own_service):
    service = own_service(**UNCACHED)
    table = indexed_frames(service)
    first, oracle = table.metadata.current_snapshot_id, Oracle.of(table)
    with held_query(service, table, **EVERY_ROW) as answer:
        writer.compact(table)
        service.catch_up(table)
        assert first not in writer.expire(table)
        writer.remove_orphans(table)
    assert answer.result()["snapshot"]["id"] == str(first)
    oracle.check(EVERY_ROW, answer.result())
    check(service, table)


def test_pins_are_released_so_that_the_lake_can_expire(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="2")
    table = indexed_frames(service)
    first_files = writer.locations(table)
    for first in range(300, 400, 25):
        writer.append(table, frames(first, 25))
        service.catch_up(table)
    head = writer.compact(table)
    eventually(lambda: pins(table) == {head})
    assert len(writer.expire(table)) == 5
    assert not any(path_of(service.lake, file).exists() for file in first_files)
    check(service, table)


def test_a_query_whose_file_vanishes_starts_again_on_a_newer_snapshot(own_service):
    service = own_service(**UNCACHED)
    table = indexed_frames(service)
    first, (file,) = table.metadata.current_snapshot_id, writer.locations(table)
    with held_query(service, table, **EVERY_ROW) as answer:
        head = writer.compact(table)
        service.catch_up(table)
        table.io.delete(file)
    assert answer.result()["snapshot"]["id"] == str(head)
    Oracle.of(table).check(EVERY_ROW, answer.result())
    refused = refusal(service, table, snapshot={"exact": str(first)})
    assert refused.code == "snapshot_expired" and file in refused.message


def test_a_vanished_file_of_the_head_fails_a_query_or_is_listed(own_service):
    service = own_service(**UNCACHED)
    table = indexed_frames(service)
    (file,) = writer.locations(table)
    table.append(frames(300, 100))
    service.catch_up(table)
    table.io.delete(file)
    refused = refusal(service, table, **EVERY_ROW)
    assert refused.code == "store_unavailable" and file in refused.message
    answer = service.search(table, limit=1000, allow_partial=True)
    assert len(answer["hits"]) == 100 and file in str(answer["skipped"])
    assert service.search(table, filter="frame_id >= 300", count=True)["count"] == 100


def test_clean_up_leaves_what_the_retained_snapshots_need_and_no_more(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="2", **UNCACHED)
    table = indexed_frames(service, rows=2000)
    folder, tagged = index_folder(service.lake, table), table.metadata.current_snapshot_id
    kept_tag(service.lake, table, "train")
    for seed in range(1, 7):
        writer.commit(
            table, writer.files_of(table, frames(0, 2000, seed=seed)), writer.locations(table)
        )
        service.catch_up(table)
    version_bytes = index_status(service.lake, table)["index_bytes"]

    def shrinks_to(versions):
        eventually(lambda: writer.expire(table) is not None and len(table.snapshots()) == versions)
        eventually(lambda: sum(index_objects(folder).values()) < (versions + 0.3) * version_bytes)
        check(service, table)

    shrinks_to(2)
    check_exact(service, table, tagged, ref="train")
    table.refresh().manage_snapshots().remove_tag("train").commit()
    shrinks_to(1)
    assert len([path for path in (folder / "work").rglob("*") if path.is_file()]) < 5


def test_a_large_clean_up_goes_in_tasks_and_shows_its_progress(own_service):
    service = own_service(LAKEPIN_HOLD_SECONDS="2", **UNCACHED)
    table = indexed_frames(service, rows=2000)
    folder, strays = index_folder(service.lake, table), {f"{it:032x}" for it in range(1, 2501)}
    service.lake.store("faults", [{"fault": "stall", "stall_ms": 8000, "methods": ["POST"]}])
    service.indexers[0].terminate()
    service.indexers[0].wait()
    for name in strays:
        (folder / "objects" / name).touch()
    service.start_indexer(0)
    assert eventually(lambda: index_status(service.lake, table)["cleaning"])[1] >= len(strays)
    service.lake.store("faults", [])
    eventually(lambda: not any((folder / "objects" / name).exists() for name in strays))
    eventually(lambda: index_status(service.lake, table)["cleaning"] is None)
    check(service, table)


def test_cursors_on_a_busy_table_outlive_an_expiry_that_follows_compaction_at_once(own_service):
    service = own_service(LAKEPIN_COMMIT_GAP_MS="1000", **UNCACHED)
    table = indexed_frames(service)
    request, first_pages = {"order_by": "frame_id DESC", "select": ["frame_id"], "limit": 5}, []
    for turn in range(3):
        for step in range(8):
            writer.append(table, frames(300 + 10 * (8 * turn + step), 10))
            time.sleep(0.3)
            first_pages.append(service.search(table, **request))
        writer.compact(table)
        writer.expire(table)
        for first in first_pages:
            second = service.search(table, **request, cursor=first["next_cursor"])
            last = first["hits"][-1]["row"]["frame_id"]
            assert second["snapshot"] == first["snapshot"]
            assert [hit["row"]["frame_id"] for hit in second["hits"]] == [
                last - back for back in range(1, 6)
            ]
    assert len({page["snapshot"]["id"] for page in first_pages}) > 3


def test_a_cursor_that_is_paged_outlasts_an_alter_and_the_clean_up(own_service):
    """B120. Each page asks for its version, although its snapshot is still the head."""
    service = own_service(nodes=1, LAKEPIN_HOLD_SECONDS="10", **UNCACHED)
    table = indexed_frames(service, rows=5000)
    request = {"order_by": "frame_id", "limit": 1, "select": ["frame_id"]}
    pages = [service.search(table, **request)]

    def turn_a_page():
        pages.append(service.search(table, **request, cursor=pages[-1]["next_cursor"]))
        return True

    folder = index_folder(service.lake, table)
    service.lake.lakepin("index", "alter", "robots.frames", "--add-filter=video_uri")
    eventually(lambda: turn_a_page() and not index_status(service.lake, table)["pending"])
    for number in range(2):
        stray = folder / "objects" / f"{number + 1:032x}"
        stray.write_bytes(b"stray")
        eventually(lambda stray=stray: turn_a_page() and not stray.exists(), every=0.5)
    service.restart_node(0)
    turn_a_page()
    assert [page["hits"][0]["row"]["frame_id"] for page in pages] == list(range(len(pages)))
