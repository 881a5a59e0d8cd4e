"""No client's or table's long work keeps another's short work waiting."""

import os
import re
from collections import Counter
from contextlib import suppress
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Lake, Service, eventually

TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
TASKS_LOGGED = "info,lakepin_indexer::work::exchange=debug"


def ticks_by_niceness(process):
    """The CPU time of its threads, by how much nicer they are than this process."""
    ticks = Counter()
    for thread in Path(f"/proc/{process.pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = (thread / "stat").read_text().rpartition(")")[2].split()
            ticks[int(fields[16]) - os.nice(0)] += int(fields[11])
    return ticks


def test_a_bulk_query_on_many_segments_works_at_its_own_priority_and_is_charged(tmp_path):
    with Lake(tmp_path) as lake:
        service = Service(lake, nodes=1)
        rows = pa.table({"uri": [f"s3://videos/Site/{row:030}.mp4" for row in range(60_000)]})
        table = lake.create_table("robots.videos", rows)
        service.index(table, "--filter=uri", "--max-segment-rows=500")
        costly = " OR ".join(f"uri ILIKE '%x{number}y%'" for number in range(100))
        before = ticks_by_niceness(service.nodes[0])
        answer = service.search(table, filter=costly, priority="bulk", explain=True)
        spent = ticks_by_niceness(service.nodes[0]) - before
        assert answer["explain"]["segments_visited"] > 100
        assert spent.total() > 2 * spent[0]
        assert answer["explain"]["cpu_ms"] > spent.total() * TICK_MS / 2


def service_with_short_table(lake, threads, memory):
    service = Service(lake, nodes=1, indexers=0, memory="0", disk="0")
    service.start_indexer(
        0, LAKEPIN_THREADS=threads, LAKEPIN_MEMORY=memory, LAKEPIN_LOG=TASKS_LOGGED
    )
    short = lake.create_table("robots.short", pa.table({"id": range(100)}))
    service.index(short, "--filter=id")
    return service, short


@pytest.mark.parametrize("threads, memory", [("1", "2GiB"), ("2", "550MiB")])
def test_a_commit_does_not_wait_for_another_tables_long_texts(tmp_path, threads, memory):
    with Lake(tmp_path) as lake:
        service, short = service_with_short_table(lake, threads, memory)
        logs = pa.array(["Greifkraftüberschreitung " * 4000] * 250)
        rows = pa.table({"log": pa.chunked_array([logs] * 250)})
        no_statistics = {"write.metadata.metrics.default": "none"}
        long = lake.create_table("robots.long", rows.slice(0, 0), properties=no_statistics)
        content = pa.BufferOutputStream()
        pq.write_table(rows, content, write_statistics=False)
        content, files = content.getvalue(), [f"{long.location()}/{n}.parquet" for n in range(8)]
        for location in files:
            with long.io.new_output(location).create() as file:
                file.write(content)
        long.add_files(files)

        before = ticks_by_niceness(service.indexers[0]).total()
        lake.lakepin("index", "create", "robots.long", "--text=log")
        eventually(lambda: ticks_by_niceness(service.indexers[0]).total() > before + 300)
        short.append(pa.table({"id": range(25_000)}))
        service.catch_up(short)
        built = re.findall(r'table=([\w.]+).* task done job="build"', log_of(service))
        assert set(built) == {"robots.short"}


def test_a_task_that_gave_way_is_run_again(tmp_path):
    with Lake(tmp_path) as lake:
        service, short = service_with_short_table(lake, threads="4", memory="550MiB")
        long = lake.create_table("robots.long", pa.table({"id": range(60_000)}))
        for _ in range(3):
            long.append(pa.table({"id": range(60_000)}))
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "long/data/"}])
        lake.lakepin("index", "create", "robots.long", "--filter=id")

        def has_had_room_made():
            short.append(pa.table({"id": range(25_000)}))
            service.catch_up(short)
            return "gives way" in log_of(service)

        eventually(has_had_room_made)
        lake.store("faults", [])
        service.catch_up(long)
        assert service.search(long, count=True)["count"] == 240_000


def log_of(service):
    return (service.folder / "indexer-0.log").read_text()
