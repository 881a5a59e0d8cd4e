"""The benchmarks run to their end, and the sandbox's own full scan agrees with the service."""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness.processes import LAKEPIN, REPOSITORY

RUN = [sys.executable, REPOSITORY / "bench" / "run.py"]


def test_the_reference_benchmark_finds_no_wrong_answer_during_ingest(tmp_path):
    out = tmp_path / "result.jsonl"
    table = ["--rows=20000", "--dimensions=32", "--file-rows=8000", f"--data={tmp_path / 'data'}"]
    load = ["--rate=30", "--warm-up=1", "--seconds=12", "--cache-scale=200"]
    changes = ["--ingest=500", "--upkeep"]
    script = [sys.executable, REPOSITORY / "bench" / "reference.py", LAKEPIN]
    subprocess.run([*script, *table, *load, *changes, f"--out={out}"], check=True)

    result = json.loads(out.read_text())
    (report,) = result["loads"]
    assert report["all"]["checked"] > 100 and report["all"]["wrong"] == 0
    assert report["all"]["recall"] >= 0.95
    assert report["commit_to_searchable"]["count"] > 0
    assert report["per_query"]["cpu_ms"] > 0 and report["per_query"]["store_requests"] > 0
    assert {"append", "overwrite"} <= {commit["operation"] for commit in result["commits"]}


@pytest.mark.parametrize("table", ["frames", "reviews"])
def test_features_are_timed_before_and_after_deletes(table, tmp_path):
    out = tmp_path / "result.jsonl"
    shape = [f"--table={table}", "--rows=12000", "--dimensions=8", f"--data={tmp_path / 'data'}"]
    plan = [
        "--only=key|facets|export|weeks|label [rg]|episodes|clips of 8",
        "--queries=1",
        "--delete",
        "--warm-up=0",
        "--nodes=1",
    ]
    script = [*RUN, "features", LAKEPIN, "--cache-scale=200"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "clients" / "python" / "src")}
    subprocess.run([*script, *shape, *plan, f"--out={out}"], check=True, env=environment)

    result = json.loads(out.read_text())
    assert result["features"]["export"]["rows"] == 12_000
    assert 7_500 < result["after deletes"]["export"]["rows"] < 8_500


def test_mining_is_timed_through_every_interface_and_beside_the_mix(tmp_path):
    out = tmp_path / "result.jsonl"
    table = ["--rows=20000", "--dimensions=32", f"--data={tmp_path / 'data'}", "--cache-scale=200"]
    plan = ["--limit=500", "--window", "--rounds=1", "--rate=20", "--warm-up=0", "--seconds=1"]
    script = [*RUN, "mine", LAKEPIN, "--nodes=1", "--check=2"]
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "clients" / "python" / "src")}
    subprocess.run([*script, *table, *plan, f"--out={out}"], check=True, env=environment)

    result = json.loads(out.read_text())["separations"]["0.02"]
    assert [run["hits"] for run in result["runs"][0].values()] == [500] * 3
    assert result["share_of_exact"] >= 0.95 and result["mix"]["beside"]["wrong"] == 0


def test_the_recall_benchmark_saves_queries_whose_answers_are_exact(tmp_path):
    out = tmp_path / "result.jsonl"
    case = ["--cases=cuts:l2:shuffled", "--rows=20000", "--dimensions=16", "--queries=10"]
    script = [*RUN, "recall", LAKEPIN, "--kinds=new row"]
    subprocess.run([*script, *case, f"--save={tmp_path}", f"--out={out}"], check=True)

    assert len(out.read_text().splitlines()) == 7
    saved = tmp_path / "cuts-l2-shuffled"
    first = json.loads((saved / "queries.jsonl").read_text().splitlines()[0])
    distances = ((np.load(saved / "vectors.npy") - np.load(saved / "queries.npy")[0]) ** 2).sum(1)
    assert first["exact"] == distances.argsort()[:10].tolist()


@pytest.mark.parametrize(
    "condition",
    [
        "files --files=2500 --snapshots=100",
        "upserts --files=300 --file-rows=100 --delete-files=50",
        "backfill --files=2 --file-rows=1000 --indexers=2",
    ],
)
@pytest.mark.own_cores(4)
def test_a_large_lake_is_kept_up_with(condition, tmp_path):
    """The script itself fails if the table's rows are miscounted in the end."""
    name, *shape = condition.split()
    script = [*RUN, "large_lake", name, LAKEPIN]
    out, plan = tmp_path / "result.jsonl", ["--seconds=2", "--single-commits=1", "--threads=2"]
    subprocess.run([*script, *shape, *plan, f"--out={out}"], check=True)

    reports = [one for one in json.loads(out.read_text()).values() if "refused" in one]
    assert reports and all(report["commits"] > 0 and report["refused"] == 0 for report in reports)


def test_each_kind_of_commit_is_followed_in_a_table_of_many_files():
    """This script too fails if the rows are miscounted."""
    script = [*RUN, "many_files", LAKEPIN]
    shape = ["--files=5000", "--new-files=5", "--new-file-rows=10"]
    plan = ["--seconds=2", "--indexers=1", "--stores=1", "--threads=1", "--nodes=1"]
    subprocess.run([*script, *shape, *plan], check=True)


def test_greedy_clients_and_store_faults_leave_the_answers_right(tmp_path):
    out = tmp_path / "result.jsonl"
    table = ["--rows=20000", "--dimensions=8", f"--data={tmp_path / 'data'}", "--cache-scale=200"]
    load = ["--rate=30", "--warm-up=0", "--seconds=2", "--check=5", "--connections=4", "--uncapped"]
    conditions = ["--conditions", "export", "facets", "stalls", "twice", "--peak=15"]
    script = [*RUN, "overload", LAKEPIN, "--nodes=2"]
    subprocess.run([*script, *table, *load, *conditions, f"--out={out}"], check=True)

    results = json.loads(out.read_text())["conditions"].values()
    assert [result["load"]["all"]["wrong"] for result in results] == [0] * 4
    assert all(result["load"]["all"]["checked"] > 0 for result in results)


@pytest.mark.parametrize("condition", ["long_text", "odd_vectors --layout=doubles"])
@pytest.mark.own_cores(4)
def test_the_row_fetch_of_a_fleets_table_is_timed(condition: str, tmp_path: Path) -> None:
    name, *shape = condition.split()
    script = [*RUN, "fleet_table", name, LAKEPIN, *shape]
    out = tmp_path / "result.jsonl"
    subprocess.run([*script, "--rows=50000", "--seconds=1", "--rate=5", f"--out={out}"], check=True)
    assert json.loads(out.read_text())["queries"]["failed"] == 0
