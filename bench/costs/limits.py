"""The least CPU time that this machine needs for a byte of memory and for a call, and what follows
for a stage of a query."""

import os
import socket
import time
from contextlib import ExitStack
from dataclasses import dataclass

from common.deployment import Json, cpu_seconds

LINE_BYTES = 64
# A prefetched line from anywhere takes as long as this many in a row.
SCATTERED_LINE = 4
# The signs of a typical cell's matches, and its postings.
CELL_LINES = 13
# A mark's signs, at 256 dimensions or more.
MARK_LINES = 0.5
PEERS, CALL_BYTES, ROUNDS = 8, 1024, 1000


@dataclass
class Limits:
    line_us: float
    call_us: float

    def of_stage(self, stage: Json) -> float:
        """In ms. An entry of the directory is one line, and a store read is one side of a call."""
        moved_bytes = 2 * stage["call_bytes"] + stage["store_bytes"]
        streamed = stage["entries"] + stage["marks"] * MARK_LINES
        lines = streamed + stage["cells"] * CELL_LINES * SCATTERED_LINE
        calls = stage["calls"] + stage["store_requests"] / 2
        return float((lines + moved_bytes / LINE_BYTES) * self.line_us + calls * self.call_us) / 1e3

    def __str__(self) -> str:
        return (
            f"limits: {LINE_BYTES / self.line_us / 1e3:.0f} GB/s from memory,"
            f" {self.call_us:.1f} µs a call"
        )


def line_us() -> float:
    """Seeks a byte in more memory than any cache holds."""
    memory = b"\1" * (512 << 20)
    started = time.thread_time()
    memory.find(0)
    return (time.thread_time() - started) * 1e6 / (len(memory) / LINE_BYTES)


def call_us() -> float:
    """Both sides of a call over plain TCP, in rounds to several processes that only echo."""
    with ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        links, pids = [], [os.getpid()]
        for _ in range(PEERS):
            links.append(stack.enter_context(socket.create_connection(listener.getsockname())))
            with listener.accept()[0] as peer:
                if not (pid := os.fork()):
                    while request := peer.recv(CALL_BYTES):
                        peer.send(request)
                    os._exit(0)
            pids.append(pid)
            stack.callback(os.waitpid, pid, 0)
            stack.callback(links[-1].shutdown, socket.SHUT_WR)
        request, before = bytes(CALL_BYTES), sum(map(cpu_seconds, pids))
        for _ in range(ROUNDS):
            for link in links:
                link.send(request)
            for link in links:
                link.recv(CALL_BYTES)
        return (sum(map(cpu_seconds, pids)) - before) * 1e6 / (ROUNDS * PEERS)


def measure() -> Limits:
    return Limits(min(line_us() for _ in range(3)), min(call_us() for _ in range(3)))


if __name__ == "__main__":
    print(measure())
