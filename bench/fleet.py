#!/usr/bin/env python3
"""Starts one role of a run on several machines. Every machine runs `setup` first.

The steps, in order: `catalog` on the driver; `store` on the store machines; `gateway` on all
others; `create` on the driver; `write` and `indexer` on the query machines; `declare` on the
driver; `serve` on the query machines; and then `load` or `kinds` on the driver. A load that checks
its answers needs `scan` on the query machines. While `count` runs there, loads also give system
calls and context switches. Further arguments go to the command behind a step.
"""

import argparse
import json
import os
import random
import resource
import select
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path

import kernel_counts
import limits
import stages
from deployment import BUCKET, FILTERS, TABLE, TEXT, VECTOR, call, flags

GATEWAY, STORE_PORT, COUNTS_PORT, NODE_PORT = "http://127.0.0.1:9400", 9401, 9402, 7470
HOME = Path(os.environ.get("FLEET_HOME", "/var/lakepin"))
IDLE_S = 3


@dataclass
class Fleet:
    lakepin: str
    me: str
    driver: str
    nodes: list[str]
    stores: list[str]
    logs: str

    @property
    def urls(self) -> list[str]:
        return [f"http://{node}:{NODE_PORT}" for node in self.nodes]

    @property
    def turn(self) -> str:
        return f"--turn={self.nodes.index(self.me)}/{len(self.nodes)}"

    def enter(self) -> None:
        """The secrets only keep the test's own processes apart from strangers' mistakes."""
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        os.environ |= {
            "AWS_ENDPOINT_URL": GATEWAY,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "other",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_EC2_METADATA_DISABLED": "true",
            "LAKEPIN_TOKEN": "fleet-test-token",
            "LAKEPIN_CLUSTER_KEY": "fleet-test-key-0123456789",
            "LAKEPIN_CATALOG": f"postgres://postgres@{self.driver}/postgres",
        }

    def run(self, *arguments: str) -> None:
        subprocess.run([self.lakepin, *arguments], check=True)

    def start(self, name: str, *arguments: str, program: str = "") -> None:
        with Path(self.logs, f"{name}.log").open("ab") as log:
            process = subprocess.Popen(
                [program or self.lakepin, *arguments], stdout=log, stderr=log
            )
        (HOME / f"{name}.pid").write_text(str(process.pid))

    def kernel_counts(self) -> Counter[str]:
        """Nothing, unless `count` runs on every query machine."""

        def of_node(node: str) -> Counter[str]:
            return Counter(json.loads(call(f"http://{node}:{COUNTS_PORT}")))

        try:
            with ThreadPoolExecutor(stages.CLIENTS) as clients:
                return sum(clients.map(of_node, self.nodes), Counter())
        except OSError:
            return Counter()

    def load_command(self, *more: str) -> list[str]:
        settings = flags(node=self.urls, store=GATEWAY, store_client="^query$")
        seed = [] if any("--query-seed" in it for it in more) else [f"--query-seed={new_seed()}"]
        return [self.lakepin, "sandbox", "load", TABLE, *settings, *seed, *more]


def new_seed() -> int:
    return random.getrandbits(31)


def stop(pid_file: Path) -> None:
    """Lets the process end by itself, so that a node keeps its disk cache."""
    process = os.pidfd_open(int(pid_file.read_text()))
    signal.pidfd_send_signal(process, signal.SIGTERM)
    select.select([process], [], [])
    pid_file.unlink()


def start_catalog(subnet: str) -> None:
    [programs] = Path("/usr/lib/postgresql").glob("*/bin")
    data = Path("/var/lib/postgresql/fleet")
    subprocess.run(["su", "postgres", "-c", f"{programs}/initdb -A trust {data}"], check=True)
    with (data / "pg_hba.conf").open("a") as rules:
        print(f"host all all {subnet} trust", file=rules)
    start = f"{programs}/pg_ctl -D {data} -l {data}/log -o '-h 0.0.0.0 -N 3000' start"
    subprocess.run(["su", "postgres", "-c", start], check=True)


