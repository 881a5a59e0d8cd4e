//! Codes that are to be scored, and the loop that reads them.

use std::ops::Range;

use lakepin_segment::vector::kernels::Rows;

use crate::codes::First;
use crate::lanes::{LANES, Lanes, Read, append, each};
use crate::probe::Terms;

/// A code is asked of the memory so many sixteens before it is read.
const AHEAD: usize = 6;
/// So many bits of a bitmap can be read at once, from any place on.
const BITS_AT_ONCE: u32 = 56;

/// Codes to be scored, each with its parent's score.
#[derive(Default)]
pub struct Picks {
    pub codes: Vec<u32>,
    pub parents: Vec<f32>,
}

/// Some picks, as their first layers score them. Lanes beyond the last pick repeat it.
pub struct Scored {
    pub codes: [u32; LANES],
    pub parents: [f32; LANES],
    /// The sums of their signs.
    pub sums: [f32; LANES],
    pub scores: [f32; LANES],
    pub radii: [f32; LANES],
    /// How many lanes hold a pick.
    pub count: usize,
}

impl Picks {
    pub fn with_capacity(count: usize) -> Self {
        let room = count + 2 * LANES;
        Self { codes: Vec::with_capacity(room), parents: Vec::with_capacity(room) }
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

    /// Adds those of `codes` whose bits are set in `bitmap`. Bits beyond its end are not.
    #[inline(always)]
    pub fn extend_among(
        &mut self,
        lanes: impl Lanes,
        bitmap: &[u8],
        codes: Range<u32>,
        parent: f32,
    ) {
        let mut start = codes.start;
        while start < codes.end {
            let bits = BITS_AT_ONCE.min(codes.end - start);
            let word = word_at(bitmap, start as usize / 8) >> (start % 8) & !(u64::MAX << bits);
            let (places, mut left) = (lanes.places(word), word.count_ones() as usize);
            for some in places.as_chunks::<LANES>().0 {
                self.append(
                    each(|lane| start + u32::from(some[lane])),
                    [parent; LANES],
                    left.min(LANES),
                );
                if left <= LANES {
                    break;
                }
                left -= LANES;
            }
            start += BITS_AT_ONCE;
        }
    }

    pub fn len(&self) -> usize {
        self.codes.len()
    }

    /// The lines of memory that their `codes` take: in bytes for those that follow one another, and
    /// then the number of the others'.
    pub fn lines(&self, codes: Rows) -> (usize, usize) {
        let pairs = self.codes.iter().zip(self.codes.iter().skip(1));
        let near = pairs.filter(|(a, b)| b.wrapping_sub(**a) <= 2);
        let (count, span) = near.fold((0, 0), |sum, (a, b)| (sum.0 + 1, sum.1 + b - a));
        (span as usize * codes.stride, (self.len() - count) * (codes.stride + 56) / 64)
    }

    /// Takes them out 16 at a time. `visit` gets the first one's place, their numbers and their parents'
    /// scores, and what `codes` hold of them.
    #[inline(always)]
    pub fn read(
        &mut self,
        lanes: impl Lanes,
        codes: Rows,
        mut visit: impl FnMut(usize, [u32; LANES], [f32; LANES], Read),
    ) {
        let (Some(&code), Some(&parent)) = (self.codes.last(), self.parents.last()) else { return };
        self.append([code; LANES], [parent; LANES], LANES - 1);
        let (picks, parents) = (self.codes.as_chunks().0, self.parents.as_chunks().0);
        picks.iter().take(AHEAD).for_each(|some| fetch(codes, some));
        for (index, (some, parents)) in picks.iter().zip(parents).enumerate() {
            if let Some(later) = picks.get(index + AHEAD) {
                fetch(codes, later);
            }
            visit(LANES * index, *some, *parents, lanes.read(codes, some));
        }
        self.codes.clear();
        self.parents.clear();
    }

    /// Takes them out 16 at a time, and scores their first layers, which are `codes`.
    #[inline(always)]
    pub fn score(
        &mut self,
        lanes: impl Lanes,
        terms: Terms,
        codes: Rows,
        mut visit: impl FnMut(Scored),
    ) {
        let all = self.len();
        self.read(
            lanes,
            codes,
            #[inline(always)]
            |first, codes, parents, Read { sums, ends: [.., halves, bias] }| {
                let end = |lane: usize| First {
                    factor_and_radius: halves[lane],
                    bias: f32::from_bits(bias[lane]),
                };
                let scores =
                    each(|it| terms.score(parents[it], end(it).bias, end(it).factor(), sums[it]));
                let (radii, count) = (each(|lane| end(lane).radius()), LANES.min(all - first));
                visit(Scored { codes, parents, sums, scores, radii, count });
            },
        );
    }
}

/// A bit for each of the first `count` lanes.
#[inline(always)]
pub fn first_lanes(count: usize) -> u16 {
    ((1u32 << count.min(LANES)) - 1) as u16
}

#[inline(always)]
fn word_at(bitmap: &[u8], byte: usize) -> u64 {
    let rest = bitmap.get(byte..).unwrap_or_default();
    match rest.first_chunk() {
        Some(bytes) => u64::from_le_bytes(*bytes),
        None => rest.iter().rfold(0, |word, byte| word << 8 | u64::from(*byte)),
    }
}

/// Starts to bring some codes into the processor's cache, with no branch that depends on where they lie.
#[inline(always)]
fn fetch(codes: Rows, picks: &[u32; LANES]) {
    let (base, stride) = (codes.bytes.as_ptr(), codes.stride);
    for pick in picks {
        prefetch_line(base.wrapping_add(*pick as usize * stride));
        prefetch_line(base.wrapping_add(*pick as usize * stride + stride - 1));
    }
    for offset in (64..stride).step_by(64) {
        picks
            .iter()
            .for_each(|pick| prefetch_line(base.wrapping_add(*pick as usize * stride + offset)));
    }
}

#[inline(always)]
pub fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing, and every x86-64 processor has it.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address.cast());
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::codes::{Anchor, code_bytes};
    use crate::lanes::with_lanes;
    use crate::probe::Probe;

    #[test]
    fn a_range_among_a_bitmap_gives_its_set_bits() {
        let (mut rng, probe) = (fastrand::Rng::with_seed(1), &Probe::new(&[1.0; 64], None));
        for _ in 0..2_000 {
            let (sparse, start) = (rng.bool(), rng.u32(..300));
            let byte =
                |_| if sparse { rng.u8(..) & rng.u8(..) & rng.u8(..) } else { rng.u8(200..) };
            let bitmap = (0..start % 47).map(byte).collect_vec();
            let (codes, mut picks) = (start..start + rng.u32(..200), Picks::default());
            with_lanes!(probe, |lanes| picks.extend_among(lanes, &bitmap, codes.clone(), 0.5));
            let is_set =
                |it: &u32| bitmap.get(*it as usize / 8).is_some_and(|b| b >> (it % 8) & 1 == 1);
            assert_eq!(picks.codes, codes.filter(is_set).collect_vec());
            assert_eq!(picks.parents, vec![0.5; picks.len()]);
        }
    }

    #[test]
    fn first_layers_come_near_the_true_scores() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, is_dot) in [64, 128, 192, 768].into_iter().cartesian_product([false, true]) {
            let mut point = || (0..width).map(|_| rng.f32() - 0.5).collect_vec();
            let (query, axis) = (point(), crate::tree::direction(&point()));
            let (axis, points) =
                (is_dot.then_some(&axis[..]), (0..200).map(|_| point()).collect_vec());
            let (parent, mut bytes, mut picks) =
                (Anchor::exact(vec![0.0; width], axis), Vec::new(), Picks::default());
            points.iter().for_each(|point| _ = parent.encode_first(point, 0.3, &mut bytes));
            let (probe, mut scores) = (&Probe::new(&query, axis), Vec::new());
            let codes = Rows { bytes: &bytes, stride: code_bytes::<First>(width) };
            let picked = (0..171).map(|_| rng.u32(..200)).collect_vec();
            picked
                .iter()
                .for_each(|it| picks.push(*it, if is_dot { 0.0 } else { probe.squared_length }));
            let mut keep = |it: Scored| append(&mut scores, it.scores, it.count);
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
