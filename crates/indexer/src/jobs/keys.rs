//! Builds and merges the runs of the key index.

use futures::TryStreamExt;
use futures::future::try_join_all;
use lakepin_blocks::{ObjectRef, ObjectWriter, Reads};
use lakepin_lake::LiveFile;
use serde::{Deserialize, Serialize};

use super::Context;
use super::scan::{Piece, open_all};
use crate::key_run::{self, KeyKind, KeyedFile, RunHeader, Shard};
use crate::{Error, Result, fingerprint};

/// Builds a run of one shard. The columns of the task's shape are the key's.
#[derive(Clone, Serialize, Deserialize)]
pub struct BuildKeys {
    /// What keys are made of.
    pub kind: KeyKind,
    /// The files, without their deletes.
    pub files: Vec<LiveFile>,
}

impl BuildKeys {
    /// Yields the run's objects, and what the first of them holds.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<(Vec<ObjectRef>, RunHeader)> {
        if let Some(file) = self.files.iter().find(|file| file.rows > key_run::MOST_ROWS) {
            let location = &file.location;
            return Err(Error::Refused(format!("data file {location} has over 4 billion rows")));
        }
        let files = self.files.iter().map(KeyedFile::of).collect();
        let header = RunHeader { kind: self.kind, files };
        let unmapped = |file| Piece { map_pages: false, ..Piece::whole(file) };
        let pieces: Vec<_> = self.files.into_iter().map(unmapped).collect();
        let mut readers = std::pin::pin!(open_all(context, &pieces));
        let mut entries = Vec::new();
        while let Some(mut reader) = readers.try_next().await? {
            while let Some((positions, columns)) = reader.next().await? {
                let keys = fingerprint::of_rows(&header.kind.fields, &columns, positions.len())?;
                let ordinals = entries.len() as u32..;
                entries.extend(keys.into_iter().zip(ordinals).map(|(k, at)| key_run::entry(k, at)));
            }
        }
        entries.sort_unstable();
        let stored_header = context.put(ObjectWriter::default().finish(&header)).await?;
        Ok((vec![stored_header, context.put(Shard::write(&entries)).await?], header))
    }
}

/// Builds one shard of a run that takes the place of several.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeKeys {
    /// The objects of each of those runs.
    pub inputs: Vec<Vec<ObjectRef>>,
    /// For each file of each input, the ordinal at which it starts in the new run, if it is kept.
    pub new_starts: Vec<Vec<Option<u32>>>,
    /// Which shard.
    pub shard: usize,
    /// How many shards the new run has.
    pub shards: usize,
    /// About how many entries each has.
    pub rows: u64,
}

impl MergeKeys {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<ObjectRef> {
        let inputs = self.inputs.iter().zip(&self.new_starts);
        let read = inputs.map(|(objects, new_starts)| self.read(context, objects, new_starts));
        let mut entries = try_join_all(read).await?.concat();
        // It finds the sorted parts, and merges them.
        entries.sort();
        context.put(Shard::write(&entries)).await
    }

    /// The entries of one input that belong to this shard, with their new ordinals.
    async fn read(
        &self,
        context: &Context<'_>,
        objects: &[ObjectRef],
        new_starts: &[Option<u32>],
    ) -> Result<Vec<u128>> {
        let (header, shards) = (objects[0], &objects[1..]);
        let header: RunHeader = context.read(header, |reads| reads.header(header)).await?;
        let (starts, range) = (header.starts(), [key_run::entries_in(self.shard, self.shards)]);
        let [first, last] =
            [range[0].start(), range[0].end()].map(|end| key_run::shard_of(*end, shards.len()));
        let renumber = |entry| {
            let (file, position) = key_run::locate(entry, &starts);
            Some(key_run::entry(entry, new_starts[file]? + position))
        };
        let mut entries = Vec::new();
        for &shard in &shards[first..=last] {
            let find = |reads: &Reads| reads.header::<Shard>(shard)?.find(reads, shard, &range);
            entries.extend(context.read(shard, find).await?.into_iter().filter_map(renumber));
        }
        Ok(entries)
    }
}
