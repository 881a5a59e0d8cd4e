"""Spark, Sail and Trino, writing tables on local files through Iceberg's own REST catalog."""

import json
import re
import subprocess
import uuid
from contextlib import contextmanager
from pathlib import Path

import pyarrow.parquet as pq
import pytest
import requests
from harness import Lake, eventually, free_ports
from harness.outside import CACHE
from harness.processes import Processes

HERE, ENGINES = Path(__file__).parent, CACHE / "engines"
JAVA_HOME = ENGINES / "trino" / "lib" / "jvm"
# These programs live for a minute, so compiling them well would cost more than it saves.
SHORT_LIVED = ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
# Iceberg's Java library repeats a write that meets another commit, but fails a change of the schema
# or the partitions with these words. Users must then run it again.
STALE_ALTER = "Table metadata refresh is required"
ALTER_TRIES = 3


def tries_of(statement):
    """Only an alteration is run again. A commit of ours must never fail a write of rows."""
    return ALTER_TRIES if re.match(r"ALTER TABLE \S+ (?!EXECUTE)", statement) else 1


def installed(pattern):
    """The installed files that match. A test that finds none is skipped."""
    found = sorted(map(str, ENGINES.glob(pattern)))
    return found or pytest.skip("the engines are not installed: run scripts/install-engines")


def iceberg_jars():
    return ":".join(installed("spark/lib/*/site-packages/*/jars/iceberg-spark-*-3.5_2.12-*.jar"))


def rest_server(folder, sources=(), jars=()):
    """Compiles the REST catalog and other `sources` into `classes/`, and gives its command."""
    (spark_jars,) = installed("spark/lib/*/site-packages/pyspark/jars")
    (javac,) = installed("trino/lib/jvm/bin/javac")
    class_path = ":".join([f"{folder}/classes", iceberg_jars(), *jars, f"{spark_jars}/*"])
    compile_ = [javac, "-proc:none", "-cp", class_path, "-d", f"{folder}/classes"]
    subprocess.run([*compile_, HERE / "RestCatalog.java", *sources], check=True)
    java = [JAVA_HOME / "bin" / "java", *SHORT_LIVED, "-Dsun.net.httpserver.nodelay=true"]
    return [*java, "-cp", class_path, "org.apache.iceberg.rest.RestCatalog"]


@contextmanager
def rest_lake(folder):
    """A `Lake` whose catalog is the REST one, with a namespace `robots`."""
    server, port = rest_server(folder), free_ports()
    uri, warehouse = f"http://127.0.0.1:{port}", f"file://{folder}/tables"
    with Processes(folder, {}) as catalog:
        catalog.start("catalog", [*server, port, "type=hadoop", f"warehouse={warehouse}"])
        eventually(lambda: requests.get(f"{uri}/v1/config"))
        with Lake(folder, catalog_uri=uri, warehouse=warehouse, commits=True) as lake:
            lake.catalog.create_namespace("robots")
            yield lake


class Session:
    """Spark or Sail, in a process that ends with the lake. `driver.py` has the calls."""

    def __init__(self, lake, kind, catalog_uri=None):
        (python,) = installed(f"{kind}/bin/python")
        self.folder = lake.folder / kind
        self.folder.mkdir()
        command = [python, HERE / "driver.py", kind, catalog_uri or lake.catalog_uri]
        variables = {"JAVA_HOME": str(JAVA_HOME), "SPARK_LOCAL_IP": "127.0.0.1"}
        self.child = subprocess.Popen(
            command + [iceberg_jars()] * (kind == "spark"),
            cwd=self.folder,
            env=lake.environment | variables,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=lake.enter_context((lake.folder / f"{kind}.log").open("w")),
            text=True,
        )
        lake.enter_context(self.child)
        lake.callback(self.child.kill)

    def call(self, *call, tries=1):
        for _ in range(tries):
            print(json.dumps(call), file=self.child.stdin, flush=True)
            reply = json.loads(self.child.stdout.readline())
            if STALE_ALTER not in reply.get("error", ""):
                break
        assert "error" not in reply, reply["error"]
        return reply["result"]

    def sql(self, statement, rows=None):
        """Runs a statement, which may read the Arrow table `rows` by that name."""
        if rows is not None:
            pq.write_table(rows, path := self.folder / f"{uuid.uuid4()}.parquet")
            self.call("load", "rows", str(path))
        return self.call("sql", statement, tries=tries_of(statement))

    def scan(self, name, snapshot_id=None):
        """A snapshot's rows with their addresses, as this engine reads them."""
        version = f"VERSION AS OF {snapshot_id}" if snapshot_id else ""
        path = self.folder / str(uuid.uuid4())
        self.call("export", f"SELECT *, _file, _pos AS _position FROM {name} {version}", str(path))
        return pq.read_table(path)


class Trino:
    """A server of one node, which ends with the lake."""

    def __init__(self, lake):
        (home,) = installed("trino/opt/trino-server")
        folder, port = lake.folder / "trino", free_ports()
        self.url = f"http://127.0.0.1:{port}"
        for kind in ("catalog", "plugin"):
            (folder / kind).mkdir(parents=True)
        (folder / "plugin" / "iceberg").symlink_to(Path(home, "plugin", "iceberg"))
        settings = {
            "config.properties": {
                "node.environment": "test",
                "node.bind-ip": "127.0.0.1",
                "node.internal-address": "127.0.0.1",
                "http-server.http.port": port,
                "http-server.log.enabled": "false",
                "discovery.uri": self.url,
                "task.concurrency": 2,
                "plugin.dir": folder / "plugin",
                "catalog.config-dir": folder / "catalog",
            },
            "catalog/lake.properties": {
                "connector.name": "iceberg",
                "iceberg.catalog.type": "rest",
                "iceberg.rest-catalog.uri": lake.catalog_uri,
                "iceberg.expire_snapshots.min-retention": "0s",
                "iceberg.remove_orphan_files.min-retention": "0s",
            },
        }
        for file, values in settings.items():
            (folder / file).write_text("".join(f"{k}={v}\n" for k, v in values.items()))
        java = [JAVA_HOME / "bin" / "java", *SHORT_LIVED, "-Xmx2G", "-XX:ActiveProcessorCount=2"]
        java += [f"-Dconfig={folder}/config.properties", "-cp", f"{home}/lib/*"]
        lake.start("trino", [*java, "io.trino.server.TrinoServer"])
        eventually(
            lambda: not requests.get(f"{self.url}/v1/info").json().get("starting", True), 300
        )

    def sql(self, statement):
        for _ in range(tries_of(statement)):
            reply = eventually(lambda: self.scheduled(statement), 60, every=0.5)
            if STALE_ALTER not in str(reply.get("error")):
                break
        assert "error" not in reply, reply["error"]["message"]
        return reply["data"]

    def scheduled(self, statement):
        """The last reply to a statement, with all its rows. There is none if it could not start:
        for some seconds after its start, Trino has yet to notice that its node has the catalog."""
        headers = {"X-Trino-User": "test", "X-Trino-Catalog": "lake"}
        reply = requests.post(
            f"{self.url}/v1/statement", statement.encode(), headers=headers
        ).json()
        rows = []
        while "nextUri" in reply:
            reply = requests.get(reply["nextUri"], headers=headers).json()
            rows += reply.get("data", [])
        if reply.get("error", {}).get("errorName") == "NO_NODES_AVAILABLE":
            return None
        return reply | {"data": rows}
