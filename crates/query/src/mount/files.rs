//! A version's data files.

use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use futures::future::{BoxFuture, Shared};
use lakepin_blocks::{ObjectId, ObjectRef, Reads};
use lakepin_cluster::{Members, NodeId};
use lakepin_pages::{FileFacts, FileSource, MappedFile, PageMap, Projection};
use lakepin_version::{FileEntry, FileList};
use tokio::sync::OnceCell;

use super::Objects;
use super::placement::{Derived, OWNERS};
use crate::failure::Result;
use crate::node::Node;

/// The nodes that fetch a data file's rows, and cache its narrow columns.
pub fn file_owners(members: &Members, location: &str) -> Vec<NodeId> {
    members.ranked(location, OWNERS)
}

/// One of a root's file lists. Versions that share the list share this.
pub struct Files {
    by_location: HashMap<Arc<str>, File>,
    /// Ends when the page maps of the files that this node owns are mounted.
    pub(super) mounting: Derived<Members, Shared<BoxFuture<'static, ()>>>,
}

pub struct File {
    pub entry: FileEntry,
    open: OnceCell<OpenFile>,
    narrow_pages: OnceLock<Vec<ObjectId>>,
}

/// A data file whose page map is mounted.
pub struct OpenFile {
    source: FileSource,
    map: Arc<PageMap>,
    facts: FileFacts,
}

/// The narrow columns of one file, which its owners keep on disk.
pub struct NarrowColumns<'a> {
    pub file: MappedFile<'a>,
    pub pages: &'a [ObjectId],
    /// What they take, if the disk has them all.
    pub cached_bytes: Option<u64>,
}

impl Files {
    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        let file = |entry: FileEntry| {
            (
                entry.location.clone(),
                File { entry, open: OnceCell::new(), narrow_pages: OnceLock::new() },
            )
        };
        let by_location = FileList::open(reads, object)?.into_iter().map(file).collect();
        Ok(Self { by_location, mounting: Derived::default() })
    }

    pub fn get(&self, location: &str) -> Option<&File> {
        self.by_location.get(location)
    }

    pub fn iter(&self) -> impl Iterator<Item = &File> {
        self.by_location.values()
    }
}

impl File {
    pub async fn open(&self, objects: &Arc<Objects>) -> Result<&OpenFile> {
        let FileEntry { location, size, page_map, facts, .. } = &self.entry;
        let open = async || {
            let source = objects.data_files().source(location, *size)?;
            Ok(OpenFile {
                source,
                map: objects.open(*page_map, PageMap::open).await?,
                facts: facts.clone(),
            })
        };
        self.open.get_or_try_init(|| Box::pin(open())).await
    }

    /// The file, if it is mounted, and the names of its cached narrow pages.
    pub fn narrow(&self, node: &Node, projection: &Projection) -> Option<NarrowColumns<'_>> {
        let file = self.open.get()?.mapped();
        let pages = self.narrow_pages.get_or_init(|| node.fetcher.narrow_pages(file, projection));
        let sizes = pages.iter().map(|page| NonZeroU64::new(node.cache.disk_bytes_of(*page)));
        let cached_bytes = sizes.map(|bytes| bytes.map(u64::from)).sum();
        Some(NarrowColumns { file, pages, cached_bytes })
    }
}

impl OpenFile {
    pub fn mapped(&self) -> MappedFile<'_> {
        MappedFile { source: &self.source, map: &self.map, facts: &self.facts }
    }
}
