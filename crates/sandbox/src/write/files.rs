//! Writes data files and position delete files.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{Int64Array, RecordBatch, StringArray};
use bytes::Bytes;
use iceberg::spec::{
    DataContentType, DataFile, DataFileBuilder, DataFileFormat, Datum, NestedField, PrimitiveType,
    Schema,
};
use lakepin_lake::Table;
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::ParquetMetaData;
use parquet::file::properties::WriterProperties;
use uuid::Uuid;

use super::PageLayout;
use crate::table::insist;

/// The field ids that the Iceberg specification reserves for a position delete file's columns.
const FILE_PATH_FIELD: i32 = 2_147_483_546;
const POSITION_FIELD: i32 = 2_147_483_545;

/// Writes one data file. The batches are made and encoded on a thread of their own.
pub async fn write_data(
    table: &Table,
    layout: PageLayout,
    batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
) -> Result<DataFile> {
    let mut file =
        write(table, table.metadata.current_schema(), layout.properties(), batches).await?;
    Ok(file.content(DataContentType::Data).build()?)
}

/// Writes a file that deletes ascending `positions` from `target`.
pub async fn write_deletes(
    table: &Table,
    target: &DataFile,
    positions: &[u64],
) -> Result<DataFile> {
    let fields = [
        NestedField::required(FILE_PATH_FIELD, "file_path", PrimitiveType::String.into()),
        NestedField::required(POSITION_FIELD, "pos", PrimitiveType::Long.into()),
    ];
    let schema = Schema::builder().with_fields(fields.map(Arc::new)).build()?;
    let paths = StringArray::new_repeated(target.file_path(), positions.len());
    let positions = Int64Array::from_iter_values(positions.iter().map(|&position| position as i64));
    let batch = RecordBatch::try_new(
        iceberg::arrow::schema_to_arrow_schema(&schema)?.into(),
        vec![Arc::new(paths), Arc::new(positions)],
    )?;
    // Some readers find the data file only by these bounds, so they must be whole.
    let properties = WriterProperties::builder().set_statistics_truncate_length(None).build();
    let mut file = write(table, &schema, properties, [Ok(batch)].into_iter()).await?;
    file.content(DataContentType::PositionDeletes);
    Ok(file.referenced_data_file(Some(target.file_path().into())).build()?)
}

async fn write(
    table: &Table,
    schema: &Schema,
    properties: WriterProperties,
    batches: impl Iterator<Item = Result<RecordBatch>> + Send + 'static,
) -> Result<DataFileBuilder> {
    let arrow_schema = iceberg::arrow::schema_to_arrow_schema(schema)?;
    let encode = move || {
        let mut bytes = Vec::new();
        let mut writer = ArrowWriter::try_new(&mut bytes, arrow_schema.into(), Some(properties))?;
        for batch in batches {
            writer.write(&batch?)?;
        }
        let footer = writer.close()?;
        anyhow::Ok((bytes, footer))
    };
    let (bytes, footer) = tokio::task::spawn_blocking(encode).await??;
    let location = format!("{}/data/{}.parquet", table.metadata.location(), Uuid::new_v4());
    let mut file = describe(schema, &footer)?;
    file.file_size_in_bytes(bytes.len() as u64);
    let bytes = Bytes::from(bytes);
    insist(|| table.storage.put(&location, bytes.clone())).await?;
    file.file_path(location);
    Ok(file)
}

/// The counts and bounds that a manifest keeps of a file.
fn describe(schema: &Schema, footer: &ParquetMetaData) -> Result<DataFileBuilder> {
    let [mut sizes, mut values, mut nulls] = [(); 3].map(|()| HashMap::new());
    let (mut lower, mut upper) = (HashMap::new(), HashMap::new());
    for chunk in footer.row_groups().iter().flat_map(|group| group.columns()) {
        let id = chunk.column_descr().self_type().get_basic_info().id();
        *sizes.entry(id).or_default() += chunk.compressed_size() as u64;
        let Some(kind) =
            schema.as_struct().field_by_id(id).and_then(|f| f.field_type.as_primitive_type())
        else {
            continue;
        };
        let statistics = chunk.statistics().context("a column chunk has no statistics")?;
        *values.entry(id).or_default() += chunk.num_values() as u64;
        *nulls.entry(id).or_default() += statistics.null_count_opt().unwrap_or_default();
        if let Some((min, max)) = statistics.min_bytes_opt().zip(statistics.max_bytes_opt()) {
            let min = Datum::try_from_bytes(min, kind.clone())?;
            let max = Datum::try_from_bytes(max, kind.clone())?;
            if lower.get(&id).is_none_or(|known| min < *known) {
                lower.insert(id, min);
            }
            if upper.get(&id).is_none_or(|known| max > *known) {
                upper.insert(id, max);
            }
        }
    }
    let mut file = DataFileBuilder::default();
    file.file_format(DataFileFormat::Parquet)
        .record_count(footer.file_metadata().num_rows() as u64);
    file.column_sizes(sizes).value_counts(values).null_value_counts(nulls);
    file.lower_bounds(lower).upper_bounds(upper);
    Ok(file)
}
