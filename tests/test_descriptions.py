"""What a node says of its tables and of its own interface."""

import shutil
import subprocess
from pathlib import Path

from harness import FRAME_INDEX, frames, program
from harness.clouds import NODE_PROGRAMS


def test_every_snapshot_in_the_status_can_be_searched(lake, service):
    table = lake.create_table("robots.frames", frames(0, 10))
    table.append(frames(10, 10))
    service.index(table, *FRAME_INDEX)
    table.append(frames(20, 10))
    service.catch_up(table)
    listed = [{"exact": it["id"]} for it in service.status(table)["snapshots"]]
    assert [service.search(table, snapshot=it, count=True)["count"] for it in listed] == [30, 20]
    url = f"{service.urls[0]}/v1/tables/robots.frames"
    assert service.http.get(url, params={"ref": "none"}).json()["error"]["code"] == "not_found"
    assert service.http.get(url, params={"tag": "x"}).json()["name"] == "robots.frames"


def test_generated_types_know_every_body_and_let_a_row_have_columns(service):
    api = service.http.get(f"{service.urls[0]}/openapi.json").json()
    calls = [call for path in api["paths"].values() for call in path.values()]
    bodies = [it for call in calls for it in call["responses"]["200"].get("content", {}).values()]
    assert len(bodies) >= 6 and all("schema" in body for body in bodies)
    assert "additionalProperties" in api["components"]["schemas"]["Hit"]["properties"]["row"]


def test_a_client_with_generated_types_compiles_and_runs(lake, service, tmp_path):
    def run(name, *arguments):
        command = [program(name, NODE_PROGRAMS), *arguments]
        done = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    service.index(lake.create_table("robots.typed", frames(0, 300)), *FRAME_INDEX)
    (tmp_path / "api.json").write_text(service.http.get(f"{service.urls[0]}/openapi.json").text)
    (tmp_path / "node_modules").symlink_to(NODE_PROGRAMS.parent)
    shutil.copy(Path(__file__).parent / "client" / "generated.mts", tmp_path)
    run("openapi-typescript", "api.json", "--output=api.d.ts")
    run("tsc", "--strict", "--skipLibCheck", "--module", "nodenext", "generated.mts")
    assert run("node", "generated.mjs", service.urls[0]).split() == ["7", "1", "7", "300", "true"]
