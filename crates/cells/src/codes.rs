//! Codes of points, each relative to what its parent's code says.
//!
//! A group is coded against its region, and an entry against its group. A code holds the signs of the
//! offset, with a factor that makes inner products right on average, after RaBitQ (Gao and Long,
//! SIGMOD 2024). Its bias makes the estimate exact for a query at the parent, so the error shrinks as
//! queries come near. A score is then the parent's plus one sum over signs, for any parent.
//!
//! A first layer has signs for the space's head, which may be all of it. A second layer has a bit for every
//! coordinate: it refines those of the head, and is the sign of any other.

use std::f32::consts::FRAC_2_PI;

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};
use itertools::izip;
use lakepin_segment::vector::kernels::{FlatRows, dot, masked_sums, quantise};
use lakepin_segment::vectorised;

/// So many codes are read at a time.
pub const LANES: usize = 16;

/// The last four words of 16 codes, word by word.
pub type Ends = [[u32; LANES]; 4];

/// A second layer makes two bits of each value. On a bell curve, the best such code splits
/// the magnitudes at this many deviations, and gives the second bit this weight beside the first.
const SPLIT_DEVIATIONS: f32 = 0.98;
pub const SECOND_WEIGHT: f32 = 0.54;
/// A segment has too few cells for an index to need more bits.
const CELL_BITS: u32 = 23;
const RADII_SHIFT: u32 = CELL_BITS + 1;
/// The ratio of a cell's radii is coded in so many steps for each doubling.
const RADIUS_STEPS: f32 = 16.0;

/// What follows the signs of a first layer.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct First {
    /// The upper halves of two floats: what a set bit stands for, and the radius.
    pub factor_and_radius: u32,
    pub bias: f32,
}

/// What follows the signs of a second layer. Its factor and bias are for both layers.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Second {
    pub factor: f32,
    pub bias: f32,
    /// The number of an entry's segment in the shard.
    pub segment: u32,
    /// The cell's index in that segment, a bit for whether it [is mixed](Second::is_mixed), and
    /// in the top byte the code of its [`Second::radii`].
    cell_and_radii: u32,
}

impl Second {
    /// The word that names a `cell` whose rows have a `typical` and an `outer` radius.
    pub fn word(cell: u32, [typical, outer]: [f32; 2], is_mixed: bool) -> u32 {
        let steps = (RADIUS_STEPS * (outer / typical).log2()).ceil() as u8;
        cell | u32::from(is_mixed) << CELL_BITS | u32::from(steps.saturating_add(1)) << RADII_SHIFT
    }

    #[inline(always)]
    pub fn cell(self) -> u32 {
        self.cell_and_radii % (1 << CELL_BITS)
    }

    /// Whether the cell [is mixed](lakepin_segment::vector::VectorPart::is_mixed).
    pub fn is_mixed(self) -> bool {
        self.cell_and_radii >> CELL_BITS & 1 == 1
    }

    /// The typical and the outer radius of a cell whose first layer has this `radius`, which is the outer one
    /// under dot. Format 3 has no code for them, so the other is guessed on the wide side.
    pub fn radii(self, radius: f32, is_dot: bool) -> [f32; 2] {
        let ratio = match self.cell_and_radii >> RADII_SHIFT {
            0 if is_dot => 1.0,
            0 => std::f32::consts::SQRT_2,
            code => ((code - 1) as f32 / RADIUS_STEPS).exp2(),
        };
        if is_dot { [radius / ratio, radius] } else { [radius, radius * ratio] }
    }

    #[inline(always)]
    pub fn of_lane(ends: &Ends, lane: usize) -> Self {
        let (factor, bias) = (f32::from_bits(ends[0][lane]), f32::from_bits(ends[1][lane]));
        Self { factor, bias, segment: ends[2][lane], cell_and_radii: ends[3][lane] }
    }
}

impl First {
    #[inline(always)]
    pub fn of_lane(ends: &Ends, lane: usize) -> Self {
        Self { factor_and_radius: ends[2][lane], bias: f32::from_bits(ends[3][lane]) }
    }

    #[inline(always)]
    pub fn factor(self) -> f32 {
        f32::from_bits(self.factor_and_radius << 16)
    }

