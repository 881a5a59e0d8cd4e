"""A commit that takes long to index."""

import pyarrow as pa
from changes.checks import refusal
from changes.writer import locations
from harness import eventually


def test_later_commits_are_built_meanwhile_and_refusals_say_how_far(lake, service, name):
    def rows(first, count):
        return pa.table({"frame_id": range(first, first + count)})

    table = lake.create_table(name, rows(0, 10))
    service.index(table, "--filter=frame_id")
    slow = table.transaction()
    slow.append(rows(10, 300))
    [staged] = set(lake.objects.glob(f"**/{name.partition('.')[2]}/data/*.parquet")) - {
        lake.objects / location.split("/", 3)[3] for location in locations(table, None)
    }
    lake.store("faults", [{"fault": "stall", "stall_ms": 25_000, "key": staged.name}])
    try:
        slow.commit_transaction()
        table.append(rows(310, 100))
        newest = {"at_least": str(table.current_snapshot().snapshot_id)}
        eventually(
            lambda: (
                "gone through 100 of 400 rows (25%)"
                in str(refusal(service, table, snapshot=newest, deadline_ms=200))
            )
        )
    finally:
        lake.store("faults", [])
    assert service.search(table, snapshot=newest, count=True, deadline_ms=60_000)["count"] == 410
