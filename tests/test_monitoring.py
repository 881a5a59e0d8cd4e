"""The files in deploy/monitoring, in a real Prometheus that watches a cluster through incidents."""

import json
import math
import os
import re
import resource
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
import requests
from harness import FRAME_INDEX, LAKEPIN, Service, eventually, frames, free_ports, program
from harness.processes import REPOSITORY
from test_node_caches import Limited

CONSENTS = True
pytestmark = pytest.mark.own_cores(4)

MONITORING = REPOSITORY / "deploy" / "monitoring"
INCIDENTS = {"LakepinStoreSlow", "LakepinGreedyClient", "LakepinNoIndexer", "LakepinCacheDiskFull"}
ROWS = 20_000
# Prometheus's clock is made to run this many times as fast.
SPEED = 30


def hurried(text):
    def shorter(found):
        seconds = int(found[2]) * {"s": 1, "m": 60, "h": 3600}[found[3]]
        return f"{found[1]}{math.ceil(seconds / SPEED)}s"

    return re.sub(r"(\[|for: |interval: )(\d+)([smh])", shorter, text)


class Prometheus:
    def __init__(self, service, targets):
        """`targets` has the addresses of each job, in the order of the configuration."""
        config = hurried((MONITORING / "prometheus.yaml").read_text())
        for addresses in targets:
            static = f"static_configs: [{{targets: {json.dumps(addresses)}}}]\n"
            config = re.sub(r"dns_sd_configs:\n( +- \{.*\n)+", static, config, count=1)
        assert "dns_sd_configs:" not in config
        (service.folder / "prometheus.yaml").write_text(config)
        (service.folder / "token").write_text("unused")
        rules = hurried((MONITORING / "alerts.yaml").read_text())
        (service.folder / "alerts.yaml").write_text(rules)
        self.address = f"127.0.0.1:{free_ports()}"
        flags = [
            f"--config.file={service.folder}/prometheus.yaml",
            f"--storage.tsdb.path={service.folder}/series",
            f"--web.listen-address={self.address}",
        ]
        service.start("prometheus", [program("prometheus"), *flags])
        eventually(lambda: self.values("sum(up)") == [sum(map(len, targets))])

    def series(self, query):
        response = requests.get(f"http://{self.address}/api/v1/query", params={"query": query})
        response.raise_for_status()
        return response.json()["data"]["result"]

    def values(self, query):
        values = (float(one["value"][1]) for one in self.series(query))
        return [value for value in values if math.isfinite(value)]

    def firing(self):
        return {one["metric"]["alertname"] for one in self.series('ALERTS{alertstate="firing"}')}

    def expect(self, alert):
        """Waits for `alert`, and sees that no other incident is reported."""
        firing = eventually(lambda: alert in (now := self.firing()) and now, every=0.5)
        assert firing & INCIDENTS == {alert}


@contextmanager
def asking(service, client, connections, pause, request):
    """Keeps sending `request(number)`."""
    stop, url = threading.Event(), f"{service.urls[0]}/v1/tables/robots.frames/search"

    def converse(number):
        with requests.Session() as http:
            while not stop.wait(pause):
                number += connections
                http.post(url, json=request(number), headers={"X-Lakepin-Client": client})

    with ThreadPoolExecutor(connections) as threads:
        conversations = threads.map(converse, range(connections))
        try:
            yield
        finally:
            stop.set()
        list(conversations)


@pytest.fixture(scope="module")
def table(lake):
    return lake.create_table("robots.frames", frames(0, ROWS))


@pytest.fixture(scope="module")
def service(lake, table):
    program("prometheus")
    variables = {"LAKEPIN_RECALL_EVERY_MS": "1"}
    variables["LAKEPIN_METRICS_LISTEN"] = f"127.0.0.1:{free_ports()}"
    service = Limited(lake, nodes=2, memory="4MiB", disk="64MiB", **variables)
    service.index(table, *FRAME_INDEX)
    return service


