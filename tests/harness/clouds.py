"""Stand-ins for the clouds' services, each on a loopback port."""

import base64
import io
import json
import os
import socket
import sys
import tempfile
from contextlib import contextmanager
from functools import cache
from pathlib import Path

import boto3
import pytest
import requests
from azure.storage.blob import ContainerClient
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from pyiceberg.io import FileIO, InputFile, OutputFile
from pyiceberg.io.pyarrow import PyArrowFileIO

from .lake import ACCESS_KEY, REGION, SECRET_KEY, Lake
from .outside import CACHE, program
from .processes import Processes, eventually, free_ports

HERE = Path(__file__).parent
NODE_PROGRAMS = CACHE / "mocks" / "node_modules" / ".bin"
AZURE_ACCOUNT, AZURE_KEY = "robots", base64.b64encode(SECRET_KEY.encode()).decode()
AZURE_LAKE = f"abfss://lake@{AZURE_ACCOUNT}.dfs.core.windows.net"


@contextmanager
def server(name, command, **variables):
    """Runs `command(folder, port)`, and gives the port once that is open."""
    port, inherited = free_ports(), {"PATH": os.environ["PATH"]}
    with tempfile.TemporaryDirectory() as folder, Processes(folder, inherited) as processes:
        child = processes.start(name, command(folder, port), **variables)

        def is_up():
            assert child.poll() is None, Path(folder, f"{name}.log").read_text()
            return socket.create_connection(("127.0.0.1", port)).close() or True

        eventually(is_up, timeout=300)
        yield port


@cache
def s3_client(endpoint):
    keys = {"aws_access_key_id": ACCESS_KEY, "aws_secret_access_key": SECRET_KEY}
    return boto3.client("s3", REGION, endpoint_url=endpoint, **keys)


@contextmanager
def moto():
    """The endpoint of Glue, STS, and a store with a bucket `lake` that is S3 and Google's."""
    script = [sys.executable, HERE / "moto_server.py"]
    with server("moto", lambda _, port: [*script, port], AWS_EC2_METADATA_DISABLED="true") as port:
        endpoint = f"http://127.0.0.1:{port}"
        s3_client(endpoint).create_bucket(Bucket="lake")
        yield endpoint


def glue_lake(folder, endpoint):
    """A `Lake` whose catalog is the Glue at `endpoint`."""
    settings = {
        "type": "glue",
        "glue.endpoint": endpoint,
        "glue.region": REGION,
        "glue.access-key-id": ACCESS_KEY,
        "glue.secret-access-key": SECRET_KEY,
    }
    variables = {"AWS_ENDPOINT_URL_GLUE": endpoint}
    lake = Lake(folder, catalog_uri="glue://", settings=settings, variables=variables, commits=True)
    lake.accept("late-commits")
    return lake


