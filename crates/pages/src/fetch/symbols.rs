//! Shortens small pieces of a column by a table of the column's commonest strings.
//!
//! A compressor that starts anew with each piece learns little from it, and takes long to learn that.
//! Here each code of one byte stands for a *symbol* of up to eight, as in FSST (Boncz, Neumann and Leis,
//! VLDB 2020). See journal/narrow-pieces.md.

use std::cmp::Reverse;

use lakepin_blocks::Weight;
use serde::{Deserialize, Serialize};

/// The code that is followed by one byte as it is. Each lower one may be a symbol's.
const ESCAPE: u8 = 255;
const WORD_BYTES: usize = 8;
/// Symbols of over two bytes are found by a hash of their first three, of so many bits.
const HASH_BITS: u32 = 11;
/// The share of the sample, in eighths, from which each round learns. All but the last join neighbouring
/// symbols, so three reach the longest.
const ROUNDS: [usize; 5] = [2, 4, 6, 8, 8];
/// The longest sample whose counts fit their integers.
const MOST_SAMPLE_BYTES: usize = u16::MAX as usize;
/// Each step must wait for the one before, so a text is cut into so many parts, which take turns.
const LANES: usize = 4;
const SINGLE_WORTH: u32 = 4;

/// What each code stands for.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Symbols {
    /// Where each symbol starts and the last one ends.
    bounds: Vec<u16>,
    /// With a word to spare at the end.
    bytes: Vec<u8>,
}

impl Weight for Symbols {
    fn weight(&self) -> usize {
        self.bounds.weight() + self.bytes.weight()
    }
}

impl Symbols {
    /// The text of `len` bytes that `codes` stand for, unless they are damaged.
    pub fn expand(&self, codes: &[u8], len: usize) -> Option<Vec<u8>> {
        let (mut text, mut end, mut codes) = (vec![0; len + WORD_BYTES], 0, codes.iter());
        while let Some(&code) = codes.next() {
            let room = text.get_mut(end..)?.first_chunk_mut::<WORD_BYTES>()?;
            if code == ESCAPE {
                (room[0], end) = (*codes.next()?, end + 1);
                continue;
            }
            let &[from, to] = self.bounds.get(code.into()..)?.first_chunk()?;
            *room = *self.bytes.get(from.into()..)?.first_chunk()?;
            end += usize::from(to.checked_sub(from)?);
        }
        text.truncate(len);
        (end == len).then_some(text)
    }
}

/// Up to eight bytes, from the lowest of `word` on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Symbol {
    word: u64,
    len: u8,
}

impl Symbol {
    fn mask(self) -> u64 {
        u64::MAX >> (64 - 8 * self.len)
    }

    /// As much as fits of this and the `next`.
    fn joined(self, next: Self) -> Self {
        let word = self.word | next.word.unbounded_shl(8 * u32::from(self.len));
        Self { word, len: (self.len + next.len).min(WORD_BYTES as u8) }
    }
}

/// A symbol, and how often a sample has it.
type Used = (Symbol, u16);

/// A code in the low byte, and in the high one how many bytes it stands for.
type Step = u16;

const ESCAPED: Step = step(ESCAPE, 1);

const fn step(code: u8, len: u8) -> Step {
    u16::from_le_bytes([code, len])
}

#[derive(Clone, Copy)]
struct LongSymbol {
    word: u64,
    mask: u64,
    step: Step,
}

/// It matches nothing.
const VACANT: LongSymbol = LongSymbol { word: 1, mask: 0, step: ESCAPED };

/// Turns texts into codes.
pub struct Coder {
    symbols: Vec<Symbol>,
    long: Box<[LongSymbol; 1 << HASH_BITS]>,
    /// The step for each two bytes with which no long symbol matches.
    short: Box<[Step; 1 << 16]>,
    /// The step for each last byte of a text.
    single: [Step; 256],
    codes: Vec<u8>,
}

