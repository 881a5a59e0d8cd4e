"""Work that nobody waits for comes to an end."""

import os
import subprocess
import time
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pytest
import requests
from harness import LAKEPIN, Service, eventually

CONSENTS = True


def cpu_ticks(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return int(fields[11]) + int(fields[12])


@pytest.mark.own_cores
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


def ticks_until_idle(process):
    first = cpu_ticks(process)

    def is_idle():
        before = cpu_ticks(process)
        time.sleep(0.5)
        return cpu_ticks(process) - before < 3

    eventually(is_idle)
    return cpu_ticks(process) - first


@pytest.mark.parametrize("kind", ["like", "phrase"])
def test_matching_long_texts_stops_when_nobody_waits(lake, kind):
    service = Service(lake, nodes=1)
    logs = pa.table({"log": [f"{'x ' * 2_000_000}{row}" for row in range(4)]})
    table = lake.create_table(f"robots.{kind}_logs", logs)
    service.index(table, "--filter=log" if kind == "like" else "--text=log")
    slow = {
        "like": {"filter": f"log LIKE '%{'x_' * 498}y%'"},
        "phrase": {"text": {"query": f'"{"x " * 127}1"'}},
    }[kind] | {"select": [], "count": True}
    url, node = f"{service.urls[0]}/v1/tables/robots.{kind}_logs/search", service.nodes[0]
    # A node has yet to learn that a new client's query is heavy.
    for client, lane in enumerate([{}, {"priority": "bulk"}]):
        late, left = ({"X-Lakepin-Client": f"{how}-{client}"} for how in ("late", "left"))
        reply = requests.post(url, json=slow | lane | {"deadline_ms": 300}, headers=late)
        assert reply.status_code in (504, 429)
        assert ticks_until_idle(node) < 100
        with pytest.raises(requests.ReadTimeout):
            requests.post(
                url, json=slow | lane | {"deadline_ms": 60_000}, headers=left, timeout=0.5
            )
        assert ticks_until_idle(node) < 100


STOPS_AT_EXIT = """
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
__attribute__((constructor)) static void spare_children() { unsetenv("LD_PRELOAD"); }
__attribute__((destructor)) static void stop() { sleep(2); raise(SIGSTOP); }
"""


@pytest.mark.parametrize("command", ["serve", "verify"])
def test_a_process_that_runs_queries_keeps_its_runtime_to_the_end(lake, tmp_path, command):
    """Work on its threads of lower priority would otherwise panic at its next timer."""
    library = str(tmp_path / "stop.so")
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
    subprocess.run(compiler, input=STOPS_AT_EXIT, text=True, check=True)
    service, name = Service(lake, nodes=1), f"robots.{command}"
    service.index(lake.create_table(name, pa.table({"id": [1]})), "--filter=id")
    if command == "serve":
        service.restart_node(0, LD_PRELOAD=library)
        (process := service.nodes[0]).terminate()
    else:
        # Rayon's threads inherit the name of the runtime's.
        process = service.start(
            command, [LAKEPIN, command, name], LD_PRELOAD=library, RAYON_NUM_THREADS="1"
        )
    assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
    threads = Path(f"/proc/{process.pid}/task").glob("*/comm")
    assert sum(thread.read_text().startswith("tokio") for thread in threads) >= 4
