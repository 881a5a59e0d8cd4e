//! Writes a table's next metadata file, for catalogs that only point at one.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;

use bytes::Bytes;
use iceberg::spec::{MAIN_BRANCH, MetadataLog, TableMetadataBuilder};
use iceberg::{TableCreation, TableRequirement, TableUpdate};
use lakepin_storage::settings::is_encryption;
use serde::de::DeserializeOwned;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Map, Value};

use super::{LoadedTable, Review};
use crate::metadata::{Outline, property_is};
use crate::{Error, Properties, Result, Storage, TableMetadata, TableName};

/// A metadata file that is stored, but that the catalog does not point at yet.
pub(super) struct Staged {
    pub loaded: LoadedTable,
    /// The table's properties before this commit.
    pub properties: Properties,
}

/// Stores the state that `updates` make of `base`, if that meets `requirements`.
pub(super) async fn stage(
    base: &LoadedTable,
    requirements: &[TableRequirement],
    updates: &[TableUpdate],
    review: Option<&Review>,
) -> Result<Staged> {
    let metadata = Arc::new(TableMetadata::parse(&base.location, &base.json, None)?);
    check(&metadata, requirements)?;
    let updates = &match review {
        Some(review) => review(&base.location, metadata.clone(), updates.to_vec()).await?,
        None => updates.to_vec(),
    };
    let next = match annotated(base, &metadata, updates) {
        Ok(Some(next)) => Ok(next),
        Ok(None) => rebuilt(base, updates).map_err(|error| error.to_string()),
        Err(cause) => Err(cause.to_string()),
    };
    let json = next.map_err(Error::Conflict)?;
    // The table's writers choose its location and its `write.metadata.path`. So we write only beside
    // the file that the catalog names.
    let (folder, name) = base.location.rsplit_once('/').unwrap_or((".", &base.location));
    let number = name.split('-').next().and_then(|digits| digits.parse::<u32>().ok());
    let number = number.map_or(0, |number| number.saturating_add(1));
    Ok(Staged {
        loaded: store(&base.storage, &metadata.outline, folder, number, json).await?,
        properties: metadata.properties().clone().into_iter().collect(),
    })
}

/// Whether the table that is now `loaded` is known to have pointed at `file`.
pub(super) fn has_had(loaded: &LoadedTable, file: &str) -> bool {
    let log = serde_json::from_slice(&loaded.json).and_then(|it| field(&it, "metadata-log"));
    let log: Vec<MetadataLog> = log.unwrap_or_default();
    loaded.location == file || log.iter().any(|entry| entry.metadata_file == file)
}

/// Stores the first state of a table that we create, where its properties say.
pub(super) async fn first(
    storage: &Storage,
    name: &TableName,
    creation: TableCreation,
) -> Result<LoadedTable> {
    let invalid = |cause: iceberg::Error| Error::Config(format!("cannot create {name}: {cause}"));
    let built = TableMetadataBuilder::from_table_creation(creation).and_then(|b| b.build());
    let table = built.map_err(invalid)?.metadata;
    let json = serde_json::to_vec(&table).map_err(|cause| invalid(cause.into()))?;
    let folder = match table.properties().get("write.metadata.path").map_or("metadata", |path| path)
    {
        absolute if absolute.contains(":/") || absolute.starts_with('/') => absolute.to_owned(),
        relative => format!("{}/{relative}", table.location()),
    };
    store(storage, &table, folder.trim_end_matches('/'), 0, json).await
}

fn check(metadata: &TableMetadata, requirements: &[TableRequirement]) -> Result<()> {
    requirements.iter().try_for_each(|requirement| match requirement {
        TableRequirement::RefSnapshotIdMatch { r#ref: name, snapshot_id } => {
            let found = match name.as_str() {
                MAIN_BRANCH => metadata.current_snapshot_id(),
                _ => metadata.refs.get(name).map(|found| found.snapshot_id),
            };
            let changed = || Error::Conflict(format!("ref {name} has changed"));
            (found == *snapshot_id).then_some(()).ok_or_else(changed)
        }
        other => {
            let outcome = other.check(Some(&metadata.outline));
            outcome.map_err(|unmet| Error::Conflict(unmet.to_string()))
        }
    })
}

