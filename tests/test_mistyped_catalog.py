"""One node of a cluster is given another name of the catalog than its peers."""

import pyarrow as pa
import pytest
from harness import Service, eventually


@pytest.mark.parametrize("name", ["default", "defualt"])
def test_a_node_is_not_ready_while_it_lacks_every_table_that_its_peers_serve(lake, name):
    with Service(lake) as service:
        table = lake.create_table(f"robots.{name}", pa.table({"id": [1, 2]}))
        service.index(table, "--filter=id")
        service.restart_node(2, LAKEPIN_CATALOG_NAME=name)

        def has_settled():
            readiness = service.http.get(f"{service.urls[2]}/readyz")
            return (readiness.ok or "catalog" in readiness.text) and [readiness.ok]

        [is_ready] = eventually(has_settled)
        assert not is_ready or service.search(table, 2, count=True)["count"] == 2
