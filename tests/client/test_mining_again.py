"""A mined set comes back with the same rows, or with the reason why it cannot (W228)."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Refused, eventually, mining, vectors

import lakepin

CONSENTS = True
ROWS, TABLE = 60_000, "robots.noise"
WINDOW = {"by": "episode", "order": "id", "around": 1}
KINDS = {
    "plain": {},
    "apart": {"min_separation": 0.6, "window": WINDOW},
    "distinct": {"distinct_by": "episode", "window": WINDOW},
}


def noise(first, count):
    """No cell tells much of its vectors, so a ranking misses some by the segments' layout."""
    ids = np.arange(first, first + count)
    values = np.random.default_rng(first).normal(size=(count, 96)).astype(np.float32)
    notes = np.where(ids % 3, "cup", "lid")
    return pa.table({"id": ids, "episode": ids // 5, "notes": notes, "embedding": vectors(values)})


@pytest.fixture(scope="module")
def table(lake, service):
    table = lake.create_table(TABLE, noise(0, ROWS))
    service.index(table, "--vector=embedding", "--text=notes", "--filter=id,episode")
    return table


@pytest.fixture(scope="module")
def handle(service, table):
    return lakepin.Client(service.urls).table(TABLE)


@pytest.fixture(scope="module")
def shell(lake, service, table):
    def shell(*flags, command="mine", **options):
        return lake.lakepin(command, TABLE, f"--url={service.urls[0]}", *flags, **options)

    return shell


@pytest.fixture(scope="module")
def changed(lake, service, table, handle):
    """For each kind, a set whose question has other hits since the index got other segments."""

    def ask(kind, key):
        return handle.mine(like=f"id = {key}", limit=2000, select=["id"], **KINDS[kind])

    sets = {(kind, key): ask(kind, key) for kind in KINDS for key in range(24)}
    lake.lakepin("index", "alter", TABLE, "--max-segment-rows=10000", "--wait")
    eventually(lambda: all(service.status(table, n)["segments"] >= 6 for n in range(3)))

    def first_changed(kind):
        earlier = ((key, sets[kind, key]) for key in range(24))
        return next(it for key, it in earlier if ask(kind, key).to_list() != it.to_list())

    return {kind: first_changed(kind) for kind in KINDS}


@pytest.mark.parametrize("kind", KINDS)
def test_the_same_request_is_refused_once_it_has_other_hits(
    service, handle, shell, changed, tmp_path, kind
):
    changed[kind].to_parquet(tmp_path / "set.parquet")
    request = pq.read_metadata(tmp_path / "set.parquet").metadata[b"mine"]
    (tmp_path / "request.json").write_bytes(request)
    cause = "reading: the ranking is approximate"
    with pytest.raises(lakepin.BadRequest, match=cause):
        handle.mine(**changed[kind].query)
    with pytest.raises(Refused, match=cause):
        mining.mine(service, TABLE, **json.loads(request))
    done = shell(f"--request={tmp_path}/request.json", "-o", tmp_path / "a.parquet", check=False)
    assert done.returncode == 2 and cause in done.stderr and not (tmp_path / "a.parquet").exists()
    # Another question is not held to those hits.
    assert len(handle.mine(**changed[kind].query | {"limit": 7, "window": None})) == 7


@pytest.mark.parametrize("kind", KINDS)
def test_a_repeat_finds_the_files_own_hits(handle, shell, changed, tmp_path, kind):
    first, second, third = (tmp_path / f"{number}.parquet" for number in range(3))
    export = changed[kind].to_parquet(first)
    assert lakepin.Export.read(first) == export
    shell(f"--repeat={first}", "-o", second)
    assert handle.repeat(second, third).rows == export.rows
    for path in (second, third):
        assert pq.read_table(path).to_pylist() == changed[kind].to_list()
    shell(f"--repeat={third}", "--select=episode,id", "-o", third)
    assert pq.read_table(third).drop_columns("episode").to_pylist() == changed[kind].to_list()


@pytest.fixture(scope="module")
def join(lake, service):
    episodes = pa.table({"episode": np.arange(ROWS // 10), "site": np.arange(ROWS // 10) % 7})
    service.index(lake.create_table("robots.sites", episodes), "--filter=episode,site")
    return ["--join=ep=robots.sites:episode", "--select=id,ep.site"]


@pytest.mark.parametrize("kind", KINDS)
def test_w606_a_join_adds_columns_to_the_same_rows(handle, shell, changed, join, tmp_path, kind):
    first, second, third = (tmp_path / f"{number}.parquet" for number in range(3))
    changed[kind].to_parquet(first)
    shell(f"--repeat={first}", *join, "-o", second)
    assert pq.read_table(second).drop_columns("ep.site").to_pylist() == changed[kind].to_list()
    handle.repeat(second, third)
    assert pq.read_table(third).to_pylist() == pq.read_table(second).to_pylist()
    with pytest.raises(lakepin.BadRequest, match="reading: the ranking is approximate"):
        handle.mine(**changed[kind].query, join={"ep": ("robots.sites", ["episode"])})


def test_w606_an_export_is_held_to_its_rows_whatever_it_joins(handle, shell, join, tmp_path):
    handle.export(edited := tmp_path / "hits.parquet", like="id = 1", limit=10)
    pq.write_table(pq.read_table(edited).slice(1), edited)
    done = shell(f"--repeat={edited}", *join, command="search", check=False)
    assert done.returncode == 2 and "edited" in done.stderr


@pytest.mark.parametrize(
    ("recorded", "flag", "ids"),
    [
        ({"before": 1, "after": 2}, "--window-before=0", [7, 8, 9]),
        ({"before": 1, "after": 2}, "--window-after=0", [6, 7]),
        ({"around": 1}, "--window-before=2", [5, 6, 7, 8]),
        ({"before": 2, "after": 0}, "--window=1", [6, 7, 8]),
    ],
)
def test_w606_a_flag_replaces_only_its_own_side(handle, shell, tmp_path, recorded, flag, ids):
    window, path = {"by": "episode", "order": "id"} | recorded, tmp_path / "set.parquet"
    handle.mine(filter="id = 7", window=window).to_parquet(path)
    shell(f"--repeat={path}", flag, "-o", path)
    assert pq.read_table(path)["id"].to_pylist() == ids


@pytest.mark.parametrize("has_changed", [False, True])
def test_an_edited_file_is_refused(handle, shell, changed, tmp_path, has_changed):
    mined = changed["plain"] if has_changed else handle.mine(like="id = 1", window=WINDOW)
    mined.to_parquet(edited := tmp_path / "set.parquet")
    pq.write_table(pq.read_table(edited).slice(1), edited)
    with pytest.raises(lakepin.BadRequest, match="edited"):
        handle.repeat(edited, again := tmp_path / "again.parquet")
    done = shell(f"--repeat={edited}", "-o", again, check=False)
    assert done.returncode == 2 and "edited" in done.stderr and not again.exists()


def test_among_serves_only_the_question_that_gave_those_hits(service, changed):
    request = {"vector": {"like": "id = 1"}, "among": {"a.parquet": [1]}}
    for more in [{}, {"reading": changed["plain"].reading}, {"exact": True}]:
        with pytest.raises(Refused, match="among: it repeats"):
            mining.mine(service, TABLE, **request, **more)


def test_each_command_says_which_one_repeats_a_file(shell, tmp_path):
    for writer, other in [("mine", "search"), ("search", "mine")]:
        shell("-o", tmp_path / "a.parquet", command=writer)
        flags = [f"--repeat={tmp_path}/a.parquet", "-o", tmp_path / "b.parquet"]
        done = shell(*flags, command=other, check=False)
        assert done.returncode == 2 and f"`lakepin {writer} --repeat`" in done.stderr


@pytest.mark.parametrize("command", ["search", "mine"])
def test_both_commands_write_and_repeat_in_the_store(lake, shell, handle, command):
    """B230."""
    shell("--text=lid", f"--output=s3://lake/{command}/a.parquet", command=command)
    flags = [f"--repeat=s3://lake/{command}/a.parquet", f"--output=s3://lake/{command}/b.parquet"]
    shell(*flags, command=command)
    first, second = (pq.read_table(lake.objects / command / f"{it}.parquet") for it in "ab")
    assert first == second and len(first) == 10
    with pytest.raises(lakepin.BadRequest, match="not on this machine"):
        handle.export("s3://lake/hits.parquet")


def test_a_set_that_is_refused_leaves_no_tag(table, shell, tmp_path):
    for wrong in [
        ["--window=1", "--window-by=notes", "--window-order=id"],
        ["--limit=2000000"],
        ["--like=id < 0"],
        ["--like=id = 1", "--text=cup", "--rank=fusion"],
    ]:
        done = shell(*wrong, "--keep=wrong", "-o", tmp_path / "a.parquet", check=False)
        assert done.returncode == 2 and "wrong" not in table.refresh().refs()


@pytest.mark.parametrize("command", ["search", "mine"])
def test_without_consent_to_commit_keep_is_refused_before_any_row_is_read(
    lake, service, tmp_path, command
):
    table = lake.create_table(name := f"robots.unasked_{command}", noise(0, 100))
    service.index(table, "--filter=id")
    lake.lakepin("index", "commits", name, "off")
    flags = [f"--url={service.urls[0]}", "--limit=100", "--keep=v1", "-o", tmp_path / "a.parquet"]
    # Whoever reads a row would wait for longer than this test does.
    lake.store("faults", [{"fault": "stall", "stall_ms": 600_000, "key": "parquet$"}])
    try:
        done = lake.lakepin(command, name, *flags, check=False, timeout=50)
    finally:
        lake.store("faults", [])
    assert done.returncode != 0 and f"index commits {name} on" in done.stderr
    assert "v1" not in table.refresh().refs() and not (tmp_path / "a.parquet").exists()


def test_a_kept_set_is_repeated_after_an_overwrite_and_an_alter(lake, service, tmp_path):
    table = lake.create_table("robots.kept", noise(0, 20_000))
    service.index(table, "--vector=embedding", "--filter=id,episode")
    command = ["mine", "robots.kept", f"--url={service.urls[0]}"]
    flags = ["--like=id = 1", "--limit=12000", "--window=1", "--window-by=episode"]
    lake.lakepin(*command, *flags, "--window-order=id", "--keep=v1", "-o", tmp_path / "a.parquet")
    kept = table.refresh().current_snapshot().snapshot_id
    assert table.refs()["v1"].snapshot_id == kept
    table.overwrite(noise(20_000, 100))
    lake.lakepin("index", "alter", "robots.kept", "--metric=l2", "--wait")
    service.catch_up(table)
    lake.lakepin(*command, f"--repeat={tmp_path}/a.parquet", "-o", tmp_path / "b.parquet")
    handle = lakepin.Client(service.urls).table("robots.kept")
    handle.repeat(tmp_path / "a.parquet", tmp_path / "c.parquet")
    first, *others = (pq.read_table(tmp_path / f"{it}.parquet") for it in "abc")
    assert others == [first, first] and len(first) > 12_000
