"""A cache's disk that is full when a node starts is used once it has room."""

import resource

import pytest
from harness import FRAME_INDEX, LAKEPIN, Lake, Service, eventually, frames

# Every write to a file fails, and sends no signal.
FULL_DISK = ["env", "--ignore-signal=XFSZ", "prlimit", "--fsize=0:unlimited"]


@pytest.mark.parametrize("had_a_cache", [False, True])
def test_a_node_that_starts_on_a_full_disk_caches_later(tmp_path, had_a_cache):
    with Lake(tmp_path) as lake:
        service = Service(lake, nodes=1)
        table = lake.create_table("robots.frames", frames(0, 1000))
        service.index(table, *FRAME_INDEX)
        service.nodes[0].terminate()
        service.nodes[0].wait()
        folder = service.folder / ("cache-0" if had_a_cache else "new-cache")
        flags = [f"--listen={service.addresses[0]}", f"--cache-dir={folder}"]
        node = service.start("full", [*FULL_DISK, LAKEPIN, "serve", *flags])
        service.catch_up(table)
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)

        def caches_more():
            assert service.search(table)["hits"]
            return (folder / "lakepin.cache").stat().st_size > before

        before = (folder / "lakepin.cache").stat().st_size
        table.append(frames(1000, 1000))
        eventually(caches_more, timeout=60, every=0.5)
