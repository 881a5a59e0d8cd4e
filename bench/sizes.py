#!/usr/bin/env python3
"""The CPU time and the recall of each kind of query on four nodes, and its stages beside this
machine's limits. Run it at two sizes, ten times apart: what a query costs should at most double."""

import argparse
import time

from common import runner
from common.deployment import Deployment, Json, say
from costs import kernel_counts, limits, stages

KIND_S = 4


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    time.sleep(args.settle)
    warm_up, duration = f"{args.warm_up}s", f"{args.seconds}s"
    mix = deployment.load(rate=args.rate, warm_up=warm_up, duration=duration, check=args.check)
    result: Json = {"loads": [mix], "kinds": {}}
    say(str(best := limits.measure()))
    for kind in args.kind:
        with kernel_counts.counting(node.process.pid for node in deployment.nodes) as counts:
            settings = {
                "kind": stages.chosen(kind),
                "rate": args.rate,
                "duration": f"{KIND_S}s",
                "check": 0,
            }
            with deployment.loading(True, **settings) as alone:
                before = counts.copy()
        result["kinds"][kind] = cpu_ms = alone["per_query"]["cpu_ms"]
        in_kernel = stages.per_query(counts - before, alone["all"]["count"])
        say(f"{kind:16}{cpu_ms:6.2f} CPU ms{in_kernel}")
        if deployment.lakepin == deployment.sandbox:
            queries = deployment.run_sandbox(
                "queries", kind=stages.chosen(kind), count=64, query_seed=0
            )
            urls = [node.url for node in deployment.nodes]
            say(stages.roofline(stages.explained(urls, queries.splitlines()), best, cpu_ms))
    say(f"the mix takes {mix['per_query']['cpu_ms']:.2f} CPU ms")
    return result


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=200, help="queries a second")
    parser.add_argument("--kind", nargs="*", default=stages.KINDS, help="to time alone too")
    parser.add_argument("--settle", type=int, default=5, help="seconds for the caches to fill")
    parser.set_defaults(rows=4_000_000, max_segment_rows=400_000, nodes=4)
    runner.main(parser, scenario)
