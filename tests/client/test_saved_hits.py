"""Hits that are saved to another table keep each value under its name."""

import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import lakepin

# In another order than the table's, so that a new table numbers each field differently.
SELECT = ["boxes", "by_camera", "pose", "label", "key", "clip"]
ROW = {
    "clip": "clip-7",
    "label": "cart",
    "pose": {"x": 1.0, "y": 2.0, "z": 3.0},
    "by_camera": [("top", {"near": 4, "far": 5})],
    "boxes": [{"width": 6, "height": 7}],
    "key": uuid.UUID(int=8),
}


@pytest.fixture(scope="module")
def handle(lake, service):
    ranges = pa.map_(pa.string(), pa.struct({"near": pa.int64(), "far": pa.int64()}))
    columns = {name: [value] for name, value in ROW.items()}
    columns["by_camera"] = pa.array(columns["by_camera"], ranges)
    columns["key"] = pa.array([ROW["key"].bytes], pa.binary(16)).cast(pa.uuid())
    service.index(lake.create_table("robots.clips", pa.table(columns)), "--filter=clip")
    return lakepin.Client(service.urls).table("robots.clips")


@pytest.mark.parametrize("route", ["search", "batch"])
def test_answers_are_appended_by_name(lake, handle, route):
    found = handle.batch([{}], select=SELECT) if route == "batch" else handle.search(select=SELECT)
    saved = lake.create_table(f"saved.{route}", found.to_arrow().select(SELECT))
    assert saved.scan().to_arrow().to_pylist() == [ROW]
    assert b"field_id" not in found.to_arrow().schema.serialize().to_pybytes()


@pytest.mark.parametrize("route", ["python", "shell"])
def test_exports_are_imported_by_name(lake, service, handle, route, tmp_path):
    path = tmp_path / "hits.parquet"
    if route == "python":
        handle.export(path, select=SELECT)
    else:
        flags = [f"--url={service.urls[0]}", f"--select={','.join(SELECT)}", f"--output={path}"]
        lake.lakepin("search", handle.name, *flags)
    saved = lake.create_table(f"saved.{route}", pq.read_table(path).slice(0, 0))
    location = f"{saved.location()}/data/hits.parquet"
    with saved.io.new_output(location).create() as file:
        file.write(path.read_bytes())
    saved.add_files([location])
    service.index(saved, "--filter=label")
    served = lakepin.Client(service.urls).table(f"saved.{route}")
    for rows in saved.scan(), served.search(filter="label = 'cart'", select=SELECT):
        assert rows.to_arrow().select(SELECT).to_pylist() == [ROW]
