"""A node whose cache disk takes no more writes holds nothing up."""

import ctypes
import os
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from harness import FRAME_INDEX, Lake, Refused, Service, eventually, frames

PTRACE_CONT, PTRACE_SEIZE, PTRACE_INTERRUPT, ANY_THREAD = 7, 0x4206, 0x4207, 0x40000000


@contextmanager
def hung_disk(node):
    """Stops the thread that writes the cache. Gives a probe of whether the node has ended."""
    threads = Path(f"/proc/{node.pid}/task").iterdir()
    writer = next(int(it.name) for it in threads if name_of(it) == "cache-writer")
    libc = ctypes.CDLL(None, use_errno=True)
    for request in PTRACE_SEIZE, PTRACE_INTERRUPT:
        assert libc.ptrace(request, writer, None, None) == 0, os.strerror(ctypes.get_errno())
    os.waitpid(writer, ANY_THREAD)
    # A disk stops it only in a system call. Elsewhere it may hold a lock that every thread needs.
    while Path(f"/proc/{node.pid}/task/{writer}/syscall").read_text().startswith("-1"):
        libc.ptrace(PTRACE_CONT, writer, None, None)
        os.sched_yield()
        libc.ptrace(PTRACE_INTERRUPT, writer, None, None)
        os.waitpid(writer, ANY_THREAD)

    def has_ended():
        # A traced thread that has ended stays until its tracer has seen that.
        with suppress(ChildProcessError):
            os.waitpid(writer, ANY_THREAD | os.WNOHANG)
        return node.poll() is not None

    try:
        yield has_ended
    finally:
        node.kill()
        eventually(has_ended)


def name_of(thread):
    with suppress(FileNotFoundError, ProcessLookupError):
        return (thread / "comm").read_text().strip()


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_commit_is_served_within_the_default_deadline_and_the_node_can_stop(tmp_path, nodes):
    with Lake(tmp_path) as lake:
        service, table = Service(lake, nodes), lake.create_table("robots.frames", frames(0, 100))
        service.index(table, *FRAME_INDEX)

        def reads_its_write():
            service.catch_up(table)
            table.append(frames(0, 100))
            snapshot = {"at_least": str(table.current_snapshot().snapshot_id)}
            with suppress(Refused):
                return service.search(table, nodes - 1, snapshot=snapshot, deadline_ms=4800)

        with hung_disk(service.nodes[0]) as has_ended:
            eventually(reads_its_write, timeout=60)
            service.nodes[0].terminate()
            eventually(has_ended, timeout=65)
            assert service.nodes[0].returncode == 0
