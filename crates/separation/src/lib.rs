//! Goes down a ranking and keeps the vectors that lie apart from all that it has kept.
//!
//! The outcome is exactly that of comparing each vector with every kept one. Two things spare nearly all
//! those comparisons. A vector that is passed over mostly lies next to a kept one in the index, which
//! takes a look-up. For any other, a `tree` of short `sketch`es rules out nearly all kept vectors for
//! certain. The true vectors wait on a `shelf`.

mod crew;
mod shelf;
mod sketch;
mod tree;

use std::collections::BTreeMap;
use std::io;

use itertools::Itertools;
use lakepin_segment::vector::Metric;

pub use crew::Crew;
pub use shelf::{Slot, VectorSlots};
use sketch::{Sketch, Sketcher};
use tree::Tree;

/// Beside those of the kept vectors, there are up to so many [`Neighbours`] for each.
const SPARE_NEIGHBOURS: usize = 3;
/// What one thread takes at a time.
const PROSPECTS_TOGETHER: usize = 1024;
const SOUGHT_TOGETHER: usize = 192;

/// A vector of the ranking.
#[derive(Debug, Clone, Copy)]
pub struct RankedVector {
    /// Where it waits.
    pub slot: Slot,
    /// Its place in an order that tends to put similar vectors side by side. It has no say in the outcome.
    pub place: u64,
}

/// The vectors that were kept so far.
pub struct Separation {
    gauge: Gauge,
    crew: Crew,
    /// Fitted to the vectors that wait when the first is offered.
    sketcher: Option<Sketcher>,
    tree: Tree,
    neighbours: Neighbours,
}

/// Compares true vectors.
struct Gauge {
    shelf: VectorSlots,
    metric: Metric,
    least: f64,
}

/// For some places, a vector that lies near the one there.
#[derive(Default)]
struct Neighbours(BTreeMap<u64, Slot>);

/// What is known of an offer before those ahead of it are decided.
#[derive(Clone, Copy, PartialEq)]
enum Prospect {
    PassedOver,
    /// It lies near an offer ahead of it, which will probably be kept.
    Follows,
    /// It has to be sought in the tree.
    Leads,
}

impl Separation {
    /// The memory that a kept vector takes, beside its slot on the shelf.
    pub const BYTES_A_KEPT: usize = size_of::<Sketch>() * 9 / 8 + 24 * (1 + SPARE_NEIGHBOURS);

    /// Keeps the vectors of a `shelf` at a score of `least` or more from each other. That is above
    /// zero, and the `metric` is not dot.
    pub fn new(shelf: VectorSlots, metric: Metric, least: f64, crew: Crew) -> Self {
        let (tree, neighbours) = Default::default();
        Self { gauge: Gauge { shelf, metric, least }, crew, sketcher: None, tree, neighbours }
    }

    /// Where vectors wait until they are offered.
    pub fn shelf(&mut self) -> &mut VectorSlots {
        &mut self.gauge.shelf
    }

