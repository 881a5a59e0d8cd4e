"""`mine` from Python and from the shell."""

import json
import os
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal

import duckdb
import polars
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import Oracle, Service, eventually, frames, mining
from harness.encoders import torch_python
from harness.processes import REPOSITORY
from pyiceberg.exceptions import TableAlreadyExistsError
from pyiceberg.expressions import EqualTo

import lakepin

ROWS = 3000
WINDOW = {"by": "episode_id", "order": "captured_at", "around": "100ms"}
FAILURES = ["frame_id = 70", "frame_id = 1234", "frame_id = 2900"]
ASKED = {"like": FAILURES, "combine": "nearest", "limit": 200, "min_separation": 0.09}
FLAGS = [*(f"--like={it}" for it in FAILURES), "--combine=nearest", "--limit=200"]
FLAGS += ["--min-separation=0.09", "--window=100ms"]
FLAGS += ["--window-by=episode_id", "--window-order=captured_at"]


def expected_ids(table):
    oracle = Oracle.of(table)
    hits = mining.hits(oracle, ASKED | {"vector": {"like": FAILURES, "combine": "nearest"}})
    rows = mining.clips(oracle, hits, "episode_id", "captured_at", timedelta(milliseconds=100))
    return [oracle.rows["frame_id"][row].as_py() for row, *_ in rows]


def test_every_reader_gets_the_whole_set_and_its_query_gives_it_again(
    service, table, handle, capsys
):
    window = WINDOW | {"around": timedelta(milliseconds=100)}
    mined, ids = handle.mine(**ASKED, window=window, progress=True), expected_ids(table)
    assert f"{len(ids)}/{len(ids)}" in capsys.readouterr().err
    assert mined.snapshot.snapshot_id == table.current_snapshot().snapshot_id
    for _ in range(2):
        assert polars.DataFrame(mined)["frame_id"].to_list() == ids
        assert duckdb.sql("SELECT count(*), count(_score) FROM mined").fetchall() == [
            (len(ids), 200)
        ]
    table.append(frames(ROWS, 500))
    table.delete("frame_id < 50")
    service.catch_up(table)
    assert handle.mine(**mined.query).to_arrow()["frame_id"].to_pylist() == ids
    explain = handle.mine(**ASKED, explain=True).explain
    assert {"within", "vectors", "separation", "rows"} < {it["name"] for it in explain["stages"]}
    assert handle.mine(filter="false", window=WINDOW).to_arrow().schema.names == [
        *mined.to_arrow().schema.names
    ]
    with pytest.raises(lakepin.BadRequest, match="window: give a dictionary"):
        handle.mine(window="2s")


def test_the_examples_may_be_an_earlier_result_or_a_frame(handle, tmp_path):
    failures = handle.search(filter=" OR ".join(FAILURES))
    expected = handle.mine(**ASKED).to_list()
    for like in (failures, failures.to_pandas(), failures.to_polars().select("frame_id")):
        mined = handle.mine(**ASKED | {"like": like})
        assert mined.to_list() == handle.mine(**mined.query).to_list() == expected
        handle.export(tmp_path / "hits.parquet", like=like, limit=5)
        handle.repeat(tmp_path / "hits.parquet", tmp_path / "again.parquet")


def test_a_set_becomes_a_new_table_that_names_its_source(lake, service, table, handle):
    select = ["notes", "episode_id", "frame_id", "embedding"]
    mined = handle.mine(**ASKED, window=WINDOW, select=select)
    saved = mined.to_iceberg("sets.slips", lake.catalog)
    names = [*select, "_score", "_source_file", "_source_position", "_clip"]
    assert saved.scan().to_arrow().to_pylist() == mined.to_arrow().rename_columns(names).to_pylist()
    for record in [saved.properties, saved.current_snapshot().summary]:
        assert record["mined.table"] == handle.name
        assert record["mined.snapshot-id"] == str(table.current_snapshot().snapshot_id)
    again = mining.mine(service, table, **json.loads(saved.properties["mined.request"]))
    assert again.to_pylist() == mined.to_list()

    for taken in [saved, table]:
        before = taken.refresh().current_snapshot()
        with pytest.raises(TableAlreadyExistsError):
            mined.to_iceberg(".".join(taken.name()), lake.catalog)
        assert taken.refresh().current_snapshot() == before
    empty = handle.mine(filter="false").to_iceberg("sets.empty", lake.catalog)
    assert len(empty.scan().to_arrow()) == 0


