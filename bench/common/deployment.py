"""A slow store, a generated table, an indexer and query nodes, through the public commands only."""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Json = dict[str, Any]

TABLE = "robots.frames"
# Runs any benchmark by its name.
LAUNCHER = str(Path(__file__).resolve().parents[1] / "run.py")
BUCKET = "lake"
VECTOR, TEXT = "embedding", "notes"
FILTERS = [
    "frame_id",
    "episode_id",
    "captured_at",
    "model",
    "reviewed",
    "outcome",
    "site",
    "robot_id",
]

# The reference caches of the whole cluster, as shares of the indexed columns' Parquet bytes.
MEMORY_SHARE, DISK_SHARE = 0.1, 0.5

SLOW = "min_ms=30&max_ms=120&request_mbps=90&total_mbps=2000"
FAST = "min_ms=0&max_ms=0&request_mbps=0&total_mbps=0"
STARTUP_S = 600

_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def call(url: str, method: str = "GET", body: object = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    headers = {"content-type": "application/json"}
    if token := os.environ.get("LAKEPIN_TOKEN"):
        headers["authorization"] = f"Bearer {token}"
    request = urllib.request.Request(url, data, headers, method=method)
    with _http.open(request, timeout=70) as response:
        return bytes(response.read())


def say(message: str) -> None:
    print(message, file=sys.stderr, flush=True)


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return f"127.0.0.1:{probe.getsockname()[1]}"


def flags(**values: object) -> list[str]:
    """Turns `warm_up=5` into `--warm-up=5`, `a=[1, 2]` into `--a=1,2` and `b=True` into `--b`."""
    result = []
    for name, value in values.items():
        flag = f"--{name.replace('_', '-')}"
        text = ",".join(map(str, value)) if isinstance(value, list) else str(value)
        if value is True:
            result.append(flag)
        elif value is not None and value is not False and text:
            result.append(f"{flag}={text}")
    return result


def cpu_seconds(pid: int) -> float:
    """Reads the process's CPU clock, whose id Linux derives from the pid."""
    return time.clock_gettime(~pid << 3 | 2)


def memory_bytes(pid: int, kind: str) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.partition(f"{kind}:")[2].split()[0]) * 1024


def peak_memory_bytes(pid: int) -> int:
    return memory_bytes(pid, "VmHWM")


