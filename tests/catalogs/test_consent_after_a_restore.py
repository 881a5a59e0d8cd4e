"""A backup of the index's folder must not bring back a consent that was withdrawn."""

import shutil

from changes.catalogs import NAME, stop
from changes.checks import index_folder
from harness import Service, frames
from harness.known_bugs import known_bug


def test_no_commit_follows_off_and_a_restore(own_lake, tmp_path):
    lake, lake.commits = own_lake, False
    table, service = lake.create_table(NAME, frames(0, 50)), Service(lake, nodes=1)
    service.index(table, "--filter=frame_id", "--commits")
    stop(service.indexers[0])
    home = index_folder(lake, table).parents[1]
    shutil.copytree(home, tmp_path / "backup")
    lake.lakepin("index", "commits", NAME, "off")
    shutil.rmtree(home)
    shutil.copytree(tmp_path / "backup", home)
    table.refresh().append(frames(50, 50))
    written = table.metadata_location
    service.start_indexer(0)
    service.catch_up(table)
    with known_bug("L109", "it has committed"):
        assert table.refresh().metadata_location == written, "it has committed"