    /// Tells which of the ranking's next `offers` are kept, and frees the slots of the others. A few
    /// thousand at a time share their search of the tree.
    pub fn keep(&mut self, offers: &[RankedVector]) -> io::Result<Vec<bool>> {
        let prospects = self.prospects(offers)?;
        let Self { ref gauge, crew, ref mut sketcher, ref mut tree, ref mut neighbours } = *self;
        let sketcher = &*match sketcher {
            Some(sketcher) => sketcher,
            None => sketcher.insert(Sketcher::fit(&gauge.shelf, gauge.metric, gauge.least)?),
        };
        let seek = |offers: &[RankedVector]| {
            let sketches: Vec<_> =
                offers.iter().map(|it| sketcher.sketch(&gauge.shelf, it.slot)).try_collect()?;
            let found = tree.find(&sketches, |a, b| gauge.are_near(a, b))?;
            Ok(sketches.into_iter().zip(found).collect())
        };
        let leaders = offers.iter().zip(&prospects).filter(|(_, it)| **it == Prospect::Leads);
        let leaders = leaders.map(|(offer, _)| *offer).collect_vec();
        let mut sought = crew.map(&leaders, SOUGHT_TOGETHER, seek)?.into_iter();

        let (mut fresh, mut verdicts) = (Tree::default(), Vec::with_capacity(offers.len()));
        for (&offer, prospect) in offers.iter().zip(prospects) {
            let found = match prospect {
                Prospect::Leads => sought.next(),
                Prospect::Follows if !neighbours.has_near(offer, gauge)? => seek(&[offer])?.pop(),
                Prospect::PassedOver | Prospect::Follows => None,
            };
            let Some((sketch, mut near)) = found else {
                verdicts.push(false);
                continue;
            };
            if near.is_none() {
                near = fresh.find(&[sketch], |a, b| gauge.are_near(a, b))?[0];
            }
            if near.is_none() {
                fresh.add(vec![sketch]);
            }
            let has_room = neighbours.0.len() < SPARE_NEIGHBOURS * (tree.len() + fresh.len());
            if near.is_none() || has_room {
                neighbours.0.insert(offer.place, near.unwrap_or(offer.slot));
            }
            verdicts.push(near.is_none());
        }
        tree.add(fresh.into_sketches());
        let passed_over = offers.iter().zip_eq(&verdicts).filter(|(_, is_kept)| !**is_kept);
        passed_over.for_each(|(offer, _)| self.gauge.shelf.free(offer.slot));
        Ok(verdicts)
    }

    /// It takes the `offers` in the order of their places, in which neighbours find each other in the caches.
    fn prospects(&self, offers: &[RankedVector]) -> io::Result<Vec<Prospect>> {
        let Self { gauge, crew, neighbours, .. } = self;
        let by_place =
            (0..offers.len()).sorted_unstable_by_key(|&at| offers[at].place).collect_vec();
        let of_lot = |lot: &[usize]| {
            let (mut leaders, mut prospects) = (Neighbours::default(), Vec::new());
            for at in lot.iter().copied().sorted_unstable() {
                let offer = offers[at];
                prospects.push(if neighbours.has_near(offer, gauge)? {
                    (at, Prospect::PassedOver)
                } else if leaders.has_near(offer, gauge)? {
                    (at, Prospect::Follows)
                } else {
                    leaders.0.insert(offer.place, offer.slot);
                    (at, Prospect::Leads)
                });
            }
            Ok(prospects)
        };
        let mut prospects = vec![Prospect::Leads; offers.len()];
        for (at, prospect) in crew.map(&by_place, PROSPECTS_TOGETHER, of_lot)? {
            prospects[at] = prospect;
        }
        Ok(prospects)
    }
}

impl Gauge {
    fn are_near(&self, a: Slot, b: Slot) -> io::Result<bool> {
        #[cfg(test)]
        tests::COMPARISONS.set(tests::COMPARISONS.get() + 1);
        Ok(self.metric.distance(&self.shelf.get(a)?, &self.shelf.get(b)?) < self.least)
    }
}

