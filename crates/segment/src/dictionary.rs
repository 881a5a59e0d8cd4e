//! Sorted byte keys with payloads, any of which is found with one read.
//!
//! Entries are packed into adjacent blocks, and the segment's header holds a key for each block. An
//! entry is the length of the prefix that it shares with the key before it, the lengths of the rest
//! of its key and of its payload, and then those two.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, ObjectWriter, Reads, Result, all, varint};
use serde::{Deserialize, Serialize};

/// A block ends at this size, and a payload of this size has a block of its own.
const BLOCK_BYTES: usize = 4 << 10;

/// Locates a dictionary's blocks.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Dictionary {
    fences: Vec<Fence>,
    /// The fences' keys, end to end.
    keys: Vec<u8>,
}

/// Has a key above all those of earlier blocks, and not above any of its own block.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Fence {
    key_start: u32,
    key_len: u32,
    /// The block holds this very key and no other, so a search for another need not read it.
    alone: bool,
    block: Block,
}

impl Dictionary {
    /// The block that would hold `key`, unless the header shows that none does.
    pub fn locate(&self, key: &[u8]) -> Option<Block> {
        let after = self.fences.partition_point(|fence| self.key_of(fence) <= key);
        let fence = &self.fences[after.checked_sub(1)?];
        (!fence.alone || self.key_of(fence) == key).then_some(fence.block)
    }

    /// The range of the object that was written since the entry before those in `key`'s block, up to that block.
    pub fn written_before(&self, key: &[u8]) -> Option<Range<u64>> {
        let block = self.locate(key)?;
        let index = self.fences.partition_point(|fence| fence.block.offset < block.offset);
        // The block before one that is alone was ended for it, unless it is alone too.
        let is_late = self.fences.get(index)?.alone && !self.fences[index.checked_sub(1)?].alone;
        let before = &self.fences[index.checked_sub(1 + usize::from(is_late))?];
        Some(before.block.range().end..block.offset).filter(|range| !range.is_empty())
    }

    /// The payload of `key`, if it has one.
    pub fn get(&self, reads: &Reads, object: ObjectId, key: &[u8]) -> Result<Option<Bytes>> {
        let Some(block) = self.locate(key) else { return Ok(None) };
        let mut entries = BlockCursor::new(reads.bytes(object, block)?);
        while let Some((found, payload)) = entries.next()? {
            match found.cmp(key) {
                Ordering::Less => {}
                Ordering::Equal => return Ok(Some(entries.bytes.slice(payload))),
                Ordering::Greater => break,
            }
        }
        Ok(None)
    }

    /// The blocks that may hold a key that begins with `start`.
    pub fn locate_start(&self, start: &[u8]) -> impl Iterator<Item = Block> {
        let after = self.fences.partition_point(|fence| self.key_of(fence) <= start);
        let later = self.fences[after..].iter();
        let later = later.take_while(move |fence| self.key_of(fence).starts_with(start));
        self.locate(start).into_iter().chain(later.map(|fence| fence.block))
    }

    /// The entries whose keys begin with `start`, in order. Takes one wave.
    pub fn starting_with(
        &self,
        reads: &Reads,
        object: ObjectId,
        start: &[u8],
    ) -> Result<Vec<(Vec<u8>, Bytes)>> {
        let blocks = self.locate_start(start);
        let mut found = Vec::new();
        for bytes in all(blocks.map(|block| reads.bytes(object, block)))? {
            found.extend(BlockCursor::starting_with(bytes, start)?);
        }
        Ok(found)
    }

    /// All entries in order, one block at a time. The whole object must be at hand.
    pub fn entries(
        &self,
        reads: &Reads,
        object: ObjectId,
    ) -> impl Iterator<Item = Result<(Vec<u8>, Bytes)>> {
        let of_block =
            move |fence: &Fence| BlockCursor::starting_with(reads.bytes(object, fence.block)?, &[]);
        self.fences.iter().map(of_block).flatten_ok()
    }

    fn key_of(&self, fence: &Fence) -> &[u8] {
        let start = fence.key_start as usize;
        self.keys.get(start..start + fence.key_len as usize).unwrap_or_default()
    }
}

/// Reads one block's entries in order.
struct BlockCursor {
    bytes: Bytes,
    offset: usize,
    key: Vec<u8>,
}

impl BlockCursor {
    fn new(bytes: Bytes) -> Self {
        Self { bytes, offset: 0, key: Vec::new() }
    }

    /// Those of a block whose keys begin with `start`.
    fn starting_with(bytes: Bytes, start: &[u8]) -> Result<Vec<(Vec<u8>, Bytes)>> {
        let (mut entries, mut found) = (Self::new(bytes.clone()), Vec::new());
        while let Some((key, payload)) = entries.next()? {
            // The C library takes a hundred nanoseconds to compare with a slice that has no address.
            if start.is_empty() || key.starts_with(start) {
                found.push((key.to_vec(), bytes.slice(payload)));
            }
        }
        Ok(found)
    }

