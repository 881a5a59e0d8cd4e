//! A segment's list of data files, and the packs that hold their page maps.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{
    Block, ObjectId, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, from_bytes, to_bytes,
};
use lakepin_lake::LiveFile;
use lakepin_pages::{FileFacts, PageMap};
use serde::{Deserialize, Serialize};

/// A data file that holds rows of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileEntry {
    /// The file as its manifest lists it, without its deletes.
    pub file: LiveFile,
    /// Where its rows' pages lie.
    pub page_map: PageMapRef,
}

impl FileEntry {
    /// The entry of a `file`.
    pub fn new(file: &LiveFile, page_map: PageMapRef) -> Self {
        Self { file: file.without_deletes(), page_map }
    }
}

/// Where a page map is stored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PageMapRef {
    /// Names one reading of the file. It stays when the map is copied to another pack.
    pub id: ObjectId,
    /// The object that holds it. In format 4 that is the map itself.
    pub pack: ObjectRef,
    /// Its place there.
    pub block: Block,
}

impl PageMapRef {
    /// Lays out page maps, each with its id, as a new pack.
    pub fn pack(maps: &[(ObjectId, Bytes)]) -> (Vec<Self>, (ObjectRef, Bytes)) {
        let mut out = ObjectWriter::default();
        let blocks = maps.iter().map(|(id, bytes)| (*id, out.block(bytes))).collect_vec();
        let (pack, bytes) = out.finish(&());
        (blocks.into_iter().map(|(id, block)| Self { id, pack, block }).collect(), (pack, bytes))
    }

    /// Whether a segment with so many `live` rows in the file should have a copy in its own pack. The
    /// map of a large file that many segments share is stored once.
    pub fn is_worth_copying(self, live: u64) -> bool {
        const BYTES: u64 = 8 << 10;
        const BYTES_A_ROW: u64 = 32;
        u64::from(self.block.len) <= BYTES + BYTES_A_ROW * live
    }

    fn is_loose(self) -> bool {
        self.id == self.pack.id
    }

    /// The bytes that were packed, in one wave.
    pub fn bytes(self, reads: &Reads) -> Result<Bytes> {
        match self.is_loose() {
            true => reads.stored(self.pack.id, self.block),
            false => reads.bytes(self.pack.id, self.block),
        }
    }

    /// Reads the map, in one wave.
    pub fn open(self, reads: &Reads) -> Result<PageMap> {
        let bytes = self.bytes(reads)?;
        let object =
            ObjectRef { id: self.id, header: Block { offset: 0, len: bytes.len() as u32 } };
        PageMap::open(&Reads::of_objects([(self.id, bytes)]), object)
    }
}

/// What a root says of a segment's [`FileList`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileListRef {
    /// The list.
    pub object: ObjectRef,
    /// How many files it has.
    pub count: u32,
    /// The size of their page maps.
    pub page_map_bytes: u64,
    /// Whether any of those is still an object of its own, and worth copying to a pack.
    pub has_loose_maps: bool,
}

/// The header of a list of data files. Clean-up reads no more than this.
#[derive(Serialize, Deserialize)]
pub struct FileList {
    /// The objects that hold the files' page maps.
    pub packs: Vec<ObjectRef>,
    /// Format 4 has the entries here. Today they are the one block before the header.
    #[serde(skip)]
    entries: Option<Vec<FileEntry>>,
}

impl ObjectKind for FileList {
    const NAME: &str = "file list";
    const FORMAT: u32 = 5;

    fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
        let entries = from_bytes::<Vec<Format4Entry>>(header)?;
        let entries = entries.into_iter().map(FileEntry::from).collect_vec();
        Ok(Self { packs: packs_of(&entries), entries: Some(entries) })
    }
}

impl FileList {
    /// A segment's `files`, in each of which it has so many live rows, as a new object.
    pub fn write(files: Vec<(FileEntry, u64)>) -> (FileListRef, Bytes) {
        let mut maps = files.iter().map(|(entry, live)| (entry.page_map, *live));
        let has_loose_maps = maps.any(|(map, live)| map.is_loose() && map.is_worth_copying(live));
        let files = &files.into_iter().map(|(entry, _)| entry).collect_vec();
        let mut out = ObjectWriter::default();
        out.block(&to_bytes(files));
        let (object, bytes) = out.finish(&Self { packs: packs_of(files), entries: None });
        let list = FileListRef {
            object,
            count: files.len() as u32,
            page_map_bytes: files.iter().map(|it| u64::from(it.page_map.block.len)).sum(),
            has_loose_maps,
        };
        (list, bytes)
    }

    /// Reads a list, in one wave.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Vec<FileEntry>> {
        let body = Block { offset: 0, len: object.header.offset as u32 };
        if body.len > 0 {
            reads.hint(object.id, body);
        }
        match reads.header::<Self>(object)?.entries {
            Some(entries) => Ok(entries),
            None => from_bytes(&reads.bytes(object.id, body)?),
        }
    }
}

fn packs_of(files: &[FileEntry]) -> Vec<ObjectRef> {
    files.iter().map(|entry| entry.page_map.pack).unique().collect()
}

#[derive(Deserialize)]
struct Format4Entry {
    location: Arc<str>,
    size: u64,
    rows: u64,
    _indexed_rows: u64,
    page_map: ObjectRef,
    facts: FileFacts,
    partition: u64,
    added_by: Option<i64>,
}

impl From<Format4Entry> for FileEntry {
    fn from(old: Format4Entry) -> Self {
        let Format4Entry { location, size, rows, page_map, facts, partition, added_by, .. } = old;
        Self {
            file: LiveFile {
                location,
                size,
                rows,
                facts,
                partition,
                added_by,
                deletes: Vec::new(),
                moment: Default::default(),
            },
            page_map: PageMapRef { id: page_map.id, pack: page_map, block: page_map.header },
        }
    }
}