@contextmanager
def on_cores(cores: Iterable[int]) -> Iterator[None]:
    """Processes that are started within inherit these cores."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


@dataclass
class Node:
    url: str
    process: subprocess.Popen[bytes]


class Deployment(ExitStack):
    """The processes over one folder. Leaving it ends them all.

    `lakepin` is the binary under test, and runs on `cores`. `sandbox` is the binary whose store,
    writer and load drive it.
    """

    name, text, filters = TABLE, TEXT, FILTERS

    def __init__(self, folder: Path, lakepin: Path, sandbox: Path, cores: set[int]) -> None:
        super().__init__()
        self.folder, self.lakepin, self.sandbox, self.cores = folder, lakepin, sandbox, cores
        self.store_url = f"http://{free_address()}"
        self.table = [self.name, f"--catalog=sqlite:///{folder / 'catalog.db'}"]
        self.nodes: list[Node] = []
        self.servers: dict[str, subprocess.Popen[bytes]] = {}
        self.loads_sent = 0
        (folder / "logs").mkdir(parents=True, exist_ok=True)

    def environment(self, role: str) -> dict[str, str]:
        """The store counts requests by access key, so each role has its own."""
        others = {name: value for name, value in os.environ.items() if name[:4] != "AWS_"}
        return others | {
            "AWS_ENDPOINT_URL": self.store_url,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": role,
            "AWS_SECRET_ACCESS_KEY": "dummy",
            "AWS_EC2_METADATA_DISABLED": "true",
        }

    def start(
        self, name: str, command: list[str], role: str, **options: Any
    ) -> subprocess.Popen[bytes]:
        """Starts a process whose output goes to `logs/NAME.log`, unless `options` say otherwise."""
        with (self.folder / "logs" / f"{name}.log").open("wb") as log:
            options = {"stdout": log, "stderr": log} | options
            process = subprocess.Popen(command, env=self.environment(role), **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_under_test(self, name: str, role: str, *arguments: str) -> subprocess.Popen[bytes]:
        with on_cores(self.cores):
            self.servers[name] = self.start(
                name, [str(self.lakepin), *arguments, self.table[1]], role
            )
        return self.servers[name]

    def sandbox_command(self, name: str, **values: object) -> list[str]:
        return [str(self.sandbox), "sandbox", name, *self.table, *flags(**values)]

    def run_sandbox(self, name: str, **values: object) -> bytes:
        command = self.sandbox_command(name, **values)
        return subprocess.check_output(command, env=self.environment("sandbox"))

    def check_servers(self) -> None:
        for name, process in self.servers.items():
            if process.poll() is not None:
                log = (self.folder / "logs" / f"{name}.log").read_text()
                raise RuntimeError(f"{name} ended:\n{log[-2000:]}")

    def start_store(self, processes: int) -> None:
        address = self.store_url.removeprefix("http://")
        settings = flags(dir=self.folder / "store", listen=address, bucket=BUCKET)
        command = [str(self.sandbox), "sandbox", "store", "--share-port", *settings]
        for number in range(processes):
            store = self.start(f"store-{number}", command, "store", stdout=subprocess.PIPE)
            if not (store.stdout and store.stdout.readline()):
                raise RuntimeError(f"the store did not start: see {self.folder / 'logs'}")

    @contextmanager
    def fast_store(self) -> Iterator[None]:
        """Lifts the delays and caps for work that is not timed."""
        call(f"{self.store_url}/_config?{FAST}", "POST")
        yield
        call(f"{self.store_url}/_config?{SLOW}", "POST")

    def indexed_bytes(self, kind: str) -> int:
        """The indexed columns' `parquet_bytes` or `raw_bytes`."""
        columns = self.describe()["columns"]
        return sum(columns[name][kind] for name in [VECTOR, self.text, *self.filters])

    def write(self, **shape: Any) -> None:
        self.run_sandbox("write", location=f"s3://{BUCKET}/robots/frames", **shape)

    def describe(self) -> Json:
        return dict(json.loads(self.run_sandbox("describe")))

    def create_index(self, max_segment_rows: int | None = None) -> subprocess.Popen[bytes]:
        """Starts the command that declares the index, and ends once that is built."""
        columns = flags(vector=VECTOR, metric="cosine", text=self.text, filter=self.filters)
        create = [str(self.lakepin), "index", "create", *self.table]
        # Releases before 0.6.0 commit to the table unasked, and would refuse the flag.
        commits = b"--commits" in subprocess.check_output([*create, "--help"])
        settings = flags(wait=True, commits=commits, max_segment_rows=max_segment_rows)
        return self.start("create", create + columns + settings, "operator")

    def index(
        self, indexers: int, max_segment_rows: int | None, threads: int | None = None
    ) -> Json:
        """Starts indexers, which stay. The first time, also builds the index and measures that."""
        running = [
            self.start_under_test(f"indexer-{n}", "indexer", "indexer", *flags(threads=threads))
            for n in range(indexers)
        ]
        record = self.folder / "index.json"
        if record.exists():
            return dict(json.loads(record.read_text()))
        say("indexing")
        started = time.monotonic()
        waiting = self.create_index(max_segment_rows)
        while waiting.poll() is None:
            self.check_servers()
            time.sleep(0.1)
        if waiting.returncode != 0:
            raise RuntimeError((self.folder / "logs" / "create.log").read_text()[-2000:])
        seconds = time.monotonic() - started
        cpu_s = cpu_seconds_when_idle([indexer.pid for indexer in running])
        result = {
            "seconds": seconds,
            "cpu_seconds": cpu_s,
            "rows_per_cpu_second": self.describe()["rows"] / cpu_s,
            "peak_memory_bytes": max(peak_memory_bytes(indexer.pid) for indexer in running),
        }
        record.write_text(json.dumps(result))
        return result

    def start_nodes(self, count: int, cache_scale: float, threads: int | None = None) -> float:
        """Starts query nodes with empty caches, and returns the seconds until all were ready."""
        started = self.launch_nodes(count, cache_scale, threads)
        self.wait_for(is_ready)
        return time.monotonic() - started

    def launch_nodes(self, count: int, cache_scale: float, threads: int | None = None) -> float:
        """Returns when the first was started."""
        share = self.indexed_bytes("parquet_bytes") * cache_scale / count
        # A free port of one address might go to an outgoing connection before its node starts.
        port = free_address().rpartition(":")[2]
        addresses = [f"127.0.{1 + n // 250}.{1 + n % 250}:{port}" for n in range(count)]
        shutil.rmtree(self.folder / "caches", ignore_errors=True)
        started = time.monotonic()
        for number, address in enumerate(addresses):
            settings = flags(
                listen=address,
                threads=threads,
                join=[other for other in addresses[:3] if other != address],
                cache_dir=self.folder / "caches" / str(number),
                cache_memory=f"{int(share * MEMORY_SHARE) >> 10}KiB",
                cache_disk=f"{int(share * DISK_SHARE) >> 10}KiB",
            )
            process = self.start_under_test(f"node-{number}", "query", "serve", *settings)
            self.nodes.append(Node(f"http://{address}", process))
        return started

    def wait_for(self, test: Callable[[str], bool], nodes: int | None = None) -> None:
        """Waits until the URL of each node, or of the first `nodes`, has passed the test."""
        unready, started = self.nodes[:nodes], time.monotonic()
        while unready := [node for node in unready if not test(node.url)]:
            self.check_servers()
            if time.monotonic() - started > STARTUP_S:
                raise TimeoutError(f"the nodes are not ready after {STARTUP_S} s")
            time.sleep(0.05)

    def wait_for_directory(self) -> None:
        """Waits until every node serves a version whose directory covers nearly all segments."""

        def is_covered(url: str) -> bool:
            status = json.loads(call(f"{url}/v1/tables/{self.name}"))
            # Release 0.4.0 gives no directory to a table of under four segments.
            return bool(status.get("uncovered_segments", 0) <= 1 or status["segments"] < 4)

        self.wait_for(is_covered)

    def stop_nodes(self) -> None:
        for node in self.nodes:
            node.process.kill()
        for number in range(len(self.nodes)):
            self.servers.pop(f"node-{number}").wait()
        self.nodes.clear()

    def urls(self) -> list[str]:
        """Where the load is sent."""
        return [node.url for node in self.nodes]

    def index_size(self) -> Json:
        status = json.loads(call(f"{self.nodes[0].url}/v1/tables/{self.name}"))
        return {
            "segments": status["segments"],
            "index_bytes": status["index_bytes"],
            "index_share_of_raw_bytes": status["index_bytes"] / self.indexed_bytes("raw_bytes"),
        }

    @contextmanager
    def loading(self, quiet: bool = False, **values: object) -> Iterator[Json]:
        """Runs `sandbox load` with new queries. The block starts when the warm-up ends, and the
        report is filled in after the block."""
        self.loads_sent += 1
        path = self.folder / "logs" / f"load-{self.loads_sent}.json"
        path.unlink(missing_ok=True)
        command = self.sandbox_command(
            "load",
            node=self.urls(),
            pid=[node.process.pid for node in self.nodes],
            store=self.store_url,
            store_client="^query$",
            query_seed=self.loads_sent,
            json=path,
            **values,
        )
        table = subprocess.DEVNULL if quiet else sys.stderr
        load = self.start("load", command, "sandbox", stdout=table, stderr=subprocess.PIPE)
        first_line = load.stderr.readline() if load.stderr else b""
        report: Json = {}
        yield report
        errors = load.stderr.read() if load.stderr else b""
        if load.wait() != 0:
            raise RuntimeError(f"the load failed: {(first_line + errors).decode()}")
        report.update(json.loads(path.read_text()))

    def load(self, quiet: bool = False, **values: object) -> Json:
        with self.loading(quiet, **values) as report:
            return report


def is_ready(url: str) -> bool:
    return answers(f"{url}/readyz")


def answers(url: str, method: str = "GET", body: Json | None = None) -> bool:
    try:
        call(url, method, body)
    except (urllib.error.URLError, ConnectionError):
        return False
    return True


def cpu_seconds_when_idle(pids: list[int]) -> float:
    """Waits for merges to end, so that they count as indexing and do not disturb the queries."""
    used = sum(map(cpu_seconds, pids))
    while True:
        time.sleep(5)
        before, used = used, sum(map(cpu_seconds, pids))
        if used - before < 0.25 * len(pids):
            return before
