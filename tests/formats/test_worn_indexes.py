"""An index that has been through alters, upserts and many commits goes on from its stored objects.

It has what format 5 added: the registry, marks, supplements, file lists, and the runs of the
ledger and of the keys. The archive is written with the release's own binary:

    PYTHONPATH=tests python tests/formats/test_worn_indexes.py tests/formats/worn/format-N.tar.gz

That of bfd5146d has no runs of the ledger, since that release makes none for so few files.
"""

import re
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.compute as pc
import pytest
from changes import writer
from changes.catalogs import await_record
from changes.checks import index_status, near, outcome
from changes.scan import live_rows
from formats.histories import MANY_COMMITS, restore_at_own_address
from formats.test_stored_directories import (
    SEGMENT_ROWS,
    SEGMENTS,
    check_directories,
    rows,
    wait_until_covered,
)
from harness import FRAME_INDEX, Lake, Oracle, Service, eventually
from harness.archives import TABLE, save
from harness.frames import vectors

ARCHIVES = sorted(Path(__file__).parent.glob("worn/*.tar.gz"))
INDEXER = {"LAKEPIN_FILES_IN_MEMORY": "2", "LAKEPIN_LOG": "lakepin_indexer::work::exchange=debug"}
EVERY_FRAME = {"filter": "frame_id >= 0", "limit": 2000, "count": True, "facets": ["model"]}
BY_ADDED_COLUMN = {"filter": "video_uri = 's3://videos/0.mp4'", "limit": 100, "count": True}

pytestmark = pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)


def with_poses(first):
    """Ten segments. A search probes the marks only among many cells, so every row has a pose."""
    poses = np.random.default_rng(first).integers(-2, 3, (SEGMENT_ROWS // 10, 16))
    column = vectors(poses.repeat(100, axis=0).astype(np.float32))
    return rows(range(first, first + 10)).append_column("pose", column)


def oracle_of(table, snapshot_id=None):
    return Oracle(live_rows(table, snapshot_id).filter(pc.field("frame_id").is_valid()))


def jobs_of(service):
    return set(re.findall('job="(.*?)"', (service.folder / "indexer-0.log").read_text()))


def check_marks(service, table):
    poses = pc.list_flatten(live_rows(table)["pose"]).to_numpy().reshape(-1, 16)
    poses = poses / np.linalg.norm(poses, axis=1, keepdims=True)
    marks, are_nearest = 0, []
    for query in (near(seed, 16) for seed in range(100)):
        answer = service.search(table, vector=query | {"column": "pose"}, select=[], explain=True)
        tenth = np.sort(1 - poses @ query["values"] / np.linalg.norm(query["values"]))[9]
        are_nearest += [hit["score"] < tenth + 1e-5 for hit in answer["hits"]]
        marks += answer["explain"]["marks_scanned"]
    assert marks > 0 and sum(are_nearest) >= 950


def check_all(service, table, archive):
    """Only the tag `after` and the head have the column and the stems that the alter added."""
    wait_until_covered(service, table)
    for name in ["main", "after", "before", "an-engines"]:
        choice = {"snapshot": {"ref": name}}
        if name == "an-engines" and archive.name > "format-6":
            # Those releases refused it too. It was on the head at the alter, and not kept.
            assert outcome(service, table, **choice) == "not_found"
            continue
        oracle = oracle_of(table, table.snapshot_by_name(name).snapshot_id)
        oracle.check(EVERY_FRAME, service.search(table, **EVERY_FRAME, **choice))
        towels = service.search(table, text={"query": "towels"}, count=True, **choice)["count"]
        if name in ["main", "after"]:
            oracle.check(BY_ADDED_COLUMN, service.search(table, **BY_ADDED_COLUMN, **choice))
            assert towels == len(oracle.ranking({"text": {"query": "towel"}})) > 0
        else:
            assert outcome(service, table, **BY_ADDED_COLUMN, **choice) == "bad_request"
            assert towels == 0
    check_directories(service, table, oracle_of(table))
    check_marks(service, table)
    service.lake.lakepin("verify", TABLE)


def test_it_serves_without_an_indexer(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore_at_own_address(lake, archive)
        service = Service(lake, nodes=1, indexers=0)
        check_all(service, table, archive)
        assert index_status(lake, table)["is_bound_here"]
        for snapshot in table.snapshots()[3::4]:
            answer = service.search(
                table, **EVERY_FRAME, snapshot={"exact": str(snapshot.snapshot_id)}
            )
            oracle_of(table, snapshot.snapshot_id).check(EVERY_FRAME, answer)


def test_deletes_and_a_compaction_go_on_from_its_keys_and_fingerprints(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore_at_own_address(lake, archive)
        files = writer.locations(table, table.snapshot_by_name("before").snapshot_id)
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer", **INDEXER)
        writer.commit(table, [writer.equality_deletes(table, frame_id=[6, 800])])
        service.catch_up(table)
        oracle_of(table).check(EVERY_FRAME, service.search(table, **EVERY_FRAME))
        names = "|".join(file.rpartition("/")[2] for file in files)
        assert not lake.store_stats(client="^indexer$", key=names)["requests"]

        writer.compact(table)
        check_all(service, table, archive)
        assert not {"build", "build range"} & jobs_of(service)


def write_archive(path):
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = Service(lake, nodes=1, indexers=0)
        service.start_indexer(0, **INDEXER)
        table = lake.create_table(TABLE, with_poses(0))
        for start in range(10, SEGMENTS, 10):
            writer.append(table, with_poses(start))
        files = sorted(writer.locations(table))
        first = table.current_snapshot().snapshot_id
        table.manage_snapshots().create_tag(first, "an-engines").commit()
        service.index(table, *FRAME_INDEX, "--vector=pose", f"--max-segment-rows={SEGMENT_ROWS}")
        wait_until_covered(service, table)
        lake.lakepin("keep", TABLE, "before")
        lake.lakepin("index", "alter", TABLE, "--add-filter=video_uri", "--stem=notes", "--wait")
        for commit in range(MANY_COMMITS):
            file = files[commit % len(files)]
            writer.commit(table, [writer.position_deletes(table, file, [10 + commit])])
            service.catch_up(table)
        # Only the files within a delete's bounds get their keys indexed.
        writer.commit(table, [writer.equality_deletes(table, frame_id=[5, 900])])
        wait_until_covered(service, table)
        lake.lakepin("keep", TABLE, "after")
        supplements = {"supplement a segment", "supplement a run", "supplement shards"}
        eventually(lambda: supplements | {"build keys", "merge ledger"} <= jobs_of(service))
        await_record(lake, table)
        service.close()
        save(lake, table, path, with_history=True)


if __name__ == "__main__":
    write_archive(sys.argv[1])
