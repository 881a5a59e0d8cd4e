"""A name that `keep` has confirmed is reported once its tag is gone, until it is released."""

import pytest
from changes import writer
from changes.catalogs import (
    NAME,
    Limited,
    indexed,
    point_at,
    relocate,
    stop,
)
from changes.checks import index_status, outcome
from harness import Lake, Service, eventually, frames
from pyiceberg.exceptions import ForbiddenError


def check_reported(lake, table):
    assert index_status(lake, table)["lost_tags"] == ["paper"]
    assert "lost" in lake.lakepin("keep", NAME, "--list").stdout
    assert "paper" in lake.lakepin("doctor", NAME, check=False).stdout


def test_it_is_reported_while_its_snapshot_can_still_be_saved(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    backup = table.refresh().metadata_location
    lake.lakepin("keep", NAME, "paper")
    point_at(table, backup)
    check_reported(lake, table)
    lake.lakepin("keep", NAME, "paper")
    assert index_status(lake, table)["lost_tags"] == []


def test_it_is_reported_if_an_expiry_that_was_running_takes_its_snapshot(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    first = table.metadata.current_snapshot_id
    writer.append(table, frames(300, 100))
    service.catch_up(table)
    eventually(lambda: all(ref.snapshot_id != first for ref in table.refresh().refs().values()))
    expiry = table.maintenance.expire_snapshots().by_id(first)
    lake.lakepin("keep", NAME, "paper", f"--snapshot={first}")
    expiry.commit()
    check_reported(lake, table)
    eventually(lambda: outcome(service, table, snapshot={"ref": "paper"}) == "snapshot_expired")
    lake.lakepin("keep", NAME, "paper", "--release")
    assert index_status(lake, table)["lost_tags"] == []


def test_it_is_reported_after_a_release_that_was_refused(own_lake, own_service):
    lake, catalog = own_lake, Limited(own_lake.catalog)
    lake.environment["LAKEPIN_CATALOG"] = lake.enter_context(catalog.serving())
    service = own_service(nodes=1)
    table, _ = indexed(service)
    lake.lakepin("keep", NAME, "paper")
    stop(service.indexers[0])
    catalog.refusal = ForbiddenError
    assert lake.lakepin("keep", NAME, "paper", "--release", check=False).returncode
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    check_reported(lake, table)


@pytest.mark.parametrize("is_allowed", [False, True])
def test_the_reports_tell_of_a_version_whose_files_lie_in_an_earlier_folder(tmp_path, is_allowed):
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, nodes=1)
        table, _ = indexed(service)
        lake.lakepin("keep", NAME, "paper")
        stop(service.indexers[0])
        if is_allowed:
            lake.environment["LAKEPIN_ALLOW_LOCATION"] = table.location()
        earlier = table.location()
        relocate(lake, table, f"{earlier}-2")
        lake.lakepin("index", "folders", NAME, f"--add={earlier}-2", f"--remove={earlier}")
        reports = [
            " ".join(index_status(lake, table)["warnings"]),
            lake.lakepin("keep", NAME, "--list").stdout,
            lake.lakepin("doctor", NAME, check=False).stdout.partition("paper")[2],
        ]
        assert ["--allow-location" in it for it in reports] == [not is_allowed] * 3, reports
