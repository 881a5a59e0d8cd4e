//! Checks a version against the table itself, trusting none of the planner's bookkeeping.
//!
//! A check can be divided into parts, which need nothing of each other. One of very many files is
//! run as several parts in turn, so it never holds them all.

mod checklist;
mod coverage;
mod directories;
mod reader;
mod rows;

use std::sync::atomic::{AtomicUsize, Ordering};

use lakepin_version::{Index, Root, VersionEntry, Versions};

pub use self::checklist::CheckShare;
use self::coverage::Coverage;
pub use self::reader::Verification;
use self::reader::VersionReader;
use crate::{Error, Result};

/// About the most files that are held at a time, in 100 bytes each.
const FILES_A_TURN: u64 = 1 << 21;

/// Checks every byte of the served version's objects, that every live row of its snapshot is mapped
/// exactly once, and that the row at each place has the values that were indexed for it. A damaged
/// object is also reported to the indexers, which build it again.
pub async fn verify(index: &Index) -> Result<Verification> {
    let unpublished = || Error::Refused("no version is published yet".into());
    verify_part(index, index.state.current.ok_or_else(unpublished)?, CheckShare::WHOLE, &|_, _| {})
        .await
}

/// The same for a `part` of any `version`, whose report counts only what is its own. It tells
/// `progress` how many data files it has scanned, and about how many there are.
pub async fn verify_part(
    index: &Index,
    version: VersionEntry,
    part: CheckShare,
    progress: &(dyn Fn(usize, usize) + Sync),
) -> Result<Verification> {
    let reader = VersionReader::new(index, version.snapshot_id);
    for chunk in Versions::lost_chunks(&index.state, &index.store).await? {
        let fault = format!("{} of the log of versions is lost or corrupt", chunk.id);
        reader.report_damage(chunk.id, fault).await;
    }
    if let Some(reads) = reader.read([version.root]).await? {
        let root: Root = reads.header(version.root)?;
        match root.check_distinct() {
            Ok(()) => check(&reader, &root, part, progress).await?,
            Err(fault) => reader.report_damage(version.root.id, fault.to_string()).await,
        }
    }
    Ok(reader.report.into_inner())
}

async fn check(
    reader: &VersionReader<'_>,
    root: &Root,
    part: CheckShare,
    progress: &(dyn Fn(usize, usize) + Sync),
) -> Result<()> {
    let (table, id) = (&reader.index.table, root.schema.schema_id());
    if part != CheckShare::WHOLE && !root.shared_lists.is_empty() {
        return Err(Error::Refused("a version of release 0.4.0 can only be checked whole".into()));
    }
    let manifests = match root.snapshot_id() {
        Some(snapshot) => table.manifests(snapshot).await?,
        None => Vec::new(),
    };
    let listed = table.metadata.schema_by_id(id);
    if listed.is_some_and(|listed| listed.as_struct() != root.schema.as_struct()) {
        reader.problem(format!("the version has other columns than the table's schema {id}"));
    }
    let (files, scanned) = (part.share_of(root.sums.files), AtomicUsize::new(0));
    let count = || {
        let found = reader.report.lock().files;
        progress(scanned.fetch_add(1, Ordering::Relaxed) + 1, found.max(files as usize));
    };
    for turn in part.split(files.div_ceil(FILES_A_TURN).max(1)) {
        Coverage::new(reader, root, turn, &count).check(&manifests).await?;
    }
    directories::check(reader, root, part).await
}
