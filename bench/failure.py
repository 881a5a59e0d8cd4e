#!/usr/bin/env python3
"""The reference mix on four nodes, while rows are appended and one node is in trouble for the
middle third of the time. The node in trouble still gets its share of the queries."""

import argparse
import os
import signal
import subprocess
import time
from collections.abc import Callable

import runner
from deployment import Deployment, Json, Node, call, is_ready, say
from peak import shown

# A slowed node runs for a tenth of each such period.
SLOWED_PERIOD_S = 0.02


class KeyForEachNode(Deployment):
    """The store tells its clients apart by their access keys."""

    def start_under_test(self, name: str, role: str, *arguments: str) -> subprocess.Popen[bytes]:
        return super().start_under_test(name, name if role == "query" else role, *arguments)


def signal_all(nodes: list[Node], number: int) -> None:
    for node in nodes:
        node.process.send_signal(number)


def kill(_: Deployment, victims: list[Node], seconds: float) -> Json:
    signal_all(victims, signal.SIGKILL)
    time.sleep(seconds)
    return {}


def pause(_: Deployment, victims: list[Node], seconds: float) -> Json:
    signal_all(victims, signal.SIGSTOP)
    time.sleep(seconds)
    signal_all(victims, signal.SIGCONT)
    return {}


def slow(deployment: Deployment, victims: list[Node], seconds: float) -> Json:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        pause(deployment, victims, 0.9 * SLOWED_PERIOD_S)
        time.sleep(0.1 * SLOWED_PERIOD_S)
    return {}


def starve(deployment: Deployment, victims: list[Node], seconds: float) -> Json:
    for node in victims:
        for thread in os.listdir(f"/proc/{node.process.pid}/task"):
            os.sched_setaffinity(int(thread), {max(deployment.cores)})
    time.sleep(seconds)
    return {}


def refuse(deployment: Deployment, victims: list[Node], seconds: float) -> Json:
    def seconds_until(ready: bool, limit: float) -> float | None:
        started = time.monotonic()
        while (waited := time.monotonic() - started) < limit:
            if all(is_ready(node.url) == ready for node in victims):
                return round(waited, 1)
            time.sleep(0.05)
        return None

    keys = "|".join(f"^node-{deployment.nodes.index(node)}$" for node in victims)
    until, faults = time.monotonic() + seconds, f"{deployment.store_url}/_faults"
    call(faults, "POST", [{"fault": "forbidden", "client": keys}])
    unready_s = seconds_until(False, seconds)
    time.sleep(max(0, until - time.monotonic()))
    call(faults, "POST", [])
    return {"unready_after_s": unready_s, "ready_again_after_s": seconds_until(True, seconds)}


FAULTS: dict[str, Callable[[Deployment, list[Node], float], Json]] = {
    fault.__name__: fault for fault in (kill, pause, slow, refuse, starve)
}


def measure(deployment: Deployment, args: argparse.Namespace, fault: str) -> Json:
    victims = deployment.nodes[-args.victims :]
    warm_up, duration = f"{args.warm_up}s", f"{args.seconds}s"
    with deployment.loading(
        True, rate=args.rate, check=args.check, warm_up=warm_up, duration=duration
    ) as report:
        time.sleep(args.seconds / 3)
        seen = FAULTS[fault](deployment, victims, args.seconds / 3)
    others = report["nodes"][: -args.victims]
    p99s = ", ".join(shown(figures["p99_ms"], 0) for figures in others)
    errors = [figures["errors"] for figures in others if figures["errors"]]
    say(f"{fault}: the others' p99 {p99s} ms, their errors {errors or 'none'} {seen or ''}")
    return seen | {"load": report}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    if args.ingest:
        writer = deployment.sandbox_command("write", rate=args.ingest, file_rows=2 * args.ingest)
        deployment.start("writer", writer, "sandbox")
    results: Json = {}
    for fault in args.fault:
        if results:
            deployment.stop_nodes()
            deployment.start_nodes(args.nodes, args.cache_scale, args.node_threads)
        results[fault] = measure(deployment, args, fault)
    return results


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=800, help="queries a second")
    parser.add_argument("--ingest", type=int, default=1000, help="new rows a second")
    parser.add_argument(
        "--fault",
        nargs="+",
        choices=FAULTS,
        default=["kill", "pause", "slow", "refuse"],
        help="in turn: slow is tenfold, refuse is a 403 from the store, and starve leaves one core",
    )
    parser.add_argument("--victims", type=int, default=1, help="nodes that it befalls")
    parser.set_defaults(nodes=4, deployment=KeyForEachNode)
    runner.main(parser, scenario)
