"""`doctor`, `verify` and `keep`, with no query node unless a test needs answers."""

import json
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from harness import FRAME_INDEX, Lake, Refused, Service, eventually, frames
from harness.job import behind_rest
from harness.processes import in_background
from pyiceberg.exceptions import ForbiddenError


def index_once(lake, name, *flags):
    """Builds an index, and leaves no indexer running."""
    with Service(lake, nodes=0):
        lake.lakepin("index", "create", name, *FRAME_INDEX, *flags, "--wait")


def doctor(lake, name, *flags):
    """The exit code, and the findings that are not ok by the name of their check."""
    done = lake.lakepin("doctor", name, "--json", *flags, check=False)
    findings = [json.loads(line) for line in done.stdout.splitlines()]
    assert findings, done.stderr
    assert all((it["remedy"] is None) == (it["level"] == "ok") for it in findings)
    # A busy machine makes these two slow.
    timed = {("store", "warning"), ("catalog", "warning")}
    odd = [it for it in findings if it["level"] != "ok" and (it["check"], it["level"]) not in timed]
    return done.returncode, {it["check"]: it["finding"] for it in odd}


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def test_doctor_follows_an_index_from_absent_to_healthy(lake):
    lake.create_table("robots.frames", frames(0, 4000, dimensions=256))
    assert doctor(lake, "robots.frames") == (0, {"indexer": "the table has no index"})
    assert doctor(lake, "robots.frames", "--strict")[0] == 7
    assert lake.lakepin("doctor", "robots.absent", check=False).returncode == 3

    lake.lakepin("index", "create", "robots.frames", *FRAME_INDEX)
    code, odd = doctor(lake, "robots.frames")
    assert code == 7 and "no version is published" in odd["indexer"]

    index_once(lake, "robots.frames")
    assert doctor(lake, "robots.frames") == (0, {})
    assert not list(lake.objects.rglob("doctor-*"))

    lake.store("config", min_ms=200, max_ms=200)
    assert "remedy: run the nodes in the store's" in lake.lakepin("doctor", "robots.frames").stdout


def test_doctor_finds_an_unsafe_location_and_costly_pages(lake):
    gzip = {"write.parquet.compression-codec": "gzip"}
    table = lake.create_table("robots.frames", frames(0, 4000, dimensions=256), properties=gzip)
    index_once(lake, "robots.frames", f"--index-location={table.location()}/index")
    code, odd = doctor(lake, "robots.frames")
    assert (code, set(odd)) == (7, {"location", "pages"})
    assert (
        "compression-codec to zstd" in lake.lakepin("doctor", "robots.frames", check=False).stdout
    )

    lake.store("faults", [{"fault": "forbidden", "methods": ["PUT"]}])
    assert "cannot write" in doctor(lake, "robots.frames")[1]["writes"]


def test_doctor_tries_each_right_that_a_new_index_needs_and_leaves_nothing(lake):
    endpoint = {"s3.endpoint": lake.endpoint}
    table = lake.create_table("robots.frames", frames(0, 100), properties=endpoint)
    before = (table.properties, table.refs())
    code, odd = doctor(lake, "robots.frames")
    assert (code, set(odd)) == (0, {"indexer", "properties"})
    assert (table.refresh().properties, table.refs()) == before

    for refused, exit_code, check, finding in [
        ({"key": "_lakepin", "methods": ["PUT"]}, 7, "writes", "cannot write"),
        ({"key": "probe$", "methods": ["GET"]}, 7, "writes", "cannot read"),
        ({"key": "parquet$"}, 7, "files", "403"),
        ({"methods": ["POST", "DELETE"]}, 7, "writes", "cannot delete"),
    ]:
        lake.store("faults", [{"fault": "forbidden"} | refused])
        code, odd = doctor(lake, "robots.frames")
        assert code == exit_code and finding in odd[check], refused


