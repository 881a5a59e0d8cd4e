"""Runs the events of `events.py` side by side, and marks each figure that misses its target. Each
event gets its own copy of the index and ten cores, so that 32 cores run three at once. The peak is
measured three times at once too, and the median counts."""

import argparse
import json
import os
import shutil
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import events
from common import runner
from common.deployment import Deployment, Json, flags, say
from events import RECOVERY_S, TARGET_MS

NODE_CORES, LANE_CORES = 6, 10
COPIES_A_RESTART = 1.5
COST_IN_AN_EVENT = 1.2
IN_TIME_SHARE, REFUSALS_END_S = 0.9, 2
ALL_CORES = sorted(os.sched_getaffinity(0))
LANES = max(1, len(ALL_CORES) // LANE_CORES)


def run_alone(event: str | None, cores: list[int], built: Path, args: argparse.Namespace) -> Json:
    """Without an event, it measures the peak."""
    work = built / "events" / (event or f"peak-{cores[0]}")
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir(parents=True)
    shutil.copy(built / "index.json", work)
    passed_on = "peak load ingest nodes node_threads cache_scale warm_up seconds check sandbox"
    settings = {name: vars(args)[name] for name in passed_on.split()}
    settings |= {"data": built, "work": work, "cores": cores[:NODE_CORES]}
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, events.__file__]
    command += [str(args.lakepin[0]), *flags(out=work / "result.json", **settings)]
    try:
        ran = subprocess.run([*command, "--event", *filter(None, [event])], capture_output=True)
        if ran.returncode != 0:
            say(f"{event or 'the peak'} broke off:\n{ran.stderr[-2000:].decode()}")
            return {"phases": {}}
        return dict(json.loads((work / "result.json").read_text())[event or "peak"])
    finally:
        for folder in "store", "caches":
            shutil.rmtree(work / folder, ignore_errors=True)


def side_by_side(names: list[str | None], built: Path, args: argparse.Namespace) -> list[Json]:
    lanes: SimpleQueue[list[int]] = SimpleQueue()
    for lane in range(LANES):
        lanes.put(ALL_CORES[lane * len(ALL_CORES) // LANES : (lane + 1) * len(ALL_CORES) // LANES])

    def run(event: str | None) -> Json:
        cores = lanes.get()
        try:
            return run_alone(event, cores, built, args)
        finally:
            lanes.put(cores)

    with ThreadPoolExecutor(LANES) as pool:
        return list(pool.map(run, names))


def misses(phase: str, it: Json, before: Json, peak: int, one_copy_s: float) -> list[str]:
    if phase.startswith("all restart"):
        met = {"failures": it["last failure s"] <= COPIES_A_RESTART * one_copy_s}
    elif phase == "twice the peak":
        met = {"in time": it["in time a second"] >= IN_TIME_SHARE * peak}
    elif phase == "the overload is over":
        met = {"failures": it["last failure s"] <= REFUSALS_END_S}
    else:
        met = {
            "failures": not it["failures"],
            "p99": it["p99 after 3 s"] < TARGET_MS,
            "CPU": it["CPU ms"] <= COST_IN_AN_EVENT * before["CPU ms"],
        }
    return [name for name, is_met in met.items() if not is_met]


def show(results: Json, peak: int, one_copy_s: float) -> None:
    say(f"{'':26}queries failed  until s  p99 after {RECOVERY_S} s  in time/s  CPU ms  missed")
    for event, result in results.items():
        phases = result["phases"]
        if not phases:
            say(f"{event:26}MISSED: no result")
            continue
        for phase, it in phases.items():
            missed = misses(phase, it, phases[f"before {event}"], peak, one_copy_s)
            say(
                f"{phase:26}{it['queries']:7}{sum(it['failures'].values()):7}"
                f"{it['last failure s']:9}{it['p99 after 3 s']:15.0f}"
                f"{it['in time a second']:11.0f}{it['CPU ms']:8.1f}  {', '.join(missed)}"
            )
        if result["is_cut_short"]:
            say(f"{'':26}MISSED: the event outlasted the load, so raise --seconds")
    checked = sum(it["load"]["all"]["checked"] for it in results.values() if it["phases"])
    say(f"{checked} answers were checked. A wrong one leaves its event without a result")


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    one_copy_s = cluster.index_size()["index_bytes"] / (events.RESTART_MBPS * 1e6)
    cluster.stop_nodes()
    for indexer in cluster.servers.values():
        indexer.terminate()
        indexer.wait()
    (cluster.folder / "table.json").write_text(json.dumps(cluster.describe()))
    args = argparse.Namespace(**vars(args) | {"lakepin": [cluster.lakepin]})
    peaks = side_by_side([] if args.peak else [None] * LANES, cluster.folder, args)
    args.peak = args.peak or statistics.median_low(peak["rate"] for peak in peaks)
    say(f"the peak is {args.peak} q/s, and the load {int(args.load * args.peak)}")
    longest_first = sorted(args.event, key=lambda event: -events.EVENTS[event][1])
    measured = side_by_side(longest_first, cluster.folder, args)
    results = dict(zip(longest_first, measured, strict=True))
    show({event: results[event] for event in args.event}, args.peak, one_copy_s)
    return {"peak": args.peak, "peaks": peaks, "events": results}


if __name__ == "__main__":
    runner.main(events.parser(__doc__), scenario)
