"""The main job on the clouds' catalogs and stores, each through a stand-in on loopback."""

from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from azure.storage.blob import generate_container_sas
from harness import FRAME_INDEX, Lake, Service, frames
from harness.clouds import (
    AZURE_ACCOUNT,
    AZURE_KEY,
    AZURE_LAKE,
    azure_lake,
    azurite,
    glue_lake,
    google_variables,
    hive,
    hive_lake,
    moto,
)
from harness.job import behind_rest, go_on_writing, start_the_job
from harness.metastore import Metastore
from harness.queries import check_queries


@pytest.fixture
def aws():
    with moto() as endpoint:
        yield endpoint


def race_with_writers(lake, service, table):
    """No commit of PyIceberg's is lost to one of ours, or ours to one of its."""
    before = len(table.refresh().scan(selected_fields=("frame_id",)).to_arrow())
    names = [f"set{number}" for number in range(4)]
    with ThreadPoolExecutor(len(names)) as pool:
        keeping = [pool.submit(lake.lakepin, "keep", "robots.frames", name) for name in names]
        appends = 0
        while appends < 8 or not all(keep.done() for keep in keeping):
            table.refresh().append(frames(10_000 + appends * 10, 10))
            appends += 1
        for keep in keeping:
            keep.result()
    after = len(table.refresh().scan(selected_fields=("frame_id",)).to_arrow())
    assert after == before + appends * 10 and set(names) <= set(table.refs())
    check_queries(service, table, seed=3, total=30)


def test_glue(tmp_path, aws):
    with glue_lake(tmp_path, aws) as lake:
        lake.catalog.create_namespace("robots")
        csv = {"Name": "not_iceberg", "Parameters": {"classification": "csv"}}
        lake.catalog.glue.create_table(DatabaseName="robots", TableInput=csv)
        job = start_the_job(lake)
        go_on_writing(*job)
        race_with_writers(lake, *job)
        entry = lake.catalog.glue.get_table(DatabaseName="robots", Name="frames")["Table"]
        assert entry["StorageDescriptor"]["Columns"] and entry["TableType"] == "EXTERNAL_TABLE"


def test_glue_with_few_rights(tmp_path, aws):
    with glue_lake(tmp_path, aws) as lake:
        lake.catalog.create_namespace_if_not_exists("shut")
        table = lake.create_table("shut.frames", frames(0, 1000))
        lake.environment["AWS_ACCESS_KEY_ID"] = "blind"
        done = lake.lakepin("doctor", "shut.frames", check=False)
        assert "does not list the table" in done.stdout and "glue:GetTables" in done.stderr

        lake.environment["AWS_ACCESS_KEY_ID"] = "reader"
        service = Service(lake)
        service.index(table, *FRAME_INDEX)
        assert "has refused them" in lake.lakepin("doctor", "shut.frames", "--json").stdout
        table.append(frames(1000, 500))
        check_queries(service, table, seed=1, total=30)
        assert not any(name.startswith("lakepin") for name in table.refresh().properties)


def test_glue_that_throttles_and_has_a_broken_database(tmp_path, aws):
    with glue_lake(tmp_path, aws) as lake:
        for name in ["broken", *(f"empty{number}" for number in range(30))]:
            lake.catalog.create_namespace(name)
        table = lake.create_table("robots.frames", frames(0, 500))
        lake.environment["AWS_ACCESS_KEY_ID"] = "busy"
        service = Service(lake)
        service.index(table, *FRAME_INDEX)
        check_queries(service, table, seed=1, total=10)
        done = lake.lakepin("index", "status")
        assert "robots.frames" in done.stdout and "Throttling" not in done.stderr
        assert "the source is gone" in done.stderr


@pytest.fixture
def metastore(tmp_path):
    """A lake, and the stand-in through which lakepin sees those of its tables that are added."""
    with Lake(tmp_path, commits=True) as lake, (metastore := Metastore()).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        yield lake, metastore


def test_hive_with_tables_and_a_database_that_it_does_not_show(metastore):
    lake, metastore = metastore
    metastore.add(table := lake.create_table("robots.frames", frames(0, 500)))
    service = Service(lake)
    service.index(table, *FRAME_INDEX)
    check_queries(service, table, seed=1, total=10)
    assert "insert-only" not in lake.lakepin("index", "status").stderr


def test_hive_keeps_no_lock_whose_reply_was_lost_and_gets_none_that_a_table_waives(metastore):
    lake, metastore = metastore
    waiver = {"engine.hive.lock-enabled": "false"}
    metastore.add(lake.create_table("robots.free", frames(0, 10), properties=waiver))
    lake.lakepin("index", "create", "robots.free", *FRAME_INDEX)
    assert metastore.locks_asked_for == 0
    metastore.add(lake.create_table("robots.locked", frames(0, 10)))
    metastore.loses_next_lock_reply = True
    lake.lakepin("index", "create", "robots.locked", *FRAME_INDEX)
    assert metastore.locks_asked_for and not metastore.locks


