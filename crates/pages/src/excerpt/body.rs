//! The literals of a compressed page, cut into pieces that decode alone.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::splice::{Splice, Splicer};
use super::zstd::Huffman;
use super::{VALUE_BYTES_A_RECIPE_BYTE, snappy, zstd};
use crate::format::Codec;

/// A Huffman table this near to the end of its literals is read with them, not held in memory.
const NEAR_TABLE_BYTES: usize = 48 << 10;

/// How to get any range of a page's decompressed bytes.
#[derive(Serialize, Deserialize)]
pub struct Body {
    /// From the decompressed bytes to the literals.
    pub splice: Splice,
    piece_bytes: u32,
    tables: Vec<Table>,
    sections: Vec<Section>,
    /// For each piece of each section, its length in bits if it is coded, and its checksum.
    pieces: Vec<(u32, [u8; 4])>,
}

/// The description of a Huffman code.
#[derive(Serialize, Deserialize)]
enum Table {
    InPage(Range<u32>),
    Held(Bytes),
}

/// Literals that lie together in the page.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Section {
    /// Where its first stream starts in the page. The others follow without a gap.
    offset: u32,
    literals: u32,
    /// 1 or 4. All but the last hold a quarter of the literals, rounded up.
    streams: u8,
    /// `None` if the literals are stored as they are.
    table: Option<u32>,
}

impl Section {
    /// The literals of each piece, and whether it is the first of its stream.
    fn cuts(self, piece_bytes: u32) -> impl Iterator<Item = (Range<usize>, bool)> {
        let split = |whole: Range<usize>, parts: usize| {
            let each = whole.len().div_ceil(parts.max(1)).max(1);
            whole.clone().step_by(each).map(move |start| start..whole.end.min(start + each))
        };
        split(0..self.literals as usize, self.streams.into()).flat_map(move |stream| {
            let pieces = stream.len().div_ceil(piece_bytes.max(1) as usize);
            split(stream.clone(), pieces)
                .map(move |piece| (piece.clone(), piece.start == stream.start))
        })
    }
}

/// How a codec stores a section of literals.
pub enum Coding<'a> {
    Raw,
    /// The last table that was announced, and the stored bytes of each stream.
    Huffman(&'a Huffman, &'a [&'a [u8]]),
}

/// Collects what a codec's parser finds in a page.
pub struct BodyBuilder<'a> {
    /// The page's decompressed bytes.
    output: &'a [u8],
    splicer: Splicer,
    /// The ranges of the output that are literals of the next section.
    pending: Vec<Range<usize>>,
    literals: usize,
    stored: &'a [u8],
    body: Body,
}

impl BodyBuilder<'_> {
    /// The most matches that a page may have for a recipe to be worth trying.
    pub fn max_matches(&self) -> usize {
        self.output.len() / VALUE_BYTES_A_RECIPE_BYTE / 4
    }

    /// The next `len` bytes of the output are literals of the next section.
    pub fn literals(&mut self, len: usize) {
        let start = self.splicer.position();
        self.pending.push(start..start + len);
        self.splicer.base(self.literals, len);
        self.literals += len;
    }

    /// The next `len` bytes of the output repeat those `distance` before them.
    pub fn repeat(&mut self, distance: usize, len: usize) -> Option<()> {
        self.splicer.repeat(self.output, distance, len)
    }

    /// The next `len` bytes of the output can only be had from the whole page.
    pub fn unknown(&mut self, len: usize) {
        self.splicer.unknown(len);
    }

    /// Announces the table that `range` of the page describes.
    pub fn table(&mut self, range: Range<usize>) {
        self.body.tables.push(Table::InPage(range.start as u32..range.end as u32));
    }

    /// The literals since the last section are stored from `offset` of the page on.
    pub fn section(&mut self, offset: usize, coding: Coding) -> Option<()> {
        let pending = std::mem::take(&mut self.pending);
        let parts: Option<Vec<_>> = pending.into_iter().map(|part| self.output.get(part)).collect();
        let literals = match &parts?[..] {
            &[whole] => Cow::Borrowed(whole),
            parts => Cow::Owned(parts.concat()),
        };
        let mut section = Section {
            offset: offset as u32,
            literals: literals.len() as u32,
            streams: 1,
            table: None,
        };
        if let Coding::Huffman(_, streams) = coding {
            section.streams = streams.len() as u8;
            section.table = Some(self.body.tables.len().checked_sub(1)? as u32);
            self.hold_far_table(offset + streams.iter().map(|stream| stream.len()).sum::<usize>());
        }
        let mut stream_bits: Vec<usize> = Vec::new();
        for (cut, starts_stream) in section.cuts(self.body.piece_bytes) {
            let bits = match coding {
                Coding::Raw => 0,
                Coding::Huffman(huffman, _) => huffman.coded_bits(&literals[cut.clone()]),
            };
            stream_bits.extend(starts_stream.then_some(0));
            *stream_bits.last_mut()? += bits as usize;
            self.body.pieces.push((bits, checksum(&literals[cut])));
        }
        self.body.sections.push(section);
        // The proof that the section was understood: its literals code to exactly what is stored.
        match coding {
            Coding::Raw => self.stored.get(offset..)?.starts_with(&literals),
            Coding::Huffman(_, streams) => streams
                .iter()
                .map(|stream| zstd::bit_len(stream))
                .eq(stream_bits.into_iter().map(Some)),
        }
        .then_some(())
    }

    fn hold_far_table(&mut self, section_end: usize) {
        if let Some(table) = self.body.tables.last_mut()
            && let Table::InPage(range) = table
            && section_end - range.start as usize > NEAR_TABLE_BYTES
        {
            let description = &self.stored[range.start as usize..range.end as usize];
            *table = Table::Held(Bytes::copy_from_slice(description));
        }
    }
}

