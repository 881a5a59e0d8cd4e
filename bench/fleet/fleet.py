"""Takes one step of a run on several machines. Every machine runs `setup` first.

`fleet_run.py` takes all steps in their order. Afterwards, `load`, `kinds` and `metrics PATTERN` on
the driver look further, and `stop serve` and `serve` on the query machines try another binary.
While `count` runs there, loads also give system calls and context switches.

`write` and `scan` first take the number of shares into which the machines divide them. So `--rows`
is the size of one share, and a load's `--scanners` is their number.

Servers stay in the background until `stop` or `kill` names them, and all other steps return when
they are done. Further arguments go to the command behind a step.
"""

import argparse
import json
import math
import os
import random
import resource
import select
import shlex
import signal
import subprocess
import sys
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from common.deployment import BUCKET, FILTERS, LAUNCHER, TABLE, TEXT, VECTOR, call, flags
from costs import kernel_counts, limits, stages
from fleet import fleet_meter

GATEWAY_PORT, STORE_PORT, COUNTS_PORT, NODE_PORT = 9400, 9401, 9402, 7470
HOME = Path(os.environ.get("FLEET_HOME", "/var/lakepin"))
ANYWHERE = "0.0.0.0"
IDLE_S = 3
# One share keeps the cores busy while another starts or ends.
SHARES_AT_ONCE = 2
TRIES = 3
ZONES = "abc"


@dataclass
class Fleet:
    lakepin: str
    me: str
    driver: str
    nodes: list[str]
    stores: list[str]
    writers: list[str]
    indexers: list[str]
    logs: str
    per_machine: int
    address: str | None

    @property
    def gateway(self) -> str:
        return f"{self.address or '127.0.0.1'}:{GATEWAY_PORT}"

    def listen(self, port: int) -> str:
        return f"{self.address or ANYWHERE}:{port}"

    @property
    def urls(self) -> list[str]:
        ports = range(NODE_PORT, NODE_PORT + self.per_machine)
        return [f"http://{node}:{port}" for port in ports for node in self.nodes]

    def take_shares(self, step: str, shares: str, *more: str) -> None:
        """Takes shares until none is left, so that slow machines take fewer.

        Share 0 goes last, since its writer commits them all.
        """
        name = f"{step}_{zlib.crc32(repr(more).encode())}"
        count = (
            f"INSERT INTO shares VALUES ('{name}', 1) ON CONFLICT (name)"
            " DO UPDATE SET taken = shares.taken + 1 RETURNING taken"
        )
        while (share := int(shares) - int(sql(count))) >= 0:
            command = [self.lakepin, "sandbox", step, TABLE, f"--turn={share}/{shares}", *more]
            if all(subprocess.call(command) for _ in range(TRIES)):
                raise SystemExit(f"this failed {TRIES} times: {shlex.join(command)}")

    def enter(self) -> None:
        """The secrets only keep the test's own processes apart from strangers' mistakes."""
        most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        os.environ |= {
            "AWS_ENDPOINT_URL": f"http://{self.gateway}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "other",
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_EC2_METADATA_DISABLED": "true",
            "LAKEPIN_ALLOW_LOCATION": f"s3://{BUCKET}/scan",
            "LAKEPIN_TOKEN": "fleet-test-token",
            "LAKEPIN_CLUSTER_KEY": "fleet-test-key-0123456789",
            "LAKEPIN_CATALOG": f"postgres://postgres@{self.driver}/postgres",
        }

    def run(self, *arguments: str) -> None:
        os.execv(self.lakepin, [self.lakepin, *arguments])

    def start(self, name: str, *arguments: str, program: str = "", client: str = "other") -> None:
        command, env = [program or self.lakepin, *arguments], {"AWS_ACCESS_KEY_ID": client}
        with Path(self.logs, f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | env)
        (HOME / f"{name}.pid").write_text(str(process.pid))

    def serve(self, more: list[str]) -> None:
        """Starts those of this machine's nodes that are not running."""
        for number in range(self.per_machine):
            settings = flags(
                listen=self.listen(NODE_PORT + number),
                advertise=f"{self.me}:{NODE_PORT + number}",
                zone=ZONES[self.nodes.index(self.me) % len(ZONES)],
                join=[f"{node}:{NODE_PORT}" for node in self.nodes[: len(ZONES)]],
                cache_dir=HOME / f"cache{number}",
            )
            if not (HOME / f"serve{number}.pid").exists():
                self.start(f"serve{number}", "serve", *settings, *more, client="query")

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
        settings = flags(node=self.urls, store=f"http://{self.gateway}", store_client="^query$")
        seed = [] if any("--query-seed" in it for it in more) else [f"--query-seed={new_seed()}"]
        return [self.lakepin, "sandbox", "load", TABLE, *settings, *seed, *more]