def test_a_store_that_wants_etags_without_quotes_or_matches_none(tmp_path, aws):
    with Lake(
        tmp_path, endpoint=aws, variables={"AWS_ACCESS_KEY_ID": "matchless"}, commits=True
    ) as lake:
        table = lake.create_table("robots.frames", frames(0, 500))
        done = lake.lakepin("doctor", "robots.frames", "--json", check=False)
        assert done.returncode == 7 and "no version can be published" in done.stdout

        lake.environment["AWS_ACCESS_KEY_ID"] = "ceph"
        assert (
            "takes conditional writes" in lake.lakepin("doctor", "robots.frames", "--json").stdout
        )
        service = Service(lake)
        service.index(table, *FRAME_INDEX)
        table.append(frames(500, 100))
        check_queries(service, table, seed=1, total=10)


@pytest.mark.parametrize("version", ["2.3.9", "2.3.10"])
def test_hive(tmp_path, version):
    with hive(version) as uri, hive_lake(tmp_path, uri) as lake:
        lake.catalog.create_namespace("robots", {"location": f"file://{tmp_path}/tables"})
        if version == "2.3.9":
            lake.accept("late-commits")
        job = start_the_job(lake)
        go_on_writing(*job)
        race_with_writers(lake, *job)


def test_rest_with_sigv4_and_a_token(tmp_path):
    properties = "rest.sigv4-enabled=true,rest.signing-name=glue"
    with (
        Lake(tmp_path, commits=True) as lake,
        behind_rest(lake, signed_for="glue", tokens=["hush"]),
    ):
        lake.environment["LAKEPIN_CATALOG_TOKEN"] = "hush"
        lake.create_table("a b+c.d/é", frames(0, 0))
        assert "not signed" in lake.lakepin("index", "status", check=False).stderr
        lake.environment["LAKEPIN_CATALOG_PROPERTY"] = properties
        assert "has no index" in lake.lakepin("doctor", "a b+c.d/é").stdout
        go_on_writing(*start_the_job(lake))


def test_azure(tmp_path):
    with azurite() as connection, azure_lake(tmp_path, connection) as lake:
        go_on_writing(*start_the_job(lake))
        lake.lakepin("verify", "robots.frames")
        lake.lakepin("index", "drop", "robots.frames", "--purge")


def test_azure_with_only_a_signature_that_the_catalog_vends(tmp_path):
    with azurite() as connection, azure_lake(tmp_path, connection) as lake:
        del lake.environment["AZURE_STORAGE_CONNECTION_STRING"]
        # A process that falls back on the machine's identity must ask no real metadata service.
        lake.environment["IDENTITY_ENDPOINT"] = lake.endpoint
        expiry = datetime.now(UTC) + timedelta(hours=1)
        signature = generate_container_sas(
            AZURE_ACCOUNT, "lake", AZURE_KEY, permission="racwdl", expiry=expiry
        )
        vended = {f"adls.sas-token.{AZURE_ACCOUNT}.dfs.core.windows.net": signature}
        endpoint = {"adls.endpoint": connection.partition("BlobEndpoint=")[2]}
        lake.environment["LAKEPIN_INDEX_LOCATION"] = f"{AZURE_LAKE}/tables/robots/frames/index"
        with behind_rest(lake, vended=vended, config=endpoint):
            start_the_job(lake)
            lake.lakepin("index", "drop", "robots.frames", "--purge")


def test_a_table_with_odd_names(tmp_path, aws):
    """Its keys hold `//`, its name has a dot, and its manifests are packed with bzip2."""
    settings = {"py-io-impl": "harness.clouds.LiteralKeys"}
    with Lake(tmp_path, endpoint=aws, settings=settings, commits=True) as lake:
        name, location = ("robots", "frames.v2"), "s3://lake/robots.db//frames"
        lake.catalog.create_namespace("robots")
        rows, packed = frames(0, 1000), {"write.avro.compression-codec": "bzip2"}
        table = lake.catalog.create_table(name, rows.schema, location, properties=packed)
        table.append(rows)
        service = Service(lake)
        service.index(table, *FRAME_INDEX)
        table.refresh().delete("model = 'v6'")
        check_queries(service, table, seed=1, total=30)
        lake.lakepin("index", "drop", "robots.frames.v2", "--purge")


def test_google_cloud_storage(tmp_path, aws):
    settings = {"py-io-impl": "harness.clouds.GoogleThroughS3"}
    variables = google_variables(aws) | {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    options = {"warehouse": "gs://lake/google", "settings": settings, "variables": variables}
    with Lake(tmp_path, endpoint=aws, commits=True, **options) as lake:
        go_on_writing(*start_the_job(lake))
        lake.lakepin("index", "drop", "robots.frames", "--purge")
