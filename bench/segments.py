#!/usr/bin/env python3
"""What each kind of query costs on a table of many segments, beyond what idle nodes use."""

import argparse
import json
import random
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import runner
from deployment import TABLE, Deployment, Json, call, cpu_seconds, say

SANDBOX_KINDS = ["key", "bm25", "time-window", "narrow-filter", "typical-like"]
# The reference mix has none of these.
OTHER_KINDS: dict[str, Callable[[random.Random], Json]] = {
    "newest": lambda rng: {
        "filter": f"model = 'v{rng.randint(5, 8)}' AND reviewed",
        "order_by": "captured_at DESC",
    },
    "filter-only": lambda rng: {"filter": f"model = 'v{rng.randint(5, 8)}' AND reviewed"},
    "same-facets": lambda rng: {"filter": "reviewed", "count": True, "facets": ["model"]},
}
IDLE_S = 5
CLIENTS = 4


def cpu_of(deployment: Deployment) -> float:
    return sum(cpu_seconds(node.process.pid) for node in deployment.nodes)


def idle_cores(deployment: Deployment) -> float:
    before = cpu_of(deployment)
    time.sleep(IDLE_S)
    return (cpu_of(deployment) - before) / IDLE_S


def measure(deployment: Deployment, requests: list[Json], idle: float) -> Json:
    """Sends the first half of `requests` to warm up, and times the second."""

    def ask(numbered: tuple[int, Json]) -> Json:
        node = deployment.nodes[numbered[0] % len(deployment.nodes)]
        body = {"select": ["frame_id"], "explain": True, "deadline_ms": 20_000} | numbered[1]
        answer = json.loads(call(f"{node.url}/v1/tables/{TABLE}/search", "POST", body))
        return dict(answer["explain"])

    numbered, half = list(enumerate(requests)), len(requests) // 2
    with ThreadPoolExecutor(CLIENTS) as clients:
        list(clients.map(ask, numbered[:half]))
        started, before = time.monotonic(), cpu_of(deployment)
        explained = list(clients.map(ask, numbered[half:]))
        used = cpu_of(deployment) - before - idle * (time.monotonic() - started)

    def mean(figure: Callable[[Json], float]) -> float:
        return statistics.mean(map(figure, explained))

    return {
        "cpu_ms": 1000 * used / len(explained),
        "segments": mean(
            lambda it: it["segments_visited" if "segments_visited" in it else "segments"]
        ),
        "nodes": mean(lambda it: it["nodes"]),
        "waves": mean(lambda it: it["waves"]),
        "reads": mean(lambda it: it["store_requests"]),
    }


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    rng, idle, figures = random.Random(1), idle_cores(deployment), {}
    for kind in args.kind:
        if kind in OTHER_KINDS:
            requests = [OTHER_KINDS[kind](rng) for _ in range(2 * args.queries)]
        else:
            with deployment.fast_store():
                lines = deployment.run_sandbox("queries", kind=kind, count=2 * args.queries)
            requests = [json.loads(line)["request"] for line in lines.splitlines()]
        figures[kind] = measure(deployment, requests, idle)
        say(f"{kind:>14}: " + ", ".join(f"{v:.1f} {name}" for name, v in figures[kind].items()))
    return {"kinds": figures, "idle_cores": idle}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--kind", nargs="+", default=[*SANDBOX_KINDS, *OTHER_KINDS])
    parser.add_argument("--queries", type=int, default=300, help="of each kind")
    parser.set_defaults(max_segment_rows=5_000, nodes=16, node_threads=2)
    runner.main(parser, scenario)
