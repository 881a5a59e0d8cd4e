//! Lets a cluster's nodes get a table's new metadata file from the few that read it from the store.
//!
//! Only a node's own read of the catalog tells it which file is current. That file never changes, so its
//! bytes may come from a peer, who sends only what the node's last file lacks. They are the store's byte for
//! byte, and a node reads the store itself whenever it gets none.

mod pieces;

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

pub use self::pieces::Patch;
use self::pieces::PiecedFile;
use crate::{Error, LoadedTable, Result, TableName};

/// A peer may ask for a file that a commit has just replaced.
const KEPT_FILES: usize = 2;
/// More comes from the store, which has the bandwidth. Some writers shuffle the snapshots in each file.
const MOST_PATCH_BYTES: usize = 8 << 20;

/// The processes that read metadata files for this one.
#[async_trait]
pub trait MetadataPeers: Send + Sync {
    /// Whether this process is one of those that read a table's files from the store.
    fn reads_store(&self, table: &TableName) -> bool;

    /// What one of them [answers](crate::Catalog::patch_for).
    async fn patch(&self, request: PatchRequest) -> Option<Patch>;
}

/// Asks for a metadata file.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PatchRequest {
    /// The table whose file it is.
    pub table: TableName,
    location: String,
    /// The pieces that the caller has.
    held: Vec<u64>,
}

/// A file that one task reads for all who wait for it.
type SharedFile = Arc<OnceCell<Arc<PiecedFile>>>;

#[derive(Default)]
pub(crate) struct Relay {
    pub peers: OnceLock<Box<dyn MetadataPeers>>,
    /// By table, the latest files and their locations, the newest last.
    files: Mutex<HashMap<TableName, VecDeque<(String, SharedFile)>>>,
}

impl Relay {
    /// The file at `location`, which has replaced the `known` one of a table.
    pub async fn read(
        &self,
        name: &TableName,
        known: &LoadedTable,
        location: &str,
    ) -> Result<Bytes> {
        let file = match self.ask_peers(name, known, location).await {
            Some(file) => file,
            None => self.read_once(name, known, location).await?,
        };
        Ok(file.json.clone())
    }

    /// The answer to a peer. It gets only files that lie beside the `known` one.
    pub async fn patch_for(&self, request: &PatchRequest, known: &LoadedTable) -> Option<Patch> {
        let PatchRequest { table, location, held } = request;
        if location.rsplit_once('/')?.0 != known.location.rsplit_once('/')?.0 {
            return None;
        }
        let patch = self.read_once(table, known, location).await.ok()?.patch_for(held);
        (patch.new_bytes() <= MOST_PATCH_BYTES).then_some(patch)
    }

    /// Forgets the files of all tables but those that are to `stay`.
    pub fn retain(&self, stay: impl Fn(&TableName) -> bool) {
        self.files.lock().retain(|name, _| stay(name));
    }

    async fn ask_peers(
        &self,
        name: &TableName,
        known: &LoadedTable,
        location: &str,
    ) -> Option<Arc<PiecedFile>> {
        let peers = self.peers.get().filter(|peers| !peers.reads_store(name))?;
        let base = self.read_once(name, known, &known.location).await.ok()?;
        let request =
            PatchRequest { table: name.clone(), location: location.into(), held: base.digests() };
        // A node whose store lacks the file, or withholds it, must not pass for one that can follow the table.
        let is_stored = async { known.storage.size(location).await.ok().flatten().ok_or(()) };
        let patch = async { peers.patch(request).await.ok_or(()) };
        let (patch, _) = tokio::try_join!(patch, is_stored).ok()?;
        let file = Arc::new(spawn_blocking(move || base.patched(&patch)).await.ok()??);
        let only = (location.to_owned(), Arc::new(file.clone().into()));
        self.files.lock().insert(name.clone(), [only].into());
        Some(file)
    }

    /// It never waits for a peer, so no two nodes wait for each other.
    async fn read_once(
        &self,
        name: &TableName,
        known: &LoadedTable,
        location: &str,
    ) -> Result<Arc<PiecedFile>> {
        let read = async || {
            let json = match known.location == location {
                true => known.json.clone(),
                false => known.storage.get_json(location).await?,
            };
            let cut = spawn_blocking(|| Arc::new(PiecedFile::new(json))).await;
            cut.map_err(|lost| Error::unreadable(location, lost))
        };
        self.place_of(name, location).get_or_try_init(read).await.cloned()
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
