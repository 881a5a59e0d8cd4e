//! Finds a tree in a sample of a table's cells.
//!
//! Regions come from plain k-means. Groups come from k-means too, with two changes. Each round looks at
//! other points, since in many dimensions a point otherwise stays with the mean that it helped to make.
//! And each round drops the groups that drew next to nothing, and founds new ones where points fit
//! badly, since k-means alone never moves a mean from one cluster to another.

use fastrand::Rng;
use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};
use lakepin_segment::vector::kernels::{add_bytes, dot, quantise};
use lakepin_segment::vector::{CellOutline, Effort, Metric, Moments, VectorPart};
use rayon::prelude::*;

use crate::axes::Axes;
use crate::direction::direction;
use crate::marks::Outlines;
use crate::space::{FrameOfReference, Space};
use crate::tree::{Coded, Habits, Mean, Points, RegionGroups, Tree};

pub(crate) const ENTRIES_A_GROUP: u64 = 96;
pub(crate) const ROUNDS: usize = 6;
/// A round looks at this many points for each group.
pub(crate) const POINTS_A_GROUP: usize = 12;
const POINTS_A_REGION: usize = 64;
/// A mean counts as so many points beside those that it draws, which damps the noise of a few.
pub(crate) const INERTIA: f32 = 2.0;
/// A point's chance to found a group grows with its squared distance from its own, up to so many times the
/// usual one, by this power. In many dimensions distances differ little, and the farthest points are alone.
const FOUNDING_MISFIT: (f32, i32) = (2.0, 6);
const RESIDUALS: usize = 256;
/// So many of the entries count as outliers for their distance from their groups.
const OUTLYING_SHARE: f64 = 0.03;

/// Gathers a sample of cells, and makes a [`Tree`] of it.
pub struct Trainer {
    field: i32,
    metric: Metric,
    dimensions: usize,
    /// The centre and the typical length of each sampled part.
    parts: Vec<(Vec<f32>, f32)>,
    /// The part and the step of each sampled cell, and all their centroids as their parts store them.
    cells: Vec<(u32, f32)>,
    centroids: Vec<i8>,
    residuals: Vec<Vec<f32>>,
    outlines: Outlines,
    moments: Moments,
    effort: Effort,
    /// The sums of the cells' rows, and of their squares.
    rows: [f64; 2],
    rng: Rng,
}

impl Trainer {
    /// A trainer for a column whose vectors have so many `dimensions`.
    pub fn new(field: i32, metric: Metric, dimensions: usize) -> Self {
        let (parts, cells, centroids, residuals, moments, effort, rows) = Default::default();
        let rng = Rng::with_seed(0);
        Self {
            field,
            metric,
            dimensions,
            parts,
            cells,
            centroids,
            residuals,
            outlines: Outlines::default(),
            moments,
            effort,
            rows,
            rng,
        }
    }

    /// How many of a table's `cells` are worth sampling. Each takes about a byte a dimension.
    pub fn wanted_cells(cells: u64) -> u64 {
        (3 * POINTS_A_GROUP as u64 * cells / ENTRIES_A_GROUP).max(cells.min(1 << 16))
    }

    /// Adds a `share` of the cells of one of the `parts` that are sampled. Takes one wave.
    pub fn add(
        &mut self,
        reads: &Reads,
        (object, part): (ObjectId, &VectorPart),
        share: f64,
        parts: usize,
    ) -> Result<()> {
        if part.dimensions() != Some(self.dimensions) {
            return Ok(());
        }
        let wanted = self.wanted_residuals(parts);
        let at = |index| (index as f64 + 0.5) / wanted as f64;
        let residuals = all((0..wanted).map(|index| part.residual(reads, object, at(index))));
        let outline = |cell| part.outline(reads, object, cell);
        let (outlines, residuals) = (all(Outlines::wanted(part, parts).map(outline))?, residuals?);
        outlines.into_iter().for_each(|outline| self.add_outline(outline));
        self.add_with(part, residuals, share);
        Ok(())
    }

    /// Adds a cell to those that show how marks are to be made. Without any, the tree has no marks.
    pub fn add_outline(&mut self, outline: CellOutline) {
        self.outlines.add(outline);
    }

