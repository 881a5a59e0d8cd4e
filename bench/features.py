#!/usr/bin/env python3
"""Times each feature alone, one query at a time, with values that do not repeat."""

import argparse
import json
import random
import statistics
import subprocess
import time
from collections.abc import Callable

import runner
from deployment import TABLE, Deployment, Json, call, cpu_seconds, say

WORDS = ["cup", "gripper", "towel", "drawer", "arm", "blue", "shelf", "left", "steady", "grasp"]
PHRASES = ["pick up the", "on the shelf", "in the drawer", "blue cup", "near the sink"]


def features(rows: int, rng: random.Random) -> dict[str, Callable[[], Json]]:
    def like() -> Json:
        return {"vector": {"like": f"frame_id = {rng.randrange(rows)}"}}

    def words(count: int, between: str = " ") -> Json:
        return {"text": {"query": between.join(rng.sample(WORDS, count))}}

    def wide_range() -> Json:
        first = rng.randrange(rows // 2)
        return {"filter": f"frame_id BETWEEN {first} AND {first + rows // 2}"}

    def keys(count: int) -> Json:
        return {"filter": f"frame_id IN ({','.join(map(str, rng.sample(range(rows), count)))})"}

    return {
        "key": lambda: keys(1),
        "IN 10,000": lambda: keys(10_000) | like(),
        "wide range": lambda: wide_range() | like(),
        "phrase": lambda: {"text": {"query": f'"{rng.choice(PHRASES)}" {rng.choice(WORDS)}'}},
        "common words": lambda: {"text": {"query": f"the {rng.choice(WORDS)}"}} | wide_range(),
        "OR of 5": lambda: words(5, " OR "),
        "vector, limit 1,000": lambda: like() | {"limit": 1000},
        "vector, limit 10,000": lambda: like() | {"limit": 10_000},
        "BM25, limit 10,000": lambda: words(2) | {"limit": 10_000},
        "filter, limit 10,000": lambda: wide_range() | {"limit": 10_000},
        "count": lambda: words(1) | wide_range() | {"count": True, "limit": 0},
        "facets": lambda: words(1) | wide_range() | {"facets": ["model", "site", "robot_id"]},
        "order_by": lambda: words(1) | wide_range() | {"order_by": "captured_at DESC"},
        "vector, distinct episodes": lambda: like() | {"distinct_by": "episode_id"},
        "vector, distinct models": lambda: like() | {"distinct_by": "model"},
        "BM25, distinct episodes": lambda: words(2) | {"distinct_by": "episode_id"},
        "BM25, distinct models": lambda: words(1) | {"distinct_by": "model"},
        "fusion": lambda: like() | words(2) | {"rank": "fusion"},
        "exact": lambda: like() | {"exact": True},
        "pictures": lambda: like() | {"select": ["frame_id", "thumbnail"]},
        "vector, page 20": lambda: like() | {"limit": 100, "page": 20},
        "BM25, page 20": lambda: words(2) | {"limit": 100, "page": 20},
    }


def measure(deployment: Deployment, request: Json) -> Json:
    """Times the request over HTTP, and then again, now warmer, through the CLI."""
    url = deployment.nodes[0].url
    search = f"{url}/v1/tables/{TABLE}/search"
    request |= {"deadline_ms": 60_000, "explain": True}
    for _ in range(request.pop("page", 1) - 1):
        request["cursor"] = json.loads(call(search, "POST", request))["next_cursor"]
    pids = [node.process.pid for node in deployment.nodes]
    cpu_s, started = sum(map(cpu_seconds, pids)), time.monotonic()
    answer = call(search, "POST", request)
    http_ms = (time.monotonic() - started) * 1e3
    cpu_ms = (sum(map(cpu_seconds, pids)) - cpu_s) * 1e3
    command = [str(deployment.lakepin), "search", TABLE, f"--url={url}", "--request=/dev/stdin"]
    started = time.monotonic()
    subprocess.run(command, input=json.dumps(request).encode(), capture_output=True, check=True)
    cli_ms = (time.monotonic() - started) * 1e3
    explain = json.loads(answer)["explain"]
    search_ms = sum(stage["search_ms"] for stage in explain["stages"])
    times = {"HTTP ms": http_ms, "CLI ms": cli_ms, "CPU ms": cpu_ms, "search ms": search_ms}
    return times | {"waves": explain["waves"], "requests": explain["store_requests"]}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    deployment.load(True, check=0, rate=100, duration=f"{args.warm_up}s")
    means: Json = {}
    for name, request in features(deployment.describe()["rows"], random.Random(1)).items():
        if args.only in name:
            runs = [measure(deployment, request()) for _ in range(args.queries)]
            mean = {figure: statistics.mean(run[figure] for run in runs) for figure in runs[0]}
            if not means:
                say(f"{'mean':<26}{''.join(f'{figure:>10}' for figure in mean)}")
            say(f"{name:<26}{''.join(f'{value:>10.1f}' for value in mean.values())}")
            means[name] = mean
    return {"features": means}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--queries", type=int, default=10, help="of each feature")
    parser.add_argument("--only", default="", help="the features whose names hold this")
    parser.set_defaults(warm_up=5)
    runner.main(parser, scenario)
