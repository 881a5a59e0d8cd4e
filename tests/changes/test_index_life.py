"""An index is altered, dropped and damaged, and a table holds a file that cannot be read."""

import base64
import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from changes import writer
from changes.catalogs import stop
from changes.checks import (
    EVERY_ROW,
    check,
    check_exact,
    frame_queries,
    index_files,
    index_folder,
    index_objects,
    index_status,
    near,
    outcome,
    path_of,
    refusal,
)
from changes.scan import live_rows
from harness import FRAME_INDEX, Oracle, Refused, eventually, frames


def test_the_old_definition_serves_until_the_altered_one_is_built(own_service):
    service = own_service()
    lake, name = service.lake, "robots.frames"
    table = lake.create_table(name, frames(0, 600))
    service.index(table, *FRAME_INDEX)
    first, (file,) = table.metadata.current_snapshot_id, writer.locations(table)
    unreadable = {"fault": "unavailable", "key": file.rpartition("/")[2], "client": "^indexer$"}
    lake.store("faults", [unreadable])
    flags = ["--vector=embedding", "--metric=l2", "--filter=frame_id,model,reviewed,video_uri"]
    lake.lakepin("index", "alter", name, *flags)
    writer.append(table, frames(600, 200))
    check(service, table)
    assert index_status(lake, table)["pending"] is not None
    by_video = {"filter": "video_uri LIKE 's3://videos/1%'", "count": True}
    assert outcome(service, table, **by_video) == "bad_request"

    lake.store("faults", [])
    for node in range(len(service.urls)):
        eventually(lambda node=node: outcome(service, table, node=node, **by_video) == "ok")
    writer.append(table, frames(800, 100))
    check(service, table, [by_video, {"vector": near(1)}, {"text": {"query": "cup"}}], metric="l2")
    assert outcome(service, table, filter="force > 0") == "bad_request"
    check_exact(service, table, first)


def test_an_altered_index_takes_over_although_each_commit_is_slow_to_index(own_service):
    service = own_service(nodes=0)
    lake, name = service.lake, "robots.frames"
    table = lake.create_table(name, frames(0, 10))
    lake.lakepin("index", "create", name, "--filter=model", "--wait")
    slow = {"fault": "stall", "stall_ms": 2600, "key": "parquet$", "client": "^indexer$"}
    lake.store("faults", [slow])
    lake.lakepin("index", "alter", name, "--add-filter=video_uri")

    def has_taken_over():
        # So large a file takes two reads, and with them longer than a handover allows.
        writer.append(table, frames(0, 1500))
        time.sleep(1)
        return index_status(lake, table)["pending"] is None

    eventually(has_taken_over, timeout=180)


