"""Tests on cores of their own share none, and what fails there is reported."""

import os
import subprocess
import sys
import threading
from pathlib import Path

from schedule import deal_cores

TESTS = Path(__file__).parent


def test_units_run_side_by_side_but_never_on_one_core():
    wishes = {"a": 3, "b": 1, "c": 2, "too many": 9, "d": 1}
    busy, lock, first_two = set(), threading.Lock(), threading.Barrier(2, timeout=60)

    def run(unit, cores):
        with lock:
            assert busy.isdisjoint(cores) and set(cores) <= {4, 5, 6, 7}
            busy.update(cores)
        if unit in "ab":
            first_two.wait()
        with lock:
            busy.difference_update(cores)
        return unit, len(cores)

    assert dict(deal_cores(wishes, {4, 5, 6, 7}, run)) == wishes | {"too many": 4}


def test_a_failure_on_own_cores_fails_the_run_and_keeps_its_files(tmp_path):
    (tmp_path / "pytest.ini").write_text("[pytest]\nmarkers = own_cores\n")
    (tmp_path / "conftest.py").write_text((TESTS / "conftest.py").read_text())
    (tmp_path / "test_timed.py").write_text("""
import os, pytest
@pytest.mark.own_cores(1)
@pytest.mark.parametrize("cores", [1, 2])
def test_it(tmp_path, cores):
    (tmp_path / "node.log").touch()
    assert len(os.sched_getaffinity(0)) == cores
""")

    def python(*arguments):
        environment = os.environ | {"PYTHONPATH": str(TESTS), "PYTEST_ADDOPTS": ""}
        options = {"cwd": tmp_path, "env": environment, "capture_output": True, "text": True}
        return subprocess.run([sys.executable, *arguments], **options)

    run = python("-m", "pytest", "--each-on-own-cores", "reports/own_cores")
    assert run.returncode == 1 and "1 of 2 units failed" in run.stdout, run
    assert [it.parts[-3] for it in tmp_path.glob("reports/*/*/*0/node.log")] == ["1-test_timed"]
    summary = python(TESTS / "summary.py", "reports")
    [failure] = [it for it in summary.stdout.splitlines() if it.startswith("FAILED")]
    assert summary.returncode == 1 and "test_it[2]" in failure and "1 == 2" in failure
