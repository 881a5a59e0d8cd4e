"""The reference benchmark runs to its end, and its own full scan agrees with the service."""

import json
import subprocess
import sys

from harness.processes import LAKEPIN, REPOSITORY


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
