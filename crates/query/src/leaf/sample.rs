//! The order of a sample. The docs give its hash, and kept sets depend on that, so it never changes.

/// A row's hash, and its number.
type Hashed = (u64, u32);

/// That of a row whose key's columns have these `digests`.
#[inline]
pub(super) fn hash(seed: u64, digests: impl Iterator<Item = u64>) -> u64 {
    digests.fold(split_mix(seed), |hash, digest| split_mix(hash ^ digest))
}

/// The first number that SplitMix64 gives for this `state`.
#[inline]
fn split_mix(state: u64) -> u64 {
    let mut bits = state.wrapping_add(0x9E37_79B9_7F4A_7C15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    bits ^ bits >> 31
}

/// In order, the `rows` that tie at `start`, and the first `depth` beyond it up to `last`, in whole ties.
/// There are none once it may not hold them: it asks whether there `is_room` for so many bytes.
pub(super) fn first(
    rows: impl Iterator<Item = Hashed>,
    (start, mut last): (Option<u64>, u64),
    depth: usize,
    is_room: impl Fn(usize) -> bool,
) -> Vec<Hashed> {
    let keep_first = |held: &mut Vec<Hashed>, last: u64| {
        let wanted = depth + held.iter().filter(|(hash, _)| Some(*hash) == start).count();
        if held.len() <= wanted {
            return last;
        }
        let (_, &mut (last, _), _) = held.select_nth_unstable(wanted.saturating_sub(1));
        held.retain(|(hash, _)| *hash <= last);
        last
    };
    let (least, mut held) = (start.unwrap_or(0), Vec::new());
    for row @ (hash, _) in rows {
        if hash > last || hash < least {
            continue;
        }
        if held.len() == held.capacity() {
            last = keep_first(&mut held, last);
            held.reserve_exact(held.len().max(64));
            if !is_room(held.capacity() * size_of::<Hashed>()) {
                return Vec::new();
            }
        }
        held.extend((hash <= last).then_some(row));
    }
    keep_first(&mut held, last);
    held.sort_unstable();
    held
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn the_first_rows_are_those_of_a_sort() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..300 {
            let hashes = random.choice([3, 200, 1 << 40]).unwrap();
            let rows = (0..random.u32(..2000)).map(|row| (random.u64(..hashes), row)).collect_vec();
            let start = random.bool().then(|| random.u64(..hashes));
            let (last, depth) = (random.u64(..2 * hashes), random.usize(1..300));
            let sorted = rows.iter().filter(|it| Some(it.0) >= start && it.0 <= last).sorted();
            let end = sorted.clone().filter(|it| Some(it.0) > start).nth(depth - 1);
            let expected = sorted.filter(|it| end.is_none_or(|end| it.0 <= end.0)).copied();
            assert_eq!(
                first(rows.iter().copied(), (start, last), depth, |_| true),
                expected.collect_vec()
            );
        }
        assert_eq!(first((0..10_000).map(|row| (7, row)), (None, 9), 1, |bytes| bytes < 9000), []);
    }
}