impl Coder {
    /// One that suits texts like `sample`. The same sample always gives the same codes.
    pub fn learn(sample: &[u8]) -> Self {
        let sample = &sample[..sample.len().min(MOST_SAMPLE_BYTES)];
        let short = vec![0; 1 << 16].try_into().expect("it has that length");
        let (long, single) = (Box::new([VACANT; 1 << HASH_BITS]), [ESCAPED; 256]);
        let mut coder = Self { symbols: Vec::new(), long, short, single, codes: Vec::new() };
        let mut pairs = vec![0; 1 << 16];
        coder.choose(counted_bytes(sample.iter().copied()).collect());
        for (round, eighths) in ROUNDS.into_iter().enumerate() {
            let codes = coder.code(&sample[..sample.len() * eighths / 8]).to_vec();
            let mut uses = coder.uses(&codes);
            if round + 1 < ROUNDS.len() {
                uses.extend(coder.pairs(&codes, &mut pairs));
            }
            coder.choose(uses);
        }
        coder
    }

    /// What it takes to expand its codes.
    pub fn symbols(&self) -> Symbols {
        let (mut bounds, mut bytes) = (vec![0], Vec::new());
        for Symbol { word, len } in &self.symbols {
            bytes.extend(&word.to_le_bytes()[..usize::from(*len)]);
            bounds.push(bytes.len() as u16);
        }
        bytes.extend([0; WORD_BYTES]);
        Symbols { bounds, bytes }
    }

    /// The codes for `text`.
    pub fn code(&mut self, text: &[u8]) -> &[u8] {
        let mut codes = std::mem::take(&mut self.codes);
        codes.resize(codes.len().max(2 * text.len()), 0);
        let bound = |lane: usize| text.len() * lane / LANES;
        // Where each lane reads, and where it writes.
        let mut lanes: [_; LANES] = std::array::from_fn(|lane| (bound(lane), 2 * bound(lane)));
        let mut put = |(read, written): &mut (usize, usize), word: u64, step: Step| {
            let [code, len] = step.to_le_bytes();
            codes[*written..][..2].copy_from_slice(&[code, word as u8]);
            *written += 1 + usize::from(code == ESCAPE);
            *read += usize::from(len);
        };
        loop {
            let left = (0..LANES).map(|lane| bound(lane + 1) - lanes[lane].0);
            let sure_steps @ 1.. = left.min().unwrap_or(0) / WORD_BYTES else { break };
            for _ in 0..sure_steps {
                for lane in &mut lanes {
                    let word = text[lane.0..].first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
                    put(lane, word, self.step_for(word));
                }
            }
        }
        for (number, lane) in lanes.iter_mut().enumerate() {
            while let rest @ [first, ..] = &text[lane.0..bound(number + 1)] {
                put(lane, u64::from(*first), self.first_step(rest));
            }
        }
        let mut end = 0;
        for (number, (_, written)) in lanes.into_iter().enumerate() {
            codes.copy_within(2 * bound(number)..written, end);
            end += written - 2 * bound(number);
        }
        self.codes = codes;
        &self.codes[..end]
    }

    #[inline(always)]
    fn step_for(&self, word: u64) -> Step {
        let (long, short) = (&self.long[slot_of(word)], self.short[usize::from(word as u16)]);
        std::hint::select_unpredictable(word & long.mask == long.word, long.step, short)
    }

