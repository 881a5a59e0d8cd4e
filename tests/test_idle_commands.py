"""A command reaches the nodes although the table is idle and shows nothing of it."""

import time

import pyarrow as pa

CONSENTS = True
NO_COMMITS = {"write.metadata.delete-after-commit.enabled": "true"}


def test_the_first_query_after_an_alter_has_its_column(lake, service):
    rows = pa.table({"frame_id": [1, 2], "site": ["lab", "yard"]})
    table = lake.create_table("robots.frames", rows, properties=NO_COMMITS)
    service.index(table, "--filter=frame_id")
    # A table is idle a minute after its last query.
    time.sleep(70)
    lake.lakepin("index", "alter", "robots.frames", "--add-filter=site", "--wait")
    # The docs promise about 5 s. To poll would wake the table.
    time.sleep(15)
    assert service.search(table, filter="site = 'lab'", count=True)["count"] == 1
