"""Settings of buckets and catalogs that are common in real clouds."""

import requests
from harness import FRAME_INDEX, Lake, Service, frames
from harness.clouds import moto
from harness.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError

VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def test_doctor_warns_of_a_bucket_that_keeps_versions(tmp_path):
    """H61."""
    with moto() as endpoint, Lake(tmp_path, endpoint=endpoint) as lake:
        lake.create_table("robots.frames", frames(0, 10))
        assert "keeps versions" not in lake.lakepin("doctor", "robots.frames").stdout
        requests.put(f"{endpoint}/lake?versioning", VERSIONING).raise_for_status()
        assert "keeps versions" in lake.lakepin("doctor", "robots.frames").stdout


class WithoutVending(RestCatalog):
    def answer(self, method, target, headers, body):
        if method == "GET" and "/tables/" in target and headers["X-Iceberg-Access-Delegation"]:
            raise BadRequestError("Credential vending was requested, but none can be had")
        return super().answer(method, target, headers, body)


def test_a_catalog_that_cannot_vend_credentials_needs_no_setting(tmp_path):
    with Lake(tmp_path) as lake, WithoutVending(lake.catalog).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        table, service = lake.create_table("robots.frames", frames(0, 10)), Service(lake, nodes=1)
        service.index(table, *FRAME_INDEX)
        assert service.search(table, count=True)["count"] == 10
