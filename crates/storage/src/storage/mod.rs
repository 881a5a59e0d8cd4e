//! Reaches the files that Iceberg locations name, in an object store or on the local file system.

mod accepted;
mod access;
mod by_table;
mod clouds;
mod conditional;
mod deleting;
mod direct;
mod file_io;
mod grant;
mod habits;
mod homes;
mod http;
mod local;
mod location;
mod own_folder;
mod place;
mod readers;
mod scope;
mod window;

use std::io::Read;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt, stream};
use lakepin_pages::{FileSource, FindStore};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::RwLock;
use tokio::io::AsyncReadExt;
use tokio::time::Instant;

pub use self::accepted::TableFolders;
use self::access::StoreAccess;
pub use self::by_table::{LoadedTable, TableStorages};
pub use self::conditional::{FileLook, Revision};
pub use self::grant::{Grants, Renew};
pub use self::habits::Habits;
pub use self::homes::{Doubt, Home, Neighbours};
use self::http::pace::Throttled;
pub use self::http::pace::store_throttles;
pub use self::http::waits::longest_store_wait;
use self::location::Location;
pub use self::location::is_within;
pub use self::own_folder::{ANY_TABLE, folder_of};
pub use self::readers::{Readers, ReadingPolicy};
pub use self::scope::Confines;
use self::scope::Purpose;
pub use self::scope::{Allowed, indexes_beside};
pub use self::window::Windows;
use crate::{Error, Properties, Result};

const PARALLEL_PARTS: usize = 8;
const CREATE_TRIES: usize = 3;
const MAX_JSON_BYTES: u64 = 1 << 30;
/// How long a failed read waits to learn whether the file is merely too short.
const SIZE_CHECK_LIMIT: std::time::Duration = std::time::Duration::from_secs(1);
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// A file that a listing found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct StoredFile {
    /// Its name below the folder that was listed.
    pub name: String,
    /// Its length in bytes.
    pub size: u64,
    /// When it was last written, by the store's clock.
    pub modified_ms: i64,
}

/// Settings, credentials and open connections. It is cheap to clone. The default has only what each
/// cloud's standard variables and files say. A table's storage reaches only where its files may lie.
#[derive(Clone, Default)]
pub struct Storage {
    /// A table's is replaced when its catalog shows other settings, for all clones at once.
    access: Arc<RwLock<StoreAccess>>,
    prefers_own_credentials: bool,
    windows: Option<Windows>,
}

impl Storage {
    /// Larger files are uploaded in parts of this size.
    pub const PART_BYTES: usize = 16 << 20;