def sql(statement: str) -> str:
    """The catalog's database also holds what the machines tell each other."""
    command = ["psql", os.environ["LAKEPIN_CATALOG"], "-qAtc", statement]
    return subprocess.check_output(command, text=True).strip()


def new_seed() -> int:
    return random.getrandbits(31)


def pid_files(*names: str) -> list[Path]:
    return [file for name in names for file in HOME.glob(f"{name}*.pid")]


def end(names: list[str], how: signal.Signals) -> None:
    end_all(pid_files(*names), how)


def end_all(files: list[Path], how: signal.Signals) -> None:
    processes = []
    for file in files:
        with suppress(ProcessLookupError):
            processes.append(os.pidfd_open(int(file.read_text())))
            signal.pidfd_send_signal(processes[-1], how)
        file.unlink()
    for process in processes:
        select.select([process], [], [])


def start_catalog(address: str, subnet: str) -> None:
    [programs] = Path("/usr/lib/postgresql").glob("*/bin")
    data = Path("/var/lib/postgresql/fleet")
    subprocess.run(["su", "postgres", "-c", f"{programs}/initdb -A trust {data}"], check=True)
    with (data / "pg_hba.conf").open("a") as rules:
        print(f"host all all {subnet} trust", file=rules)
    start = f"{programs}/pg_ctl -D {data} -l {data}/log -o '-h {address} -N 3000' start"
    subprocess.run(["su", "postgres", "-c", start], check=True)
    sql(
        "CREATE TABLE shares (name text PRIMARY KEY, taken int);"
        " CREATE TABLE done (step text, machine text, PRIMARY KEY (step, machine))"
    )


def measured_load(fleet: Fleet, more: list[str], quiet: bool = False) -> tuple[float, str]:
    """Sends a load. Gives the nodes' CPU ms a query after the warm-up, and a summary."""
    file = Path(fleet.logs, f"load-{time.time_ns() // 10**6}.json")
    command = fleet.load_command(f"--json={file}", *more)
    output = subprocess.DEVNULL if quiet else None
    with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as load:
        assert load.stderr
        said = load.stderr.readline()
        with fleet_meter.metering(fleet.urls) as readings:
            counts_before = fleet.kernel_counts()
            said += load.stderr.readline()
        counts = fleet.kernel_counts() - counts_before
        file.with_suffix(".cpu.json").write_text(json.dumps(readings))
        said += load.stderr.read()
    if load.returncode != 0:
        raise SystemExit(said)
    report = json.loads(file.read_text())
    used, figures = fleet_meter.used_seconds(readings), report["all"]
    worst = max(second["p99_ms"] or math.inf for second in report["seconds"])
    cpu_ms = 1000 * sum(used) / figures["count"]
    return cpu_ms, (
        f"{cpu_ms:6.1f} CPU ms, p99 {figures['p99_ms'] or math.inf:4.0f} ms,"
        f" worst second {worst:4.0f} ms, {sum(figures['errors'].values())} failed,"
        f" {sum(used) / (readings[-1][0] - readings[0][0]):.1f} cores,"
        f" busiest node {max(used) * len(used) / sum(used):.1f}x"
        f"{stages.per_query(counts, figures['count'])}"
    )


