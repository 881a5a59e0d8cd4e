//! A pattern of `LIKE`. It takes little more memory than its text, where a regular expression takes
//! kilobytes for each `_`.

use lakepin_blocks::{Result, go_on};
use memchr::memmem;
use serde::{Deserialize, Serialize};

/// About what it takes to try a stretch at one place.
const TRY_STEPS: usize = 64;

/// A piece of a `LIKE` pattern.
#[derive(Clone, Copy, PartialEq)]
pub enum PatternPiece {
    /// This character.
    Char(char),
    /// `_`.
    AnyChar,
    /// `%`.
    AnyText,
}

/// A compiled `LIKE` pattern.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pattern {
    first: FixedPart,
    /// What follows each `%`.
    later: Vec<FixedPart>,
}

/// A part without `%`: some texts, each after so many `_`.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct FixedPart(Vec<(usize, String)>);

impl Pattern {
    /// Matches the texts that consist of just these `pieces`.
    pub fn new(pieces: &[PatternPiece]) -> Self {
        // `%_` means `_%`, and in that order no character is passed over twice.
        let mut pieces = pieces.to_vec();
        for wildcards in pieces.split_mut(|piece| matches!(piece, PatternPiece::Char(_))) {
            wildcards.sort_by_key(|piece| *piece == PatternPiece::AnyText);
        }
        let mut stretches =
            pieces.split(|piece| *piece == PatternPiece::AnyText).map(FixedPart::new);
        Self { first: stretches.next().unwrap_or_default(), later: stretches.collect() }
    }

    /// `text` is UTF-8. A stretch has a fixed number of characters, so its first place is as good as any.
    pub fn is_match(&self, text: &[u8]) -> Result<bool> {
        let Some(mut rest) = self.first.strip_from(text) else { return Ok(false) };
        let Some((last, middle)) = self.later.split_last() else { return Ok(rest.is_empty()) };
        for stretch in middle {
            let Some(after) = stretch.after_first_in(rest)? else { return Ok(false) };
            rest = after;
        }
        Ok(last.ends(rest))
    }
}

impl FixedPart {
    fn new(pieces: &[PatternPiece]) -> Self {
        let mut texts = Vec::<(usize, String)>::new();
        for piece in pieces {
            match (piece, texts.last_mut()) {
                (PatternPiece::Char(letter), Some((_, text))) => text.push(*letter),
                (PatternPiece::Char(letter), None) => texts.push((0, letter.to_string())),
                (_, Some((skipped, text))) if text.is_empty() => *skipped += 1,
                _ => texts.push((1, String::new())),
            }
        }
        Self(texts)
    }

    fn strip_from<'a>(&self, text: &'a [u8]) -> Option<&'a [u8]> {
        self.0.iter().try_fold(text, |rest, (skipped, wanted)| {
            after_chars(rest, *skipped)?.strip_prefix(wanted.as_bytes())
        })
    }

    fn after_first_in<'a>(&self, mut text: &'a [u8]) -> Result<Option<&'a [u8]>> {
        loop {
            go_on(TRY_STEPS)?;
            if let Some((0, start)) = self.0.first() {
                let Some(at) = memmem::find(text, start.as_bytes()) else { return Ok(None) };
                text = &text[at..];
            }
            if let Some(rest) = self.strip_from(text) {
                return Ok(Some(rest));
            }
            let Some(next) = after_chars(text, 1) else { return Ok(None) };
            text = next;
        }
    }

    fn ends(&self, text: &[u8]) -> bool {
        let rest = self.0.iter().try_rfold(text, |rest, (skipped, wanted)| {
            let rest = rest.strip_suffix(wanted.as_bytes())?;
            (0..*skipped)
                .try_fold(rest, |rest, _| Some(&rest[..rest.iter().rposition(starts_char)?]))
        });
        rest.is_some()
    }
}

fn after_chars(text: &[u8], count: usize) -> Option<&[u8]> {
    (0..count).try_fold(text, |text, _| {
        let (_, rest) = text.split_first()?;
        Some(&rest[rest.iter().position(starts_char).unwrap_or(rest.len())..])
    })
}

fn starts_char(byte: &u8) -> bool {
    byte & 0xc0 != 0x80
}

#[cfg(test)]
mod tests {
    use super::*;

    fn naive(pieces: &[PatternPiece], text: &[char]) -> bool {
        match (pieces.split_first(), text.split_first()) {
            (None, rest) => rest.is_none(),
            (Some((PatternPiece::AnyText, later)), _) => {
                (0..=text.len()).any(|at| naive(later, &text[at..]))
            }
            (Some((piece, later)), Some((letter, rest))) => {
                [PatternPiece::AnyChar, PatternPiece::Char(*letter)].contains(piece)
                    && naive(later, rest)
            }
            (Some(_), None) => false,
        }
    }

    #[test]
    fn a_search_starts_with_text() {
        let (any, one, a) = (PatternPiece::AnyText, PatternPiece::AnyChar, PatternPiece::Char('a'));
        assert_eq!(Pattern::new(&[any, one, one, a, any]), Pattern::new(&[one, one, any, a, any]));
    }

    #[test]
    fn it_matches_what_trying_every_way_does() {
        let (letters, mut rng) = (['a', 'a', 'é', '😀'], fastrand::Rng::with_seed(1));
        let kinds = [
            &letters.map(PatternPiece::Char)[..],
            &[PatternPiece::AnyChar],
            &[PatternPiece::AnyText; 2],
        ]
        .concat();
        for _ in 0..200_000 {
            let pieces: Vec<_> = (0..rng.usize(..8)).map(|_| kinds[rng.usize(..7)]).collect();
            let text: Vec<_> = (0..rng.usize(..9)).map(|_| letters[rng.usize(..4)]).collect();
            let is_match = Pattern::new(&pieces).is_match(String::from_iter(&text).as_bytes());
            assert_eq!(is_match, Ok(naive(&pieces, &text)), "{:?} {text:?}", Pattern::new(&pieces));
        }
    }
}
