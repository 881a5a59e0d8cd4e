//! Finds the sketches that lie within reach of others: a k-d tree whose leaves are scanned 64 sketches at a time.

use std::io;

use itertools::Itertools;
use lakepin_segment::vectorised;

use crate::Slot;
use crate::sketch::{AXES, Sketch};

const LANES: usize = 64;
const LEAF_SKETCHES: usize = 8 * LANES;
/// Only these first axes divide the tree.
const BOXED_AXES: usize = 32;
/// A scan asks after so many axes whether any lane is still within reach.
const AXES_A_STEP: usize = 16;

pub struct Tree {
    len: usize,
    /// The least and the greatest coordinates of its sketches.
    bounds: [[f32; BOXED_AXES]; 2],
    shape: BranchShape,
}

enum BranchShape {
    Leaf { blocks: Vec<Box<Block>>, slots: Vec<Slot> },
    Fork { axis: usize, middle: f32, sides: Box<[Tree; 2]> },
}

/// By axis, and then by lane. An empty lane is infinitely far. It stays in the nearest cache while many sketches pass by.
#[repr(align(64))]
struct Block([[f32; LANES]; AXES]);

impl Default for Tree {
    fn default() -> Self {
        let shape = BranchShape::Leaf { blocks: Vec::new(), slots: Vec::new() };
        Self { len: 0, bounds: [[f32::INFINITY; _], [f32::NEG_INFINITY; _]], shape }
    }
}

impl Tree {
    pub fn len(&self) -> usize {
        self.len
    }

    /// A part that outgrows its leaf or becomes lopsided is built again, so the depth stays logarithmic.
    pub fn add(&mut self, sketches: Vec<Sketch>) {
        self.cover(&sketches);
        match &mut self.shape {
            BranchShape::Leaf { blocks, slots } if self.len <= LEAF_SKETCHES => {
                for Sketch { coordinates, slot, .. } in sketches {
                    let (block, lane) = (slots.len() / LANES, slots.len() % LANES);
                    if lane == 0 {
                        blocks.push(Box::new(Block([[f32::INFINITY; _]; _])));
                    }
                    blocks[block].0.iter_mut().zip(coordinates).for_each(|(to, it)| to[lane] = it);
                    slots.push(slot);
                }
            }
            BranchShape::Leaf { .. } => self.build_again(sketches),
            BranchShape::Fork { axis, middle, sides } => {
                let (low, high) =
                    sketches.into_iter().partition(|it| it.coordinates[*axis] < *middle);
                for (side, sketches) in sides.iter_mut().zip::<[Vec<_>; 2]>([low, high]) {
                    if !sketches.is_empty() {
                        side.add(sketches);
                    }
                }
                if sides.iter().any(|side| 8 * side.len < self.len) {
                    self.build_again(Vec::new());
                }
            }
        }
    }

    /// For each of the `sought`, a slot whose vector `is_near` to its own, if the tree has any.
    pub fn find(
        &self,
        sought: &[Sketch],
        mut is_near: impl FnMut(Slot, Slot) -> io::Result<bool>,
    ) -> io::Result<Vec<Option<Slot>>> {
        let mut found = vec![None; sought.len()];
        self.search(sought, &(0..sought.len()).collect_vec(), &mut found, &mut is_near)?;
        Ok(found)
    }

