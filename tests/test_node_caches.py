"""What a node loads ahead of time, and what it does when its disk is full."""

import itertools
import resource
import time

import numpy as np
import pyarrow as pa
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from test_metrics import metrics

ROWS = 60_000
DIMENSIONS = 256
SIGNS_BYTES = ROWS * (DIMENSIONS // 8 + 8)
MEMORY = 'lakepin_cache_bytes{tier="memory"}'
READ = "lakepin_index_read_bytes_total"
DISK = 'lakepin_cache_bytes{tier="disk"}'
CAPACITY = 'lakepin_cache_capacity_bytes{tier="disk"}'


class Limited(Service):
    """Its processes get an error, and no signal, when a file reaches their limit."""

    def start(self, name, command, **variables):
        shell = ["sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh"]
        return super().start(name, shell + command, **variables)


def nearest(service, table):
    answer = service.search(table, vector={"like": "frame_id = 1001"}, select=["frame_id"])
    return [hit["row"]["frame_id"] for hit in answer["hits"]]


def test_signs_are_loaded_before_any_vector_query_if_they_fit(lake):
    table = lake.create_table("robots.loaded", frames(0, ROWS, DIMENSIONS))
    with Service(lake, nodes=1) as service:
        service.index(table, *FRAME_INDEX)
        eventually(lambda: metrics(service)[MEMORY] >= 0.9 * SIGNS_BYTES)
        expected = nearest(service, table)
        assert metrics(service)["lakepin_lacking_disk_bytes"] == 0
    with Service(lake, nodes=1, memory=str(SIGNS_BYTES // 4)) as service:
        service.catch_up(table)
        assert nearest(service, table) == expected
        assert metrics(service)[MEMORY] <= SIGNS_BYTES // 4


def test_a_full_disk_stops_the_copies_until_it_has_room_again(lake):
    table = lake.create_table("robots.copied", frames(0, ROWS, DIMENSIONS))
    with Limited(lake, nodes=1, disk="64MiB") as service:
        node, unlimited = service.nodes[0].pid, resource.RLIM_INFINITY
        resource.prlimit(node, resource.RLIMIT_FSIZE, (2 << 20, unlimited))
        service.index(table, *FRAME_INDEX)
        eventually(lambda: metrics(service)[CAPACITY] < 2 << 20)
        expected = nearest(service, table)

        # A copy that is still wanted starts again within seven seconds.
        time.sleep(3)
        before = metrics(service)[READ]
        time.sleep(12)
        assert metrics(service)[READ] - before < SIGNS_BYTES

        resource.prlimit(node, resource.RLIMIT_FSIZE, (unlimited, unlimited))
        eventually(lambda: metrics(service)[DISK] > 4 * SIGNS_BYTES, timeout=120)
        assert nearest(service, table) == expected


def test_nothing_is_copied_again_when_only_some_second_copies_fit(lake):
    table = lake.create_table("robots.crowded", frames(0, ROWS, DIMENSIONS))
    with Service(lake, nodes=2, disk="12MiB") as service:
        service.index(table, *FRAME_INDEX, "--max-segment-rows=3000")

        def bytes_read_during_queries():
            def total():
                return sum(metrics(service, node)[READ] for node in service.nodes)

            before, until = total(), time.monotonic() + 12
            for frame in itertools.takewhile(lambda _: time.monotonic() < until, range(ROWS)):
                vector = frames(frame, 20, DIMENSIONS)["embedding"].drop_null()[0].as_py()
                service.search(table, vector={"values": vector}, select=["frame_id", "notes"])
                time.sleep(0.05)
            return total() - before

        bytes_read_during_queries()
        assert all(9 << 20 < metrics(service, node)[DISK] for node in service.nodes)
        assert all(
            metrics(service, node)["lakepin_lacking_disk_bytes"] > 0 for node in service.nodes
        )
        assert service.status(table)["lacking_disk_bytes"] > 0
        assert bytes_read_during_queries() < SIGNS_BYTES / 20, "\n".join(
            str(metrics(service, node)) for node in service.nodes
        )


def test_a_table_that_nobody_asks_about_gives_its_disk_to_one_in_use(tmp_path):
    with Lake(tmp_path) as lake:
        service = Service(lake, nodes=1, memory="0", disk="12MiB")
        lake.create_table("robots.idle", frames(0, ROWS, DIMENSIONS))
        # `service.index` would query it.
        lake.lakepin("index", "create", "robots.idle", *FRAME_INDEX, "--max-segment-rows=3000")
        eventually(lambda: metrics(service)[DISK] > 8 << 20)
        busy = lake.create_table("robots.busy", frames(0, ROWS // 2, DIMENSIONS))
        service.index(busy, *FRAME_INDEX)

        def reads_nothing():
            before = metrics(service)[READ]
            service.search(busy, vector={"values": [1] * DIMENSIONS}, exact=True, select=[])
            return metrics(service)[READ] == before

        eventually(reads_nothing, timeout=60, every=0.5)


def labels(first, count):
    """Rows whose eight columns are narrow and do not compress."""
    values = np.random.default_rng(first).integers(1 << 62, size=(8, count))
    columns = {f"c{number}": column for number, column in enumerate(values)}
    return pa.table({"id": np.arange(first, first + count), **columns})


def test_a_full_disk_keeps_the_columns_that_have_room(tmp_path):
    """H167. A file stays in the table, while the columns of replaced ones fill the disk."""
    with Lake(tmp_path) as lake:
        Service(lake, nodes=0)
        table = lake.create_table("robots.labels", labels(0, 4_000))
        (first_file,) = table.scan().plan_files()
        lake.lakepin("index", "create", "robots.labels", "--filter=id", "--wait")
        service = Service(lake, nodes=1, indexers=0, disk="12MiB", AWS_ACCESS_KEY_ID="node")

        def bytes_read(task):
            name = task.file.file_path.rpartition("/")[2]
            return lake.store_stats(client="^node$", key=name)["bytes_read"]

        def are_copied():
            files = table.scan().plan_files()
            return all(bytes_read(it) > 0.9 * it.file.file_size_in_bytes for it in files)

        for first in range(20_000, 280_000, 20_000):
            table.overwrite(labels(first, 20_000), "id >= 20000")
            service.catch_up(table)
            eventually(are_copied)
        assert metrics(service)[DISK] > 0.9 * metrics(service)[CAPACITY]
        assert bytes_read(first_file) <= first_file.file.file_size_in_bytes