    #[inline(always)]
    pub fn radius(self) -> f32 {
        f32::from_bits(self.factor_and_radius & 0xFFFF_0000)
    }
}

/// The upper 16 bits of `value`, rounded.
pub fn upper_half(value: f32) -> u32 {
    (value.to_bits() + 0x8000) >> 16
}

/// The length of a code of `width` signs that ends in a `T`.
pub fn code_bytes<T>(width: usize) -> usize {
    width / 8 + size_of::<T>()
}

/// One layer of some codes.
#[derive(Clone, Copy)]
pub struct Layer<'a> {
    pub rows: FlatRows<'a>,
    /// How many each has.
    pub signs: usize,
}

impl<'a> Layer<'a> {
    /// So many `codes` that end in a `T`.
    pub fn new<T>(bytes: &'a [u8], codes: u32) -> Self {
        let stride = bytes.len() / codes.max(1) as usize;
        Self { rows: FlatRows { bytes, stride }, signs: 8 * stride.saturating_sub(size_of::<T>()) }
    }

    /// Whether it is so many whole `codes`, whose signs fit a space of this `width`.
    pub fn is_valid(self, codes: u32, width: usize) -> bool {
        self.rows.bytes.len() == codes as usize * self.rows.stride
            && (codes == 0 || (64..=width).contains(&self.signs) && self.signs.is_multiple_of(64))
    }
}

/// Both layers of so many `codes`.
pub fn layers(bytes: &[impl AsRef<[u8]>; 2], codes: u32) -> [Layer<'_>; 2] {
    [Layer::new::<First>(bytes[0].as_ref(), codes), Layer::new::<Second>(bytes[1].as_ref(), codes)]
}

/// The numbers that end a `code`.
#[inline(always)]
pub fn end_of<T: Pod>(code: &[u8]) -> T {
    pod_read_unaligned(&code[code.len() - size_of::<T>()..])
}

/// A point as its own and its ancestors' codes describe it.
#[derive(Clone)]
pub struct Anchor<'a> {
    pub point: Vec<f32>,
    head: usize,
    /// Under dot, the direction of the table's centre, along which scores are exact.
    axis: Option<&'a [f32]>,
    /// The score that the codes give it for a query at `point`, or under dot along `axis`.
    score: f32,
}

impl<'a> Anchor<'a> {
    /// A `point` that is known exactly.
    pub fn exact(point: Vec<f32>, head: usize, axis: Option<&'a [f32]>) -> Self {
        let score = axis.map_or(0.0, |axis| -dot(axis, &point) as f32);
        Self { point, head, axis, score }
    }

    /// The child that has these `layers`.
    pub fn child(&self, layers: [&[u8]; 2]) -> Self {
        let Second { factor, bias, .. } = end_of(layers[1]);
        let mut step = vec![0.0; self.point.len()];
        add_signs(layers[0], factor, &mut step[..self.head]);
        add_signs(layers[1], SECOND_WEIGHT * factor, &mut step);
        let score = match self.axis {
            Some(_) => self.score + bias,
            None => {
                let moved = 2.0 * dot(&self.point, &step) + dot(&step, &step);
                self.score + bias - moved as f32
            }
        };
        step.iter_mut().zip(&self.point).for_each(|(step, value)| *step += value);
        Self { point: step, score, ..*self }
    }

    /// About how far the `picks` among its children's `layers` lie from a `point`, squared, also under dot.
    pub fn squared_distances(&self, layers: [Layer; 2], picks: &[u32], point: &[f32]) -> Vec<f32> {
        let (arm, mut bytes) = (self.offset_of(point), vec![0; point.len()]);
        let (step, squared_arm) = (quantise(&arm, &mut bytes).step, dot(&arm, &arm) as f32);
        let [coarse, fine] = layers.map(|layer| {
            let (bytes, mut sums) = (&bytes[..layer.signs], vec![0; picks.len()]);
            masked_sums(bytes, layer.rows, picks, &mut sums);
            let all: i32 = bytes.iter().map(|byte| i32::from(*byte)).sum();
            sums.into_iter().map(move |set| (2 * set - all) as f32 * step)
        });
        let distances = izip!(picks, coarse, fine).map(|(pick, coarse, fine)| {
            let [first, second] = layers.map(|layer| layer.rows.get(*pick));
            let squared_offset =
                FRAC_2_PI * self.head as f32 * end_of::<First>(first).factor().powi(2);
            let product = end_of::<Second>(second).factor * (coarse + SECOND_WEIGHT * fine);
            squared_arm + squared_offset - 2.0 * product
        });
        distances.collect()
    }

