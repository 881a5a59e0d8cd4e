//! The rows that may lie within a distance, and which of their exact scores a count or a page needs.
//!
//! Each row has certain bounds on its score. Its true vector has to be read only if they hold a score
//! that matters: the limit, the score of the last page's last hit, or that of this page's.

use std::cmp::Ordering;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_segment::Address;

use super::cursor::{PagingProgress, hit_id};
use super::fetched::Located;
use crate::protocol::{Near, Nearby, RowId};

/// Rows in the order of their addresses. Its functions name a row by its index.
pub struct RowsByAddress {
    rows: Vec<AddressedRow>,
    ceiling: f64,
}

struct AddressedRow {
    file: Arc<str>,
    near: Near,
    /// Whether both bounds are its exact score.
    is_scored: bool,
}

impl RowsByAddress {
    pub const BYTES_A_ROW: usize = size_of::<AddressedRow>();

    pub fn new(parts: Vec<Nearby>, ceiling: f64) -> Self {
        let mut rows = Vec::with_capacity(parts.iter().map(|part| part.rows).sum());
        let by_file = parts.into_iter().flat_map(|part| part.by_file).into_group_map();
        for (file, lists) in by_file.into_iter().sorted_unstable_by(|a, b| a.0.cmp(&b.0)) {
            let of_file = lists.into_iter().flatten().sorted_unstable_by_key(|near| near.position);
            rows.extend(of_file.map(|near| AddressedRow {
                file: file.clone(),
                near,
                is_scored: false,
            }));
        }
        Self { rows, ceiling }
    }

    pub fn address(&self, index: usize) -> Located {
        let AddressedRow { file, near, .. } = &self.rows[index];
        (Address { file: file.clone(), position: near.position }, near.row.segment)
    }

    pub fn is_scored(&self, index: usize) -> bool {
        self.rows[index].is_scored
    }

    pub fn set_score(&mut self, index: usize, score: f64) {
        let row = &mut self.rows[index];
        (row.near.bounds, row.is_scored) = ((score, score), true);
    }

    /// The rows whose bounds do not tell on which side of `score` they lie.
    pub fn open_at(&self, score: f64) -> Vec<usize> {
        let is_open = |row: &AddressedRow| (row.near.bounds.0..=row.near.bounds.1).contains(&score);
        self.rows.iter().positions(is_open).collect()
    }

    /// The rows within the ceiling, in ascending order. Those that are open at it must be scored.
    pub fn within(&self) -> Vec<RowId> {
        let within = self.rows.iter().filter(|row| row.near.bounds.1 <= self.ceiling);
        within.map(|row| row.near.row).sorted_unstable().collect()
    }

    /// The rows that may be among the next `depth` hits. Those that are open at the score of the
    /// last hit must be scored.
    pub fn contenders(&self, progress: &PagingProgress, depth: usize) -> Vec<usize> {
        let mut remaining = self.remaining(progress);
        let (mut of_group, mut uppers) = (HashMap::<u64, f64>::default(), Vec::new());
        for &index in &remaining {
            let Near { group, bounds: (_, upper), .. } = self.rows[index].near;
            match group {
                Some(group) => {
                    _ = of_group
                        .entry(group)
                        .and_modify(|best| *best = upper.min(*best))
                        .or_insert(upper)
                }
                None => uppers.push(upper),
            }
        }
        uppers.extend(of_group.values());
        let cut = match depth < uppers.len() {
            true => *uppers.select_nth_unstable_by(depth - 1, f64::total_cmp).1,
            false => f64::INFINITY,
        };
        remaining.retain(|&index| {
            let Near { group, bounds: (lower, _), .. } = self.rows[index].near;
            lower <= cut && group.is_none_or(|group| lower <= of_group[&group])
        });
        remaining
    }

    /// The first `depth` hits among `contenders`, which must be scored.
    pub fn best(&self, contenders: &[usize], depth: usize) -> Vec<(f64, Located)> {
        let scored = contenders.iter().map(|&index| (self.rows[index].near.bounds.1, index));
        let ranked = (scored.filter(|(score, _)| *score <= self.ceiling))
            .sorted_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        let hits = ranked.unique_by(|(_, index)| self.rows[*index].id()).take(depth);
        hits.map(|(score, index)| (score, self.address(index))).collect()
    }

