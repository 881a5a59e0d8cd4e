"""A writer that can lose rows when it meets another commit meets none of lakepin's."""

from contextlib import suppress

import pytest
from changes.catalogs import await_a_look, await_record, catalog_at, copy_catalog, outlast_the_log
from changes.checks import index_status, pins
from harness import Refused, Service, eventually, frames, known_bug

NAME = "robots.frames"
OLD_TRINO = {"trino_query_id": "20240101_000000_00001_abcde"}


def test_commits_end_when_an_old_trino_writes_and_go_on_if_it_merges_no_manifests(own_lake):
    lake, service = own_lake, Service(own_lake, nodes=1)
    table = lake.create_table(NAME, frames(0, 10))
    service.index(table, "--filter=frame_id")
    table.refresh().append(frames(10, 10), snapshot_properties=OLD_TRINO)
    service.catch_up(table)
    assert service.search(table, count=True, limit=0)["count"] == 20
    assert table.metadata.current_snapshot_id not in pins(table)
    assert "risk-old-trino" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    assert not index_status(lake, table)["commits"]

    with table.refresh().transaction() as change:
        change.set_properties({"commit.manifest-merge.enabled": "false"})
    table.append(frames(20, 10), snapshot_properties=OLD_TRINO)
    eventually(lambda: table.metadata.current_snapshot_id in pins(table))


@pytest.mark.parametrize("case", ["old", "accepted", "later"])
def test_an_index_is_created_without_a_commit_only_beside_an_old_trino(own_lake, case):
    later = {"iceberg-version": "Apache Iceberg 1.6.1"} if case == "later" else {}
    table = own_lake.create_table(NAME, frames(0, 0))
    table.append(frames(0, 10), snapshot_properties=OLD_TRINO | later)
    written = table.metadata_location
    if case == "accepted":
        own_lake.accept("old-trino")
    own_lake.lakepin("doctor", NAME)
    done = own_lake.lakepin("index", "create", NAME, "--filter=frame_id")
    assert ("risk-old-trino" in done.stdout + done.stderr) == (case == "old")
    assert (table.refresh().metadata_location == written) == (case == "old")


def test_an_old_trino_whose_snapshots_have_expired_meets_no_commit(own_lake):
    table = own_lake.create_table(NAME, frames(0, 0))
    table.append(frames(0, 10), snapshot_properties=OLD_TRINO)
    trinos = table.metadata.current_snapshot_id
    table.append(frames(10, 10))
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    written = table.refresh().metadata_location
    own_lake.lakepin("doctor", NAME)
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id")
    assert table.refresh().metadata_location == written


def test_a_drop_says_how_to_remove_the_tags_once_our_commits_are_withheld(own_lake):
    table, service = own_lake.create_table(NAME, frames(0, 10)), Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id")
    table.refresh().overwrite(frames(10, 10), snapshot_properties=OLD_TRINO)
    written = table.metadata_location
    assert "a tag of your own" in own_lake.lakepin("index", "drop", NAME).stdout
    assert table.refresh().metadata_location == written


def test_an_index_is_built_although_the_stamp_of_one_elsewhere_could_not_be_removed(own_lake):
    table, service = own_lake.create_table(NAME, frames(0, 10)), Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id", "--index-location=s3://lake/indexes")
    table.refresh().append(frames(10, 10), snapshot_properties=OLD_TRINO)
    service.catch_up(table)
    own_lake.lakepin("index", "drop", NAME)
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id,episode_id")

    def count():
        with suppress(Refused):
            return service.search(table, filter="episode_id IS NOT NULL", count=True)["count"]

    eventually(lambda: count() == 20)


