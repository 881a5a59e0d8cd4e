//! The keys of lists, after cross-polytope hashing (Andoni and others, NIPS 2015).
//!
//! A key has up to three *parts*. A part names the greatest of some randomly turned axes, and its sign.
//! The more marks a tier has, the more axes and parts its keys have. So a mark stores its *winner* for every
//! part in use, and a merge can file it again without its residual.

use lakepin_segment::vectorised;

use crate::lanes::{LANES, append, each};

/// A tier's lists hold on average between this many marks and four times as many.
const LEAST_LIST_MARKS: usize = 8;
/// A ranking tells the sums of axes apart in so many steps for each deviation.
const STEPS_A_DEVIATION: f32 = 4.0;

/// The first turned axis of each part, and its bits. It chooses among half as many axes as it has values.
const PARTS: [(usize, u32); 6] = [(0, 6), (0, 8), (128, 4), (128, 6), (128, 8), (256, 6)];
/// How many turned axes those take.
pub const TURNED_AXES: usize = 288;
/// The parts of the keys of 0, 4, 6, 8 and so on up to 22 bits.
const SHAPES: [&[usize]; 11] =
    [&[], &[2], &[0], &[1], &[0, 2], &[0, 3], &[1, 3], &[1, 4], &[0, 3, 5], &[1, 3, 5], &[1, 4, 5]];

/// For each part, twice its greatest axis, plus 1 if that is negative.
pub type Winners = [u8; PARTS.len()];

vectorised! {
    pub fn winners(turned: &[f32]) -> Winners {
        let mut tagged = [0; TURNED_AXES];
        // A counter that is checked for overflow would keep this from being vectorised.
        let turned = &turned[..TURNED_AXES];
        for axis in 0..TURNED_AXES {
            let own = (axis as u32).wrapping_mul(2) % 256;
            tagged[axis] = turned[axis].to_bits().rotate_left(1) & !0xFE | own;
        }
        let mut winners = Winners::default();
        for (winner, (first, bits)) in winners.iter_mut().zip(PARTS) {
            *winner = tagged[first..][..1 << (bits - 1)].iter().copied().fold(0, u32::max) as u8;
        }
        winners
    }
}

/// Which parts the keys of a tier have.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct KeyShape(u8);

impl KeyShape {
    /// The shape for a tier of so many `marks`.
    pub fn suiting(marks: usize) -> Self {
        let mut shapes = (0..SHAPES.len() as u8).map(Self);
        shapes.rfind(|shape| shape.lists() * LEAST_LIST_MARKS <= marks).unwrap_or(Self(0))
    }

    pub fn is_valid(self) -> bool {
        usize::from(self.0) < SHAPES.len()
    }

    fn parts(self) -> impl Iterator<Item = usize> {
        SHAPES[usize::from(self.0)].iter().copied()
    }

    pub fn bits(self) -> impl Iterator<Item = u32> {
        self.parts().map(|part| PARTS[part].1)
    }

    pub fn lists(self) -> usize {
        1 << self.bits().sum::<u32>()
    }

    pub fn key(self, winners: Winners) -> u32 {
        self.parts().fold(0, |key, part| {
            key << PARTS[part].1 | (u32::from(winners[part]) % (1 << PARTS[part].1))
        })
    }
}

/// The keys of each shape for one direction, best first, as far as they have been asked for.
pub struct BestKeys {
    /// In deviations.
    turned: Vec<f32>,
    by_shape: [Vec<u32>; SHAPES.len()],
}

impl BestKeys {
    pub fn new(turned: Vec<f32>) -> Self {
        Self { turned, by_shape: Default::default() }
    }

    /// The `count` keys whose axes have the greatest sums. Asking for more leaves their order as it is.
    pub fn first(&mut self, shape: KeyShape, count: usize) -> &[u32] {
        let known = &mut self.by_shape[usize::from(shape.0)];
        if known.len() < count {
            let extend = |keys: KeysByLoss, part: usize| {
                let (first, bits) = PARTS[part];
                keys.times(
                    &KeysByLoss::of_axes(&self.turned[first..][..1 << (bits - 1)]),
                    bits,
                    count,
                )
            };
            *known =
                shape.parts().fold(KeysByLoss { keys: vec![0], starts: vec![0, 1] }, extend).keys;
        }
        &known[..count]
    }
}

