#!/usr/bin/env python3
"""Counts what `index alter` reads, writes and computes, and then times queries on its columns."""

import argparse
import json
import subprocess
import time

import runner
from deployment import (
    FILTERS,
    TEXT,
    VECTOR,
    Deployment,
    Json,
    call,
    cpu_seconds,
    cpu_seconds_when_idle,
    flags,
    peak_memory_bytes,
    say,
)

ADDED = {"a label": "model", "a key": "frame_id"}


class Bare(Deployment):
    """Its index lacks the text and some of the filter columns."""

    def create_index(self, max_segment_rows: int | None = None) -> subprocess.Popen[bytes]:
        filters = [column for column in FILTERS if column not in ADDED.values()]
        columns = flags(vector=VECTOR, metric="cosine", filter=filters)
        create = [
            str(self.lakepin),
            "index",
            "create",
            *self.table,
            "--wait",
            "--commits",
            *columns,
        ]
        return self.start("create", create + flags(max_segment_rows=max_segment_rows), "operator")


def alter(deployment: Deployment, name: str, flag: str) -> Json:
    pids = [server.pid for role, server in deployment.servers.items() if "indexer" in role]
    cpu_seconds_when_idle(pids)
    call(f"{deployment.store_url}/_reset", "POST")
    command = [str(deployment.lakepin), "index", "alter", *deployment.table, flag, "--wait"]
    started, before = time.monotonic(), sum(map(cpu_seconds, pids))
    subprocess.run(command, env=deployment.environment("operator"), check=True, capture_output=True)
    seconds = time.monotonic() - started
    cpu_s = cpu_seconds_when_idle(pids) - before
    deployment.wait_for_directory()

    def traffic(client: str, key: str) -> Json:
        return dict(json.loads(call(f"{deployment.store_url}/_stats?client=^{client}$&key={key}")))

    data, index = traffic("indexer", "parquet$"), traffic("indexer", "/objects/")
    result = {
        "data_bytes_read": data["bytes_read"],
        "index_bytes_read": index["bytes_read"],
        "index_bytes_written": index["bytes_written"],
        "bytes_copied_by_nodes": traffic("query", "/objects/")["bytes_read"],
    }
    amounts = ", ".join(f"{value / 1e6:,.2f} MB {what}" for what, value in result.items())
    say(f"{name}: {seconds:.1f} s, {cpu_s:.2f} CPU s, {amounts}")
    peak = max(map(peak_memory_bytes, pids))
    return result | {"seconds": seconds, "cpu_seconds": cpu_s, "peak_memory_bytes": peak}


def scenario(deployment: Deployment, args: argparse.Namespace) -> Json:
    result: Json = {}
    is_bare = isinstance(deployment, Bare)
    additions = {name: f"--add-filter={column}" for name, column in ADDED.items()}
    if is_bare:
        for name, flag in (additions | {"a text": f"--add-text={TEXT}"}).items():
            result[name] = alter(deployment, f"adding {name}", flag)
    if args.rate:
        result["load"] = deployment.load(
            rate=args.rate,
            check=args.check,
            warm_up=f"{args.warm_up}s",
            duration=f"{args.seconds}s",
        )
    if is_bare:
        result["stemming"] = alter(deployment, "stemming the text", f"--stem={TEXT}")
        result["removing"] = alter(deployment, "removing a label", "--remove=site")
    return result


if __name__ == "__main__":
    parser = runner.parser(__doc__)
    parser.add_argument("--rate", type=int, default=0, help="queries a second, once all is added")
    parser.add_argument(
        "--fresh",
        dest="deployment",
        action="store_const",
        const=Deployment,
        help="build all columns at once, to compare the queries with",
    )
    parser.set_defaults(deployment=Bare)
    runner.main(parser, scenario)