@pytest.fixture(scope="module")
def watching(service):
    def ordinary(number):
        vector = [math.sin(number * dimension) for dimension in range(1, 33)]
        return {"vector": {"values": vector}, "select": ["frame_id"]}

    indexers = [service.environment["LAKEPIN_METRICS_LISTEN"]]
    prometheus = Prometheus(service, [service.addresses, indexers])
    with asking(service, "modest", 2, 0.1, ordinary):
        yield prometheus


@pytest.fixture
def prometheus(watching):
    eventually(lambda: not watching.firing() & INCIDENTS, every=0.5)
    return watching


def test_a_healthy_cluster_fills_every_panel_and_fires_no_alert(prometheus):
    for panel in json.loads((MONITORING / "dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            eventually(lambda target=target: prometheus.values(hurried(target["expr"])), every=0.5)
    rules = requests.get(f"http://{prometheus.address}/api/v1/rules").json()["data"]["groups"]
    assert {rule["health"] for rule in rules[0]["rules"]} == {"ok"}
    for _ in range(10):
        assert prometheus.firing() == set()
        time.sleep(1)


def test_a_slow_store(lake, prometheus):
    lake.store("faults", [{"fault": "stall", "stall_ms": 1500}])
    try:
        prometheus.expect("LakepinStoreSlow")
    finally:
        lake.store("faults", [])


def test_a_greedy_client(service, prometheus):
    def confine(cores):
        for thread in Path(f"/proc/{service.nodes[0].pid}/task").iterdir():
            if thread.exists():
                os.sched_setaffinity(int(thread.name), cores)

    def export(_):
        return {"limit": 3000, "select": ["*"], "deadline_ms": 60_000}

    cores = os.sched_getaffinity(0)
    confine({max(cores)})
    with asking(service, "greedy", 64, 0, export):
        try:
            prometheus.expect("LakepinGreedyClient")
            activity = service.http.get(f"{service.urls[1]}/v1/queries").json()
            assert activity["clients"][0]["client"] == "name greedy"
        finally:
            confine(cores)


def test_a_full_disk(service, table, prometheus):
    def limit_files(size):
        for node in service.nodes.values():
            resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    limit_files(64 << 10)
    try:
        table.append(frames(ROWS, ROWS))
        prometheus.expect("LakepinCacheDiskFull")
    finally:
        limit_files(resource.RLIM_INFINITY)


def test_a_dead_indexer_and_a_node_that_starts_meanwhile(service, table, prometheus):
    service.indexers[0].kill()
    prometheus.expect("LakepinNoIndexer")
    table.append(frames(2 * ROWS, 100))
    eventually(lambda: "LakepinTableBehind" in prometheus.firing(), every=0.5)
    service.nodes[1].kill()
    service.nodes[1].wait()
    service.start_node(1)
    refused = f'lakepin_table_refused{{instance="{service.addresses[1]}"}}'
    eventually(lambda: prometheus.values(refused) == [1], every=0.5)
    lag = refused.replace("refused", "lag_seconds")
    eventually(lambda: prometheus.series(f"{lag} > 60"), every=0.5)
    eventually(lambda: {"LakepinTableRefused", "LakepinQueriesFail"} <= prometheus.firing())


def test_the_manifests_addresses_work_with_ipv6(lake):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6")
    manifest = (REPOSITORY / "deploy" / "kubernetes.yaml").read_text()
    listen, first = re.search(r"--listen=\$\(POD_IP\):7470", manifest)[0], free_ports(2)
    with Service(lake, nodes=0, indexers=0) as pods:
        for port in (first, first + 1):
            flag = listen.replace("$(POD_IP)", "::1").replace("7470", str(port))
            pods.start(f"pod-{port}", [LAKEPIN, "serve", flag, f"--join=[::1]:{first}"])
        url = f"http://[::1]:{first}/metrics"
        eventually(lambda: "\nlakepin_cluster_members 2" in pods.http.get(url).text)
