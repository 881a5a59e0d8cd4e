//! Tables that Spark wrote, from `$LAKEPIN_TEST_DATA/iceberg-fixtures`.

use arrow::util::display::array_value_to_string;
use async_trait::async_trait;
use iceberg::metadata_columns::RESERVED_FIELD_ID_ROW_ID;
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_lake::{Backend, Catalog, ListedTable, LoadedTable, Result, Storage, Table, TableName};
use lakepin_pages::{Projection, Scan, ScanOptions};
use serde_json::Value;

/// A catalog of one metadata file.
struct OneFile(String);

#[async_trait]
impl Backend for OneFile {
    async fn load(&self, _: &TableName, _: Option<LoadedTable>) -> Result<LoadedTable> {
        let storage = Storage::default();
        Ok(LoadedTable {
            location: self.0.clone(),
            json: storage.get(&self.0).await?,
            storage,
            etag: None,
        })
    }

    async fn list(&self) -> Result<Vec<ListedTable>> {
        unreachable!()
    }

    async fn commit(
        &self,
        _: &TableName,
        _: Option<LoadedTable>,
        _: &[TableRequirement],
        _: &[TableUpdate],
    ) -> Result<LoadedTable> {
        unreachable!()
    }

    async fn create(&self, _: &TableName, _: TableCreation) -> Result<LoadedTable> {
        unreachable!()
    }

    async fn drop_table(&self, _: &TableName) -> Result<()> {
        unreachable!()
    }
}

/// None without the data. Its locations are relative, so the whole process moves to its folder.
async fn fixture(folder: &str, version: u32) -> Option<Table> {
    let data = std::env::var("LAKEPIN_TEST_DATA").ok()?;
    static MOVED: std::sync::Once = std::sync::Once::new();
    MOVED.call_once(|| std::env::set_current_dir(format!("{data}/iceberg-fixtures")).unwrap());
    let catalog = Catalog::over(OneFile(format!("{folder}/metadata/v{version}.metadata.json")));
    Some(catalog.load(&"db.table".parse().unwrap()).await.unwrap())
}

async fn live_rows(table: &Table, snapshot_id: i64, fields: &[i32]) -> Vec<Vec<String>> {
    let projection = Projection::new(table.metadata.current_schema(), fields, None).unwrap();
    let mut rows = Vec::new();
    for file in table.live_files(snapshot_id).await.unwrap() {
        let deleted = table.deleted_positions(&file).await.unwrap();
        let source = table.storage.source(&file.location, file.size).unwrap();
        let mut scan =
            Scan::open(&source, &projection, &file.facts, ScanOptions::default()).await.unwrap();
        let mut positions = 0..;
        while let Some(batch) = scan.next().await.unwrap() {
            for row in
                (0..batch.num_rows()).filter(|_| !deleted.contains(positions.next().unwrap()))
            {
                rows.push(
                    batch
                        .columns()
                        .iter()
                        .map(|c| array_value_to_string(c, row).unwrap())
                        .collect(),
                );
            }
        }
    }
    rows.sort();
    rows
}

#[tokio::test]
async fn every_snapshot_has_the_rows_that_spark_reads() {
    for folder in ["spark/db/mor_v2", "spark/db/mor_v3"] {
        let Some(table) = fixture(folder, 8).await else { return };
        let expected = std::fs::read(format!("{folder}/expected.json")).unwrap();
        let snapshots: Vec<Value> = serde_json::from_slice(&expected).unwrap();
        assert_eq!(snapshots.len(), table.metadata.snapshots().len());
        for snapshot in snapshots {
            let fields =
                &[1, 2, RESERVED_FIELD_ID_ROW_ID][..snapshot["columns"].as_array().unwrap().len()];
            let rows: Vec<Vec<Value>> = serde_json::from_value(snapshot["rows"].clone()).unwrap();
            let text = |value: &Value| value.to_string().replace('"', "");
            let mut rows: Vec<Vec<_>> =
                rows.iter().map(|row| row.iter().map(text).collect()).collect();
            rows.sort();
            assert_eq!(
                live_rows(&table, snapshot["snapshot-id"].as_i64().unwrap(), fields).await,
                rows
            );
        }
    }
}

#[tokio::test]
async fn equality_deletes_leave_the_documented_rows() {
    for (name, version, ids) in
        [("mytable", 7, &["4", "5"][..]), ("mytable_partitioned", 6, &["1", "4", "5"])]
    {
        let folder = format!("data/persistent/equality_deletes/warehouse/mydb/{name}");
        let Some(table) = fixture(&folder, version).await else { return };
        let head = table.metadata.current_snapshot_id().unwrap();
        assert_eq!(live_rows(&table, head, &[1]).await.concat(), ids);
    }
}
