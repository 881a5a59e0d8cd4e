//! The table's files: their number, their deletes, and what one row costs to read.

use std::collections::HashSet;

use bytesize::ByteSize;
use indicatif::HumanCount;
use lakepin_lake::{LiveFile, Manifest, Table};
use lakepin_pages::Projection;
use lakepin_version::{Index, Root};

use super::{Check, Finding, buckets, field_ids};
use crate::commands::published::Published;

/// Of a table with more files, a sample of the manifests is read.
const MOST_FILES: u64 = 200_000;
const SMALL_FILE_ROWS: u64 = 10_000;
const MANY_SMALL_FILES: usize = 200;
const MANY_DELETE_FILES: usize = 500;
/// Merges keep the number logarithmic in the table's size, unless they are capped or behind.
const MANY_SMALL_SEGMENTS: usize = 100;
const SMALL_SEGMENT_ROWS: u32 = 100_000;
const SAMPLED_ROWS: usize = 16;
/// Part of a page is 4 to 16 KiB, and a usual whole page 1 MiB.
const COSTLY_VECTOR_BYTES: u64 = 128 << 10;
const COMPACT: &str =
    "compact the table, as Spark's rewrite_data_files does. That needs no re-index";

pub async fn check(table: &Table) -> Vec<Finding> {
    let check = Check("files");
    let Some(head) = table.metadata.current_snapshot_id() else { return Vec::new() };
    let fault = match sample(table, head).await {
        Ok((files, step)) => match reach(table, &files).await {
            Ok(of_buckets) => {
                let of_files = [sizes(check, &files, step), field_ids::check(table, &files).await];
                return of_files.into_iter().chain(of_buckets).collect();
            }
            Err(error) => check.fault(error, "let indexers and nodes read the table's data files"),
        },
        Err(error) if error.is_transient() => check.fault(error, "check the store and its keys"),
        Err(error) => {
            check.fault(error, "if they are damaged, rewrite them with an Iceberg engine")
        }
    };
    vec![fault]
}

/// The files in one of so many manifests of a snapshot, and that number.
async fn sample(table: &Table, snapshot: i64) -> lakepin_lake::Result<(Vec<LiveFile>, usize)> {
    let manifests = table.manifests(snapshot).await?;
    let step = Manifest::files_in(&manifests).div_ceil(MOST_FILES).max(1) as usize;
    Ok((table.files_in(&Vec::from_iter(manifests.into_iter().step_by(step))).await?, step))
}

/// Checks that every file lies where the table may reach, and reads from one. Returns what its
/// bucket does to them.
async fn reach(table: &Table, files: &[LiveFile]) -> lakepin_lake::Result<Vec<Finding>> {
    for file in files {
        table.storage.source(&file.location, file.size)?;
    }
    if let Some(newest) = files.last() {
        table.storage.get_range(&newest.location, 0..1).await?;
    }
    buckets::of_table(table, files).await
}

fn sizes(check: Check, files: &[LiveFile], step: usize) -> Finding {
    let small = files.iter().filter(|file| file.rows < SMALL_FILE_ROWS).count();
    let deletes: HashSet<_> = files.iter().flat_map(|file| &file.deletes).collect();
    let bytes = ByteSize(files.iter().map(|file| file.size).sum());
    let mut finding =
        format!("{} data files of {bytes}, {} delete files", files.len(), deletes.len());
    if step > 1 {
        finding += &format!(" in one of every {step} manifests");
    }
    if small >= MANY_SMALL_FILES && small > files.len() / 2 {
        let rows = HumanCount(SMALL_FILE_ROWS);
        let cost = "so hits share no reads and nodes mount slowly";
        check.warning(format!("{finding}. {small} have under {rows} rows, {cost}"), COMPACT)
    } else if deletes.len() >= MANY_DELETE_FILES {
        check.warning(finding + ", which a new index must read one by one", COMPACT)
    } else {
        check.ok(finding)
    }
}

/// Reads the current version, and some rows through it.
pub async fn row_fetch(index: Option<&Index>) -> Vec<Finding> {
    let probe = async |index| {
        let Some(version) = Published::open(index).await? else { return Ok(Vec::new()) };
        let mut findings = vec![segments(&version.root)];
        for column in &version.root.columns.vectors {
            findings.extend(vector_cost(&version, column.field).await?);
        }
        anyhow::Ok(findings)
    };
    let Some(index) = index else { return Vec::new() };
    probe(index).await.unwrap_or_else(|error| {
        let remedy = "check the right to read the index's folder, then run `lakepin verify`";
        vec![Check("index").fault(format!("{error:#}"), remedy)]
    })
}

fn segments(root: &Root) -> Finding {
    let (check, all) = (Check("index"), &root.segments);
    let finding = format!("{} segments, {}", all.len(), ByteSize(root.index_bytes));
    if all.iter().filter(|entry| entry.rows < SMALL_SEGMENT_ROWS).count() < MANY_SMALL_SEGMENTS {
        return check.ok(finding);
    }
    check.warning(
        finding + ": most are small, and each adds work to every query",
        "raise --max-segment-rows with `lakepin index alter`, or add indexers so that merges keep up",
    )
}

async fn vector_cost(version: &Published, field: i32) -> anyhow::Result<Option<Finding>> {
    let root = &version.root;
    let Some(name) = root.schema.name_by_field_id(field) else { return Ok(None) };
    let column = Projection::new(&root.schema, &[field], root.name_mapping.as_ref())?;
    let rows = version.sample(&column, SAMPLED_ROWS, 0).await?;
    let bytes: u64 = rows.iter().map(|(row, _)| row.cost.bytes).sum();
    let Some(mean_bytes) = bytes.checked_div(rows.len() as u64) else { return Ok(None) };
    let check = Check("pages");
    let finding = format!("one vector of {name} costs a read of {}", ByteSize(mean_bytes));
    Ok(Some(if mean_bytes <= COSTLY_VECTOR_BYTES {
        check.ok(finding)
    } else {
        let remedy = if rows.iter().all(|(_, file)| column.has_seekable_codec(file)) {
            "store it as floats, not byte-stream-split, or else set write.parquet.page-size-bytes to \
             16384, dict-size-bytes to 4096 and page-row-limit to 256. Then compact the table"
        } else {
            "set write.parquet.compression-codec to zstd or snappy, and compact the table"
        };
        check.warning(
            finding + ", since its pages can only be read whole. A query reads 10 to 20",
            remedy,
        )
    }))
}
