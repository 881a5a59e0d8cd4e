//! Copies of tiny blocks in a header.
//!
//! A cold query over thousands of small segments costs what its requests do. A label column or a
//! row map of such a segment often takes a few hundred bytes, which are cheaper to mount than to ask for.

use std::sync::Arc;

use bytes::Bytes;
use lakepin_blocks::{Block, ObjectId, ObjectWriter, Reads, Result, Weight};
use serde::{Deserialize, Serialize};

const MAX_BYTES: u32 = 4 << 10;
/// Nor does a copy take much more than the two bits a row of a flag.
const ROWS_A_BYTE: u32 = 3;

/// Adjacent blocks as they are stored, or none. The header's checksum covers them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Inlined {
    offset: u64,
    stored: Box<[u8]>,
    /// Where the part's blocks lie, if its segment has said so. That need not be the segment's own object.
    #[serde(skip)]
    pub home: Option<ObjectId>,
}

impl Inlined {
    /// The blocks that were written from `offset` on, if they are tiny for a segment of `rows`.
    pub fn since(offset: u64, out: &ObjectWriter, rows: u32) -> Self {
        let stored = out.written_since(offset);
        if stored.len() > MAX_BYTES.min(rows / ROWS_A_BYTE) as usize {
            return Self::default();
        }
        Self { offset, stored: stored.into(), home: None }
    }

    /// Takes its size from `room_bytes`, or lets go of its blocks if they do not fit.
    pub fn fit_into(&mut self, room_bytes: &mut usize) {
        match room_bytes.checked_sub(self.stored.len()) {
            Some(left) => *room_bytes = left,
            None => *self = Self::default(),
        }
    }

    /// [`Reads::bytes`], without a read if the block is here.
    pub fn bytes(&self, reads: &Reads, object: ObjectId, block: Block) -> Result<Bytes> {
        match self.payload(block) {
            Some(payload) => Ok(Bytes::copy_from_slice(payload)),
            None => reads.bytes(self.home.unwrap_or(object), block),
        }
    }

    /// [`Reads::decoded`], likewise.
    pub fn decoded<T: Weight>(
        &self,
        reads: &Reads,
        object: ObjectId,
        block: Block,
        decode: impl FnOnce(&[u8]) -> Result<T>,
    ) -> Result<Arc<T>> {
        let object = self.home.unwrap_or(object);
        match self.payload(block) {
            Some(payload) => reads.kept((object, block.offset), || decode(payload)),
            None => reads.decoded(object, block, decode),
        }
    }

    /// [`Reads::hint`], likewise.
    pub fn hint(&self, reads: &Reads, object: ObjectId, block: Block) {
        if self.payload(block).is_none() {
            reads.hint(self.home.unwrap_or(object), block);
        }
    }

    fn payload(&self, block: Block) -> Option<&[u8]> {
        let start = usize::try_from(block.offset.checked_sub(self.offset)?).ok()?;
        let stored = self.stored.get(start..)?.get(..block.len as usize)?;
        stored.get(..stored.len().checked_sub(Block::OVERHEAD as usize)?)
    }
}

#[cfg(test)]
mod tests {
    use lakepin_blocks::run_in_memory;

    use super::*;

    #[test]
    fn only_tiny_blocks_need_no_wave() {
        for (rows, len, waves) in [(5_000, 300, 0), (600, 300, 1), (1_000_000, 5_000, 1)] {
            let mut out = ObjectWriter::default();
            let before = out.block(b"before");
            let blocks = [out.block(&vec![7; len]), out.block(b"")];
            let inlined = Inlined::since(blocks[0].offset, &out, rows);
            let (object, bytes) = out.finish(&());
            let objects = [(object.id, bytes)];
            let read =
                |block| run_in_memory(&objects, |reads| inlined.bytes(reads, object.id, block));
            assert_eq!(read(blocks[0]), Ok((vec![7; len].into(), waves)));
            assert_eq!(read(blocks[1]), Ok((Bytes::new(), waves)));
            assert_eq!(read(before), Ok(("before".into(), 1)));
        }
    }

    #[test]
    fn copies_share_their_room() {
        let mut out = ObjectWriter::default();
        let block = out.block(&[7; 96]);
        let (mut copies, mut room_bytes) = (vec![Inlined::since(0, &out, 5_000); 3], 250);
        copies.iter_mut().for_each(|copy| copy.fit_into(&mut room_bytes));
        let kept = copies.iter().map(|copy| copy.payload(block).is_some());
        assert!(kept.eq([true, true, false]));
    }
}