/// Stores `json` as file `number` in `folder`, packed and encrypted as `table`'s properties say.
async fn store(
    storage: &Storage,
    table: &Outline,
    folder: &str,
    number: u32,
    json: Vec<u8>,
) -> Result<LoadedTable> {
    let stem = format!("{folder}/{number:05}-{}", uuid::Uuid::new_v4());
    let json = Bytes::from(json);
    let (location, stored) = if property_is(table, "write.metadata.compression-codec", "gzip") {
        let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        let packed = packer.write_all(&json).and_then(|()| packer.finish());
        (format!("{stem}.gz.metadata.json"), packed.expect("memory takes any write").into())
    } else {
        (format!("{stem}.metadata.json"), json.clone())
    };
    // Nobody could read a file under a customer's key that only the file itself holds.
    let is_readable = !property_is(table, "s3.sse.type", "custom");
    let encryption = table.properties().iter().filter(|(key, _)| is_readable && is_encryption(key));
    storage
        .with_table_properties(encryption)
        .put_or(&location, stored, Error::of_store_or_denied)
        .await?;
    Ok(LoadedTable { location, json, storage: storage.clone(), etag: None })
}

/// Applies updates of properties and tags to the JSON itself, so that all that other engines wrote
/// stays as it was, known to the `iceberg` crate or not. None if there are other updates.
fn annotated(
    base: &LoadedTable,
    metadata: &TableMetadata,
    updates: &[TableUpdate],
) -> serde_json::Result<Option<Vec<u8>>> {
    let mut document: BTreeMap<String, Box<RawValue>> = serde_json::from_slice(&base.json)?;
    let mut properties: Map<String, Value> = field(&document, "properties")?;
    let mut refs: Map<String, Value> = field(&document, "refs")?;
    for update in updates {
        match update {
            TableUpdate::SetProperties { updates } => {
                properties.extend(updates.iter().map(|(k, v)| (k.clone(), v.as_str().into())));
            }
            TableUpdate::RemoveProperties { removals } => {
                properties.retain(|key, _| !removals.contains(key));
            }
            TableUpdate::SetSnapshotRef { ref_name, reference }
                if ref_name != MAIN_BRANCH
                    && metadata.snapshot_by_id(reference.snapshot_id).is_some() =>
            {
                refs.insert(ref_name.clone(), serde_json::to_value(reference)?);
            }
            TableUpdate::RemoveSnapshotRef { ref_name } if ref_name != MAIN_BRANCH => {
                refs.remove(ref_name);
            }
            _ => return Ok(None),
        }
    }
    if let Some(head) = metadata.current_snapshot_id() {
        // Old files leave `main` implicit, which Java accepts only while there is no other ref.
        let main = serde_json::json!({"snapshot-id": head, "type": "branch"});
        refs.entry(MAIN_BRANCH).or_insert(main);
    }
    // The log is not cut, so that the writers' next commit still finds the files that it may delete.
    // PyIceberg would also delete at once whatever is gone from the log that it last saw.
    let mut log: Vec<Box<RawValue>> = field(&document, "metadata-log")?;
    let timestamp_ms: i64 = field(&document, "last-updated-ms")?;
    log.push(to_raw_value(&MetadataLog { metadata_file: base.location.clone(), timestamp_ms })?);
    document.insert("properties".into(), to_raw_value(&properties)?);
    document.insert("refs".into(), to_raw_value(&refs)?);
    document.insert("metadata-log".into(), to_raw_value(&log)?);
    // Engines refuse a table whose times run backwards by a minute, so our clock stays out of it.
    document.insert("last-updated-ms".into(), to_raw_value(&timestamp_ms.saturating_add(1))?);
    serde_json::to_vec(&document).map(Some)
}

fn field<T: DeserializeOwned + Default>(
    document: &BTreeMap<String, Box<RawValue>>,
    name: &str,
) -> serde_json::Result<T> {
    let json = document.get(name).map_or("null", |raw| raw.get());
    serde_json::from_str::<Option<T>>(json).map(Option::unwrap_or_default)
}

fn rebuilt(base: &LoadedTable, updates: &[TableUpdate]) -> iceberg::Result<Vec<u8>> {
    // Not our own form of it, which must never be written.
    let metadata: iceberg::spec::TableMetadata = serde_json::from_slice(&base.json)?;
    let builder = metadata.into_builder(Some(base.location.clone()));
    let built = updates.iter().try_fold(builder, |b, update| update.clone().apply(b))?.build()?;
    Ok(serde_json::to_vec(&built.metadata)?)
}
