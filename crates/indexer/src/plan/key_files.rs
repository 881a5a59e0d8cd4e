//! The first object of a run of keys, which says whose rows its ordinals stand for.
//!
//! The files are in the order of their sequence numbers, so those of one commit or one manifest lie in
//! few blocks. Only the first file of each block stays in memory.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use lakepin_blocks::{Block, ObjectKind, ObjectRef, ObjectWriter, from_bytes, to_bytes};
use lakepin_lake::{LiveFile, key_of};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::key_run::KeyKind;
use crate::site::Site;

/// These take about 12 KiB.
const BLOCK_FILES: usize = 256;
const BLOCKS_A_READ: usize = 16;
const PARALLEL_READS: usize = 64;

/// Tells a data file from all others, even one that had or takes its location.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileName {
    sequence_number: i64,
    /// The hash of its location.
    pub key: u128,
    digest: u128,
}

impl FileName {
    /// That of a listed file.
    pub fn of(file: &LiveFile) -> Self {
        let (sequence_number, key) = (file.facts.sequence_number, key_of(&file.location));
        Self { sequence_number, key, digest: file.digest() }
    }
}

/// A data file whose keys a run holds.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct KeyedFile {
    /// Which file.
    pub name: FileName,
    /// The ordinal of its first row.
    pub start: u32,
    /// Its rows, deleted ones included.
    pub rows: u32,
}

/// The object's header. The run's shards follow it, and their number is a power of two.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunHeader {
    /// What its keys are made of.
    pub kind: KeyKind,
    /// How many entries the run has.
    pub rows: u64,
    /// How many files.
    pub files: u32,
    /// The highest name among those.
    last: Option<FileName>,
    /// Each with its first file.
    blocks: Vec<(KeyedFile, Block)>,
    /// Format 4 has the files here, in the order of their ordinals alone.
    #[serde(skip)]
    inline: Option<Arc<[KeyedFile]>>,
}

impl ObjectKind for RunHeader {
    const NAME: &str = "run of keys";
    const FORMAT: u32 = 5;

    fn from_earlier(_format: u32, header: &[u8]) -> lakepin_blocks::Result<Self> {
        let (kind, files) = from_bytes::<(KeyKind, Vec<(&str, u128, i64, u64)>)>(header)?;
        let name = |&(location, digest, sequence_number, rows)| {
            (FileName { sequence_number, key: key_of(location), digest }, rows)
        };
        let files = end_to_end(files.iter().map(name));
        Ok(Self { inline: Some(files.clone().into()), ..Self::of(kind, &files, Vec::new()) })
    }
}

/// Gives ordinals to files of so many rows, which must fit in a run.
pub fn end_to_end(files: impl Iterator<Item = (FileName, u64)>) -> Vec<KeyedFile> {
    let place = |end: &mut u32, (name, rows)| {
        let file = KeyedFile { name, start: *end, rows: rows as u32 };
        *end += file.rows;
        Some(file)
    };
    files.scan(0, place).collect()
}

impl RunHeader {
    fn of(kind: KeyKind, files: &[KeyedFile], blocks: Vec<(KeyedFile, Block)>) -> Self {
        let rows = files.iter().map(|file| u64::from(file.rows)).sum();
        let last = files.iter().map(|file| file.name).max();
        Self { kind, rows, files: files.len() as u32, last, blocks, inline: None }
    }

    /// Lays out `files`, whose names and ordinals both ascend, as a new object.
    pub fn write(kind: KeyKind, files: &[KeyedFile]) -> (Self, (ObjectRef, Bytes)) {
        let mut out = ObjectWriter::default();
        let blocks = files.chunks(BLOCK_FILES).map(|some| (some[0], out.block(&to_bytes(some))));
        let header = Self::of(kind, files, blocks.collect());
        let object = out.finish(&header);
        (header, object)
    }
}

/// The files of a stored run. They are numbered in the order of their ordinals.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RunFiles {
    /// Where they are stored.
    pub object: ObjectRef,
    /// That object's header.
    pub header: RunHeader,
}

impl RunFiles {
    /// Reads the header.
    pub async fn open(site: &Site, object: ObjectRef) -> Result<Self> {
        Ok(Self { object, header: site.read(object, |reads| reads.header(object)).await? })
    }

    /// Those that have any of the ascending `names` and are not `gone`, with their numbers.
    pub async fn named(
        &self,
        site: &Site,
        names: &[FileName],
        gone: &RoaringBitmap,
    ) -> Result<Vec<(u32, KeyedFile)>> {
        let names = &names[..names.partition_point(|name| Some(*name) <= self.header.last)];
        let blocks = &self.header.blocks;
        let block = |name| blocks.partition_point(|(first, _)| first.name <= name).checked_sub(1);
        let is_wanted = |number, file: &KeyedFile| {
            names.binary_search(&file.name).is_ok() && !gone.contains(number)
        };
        self.read(site, names.iter().copied().filter_map(block), is_wanted).await
    }

    /// Those that have any of these `numbers`.
    pub async fn numbered(&self, site: &Site, numbers: &RoaringBitmap) -> Result<Vec<KeyedFile>> {
        let blocks = numbers.iter().map(|number| number as usize / BLOCK_FILES);
        let found = self.read(site, blocks, |number, _| numbers.contains(number)).await?;
        Ok(found.into_iter().map(|(_, file)| file).collect())
    }

    /// The file and the position of the row at each of the `ordinals`.
    pub async fn locate(&self, site: &Site, ordinals: &[u32]) -> Result<Vec<(FileName, u32)>> {
        let (blocks, sorted) =
            (&self.header.blocks, ordinals.iter().copied().sorted().collect_vec());
        let block =
            |ordinal| blocks.partition_point(|(first, _)| first.start <= ordinal).checked_sub(1);
        let has_any = |_, file: &KeyedFile| {
            let next = sorted.get(sorted.partition_point(|ordinal| *ordinal < file.start));
            next.is_some_and(|ordinal| ordinal - file.start < file.rows)
        };
        let files = self.read(site, sorted.iter().copied().filter_map(block), has_any).await?;
        let locate = |ordinal: &u32| {
            let (_, file) = files[files.partition_point(|(_, file)| file.start <= *ordinal) - 1];
            (file.name, ordinal - file.start)
        };
        Ok(ordinals.iter().map(locate).collect())
    }

    /// The files in some ascending `blocks` that are `wanted`, with their numbers.
    async fn read(
        &self,
        site: &Site,
        blocks: impl Iterator<Item = usize>,
        wanted: impl Fn(u32, &KeyedFile) -> bool,
    ) -> Result<Vec<(u32, KeyedFile)>> {
        let among = |first: usize, files: &[KeyedFile]| {
            let numbered = (first as u32..).zip(files.iter().copied());
            numbered.filter(|(number, file)| wanted(*number, file)).collect_vec()
        };
        if let Some(files) = &self.header.inline {
            return Ok(among(0, files));
        }
        let (indexes, among) = (blocks.dedup().collect_vec(), &among);
        let mut reads = Vec::new();
        for indexes in indexes.chunks(BLOCKS_A_READ) {
            reads.push(async move {
                let blocks = indexes.iter().map(|index| self.header.blocks[*index].1).collect_vec();
                let mut found = Vec::new();
                for (index, bytes) in indexes.iter().zip(site.blocks(self.object, &blocks).await?) {
                    found.extend(among(index * BLOCK_FILES, &from_bytes::<Vec<_>>(&bytes)?));
                }
                Ok(found)
            });
        }
        stream::iter(reads).buffered(PARALLEL_READS).try_concat().await
    }
}
