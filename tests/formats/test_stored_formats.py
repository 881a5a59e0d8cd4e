"""An index in each stored format opens whole. One of formats 1 to 3 is built again first.

Each archive here holds a bucket with a small table and its index. A release that changes the format
adds one, and never replaces the others:

    PYTHONPATH=tests python tests/formats/test_stored_formats.py tests/formats/format-N.tar.gz
"""

import sys
import tempfile
from pathlib import Path

import pytest
from formats.histories import serve
from harness import FRAME_INDEX, Lake, Oracle, Service, frames
from harness.archives import TABLE, restore, save
from harness.queries import check_queries


@pytest.mark.parametrize(
    "archive", sorted(Path(__file__).parent.glob("*.tar.gz")), ids=lambda p: p.name
)
def test_a_stored_index_opens_whole(tmp_path, archive):
    with Lake(tmp_path, commits=True) as lake:
        table = restore(lake, archive)
        service = serve(lake, archive, nodes=3)

        check_queries(service, table, seed=1, total=100, count=True, facets=["model"])
        first = str(table.history()[0].snapshot_id)
        request = {"text": {"query": '"the cup"'}, "snapshot": {"exact": first}}
        Oracle.of(table, first).check(request, service.search(table, **request))
        lake.lakepin("verify", TABLE)

        service.start_indexer(0)
        table.append(frames(5000, 100))
        check_queries(service, table, seed=2, total=50)
        check_queries(service, table, seed=3, total=50)
        lake.lakepin("verify", TABLE)

        def count(query):
            return service.search(table, text={"query": query}, count=True)["count"]

        lake.lakepin("index", "create", TABLE, *FRAME_INDEX)
        assert (count("cafe") == 0) == (archive.name == "format-1.tar.gz")
        lake.lakepin("index", "bind", TABLE)
        done = lake.lakepin("index", "alter", TABLE, "--text=notes", "--wait")
        assert ("text column notes" in done.stdout) == (archive.name == "format-1.tar.gz")
        table.refresh().append(frames(6000, 10))
        service.catch_up(table)
        assert count("cafe") == count("café") == count("ca\xadfe") > 0


def write_archive(path):
    """The table's history gives the index a mask, a rewritten row map and an older version."""
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service = Service(lake, nodes=1)
        table = lake.create_table(TABLE, frames(0, 400))
        service.index(table, *FRAME_INDEX)
        table.append(frames(400, 200))
        service.catch_up(table)
        table.delete("frame_id < 150 AND model = 'v6'")
        service.catch_up(table)
        service.close()
        save(lake, table, path)


if __name__ == "__main__":
    write_archive(sys.argv[1])
