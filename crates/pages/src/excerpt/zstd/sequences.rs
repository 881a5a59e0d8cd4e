//! The sequences of a Zstandard block: runs of literals and the matches between them (RFC 8878,
//! 3.1.1.3.2). The constants are the format's.

use super::fse::{BackwardBits, FseTable};

/// The extra bits of each code. A code's baseline is the first value that earlier codes leave.
const LITERAL_LENGTH_BITS: [u8; 36] = [
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11,
    12, 13, 14, 15, 16,
];
const MATCH_LENGTH_BITS: [u8; 53] = [
    0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0,
    1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16,
];
const MIN_MATCH: usize = 3;
const MAX_OFFSET_BITS: u8 = 31;

/// For literal lengths, offsets and match lengths: the predefined counts and their accuracy, and
/// the most accuracy that a described table may have.
const TABLES: [(&[i16], u32, u32); 3] = [
    (
        &[
            4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1,
            1, 1, 1, -1, -1, -1, -1,
        ],
        6,
        9,
    ),
    (
        &[
            1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1,
            -1,
        ],
        5,
        8,
    ),
    (
        &[
            1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
            1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
        ],
        6,
        9,
    ),
];

pub struct Sequence {
    pub literals: usize,
    pub matched: usize,
    pub distance: usize,
}

/// Parses the sequences of one frame's blocks, in order.
pub struct Sequences {
    tables: [Option<FseTable>; 3],
    recent_distances: [usize; 3],
    /// The parser gives up after this many more.
    allowance: usize,
}

impl Sequences {
    pub fn new(allowance: usize) -> Self {
        Self { tables: Default::default(), recent_distances: [1, 4, 8], allowance }
    }

    /// Parses the part of a block that follows its literals.
    pub fn parse(&mut self, mut input: &[u8]) -> Option<Vec<Sequence>> {
        let mut byte = || input.split_off_first().map(|&byte| usize::from(byte));
        let count = match byte()? {
            first @ ..128 => first,
            first @ ..255 => (first - 128) << 8 | byte()?,
            _ => 0x7f00 + byte()? + (byte()? << 8),
        };
        if count == 0 {
            return Some(Vec::new());
        }
        self.allowance = self.allowance.checked_sub(count)?;
        let modes = byte()?;
        for (index, (counts, accuracy, max_accuracy)) in TABLES.into_iter().enumerate() {
            self.tables[index] = match modes >> (6 - 2 * index) & 3 {
                0 => Some(FseTable::new(counts, accuracy)),
                1 => Some(FseTable::constant(*input.split_off_first()?)),
                2 => FseTable::parse(&mut input, max_accuracy),
                _ => continue,
            };
        }
        let [Some(literal_table), Some(offset_table), Some(match_table)] = &self.tables else {
            return None;
        };
        let bits = &mut BackwardBits::new(input)?;
        let (mut literal_state, mut offset_state, mut match_state) =
            (literal_table.first(bits), offset_table.first(bits), match_table.first(bits));
        let mut sequences = Vec::with_capacity(count);
        for _ in 0..count {
            let offset_bits = offset_state.symbol.min(MAX_OFFSET_BITS);
            let offset = (1 << offset_bits) + bits.read(offset_bits);
            let matched = MIN_MATCH + length(&MATCH_LENGTH_BITS, match_state.symbol, bits)?;
            let literals = length(&LITERAL_LENGTH_BITS, literal_state.symbol, bits)?;
            let distance = distance(&mut self.recent_distances, offset, literals);
            sequences.push(Sequence { literals, matched, distance });
            literal_state = literal_table.next(literal_state, bits);
            match_state = match_table.next(match_state, bits);
            offset_state = offset_table.next(offset_state, bits);
        }
        Some(sequences)
    }
}

fn length(extra_bits: &[u8], code: u8, bits: &mut BackwardBits) -> Option<usize> {
    let (&own, earlier) = extra_bits.get(..=usize::from(code))?.split_last()?;
    Some(earlier.iter().map(|&bits| 1usize << bits).sum::<usize>() + bits.read(own))
}

/// Offsets up to 3 name recent distances, shifted by one after a match without literals.
fn distance(recent: &mut [usize; 3], offset: usize, literals: usize) -> usize {
    let rank = offset - 1 + usize::from(literals == 0);
    let (distance, replaced) = match (offset, rank) {
        (4.., _) => (offset - 3, 2),
        (_, 3) => (recent[0].saturating_sub(1), 2),
        _ => (recent[rank], rank),
    };
    recent[..=replaced].rotate_right(1);
    recent[0] = distance;
    distance
}
