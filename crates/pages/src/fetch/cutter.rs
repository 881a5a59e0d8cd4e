//! Cuts a page of a narrow column into packed pieces.

use std::ops::{Range, RangeInclusive};

use super::piece::Packer;
use crate::error::Parsed;
use crate::format::{Cells, Leaf, PageCursor, RowReader};

/// A piece holds about this many bytes before compression.
const PIECE_BYTES: usize = 2048;
const MAX_PIECE_ROWS: usize = 1024;
/// The rows that are read to estimate their size.
const SAMPLED_ROWS: u32 = 256;
/// A page's symbols are learnt from one byte in so many, which takes a fifth as long as coding the page.
const SAMPLED_ONE_IN: usize = 128;
const SAMPLE_BYTES: RangeInclusive<usize> = 2 << 10..=16 << 10;
/// A page whose bodies take no more fills a block of the disk, with or without symbols.
const UNCODED_BYTES: usize = 3 << 10;

/// Yields a page, and then those that its last row reaches into.
pub trait NextPage: FnMut() -> Parsed<Option<PageCursor>> {}

impl<F: FnMut() -> Parsed<Option<PageCursor>>> NextPage for F {}

/// How the rows that start in one page are cut.
pub struct Cutter {
    leaf: Leaf,
    rows: u32,
    pub rows_each: u32,
    pub packer: Packer,
}

impl Cutter {
    /// It judges by the first of the page's `rows`.
    pub fn new<P: NextPage>(leaf: Leaf, rows: u32, from_start: impl Fn() -> P) -> Parsed<Self> {
        let rows_each = rows_a_piece(leaf, rows, from_start())?;
        let mut cutter = Self { leaf, rows, rows_each, packer: Packer::new(leaf) };
        let (mut sample, mut sampled_pieces) = (Vec::new(), 0);
        let (pieces, mut read) = (rows.div_ceil(rows_each) as usize, cutter.reader(from_start()));
        while let Some(cells) = read.next_piece()? {
            sample.extend_from_slice(cutter.packer.body(cells)?);
            sampled_pieces += 1;
            let page_bytes = sample.len() * pieces / sampled_pieces;
            let wanted =
                (page_bytes / SAMPLED_ONE_IN).clamp(*SAMPLE_BYTES.start(), *SAMPLE_BYTES.end());
            if sample.len() >= wanted && page_bytes > UNCODED_BYTES {
                cutter.packer = cutter.packer.learning(&sample[..wanted]);
                break;
            }
        }
        Ok(cutter)
    }

    /// The packed pieces.
    pub fn cut(&mut self, pages: impl NextPage) -> impl Iterator<Item = Parsed<Vec<u8>>> {
        let mut read = self.reader(pages);
        std::iter::from_fn(move || {
            Some(read.next_piece().transpose()?.and_then(|it| self.packer.pack(it)))
        })
    }

    fn reader<P>(&self, pages: P) -> PieceReader<P> {
        let (reader, piece) = (RowReader::new(self.leaf), Cells::default());
        PieceReader { reader, pages, unread: 0..self.rows, rows_each: self.rows_each, piece }
    }
}

struct PieceReader<P> {
    reader: RowReader,
    pages: P,
    unread: Range<u32>,
    rows_each: u32,
    piece: Cells,
}

impl<P: NextPage> PieceReader<P> {
    fn next_piece(&mut self) -> Parsed<Option<&Cells>> {
        let Self { reader, pages, unread, rows_each, piece } = self;
        let rows = unread.start..unread.end.min(unread.start + *rows_each);
        if rows.is_empty() {
            return Ok(None);
        }
        unread.start = rows.end;
        piece.runs.clear();
        piece.values.clear();
        reader.read(rows, piece, pages)?;
        Ok(Some(piece))
    }
}

/// How many of the `rows` of some pages make a piece, to judge by the first.
fn rows_a_piece(leaf: Leaf, rows: u32, mut next_page: impl NextPage) -> Parsed<u32> {
    let (mut reader, mut sample, sampled) =
        (RowReader::new(leaf), Cells::default(), rows.min(SAMPLED_ROWS));
    (0..sampled).try_for_each(|row| reader.read(row..row + 1, &mut sample, &mut next_page))?;
    let sampled_bytes = sample.values.len() + sample.runs.len() * 3;
    let rows_each = PIECE_BYTES * sampled as usize / sampled_bytes.max(1);
    Ok(rows_each.clamp(1, MAX_PIECE_ROWS) as u32)
}
