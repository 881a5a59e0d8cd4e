//! A table as one read of the catalog showed it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use iceberg::spec::{NameMapping, SnapshotReference, TableMetadata};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::snapshot::ParsedFiles;
use crate::storage::is_within;
use crate::{Error, Loaded, Result, Storage, TableName};

const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";

/// One state of a table. It never changes, and is cheap to clone.
#[derive(Clone)]
pub struct Table {
    /// Its name in the catalog.
    pub name: TableName,
    /// Its metadata. Two loads of an unchanged table share this allocation.
    pub metadata: Arc<TableMetadata>,
    /// Its branches and tags by name, which `metadata` cannot list.
    pub refs: Arc<BTreeMap<String, SnapshotReference>>,
    /// The metadata file, whose name differs for every state of the table.
    pub metadata_location: Arc<str>,
    /// Reaches its files.
    pub storage: Storage,
    pub(crate) parsed: Arc<ParsedFiles>,
}

impl Table {
    pub(crate) fn parse(name: TableName, loaded: Loaded, parsed: Arc<ParsedFiles>) -> Result<Self> {
        let metadata = parse_metadata(&loaded.location, &loaded.json)?;
        let refs = parse_refs(&loaded.location, &loaded.json)?;
        Ok(Self {
            name,
            storage: loaded.storage.with_properties(metadata.properties()),
            metadata: Arc::new(metadata),
            refs: Arc::new(refs),
            metadata_location: loaded.location.into(),
            parsed,
        })
    }

    /// The field ids of the columns in imported files that carry none.
    pub fn name_mapping(&self) -> Result<Option<NameMapping>> {
        let json = self.metadata.properties().get(NAME_MAPPING_PROPERTY);
        json.map(|json| serde_json::from_str(json))
            .transpose()
            .map_err(|cause| Error::unreadable(NAME_MAPPING_PROPERTY, cause))
    }

    /// The storage for files at `location` that are not the table's. Credentials that a catalog
    /// vends seldom reach past the table's folder, so the process's own are used if it has any.
    pub fn storage_for(&self, location: &str) -> Storage {
        if is_within(location, self.metadata.location()) {
            return self.storage.clone();
        }
        self.storage.preferring_own_credentials(location)
    }

    /// An earlier state of this table, from a file that its metadata log names.
    pub async fn earlier_metadata(&self, location: &str) -> Result<TableMetadata> {
        parse_metadata(location, &self.storage.get_json(location).await?)
    }
}

/// Metadata to read from. It may claim a later format version than the file does.
pub(crate) fn parse_metadata(location: &str, json: &[u8]) -> Result<TableMetadata> {
    serde_json::from_slice(json)
        .or_else(|cause| parse_as_version_3(json).ok_or_else(|| Error::unreadable(location, cause)))
}

/// PyIceberg gives columns initial defaults in version 2 as well. Engines read such tables, but the
/// `iceberg` crate takes them only in version 3, which holds all of version 2.
fn parse_as_version_3(json: &[u8]) -> Option<TableMetadata> {
    let mut document: Map<String, Value> = serde_json::from_slice(json).ok()?;
    let version = document.insert("format-version".into(), 3.into())?;
    document.insert("next-row-id".into(), 0.into());
    serde_json::from_value(document.into()).ok().filter(|_| version == 2)
}

/// The branches and tags. The `iceberg` crate cannot list them, and forgets those of version 1.
pub(crate) fn parse_refs(
    location: &str,
    json: &[u8],
) -> Result<BTreeMap<String, SnapshotReference>> {
    #[derive(Deserialize)]
    struct Refs {
        refs: Option<BTreeMap<String, SnapshotReference>>,
    }
    let Refs { refs } =
        serde_json::from_slice(json).map_err(|cause| Error::unreadable(location, cause))?;
    Ok(refs.unwrap_or_default())
}

/// Leaves out the metadata, whose properties may hold credentials.
impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {}", self.name, self.metadata_location)
    }
}
