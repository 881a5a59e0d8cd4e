"""A query that is asked again reads what it read before, or all that has changed since."""

import json
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import eventually, kept_tag

import lakepin

CONSENTS = True


def indexed(lake, service, name):
    table = lake.create_table(name, pa.table({"id": [1, 2], "grasp": ["slip", "firm"]}))
    service.index(table, "--filter=id,grasp")
    return table


def slips(name):
    return f"id IN (SELECT id FROM {name} WHERE grasp = 'slip')"


def test_a_resumed_batch_reads_a_further_table_at_its_own_time(lake, service):
    indexed(lake, service, "timed.frames")
    labels, then = indexed(lake, service, "timed.labels"), datetime.now(UTC).isoformat()
    later = writer.append(labels, pa.table({"id": [2], "grasp": ["slip"]}))
    service.catch_up(labels)
    url = f"{service.urls[0]}/v1/tables/timed.frames/batch"
    begun = service.http.post(url, json={"snapshot": {"as_of": then}, "queries": [{}]})
    rest = {
        "resume": begun.headers["Lakepin-Resume"],
        "queries": [{"filter": slips("timed.labels")}],
    }
    answer = json.loads(service.http.post(url, json=rest).text.splitlines()[0])
    assert answer["side_snapshots"]["timed.labels"]["id"] != str(later)
    assert [hit["row"]["id"] for hit in answer["hits"]] == [1]


@pytest.mark.parametrize("way", ["python", "shell"])
def test_a_set_from_a_branch_is_mined_again_on_its_snapshot(lake, service, tmp_path, way):
    table, file = indexed(lake, service, name := f"moving.{way}"), tmp_path / "set.parquet"
    handle = lakepin.Client(service.urls).table(name)
    shell = ["mine", name, f"--url={service.urls[0]}", "-o", file]
    mined = handle.mine(ref="main")
    lake.lakepin(*shell, "--ref=main")
    (tmp_path / "request.json").write_bytes(pq.read_metadata(file).metadata[b"mine"])
    writer.append(table, pa.table({"id": [3], "grasp": ["slip"]}))
    service.catch_up(table)
    lake.lakepin(*shell, f"--request={tmp_path / 'request.json'}")
    again = handle.mine(**mined.query).to_arrow() if way == "python" else pq.read_table(file)
    assert again["id"].to_pylist() == [1, 2]


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_set_is_mined_again_by_its_kept_name_unless_that_has_moved(lake, service, is_moved):
    table = indexed(lake, service, name := f"kept.mined_{is_moved}".lower())
    handle = lakepin.Client(service.urls).table(name)
    lake.lakepin("keep", name, "slips")
    mined = handle.mine(filter="grasp = 'slip'", ref="slips")
    if is_moved:
        later = writer.append(table, pa.table({"id": [3], "grasp": ["slip"]}))
        kept_tag(lake, table, "slips", later)
        service.catch_up(table)
    else:
        lake.lakepin("index", "alter", name, "--remove=grasp", "--wait")
        eventually(lambda: "grasp" not in service.status(table)["index"]["filter"])
    assert handle.mine(**mined.query).to_arrow()["id"].to_pylist() == [1]


def test_a_kept_export_is_repeated_after_its_subquerys_column_is_removed(lake, service, tmp_path):
    indexed(lake, service, "kept.frames")
    labels, first = indexed(lake, service, "kept.labels"), tmp_path / "first.parquet"
    shell = ["search", "kept.frames", f"--url={service.urls[0]}"]
    lake.lakepin(*shell, f"--filter={slips('kept.labels')}", "--keep=slips", "-o", first)
    lake.lakepin("index", "alter", "kept.labels", "--remove=grasp", "--wait")
    eventually(lambda: "grasp" not in service.status(labels)["index"]["filter"])
    lake.lakepin(*shell, f"--repeat={first}", "-o", tmp_path / "again.parquet")
    assert pq.read_table(tmp_path / "again.parquet")["id"].to_pylist() == [1]


def test_a_rate_follows_labels_that_changed_while_they_were_not_indexed(lake, service):
    def rows(slipped):
        grasps = [None if n >= 90 else "slip" if n < slipped else "firm" for n in range(100)]
        return pa.table({"id": range(100), "grasp": grasps})

    def alter(flag, is_indexed):
        lake.lakepin("index", "alter", "rated.frames", flag, "--wait")
        for node in service.nodes:
            eventually(
                lambda it=node: (
                    ("grasp" in service.status(table, it)["index"]["filter"]) == is_indexed
                )
            )

    def slipped():
        aggregates = {"slips": "sum(grasp = 'slip' OR grasp IS NULL)"}
        answers = [service.search(table, node=it, aggregates=aggregates) for it in service.nodes]
        return {answer["aggregates"][0]["values"]["slips"] for answer in answers}

    service.index(table := lake.create_table("rated.frames", rows(5)), "--filter=id")
    alter("--add-filter=grasp", True)
    assert slipped() == {15}
    alter("--remove=grasp", False)
    writer.commit(table, [writer.data_file(table, rows(60))], writer.locations(table))
    service.catch_up(table)
    alter("--add-filter=grasp", True)
    assert slipped() == {70}
