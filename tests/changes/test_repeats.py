"""A kept export is repeated after its snapshot has got other segments."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from changes.checks import lose_segments
from harness import kept_tag
from harness.frames import vectors, walks

import lakepin

TABLE = "robots.frames"


def changed_exports(service, folder, metric="cosine", **query):
    """Yields each export whose query gives other hits after the rebuild, and the table's handle."""
    values = walks(3000, np.random.default_rng(0))
    frames = np.arange(len(values))
    rows = {"frame_id": frames, "pair": frames // 2, "embedding": vectors(values)}
    rows["notes"] = np.where(frames % 1000, "pan", "cup")
    table = service.lake.create_table(TABLE, pa.table(rows))
    columns = "--vector=embedding", "--filter=frame_id,pair", "--text=notes"
    service.index(table, *columns, f"--metric={metric}")
    [file] = writer.locations(table)
    head = writer.commit(table, [writer.position_deletes(table, file, range(0, 300_000, 50))])
    kept_tag(service.lake, table, "paper", head)
    service.catch_up(table)
    handle = lakepin.Client(service.urls).table(TABLE)
    query |= {"ref": "paper", "select": ["frame_id"], "limit": 3000}
    aims = {folder / f"{n}.parquet": aim for n, aim in enumerate(values[::7500] + values[::-7500])}
    for path, aim in aims.items():
        handle.export(path, vector=aim, **query)
    lose_segments(service, table)
    for path, aim in aims.items():
        handle.export(fresh := folder / "fresh.parquet", vector=aim, **query)
        if not pq.read_table(fresh).equals(pq.read_table(path)):
            yield path, handle


def check_repeats(service, exports):
    assert exports
    for path, handle in exports:
        first, again = pq.read_table(path), path.with_name("again.parquet")
        shell = ["search", TABLE, f"--url={service.urls[0]}", f"--repeat={path}"]
        handle.repeat(path, again, page_rows=1000)
        assert pq.read_table(again).equals(first)
        assert lakepin.Export.read(again) == lakepin.Export.read(path)
        service.lake.lakepin(*shell, "-o", again)
        assert pq.read_table(again).equals(first)
        assert lakepin.Export.read(again).query.get("max_distance") is None
        assert len(service.lake.lakepin(*shell, "--format=jsonl").stdout.splitlines()) == 3000


@pytest.mark.parametrize("query", [{}, {"metric": "dot", "distinct_by": "pair"}], ids=str)
def test_an_approximate_export_is_repeated_after_a_rebuild(own_service, tmp_path, query):
    service = own_service(nodes=1)
    check_repeats(service, exports := [*changed_exports(service, tmp_path, **query)][:3])
    path, handle = exports[0]
    pq.write_table(pq.read_table(path).slice(1), path)
    with pytest.raises(lakepin.BadRequest, match="are not the export's 2999"):
        handle.repeat(path, tmp_path / "again.parquet")
    shell = ["search", TABLE, f"--url={service.urls[0]}", f"--repeat={path}"]
    assert "are not the export's 2999" in service.lake.lakepin(*shell, check=False).stderr


def test_an_approximate_fused_export_is_refused_after_a_rebuild(own_service, tmp_path):
    service = own_service(nodes=1)
    path, _ = next(changed_exports(service, tmp_path, text="cup", rank="fusion"))
    shell = ["search", TABLE, f"--url={service.urls[0]}", f"--repeat={path}"]
    refused = service.lake.lakepin(*shell, check=False)
    assert refused.returncode and "first made with --exact" in refused.stderr
