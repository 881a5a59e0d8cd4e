"""A client that keeps reading is not disconnected, however slowly it reads."""

import json
import time
from http.client import HTTPConnection, HTTPException

import pyarrow as pa
import pytest
from harness import Service, known_bug

QUERIES = 2000


@known_bug("B19")
def test_a_batch_that_is_read_slowly_arrives_whole(lake):
    service = Service(lake, nodes=1)
    service.index(lake.create_table("slow.rows", pa.table({"id": range(100)})), "--filter=id")
    client = HTTPConnection(service.addresses[0], timeout=100)
    queries = [{"limit": 100, "deadline_ms": 60_000}] * QUERIES
    client.request("POST", "/v1/tables/slow.rows/batch", json.dumps({"queries": queries}))
    reply = client.getresponse()
    try:
        # For longer than the 65 s that a client may take no byte.
        for _ in range(90):
            reply.read(300)
            time.sleep(1)
        last = reply.read().splitlines()[-1]
    except (OSError, HTTPException) as error:
        pytest.fail(f"cut off: {error!r}")
    assert json.loads(last) == {"done": QUERIES}