    /// The rows that no earlier page has returned, nor a row of their group.
    fn remaining(&self, progress: &PagingProgress) -> Vec<usize> {
        let last = progress.last.as_ref().and_then(|last| Some((last.key.score()?, &last.address)));
        let is_passed = |row: &AddressedRow| last.is_some_and(|last| row.compare(last).is_le());
        let passed_groups: HashSet<_> =
            self.rows.iter().filter_map(|row| row.near.group.filter(|_| is_passed(row))).collect();
        let remains = |row: &AddressedRow| {
            row.near.bounds.0 <= self.ceiling
                && !row.near.group.map_or(is_passed(row), |group| passed_groups.contains(&group))
                && !progress.has_seen(row.id())
        };
        self.rows.iter().positions(remains).collect()
    }
}

impl AddressedRow {
    fn id(&self) -> u64 {
        hit_id(self.near.group, &self.file, self.near.position)
    }

    fn compare(&self, (score, Address { file, position }): (f64, &Address)) -> Ordering {
        let by_address = || (&self.file, self.near.position).cmp(&(file, *position));
        self.near.bounds.1.total_cmp(&score).then_with(by_address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::{Place, SortKey};

    #[test]
    fn pages_and_counts_equal_a_full_sort_whatever_the_bounds() {
        let mut rng = fastrand::Rng::with_seed(5);
        for round in 0..400 {
            let ceiling = f64::from(rng.u8(..30));
            let (mut parts, mut truth) = (vec![Nearby::default(), Nearby::default()], Vec::new());
            for number in 0..80 {
                let (score, file) =
                    (f64::from(rng.u8(..30)), Arc::from(rng.choice(["a", "b"]).unwrap()));
                let [below, above] = [rng.u8(..4), rng.u8(..4)].map(f64::from);
                let (row, position) = (RowId { segment: 0, number }, u64::from(number));
                let group = (round % 2 == 0).then(|| rng.u64(..20));
                let near = Near { row, position, group, bounds: (score - below, score + above) };
                parts[rng.usize(..2)].by_file.entry(Arc::clone(&file)).or_default().push(near);
                truth.push((score, Address { file, position }, near));
            }
            let score = |listing: &mut RowsByAddress, rows: &[usize]| {
                for &index in rows {
                    listing.set_score(index, truth[listing.address(index).0.position as usize].0);
                }
            };
            let within = truth.iter().filter(|(score, ..)| *score <= ceiling);

            let mut listing = RowsByAddress::new(parts.clone(), ceiling);
            let open = listing.open_at(ceiling);
            score(&mut listing, &open);
            assert_eq!(listing.within(), within.clone().map(|row| row.2.row).collect_vec());

            let id = |row: &(f64, Address, Near)| hit_id(row.2.group, &row.1.file, row.1.position);
            let mut progress = PagingProgress::default().seeing([id(&truth[3]), id(&truth[11])]);
            let expected = within
                .sorted_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))
                .filter(|row| !progress.has_seen(id(row)))
                .unique_by(|row| id(row));
            let expected = expected.map(|row| (row.0, row.1.clone())).collect_vec();
            let mut hits: Vec<(f64, Address)> = Vec::new();
            loop {
                // Another node may get the page.
                if rng.bool() {
                    listing = RowsByAddress::new(parts.clone(), ceiling);
                }
                let open = hits.last().map(|last| listing.open_at(last.0));
                score(&mut listing, &open.unwrap_or_default());
                let depth = rng.usize(1..9);
                let contenders = listing.contenders(&progress, depth);
                score(&mut listing, &contenders);
                let page = listing.best(&contenders, depth);
                let page = page.into_iter().map(|(score, (at, _))| (score, at)).collect_vec();
                hits.extend(page.iter().cloned());
                let Some((score, address)) = page.get(depth - 1).cloned() else { break };
                progress.last = Some(Place { key: SortKey::Score(score), address });
            }
            assert_eq!(hits, expected);
        }
    }
}