def google_variables(endpoint):
    """A service account. Its key signs its own tokens, so no server of Google's is asked."""
    key = rsa.generate_private_key(65537, 2048).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    account = {
        "client_email": "tests@lake.test",
        "private_key_id": "1",
        "private_key": key.decode(),
    }
    return {"GOOGLE_BASE_URL": endpoint, "GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(account)}


class GoogleThroughS3(PyArrowFileIO):
    """Lets PyIceberg write `gs://` locations to the stand-in, which lacks Google's JSON API."""

    def _initialize_gcs_fs(self):
        return self._initialize_s3_fs(None)


class LiteralKeys(FileIO):
    """Lets PyIceberg reach keys that hold `//`, which pyarrow refuses."""

    def new_input(self, location):
        return LiteralObject(location, self.properties["s3.endpoint"])

    new_output = new_input

    def delete(self, location):
        raise NotImplementedError


class LiteralObject(InputFile, OutputFile):
    def __init__(self, location, endpoint):
        super().__init__(location)
        self.s3, self.key = s3_client(endpoint), location.removeprefix("s3://lake/")

    def open(self, seekable=True):
        return io.BytesIO(self.s3.get_object(Bucket="lake", Key=self.key)["Body"].read())

    def create(self, overwrite=False):
        s3, key = self.s3, self.key

        class Upload(io.BytesIO):
            def close(self):
                if not self.closed:
                    s3.put_object(Bucket="lake", Key=key, Body=self.getvalue())
                super().close()

        return Upload()

    def __len__(self):
        return len(self.open().getvalue())

    def exists(self):
        return False

    def to_input_file(self):
        return self


@contextmanager
def azurite():
    """The connection string of an Azure account that has a container `lake`."""
    flags = ["--blobHost=127.0.0.1", "--disableTelemetry", "--skipApiVersionCheck", "--silent"]
    start = [program("azurite-blob", NODE_PROGRAMS), *flags, "--inMemoryPersistence"]
    account = {"AZURITE_ACCOUNTS": f"{AZURE_ACCOUNT}:{AZURE_KEY}"}
    with server("azurite", lambda _, port: [*start, f"--blobPort={port}"], **account) as port:
        endpoint = f"BlobEndpoint=http://127.0.0.1:{port}/{AZURE_ACCOUNT}"
        connection = f"AccountName={AZURE_ACCOUNT};AccountKey={AZURE_KEY};{endpoint}"
        ContainerClient.from_connection_string(connection, "lake").create_container()
        yield connection


def azure_lake(folder, connection):
    """A `Lake` whose tables lie in the account of a connection string."""
    settings = {
        "adls.connection-string": connection,
        "py-io-impl": "pyiceberg.io.fsspec.FsspecFileIO",
    }
    variables = {"AZURE_STORAGE_CONNECTION_STRING": connection}
    return Lake(
        folder,
        warehouse=f"{AZURE_LAKE}/tables",
        settings=settings,
        variables=variables,
        commits=True,
    )


@contextmanager
def hive(version="2.3.9"):
    """The URI of an empty Hive metastore. Version 2.3.10 has HIVE-26882, and 2.3.9 lacks it."""
    java = CACHE / "engines" / "trino" / "lib" / "jvm" / "bin" / "java"
    jars = next(CACHE.glob("engines/spark/lib/*/site-packages/pyspark/jars"), None)
    first = jars if version == "2.3.9" else CACHE / "engines" / f"hive-{version}"
    if not jars or not java.exists() or not first.exists():
        pytest.skip("the engines are not installed: run scripts/install-engines")

    def command(folder, port):
        settings = {
            "javax.jdo.option.ConnectionURL": "jdbc:derby:memory:metastore;create=true",
            "derby.stream.error.file": f"{folder}/derby.log",
            "datanucleus.schema.autoCreateAll": "true",
            "hive.metastore.schema.verification": "false",
            "hive.metastore.warehouse.dir": f"file://{folder}/warehouse",
        }
        flags = [f"-D{name}={value}" for name, value in settings.items()]
        flags += ["-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{first}/*:{jars}/*"]
        return [java, *flags, HERE / "Metastore.java", port]

    with server("hive", command) as port:
        yield f"thrift://127.0.0.1:{port}"


def hive_lake(folder, uri):
    """A `Lake` whose catalog is the metastore at `uri`."""
    settings = {"hive.hive2-compatible": "true", "lock-check-min-wait-time": "0.05"}
    # The metastore makes a table's folder itself, and these jars hold no client for S3.
    return Lake(
        folder,
        catalog_uri=uri,
        settings=settings,
        warehouse=f"file://{folder}/tables",
        commits=True,
    )


@contextmanager
def identity_provider():
    """The URL of an OpenID Connect provider, which signs in whoever asks."""
    start = [program("node"), HERE / "identity_provider.cjs"]
    program("oauth2-mock-server", NODE_PROGRAMS)
    modules = {"NODE_PATH": str(NODE_PROGRAMS.parent)}
    with server("identity", lambda _, port: [*start, port], **modules) as port:
        eventually(lambda: requests.get(f"http://127.0.0.1:{port}/jwks"))
        yield f"http://127.0.0.1:{port}"
