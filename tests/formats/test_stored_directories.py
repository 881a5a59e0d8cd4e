"""Stored runs and directories of cells are searched as they are, or built again if they must be.

The archive is written with the release's own binary:

    PYTHONPATH=tests python tests/formats/test_stored_directories.py \
        tests/formats/directories/format-N.tar.gz
"""

import re
import sys
import tempfile
from collections import Counter
from pathlib import Path
from statistics import mean

import pyarrow as pa
import pytest
from formats.histories import serve
from harness import FRAME_INDEX, Lake, Oracle, Service, eventually, frames
from harness.archives import TABLE, restore, save

# A directory of cells needs over 100,000 rows. Most are all null, to keep the archive small.
SEGMENTS, SEGMENT_ROWS, SEGMENT_FRAMES = 40, 2_600, 25


def rows(segments):
    """Some frames for each of these segments, and then rows that no query here matches."""
    parts = []
    for segment in segments:
        part = frames(segment * SEGMENT_FRAMES, SEGMENT_FRAMES).drop_columns("jpeg")
        nulls = [pa.nulls(SEGMENT_ROWS - SEGMENT_FRAMES, field.type) for field in part.schema]
        parts += [part, pa.table(nulls, schema=part.schema)]
    return pa.concat_tables(parts)


def wait_until_covered(service, table):
    service.catch_up(table)
    eventually(lambda: service.status(table)["uncovered_segments"] == 0)


def check_directories(service, table, oracle=None):
    oracle = oracle or Oracle(table.scan("frame_id IS NOT NULL").to_arrow())

    def explain(request):
        answer = service.search(table, explain=True, **request)
        return answer["explain"] | {"recall": oracle.check(request, answer)}

    assert explain({"filter": "frame_id = 701"})["segments_visited"] <= 2
    words = {"text": {"query": "cup OR towel"}}
    # The runs' owners answer once they have their copies.
    eventually(lambda: explain(words)["segments_visited"] <= 1)
    for more in [{}, {"filter": "reviewed", "text": {"query": "the"}}]:
        vectors = [oracle.vectors("embedding")[it] for it in oracle.where("embedding IS NOT NULL")]
        searches = [explain({"vector": {"values": it.tolist()}} | more) for it in vectors[::50]]
        assert mean(search["recall"] for search in searches) >= 0.95
        assert all(search["entries_scanned"] > 0 for search in searches)


@pytest.mark.parametrize(
    "archive", sorted(Path(__file__).parent.glob("directories/*.tar.gz")), ids=lambda p: p.name
)
def test_stored_directories_serve_and_are_carried_on(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, archive)
        service = serve(lake, archive)
        wait_until_covered(service, table)
        check_directories(service, table)
        lake.lakepin("verify", TABLE)

        service.start_indexer(0)
        if archive.name == "format-4.tar.gz":
            # Its marks come with a new tree, though no row is new.
            eventually(lambda: "trained the tree" in (service.folder / "indexer-0.log").read_text())
        table.append(rows(range(SEGMENTS, SEGMENTS + 12)))
        wait_until_covered(service, table)
        check_directories(service, table)
        lake.lakepin("verify", TABLE)


def test_format_4_gains_columns_without_being_built_again(tmp_path):
    archive = Path(__file__).parent / "directories" / "format-4.tar.gz"
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, archive)
        service = serve(lake, archive)
        service.start_indexer(0, LAKEPIN_LOG="lakepin_indexer::work::exchange=debug")
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri", "--stem=notes", "--wait")
        jobs = Counter(re.findall('job="(.*?)"', (service.folder / "indexer-0.log").read_text()))
        assert jobs["supplement a segment"] == SEGMENTS and not jobs["build"]
        assert jobs["supplement a run"] and jobs["supplement shards"]
        eventually(lambda: "video_uri" in service.status(table)["index"]["filter"])
        wait_until_covered(service, table)

        oracle = Oracle(table.scan("frame_id IS NOT NULL").to_arrow())
        request = {"filter": "video_uri = 's3://videos/7.mp4'", "count": True}
        oracle.check(request, service.search(table, **request))
        towels = service.search(table, text={"query": "towels"}, count=True)["count"]
        assert towels == len(oracle.ranking({"text": {"query": "towel"}})) > 0
        check_directories(service, table)
        lake.lakepin("verify", TABLE)


def test_an_alter_that_overtakes_the_upgrade_does_its_work_once(tmp_path):
    archive = Path(__file__).parent / "directories" / "format-4.tar.gz"
    with Lake(tmp_path, commits=True) as lake:
        restore(lake, archive)
        service = serve(lake, archive)
        slow = {"fault": "stall", "stall_ms": 1000, "client": "indexer", "methods": ["PUT"]}
        lake.store("faults", [slow | {"key": "/objects/"}])
        log = "lakepin_indexer::work::exchange=debug"
        service.start_indexer(0, LAKEPIN_LOG=log, AWS_ACCESS_KEY_ID="indexer")

        def jobs():
            return re.findall('job="(.*?)"', (service.folder / "indexer-0.log").read_text())

        eventually(jobs)
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri")
        eventually(lambda: "merge ledger" in jobs())
        lake.store("faults", [])
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri", "--wait")
        assert jobs().count("supplement a segment") == SEGMENTS
        assert jobs().count("unshare") == 1


def test_an_alter_that_outlasts_the_packing_of_page_maps_does_its_work_once(tmp_path):
    """B301. The slow reads make it take a second round, by which time the maps are packed."""
    archive = Path(__file__).parent / "directories" / "format-4.tar.gz"
    with Lake(tmp_path, commits=True) as lake:
        restore(lake, archive)
        service = serve(lake, archive)
        slow = {"fault": "stall", "stall_ms": 1000, "client": "indexer", "key": "parquet$"}
        lake.store("faults", [slow])
        lake.lakepin("index", "bind", TABLE)
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri")
        log = "lakepin_indexer::work::exchange=debug"
        service.start_indexer(0, LAKEPIN_LOG=log, AWS_ACCESS_KEY_ID="indexer")

        def done(job):
            return (service.folder / "indexer-0.log").read_text().count(f'job="{job}"')

        eventually(lambda: done("supplement a segment") >= SEGMENTS)
        lake.store("faults", [])
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri", "--wait")
        assert done("supplement a segment") == done("pack") == SEGMENTS


def write_archive(path):
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = Service(lake, nodes=1)
        table = lake.create_table(TABLE, rows(range(SEGMENTS)))
        service.index(table, *FRAME_INDEX, f"--max-segment-rows={SEGMENT_ROWS}")
        wait_until_covered(service, table)
        service.close()
        save(lake, table, path)


if __name__ == "__main__":
    write_archive(sys.argv[1])
