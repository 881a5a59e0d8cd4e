"""What either client writes of a row picks that row again as an example."""

import json
import uuid
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from harness import vectors

import lakepin

NAMES = ["-a", "=b", "'@c", "d", "'-e", "-e"]


@pytest.fixture(scope="module")
def handle(lake, service):
    keys = pa.array([uuid.UUID(int=n).bytes for n in range(6)], pa.binary(16)).cast(pa.uuid())
    embedding = vectors(np.eye(6, dtype=np.float32))
    rows = pa.table({"id": range(6), "name": NAMES, "key": keys, "embedding": embedding})
    table = lake.create_table("robots.keyed", rows)
    service.index(table, "--vector=embedding", "--filter=id,name,key")
    return lakepin.Client(service.urls).table("robots.keyed")


@pytest.fixture
def shell(lake, service, handle):
    def search(*flags, **options):
        return lake.lakepin("search", handle.name, f"--url={service.urls[0]}", *flags, **options)

    return search


def left_out(ids):
    """A search by an example gives every other row."""
    (example,) = set(range(6)) - set(ids)
    return example


def picked(handle, examples):
    results = handle.batch(examples).results.values()
    return [left_out(found.to_arrow()["id"].to_pylist()) for found in results]


def picked_in_shell(shell, path):
    pages = map(json.loads, shell(f"--batch={path}", "--format=json").stdout.splitlines())
    pages = sorted(pages, key=lambda page: page["index"])
    return [left_out(hit["row"]["id"] for hit in page["hits"]) for page in pages]


def test_hits_are_examples_whatever_columns_follow(handle, shell, tmp_path):
    batch = handle.batch([{"filter": "id = 4"}, {"filter": "id = 1"}], select=[])
    assert picked(handle, batch.to_arrow()) == [4, 1]
    assert picked(handle, batch[0].to_pandas().assign(good=True)) == [4]
    shell("--filter=id IN (1, 4)", "-o", path := tmp_path / "hits.csv")
    assert picked(handle, path) == picked_in_shell(shell, path) == [1, 4]


def test_uuids_from_polars_are_keys(handle):
    keys = handle.search(filter="id IN (2, 3)").to_polars().select("key")
    assert picked(handle, keys) == [2, 3]


def test_keys_that_look_like_formulas_come_back_from_csv(handle, shell, tmp_path):
    lines = shell("--select=name", "--format=csv").stdout.splitlines()
    header, *cells = (line.split(",")[0] for line in lines)
    (path := tmp_path / "names.csv").write_text("\n".join([header, *cells[:4]]))
    assert picked(handle, path) == picked_in_shell(shell, path) == [0, 1, 2, 3]

    # This cell stands for two names.
    path.write_text("\n".join([header, cells[5]]))
    with pytest.raises(lakepin.BadRequest):
        handle.batch(path)
    assert shell(f"--batch={path}", check=False).returncode == 6


def test_a_key_that_is_named_twice_is_refused(handle, shell, tmp_path):
    (path := tmp_path / "twice.csv").write_text("id,id\n1,2\n")
    for examples in path, pa.table([[1], [2]], names=["id", "id"]):
        with pytest.raises(lakepin.BadRequest, match="names `id` twice"):
            handle.batch(examples)
    for flags in [], ["--batch-key=id"], ["--batch-key=ID"]:
        refused = shell(f"--batch={path}", *flags, check=False)
        assert refused.returncode == 2 and "twice" in refused.stderr


def test_a_csv_key_keeps_its_white_space(lake, service, tmp_path):
    names = ["a,b", " a,b", "a,b ", "a\r\nb", "a\nb", " "]
    rows = {"id": range(6), "name": names, " name": ["x,", "x", "", None, "y", "z"]}
    rows["embedding"] = vectors(np.eye(6, dtype=np.float32))
    rows["key"] = pa.array([uuid.UUID(int=n).bytes for n in range(6)], pa.binary(16))
    rows |= {"key": rows["key"].cast(pa.uuid()), "good": [True] * 6}
    table = lake.create_table("robots.spaced", pa.table(rows))
    service.index(table, "--vector=embedding", '--filter=id,name," name",key,good')
    handle = lakepin.Client(service.urls).table("robots.spaced")

    def shell(*flags, **options):
        return lake.lakepin("search", handle.name, f"--url={service.urls[0]}", *flags, **options)

    def check(file, text, expected):
        (path := tmp_path / file).write_bytes(text.encode())
        assert picked(handle, path) == picked_in_shell(shell, path) == expected

    check("quoted.csv", "\r\n".join(f'"{it}"' for it in ["name", *names]), [*range(6)])
    check("bare.tsv", "name\n a,b\na,b \n", [1, 2])
    check("typed.csv", f"id , good, key\n 1 , true, {uuid.UUID(int=1)} \n \n", [1])
    check("header.csv", '" name"\nx\n', [1])
    check("comma.tsv", '" name"\nx,\n', [0])
    check("empty.csv", 'id," name"\n2,""\n3,\n3,""\n', [2, 3, 3])

    # This cell stands for empty text and for null.
    (path := tmp_path / "either.csv").write_text('" name"\n""\n')
    with pytest.raises(lakepin.BadRequest):
        handle.batch(path)
    assert shell(f"--batch={path}", check=False).returncode == 6


