"""Sail and Trino write. Spark's reading of each snapshot is the truth."""

import pytest
from changes.checks import EVERY_ROW, check, check_exact, pins
from changes.scan import entries
from changes.writer import locations
from engines import Session, Trino, rest_lake
from harness import FRAME_INDEX, Service, frames
from pyiceberg.table.update import RemoveSnapshotRefUpdate

pytestmark = pytest.mark.engines
NAME = "robots.frames"


@pytest.fixture(scope="module")
def trino_lake(tmp_path_factory):
    with rest_lake(tmp_path_factory.mktemp("trino")) as lake:
        yield lake, Trino(lake)


@pytest.fixture(scope="module")
def sail(lake):
    return Session(lake, "sail")


@pytest.mark.parametrize(
    ("version", "mode"), [(2, "copy-on-write"), (2, "merge-on-read"), (3, "merge-on-read")]
)
def test_sail_inserts_deletes_and_merges(lake, service, spark, sail, name, version, mode):
    # In version 2 it would delete by equality of whole rows, which must hold no float.
    verbs = ("merge", "delete") if version == 3 else ("merge",)
    modes = {f"write.{verb}.mode": mode for verb in verbs}
    properties = modes | {"format-version": str(version)}
    table = lake.create_table(name, frames(0, 0), properties=properties)
    service.index(table, *FRAME_INDEX)
    lake.create_table(f"{name}_new", frames(0, 600))
    lake.create_table(f"{name}_changed", frames(500, 200, seed=1))
    counts = set()
    for statement in [
        f"INSERT INTO {name} SELECT * FROM {name}_new",
        f"MERGE INTO {name} t USING {name}_changed r ON t.frame_id = r.frame_id "
        "WHEN MATCHED AND r.force > 1 THEN DELETE WHEN MATCHED THEN UPDATE SET * "
        "WHEN NOT MATCHED THEN INSERT *",
        f"DELETE FROM {name} WHERE frame_id % 7 = 0",
        f"INSERT INTO {name} SELECT * FROM {name}_new WHERE frame_id % 14 = 0",
    ]:
        sail.sql(statement)
        counts.add(check(service, table, rows=spark.scan(name))[0]["count"])
    assert len(counts) == 4


def test_sail_deletes_by_equality(lake, service, spark, sail, name):
    rows = frames(0, 600).drop_columns(["force", "embedding"])
    table = lake.create_table(name, rows, properties={"write.delete.mode": "merge-on-read"})
    service.index(table, "--text=notes", "--filter=model")
    sail.sql(f"DELETE FROM {name} WHERE frame_id % 3 = 0")
    assert any(entry.data_file.equality_ids for entry in entries(table.refresh()))
    requests = [EVERY_ROW, {"text": {"query": "cup"}, "filter": "model IS NULL"}]
    assert check(service, table, requests, rows=spark.scan(name))[0]["count"] == 400


def test_trino_changes_optimizes_expires_and_removes_orphans(lake, service, spark, name):
    trino, source = Trino(lake), f"{name}_source"
    lake.create_table(source, frames(0, 900))
    table = lake.create_table(name, frames(0, 0))
    trino.sql(f"INSERT INTO {name} SELECT * FROM {source} WHERE frame_id < 300")
    service.index(table, *FRAME_INDEX)
    for statement in [
        f"ALTER TABLE {name} SET PROPERTIES partitioning = ARRAY['model', 'day(captured_at)']",
        f"INSERT INTO {name} SELECT * FROM {source} WHERE frame_id >= 300",
        f"DELETE FROM {name} WHERE frame_id % 7 = 0",
        f"UPDATE {name} SET model = 'v7', notes = 'cup slipped' WHERE frame_id % 5 = 0",
        f"ALTER TABLE {name} RENAME COLUMN video_uri TO video",
        f"ALTER TABLE {name} SET PROPERTIES sorted_by = ARRAY['force DESC']",
        f"ALTER TABLE {name} EXECUTE optimize",
        f"DELETE FROM {name} WHERE model = 'v5'",
        f"ALTER TABLE {name} EXECUTE expire_snapshots(retention_threshold => '0s')",
    ]:
        trino.sql(statement)
        check(service, table, rows=spark.scan(name))
    trino.sql(f"ALTER TABLE {name} EXECUTE remove_orphan_files(retention_threshold => '0s')")
    check(service, table, rows=spark.scan(name))
    for snapshot in pins(table):
        check_exact(service, table, snapshot, rows=spark.scan(name, snapshot))


