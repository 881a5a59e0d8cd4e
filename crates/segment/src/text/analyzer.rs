//! Turns text into terms.

use std::borrow::Cow;
use std::fmt;
use std::ops::RangeInclusive;

use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizerBorrowed, DecomposingNormalizerBorrowed};
use icu_properties::props::{
    DefaultIgnorableCodePoint, GeneralCategory, GeneralCategoryGroup, Script,
};
use icu_properties::script::ScriptWithExtensions;
use icu_properties::{CodePointMapData, CodePointSetData};
use rust_stemmers::{Algorithm, Stemmer};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

/// A longer word is cut here and followed by its hash, so that one blob cannot swell a header.
pub(super) const MAX_WORD_BYTES: usize = 64;

const ACCENTS: RangeInclusive<char> = '\u{300}'..='\u{36F}';

/// These scripts do not put spaces around each word.
const UNSPACED_SCRIPTS: [Script; 8] = [
    Script::Han,
    Script::Hiragana,
    Script::Katakana,
    Script::Hangul,
    Script::Thai,
    Script::Lao,
    Script::Khmer,
    Script::Myanmar,
];

/// How a text column's values, and the queries on it, become terms.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Analyzer {
    /// Whether terms are reduced to their English (Snowball) stems.
    pub stem: bool,
    /// What counts as a word.
    pub words: Words,
}

/// What counts as a word, and which spellings count as the same word.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredWords", into = "StoredWords")]
pub enum Words {
    /// Runs of letters and numbers, in NFC and lower case.
    Plain,
    /// Runs of letters, numbers and marks, in NFKC, case-folded, and without accents and
    /// default-ignorable characters. In scripts that are written without spaces, each letter is a word.
    Folded,
}

/// Objects store a variant's number, so the retired ones keep their places.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum StoredWords {
    RetiredPlain,
    Plain,
    RetiredFolded,
    FoldedVisible,
}

impl From<StoredWords> for Words {
    fn from(stored: StoredWords) -> Self {
        match stored {
            StoredWords::Plain | StoredWords::RetiredPlain => Self::Plain,
            StoredWords::FoldedVisible | StoredWords::RetiredFolded => Self::Folded,
        }
    }
}

impl From<Words> for StoredWords {
    fn from(words: Words) -> Self {
        match words {
            Words::Plain => Self::Plain,
            Words::Folded => Self::FoldedVisible,
        }
    }
}

impl Default for Analyzer {
    fn default() -> Self {
        Self { stem: false, words: Words::Folded }
    }
}

impl fmt::Display for Analyzer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let words = if self.is_plain() { "plain words" } else { "folded words" };
        write!(f, "{words}{}", if self.stem { ", stemmed" } else { "" })
    }
}

impl Analyzer {
    /// Whether its words tell accents apart.
    pub fn is_plain(self) -> bool {
        self.words == Words::Plain
    }

    /// The terms of `text`, in order.
    ///
    /// ```
    /// use lakepin_segment::text::Analyzer;
    ///
    /// let stemming = Analyzer { stem: true, ..Analyzer::default() };
    /// assert_eq!(stemming.terms("Cafés SLIPPED, 抓取"), ["cafe", "slip", "抓", "取"]);
    /// ```
    pub fn terms(self, text: &str) -> Vec<String> {
        self.split(text).iter().map(|word| self.term(word).into_owned()).collect()
    }

    /// The words of `text`, in order and not yet stemmed.
    pub(super) fn split(self, text: &str) -> Vec<String> {
        let mut words = Vec::new();
        Splitter::default().split(self.words, text, |word, _| words.push(word.to_owned()));
        words
    }

    /// The term for a `word` that a [`Splitter`] found.
    pub(super) fn term(self, word: &str) -> Cow<'_, str> {
        if word.len() > MAX_WORD_BYTES {
            let kept = &word[..word.ceil_char_boundary(MAX_WORD_BYTES)];
            // No word holds a '#', so this equals no short term.
            format!("{kept}#{:032x}", xxh3_128(word.as_bytes())).into()
        } else if self.stem {
            Stemmer::create(Algorithm::English).stem(word)
        } else {
            word.into()
        }
    }
}

/// Splits texts into words, reusing one buffer.
#[derive(Default)]
pub(super) struct Splitter {
    buffer: String,
}

impl Splitter {
    /// Visits each word of `text`, with its [`short_key`].
    #[inline]
    pub fn split(&mut self, words: Words, text: &str, mut visit: impl FnMut(&str, Option<u128>)) {
        if text.is_ascii() {
            return self.split_ascii(text, visit);
        }
        let visit = |word: &str| visit(word, short_key(word.as_bytes()));
        match words {
            Words::Folded => split_folded(&fold(&text.replace(is_ignorable, "")), visit),
            Words::Plain => split_plain(text, visit),
        }
    }

