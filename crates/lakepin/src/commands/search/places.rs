//! The files that `search` and `mine` write and repeat: on disk, in a pipe or in an object store.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use lakepin_lake::{Storage, TableName};
use tempfile::NamedTempFile;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::client::pause_before_retry;
use super::draft::DraftFile;
use crate::exit;
use crate::settings::Settings;

const DOWNLOAD_PART_BYTES: u64 = 32 << 20;

/// What a command on one table knows of the places that it is given.
#[derive(Clone, Copy)]
pub struct Places<'a> {
    pub settings: &'a Settings,
    pub table: &'a TableName,
}

impl Places<'_> {
    /// A `location` means the same store, with the same encryption, as it does to the table's indexers and nodes.
    async fn storage_of(self, location: &str) -> anyhow::Result<Storage> {
        if location.starts_with("file://") {
            return Ok(Storage::default());
        }
        let storage = self.settings.catalog.storage_beside(Some(self.table)).await;
        storage.context("cannot ask the catalog how its store is reached")
    }
}

/// Where written bytes end up. Only a pipe gets any before they are [published](Self::publish).
pub struct Destination {
    name: String,
    way: Way,
}

enum Way {
    Renamed(DraftFile),
    Direct,
    Copied { whole: File, pipe: File },
    Uploaded { whole: File, storage: Storage, retries: u32 },
}

impl Destination {
    /// The file to write to, and the way from there to `path`.
    pub fn open(path: &Path, retries: u32, places: Places) -> anyhow::Result<(File, Self)> {
        let name = path.display().to_string();
        let open = || {
            let Some(location) = location_of(path) else {
                let (file, draft) = DraftFile::open(path)?;
                return anyhow::Ok((file, draft.map_or(Way::Direct, Way::Renamed)));
            };
            let storage =
                block_in_place(|| Handle::current().block_on(places.storage_of(location)))?;
            let whole = tempfile::tempfile()?;
            storage.source(&location.into(), 0)?;
            Ok((whole.try_clone()?, Way::Uploaded { whole, storage, retries }))
        };
        let (file, way) = open().with_context(|| format!("cannot write {name}"))?;
        Ok((file, Self { name, way }))
    }

    /// The same for a writer that may start again, which a pipe could not take back.
    pub fn open_to_rewind(
        path: &Path,
        retries: u32,
        places: Places,
    ) -> anyhow::Result<(File, Self)> {
        match Self::open(path, retries, places)? {
            (pipe, Self { name, way: Way::Direct }) => {
                let whole = tempfile::tempfile()?;
                Ok((whole.try_clone()?, Self { name, way: Way::Copied { whole, pipe } }))
            }
            opened => Ok(opened),
        }
    }

    /// Whether its reader gets the bytes as they are written.
    pub fn is_direct(&self) -> bool {
        matches!(self.way, Way::Direct)
    }

    pub fn publish(self) -> anyhow::Result<()> {
        let Self { name, way } = self;
        let unwritable = || format!("cannot write {name}");
        match way {
            Way::Renamed(draft) => draft.publish().with_context(unwritable),
            Way::Direct => Ok(()),
            Way::Copied { mut whole, mut pipe } => {
                whole.rewind()?;
                Ok(io::copy(&mut whole, &mut pipe).map(drop)?)
            }
            Way::Uploaded { whole, storage, retries } => {
                let upload = upload(whole, &storage, &name, retries);
                block_in_place(|| Handle::current().block_on(upload)).with_context(unwritable)
            }
        }
    }
}

async fn upload(
    mut whole: File,
    storage: &Storage,
    location: &str,
    retries: u32,
) -> anyhow::Result<()> {
    let mut failures = 0;
    loop {
        whole.rewind()?;
        match storage.put_file(location, whole.try_clone()?).await {
            Ok(()) => return Ok(()),
            Err(error) => pause_before_retry(error.into(), &mut failures, retries).await?,
        }
    }
}

/// The file of `--repeat`, on this machine.
pub struct Source {
    pub path: PathBuf,
    name: String,
    _download: Option<NamedTempFile>,
}

impl Source {
    pub async fn open(given: &Path, places: Places<'_>) -> anyhow::Result<Self> {
        let name = given.display().to_string();
        let Some(location) = location_of(given) else {
            return Ok(Self { path: given.to_owned(), name, _download: None });
        };
        let copy = download(places, location).await;
        let copy = copy.with_context(|| format!("cannot read {name}"))?;
        Ok(Self { path: copy.path().to_owned(), name, _download: Some(copy) })
    }

    pub fn unreadable(&self) -> exit::CodedFailure {
        exit::usage(format!("cannot repeat {}", self.name))
    }
}

async fn download(places: Places<'_>, location: &str) -> anyhow::Result<NamedTempFile> {
    let storage = places.storage_of(location).await?;
    let size = storage.size(location).await?.context(exit::usage("there is no such file"))?;
    let mut copy = NamedTempFile::new()?;
    for start in (0..size).step_by(DOWNLOAD_PART_BYTES as usize) {
        let part = start..size.min(start + DOWNLOAD_PART_BYTES);
        copy.write_all(&storage.get_range(location, part).await?)?;
    }
    Ok(copy)
}

/// `path` as the location in a store that it is, if it has a scheme such as `s3://`.
fn location_of(path: &Path) -> Option<&str> {
    path.to_str().filter(|text| text.contains("://"))
}
