"""Processes whose wall clock is ahead."""

from pathlib import Path

import pytest

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)


def ahead_by(offset):
    """The variables of such a process. `offset` is like `2m` or `8d`."""
    return {
        "LD_PRELOAD": str(FAKETIME or pytest.skip("faketime is not installed")),
        "FAKETIME": f"+{offset}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        # With this fix on, the timed waits of the allocator spin.
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def start_indexer_ahead(service, offset, **variables):
    service.start_indexer(0, **ahead_by(offset), **variables)
    service.callback(remove_faketime_files, service.indexers[0].pid)


def remove_faketime_files(pid):
    """A process that is killed leaves them behind."""
    for name in [f"faketime_shm_{pid}", f"sem.faketime_sem_{pid}"]:
        Path("/dev/shm", name).unlink(missing_ok=True)
