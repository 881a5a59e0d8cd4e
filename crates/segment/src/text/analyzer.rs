//! Turns text into terms.

use std::borrow::Cow;
use std::ops::Range;

use rust_stemmers::{Algorithm, Stemmer};
use serde::{Deserialize, Serialize};
use unicode_normalization::char::canonical_combining_class;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfc_quick};
use unicode_properties::{GeneralCategoryGroup, UnicodeGeneralCategory};
use xxhash_rust::xxh3::xxh3_128;

/// A longer term is replaced by its hash, so that one blob cannot swell a segment's header.
const MAX_TERM_BYTES: usize = 64;

/// How a text column's values, and the queries on it, become terms.
///
/// A token is a maximal run of Unicode letters and numbers (general categories L and N) after NFC.
/// Its term is its lowercase form, stemmed if the column asks for that.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Analyzer {
    /// Whether terms are reduced to their English (Snowball) stems.
    pub stem: bool,
}

/// One token of a text.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Token {
    /// What it is indexed under.
    pub term: String,
    /// The bytes that it came from, in the text as it was given.
    pub range: Range<usize>,
}

impl Analyzer {
    /// The tokens of `text`, in order.
    ///
    /// ```
    /// let tokens = lakepin_segment::text::Analyzer { stem: true }.tokens("It SLIPPED.");
    /// assert_eq!((tokens[1].term.as_str(), tokens[1].range.clone()), ("slip", 3..10));
    /// ```
    pub fn tokens(self, text: &str) -> Vec<Token> {
        let mut tokens = Vec::new();
        Splitter::default().split(text, |word, range| {
            tokens.push(Token { term: self.term(word).into_owned(), range });
        });
        tokens
    }

    /// The term for a lowercase `word`.
    pub(super) fn term(self, word: &str) -> Cow<'_, str> {
        if word.len() > MAX_TERM_BYTES {
            // No token holds a '#', so this equals no short term.
            format!("#{:032x}", xxh3_128(word.as_bytes())).into()
        } else if self.stem {
            Stemmer::create(Algorithm::English).stem(word)
        } else {
            word.into()
        }
    }
}

/// Splits texts into lowercase words, reusing one buffer.
#[derive(Default)]
pub(super) struct Splitter {
    buffer: String,
}

impl Splitter {
    /// Visits each word of `text`, with the bytes that it came from.
    #[inline]
    pub fn split(&mut self, text: &str, visit: impl FnMut(&str, Range<usize>)) {
        self.buffer.clear();
        if text.is_ascii() { self.split_ascii(text, visit) } else { self.split_any(text, visit) }
    }

    /// Finds the edges of words 64 bytes at a time, so that no branch depends on a single byte.
    #[inline]
    fn split_ascii(&mut self, text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
        self.buffer.push_str(text);
        self.buffer.make_ascii_lowercase();
        self.buffer.push(' ');
        let mut word_start = None;
        for (index, chunk) in self.buffer.as_bytes().chunks(64).enumerate() {
            let in_word = chunk.iter().rev().fold(0u64, |bits, &byte| {
                bits << 1 | u64::from(byte.is_ascii_lowercase() | byte.is_ascii_digit())
            });
            let mut edges = in_word ^ (in_word << 1 | u64::from(word_start.is_some()));
            while edges != 0 {
                let edge = index * 64 + edges.trailing_zeros() as usize;
                edges &= edges - 1;
                match word_start.take() {
                    Some(start) => visit(&self.buffer[start..edge], start..edge),
                    None => word_start = Some(edge),
                }
            }
        }
    }

    fn split_any(&mut self, text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
        let word = &mut self.buffer;
        let mut range = 0..0;
        let mut take = |character: char, source: Range<usize>| {
            if is_letter_or_number(character) {
                range = if word.is_empty() { source } else { range.start..source.end };
                word.push(character);
            } else if !word.is_empty() {
                // A whole word is lowercased at once, since a Greek sigma depends on its place.
                visit(&word.to_lowercase(), range.clone());
                word.clear();
            }
        };
        // Normalising piece by piece tells which bytes each character came from.
        let starts = text.char_indices().filter(|&(_, character)| starts_piece(character));
        let mut start = 0;
        for end in starts.map(|(at, _)| at).chain([text.len()]) {
            match &text[start..end] {
                piece if piece.len() == 1 => take(piece.as_bytes()[0].into(), start..end),
                piece => piece.nfc().for_each(|character| take(character, start..end)),
            }
            start = end;
        }
        take(' ', start..start);
    }
}

/// Whether NFC leaves `character` as it is, and never joins or swaps it with what precedes it.
fn starts_piece(character: char) -> bool {
    character.is_ascii()
        || canonical_combining_class(character) == 0
            && is_nfc_quick([character].into_iter()) == IsNormalized::Yes
}

fn is_letter_or_number(character: char) -> bool {
    if character.is_ascii() {
        return character.is_ascii_alphanumeric();
    }
    let group = character.general_category_group();
    matches!(group, GeneralCategoryGroup::Letter | GeneralCategoryGroup::Number)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    fn terms(text: &str) -> Vec<String> {
        Analyzer::default().tokens(text).into_iter().map(|token| token.term).collect()
    }

    #[test]
    fn tokens_are_runs_of_letters_and_numbers() {
        assert_eq!(terms("Pick-up robot's v7_b, 3.5!"), terms("pick up robot s v7 b 3 5"));
        assert_eq!(
            terms("CAFE\u{301} Straße ΟΔΟΣ 抓取失败 ½ ☕"),
            ["café", "straße", "οδος", "抓取失败", "½"]
        );
        assert_eq!(terms("\u{1112}\u{1161}\u{11AB}"), ["한"]);
        assert!(terms(" -- ").is_empty());
    }

    #[test]
    fn ranges_point_into_the_text_as_given() {
        let text = "e\u{301}te\u{301}, “İs” ok";
        let found = Analyzer::default().tokens(text).into_iter().map(|token| &text[token.range]);
        assert_eq!(found.collect_vec(), ["e\u{301}te\u{301}", "İs", "ok"]);
    }

    #[test]
    fn long_tokens_stay_distinct_and_short() {
        let long = "a".repeat(100_000);
        let found = terms(&format!("{long}x {long}y {long}X"));
        assert!(found[0] != found[1] && found[0] == found[2] && found[0].len() < MAX_TERM_BYTES);
    }

    #[test]
    fn splitting_equals_normalising_the_whole_text() {
        let ascii = "abXZ09 -_@[`{/:";
        let any = "aeIİΣσ1 <=\u{301}\u{323}\u{338}\u{344}\u{212B}\u{1112}\u{1161}\u{11AB}하\u{9C7}\u{9BE}\u{958}\u{F73}中";
        let mut rng = fastrand::Rng::with_seed(1);
        for round in 0..20_000 {
            let alphabet = [ascii, any][round % 2].chars().collect_vec();
            let text: String =
                (0..rng.usize(..140)).map(|_| *rng.choice(&alphabet).unwrap()).collect();
            let normal: String = text.nfc().collect();
            let words = normal.split(|c| !is_letter_or_number(c)).filter(|word| !word.is_empty());
            let expected = words.map(|word| Analyzer::default().term(&word.to_lowercase()).into());
            assert_eq!(terms(&text), expected.collect::<Vec<String>>(), "{text:?}");
        }
    }
}