    /// This storage with those of `properties` that concern a store on top of its own.
    pub fn with_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        self.with_access(self.access.read().with_properties(properties))
    }

    /// This storage with those of a table's own `properties` that its writers may decide.
    pub fn with_table_properties<'a>(
        &self,
        properties: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Self {
        self.with_access(self.access.read().with_table_properties(properties))
    }

    /// A storage in which `store` stands for the S3 bucket named `bucket`.
    pub fn with_bucket(bucket: &str, store: Arc<dyn ObjectStore>) -> Self {
        Self::default().with_access(StoreAccess::with_bucket(bucket, store))
    }

    /// This storage with the credentials that a catalog has vended.
    pub fn with_grants(&self, grants: &Grants, renew: &Renew) -> Self {
        self.with_access(self.access.read().with_grants(grants, renew))
    }

    /// Has it and all its clones go on with the temporary credentials that the catalog has just vended.
    pub fn refresh_grants(&self, grants: &Grants) {
        self.access.read().refresh(grants);
    }

    /// Whether a catalog has vended credentials for it that hold only in some folders.
    pub fn has_scoped_grants(&self) -> bool {
        self.access.read().prefixes().any(|prefix| !prefix.is_empty())
    }

    fn with_access(&self, access: StoreAccess) -> Self {
        Self { access: Arc::new(RwLock::new(access)), ..self.clone() }
    }

    /// Gives up vended credentials that are not expressly for a location, if there are others.
    pub fn preferring_own_credentials(&self) -> Self {
        Self { prefers_own_credentials: true, ..self.clone() }
    }

    /// The store that holds `location`, and the key in it. Local writes through that store are not
    /// durable, unlike [`Storage::put`].
    fn resolve(&self, location: &str) -> Result<(Arc<dyn ObjectStore>, Path)> {
        let located = self.locate(location)?;
        Ok((self.store(&located, location)?, located.path))
    }

    fn locate(&self, location: &str) -> Result<Location> {
        self.access.read().locate(location, Purpose::Other)
    }

    /// Where the files of this storage's table may lie. Fails while a table that some of its readers
    /// may not see could lie anywhere.
    pub fn confines(&self) -> Result<Option<Confines>> {
        let access = self.access.read();
        let confines = access.scope.clone().map(Confines::new);
        let neighbourhood = access.scope.as_ref().and_then(|scope| scope.neighbourhood.as_ref());
        let is_recent = || access.assured_until.is_some_and(|end| Instant::now() < end);
        if neighbourhood.is_some_and(|it| !is_recent() || !it.knows_all_rivals()) {
            let cause = "the access policy needs to know where other tables lie, and not all of \
                         them could be listed and loaded: the node's log names them";
            return Err(Error::Catalog(cause.into()));
        }
        Ok(confines)
    }

    /// Confines this table's storage, and all its clones, to the folders that are `accepted` for its index.
    /// Until then, or with none, it reaches the [present ones](Self::present_folders).
    pub fn accept(&self, accepted: Option<TableFolders>) {
        if self.access.read().scope.as_ref().is_some_and(|it| !it.folders.has_accepted(&accepted)) {
            self.access.write().accept(accepted);
        }
    }

    /// The folder in which the catalog shows this storage's table, and those that it vends credentials for.
    pub fn present_folders(&self) -> TableFolders {
        self.access.read().scope.as_ref().map(|it| it.folders.present()).unwrap_or_default()
    }

    /// The first of those alone, if it is one that a catalog would choose for the table's name.
    pub fn namesake_folders(&self) -> TableFolders {
        self.access.read().scope.as_ref().map(|it| it.folders.namesake()).unwrap_or_default()
    }

    /// Those parts of the table's own folder that it does not reach.
    pub fn unaccepted_folders(&self) -> Vec<String> {
        self.access.read().scope.as_ref().map(|it| it.folders.unaccepted()).unwrap_or_default()
    }

    fn store(&self, located: &Location, location: &str) -> Result<Arc<dyn ObjectStore>> {
        let Some(bucket) = &located.bucket else { return Ok(Arc::new(LocalFileSystem::new())) };
        let stem = located.stem.as_deref();
        let client =
            self.access.read().client(bucket, stem, location, self.prefers_own_credentials)?;
        Ok(match &self.windows {
            Some(windows) => windows.around(bucket, client),
            None => client,
        })
    }

    /// A Parquet file of `size` bytes, ready to scan or fetch from.
    pub fn source(&self, location: &Arc<str>, size: u64) -> Result<FileSource> {
        let mut located = self.access.read().locate(location, Purpose::Rows)?;
        self.store(&located, location)?;
        let (storage, file, path) =
            (self.clone(), location.clone(), std::mem::take(&mut located.path));
        let find = move || {
            // A link may have taken the place of a local file since the last read.
            if located.bucket.is_none() {
                storage.access.read().locate(&file, Purpose::Rows)?;
            }
            storage.store(&located, &file)
        };
        let store: FindStore = Arc::new(move || find().map_err(|error| error.to_string()));
        Ok(FileSource { store, path, location: location.clone(), size })
    }

    /// A whole file.
    pub async fn get(&self, location: &str) -> Result<Bytes> {
        let (store, path) = self.resolve(location)?;
        let read = async { store.get(&path).await?.bytes().await };
        read.await.map_err(|error| Error::of_store(location, error))
    }

    /// A range of a file, which is shorter than asked if the file ends within it or before it.
    pub async fn get_range(&self, location: &str, range: Range<u64>) -> Result<Bytes> {
        let (store, path) = self.resolve(location)?;
        let read = store.get_range(&path, range.clone()).await;
        let read = read.map_err(|error| Error::of_store(location, error));
        // Stores refuse a range that starts past the end, with an error like any other. One that
        // throttles is spared the question.
        if matches!(&read, Err(Error::Store(cause)) if !cause.contains(&Throttled.to_string()))
            && let Ok(Ok(file)) = tokio::time::timeout(SIZE_CHECK_LIMIT, store.head(&path)).await
            && file.size <= range.start
        {
            return Ok(Bytes::new());
        }
        read
    }

    /// A whole JSON file, unpacked if it is gzip.
    pub async fn get_json(&self, location: &str) -> Result<Bytes> {
        let stored = self.get(location).await?;
        if !stored.starts_with(&GZIP_MAGIC) {
            return Ok(stored);
        }
        let mut json = Vec::new();
        let mut unpacked = flate2::read::MultiGzDecoder::new(&*stored).take(MAX_JSON_BYTES);
        unpacked.read_to_end(&mut json).map_err(|cause| Error::unreadable(location, cause))?;
        Ok(json.into())
    }

    /// A file's length in bytes, or none if it does not exist.
    pub async fn size(&self, location: &str) -> Result<Option<u64>> {
        let (store, path) = self.resolve(location)?;
        let found = match store.head(&path).await {
            // Only the 404 of a read shows whether it comes from the store or from a gateway.
            Err(object_store::Error::NotFound { .. }) => {
                let options = GetOptions::new().with_range(Some(0..1));
                store.get_opts(&path, options).await.map(|reply| reply.meta)
            }
            found => found,
        };
        match found {
            Ok(found) => Ok(Some(found.size)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(Error::of_store(location, error)),
        }
    }

    /// Writes a file durably. It appears whole or not at all.
    pub async fn put(&self, location: &str, bytes: Bytes) -> Result<()> {
        self.put_or(location, bytes, Error::of_store).await
    }

    /// Like [`Storage::put`], with the error that `failed` makes of the store's.
    pub async fn put_or(
        &self,
        location: &str,
        bytes: Bytes,
        failed: fn(&str, object_store::Error) -> Error,
    ) -> Result<()> {
        if let Some(file) = self.locate(location)?.local() {
            return blocking(location, move || local::write(&file, &*bytes, true).map(drop)).await;
        }
        let (store, path) = self.resolve(location)?;
        let written = if bytes.len() <= Storage::PART_BYTES {
            store.put(&path, bytes.into()).await.map(drop)
        } else {
            let parts = bytes.chunks(Storage::PART_BYTES).map(|part| Ok(bytes.slice_ref(part)));
            put_in_parts(&*store, &path, stream::iter(parts.collect::<Vec<_>>())).await
        };
        written.map_err(|error| failed(location, error))
    }

    /// Like [`Storage::put`], for the rest of a local file that is too large for the memory.
    pub async fn put_file(&self, location: &str, contents: std::fs::File) -> Result<()> {
        if let Some(file) = self.locate(location)?.local() {
            return blocking(location, move || local::write(&file, contents, true).map(drop)).await;
        }
        let (store, path) = self.resolve(location)?;
        let parts = stream::try_unfold(tokio::fs::File::from(contents), |mut contents| async {
            let mut part = Vec::with_capacity(Storage::PART_BYTES);
            (&mut contents).take(Storage::PART_BYTES as u64).read_to_end(&mut part).await?;
            std::io::Result::Ok((!part.is_empty()).then(|| (part.into(), contents)))
        });
        let unread =
            |cause| object_store::Error::Generic { store: "TMPDIR", source: Box::new(cause) };
        let written = put_in_parts(&*store, &path, parts.map_err(unread)).await;
        written.map_err(|error| Error::of_store(location, error))
    }

    /// Writes a small file unless one with other contents is there, and says whether it now holds
    /// `bytes`. Some S3 servers ignore the condition, so this may only save work.
    pub async fn put_if_absent(&self, location: &str, bytes: Bytes) -> Result<bool> {
        for _ in 0..CREATE_TRIES {
            if self.create(location, bytes.clone()).await? {
                return Ok(true);
            }
            match self.get(location).await {
                // S3 also refuses, with 409, a write that met another operation on its key.
                Err(Error::Missing(_)) => {}
                // The file in the way is our own if the reply to an earlier try was lost.
                found => return Ok(found? == bytes),
            }
        }
        Ok(false)
    }

    async fn create(&self, location: &str, bytes: Bytes) -> Result<bool> {
        if let Some(file) = self.locate(location)?.local() {
            return blocking(location, move || local::write(&file, &*bytes, false)).await;
        }
        let (store, path) = self.resolve(location)?;
        match store.put_opts(&path, bytes.into(), PutMode::Create.into()).await {
            Ok(_) => Ok(true),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            Err(error) => Err(Error::of_store(location, error)),
        }
    }

    /// The files under `folder`, at any depth and in no order.
    pub async fn list(&self, folder: &str) -> Result<Vec<StoredFile>> {
        if self.locate(folder)?.stem.is_some() {
            return Err(Error::unreadable(folder, "a folder whose name holds // cannot be listed"));
        }
        let (store, path) = self.resolve(folder)?;
        let below = |found: object_store::ObjectMeta| StoredFile {
            name: found.location.as_ref()[path.as_ref().len()..].trim_start_matches('/').to_owned(),
            size: found.size,
            modified_ms: found.last_modified.timestamp_millis(),
        };
        let listing = store.list(Some(&path)).map_ok(below).try_collect().await;
        listing.map_err(|error| Error::of_store(folder, error))
    }

    /// The names of the folders directly in `folder`.
    pub async fn folders_in(&self, folder: &str) -> Result<Vec<String>> {
        let (store, path) = self.resolve(folder)?;
        let listing = store.list_with_delimiter(Some(&path)).await;
        let folders = listing.map_err(|error| Error::of_store(folder, error))?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| Some(folder.filename()?.to_owned())).collect())
    }

    /// The files directly in `folder`.
    pub async fn files_in(&self, folder: &str) -> Result<Vec<StoredFile>> {
        let (store, path) = self.resolve(folder)?;
        let listing = store.list_with_delimiter(Some(&path)).await;
        let found = listing.map_err(|error| Error::of_store(folder, error))?.objects;
        let stored = |file: object_store::ObjectMeta| StoredFile {
            name: file.location.filename().unwrap_or_default().to_owned(),
            size: file.size,
            modified_ms: file.last_modified.timestamp_millis(),
        };
        Ok(found.into_iter().map(stored).collect())
    }

    /// Removes a file, if it exists.
    pub async fn delete(&self, location: &str) -> Result<()> {
        let (store, path) = self.resolve(location)?;
        match store.delete(&path).await {
            Ok(()) | Err(object_store::Error::NotFound { .. }) => Ok(()),
            Err(error) => Err(Error::of_store(location, error)),
        }
    }

    /// Removes `folder` with all that it holds.
    pub async fn delete_folder(&self, folder: &str) -> Result<()> {
        if let Some(local) = self.locate(folder)?.local() {
            return blocking(folder, move || local::remove_folder(&local)).await;
        }
        let files = self.list(folder).await?;
        self.delete_in(folder, files.into_iter().map(|file| file.name)).await
    }

    /// Removes a local `folder` if it is empty. In an object store, an empty folder does not exist.
    pub fn delete_empty_folder(&self, folder: &str) {
        if let Some(local) = self.locate(folder).ok().and_then(|folder| folder.local()) {
            let _stays_if_in_use = std::fs::remove_dir(local);
        }
    }
}

impl std::fmt::Debug for Storage {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Storage").finish_non_exhaustive()
    }
}

async fn put_in_parts(
    store: &dyn ObjectStore,
    path: &Path,
    parts: impl Stream<Item = object_store::Result<Bytes>>,
) -> object_store::Result<()> {
    let mut upload = store.put_multipart(path).await?;
    let sends = parts.map_ok(|part| upload.put_part(part.into()));
    let sent = sends.try_buffer_unordered(PARALLEL_PARTS).try_collect::<()>().await;
    if let Err(error) = sent {
        let _left_to_the_buckets_lifecycle_rule = upload.abort().await;
        return Err(error);
    }
    upload.complete().await.map(drop)
}

async fn blocking<T: Send + 'static>(
    location: &str,
    work: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    let done = tokio::task::spawn_blocking(work).await.unwrap_or_else(|lost| Err(lost.into()));
    done.map_err(|cause| Error::Store(format!("{location}: {cause}")))
}
