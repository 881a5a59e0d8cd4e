"""Prints the CPU time of `since`, joins and distinct counts, each beside its plain counterpart.

PYTHONPATH=tests python tests/time_joins.py ROWS
"""

import sys
import tempfile
from itertools import count
from pathlib import Path
from statistics import median

import numpy as np
import pyarrow as pa
from harness import Lake, Service

FILE_ROWS, EPISODE_ROWS, RUNS = 1_000_000, 200, 7
SITES = np.array([f"s{number}" for number in range(20)])
JOIN = {"join": {"ep": {"table": "timed.episodes", "on": ["episode"]}}}
# Each query has another bound, so that no node has its tally.
BOUNDS = count(400)


def rows_from(first, rows, seed=0):
    ids, rng = np.arange(first, first + rows), np.random.default_rng([first, seed])
    columns = {"id": ids, "episode": ids // EPISODE_ROWS, "step": ids % EPISODE_ROWS}
    columns |= {"force": rng.integers(0, 1000, rows), "site": SITES[ids // EPISODE_ROWS % 20]}
    return pa.table(columns)


def cpu_ms(process):
    threads = Path(f"/proc/{process.pid}/task").glob("*/schedstat")
    return sum(int(it.read_text().split()[0]) for it in threads) / 1e6


def show(service, name, also="true", **request):
    times = []
    for _ in range(1 + RUNS):
        before, sql = cpu_ms(service.nodes[0]), f"force < {next(BOUNDS)} AND {also}"
        service.search("timed.frames", **{"filter": sql, "limit": 0} | request)
        times.append(cpu_ms(service.nodes[0]) - before)
    print(f"{name}: first {times[0]:.1f} ms, then {median(times[1:]):.1f} to {max(times[1:]):.1f}")


def append(service, table, rows):
    """Returns the snapshot before."""
    before = {"exact": str(table.refresh().current_snapshot().snapshot_id)}
    table.append(rows)
    service.catch_up(table)
    return before


def main(lake, rows):
    service = Service(lake, nodes=1, memory="4GiB", disk="4GiB")
    table = lake.create_table("timed.frames", rows_from(0, FILE_ROWS))
    for first in range(FILE_ROWS, rows, FILE_ROWS):
        table.append(rows_from(first, FILE_ROWS))
    ids = np.arange((rows + FILE_ROWS) // EPISODE_ROWS)
    episodes = {
        "episode": ids,
        "site": SITES[ids % 20],
        "video": [f"s3://v/{id}.mp4" for id in ids],
    }
    service.index(lake.create_table("timed.episodes", pa.table(episodes)), "--filter=episode,site")
    service.index(table, "--filter=id,episode,step,force,site")

    before = append(service, table, rows_from(rows, FILE_ROWS))
    show(service, "count", count=True)
    show(service, "count of the new rows by their ids", f"id >= {rows}", count=True)
    for key in (["id"], ["episode", "step"], ["force"]):
        show(service, f"since, by {key}", count=True, since={"snapshot": before, "key": key})
    for prefix, join in [("", {}), ("ep.", JOIN)]:
        show(service, f"facet {prefix}site", facets=[f"{prefix}site"], **join)
        show(service, f"filter {prefix}site", f"{prefix}site = 's3'", count=True, **join)
        select = ["id", "ep.video" if join else "site"]
        show(service, f"select {select}", select=select, limit=10, order_by="force DESC", **join)
    for sql in ["count(*)", "count(DISTINCT episode)"]:
        show(service, f"{sql} by site", group_by=["site"], aggregates={"n": sql})
    show(service, "facet with groups", facets=["site"], distinct_by="episode")
    before = append(service, table, rows_from(rows // 2, 100_000, seed=1))
    for key in (["id"], ["episode", "step"]):
        since = {"snapshot": before, "key": key}
        show(service, f"since 100,000 known keys, by {key}", count=True, since=since)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, Lake(Path(folder), commits=False) as lake:
        main(lake, int(sys.argv[1]))
