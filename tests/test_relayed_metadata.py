"""A table's new metadata file reaches most nodes from their peers (H626)."""

import pyarrow as pa
import pytest
from harness import Lake, Service

NODES = 8


def rows(commit):
    return pa.table({"id": range(10 * commit, 10 * commit + 10)})


@pytest.mark.own_cores(4)
def test_each_file_leaves_the_store_at_most_four_times(tmp_path):
    with Lake(tmp_path) as lake:
        Service(lake, nodes=0)
        service = Service(lake, nodes=NODES, indexers=0, AWS_ACCESS_KEY_ID="node")
        table = lake.create_table("robots.followed", rows(0))
        service.index(table, "--filter=id")
        files = []
        for commit in range(1, 7):
            table.append(rows(commit))
            files.append(table.io.new_input(table.metadata_location))
            head = {"at_least": str(table.metadata.current_snapshot_id)}
            for node in range(NODES):
                answer = service.search(table, node=node, snapshot=head, count=True, limit=0)
                assert answer["count"] == 10 * (commit + 1)
        for file in files:
            reads = lake.store_stats(client="^node$", key=file.location.rpartition("/")[2])
            assert reads["bytes_read"] <= 4 * len(file)
