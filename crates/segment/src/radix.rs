//! Sorts millions of small items without comparing them.

/// The counts of so many bits' values stay in the processor's first cache.
const MOST_DIGIT_BITS: u32 = 11;

/// A stable sort. It takes a pass for each digit in which the keys differ, and a copy of `items`.
pub(crate) fn sort_by_word<T: Copy, K: Into<u64>>(items: &mut Vec<T>, key: impl Fn(&T) -> K) {
    let key = |item: &T| key(item).into();
    if items.len() < 1 << MOST_DIGIT_BITS {
        return items.sort_by_key(key);
    }
    let first = key(&items[0]);
    let differing = items.iter().fold(0, |bits, item| bits | key(item) ^ first);
    let Some(highest) = differing.checked_ilog2() else { return };
    let (lowest, mut spare) = (differing.trailing_zeros(), items.clone());
    let bits = highest + 1 - lowest;
    let digit_bits = bits.div_ceil(bits.div_ceil(MOST_DIGIT_BITS));
    for shift in (lowest..=highest).step_by(digit_bits as usize) {
        let mut starts = [0; 1 << MOST_DIGIT_BITS];
        let mask = ((1 << digit_bits) - 1) % starts.len();
        let digit = |item: &T| (key(item) >> shift) as usize & mask;
        items.iter().for_each(|item| starts[digit(item)] += 1);
        starts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for item in &*items {
            let start = &mut starts[digit(item)];
            spare[*start] = *item;
            *start += 1;
        }
        std::mem::swap(items, &mut spare);
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn it_equals_a_stable_sort() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (len, bits) in [0, 5, 3_000].into_iter().cartesian_product([0, 1, 11, 12, 33, 64]) {
            let (shared, shift) = (rng.u64(..), rng.u32(..=64 - bits) % 64);
            let mut key = || rng.u64(..).unbounded_shr(64 - bits) << shift ^ shared;
            let mut items = (0..len).map(|place| (key(), place)).collect_vec();
            let expected = items.iter().copied().sorted().collect_vec();
            sort_by_word(&mut items, |item| item.0);
            assert_eq!(items, expected);
        }
    }
}