def test_dropping_an_index_leaves_the_table_as_it_was(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    properties = dict(table.properties)
    service.index(table, *FRAME_INDEX)
    folder = index_folder(lake, table)
    for first in range(300, 600, 30):
        writer.append(table, frames(first, 30))
    lake.lakepin("index", "drop", name, "--purge", "--remove-guard")
    eventually(lambda: all(outcome(service, table) == "not_found" for _ in service.urls))
    eventually(lambda: not index_files(folder.parent))
    assert (table.refresh().properties, list(table.refs())) == (properties, ["main"])
    service.index(table, "--filter=model")
    check(service, table, [EVERY_ROW, {"filter": "model = 'v6'"}])


def test_a_drop_that_would_strand_kept_snapshots_needs_force(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    lake.lakepin("keep", name, "paper")
    writer.append(table, frames(300, 100))
    refused = lake.lakepin("index", "drop", name, check=False)
    assert refused.returncode == 1 and "paper" in refused.stderr and "--force" in refused.stderr
    assert outcome(service, table, snapshot={"ref": "paper"}) == "ok"
    assert lake.lakepin("keep", name, "--list").stdout.split()[-1] == "yes"

    lake.lakepin("index", "drop", name, "--force")
    assert "no: the table has no index" in lake.lakepin("keep", name, "--list").stdout
    service.index(table, *FRAME_INDEX)
    assert "no: older than the index" in lake.lakepin("keep", name, "--list").stdout
    lake.lakepin("index", "drop", name)


def test_alter_refuses_to_move_an_index(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    for more in ([], ["--add-filter=video_uri"]):
        done = lake.lakepin(
            "index", "alter", name, "--index-location=s3://lake/new", *more, check=False
        )
        assert done.returncode == 2 and "cannot move it" in done.stderr
    assert index_status(lake, table)["pending"] is None
    parent = index_status(lake, table)["location"].rsplit("/", 2)[0]
    lake.lakepin("index", "alter", name, f"--index-location={parent}/", "--add-filter=video_uri")


def test_the_index_of_a_purged_table_is_named_and_removed_and_no_other(own_service, tmp_path):
    service = own_service(nodes=1)
    lake, folders = service.lake, {}
    for name in ("robots.purged", "robots.renamed", "robots.stays", "robots.elsewhere"):
        table = lake.create_table(name, frames(0, 100))
        service.index(table, *FRAME_INDEX)
        folders[name] = index_folder(lake, table)
    stop(service.indexers[0])
    shutil.copy(lake.folder / "catalog.db", tmp_path / "other.db")
    other = f"--catalog=sqlite:///{tmp_path}/other.db"
    lake.lakepin("index", "bind", "robots.elsewhere", other)
    lake.lakepin("index", "alter", "robots.elsewhere", "--add-filter=video_uri", other)
    lake.catalog.drop_table("robots.elsewhere")
    lake.catalog.rename_table("robots.renamed", "robots.new_name")
    lake.catalog.purge_table("robots.purged")
    lake.create_table("robots.purged", frames(0, 10))

    def left():
        return {name for name, folder in folders.items() if index_objects(folder)}

    findings = map(json.loads, lake.lakepin("doctor", "robots.stays", "--json").stdout.splitlines())
    (finding,) = (it for it in findings if it["check"] == "orphans")
    assert finding["finding"].endswith(": robots.purged")
    listing = lake.lakepin("index", "orphans").stdout
    assert len(listing.splitlines()) == 3 and "robots.purged" in listing and left() == set(folders)
    lake.lakepin(*finding["remedy"].split()[1:], "--watch-seconds=0")
    assert left() == set(folders) - {"robots.purged"}
    lake.lakepin("index", "orphans", "--delete", "--force", "--watch-seconds=0")
    assert left() == {"robots.renamed", "robots.stays"}


def test_an_upload_that_lands_after_a_drop_is_removed_although_the_store_fails(own_service):
    service = own_service(nodes=1)
    lake, name = service.lake, "robots.frames"
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    late = index_folder(lake, table) / "objects" / ("0" * 32)
    lake.store("faults", [{"fault": "forbidden", "client": "^indexer$", "key": "_lakepin"}])
    lake.lakepin("index", "drop", name, "--purge", "--unwitnessed")
    eventually(lambda: "cannot read the" in (service.folder / "indexer-0.log").read_text())
    with table.io.new_output(f"s3://{late.relative_to(lake.objects.parent)}").create() as file:
        file.write(b"late")
    assert late.exists()
    lake.store("faults", [])
    eventually(lambda: not late.exists())


def test_a_query_that_outlives_a_drop_reports_no_damage(own_service):
    service = own_service(nodes=1, memory="0", disk="0")
    lake, name = service.lake, "robots.frames"
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    folder = index_folder(lake, table)
    service.indexers[0].terminate()
    service.indexers[0].wait()
    reads = {"client": "^node$", "key": "/objects/"}
    lake.store("faults", [reads | {"fault": "stall", "stall_ms": 60_000}])
    lake.store("reset")
    with ThreadPoolExecutor() as pool:
        query = pool.submit(outcome, service, table, text={"query": "cup"})
        eventually(lambda: lake.store_stats(**reads)["requests"])
        lake.lakepin("index", "drop", name, "--purge", "--unwitnessed")
        lake.store("faults", [])
        assert query.result() != "ok"
    time.sleep(3)
    assert index_files(folder.parent) == []


def test_a_renamed_table_keeps_its_index_when_an_old_copy_takes_its_name(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    unindexed = table.metadata_location
    service.index(table, *FRAME_INDEX)
    folder = index_folder(lake, table)
    objects = index_objects(folder)
    renamed = lake.catalog.rename_table(name, f"{name}_renamed")
    writer.append(renamed, frames(300, 100))
    check(service, renamed)
    time.sleep(2)
    lake.catalog.register_table(name, unindexed)
    time.sleep(6)
    assert all(path.exists() for path in objects)


def lose(path):
    path.unlink()


def scramble(path):
    path.write_bytes(bytes(byte ^ 0x55 for byte in path.read_bytes()))


def cut_short(path):
    path.write_bytes(path.read_bytes()[: path.stat().st_size // 2])


@pytest.mark.parametrize("damage", [lose, scramble, cut_short])
@pytest.mark.parametrize("victims", ["largest", "all"])
def test_a_damaged_index_file_is_noticed_and_rebuilt(own_service, damage, victims):
    service = own_service(memory="0", disk="0")
    table = service.lake.create_table("robots.frames", frames(0, 900))
    service.index(table, *FRAME_INDEX)
    first, (file,) = table.metadata.current_snapshot_id, writer.locations(table)
    added = writer.data_file(table, frames(900, 100))
    writer.commit(table, [added, writer.position_deletes(table, file, range(0, 900, 9))])
    check(service, table)
    sizes = index_objects(index_folder(service.lake, table))
    for path in sizes if victims == "all" else [max(sizes, key=sizes.get)]:
        damage(path)
    service.wipe(0)
    service.start_node(0)

    def is_right(oracle, **more):
        try:
            for request in frame_queries() * 2:
                oracle.check(request, service.search(table, **request, **more))
        except Refused as refused:
            assert refused.status == 503, refused
            raise ConnectionError(refused) from refused
        return True

    eventually(lambda: is_right(Oracle(live_rows(table))))
    eventually(lambda: is_right(Oracle(live_rows(table, first)), snapshot={"exact": str(first)}))
    writer.append(table, frames(1000, 100))
    service.catch_up(table)
    eventually(lambda: is_right(Oracle(live_rows(table))))


def spoil_pages(path):
    whole = path.read_bytes()
    footer = int.from_bytes(whole[-8:-4], "little") + 8
    path.write_bytes(whole[:4] + bytes(len(whole) - 4 - footer) + whole[-footer:])


@pytest.mark.parametrize("damage", [lose, scramble, cut_short, spoil_pages])
def test_an_unreadable_data_file_is_named_and_holds_up_no_other_table(lake, service, name, damage):
    broken = lake.create_table(name, frames(0, 300))
    other = lake.create_table(f"{name}_other", frames(0, 300))
    for table in (broken, other):
        service.index(table, *FRAME_INDEX)
    file = writer.data_file(broken, frames(300, 300))
    damage(path_of(lake, file.file_path))
    snapshot = writer.commit(broken, [file])
    assert file.file_path in eventually(lambda: index_status(lake, broken)["error"])
    at_least = {"snapshot": {"at_least": str(snapshot)}, "deadline_ms": 500}
    eventually(lambda: file.file_path in refusal(service, broken, **at_least).message)
    writer.append(other, frames(300, 100))
    check(service, other)
    writer.commit(broken, remove={file.file_path})
    check(service, broken)
    assert index_status(lake, broken)["error"] is None


def cut_to_its_mark(path):
    path.write_bytes(b"PAR1")


@pytest.mark.parametrize("damage", [scramble, cut_short, cut_to_its_mark, spoil_pages])
def test_a_data_file_that_rots_after_indexing_gives_no_wrong_row(own_service, damage):
    service = own_service(memory="0", disk="0")
    table = service.lake.create_table("robots.frames", frames(0, 300))
    service.index(table, *FRAME_INDEX)
    oracle, (file,) = Oracle.of(table), writer.locations(table)
    damage(path_of(service.lake, file))
    named = {"exact": str(table.metadata.current_snapshot_id)}
    asked = [(request, snapshot) for request in frame_queries() for snapshot in [named, None]]
    # They run together, since each plain query waits for a newer snapshot before it is refused.
    with ThreadPoolExecutor(len(asked)) as pool:
        answers = [pool.submit(service.search, table, **it, snapshot=at) for it, at in asked]
    for (request, _), answer in zip(asked, answers, strict=True):
        try:
            oracle.check(request, answer.result())
        except Refused as refused:
            assert (refused.status, refused.code) == (422, "corrupt_file")
            assert file in refused.message
    assert refusal(service, table, select=["jpeg"], limit=300).code == "corrupt_file"


@pytest.mark.parametrize("has_offset_index", [True, False])
@pytest.mark.parametrize("size", [2000, 120_000], ids=["a page that is held", "a huge page"])
def test_a_picture_that_fails_its_writers_checksum_is_refused(own_service, size, has_offset_index):
    service = own_service(nodes=1)
    pictures = [random.Random(row).randbytes(size) for row in range(300)]
    rows = pa.table({"id": range(300), "jpeg": pictures})
    table = service.lake.create_table("robots.frames", rows.slice(0, 0))
    options = {"write_page_checksum": True, "write_page_index": has_offset_index}
    file = writer.data_file(table, rows, compression="none", **options)
    named = {"exact": str(writer.commit(table, [file]))}
    service.index(table, "--filter=id")
    path = path_of(service.lake, file.file_path)
    sound = path.read_bytes()
    path.write_bytes(sound.replace(pictures[150][:16], bytes(16)))
    query = {"filter": "id = 150", "select": ["jpeg"], "snapshot": named, "deadline_ms": 60_000}
    assert outcome(service, table, **query) == "corrupt_file"
    path.write_bytes(sound)
    (hit,) = service.search(table, **query)["hits"]
    assert base64.b64decode(hit["row"]["jpeg"]) == pictures[150]


@pytest.mark.parametrize("is_first_sound", [True, False])
def test_a_node_serves_no_picture_that_differs_from_its_first_reading(own_service, is_first_sound):
    service = own_service(nodes=1)
    pictures = [random.Random(row).randbytes(20_000) for row in range(300)]
    rows = pa.table({"id": range(300), "jpeg": pictures})
    table = service.lake.create_table("robots.frames", rows)
    service.index(table, "--filter=id")
    (file,) = writer.locations(table)
    path = path_of(service.lake, file)
    sound = path.read_bytes()
    # No reader could tell this damage by itself, since PyIceberg writes no checksums.
    damaged = sound.replace(pictures[150][5000:5016], bytes(16))
    first, second = (sound, damaged) if is_first_sound else (damaged, sound)
    named = {"select": ["jpeg"], "snapshot": {"exact": str(table.metadata.current_snapshot_id)}}

    def is_served(row):
        (hit,) = service.search(table, filter=f"id = {row}", **named)["hits"]
        return base64.b64decode(hit["row"]["jpeg"]) == pictures[row]

    path.write_bytes(first)
    assert is_served(1)
    path.write_bytes(second)
    assert outcome(service, table, filter="id = 150", **named) == "corrupt_file"
    path.write_bytes(sound)
    if not is_first_sound:
        service.restart_node(0, LAKEPIN_CACHE_DISK="0")
    assert is_served(1) and is_served(150)


def test_a_vector_of_the_wrong_length_is_named(lake, service, name):
    table = lake.create_table(name, frames(0, 300))
    service.index(table, *FRAME_INDEX)
    writer.append(table, frames(300, 100, dimensions=24))
    service.catch_up(table)
    status = index_status(lake, table)
    assert (status["state"], status["rows"], status["error"]) == ("current", 400, None)
    (warning,) = status["warnings"]
    assert "has 32 dimensions" in warning and "of 24" in warning and ".parquet" in warning
    table.refresh().delete("frame_id >= 300")
    check(service, table)
    assert index_status(lake, table)["warnings"] == []
