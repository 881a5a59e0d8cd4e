//! From the stored bytes of a page to its levels and values.

use std::sync::Arc;

use bytes::Bytes;

use super::bits::{hybrid, take, take_prefixed};
use super::{Codec, Dictionary, Encoding, Leaf, LevelRun, PageHeader, PageKind, Values};
use crate::error::{Fault, Parsed, ensure};

/// A page as it lies in the file.
pub struct StoredPage {
    pub header: PageHeader,
    /// All of its bytes, the header included.
    pub bytes: Bytes,
}

/// A decompressed page.
pub struct Page {
    pub runs: Vec<LevelRun>,
    pub encoding: Encoding,
    /// Its values, still encoded.
    pub encoded: Bytes,
    /// The number of values that are not null.
    pub count: usize,
}

impl StoredPage {
    pub fn parse(bytes: Bytes) -> Parsed<Self> {
        let header = PageHeader::parse(&bytes)?;
        ensure!(header.stored_bytes() == bytes.len(), "a page is not as long as its header says");
        Ok(Self { header, bytes })
    }

    /// Where the part that is compressed starts in `bytes`, and the codec that it really has.
    pub fn body(&self, codec: Codec) -> (usize, Codec) {
        match self.header.kind {
            PageKind::DataV2 { repetition_bytes, definition_bytes, compressed } => (
                self.header.header_bytes + repetition_bytes + definition_bytes,
                if compressed { codec } else { Codec::None },
            ),
            _ => (self.header.header_bytes, codec),
        }
    }

    /// The part that is compressed, decompressed.
    pub fn decompress(&self, codec: Codec) -> Parsed<Bytes> {
        let (start, codec) = self.body(codec);
        let len = self.header.uncompressed_bytes.checked_sub(start - self.header.header_bytes);
        let len = len.filter(|_| start <= self.bytes.len()).ok_or_else(Fault::truncated)?;
        codec.decompress(self.bytes.slice(start..), len)
    }

    /// Reads a dictionary page from its decompressed `body`.
    pub fn dictionary(&self, leaf: &Leaf, body: Bytes) -> Parsed<Arc<Dictionary>> {
        ensure!(self.header.kind == PageKind::Dictionary, "a dictionary is not where it should be");
        Dictionary::new(leaf, body, self.header.count).map(Arc::new)
    }

    /// Reads a data page from its decompressed `body`.
    pub fn data(&self, leaf: &Leaf, body: &Bytes) -> Parsed<Page> {
        let mut rest = &**body;
        let (repetitions, definitions) = match self.header.kind {
            PageKind::DataV1 { repetition, definition } => (
                take_v1_levels(&mut rest, repetition, leaf.max_repetition)?,
                take_v1_levels(&mut rest, definition, leaf.max_definition)?,
            ),
            PageKind::DataV2 { repetition_bytes, definition_bytes, .. } => {
                let mut levels = &self.bytes[self.header.header_bytes..];
                (take(&mut levels, repetition_bytes)?, take(&mut levels, definition_bytes)?)
            }
            _ => return Err(Fault::malformed("a data page is not where it should be")),
        };
        let runs = zip_levels(
            decode_levels(repetitions, leaf.max_repetition, self.header.count)?,
            decode_levels(definitions, leaf.max_definition, self.header.count)?,
        );
        let values = runs.iter().filter(|run| run.definition == leaf.max_definition);
        let count = values.map(|run| run.count as usize).sum();
        let encoded = body.slice(body.len() - rest.len()..);
        Ok(Page { runs, encoding: self.header.encoding, encoded, count })
    }
}

impl Page {
    /// The number of rows that start in this page.
    pub fn rows(&self) -> u32 {
        self.runs.iter().filter(|run| run.repetition == 0).map(|run| run.count).sum()
    }

    /// Whether the page starts within a row of the page before it.
    pub fn continues(&self) -> bool {
        self.runs.first().is_none_or(|run| run.repetition > 0)
    }

    pub fn values(&self, leaf: &Leaf, dictionary: Option<&Arc<Dictionary>>) -> Parsed<Values> {
        Values::decode(leaf, self.encoding, self.encoded.clone(), self.count, dictionary)
    }
}

fn take_v1_levels<'a>(input: &mut &'a [u8], encoding: Encoding, max: u8) -> Parsed<&'a [u8]> {
    if max == 0 {
        return Ok(&[]);
    }
    ensure!(encoding == Encoding::Rle, "{encoding:?} levels are not supported");
    take_prefixed(input)
}

/// Decodes `count` levels as (level, repeats).
fn decode_levels(encoded: &[u8], max: u8, count: usize) -> Parsed<Vec<(u32, u32)>> {
    if max == 0 {
        return Ok(vec![(0, count as u32)]);
    }
    let mut levels: Vec<(u32, u32)> = Vec::new();
    hybrid(encoded, max.ilog2() + 1, count, |level, repeats| match levels.last_mut() {
        Some(last) if last.0 == level => last.1 += repeats,
        _ => levels.push((level, repeats)),
    })?;
    ensure!(levels.iter().all(|&(level, _)| level <= max.into()), "a level exceeds {max}");
    Ok(levels)
}

fn zip_levels(repetitions: Vec<(u32, u32)>, definitions: Vec<(u32, u32)>) -> Vec<LevelRun> {
    let mut runs = Vec::with_capacity(repetitions.len() + definitions.len());
    let mut definitions = definitions.into_iter();
    let mut current = definitions.next();
    for (repetition, mut left) in repetitions {
        while let Some((definition, available)) = current.filter(|_| left > 0) {
            let count = left.min(available);
            runs.push(LevelRun {
                repetition: repetition as u8,
                definition: definition as u8,
                count,
            });
            left -= count;
            current = match available - count {
                0 => definitions.next(),
                available => Some((definition, available)),
            };
        }
    }
    runs
}
