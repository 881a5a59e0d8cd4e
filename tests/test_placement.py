"""Nodes join, leave, lose a zone and change their key, and no query has to read the index cold."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from harness import FRAME_INDEX, Service, eventually, frames, known_bug
from test_metrics import metrics

CONSENTS = True
DIMENSIONS = 64
FROM_STORE = "lakepin_index_read_bytes_total"
FROM_PEERS = "lakepin_peer_read_bytes_total"
COPIED = "lakepin_planned_bytes"
MEMBERS = "lakepin_cluster_members"


class Zoned(Service):
    """Its nodes lie in three zones in turn."""

    def start_node(self, node, **variables):
        own = {"LAKEPIN_ZONE": f"zone {node % 3}", "LAKEPIN_NODE_NAME": f"node {node}"}
        super().start_node(node, **own | {"LAKEPIN_RECALL_EVERY_MS": "0"} | variables)

    def readiness(self, node):
        return requests.get(f"{self.urls[node]}/readyz")

    def await_ready(self, *nodes):
        eventually(lambda: all(self.readiness(node).ok for node in nodes or self.nodes))

    def total(self, name, nodes):
        return sum(metrics(self, node)[name] for node in nodes)


@pytest.fixture(scope="module")
def table(lake):
    table = lake.create_table("robots.frames", frames(0, 60_000, DIMENSIONS))
    with Service(lake, nodes=1) as service:
        service.index(table, *FRAME_INDEX, "--max-segment-rows=2500")
        eventually(lambda: service.status(table)["uncovered_segments"] == 0)
        table.index_bytes = service.status(table)["index_bytes"]
    # Only indexers read some of the index. The rest is what a new node reads if it has no peers.
    with Zoned(lake, nodes=1, indexers=0) as service:
        service.await_ready()
        eventually(lambda: metrics(service).get(COPIED))
        eventually(lambda: metrics(service).get("lakepin_missing_bytes") == 0)
        table.served_bytes = metrics(service)[FROM_STORE]
    assert 60_000 * DIMENSIONS // 2 < table.served_bytes < table.index_bytes
    return table


def read_by_a_query(service, table, node):
    """The bytes that a query of every segment reads from the store."""
    query = {"facets": ["episode_id"], "filter": f"frame_id % 7 < {time.time_ns()}", "limit": 0}
    answer = service.search(table, node=node, count=True, explain=True, **query)
    assert answer["count"] == 60_000
    return answer["explain"]["store_bytes"]


@pytest.mark.own_cores
def test_the_index_leaves_the_store_once_and_a_lost_zone_leaves_a_copy_of_it(lake, table):
    """Starting nodes leave the store to a first owner only if that opens the table within 2 s."""
    with Zoned(lake, nodes=6, indexers=0) as service:
        service.await_ready()
        eventually(lambda: service.total(FROM_PEERS, range(6)) > 0.85 * table.served_bytes)
        eventually(lambda: service.total("lakepin_missing_bytes", range(6)) == 0)
        assert service.total(FROM_STORE, range(6)) < 1.5 * table.served_bytes
        for node in 0, 3:
            service.wipe(node)
        assert read_by_a_query(service, table, 1) == 0


def await_copies(service, nodes):
    service.await_ready(*nodes)
    eventually(lambda: all(metrics(service, node).get(COPIED) for node in nodes))
    eventually(lambda: service.total("lakepin_missing_bytes", nodes) == 0)


def test_each_zone_holds_a_copy_so_nothing_is_copied_or_read_cold_when_two_are_lost(lake, table):
    """H454."""
    with Zoned(lake, nodes=6, indexers=0) as service:
        await_copies(service, range(6))
        eventually(lambda: service.status(table)["copies"] == 3)
        left = [1, 2, 4, 5]
        eventually(lambda: service.total(FROM_PEERS, range(6)) > 1.7 * table.served_bytes)
        before = [service.total(name, left) for name in (COPIED, FROM_PEERS)]
        for node in 0, 3:
            service.wipe(node)
        eventually(lambda: service.total(MEMBERS, left) == 16)
        assert [read_by_a_query(service, table, node) for node in left * 5] == [0] * 20
        after = [service.total(name, left) for name in (COPIED, FROM_PEERS)]
        assert after == pytest.approx(before, abs=0.1 * table.served_bytes)
        for node in 1, 4:
            service.wipe(node)
        assert read_by_a_query(service, table, 2) == 0


def test_a_light_query_keeps_to_one_zone_also_in_a_long_stage(lake, table):
    """H454. A busy machine may make a round leave some node's segments to another zone."""
    with Zoned(lake, nodes=6, indexers=0) as service:
        await_copies(service, range(6))

        def nodes_of_a_ranking():
            query = {
                "sample": {"seed": time.time_ns() % 1000, "key": ["frame_id"]},
                "limit": 200,
                "select": [],
            }
            stages = service.search(table, explain=True, **query)["explain"]["stages"]
            return max(it["nodes"] for it in stages if it["parts"] >= 20)

        assert min(nodes_of_a_ranking() for _ in range(20)) <= 2