    fn search(
        &self,
        sought: &[Sketch],
        among: &[usize],
        found: &mut [Option<Slot>],
        is_near: &mut impl FnMut(Slot, Slot) -> io::Result<bool>,
    ) -> io::Result<()> {
        let open = among.iter().copied().filter(|&at| found[at].is_none());
        let open = open.filter(|&at| reaches(&sought[at], &self.bounds)).collect_vec();
        match &self.shape {
            _ if open.is_empty() => {}
            BranchShape::Fork { sides, .. } => {
                sides.iter().try_for_each(|side| side.search(sought, &open, found, is_near))?;
            }
            BranchShape::Leaf { blocks, slots } => {
                let mut pairs = Vec::new();
                for (block, slots) in blocks.iter().zip(slots.chunks(LANES)) {
                    within_reach(sought, &open, block, &mut pairs);
                    for (at, lane) in pairs.drain(..) {
                        if found[at].is_none() && is_near(sought[at].slot, slots[lane])? {
                            found[at] = Some(slots[lane]);
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Their reach is lost.
    pub fn into_sketches(self) -> Vec<Sketch> {
        let mut sketches = Vec::with_capacity(self.len);
        self.move_to(&mut sketches);
        sketches
    }

    fn move_to(self, sketches: &mut Vec<Sketch>) {
        match self.shape {
            BranchShape::Fork { sides, .. } => {
                (*sides).into_iter().for_each(|it| it.move_to(sketches))
            }
            BranchShape::Leaf { blocks, slots } => {
                sketches.extend(slots.into_iter().enumerate().map(|(index, slot)| {
                    let coordinates =
                        blocks[index / LANES].0.each_ref().map(|it| it[index % LANES]);
                    Sketch { coordinates, reach: 0.0, slot }
                }));
            }
        }
    }

    fn cover(&mut self, sketches: &[Sketch]) {
        self.len += sketches.len();
        let [least, greatest] = &mut self.bounds;
        for Sketch { coordinates, .. } in sketches {
            for axis in 0..BOXED_AXES {
                least[axis] = least[axis].min(coordinates[axis]);
                greatest[axis] = greatest[axis].max(coordinates[axis]);
            }
        }
    }

    fn build_again(&mut self, mut sketches: Vec<Sketch>) {
        std::mem::take(self).move_to(&mut sketches);
        *self = Self::balanced(sketches);
    }

    fn balanced(mut sketches: Vec<Sketch>) -> Self {
        let (mut tree, half) = (Self::default(), sketches.len() / 2);
        if sketches.len() <= LEAF_SKETCHES {
            tree.add(sketches);
            return tree;
        }
        tree.cover(&sketches);
        let spread = |axis: &usize| {
            let values = sketches.iter().step_by(half / 64).map(|it| it.coordinates[*axis]);
            values.tuple_windows().map(|(a, b)| (a - b).abs()).sum::<f32>().to_bits()
        };
        let axis = (0..BOXED_AXES).max_by_key(spread).unwrap_or_default();
        let by_axis = |a: &Sketch, b: &Sketch| a.coordinates[axis].total_cmp(&b.coordinates[axis]);
        let middle = sketches.select_nth_unstable_by(half, by_axis).1.coordinates[axis];
        let high = sketches.split_off(half);
        sketches.shrink_to_fit();
        let sides = Box::new([sketches, high].map(Self::balanced));
        Self { shape: BranchShape::Fork { axis, middle, sides }, ..tree }
    }
}

vectorised! {
    fn reaches(sketch: &Sketch, [least, greatest]: &[[f32; BOXED_AXES]; 2]) -> bool {
        let mut squares = [0.0; BOXED_AXES];
        for axis in 0..BOXED_AXES {
            let value = sketch.coordinates[axis];
            let gap = (least[axis] - value).max(value - greatest[axis]).max(0.0);
            squares[axis] = gap * gap;
        }
        let quarters: [f32; 8] = std::array::from_fn(|at| {
            (squares[at] + squares[at + 16]) + (squares[at + 8] + squares[at + 24])
        });
        quarters.iter().sum::<f32>() <= sketch.reach
    }
}

vectorised! {
    /// Adds each of those `among` the `sought` with each lane that lies within its reach.
    fn within_reach(sought: &[Sketch], among: &[usize], block: &Block, pairs: &mut Vec<(usize, usize)>) {
        'sought: for &at in among {
            let (Sketch { coordinates, reach, .. }, mut sums) = (&sought[at], [0.0f32; LANES]);
            let steps = coordinates.as_chunks::<AXES_A_STEP>().0;
            for (own, others) in steps.iter().zip(block.0.as_chunks::<AXES_A_STEP>().0) {
                for axis in 0..AXES_A_STEP {
                    for lane in 0..LANES {
                        let gap = others[axis][lane] - own[axis];
                        sums[lane] = gap.mul_add(gap, sums[lane]);
                    }
                }
                // Floats that are not negative order as their bits do, whose least takes no branch.
                if sums.iter().map(|sum| sum.to_bits()).fold(u32::MAX, u32::min) > reach.to_bits() {
                    continue 'sought;
                }
            }
            let sums = std::hint::black_box(sums);
            pairs.extend((0..LANES).filter(|&lane| sums[lane] <= *reach).map(|lane| (at, lane)));
        }
    }
}
