"""Prints the CPU time of filters on lists, samples and clips, each beside its plain counterpart.

PYTHONPATH=tests python tests/time_episodes.py ROWS [KIND…]
"""

import sys
import tempfile
import time
from itertools import count
from pathlib import Path
from statistics import median

import numpy as np
import pyarrow as pa
from harness import Lake, Service
from harness.mining import mine

FILE_ROWS, EPISODE_ROWS, JOINTS, RUNS = 500_000, 250, 8, 14
LABELS = np.array(["cup", "bowl", "lid", "towel", "hand", "drawer"])
CUP = "len(list_filter(detections, lambda d: d.label = 'cup' AND d.score > {})) > 0"
FILTERS = "--filter=frame_id,episode,step,event,joint,label,score,state,detections"


def rows_from(first):
    rng, frames = np.random.default_rng(first), np.arange(first, first + FILE_ROWS)
    ends = np.r_[0, rng.integers(0, 5, FILE_ROWS).cumsum()]
    found = [rng.choice(LABELS, ends[-1]), rng.random(ends[-1], np.float32)]
    state = rng.random((FILE_ROWS, JOINTS), np.float32)
    columns = {"frame_id": frames, "episode": frames // EPISODE_ROWS, "step": frames % EPISODE_ROWS}
    columns["event"] = rng.choice(["slip", "regrasp", "move"], FILE_ROWS, p=[0.001, 0.02, 0.979])
    columns |= {"joint": state[:, -1], "label": found[0][:FILE_ROWS], "score": found[1][:FILE_ROWS]}
    columns["state"] = pa.ListArray.from_arrays(np.arange(FILE_ROWS + 1) * JOINTS, state.ravel())
    columns["detections"] = pa.ListArray.from_arrays(
        ends, pa.StructArray.from_arrays(found, ["label", "score"])
    )
    return pa.table(columns)


def requests(run):
    """By kind and name. Each run has other constants, so that no result is cached."""
    cut, sample = 0.9 + run / 1e4, {"seed": run, "key": ["frame_id"]}
    some, many = {"filter": f"frame_id >= {run}"}, {"limit": 50_000}
    window = {"by": "episode", "order": "step", "before": 8, "after": 16, "merge": False}

    def counted(sql):
        return {"filter": sql, "count": True, "limit": 0}

    def clips(*steps):
        asked = {"by": ["episode"], "order": "step", "steps": steps, "within": 30}
        return some | {"clips": asked, "count": True}

    return {
        "lists": {
            "scalar": counted(f"joint > {cut}"),
            "state[8]": counted(f"state[8] > {cut}"),
            "two scalars": counted(f"label = 'cup' AND score > {cut}"),
            "list_filter": counted(CUP.format(cut)),
        },
        "samples": {
            "order_by": some | {"order_by": "joint"},
            "sample": some | {"sample": sample},
            "mine by order_by": some | many | {"order_by": "joint"},
            "mine a sample": some | many | {"sample": sample},
            "mine with per": some | many | {"sample": sample, "per": {"episode": 20}},
            "mine with clips": some | {"sample": sample, "limit": 2000, "window": window},
        },
        "clips": {
            "count a step": counted(f"event = 'slip' AND frame_id >= {run}"),
            "slip, regrasp": clips("event = 'slip'", "event = 'regrasp'"),
            "slip, move": clips("event = 'slip'", "event = 'move'"),
        },
    }


def main(rows, *kinds):
    with tempfile.TemporaryDirectory() as folder, Lake(Path(folder), commits=True) as lake:
        table = lake.create_table("robots.frames", rows_from(0))
        for first in range(FILE_ROWS, int(rows), FILE_ROWS):
            table.append(rows_from(first))
        service, runs = Service(lake, nodes=1, memory="4GiB", disk="0"), count()
        lake.lakepin("index", "create", "robots.frames", FILTERS, "--wait", timeout=1800)
        service.catch_up(table)
        clock = ~service.nodes[0].pid << 3 | 2

        def cpu_ms(kind, name):
            request = requests(next(runs))[kind][name] | {"select": ["frame_id"]}
            began = time.clock_gettime(clock)
            if name.startswith("mine"):
                mine(service, table, **request)
            else:
                service.search(table, **request, deadline_ms=60_000)
            return 1000 * (time.clock_gettime(clock) - began)

        for kind in kinds or requests(0):
            names = list(requests(0)[kind])
            rounds = [[cpu_ms(kind, name) for name in names] for _ in range(RUNS)]
            for name, (first, *later) in zip(names, zip(*rounds, strict=True), strict=True):
                print(f"{name}: {median(later):.1f} ms, at first {first:.0f}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
