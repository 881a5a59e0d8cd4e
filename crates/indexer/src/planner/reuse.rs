//! Decides whether a version's segments still hold what a scan would read now.

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::all;
use lakepin_pages::Projection;
use lakepin_version::{PageMapRef, SegmentEntry};

use super::PARALLEL_READS;
use super::version::PlannedVersion;
use crate::Result;
use crate::plan::shape::AppliedDefinition;
use crate::site::Site;

const PARALLEL_SEGMENTS: usize = 8;
const MAPS_PER_READ: usize = 64;

/// Whether the segments of `version` answer for the columns of `shape` as new ones would.
pub async fn can_reuse(
    site: &Site,
    shape: &AppliedDefinition,
    version: &PlannedVersion,
) -> Result<bool> {
    let root = &version.root;
    if !shape.has_columns_of(root) {
        return Ok(false);
    }
    // Without a mapping, no file that lacks field ids could have been indexed.
    let Some(old_mapping) = &root.name_mapping else { return Ok(true) };
    let new = shape.projection()?;
    let old = Projection::new(&shape.schema, &shape.columns.fields(), Some(old_mapping))?;
    if old.has_names_of(&new) {
        return Ok(true);
    }
    // Only the files can tell whether any has a column by a name that has come or gone.
    let segments = version.contents.segments.iter();
    let verdicts = segments.map(|entry| is_read_alike(site, entry, [&old, &new])).collect_vec();
    stream::iter(verdicts).buffer_unordered(PARALLEL_SEGMENTS).try_all(std::future::ready).await
}

async fn is_read_alike(
    site: &Site,
    entry: &SegmentEntry,
    [old, new]: [&Projection; 2],
) -> Result<bool> {
    let mut maps: Vec<PageMapRef> =
        site.files_of(entry).await?.iter().map(|it| it.page_map).collect();
    // A file whose page map is damaged is indexed again anyway.
    maps.retain(|map| !site.damaged.borrow().contains(&map.pack.id));
    let mut verdicts = Vec::new();
    for maps in maps.chunk_by(|a, b| a.pack == b.pack).flat_map(|it| it.chunks(MAPS_PER_READ)) {
        verdicts.push(site.read(maps[0].pack, move |reads| {
            let opened = all(maps.iter().map(|map| map.open(reads)))?;
            Ok(opened.iter().all(|map| old.reads_like(new, map)))
        }));
    }
    stream::iter(verdicts).buffer_unordered(PARALLEL_READS).try_all(std::future::ready).await
}
