"""Reads the metrics of many nodes, of which some may be down.

As a script it takes one node's URL and a file, which gets a line of JSON every second: the time,
and each series that has changed.
"""

import itertools
import json
import re
import statistics
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from common.deployment import call

CLIENTS = 64
EVERY_S = 10
CPU = "process_cpu_seconds"
NO_BUCKETS = "^(?!.*_bucket)"

# A moment, and the CPU seconds of each node that answered then.
Reading = tuple[float, dict[str, float]]


def metrics(urls: list[str], pattern: str) -> dict[str, dict[str, float]]:
    """Each series whose name matches, by node."""

    def lines(url: str) -> list[str]:
        try:
            return call(f"{url}/metrics").decode().splitlines()
        except OSError:
            return []

    series: dict[str, dict[str, float]] = defaultdict(dict)
    with ThreadPoolExecutor(CLIENTS) as clients:
        for url, answer in zip(urls, clients.map(lines, urls), strict=True):
            for name, _, value in (line.rpartition(" ") for line in answer):
                if name[:1].isalpha() and re.search(pattern, name):
                    series[name][url] = float(value)
    return series


def total(urls: list[str], pattern: str) -> float | None:
    """Of all series whose names match, if any node has answered."""
    values = [value for by_node in metrics(urls, pattern).values() for value in by_node.values()]
    return sum(values) if values else None


def spread(urls: list[str], pattern: str) -> Iterator[str]:
    for name, by_node in sorted(metrics(urls, pattern).items()):
        values = by_node.values()
        yield (
            f"{name}: {sum(values):.4g} on {len(values)} nodes,"
            f" from {min(values):.3g} to {max(values):.3g}, median {statistics.median(values):.3g}"
        )


@contextmanager
def metering(urls: list[str]) -> Iterator[list[Reading]]:
    """Reads the CPU time when the block begins, while it lasts, and when it ends."""
    readings: list[Reading] = []
    over = threading.Event()

    def read() -> None:
        readings.append((time.time(), metrics(urls, CPU)[CPU]))

    def keep_reading() -> None:
        while not over.is_set():
            over.wait(EVERY_S)
            read()

    read()
    reader = threading.Thread(target=keep_reading)
    reader.start()
    try:
        yield readings
    finally:
        over.set()
        reader.join()


def used_seconds(readings: list[Reading]) -> list[float]:
    """By node. A node that dies counts until its last reading, and a restarted one anew."""
    by_node = defaultdict(list)
    for _, reading in readings:
        for url, seconds in reading.items():
            by_node[url].append(seconds)
    return [
        sum(new - old if new >= old else new for old, new in itertools.pairwise(counts))
        for counts in by_node.values()
    ]


def record(url: str, out: Path) -> None:
    known: dict[str, float] = {}
    with out.open("a") as lines:
        while True:
            now = {name: it[url] for name, it in metrics([url], NO_BUCKETS).items()}
            changed = {name: value for name, value in now.items() if known.get(name) != value}
            print(json.dumps({"time": time.time()} | changed), file=lines, flush=True)
            known = now
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    record(sys.argv[1], Path(sys.argv[2]))