impl Body {
    /// Describes the page `stored`, whose bytes from `start` on decompress to `output`.
    pub fn new(
        codec: Codec,
        stored: &[u8],
        start: usize,
        output: &[u8],
        piece_bytes: usize,
    ) -> Option<Self> {
        let body = Self {
            splice: Splicer::default().finish(),
            piece_bytes: piece_bytes as u32,
            tables: Vec::new(),
            sections: Vec::new(),
            pieces: Vec::new(),
        };
        let splicer = Splicer::default();
        let mut builder =
            BodyBuilder { output, splicer, pending: Vec::new(), literals: 0, stored, body };
        match codec {
            Codec::None => {
                builder.literals(output.len());
                builder.section(start, Coding::Raw)?;
            }
            Codec::Zstd => zstd::parse(stored, start, &mut builder)?,
            Codec::Snappy => snappy::parse(stored, start, &mut builder)?,
            _ => return None,
        }
        let is_whole = builder.splicer.position() == output.len();
        is_whole.then(|| Self { splice: builder.splicer.finish(), ..builder.body })
    }

    /// The pieces that hold the `wanted` literals, in a page that starts at `page_offset`.
    pub fn pieces(
        self,
        page_offset: u64,
        wanted: impl Iterator<Item = Range<usize>>,
    ) -> Option<Pieces> {
        let mut wanted: Vec<_> = wanted.collect();
        wanted.sort_unstable_by_key(|range| range.start);
        let mut wanted = wanted.into_iter().peekable();
        let (mut chosen, mut entries, mut first_literal) = (Vec::new(), &self.pieces[..], 0);
        let mut sections = self.sections.iter();
        while wanted.peek().is_some() {
            let section = sections.next()?;
            let cuts: Vec<_> = section.cuts(self.piece_bytes).take(entries.len() + 1).collect();
            let mut stream_end = section.offset as usize;
            for stream in cuts.chunk_by(|_, (_, starts_stream)| !starts_stream) {
                let entries = entries.split_off(..stream.len())?;
                // A coded stream is read from its last bit to its first, and ends with a marker bit.
                let stream_bits: usize = entries.iter().map(|&(bits, _)| bits as usize).sum();
                let mut top = stream_end * 8 + stream_bits;
                for ((cut, _), &(bits, checksum)) in stream.iter().zip(entries) {
                    let literals = first_literal + cut.start..first_literal + cut.end;
                    let bits = match section.table {
                        Some(_) => top - bits as usize..top,
                        None => (stream_end + cut.start) * 8..(stream_end + cut.end) * 8,
                    };
                    top = bits.start;
                    if wanted.peek().is_some_and(|range| range.start < literals.end) {
                        while wanted.next_if(|range| range.end <= literals.end).is_some() {}
                        chosen.push(Piece { literals, bits, table: section.table, checksum });
                    }
                }
                stream_end += stream_bits / 8 + 1;
            }
            first_literal += section.literals as usize;
        }
        let is_sound = |piece: &Piece| {
            piece.table.is_none_or(|table| (table as usize) < self.tables.len())
                && (1..=piece.bits.len()).contains(&piece.literals.len())
        };
        chosen.iter().all(is_sound).then_some(Pieces { page_offset, tables: self.tables, chosen })
    }
}

struct Piece {
    literals: Range<usize>,
    /// Its place in the page.
    bits: Range<usize>,
    table: Option<u32>,
    checksum: [u8; 4],
}

/// The pieces of one page that a fetch reads.
pub struct Pieces {
    page_offset: u64,
    tables: Vec<Table>,
    chosen: Vec<Piece>,
}

impl Pieces {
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
        let mut current: Option<(u32, Huffman)> = None;
        let mut decoded = Vec::with_capacity(self.chosen.len());
        for (piece, stored) in self.chosen.iter().zip(stored) {
            let literals = match piece.table {
                None => stored.clone(),
                Some(index) => {
                    if current.as_ref().is_none_or(|(known, _)| *known != index) {
                        let description = match &self.tables[index as usize] {
                            Table::InPage(_) => stored,
                            Table::Held(description) => description,
                        };
                        current = Some((index, Huffman::parse(&mut &description[..])?));
                    }
                    let top = piece.bits.end - self.start(piece) * 8;
                    current.as_ref()?.1.decode(stored, top, piece.literals.len()).into()
                }
            };
            if checksum(&literals) != piece.checksum {
                return None;
            }
            decoded.push((piece.literals.start, literals));
        }
        Some(Literals(decoded))
    }

    fn start(&self, piece: &Piece) -> usize {
        match piece.table.map(|index| &self.tables[index as usize]) {
            Some(Table::InPage(range)) => (range.start as usize).min(piece.bits.start / 8),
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

fn checksum(literals: &[u8]) -> [u8; 4] {
    crc32fast::hash(literals).to_le_bytes()
}
