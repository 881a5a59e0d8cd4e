"""An export records its query and its snapshot, and either client can repeat it."""

import time

import pyarrow.parquet as pq
import pytest
from harness import frames

import lakepin

ROWS = 12_000
# It ends in the middle of the table, and moves on by a frame every 33 ms.
MOVING = "captured_at < now() - INTERVAL '{} seconds'"


@pytest.fixture
def shell(lake, service, handle):
    def search(*flags, **options):
        return lake.lakepin("search", handle.name, f"--url={service.urls[0]}", *flags, **options)

    return search


def test_an_export_is_repeated_after_the_table_has_changed(service, table, handle, shell, tmp_path):
    where = MOVING.format(int(time.time()) - 1_800_000_000 - 370)
    paths = [tmp_path / f"{number}.parquet" for number in range(4)]
    near = {"like": ["frame_id = 4", "frame_id = 70"], "unlike": "frame_id = 300"}
    handle.export(paths[0], filter=where, order_by="force", limit=10_500, count=True)
    export = handle.export(paths[1], **near, max_distance=0.5, select=["frame_id"], filter=where)
    shell("--all", f"--filter={where}", "--limit=700", "--text=cup", "-o", paths[2])
    shell("--like=frame_id = 4", "-o", paths[3])
    assert lakepin.Export.read(paths[1]) == export and export.query["like"] == near["like"]
    assert len(handle.search(**export.query, limit=10_000)) == export.rows

    table.delete("frame_id < 2000")
    service.catch_up(table)
    again = tmp_path / "again.parquet"
    for path in paths:
        written = pq.read_table(path)
        assert len(written) >= 10
        handle.repeat(path, again)
        assert pq.read_table(again).equals(written)
        shell(f"--repeat={again}", "-o", again)
        assert pq.read_table(again).equals(written)
        assert lakepin.Export.read(again).snapshot == export.snapshot


def test_a_repeat_fails_if_its_name_leads_to_another_snapshot(
    lake, service, table, handle, shell, tmp_path
):
    path, again = tmp_path / "set.parquet", tmp_path / "again.parquet"
    shell("--all", "--filter=frame_id < 50", "--keep=grasps", "-o", path)
    assert handle.repeat(path, again).query["ref"] == "grasps"
    table.refresh().delete("frame_id < 20")
    service.catch_up(table)
    lake.lakepin("keep", handle.name, "grasps", "--release")
    lake.lakepin("keep", handle.name, "grasps")
    with pytest.raises(lakepin.NotFound, match="no longer leads"):
        handle.repeat(path, again)
    assert "no longer leads" in shell(f"--repeat={path}", check=False).stderr

    pq.write_table(frames(0, 1), path)
    with pytest.raises(lakepin.BadRequest, match="records no query"):
        handle.repeat(path, again)
    assert "records no query" in shell(f"--repeat={path}", check=False).stderr
