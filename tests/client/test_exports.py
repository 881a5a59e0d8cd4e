"""Either client repeats an export's rows, or refuses and names what has changed."""

import io
import json
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import LAKEPIN, Service, eventually, frames, vectors

import lakepin
from lakepin.export import Digest

CONSENTS = True
ROWS = 12_000
WITHOUT_TMPFILE = [sys.executable, Path(__file__).with_name("without_tmpfile.py")]
# It ends in the middle of the table, and moves on by a frame every 33 ms.
MOVING = "captured_at < now() - INTERVAL '{} seconds'"


@pytest.fixture
def shell(lake, service, handle):
    def search(*flags, **options):
        return lake.lakepin("search", handle.name, f"--url={service.urls[0]}", *flags, **options)

    return search


def test_an_export_is_repeated_after_the_table_has_changed(service, table, handle, shell, tmp_path):
    where = MOVING.format(int(time.time()) - 1_800_000_000 - 370)
    paths = [tmp_path / f"{number}.parquet" for number in range(4)]
    near = {"like": ["frame_id = 4", "frame_id = 70"], "unlike": "frame_id = 300"}
    handle.export(paths[0], filter=where, order_by="force", limit=10_500)
    export = handle.export(paths[1], **near, max_distance=0.5, select=["frame_id"], filter=where)
    shell("--all", f"--filter={where}", "--limit=700", "--text=cup", "-o", paths[2])
    shell("--like=frame_id = 4", "-o", paths[3])
    assert lakepin.Export.read(paths[1]) == export and export.query["like"] == near["like"]
    assert len(handle.search(**export.query, limit=10_000)) == export.rows

    table.delete("frame_id < 2000")
    service.catch_up(table)
    again = tmp_path / "again.parquet"
    for path in paths:
        written = pq.read_table(path)
        assert len(written) >= 10
        handle.repeat(path, again)
        assert pq.read_table(again).equals(written)
        shell(f"--repeat={again}", "-o", again)
        assert pq.read_table(again).equals(written)
        assert lakepin.Export.read(again).snapshot == export.snapshot


def ids_in(path):
    return pq.read_table(path)["frame_id"].to_pylist()


@pytest.fixture
def repeats(handle, shell, tmp_path):
    """Asserts that both clients repeat an export's rows, or else give this `refusal`."""

    def check(path, refusal=None):
        again = tmp_path / "again.parquet"
        again.unlink(missing_ok=True)
        if refusal:
            with pytest.raises(lakepin.BadRequest, match=refusal):
                handle.repeat(path, again)
            refused = shell(f"--repeat={path}", "-o", again, check=False)
            assert refused.returncode == 2 and refusal in refused.stderr and not again.exists()
            return
        handle.repeat(path, again)
        assert pq.read_table(again).equals(pq.read_table(path))
        shell(f"--repeat={path}", "-o", again)
        assert pq.read_table(again).equals(pq.read_table(path))

    return check


def test_a_repeat_names_the_change_to_the_index(lake, service, table, handle, repeats, tmp_path):
    worded, near, filtered = (tmp_path / f"{name}.parquet" for name in "abc")
    handle.export(worded, text="slipped")
    handle.export(near, like="frame_id = 4", max_distance=0.5)
    handle.export(filtered, filter="frame_id < 50")
    lake.lakepin("index", "alter", handle.name, "--stem=notes", "--metric=l2", "--wait")
    for node in range(len(service.urls)):
        eventually(lambda node=node: service.status(table, node)["index"]["text"][0]["stem"])
    repeats(worded, "`notes` was searched by folded words, and now by folded words, stemmed")
    repeats(near, "`embedding` was searched by cosine, and now by l2")
    repeats(filtered)


def test_a_repeat_refuses_a_new_default_column(lake, service, table, handle, repeats, tmp_path):
    handle.export(path := tmp_path / "set.parquet", text="cup")
    lake.lakepin("index", "alter", handle.name, "--text=video_uri", "--wait")
    for node in range(len(service.urls)):
        eventually(lambda n=node: service.status(table, n)["index"]["text"][0]["column"] != "notes")
    repeats(path, "first text column was `notes`, and is now `video_uri`")


