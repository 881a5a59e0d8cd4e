//! Lets a cluster's nodes get a table's new metadata from the few that read its file from the store.
//!
//! Only a node's own read of the catalog tells it which file is current. That file never changes, so what it
//! says may come from a peer, who sends only the pieces that the node's last state lacks. A node reads the
//! store itself whenever it gets nothing.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use crate::metadata::{Held, parsed};
use crate::{Patch, Result, Storage, Table, TableMetadata, TableName};

/// A peer may ask for a file that a commit has just replaced.
const KEPT_FILES: usize = 2;

/// The processes that read metadata files for this one.
#[async_trait]
pub trait MetadataPeers: Send + Sync {
    /// Whether this process is one of those that read a table's files from the store.
    fn reads_store(&self, table: &TableName) -> bool;

    /// What one of them [answers](crate::Catalog::patch_for).
    async fn patch(&self, request: PatchRequest) -> Option<Patch>;
}

/// Asks what a metadata file says.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PatchRequest {
    /// The table whose file it is.
    pub table: TableName,
    location: String,
    held: Held,
}

/// A file that one task reads for all who wait for it.
type SharedFile = Arc<OnceCell<Arc<TableMetadata>>>;

#[derive(Default)]
pub(crate) struct Relay {
    pub peers: OnceLock<Box<dyn MetadataPeers>>,
    /// By table, the latest files and their locations, the newest last.
    files: Mutex<HashMap<TableName, VecDeque<(String, SharedFile)>>>,
}

impl Relay {
    /// The file at `location` in `storage`, which belongs to a table that is `known`.
    pub async fn read(
        &self,
        known: &Table,
        storage: &Storage,
        location: &str,
    ) -> Result<Arc<TableMetadata>> {
        if location != &*known.metadata_location
            && let file = self.place_of(&known.name, location)
            && !file.initialized()
            && let Some(metadata) = self.ask_peers(known, storage, location).await
        {
            _ = file.set(metadata.clone());
            return Ok(metadata);
        }
        self.read_once(known, storage, location).await
    }

    /// The answer to a peer. It gets only files that lie beside the `known` one.
    pub async fn patch_for(
        &self,
        PatchRequest { location, held, .. }: &PatchRequest,
        known: &Table,
        storage: &Storage,
    ) -> Option<Patch> {
        if location.rsplit_once('/')?.0 != known.metadata_location.rsplit_once('/')?.0 {
            return None;
        }
        self.read_once(known, storage, location).await.ok()?.patch_for(held)
    }

    /// Forgets the files of all tables but those that are to `stay`.
    pub fn retain(&self, stay: impl Fn(&TableName) -> bool) {
        self.files.lock().retain(|name, _| stay(name));
    }

    async fn ask_peers(
        &self,
        Table { name, metadata, .. }: &Table,
        storage: &Storage,
        location: &str,
    ) -> Option<Arc<TableMetadata>> {
        let peers = self.peers.get().filter(|peers| !peers.reads_store(name))?;
        let request =
            PatchRequest { table: name.clone(), location: location.into(), held: metadata.held() };
        // A node whose store lacks the file, or withholds it, must not pass for one that can follow the table.
        let is_stored = async { storage.size(location).await.ok().flatten().ok_or(()) };
        let patch = async { peers.patch(request).await.ok_or(()) };
        let ((patch, _), base) = (tokio::try_join!(patch, is_stored).ok()?, metadata.clone());
        spawn_blocking(move || base.patched(patch)).await.ok()?.map(Arc::new)
    }

    /// It never waits for a peer, so no two nodes wait for each other.
    async fn read_once(
        &self,
        known: &Table,
        storage: &Storage,
        location: &str,
    ) -> Result<Arc<TableMetadata>> {
        if location == &*known.metadata_location {
            return Ok(known.metadata.clone());
        }
        let read = async || {
            parsed(location, storage.get_json(location).await?, Some(known.metadata.clone())).await
        };
        self.place_of(&known.name, location).get_or_try_init(read).await.cloned()
    }

    fn place_of(&self, name: &TableName, location: &str) -> SharedFile {
        let mut files = self.files.lock();
        let files = files.entry(name.clone()).or_default();
        if let Some((_, file)) = files.iter().find(|(kept, _)| kept == location) {
            return file.clone();
        }
        files.drain(..files.len().saturating_sub(KEPT_FILES - 1));
        let file = SharedFile::default();
        files.push_back((location.to_owned(), file.clone()));
        file
    }
}
