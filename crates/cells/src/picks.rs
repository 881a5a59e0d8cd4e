//! Codes that are to be scored, and the loop that reads them.

use std::ops::Range;

use lakepin_segment::vector::kernels::FlatRows;

use crate::codes::{First, Layer, SECOND_WEIGHT, Second};
use crate::lanes::probe::ScoreFactors;
use crate::lanes::{Ends, LANES, LaneScores, Lanes, Sixteen, append, each, fetch};

/// So many picks are worth scoring together, and stay in the processor's nearest cache.
pub const LOT: usize = 2048;
/// So many sixteens are read in one loop and scored in another, since short loops overlap better.
const BLOCK: usize = 8;
/// A code is asked of the memory so many sixteens before it is read. Nothing is scored while the first are asked for.
const AHEAD: usize = 8;

/// Codes to be scored, each with its parent's score.
#[derive(Default)]
pub struct Picks {
    pub codes: Vec<u32>,
    pub parents: Vec<f32>,
}

/// Some picks with their scores. Lanes beyond the last pick repeat it.
pub struct ScoredPicks {
    pub codes: [u32; LANES],
    pub parents: [f32; LANES],
    pub scores: [f32; LANES],
    pub radii: [f32; LANES],
    /// What a set bit of each first layer stands for.
    pub factors: [f32; LANES],
    /// The sums of the first layers' signs.
    pub sums: [f32; LANES],
    /// How many lanes hold a pick.
    pub count: usize,
}

/// Picks whose first layers are scored, with what those hold.
#[derive(Default)]
pub struct Survivors {
    pub picks: Picks,
    /// The sums, the radii and the factors.
    firsts: [Vec<f32>; 3],
}

impl Survivors {
    pub fn with_room_for_a_lot() -> Self {
        let firsts = [(); 3].map(|()| Vec::with_capacity(2 * LOT));
        Self { picks: Picks::with_room_for_a_lot(), firsts }
    }

    /// Adds those of some `scored` picks whose bits are set in `mask`.
    #[inline(always)]
    pub fn add(&mut self, lanes: impl Lanes, scored: &ScoredPicks, mask: u16) {
        let (count, [sums, radii, factors]) = (mask.count_ones() as usize, &mut self.firsts);
        self.picks.append(lanes.kept(scored.codes, mask), lanes.kept(scored.parents, mask), count);
        append(sums, lanes.kept(scored.sums, mask), count);
        append(radii, lanes.kept(scored.radii, mask), count);
        append(factors, lanes.kept(scored.factors, mask), count);
    }

    /// Takes them out, and scores them by their second layers too, which are `codes`. `visit` also gets the words that end those.
    #[inline(always)]
    pub fn score(
        &mut self,
        lanes: impl Lanes,
        terms: ScoreFactors,
        codes: Layer,
        mut visit: impl FnMut(ScoredPicks, &Ends),
    ) {
        self.firsts.iter_mut().for_each(|values| values.extend([0.0; LANES - 1]));
        let [sums, radii, factors] = self.firsts.each_ref().map(|it| it.as_chunks().0);
        let mut done = 0;
        self.picks.drain(
            lanes,
            [codes],
            #[inline(always)]
            |&codes, &parents, count, [fine]| {
                let (sums, radii, factors) = (sums[done], radii[done], factors[done]);
                done += 1;
                let scores = by_both_layers(terms, &parents, &sums, fine);
                visit(
                    ScoredPicks { codes, parents, scores, radii, factors, sums, count },
                    &fine.ends,
                );
            },
        );
        self.firsts.iter_mut().for_each(Vec::clear);
    }
}

#[inline(always)]
fn by_both_layers(
    terms: ScoreFactors,
    parents: &[f32; LANES],
    first_sums: &[f32; LANES],
    fine: &LaneScores,
) -> [f32; LANES] {
    each(|it| {
        let Second { factor, bias, .. } = Second::of_lane(&fine.ends, it);
        terms.score(parents[it], bias, factor, first_sums[it] + SECOND_WEIGHT * fine.sums[it])
    })
}