    /// The next key, and where in the block its payload lies.
    fn next(&mut self) -> Result<Option<(&[u8], Range<usize>)>> {
        let rest = &mut &self.bytes[self.offset..];
        if rest.is_empty() {
            return Ok(None);
        }
        let shared = varint::take(rest)?;
        let (suffix_len, payload_len) = (varint::take(rest)?, varint::take(rest)?);
        if shared > self.key.len() as u64 {
            return Err(Error::corrupt("a key shares more than the key before it holds"));
        }
        self.key.truncate(shared as usize);
        self.key.extend_from_slice(varint::take_bytes(rest, suffix_len)?);
        let payload_len = varint::take_bytes(rest, payload_len)?.len();
        self.offset = self.bytes.len() - rest.len();
        Ok(Some((&self.key, self.offset - payload_len..self.offset)))
    }
}

/// Writes a [`Dictionary`]. Other blocks may be written between its calls.
#[derive(Default)]
pub struct DictionaryWriter {
    dictionary: Dictionary,
    entries: Vec<u8>,
    /// The key of the fence before `entries`.
    fence: Vec<u8>,
    previous: Option<Vec<u8>>,
}

impl DictionaryWriter {
    /// Adds an entry whose `key` is above all earlier ones.
    pub fn push(&mut self, key: &[u8], payload: &[u8], out: &mut ObjectWriter) {
        assert!(self.previous.as_deref() < Some(key), "keys must ascend");
        let alone = payload.len() >= BLOCK_BYTES;
        if alone {
            self.end_block(false, out);
        }
        let previous = self.previous.get_or_insert_default();
        let mut shared = shared_prefix_len(previous, key);
        key.clone_into(previous);
        if self.entries.is_empty() {
            let fence_len = if alone { key.len() } else { key.len().min(shared + 1) };
            key[..fence_len].clone_into(&mut self.fence);
            shared = 0;
        }
        for len in [shared, key.len() - shared, payload.len()] {
            varint::put(&mut self.entries, len as u64);
        }
        self.entries.extend_from_slice(&key[shared..]);
        self.entries.extend_from_slice(payload);
        if self.entries.len() >= BLOCK_BYTES {
            self.end_block(alone, out);
        }
    }

    /// Writes the last block.
    pub fn finish(mut self, out: &mut ObjectWriter) -> Dictionary {
        self.end_block(false, out);
        self.dictionary
    }

    fn end_block(&mut self, alone: bool, out: &mut ObjectWriter) {
        if self.entries.is_empty() {
            return;
        }
        let Dictionary { fences, keys } = &mut self.dictionary;
        let (key_start, key_len) = (keys.len() as u32, self.fence.len() as u32);
        fences.push(Fence { key_start, key_len, alone, block: out.block(&self.entries) });
        keys.extend_from_slice(&self.fence);
        self.entries.clear();
    }
}

/// How many bytes `left` and `right` begin with alike.
pub fn shared_prefix_len(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use lakepin_blocks::run_in_memory;

    use super::*;

    fn random_key(rng: &mut fastrand::Rng) -> Vec<u8> {
        (0..rng.usize(0..9)).map(|_| rng.choice([0, 1, b'a', 255]).unwrap()).collect()
    }

    #[test]
    fn finds_what_a_tree_map_finds_in_one_wave() {
        let mut rng = fastrand::Rng::with_seed(1);
        for entries in [0, 1, 40, 5_000] {
            let mut model = BTreeMap::new();
            for _ in 0..entries {
                let len = if rng.u8(..) < 4 { 2 * BLOCK_BYTES } else { rng.usize(0..20) };
                model.insert(random_key(&mut rng), vec![rng.u8(..); len]);
            }
            let (mut writer, mut out) = (DictionaryWriter::default(), ObjectWriter::default());
            model.iter().for_each(|(key, payload)| writer.push(key, payload, &mut out));
            let dictionary = writer.finish(&mut out);
            let (object, bytes) = out.finish(&());
            let others: Vec<_> = (0..500).map(|_| random_key(&mut rng)).collect();
            for key in model.keys().chain(&others) {
                let get = |reads: &Reads| dictionary.get(reads, object.id, key);
                let (found, waves) = run_in_memory(&[(object.id, bytes.clone())], get).unwrap();
                assert_eq!(found.as_deref(), model.get(key).map(Vec::as_slice));
                assert!(waves <= 1);
            }
            for start in &others[..50] {
                let list = |reads: &Reads| dictionary.starting_with(reads, object.id, start);
                let (found, waves) = run_in_memory(&[(object.id, bytes.clone())], list).unwrap();
                let expected = model.iter().filter(|(key, _)| key.starts_with(start));
                assert!(expected.map(|(k, v)| (k.clone(), Bytes::from(v.clone()))).eq(found));
                assert!(waves <= 1);
            }
        }
    }

    #[test]
    fn a_missing_key_does_not_read_a_large_neighbour() {
        let (mut writer, mut out) = (DictionaryWriter::default(), ObjectWriter::default());
        writer.push(b"cup", &[0; BLOCK_BYTES], &mut out);
        writer.push(b"the", &[0; BLOCK_BYTES], &mut out);
        let dictionary = writer.finish(&mut out);
        assert_eq!(dictionary.locate(b"cups"), None);
        assert!(dictionary.locate(b"cup").is_some());
    }
}
