//! A query as the codes see it.
//!
//! A *score* is a squared distance, or under dot a negative inner product. A point with a radius is
//! *hoped* to hold something that leans to the query, and hopes rank groups and entries.

use std::ops::Range;

use itertools::izip;
use lakepin_segment::vector::kernels::{Rows, add_bytes, dot, masked_sums, quantise_to};

use crate::codes::{First, SECOND_WEIGHT, Second, end_of};

/// Both layers are scored this many codes at a time.
const CHUNK: usize = 32;

/// Codes to be scored, each with its parent's score.
#[derive(Default)]
pub struct Picks {
    pub codes: Vec<u32>,
    pub parents: Vec<f32>,
}

impl Picks {
    #[inline]
    pub fn push(&mut self, code: u32, parent: f32) {
        self.codes.push(code);
        self.parents.push(parent);
    }

    pub fn extend(&mut self, codes: Range<u32>, parent: f32) {
        self.codes.extend(codes);
        self.parents.resize(self.codes.len(), parent);
    }

    /// Adds those of `codes` whose bits are set in `words`.
    ///
    /// How many a word has is too random to branch on, so it always writes four.
    #[inline(always)]
    pub fn extend_among(&mut self, words: &[u64], codes: Range<u32>, parent: f32) {
        let mut start = codes.start;
        while start < codes.end {
            let (place, shift) = (start as usize / 64, start % 64);
            let at = |place: usize| u128::from(words.get(place).copied().unwrap_or(0));
            let two = at(place) | at(place + 1) << 64;
            let mut word = (two >> shift) as u64 & !u64::MAX.unbounded_shl(codes.end - start);
            let end = self.len() + word.count_ones() as usize;
            loop {
                self.codes.extend(std::array::from_fn::<_, 4, _>(|_| {
                    let bit = word.trailing_zeros();
                    word &= word.wrapping_sub(1);
                    start + bit
                }));
                self.parents.extend([parent; 4]);
                if word == 0 {
                    break;
                }
            }
            self.codes.truncate(end);
            self.parents.truncate(end);
            start += 64;
        }
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    pub fn clear(&mut self) {
        self.codes.clear();
        self.parents.clear();
    }
}

/// A query, rounded to seven bits, so that a sum of four values fits a byte. Under dot it has length 1, and its part along the table's centre is
/// kept apart.
pub struct Probe {
    pub bytes: Vec<i8>,
    pub step: f32,
    pub squared_length: f32,
    pub terms: Terms,
    /// What the rounding left, where that matters. Scores then take a pass for each.
    pub rest: Option<Box<Probe>>,
    #[cfg(target_arch = "x86_64")]
    pub tables: std::cell::OnceCell<Option<crate::lanes::avx512::Tables>>,
}

/// What turns a code's sum into its score and its hope.
#[derive(Clone, Copy)]
pub struct Terms {
    pub is_dot: bool,
    pub of_bias: f32,
    of_sum: f32,
    sum_of_all: i32,
}

impl Terms {
    #[inline(always)]
    pub fn score(self, parent: f32, bias: f32, factor: f32, signed_sum: f32) -> f32 {
        parent + self.of_bias * bias + self.of_sum * factor * signed_sum
    }

    #[inline(always)]
    pub fn signed(self, sum: i32) -> f32 {
        sum.wrapping_mul(2).wrapping_sub(self.sum_of_all) as f32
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

    /// A hope as a length.
    pub fn key(self, hope: f32) -> f32 {
        if self.is_dot { hope } else { hope.abs().sqrt().copysign(hope) }
    }

    /// The inverse of [`Terms::key`].
    pub fn hope_at(self, key: f32) -> f32 {
        if self.is_dot { key } else { key * key.abs() }
    }
}

impl Probe {
    /// A probe for `point`. Under dot, `axis` is the direction of the table's centre.
    pub fn new(point: &[f32], axis: Option<&[f32]>) -> Self {
        let along = axis.map(|axis| dot(axis, point) as f32);
        let mut rest = point.to_vec();
        if let Some((axis, along)) = axis.zip(along) {
            rest.iter_mut().zip(axis).for_each(|(value, axis)| *value -= along * axis);
        }
        let mut bytes = vec![0; point.len()];
        let rounded = quantise_to(63.0, &rest, &mut bytes);
        let terms = Terms {
            is_dot: axis.is_some(),
            of_bias: along.unwrap_or(1.0),
            of_sum: rounded.step * if axis.is_some() { -1.0 } else { -2.0 },
            sum_of_all: rounded.sum,
        };
        Self {
            bytes,
            step: rounded.step,
            squared_length: rounded.sum_of_squares as f32 * rounded.step * rounded.step,
            terms,
            rest: None,
            #[cfg(target_arch = "x86_64")]
            tables: Default::default(),
        }
    }

    /// The square of how far the rounding has moved it, about.
    pub fn squared_error(&self) -> f32 {
        self.step * self.step * self.bytes.len() as f32 / 12.0
    }

    /// The probe for distances from `point`, with what its rounding left.
    pub fn with_rest(mut self, point: &[f32]) -> Self {
        let mut left = point.to_vec();
        add_bytes(&mut left, &self.bytes, -self.step);
        let mut rest = Self::new(&left, None);
        rest.terms.of_bias = 0.0;
        (self.squared_length, self.rest) = (dot(point, point) as f32, Some(rest.into()));
        self
    }

    /// Itself, and then any rest.
    pub fn passes(&self) -> impl Iterator<Item = &Self> {
        [self].into_iter().chain(self.rest.as_deref())
    }

    /// Scores `picks` by both layers. `visit` gets each with its score and its radius.
    #[inline]
    pub fn score_both(
        &self,
        layers: [Rows; 2],
        picks: &Picks,
        mut visit: impl FnMut(Second, f32, f32),
    ) {
        let (mut sums, mut scores) = ([[0; CHUNK]; 2], [0.0; CHUNK]);
        let end = |code: u32| end_of::<Second>(layers[1].get(code));
        for (some, parents) in picks.codes.chunks(CHUNK).zip(picks.parents.chunks(CHUNK)) {
            scores[..some.len()].copy_from_slice(parents);
            for Self { bytes, terms, .. } in self.passes() {
                for (layer, sums) in layers.iter().zip(&mut sums) {
                    masked_sums(bytes, *layer, some, &mut sums[..some.len()]);
                }
                for (&code, score, &coarse, &fine) in izip!(some, &mut scores, &sums[0], &sums[1]) {
                    let sum = terms.signed(coarse) + SECOND_WEIGHT * terms.signed(fine);
                    *score = terms.score(*score, end(code).bias, end(code).factor, sum);
                }
            }
            for (&code, score) in some.iter().zip(scores) {
                visit(end(code), score, end_of::<First>(layers[0].get(code)).radius());
            }
        }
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
