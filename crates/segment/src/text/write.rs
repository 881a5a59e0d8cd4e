//! Lays out a text part: lengths, then each term's rows and repeats, then positions.

use lakepin_blocks::{Block, ObjectWriter};

use super::TextPart;
use super::lengths::Lengths;
use super::part::PostingKind;
use super::postings::Encoded;
use crate::dictionary::DictionaryWriter;

/// Lengths are cut into blocks of this size, which a wave reads in parallel.
const LENGTHS_BLOCK_BYTES: usize = if cfg!(test) { 1 << 10 } else { 1 << 20 };

pub(super) struct TextWriter<'a> {
    out: &'a mut ObjectWriter,
    rows: u32,
    not_null: u32,
    tokens: u64,
    lengths: Vec<Block>,
    postings: DictionaryWriter,
    /// After each term.
    positions: Vec<(&'a [u8], Vec<u8>)>,
}

impl<'a> TextWriter<'a> {
    /// Starts a part whose rows have these `lengths`, unless they are null.
    pub fn new(lengths: impl Iterator<Item = Option<u32>>, out: &'a mut ObjectWriter) -> Self {
        let (mut rows, mut not_null, mut tokens) = (0, 0, 0);
        let lengths = Lengths::encode(lengths.inspect(|length| {
            rows += 1;
            not_null += u32::from(length.is_some());
            tokens += u64::from(length.unwrap_or(0));
        }));
        let lengths = lengths.chunks(LENGTHS_BLOCK_BYTES).map(|bytes| out.block(bytes)).collect();
        let (postings, positions) = Default::default();
        Self { out, rows, not_null, tokens, lengths, postings, positions }
    }

    /// Adds a `term` above all others.
    pub fn push(&mut self, term: &'a [u8], Encoded { rows, repeats, positions }: Encoded) {
        self.postings.push(&PostingKind::Rows.key(term), &rows, self.out);
        if !repeats.is_empty() {
            self.postings.push(&PostingKind::Repeats.key(term), &repeats, self.out);
        }
        self.positions.push((term, positions));
    }

    pub fn finish(self) -> TextPart {
        let Self { out, rows, not_null, tokens, lengths, .. } = self;
        let (postings, mut positions) = (self.postings.finish(out), DictionaryWriter::default());
        self.positions.into_iter().for_each(|(term, payload)| positions.push(term, &payload, out));
        let positions = positions.finish(out);
        TextPart { object: out.id(), rows, not_null, tokens, lengths, postings, positions }
    }
}
