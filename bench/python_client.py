#!/usr/bin/env python3
"""Times the Python client against plain HTTP and JSON, on a cluster with a generated table."""

import argparse
import http.client
import json
import tempfile
import time
from collections.abc import Callable
from statistics import median
from typing import Any

import numpy as np

import lakepin

TABLE = "robots.frames"


def compare(name: str, repeats: int, ways: dict[str, Callable[[], object]]) -> None:
    """Runs the `ways` alternately, and prints each one's median wall time and client CPU time."""
    times: dict[str, list[tuple[float, float]]] = {way: [] for way in ways}
    for _ in range(repeats):
        for way, run in ways.items():
            wall_s, cpu_s = time.perf_counter(), time.process_time()
            run()
            times[way].append((time.perf_counter() - wall_s, time.process_time() - cpu_s))
    for way, runs in times.items():
        wall_ms, cpu_ms = (1e3 * median(seconds) for seconds in zip(*runs, strict=True))
        print(f"{name:26} {way:16} {wall_ms:9.2f} ms {cpu_ms:9.2f} CPU ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", nargs="?", default="127.0.0.1:7470")
    address = parser.parse_args().address
    table, connection = lakepin.Client(address).table(TABLE), http.client.HTTPConnection(address)

    def plain(request: dict[str, Any]) -> Any:
        if "vector" in request:
            request = request | {"vector": {"values": request["vector"].tolist()}}
        connection.request("POST", f"/v1/tables/{TABLE}/search", json.dumps(request).encode())
        return json.load(connection.getresponse())["hits"]

    def answer(name: str, repeats: int, **query: Any) -> None:
        ways: dict[str, Callable[[], object]] = {
            "plain HTTP": lambda: plain(query),
            "to_arrow": lambda: table.search(**query).to_arrow(),
            "to_list": lambda: table.search(**query).to_list(),
            "to_pandas": lambda: table.search(**query).to_pandas(),
        }
        compare(name, repeats, ways)

    dimensions = table.status()["index"]["vector"][0]["dimensions"]
    vector = np.random.default_rng(0).normal(size=dimensions).astype(np.float32)
    answer("10 hits by filter", 300, filter="reviewed")
    answer("10 hits by vector", 100, vector=vector)
    answer("10,000 hits", 9, limit=10_000)
    answer("10,000 hits with vectors", 5, limit=10_000, select=["frame_id", "embedding"])
    with tempfile.TemporaryDirectory() as folder:
        export = {"export": lambda: table.export(f"{folder}/all.parquet")}
        compare(f"{table.status()['rows']:,} rows", 3, dict(export))


if __name__ == "__main__":
    main()
