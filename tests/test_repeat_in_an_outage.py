"""A query on `exact` snapshots needs no catalog, whatever `reading` it sends back."""

import sqlite3
from contextlib import closing

import pyarrow as pa
import pytest
from harness import Refused, Service, eventually

CONSENTS = True


@pytest.mark.parametrize("named_by", ["exact", "ref"])
def test_a_repeat_with_a_subquery_is_answered_while_the_catalog_hangs(lake, named_by):
    def is_outage_noticed():
        try:
            return not service.search(table, max_staleness_ms=4000, deadline_ms=500)
        except Refused:
            return True

    with Service(lake, nodes=1) as service:
        for name in ("labels", "frames"):
            table = lake.create_table(f"{named_by}.{name}", pa.table({"id": [1, 2]}))
            service.index(table, "--filter=id")
        lake.lakepin("keep", f"{named_by}.frames", "paper")
        query = {"filter": f"id IN (SELECT id FROM {named_by}.labels)", "count": True}
        exact = {"exact": str(table.metadata.current_snapshot_id)}
        named = {"ref": "paper"} if named_by == "ref" else exact
        first = service.search(table, snapshot=named, **query)
        query |= {"snapshot": exact} | {key: first[key] for key in ("reading", "side_snapshots")}
        assert service.search(table, **query)["count"] == 2
        with closing(sqlite3.connect(lake.folder / "catalog.db", timeout=60)) as catalog:
            catalog.execute("BEGIN EXCLUSIVE")
            eventually(is_outage_noticed)
            assert service.search(table, deadline_ms=8000, **query)["count"] == 2