    /// How many rows' residuals it wants of the next of so many `parts`.
    pub fn wanted_residuals(&self, parts: usize) -> usize {
        RESIDUALS.div_ceil(parts).min(RESIDUALS.saturating_sub(self.residuals.len()))
    }

    /// Adds a `share` of the cells of a `part` that has the right dimensions, and some of its `residuals`.
    pub fn add_with(&mut self, part: &VectorPart, residuals: Vec<Vec<f32>>, share: f64) {
        self.residuals.extend(residuals);
        for cell in 0..part.cells() as u32 {
            let rows = f64::from(part.cell_rows(cell));
            self.rows = [self.rows[0] + rows, self.rows[1] + rows * rows];
            if self.cells.is_empty() || self.rng.f64() < share {
                let (centroid, step) = part.centroid(cell);
                self.cells.push((self.parts.len() as u32, step));
                self.centroids.extend_from_slice(centroid);
            }
        }
        self.parts.push((part.centre().to_vec(), part.typical_length()));
        self.moments.add_part(part);
        self.effort += Effort::of_all(part);
    }

    /// About how many cells a table of so many `rows` has.
    fn cells_of(&self, rows: u64) -> u64 {
        (self.effort.cells as f64 * rows as f64 / self.rows[0]).ceil() as u64
    }

    /// About how many marks it has.
    pub fn marks_of(&self, rows: u64) -> u64 {
        (self.cells_of(rows) as f64 * self.outlines.marks_a_cell()) as u64
    }

    pub(crate) fn width(&self) -> Option<usize> {
        Some(self.parts.first()?.0.len())
    }

    pub(crate) fn wanted_groups(&self, rows: u64) -> usize {
        self.cells_of(rows).div_ceil(ENTRIES_A_GROUP) as usize
    }

    /// How many groups the sample is enough for.
    pub(crate) fn most_groups(&self) -> usize {
        self.cells.len().div_ceil(POINTS_A_GROUP)
    }

    /// The tree for a table of so many `rows`, unless no part had a vector of the right length. Its
    /// groups are dealt to so many `stripes`.
    pub fn finish(mut self, rows: u64, stripes: u32) -> Option<Tree> {
        let mut space = self.space()?;
        let wanted = self.wanted_groups(rows).min(self.most_groups()).max(1);
        let count = ((2.0 * (self.wanted_groups(rows) as f64).sqrt()) as usize).clamp(1, wanted);
        let mut order = (0..self.cells.len()).collect_vec();
        self.rng.shuffle(&mut order);
        self.move_into(&mut space, &order);
        let point = |index: usize| self.point(order[index % order.len()]);
        let (regions, means, mut offsets) =
            cluster(&point, order.len(), [count, wanted], space.head());

        let coded = Coded::new(&regions, &means, space.head(), space.axis());
        let (groups, _) = RegionGroups::new(regions, &[coded], stripes);
        let [usual_offset, outlying_offset] = usual_and_outlying(&mut offsets);
        let habits = Habits {
            residuals: Points::new(&self.residuals),
            cell_rows: (self.rows[1] / self.rows[0]) as f32,
            usual_offset,
            outlying_offset,
            spread: self.moments.spread(),
            effort: self.effort.times((self.effort.cells as f64).recip()),
        };
        let tree = Tree {
            field: self.field,
            dimensions: self.dimensions,
            stripes,
            space,
            groups,
            habits,
            marking: None,
        };
        let marking = self.outlines.finish(&tree.space, stripes, &|it| tree.nearest_centre(it));
        Some(Tree { marking, ..tree })
    }

    /// Medians keep a few wild parts from deciding it.
    fn space(&self) -> Option<Space> {
        let width = self.parts.first()?.0.len();
        let middle = |mut values: Vec<f32>| quantile(&mut values, 0.5);
        let centre =
            (0..width).map(|axis| middle(self.parts.iter().map(|it| it.0[axis]).collect()));
        let centre = centre.collect_vec();
        let reach = |(own, length): &(Vec<f32>, f32)| {
            let gap = own.iter().zip(&centre).map(|(own, centre)| own - centre).collect_vec();
            dot(&gap, &gap).sqrt() as f32 + length
        };
        let unit = middle(self.parts.iter().map(reach).collect());
        let frame = if self.metric == Metric::Dot {
            FrameOfReference::Dot(direction(&centre))
        } else {
            FrameOfReference::Plain
        };
        Some(Space { centre, unit: unit.into(), frame })
    }

