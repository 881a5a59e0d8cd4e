"""Open-loop load on Lance, a library: processes with all indexes cached."""

import math
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from multiprocessing.connection import Connection
from pathlib import Path

from common.deployment import Json, on_cores
from peers.lance_table import Setting, open_table, read_queries, scan_options

THREADS = 128
WARM_UP_S = 2
# A query that starts this late is a miss. Skipping it lets an overloaded trial end.
HOPELESS_S = 1


def work(setting: Setting, path: Path, part: slice, pipe: Connection) -> None:
    """Runs one query for each due time that it is sent, and replies with the latencies in ms and
    the CPU seconds."""
    table = open_table(setting.version, prewarm=True)
    queries = [
        scan_options(query["request"], setting.nearest) for query in read_queries(path, part)
    ]
    pool, all_started = ThreadPoolExecutor(THREADS), threading.Barrier(THREADS)
    wait([pool.submit(all_started.wait) for _ in range(THREADS)])
    list(pool.map(lambda query: table.to_table(**query), queries[-THREADS:]))
    pipe.send("ready")

    def run(query: Json, due: float) -> float:
        if time.monotonic() - due > HOPELESS_S:
            return math.inf
        table.to_table(**query)
        return (time.monotonic() - due) * 1e3

    sent = 0
    while True:
        times, started, running = pipe.recv(), time.process_time(), []
        for due in times:
            time.sleep(max(0, due - time.monotonic()))
            running.append(pool.submit(run, queries[sent % len(queries)], due))
            sent += 1
        latencies = [math.inf if query.exception() else query.result() for query in running]
        pipe.send((latencies, time.process_time() - started))


class Workers(ExitStack):
    """One process on each group of cores."""

    def __init__(self, setting: Setting, path: Path, groups: list[set[int]]) -> None:
        super().__init__()
        context = multiprocessing.get_context("spawn")
        self.random = random.Random(1)
        self.pipes = []
        for number, cores in enumerate(groups):
            near, far = context.Pipe()
            share = slice(number, None, len(groups))
            worker = context.Process(target=work, args=(setting, path, share, far), daemon=True)
            with on_cores(cores):
                worker.start()
            far.close()
            self.callback(worker.join)
            self.callback(worker.kill)
            self.pipes.append(near)
        for pipe in self.pipes:
            pipe.recv()

    def trial(self, rate: int, seconds: int) -> Json:
        start, length = time.monotonic() + 0.2, WARM_UP_S + seconds
        times = sorted(start + self.random.uniform(0, length) for _ in range(rate * length))
        shares = [times[number :: len(self.pipes)] for number in range(len(self.pipes))]
        for pipe, share in zip(self.pipes, shares, strict=True):
            pipe.send(share)
        measured, answered, cpu_seconds = [], 0, 0.0
        for pipe, share in zip(self.pipes, shares, strict=True):
            latencies, used = pipe.recv()
            measured += [
                ms for ms, due in zip(latencies, share, strict=True) if due >= start + WARM_UP_S
            ]
            answered += sum(map(math.isfinite, latencies))
            cpu_seconds += used
        p99_ms = sorted(measured)[math.ceil(0.99 * len(measured)) - 1]
        return {
            "p99_ms": p99_ms if math.isfinite(p99_ms) else None,
            "cpu_ms": cpu_seconds * 1e3 / answered if answered else None,
        }
