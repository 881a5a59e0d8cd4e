#!/usr/bin/env python3
"""The reference mix while one node is killed, paused or starved, a third of the way through."""

import argparse
import os
import signal
import time

import runner
from deployment import Deployment, Json, say
from peak import shown


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    victims = deployment.nodes[-args.victims :]
    warm_up, duration = f"{args.warm_up}s", f"{args.seconds}s"
    with deployment.loading(
        rate=args.rate, check=args.check, warm_up=warm_up, duration=duration
    ) as report:
        time.sleep(args.seconds / 3)
        for victim in (node.process for node in victims):
            if args.fault == "starve":
                for thread in os.listdir(f"/proc/{victim.pid}/task"):
                    os.sched_setaffinity(int(thread), {max(deployment.cores)})
            else:
                victim.send_signal(signal.SIGKILL if args.fault == "kill" else signal.SIGSTOP)
        time.sleep(args.seconds / 3)
        for node in victims:
            node.process.send_signal(signal.SIGCONT)
    for number, figures in enumerate(report["nodes"]):
        fate = args.fault if deployment.nodes[number] in victims else "left alone"
        say(
            f"node {number} ({fate}): p99 {shown(figures['p99_ms'], 0)} ms,"
            f" longest {shown(figures['max_ms'], 0)} ms, errors {figures['errors']}"
        )
    return {"fault": args.fault, "load": report}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=800, help="queries a second")
    parser.add_argument(
        "--fault",
        choices=["kill", "pause", "starve"],
        default="kill",
        help="a pause lasts a third; starved nodes share one core",
    )
    parser.add_argument("--victims", type=int, default=1, help="nodes that it befalls")
    runner.main(parser, scenario)
