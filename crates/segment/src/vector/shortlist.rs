//! Cutting rows whose scores are known only within bounds.

use foldhash::HashMap;

/// Keeps the `items` that may still be among the best `limit`, in their order. `bounds` gives an
/// item's least and greatest score, and its group if only the best of each group counts. Returns
/// the score that the last of the best is sure to reach, or infinity if there are too few.
pub(super) fn shortlist<T>(
    items: &mut Vec<T>,
    limit: usize,
    bounds: impl Fn(&T) -> (f64, f64, Option<u64>),
) -> f64 {
    let cuts = Cuts::of(items.iter().map(&bounds).map(|(_, upper, group)| (upper, group)), limit);
    items.retain(|item| {
        let (lower, _, group) = bounds(item);
        lower <= cuts.for_group(group)
    });
    cuts.overall
}

/// The scores that a row must reach to be among the best.
#[derive(Clone)]
pub(super) struct Cuts {
    /// The last of the best scores, or infinity while there are too few.
    pub overall: f64,
    by_group: HashMap<u64, f64>,
}

impl Cuts {
    pub fn of(scores: impl Iterator<Item = (f64, Option<u64>)>, limit: usize) -> Self {
        let mut by_group = HashMap::default();
        let mut contenders = Vec::new();
        for (score, group) in scores {
            match group {
                Some(group) => {
                    let best = by_group.entry(group).or_insert(score);
                    *best = score.min(*best);
                }
                None => contenders.push(score),
            }
        }
        contenders.extend(by_group.values());
        let overall = match limit {
            0 => f64::NEG_INFINITY,
            _ if limit > contenders.len() => f64::INFINITY,
            _ => *contenders.select_nth_unstable_by(limit - 1, f64::total_cmp).1,
        };
        Self { overall, by_group }
    }

    pub fn for_group(&self, group: Option<u64>) -> f64 {
        let best = group.and_then(|group| self.by_group.get(&group));
        best.map_or(self.overall, |best| best.min(self.overall))
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    struct Item {
        id: u64,
        score: f64,
        bounds: (f64, f64, Option<u64>),
    }

    fn best(items: &[Item], limit: usize) -> Vec<u64> {
        let sorted = items.iter().sorted_by(|a, b| a.score.total_cmp(&b.score));
        let distinct = sorted.unique_by(|item| item.bounds.2.unwrap_or(item.id));
        distinct.map(|item| item.id).take(limit).collect()
    }

    #[test]
    fn keeps_the_best_whatever_the_true_scores() {
        let mut rng = fastrand::Rng::with_seed(8);
        for round in 0..500 {
            let item = |id| {
                let (score, group) =
                    (f64::from(rng.u8(..40)), (round % 2 == 0).then(|| rng.u64(..12)));
                let [below, above] = [rng.u8(..3), rng.u8(..3)].map(f64::from);
                Item { id, score, bounds: (score - below, score + above, group) }
            };
            let (mut items, limit) = ((0..60).map(item).collect_vec(), rng.usize(0..15));
            let expected = best(&items, limit);
            shortlist(&mut items, limit, |item| item.bounds);
            assert_eq!(best(&items, limit), expected);
            assert!(items.len() < 45);
        }
    }
}
