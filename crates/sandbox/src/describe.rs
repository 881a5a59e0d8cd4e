//! Prints a generated table's sizes, from which the reference cache sizes and index ratio follow.

use std::collections::BTreeMap;

use anyhow::Result;
use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;
use futures::TryStreamExt;
use lakepin_lake::{CatalogConfig, TableName};
use serde_json::json;

use crate::table::{GeneratedTable, frames, holds_data};

/// Raw sizes are scaled up from this many rows.
const SAMPLE_ROWS: u64 = 10_000;

/// Prints the rows, and for each column its bytes in Parquet and the bytes of its plain values.
pub async fn run(name: &TableName, catalog: &CatalogConfig) -> Result<()> {
    let generated = GeneratedTable::open(catalog, name).await?;
    let table = generated.load().await?;
    let rows = frames(&table)?;
    let manifests = generated.current_manifests(&table).await?;
    let mut read = generated.entries(&table, manifests.iter().filter(|it| holds_data(it)));
    let (mut files, mut stored) = (0, BTreeMap::<i32, u64>::new());
    while let Some((_, entries)) = read.try_next().await? {
        files += entries.len();
        for (leaf, bytes) in entries.iter().flat_map(|entry| entry.data_file().column_sizes()) {
            *stored.entry(*leaf).or_default() += bytes;
        }
    }
    let sample = Vec::from_iter((0..SAMPLE_ROWS).map(|step| step * rows / SAMPLE_ROWS));
    let sample = generated.world.rows(&sample, 0);
    let mut columns = BTreeMap::new();
    for field in table.metadata.current_schema().as_struct().fields() {
        let leaf = match &*field.field_type {
            iceberg::spec::Type::List(list) => list.element_field.id,
            _ => field.id,
        };
        let raw_bytes = raw_bytes(&sample[&field.name]) as u64 * rows / SAMPLE_ROWS;
        columns.insert(
            &field.name,
            json!({"parquet_bytes": stored.get(&leaf).unwrap_or(&0), "raw_bytes": raw_bytes}),
        );
    }
    let dimensions = generated.world.dimensions();
    println!(
        "{}",
        json!({"rows": rows, "dimensions": dimensions, "files": files, "columns": columns})
    );
    Ok(())
}

/// The values alone, without offsets or validity.
fn raw_bytes(column: &dyn Array) -> usize {
    match column.data_type() {
        DataType::Boolean => column.len() / 8,
        DataType::Utf8 => column.as_string::<i32>().value_data().len(),
        DataType::LargeBinary => column.as_binary::<i64>().value_data().len(),
        DataType::List(_) => raw_bytes(column.as_list::<i32>().values()),
        fixed => column.len() * fixed.primitive_width().unwrap_or_default(),
    }
}
