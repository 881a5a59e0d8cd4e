"""Query nodes and indexers, each a process of its own."""

import itertools
import shutil

import requests

from .processes import LAKEPIN, Processes, eventually, free_ports


class Refused(Exception):
    """An answer that is an error."""

    def __init__(self, response):
        self.status, error = response.status_code, response.json()["error"]
        self.code, self.message = error["code"], error["message"]
        super().__init__(f"{self.status} {self.code}: {self.message}")


class Service(Processes):
    """`nodes` and `indexers` hold the processes. `variables` are added to their environment."""

    def __init__(self, lake, nodes=3, indexers=1, memory="256MiB", disk="1GiB", **variables):
        first_port = free_ports(nodes)
        caches = {"LAKEPIN_CACHE_MEMORY": memory, "LAKEPIN_CACHE_DISK": disk}
        environment = lake.environment | {"LAKEPIN_THREADS": "4"} | caches | variables
        super().__init__(lake.folder / f"service-{first_port}", environment)
        lake.push(self)
        self.lake, self.nodes, self.indexers = lake, {}, {}
        self.addresses = [f"127.0.0.1:{first_port + node}" for node in range(nodes)]
        self.urls = [f"http://{address}" for address in self.addresses]
        self.http, self._turns = requests.Session(), itertools.cycle(range(nodes))
        for indexer in range(indexers):
            self.start_indexer(indexer)
        for node in range(nodes):
            self.start_node(node)
        for url in self.urls:
            eventually(lambda url=url: self.http.get(f"{url}/healthz"))

    def start_node(self, node, **variables):
        """Starts a query node, or starts it again at the same address with the same cache disk."""
        listen = self.addresses[node]
        peers = ",".join(address for address in self.addresses if address != listen)
        flags = [f"--listen={listen}", f"--join={peers}", f"--cache-dir={self.folder}/cache-{node}"]
        self.nodes[node] = self.start(f"node-{node}", [LAKEPIN, "serve", *flags], **variables)

    def wipe(self, node):
        """Kills a node, and empties its disk."""
        self.nodes[node].kill()
        self.nodes[node].wait()
        shutil.rmtree(self.folder / f"cache-{node}", ignore_errors=True)

    def restart_node(self, node, keeps_disk=False, **variables):
        self.nodes[node].kill()
        self.nodes[node].wait()
        if not keeps_disk:
            self.wipe(node)
        self.start_node(node, **variables)
        eventually(lambda: self.http.get(f"{self.urls[node]}/healthz"))

    def start_indexer(self, indexer, **variables):
        self.indexers[indexer] = self.start(f"indexer-{indexer}", [LAKEPIN, "indexer"], **variables)

    def index(self, table, *flags):
        """Declares the index of a PyIceberg table, and waits until every node serves its head."""
        self.lake.lakepin("index", "create", name_of(table), *flags, "--wait")
        self.catch_up(table)

    def catch_up(self, table):
        """Waits until every node serves the table's head and current schema."""
        table.refresh()
        head = table.current_snapshot()
        wanted = head and (str(head.snapshot_id), table.schema().schema_id)

        def serves_head(node):
            try:
                snapshot = self.search(table, node=node, limit=0, select=[])["snapshot"]
            except Refused as refusal:
                raise ConnectionError(refusal) from refusal
            return (snapshot and (snapshot["id"], snapshot["schema_id"])) == wanted

        for node in range(len(self.urls)):
            eventually(lambda node=node: serves_head(node))

    def search(self, table, node=None, **request):
        """The answer of one node, or of each in turn. Raises `Refused` for an error."""
        url = self.urls[next(self._turns) if node is None else node]
        # No test is timed, so a busy machine must not fail one.
        request = {"deadline_ms": 60_000} | request
        return answer_of(self.http.post(f"{url}/v1/tables/{name_of(table)}/search", json=request))

    def pages(self, table, **request):
        """Every page of a ranking."""
        answer = self.search(table, **request)
        yield answer
        while cursor := answer.get("next_cursor"):
            yield (answer := self.search(table, **request, cursor=cursor))

    def status(self, table, node=0):
        return answer_of(self.http.get(f"{self.urls[node]}/v1/tables/{name_of(table)}"))


def name_of(table):
    return table if isinstance(table, str) else ".".join(table.name())


def answer_of(response):
    if not response.ok:
        raise Refused(response)
    return response.json()