    /// Finds the edges of words 64 bytes at a time, so that no branch depends on a single byte.
    #[inline]
    fn split_ascii(&mut self, text: &str, mut visit: impl FnMut(&str, Option<u128>)) {
        const BLANKS: &str = "                                                                ";
        text.clone_into(&mut self.buffer);
        self.buffer.make_ascii_lowercase();
        self.buffer.push_str(&BLANKS[text.len() % 64..]);
        self.buffer.push_str(&BLANKS[..size_of::<u128>()]);
        let mut word_start = None;
        for (index, chunk) in self.buffer.as_bytes().as_chunks().0.iter().enumerate() {
            let in_word = word_bits(chunk);
            let mut edges = in_word ^ (in_word << 1 | u64::from(word_start.is_some()));
            while edges != 0 {
                let edge = index * 64 + edges.trailing_zeros() as usize;
                edges &= edges - 1;
                match word_start.take() {
                    Some(start) => {
                        let key = key_of_start(&self.buffer.as_bytes()[start..], edge - start);
                        visit(&self.buffer[start..edge], key);
                    }
                    None => word_start = Some(edge),
                }
            }
        }
    }
}

/// A `word` of up to 16 bytes, padded with zeros.
fn short_key(word: &[u8]) -> Option<u128> {
    let mut padded = [0; size_of::<u128>()];
    padded.get_mut(..word.len())?.copy_from_slice(word);
    Some(u128::from_le_bytes(padded))
}

/// The same for the first `len` of 16 `bytes` or more, without a branch that depends on a short length.
#[inline(always)]
fn key_of_start(bytes: &[u8], len: usize) -> Option<u128> {
    static MASKS: [u128; 17] = {
        let (mut masks, mut len) = ([0; _], 1);
        while len < masks.len() {
            masks[len] = masks[len - 1] << 8 | 0xFF;
            len += 1;
        }
        masks
    };
    Some(u128::from_le_bytes(*bytes.first_chunk()?) & MASKS.get(len)?)
}

/// A bit for each of some `bytes`, which is set for a small letter or a digit.
#[inline]
fn word_bits(bytes: &[u8; 64]) -> u64 {
    let mut flags = [0; 64];
    for (flag, byte) in flags.iter_mut().zip(bytes) {
        *flag = u8::from(byte.is_ascii_lowercase() | byte.is_ascii_digit());
    }
    // The product has the lowest bit of each of eight bytes in its highest byte.
    let bits =
        |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rev().fold(0, |all, eight| all << 8 | bits(eight))
}

fn split_plain(text: &str, mut visit: impl FnMut(&str)) {
    let text = ComposingNormalizerBorrowed::new_nfc().normalize(text);
    let words = text.split(|character| {
        matches!(CharacterRole::of(character), CharacterRole::Gap | CharacterRole::Mark)
    });
    // A whole word is lowercased at once, since a Greek sigma depends on its position.
    words.filter(|word| !word.is_empty()).for_each(|word| visit(&word.to_lowercase()));
}

/// Whether a character is not shown, like a variation selector, a soft hyphen or a mark of direction.
pub(super) fn is_ignorable(character: char) -> bool {
    CodePointSetData::new::<DefaultIgnorableCodePoint>().contains(character)
}

/// Whether the last character of `text` that is shown belongs to a word.
pub(super) fn ends_in_word(text: &str) -> bool {
    let folded = fold(text.trim_end_matches(is_ignorable));
    folded.ends_with(|last| !is_gap(last))
}

/// Whether a character is no letter, number or mark.
pub(super) fn is_gap(character: char) -> bool {
    CharacterRole::of(character) == CharacterRole::Gap
}

/// `text` in NFKC, case-folded and without accents.
fn fold(text: &str) -> String {
    let compatible = ComposingNormalizerBorrowed::new_nfkc().normalize(text);
    let caseless = CaseMapper::new().fold_string(&compatible);
    let decomposed = DecomposingNormalizerBorrowed::new_nfd().normalize(&caseless);
    let bare: String = decomposed.chars().filter(|mark| !ACCENTS.contains(mark)).collect();
    ComposingNormalizerBorrowed::new_nfc().normalize(&bare).into_owned()
}

fn split_folded(text: &str, mut visit: impl FnMut(&str)) {
    let (mut start, mut current) = (0, CharacterRole::Gap);
    for (at, character) in text.char_indices().chain([(text.len(), ' ')]) {
        let role = CharacterRole::of(character);
        if matches!(
            (current, role),
            (CharacterRole::Joining, CharacterRole::Joining | CharacterRole::Mark)
        ) || (current, role) == (CharacterRole::Alone, CharacterRole::Mark)
        {
            continue;
        }
        if current != CharacterRole::Gap {
            visit(&text[start..at]);
        }
        (start, current) =
            (at, if role == CharacterRole::Mark { CharacterRole::Joining } else { role });
    }
}

