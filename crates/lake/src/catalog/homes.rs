//! Where tables have different readers, keeps track of where all of the catalog's tables lie.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use serde::Deserialize;
use serde_json::Value;
use tokio::sync::Mutex;
use tokio::time::Instant;
use uuid::Uuid;

use super::discovery::Search;
use super::seen::Debt;
use super::vacancies::Vacancies;
use super::{Catalog, Loaded};
use crate::storage::{Home, folder_of};
use crate::{Error, Result, TableName};

/// How often failed looks are repeated, and tables are confined by what has been learnt.
const TICK: Duration = Duration::from_secs(2);
/// The properties that send a table's new files to another folder, by today's and older names.
const WRITE_PATHS: [&str; 4] = [
    "write.data.path",
    "write.metadata.path",
    "write.object-storage.path",
    "write.folder-storage.path",
];

#[derive(Default)]
pub(super) struct Learning {
    sweeping: Mutex<()>,
    /// The tables whose homes were unknown when the others were last published.
    unknown: Mutex<Vec<TableName>>,
    vacancies: Mutex<Vacancies>,
    following: std::sync::OnceLock<()>,
}

impl Catalog {
    /// Where tables have different readers, learns where all of them lie, and goes on doing so in the
    /// background. `property` is the one for [`Self::indexed_tables`].
    pub async fn learn_homes(&self, property: &str) -> Result<()> {
        if !self.storages.needs_homes() {
            return Ok(());
        }
        let search = Search::new(self, property);
        self.sweep(&search, Some(Instant::now())).await?;
        loop {
            let progress = self.discovery.progress.notified();
            if !self.discovery.known.lock().is_sweeping(Debt::Urgent) {
                break;
            }
            progress.await;
        }
        self.publish_homes().await;
        self.homes.following.get_or_init(|| drop(tokio::spawn(self.clone().follow_homes(search))));
        Ok(())
    }

    async fn follow_homes(self, search: Search) {
        loop {
            tokio::time::sleep(TICK).await;
            if let Err(error) = self.sweep(&search, None).await {
                tracing::warn!(%error, "cannot learn where the catalog's tables lie");
            }
            self.publish_homes().await;
        }
    }

    /// Begins a sweep if one is needed. Tables that are opened together share one.
    async fn sweep(&self, search: &Search, opened_at: Option<Instant>) -> Result<()> {
        let _alone = self.homes.sweeping.lock().await;
        if self.discovery.known.lock().needs_sweep(opened_at) {
            search.begin_sweep().await?;
        }
        search.go_on().await;
        Ok(())
    }

    /// Confines every table by what is known now.
    pub(super) async fn publish_homes(&self) {
        if !self.storages.needs_homes() {
            return;
        }
        let mut reported = self.homes.unknown.lock().await;
        let neighbours = self.discovery.known.lock().neighbours();
        if *reported != neighbours.unknown {
            *reported = neighbours.unknown.clone();
            if let Some(first) = reported.first() {
                let others = reported.len() - 1;
                let consequence = "tables with other readers are not served";
                tracing::warn!(table = %first, others, "{consequence} until this one can be read");
            }
        }
        let storages = self.storages.clone();
        let doubting = move || (storages.doubts(&neighbours.homes), neighbours);
        let Ok((doubts, mut neighbours)) = tokio::task::spawn_blocking(doubting).await else {
            return;
        };
        neighbours.vacant = self.homes.vacancies.lock().await.among(doubts, self).await;
        let storages = self.storages.clone();
        let _fails_only_at_shutdown =
            tokio::task::spawn_blocking(move || storages.set_neighbours(neighbours)).await;
    }
}

/// Every folder that the table's metadata names, those from before a move too.
pub(super) fn of(name: &TableName, loaded: &Loaded) -> Result<Home> {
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