impl Picks {
    /// A lot ends with whole groups, so it is mostly somewhat longer.
    pub fn with_room_for_a_lot() -> Self {
        Self { codes: Vec::with_capacity(2 * LOT), parents: Vec::with_capacity(2 * LOT) }
    }

    #[inline]
    pub fn push(&mut self, code: u32, parent: f32) {
        self.codes.push(code);
        self.parents.push(parent);
    }

    #[inline(always)]
    pub fn append(&mut self, codes: [u32; LANES], parents: [f32; LANES], count: usize) {
        append(&mut self.codes, codes, count);
        append(&mut self.parents, parents, count);
    }

    #[inline(always)]
    pub fn extend(&mut self, codes: Range<u32>, parent: f32) {
        let mut start = codes.start;
        while start < codes.end {
            let count = LANES.min((codes.end - start) as usize);
            self.append(each(|lane| start + lane as u32), [parent; LANES], count);
            start += LANES as u32;
        }
    }

    /// Adds those of some `offers` that are wanted, which is too random to branch on. They are `most` at most.
    #[inline]
    pub fn extend_where(&mut self, offers: impl Iterator<Item = (u32, f32, bool)>, most: usize) {
        let mut end = self.len();
        self.codes.resize(end + most, 0);
        self.parents.resize(end + most, 0.0);
        let (codes, parents) = (&mut self.codes[..], &mut self.parents[..]);
        for (code, parent, is_wanted) in offers {
            (codes[end], parents[end]) = (code, parent);
            end += usize::from(is_wanted);
        }
        self.codes.truncate(end);
        self.parents.truncate(end);
    }

