//! Finds the rows that lie at given addresses.
//!
//! Rows are numbered in the order of their vectors' cells, so any block of a row map may hold a
//! given address. A map of many spans therefore also lists them in the order of their ordinals.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Block, Error, ObjectId, ObjectWriter, Reads, Result, all, varint};
use serde::{Deserialize, Serialize};

use super::RowMap;
use crate::packed::Packed;

const BLOCK_SPANS: usize = 2048;
/// Fewer spans are gone through about as quickly as they are looked up.
const LEAST_SPANS: usize = 4 * BLOCK_SPANS;

/// The blocks of the sorted spans, each with its first ordinal. Empty if there are few spans.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct SortedSpans(Vec<(u64, Block)>);

impl SortedSpans {
    /// Appends the blocks of `spans`, each of which is a first ordinal, a length and a first row.
    pub fn write(
        spans: impl ExactSizeIterator<Item = (u64, u32, u32)>,
        out: &mut ObjectWriter,
    ) -> Self {
        if spans.len() < LEAST_SPANS {
            return Self::default();
        }
        let spans = spans.sorted_unstable_by_key(|(ordinal, ..)| *ordinal).collect_vec();
        let write = |spans: &[(u64, u32, u32)]| {
            let (ordinals, lengths, rows): (Vec<_>, Vec<_>, Vec<_>) =
                spans.iter().copied().collect();
            let mut bytes = Vec::new();
            varint::put(&mut bytes, spans.len() as u64);
            Packed::put(&ordinals, &mut bytes);
            Packed::put(&lengths, &mut bytes);
            Packed::put(&rows, &mut bytes);
            (ordinals[0], out.block(&bytes))
        };
        Self(spans.chunks(BLOCK_SPANS).map(write).collect())
    }
}

/// The part of a row map's header that leads from addresses to rows.
pub struct RowFinder {
    id: ObjectId,
    rows: u32,
    files: Vec<Arc<str>>,
    file_starts: Vec<u64>,
    sorted: SortedSpans,
}

impl From<RowMap> for RowFinder {
    fn from(RowMap { id, header, .. }: RowMap) -> Self {
        let (files, file_starts) = (header.files, header.file_starts);
        Self { id, rows: header.rows, files, file_starts, sorted: header.sorted }
    }
}

impl RowFinder {
    /// The files that hold at least one of the map's rows, sorted.
    pub fn files(&self) -> &[Arc<str>] {
        &self.files
    }

    /// Whether [`Self::rows_at`] can be used. If not, [`RowMap::spans`] is the way.
    pub fn can_find(&self) -> bool {
        !self.sorted.0.is_empty()
    }

    /// The rows, dead ones too, that lie at `addresses`, each with its file. An address is an index
    /// into [`Self::files`] and a position, and they must ascend. Takes one wave.
    pub fn rows_at(&self, reads: &Reads, addresses: &[(u32, u64)]) -> Result<Vec<(u32, u32)>> {
        assert!(self.can_find(), "the row map {} has no sorted spans", self.id);
        let locate = |&(file, position): &(u32, u64)| {
            let ordinal = self.file_starts[file as usize].checked_add(position)?;
            let block =
                self.sorted.0.partition_point(|(first, _)| *first <= ordinal).checked_sub(1)?;
            (ordinal < self.file_starts[file as usize + 1]).then_some((block, ordinal, file))
        };
        let wanted = addresses.iter().filter_map(locate).collect_vec();
        let by_block = wanted.chunk_by(|a, b| a.0 == b.0).map(|wanted| {
            let spans = decode(&reads.bytes(self.id, self.sorted.0[wanted[0].0].1)?)?;
            let row_at = |&(_, ordinal, file): &(usize, u64, u32)| {
                let before = spans.partition_point(|(first, ..)| *first <= ordinal);
                let (first, length, row) = spans[before.checked_sub(1)?];
                let offset = ordinal.checked_sub(first).filter(|offset| *offset < length)?;
                let row = row.checked_add(offset).filter(|row| *row < self.rows.into())?;
                Some((row as u32, file))
            };
            Ok(wanted.iter().filter_map(row_at).collect_vec())
        });
        Ok(all(by_block)?.concat())
    }
}

fn decode(mut bytes: &[u8]) -> Result<Vec<(u64, u64, u64)>> {
    let count = varint::take(&mut bytes)? as usize;
    if count > BLOCK_SPANS {
        return Err(Error::corrupt("a block of a row map has too many spans"));
    }
    let mut take = || Packed::take(&mut bytes, count);
    let (ordinals, lengths, rows) = (take()?, take()?, take()?);
    Ok(itertools::izip!(ordinals.iter(), lengths.iter(), rows.iter()).collect())
}