def test_doctor_tells_what_a_rest_catalog_refuses(lake, monkeypatch):
    lake.create_table("robots.frames", frames(0, 100))
    commit = lake.catalog.commit_table

    def without_tags(updates):
        return tuple(update for update in updates if update.action != "set-snapshot-ref")

    def drop_tags(table, requirements, updates):
        return commit(table, requirements, without_tags(updates))

    def forbid(*_):
        raise ForbiddenError("not for this principal")

    with behind_rest(lake):
        with monkeypatch.context() as patch:
            patch.setattr(lake.catalog, "list_tables", forbid)
            code, odd = doctor(lake, "robots.frames")
        assert code == 7 and "does not list the table" in odd["listing"]
        monkeypatch.setattr(lake.catalog, "commit_table", forbid)
        lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
        assert "has refused them" in doctor(lake, "robots.frames")[1]["commits"]
        # Only a tag that stays can show that the catalog ignores it.
        monkeypatch.setattr(lake.catalog, "commit_table", drop_tags)
        with Service(lake, nodes=0):
            lake.lakepin("index", "commits", "robots.frames", "on")
            lake.lakepin("index", "create", "robots.frames", "--filter=frame_id", "--wait")
            code, odd = doctor(lake, "robots.frames")
        assert code == 0 and "tag is gone" in odd["tags"]


def test_doctor_finds_a_store_that_ignores_conditional_writes(lake):
    class Careless(BaseHTTPRequestHandler):
        def forward(self):
            del self.headers["If-None-Match"]
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            url = lake.endpoint + self.path
            reply = requests.request(self.command, url, headers=self.headers, data=body)
            self.send_response_only(reply.status_code)
            for header in reply.headers.items():
                self.send_header(*header)
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(reply.content)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    lake.create_table("robots.frames", frames(0, 100))
    index_once(lake, "robots.frames")
    with in_background(ThreadingHTTPServer(("127.0.0.1", 0), Careless)) as port:
        lake.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
        code, odd = doctor(lake, "robots.frames")
    assert code == 0 and "ignores If-None-Match" in odd["writes"]


def test_doctor_finds_lost_and_stale_tags_and_a_stopped_indexer(lake):
    table = lake.create_table("robots.frames", frames(0, 500))
    index_once(lake, "robots.frames")
    table.refresh()
    head = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_tag(head, "lakepin-pin-1-left", max_ref_age_ms=1).commit()
    assert "lakepin-pin-1-left" in doctor(lake, "robots.frames")[1]["tags"]

    for name in [name for name in table.refs() if name.startswith("lakepin-")]:
        table.manage_snapshots().remove_tag(name).commit()
    assert "tag is gone" in doctor(lake, "robots.frames")[1]["tags"]

    table.append(frames(500, 10))
    assert "has waited" in eventually(
        lambda: doctor(lake, "robots.frames")[1].get("indexer"), 60, 2
    )


def test_doctor_finds_s3_tables_and_small_files(lake):
    (lake.objects.parent / "1a2b--table-s3").mkdir()
    write = ["sandbox", "write", "robots.frames", "--location=s3://1a2b--table-s3/robots/frames"]
    lake.lakepin(*write, "--rows=2500", "--file-rows=10", "--dimensions=8")
    code, odd = doctor(lake, "robots.frames")
    assert code == 0 and "S3 Tables" in odd["s3 tables"] and "250 have under" in odd["files"]


