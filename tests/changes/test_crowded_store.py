"""H73: indexers that share a slow store keep its queue short, and repeat no work."""

import numpy as np
import pyarrow as pa
import pytest
from changes import writer
from changes.checks import index_status
from harness import Lake, Service, eventually

INDEXERS, FILES, FILE_ROWS = 16, 480, 400


def noise(random: np.random.Generator, rows: int) -> pa.Table:
    """Rows that take many bytes and little work: each has one word of 2 kB."""
    letters = random.integers(ord("a"), ord("z") + 1, size=(rows, 2048), dtype=np.uint8)
    return pa.table({"notes": [row.tobytes().decode() for row in letters]})


@pytest.mark.own_cores(4)
def test_sixteen_indexers_on_a_capped_store_read_the_table_once(own_lake: Lake) -> None:
    random = np.random.default_rng(1)
    table = own_lake.create_table("robots.frames", noise(random, 1))
    files = [writer.data_file(table, noise(random, FILE_ROWS)) for _ in range(FILES)]
    writer.commit(table, files)
    service = Service(own_lake, nodes=0, indexers=INDEXERS, AWS_ACCESS_KEY_ID="indexer")
    logs = [service.folder / f"indexer-{number}.log" for number in range(INDEXERS)]
    eventually(lambda: all("indexing" in log.read_text() for log in logs))
    own_lake.store("config", min_ms=30, max_ms=120, total_mbps=10)
    own_lake.lakepin("index", "create", "robots.frames", "--text=notes", "--max-segment-rows=4000")
    eventually(lambda: index_status(own_lake, table)["state"] == "current", timeout=240, every=1)

    logged = "".join(log.read_text() for log in logs)
    assert logged.count("is now the planner") == 1, "the planner changed"
    assert "uploads hang" not in logged
    assert "a task failed" not in logged
    read = own_lake.store_stats(client="^indexer$", key="parquet$")["bytes_read"]
    assert read < 1.3 * sum(file.file_size_in_bytes for file in files)


def test_one_tables_stalled_files_hold_up_no_other_table(own_lake: Lake) -> None:
    tables = [own_lake.create_table(f"robots.{it}", pa.table({"id": [0]})) for it in ("a", "b")]
    for table in tables:
        writer.commit(table, [writer.data_file(table, pa.table({"id": [it]})) for it in range(200)])
    stalled = {"client": "^indexer$", "key": "/a/data/"}
    own_lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, **stalled}])
    service = Service(own_lake, nodes=0, AWS_ACCESS_KEY_ID="indexer")
    own_lake.lakepin("index", "create", "robots.a", "--filter=id")
    eventually(lambda: "timed out" in (service.folder / "indexer-0.log").read_text())
    before = own_lake.store_stats(**stalled)["requests"]
    own_lake.lakepin("index", "create", "robots.b", "--filter=id", "--wait")
    # Had they taken turns, each of the other table's reads would have waited for a stalled one.
    assert own_lake.store_stats(**stalled)["requests"] - before < 100
