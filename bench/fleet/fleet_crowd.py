"""Hundreds of nodes on a few machines, unattended. Run `run.py fleet setup` and then this on each.

It writes and indexes the table. For each of `--per-machine`, all nodes then start at once with
empty caches, and get their load as soon as they are ready. A second load has ingest, and a tenth
of the nodes are killed halfway through it. `fleet_report.py` sums the run up.
"""

import argparse
import json
import shutil
import signal
import time
from contextlib import suppress

from common.deployment import call
from fleet import fleet as steps
from fleet.fleet import HOME, NODE_PORT
from fleet.fleet_run import LEAD_S, Run, parser

KILLED_ONE_IN = 10


class Crowd(Run):
    def crowd(self, per_machine: int) -> None:
        fleet, seconds = self.fleet, self.args.seconds
        fleet.per_machine = per_machine
        start, ingest = (f"{it}{len(fleet.urls)}" for it in ["start", "ingest"])
        if fleet.me == fleet.driver:
            with self.step(f"{start} due"):
                pass
            self.wait(f"{start} ready", fleet.nodes)
            self.with_args(name=start, steady=seconds, lost=0, ingest=0).send(seconds, 0).wait()
            old = self.objects("")
            changing = self.with_args(name=ingest, steady=seconds, lost=seconds)
            changing.send(2 * seconds).wait()
            self.keep("reads", {"name": ingest, "times": self.times_read(old)})
        elif fleet.me in fleet.writers:
            self.wait(f"{ingest} begins", self.driver)
            self.with_args(name=ingest).change(LEAD_S + 2 * seconds)
        elif fleet.me in fleet.nodes:
            self.wait(f"{start} due", self.driver)
            with self.step(f"{start} ready"):
                self.restart()
            self.wait(f"{ingest} steady", self.driver)
            first = fleet.nodes.index(fleet.me) % KILLED_ONE_IN
            victims = range(first, per_machine, KILLED_ONE_IN)
            steps.end_all([HOME / f"serve{it}.pid" for it in victims], signal.SIGKILL)

    def with_args(self, **changes: object) -> Run:
        return Run(self.fleet, argparse.Namespace(**vars(self.args) | changes))

    def restart(self) -> None:
        """No old node may meet a new one."""
        steps.end(["serve"], signal.SIGKILL)
        for cache in HOME.glob("cache*"):
            shutil.rmtree(cache)
        with self.step(name := f"{self.fleet.per_machine} emptied"):
            pass
        self.wait(name, self.fleet.nodes)
        self.serve()
        for port in range(NODE_PORT, NODE_PORT + self.fleet.per_machine):
            while not is_ready(f"http://{self.fleet.me}:{port}"):
                time.sleep(0.2)

    def objects(self, client: str) -> dict[str, dict[str, int]]:
        """What such clients have read and written of each object of the index."""
        url = f"http://{self.fleet.gateway}/_stats?key=_lakepin.*/objects/&client={client}"
        counts: dict[str, dict[str, int]] = json.loads(call(url))["keys"]
        return counts

    def times_read(self, old: dict[str, dict[str, int]]) -> float:
        """How often the bytes of new objects have left the store for the nodes."""
        stored = self.objects("")
        new = {key: it for key, it in self.objects("query").items() if key not in old}
        read = sum(it["bytes_read"] for it in new.values())
        return read / sum(stored[key]["bytes_written"] for key in new)


def is_ready(url: str) -> bool:
    with suppress(OSError):
        return call(f"{url}/readyz") is not None
    return False


if __name__ == "__main__":
    arguments = parser(__doc__)
    add = arguments.add_argument
    add("--per-machine", type=int, nargs="+", default=[12, 48], help="nodes, in turn")
    add("--seconds", type=int, default=30, help="of each phase")
    arguments.set_defaults(rows=10_000_000, share_rows=250_000, segment_rows=100_000, ingest=10_000)
    arguments.set_defaults(cache_memory="120MB", cache_disk="480MB", threads=2, streams=1)
    arguments.set_defaults(indexer_memory="4GiB", returned=0, check=2, scanners=0)
    args = arguments.parse_args()
    crowd = Crowd(steps.load_fleet(), args)
    crowd.build()
    for count in args.per_machine:
        crowd.crowd(count)
