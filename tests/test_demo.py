"""`lakepin demo`, as a newcomer runs it."""

import json
import os
import re
import shlex
import signal
import subprocess
from pathlib import Path

import requests
from harness import LAKEPIN, eventually, free_ports
from harness.processes import REPOSITORY, Processes


def first_command():
    """What the README's first command runs. A release build would take too long, so this chooses
    the program as `cargo run` does, from what cargo says of the workspace."""
    line = re.search(r"```sh\n(.*)", (REPOSITORY / "README.md").read_text())[1]
    words = shlex.split(line, comments=True)
    assert words[:4] == ["cargo", "run", "--release", "--"]
    describe = ["cargo", "metadata", "--no-deps", "--offline", "--format-version=1"]
    workspace = json.loads(subprocess.check_output(describe, cwd=REPOSITORY))
    members = workspace["workspace_default_members"]
    packages = [it for it in workspace["packages"] if it["id"] in members]
    targets = [target for it in packages for target in it["targets"]]
    programs = [it["name"] for it in targets if "bin" in it["kind"]]
    defaults = [it["default_run"] for it in packages if it["default_run"]]
    assert (defaults if len(defaults) == 1 else programs) == ["lakepin"]
    return [LAKEPIN, *words[4:]]


def test_the_demo_answers_keeps_ingesting_and_leaves_nothing(tmp_path):
    temporary = tmp_path / "a folder"
    temporary.mkdir()
    variables = {
        "TMPDIR": str(temporary),
        "LAKEPIN_CATALOG": "sqlite:///the-users-own.db",
        "LAKEPIN_TOKEN": "the user's own",
        "http_proxy": f"http://127.0.0.1:{free_ports()}",
    }
    others = {name: text for name, text in os.environ.items() if "proxy" not in name.lower()}
    with Processes(tmp_path, others | variables) as processes:
        demo = processes.start("demo", [*first_command(), "--rows=20000"])
        log = tmp_path / "demo.log"
        eventually(lambda: "Ctrl-C" in log.read_text() or demo.poll() is not None, timeout=300)
        printed = log.read_text()
        assert demo.poll() is None, printed

        curl = re.search(r"^curl .*?^}'$", printed, re.MULTILINE | re.DOTALL)[0]
        answer = json.loads(subprocess.run(curl, shell=True, capture_output=True).stdout)
        assert len(answer["hits"]) == 10
        assert all("slipped" in hit["row"]["notes"] for hit in answer["hits"])
        assert "hits: 10, from snapshot" in printed

        assert printed.partition("--prompt")[2].count(" the red cup ") == 3

        url = re.search(r"The web page: +(\S+)", printed)[1]

        def status():
            return requests.get(f"{url}v1/tables/robots.frames").json()

        eventually(lambda: status()["rows"] > 20_000 and status()["nodes"] == 3)
        [env_file] = shlex.split(re.search(r"--env-file (.+)", printed)[1])
        search = [LAKEPIN, "search", "robots.frames", "--text=slipped", "--env-file", env_file]
        assert "slipped" in subprocess.run(search, capture_output=True, text=True).stdout

        tasks = Path(f"/proc/{demo.pid}/task").glob("*/children")
        children = [pid for task in tasks for pid in task.read_text().split()]
        assert len(children) == 6
        demo.send_signal(signal.SIGINT)
        assert demo.wait() == 0, log.read_text()
    assert not [pid for pid in children if Path(f"/proc/{pid}").exists()]
    assert not list(temporary.iterdir())
