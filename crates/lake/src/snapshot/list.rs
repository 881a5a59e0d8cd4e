//! Reads which manifests a snapshot has.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::avro::{AvroRecord, AvroResult, parse, records};
use super::stored_digest;
use crate::{Error, Result, Table};

pub(super) const ENCRYPTED: &str = "it is encrypted, which is not supported";
const UNCOUNTED_FILES: u64 = 1000;

/// A manifest, with what its entries inherit. Version 1 may give no more than its location.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    pub(super) location: Arc<str>,
    pub(super) spec_id: Option<i32>,
    pub(super) sequence_number: i64,
    pub(super) first_row_id: Option<i64>,
    pub(super) live_files: Option<u64>,
    pub(super) added_by: Option<i64>,
}

impl Manifest {
    /// Sorts manifests, oldest first.
    pub fn order(&self) -> (i64, &str) {
        (self.sequence_number, &self.location)
    }

    /// How many files it lists. Version 1 need not say.
    pub fn files_at_a_guess(&self) -> u64 {
        self.live_files.unwrap_or(UNCOUNTED_FILES)
    }

    /// The same of several.
    pub fn files_in<'a>(manifests: impl IntoIterator<Item = &'a Self>) -> u64 {
        manifests.into_iter().map(Self::files_at_a_guess).fold(0, u64::saturating_add)
    }

    /// Tells it from every other manifest.
    pub fn digest(&self) -> u128 {
        let Self { location, spec_id, sequence_number, first_row_id, live_files, added_by } = self;
        stored_digest(&(location, spec_id, sequence_number, first_row_id, live_files), *added_by)
    }
}

impl Table {
    /// The manifests of a retained snapshot.
    pub async fn manifests(&self, snapshot_id: i64) -> Result<Vec<Manifest>> {
        let snapshot = self.metadata.snapshot_by_id(snapshot_id);
        let snapshot = snapshot.ok_or_else(|| Error::Missing(format!("snapshot {snapshot_id}")))?;
        let location = snapshot.manifest_list();
        if let Some(manifests) = snapshot.manifests_without_list() {
            let listed = |at: String| Manifest { location: at.into(), ..Manifest::default() };
            return Ok(manifests.into_iter().map(listed).collect());
        }
        if snapshot.is_encrypted() {
            return Err(Error::unreadable(location, ENCRYPTED));
        }
        let bytes = self.storage.get(location).await?;
        parse(location, move || records(&bytes)?.map(|record| listed(&record?)).collect()).await
    }
}

fn listed(record: &apache_avro::types::Value) -> AvroResult<Manifest> {
    let record = AvroRecord::of(record).ok_or("it holds no records")?;
    let location = record.text("manifest_path").ok_or("a manifest has no path")?;
    if record.bytes("key_metadata").is_some_and(|key| !key.is_empty()) {
        return Err(format!("it lists {location}, but {ENCRYPTED}").into());
    }
    // Java has had two names for each count.
    let count = |status| {
        let named = |files| record.size(&format!("{status}_{files}_count"));
        named("files").or_else(|| named("data_files"))
    };
    Ok(Manifest {
        location: location.into(),
        spec_id: record.integer("partition_spec_id").map(i32::try_from).transpose()?,
        sequence_number: record.integer("sequence_number").unwrap_or(0),
        first_row_id: record.integer("first_row_id"),
        live_files: count("added").zip(count("existing")).map(|(added, existing)| added + existing),
        added_by: record.integer("added_snapshot_id"),
    })
}