def test_verify_passes_a_sound_index_and_names_a_damaged_one(lake):
    table = lake.create_table("robots.frames", frames(0, 3000))
    table.append(frames(3000, 3000))
    table.delete("episode_id = 7")
    assert lake.lakepin("verify", "robots.frames", check=False).returncode == 3
    index_once(lake, "robots.frames")

    report = json.loads(lake.lakepin("verify", "robots.frames", "--json").stdout)
    assert report["snapshot"] == str(table.current_snapshot().snapshot_id)
    assert (report["rows"], report["problems"]) == (5950, [])
    assert {it["kind"] for it in report["recall"]} == {
        "at a row",
        "at a new or changed row",
        "between rows",
        "filtered",
        "along the axes on which rows move least",
        "at a rare sort of row, among the others",
        "a row minus its surroundings",
        "a row minus a nearby row",
        "an outlying row minus its surroundings",
        "at an outlying row, in other groups",
    }
    assert all(it["recall"] >= 0.95 and it["queries"] > 20 for it in report["recall"])

    segment = max(lake.objects.rglob("objects/*"), key=lambda file: file.stat().st_size)
    damaged = bytearray(segment.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    segment.write_bytes(damaged)
    done = lake.lakepin("verify", "robots.frames", check=False)
    assert done.returncode == 7 and segment.name in done.stdout


def test_the_parts_of_a_verify_add_up_to_the_whole(lake):
    table = lake.create_table("robots.frames", frames(0, 3000))
    table.append(frames(3000, 3000))
    index_once(lake, "robots.frames")
    verify = ["verify", "robots.frames", f"--snapshot={table.current_snapshot().snapshot_id}"]
    parts = [json.loads(lake.lakepin(*verify, f"--part={n}/3", "--json").stdout) for n in (1, 2, 3)]
    assert [sum(part[count] for part in parts) for count in ("rows", "files")] == [6000, 2]
    assert len({part["version"] for part in parts}) == 1

    assert "as 3/20" in lake.lakepin(*verify, "--part=0/3", check=False).stderr
    unknown = lake.lakepin("verify", "robots.frames", "--snapshot=-7", "--part=1/3", check=False)
    assert "no snapshot -7" in unknown.stderr


def test_verify_leaves_out_deleted_rows(lake):
    write = ["sandbox", "write", "robots.frames", "--location=s3://lake/robots/frames"]
    lake.lakepin(*write, "--rows=4000", "--dimensions=64", "--relabel", "--relabel-rows=2000")
    with Service(lake, nodes=0):
        lake.lakepin("index", "create", "robots.frames", "--vector=embedding", "--wait")
    assert "passed" in lake.lakepin("verify", "robots.frames").stdout


def test_verify_takes_awkward_names_and_values_and_an_empty_table(lake):
    vectors = pa.array([[n % 7, n % 3 - 1.0] for n in range(300)], pa.list_(pa.float64()))
    rows = pa.table({"observation.state": vectors, "order": [f"it's {n % 4}" for n in range(300)]})
    for name, content in [("robots.empty", rows[:0]), ("robots.odd", rows)]:
        lake.create_table(name, content)
        with Service(lake, nodes=0):
            columns = ['--vector="observation.state"', "--metric=dot", '--filter="order"']
            lake.lakepin("index", "create", name, *columns, "--wait")
        assert "passed" in lake.lakepin("verify", name).stdout
        assert doctor(lake, name) == (0, {})


def test_a_kept_snapshot_gives_the_same_export_after_changes_and_expiry(lake, tmp_path):
    short_lived_tags = {"history.expire.max-ref-age-ms": "1"}
    table = lake.create_table("robots.frames", frames(0, 3000), properties=short_lived_tags)
    service = Service(lake, nodes=2, LAKEPIN_HOLD_SECONDS="1")
    service.index(table, *FRAME_INDEX)
    first = table.current_snapshot().snapshot_id

    def export(*flags):
        query = ["--filter=reviewed", "--all", "--limit=500", f"--url={service.urls[0]}"]
        lake.lakepin("search", "robots.frames", *query, "-o", tmp_path / "set.parquet", *flags)
        return pq.read_table(tmp_path / "set.parquet")

    def keep(*words):
        return lake.lakepin("keep", "robots.frames", *words, check=False)

    exported = export("--keep=training")
    assert len(exported) == len(table.scan("reviewed = true").to_arrow())
    table.refresh().delete("frame_id < 1000")
    service.catch_up(table)
    assert keep("training").returncode == 2, "a name never moves"
    assert keep("training", f"--snapshot={first}").returncode == 0
    assert keep("other", "--snapshot=1234567").returncode == 3
    assert keep("main").returncode == keep("lakepin-pin-1").returncode == 2

    def holders():
        return [name for name, ref in table.refresh().refs().items() if ref.snapshot_id == first]

    eventually(lambda: holders() == ["training"])
    assert table.refs()["training"].max_ref_age_ms >= 2**63 - 2**40
    table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    assert export("--ref=training") == exported
    assert len(export()) < len(exported)
    listing = keep("--list").stdout
    assert str(first) in listing and "lakepin-" not in listing

    assert keep("training", "--release").returncode == 0
    assert keep("training", "--release").returncode == 3
    with pytest.raises(Refused, match="not_found"):
        service.search(table, snapshot={"ref": "training"})
