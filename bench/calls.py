#!/usr/bin/env python3
"""The CPU time that a small search call between nodes takes, on both sides together: what the same
query costs on several nodes beyond what it costs on one, divided by its calls to other nodes."""

import argparse
import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import runner
from deployment import Deployment, Json, call, cpu_seconds, say

# One call to each node, since every segment has matching rows and no row is fetched.
QUERY = {"filter": "reviewed", "limit": 10, "select": []}
CONNECTIONS = 16


def cpu_us_a_query(deployment: Deployment, rate: int, seconds: int) -> float:
    """Sends the query to the first node at a steady rate."""
    host, path = deployment.nodes[0].url.split("/")[2], f"/v1/tables/{deployment.name}/search"
    pids, count = [node.process.pid for node in deployment.nodes], rate * seconds

    def send(turn: int) -> None:
        with closing(http.client.HTTPConnection(host)) as connection:
            for number in range(turn, count, CONNECTIONS):
                time.sleep(max(started + number / rate - time.monotonic(), 0))
                connection.request("POST", path, json.dumps(QUERY).encode())
                response = connection.getresponse()
                if (body := response.read()) and response.status != 200:
                    raise RuntimeError(body.decode())

    started, cpu_before = time.monotonic(), sum(map(cpu_seconds, pids))
    with ThreadPoolExecutor(CONNECTIONS) as threads:
        list(threads.map(send, range(CONNECTIONS)))
    return (sum(map(cpu_seconds, pids)) - cpu_before) / count * 1e6


def remote_calls(deployment: Deployment) -> int:
    url = f"{deployment.nodes[0].url}/v1/tables/{deployment.name}/search"
    stages = json.loads(call(url, "POST", QUERY | {"explain": True}))["explain"]["stages"]
    return sum(max(stage["nodes"] - 1, 0) for stage in stages)


def measure(deployment: Deployment, args: argparse.Namespace) -> dict[int, float]:
    cpu_us_a_query(deployment, min(args.rate), args.warm_up)
    return {rate: cpu_us_a_query(deployment, rate, args.seconds) for rate in args.rate}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    several, calls = measure(deployment, args), remote_calls(deployment)
    deployment.stop_nodes()
    deployment.start_nodes(1, args.cache_scale, args.node_threads)
    one = measure(deployment, args)
    each = {rate: (several[rate] - one[rate]) / calls for rate in args.rate}
    for rate in args.rate:
        say(
            f"{rate} q/s: {one[rate]:.0f} CPU µs a query on one node, {several[rate]:.0f} with"
            f" {calls} calls to others: {each[rate]:.0f} µs a call"
        )
    return {"calls": calls, "one_node_us": one, "several_nodes_us": several, "call_us": each}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, nargs="+", default=[800, 4000], help="queries a second")
    parser.set_defaults(rows=64_000, dimensions=8, file_rows=2000, max_segment_rows=2000)
    parser.set_defaults(nodes=8, node_threads=2, cache_scale=200, warm_up=3, seconds=4, stores=1)
    runner.main(parser, scenario)
