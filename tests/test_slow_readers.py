"""A client that reads very slowly looks like one that has stopped."""

import json
import time
from http.client import HTTPConnection, HTTPException

import pyarrow as pa
import pytest
from harness import Service

QUERIES = 2000


def test_a_batch_that_is_read_too_slowly_is_cut_off_visibly(lake):
    service = Service(lake, nodes=1)
    service.index(lake.create_table("slow.rows", pa.table({"id": range(100)})), "--filter=id")
    client = HTTPConnection(service.addresses[0], timeout=100)
    queries = [{"limit": 100, "deadline_ms": 60_000}] * QUERIES
    client.request("POST", "/v1/tables/slow.rows/batch", json.dumps({"queries": queries}))
    reply = client.getresponse()
    with pytest.raises((ConnectionError, HTTPException)):
        # For longer than the 65 s that a client may take no byte.
        for _ in range(90):
            reply.read(300)
            time.sleep(1)
        reply.read()
