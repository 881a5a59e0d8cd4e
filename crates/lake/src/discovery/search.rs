//! A sweep lists the whole catalog. Each of its listings and loads is a task of its own, so one that
//! is slow holds up no other. One that fails changes nothing that is known, and is soon repeated.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use uuid::Uuid;

use super::seen::{DiscoveryTask, KnownCatalog, SeenRegistry};
use super::survey::Errand;
use super::{Discovery, home};
use crate::backend::limited;
use crate::loader::Fetched;
use crate::{Error, FileLook, LoadedTable, Result, TableName, home_of_file};

/// A call that will be repeated goes on once no task has ended for this long. The slow ones then
/// count for a later call.
const PATIENCE: Duration = Duration::from_secs(2);

/// One call's search for the tables that have `property`.
#[derive(Clone)]
pub(crate) struct TableSearch {
    discovery: Arc<Discovery>,
    property: Arc<str>,
    patience: Duration,
}

impl TableSearch {
    pub fn new(discovery: &Arc<Discovery>, property: &str) -> Self {
        Self { discovery: discovery.clone(), property: property.into(), patience: PATIENCE }
    }

    /// See [`crate::Catalog::indexed_tables`].
    pub async fn indexed_tables(mut self, spacing: Duration) -> Result<Vec<TableName>> {
        if spacing.is_zero() {
            self.patience = Duration::MAX;
        }
        let (known, mut tasks) = (&self.discovery.known, Vec::new());
        if spacing.is_zero() || !self.discovery.loader.has_quota() || !known.lock().has_begun() {
            self.begin_sweep().await?;
        } else {
            tasks.extend(known.lock().survey(&self.property, spacing));
        }
        self.see_through(tasks, KnownCatalog::untried).await;
        self.list_markers().await;
        let probes = |known: &mut KnownCatalog| known.probes(&self.property);
        let due = known.lock().due();
        self.see_through(due, probes).await;
        Ok(known.lock().indexed(&self.property))
    }

    /// It only hastens the probes, so a listing that fails is left at that, and a slow one counts for
    /// a later call.
    async fn list_markers(&self) {
        let folders = self.discovery.known.lock().marker_folders(&self.property);
        let listings = folders.into_iter().map(|(folder, storage)| {
            let discovery = self.discovery.clone();
            tokio::spawn(async move {
                if let Ok(files) = storage.files_in(&folder).await {
                    discovery.known.lock().take_markers(&folder, &files);
                }
            })
        });
        timeout(PATIENCE / 10, futures::future::join_all(listings)).await.ok();
    }

    /// Goes on with a sweep, and repeats what has failed.
    pub async fn go_on(&self) {
        self.see_through(Vec::new(), KnownCatalog::untried).await;
        self.see_through(Vec::new(), KnownCatalog::due).await;
    }

    pub async fn begin_sweep(&self) -> Result<()> {
        let (discovery, began_at) = (&self.discovery, Instant::now());
        let backend = &discovery.loader.backend;
        match backend.namespaces() {
            Some(namespaces) => {
                let top = namespaces.namespaces_in(&[]).await?;
                discovery.known.lock().begin_sweep(began_at, top);
            }
            None => {
                let listed = limited(backend.list(), Error::Catalog).await?;
                discovery.known.lock().take_sweep(began_at, listed);
            }
        }
        Ok(())
    }

    /// Waits for `tasks`, for those that `plan` adds, and for those that they lead to.
    async fn see_through(
        &self,
        mut tasks: Vec<DiscoveryTask>,
        plan: impl FnOnce(&mut KnownCatalog) -> Vec<DiscoveryTask>,
    ) {
        tasks.extend(plan(&mut self.discovery.known.lock()));
        let (ends, mut ended) = mpsc::unbounded_channel();
        self.start(tasks, Some(ends));
        while let Ok(Some(())) = timeout(self.patience, ended.recv()).await {}
    }

