"""The permissions in deploy/policies and docs/operations.md suffice, on MinIO and PostgreSQL."""

import re
import subprocess

import pytest
import sqlalchemy
from changes.catalogs import stop
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.lake import ACCESS_KEY, REGION, SECRET_KEY
from harness.outside import minio, postgres, program
from harness.processes import REPOSITORY

GRANTS = {"query": "SELECT", "indexer": "SELECT, UPDATE"}


def variables_of(role, lake):
    """Temporary keys that have only the role's policy, and a database user with only its grants."""
    form = ["Action=AssumeRole", "Version=2011-06-15", f"Policy@deploy/policies/{role}.json"]
    signed = ["--aws-sigv4", f"aws:amz:{REGION}:sts", "--user", f"{ACCESS_KEY}:{SECRET_KEY}"]
    fields = [word for field in form for word in ("--data-urlencode", field)]
    command = [program("curl"), "--silent", "--fail", *signed, *fields, f"{lake.endpoint}/"]
    keys = subprocess.check_output(command, cwd=REPOSITORY, text=True)
    with lake.catalog.engine.begin() as database:
        database.execute(sqlalchemy.text(f"CREATE USER {role}"))
        database.execute(sqlalchemy.text(f"GRANT {GRANTS[role]} ON iceberg_tables TO {role}"))
    return {
        "AWS_ACCESS_KEY_ID": re.search("<AccessKeyId>(.+?)<", keys)[1],
        "AWS_SECRET_ACCESS_KEY": re.search("<SecretAccessKey>(.+?)<", keys)[1],
        "AWS_SESSION_TOKEN": re.search("<SessionToken>(.+?)<", keys)[1],
        "LAKEPIN_CATALOG": lake.catalog_uri.replace("//lake@", f"//{role}@"),
    }


@pytest.fixture
def lake(tmp_path):
    with minio() as endpoint, postgres() as uri:
        with Lake(tmp_path, endpoint=endpoint, catalog_uri=uri, commits=True) as lake:
            yield lake


def test_each_role_does_its_work_with_the_least_permissions(lake):
    table = lake.create_table("robots.frames", frames(0, 2000), location="s3://lake/robots/frames")
    query, indexer = variables_of("query", lake), variables_of("indexer", lake)
    lake.environment |= indexer
    with Service(lake, nodes=0), Service(lake, nodes=2, indexers=0, **query) as nodes:
        nodes.index(table, *FRAME_INDEX)
        table.delete("frame_id < 100")
        nodes.catch_up(table)
        lake.lakepin("keep", "robots.frames", "set")
        like = {"like": "frame_id = 1001"}
        assert len(nodes.search(table, vector=like, snapshot={"ref": "set"})["hits"]) == 10
        assert "takes conditional writes" in lake.lakepin("doctor", "robots.frames").stdout

        lake.environment |= query
        assert "passed" in lake.lakepin("verify", "robots.frames").stdout
        assert "cannot write" in lake.lakepin("doctor", "robots.frames").stdout
        assert lake.lakepin("keep", "robots.frames", "other", check=False).returncode != 0

        lake.environment |= indexer
        lake.lakepin("index", "drop", "robots.frames", "--force", "--purge")
        eventually(lambda: not nodes.http.get(f"{nodes.urls[0]}/v1/tables").json()["tables"])


def test_an_indexer_that_may_only_read_the_catalog_leaves_the_table_alone(lake):
    table = lake.create_table("robots.frames", frames(0, 500), location="s3://lake/robots/frames")
    query, indexer = variables_of("query", lake), variables_of("indexer", lake)
    lake.environment |= indexer | {"LAKEPIN_CATALOG": query["LAKEPIN_CATALOG"]}
    with Service(lake, nodes=0) as indexers, Service(lake, nodes=2, indexers=0, **query) as nodes:
        nodes.index(table, *FRAME_INDEX)
        table.delete("frame_id < 100")
        written = table.metadata_location
        nodes.catch_up(table)
        assert nodes.search(table, count=True)["count"] == 400
        lake.lakepin("index", "drop", "robots.frames")
        eventually(lambda: not nodes.http.get(f"{nodes.urls[0]}/v1/tables").json()["tables"])
        stop(indexers.indexers[0])
        lake.lakepin("index", "drop", "robots.frames", "--purge", "--unwitnessed")
        assert table.refresh().metadata_location == written and list(table.refs()) == ["main"]
