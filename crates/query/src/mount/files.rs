//! The data files of a version's segments.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, ObjectRef, Reads, all};
use lakepin_pages::{FileFacts, FileSource, MappedFile, PageMap};
use lakepin_segment::RowMap;
use lakepin_version::{FileEntry, FileList, SegmentEntry};

use super::Objects;
use crate::failure::Result;

/// A list of data files. Versions that share the list share this.
pub struct Files {
    /// Oldest first.
    pub entries: Vec<FileEntry>,
    indexes: HashMap<Arc<str>, u32>,
}

/// A data file whose page map is mounted.
pub struct OpenFile {
    source: FileSource,
    map: PageMap,
    facts: FileFacts,
}

impl Files {
    fn new(entries: Vec<FileEntry>) -> Self {
        let indexes = entries.iter().map(|it| it.file.location.clone()).zip(0..).collect();
        Self { entries, indexes }
    }

    pub fn open(reads: &Reads, object: ObjectRef) -> lakepin_blocks::Result<Self> {
        FileList::open(reads, object).map(Self::new)
    }

    /// The files of a segment. If that is of format 4, they are picked from its version's `shared` lists.
    pub async fn of(
        objects: &Arc<Objects>,
        entry: &SegmentEntry,
        shared: &[Arc<Self>],
    ) -> Result<Arc<Self>> {
        if let Some(list) = entry.files.map(|it| it.object) {
            return objects.mounts.get_or_open(list.id, || objects.parse(list, Self::open)).await;
        }
        let row_map = objects.open(entry.row_map, RowMap::open).await?;
        let entries = row_map.files().iter().filter_map(|location| find(shared, location));
        Ok(Arc::new(Self::new(entries.cloned().collect())))
    }

    pub(super) fn locations(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|it| &*it.file.location)
    }

    pub(super) fn get(&self, location: &str) -> Option<&FileEntry> {
        Some(&self.entries[*self.indexes.get(location)? as usize])
    }
}

pub(super) fn find<'a>(lists: &'a [Arc<Files>], location: &str) -> Option<&'a FileEntry> {
    lists.iter().rev().find_map(|list| list.get(location))
}

impl OpenFile {
    /// The name under which a file is mounted. Its facts may change while its page map stays.
    pub fn mount_key(FileEntry { file, page_map }: &FileEntry) -> ObjectId {
        ObjectId::derived((page_map.id, &file.facts))
    }

    pub async fn mount(objects: &Arc<Objects>, entry: &FileEntry) -> Result<Arc<Self>> {
        let map = entry.page_map;
        let open = async || {
            Self::new(objects, entry, objects.parse(map.pack, |reads, _| map.open(reads)).await?)
        };
        objects.mounts.get_or_open(Self::mount_key(entry), open).await
    }

    /// Mounts files whose page maps lie in one pack, in one wave.
    pub async fn mount_all(objects: &Arc<Objects>, entries: &[&FileEntry]) -> Result<()> {
        let open = |reads: &Reads, _| all(entries.iter().map(|entry| entry.page_map.open(reads)));
        let maps = objects.parse(entries[0].page_map.pack, open).await?;
        let mounts = entries.iter().zip(maps).map(|(entry, map)| {
            let open = move || std::future::ready(Self::new(objects, entry, map));
            objects.mounts.get_or_open(Self::mount_key(entry), open)
        });
        try_join_all(mounts.collect_vec()).await.map(drop)
    }

    fn new(objects: &Objects, FileEntry { file, .. }: &FileEntry, map: PageMap) -> Result<Self> {
        let source = objects.data_files().source(&file.location, file.size)?;
        Ok(Self { source, map, facts: file.facts.clone() })
    }

    pub fn mapped(&self) -> MappedFile<'_> {
        MappedFile { source: &self.source, map: &self.map, facts: &self.facts }
    }
}