    fn start(&self, tasks: Vec<DiscoveryTask>, ends: Option<mpsc::UnboundedSender<()>>) {
        for task in tasks {
            // A task that has failed before may well hang, and is not waited for.
            let is_failing = self.discovery.known.lock().is_failing(&task);
            let (search, ends) = (self.clone(), ends.clone().filter(|_| !is_failing));
            tokio::spawn(async move {
                let mut outcome = search.perform(&task).await;
                // A refusal is an answer, which opens the table's neighbours. One may be a mistake.
                let is_refusal = outcome.as_ref().is_err_and(|error| !error.is_transient());
                if is_refusal && !is_failing && search.discovery.loader.storages.needs_homes() {
                    outcome = search.perform(&task).await;
                }
                let mut known = search.discovery.known.lock();
                known.end(&task, outcome);
                let is_listing =
                    !matches!(task, DiscoveryTask::Probe(_) | DiscoveryTask::Run(Errand::Load(_)));
                let next = if is_listing { known.untried() } else { Vec::new() };
                drop(known);
                search.discovery.progress.notify_waiters();
                let _nobody_may_wait = ends.as_ref().map(|ends| ends.send(()));
                search.start(next, ends);
            });
        }
    }

    async fn perform(&self, task: &DiscoveryTask) -> Result<()> {
        let Discovery { known, listings, visits, .. } = &*self.discovery;
        let namespaces =
            || self.discovery.loader.backend.namespaces().expect("only these have errands");
        match task {
            DiscoveryTask::Run(errand @ Errand::ListNamespaces(parent)) => {
                let _turn = listings.acquire().await;
                let found = namespaces().namespaces_in(parent).await?;
                let mut known = known.lock();
                let debt = known.debt_of(errand);
                known.take_namespaces(parent, found, debt);
            }
            DiscoveryTask::Run(errand @ Errand::ListTables(namespace)) => {
                let _turn = listings.acquire().await;
                let listed = namespaces().tables_in(namespace).await?;
                let mut known = known.lock();
                let debt = known.debt_of(errand);
                known.take_tables(|name| name.namespace == *namespace, listed, debt);
            }
            DiscoveryTask::Run(Errand::Load(name)) => {
                let _turn = visits.acquire().await;
                self.visit(name).await?;
                self.probe(name).await?;
                self.probe_others(name).await?;
            }
            DiscoveryTask::Probe(name) => {
                let _turn = visits.acquire().await;
                if self.probe(name).await? {
                    self.discovery.update(name, |seen| seen.is_loaded = false);
                    self.visit(name).await?;
                }
            }
        }
        Ok(())
    }

    /// Of the table's metadata, only a few fields are parsed.
    async fn visit(&self, name: &TableName) -> Result<()> {
        #[derive(Deserialize)]
        #[serde(rename_all = "kebab-case")]
        struct Metadata {
            properties: Option<HashMap<String, IgnoredAny>>,
            table_uuid: Option<Uuid>,
            location: Option<String>,
        }
        let (discovery, loader) = (&self.discovery, &self.discovery.loader);
        discovery.update(name, |seen| {
            (seen.visited_at, seen.may_have_changed) = (Some(Instant::now()), false);
        });
        let loaded = self.load(name).await?;
        let Metadata { properties, table_uuid, location } = serde_json::from_slice(&loaded.json)
            .map_err(|cause| Error::unreadable(&loaded.location, cause))?;
        let location = location.unwrap_or_default();
        let marker = table_uuid.and_then(|id| loader.marker_of(id, &location));
        let storage = loader.storages.for_marker((name, table_uuid), &location, &loaded);
        let is_stamped = properties.as_ref().is_some_and(|it| it.contains_key(&*self.property));
        let others = table_uuid.filter(|_| !is_stamped).map(|id| {
            let homes: Vec<_> = [location].into_iter().chain(earlier_homes(&loaded)).collect();
            loader
                .markers_of(id, &homes, &loaded.storage)
                .into_iter()
                .filter(|it| Some(it) != marker.as_ref())
        });
        let others = others.into_iter().flatten().map(|it| (it, storage.clone())).collect();
        let home = loader.storages.needs_homes().then(|| home::of(name, &loaded)).transpose()?;
        discovery.update(name, |seen| {
            (seen.home, seen.other_markers) = (home, others);
            seen.note_metadata_file(&loaded.location);
            (seen.location, seen.is_loaded) = (Some(loaded.location), true);
            seen.properties = properties.unwrap_or_default().into_keys().collect();
            seen.marker = marker.map(|location| match seen.marker.take() {
                Some(known) if known.location == location => SeenRegistry { storage, ..known },
                _ => SeenRegistry { storage, location, revision: None, has_contents: false },
            });
        });
        Ok(())
    }