    /// Under dot, its distance from the point that lies so far `along` the axis.
    pub fn length_from(&self, along: f64) -> f32 {
        let coded = self.axis.map_or(0.0, |axis| dot(axis, &self.point));
        let aside = dot(&self.point, &self.point) - coded * coded;
        (aside.max(0.0) + (f64::from(self.score) + along).powi(2)).sqrt() as f32
    }

    /// Appends the first layer of a child at `point`, and returns its squared offset.
    pub fn encode_first(&self, point: &[f32], radius: f32, out: &mut Vec<u8>) -> f32 {
        let offset = self.offset_of(point);
        let shape = self.head_signs(&offset);
        let factor = upper_half(unbiased_factor(&offset, &shape));
        let bias = self.bias(point, &offset, &shape, f32::from_bits(factor << 16));
        put_signs(&shape[..self.head], out);
        out.extend(bytes_of(&First { factor_and_radius: upper_half(radius) << 16 | factor, bias }));
        dot(&offset, &offset) as f32
    }

    /// Appends the second layer of a child at `point`.
    pub fn encode_second(
        &self,
        point: &[f32],
        [segment, cell_and_radii]: [u32; 2],
        out: &mut Vec<u8>,
    ) {
        let offset = self.offset_of(point);
        let (head, signs) = (&offset[..self.head], self.head_signs(&offset));
        let split = SPLIT_DEVIATIONS * (dot(head, head) / head.len() as f64).sqrt() as f32;
        let rest: Vec<_> = offset.iter().zip(&signs).map(|(it, sign)| it - split * sign).collect();
        let both = |(sign, rest): (&f32, &f32)| sign + SECOND_WEIGHT.copysign(*rest);
        let shape: Vec<f32> = signs.iter().zip(&rest).map(both).collect();
        let factor = unbiased_factor(&offset, &shape);
        let bias = self.bias(point, &offset, &shape, factor);
        put_signs(&rest, out);
        out.extend(bytes_of(&Second { factor, bias, segment, cell_and_radii }));
    }

    /// The signs of the head of an `offset`, and then zeros.
    fn head_signs(&self, offset: &[f32]) -> Vec<f32> {
        let mut signs: Vec<_> = offset[..self.head].iter().map(|it| 1f32.copysign(*it)).collect();
        signs.resize(offset.len(), 0.0);
        signs
    }

    fn offset_of(&self, point: &[f32]) -> Vec<f32> {
        point.iter().zip(&self.point).map(|(value, own)| value - own).collect()
    }

    fn bias(&self, point: &[f32], offset: &[f32], shape: &[f32], factor: f32) -> f32 {
        let wanted = match self.axis {
            Some(axis) => -dot(axis, point),
            None => dot(offset, offset) + 2.0 * f64::from(factor) * dot(&self.point, shape),
        };
        wanted as f32 - self.score
    }
}

/// What `shape` is multiplied by to differ from `offset` only at right angles to it.
fn unbiased_factor(offset: &[f32], shape: &[f32]) -> f32 {
    (dot(offset, offset) / dot(offset, shape).max(1e-30)) as f32
}

vectorised! {
    /// Appends a bit for each of `values`, which is set for a positive sign.
    pub fn put_signs(values: &[f32], out: &mut Vec<u8>) {
        for some in values.as_chunks::<32>().0 {
            out.extend((!lakepin_segment::vector::kernels::sign_bits(some)).to_le_bytes());
        }
    }
}

vectorised! {
    fn add_signs(signs: &[u8], factor: f32, values: &mut [f32]) {
        for (eight, byte) in values.as_chunks_mut::<8>().0.iter_mut().zip(signs) {
            *eight = std::array::from_fn(|bit| eight[bit] + if byte >> bit & 1 == 1 { factor } else { -factor });
        }
    }
}
