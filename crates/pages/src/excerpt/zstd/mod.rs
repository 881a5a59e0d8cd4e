//! Finds the literals and matches of a Zstandard frame (RFC 8878), without decoding the literals.
//! libzstd has already decompressed the frame, so anything unexpected only means "no recipe".

mod fse;
mod huffman;
mod sequences;

pub use fse::bit_len;
pub use huffman::{Coded, Huffman, decode_all};

use super::body::{BodyBuilder, Coding};
use crate::format::bits::bits_at;
use sequences::Sequences;

const MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

/// Reports to `body` what the frame at `start` of `page` holds.
pub fn parse(page: &[u8], start: usize, body: &mut BodyBuilder) -> Option<()> {
    let mut input = page.get(start..)?.strip_prefix(&MAGIC)?;
    let descriptor = *input.split_off_first()?;
    let is_single_segment = usize::from(descriptor >> 5 & 1);
    let content_size_bytes = [is_single_segment, 2, 4, 8][usize::from(descriptor >> 6)];
    let dictionary_id_bytes = [0, 1, 2, 4][usize::from(descriptor & 3)];
    input.split_off(..1 - is_single_segment + dictionary_id_bytes + content_size_bytes)?;

    let mut frame =
        ZstdFrame { huffman: None, sequences: Sequences::new(body.max_matches()), body };
    loop {
        let header = bits_at(input.split_off(..3)?, 0, 24) as usize;
        let (offset, size) = (page.len() - input.len(), header >> 3);
        match header >> 1 & 3 {
            0 => {
                input.split_off(..size)?;
                frame.body.literals(size);
                frame.body.section(offset, Coding::Raw)?;
            }
            1 => {
                input.split_off_first()?;
                frame.body.unknown(size);
            }
            2 => frame.compressed_block(input.split_off(..size)?, offset + size)?,
            _ => return None,
        }
        if header & 1 == 1 {
            return Some(());
        }
    }
}

/// What blocks inherit from earlier ones.
struct ZstdFrame<'a, 'b> {
    huffman: Option<Huffman>,
    sequences: Sequences,
    body: &'a mut BodyBuilder<'b>,
}

#[derive(Clone, Copy, PartialEq)]
enum Literals {
    Raw,
    OneByte,
    NewTable,
    LastTable,
}

impl ZstdFrame<'_, '_> {
    /// Parses `block`, which ends at `end` in the page.
    fn compressed_block(&mut self, mut block: &[u8], end: usize) -> Option<()> {
        let (kind, count, stored_len, has_four_streams) = literals_header(&mut block)?;
        let mut stored = block.split_off(..stored_len)?;
        let stored_end = end - block.len();
        let mut left = count;
        for sequence in self.sequences.parse(block)? {
            left = left.checked_sub(sequence.literals)?;
            self.literals(kind, sequence.literals);
            self.body.repeat(sequence.distance, sequence.matched)?;
        }
        self.literals(kind, left);
        match kind {
            Literals::Raw => return self.body.section(stored_end - stored_len, Coding::Raw),
            Literals::OneByte => return Some(()),
            Literals::NewTable => {
                self.huffman = Some(Huffman::parse(&mut stored)?);
                self.body.table(stored_end - stored_len..stored_end - stored.len());
            }
            Literals::LastTable => {}
        }
        let jump_table = stored.split_off(..if has_four_streams { 6 } else { 0 })?;
        let offset = stored_end - stored.len();
        let mut streams = Vec::new();
        for len in jump_table.as_chunks().0 {
            streams.push(stored.split_off(..usize::from(u16::from_le_bytes(*len)))?);
        }
        streams.push(stored);
        self.body.section(offset, Coding::Huffman(self.huffman.as_ref()?, &streams))
    }

    fn literals(&mut self, kind: Literals, len: usize) {
        match kind {
            Literals::OneByte => self.body.unknown(len),
            _ => self.body.literals(len),
        }
    }
}

/// Splits off the header: the kind, the number of literals, their stored length, and whether they
/// are in four streams.
fn literals_header(block: &mut &[u8]) -> Option<(Literals, usize, usize, bool)> {
    use Literals::*;
    let first = usize::from(*block.first()?);
    let (kind, format) = ([Raw, OneByte, NewTable, LastTable][first & 3], first >> 2 & 3);
    if matches!(kind, Raw | OneByte) {
        let (start, width) = [(3, 5), (4, 12), (3, 5), (4, 20)][format];
        let count = bits_at(block.split_off(..(start + width) / 8)?, start, width as u32) as usize;
        return Some((kind, count, if kind == Raw { count } else { 1 }, false));
    }
    let width = [10, 10, 14, 18][format];
    let header = block.split_off(..(4 + 2 * width) / 8)?;
    let field = |start| bits_at(header, start, width as u32) as usize;
    Some((kind, field(4), field(4 + width), format > 0))
}
