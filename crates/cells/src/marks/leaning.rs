//! How far the rows of each mark lean from their cell towards some centres.
//!
//! The way from a centroid to a centre is split as a stretch's is, into a multiple of the centroid and a residual.
//! A mark has the first exactly, and its signs tell how far it follows the second. Lengths are whitened, so the axes
//! along which all frames drift count for little.

use std::f32::consts::FRAC_2_PI;

use itertools::izip;
use lakepin_segment::vector::kernels::dot;

use super::aim::Rounded;
use super::lists::MarkLists;
use super::marking::Marking;
use super::whitening::Matrix;
use crate::axes::{add, minus};
use crate::space::Space;

/// That of one stretch, towards the centre for which it is greatest.
#[derive(Clone, Copy)]
pub struct Lean {
    /// The number of its mark.
    pub number: u32,
    /// How much nearer to the centre it comes.
    pub way: f32,
    /// The same if it lay on the other side of its centroid. Chance makes either as likely.
    pub mirrored: f32,
    /// How much each unit of the way lessens its squared distance from the centre.
    pub worth: f32,
    /// The squared length of its centroid.
    pub squared_length: f32,
}

/// A point, and the same when it is whitened.
struct Place {
    point: Vec<f32>,
    whitened: Vec<f32>,
}

impl Place {
    fn new(point: Vec<f32>, whitens: &Matrix) -> Self {
        Self { whitened: whitens.times(&point, 1.0), point }
    }

    fn minus(&self, other: &Self) -> Self {
        let whitened = minus(&self.whitened, &other.whitened);
        Self { point: minus(&self.point, &other.point), whitened }
    }
}

/// Measures the marks of one shard.
pub struct Gauge<'a> {
    lists: &'a MarkLists,
    whitens: Matrix,
    /// The share of a squared length that whitening keeps.
    kept: f32,
    zero: Place,
    centres: Vec<Place>,
    /// The numbers of the stretches' marks, entry after entry, and where each entry's start.
    numbers: Vec<u32>,
    starts: Vec<usize>,
    leans: Vec<Lean>,
}

/// A gauge's starts and numbers.
fn stretches(lists: &MarkLists, place: usize, entries: u32) -> (Vec<usize>, Vec<u32>) {
    let own = (0..).zip(lists.tails()).filter_map(|(number, tail)| {
        let entry = tail.entry().wrapping_sub(lists.first_entries[place]);
        (entry < entries && tail.is_of_stretch()).then_some((entry as usize, number))
    });
    let (mut starts, mut end) = (vec![0; entries as usize + 1], 0);
    own.clone().for_each(|(entry, _)| starts[entry] += 1);
    for start in &mut starts {
        end += *start;
        *start = end;
    }
    let mut numbers = vec![0; end];
    for (entry, number) in own {
        starts[entry] -= 1;
        numbers[starts[entry]] = number;
    }
    (starts, numbers)
}

impl<'a> Gauge<'a> {
    /// One for a shard of so many `entries`, which has this `place` in some `lists`.
    pub fn new(
        space: &Space,
        Marking { whitening, .. }: &Marking,
        (lists, place): (&'a MarkLists, usize),
        entries: u32,
    ) -> Self {
        let (whitens, (starts, numbers)) =
            (whitening.of_points(space), stretches(lists, place, entries));
        let zero = Place::new(space.point(vec![0.0; space.width()]), &whitens);
        let (centres, leans) = (Vec::new(), Vec::with_capacity(numbers.len()));
        Self { lists, whitens, kept: whitening.kept, zero, centres, numbers, starts, leans }
    }

    /// Takes the points of the `centres` that count for the next entries.
    pub fn aim_at(&mut self, centres: Vec<Vec<f32>>) {
        self.centres = centres.into_iter().map(|it| Place::new(it, &self.whitens)).collect();
    }

    /// The leans of all that it has measured. A centroid that is its only centre has no way there.
    pub fn finish(mut self) -> Vec<Lean> {
        self.leans.retain(|it| it.way > f32::MIN);
        self.leans
    }

    /// Measures the stretches of an `entry`, which has the point of this `centroid`.
    pub fn measure(&mut self, entry: u32, centroid: impl FnOnce() -> Vec<f32>) {
        let Self { zero, centres, starts, leans, .. } = self;
        let numbers = &self.numbers[starts[entry as usize]..starts[entry as usize + 1]];
        if numbers.is_empty() {
            return;
        }
        let centroid = &Place::new(centroid(), &self.whitens);
        let (whole, first) = (centroid.minus(zero), leans.len());
        let squared_length = (dot(&whole.point, &whole.point) as f32).max(f32::MIN_POSITIVE);
        let (way, mirrored, worth) = (f32::MIN, f32::MIN, 0.0);
        let none = |&number| Lean { number, way, mirrored, worth, squared_length };
        leans.extend(numbers.iter().map(none));
        let (of_along, of_step) = (self.kept * squared_length, FRAC_2_PI * self.lists.axes as f32);
        for centre in centres.iter() {
            let Place { point, mut whitened } = centre.minus(centroid);
            let along = (dot(&point, &whole.point) as f32 / squared_length).clamp(-1.0, 1.0);
            add(&mut whitened, -along, &whole.whitened);
            let length = (dot(&whitened, &whitened) as f32 + along * along * of_along).sqrt();
            let worth = 2.0 * dot(&point, &point) as f32 / length;
            // Among rows of one length, any residual makes the centroid fainter. So that part of the way is not
            // mirrored, unless it is the greater.
            let turned = if 2.0 * along * along * of_along > length * length { -1.0 } else { 1.0 };
            let products = Rounded::new(&whitened).products(self.lists.signs(), numbers);
            for (lean, product) in izip!(&mut leans[first..], products) {
                let tail = self.lists.tails()[lean.number as usize];
                let (step, own) = (tail.step.get().abs(), tail.along.get());
                let [aside, inwards] = [step * product / length, own * along * of_along / length];
                let astray = (step * step * of_step + own * own * of_along) / (2.0 * length);
                if aside + inwards - astray > lean.way {
                    (lean.way, lean.worth) = (aside + inwards - astray, worth);
                }
                lean.mirrored = lean.mirrored.max(turned * inwards - aside - astray);
            }
        }
    }
}
