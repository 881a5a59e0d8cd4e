"""What `lakepin cluster` leaves behind."""

import json
import os
import signal

import pytest
from harness import LAKEPIN, Lake, eventually, free_ports
from harness.processes import Processes


@pytest.fixture
def start(tmp_path):
    with Lake(tmp_path) as lake, Processes(tmp_path, lake.environment) as processes:

        def start(on_hangup):
            """The command, and the id of its one child."""
            listing = tmp_path / "processes.json"
            flags = ["--nodes=1", "--indexers=0", f"--listen=127.0.0.1:{free_ports()}"]
            command = ["env", f"--{on_hangup}-signal=HUP", LAKEPIN, "cluster", f"--dir={tmp_path}"]
            cluster = processes.start("cluster", command + flags)
            eventually(listing.exists)
            assert any(tmp_path.glob("settings-*"))
            return cluster, json.loads(listing.read_text())[0]["pid"]

        yield start


def test_a_hangup_leaves_no_secret(start, tmp_path):
    cluster, _ = start("default")
    cluster.send_signal(signal.SIGHUP)
    assert (cluster.wait(), list(tmp_path.glob("settings-*"))) == (0, [])


def test_the_secrets_go_before_the_children_have_drained(start, tmp_path):
    cluster, child = start("default")
    os.kill(child, signal.SIGSTOP)
    cluster.terminate()
    eventually(lambda: not any(tmp_path.glob("settings-*")))
    assert os.path.exists(f"/proc/{child}")
    os.kill(child, signal.SIGCONT)
    assert cluster.wait() == 0


def test_under_nohup_a_hangup_is_still_ignored(start):
    cluster, child = start("ignore")
    for pid in (cluster.pid, child):
        with open(f"/proc/{pid}/status") as status:
            ignored = next(line for line in status if line.startswith("SigIgn")).split()[1]
        assert int(ignored, 16) & 1 << (signal.SIGHUP - 1)
