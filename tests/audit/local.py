"""Records a run on this machine, while its processes and its store fail."""

import asyncio
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from harness import Lake, Service

from .load import record
from .table import INDEX, NAME, TAG, Writer

STORE_FAULTS = ["unavailable", "stall", "reset", "lost_reply", "cut_short"]


def inflict(service, rng, over, longest):
    """One fault after another, on the nodes, the indexers or the store. Returns their number."""
    count = 0
    while not over.wait(rng.uniform(0, longest / 2)):
        count, seconds, role = count + 1, rng.uniform(0, longest), rng.randrange(4)
        processes = service.nodes if role else service.indexers
        which = rng.randrange(len(processes))
        if role == 3:
            rule = {"fault": rng.choice(STORE_FAULTS), "rate": rng.choice([0.02, 0.3, 1])}
            rule |= {"client": "service", "key": rng.choice([".", "parquet$", "[0-3]$", r"0\.p"])}
            stall = {"stall_ms": 3000} if rule["fault"] == "stall" else {}
            service.lake.store("faults", [rule | stall])
            over.wait(seconds)
            service.lake.store("faults", [])
            continue
        how = rng.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        assert processes[which].poll() is None, "a process ended by itself"
        processes[which].send_signal(how)
        over.wait(seconds)
        if how == signal.SIGSTOP:
            processes[which].send_signal(signal.SIGCONT)
        else:
            processes[which].wait()
            (service.start_node if role else service.start_indexer)(which)
    return count


def run(folder, settings):
    with Lake(folder / "lake", commits=settings.commits) as lake, ThreadPoolExecutor() as threads:

        def keep():
            return lake.lakepin("keep", NAME, TAG, check=False).returncode == 0

        writer = Writer(lake.catalog, folder, settings.rows, settings.seed, settings.commits, keep)
        over = threading.Event()
        # The caches of all nodes together hold about a third of the index.
        size = f"{settings.rows // 40}KiB"
        service = Service(lake, 4, 2, size, size, AWS_ACCESS_KEY_ID="service", LAKEPIN_THREADS="2")
        service.index(writer.table, *INDEX, f"--max-segment-rows={settings.rows // 40}")
        lake.store("config", min_ms=5, max_ms=30)
        rng, longest = random.Random(settings.seed), min(settings.seconds / 10, 8)
        faults = threads.submit(inflict, service, rng, over, longest)
        threads.submit(lambda: over.wait(settings.seconds) or over.set())
        try:
            asyncio.run(record(folder, service.urls, writer, settings))
        finally:
            over.set()
        assert not any("panicked" in log.read_text() for log in service.folder.glob("*.log"))
        return faults.result()
