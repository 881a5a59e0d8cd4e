//! Reads one vector from a few kilobytes of its page.
//!
//! Floats barely repeat, so a compressed page of them is almost all *literals*: bytes that are stored
//! as they are or Huffman-coded, and that need no earlier output. The indexer, which has both the
//! stored and the decompressed page, writes a [`Recipe`] for it:
//!
//! 1. the lengths of the rows, which turn a row into a range of the page's values;
//! 2. for a dictionary-encoded page, a [`Splice`] from its values to those of the dictionary, or
//!    else the places at which its [`Indices`] can be entered;
//! 3. a splice from the decompressed bytes to the literals, which holds the few matched bytes itself;
//! 4. the literals cut into *pieces*, each with its place in bits and a checksum of what it decodes to.
//!
//! Splices are copied from the real output and pieces are checked after decoding, so a recipe can
//! fail but not mislead. Where there is none, or it fails, the fetch reads the whole page.

mod body;
mod indices;
mod pieces;
mod rows;
mod snappy;
mod splice;
mod zstd;

use std::ops::Range;

use bytes::Bytes;
use lakepin_blocks::{from_bytes, to_bytes};
use serde::{Deserialize, Serialize};

use crate::format::{Cells, Codec, Encoding, Leaf, LevelRun, Page, StoredPage, Values};
use crate::map::{ChunkPages, PageExtent};
use body::PageBody;
use indices::{Indices, Selection};
use pieces::Pieces;
use rows::RowLocator;
use splice::{OutputPart, Splice, Splicer};

/// A page this small costs little more than a piece of it.
const WHOLE_PAGE_BYTES: usize = 32 << 10;
/// A dictionary of every 16-bit float has this size.
const WHOLE_DICTIONARY_BYTES: usize = 256 << 10;
/// A recipe may take one byte of memory for this many bytes of values.
const VALUE_BYTES_A_RECIPE_BYTE: usize = 64;
/// A piece holds this many rows, within the bounds below. It takes 7 bytes of memory, and decoding
/// it is most of a row's cost.
const PIECE_ROWS: usize = 4;
const PIECE_BYTES: Range<usize> = 4096..8192;

/// How to read single rows from one data page. It stays serialised in memory, where it is smallest.
#[derive(Serialize, Deserialize)]
struct Recipe {
    rows: RowLocator,
    values: Origin,
}

#[derive(Serialize, Deserialize)]
enum Origin {
    /// The values are the page's own bytes from `start` on.
    Page { start: u32, body: PageBody },
    /// Most values are new, and so follow one another in the dictionary.
    Dictionary(Splice),
    /// The page's own bytes from `start` on are indices into a dictionary that is read whole.
    Indexed { start: u32, body: PageBody, indices: Indices },
}

/// Writes the recipes of one chunk, from its pages in order.
pub struct RecipeWriter {
    codec: Codec,
    width: usize,
    max_definition: u8,
    piece_bytes: usize,
    /// Decompressed, if it is too large to be read whole.
    dictionary: Option<Bytes>,
}

impl RecipeWriter {
    /// `None` for a column that is not a list of fixed-width values, nor one such value.
    pub fn new(leaf: &Leaf, codec: Codec, row_bytes: usize) -> Option<Self> {
        let width = leaf.width().filter(|&width| width > 1 && leaf.max_repetition <= 1)?;
        let piece_bytes = (row_bytes * PIECE_ROWS).clamp(PIECE_BYTES.start, PIECE_BYTES.end);
        Some(Self {
            codec,
            width,
            max_definition: leaf.max_definition,
            piece_bytes,
            dictionary: None,
        })
    }

    /// The recipe of the dictionary page, which decompresses to `body`.
    pub fn dictionary(&mut self, stored: &StoredPage, body: &Bytes) -> Option<Box<[u8]>> {
        self.dictionary = Some(body.clone()).filter(|body| body.len() > WHOLE_DICTIONARY_BYTES);
        affordable(&self.body(stored, self.dictionary.as_ref()?)?, body.len())
    }

    /// The recipe of a data page, which decompresses to `body` and holds `page` and `values`.
    pub fn data(
        &self,
        stored: &StoredPage,
        body: &[u8],
        page: &Page,
        values: &Values,
    ) -> Option<Box<[u8]>> {
        let value_bytes = page.count * self.width;
        let start = (body.len() - page.encoded.len()) as u32;
        let values = match (page.encoding, values) {
            (Encoding::Plain, _) => Origin::Page { start, body: self.body(stored, body)? },
            (_, Values::Indexed { .. }) if self.dictionary.is_none() => {
                let indices = Indices::new(&page.encoded, page.count)?;
                Origin::Indexed { start, body: self.body(stored, body)?, indices }
            }
            (_, Values::Indexed { indices, .. }) => Origin::Dictionary(self.splice(indices)?),
            _ => return None,
        };
        affordable(
            &Recipe { rows: RowLocator::new(&page.runs, self.max_definition), values },
            value_bytes,
        )
    }

