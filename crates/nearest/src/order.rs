//! Sorts the thousands of cells that a ranking has, in about linear time.

use itertools::Itertools;
use lakepin_segment::vector::{KeyedCell, by_key};

/// A key's place between the least and the greatest has two digits of so many bits.
const DIGIT_BITS: u32 = 10;
const DIGITS: usize = 1 << DIGIT_BITS;

/// Sorts `cells` by their keys. They are dealt by the two digits of those, after which hardly any tie.
pub(crate) fn sorted(cells: &[KeyedCell]) -> Vec<KeyedCell> {
    let (mut least, mut most, mut has_nan) = (f64::INFINITY, f64::NEG_INFINITY, false);
    for &(key, ..) in cells {
        least = if key < least { key } else { least };
        most = if key > most { key } else { most };
        has_nan |= key.is_nan();
    }
    let per_key = (DIGITS * DIGITS - 1) as f64 / (most - least);
    if !per_key.is_normal() || has_nan || cells.len() < DIGITS / 8 {
        return cells.iter().copied().sorted_unstable_by(by_key).collect();
    }
    let place = |it: &KeyedCell| ((it.0 - least) * per_key) as u32;
    let mut places = cells.iter().map(place).zip(0u32..cells.len() as u32).collect_vec();
    let mut dealt = vec![(0, 0); places.len()];
    deal(&places, 0, &mut dealt);
    deal(&dealt, DIGIT_BITS, &mut places);
    let mut all = places.iter().map(|it| cells[it.1 as usize]).collect_vec();
    let mut start = 0;
    for tied in places.chunk_by(|a, b| a.0 == b.0) {
        if tied.len() > 1 {
            all[start..][..tied.len()].sort_unstable_by(by_key);
        }
        start += tied.len();
    }
    all
}

/// Orders some `pairs` by the digit of their first numbers from this `shift` on. Ties keep their order.
fn deal(pairs: &[(u32, u32)], shift: u32, dealt: &mut [(u32, u32)]) {
    let digit = |pair: &(u32, u32)| (pair.0 >> shift) as usize % DIGITS;
    let (mut starts, mut end) = ([0u32; DIGITS], 0);
    pairs.iter().for_each(|pair| starts[digit(pair)] += 1);
    for start in &mut starts {
        (*start, end) = (end, end + *start);
    }
    for pair in pairs {
        let next = &mut starts[digit(pair)];
        dealt[*next as usize] = *pair;
        *next += 1;
    }
}

#[cfg(test)]
mod tests {
    use lakepin_segment::vector::CellId;

    use super::*;

    #[test]
    fn any_keys_come_in_the_order_of_a_plain_sort() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let odd = *rng.choice(&[0.5, -0.0, 1e300, -1e300, f64::INFINITY, f64::NAN]).unwrap();
            let (steps, count) = (rng.u32(1..3000), rng.u32(..500));
            let ranked = |cell| {
                let key = if rng.u8(..50) == 0 { odd } else { f64::from(rng.u32(..steps)).sqrt() };
                (key, CellId { segment: rng.u32(..3), cell }, 0.0)
            };
            let cells = (0..count).map(ranked).collect_vec();
            let plain = cells.iter().copied().sorted_by(by_key).map(|it| it.1);
            assert!(sorted(&cells).into_iter().map(|it| it.1).eq(plain));
        }
    }
}
