"""Records a run in a folder, unless that holds one, and checks it.

With `--nodes` it uses a running service, whose faults are yours to inflict until `--seconds` are
over. The token is LAKEPIN_TOKEN. Otherwise it starts a service here, and makes that fail.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

# Before numpy and the S3 clients load.
os.environ |= {"OPENBLAS_NUM_THREADS": "1", "AWS_EC2_METADATA_DISABLED": "true"}

from harness.lake import aws_variables, patient, s3_settings  # noqa: E402
from harness.processes import LAKEPIN  # noqa: E402
from pyiceberg.catalog import load_catalog  # noqa: E402

from . import judge, load, local, table  # noqa: E402


def record_remote(folder, settings):
    uri, store = settings.catalog, settings.store
    catalog = load_catalog("default", uri=uri, warehouse="s3://lake/tables", **s3_settings(store))
    catalog.commit_table = patient(catalog.commit_table)

    def lakepin(*arguments):
        command = [LAKEPIN, *arguments, f"--catalog={uri}"]
        return subprocess.run(command, env=os.environ | aws_variables(store))

    def keep():
        return lakepin("keep", table.NAME, table.TAG).returncode == 0

    writer = table.Writer(catalog, folder, settings.rows, settings.seed, settings.commits, keep)
    flags = [
        f"--max-segment-rows={settings.rows // 40}",
        "--wait",
        *["--commits"] * settings.commits,
    ]
    lakepin("index", "create", table.NAME, *table.INDEX, *flags).check_returncode()
    nodes, token = settings.nodes.split(","), os.environ.get("LAKEPIN_TOKEN")
    asyncio.run(load.record(folder, nodes, writer, settings, token))


def verdict(line):
    query = json.loads(line)
    return query["kind"], JUDGE.query(query)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m audit", description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", help="the query nodes' URLs, with commas")
    parser.add_argument("--store", help="their S3 endpoint, which has a bucket `lake`")
    parser.add_argument("--catalog", help="their catalog, as PyIceberg spells it")
    parser.add_argument("--commits", action="store_true", help="consent to lakepin's commits")
    for name, default in dict(rows=300_000, seconds=240, rate=80, seed=1, checkers=6).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    settings = parser.parse_args()
    folder = settings.folder.resolve()
    if not (folder / "queries.jsonl").exists():
        folder.mkdir(parents=True, exist_ok=True)
        if settings.nodes:
            record_remote(folder, settings)
        else:
            print("faults:", local.run(folder, settings))
    JUDGE = judge.Judge(folder)
    with multiprocessing.get_context("fork").Pool(settings.checkers) as pool:
        report = judge.summarise(pool.imap(verdict, (folder / "queries.jsonl").open(), 50))
    changes = Counter(state["change"].split(":")[0] for state in JUDGE.states)
    print(json.dumps({"changes": changes} | report, indent=1))
    sys.exit("each number is a line of queries.jsonl" if report["violations"] else 0)