def test_an_old_trino_is_remembered_when_the_table_has_forgotten_it(own_lake):
    lake, service = own_lake, Service(own_lake, nodes=1)
    table = lake.create_table(NAME, frames(0, 10))
    service.index(table, "--filter=frame_id")
    table.refresh().append(frames(10, 10), snapshot_properties=OLD_TRINO)
    trinos = table.metadata.current_snapshot_id
    table.append(frames(20, 10))
    service.catch_up(table)
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    outlast_the_log(table)
    table.refresh().overwrite(frames(30, 10))
    written = table.metadata_location
    service.catch_up(table)
    assert "risk-old-trino" in lake.lakepin("keep", NAME, "paper", check=False).stderr
    for verb, *flags in [["alter", "--text=notes"], ["bind"], ["drop"], ["create", "--text=notes"]]:
        lake.lakepin("index", verb, NAME, *flags)
    assert table.refresh().metadata_location == written


def append_like_java(table, rows, branch="main", **summary):
    """Its manifest list has the key that Java writes into the header."""
    with table.refresh().transaction() as change:
        change.append(
            rows, snapshot_properties={"changed-partition-count": "1"} | summary, branch=branch
        )
        location = change.table_metadata.snapshots[-1].manifest_list
        with table.io.new_input(location).open() as file:
            content = file.read()
        with table.io.new_output(location).create(overwrite=True) as file:
            file.write(content[:4] + b"\x02\x1ciceberg.schema\x04{}" + content[4:])


@pytest.mark.parametrize("key", ["other", "iceberg-version", "spark.app.id"])
def test_an_old_java_writer_that_names_no_engine_meets_no_commands_commit(own_lake, key):
    table = own_lake.create_table(NAME, frames(0, 10))
    append_like_java(table, frames(10, 10), **{key: "1"})
    table.append(frames(20, 10), snapshot_properties={"changed-partition-count": "1"})
    written = table.metadata_location
    own_lake.lakepin("doctor", NAME)
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id")
    assert (table.refresh().metadata_location == written) == (key == "other")


@pytest.mark.parametrize("key", ["other", "iceberg-version"])
def test_nor_does_the_cherry_pick_of_a_write_that_an_old_spark_has_staged(own_lake, key):
    table = own_lake.create_table(NAME, frames(0, 10))
    head = table.metadata.current_snapshot_id
    append_like_java(table, frames(10, 10), **{"spark.app.id": "1", "wap.id": "1", key: "1"})
    table.manage_snapshots().set_current_snapshot(head).commit()
    written = table.metadata_location
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id")
    assert (table.refresh().metadata_location == written) == (key == "other")


def test_nor_that_of_a_command_on_an_index_that_has_not_noted_it(own_lake):
    table = own_lake.create_table(NAME, frames(0, 10))
    with Service(own_lake, nodes=0):
        own_lake.lakepin("index", "create", NAME, "--filter=frame_id", "--wait")
    own_lake.lakepin("keep", NAME, "paper")
    append_like_java(table, frames(10, 10))
    written = table.metadata_location
    for flags in ["poster"], ["paper", "--release"]:
        assert "risk-old-trino" in own_lake.lakepin("keep", NAME, *flags, check=False).stderr
    own_lake.lakepin("index", "alter", NAME, "--add-filter=model", "--unwitnessed")
    own_lake.lakepin("index", "drop", NAME, "--force", "--unwitnessed", "--remove-guard")
    assert table.refresh().metadata_location == written


def test_nor_an_indexers(own_lake):
    table, service = own_lake.create_table(NAME, frames(0, 10)), Service(own_lake, nodes=1)
    service.index(table, "--filter=frame_id")
    await_record(own_lake, table)
    append_like_java(table, frames(10, 10))
    written = table.metadata_location
    service.catch_up(table)
    assert table.refresh().metadata_location == written
    assert not index_status(own_lake, table)["commits"]


