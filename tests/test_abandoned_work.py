"""Work that nobody waits for comes to an end."""

import time
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
from harness import Service, known_bug


def cpu_ticks(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


@known_bug("B7")
def test_planning_stops_at_the_deadline(lake):
    service = Service(lake, nodes=1)
    table = lake.create_table("robots.labels", pa.table({"price": [Decimal("1.5")]}))
    service.index(table, "--filter=price")
    literals = ", ".join(["'0e32767'"] * 200_000)
    request = {"filter": f"price IN ({literals})", "deadline_ms": 500}
    url = f"{service.urls[0]}/v1/tables/robots.labels/search"
    assert service.http.post(url, json=request).status_code == 504
    before = cpu_ticks(service.nodes[0])
    time.sleep(2)
    assert cpu_ticks(service.nodes[0]) - before < 10
