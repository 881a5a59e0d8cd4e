//! Cuts the literals of a compressed page into pieces that decode alone.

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
pub struct PageBody {
    /// From the decompressed bytes to the literals.
    pub splice: Splice,
    pub piece_bytes: u32,
    pub tables: Vec<HuffmanTable>,
    pub sections: Vec<Section>,
    /// For each piece of each section, its length in bits if it is coded, and its checksum.
    pub pieces: Vec<(u32, [u8; 4])>,
}

/// The description of a Huffman code.
#[derive(Serialize, Deserialize)]
pub enum HuffmanTable {
    InPage(Range<u32>),
    Held(Bytes),
}

/// Literals that lie together in the page.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Section {
    /// Where its first stream starts in the page. The others follow without a gap.
    pub offset: u32,
    pub literals: u32,
    /// Its share of the body's pieces.
    pub pieces: u32,
    /// 1 or 4. All but the last hold a quarter of the literals, rounded up.
    streams: u8,
    /// `None` if the literals are stored as they are.
    pub table: Option<u32>,
}

impl Section {
    /// The literals of each piece, and whether it is the first of its stream.
    pub fn cuts(self, piece_bytes: u32) -> impl Iterator<Item = (Range<usize>, bool)> {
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
    body: PageBody,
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
        self.body.tables.push(HuffmanTable::InPage(range.start as u32..range.end as u32));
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
            pieces: 0,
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
            section.pieces += 1;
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
            && let HuffmanTable::InPage(range) = table
            && section_end - range.start as usize > NEAR_TABLE_BYTES
        {
            let description = &self.stored[range.start as usize..range.end as usize];
            *table = HuffmanTable::Held(Bytes::copy_from_slice(description));
        }
    }
}

impl PageBody {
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
}

pub fn checksum(literals: &[u8]) -> [u8; 4] {
    crc32fast::hash(literals).to_le_bytes()
}
