"""Settings of buckets and catalogs that are common in real clouds."""

import pytest
import requests
from harness import FRAME_INDEX, Lake, Refused, Service, frames
from harness.clouds import moto, s3_client
from harness.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def test_doctor_warns_of_a_bucket_that_keeps_versions(tmp_path):
    """H61."""
    with moto() as endpoint, Lake(tmp_path, endpoint=endpoint, commits=True) as lake:
        lake.create_table("robots.frames", frames(0, 10))
        assert "keeps versions" not in lake.lakepin("doctor", "robots.frames").stdout
        requests.put(f"{endpoint}/lake?versioning", VERSIONING).raise_for_status()
        assert "keeps versions" in lake.lakepin("doctor", "robots.frames").stdout


def store_again(endpoint, table, **how):
    """Writes the table's first data file over itself."""
    s3, (task, *_) = s3_client(endpoint), table.scan(row_filter="frame_id = 0").plan_files()
    file = {"Bucket": "lake", "Key": task.file.file_path.removeprefix("s3://lake/")}
    s3.put_object(Body=s3.get_object(**file)["Body"].read(), **file, **how)


def test_doctor_warns_of_reads_that_each_call_kms(tmp_path):
    with moto() as endpoint, Lake(tmp_path, endpoint=endpoint, commits=True) as lake:
        table = lake.create_table("robots.frames", frames(0, 10))
        for has_bucket_key in True, False:
            how = {"ServerSideEncryption": "aws:kms", "BucketKeyEnabled": has_bucket_key}
            store_again(endpoint, table, **how)
            assert ("KMS" in lake.lakepin("doctor", "robots.frames").stdout) != has_bucket_key


def test_an_archived_file_is_not_taken_for_an_outage(tmp_path):
    with moto() as endpoint, Lake(tmp_path, endpoint=endpoint, commits=True) as lake:
        # A node with caches loads small pages ahead, and would not miss the file.
        service = Service(lake, nodes=1, memory="0", disk="0")
        table = lake.create_table("robots.frames", frames(0, 10))
        table.append(frames(10, 10))
        service.index(table, *FRAME_INDEX)
        store_again(endpoint, table, StorageClass="GLACIER")
        with pytest.raises(Refused) as refused:
            service.search(table, filter="frame_id = 3")
        assert (refused.value.status, refused.value.code) == (422, "archived_file")
        assert len(service.search(table, filter="frame_id = 13")["hits"]) == 1
        assert service.search(table, limit=20, allow_partial=True)["skipped"]
        doctor = lake.lakepin("doctor", "robots.frames", check=False)
        assert doctor.returncode == 7 and "1 of 2 sampled" in doctor.stdout


class WithoutVending(RestCatalog):
    def answer(self, method, target, headers, body):
        if method == "GET" and "/tables/" in target and headers["X-Iceberg-Access-Delegation"]:
            raise BadRequestError("Credential vending was requested, but none can be had")
        return super().answer(method, target, headers, body)


def test_a_catalog_that_cannot_vend_credentials_needs_no_setting(tmp_path):
    with Lake(tmp_path, commits=True) as lake, WithoutVending(lake.catalog).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table, service = lake.create_table("robots.frames", frames(0, 10)), Service(lake, nodes=1)
        service.index(table, *FRAME_INDEX)
        assert service.search(table, count=True)["count"] == 10
