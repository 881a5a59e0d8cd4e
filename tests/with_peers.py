"""Runs a command, such as `cargo test`, with the outside peers that the Rust tests can use."""

import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack

import pytest
from harness.clouds import AZURE_LAKE, azurite, google_variables, hive, moto
from harness.lake import aws_variables
from harness.outside import SKIPS_FAIL, minio, outside_data, postgres
from harness.rest import RestCatalog
from pyiceberg.catalog import load_catalog


def spark_tables(_):
    return {"LAKEPIN_TEST_DATA": str(outside_data("."))}


def pyiceberg(_):
    return {"LAKEPIN_TEST_PYTHON": sys.executable}


def postgres_catalog(peers):
    return {"LAKEPIN_TEST_POSTGRES": peers.enter_context(postgres())}


def rest_catalog(peers):
    folder = peers.enter_context(tempfile.TemporaryDirectory())
    catalog = load_catalog("rest", uri=f"sqlite:///{folder}/catalog.db")
    return {"LAKEPIN_TEST_REST": peers.enter_context(RestCatalog(catalog).serving())}


def s3_server(peers):
    return {"LAKEPIN_TEST_S3": "s3://lake/tests"} | aws_variables(peers.enter_context(minio()))


def glue_and_google(peers):
    endpoint = peers.enter_context(moto())
    glue = {"LAKEPIN_TEST_GLUE": "glue://", "AWS_ENDPOINT_URL_GLUE": endpoint}
    google = {"LAKEPIN_TEST_GCS": "gs://lake/tests"} | google_variables(endpoint)
    return aws_variables(endpoint) | glue | google


def hive_catalog(peers):
    return {"LAKEPIN_TEST_HIVE": peers.enter_context(hive())}


def azure_server(peers):
    connection = {"AZURE_STORAGE_CONNECTION_STRING": peers.enter_context(azurite())}
    return {"LAKEPIN_TEST_AZURE": f"{AZURE_LAKE}/tests"} | connection


def main(command):
    clouds = ("AWS_", "AZURE_", "GOOGLE_")
    environment = {name: text for name, text in os.environ.items() if not name.startswith(clouds)}
    environment["AWS_EC2_METADATA_DISABLED"] = "true"
    skipped = []
    with ExitStack() as peers:
        catalogs = (postgres_catalog, rest_catalog, hive_catalog, glue_and_google)
        for start in (spark_tables, pyiceberg, *catalogs, s3_server, azure_server):
            try:
                environment |= start(peers)
            except pytest.skip.Exception as reason:
                skipped.append(f"SKIPPED the Rust tests of {start.__name__}: {reason}")
        status = subprocess.run(command, env=environment).returncode
    print(*skipped, sep="\n")
    return status or int(SKIPS_FAIL and bool(skipped))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
