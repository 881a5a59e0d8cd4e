//! Finds the segments that may hold a key, from a few bits of its hash.
//!
//! A Bloom filter for each segment would cost a probe and a chance of error for each. Here all
//! segments share one sorted list of (hash, segment), so a key costs one block however many they are.

use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, ObjectWriter, Reads, Result, all, varint};
use lakepin_segment::{Packed, RowSet};
use serde::{Deserialize, Serialize};

/// A run of a billion keys names a wrong segment for one key in 64. Smaller runs keep as many bits,
/// so that they can be merged without their keys.
const HASH_BITS: u32 = 36;
const BLOCK_ENTRIES: usize = if cfg!(test) { 4 } else { 1024 };

/// Locates the list. An entry is `hash * segments + segment`, and is stored as its distance from the
/// one before.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hashes {
    segments: u32,
    /// Each block after its first entry.
    blocks: Vec<(u64, Block)>,
}

/// A key's shortened hash and its segment, in one integer that sorts by both.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hashed(u64);

impl Hashed {
    const SEGMENT_MASK: u64 = u64::MAX >> HASH_BITS;

    pub fn new(hash: u64, segment: u32) -> Self {
        Self(hash & !Self::SEGMENT_MASK | u64::from(segment))
    }

    pub fn segment(self) -> u32 {
        (self.0 & Self::SEGMENT_MASK) as u32
    }

    pub fn in_segment(self, segment: u32) -> Self {
        Self::new(self.0, segment)
    }

    fn entry(self, segments: u32) -> u64 {
        (self.0 >> (u64::BITS - HASH_BITS)) * u64::from(segments) + u64::from(self.segment())
    }

    fn of_entry(entry: u64, segments: u32) -> Self {
        let segments = u64::from(segments.max(1));
        Self::new((entry / segments) << (u64::BITS - HASH_BITS), (entry % segments) as u32)
    }
}

impl Hashes {
    pub fn write(mut keys: Vec<Hashed>, segments: u32, out: &mut ObjectWriter) -> Self {
        keys.sort_unstable();
        keys.dedup();
        let write = |keys: &[Hashed]| {
            let entries = keys.iter().map(|key| key.entry(segments));
            let gaps = entries.tuple_windows().map(|(low, high)| high - low).collect_vec();
            let mut payload = Vec::new();
            Packed::put(&gaps, &mut payload);
            (keys[0].entry(segments), out.block(&payload))
        };
        Self { segments, blocks: keys.chunks(BLOCK_ENTRIES).map(write).collect() }
    }

    /// The segments that may hold a key with one of `hashes`. Takes one wave.
    pub fn segments_with(&self, reads: &Reads, body: ObjectId, hashes: &[u64]) -> Result<RowSet> {
        let of_hash = |&hash: &u64| {
            let first = Hashed::new(hash, 0).entry(self.segments);
            let wanted = first..first + u64::from(self.segments);
            let start = self.blocks.partition_point(|block| block.0 <= wanted.start);
            let end = self.blocks.partition_point(|block| block.0 < wanted.end);
            let blocks = self.blocks.get(start.saturating_sub(1)..end).unwrap_or_default();
            let entries = all(blocks.iter().map(|block| entries(reads, body, block)))?;
            let found = entries.into_iter().flatten().filter(|entry| wanted.contains(entry));
            Ok(found.map(|entry| (entry - first) as u32).collect_vec())
        };
        Ok(all(hashes.iter().map(of_hash))?.into_iter().flatten().collect())
    }

    /// Visits every entry. All blocks must be at hand.
    pub fn for_each(
        &self,
        reads: &Reads,
        body: ObjectId,
        mut visit: impl FnMut(Hashed),
    ) -> Result<()> {
        for block in &self.blocks {
            entries(reads, body, block)?.for_each(|it| visit(Hashed::of_entry(it, self.segments)));
        }
        Ok(())
    }
}

fn entries(
    reads: &Reads,
    body: ObjectId,
    &(first, block): &(u64, Block),
) -> Result<impl Iterator<Item = u64> + use<>> {
    let payload = reads.bytes(body, block)?;
    let count = varint::take(&mut &payload[..])? as usize;
    if count >= BLOCK_ENTRIES {
        return Err(Error::corrupt("a block of hashes has too many entries"));
    }
    let gaps = Packed::take(&mut &payload[..], count)?;
    let later = (0..count).scan(first, move |entry, index| {
        *entry = entry.wrapping_add(gaps.get(index));
        Some(*entry)
    });
    Ok(std::iter::once(first).chain(later))
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::run_in_memory;

    use super::*;

    #[test]
    fn a_key_is_found_in_all_its_segments_across_blocks() {
        let mut rng = fastrand::Rng::with_seed(1);
        let hashes = [0, u64::MAX].into_iter().chain((0..200).map(|_| rng.u64(..))).collect_vec();
        let holders = |_| (0..20).filter(|_| rng.u8(..4) == 0).collect::<RowSet>();
        let holders = hashes.iter().map(holders).collect_vec();
        let keys = hashes.iter().zip(&holders);
        let keys = keys.flat_map(|(hash, set)| set.iter().map(|it| Hashed::new(*hash, it)));
        let mut out = ObjectWriter::default();
        let list = Hashes::write(keys.collect(), 20, &mut out);
        let (body, bytes) = out.finish(&());
        for (hash, expected) in hashes.into_iter().zip(holders).chain([(1 << 40, RowSet::empty())])
        {
            let find = |reads: &Reads| list.segments_with(reads, body.id, &[hash]);
            let (found, waves) = run_in_memory(&[(body.id, bytes.clone())], find).unwrap();
            assert!(found == expected && waves <= 1);
        }
    }
}