@pytest.mark.parametrize("witness", ["indexer", "keep", "release"])
def test_an_old_java_writer_on_a_branch_is_remembered(own_lake, witness):
    """L91."""
    table = own_lake.create_table(NAME, frames(0, 10))
    table.manage_snapshots().create_branch(table.metadata.current_snapshot_id, "audit").commit()
    with Service(own_lake, nodes=0, AWS_ACCESS_KEY_ID="indexer", LAKEPIN_COMMIT_GAP_MS="100"):
        own_lake.lakepin("index", "create", NAME, "--filter=frame_id", "--wait")
        await_record(own_lake, table)
        if witness == "indexer":
            await_a_look(own_lake)
            append_like_java(table, frames(10, 10), branch="audit")
            eventually(lambda: not index_status(own_lake, table)["commits"])
    if witness != "indexer":
        own_lake.lakepin("keep", NAME, "paper")
        append_like_java(table, frames(10, 10), branch="audit")
        flags = ["poster"] if witness == "keep" else ["paper", "--release"]
        assert "risk-old-trino" in own_lake.lakepin("keep", NAME, *flags, check=False).stderr
    its = table.refresh().refs()["audit"].snapshot_id
    table.manage_snapshots().remove_branch("audit").commit()
    table.maintenance.expire_snapshots().by_id(its).commit()
    assert "risk-old-trino" in own_lake.lakepin("keep", NAME, "poster", check=False).stderr


def test_a_writer_that_has_left_no_trace_meets_no_commit_when_it_merges_manifests(own_lake):
    merges = {"commit.manifest.min-count-to-merge": "2"}
    table = own_lake.create_table(NAME, frames(0, 10), properties=merges)
    written = table.metadata_location
    own_lake.lakepin("index", "create", NAME, "--filter=frame_id")
    with known_bug("L60", "^AssertionError: assert"):
        assert table.refresh().metadata_location == written


def test_an_old_trino_in_a_clone_ends_no_commits_to_the_original(own_lake):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    with Service(lake, nodes=1) as service:
        service.index(table, "--filter=frame_id")
    uri = copy_catalog(lake, "catalog", "clone")
    clone = catalog_at(lake, uri).load_table(NAME)
    clone.append(frames(10, 10), snapshot_properties=OLD_TRINO)
    with Service(lake, nodes=1, LAKEPIN_CATALOG=uri) as service:
        service.catch_up(clone)
    assert index_status(lake, table)["commits"]


def test_an_old_trino_in_a_copy_with_its_own_index_ends_no_commits_to_the_original(own_lake):
    lake, table = own_lake, own_lake.create_table(NAME, frames(0, 10))
    lake.lakepin("index", "create", NAME, "--filter=frame_id")
    copy = lake.catalog.register_table("robots.copy", table.refresh().metadata_location)
    with Service(lake, nodes=1) as service:
        service.index(copy, "--filter=frame_id")
        copy.refresh().append(frames(10, 10), snapshot_properties=OLD_TRINO)
        service.catch_up(copy)
    assert not index_status(lake, copy)["commits"]
    for verb, *flags in [["bind"], ["drop"], ["create", "--text=notes"]]:
        lake.lakepin("index", verb, NAME, *flags)
    assert index_status(lake, table)["commits"]


@pytest.mark.parametrize("drops", [True, False])
def test_an_old_trino_is_remembered_from_a_time_when_the_table_had_another_name(own_lake, drops):
    lake, other = own_lake, "robots.renamed"
    lake.create_table(NAME, frames(0, 10))
    for verb, *flags in [["create", "--text=notes"], ["drop"]]:
        lake.lakepin("index", verb, NAME, *flags)
    table = lake.catalog.rename_table(NAME, other)
    table.append(frames(10, 10), snapshot_properties=OLD_TRINO)
    trinos = table.metadata.current_snapshot_id
    for verb, *flags in [["create", "--text=notes"], ["drop"]][: 1 + drops]:
        lake.lakepin("index", verb, other, *flags)
    table = lake.catalog.rename_table(other, NAME)
    table.append(frames(20, 10))
    table.maintenance.expire_snapshots().by_id(trinos).commit()
    outlast_the_log(table)
    lake.lakepin("index", "create", NAME, "--text=notes")
    assert not index_status(lake, table)["commits"]
