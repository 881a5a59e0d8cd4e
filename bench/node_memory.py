#!/usr/bin/env python3
"""A cold node on a table of very many files, under a commit every 2 s, within the documented bound
on its memory. Then more cold nodes join it, and it has to let go of what they take over."""

import argparse
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import runner
from deployment import Json, Node, flags, free_address, is_ready, memory_bytes, say
from large_lake import Lake, repeating

CACHE_MEMORY = 256 << 20
# docs/operations.md gives these: the cache, the page maps, the queries, and each data file's entry.
FIXED_BYTES, BYTES_A_FILE = CACHE_MEMORY + (256 << 20) + (3 << 30), 500
# Long enough for two sweeps of the mounted headers, and for the allocator to give pages back.
LETTING_GO_S = 45


def start_nodes(lake: Lake, count: int) -> float:
    """Starts cold nodes, and returns the seconds until all are ready."""
    started = time.monotonic()
    for _ in range(count):
        address, name = free_address(), f"node-{len(lake.nodes)}"
        settings = flags(
            listen=address,
            join=[node.url.removeprefix("http://") for node in lake.nodes[:1]],
            threads=lake.args.threads,
            cache_dir=lake.folder / "caches" / name,
            cache_memory=CACHE_MEMORY,
            cache_disk="1GiB",
        )
        process = lake.start_under_test(name, "query", "serve", *settings)
        lake.nodes.append(Node(f"http://{address}", process))
    lake.wait_for(is_ready)
    return round(time.monotonic() - started, 1)


def scenario(lake: Lake, args: argparse.Namespace) -> Json:
    writer, cap = lake.writer, FIXED_BYTES + BYTES_A_FILE * args.files
    writer.commit(writer.manifests(writer.copies(args.files, 4, distinct=10_000)))
    lake.start_store(args.stores)
    with lake.fast_store():
        lake.index(1, None, args.threads)
    peaks = {"peak_mb": 0, "most_open_files": 0}

    def resident_mb(node: Node) -> int:
        return memory_bytes(node.process.pid, "VmRSS") >> 20

    def enforce_cap() -> None:
        for node in [node for node in lake.nodes if node.process.poll() is None]:
            open_files = len(os.listdir(f"/proc/{node.process.pid}/fd"))
            peaks["most_open_files"] = max(peaks["most_open_files"], open_files)
            peaks["peak_mb"] = max(peaks["peak_mb"], resident_mb(node))
            if resident_mb(node) > cap >> 20:
                say(f"a node is over the cap of {cap >> 20} MB")
                node.process.kill()

    def wait(seconds: int) -> int:
        for _ in range(seconds):
            time.sleep(1)
            lake.check_servers()
        return resident_mb(lake.nodes[0])

    with repeating(enforce_cap, 4):
        result: Json = {"ready_s": start_nodes(lake, 1)}
        with lake.committing(lake.append, 0.5) as commits:
            result["mb_each_20_s"] = [wait(20) for _ in range(args.seconds // 20)]
            result["others_ready_s"] = start_nodes(lake, args.nodes - 1)
            result["mb_after_they_joined"] = wait(LETTING_GO_S)
    return result | peaks | commits


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("lakepin", nargs="+", type=runner.binary, help="binaries to measure")
    parser.add_argument("--files", type=int, default=200_000, help="of four rows each")
    parser.add_argument("--seconds", type=int, default=140, help="that the first node is alone")
    parser.add_argument("--nodes", type=int, default=12, help="in the end")
    parser.add_argument("--stores", type=int, default=4, help="store processes")
    parser.add_argument("--threads", type=int, default=2, help="of each process")
    parser.set_defaults(dimensions=8)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for lakepin in args.lakepin:
        with tempfile.TemporaryDirectory(prefix="lakepin-bench-") as folder:
            with Lake(Path(folder), lakepin, args) as lake:
                say(f"{lakepin}: {json.dumps(scenario(lake, args))}")


if __name__ == "__main__":
    main()