    /// Gives the sample the coordinates of `space`, and that the principal axes of its first cells in this
    /// `order`, if they are worth having.
    fn move_into(&mut self, space: &mut Space, order: &[usize]) {
        self.parts.iter_mut().for_each(|(centre, _)| *centre = space.point(std::mem::take(centre)));
        self.cells.iter_mut().for_each(|(_, step)| *step = space.length(*step));
        self.residuals.iter_mut().for_each(|residual| *residual = direction(residual));
        if space.axis().is_some() || !Axes::may_suit(space.width()) {
            return;
        }
        // As floats, these take half as much memory as the whole sample.
        let points = order[..order.len() / 8].iter().map(|cell| self.point(*cell));
        let Some(axes) = Axes::of(points) else { return };
        let centres = self.parts.iter_mut().map(|(centre, _)| centre);
        centres.chain(&mut self.residuals).for_each(|vector| axes.turn(vector));
        let centroids = self.centroids.par_chunks_mut(space.width());
        centroids.zip(&mut self.cells).for_each(|(bytes, (_, step))| {
            let mut centroid = vec![0.0; bytes.len()];
            add_bytes(&mut centroid, bytes, *step);
            axes.turn(&mut centroid);
            *step = quantise(&centroid, bytes).step;
        });
        space.frame = FrameOfReference::Principal(axes);
    }

    fn point(&self, cell: usize) -> Vec<f32> {
        let (part, step) = self.cells[cell];
        let mut point = self.parts[part as usize].0.clone();
        let width = point.len();
        add_bytes(&mut point, &self.centroids[cell * width..][..width], step);
        point
    }
}

/// Those two of the squared distances of some points from their groups.
pub(crate) fn usual_and_outlying(offsets: &mut [f32]) -> [f32; 2] {
    [0.5, 1.0 - OUTLYING_SHARE].map(|share| quantile(offsets, share))
}

fn quantile(values: &mut [f32], share: f64) -> f32 {
    let rank = ((values.len() - 1) as f64 * share) as usize;
    *values.select_nth_unstable_by(rank, f32::total_cmp).1
}

type TrainingSample<'a> = dyn Fn(usize) -> Vec<f32> + Sync + 'a;

/// About `count` regions and `wanted` means for a `sample` of so many `points`, which repeats beyond them.
/// Also returns the squared distances of some points from their groups.
fn cluster(
    sample: &TrainingSample,
    points: usize,
    [count, wanted]: [usize; 2],
    head: usize,
) -> (Points, Vec<Mean>, Vec<f32>) {
    let few = (0..points.min(POINTS_A_REGION * count))
        .map(|index| Mean { point: sample(index), radius: 0.0 });
    let few = few.collect_vec();
    let mut regions = Points::new(few[..count].iter().map(|mean| &mean.point));
    for _ in 0..ROUNDS {
        regions = moved_regions(&regions, &few);
    }
    let seed = |index| {
        let point = sample(index);
        let home = regions.get(regions.nearest(&point));
        Mean { point: halfway(point, &home), radius: 0.0 }
    };
    let mut means: Vec<Mean> = (0..wanted).into_par_iter().map(seed).collect();
    let (each, mut offsets) = (points.min((POINTS_A_GROUP * wanted).max(1 << 15)), Vec::new());
    for round in 0..ROUNDS {
        let first = wanted + round * each;
        let room = if round + 1 < ROUNDS { wanted } else { 0 };
        // Before the means have moved, all points fit badly.
        let usual = if round == 0 { f32::MAX } else { quantile(&mut offsets, 0.5) };
        (means, offsets) = moved_means(
            &regions,
            &means,
            &|index| sample(first + index),
            each,
            (room, usual, head),
        );
        regions = moved_regions(&regions, &means);
    }
    // A region without a group would be of no use to the points that are nearest to it.
    let used = regions.homes(&means).into_iter().sorted_unstable().dedup();
    (Points::new(used.map(|region| regions.get(region))), means, offsets)
}