def kinds(fleet: Fleet, rate: str, *chosen: str) -> None:
    """Each kind alone for a few seconds, and then its stages beside this machine's limits."""
    with fleet_meter.metering(fleet.urls) as readings:
        time.sleep(IDLE_S)
    print(f"idle: {sum(fleet_meter.used_seconds(readings)) / IDLE_S:.2f} cores")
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
            start_catalog(fleet.address or ANYWHERE, *more)
        case "store":
            settings = flags(dir=HOME / "store", bucket=BUCKET, listen=fleet.listen(STORE_PORT))
            fleet.start(step, "sandbox", "store", *settings, *more)
        case "gateway":
            stores = [f"http://{store}:{STORE_PORT}" for store in fleet.stores]
            settings = flags(store=stores, listen=fleet.gateway)
            fleet.start(step, "sandbox", "gateway", *settings, *more)
        case "create":
            fleet.run("sandbox", "write", TABLE, f"--location=s3://{BUCKET}/robots/frames", *more)
        case "write" | "scan":
            with ThreadPoolExecutor(SHARES_AT_ONCE) as workers:
                for worker in [
                    workers.submit(fleet.take_shares, step, *more) for _ in range(SHARES_AT_ONCE)
                ]:
                    worker.result()
        case "ingest":
            turn = f"--turn={fleet.writers.index(fleet.me)}/{len(fleet.writers)}"
            fleet.run("sandbox", "write", TABLE, turn, *more)
        case "indexer":
            fleet.start(step, "indexer", *more)
        case "declare":
            columns = flags(vector=VECTOR, metric="cosine", text=TEXT, filter=FILTERS)
            fleet.run("index", "create", TABLE, "--commits", *columns, *more)
        case "serve":
            fleet.serve(more)
        case "count":
            pids = [file.read_text() for file in pid_files("serve")]
            arguments = [kernel_counts.__file__, str(COUNTS_PORT), *pids]
            fleet.start(step, *arguments, program=sys.executable)
        case "usage":
            arguments = [LAUNCHER, "fleet_usage", str(HOME), f"{fleet.logs}/usage.jsonl"]
            fleet.start(step, *arguments, program=sys.executable)
            if fleet.me in fleet.nodes:
                own = f"http://{fleet.me}:{NODE_PORT}"
                arguments = [LAUNCHER, "fleet_meter", own, f"{fleet.logs}/node.jsonl"]
                fleet.start("meter", *arguments, program=sys.executable)
        case "stop" | "kill":
            end(more, signal.SIGTERM if step == "stop" else signal.SIGKILL)
        case "metrics":
            print(*fleet_meter.spread(fleet.urls, *more), sep="\n")
        case "load":
            print(measured_load(fleet, more)[1])
        case "kinds":
            kinds(fleet, *more)
        case _:
            fleet.run(step, *more)


def load_fleet() -> Fleet:
    fleet = Fleet(**json.loads((HOME / "fleet.json").read_text()))
    fleet.enter()
    return fleet


def set_up(arguments: list[str]) -> None:
    setup = argparse.ArgumentParser(prog="run.py fleet setup")
    for name in ["lakepin", "me", "driver", "logs"]:
        setup.add_argument(f"--{name}", required=True)
    for name in ["nodes", "stores", "writers", "indexers"]:
        setup.add_argument(f"--{name}", required=True, nargs="+")
    setup.add_argument("--per-machine", type=int, default=1, help="nodes on a query machine")
    setup.add_argument("--address", help="listen only here, as in a rehearsal on one machine")
    fleet = Fleet(**vars(setup.parse_args(arguments)))
    for folder in [HOME, Path(fleet.logs)]:
        folder.mkdir(parents=True, exist_ok=True)
    (HOME / "fleet.json").write_text(json.dumps(asdict(fleet)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("step", help="`setup`, one of the steps above, or any lakepin command")
    parser.add_argument("more", nargs=argparse.REMAINDER)
    args = parser.parse_args()
    if args.step == "setup":
        set_up(args.more)
    else:
        carry_out(load_fleet(), args.step, args.more)
