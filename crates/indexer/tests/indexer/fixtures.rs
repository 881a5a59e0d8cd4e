//! Replays histories that Spark wrote, from `$LAKEPIN_TEST_DATA/iceberg-fixtures`.

use iceberg::spec::{Snapshot, TableMetadata};
use iceberg::{TableCreation, TableUpdate};
use itertools::Itertools;
use lakepin_lake::TableName;
use lakepin_version::IndexSpec;
use serde_json::Value;

use crate::harness::{Index, Lake, segment_ids};
use crate::writer::{move_main, update};

/// A snapshot as if it were committed now, since a catalog refuses one from the past.
fn recommitted(old: &Snapshot) -> Snapshot {
    let snapshot = Snapshot::builder()
        .with_snapshot_id(old.snapshot_id())
        .with_parent_snapshot_id(old.parent_snapshot_id())
        .with_sequence_number(old.sequence_number())
        .with_timestamp_ms(chrono::Utc::now().timestamp_millis())
        .with_manifest_list(old.manifest_list())
        .with_summary(old.summary().clone());
    match old.row_range() {
        Some((first, added)) => snapshot.with_row_range(first, added).build(),
        None => snapshot.build(),
    }
}

async fn replay(lake: &Lake, name: &str) {
    let read = |file| std::fs::read(format!("spark/db/{name}/{file}")).unwrap();
    let spark: TableMetadata = serde_json::from_slice(&read("metadata/v8.metadata.json")).unwrap();
    let expected: Vec<Value> = serde_json::from_slice(&read("expected.json")).unwrap();
    let creation = TableCreation::builder()
        .name(name.to_owned())
        .location(format!("{}/{name}", lake.folder.path().display()))
        .schema(spark.current_schema().as_ref().clone())
        .format_version(spark.format_version())
        .build();
    let name: TableName = format!("db.{name}").parse().unwrap();
    lake.catalog.create_table(&name, creation).await.unwrap();
    let spec = IndexSpec { filters: vec!["id".into(), "note".into()], ..IndexSpec::default() };
    lakepin_version::create(&lake.catalog, &name, &spec, true).await.unwrap();

    let mut segments_before = Vec::new();
    for at in expected {
        let id = at["snapshot-id"].as_i64().unwrap();
        let snapshot = recommitted(spark.snapshot_by_id(id).unwrap());
        update(&lake.catalog, &name, vec![TableUpdate::AddSnapshot { snapshot }, move_main(id)])
            .await;
        let index = Index::at_head(&lake.catalog, &name).await;
        let (root, rows) = (index.root().await, at["rows"].as_array().unwrap());
        let report = lakepin_indexer::verify(&index.loaded).await.unwrap();
        assert_eq!((report.problems, report.rows), (vec![], rows.len() as u64));
        let is_row =
            |row: &Value| format!("id = {} AND note = '{}'", row[0], row[1].as_str().unwrap());
        let found = index.filter(&root, &rows.iter().map(is_row).join(" OR ")).await;
        assert_eq!(found.len(), rows.len());
        if at["operation"] == "replace" {
            assert_eq!(segment_ids(&root), segments_before);
        }
        segments_before = segment_ids(&root);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_snapshot_has_the_rows_that_spark_reads_and_compaction_builds_nothing() {
    let Ok(data) = std::env::var("LAKEPIN_TEST_DATA") else { return };
    // The fixtures' locations are relative. No other test has any that are.
    std::env::set_current_dir(format!("{data}/iceberg-fixtures")).unwrap();
    let lake = Lake::new().await;
    let _indexer = lake.indexer().await;
    tokio::join!(replay(&lake, "mor_v2"), replay(&lake, "mor_v3"));
}
