"""An object store and a catalog, as PyIceberg and lakepin both reach them."""

import os
import subprocess
from contextlib import suppress

import requests
from pyiceberg.catalog import load_catalog
from pyiceberg.exceptions import CommitFailedException

from .processes import LAKEPIN, Processes, eventually, free_ports

ACCESS_KEY, SECRET_KEY, REGION = "testkey", "testsecret123", "us-east-1"


def aws_variables(endpoint):
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_REGION": REGION,
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
    }


def s3_settings(endpoint, access_key=ACCESS_KEY):
    return {
        "s3.endpoint": endpoint,
        "s3.region": REGION,
        "s3.access-key-id": access_key,
        "s3.secret-access-key": SECRET_KEY,
    }


class Lake(Processes):
    """By default the sandbox's store, without its delays, and a SQLite catalog.

    `endpoint` names another S3 server with a bucket `lake`, and `warehouse` another location.
    `settings` are added to PyIceberg's, and `variables` to lakepin's environment.
    As for users, `index create` consents to commits only while `commits` is true.
    """

    def __init__(
        self,
        folder,
        *,
        endpoint=None,
        catalog_uri=None,
        warehouse="s3://lake/tables",
        settings=None,
        variables=None,
        commits=False,
    ):
        ours = ("AWS_", "AZURE_", "GOOGLE_", "LAKEPIN_")
        inherited = {name: text for name, text in os.environ.items() if not name.startswith(ours)}
        super().__init__(folder, inherited)
        self.commits = commits
        self.endpoint = endpoint or self._start_store()
        self.catalog_uri = catalog_uri or f"sqlite:///{self.folder}/catalog.db"
        self.environment |= aws_variables(self.endpoint) | {"LAKEPIN_CATALOG": self.catalog_uri}
        self.environment |= variables or {}
        settings = s3_settings(self.endpoint) | (settings or {})
        self.catalog = load_catalog(
            "default", uri=self.catalog_uri, warehouse=warehouse, **settings
        )
        self.catalog.commit_table = patient(self.catalog.commit_table)

    def _start_store(self):
        address = f"127.0.0.1:{free_ports()}"
        self.objects = self.folder / "store" / "lake"
        where = [f"--dir={self.objects.parent}", f"--listen={address}", "--bucket=lake"]
        self.start("store", [LAKEPIN, "sandbox", "store", *where, "--min-ms=0", "--max-ms=0"])
        eventually(lambda: requests.get(f"http://{address}/_config"))
        return f"http://{address}"

    def store(self, control, json=None, **settings):
        """Posts to one of the sandbox store's controls: `config`, `faults` or `reset`."""
        requests.post(f"{self.endpoint}/_{control}", json=json, params=settings).raise_for_status()

    def store_stats(self, **selection):
        return requests.get(f"{self.endpoint}/_stats", params=selection).json()

    def create_table(self, name, rows, **options):
        """A table with the schema of the Arrow table `rows`, to which they are appended."""
        self.catalog.create_namespace_if_not_exists(name.rpartition(".")[0])
        table = self.catalog.create_table(name, rows.schema, **options)
        if len(rows):
            table.append(rows)
        return table

    def accept(self, risk):
        """Lets the processes that start from now on make commits that have this risk."""
        given = self.environment.get(name := "LAKEPIN_CATALOG_PROPERTY")
        self.environment[name] = ",".join(filter(None, [given, f"risk-{risk}=true"]))

    def _consents(self, arguments):
        """A table that deletes its old metadata gets the consent only from the test itself."""
        if not self.commits or "--commits" in arguments:
            return False
        with suppress(Exception):
            properties = self.catalog.load_table(arguments[0]).properties
            return properties.get("write.metadata.delete-after-commit.enabled") != "true"
        return True

    def bind_address(self, table, uri):
        """The consent to commits holds only at the addresses that are bound."""
        self.lakepin("index", "bind", table, "--add", f"--catalog={uri}")

    def lakepin(self, *arguments, check=True, **options):
        """Runs one command to its end."""
        command = [LAKEPIN, *map(str, arguments)]
        if command[1:3] == ["index", "create"] and self._consents(command[3:]):
            command.append("--commits")
        options = {"capture_output": True, "text": True, "timeout": 600} | options
        done = subprocess.run(command, env=self.environment, **options)
        assert done.returncode == 0 or not check, done.stderr
        return done


def patient(commit_table):
    """Repeats a commit that lost a race with an indexer's. PyIceberg repeats only its appends."""

    def commit(*arguments):
        for _ in range(10):
            with suppress(CommitFailedException):
                return commit_table(*arguments)
        return commit_table(*arguments)

    return commit
