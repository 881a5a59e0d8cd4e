//! A query as the codes see it.
//!
//! A *score* is a squared distance, or under dot a negative inner product. A point with a radius is
//! *hoped* to hold something that leans to the query, and hopes rank groups and entries.

use lakepin_segment::vector::kernels::{add_bytes, dot, quantise_to};

use crate::lanes::LANES;

/// A query that is ready to score codes. Under dot it has length 1, and its part along the table's centre
/// is kept apart.
pub struct CodeProbe {
    /// The query, and then what its rounding left, where that matters.
    pub passes: Vec<Pass>,
    pub squared_length: f32,
    pub terms: ScoreFactors,
    #[cfg(target_arch = "x86_64")]
    pub wide_tables: std::cell::OnceCell<Option<Vec<crate::lanes::tables::Avx512Tables>>>,
    #[cfg(target_arch = "x86_64")]
    pub narrow_tables: std::cell::OnceCell<Option<Vec<crate::lanes::tables::Avx2Tables>>>,
}

/// A vector that is rounded to seven bits, so that a sum of four values fits a byte.
pub struct Pass {
    pub bytes: Vec<i8>,
    pub step: f32,
    squared_length: f32,
    sums: Vec<i32>,
    /// What a sum of its bytes under a code's signs adds to a score, for each unit of the code's factor.
    weight: f32,
}

impl Pass {
    fn new(vector: &[f32], is_dot: bool) -> Self {
        let mut bytes = vec![0; vector.len()];
        let rounded = quantise_to(63.0, vector, &mut bytes);
        Self {
            sums: running_sums(&bytes, |value| value),
            bytes,
            step: rounded.step,
            squared_length: rounded.sum_of_squares as f32 * rounded.step * rounded.step,
            weight: rounded.step * if is_dot { -1.0 } else { -2.0 },
        }
    }

    /// Adds its part to some codes' `sums`, which have so many `signs`, given the sums of its
    /// bytes at their `set_bits`.
    #[inline(always)]
    pub fn add(&self, signs: usize, set_bits: [i32; LANES], sums: &mut [f32; LANES]) {
        let all = self.sums[signs / 64];
        for lane in 0..LANES {
            sums[lane] += self.weight * set_bits[lane].wrapping_mul(2).wrapping_sub(all) as f32;
        }
    }
}

/// The sums of a `term` of the first 0, 64, 128 and so on of some `bytes`.
pub fn running_sums(bytes: &[i8], term: impl Fn(i32) -> i32) -> Vec<i32> {
    let mut sums = vec![0];
    for some in bytes.as_chunks::<64>().0 {
        sums.push(sums[sums.len() - 1] + some.iter().map(|it| term((*it).into())).sum::<i32>());
    }
    sums
}

/// What turns a code's sum into its score and its hope.
#[derive(Clone, Copy)]
pub struct ScoreFactors {
    pub is_dot: bool,
    pub of_bias: f32,
}

impl ScoreFactors {
    #[inline(always)]
    pub fn score(self, parent: f32, bias: f32, factor: f32, sum: f32) -> f32 {
        parent + self.of_bias * bias + factor * sum
    }

    /// The score of what lies at `radius` from a point of `score`, and leans to the query with this
    /// `cosine`.
    #[inline(always)]
    pub fn hope(self, score: f32, radius: f32, cosine: f32) -> f32 {
        match self.is_dot {
            true => score - cosine * radius,
            false => score + radius * (radius - 2.0 * cosine * score.abs().sqrt()),
        }
    }

    /// By how much an error in a child's offset is multiplied in its score, if its `parent` has this score.
    #[inline(always)]
    pub fn arm(self, parent: f32) -> f32 {
        if self.is_dot { 1.0 } else { 2.0 * parent.abs().sqrt() }
    }

    /// A hope as a length.
    #[inline(always)]
    pub fn key(self, hope: f32) -> f32 {
        if self.is_dot { hope } else { hope.abs().sqrt().copysign(hope) }
    }

    /// The inverse of [`ScoreFactors::key`].
    pub fn hope_at(self, key: f32) -> f32 {
        if self.is_dot { key } else { key * key.abs() }
    }
}

impl CodeProbe {
    /// A probe for `point`. Under dot, `axis` is the direction of the table's centre.
    pub fn new(point: &[f32], axis: Option<&[f32]>) -> Self {
        let along = axis.map(|axis| dot(axis, point) as f32);
        let mut rest = point.to_vec();
        if let Some((axis, along)) = axis.zip(along) {
            rest.iter_mut().zip(axis).for_each(|(value, axis)| *value -= along * axis);
        }
        let pass = Pass::new(&rest, axis.is_some());
        Self {
            squared_length: pass.squared_length,
            passes: vec![pass],
            terms: ScoreFactors { is_dot: axis.is_some(), of_bias: along.unwrap_or(1.0) },
            #[cfg(target_arch = "x86_64")]
            wide_tables: Default::default(),
            #[cfg(target_arch = "x86_64")]
            narrow_tables: Default::default(),
        }
    }

    /// The square of how far the rounding has moved it, about.
    pub fn squared_error(&self) -> f32 {
        self.passes[0].step.powi(2) * self.passes[0].bytes.len() as f32 / 12.0
    }

    /// The probe for distances from `point`, with what its rounding left.
    pub fn with_rest(point: &[f32]) -> Self {
        let (mut probe, mut left) = (Self::new(point, None), point.to_vec());
        add_bytes(&mut left, &probe.passes[0].bytes, -probe.passes[0].step);
        probe.passes.push(Pass::new(&left, false));
        Self { squared_length: dot(point, point) as f32, ..probe }
    }
}

/// The places of the set bits of `word`, ascending.
#[inline(always)]
pub fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(place)
    })
}
