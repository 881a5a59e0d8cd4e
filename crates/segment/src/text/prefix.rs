//! Gives a prefix the postings that one term would have if it stood for all the prefix's words.

use bytes::Bytes;
use lakepin_blocks::{Error, Result, all, go_on};

use super::part::{PostingKind, TextReader};
use super::postings::{Positions, PostingsEncoder, Repeats};
use crate::dictionary::Dictionary;
use crate::{RowBits, RowSet};

/// The words of one segment that begin with `start` or equal `stem`.
#[derive(Clone, Copy)]
pub(super) struct Prefix<'a> {
    pub reader: TextReader<'a>,
    pub start: &'a str,
    pub stem: Option<&'a str>,
}

impl Prefix<'_> {
    pub fn rows(self) -> Result<RowSet> {
        let (part, keys) = (self.reader.part, |stem: &str| vec![PostingKind::Rows.key(stem)]);
        let (entries, mut bits) = (self.entries(&part.postings, keys)?, RowBits::new(part.rows));
        let mut of_rows =
            entries.iter().filter(|(key, _)| key.ends_with(&[PostingKind::Rows as u8]));
        of_rows
            .try_for_each(|(_, rows)| go_on(rows.len()).and_then(|()| bits.insert_encoded(rows)))?;
        Ok(bits.finish())
    }

    pub fn repeats(self) -> Result<Repeats> {
        Repeats::of_counts(&self.counts()?)
    }

    pub fn positions(self) -> Result<Positions> {
        let part = self.reader.part;
        let positions = self.entries(&part.positions, |stem| vec![stem.into()]);
        let (words, mut occurrences) = (self.words()?, Vec::new());
        for (word, (_, positions)) in words.zip(positions?) {
            let (_, rows, repeats) = word?;
            go_on(positions.len())?;
            occurrences.extend(Positions::decode(&positions, rows, repeats.into())?.occurrences());
        }
        occurrences.sort_unstable();
        occurrences.dedup();
        let merged = PostingsEncoder::default().encode(&occurrences);
        let repeats = Some(&merged.repeats[..]).filter(|repeats| !repeats.is_empty());
        let (rows, repeats) =
            (RowSet::decode(&merged.rows, part.rows)?, Repeats::decode(repeats, part.rows)?);
        Positions::decode(&merged.positions, rows, repeats.into())
    }

    /// How many of its words each row holds.
    fn counts(self) -> Result<Vec<u32>> {
        let words = self.words()?;
        let mut counts = vec![0u32; self.reader.part.rows as usize];
        let mut add = |row: u32, count: u32| {
            counts[row as usize] = counts[row as usize].saturating_add(count);
        };
        for word in words {
            let (_, rows, repeats) = word?;
            go_on(rows.len() as usize)?;
            rows.iter().for_each(|row| add(row, 1));
            repeats.iter().for_each(|(row, count)| add(row, count - 1));
        }
        Ok(counts)
    }

    /// One word after another, with its rows and repeats.
    pub fn words(self) -> Result<impl Iterator<Item = Result<(Vec<u8>, RowSet, Repeats)>> + use<>> {
        let (part, end) = (self.reader.part, self.reader.part.rows);
        let keys = |stem: &str| vec![PostingKind::Rows.key(stem), PostingKind::Repeats.key(stem)];
        let mut entries = self.entries(&part.postings, keys)?.into_iter().peekable();
        Ok(std::iter::from_fn(move || {
            let (key, rows) = entries.next()?;
            let Some(word) = key.strip_suffix(&[PostingKind::Rows as u8]) else {
                return Some(Err(Error::corrupt("a term has repeats but no rows")));
            };
            let repeats = entries.next_if(|(key, _)| key.ends_with(&[PostingKind::Repeats as u8]));
            let repeats = Repeats::decode(repeats.as_ref().map(|it| &it.1[..]), end);
            let rows = RowSet::decode(&rows, end);
            Some(rows.and_then(|rows| Ok((word.to_vec(), rows, repeats?))))
        }))
    }

    /// The entries that begin with `start`, and then those under the `keys` of `stem`.
    fn entries(
        self,
        dictionary: &Dictionary,
        keys: impl Fn(&str) -> Vec<Vec<u8>>,
    ) -> Result<Vec<(Vec<u8>, Bytes)>> {
        let TextReader { reads, object, .. } = self.reader;
        let starting = dictionary.starting_with(reads, object, self.start.as_bytes());
        let keyed = |key: Vec<u8>| Ok(dictionary.get(reads, object, &key)?.map(|it| (key, it)));
        let of_stem = all(self.stem.into_iter().flat_map(keys).map(keyed))?;
        Ok(starting?.into_iter().chain(of_stem.into_iter().flatten()).collect())
    }
}
