"""A planner that cannot get a version out leaves the table to a healthy indexer."""

import pyarrow as pa
import pytest
from changes import writer
from changes.checks import index_status
from harness import Service, eventually
from harness.rest import STATUS_OF, RestCatalog
from pyiceberg.exceptions import ServiceUnavailableError

STATUS_OF |= {ServiceUnavailableError: 503}


class Routes(RestCatalog):
    """The commits that bear the `broken` token fail, while its reads work."""

    broken = None

    def answer(self, method, target, headers, body):
        if method == "POST" and headers["Authorization"] == f"Bearer {self.broken}":
            raise ServiceUnavailableError("no route")
        return super().answer(method, target, headers, body)


@pytest.mark.parametrize("fault", ["its commits fail", "its reads of data hang"])
def test_a_healthy_indexer_takes_over(own_lake, name, fault):
    catalog = Routes(own_lake.catalog, tokens=["first", "other"])
    table = own_lake.create_table(name, pa.table({"id": [1]}))
    with catalog.serving() as uri:
        own_lake.environment |= {"LAKEPIN_CATALOG": uri, "LAKEPIN_CATALOG_TOKEN": "other"}
        service = Service(own_lake, nodes=0, indexers=0)
        service.start_indexer(0, LAKEPIN_CATALOG_TOKEN="first", AWS_ACCESS_KEY_ID="first")
        service.index(table, "--filter=id")
        service.start_indexer(1)
        if fault == "its commits fail":
            catalog.broken = "first"
        else:
            hang = {"fault": "stall", "stall_ms": 300_000, "client": "^first$", "key": "parquet$"}
            own_lake.store("faults", [hang])
        writer.append(table, pa.table({"id": [2]}))
        eventually(lambda: index_status(own_lake, table)["state"] == "current", 80, every=0.5)
