//! Long arrays, which are stored in blocks that are read side by side.

use bytes::Bytes;
use lakepin_blocks::{Block, ObjectId, ObjectWriter, Reads, Result, all};

const BLOCK_BYTES: usize = 4 << 20;

pub fn write(array: &[u8], out: &mut ObjectWriter) -> Vec<Block> {
    array.chunks(BLOCK_BYTES).map(|payload| out.block(payload)).collect()
}

/// The pieces of an array. Takes one wave.
pub fn read(reads: &Reads, object: ObjectId, blocks: &[Block]) -> Result<Vec<Bytes>> {
    all(blocks.iter().map(|block| reads.bytes(object, *block)))
}
