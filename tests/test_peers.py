"""The main job on each kind of store and catalog."""

import pytest
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.job import behind_rest, go_on_writing, start_the_job
from harness.lake import ACCESS_KEY, s3_settings
from harness.outside import minio, postgres
from pyiceberg.catalog import load_catalog

CREDENTIAL = "robot:hush-secret"


def test_minio(tmp_path):
    with minio() as endpoint, Lake(tmp_path, endpoint=endpoint, commits=True) as lake:
        go_on_writing(*start_the_job(lake))


def test_local_files(tmp_path):
    with Lake(tmp_path, warehouse=f"file://{tmp_path}/tables", commits=True) as lake:
        go_on_writing(*start_the_job(lake))
        assert not any(path.is_file() for path in lake.objects.rglob("*.parquet"))


def test_postgres(tmp_path):
    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        go_on_writing(*start_the_job(lake))


def test_rest_with_a_bearer_token(tmp_path):
    with Lake(tmp_path, commits=True) as lake, behind_rest(lake, tokens=["hush-token"]):
        uri = lake.environment["LAKEPIN_CATALOG"]
        settings = s3_settings(lake.endpoint)
        lake.catalog = load_catalog("rest", uri=uri, token="hush-token", **settings)
        lake.environment["LAKEPIN_CATALOG_TOKEN"] = "hush-token"
        go_on_writing(*start_the_job(lake))


def test_rest_with_oauth2_outlasts_revoked_tokens(tmp_path):
    with Lake(tmp_path, commits=True) as lake, behind_rest(lake, credential=CREDENTIAL) as rest:
        lake.environment["LAKEPIN_CATALOG_CREDENTIAL"] = CREDENTIAL
        job = start_the_job(lake)
        rest.tokens.clear()
        go_on_writing(*job)


def test_rest_with_vended_credentials_reads_the_table_only_with_those(tmp_path):
    with (
        Lake(tmp_path, commits=True) as lake,
        behind_rest(lake, vended=s3_settings(lake.endpoint, "vended")),
    ):
        lake.environment["AWS_ACCESS_KEY_ID"] = "own"
        go_on_writing(*start_the_job(lake))
        assert set(lake.store_stats(key="/robots/frames/")["clients"]) == {ACCESS_KEY, "vended"}
        assert set(lake.store_stats(key="/_lakepin/")["clients"]) == {"own"}


def test_new_keys_in_a_tables_properties_reach_every_running_process(tmp_path):
    def use_key(key):
        settings = s3_settings(lake.endpoint, key)
        table.refresh().transaction().set_properties(settings).commit_transaction()

    def keys_in_use():
        lake.store("reset")
        for node in service.nodes:
            service.search(table, node=node, vector={"like": "frame_id = 7"}, limit=1000)
        files, work = (lake.store_stats(key=key)["clients"] for key in ("parquet$", "/_lakepin/"))
        return set(files), set(work)

    with Lake(tmp_path, commits=True) as lake:
        # Two of the nodes do not watch the catalog.
        service = Service(lake, nodes=5, memory="0", disk="0")
        table = lake.create_table("robots.frames", frames(0, 100))
        for first in range(100, 3000, 100):
            table.append(frames(first, 100))
        use_key("old")
        service.index(table, *FRAME_INDEX, "--max-segment-rows=100")
        assert keys_in_use() == ({"old"}, {"old"})
        use_key("new")
        # Only a segment's owner reads rows, and the hits may miss all segments of some node.
        logs = list(tmp_path.glob("service-*/node-*.log"))
        assert len(logs) == 5
        eventually(lambda: all("storage settings have changed" in it.read_text() for it in logs))
        eventually(lambda: keys_in_use() == ({"new"}, {"new"}))
        lake.store("reset")
        go_on_writing(service, table)
        assert "old" not in lake.store_stats()["clients"]


@pytest.mark.parametrize(
    ("flag", "cause"),
    [
        ("--catalog-token=hush-wrong", "the token is not valid"),
        ("--catalog-credential=robot:hush-wrong", "the client is not known"),
    ],
)
def test_rest_refusals_are_quoted_without_the_secret(tmp_path, flag, cause):
    with Lake(tmp_path, commits=True) as lake, behind_rest(lake, credential=CREDENTIAL):
        done = lake.lakepin("index", "status", "robots.frames", flag, check=False)
    assert done.returncode and cause in done.stderr and "hush" not in done.stderr
