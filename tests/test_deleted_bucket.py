"""A bucket that is gone stops only what needs its files."""

import pytest
from changes import writer
from harness import Lake, Refused, Service, eventually, frames
from pyiceberg.table.update import SetLocationUpdate
from test_confinement import with_policy

NAME = "robots.frames"


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        lake.objects.with_name("old").mkdir()
        yield lake


def delete_the_old_bucket(lake):
    lake.objects.with_name("old").rename(lake.folder / "gone")


def count(service):
    try:
        return service.search(NAME, count=True)["count"]
    except Refused as refusal:
        return str(refusal)


def test_a_table_in_a_deleted_bucket_stops_no_other_under_a_policy(lake):
    lake.create_table("people.dead", frames(0, 10), location="s3://old/dead")
    with Service(lake, nodes=1) as service:
        service.index(lake.create_table(NAME, frames(0, 10)), "--filter=frame_id")
    delete_the_old_bucket(lake)
    with with_policy(lake, nodes=1) as service:
        eventually(lambda: count(service) == 10)


def test_an_index_is_dropped_although_the_tables_earlier_bucket_is_gone(lake):
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://old"
    table = lake.create_table(NAME, frames(0, 10), location="s3://old/frames")
    lake.catalog.commit_table(table, (), (SetLocationUpdate(location="s3://lake/tables/frames"),))
    table.refresh().overwrite(frames(0, 30))
    with Service(lake, nodes=1) as service:
        service.index(table, "--filter=frame_id")
        delete_the_old_bucket(lake)
        lake.lakepin("index", "drop", NAME)
        eventually(lambda: "not_found" in str(count(service)))
    lake.lakepin("index", "drop", NAME, "--purge")
    assert not list(lake.objects.rglob("_lakepin/*/*/objects/*"))


def test_a_table_is_indexed_although_its_expired_history_lay_in_a_deleted_bucket(lake):
    """H165."""
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://old"
    table = lake.create_table(NAME, frames(0, 10), location="s3://old/frames")
    table.append(frames(10, 10))
    writer.expire(table)
    lake.catalog.commit_table(table, (), (SetLocationUpdate(location="s3://lake/tables/frames"),))
    table.refresh().overwrite(frames(0, 30))
    writer.expire(table)
    delete_the_old_bucket(lake)
    with Service(lake, nodes=1) as service:
        service.index(table, "--filter=frame_id")
        assert count(service) == 30


def test_an_index_in_a_missing_bucket_does_not_pass_for_none(lake):
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://old"
    table = lake.create_table(NAME, frames(0, 10))
    with Service(lake, nodes=1) as service:
        service.index(table, "--filter=frame_id", "--index-location=s3://old/indexes")
    delete_the_old_bucket(lake)
    for command in "status", "drop":
        done = lake.lakepin("index", command, NAME, check=False)
        assert done.returncode and "NoSuchBucket" in done.stderr


def test_the_tables_earlier_bucket_hides_no_index_in_a_later_place(lake):
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://old,s3://lake"
    tidy = {"write.metadata.delete-after-commit.enabled": "true"}
    table = lake.create_table(NAME, frames(0, 10), location="s3://old/frames", properties=tidy)
    for place in "second", "third":
        lake.catalog.commit_table(table, (), (SetLocationUpdate(location=f"s3://lake/{place}"),))
        table.refresh().overwrite(frames(0, 30))
        if place == "second":
            lake.lakepin("index", "create", NAME, "--filter=frame_id")
    delete_the_old_bucket(lake)
    assert not list(lake.objects.rglob("_lakepin/*/*/objects/*"))
    with Service(lake, nodes=0):
        eventually(lambda: list(lake.objects.rglob("_lakepin/*/*/objects/*")))
