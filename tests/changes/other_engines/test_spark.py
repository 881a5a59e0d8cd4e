"""Spark writes, and its own reading of each snapshot is the truth."""

from datetime import UTC, datetime

import pyarrow.parquet as pq
import pytest
from changes.checks import (
    check,
    check_exact,
    frame_queries,
    index_folder,
    index_objects,
    outcome,
    pins,
    refusal,
)
from harness import FRAME_INDEX, eventually, frames

pytestmark = pytest.mark.engines

LAYOUTS = {
    "v2-copy-on-write": (2, "copy-on-write"),
    "v2-position-deletes": (2, "merge-on-read"),
    "v3-copy-on-write": (3, "copy-on-write"),
    "v3-deletion-vectors": (3, "merge-on-read"),
}


class Table:
    """An indexed table of frames that Spark changes."""

    def __init__(self, spark, service, name, layout, partitions="", dimensions=32, rows=600):
        self.spark, self.service, self.name = spark, service, name
        self.requests = frame_queries(dimensions)
        version, mode = LAYOUTS[layout]
        modes = ", ".join(f"'write.{verb}.mode'='{mode}'" for verb in ("delete", "update", "merge"))
        columns = """frame_id bigint, episode_id int, captured_at timestamp, model string,
            reviewed boolean, force double, notes string, video_uri string, jpeg binary,
            embedding array<float>"""
        spark.sql(
            f"CREATE TABLE {name} ({columns}) USING iceberg "
            f"{partitions and f'PARTITIONED BY ({partitions})'} "
            f"TBLPROPERTIES ('format-version'='{version}', {modes})"
        )
        for first in (0, rows // 2):
            spark.sql(
                f"INSERT INTO {name} SELECT * FROM rows", frames(first, rows // 2, dimensions)
            )
        self.iceberg = service.lake.catalog.load_table(name)
        service.index(self.iceberg, *FRAME_INDEX)

    def change(self, statement, rows=None):
        """Runs a statement on the table `{t}`, and checks the answers afterwards."""
        result = self.spark.sql(statement.format(t=self.name), rows)
        self.check()
        return result

    def check(self):
        return check(self.service, self.iceberg, self.requests, rows=self.spark.scan(self.name))

    def check_exact(self, snapshot_id):
        rows = self.spark.scan(self.name, snapshot_id)
        check_exact(self.service, self.iceberg, snapshot_id, self.requests, rows=rows)

    def compact(self):
        ((rewritten, *_),) = self.change(
            "CALL system.rewrite_data_files(table => '{t}', strategy => 'sort', "
            "sort_order => 'force DESC', options => map('rewrite-all', 'true'))"
        )
        assert rewritten > 0

    def head(self):
        return self.iceberg.refresh().metadata.current_snapshot_id


@pytest.mark.parametrize("layout", LAYOUTS)
def test_deletes_updates_merges_and_compaction(spark, service, name, layout):
    table = Table(spark, service, name, layout)
    table.change("DELETE FROM {t} WHERE frame_id % 7 = 0")
    table.change("UPDATE {t} SET model = 'v7', notes = 'cup slipped' WHERE frame_id % 5 = 0")
    relabelled = table.head()
    table.compact()
    table.change(
        "MERGE INTO {t} t USING rows r ON t.frame_id = r.frame_id "
        "WHEN MATCHED AND r.force > 1 THEN DELETE WHEN MATCHED THEN UPDATE SET * "
        "WHEN NOT MATCHED THEN INSERT *",
        frames(500, 200, seed=1),
    )
    table.change("UPDATE {t} SET video_uri = 'moved' WHERE frame_id % 3 = 0")
    table.change("CALL system.rewrite_manifests('{t}')")
    table.check_exact(relabelled)


@pytest.mark.parametrize("layout", ["v2-position-deletes", "v3-deletion-vectors"])
def test_a_sorting_compaction_keeps_the_segments(lake, spark, service, name, layout):
    table = Table(spark, service, name, layout, dimensions=256, rows=4000)
    table.change("DELETE FROM {t} WHERE frame_id % 7 = 0")
    folder = index_folder(lake, table.iceberg)
    before = index_objects(folder)
    table.compact()
    written = sum(size for path, size in index_objects(folder).items() if path not in before)
    assert written < sum(before.values()) / 8


def test_equality_deletes_and_an_upgrade_to_deletion_vectors(spark, service, name):
    table = Table(spark, service, name, "v2-position-deletes")
    spark.call("delete_by_equality", name, "model", ["v5", None])
    table.check()
    table.change("INSERT INTO {t} SELECT * FROM rows", frames(600, 200))
    table.change("DELETE FROM {t} WHERE frame_id % 7 = 0")
    table.change("ALTER TABLE {t} SET TBLPROPERTIES ('format-version'='3')")
    table.change("DELETE FROM {t} WHERE frame_id % 11 = 0")
    table.compact()


def test_partitions_are_dropped_overwritten_and_evolved(spark, service, name):
    table = Table(spark, service, name, "v2-position-deletes", "model, hours(captured_at)")
    table.change("DELETE FROM {t} WHERE model = 'v5'")
    spark.sql(f"ALTER TABLE {name} ADD PARTITION FIELD bucket(2, frame_id)")
    spark.sql(f"ALTER TABLE {name} REPLACE PARTITION FIELD model WITH truncate(13, video_uri)")
    table.change("INSERT INTO {t} SELECT * FROM rows", frames(600, 200))
    table.change("DELETE FROM {t} WHERE frame_id % 7 = 0")
    table.compact()
    table.change("INSERT OVERWRITE {t} SELECT * FROM rows", frames(100, 200, seed=1))
    table.change("TRUNCATE TABLE {t}")


def test_a_v3_column_with_an_initial_default_and_other_schema_changes(spark, service, name):
    table = Table(spark, service, name, "v3-deletion-vectors")
    first = table.head()
    spark.sql(f"ALTER TABLE {name} DROP COLUMN model")
    spark.call("add_column", name, "model", "v7")
    table.change("ALTER TABLE {t} ALTER COLUMN model AFTER captured_at")
    assert service.search(name, filter="model = 'v7'", count=True)["count"] == 600
    table.change("ALTER TABLE {t} ALTER COLUMN episode_id TYPE bigint")
    table.change("ALTER TABLE {t} ALTER COLUMN embedding.element TYPE double")
    table.change("INSERT INTO {t} SELECT * FROM rows", frames(600, 200))
    table.compact()
    old_column = {"snapshot": {"exact": str(first)}, "facets": ["model"]}
    eventually(lambda: outcome(service, name, **old_column) == "ok")
    table.check_exact(first)


def test_imported_files_rollback_and_replacement(lake, spark, service, name):
    table = Table(spark, service, name, "v2-position-deletes")
    first, folder = table.head(), lake.folder / "imports" / name
    folder.mkdir(parents=True)
    pq.write_table(frames(600, 200), folder / "imported.parquet")
    table.change(f"CALL system.add_files('{name}', '`parquet`.`{folder}`')")
    table.change("DELETE FROM {t} WHERE frame_id % 7 = 0")
    abandoned = table.head()
    table.change(f"CALL system.rollback_to_snapshot('{name}', {first})")
    assert refusal(service, name, snapshot={"at_least": str(abandoned)}).status == 409
    table.change("INSERT INTO {t} SELECT * FROM rows", frames(800, 100))
    table.check_exact(abandoned)
    replaced = table.head()
    table.change("REPLACE TABLE {t} USING iceberg AS SELECT * FROM rows", frames(50, 300, seed=1))
    assert refusal(service, name, snapshot={"at_least": str(replaced)}).status in (409, 410)
    table.check_exact(replaced)


def test_expiry_and_orphan_removal_spare_the_index_and_what_it_pins(spark, service, name):
    table = Table(spark, service, name, "v2-position-deletes")
    pinned = table.head()
    table.compact()
    now = datetime.now(UTC).isoformat()
    ((_, _, _, _, expired, *_),) = table.change(
        f"CALL system.expire_snapshots(table => '{name}', older_than => TIMESTAMP '{now}')"
    )
    assert expired == 1
    orphan = service.lake.folder / "tables" / name.replace(".", "/") / "data" / "orphan.parquet"
    orphan.touch()
    spark.call("remove_orphans", name)
    assert not orphan.exists()
    table.check()
    assert pinned in pins(table.iceberg)
    table.check_exact(pinned)