def test_a_table_that_takes_the_name_meanwhile_is_left_alone(lake, handle, monkeypatch):
    mined, rival = handle.mine(limit=5), lake.create_table("sets.raced", pa.table({"own": [1]}))
    monkeypatch.setattr(lake.catalog, "table_exists", lambda name: False)
    with pytest.raises(Exception, match="already exists|Table already|exists"):
        mined.to_iceberg("sets.raced", lake.catalog)
    assert rival.refresh().scan().to_arrow().to_pylist() == [{"own": 1}]


def test_a_saved_set_has_no_bounds_that_leave_out_rows(lake, service, monkeypatch):
    """W173. Parquet records no bounds for the row group of the long text."""
    rows = pa.table({"id": range(4), "notes": ["cup", None, "slow", "x" * 5000]})
    service.index(lake.create_table("db.long", rows), "--filter=id")
    mined = lakepin.Client(service.urls).table("db.long").mine(select=["*"])
    monkeypatch.setattr("lakepin.iceberg.ROW_GROUP_BYTES", 1)
    saved = mined.to_iceberg("sets.long", lake.catalog)
    assert saved.scan(EqualTo("notes", "x" * 5000)).to_arrow()["id"].to_pylist() == [3]
    assert not saved.scan("id > 3").plan_files()


def test_a_saved_set_has_no_bounds_that_leave_out_nan(lake, service):
    """L83. Java's library would take all rows for matches of `force < 100`."""
    rows = pa.table({"id": range(3), "force": [1.0, float("nan"), 2.0]})
    service.index(lake.create_table("db.unscored", rows), "--filter=id")
    mined = lakepin.Client(service.urls).table("db.unscored").mine(select=["*"])
    saved = mined.to_iceberg("sets.unscored", lake.catalog)
    [task], force = saved.scan().plan_files(), saved.schema().find_field("force").field_id
    assert task.file.upper_bounds and force not in task.file.upper_bounds


def test_a_saved_set_keeps_a_null_struct_with_required_fields(lake, service):
    """B185."""
    pose = pa.struct([pa.field("x", pa.float64(), nullable=False)])
    columns = {
        "pose": pa.array([{"x": 1}, None], pose),
        "path": pa.array([[None, {"x": 2}], None], pa.list_(pose)),
        "named": pa.array([[("a", None), ("b", {"x": 3})], None], pa.map_(pa.string(), pose)),
    }
    rows = pa.table({"id": range(2)} | columns)
    table = lake.create_table("db.poses", rows.slice(0, 0))
    writer.commit(table, [writer.data_file(table, rows)])
    service.index(table, "--filter=id")
    mined = lakepin.Client(service.urls).table("db.poses").mine(select=["*"])
    [task] = mined.to_iceberg("sets.poses", lake.catalog).scan().plan_files()
    with table.io.new_input(task.file.file_path).open() as file:
        assert pq.read_table(file, columns=rows.column_names).to_pylist() == rows.to_pylist()


def test_a_saved_set_keeps_infinite_times(lake, service):
    """B130."""
    times = [1 - 2**63, 0, 2**63 - 1]
    rows = pa.table({"id": range(3), "until": pa.array(times, pa.timestamp("us"))})
    table = lake.create_table("db.endless", rows.slice(0, 0))
    writer.commit(table, [writer.data_file(table, rows)])
    service.index(table, "--filter=id")
    mined = lakepin.Client(service.urls).table("db.endless").mine(select=["*"])
    saved = mined.to_iceberg("sets.endless", lake.catalog).scan().to_arrow()
    assert sorted(saved["until"].cast(pa.int64()).to_pylist()) == times


