"""L109: a backup of the index's folder does not bring back a consent that was withdrawn."""

import shutil

import pytest
from changes.catalogs import NAME, stop
from changes.checks import index_folder, index_status, pins
from harness import Service, frames


@pytest.mark.parametrize("flags", [[], ["--remove-guard"]], ids=["off", "off without a trace"])
@pytest.mark.parametrize("ending", [["bind"], ["drop", "bind"]], ids=" and ".join)
def test_no_commit_follows_off_and_a_restore(own_lake, tmp_path, flags, ending):
    lake, lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 50)), Service(lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    stop(service.indexers[0])
    home = index_folder(lake, table).parents[1]
    shutil.copytree(home, tmp_path / "backup")
    lake.lakepin("index", "commits", NAME, "off", *flags)
    shutil.rmtree(home)
    shutil.copytree(tmp_path / "backup", home)
    table.refresh().append(frames(50, 50))
    written = table.metadata_location
    service.start_indexer(0)
    service.catch_up(table)
    assert table.refresh().metadata_location == written, "it has committed"

    assert "when commits are turned off" in lake.lakepin("doctor", NAME, check=False).stdout
    assert "index commits" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    lake.lakepin("index", "alter", NAME, "--add-filter=video_uri")
    for verb in ending:
        lake.lakepin("index", verb, NAME)
    assert not index_status(lake, table)["commits"]
    assert table.refresh().metadata_location == written, "a command has committed"

    lake.lakepin("index", "commits", NAME, "on")
    assert table.metadata.current_snapshot_id in pins(table)
