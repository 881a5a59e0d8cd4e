"""A table and requests that were not written with lakepin in mind."""

import csv
import io
import json
import subprocess
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import LAKEPIN

CONSENTS = True
TABLE = "Acme.eu.My Products"
PRICE = "price, net"
NAMES = ["=1+1", "@home", "007", "", None]


@pytest.fixture(scope="module")
def table(lake, service):
    rows = {
        "ID": range(5),
        "名前": NAMES,
        "Body Text": ["red chair", "blue chair", "red table", "lamp", None],
        PRICE: pa.array(map(Decimal, ["-1.5", "0", "1", "2", "3"]), pa.decimal128(9, 1)),
        "emb.64": pa.array([[n, 1.0] for n in range(5)], pa.list_(pa.float64(), 2)),
        "_score": [7] * 5,
        "other model": pa.array([[0.5]] * 5, pa.list_(pa.float32())),
    }
    table = lake.create_table(TABLE, pa.table(rows))
    columns = ["--vector=emb.64", "--metric=l2", "--text=body text,名前", f'--filter=id,"{PRICE}"']
    service.index(table, *columns)
    return table


@pytest.fixture
def search(lake, service, table):
    url = f"--url={service.urls[0]}"
    return lambda *flags, **options: lake.lakepin("search", TABLE, url, *flags, **options)


def test_the_default_select_leaves_out_vectors_that_are_not_indexed(service, table):
    row = service.search(table, limit=1)["hits"][0]["row"]
    assert list(row) == ["ID", "名前", "Body Text", PRICE, "_score"]


def test_null_stands_for_any_absent_field(service, table):
    schemas = service.http.get(f"{service.urls[0]}/openapi.json").json()["components"]["schemas"]
    nulls = dict.fromkeys(schemas["SearchRequest"]["properties"]) | {"deadline_ms": 60_000}
    assert len(nulls) >= 16 and "required" not in schemas["SearchRequest"]
    assert service.search(table, **nulls) == service.search(table)


def test_an_id_may_be_an_integer_and_a_whole_number_a_float(service, table):
    snapshot_id = table.current_snapshot().snapshot_id
    answer = service.search(table, snapshot={"exact": snapshot_id, "ref": None}, limit=2.0)
    assert (answer["snapshot"]["id"], len(answer["hits"])) == (str(snapshot_id), 2)


def test_csv_keeps_text_from_a_spreadsheet_and_tells_empty_from_null(search):
    lines = search(f'--select=名前,"{PRICE}"', "--format=csv").stdout.splitlines()
    starts = [
        f'"名前","{PRICE}",',
        '"\'=1+1",-1.5,',
        '"\'@home",0.0,',
        '"007",1.0,',
        '"",2.0,',
        ",3.0,",
    ]
    assert [line[: len(start)] for line, start in zip(lines, starts, strict=True)] == starts


def test_raw_csv_has_text_as_the_table_has(search):
    lines = search("--select=名前", "--format=raw-csv").stdout.splitlines()
    assert [line.split(",")[0] for line in lines[1:]] == ['"=1+1"', '"@home"', '"007"', '""', ""]
    for form, header in [("raw-csv", '"-n"'), ("csv", '"\'-n"')]:
        assert search("--aggregate=-n=count(*)", f"--format={form}").stdout == f"{header}\n5\n"


def test_csv_without_hits_has_the_same_header(search):
    some, none = (search(f"--filter=id < {n}", "--select=*", "--format=csv") for n in (2, 0))
    assert list(csv.reader(io.StringIO(none.stdout))) == [
        next(csv.reader(io.StringIO(some.stdout)))
    ]


def test_an_export_keeps_a_column_that_is_named_like_its_own(search, tmp_path):
    search("--vector=[[0, 1]]", "--limit=2", "--output", tmp_path / "hits.parquet")
    hits = pq.read_table(tmp_path / "hits.parquet").to_pydict()
    assert (hits["_score"], hits["__score"]) == ([7, 7], [0, 1])


