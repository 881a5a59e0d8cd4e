"""The processes: a store, PostgreSQL, REST catalogs, Spark, indexers, and nodes in three zones."""

import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import engines
import requests
from harness import LAKEPIN, eventually, free_ports, program
from harness.encoders import StandIn
from harness.lake import aws_variables
from harness.processes import Processes
from history.record import Log

from ..tables import COPY, NAMES
from .gate import Gate
from .peers import Peers
from .spark import Spark
from .watch import Watch

HOST, ZONES = "127.0.0.1", 3
SPAWN = multiprocessing.get_context("spawn")
# PostgreSQL refuses to run as root.
UNPRIVILEGED = ["setpriv", "--reuid=nobody"] if os.geteuid() == 0 else []


class Rig(Processes):
    """lakepin's `catalog` is `postgres` or `rest`. On REST, Spark has a server of its own over
    the same database, so that it can go on writing while lakepin's is down."""

    def __init__(self, folder, catalog, nodes):
        theirs = ("AWS_", "AZURE_", "GOOGLE_", "LAKEPIN_")
        super().__init__(folder, {k: v for k, v in os.environ.items() if not k.startswith(theirs)})
        self.catalog, self.running, self.events = catalog, {}, Log(folder, "events")
        self.nodes = [f"node-{number}" for number in range(nodes)]
        self.indexers = ["indexer-0", "indexer-1"]
        self.zones = [self.nodes[zone::ZONES] for zone in range(ZONES)]
        names = ["store", "postgres", "rest", "rest-of-spark", "gate", *self.nodes, *self.indexers]
        self.ports = {name: free_ports() for name in names}
        self.store_faults, self.changing_faults = [], threading.Lock()
        database = f"postgres://lakepin@{HOST}:{self.ports['gate']}/postgres"
        self.environment |= aws_variables(self.url("store")) | {
            "LAKEPIN_CATALOG": database if catalog == "postgres" else self.url("gate"),
            "LAKEPIN_CATALOG_NAME": "lake",
            "LAKEPIN_THREADS": "2",
        }

    def open_lake(self):
        (driver,) = engines.installed("trino/opt/trino-server/plugin/iceberg/postgresql-*.jar")
        source = Path(__file__).with_name("FolderIO.java")
        self.rest_server = engines.rest_server(self.folder, [source], [driver])
        files = {"io-impl": "FolderIO", "folder": str(self.folder), "warehouse": "s3://lake/tables"}
        self.jdbc = files | {
            "type": "jdbc",
            "uri": f"jdbc:postgresql://{HOST}:{self.ports['postgres']}/postgres?user=lake",
        }
        rest = files | {"type": "rest", "uri": self.url("rest-of-spark")}
        class_path = f"{self.folder}/classes:{engines.iceberg_jars()}:{driver}"
        self.spark = Spark(self, class_path, rest if self.catalog == "rest" else self.jdbc)
        self._create_database()
        self.launch("postgres")
        self.launch("store")
        if self.catalog == "rest":
            self.launch("rest")
            self.launch("rest-of-spark")
        self.spark.sql("CREATE NAMESPACE robots")
        self.watch = self.enter_context(Watch(self.folder, self.ports["postgres"], self.note))
        self.gate = Gate(self.ports["gate"], self.ports[self.catalog])

    def open_service(self):
        self.encoder = self.enter_context(StandIn())
        ports = [self.ports[node] for node in self.nodes]
        self.network = Peers(SPAWN, ports, [free_ports() for _ in ports])
        relays = SPAWN.Process(target=self.network.relay_all, daemon=True)
        relays.start()
        self.callback(relays.kill)
        for name in self.indexers + self.nodes:
            self.launch(name)

    def url(self, name):
        return f"http://{HOST}:{self.ports[name]}"

    def disk(self, node):
        return self.folder / "disks" / node

    def note(self, event, **fields):
        self.events.write({"event": event, "end": time.monotonic()} | fields)

    @contextmanager
    def noting(self, event, **fields):
        """Records a span of time, with the fields that the block adds."""
        fields["start"] = time.monotonic()
        try:
            yield fields
        finally:
            self.note(event, **fields)

    def lakepin(self, *arguments, fine=(0,), kill_after_seconds=600):
        """Runs a command, and tells whether its exit code was `fine`."""
        variables = self.environment | self._identity("operator")
        command = ["timeout", "--signal=KILL", str(kill_after_seconds), LAKEPIN, *arguments]
        with self.noting("command", arguments=arguments) as noted:
            done = subprocess.run(command, env=variables, capture_output=True, text=True)
            noted |= {"code": done.returncode, "output": done.stdout + done.stderr}
        return done.returncode in fine

    def launch(self, name):
        """Returns once it answers. As a supervisor would, it starts it as often as that takes,
        since lakepin does not start while the catalog is down."""

        def start():
            child = self.start(name, self._command(name), **self._identity(name))
            self.running[name] = child
            if name in self.nodes:
                self.network.pids[self.nodes.index(name)] = child.pid
            if name == "postgres":
                # After SIGKILL it would leave its shared memory behind.
                self.callback(child.wait)
                self.callback(child.send_signal, signal.SIGQUIT)
            eventually(lambda: child.poll() is not None or self._answers(name), timeout=300)
            return child.poll() is None

        eventually(start, timeout=300, every=1)
        if name == "store":
            self._send_store_faults()

    def send_signal(self, name, number):
        """Also to its children, of which PostgreSQL has one for each connection."""
        pid = self.running[name].pid
        self.running[name].send_signal(number)
        with suppress(FileNotFoundError):
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                with suppress(ProcessLookupError):
                    os.kill(int(child), number)

    def end(self, name, number=signal.SIGKILL):
        child = self.running[name]
        if child.poll() is not None:
            self.note("crash", process=name, cause=f"exit code {child.returncode}")
        # That is how PostgreSQL is crashed together with its children.
        child.send_signal(signal.SIGQUIT if name == "postgres" else number)
        child.wait(timeout=120)

    def note_panics(self):
        for name in self.indexers + self.nodes:
            for line in (self.folder / f"{name}.log").read_text(errors="replace").splitlines():
                if "panicked" in line:
                    self.note("crash", process=name, cause=line)

    @contextmanager
    def store_failing(self, **rule):
        self.store_faults.append(rule)
        self._send_store_faults()
        yield
        self.store_faults.remove(rule)
        self._send_store_faults()

    def _send_store_faults(self):
        with self.changing_faults:
            url = f"{self.url('store')}/_faults"
            eventually(lambda: requests.post(url, json=self.store_faults), timeout=300)

    def _create_database(self):
        debian = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
        self.postgres = Path(program("initdb", *debian)).resolve().parent
        self.database = self.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))
        if UNPRIVILEGED:
            shutil.chown(self.database, "nobody")
        options = "--username=lake --auth=trust --no-sync --no-locale -E UTF8".split()
        command = [*UNPRIVILEGED, self.postgres / "initdb", *options, self.database]
        subprocess.run(command, cwd=self.database, check=True, stdout=subprocess.DEVNULL)

    def _identity(self, name):
        """By these the store and the gate tell the processes apart."""
        variable = "LAKEPIN_CATALOG_TOKEN" if self.catalog == "rest" else "PGAPPNAME"
        return {"AWS_ACCESS_KEY_ID": name, variable: name}

    def _answers(self, name):
        if name == "postgres":
            where = [f"--host={HOST}", f"--port={self.ports[name]}"]
            return subprocess.run([self.postgres / "pg_isready", "--quiet", *where]).returncode == 0
        route = {"store": "_config", "rest": "v1/config"}.get(name.split("-")[0], "healthz")
        return requests.get(f"{self.url(name)}/{route}", timeout=5)

    def _command(self, name):
        port = self.ports[name]
        match name.split("-")[0]:
            case "postgres":
                where = ["-D", self.database, "-k", self.database, "-h", HOST, "-p", port]
                return [*UNPRIVILEGED, self.postgres / "postgres", *where, "-F", "-N", 300]
            case "rest":
                return [*self.rest_server, port, *map("=".join, self.jdbc.items())]
            case "store":
                where = [f"--dir={self.folder}/store", "--bucket=lake", f"--listen={HOST}:{port}"]
                return [LAKEPIN, "sandbox", "store", *where, "--min-ms=5", "--max-ms=25"]
            case "indexer":
                return [LAKEPIN, "indexer", f"--metrics-listen={HOST}:{port}"]
        number, relays = self.nodes.index(name), self.network.relay_ports
        # The first node's caches are too small for its share.
        memory, disk = ("64MiB", "128MiB") if number else ("2MiB", "1MiB")
        return [
            LAKEPIN,
            "serve",
            f"--listen={HOST}:{port}",
            f"--advertise={HOST}:{relays[number]}",
            *(f"--join={HOST}:{relay}" for relay in relays if relay != relays[number]),
            f"--zone={number % ZONES}",
            f"--cache-dir={self.disk(name)}",
            f"--cache-memory={memory}",
            f"--cache-disk={disk}",
            *(f"--encoder={table}:embedding={self.encoder.url}" for table in [*NAMES, COPY]),
        ]
