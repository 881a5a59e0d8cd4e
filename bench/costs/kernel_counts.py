"""Counts the system calls and context switches of some processes. It needs `perf`, as root.

As a program, it takes a port and process ids, and answers each GET with the counts so far.
"""

import json
import signal
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, HTTPServer

EVENTS = {"raw_syscalls:sys_enter": "system calls", "context-switches": "context switches"}
EVERY_MS = 50


@contextmanager
def counting(pids: Iterable[int]) -> Iterator[Counter[str]]:
    """The counts grow while the block lasts. They stay empty if `perf` cannot count."""
    counts: Counter[str] = Counter()
    command = ["perf", "stat", "-x,", f"-I{EVERY_MS}", f"-e{','.join(EVENTS)}"]

    def add(lines: Iterable[str]) -> None:
        for fields in (line.split(",") for line in lines):
            if len(fields) > 3 and fields[1].isdigit() and fields[3] in EVENTS:
                counts[EVENTS[fields[3]]] += int(fields[1])

    try:
        processes = f"-p{','.join(map(str, pids))}"
        perf = subprocess.Popen([*command, processes], stderr=subprocess.PIPE, text=True)
    except FileNotFoundError:
        yield counts
        return
    reader = threading.Thread(target=add, args=[perf.stderr])
    reader.start()
    with perf:
        try:
            yield counts
        finally:
            perf.terminate()
            reader.join()


def serve(port: int, counts: Counter[str]) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(dict(counts)).encode())

    HTTPServer(("0.0.0.0", port), Handler).serve_forever()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    port, *pids = map(int, sys.argv[1:])
    with counting(pids) as so_far:
        serve(port, so_far)