    /// Adds the code `start + bit` for each set bit of `word`.
    #[inline(always)]
    pub fn extend_among(&mut self, lanes: impl Lanes, start: u32, word: u64, parent: f32) {
        let (mut places, mut left) = (lanes.places(word), word.count_ones() as usize);
        loop {
            let some = lanes.next_places(&mut places);
            self.append(each(|lane| start + some[lane]), [parent; LANES], left.min(LANES));
            if left <= LANES {
                return;
            }
            left -= LANES;
        }
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    /// The lines of memory that their `codes` take: in bytes for those that follow one another, and
    /// then the number of the others'.
    pub fn lines(&self, codes: FlatRows) -> (usize, usize) {
        let pairs = self.codes.iter().zip(self.codes.iter().skip(1));
        let near = pairs.filter(|(a, b)| b.wrapping_sub(**a) <= 2);
        let (count, span) = near.fold((0, 0), |sum, (a, b)| (sum.0 + 1, sum.1 + b - a));
        (span as usize * codes.stride, (self.len() - count) * (codes.stride + 56) / 64)
    }

    /// Takes them out 16 at a time. `visit` gets their numbers, their parents' scores, how many they are,
    /// and what some `layers` hold of them.
    #[inline(always)]
    fn drain<const LAYERS: usize>(
        &mut self,
        lanes: impl Lanes,
        layers: [Layer; LAYERS],
        mut visit: impl FnMut(&Sixteen, &[f32; LANES], usize, [&LaneScores; LAYERS]),
    ) {
        let (Some(&code), Some(&parent)) = (self.codes.last(), self.parents.last()) else { return };
        let (mut left, mut reads) = (self.len(), [[LaneScores::default(); BLOCK]; LAYERS]);
        self.append([code; LANES], [parent; LANES], LANES - 1);
        let (picks, parents) = (self.codes.as_chunks().0, self.parents.as_chunks().0);
        for layer in &layers {
            picks.iter().take(AHEAD).for_each(|some| fetch(layer.rows, some));
        }
        for (block, (some, parents)) in picks.chunks(BLOCK).zip(parents.chunks(BLOCK)).enumerate() {
            for layer in 0..LAYERS {
                let later = picks.get(BLOCK * block + AHEAD..);
                lanes.read(layers[layer], some, later.unwrap_or_default(), &mut reads[layer]);
            }
            for (index, (some, parents)) in some.iter().zip(parents).enumerate() {
                visit(some, parents, LANES.min(left), std::array::from_fn(|it| &reads[it][index]));
                left = left.saturating_sub(LANES);
            }
        }
        self.codes.clear();
        self.parents.clear();
    }

    /// Takes them out, and scores their first layers, which are `codes`.
    #[inline(always)]
    pub fn score(
        &mut self,
        lanes: impl Lanes,
        terms: ScoreFactors,
        codes: Layer,
        mut visit: impl FnMut(ScoredPicks),
    ) {
        self.drain(
            lanes,
            [codes],
            #[inline(always)]
            |&some, &parents, count, [LaneScores { sums, ends }]| {
                let score = |it| {
                    let first = First::of_lane(ends, it);
                    terms.score(parents[it], first.bias, first.factor(), sums[it])
                };
                let radii = each(|lane| First::of_lane(ends, lane).radius());
                let factors = each(|lane| First::of_lane(ends, lane).factor());
                visit(ScoredPicks {
                    codes: some,
                    parents,
                    scores: each(score),
                    radii,
                    factors,
                    sums: *sums,
                    count,
                });
            },
        );
    }

    /// The same for both `layers`.
    #[inline(always)]
    pub fn score_both(
        &mut self,
        lanes: impl Lanes,
        terms: ScoreFactors,
        layers: [Layer; 2],
        mut visit: impl FnMut(ScoredPicks),
    ) {
        self.drain(
            lanes,
            layers,
            #[inline(always)]
            |&codes, &parents, count, [coarse, fine]| {
                let (scores, sums) =
                    (by_both_layers(terms, &parents, &coarse.sums, fine), coarse.sums);
                let radii = each(|lane| First::of_lane(&coarse.ends, lane).radius());
                let factors = each(|lane| First::of_lane(&coarse.ends, lane).factor());
                visit(ScoredPicks { codes, parents, scores, radii, factors, sums, count });
            },
        );
    }
}

/// A bit for each of the first `count` lanes.
#[inline(always)]
pub fn first_lanes(count: usize) -> u16 {
    ((1u32 << count.min(LANES)) - 1) as u16
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::codes::Anchor;
    use crate::lanes::probe::CodeProbe;
    use crate::lanes::with_lanes;

    #[test]
    fn first_layers_come_near_the_true_scores() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, is_dot) in [64, 128, 192, 768].into_iter().cartesian_product([false, true]) {
            let mut point = || (0..width).map(|_| rng.f32() - 0.5).collect_vec();
            let (query, axis) = (point(), crate::direction::direction(&point()));
            let (axis, points) =
                (is_dot.then_some(&axis[..]), (0..200).map(|_| point()).collect_vec());
            let (parent, mut bytes, mut picks) =
                (Anchor::exact(vec![0.0; width], width, axis), Vec::new(), Picks::default());
            points.iter().for_each(|point| _ = parent.encode_first(point, 0.3, &mut bytes));
            let (probe, mut scores) = (&CodeProbe::new(&query, axis), Vec::new());
            let codes = Layer::new::<First>(&bytes, 200);
            let picked = (0..171).map(|_| rng.u32(..200)).collect_vec();
            picked
                .iter()
                .for_each(|it| picks.push(*it, if is_dot { 0.0 } else { probe.squared_length }));
            let mut keep = |it: ScoredPicks| append(&mut scores, it.scores, it.count);
            with_lanes!(probe, |lanes| picks.score(lanes, probe.terms, codes, &mut keep));
            for (code, score) in picked.into_iter().zip_eq(scores) {
                let pairs = query.iter().zip(&points[code as usize]);
                let exact: f32 =
                    pairs.map(|(a, b)| if is_dot { -a * b } else { (a - b).powi(2) }).sum();
                assert!((score - exact).abs() < 0.5 * (width as f32).sqrt(), "{score} for {exact}");
            }
        }
    }
}
