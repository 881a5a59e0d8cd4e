//! Builds and merges the runs of the key index.

use std::collections::HashSet;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use lakepin_blocks::{ObjectKind, ObjectRef, ObjectWriter, Reads};
use lakepin_lake::{KeyRanges, LiveFile};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::Context;
use super::scan::{FilePiece, open_all};
use crate::key_run::{self, KeyKind, KeyShard};
use crate::plan::key_files::{FileName, RunFiles, RunHeader, end_to_end};
use crate::plan::ranges::FileRange;
use crate::{Error, Result, fingerprint};

/// The first object of a run, and the numbers of its files that have gone.
pub type Holding = (ObjectRef, RoaringBitmap);

/// Builds a run of one shard. The columns of the task's shape are the key's.
#[derive(Clone, Serialize, Deserialize)]
pub struct BuildKeys {
    /// What keys are made of.
    pub kind: KeyKind,
    /// Which files.
    pub files: KeyedBy,
}

/// The files whose keys a task reads.
#[derive(Clone, Serialize, Deserialize)]
pub enum KeyedBy {
    /// These, without their deletes.
    List(Vec<LiveFile>),
    /// Those in a range that none of some runs holds, and that may have any of some keys.
    Range(FileRange, Vec<Holding>, KeyRanges),
}

impl BuildKeys {
    /// About how many rows it reads.
    pub fn rows(&self) -> u64 {
        match &self.files {
            KeyedBy::List(files) => files.iter().map(|file| file.rows).sum(),
            KeyedBy::Range(range, ..) => range.rows,
        }
    }

    /// Yields the run's files and its shard, unless it would have no rows.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<Option<(RunFiles, ObjectRef)>> {
        let files = self.files.read(context).await?;
        if files.is_empty() {
            return Ok(None);
        }
        if files.iter().map(|(_, file)| file.rows).sum::<u64>() > key_run::MOST_ROWS {
            let largest = files.iter().map(|it| &it.1).max_by_key(|file| file.rows);
            let location = &largest.expect("there are files").location;
            return Err(Error::Refused(format!("data file {location} has over 4 billion rows")));
        }
        let keyed = end_to_end(files.iter().map(|(name, file)| (*name, file.rows)));
        let (header, stored) = RunHeader::write(self.kind, &keyed);
        let unmapped = |(_, file)| FilePiece { map_pages: false, ..FilePiece::whole(file) };
        let pieces: Vec<_> = files.into_iter().map(unmapped).collect();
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
        let files = RunFiles { object: context.put(stored).await?, header };
        Ok(Some((files, context.put(KeyShard::write(&entries)).await?)))
    }
}

impl KeyedBy {
    /// Those that have rows, in the order of their names.
    async fn read(self, context: &Context<'_>) -> Result<Vec<(FileName, LiveFile)>> {
        let (files, runs) = match self {
            Self::List(files) => (files, Vec::new()),
            Self::Range(range, runs, keys) => {
                (range.read(&context.table, |it| keys.may_lie_within(it)).await?, runs)
            }
        };
        let named = files.into_iter().filter(|it| it.rows > 0).map(|it| (FileName::of(&it), it));
        let mut files = named.sorted_by_key(|(name, _)| *name).collect_vec();
        let names = files.iter().map(|(name, _)| *name).collect_vec();
        let held = async |(object, gone): &Holding| {
            RunFiles::open(context.site, *object).await?.named(context.site, &names, gone).await
        };
        let held = try_join_all(runs.iter().map(held)).await?.into_iter().flatten();
        let held: HashSet<FileName> = held.map(|(_, file)| file.name).collect();
        files.retain(|(name, _)| !held.contains(name));
        Ok(files)
    }
}

/// Lists the files of a run that takes the place of several.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeKeyFiles {
    /// Those runs.
    pub inputs: Vec<Holding>,
    /// How many files they have.
    pub files: u64,
}

/// For each input of a merge, the ordinals at which its stretches of rows start, each with its start in
/// the new run if it is kept.
#[derive(Serialize, Deserialize)]
struct Renumbering(Vec<Vec<(u32, Option<u32>)>>);