fn halfway(mut point: Vec<f32>, other: &[f32]) -> Vec<f32> {
    point.iter_mut().zip(other).for_each(|(value, other)| *value = (*value + other) / 2.0);
    point
}

/// The mean of `points`, among which `old` counts as `inertia` of them.
fn mean_of(old: &[f32], inertia: f32, points: impl Iterator<Item = impl AsRef<[f32]>>) -> Vec<f32> {
    let (mut sum, mut count) = (old.iter().map(|value| value * inertia).collect_vec(), inertia);
    for point in points {
        sum.iter_mut().zip(point.as_ref()).for_each(|(sum, value)| *sum += value);
        count += 1.0;
    }
    sum.iter().map(|sum| sum / count).collect()
}

fn members_by(homes: impl Iterator<Item = usize>, count: usize) -> Vec<Vec<usize>> {
    let mut members = vec![Vec::new(); count];
    homes.enumerate().for_each(|(member, home)| members[home].push(member));
    members
}

fn moved_regions(regions: &Points, means: &[Mean]) -> Points {
    let members = members_by(regions.homes(means).into_iter(), regions.len());
    Points::new(members.iter().enumerate().map(|(region, members)| {
        mean_of(&regions.get(region), INERTIA, members.iter().map(|member| &means[*member].point))
    }))
}

/// One round over so many `points`. New means are founded while there are fewer than `room`. Also
/// returns the points' squared distances from the old means. The last round's median was `usual`.
fn moved_means(
    regions: &Points,
    means: &[Mean],
    sample: &TrainingSample,
    points: usize,
    (room, usual, head): (usize, f32, usize),
) -> (Vec<Mean>, Vec<f32>) {
    let (groups, mean_of_group) =
        RegionGroups::new(regions.clone(), &[Coded::new(regions, means, head, None)], 1);
    let assign = |index| {
        let (distance, group) = groups.nearest(&sample(index), usual);
        (distance.max(0.0), mean_of_group[group as usize])
    };
    let (offsets, homes): (Vec<f32>, Vec<usize>) = (0..points).into_par_iter().map(assign).unzip();
    (next_means(means, sample, &homes, &offsets, (room, INERTIA)), offsets)
}

/// What becomes of `means`, given each point's home among them and its squared offset from that.
pub(crate) fn next_means(
    means: &[Mean],
    sample: &TrainingSample,
    homes: &[usize],
    offsets: &[f32],
    (room, inertia): (usize, f32),
) -> Vec<Mean> {
    let (points, members) = (homes.len(), members_by(homes.iter().copied(), means.len()));
    let usual = quantile(&mut offsets.to_vec(), 0.5);
    let moved = |(old, members): (&Mean, &Vec<usize>)| {
        let squares: f32 = members.iter().map(|member| offsets[*member]).sum();
        let radius = ((squares + INERTIA * usual) / (members.len() as f32 + INERTIA)).sqrt();
        Mean {
            point: mean_of(&old.point, inertia, members.iter().map(|member| sample(*member))),
            radius,
        }
    };
    let least = points / means.len() / 6;
    let kept = means.par_iter().zip(&members).filter(|(_, members)| members.len() > least);
    let mut next: Vec<Mean> = kept.map(moved).collect();

    let founded = room.saturating_sub(next.len()).min(room.div_ceil(4));
    let mut rng = Rng::with_seed(next.len() as u64);
    let ticket = |index: usize| {
        let misfit = (offsets[index] / usual.max(f32::MIN_POSITIVE)).min(FOUNDING_MISFIT.0);
        let misfit = f64::from(misfit).powi(FOUNDING_MISFIT.1) * members[homes[index]].len() as f64;
        (-rng.f64().ln() / misfit, index)
    };
    let founders =
        (0..points).map(ticket).k_smallest_relaxed_by(founded, |a, b| a.0.total_cmp(&b.0));
    next.extend(founders.map(|(_, index)| Mean {
        point: halfway(sample(index), &means[homes[index]].point),
        radius: usual.sqrt(),
    }));
    next
}
