"""A store, a catalog, query nodes and indexers, each a real process that can be made to fail."""

import multiprocessing
import resource
import threading
import time
from contextlib import ExitStack, contextmanager

import orjson
import requests
from harness import LAKEPIN, Lake, eventually, free_ports, kept_tag
from harness.clocks import FAKETIME, remove_faketime_files

from . import catalog, network
from .catalog import TABLE
from .clients import exchange_of, parsed
from .record import Log
from .writer import INDEX, KEPT, LIVE_ROWS, Writer

SPAWN = multiprocessing.get_context("spawn")
# The hold on pins and unused index files, when it is not shortened.
FULL_HOLD_SECONDS = 130


class Rig(ExitStack):
    """Processes are named `node-0`, `indexer-0` and so on, also to the store and the catalog."""

    def __init__(self, folder):
        super().__init__()
        self.folder, self.processes, self.lock = folder, {}, threading.RLock()
        self.rules = {"store": [], "catalog": []}
        folder.mkdir(parents=True, exist_ok=True)
        self.events, self.exchanges = Log(folder, "events"), Log(folder, "exchanges-rig")
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    def launch(
        self,
        seed=0,
        nodes=3,
        indexers=2,
        hold_seconds=FULL_HOLD_SECONDS,
        caches=None,
        segment_rows=800,
        rows=LIVE_ROWS,
        commits=True,
    ):
        """Returns once every node serves the table. `caches` gives nodes their (memory, disk)."""
        self.nodes = [f"node-{node}" for node in range(nodes)]
        self.indexers = [f"indexer-{indexer}" for indexer in range(indexers)]
        self.hold_seconds, self.caches = hold_seconds, caches or {}
        sizes = {"nodes": nodes, "indexers": indexers, "hold_seconds": hold_seconds}
        self.events.write({"event": "launch", "commits": commits} | sizes)
        ports = [free_ports() for _ in range(2 * nodes + 2)]
        self.network = network.Network(SPAWN, ports[:nodes], ports[nodes:-2])
        self.urls = [f"http://127.0.0.1:{port}" for port in ports[:nodes]]
        self.search_urls = [f"{url}/v1/tables/{TABLE}/search" for url in self.urls]
        self.catalog_url, self.store_url = (f"http://127.0.0.1:{port}" for port in ports[-2:])
        self.spawn(catalog.serve, self.folder, ports[-2])
        for node in range(nodes):
            self.spawn(network.serve, self.network, node)
        eventually(lambda: requests.get(f"{self.catalog_url}/writer/v1/config"))
        self.lake = self.enter_context(Lake(self.folder, catalog_uri=f"{self.catalog_url}/writer"))
        self.lake.commits = commits
        self.writer = Writer(self.lake, seed, rows)
        self.operator = [] if commits else [f"--catalog={self.catalog_url}/operator"]
        flags = [f"--max-segment-rows={segment_rows}", *self.operator]
        self.lake.lakepin("index", "create", TABLE, *INDEX, *flags)
        for name in self.indexers:
            self.lake.bind_address(TABLE, f"{self.catalog_url}/{name}")
        for name in ["store", *self.indexers, *self.nodes]:
            self.set_clock(name, 0)
            self.start(name)
        # Nobody asks before that, so every query of the record may be owed an answer.
        eventually(self.has_version, timeout=300)
        self.catch_up()
        return self

    def keep_a_name(self):
        """An engine's plain tag, which only its note in the registry lets a node serve."""
        with self.writer.detour():
            self.catch_up()
            kept_tag(self.lake, self.writer.table, KEPT, None, *self.operator)
        self.catch_up()

    def has_version(self):
        states = self.folder.glob("store/lake/tables/*/_lakepin/*/*/state.json")
        return any(b'"current":{' in state.read_bytes() for state in states)

    def spawn(self, function, *arguments):
        process = SPAWN.Process(target=function, args=arguments, daemon=True)
        process.start()
        self.callback(process.join)
        self.callback(process.kill)
        return process

    def start(self, name, limits=()):
        """Starts a process under `prlimit`'s `limits`, and waits until it listens."""
        variables = {
            "AWS_ENDPOINT_URL": self.store_url,
            "AWS_ACCESS_KEY_ID": name,
            "LAKEPIN_CATALOG": f"{self.catalog_url}/{name}",
            "LAKEPIN_THREADS": "2",
        }
        wrappers = ["prlimit", *limits, "env", "--ignore-signal=XFSZ"]
        if FAKETIME and name != "store":
            wrappers += [
                f"LD_PRELOAD={FAKETIME}",
                f"FAKETIME_TIMESTAMP_FILE={self.folder / name}.clock",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                # With this fix on, the timed waits of the allocator spin.
                "FAKETIME_FORCE_MONOTONIC_FIX=0",
            ]
        command = [*wrappers, LAKEPIN, *self.arguments(name)]
        process = self.processes[name] = self.lake.start(name, command, **variables)
        self.callback(remove_faketime_files, process.pid)
        if name in self.nodes:
            node = self.nodes.index(name)
            self.network.pids[node] = process.pid
            health = f"{self.urls[node]}/healthz"
            eventually(lambda: process.poll() is not None or requests.get(health, timeout=60))
        elif name == "store":
            eventually(lambda: requests.get(f"{self.store_url}/_config"))
            self.send_rules("store")

    def arguments(self, name):
        if name == "store":
            # The writer has a process of its own over the same folder, which stays up.
            where = [f"--dir={self.folder}/store", f"--listen={self.store_url[len('http://') :]}"]
            return ["sandbox", "store", *where, "--min-ms=2", "--max-ms=12"]
        if name in self.indexers:
            return ["indexer", f"--hold-seconds={self.hold_seconds}"]
        node = self.nodes.index(name)
        relays = [f"127.0.0.1:{port}" for port in self.network.relay_ports]
        memory, disk = self.caches.get(node, ("32MiB", "64MiB"))
        return [
            "serve",
            f"--listen=127.0.0.1:{self.network.node_ports[node]}",
            f"--advertise={relays.pop(node)}",
            *(f"--join={relay}" for relay in relays),
            f"--cache-dir={self.cache_file(name).parent}",
            f"--cache-memory={memory}",
            f"--cache-disk={disk}",
            "--drain-ms=200",
        ]

    def cache_file(self, name):
        return self.folder / f"{name}-cache" / "lakepin.cache"

    def set_clock(self, name, offset_seconds):
        draft = self.folder / f"{name}.clock.{threading.get_ident()}"
        draft.write_text(f"{offset_seconds:+d}\n")
        draft.replace(self.folder / f"{name}.clock")

    @contextmanager
    def failing(self, service, client="^(node|indexer)", **rule):
        """While this lasts, the `store` or the `catalog` fails by a rule."""
        rule["client"] = client
        with self.lock:
            self.rules[service].append(rule)
            self.send_rules(service)
        try:
            yield
        finally:
            with self.lock:
                self.rules[service].remove(rule)
                self.send_rules(service)

    def send_rules(self, service):
        url = self.lake.endpoint if service == "store" else self.catalog_url
        with self.lock:
            eventually(lambda: requests.post(f"{url}/_faults", json=self.rules[service]))

    @contextmanager
    def excused(self, name):
        """While this lasts, a node owes its clients no reply."""
        start = time.monotonic()
        try:
            yield
        finally:
            span = {"start": start, "end": time.monotonic()}
            self.events.write({"event": "away", "process": name} | span)

    def note_crash(self, name):
        """Records it if a process has ended by itself."""
        if (code := self.processes[name].poll()) is not None:
            self.events.write({"event": "crash", "process": name, "cause": f"exit code {code}"})

    def note_crashes(self):
        for name in self.processes:
            self.note_crash(name)
            for line in (self.folder / f"{name}.log").read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.events.write({"event": "crash", "process": name, "cause": line})

    def view(self):
        return orjson.loads((self.folder / "view.json").read_bytes())

    def send(self, node, query):
        """Sends one query, and records and returns the exchange."""
        sent = time.monotonic()
        try:
            response = requests.post(self.search_urls[node], json=query["request"], timeout=120)
            outcome = response.status_code, parsed(response.content)
        except requests.RequestException as error:
            outcome = None, repr(error)
        exchange = exchange_of(query, node, sent, *outcome)
        self.exchanges.write(exchange)
        return exchange

    def ask(self, node, kind="directed", **request):
        """The answer or the error. No test is timed, so the deadline is the longest."""
        query = {"kind": kind, "request": {"deadline_ms": 60_000} | request}
        return self.send(node, query)["answer"]

    def error_code(self, node, **request):
        return self.ask(node, **request).get("error", {}).get("code")

    def catch_up(self, nodes=None):
        """Waits until these nodes, or all, serve the head and its schema."""
        wanted = {"id": self.writer.head, "schema_id": self.writer.table.schema().schema_id}

        def serves_head(node):
            answer = self.ask(node, count=True)
            return "snapshot" in answer and wanted.items() <= answer["snapshot"].items()

        for node in nodes or range(len(self.nodes)):
            eventually(lambda node=node: serves_head(node), timeout=300, every=0.2)

    def show_one_catalog(self):
        """Each node has an address of its own. A commit shows that all lead to one catalog."""
        self.writer.append()
        self.catch_up()

    def members(self, node):
        """The number of nodes that a node holds to be up."""
        lines = requests.get(f"{self.urls[node]}/metrics").text.splitlines()
        gauges = (line.split()[1] for line in lines if line.startswith("lakepin_cluster_members "))
        return int(next(gauges, 1))
