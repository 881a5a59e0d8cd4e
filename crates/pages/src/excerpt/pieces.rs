//! Finds and decodes the pieces of a page that hold some literals.

use std::ops::Range;

use bytes::Bytes;

use super::body::{HuffmanTable, PageBody, Section, checksum};
use super::zstd::{Coded, Huffman, decode_all};

struct LiteralPiece {
    literals: Range<usize>,
    /// Its place in the page.
    bits: Range<usize>,
    table: Option<u32>,
    checksum: [u8; 4],
}

/// The pieces of one page that a fetch reads.
pub struct Pieces {
    page_offset: u64,
    tables: Vec<HuffmanTable>,
    chosen: Vec<LiteralPiece>,
}

impl Pieces {
    /// The pieces of `body` that hold the `wanted` literals, in a page that starts at `page_offset`.
    pub fn choose(body: PageBody, page_offset: u64, mut wanted: Vec<Range<usize>>) -> Option<Self> {
        wanted.sort_unstable_by_key(|range| range.start);
        let mut wanted = wanted.into_iter().peekable();
        let (mut chosen, mut entries, mut first_literal) = (Vec::new(), &body.pieces[..], 0);
        let mut sections = body.sections.iter();
        while let Some(next) = wanted.peek() {
            let section = sections.next()?;
            let own = entries.split_off(..section.pieces as usize)?;
            let end = first_literal + section.literals as usize;
            if next.start < end {
                for piece in place(section, own, body.piece_bytes, first_literal) {
                    if wanted.peek().is_some_and(|range| range.start < piece.literals.end) {
                        while wanted.next_if(|range| range.end <= piece.literals.end).is_some() {}
                        chosen.push(piece);
                    }
                }
            }
            first_literal = end;
        }
        let is_sound = |piece: &LiteralPiece| {
            piece.table.is_none_or(|table| (table as usize) < body.tables.len())
                && (1..=piece.bits.len()).contains(&piece.literals.len())
        };
        chosen.iter().all(is_sound).then_some(Self { page_offset, tables: body.tables, chosen })
    }

    /// For each piece a range of the file, which starts with its table unless that is held.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let in_file = |at: usize| self.page_offset.saturating_add(at as u64);
        self.chosen
            .iter()
            .map(move |piece| in_file(self.start(piece))..in_file(piece.bits.end.div_ceil(8)))
    }

    /// The bytes that decoding gives.
    pub fn literals(&self) -> usize {
        self.chosen.iter().map(|piece| piece.literals.len()).sum()
    }

    /// Decodes the `stored` bytes of [`Self::ranges`]. `None` if a checksum fails.
    pub fn decode(&self, stored: &[Bytes]) -> Option<Literals> {
        let pieces = || self.chosen.iter().zip(stored);
        let tabled = || pieces().filter_map(|(piece, stored)| Some((piece.table?, piece, stored)));
        let mut codes: Vec<(u32, Huffman)> = Vec::new();
        for (index, _, stored) in tabled() {
            if codes.iter().all(|(known, _)| *known != index) {
                let description = match &self.tables[index as usize] {
                    HuffmanTable::InPage(_) => stored,
                    HuffmanTable::Held(description) => description,
                };
                codes.push((index, Huffman::parse(&mut &description[..])?));
            }
        }
        let coded = tabled().map(|(index, piece, stream)| {
            let (_, code) = codes.iter().rfind(|(known, _)| *known == index)?;
            let (top, count) = (piece.bits.end - self.start(piece) * 8, piece.literals.len());
            Some(Coded { code, stream, top, count })
        });
        let mut decoded = decode_all(&coded.collect::<Option<Vec<_>>>()?).into_iter();
        let checked = pieces().map(|(piece, stored)| {
            let literals =
                if piece.table.is_some() { decoded.next()?.into() } else { stored.clone() };
            (checksum(&literals) == piece.checksum).then_some((piece.literals.start, literals))
        });
        checked.collect::<Option<_>>().map(Literals)
    }

    fn start(&self, piece: &LiteralPiece) -> usize {
        match piece.table.map(|index| &self.tables[index as usize]) {
            Some(HuffmanTable::InPage(range)) => (range.start as usize).min(piece.bits.start / 8),
            _ => piece.bits.start / 8,
        }
    }
}

/// Decoded pieces, each with the number of its first literal.
pub struct Literals(Vec<(usize, Bytes)>);

impl Literals {
    pub fn append(&self, mut range: Range<usize>, out: &mut Vec<u8>) -> Option<()> {
        let first = self.0.partition_point(|(start, piece)| start + piece.len() <= range.start);
        let mut pieces = self.0[first..].iter();
        while !range.is_empty() {
            let (start, piece) = pieces.next()?;
            let part =
                piece.get(range.start.checked_sub(*start)?..piece.len().min(range.end - start))?;
            out.extend_from_slice(part);
            range.start += part.len();
        }
        Some(())
    }
}

/// The pieces of `section`, from their `entries` in the body.
fn place(
    section: &Section,
    entries: &[(u32, [u8; 4])],
    piece_bytes: u32,
    first_literal: usize,
) -> Vec<LiteralPiece> {
    let cuts: Vec<_> = section.cuts(piece_bytes).zip(entries).collect();
    let mut pieces = Vec::with_capacity(cuts.len());
    let mut offset = section.offset as usize;
    for stream in cuts.chunk_by(|_, ((_, starts_stream), _)| !starts_stream) {
        // A coded stream is read from its last bit to its first, and ends with a marker bit.
        let stream_bits: usize = stream.iter().map(|(_, (bits, _))| *bits as usize).sum();
        let mut top = offset * 8 + stream_bits;
        for &((ref cut, _), &(coded_bits, checksum)) in stream {
            let bits = match section.table {
                Some(_) => top - coded_bits as usize..top,
                None => (offset + cut.start) * 8..(offset + cut.end) * 8,
            };
            top = bits.start;
            let literals = first_literal + cut.start..first_literal + cut.end;
            pieces.push(LiteralPiece { literals, bits, table: section.table, checksum });
        }
        offset += stream_bits / 8 + 1;
    }
    pieces
}
