"""A query that is slow for as long as a test needs."""

import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from harness import eventually

from .writer import locations


@contextmanager
def held_query(service, table, snapshot_id=None, **request):
    """Starts a query, and holds it at its row fetch until the block ends. Yields its future."""
    lake = service.lake
    files = "|".join(
        re.escape(location.rpartition("/")[2]) for location in locations(table, snapshot_id)
    )
    lake.store("reset")
    stall = {"fault": "stall", "stall_ms": 60_000, "key": files, "client": "^node$"}
    lake.store("faults", [stall])
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(service.search, table, **request)
        try:
            eventually(lambda: lake.store_stats(key=files, client="^node$")["requests"])
            yield answer
        finally:
            lake.store("faults", [])
