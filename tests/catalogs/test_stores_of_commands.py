"""S614: a location means the same store to every command, although only a REST catalog names it."""

import pyarrow as pa
import pytest
from harness import Lake, Service
from harness.clouds import moto, s3_client
from harness.rest import RestCatalog

TABLE = "robots.frames"


class WithOverrides(RestCatalog):
    """Gives its `config` for all tables, and none with each."""

    def answer(self, method, target, headers, body):
        reply = super().answer(method, target, headers, body)
        if "overrides" in reply:
            reply["overrides"] |= self.config
        return reply | {"config": {}}


@pytest.fixture(scope="module")
def stores(tmp_path_factory):
    """A service on a lake, and the endpoint of another store that also has a bucket `lake`."""
    folder = tmp_path_factory.mktemp("stores")
    with Lake(folder, commits=False) as lake, moto() as other:
        service = Service(lake, nodes=1)
        service.index(lake.create_table(TABLE, pa.table({"id": range(5)})), "--filter=id")
        yield service, other


@pytest.mark.parametrize("command", ["search", "mine"])
@pytest.mark.parametrize("kind", [RestCatalog, WithOverrides])
def test_files_are_written_and_repeated_in_the_catalogs_store(stores, kind, command):
    (service, other), folder = stores, f"{command}-{kind.__name__}"
    config = {"s3.endpoint": other, "s3.sse.type": "s3"}
    with kind(service.lake.catalog, config=config).serving() as uri:
        flags = [command, TABLE, f"--url={service.urls[0]}", f"--catalog={uri}"]
        first, second = (f"s3://lake/{folder}/{it}.parquet" for it in "ab")
        service.lake.lakepin(*flags, f"--output={first}")
        service.lake.lakepin(*flags, f"--repeat={first}", f"--output={second}")
    for name in "ab":
        stored = s3_client(other).head_object(Bucket="lake", Key=f"{folder}/{name}.parquet")
        assert stored["ServerSideEncryption"] == "AES256"
    # The catalog is gone now, and a local file does not need it.
    refused = service.lake.lakepin(*flags, f"--output={first}", check=False)
    assert refused.returncode and "cannot ask the catalog" in refused.stderr
    assert not (service.lake.objects / folder).exists()
    service.lake.lakepin(*flags, f"--output={service.lake.folder}/local.parquet")


@pytest.mark.parametrize("kind", [RestCatalog, WithOverrides])
def test_orphans_are_sought_in_the_catalogs_store(stores, kind, monkeypatch):
    (service, other), name = stores, f"robots.{kind.__name__.lower()}"
    lake = service.lake
    service.index(lake.create_table(name, pa.table({"id": range(5)})), "--filter=id")
    lake.catalog.drop_table(name)
    [folder] = lake.objects.rglob("_lakepin")
    monkeypatch.setitem(lake.environment, "AWS_ENDPOINT_URL", other)
    with kind(lake.catalog, config={"s3.endpoint": lake.endpoint}).serving() as uri:
        named = f"s3://lake/{folder.relative_to(lake.objects)}"
        assert name in lake.lakepin("index", "orphans", named, f"--catalog={uri}").stdout