@pytest.mark.own_cores
def test_a_node_whose_host_keeps_stopping_it_is_not_ready_until_that_ends(lake, table):
    """H454."""
    with Zoned(lake, nodes=6, indexers=0) as service, ThreadPoolExecutor(7) as pool:
        await_copies(service, range(6))
        is_stopping, is_asking = threading.Event(), threading.Event()

        def keep_stopping():
            while is_stopping.is_set():
                for sent, seconds in (signal.SIGSTOP, 0.06), (signal.SIGCONT, 0.02):
                    service.nodes[5].send_signal(sent)
                    time.sleep(seconds)

        def keep_asking(node):
            while is_asking.is_set():
                service.search(table, node=node, filter=f"frame_id % 7 < {time.time_ns()}")

        is_stopping.set()
        is_asking.set()
        tasks = [pool.submit(keep_stopping), *(pool.submit(keep_asking, it) for it in range(6))]
        try:
            eventually(lambda: "far longer than its peers" in service.readiness(5).text)
            service.await_ready(*range(5))
            is_stopping.clear()
            service.await_ready(5)
        finally:
            is_stopping.clear()
            is_asking.clear()
        for task in tasks:
            task.result()


def test_zones_without_room_for_a_copy_each_keep_two_and_say_what_they_lack(lake, table):
    with Zoned(lake, indexers=0, disk=str(table.index_bytes)) as service:
        await_copies(service, range(3))
        status = service.status(table)
        assert status["copies"] == 2
        assert 0.5 < status["third_copy_lacks_bytes"] / table.index_bytes < 2


def test_on_disks_under_two_copies_the_short_columns_outlast_a_lost_zone(lake, table):
    def reads_for_rows(seed):
        query = {"sample": {"seed": seed, "key": ["frame_id"]}, "select": ["frame_id", "model"]}
        answer = service.search(table, node=0, limit=200, explain=True, **query)
        stages = answer["explain"]["stages"]
        return sum(it["store_requests"] for it in stages if it["name"] == "rows")

    with Zoned(lake, indexers=0, disk=str(int(0.4 * table.served_bytes))) as service:
        await_copies(service, range(3))
        eventually(lambda: not any(map(reads_for_rows, range(5))))
        service.wipe(2)
        eventually(lambda: service.total(MEMBERS, [0, 1]) == 4)
        with known_bug("H168", "reads of data files"):
            # These queries show the survivors that all of their segments are needed.
            for seed in range(1000):
                read_by_a_query(service, table, 0)
                assert not (reads := reads_for_rows(seed)), f"{reads} reads of data files"


def test_a_new_node_is_ready_only_with_its_share_which_its_peers_give_it(lake, table):
    with Zoned(lake, indexers=0) as service:
        service.await_ready()
        eventually(lambda: service.total("lakepin_missing_bytes", range(3)) == 0)
        service.wipe(2)
        service.start_node(2)
        service.await_ready(2)
        read = metrics(service, 2)
        assert read[FROM_PEERS] > 0.5 * table.served_bytes
        assert read[FROM_STORE] < 0.4 * table.served_bytes


def test_a_new_node_takes_its_narrow_columns_from_its_peers(lake, table):
    """H371."""

    def read_of_data_files():
        return lake.store_stats(client="newcomer", key="parquet$")["bytes_read"]

    with Zoned(lake, indexers=0) as service:
        await_copies(service, range(3))
        service.wipe(2)
        service.start_node(2, AWS_ACCESS_KEY_ID="newcomer")
        await_copies(service, [2])
        for node in 0, 1:
            service.wipe(node)
        eventually(lambda: metrics(service, 2)[MEMBERS] == 1)
        service.await_ready(2)
        rows = service.search(table, node=2, select=["frame_id", "model"], limit=10_000)["hits"]
        assert [hit["row"]["frame_id"] for hit in rows] == list(range(10_000))
        assert read_of_data_files() == 0


def test_a_node_that_is_stopped_answers_until_the_others_have_its_share(lake, table):
    with Zoned(lake, nodes=4, indexers=0, LAKEPIN_DRAIN_MS="0") as service:
        service.await_ready()
        eventually(lambda: service.total("lakepin_missing_bytes", range(4)) == 0)
        assert read_by_a_query(service, table, 0) == 0
        leaving = [service.nodes[node] for node in (1, 2, 3)]
        for process in leaving:
            process.terminate()
        before = metrics(service)[FROM_STORE]
        while any(process.poll() is None for process in leaving):
            read_by_a_query(service, table, 0)
        assert read_by_a_query(service, table, 0) == 0
        assert metrics(service)[FROM_STORE] - before < 0.24 * table.served_bytes


