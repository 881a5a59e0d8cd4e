//! Measures the scan of Parquet files and the fetch of single rows from them, with the file in memory.
//!
//! `cargo run --release -p lakepin-pages --example row_fetch -- [--rewrite] FILE...`
//!
//! `--rewrite` first writes each file again with the `parquet` crate, at zstd level 3.
//! Times are CPU time. The vector column is called `embedding`.
//! Each fetched row is compared with what the `parquet` crate reads.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{cast, concat_batches};
use bytes::Bytes;
use cpu_time::ProcessTime;
use iceberg::arrow::arrow_schema_to_schema_auto_assign_ids;
use iceberg::spec::{MappedField, NameMapping, NestedFieldRef, PrimitiveType, Schema};
use lakepin_blocks::{NoCache, Reads, UnboundedCache, Weight};
use lakepin_pages::{
    Fetcher, FileFacts, FileSource, FindStore, MappedFile, PageMap, Projection, Scan, ScanOptions,
};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;

const FETCHES: usize = 2000;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (flags, paths): (Vec<_>, Vec<_>) =
        std::env::args().skip(1).partition(|arg| arg == "--rewrite");
    for path in paths {
        let bytes = Bytes::from(std::fs::read(&path).with_context(|| path.clone())?);
        measure(&path, if flags.is_empty() { bytes } else { rewrite(bytes)? }).await?;
    }
    Ok(())
}

fn rewrite(file: Bytes) -> Result<Bytes> {
    let reader = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let properties =
        WriterProperties::builder().set_compression(Compression::ZSTD(ZstdLevel::try_new(3)?));
    let mut writer =
        ArrowWriter::try_new(Vec::new(), reader.schema().clone(), Some(properties.build()))?;
    reader.build()?.try_for_each(|batch| writer.write(&batch?))?;
    Ok(writer.into_inner()?.into())
}

async fn measure(path: &str, bytes: Bytes) -> Result<()> {
    let (store, size) = (Arc::new(InMemory::new()), bytes.len() as u64);
    store.put(&"file".into(), bytes.clone().into()).await?;
    let store: FindStore = Arc::new(move || Ok(store.clone()));
    let source = FileSource { store, path: "file".into(), location: path.into(), size };

    let reader = || ParquetRecordBatchReaderBuilder::try_new(bytes.clone())?.build();
    let start = ProcessTime::now();
    let rows = reader()?.try_fold(0, |rows, batch| batch.map(|batch| rows + batch.num_rows()))?;
    let micros_a_row = |start: ProcessTime| start.elapsed().as_secs_f64() * 1e6 / rows as f64;
    println!("{path}: {rows} rows\n  parquet crate: {:.2} us a row", micros_a_row(start));
    let batches: Vec<RecordBatch> = reader()?.collect::<Result<_, _>>()?;
    let table = concat_batches(&batches[0].schema(), &batches)?;
    let schema = arrow_schema_to_schema_auto_assign_ids(&table.schema())?;

    let (facts, all) = (FileFacts::default(), project(&schema, &table, |_| true)?.0);
    let start = ProcessTime::now();
    let options = ScanOptions { rows: None, map_pages: true, page_map: None };
    let (object, stored) = Scan::open(&source, &all, &facts, options).await?.page_map().await?;
    let elapsed = micros_a_row(start);
    let map = PageMap::open(&Reads::of_objects([(object.id, stored)]), object)?;
    let mounted = map.weight() as f64 / rows as f64;
    println!("  scan and map: {elapsed:.2} us a row, map {mounted:.2} bytes a row");

    let file = MappedFile { source: &source, map: &map, facts: &facts };
    let vectors = project(&schema, &table, |field| field.name == "embedding")?;
    fetch_rows("one vector", &Fetcher::new(Arc::new(NoCache)), file, &vectors).await?;

    let is_narrow = |field: &NestedFieldRef| {
        field.field_type.as_primitive_type().is_some_and(|of| *of != PrimitiveType::Binary)
    };
    let narrow = project(&schema, &table, is_narrow)?;
    let cache = Arc::<UnboundedCache>::default();
    let fetcher = Fetcher::new(cache.clone());
    let start = ProcessTime::now();
    fetcher.warm(file, &narrow.0).await?;
    let kept = cache.disk.read().values().map(Bytes::len).sum::<usize>() as f64 / rows as f64;
    println!("  warming: {:.2} us a row, {kept:.1} bytes a row on disk", micros_a_row(start));
    fetch_rows(&format!("{} warm cells", narrow.1.len()), &fetcher, file, &narrow).await
}

/// A projection of the `wanted` columns, and what it should give.
fn project(
    schema: &Schema,
    table: &RecordBatch,
    wanted: impl Fn(&NestedFieldRef) -> bool,
) -> Result<(Projection, Vec<ArrayRef>)> {
    let columns = schema.as_struct().fields().iter().zip(table.columns());
    let (ids, columns): (Vec<i32>, Vec<_>) =
        columns.filter(|(field, _)| wanted(field)).map(|(field, array)| (field.id, array)).unzip();
    let by_name = |field: &NestedFieldRef| {
        MappedField::new(Some(field.id), vec![field.name.clone()], Vec::new())
    };
    let mapping = NameMapping::new(schema.as_struct().fields().iter().map(by_name).collect());
    let projection = Projection::new(schema, &ids, Some(&mapping))?;
    let typed = columns.into_iter().zip(projection.schema().fields());
    let expected =
        typed.map(|(array, field)| cast(array, field.data_type())).collect::<Result<_, _>>()?;
    Ok((projection, expected))
}

async fn fetch_rows(
    label: &str,
    fetcher: &Fetcher,
    file: MappedFile<'_>,
    (projection, expected): &(Projection, Vec<ArrayRef>),
) -> Result<()> {
    let mut rng = fastrand::Rng::with_seed(0);
    let mut answers = Vec::new();
    let start = ProcessTime::now();
    for _ in 0..FETCHES {
        let position = rng.u64(..file.map.rows());
        answers.push((position, fetcher.fetch(file, projection, &[position]).await?));
    }
    let (micros, mut requests, mut sizes) = (start.elapsed().as_secs_f64() * 1e6, 0, Vec::new());
    for (position, fetched) in answers {
        let wanted = expected.iter().map(|column| column.slice(position as usize, 1));
        ensure!(wanted.eq(fetched.columns), "row {position} is wrong");
        requests += fetched.cost.requests;
        sizes.push(fetched.cost.bytes as f64 / 1000.0);
    }
    let mean = |sum: f64| sum / FETCHES as f64;
    let large = mean(sizes.iter().filter(|&&kilobytes| kilobytes > 200.0).count() as f64) * 100.0;
    let (micros, requests, kilobytes) =
        (mean(micros), mean(requests as f64), mean(sizes.iter().sum()));
    println!(
        "  {label}: {micros:.1} us, {requests:.2} requests, {kilobytes:.1} KB, {large:.1}% over 200 KB"
    );
    Ok(())
}