impl ObjectKind for Renumbering {
    const NAME: &str = "renumbering of keys";
    const FORMAT: u32 = 5;
}

impl MergeKeyFiles {
    /// Yields the new run's files, and the object that its shards are renumbered by.
    pub(super) async fn run(self, context: &Context<'_>) -> Result<(RunFiles, ObjectRef)> {
        let read = async |(object, _): &Holding| {
            let input = RunFiles::open(context.site, *object).await?;
            let all = RoaringBitmap::from_iter(0..input.header.files);
            Ok::<_, Error>((input.numbered(context.site, &all).await?, input.header.kind))
        };
        let (files, mut kinds): (Vec<_>, Vec<_>) =
            try_join_all(self.inputs.iter().map(read)).await?.into_iter().unzip();
        let mut new_starts = files.iter().map(|files| vec![None; files.len()]).collect_vec();
        let mut kept = Vec::new();
        for (input, (files, (_, gone))) in files.iter().zip(&self.inputs).enumerate() {
            let numbers =
                (0..files.len()).filter(|at| files[*at].rows > 0 && !gone.contains(*at as u32));
            kept.extend(numbers.map(|number| (input, number)));
        }
        let file = |&(input, number): &(usize, usize)| files[input][number];
        kept.sort_by_key(|place| file(place).name);
        kept.dedup_by_key(|place| file(place).name);
        let merged = end_to_end(kept.iter().map(file).map(|it| (it.name, it.rows.into())));
        for ((input, number), new) in kept.into_iter().zip(&merged) {
            new_starts[input][number] = Some(new.start);
        }
        let mut stretches = Vec::new();
        for (files, new_starts) in files.iter().zip(new_starts) {
            let mut starts = files.iter().map(|file| file.start).zip(new_starts).collect_vec();
            starts.dedup_by_key(|(old, new)| new.map(|new| new.wrapping_sub(*old)));
            stretches.push(starts);
        }
        let renumbering =
            context.put(ObjectWriter::default().finish(&Renumbering(stretches))).await?;
        let (header, stored) = RunHeader::write(kinds.swap_remove(0), &merged);
        Ok((RunFiles { object: context.put(stored).await?, header }, renumbering))
    }
}

/// Builds one shard of that run.
#[derive(Clone, Serialize, Deserialize)]
pub struct MergeKeys {
    /// The shards of each input.
    pub inputs: Vec<Vec<ObjectRef>>,
    /// What listing its files gave.
    pub renumbering: ObjectRef,
    /// Which shard.
    pub shard: usize,
    /// How many shards the new run has.
    pub shards: usize,
    /// About how many entries each has.
    pub rows: u64,
}

impl MergeKeys {
    pub(super) async fn run(self, context: &Context<'_>) -> Result<ObjectRef> {
        let Renumbering(stretches) =
            context.read(self.renumbering, |reads| reads.header(self.renumbering)).await?;
        let inputs = self.inputs.iter().zip(&stretches);
        let read = inputs.map(|(shards, stretches)| self.read(context, shards, stretches));
        let mut entries = try_join_all(read).await?.concat();
        // It finds the sorted parts, and merges them.
        entries.sort();
        context.put(KeyShard::write(&entries)).await
    }

    /// The entries of one input that belong to this shard, with their new ordinals.
    async fn read(
        &self,
        context: &Context<'_>,
        shards: &[ObjectRef],
        stretches: &[(u32, Option<u32>)],
    ) -> Result<Vec<u128>> {
        let range = [key_run::entries_in(self.shard, self.shards)];
        let [first, last] =
            [range[0].start(), range[0].end()].map(|end| key_run::shard_of(*end, shards.len()));
        let renumber = |entry: u128| {
            let ordinal = key_run::ordinal_of(entry);
            let (old, new) = stretches[stretches.partition_point(|(old, _)| *old <= ordinal) - 1];
            Some(key_run::entry(entry, new? + (ordinal - old)))
        };
        let mut entries = Vec::new();
        for &shard in &shards[first..=last] {
            let find = |reads: &Reads| reads.header::<KeyShard>(shard)?.find(reads, shard, &range);
            entries.extend(context.read(shard, find).await?.into_iter().filter_map(renumber));
        }
        Ok(entries)
    }
}
