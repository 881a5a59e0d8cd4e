//! Decides whether a version's segments still hold what a scan would read now.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::all;
use lakepin_pages::{PageMap, Projection, Signature};
use lakepin_version::{PageMapRef, SegmentEntry};

use super::PARALLEL_READS;
use super::version::PlannedVersion;
use crate::Result;
use crate::ledger_run::Filed;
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
    Ok(shape.has_columns_of(&version.root)
        && lacks_only_nulls(site, shape, version).await?
        && finds_same_columns(site, shape, version).await?
        && reads_same_keys(site, shape, version).await?)
}

/// Has `version` read its holes again, and if `shape` has another mapping, the files that equality deletes
/// may have emptied. No segment lists those, so [`can_reuse`] has not compared their keys.
pub async fn distrust_unread_files(
    shape: &AppliedDefinition,
    version: &mut PlannedVersion,
) -> Result<()> {
    Arc::make_mut(&mut version.contents).reopen_holes();
    let has_equalities = || version.contents.inventory.loses_equalities_to(&[]);
    if shape.name_mapping != version.root.name_mapping && has_equalities() {
        let is_empty = |it: &Filed| it.record.as_ref().is_some_and(|record| record.live == 0);
        let emptied = version.contents.files().scan(is_empty).await?;
        for record in emptied.into_values().filter_map(|it| it.record) {
            Arc::make_mut(&mut version.contents).inventory.distrust(&record.file.location);
        }
    }
    Ok(())
}

/// Whether no file of `version` holds a column of `shape` that is newer than it. One that was imported
/// from another table may have any field id.
async fn lacks_only_nulls(
    site: &Site,
    shape: &AppliedDefinition,
    version: &PlannedVersion,
) -> Result<bool> {
    let newer = shape.columns.without(&version.root.columns_in(&shape.schema)).fields();
    if newer.is_empty() {
        return Ok(true);
    }
    let newer = Projection::new(&shape.schema, &newer, shape.name_mapping.as_ref())?;
    holds_for_all_files(site, version, &|file| newer.finds_none_in(file)).await
}

/// Whether the equality deletes of `version` still remove the rows that its masks have.
async fn reads_same_keys(
    site: &Site,
    shape: &AppliedDefinition,
    version: &PlannedVersion,
) -> Result<bool> {
    let (root, table) = (&version.root, site.table());
    if shape.reads_like(&root.schema, &root.name_mapping) {
        return Ok(true);
    }
    let schema = table.with_dropped_columns(&shape.schema)?;
    let has_other_values = |field: &i32| {
        let [old, new] = [&*root.schema, &schema].map(|schema| Signature::of(schema, *field));
        old.zip(new).is_some_and(|(old, new)| old != new)
    };
    if shape.name_mapping == root.name_mapping
        && !root.schema.field_id_to_fields().keys().any(has_other_values)
    {
        return Ok(true);
    }
    let mut keys = version.contents.inventory.key_fields(&table).await?;
    keys.retain(|field| Signature::of(&schema, *field).is_some());
    if keys.iter().any(has_other_values) {
        return Ok(false);
    }
    Ok(keys.is_empty()
        || finds_same_columns(site, &shape.of_keys(&table, keys)?.1, version).await?)
}

/// Whether `shape` finds its fields in the same columns of each file as the mapping of `version` did.
async fn finds_same_columns(
    site: &Site,
    shape: &AppliedDefinition,
    version: &PlannedVersion,
) -> Result<bool> {
    let old_mapping = version.root.name_mapping.as_ref();
    if old_mapping == shape.name_mapping.as_ref() {
        return Ok(true);
    }
    let new = shape.projection()?;
    let old = Projection::new(&shape.schema, &shape.columns.fields(), old_mapping)?;
    if old.has_names_of(&new) {
        return Ok(true);
    }
    // Only the files can tell whether any has a column by a name that has come or gone.
    holds_for_all_files(site, version, &|file| old.reads_like(&new, file)).await
}

type FileTest<'a> = &'a (dyn Fn(&PageMap) -> bool + Sync);

async fn holds_for_all_files(
    site: &Site,
    version: &PlannedVersion,
    test: FileTest<'_>,
) -> Result<bool> {
    let segments = version.contents.segments.iter();
    let verdicts = segments.map(|entry| holds_for_files_of(site, entry, test)).collect_vec();
    stream::iter(verdicts).buffer_unordered(PARALLEL_SEGMENTS).try_all(std::future::ready).await
}

async fn holds_for_files_of(site: &Site, entry: &SegmentEntry, test: FileTest<'_>) -> Result<bool> {
    let mut maps: Vec<PageMapRef> =
        site.files_of(entry).await?.iter().map(|it| it.page_map).collect();
    // A file whose page map is damaged is indexed again anyway.
    maps.retain(|map| !site.damaged.borrow().contains(&map.pack.id));
    let mut verdicts = Vec::new();
    for maps in maps.chunk_by(|a, b| a.pack == b.pack).flat_map(|it| it.chunks(MAPS_PER_READ)) {
        verdicts.push(site.read(maps[0].pack, move |reads| {
            let opened = all(maps.iter().map(|map| map.open(reads)))?;
            Ok(opened.iter().all(test))
        }));
    }
    stream::iter(verdicts).buffer_unordered(PARALLEL_READS).try_all(std::future::ready).await
}
