#!/usr/bin/env python3
"""Runs every event of `events.py`, and prints each figure beside its target. The load is half of
the nodes' peak, and at least 130 queries a second. Each event gets its own copy of the index and
ten cores, so that 32 cores run three side by side."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

import events
import runner
from deployment import Deployment, Json, flags, say
from peak import find_peak

NODE_CORES, LANE_CORES = 6, 10
TRIAL_S = 4
RECOVERY_S = 3
COPIES_A_RESTART = 1.5
ALL_CORES = sorted(os.sched_getaffinity(0))

# The most that a phase's figures may be. No query may fail in any phase but that of the restart.
TARGETS = {
    "a zone is killed": {"last slow s": RECOVERY_S},
    "a zone is paused": {"last slow s": RECOVERY_S},
    "each node is replaced": {"slow seconds": 0},
    "all are new": {"slow seconds": 0},
    "the nodes are doubled": {"slow seconds": 0},
    "they are halved": {"slow seconds": 0},
}


def half_of_peak(cluster: Deployment) -> int:
    def trial(rate: int, seconds: int) -> Json:
        report = cluster.load(True, check=0, rate=rate, duration=f"{seconds}s")
        return dict(report["all"] | report["per_query"])

    cpu_ms = trial(events.RATE, 2 * TRIAL_S)["cpu_ms"]
    peak = int(find_peak(trial, TRIAL_S, cluster.cores, cpu_ms)["rate"])
    say(f"the peak is {peak} q/s")
    return peak // 2


def run_event(event: str, cores: list[int], built: Path, args: argparse.Namespace) -> Json:
    work = built / "events" / event
    shutil.rmtree(work, ignore_errors=True)
    work.mkdir(parents=True)
    shutil.copy(built / "index.json", work)
    passed_on = "rate ingest nodes cache_scale warm_up seconds check sandbox".split()
    settings = {name: vars(args)[name] for name in passed_on}
    settings |= {"event": event, "data": built, "work": work, "cores": cores[:NODE_CORES]}
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, events.__file__]
    command += [str(args.lakepin[0]), *flags(out=work / "result.json", **settings)]
    try:
        ran = subprocess.run(command, capture_output=True, text=True)
        if ran.returncode != 0:
            say(f"{event} broke off:\n{ran.stderr[-2000:]}")
            return {"phases": {}}
        return dict(json.loads((work / "result.json").read_text())[event])
    finally:
        for folder in "store", "caches":
            shutil.rmtree(work / folder, ignore_errors=True)


def judged(phase: str, figures: Json, one_copy_s: float) -> list[tuple[str, float, float]]:
    """Each figure that has a target, with its value and the most that it may be."""
    if phase.startswith("all restart"):
        return [("last failure s", figures["last failure s"], COPIES_A_RESTART * one_copy_s)]
    bounds = TARGETS.get(phase, {})
    failures = ("failures", sum(figures["failures"].values()), 0)
    return [failures, *((name, figures[name], most) for name, most in bounds.items())]


def show(results: Json, one_copy_s: float) -> None:
    say(f"{'':28}{'':16}measured  target          seconds  slow  worst p99 ms  store MB")
    for event, result in results.items():
        if not result["phases"]:
            say(f"{event:28}MISSED: no result")
        for phase, it in result["phases"].items():
            rest = (
                f"{it['seconds']:9}{it['slow seconds']:6}"
                f"{it['worst p99 ms']:14.0f}{it['store MB']:10.0f}  {it['failures'] or ''}"
            )
            for name, value, most in judged(phase, it, one_copy_s):
                verdict = "met" if value <= most else "MISSED"
                say(f"{phase:28}{name:16}{value:8}{most:8.3g}  {verdict:6}{rest}")
                phase = rest = ""
        if result.get("is_cut_short"):
            say(f"{'':28}MISSED: the event outlasted the load, so raise --seconds")


def scenario(cluster: Deployment, args: argparse.Namespace) -> Json:
    began, busy_before = time.monotonic(), os.getloadavg()[0]
    args.rate = args.rate or max(events.RATE, half_of_peak(cluster))
    one_copy_s = cluster.index_size()["index_bytes"] / (events.RESTART_MBPS * 1e6)
    cluster.stop_nodes()
    for indexer in cluster.servers.values():
        indexer.terminate()
        indexer.wait()
    (cluster.folder / "table.json").write_text(json.dumps(cluster.describe()))
    lanes: SimpleQueue[list[int]] = SimpleQueue()
    count = max(1, len(ALL_CORES) // LANE_CORES)
    for lane in range(count):
        lanes.put(ALL_CORES[lane * len(ALL_CORES) // count : (lane + 1) * len(ALL_CORES) // count])

    def run(event: str) -> Json:
        cores = lanes.get()
        try:
            return run_event(event, cores, cluster.folder, args)
        finally:
            lanes.put(cores)

    longest_first = sorted(args.event, key=lambda event: -events.EVENTS[event][1])
    with ThreadPoolExecutor(count) as pool:
        results = dict(zip(longest_first, pool.map(run, longest_first), strict=True))
    say(
        f"\n{args.rate} q/s, in {time.monotonic() - began:.0f} s. The machine's load was"
        f" {busy_before:.0f} before and {os.getloadavg()[0]:.0f} after, on {len(ALL_CORES)} cores"
    )
    show({event: results[event] for event in args.event}, one_copy_s)
    return {"rate": args.rate} | results


if __name__ == "__main__":
    parser = events.parser(__doc__)
    parser.set_defaults(rate=None, cores=set(ALL_CORES[:NODE_CORES]))
    runner.main(parser, scenario)
