//! Joins the text parts of segments, term after term.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{Error, ObjectWriter, Reads, Result};

use super::TextPart;
use super::builder::MAX_TOKENS;
use super::lengths::Lengths;
use super::part::{PostingKind, TextReader};
use super::postings::{Positions, PostingsEncoder, Repeats};
use super::write::TextWriter;
use crate::{JoinedRows, RowSet};

/// All of a part.
pub(crate) struct StoredText {
    lengths: Arc<Lengths>,
    terms: Vec<StoredTerm>,
}

struct StoredTerm {
    term: Vec<u8>,
    rows: Bytes,
    repeats: Option<Bytes>,
    positions: Bytes,
}

impl StoredText {
    /// Takes one wave.
    pub fn of(reads: &Reads, part: &TextPart) -> Result<Self> {
        let lengths = TextReader { reads, object: part.object, part }.lengths();
        let [postings, positions] =
            [&part.postings, &part.positions].map(|it| it.starting_with(reads, part.object, &[]));
        let (lengths, mut postings) = (lengths?, postings?.into_iter().peekable());
        let term = |(term, positions): (Vec<u8>, Bytes)| {
            let mut take =
                |kind: PostingKind| postings.next_if(|it| it.0 == kind.key(&term)).map(|it| it.1);
            let (rows, repeats) = (take(PostingKind::Rows)?, take(PostingKind::Repeats));
            Some(StoredTerm { term, rows, repeats, positions })
        };
        let terms = positions?.into_iter().map(term).collect::<Option<_>>();
        let unmatched =
            || Error::corrupt("a text column has positions of other terms than it lists");
        Ok(Self {
            lengths,
            terms: terms.filter(|_| postings.next().is_none()).ok_or_else(unmatched)?,
        })
    }
}

impl StoredTerm {
    /// Its segment has so many `rows`.
    fn decode(&self, rows: u32) -> Result<Positions> {
        let repeats = Repeats::decode(self.repeats.as_deref(), rows)?;
        Positions::decode(&self.positions, RowSet::decode(&self.rows, rows)?, repeats.into())
    }
}

impl TextPart {
    pub(crate) fn can_join<'a>(parts: impl Iterator<Item = &'a Self>) -> bool {
        parts.map(|part| part.tokens).sum::<u64>() <= MAX_TOKENS
    }

    /// Writes the part that has these `pieces` of its `inputs`.
    pub(crate) fn join(
        inputs: &[&StoredText],
        pieces: &[JoinedRows],
        out: &mut ObjectWriter,
    ) -> Result<Self> {
        let lengths = |piece: &JoinedRows| {
            let lengths = &inputs[piece.input].lengths;
            piece.rows.clone().map(|row| lengths.of(row))
        };
        let mut writer = TextWriter::new(pieces.iter().flat_map(lengths), out);
        let terms =
            inputs.iter().enumerate().map(|(index, it)| it.terms.iter().map(move |it| (index, it)));
        let mut terms = terms.kmerge_by(|a, b| a.1.term < b.1.term).peekable();
        let (mut encoder, mut held) = (PostingsEncoder::default(), Vec::new());
        held.resize_with(inputs.len(), || None);
        while let Some((input, stored)) = terms.next() {
            held[input] = Some(stored.decode(inputs[input].lengths.rows())?);
            if terms.peek().is_none_or(|next| next.1.term != stored.term) {
                let holders = pieces.iter().filter_map(|it| Some((held[it.input].as_ref()?, it)));
                writer.push(&stored.term, encoder.join(holders));
                held.fill_with(|| None);
            }
        }
        Ok(writer.finish())
    }
}