/// What a character does in a word.
#[derive(Clone, Copy, PartialEq, Eq)]
enum CharacterRole {
    Gap,
    /// A number, or a letter of a script that has spaces.
    Joining,
    /// A letter of any other script.
    Alone,
    Mark,
}

impl CharacterRole {
    fn of(character: char) -> Self {
        let category = CodePointMapData::<GeneralCategory>::new().get(character);
        if GeneralCategoryGroup::Letter.contains(category) {
            if is_unspaced(character) { Self::Alone } else { Self::Joining }
        } else if GeneralCategoryGroup::Number.contains(category) {
            Self::Joining
        } else if GeneralCategoryGroup::Mark.contains(category) {
            Self::Mark
        } else {
            Self::Gap
        }
    }
}

fn is_unspaced(letter: char) -> bool {
    let scripts = ScriptWithExtensions::new();
    match scripts.get_script_val(letter) {
        // Both kinds of kana share some letters, such as the long vowel sign, which so have no script.
        Script::Common => scripts.has_script(letter, Script::Katakana),
        script => UNSPACED_SCRIPTS.contains(&script),
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn a_word_has_one_key_however_it_is_found() {
        for len in 1..=70 {
            let word: String = ('a'..='z').cycle().take(len).collect();
            for text in
                [word.clone(), format!("{word} b"), format!("é {word}"), format!("{word:>64}")]
            {
                let mut keys = Vec::new();
                Splitter::default().split(Words::Plain, &text, |found, key| {
                    keys.extend((found == word).then_some(key));
                });
                assert_eq!(keys, [short_key(word.as_bytes())]);
                assert_eq!(keys[0].is_some(), len <= 16);
            }
        }
    }

    fn terms(words: Words, text: &str) -> String {
        Analyzer { stem: false, words }.terms(text).join(" ")
    }

    #[test]
    fn folded_words() {
        for (text, expected) in [
            ("Pick-up robot's v7_b, 3.5!", "pick up robot s v7 b 3 5"),
            ("CAFE\u{301} café İstanbul Tiếng", "cafe cafe istanbul tieng"),
            ("Straße ΟΔΟΣ οδός ﬁne ＵＲ５ｅ ½", "strasse οδοσ οδοσ fine ur5e 1 2"),
            ("机械臂UR5抓取", "机 械 臂 ur5 抓 取"),
            ("ｶﾞラスのエラー404", "ガ ラ ス の エ ラ ー 404"),
            ("\u{1112}\u{1161}\u{11AB}국어", "한 국 어"),
            ("ที่นี่ ๑๒", "ที่ นี่ ๑๒"),
            ("हिन्दी किताब", "हिन्दी किताब"),
            ("мʼяч", "мʼяч"),
            (" -- ☕", ""),
        ] {
            assert_eq!(terms(Words::Folded, text), expected);
        }
    }

    #[test]
    fn no_ignorable_character_changes_a_word() {
        for hidden in ('\0'..=char::MAX).filter(|it| is_ignorable(*it)) {
            let text = "⚠_jam 葛_城 con_veyor カ_\u{3099} _".replace('_', &hidden.to_string());
            assert_eq!(terms(Words::Folded, &text), "jam 葛 城 conveyor ガ", "{hidden:?}");
        }
    }

    #[test]
    fn plain_words() {
        let text = "CAFE\u{301} Straße ΟΔΟΣ 抓取失败 ½ ☕ \u{1112}\u{1161}\u{11AB} किताब";
        assert_eq!(terms(Words::Plain, text), "café straße οδος 抓取失败 ½ 한 क त ब");
    }

    #[test]
    fn long_words_stay_distinct_and_short() {
        let long = "é".repeat(100_000);
        for words in [Words::Plain, Words::Folded] {
            let found = Analyzer { stem: false, words }.terms(&format!("{long}x {long}y {long}X"));
            assert!(found[0] != found[1] && found[0] == found[2] && found[0].len() < 100);
        }
    }

    #[test]
    fn ascii_is_split_as_any_text_is() {
        let alphabet = "abXZ09 -_@[`{/:".chars().collect_vec();
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..5_000 {
            let text: String =
                (0..rng.usize(..140)).map(|_| *rng.choice(&alphabet).unwrap()).collect();
            for words in [Words::Plain, Words::Folded] {
                assert_eq!(terms(words, &text), terms(words, &format!("{text}…")), "{text:?}");
            }
        }
    }
}