impl Neighbours {
    /// Whether the vector that is listed just before or just after an `offer` lies near it.
    fn has_near(
        &self,
        RankedVector { slot, place }: RankedVector,
        gauge: &Gauge,
    ) -> io::Result<bool> {
        let mut sides = [self.0.range(..place).next_back(), self.0.range(place..).next()];
        sides.sort_unstable_by_key(|side| side.map(|(other, _)| other.abs_diff(place)));
        for (_, &other) in sides.into_iter().flatten() {
            if gauge.are_near(slot, other)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use fastrand::Rng;

    use super::*;

    thread_local! {
        pub static COMPARISONS: Cell<u64> = const { Cell::new(0) };
    }

    /// Chains of near-duplicates that start anywhere within a `spread` of a far or a near centre.
    fn chains(rng: &mut Rng, rows: usize, dimensions: usize, size: f32) -> Vec<Vec<f32>> {
        let (centre, step) = (rng.choice([0.0, 0.1, 300.0]).unwrap(), rng.f32() * 0.2);
        let (mut vectors, mut at) = (Vec::new(), Vec::new());
        for _ in 0..rows {
            if at.is_empty() || rng.u8(..40) == 0 {
                at = (0..dimensions).map(|_| centre + rng.f32() - 0.5).collect();
            }
            if rng.u8(..10) > 0 {
                at.iter_mut().for_each(|value| *value += step * (rng.f32() - 0.5));
            }
            vectors.push(at.iter().map(|value| value * size).collect());
        }
        vectors
    }

    fn separated(
        ranking: &[(u64, Vec<f32>)],
        (metric, least): (Metric, f64),
        mut chunks_in_memory: usize,
        block: usize,
    ) -> (Vec<bool>, u64) {
        let may_grow =
            move |_| chunks_in_memory.checked_sub(1).map(|it| chunks_in_memory = it).is_some();
        let mut separation = Separation::new(
            VectorSlots::new(ranking[0].1.len(), may_grow),
            metric,
            least,
            Crew { threads: 1, run: |_, work| work() },
        );
        let mut verdicts = Vec::new();
        for slice in ranking.chunks(3 * block) {
            let offer = |(place, vector): &(u64, Vec<f32>)| RankedVector {
                slot: separation.shelf().put(vector).unwrap(),
                place: *place,
            };
            for offers in slice.iter().map(offer).collect_vec().chunks(block) {
                verdicts.extend(separation.keep(offers).unwrap());
            }
        }
        (verdicts, COMPARISONS.take())
    }

    #[test]
    fn it_keeps_what_comparing_every_pair_keeps() {
        let mut rng = Rng::with_seed(1);
        for round in 0..60 {
            let dimensions = rng.choice([1, 2, 7, 64, 65, 200]).unwrap();
            let size = rng.choice([1.0, 1.0, 1e-25, 1e25]).unwrap();
            let (metric, rows) = ([Metric::L2, Metric::Cosine][round % 2], rng.usize(2..2500));
            let mut ranking = (0..).zip(chains(&mut rng, rows, dimensions, size)).collect_vec();
            if rng.bool() {
                rng.shuffle(&mut ranking);
            } else {
                ranking.sort_by(|a, b| a.1[0].total_cmp(&b.1[0]));
            }
            // One pair lies exactly at the limit.
            let first = rng.usize(..rows - 1);
            let [a, b] = [first, (first + rng.usize(1..6)).min(rows - 1)]
                .map(|place| &ranking.iter().find(|it| it.0 == place as u64).unwrap().1);
            let least = metric.distance(a, b).max(f64::MIN_POSITIVE);

            let mut kept: Vec<&[f32]> = Vec::new();
            let expected = ranking.iter().map(|(_, vector)| {
                let is_apart = kept.iter().all(|other| metric.distance(vector, other) >= least);
                kept.extend(is_apart.then_some(&vector[..]));
                is_apart
            });
            let (memory, block) = (rng.usize(..3), rng.choice([1, 30, 4096]).unwrap());
            let found = separated(&ranking, (metric, least), memory, block).0;
            assert_eq!(found, expected.collect_vec(), "round {round}");
        }
    }

    #[test]
    fn a_vector_is_compared_with_a_few_others_however_many_are_kept() {
        let mut rng = Rng::with_seed(2);
        for rows in [2_000, 20_000] {
            let vector = |place| (place, (0..32).map(|_| rng.f32() - 0.5).collect());
            let ranking = (0..rows).map(vector).collect_vec();
            let (verdicts, comparisons) = separated(&ranking, (Metric::Cosine, 0.1), 99, 4096);
            assert!(verdicts.iter().all(|is_kept| *is_kept) && comparisons <= 4 * rows);
        }
    }
}