/// Keys in the order of their *loss*, which is by how many steps their sum is below the best.
struct KeysByLoss {
    keys: Vec<u32>,
    /// Where those of each loss start, and then the end.
    starts: Vec<usize>,
}

impl KeysByLoss {
    /// Both signs of each of some axes.
    fn of_axes(values: &[f32]) -> Self {
        let best = values.iter().fold(0.0, |best: f32, value| best.max(value.abs()));
        let loss = |value: f32| usize::from(((best - value) * STEPS_A_DEVIATION + 0.5) as u8);
        let losses: Vec<_> = values.iter().flat_map(|value| [loss(*value), loss(-value)]).collect();
        let mut starts = vec![0; losses.iter().max().map_or(1, |most| most + 2)];
        losses.iter().for_each(|loss| starts[*loss] += 1);
        (1..starts.len()).for_each(|loss| starts[loss] += starts[loss - 1]);
        let mut keys = vec![0; losses.len()];
        for (key, loss) in (0..).zip(losses) {
            starts[loss] -= 1;
            keys[starts[loss]] = key;
        }
        Self { keys, starts }
    }

    fn losses(&self) -> usize {
        self.starts.len() - 1
    }

    fn with_loss(&self, loss: usize) -> &[u32] {
        &self.keys[self.starts[loss]..self.starts[loss + 1]]
    }

    /// At least the best `count` of its keys followed by a `part` of so many `bits`, or all.
    fn times(&self, part: &Self, bits: u32, count: usize) -> Self {
        let keys = Vec::with_capacity(2 * count + LANES);
        let mut all = Self { keys, starts: vec![0] };
        // A few keys of one loss are written at once, with whatever follows them.
        let ends = [&part.keys[..], &[0; LANES]].concat();
        for loss in 0..self.losses() + part.losses() - 1 {
            for own in (loss + 1).saturating_sub(part.losses())..self.losses().min(loss + 1) {
                let (first, end) = (part.starts[loss - own], part.starts[loss - own + 1]);
                for start in self.with_loss(own).iter().map(|start| start << bits) {
                    let mut done = first;
                    while done < end {
                        let some = &ends[done..][..LANES];
                        append(&mut all.keys, each(|it| start | some[it]), LANES.min(end - done));
                        done += LANES;
                    }
                }
            }
            all.starts.push(all.keys.len());
            if all.keys.len() >= count {
                break;
            }
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn keys_come_once_each_and_best_first() {
        let mut rng = fastrand::Rng::with_seed(1);
        for shape in (0..9).map(KeyShape) {
            let turned = (0..TURNED_AXES).map(|_| 6.0 * (rng.f32() - rng.f32())).collect_vec();
            let sum = |mut key: u32| {
                let parts = shape.parts().collect_vec().into_iter().rev().map(|part| {
                    let ((first, bits), own) = (PARTS[part], key as usize);
                    key >>= bits;
                    turned[first + own % (1 << bits) / 2] * if own % 2 == 1 { -1.0 } else { 1.0 }
                });
                parts.sum::<f32>()
            };
            let mut best = BestKeys::new(turned.clone());
            let some = best.first(shape, rng.usize(..=shape.lists() / 9)).to_vec();
            let all = best.first(shape, shape.lists());
            assert!(all.starts_with(&some));
            assert!(all.iter().copied().sorted().eq(0..shape.lists() as u32));
            let mut least = sum(shape.key(winners(&turned))) + 1e-3;
            assert!(all.iter().all(|key| sum(*key) <= least));
            for key in all {
                assert!(sum(*key) <= least + 3.0 / STEPS_A_DEVIATION);
                least = least.min(sum(*key));
            }
        }
    }
}
