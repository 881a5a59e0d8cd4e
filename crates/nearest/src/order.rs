//! Sorts the thousands of cells that a ranking has, in about linear time.

use lakepin_segment::vector::{KeyedCell, by_key};

/// Sorts `cells` by their keys. Most keys lie close to the last, so they are first dealt into bins by that.
pub(crate) fn sorted(cells: &[KeyedCell]) -> Vec<KeyedCell> {
    let Some(&first) = cells.first() else { return Vec::new() };
    let (least, most) = cells
        .iter()
        .fold((first.0, first.0), |(least, most), it| (it.0.min(least), it.0.max(most)));
    let per_key = cells.len() as f64 / (most - least);
    let bin = |it: &KeyedCell| (((it.0 - least) * per_key) as usize).min(cells.len() - 1);
    let mut all = cells.to_vec();
    if !per_key.is_normal() || cells.iter().any(|it| it.0.is_nan()) {
        all.sort_unstable_by(by_key);
        return all;
    }
    let mut starts = vec![0; cells.len() + 1];
    cells.iter().for_each(|it| starts[bin(it)] += 1);
    (1..starts.len()).for_each(|bin| starts[bin] += starts[bin - 1]);
    for cell in cells {
        starts[bin(cell)] -= 1;
        all[starts[bin(cell)]] = *cell;
    }
    for ends in starts.windows(2).filter(|ends| ends[1] - ends[0] > 1) {
        all[ends[0]..ends[1]].sort_unstable_by(by_key);
    }
    all
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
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
