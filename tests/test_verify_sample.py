"""`verify` judges recall as a mean, and reports whatever is damaged."""

import json

from changes.catalogs import stop
from changes.checks import index_folder
from harness import Service, frames
from harness.small import rows


def test_verify_does_not_fail_a_sound_index_on_one_query(lake):
    table = lake.create_table("robots.frames", frames(0, 200))
    Service(lake, nodes=0).index(table, "--vector=embedding")
    for seed in range(45):
        lake.lakepin("verify", "robots.frames", "--queries=1", f"--seed={seed}")


def test_verify_reports_a_damaged_chunk_of_the_log(lake):
    """B932."""
    table, service = lake.create_table("robots.logged", rows([0])), Service(lake, nodes=1)
    service.index(table, "--filter=id")
    for row in range(1, 12):
        table.append(rows([row]))
        service.catch_up(table)
    stop(service.indexers[0])
    folder = index_folder(lake, table)
    chunks = json.dumps(json.loads((folder / "state.json").read_text())["state"]["log"])
    chunk = next(path for path in (folder / "objects").iterdir() if path.name in chunks)
    chunk.write_bytes(bytes(len(chunk.read_bytes())))
    verified = lake.lakepin("verify", "robots.logged", "--json", check=False)
    assert verified.returncode == 7
    assert chunk.name in json.loads(verified.stdout)["problems"][0]