def test_by_default_a_table_that_trino_434_writes_gets_no_commit(tmp_path):
    """L60: nothing shows such a writer before its first statement has ended."""
    with rest_lake(tmp_path) as lake:
        lake.commits = False
        table, service = lake.create_table(NAME, frames(0, 0)), Service(lake, nodes=1)
        created = table.metadata_location
        service.index(table, "--filter=frame_id")
        assert table.refresh().metadata_location == created
        Trino(lake).sql(f"INSERT INTO {NAME} (frame_id) VALUES (1)")
        service.catch_up(table)
        # Trino commits the rows, and then their statistics.
        log, metadata = table.metadata.metadata_log, table.metadata
        assert (len(log), log[0].metadata_file) == (2, created)
        assert (len(metadata.snapshots), len(metadata.statistics), *metadata.refs) == (1, 1, "main")
        assert not any(key.startswith("lakepin") for key in metadata.properties)


@pytest.mark.parametrize("guard", ["ageing", "endless"])
def test_after_off_no_expiry_of_trino_434_deletes_a_live_file(trino_lake, name, guard):
    """L80 and L90. The guards are like those of releases 0.4.0 and 0.5.0."""

    def insert(*firsts):
        for first in firsts:
            ids = f"UNNEST(sequence({first}, {first + 24})) AS new (id)"
            trino.sql(f"INSERT INTO {name} (frame_id) SELECT id FROM {ids}")

    def expire_and_count():
        trino.sql(f"ALTER TABLE {name} EXECUTE expire_snapshots(retention_threshold => '0s')")
        for snapshot in table.refresh().snapshots():
            assert all(
                table.io.new_input(it).exists() for it in locations(table, snapshot.snapshot_id)
            )
        return trino.sql(f"SELECT count(DISTINCT frame_id) FROM {name}")[0][0]

    lake, trino = trino_lake
    # A merge makes manifests obsolete, which the defect needs.
    merges = {"commit.manifest.min-count-to-merge": "2"}
    table = lake.create_table(name, frames(0, 0), properties=merges)
    insert(0, 25, 50)
    lake.lakepin("index", "create", name, "--filter=frame_id")
    ((tag, ref),) = [it for it in table.refresh().refs().items() if it[0] != "main"]
    # The guard holds its snapshot through one expiry, and so leaves a gap.
    insert(75, 100, 125)
    assert expire_and_count() == 150
    if guard == "ageing":
        table.manage_snapshots().create_tag(ref.snapshot_id, tag, 1).commit()
    lake.lakepin("index", "commits", name, "off")
    for round in range(2, 4):
        insert(*range(75 * round, 75 * round + 75, 25))
        assert expire_and_count() == 75 * round + 75
    assert pins(table) == {ref.snapshot_id}

    # The tags go only once an expiry has closed the gap that they have left.
    remove = "index", "commits", name, "off", "--remove-guard"
    assert "gap" in lake.lakepin(*remove, check=False).stderr
    assert expire_and_count() == 300
    if guard == "ageing":
        lake.lakepin(*remove)
        insert(300, 325)
        assert not pins(table) and expire_and_count() == 350
    else:
        insert(300, 325)
        assert expire_and_count() == 350
        table.catalog.commit_table(table.refresh(), (), (RemoveSnapshotRefUpdate(ref_name="main"),))
        insert(400)
        assert expire_and_count() == 25