    fn body(&self, stored: &StoredPage, output: &[u8]) -> Option<PageBody> {
        let (start, codec) = stored.body(self.codec);
        let is_worthwhile = stored.bytes.len() > WHOLE_PAGE_BYTES;
        is_worthwhile
            .then(|| PageBody::new(codec, &stored.bytes, start, output, self.piece_bytes))?
    }

    /// A dictionary lists values as they first occur, so a row of new values is a range of it.
    fn splice(&self, indices: &[u32]) -> Option<Splice> {
        let dictionary = self.dictionary.as_ref()?;
        let mut splicer = Splicer::default();
        let max_spans = indices.len() * self.width / VALUE_BYTES_A_RECIPE_BYTE;
        for run in indices.chunk_by(|a, b| a.wrapping_add(1) == *b) {
            let start = run[0] as usize * self.width;
            splicer.take_from_base(start, dictionary.get(start..start + run.len() * self.width)?);
            if splicer.spans() > max_spans {
                return None;
            }
        }
        Some(splicer.finish())
    }
}

fn affordable(recipe: &impl Serialize, value_bytes: usize) -> Option<Box<[u8]>> {
    let bytes = to_bytes(recipe);
    (bytes.len() <= value_bytes / VALUE_BYTES_A_RECIPE_BYTE).then(|| bytes.into())
}

/// Some rows of one page, as ranges of the file to read and the way back from those to the rows.
pub struct Excerpt {
    rows: Vec<PlannedRow>,
    pieces: Pieces,
    /// The dictionary, if the pieces hold indices into it.
    dictionary: Option<PageExtent>,
}

struct PlannedRow {
    runs: Vec<LevelRun>,
    /// Its values or indices, as parts of the literals.
    parts: Vec<OutputPart>,
    selection: Option<Selection>,
}

impl Excerpt {
    /// Plans the read of the ascending `rows`, counted from the first that starts in `page`.
    pub fn plan(leaf: &Leaf, pages: &ChunkPages, page: usize, rows: &[u32]) -> Option<Self> {
        let recipe: Recipe = from_bytes(pages.recipes.get(page)?.as_ref()?).ok()?;
        let data = pages.data[page];
        let after_last = data.first_row + rows.last()? + 1;
        if pages
            .data
            .get(page + 1)
            .is_some_and(|next| next.continues && next.first_row == after_last)
        {
            return None;
        }
        let (extent, start, body, splice, indices) = match recipe.values {
            Origin::Page { start, body } => (data.extent, start, body, None, None),
            Origin::Indexed { start, body, indices } => {
                (data.extent, start, body, None, Some(indices))
            }
            Origin::Dictionary(splice) => {
                let body = from_bytes(pages.dictionary_recipe.as_ref()?).ok()?;
                (pages.dictionary?, 0, body, Some(splice), None)
            }
        };
        let (width, start) = (leaf.width()?, start as usize);
        let mut splices = Vec::from_iter(splice.iter().chain([&body.splice]).map(Splice::reader));
        let plan_row = |&row: &u32| {
            let (runs, values) = recipe.rows.row(row)?;
            let (bytes, selection) = match indices.as_ref().map(|all| all.locate(values.clone())) {
                Some((bytes, selection)) => (bytes, Some(selection)),
                None => (values.start * width..values.end * width, None),
            };
            let mut parts = vec![OutputPart::Base(start + bytes.start..start + bytes.end)];
            for splice in &mut splices {
                parts = splice.resolve(parts)?;
            }
            Some(PlannedRow { runs, parts, selection })
        };
        let rows: Vec<PlannedRow> = rows.iter().map(plan_row).collect::<Option<_>>()?;
        let wanted = rows.iter().flat_map(|row| &row.parts).filter_map(OutputPart::base).collect();
        let dictionary = if indices.is_some() { Some(pages.dictionary?) } else { None };
        Some(Self { pieces: Pieces::choose(body, extent.offset, wanted)?, rows, dictionary })
    }

    /// The ranges of the file to read.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.pieces.ranges().chain(self.dictionary.map(PageExtent::range))
    }

    /// The bytes that the pieces decode to.
    pub fn decoded_bytes(&self) -> usize {
        self.pieces.literals()
    }

    /// The rows, from the `stored` bytes of [`Self::ranges`]. `None` if a checksum fails.
    pub fn decode(self, leaf: &Leaf, codec: Codec, stored: &[Bytes]) -> Option<Vec<Cells>> {
        let literals = self.pieces.decode(stored)?;
        let dictionary = self.dictionary.zip(stored.last()).map(|(extent, stored)| {
            let page = extent.verify(stored.clone())?;
            page.dictionary(leaf, page.decompress(codec)?)
        });
        let dictionary = dictionary.transpose().ok()?;
        let row = |PlannedRow { runs, parts, selection }| {
            let mut values = Vec::new();
            for part in parts {
                match part {
                    OutputPart::Base(range) => literals.append(range, &mut values)?,
                    OutputPart::Bytes(bytes) => values.extend(bytes),
                }
            }
            if let Some(selection) = selection {
                values = selection.look_up(&values, leaf, dictionary.as_ref()?)?;
            }
            values.shrink_to_fit();
            Some(Cells { runs, values })
        };
        self.rows.into_iter().map(row).collect()
    }
}