def test_a_saved_set_keeps_values_of_every_kind(lake, service, tmp_path):
    boxes = pa.list_(pa.struct({"label": pa.string(), "size": pa.float32()}))
    rows = pa.table(
        {
            "id": [1, 2],
            "pose.x": [0.5, None],
            "a b": pa.array([Decimal("1.25"), None], pa.decimal128(5, 2)),
            "_file": ["own", None],
            "key": pa.array([uuid.UUID(int=7).bytes, None], pa.uuid()),
            "day": [date(2027, 1, 4), None],
            "at": pa.array([datetime(2027, 1, 4, tzinfo=UTC), None], pa.timestamp("us", "UTC")),
            "boxes": pa.array([[{"label": "cup", "size": 2}], None], boxes),
            "bins": pa.array([[(3, b"bolt")], None], pa.map_(pa.int32(), pa.binary())),
            "arm": [{"joints": [1, 2]}, None],
        }
    )
    table = lake.create_table("db.kinds", rows.slice(0, 0))
    pq.write_table(rows, file := f"{tmp_path}/kinds.parquet", store_decimal_as_integer=True)
    with (
        open(file, "rb") as local,
        table.io.new_output(f"{table.location()}/a.parquet").create() as out,
    ):
        out.write(local.read())
    table.add_files([f"{table.location()}/a.parquet"])
    service.index(table, "--filter=id")
    client = lakepin.Client(service.urls)
    saved = client.table("db.kinds").mine(select=["*"]).to_iceberg("sets.kinds", lake.catalog)
    service.index(saved, "--filter=id")
    hits = client.table("sets.kinds").search(select=[f'"{it}"' for it in rows.column_names])
    assert hits.to_arrow().select(rows.column_names).to_pylist() == rows.to_pylist()


def test_the_command_writes_to_a_disk_a_pipe_or_the_store(lake, service, table, tmp_path):
    command = ["mine", ".".join(table.name()), f"--url={service.urls[0]}"]
    done = lake.lakepin(*command, *FLAGS, "--output", tmp_path / "set.parquet")
    written = pq.read_table(tmp_path / "set.parquet")
    assert written["frame_id"].to_pylist() == expected_ids(table)
    assert "hits: 200" in done.stderr and f"clips: {len(written)}" in done.stderr
    assert "PARQUET:field_id" not in written.schema.to_string()

    (tmp_path / "request.json").write_bytes(written.schema.metadata[b"mine"])
    table.append(frames(ROWS, 500))
    service.catch_up(table)
    again = [*command, f"--request={tmp_path}/request.json"]
    lake.lakepin(*again, "--output=s3://lake/sets/set.parquet")
    assert pq.read_table(lake.objects / "sets" / "set.parquet") == written
    piped = lake.lakepin(*again, "--output=/dev/stdout", text=False).stdout
    assert pq.read_table(pa.BufferReader(piped)) == written

    for wrong, code in [("--limit=2000000", 2), ("--window=2s", 2), ("--like=frame_id < 0", 2)]:
        done = lake.lakepin(*command, wrong, "--output", tmp_path / "set.parquet", check=False)
        assert done.returncode == code and pq.read_table(tmp_path / "set.parquet") == written


@pytest.mark.parametrize("client", ["python", "shell"])
def test_a_client_starts_again_on_another_node(lake, table, tmp_path, client):
    def by_python(urls):
        return lakepin.Client(urls).table(name).mine(**ASKED, window=WINDOW).to_arrow()

    def by_shell(urls):
        lake.lakepin("mine", name, f"--url={','.join(urls)}", *FLAGS, "-o", tmp_path / "a.parquet")
        return pq.read_table(tmp_path / "a.parquet")

    def miner():
        listed = cold.http.get(f"{cold.urls[0]}/v1/queries").json()["queries"]
        return [cold.addresses.index(it["node"]) for it in listed if it["shape"].startswith("mine")]

    name = ".".join(table.name())
    with Service(lake, indexers=0, memory="0", disk="0") as cold, ThreadPoolExecutor() as pool:
        cold.catch_up(table)
        lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "parquet$"}])
        try:
            rows = pool.submit(by_python if client == "python" else by_shell, cold.urls)
            cold.nodes[eventually(miner)[0]].kill()
        finally:
            lake.store("faults", [])
        assert rows.result()["frame_id"].to_pylist() == expected_ids(table)