    /// The same for a `text` that may be shorter than a word.
    #[inline(always)]
    fn first_step(&self, text: &[u8]) -> Step {
        if let Some(word) = text.first_chunk() {
            return self.step_for(u64::from_le_bytes(*word));
        }
        let step = self.step_for(text.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)));
        if usize::from(step >> 8) <= text.len() { step } else { self.single[usize::from(text[0])] }
    }

    /// How often `codes` have each symbol, and each escaped byte.
    fn uses(&self, codes: &[u8]) -> Vec<Used> {
        let (mut counts, mut escaped, mut codes) = ([0; 256], Vec::new(), codes.iter());
        while let Some(&code) = codes.next() {
            counts[usize::from(code)] += 1;
            if code == ESCAPE {
                escaped.extend(codes.next());
            }
        }
        let used = self.symbols.iter().copied().zip(counts).filter(|(_, count)| *count > 0);
        used.chain(counted_bytes(escaped)).collect()
    }

    /// The neighbouring symbols that `codes` repeat, joined. It leaves the `counts` of all pairs at zero.
    fn pairs(&self, codes: &[u8], counts: &mut [u16]) -> Vec<Used> {
        let runs = || codes.split(|code| *code == ESCAPE).enumerate();
        let unescaped = || runs().map(|(index, run)| run.get(index.min(1)..).unwrap_or_default());
        let pairs = || unescaped().flat_map(|run| run.array_windows::<2>());
        pairs().for_each(|pair| counts[usize::from(u16::from_le_bytes(*pair))] += 1);
        let mut repeated = Vec::new();
        pairs().for_each(|pair| {
            let count = std::mem::take(&mut counts[usize::from(u16::from_le_bytes(*pair))]);
            if count > 1 {
                let [first, second] = pair.map(|code| self.symbols[usize::from(code)]);
                let is_longer = usize::from(first.len) < WORD_BYTES;
                repeated.extend(is_longer.then(|| (first.joined(second), count)));
            }
        });
        repeated
    }

    /// Gives the codes to those of the `used` that save most, and can be told apart.
    fn choose(&mut self, mut used: Vec<Used>) {
        // A byte that has no code takes two, and breaks the symbols around it.
        let worth = |len| if len == 1 { SINGLE_WORTH } else { u32::from(len) };
        used.sort_unstable_by_key(|&(it, count)| (Reverse(u32::from(count) * worth(it.len)), it));
        let Self { symbols, long, short, single, .. } = self;
        symbols.clear();
        long.fill(VACANT);
        single.fill(ESCAPED);
        let mut pairs = Vec::new();
        for (symbol @ Symbol { word, len }, _) in used {
            let step = step(symbols.len() as u8, len);
            match (len, &mut long[slot_of(word)]) {
                _ if symbols.len() == usize::from(ESCAPE) => break,
                (1, _) => single[word as usize] = step,
                (2, _) => pairs.push((word as usize, step)),
                (_, slot) if slot.mask == 0 => {
                    *slot = LongSymbol { word, mask: symbol.mask(), step }
                }
                _ => continue,
            }
            symbols.push(symbol);
        }
        short.as_chunks_mut().0.fill(*single);
        pairs.into_iter().for_each(|(word, step)| short[word] = step);
    }
}

fn counted_bytes(bytes: impl IntoIterator<Item = u8>) -> impl Iterator<Item = Used> {
    let mut counts = [0; 256];
    bytes.into_iter().for_each(|byte| counts[usize::from(byte)] += 1);
    (0..).map(|word| Symbol { word, len: 1 }).zip(counts).filter(|(_, count)| *count > 0)
}

fn slot_of(word: u64) -> usize {
    (((word as u32) << 8).wrapping_mul(0x9e37_79b1) >> (32 - HASH_BITS)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Strings from a few words, between random bytes.
    fn text(rng: &mut fastrand::Rng, words: &[Vec<u8>], odd_one_in: u32) -> Vec<u8> {
        let (mut text, most_words) = (Vec::new(), 1 << rng.u32(..11));
        for _ in 0..rng.usize(..most_words) {
            match rng.u32(..odd_one_in) {
                0 => text.push(rng.u8(..)),
                _ => text.extend(&words[rng.usize(..words.len())]),
            }
        }
        text
    }

    #[test]
    fn any_text_comes_back_whatever_was_learnt() {
        let rng = &mut fastrand::Rng::with_seed(1);
        for _ in 0..500 {
            let byte = |rng: &mut fastrand::Rng| [0, ESCAPE, b'a', rng.u8(..)][rng.usize(..4)];
            let word = |rng: &mut fastrand::Rng| (0..rng.usize(1..12)).map(|_| byte(rng)).collect();
            let words: Vec<Vec<u8>> = (0..rng.usize(1..300)).map(|_| word(rng)).collect();
            let odd_one_in = 1 << rng.u32(..8);
            let sample = text(rng, &words, odd_one_in);
            let (mut coder, mut twin) = (Coder::learn(&sample), Coder::learn(&sample));
            for text in [sample, text(rng, &words, odd_one_in), text(rng, &words, 1)] {
                let codes = coder.code(&text).to_vec();
                assert_eq!(twin.code(&text), codes);
                assert_eq!(coder.symbols().expand(&codes, text.len() + 1), None);
                assert_eq!(coder.symbols().expand(&codes, text.len()), Some(text));
            }
        }
    }
}