def measured_load(fleet: Fleet, more: list[str], quiet: bool = False) -> tuple[float, str]:
    """Sends a load. Gives the nodes' CPU ms a query after the warm-up, and a summary."""
    with tempfile.NamedTemporaryFile() as file:
        command = fleet.load_command(f"--json={file.name}", *more)
        output = subprocess.DEVNULL if quiet else None
        with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as load:
            assert load.stderr
            said = load.stderr.readline()
            started, before = time.monotonic(), stages.node_cpu_seconds(fleet.urls)
            counts_before = fleet.kernel_counts()
            said += load.stderr.readline()
            seconds, after = time.monotonic() - started, stages.node_cpu_seconds(fleet.urls)
            counts = fleet.kernel_counts() - counts_before
            said += load.stderr.read()
        if load.returncode != 0:
            raise SystemExit(said)
        report = json.loads(Path(file.name).read_text())
    with Path(fleet.logs, "loads.jsonl").open("a") as loads:
        print(json.dumps(report | {"command": more}), file=loads)
    used, figures = [end - start for start, end in zip(before, after, strict=True)], report["all"]
    worst = max(second["p99_ms"] or float("inf") for second in report["seconds"])
    cpu_ms = 1000 * sum(used) / figures["count"]
    return cpu_ms, (
        f"{cpu_ms:6.1f} CPU ms, p99 {figures['p99_ms'] or 0:4.0f} ms,"
        f" worst second {worst:4.0f} ms, {sum(figures['errors'].values())} failed,"
        f" {sum(used) / seconds:.1f} cores, busiest node {max(used) * len(used) / sum(used):.1f}x"
        f"{stages.per_query(counts, figures['count'])}"
    )


def kinds(fleet: Fleet, rate: str, *chosen: str) -> None:
    """Each kind alone for a few seconds, and then its stages beside this machine's limits."""
    before = sum(stages.node_cpu_seconds(fleet.urls))
    time.sleep(IDLE_S)
    print(f"idle: {(sum(stages.node_cpu_seconds(fleet.urls)) - before) / IDLE_S:.2f} cores")
    print(best := limits.measure())
    for kind in chosen or stages.KINDS:
        settings = flags(kind=stages.chosen(kind), rate=rate, duration="4s", check=0)
        cpu_ms, summary = measured_load(fleet, settings, quiet=True)
        print(f"{kind:16}{summary}")
        asked = flags(kind=stages.chosen(kind), count=64, query_seed=new_seed())
        lines = subprocess.check_output([fleet.lakepin, "sandbox", "queries", TABLE, *asked])
        print(stages.roofline(stages.explained(fleet.urls, lines.splitlines()), best, cpu_ms))


def carry_out(fleet: Fleet, step: str, more: list[str]) -> None:
    match step:
        case "catalog":
            start_catalog(*more)
        case "store":
            settings = flags(dir=HOME / "store", bucket=BUCKET, listen=f"0.0.0.0:{STORE_PORT}")
            fleet.start(step, "sandbox", "store", *settings, *more)
        case "gateway":
            stores = [f"http://{store}:{STORE_PORT}" for store in fleet.stores]
            fleet.start(step, "sandbox", "gateway", *flags(store=stores))
        case "create":
            fleet.run("sandbox", "write", TABLE, f"--location=s3://{BUCKET}/robots/frames", *more)
        case "write" | "scan":
            fleet.start(step, "sandbox", step, TABLE, fleet.turn, *more)
        case "indexer":
            fleet.start(step, "indexer", *more)
        case "declare":
            columns = flags(vector=VECTOR, metric="cosine", text=TEXT, filter=FILTERS)
            fleet.run("index", "create", TABLE, *columns, *more)
        case "serve":
            os.environ["AWS_ACCESS_KEY_ID"] = "query"
            settings = flags(
                listen=f"0.0.0.0:{NODE_PORT}",
                advertise=f"{fleet.me}:{NODE_PORT}",
                join=[f"{node}:{NODE_PORT}" for node in fleet.nodes[:3]],
                cache_dir=HOME / "cache",
            )
            fleet.start(step, "serve", *settings, *more)
        case "count":
            arguments = [kernel_counts.__file__, str(COUNTS_PORT), (HOME / "serve.pid").read_text()]
            fleet.start(step, *arguments, program=sys.executable)
        case "stop":
            for name in more:
                stop(HOME / f"{name}.pid")
        case "load":
            print(measured_load(fleet, more)[1])
        case "kinds":
            kinds(fleet, *more)
        case _:
            fleet.run(step, *more)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument(
        "step", help="`setup`, one of the steps above, `stop`, or any lakepin command"
    )
    parser.add_argument("more", nargs=argparse.REMAINDER)
    args, file = parser.parse_args(), HOME / "fleet.json"
    if args.step == "setup":
        setup = argparse.ArgumentParser(prog="fleet.py setup")
        for name in ["lakepin", "me", "driver", "logs"]:
            setup.add_argument(f"--{name}", required=True)
        for name in ["nodes", "stores"]:
            setup.add_argument(f"--{name}", required=True, nargs="+")
        HOME.mkdir(parents=True, exist_ok=True)
        file.write_text(json.dumps(asdict(Fleet(**vars(setup.parse_args(args.more))))))
    else:
        fleet = Fleet(**json.loads(file.read_text()))
        fleet.enter()
        carry_out(fleet, args.step, args.more)
