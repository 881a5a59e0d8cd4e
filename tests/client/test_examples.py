"""The examples, run as a user runs them: against the wheel, outside the checkout."""

import os
import subprocess
import sys

import pyarrow.parquet as pq
import pytest
from harness import LAKEPIN
from harness.processes import REPOSITORY

CLIENT = REPOSITORY / "clients" / "python"


@pytest.fixture(scope="module")
def installed(tmp_path_factory):
    folder = tmp_path_factory.mktemp("installed")
    flags = ["--quiet", "--no-deps", "--no-index", "--no-build-isolation", f"--target={folder}"]
    subprocess.run([sys.executable, "-m", "pip", "install", *flags, CLIENT], check=True)
    return folder


@pytest.fixture
def run_example(lake, service, installed, tmp_path):
    (tmp_path / "lakepin").symlink_to(os.path.abspath(LAKEPIN))
    environment = lake.environment | {
        "LAKEPIN_URL": ",".join(service.urls),
        "PATH": f"{tmp_path}{os.pathsep}{os.environ['PATH']}",
        "PYTHONPATH": str(installed),
    }
    flags = [f"--catalog={lake.catalog_uri}", f"--warehouse=file://{lake.folder}/files"]

    def run(name, *arguments):
        command = [sys.executable, CLIENT / "examples" / name, *flags, *arguments]
        return subprocess.check_output(command, env=environment, cwd=tmp_path, text=True)

    return run


def test_the_package_is_typed(installed):
    assert (installed / "lakepin" / "py.typed").exists()


def test_lerobot_frames(run_example, tmp_path):
    assert "wrote 300 frames" in run_example("lerobot_frames.py")
    frames = pq.read_table(tmp_path / "cube-failures.parquet").to_pydict()
    assert set(frames["task"]) == {"pick up the red cube"} and not any(frames["next.success"])
    assert 108 in frames["episode_index"] and frames["index"] == sorted(frames["index"])
    assert {len(state) for state in frames["observation.state"]} == {14}


def test_text_prompt(run_example, encoder):
    assert "mug tipped" in run_example("text_prompt.py", "it spilled a drink").splitlines()[-3]
    assert "battery" in run_example("text_prompt.py", "out of power").splitlines()[-3]
