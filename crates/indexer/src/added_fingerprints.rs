//! What one field adds to the fingerprints of a segment that was built without it.
//!
//! Such a field is mostly a label. So a block lists the distinct hashes of its rows, and then packs
//! each row's place in that list.

use std::collections::HashMap;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{
    Block, Error, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, all, varint,
};
use lakepin_segment::Packed;
use lakepin_version::SegmentEntry;
use serde::{Deserialize, Serialize};

use crate::fingerprint::{self, Fingerprint};

const ROWS_PER_BLOCK: u32 = 4096;

#[derive(Serialize, Deserialize)]
struct FingerprintsHeader {
    rows: u32,
    blocks: Vec<Block>,
}

impl ObjectKind for FingerprintsHeader {
    const NAME: &str = "added fingerprints";
    const FORMAT: u32 = 5;
}

/// Lays out the `hashes` of all rows of a segment as an object.
pub fn write(hashes: impl Iterator<Item = Fingerprint>) -> (ObjectRef, Bytes) {
    let (mut out, mut header) =
        (ObjectWriter::default(), FingerprintsHeader { rows: 0, blocks: Vec::new() });
    for chunk in &hashes.chunks(ROWS_PER_BLOCK as usize) {
        let mut known = HashMap::<_, _, foldhash::fast::RandomState>::default();
        let (mut distinct, mut places) = (Vec::new(), Vec::new());
        for hash in chunk {
            places.push(*known.entry(hash).or_insert_with(|| {
                distinct.push(hash.to_le_bytes());
                distinct.len() as u32 - 1
            }));
        }
        let mut payload = Vec::new();
        varint::put(&mut payload, distinct.len() as u64);
        payload.extend(distinct.as_flattened());
        Packed::put(&places, &mut payload);
        header.rows += places.len() as u32;
        header.blocks.push(out.block(&payload));
    }
    out.finish(&header)
}

/// The hashes of the ascending `rows`. Takes two waves.
fn read(
    reads: &Reads,
    object: ObjectRef,
    rows: impl Iterator<Item = u32> + Clone,
) -> Result<Vec<Fingerprint>> {
    let header: FingerprintsHeader = reads.header(object)?;
    let lacking = || Error::Corrupt(format!("{} lacks a row", object.id));
    let block = |index| reads.bytes(object.id, *header.blocks.get(index).ok_or_else(lacking)?);
    let blocks = all(rows.clone().map(|row| (row / ROWS_PER_BLOCK) as usize).dedup().map(block))?;
    let mut hashes = Vec::new();
    for (block, (index, rows)) in blocks.iter().zip(&rows.chunk_by(|row| row / ROWS_PER_BLOCK)) {
        let bytes = &mut &block[..];
        let distinct_bytes = varint::take(bytes)?.saturating_mul(size_of::<Fingerprint>() as u64);
        let distinct = varint::take_bytes(bytes, distinct_bytes)?.as_chunks().0;
        let len = header.rows.saturating_sub(index * ROWS_PER_BLOCK).min(ROWS_PER_BLOCK);
        let places = Packed::take(bytes, len as usize)?;
        for row in rows.map(|row| row % ROWS_PER_BLOCK) {
            let stored = (row < len).then(|| distinct.get(places.get(row as usize) as usize));
            hashes.push(Fingerprint::from_le_bytes(*stored.flatten().ok_or_else(lacking)?));
        }
    }
    Ok(hashes)
}

/// The whole fingerprints of the ascending `rows` of a segment, with what it has gained for any of `fields`.
pub fn of_segment(
    reads: &Reads,
    entry: &SegmentEntry,
    fields: &[i32],
    rows: impl Iterator<Item = u32> + Clone,
) -> Result<Vec<Fingerprint>> {
    let mut sums = fingerprint::read(reads, entry.fingerprints, rows.clone());
    let added = entry.added_fingerprints.iter().filter(|(field, _)| fields.contains(field));
    all(added.map(|(_, object)| {
        let hashes = read(reads, *object, rows.clone())?;
        sums.iter_mut().flatten().zip(hashes).for_each(|(sum, it)| *sum = sum.wrapping_add(it));
        Ok(())
    }))?;
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_rows_are_read_back_and_a_label_takes_a_few_bits() {
        let mut random = fastrand::Rng::with_seed(1);
        for (count, values, most_bits) in
            [(1, 1, 400), (8192, 1, 1), (9000, 7, 4), (9000, 1 << 60, 140)]
        {
            let stored = (0..count).map(|_| !random.u128(..values)).collect_vec();
            let (object, bytes) = write(stored.iter().copied());
            assert!(8 * bytes.len() as u32 <= most_bits * count, "{values} values");
            let rows = (0..count).filter(|row| row % 4096 == 0 || random.bool()).collect_vec();
            let read = |reads: &Reads| read(reads, object, rows.iter().copied());
            let found = lakepin_blocks::run_in_memory(&[(object.id, bytes)], read).unwrap();
            assert_eq!(found, (rows.iter().map(|row| stored[*row as usize]).collect(), 2));
        }
    }
}