def test_names_mean_in_a_repeat_what_they_meant(
    lake, service, table, handle, shell, repeats, tmp_path
):
    def rename(old, new):
        table.refresh().update_schema().rename_column(old, new).commit()
        service.catch_up(table)

    path, kept = tmp_path / "set.parquet", tmp_path / "kept.parquet"
    rename("force", "old_force")
    rename("episode_id", "force")
    handle.export(path, filter="force = 2")
    assert ids_in(path) == list(range(100, 150))
    repeats(path)
    rename("model", "version")
    repeats(path, "the table's columns have changed")
    shell("--all", "--filter=force = 2", "--keep=renamed", "-o", kept)
    assert ids_in(kept) == ids_in(path)
    repeats(kept)

    lake.lakepin("keep", handle.name, "also")
    own = lakepin.Export.read(kept).snapshot.snapshot_id
    for flag in f"--snapshot={own}", "--ref=also", f"--at-least={own}":
        shell(f"--repeat={kept}", flag, "-o", path)
        assert ids_in(path) == ids_in(kept)


def test_a_repeat_never_gives_other_rows_than_the_file_has(handle, repeats, tmp_path):
    handle.export(path := tmp_path / "set.parquet", filter="frame_id < 50")
    pq.write_table(pq.read_table(path).slice(1), path)
    repeats(path, "50 rows are not the export's 49")


@pytest.mark.parametrize("query", [{"like": "frame_id = 4", "max_distance": 2}, {"text": "cup"}])
def test_a_repeat_never_gives_other_scores_than_the_file_has(
    handle, shell, repeats, tmp_path, query
):
    handle.export(path := tmp_path / "set.parquet", **query)
    hits, again = pq.read_table(path), tmp_path / "again.parquet"

    def write(scores, order=slice(None)):
        changed = hits.set_column(hits.num_columns - 3, hits.field("_score"), [scores])
        pq.write_table(changed.take(np.arange(len(hits))[order]), path)

    scores = hits["_score"].to_numpy().copy()
    write(scores * (1 + 1e-7), order=slice(None, None, -1))
    handle.repeat(path, again)
    shell(f"--repeat={path}", "-o", again)
    scores[[0, -1]] = scores[[-1, 0]]
    write(scores)
    repeats(path, "2 of the repeat's scores are not the export's")
    assert shell(f"--repeat={path}", "--format=jsonl", check=False).returncode == 2


def test_a_repeat_stays_on_its_snapshot_if_its_name_leads_to_another(
    lake, service, table, handle, shell, repeats, tmp_path
):
    path, of_main, again = (tmp_path / f"{name}.parquet" for name in "abc")
    shell("--all", "--filter=frame_id < 50", "--keep=grasps", "-o", path)
    handle.export(of_main, filter="frame_id < 50", ref="main")
    assert handle.repeat(path, again).ref == "grasps"
    table.refresh().delete("frame_id < 20")
    service.catch_up(table)
    repeats(of_main)
    lake.lakepin("keep", handle.name, "grasps", "--release")
    repeats(path)
    lake.lakepin("keep", handle.name, "grasps")
    repeats(path)

    pq.write_table(frames(0, 1), path)
    with pytest.raises(lakepin.BadRequest, match="records no query"):
        handle.repeat(path, again)
    assert "records no query" in shell(f"--repeat={path}", check=False).stderr


