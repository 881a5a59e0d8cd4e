//! A table as one read of the catalog showed it.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use iceberg::spec::{NameMapping, SnapshotReference};
use lakepin_storage::{TableStorages, is_within};

use crate::defaults::check_initial_defaults;
use crate::metadata::parsed;
use crate::parsed::ParsedFiles;
use crate::risks::{Risk, deletes_metadata_files};
use crate::{Error, LoadedTable, Result, Storage, TableMetadata, TableName};

const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";

/// The location that a table had when it got this metadata file or manifest list.
pub fn home_of_file(file: &str) -> Option<&str> {
    Some(file.rsplit_once("/metadata/")?.0)
}

/// One state of a table. It never changes, and is cheap to clone.
#[derive(Clone)]
pub struct Table {
    /// Its name in the catalog.
    pub name: TableName,
    /// Its metadata. Two loads of an unchanged table share this allocation.
    pub metadata: Arc<TableMetadata>,
    /// Its branches and tags by name.
    pub refs: Arc<BTreeMap<String, SnapshotReference>>,
    /// The metadata file, whose name differs for every state of the table.
    pub metadata_location: Arc<str>,
    /// Reaches its files, with the settings that the latest load of the table showed.
    pub storage: Storage,
    /// Why this process makes no commit to it, if one would run a risk that the operator has not accepted.
    pub risk_of_commits: Option<Risk>,
    pub(crate) parsed: Arc<ParsedFiles>,
}

impl Table {
    pub(crate) fn new(
        name: TableName,
        loaded: &LoadedTable,
        metadata: Arc<TableMetadata>,
        parsed: Arc<ParsedFiles>,
        storages: &TableStorages,
        open_risk: Option<Risk>,
    ) -> Result<Self> {
        let has_snapshot = |id| metadata.notable_snapshots().any(|it| it.schema_id() == Some(id));
        check_initial_defaults(&metadata.outline, has_snapshot)?;
        Ok(Self {
            storage: storages.update(&name, &metadata.outline, loaded),
            name,
            risk_of_commits: open_risk.filter(|risk| risk.concerns(&metadata)),
            refs: metadata.refs.clone(),
            metadata,
            metadata_location: loaded.location.as_str().into(),
            parsed,
        })
    }

    /// Whether its writers, or the catalog's server, delete the files that commits push off its log.
    pub fn deletes_metadata_files(&self) -> bool {
        deletes_metadata_files(&self.metadata)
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
        self.storage.preferring_own_credentials()
    }

    /// An earlier state of this table, from a file that its metadata log names. The file is missing
    /// if the table has left its bucket, and that is gone.
    pub async fn earlier_metadata(&self, location: &str) -> Result<TableMetadata> {
        let has_left = bucket_of(location) != bucket_of(&self.metadata_location);
        match self.storage.get_json(location).await {
            Err(error @ Error::Store(_)) if has_left && error.is_out_of_reach() => {
                Err(Error::Missing(location.to_owned()))
            }
            read => {
                parsed(location, read?, Some(self.metadata.clone())).await.map(Arc::unwrap_or_clone)
            }
        }
    }
}

fn bucket_of(location: &str) -> Option<&str> {
    location.split_once("://")?.1.split('/').next()
}

/// Leaves out the metadata, whose properties may hold credentials.
impl fmt::Debug for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at {}", self.name, self.metadata_location)
    }
}