@pytest.mark.parametrize("start", ["fork", "spawn"])
def test_the_workers_of_a_data_loader_give_each_clip_once(handle, tmp_path, start):
    mined = handle.mine(**ASKED, window=WINDOW, select=["frame_id", "force"])
    script = f"""
import json, torch, training_set
clips = training_set.Clips({str(tmp_path / "set.arrow")!r}, ["frame_id", "_clip"])
loader = torch.utils.data.DataLoader(
    clips, batch_size=8, shuffle=True, num_workers=3, collate_fn=training_set.padded,
    multiprocessing_context={start!r},
)
seen = [
    [batch["_clip"][at, 0].item(), batch["frame_id"][at, :length].tolist()]
    for batch in loader
    for at, length in enumerate(batch["length"])
]
print(json.dumps(sorted(seen)))
"""
    with pa.ipc.new_file(tmp_path / "set.arrow", mined.to_arrow().schema) as file:
        file.write(mined.to_arrow())
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "clients" / "python" / "examples")}
    seen = subprocess.check_output([torch_python(), "-c", script], env=environment)
    clips = duckdb.sql("SELECT _clip, list(frame_id ORDER BY frame_id) FROM mined GROUP BY 1")
    assert json.loads(seen) == sorted(map(list, clips.fetchall()))


def test_the_dataset_refuses_what_a_tensor_would_make_up(tmp_path):
    """W152."""
    columns = {"_clip": [0, 1], "whole": [[1, 2], [3, 4]], "label": [1, None]}
    columns |= {"vector": [[1.0], None], "element": [[1], [None]], "short": [[1.0], []]}
    with pa.ipc.new_file(tmp_path / "set.arrow", pa.table(columns).schema) as file:
        file.write(pa.table(columns))
    script = f"""
import contextlib, training_set
for name in {list(columns)}:
    with contextlib.suppress(ValueError):
        training_set.Clips({str(tmp_path / "set.arrow")!r}, [name])
        print(name)
"""
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "clients" / "python" / "examples")}
    taken = subprocess.check_output([torch_python(), "-c", script], env=environment, text=True)
    assert taken.split() == ["_clip", "whole"]


def test_a_lost_reply_of_the_store_does_not_end_the_command(lake, service, table):
    command = ["mine", ".".join(table.name()), f"--url={service.urls[0]}", *FLAGS]
    cut = {"fault": "cut_short", "methods": ["POST"], "key": "cut.parquet", "times": 1}
    lake.store("faults", [cut])
    lake.lakepin(*command, "--output=s3://lake/sets/cut.parquet")
    lake.store("faults", [])
    written = pq.read_table(lake.objects / "sets" / "cut.parquet")
    assert written["frame_id"].to_pylist() == expected_ids(table)


def test_pandas_gets_uuids_within_lists_and_structs(lake, service):
    key = uuid.UUID(int=8)
    keys = pa.array([key.bytes], pa.uuid())
    lists = pa.ListArray.from_arrays([0, 1], keys)
    rows = pa.table({"id": [1], "keys": lists, "of": pa.StructArray.from_arrays([keys], ["key"])})
    service.index(lake.create_table("db.keyed", rows), "--filter=id")
    frame = lakepin.Client(service.urls).table("db.keyed").search().to_pandas()
    assert (frame["id"][0], frame["keys"][0], frame["of"][0]) == (1, [key], {"key": key})