def test_a_node_that_joins_while_the_store_throttles_fails_no_query(lake, table):
    """H60."""
    with Zoned(lake, indexers=0) as service, ThreadPoolExecutor(32) as pool:
        service.await_ready()
        eventually(lambda: service.total("lakepin_missing_bytes", range(3)) == 0)
        service.wipe(2)
        rule = {"fault": "unavailable", "key": "/objects/|parquet$", "beyond_per_second": 12}
        lake.store("faults", [rule])
        service.callback(lake.store, "faults", [])
        service.restart_node(2)
        answers = []
        while not service.readiness(2).ok:
            vector = {"like": f"frame_id = {1001 + 20 * len(answers)}"}
            answers.append(pool.submit(service.search, table, node=0, vector=vector, limit=1))
            time.sleep(0.5)
        assert all(answer.result()["hits"] for answer in answers)
        assert metrics(service, 2)["lakepin_store_throttles_total"] < 30


def test_the_cluster_key_changes_in_three_rounds_that_keep_the_cluster_and_its_cursors(lake, table):
    with Zoned(lake, nodes=2, indexers=0, LAKEPIN_CLUSTER_KEY="old") as service:
        for own, other in ("old", "new"), ("new", "old"), ("new", ""):
            for node in service.nodes:
                service.await_ready()
                cursor = service.search(table, node=node, select=[])["next_cursor"]
                service.restart_node(node, LAKEPIN_CLUSTER_KEY=own, LAKEPIN_OTHER_CLUSTER_KEY=other)
                service.await_ready()
                assert service.total(MEMBERS, service.nodes) == 4
                assert metrics(service, node)[FROM_PEERS] > 0
                assert service.search(table, node=node, select=[], cursor=cursor)["hits"]


def test_a_node_with_another_key_is_ready_only_if_it_can_serve_as_well_alone(lake, table):
    """H62."""
    with Zoned(lake, indexers=0, disk=str(int(table.served_bytes * 0.8))) as service:
        service.await_ready()
        service.restart_node(2, LAKEPIN_CLUSTER_KEY="another")
        eventually(lambda: "another cluster key or release" in service.readiness(2).text)
        for node in 0, 1:
            service.wipe(node)
        service.await_ready(2)


@pytest.mark.own_cores(4)
@pytest.mark.parametrize("coordinators", ["the ninth", "six"])
def test_a_small_table_lies_on_sixteen_nodes_until_its_load_calls_for_replicas(
    lake, table, coordinators
):
    def holders():
        return sum(metrics(service, node)[COPIED] > 0 for node in service.nodes)

    with Zoned(lake, nodes=24, indexers=0, LAKEPIN_THREADS="1") as service:
        service.await_ready()
        exact = {"vector": {"values": [1] * DIMENSIONS}, "exact": True, "select": ["frame_id"]}
        first = service.search(table, explain=True, **exact)
        assert max(stage["nodes"] for stage in first["explain"]["stages"]) <= 16
        eventually(lambda: holders() <= 16)
        # Only CPU time calls for a group. These turn to one first, so a few cores load them enough.
        by_address = sorted(service.nodes, key=lambda n: int(service.urls[n].rpartition(":")[2]))
        first_ones = [by_address[at] for at in (8, 21, 16, 3, 11, 19)]
        asked = first_ones * 5 if coordinators == "six" else first_ones[:1] * 30
        with ThreadPoolExecutor(6) as pool:

            def spreads_under_load():
                answers = pool.map(lambda n: service.search(table, n, **exact), asked)
                assert all(answer["hits"] == first["hits"] for answer in answers)
                return holders() > 20

            eventually(spreads_under_load)


def test_a_first_node_whose_disk_holds_only_a_part_of_a_shard_answers(lake):
    """H890. Some of these disks hold what searches read of a shard, but not the rest."""
    name = "robots.large"
    shape = "--rows=300000", "--dimensions=128", "--file-rows=25000"
    lake.lakepin("sandbox", "write", name, "--location=s3://lake/robots/large", *shape)
    with Service(lake, nodes=1) as service:
        columns = "--vector=embedding", "--filter=frame_id", "--max-segment-rows=60000"
        lake.lakepin("index", "create", name, *columns, "--wait")
        eventually(lambda: service.status(name)["segments"])
        eventually(lambda: service.status(name)["uncovered_segments"] == 0)
    for kib in 800, 1200, 1800, 2400:
        with Service(lake, nodes=1, indexers=0, disk=f"{kib}KiB") as service:
            eventually(lambda: metrics(service).get(COPIED))
            like = {"like": "frame_id = 30011"}
            assert service.search(name, vector=like, deadline_ms=20_000)["hits"]
