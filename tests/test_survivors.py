"""H763: the nodes that are left answer, however many have died."""

import pyarrow as pa
from harness import Service, eventually
from test_metrics import metrics


def test_a_survivor_answers_when_all_owners_are_dead(lake):
    service = Service(lake, nodes=12, memory="32MiB", disk="32MiB", LAKEPIN_THREADS="1")
    table = lake.create_table("db.frames", pa.table({"id": range(4000)}))
    service.index(table, "--filter=id", "--max-segment-rows=100")
    eventually(lambda: metrics(service)["lakepin_cluster_members"] == 12)
    for node in range(1, 12):
        service.nodes[node].kill()
    for node in range(1, 12):
        service.nodes[node].wait()
    assert service.search(table, 0, filter="id % 3 = 0", count=True)["count"] == 1334
