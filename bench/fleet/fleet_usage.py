"""Keeps recording what one machine of a fleet spends its time on.

It takes the folder with the servers' process ids, and the file that gets a line of JSON every two
seconds. All figures count up from some moment in the past.
"""

import json
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from common.deployment import Json, cpu_seconds

EVERY_S = 2
# The columns of /proc/stat, in their order.
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512


def rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def sample(home: Path) -> Json:
    ticks = [int(count) / os.sysconf("SC_CLK_TCK") for count in rows("/proc/stat")[0][1:]]
    disks = [rows(disk.parent / "stat")[0] for disk in Path("/sys/block").glob("*/device")]
    # A tunnel's bytes pass two devices, so only the hardware's count.
    links = [link.parent / "statistics" for link in Path("/sys/class/net").glob("*/device")]
    programs = {}
    for file in home.glob("*.pid"):
        with suppress(OSError, ValueError):
            programs[file.stem] = cpu_seconds(int(file.read_text()))
    return dict(zip(STATES, ticks, strict=False)) | {
        "time": time.time(),
        "cores": os.cpu_count(),
        "disk_read": sum(int(disk[2]) for disk in disks) * SECTOR_BYTES,
        "disk_written": sum(int(disk[6]) for disk in disks) * SECTOR_BYTES,
        "sent": sum(int((link / "tx_bytes").read_text()) for link in links),
        "programs": programs,
    }


if __name__ == "__main__":
    home, out = map(Path, sys.argv[1:])
    with out.open("a") as lines:
        while True:
            print(json.dumps(sample(home)), file=lines, flush=True)
            time.sleep(EVERY_S)