def test_a_flag_replaces_only_its_own_field_of_a_request(search):
    request = json.dumps({"text": {"column": "Body Text", "query": "red"}, "select": ["ID"]})
    found = search("--request=-", "--text=lamp", "--format=jsonl", input=request)
    assert json.loads(found.stdout)["row"] == {"ID": 3}


def test_files_from_windows_are_read(search, service, tmp_path):
    vector, request = tmp_path / "vector.json", tmp_path / "request.json"
    vector.write_text("[3, 1]\r\n", "utf-8-sig")
    request.write_text('{"limit": 1, "deadline_ms": 60000}\r\n', "utf-8-sig")
    found = search("--vector", vector, "--request", request, "--format=jsonl")
    assert json.loads(found.stdout)["row"]["ID"] == 3
    sent = service.http.post(f"{service.urls[0]}/v1/tables/{TABLE}/search", request.read_bytes())
    assert len(sent.json()["hits"]) == 1


@pytest.mark.parametrize(
    ("flags", "named"),
    [
        (["--all", "--limit=0"], "--limit"),
        (["--output=hits.xlsx"], "--format"),
        (["--text-column=名前"], "--text"),
    ],
)
def test_flags_that_cannot_work_are_refused(search, tmp_path, flags, named):
    done = search(*flags, check=False, cwd=tmp_path)
    assert done.returncode == 2 and named in done.stderr


def test_an_empty_variable_is_an_unset_one(lake, service, table):
    empty = dict.fromkeys(["LAKEPIN_LIMIT", "LAKEPIN_THREADS", "LAKEPIN_TLS_CERT"], "")
    command = [LAKEPIN, "search", TABLE, f"--url={service.urls[0]}", "--format=jsonl"]
    assert len(subprocess.check_output(command, env=lake.environment | empty).splitlines()) == 5


def test_a_stray_value_turns_no_flag_on(lake, table):
    def keep(value, *flags):
        command = [LAKEPIN, "keep", TABLE, "paper", *flags]
        environment = lake.environment | {"LAKEPIN_RELEASE": value}
        return subprocess.run(command, env=environment, capture_output=True).returncode

    assert [keep(value) for value in ("", "no", "0.3.0", '"false"', "True")] == [0, 2, 2, 2, 2]
    assert "paper" in table.refresh().refs()
    assert keep("0.3.0", "--release") == 0 and "paper" not in table.refresh().refs()


@pytest.mark.parametrize(
    ("variable", "value", "words"),
    [
        ("LAKEPIN_TEXT", "notes", ["search", TABLE]),
        ("LAKEPIN_FILTER", "id", ["index", "alter", TABLE, "--max-segment-rows=1000"]),
        ("LAKEPIN_PURGE", "true", ["index", "drop", TABLE]),
    ],
)
def test_a_variable_that_would_change_a_command_is_refused(
    lake, service, table, tmp_path, variable, value, words
):
    (tmp_path / "stray.env").write_text(f"{variable}={value}")
    environment = lake.environment | {"LAKEPIN_URL": service.urls[0]}
    for flags, stray in [([], {variable: value}), ([f"--env-file={tmp_path}/stray.env"], {})]:
        command = [LAKEPIN, *words, *flags]
        done = subprocess.run(command, env=environment | stray, capture_output=True, text=True)
        assert done.returncode == 2 and f"{variable} is set, but" in done.stderr


def test_a_wrong_catalog_name_is_told_the_right_one(lake, table):
    done = lake.lakepin("doctor", TABLE, "--catalog-name=shop", check=False)
    assert done.returncode == 3 and '--catalog-name to one of ["default"]' in done.stderr


def test_a_suggested_command_can_be_pasted(lake, table):
    assert "--ref 'set one'" in lake.lakepin("keep", TABLE, "set one").stdout
    lake.create_table("Acme.eu.Not Yet", pa.table({"id": [1]}))
    assert "index create 'Acme.eu.Not Yet' --" in lake.lakepin("doctor", "Acme.eu.Not Yet").stdout