@pytest.mark.parametrize("exists", [True, False])
def test_an_export_through_a_link_appears_only_when_whole(handle, shell, tmp_path, exists):
    link, file = tmp_path / "latest.parquet", tmp_path / "runs" / "1.parquet"
    file.parent.mkdir()
    link.symlink_to("middle")
    (tmp_path / "middle").symlink_to("runs/1.parquet")
    if exists:
        file.write_bytes(b"the earlier export")
        file.chmod(0o600)
    assert shell("--filter=no_such_column", "-o", link, check=False).returncode == 2
    assert [it.read_bytes() for it in file.parent.iterdir()] == [b"the earlier export"] * exists
    shell("--limit=7", "-o", link)
    assert link.is_symlink() and len(pq.read_table(file)) == 7
    assert not exists or file.stat().st_mode & 0o777 == 0o600
    handle.export(link, limit=8)
    assert link.is_symlink() and len(pq.read_table(file)) == 8


@pytest.mark.parametrize("mode", [0o600, 0o666, 0o440])
def test_an_export_keeps_the_permissions_of_the_file_that_it_replaces(
    handle, shell, tmp_path, mode
):
    (file := tmp_path / "hits.parquet").touch()
    file.chmod(mode)
    for export in lambda: handle.export(file, limit=1), lambda: shell("--limit=1", "-o", file):
        export()
        assert file.stat().st_mode & 0o777 == mode


def test_an_export_reaches_a_file_that_the_caller_holds_open(shell, tmp_path):
    with (tmp_path / "log").open("a+") as log:
        print("earlier", file=log, flush=True)
        flags = ["--limit=3", "--select=frame_id", "--format=jsonl", "-o", "/dev/stdout"]
        shell(*flags, capture_output=False, stdout=log)
        log.seek(0)
        assert len(log.readlines()) == 4


def test_a_fused_export_is_repeated_whatever_its_pages(handle, shell, repeats, tmp_path):
    path, query = tmp_path / "fused.parquet", {"like": "frame_id = 7", "text": "cup"}
    query |= {"rank": "fusion", "exact": True, "filter": "frame_id < 1500"}
    handle.export(path, **query, page_rows=200, limit=1000)
    repeats(path)
    flags = ["--like=frame_id = 7", "--text=cup", "--rank=fusion", "--filter=frame_id < 1500"]
    shell(*flags, "--exact", "--all", "--limit=300", "-o", path)
    repeats(path)

    # Earlier releases recorded no window.
    rows = pq.read_table(path)
    recorded = json.loads(rows.schema.metadata[b"query"])
    assert recorded["reading"]["text"].pop()["by"].startswith("window ")
    metadata = rows.schema.metadata | {b"query": json.dumps(recorded)}
    pq.write_table(rows.replace_schema_metadata(metadata), path)
    repeats(path, "are not the export's")


@pytest.mark.parametrize("rank", ["fusion", None])
def test_an_approximate_ranking_is_repeated_in_the_pages_of_its_export(
    lake, service, tmp_path, rank
):
    values = np.random.default_rng(0).normal(size=(40_000, 64)).astype(np.float32)
    rows = {"id": range(40_000), "note": ["cup", "lid"] * 20_000, "embedding": vectors(values)}
    name = f"robots.paged_{rank}"
    flags = ["--vector=embedding", "--text=note", "--filter=id"]
    service.index(lake.create_table(name, pa.table(rows)), *flags)
    handle, path, again = lakepin.Client(service.urls).table(name), tmp_path / "a", tmp_path / "b"
    search = ["search", name, f"--url={service.urls[0]}", "--format=parquet"]

    def check():
        written = pq.read_table(path)
        handle.repeat(path, again, page_rows=7000)
        assert pq.read_table(again).equals(written)
        lake.lakepin(*search, f"--repeat={again}", "-o", again)
        assert pq.read_table(again).equals(written)
        assert lakepin.Export.read(again).page_rows == lakepin.Export.read(path).page_rows

    for example in [9000] if rank else [9000, 10_000, 11_000]:
        query = {"like": f"id = {example}", "text": rank and "cup", "rank": rank}
        assert handle.export(path, **query, limit=310, page_rows=40 if rank else 20).rows == 310
        check()
    fused = ["--text=cup", "--rank=fusion"] if rank else []
    query = ["--like=id = 5", *fused, "--filter=id % 20 = 0"]
    lake.lakepin(*search, *query, "--all", "--limit=500", "-o", path)
    check()
    assert lakepin.Export.read(path).page_rows == 500


