//! Loops over words, compiled for each processor's instructions and chosen at run time.

use multiversion::multiversion;

use super::{WORD_ROWS, bits_below};

/// The first index from `index` on at which the ascending `values` reach `bound`.
#[inline]
pub(super) fn skip_below(values: &[u32], mut index: usize, bound: u32) -> usize {
    // Counting within a window has no branch that depends on the data.
    const WINDOW: usize = 16;
    while let Some(window) = values[index..].first_chunk::<WINDOW>() {
        let below: u32 = window.iter().map(|&value| u32::from(value < bound)).sum();
        index += below as usize;
        if (below as usize) < WINDOW {
            return index;
        }
    }
    index + values[index..].partition_point(|&value| value < bound)
}

/// The set bits, and the words that have any.
#[multiversion(targets("x86_64+avx512f+avx512vpopcntdq", "x86_64+avx2+popcnt"))]
pub(super) fn count_bits_and_words(words: &[u64]) -> (u32, usize) {
    let (mut bits, mut occupied) = (0, 0);
    for &word in words {
        bits += u64::from(word.count_ones());
        occupied += usize::from(word != 0);
    }
    (bits as u32, occupied)
}

#[multiversion(targets("x86_64+avx512f+avx512vpopcntdq", "x86_64+avx2+popcnt"))]
pub(super) fn count_common_bits(left: &[u64], right: &[u64]) -> u32 {
    let mut bits = 0;
    for (left, right) in left.iter().zip(right) {
        bits += u64::from((left & right).count_ones());
    }
    bits as u32
}

#[multiversion(targets("x86_64+avx2+popcnt+bmi2"))]
pub(super) fn dense_counts_between(words: &[u64], bounds: &[u32]) -> Vec<u32> {
    let (mut rows_before, mut total) = (vec![0; words.len()], 0);
    for (before, word) in rows_before.iter_mut().zip(words) {
        *before = total;
        total += word.count_ones();
    }
    let mut ranks = vec![total; bounds.len()];
    for (rank, &bound) in ranks.iter_mut().zip(bounds) {
        let place = (bound / WORD_ROWS) as usize;
        if let (Some(word), Some(before)) = (words.get(place), rows_before.get(place)) {
            *rank = before + (word & !(u64::MAX << (bound % WORD_ROWS))).count_ones();
        }
    }
    ranks.windows(2).map(|pair| pair[1] - pair[0]).collect()
}

#[multiversion(targets("x86_64+avx2+popcnt+bmi2"))]
pub(super) fn sparse_counts_between(places: &[u32], words: &[u64], bounds: &[u32]) -> Vec<u32> {
    // Slot `i` counts the rows below `bounds[i]` and not below the bound before it.
    let (mut slots, mut slot) = (vec![0; bounds.len() + 1], 0);
    for (&place, mut word) in places.iter().zip(words.iter().copied()) {
        while word != 0 {
            slot = skip_below(bounds, slot, place * WORD_ROWS + word.trailing_zeros() + 1);
            let taken = bounds.get(slot).map_or(word, |&bound| word & bits_below(place, bound));
            slots[slot] += taken.count_ones();
            word ^= taken;
        }
    }
    slots.pop();
    slots.drain(..bounds.len().min(1));
    slots
}
