"""The cold query: the reference mix on many small segments, with nothing cached.

Also the time from the start of an empty node to its first answer, and what it has mounted.
"""

import argparse
import json
import time

from common import runner
from common.deployment import TABLE, Deployment, Json, call, memory_bytes, say

# By then the mount's connections are closed, and the allocator has returned its freed pages.
SETTLING_S = 30


def first_answer(deployment: Deployment) -> Json:
    """Starts one node, which mounts the whole table, and asks it the typical query."""
    query = json.loads(deployment.run_sandbox("queries", kind="typical-values", count=1))
    deployment.stop_nodes()
    ready_s = deployment.start_nodes(1, cache_scale=0)
    (node,), asked_at = deployment.nodes, time.monotonic()
    call(f"{node.url}/v1/tables/{TABLE}/search", "POST", query["request"])
    seconds = ready_s + time.monotonic() - asked_at
    say(f"an empty node gave its first answer after {seconds:.2f} s")
    return {"first_answer_seconds": seconds}


def mounted_memory(deployment: Deployment) -> Json:
    """All that an idle node holds, the process's own few megabytes included."""
    deployment.stop_nodes()
    deployment.start_nodes(1, cache_scale=0)
    time.sleep(SETTLING_S)
    resident = memory_bytes(deployment.nodes[0].process.pid, "RssAnon")
    say(f"an idle node holds {resident / deployment.describe()['rows']:.1f} bytes a row")
    return {"idle_node_bytes": resident}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    report = deployment.load(
        rate=args.rate, check=args.check, warm_up=f"{args.warm_up}s", duration=f"{args.seconds}s"
    )
    return {"loads": [report]} | first_answer(deployment) | mounted_memory(deployment)


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=5, help="queries a second")
    parser.set_defaults(max_segment_rows=5_000, cache_scale=0, stores=4, warm_up=5, seconds=120)
    runner.main(parser, scenario)
