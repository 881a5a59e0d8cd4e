//! Where one table lies, by its metadata.

use std::collections::{BTreeSet, HashMap};

use lakepin_storage::{Home, folder_of};
use serde::Deserialize;
use serde_json::Value;
use uuid::Uuid;

use crate::{Error, LoadedTable, Result, TableName};

/// The properties that send a table's new files to another folder, by today's and older names.
const WRITE_PATHS: [&str; 4] = [
    "write.data.path",
    "write.metadata.path",
    "write.object-storage.path",
    "write.folder-storage.path",
];

/// Every folder that the table's metadata names, those from before a move too.
pub(super) fn of(name: &TableName, loaded: &LoadedTable) -> Result<Home> {
    #[derive(Deserialize)]
    #[serde(rename_all = "kebab-case")]
    struct Metadata {
        table_uuid: Option<Uuid>,
        location: Option<String>,
        properties: Option<HashMap<String, Value>>,
        metadata_log: Option<Vec<Entry>>,
        snapshots: Option<Vec<Entry>>,
    }
    #[derive(Deserialize)]
    struct Entry {
        #[serde(rename = "metadata-file", alias = "manifest-list")]
        file: Option<String>,
    }
    let Metadata { table_uuid, location, properties, metadata_log, snapshots } =
        serde_json::from_slice(&loaded.json)
            .map_err(|cause| Error::unreadable(&loaded.location, cause))?;
    let mut home = Home::new(name.clone());
    home.uuid = table_uuid;
    let current = loaded.metadata_file(location.as_deref().unwrap_or_default());
    let entries = [&metadata_log, &snapshots].into_iter().flatten().flatten();
    let files = entries.filter_map(|entry| entry.file.as_deref()).chain([&*current]);
    let folders: BTreeSet<_> = files.map(folder_of).chain(location.as_deref()).collect();
    folders.into_iter().for_each(|folder| home.add_location(folder));
    let paths = WRITE_PATHS.iter().filter_map(|key| properties.as_ref()?.get(*key)?.as_str());
    paths.for_each(|folder| home.add_write_path(folder));
    Ok(home)
}