    /// Fails with [`Error::Denied`] also if it is the store that refuses, or that lacks the bucket. A
    /// catalog may hold any number of tables whose files we cannot read.
    async fn load(&self, name: &TableName) -> Result<LoadedTable> {
        let (discovery, loader) = (&self.discovery, &self.discovery.loader);
        let loaded = loader.fetch(name).await.map(Fetched::sketched);
        // Its files are the last that another table may show.
        if matches!(loaded, Err(Error::Restricted(_))) && loader.storages.needs_homes() {
            let located = limited(loader.backend.locate(name), Error::Catalog).await?;
            let home = home::of(name, &located)?;
            discovery.update(name, |seen| seen.home = Some(home));
        }
        match loaded {
            Err(failure @ Error::Store(_)) => {
                let file = discovery.update(name, |seen| seen.listed.clone()).flatten();
                Err(loader.plain.as_denial(failure, file.as_deref()).await)
            }
            loaded => loaded,
        }
    }

    /// Reads the marker of a table that lacks the property, and says whether it is new and empty.
    async fn probe(&self, name: &TableName) -> Result<bool> {
        let discovery = &self.discovery;
        let marker = discovery.update(name, |seen| {
            seen.probed_at = Some(Instant::now());
            seen.marker.clone().filter(|_| !seen.has(&self.property))
        });
        let Some(marker) = marker.flatten() else { return Ok(false) };
        let found = marker.storage.get_if_changed(&marker.location, marker.revision.as_ref()).await;
        if let Err(error) = &found
            && error.is_transient()
        {
            return Err(error.clone());
        }
        let outcome = found.as_ref().map(drop).map_err(Error::clone);
        discovery.update(name, |seen| _ = seen.refusals.end(outcome));
        let marker = match found {
            Ok(FileLook::Unchanged) | Err(_) => return Ok(false),
            Ok(FileLook::Nothing) => SeenRegistry { revision: None, has_contents: false, ..marker },
            Ok(FileLook::Changed(bytes, new)) => {
                SeenRegistry { revision: Some(new), has_contents: lists_an_index(&bytes), ..marker }
            }
        };
        let is_hint = marker.revision.is_some() && !marker.has_contents;
        discovery.update(name, |seen| (seen.marker, seen.passed_over) = (Some(marker), None));
        Ok(is_hint)
    }

    /// Reads the markers that a table had before it got a new location, or this process an
    /// `--index-location`. Once for each load is enough, since whoever finds an index there leaves a pointer.
    async fn probe_others(&self, name: &TableName) -> Result<()> {
        let others = self.discovery.update(name, |seen| std::mem::take(&mut seen.other_markers));
        let mut is_listed = false;
        for (location, storage) in others.into_iter().flatten() {
            match storage.get_if_changed(&location, None).await {
                Ok(FileLook::Changed(bytes, _)) => is_listed |= lists_an_index(&bytes),
                Err(error) if error.is_transient() && !error.is_out_of_reach() => {
                    return Err(error);
                }
                _ => {}
            }
        }
        self.discovery.update(name, |seen| seen.is_listed_elsewhere = is_listed);
        Ok(())
    }
}

/// The locations that the metadata log and the snapshots of a table show.
fn earlier_homes(loaded: &LoadedTable) -> Vec<String> {
    #[derive(Default, Deserialize)]
    #[serde(default, rename_all = "kebab-case")]
    struct Files {
        metadata_log: Vec<Entry>,
        snapshots: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        #[serde(rename = "metadata-file", alias = "manifest-list", default)]
        file: String,
    }
    let Files { metadata_log, snapshots } =
        serde_json::from_slice(&loaded.json).unwrap_or_default();
    let homes = metadata_log.iter().chain(&snapshots).filter_map(|it| home_of_file(&it.file));
    homes.unique().map(str::to_owned).collect()
}

/// Whether a marker may lead to an index that has its files. A registry goes on listing the purged ones.
fn lists_an_index(marker: &[u8]) -> bool {
    let registry: serde_json::Value = serde_json::from_slice(marker).unwrap_or_default();
    match registry["indexes"].as_array().filter(|_| registry.get("earlier").is_none()) {
        Some(indexes) => indexes.iter().any(|index| index["life"] != "purged"),
        None => !marker.is_empty(),
    }
}