@pytest.mark.parametrize("end", ["\n", "\r\n", "\r"])
def test_a_batch_file_gives_all_its_queries_however_it_was_saved(handle, shell, tmp_path, end):
    def saved(name, *lines):
        (path := tmp_path / name).write_bytes(end.join([*lines, ""]).encode())
        return path

    for name in "filters.txt", "filters.csv":
        path = saved(name, "id = 1 -- dropped", '{"vector": {"like": "id = 2"}}', "id = 3")
        assert picked_in_shell(shell, path) == [1, 2, 3]
    for lines in [
        ["id,name", "1,=b", "3,d"],
        ["sep=;", "id;name", "1;=b", "3;d"],
        ['\ufeff"SEP=,"', "id", "1", "3"],
        ["sep=|", "id|name", "1|=b", "3|d"],
    ]:
        path = saved("keys.csv", *lines)
        assert picked(handle, path) == picked_in_shell(shell, path) == [1, 3]


def test_a_comment_hides_no_later_line_of_a_filter(handle):
    assert len(handle.search(filter="id < 4 -- early\r\nAND id > 2 -- late\r")) == 1
    with pytest.raises(lakepin.BadRequest, match="carriage return"):
        handle.search(filter="id < 4 -- early\rAND id > 2")


def keyed_by(lake, service, name, keys):
    """A handle on a table of six rows with these `keys`, and the shell's search of it."""
    embedding = vectors(np.eye(6, dtype=np.float32))
    rows = pa.table({"id": range(6), "key": keys, "embedding": embedding})
    service.index(lake.create_table(name, rows), "--vector=embedding", "--filter=id,key")

    def shell(*flags, **options):
        return lake.lakepin("search", name, f"--url={service.urls[0]}", *flags, **options)

    return lakepin.Client(service.urls).table(name), shell


def test_a_decimal_key_is_never_rounded(lake, service, tmp_path):
    keys = [*map(Decimal, ["0", "1E-8", "-0.12", "0.13", "10", "120000000000"])]
    keys = pa.array(keys, pa.decimal128(20, 8))
    handle, shell = keyed_by(lake, service, "robots.priced", keys)
    assert picked(handle, pa.table({"key": keys})) == [*range(6)]
    path = tmp_path / "keys.csv"
    path.write_text("key\n0E-12\n100e-10\n-.12\n 0.1300000000 \n10\n120000000000.\n")
    assert picked(handle, path) == picked_in_shell(shell, path) == [*range(6)]

    path.write_text("key\n1E-9\n0.5E-8\n-0.120000001\n0.129999995\n1.2E+11\n")
    errors = handle.batch(path, skip_errors=True).errors.values()
    assert sum("is not an exact id" in str(error) for error in errors) == 5
    assert shell(f"--batch={path}", check=False).stderr.count("is not an exact id") == 5
    assert handle.search(filter="key = '0.129999995'").to_arrow()["id"].to_pylist() == [3]


def test_a_binary_key_comes_back_from_csv(lake, service, tmp_path):
    keys = [bytes([251, 239, n]) for n in range(6)]
    handle, shell = keyed_by(lake, service, "robots.hashed", keys)
    lines = shell("--select=key", "--format=csv").stdout.splitlines()
    (path := tmp_path / "keys.csv").write_text("\n".join(line.split(",")[0] for line in lines))
    assert shell(f"--batch={path}", check=False).returncode == 0
    assert picked(handle, path) == picked_in_shell(shell, path) == [*range(6)]


def test_a_key_with_a_time_picks_no_date(lake, service, tmp_path):
    keys = [date(2024, 1, day) for day in range(1, 7)]
    handle, _ = keyed_by(lake, service, "robots.dated", keys)
    (path := tmp_path / "keys.csv").write_text("key\n2024-01-02 17:30:00\n")
    assert len(handle.batch(path, skip_errors=True).errors) == 1


def test_a_key_with_a_zone_picks_no_other_instant(lake, service):
    keys = [datetime(2026, 6, 1, hour) for hour in range(6)]
    handle, _ = keyed_by(lake, service, "robots.started", keys)
    in_utc = keys[1].replace(tzinfo=UTC)
    exact = [keys[1], in_utc, np.datetime64(keys[1], "ns"), pa.scalar(keys[1])]
    assert picked(handle, [{"like": lakepin.example({"key": it})} for it in exact]) == [1] * 4
    elsewhere = in_utc.astimezone(timezone(timedelta(hours=2)))
    assert picked(handle, pa.table({"key": [elsewhere]})) == [1]
    for key in elsewhere, np.datetime64("2026-06-01T01:00:00.000000001"):
        with pytest.raises(lakepin.BadRequest, match="not an exact id"):
            handle.search(like=lakepin.example({"key": key}))


@pytest.mark.parametrize("dtype", ["str", "string", "category"])
def test_a_null_of_pandas_picks_the_row_without_a_key(lake, service, dtype):
    keys = ["nan", "<NA>", "NaT", None, "None", "a"]
    handle, _ = keyed_by(lake, service, f"robots.nulls_{dtype}", keys)
    frame = pd.DataFrame({"key": pd.Series(keys, dtype=dtype)})
    for rows in frame.to_dict("records"), [row for _, row in frame.iterrows()]:
        assert picked(handle, [{"like": lakepin.example(row)} for row in rows]) == [*range(6)]
    nulls = [pd.NaT, np.datetime64("NaT"), np.float32("nan")]
    assert picked(handle, [{"like": lakepin.example({"key": it})} for it in nulls]) == [3] * 3


def test_the_client_cuts_no_nanoseconds_from_a_key(lake, service):
    handle, _ = keyed_by(lake, service, "robots.timed", pa.array(range(6), pa.time64("us")))
    assert picked(handle, pa.table({"key": pa.array([2000], pa.time64("ns"))})) == [2]
    with pytest.raises(lakepin.BadRequest, match="not an exact id"):
        handle.batch(pa.table({"key": pa.array([2001], pa.time64("ns"))}))
