#!/usr/bin/env python3
"""Compares a batch of searches by example with the same searches sent one by one.
Needs `pip install ./clients/python`."""

import argparse
import json
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from statistics import median

import lakepin
import runner
from deployment import Deployment, Json, call, cpu_seconds, say

EPISODE_FRAMES = 200


def examples(rng: random.Random, rows: int, args: argparse.Namespace) -> list[lakepin.Query]:
    """Frames in no order, of which `--per-episode` lie close together, as a failed grasp's do."""
    starts = rng.sample(range(rows - EPISODE_FRAMES), args.examples // args.per_episode)
    frames = [
        start + step
        for start in starts
        for step in rng.sample(range(EPISODE_FRAMES), args.per_episode)
    ]
    rng.shuffle(frames)
    picks = ([frame, *rng.sample(range(rows), args.likes - 1)] for frame in frames)
    return [{"like": [f"frame_id = {it}" for it in pick], "deadline_ms": 60_000} for pick in picks]


def costs(deployment: Deployment, ask: Callable[[], object], queries: int) -> Json:
    def cpu_s() -> float:
        return sum(cpu_seconds(node.process.pid) for node in deployment.nodes)

    call(f"{deployment.store_url}/_reset", "POST")
    began, cpu_began = time.monotonic(), cpu_s()
    ask()
    seconds, cpu_ms = time.monotonic() - began, 1e3 * (cpu_s() - cpu_began) / queries
    reads = json.loads(call(f"{deployment.store_url}/_stats?client=^query$"))
    requests, kilobytes = reads["requests"] / queries, reads["bytes_read"] / 1e3 / queries
    return {"seconds": seconds, "CPU ms": cpu_ms, "store requests": requests, "store KB": kilobytes}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    table = lakepin.Client([node.url for node in deployment.nodes]).table(deployment.name)
    rng, rows = random.Random(args.seed), int(deployment.describe()["rows"])

    def one_by_one(queries: list[lakepin.Query]) -> None:
        with ThreadPoolExecutor(args.clients) as pool:
            list(pool.map(lambda query: table.search(**query), queries))

    def together(queries: list[lakepin.Query]) -> None:
        table.batch(queries, progress=False)

    time.sleep(args.warm_up)
    one_by_one(examples(rng, rows, args)[:1000])
    runs: Json = {"one by one": [], "batch": []}
    for _ in range(args.rounds):
        for name, way in zip(runs, (one_by_one, together), strict=True):
            queries = examples(rng, rows, args)
            runs[name].append(run := costs(deployment, partial(way, queries), len(queries)))
            say(f"{name:<11}" + ", ".join(f"{value:.2f} {unit}" for unit, value in run.items()))
    for unit in ("store requests", "store KB", "CPU ms"):
        singles, batch = (median(run[unit] for run in way) for way in runs.values())
        say(f"{unit} a query, batch over one by one: {batch / max(singles, 1e-9):.3f}")
    return runs


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    add = parser.add_argument
    add("--examples", type=int, default=5000, help="new ones for each measurement")
    add("--per-episode", type=int, default=1, help="examples that lie within one episode's length")
    add("--likes", type=int, default=1, help="rows that each query is like")
    add("--clients", type=int, default=16, help="that send single searches at once")
    add("--rounds", type=int, default=3, help="times that each way is measured, in turn")
    parser.set_defaults(warm_up=10)
    runner.main(parser, scenario)
