#!/usr/bin/env python3
"""Kills a first indexing half way, and then commits twice the rows that the indexer can take."""

import argparse
import json
import signal
import subprocess
import threading
import time
import urllib.error
from itertools import groupby

import runner
from deployment import TABLE, Deployment, Json, call, cpu_seconds, say
from indexing import is_caught_up

# The indexer runs for only this share of each period, so that outrunning it takes little disk.
RUNNING_SHARE, PERIOD_S = 0.1, 0.1
OVERRUN_S = 150


def resume(deployment: Deployment, whole_cpu_s: float) -> Json:
    drop = [str(deployment.lakepin), "index", "drop", "--purge", "--unwitnessed", *deployment.table]
    subprocess.run(drop, env=deployment.environment("operator"), check=True)
    first = deployment.servers.pop("indexer-0")
    before = cpu_seconds(first.pid)
    waiting = deployment.create_index()
    while (killed_cpu_s := cpu_seconds(first.pid) - before) < whole_cpu_s / 2:
        time.sleep(0.1)
    first.kill()
    second = deployment.start_under_test("indexer-1", "indexer", "indexer")
    if waiting.wait() != 0:
        raise RuntimeError("the first indexing failed")
    resumed_cpu_s = cpu_seconds(second.pid)
    say(f"killed after {killed_cpu_s:.0f} of {whole_cpu_s:.0f} CPU s, and {resumed_cpu_s:.0f} more")
    return {"killed_cpu_seconds": killed_cpu_s, "resumed_cpu_seconds": resumed_cpu_s}


def throttle(process: subprocess.Popen[bytes]) -> None:
    while process.poll() is None:
        process.send_signal(signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - RUNNING_SHARE))
        process.send_signal(signal.SIGCONT)
        time.sleep(PERIOD_S * RUNNING_SHARE)


def outcome(deployment: Deployment) -> str:
    try:
        call(f"{deployment.nodes[0].url}/v1/tables/{TABLE}/search", "POST", {"limit": 1})
    except urllib.error.HTTPError as refusal:
        return str(json.load(refusal)["error"]["code"])
    return "answered"


def overrun(deployment: Deployment, rows_a_second: float) -> Json:
    deployment.start_nodes(1, 1)
    threading.Thread(target=throttle, args=[deployment.servers["indexer-1"]], daemon=True).start()
    rate = round(2 * RUNNING_SHARE * rows_a_second)
    command = deployment.sandbox_command("write", rate=rate, duration=f"{OVERRUN_S}s")
    writer, started = deployment.start("writer", command, "writer"), time.monotonic()
    seen: list[tuple[str, int]] = []
    while writer.poll() is None or not is_caught_up(deployment) or seen[-1][0] != "answered":
        seen.append((outcome(deployment), round(time.monotonic() - started)))
        deployment.check_servers()
        time.sleep(1)
    changes = [next(alike) for _, alike in groupby(seen, key=lambda one: one[0])]
    say(f"{rate:,} rows a second for {OVERRUN_S} s; caught up after {seen[-1][1]} s")
    say(", ".join(f"{what} from {second} s" for what, second in changes))
    if {what for what, _ in changes} != {"answered", "index_behind"}:
        raise RuntimeError("queries should have been refused for a while, and only as behind")
    return {"rate": rate, "changes": changes}


def scenario(deployment: Deployment, _: argparse.Namespace) -> Json:
    deployment.stop_nodes()
    first = json.loads((deployment.folder / "index.json").read_text())
    resumed = resume(deployment, first["cpu_seconds"])
    return resumed | overrun(deployment, first["rows_per_cpu_second"] * len(deployment.cores))


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.set_defaults(dimensions=8, file_rows=50_000, nodes=1, cores={0})
    runner.main(parser, scenario)
