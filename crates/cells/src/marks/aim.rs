//! A direction that is ready to probe with, and how marks are compared with it.
//!
//! Nearly all marks are turned away by a count of bits: how many of their signs differ from the direction's,
//! on the axes where that is large. Only the rest have their agreement worked out.

use std::f32::consts::FRAC_2_PI;
use std::ops::Range;

use itertools::Itertools;
use lakepin_segment::vector::kernels::{FlatRows, masked_sums, quantise};

use super::keys::BestKeys;
use super::lines::{LineCourse, SignLine, Test};

/// The count covers the values beyond this many deviations. On a bell curve, that says most of the agreement.
const COUNTED_FROM: f32 = 0.6;
/// A mark that only just agrees enough passes the count unless that errs by so many of its deviations.
const COUNT_MARGIN: f32 = 2.5;

/// The number and the agreement of each of some marks.
pub type Agreeing = Vec<(u32, f32)>;

/// A vector at one byte a value, for products with signs.
pub(super) struct Rounded {
    bytes: Vec<i8>,
    step: f32,
    sum: i32,
}

impl Rounded {
    pub fn new(values: &[f32]) -> Self {
        let mut bytes = vec![0; values.len()];
        let rounded = quantise(values, &mut bytes);
        Self { bytes, step: rounded.step, sum: rounded.sum }
    }

    /// Its products with the `picks` of some `signs`, each of which counts as 1 or -1.
    pub fn products(&self, signs: FlatRows, picks: &[u32]) -> impl Iterator<Item = f32> + use<> {
        let (mut sums, Self { step, sum, .. }) = (vec![0; picks.len()], self);
        masked_sums(&self.bytes, signs, picks, &mut sums);
        let (step, all) = (*step, *sum);
        sums.into_iter().map(move |set| (2 * set - all) as f32 * step)
    }

    /// For a direction of length 1: the deviation of its product with a random mark's signs, given a `sample` of those.
    pub fn chance(&self, sample: FlatRows) -> f32 {
        let picks = (0..(sample.bytes.len() / sample.stride) as u32).collect_vec();
        // Unlike the mean square, the mean size is hardly moved by the marks that truly agree.
        let sizes: f32 = self.products(sample, &picks).map(f32::abs).sum();
        (sizes / picks.len() as f32 / FRAC_2_PI.sqrt()).max(1.0)
    }
}

/// A direction that is ready to probe the shards of one stripe.
pub struct StripeProbe {
    pub(super) keys: BestKeys,
    pub(super) sieve: Sieve,
}

/// What tells the marks that agree with a direction.
pub(super) struct Sieve {
    direction: Rounded,
    /// The deviation of its product with a random mark's signs.
    chance: f32,
    signs: SignLine,
    counted: SignLine,
    /// How many signs of a mark are counted.
    count: f32,
    /// The cosine between the direction and its counted signs.
    likeness: f32,
    course: LineCourse,
}

impl StripeProbe {
    /// The aim of a `direction` of length 1, which has these `turned` values. `sample` has random marks' signs.
    pub(super) fn new(direction: &[f32], turned: Vec<f32>, sample: FlatRows) -> Self {
        let (mut signs, mut counted) = ([0; 8], [0; 8]);
        let (least, mut sum) = (COUNTED_FROM / (direction.len() as f32).sqrt(), 0.0);
        for (axis, value) in direction.iter().enumerate() {
            signs[axis / 64] |= u64::from(*value > 0.0) << (axis % 64);
            counted[axis / 64] |= u64::from(value.abs() > least) << (axis % 64);
            sum += if value.abs() > least { value.abs() } else { 0.0 };
        }
        let count = counted.iter().map(|word| word.count_ones()).sum::<u32>() as f32;
        let likeness = (sum / count.sqrt().max(1.0)).min(1.0);
        let [signs, counted] = [signs, counted].map(|words| {
            SignLine(std::array::from_fn(|word| words[word % (direction.len() / 64)]))
        });
        let direction = Rounded::new(direction);
        let chance = direction.chance(sample);
        let sieve = Sieve {
            direction,
            chance,
            signs,
            counted,
            count,
            likeness,
            course: LineCourse::default(),
        };
        Self { keys: BestKeys::new(turned), sieve }
    }
}

impl Sieve {
    pub fn axes(&self) -> usize {
        self.direction.bytes.len()
    }

    /// Adds to `found` each mark of some `lists` that has the `least` agreement.
    pub fn sift(
        &mut self,
        lines: &[SignLine],
        lists: &[Range<u32>],
        least: f32,
        found: &mut Agreeing,
    ) {
        let (axes, test) = (self.axes(), self.test(least));
        let passed = test.passing((axes, lines), lists, &mut self.course);
        let signs = FlatRows { bytes: bytemuck::cast_slice(lines), stride: axes / 8 };
        let mut end = found.len();
        found.resize(end + passed.len(), (0, 0.0));
        // Which of them agree is too random to branch on.
        for (mark, product) in passed.iter().zip(self.direction.products(signs, passed)) {
            found[end] = (*mark, product / self.chance);
            end += usize::from(product / self.chance >= least);
        }
        found.truncate(end);
    }

    /// The count that nearly all marks pass which have the `least` agreement.
    fn test(&self, least: f32) -> Test {
        let error = (1.0 - self.likeness.powi(2)).sqrt();
        let least_counted = (self.likeness * least - COUNT_MARGIN * error) * self.chance;
        let most = ((self.count - least_counted * self.count.sqrt()) / 2.0).min(self.count) as u32;
        Test { signs: self.signs, counted: self.counted, most }
    }
}
