"""Indexes a small table and asks every kind of query, for a binary that counts its own branches.
`scripts/build-profiled` runs it."""

import argparse
import os

from common import runner
from common.deployment import Deployment, Json


class Training(Deployment):
    def environment(self, role: str) -> dict[str, str]:
        """Only the nodes' and the indexer's counts are kept."""
        unwanted = {} if role in ["query", "indexer"] else {"LLVM_PROFILE_FILE": os.devnull}
        return super().environment(role) | unwanted


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    with deployment.fast_store():
        deployment.load(True, rate=args.rate, duration=f"{args.warm_up}s", check=0)
    deployment.load(rate=args.rate, duration=f"{args.seconds}s", check=0)
    # A process writes its counts only if it ends by itself.
    for process in deployment.servers.values():
        process.terminate()
    for process in deployment.servers.values():
        process.wait()
    return {}


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=100, help="queries a second")
    parser.set_defaults(rows=1_000_000, seed=1000, file_rows=20_000, max_segment_rows=40_000)
    parser.set_defaults(nodes=4, node_threads=4, indexer_threads=2, warm_up=10, seconds=40)
    parser.set_defaults(deployment=Training)
    runner.main(parser, scenario)