def test_an_export_from_a_cursor_is_repeated(table, handle, shell, repeats, tmp_path):
    path, where = tmp_path / "rest.parquet", "frame_id < 50"
    cursor = handle.search(filter=where, limit=10).next_cursor
    table.delete("frame_id < 20")
    handle.search(at_least=table)
    shell(f"--filter={where}", f"--cursor={cursor}", "--all", "-o", path)
    assert ids_in(path) == list(range(10, 50))
    repeats(path)
    assert handle.export(path, filter=where, cursor=cursor).rows == 40
    repeats(path)


def test_a_batch_on_several_snapshots_is_refused_and_keeps_none(table, handle, shell):
    old = table.current_snapshot().snapshot_id
    table.delete("frame_id = 7")
    new = handle.search(at_least=table).snapshot.snapshot_id
    choices = [{"exact": str(old)}, {"at_least": str(new)}]
    lines = "\n".join(json.dumps({"filter": "frame_id = 7", "snapshot": it}) for it in choices)
    refused = shell("--batch=-", "--keep=mixed", input=lines, check=False)
    assert refused.returncode == 2 and "one snapshot" in refused.stderr
    assert "mixed" not in table.refresh().refs()


def test_python_exports_into_a_pipe_and_an_open_file(handle, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    with subprocess.Popen(["cat", pipe], stdout=subprocess.PIPE) as reader:
        try:
            handle.export(pipe, limit=7)
            assert pipe.is_fifo()
            assert len(pq.read_table(io.BytesIO(reader.stdout.read()))) == 7
        finally:
            reader.kill()
    with (tmp_path / "held").open("w+b") as held:
        handle.export(f"/dev/fd/{held.fileno()}", limit=8)
        assert len(pq.read_table(held)) == 8


def test_an_export_needs_pages_that_hold_rows(handle, tmp_path):
    with pytest.raises(lakepin.BadRequest, match="page_rows"):
        handle.export(tmp_path / "none.parquet", page_rows=0)
    assert not any(tmp_path.iterdir())


@pytest.fixture(params=[[], WITHOUT_TMPFILE], ids=["with O_TMPFILE", "without O_TMPFILE"])
def file_system(request):
    """What goes before a command to make it see such a one."""
    return request.param


def check_no_draft(folder, file_system):
    """Only a draft with a name takes a moment to go."""
    assert file_system or not any(folder.iterdir())
    eventually(lambda: not any(folder.iterdir()))


@pytest.mark.parametrize("cause", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("send", [os.kill, os.killpg])
def test_an_interrupted_export_leaves_no_draft(tmp_path, file_system, cause, send):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        silent.settimeout(60)
        url = f"--url=127.0.0.1:{silent.getsockname()[1]}"
        command = [LAKEPIN, "search", "robots.frames", url, "-o", tmp_path / "hits.parquet"]
        # A run in the background has SIGINT ignored, and would pass that on.
        command = ["env", "--default-signal=INT", *file_system, *command]
        with subprocess.Popen(command, start_new_session=True) as export, silent.accept()[0]:
            assert any(tmp_path.iterdir()) == bool(file_system)
            send(export.pid, cause)
            assert export.wait() == -cause
    check_no_draft(tmp_path, file_system)


def test_a_python_export_that_is_terminated_leaves_no_draft(service, handle, tmp_path, file_system):
    script = """
import os, signal, sys, lakepin
url, table, path = sys.argv[1:]
# The signal comes when the draft is written, and has yet to be published.
def end(_):
    print(len(os.listdir(os.path.dirname(path))), flush=True)
    signal.raise_signal(signal.SIGTERM)
os.fsync = end
lakepin.Client([url]).table(table).export(path, limit=10)
"""
    command = [sys.executable, "-c", script, service.urls[0], handle.name, tmp_path / "a.parquet"]
    environment = os.environ | {"PYTHONPATH": os.path.dirname(lakepin.__path__[0])}
    ended = subprocess.run(
        [*file_system, *command], env=environment, stdout=subprocess.PIPE, check=False
    )
    assert (ended.returncode, int(ended.stdout)) == (-signal.SIGTERM, bool(file_system))
    check_no_draft(tmp_path, file_system)


def test_an_export_is_whole_without_o_tmpfile(service, handle, tmp_path, monkeypatch):
    search = [LAKEPIN, "search", handle.name, f"--url={service.urls[0]}", "--limit=7"]
    subprocess.run([*WITHOUT_TMPFILE, *search, "-o", tmp_path / "a.parquet"], check=True)
    monkeypatch.delattr(os, "O_TMPFILE")
    handle.export(tmp_path / "b.parquet", limit=7)
    assert [len(pq.read_table(path)) for path in tmp_path.iterdir()] == [7, 7]


def test_other_positions_with_the_same_sum_are_other_rows():
    def digest(*positions):
        found = Digest(has_scores=False)
        found.add(pa.table({"_score": [0.0, 0.0], "_file": ["a", "a"], "_position": positions}))
        return found

    assert digest(0, 3) == digest(3, 0)
    assert all(digest(n, n + 3) != digest(n + 1, n + 2) for n in range(100))


def test_a_page_within_a_distance_is_repeated(lake, service, tmp_path):
    rng = np.random.default_rng(1)
    values = rng.normal(size=(300, 32)).repeat(200, 0) + rng.normal(size=(60_000, 32)) * 0.7
    rows = pa.table({"frame_id": range(60_000), "embedding": vectors(values.astype(np.float32))})
    service.index(lake.create_table("robots.near", rows), "--vector=embedding", "--filter=frame_id")
    search, path = ["search", "robots.near", f"--url={service.urls[0]}"], tmp_path / "near.parquet"
    for frame in range(0, 60_000, 3000):
        query = [f"--like=frame_id = {frame}", "--max-distance=0.9", "--limit=1000"]
        lake.lakepin(*search, *query, "-o", path)
        lake.lakepin(*search, f"--repeat={path}", "--format=jsonl")


def test_an_export_of_no_snapshot_is_not_repeated_on_later_rows(lake, service, tmp_path):
    table = lake.create_table("robots.empty", frames(0, 1)[:0])
    service.index(table, "--filter=frame_id")
    search, path = ["search", "robots.empty", f"--url={service.urls[0]}"], tmp_path / "none.parquet"
    lake.lakepin(*search, "--all", "-o", path)
    lake.lakepin(*search, f"--repeat={path}")
    table.append(frames(0, 5))
    service.catch_up(table)
    assert "are not the export's" in lake.lakepin(*search, f"--repeat={path}", check=False).stderr


def test_wide_rows_are_repeated_in_smaller_pages(lake, service, tmp_path):
    rows = pa.table({"frame_id": range(10_000), "picture": [b"x" * 30_000] * 10_000})
    table = lake.create_table("robots.wide", rows)
    with Service(lake, nodes=1, indexers=0, memory="2GiB") as roomy:
        roomy.index(table, "--filter=frame_id")
        search, path = (
            ["search", "robots.wide", f"--url={roomy.urls[0]}"],
            tmp_path / "wide.parquet",
        )
        lake.lakepin(*search, "--select=*", "--all", "--limit=1000", "-o", path)
        lake.lakepin(*search, f"--repeat={path}", "-o", path)
    assert pq.read_metadata(path).num_rows == 10_000


def test_an_export_takes_the_longest_name_of_a_file(handle, shell, tmp_path):
    path = tmp_path / ".parquet".rjust(os.pathconf(tmp_path, "PC_NAME_MAX"), "a")
    handle.export(path, limit=7)
    assert len(pq.read_table(path)) == 7
    shell("--limit=8", "-o", path)
    assert [len(pq.read_table(path)) for path in tmp_path.iterdir()] == [8]
