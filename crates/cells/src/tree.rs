//! The tree of regions and groups, which all shards share.

use std::ops::Range;

use bytes::Bytes;
use itertools::{Itertools, izip};
use lakepin_blocks::{
    Block, Error, ObjectKind, ObjectRef, ObjectWriter, Reads, Result, all, from_bytes,
};
use lakepin_segment::Segment;
use lakepin_segment::vector::kernels::{FlatRows, add_bytes, byte_products, dot, quantise};
use lakepin_segment::vector::{Effort, Spread, VectorPart};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::arrays;
use crate::codes::{Anchor, First, Layer, Second, code_bytes, end_of};
use crate::lanes::probe::{CodeProbe, ones};
use crate::lanes::{Lanes, with_lanes};
use crate::marks::Marking;
use crate::picks::{Picks, ScoredPicks};
use crate::ranks::last_places;
use crate::space::Space;

/// A point looks for its group in the nearest regions, and in more while it fits badly: if its squared
/// distance is over so many times the usual one.
const PROBED_REGIONS: [usize; 3] = [8, 32, 128];
const MISFIT: f32 = 1.4;
/// A probe's squared error does no harm up to this share of its squared distance from the regions.
const HARMLESS_ROUNDING: f32 = 0.003;

/// Points at one byte a value.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Points {
    bytes: Vec<u8>,
    steps: Vec<f32>,
    squared_lengths: Vec<f32>,
}

impl Points {
    pub fn new(points: impl IntoIterator<Item = impl AsRef<[f32]>>) -> Self {
        let mut all = Self::default();
        points.into_iter().for_each(|point| all.push(point.as_ref()));
        all
    }

    pub fn push(&mut self, point: &[f32]) {
        let start = self.bytes.len();
        self.bytes.resize(start + point.len(), 0);
        let rounded = quantise(point, bytemuck::cast_slice_mut(&mut self.bytes[start..]));
        self.steps.push(rounded.step);
        self.squared_lengths.push(rounded.sum_of_squares as f32 * rounded.step * rounded.step);
    }

    pub fn len(&self) -> usize {
        self.steps.len()
    }

    fn rows(&self) -> FlatRows<'_> {
        FlatRows { bytes: &self.bytes, stride: self.bytes.len() / self.len().max(1) }
    }

    pub fn get(&self, index: usize) -> Vec<f32> {
        let bytes = self.rows().get(index as u32);
        let mut point = vec![0.0; bytes.len()];
        add_bytes(&mut point, bytemuck::cast_slice(bytes), self.steps[index]);
        point
    }

    /// The inner product of each with `probe`.
    pub fn products(&self, probe: &CodeProbe) -> Vec<f32> {
        let (picks, mut sums) = ((0..self.len() as u32).collect_vec(), vec![0; self.len()]);
        let mut products = vec![0.0; self.len()];
        for pass in &probe.passes {
            byte_products(&pass.bytes, self.rows(), &picks, &mut sums);
            for (product, sum, step) in izip!(&mut products, &sums, &self.steps) {
                *product += *sum as f32 * step * pass.step;
            }
        }
        products
    }

    /// A probe for `point`, and the squared distance of each from it.
    ///
    /// Where one axis dwarfs the others, the probe's rounding is far beside the distances of near
    /// points, and it keeps what that left.
    pub fn distances(&self, point: &[f32]) -> (CodeProbe, Vec<f32>) {
        let measured = |probe: CodeProbe| {
            let mut distances = self.products(&probe);
            for (product, squared) in distances.iter_mut().zip(&self.squared_lengths) {
                *product = probe.squared_length + squared - 2.0 * *product;
            }
            (probe, distances)
        };
        let (probe, distances) = measured(CodeProbe::new(point, None));
        let least = probe.squared_error() / HARMLESS_ROUNDING;
        match distances.iter().any(|distance| *distance < least) {
            true => measured(CodeProbe::with_rest(point)),
            false => (probe, distances),
        }
    }

    /// The index of the one that is nearest to `point`.
    pub fn nearest(&self, point: &[f32]) -> usize {
        self.distances(point).1.into_iter().position_min_by(f32::total_cmp).unwrap_or(0)
    }

    /// The same for each of some `means`.
    pub fn homes(&self, means: &[Mean]) -> Vec<usize> {
        means.par_iter().map(|mean| self.nearest(&mean.point)).collect()
    }

    fn has_width(&self, width: usize) -> bool {
        self.bytes.len() == width * self.len() && self.squared_lengths.len() == self.len()
    }
}

/// Regions and their groups.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RegionGroups {
    pub regions: Points,
    /// The first group of each region in each stripe, stripe after stripe, and then the end.
    starts: Vec<u32>,
    /// Both layers of the groups' codes for distances, by which entries are assigned.
    by_distance: [Bytes; 2],
    /// Under dot, those of their codes for inner products. Only the biases differ.
    by_product: Option<[Bytes; 2]>,
}

/// A group's mean, with its members' usual distance from it.
pub(crate) struct Mean {
    pub point: Vec<f32>,
    pub radius: f32,
}

/// Some groups' codes, in any order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Coded {
    /// The region of each.
    homes: Vec<usize>,
    /// Both layers for distances, and under dot then those for inner products.
    layers: Vec<Bytes>,
}

impl Coded {
    /// Codes each of some `means` against the nearest of the `regions`.
    pub fn new(regions: &Points, means: &[Mean], head: usize, axis: Option<&[f32]>) -> Self {
        let homes = regions.homes(means);
        let encode = |axis| {
            let mut layers = [Vec::new(), Vec::new()];
            for (mean, home) in means.iter().zip(&homes) {
                let region = Anchor::exact(regions.get(*home), head, axis);
                region.encode_first(&mean.point, mean.radius, &mut layers[0]);
                region.encode_second(&mean.point, [0, 0], &mut layers[1]);
            }
            layers.map(Bytes::from)
        };
        let layers = [None].into_iter().chain(axis.map(Some)).flat_map(encode).collect();
        Self { homes, layers }
    }
}

impl RegionGroups {
    /// Deals the groups that some `lots` have in each of the `regions` to `stripes`. Also returns each
    /// group's place in its lot.
    pub fn new(regions: Points, lots: &[Coded], stripes: u32) -> (Self, Vec<usize>) {
        let all = lots.iter().flat_map(|lot| (0..lot.homes.len()).map(move |place| (lot, place)));
        let by_region = all.sorted_by_key(|(lot, place)| lot.homes[*place]).enumerate();
        let slotted = by_region.map(|(turn, (lot, place))| {
            (turn % stripes as usize * regions.len() + lot.homes[place], (lot, place))
        });
        let (slots, order): (Vec<_>, Vec<_>) = slotted.sorted_by_key(|it| it.0).unzip();
        let starts = (0..=stripes as usize * regions.len())
            .map(|slot| slots.partition_point(|other| *other < slot) as u32)
            .collect();
        let layer = |layer: usize| {
            let mut codes = Vec::with_capacity(lots.iter().map(|it| it.layers[layer].len()).sum());
            for (Coded { homes, layers }, place) in &order {
                let rows =
                    FlatRows { bytes: &layers[layer], stride: layers[layer].len() / homes.len() };
                codes.extend_from_slice(rows.get(*place as u32));
            }
            Bytes::from(codes)
        };
        let by_distance = [0, 1].map(layer);
        let by_product = (lots[0].layers.len() > 2).then(|| [2, 3].map(layer));
        (Self { regions, starts, by_distance, by_product }, order.iter().map(|it| it.1).collect())
    }

    pub fn len(&self) -> u32 {
        self.starts[self.starts.len() - 1]
    }

    fn codes_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.by_distance.iter_mut().chain(self.by_product.iter_mut().flatten())
    }

    fn stripes(&self) -> usize {
        (self.starts.len() - 1) / self.regions.len()
    }

    pub fn of_region(&self, stripe: usize, region: usize) -> Range<u32> {
        let slot = stripe * self.regions.len() + region;
        self.starts[slot]..self.starts[slot + 1]
    }

    pub fn of_stripe(&self, stripe: u32) -> Range<u32> {
        let start = |stripe: u32| self.starts[stripe as usize * self.regions.len()];
        start(stripe)..start(stripe + 1)
    }

    /// The codes that rank groups, under dot if `is_dot`.
    pub fn layers(&self, is_dot: bool) -> [Layer<'_>; 2] {
        let layers = self.by_product.as_ref().filter(|_| is_dot).unwrap_or(&self.by_distance);
        crate::codes::layers(layers, self.len())
    }

    /// The group that is nearest to `point`, nearly always, after its squared distance. Half of all
    /// points are within the `usual` one.
    pub fn nearest(&self, point: &[f32], usual: f32) -> (f32, u32) {
        let (probe, distances) = self.regions.distances(point);
        self.near(&probe, &distances, MISFIT * usual)
    }

    /// A group that is near a `probe` for distances, given the regions' `distances`. The search for a nearer
    /// one ends early once its squared distance is below `enough`.
    pub fn near(&self, probe: &CodeProbe, distances: &[f32], enough: f32) -> (f32, u32) {
        let (mut regions, mut picks) =
            (distances.iter().copied().enumerate().collect_vec(), Picks::default());
        let (mut best, mut probed) = ((f32::INFINITY, 0), 0);
        for end in PROBED_REGIONS.map(|count| count.min(regions.len())) {
            if end == probed || best.0 < enough {
                break;
            }
            regions[probed..].select_nth_unstable_by(end - probed - 1, |a, b| a.1.total_cmp(&b.1));
            with_lanes!(probe, |lanes| {
                for &(region, distance) in &regions[probed..end] {
                    for stripe in 0..self.stripes() {
                        picks.extend(self.of_region(stripe, region), distance);
                    }
                }
                picks.score(
                    lanes,
                    probe.terms,
                    self.layers(false)[0],
                    #[inline(always)]
                    |ScoredPicks { codes, scores, .. }| {
                        for lane in ones(lanes.at_most(scores, best.0).into()) {
                            best = if scores[lane] < best.0 {
                                (scores[lane], codes[lane])
                            } else {
                                best
                            };
                        }
                    },
                );
            });
            probed = end;
        }
        best
    }

    /// The squared distance from their regions that about half of them are within.
    pub fn usual_offset(&self, space: &Space) -> f32 {
        let sampled = (0..self.len()).step_by(self.len() as usize / 256 + 1);
        let factors =
            sampled.map(|it| end_of::<First>(self.layers(false)[0].rows.get(it)).factor());
        let factors = factors.sorted_by(f32::total_cmp).collect_vec();
        factors.get(factors.len() / 2).map_or(0.0, |factor| space.squared_offset(*factor))
    }

    fn slot_of(&self, group: u32) -> usize {
        self.starts.partition_point(|start| *start <= group) - 1
    }

    pub fn region_of(&self, group: u32) -> usize {
        self.slot_of(group) % self.regions.len()
    }

    /// The same for each of many `groups`.
    pub fn regions_of(&self, groups: &[u32]) -> impl Iterator<Item = usize> + use<> {
        let regions = self.regions.len() as u32;
        last_places(&self.starts, groups).into_iter().map(move |slot| (slot % regions) as usize)
    }

    /// About the `count` groups of a `stripe` that are nearest to `point`.
    pub fn nearest_of_stripe(&self, point: &[f32], stripe: u32, count: usize) -> Vec<u32> {
        let (probe, distances) = self.regions.distances(point);
        let (mut picks, mut scored) = (Picks::default(), Vec::new());
        let regions = distances.into_iter().enumerate();
        for (region, distance) in
            regions.k_smallest_relaxed_by(PROBED_REGIONS[1], |a, b| a.1.total_cmp(&b.1))
        {
            picks.extend(self.of_region(stripe as usize, region), distance);
        }
        with_lanes!(&probe, |lanes| picks.score(
            lanes,
            probe.terms,
            self.layers(false)[0],
            |ScoredPicks { codes, scores, count, .. }| scored
                .extend(izip!(codes, scores).take(count)),
        ));
        let nearest = scored.into_iter().k_smallest_relaxed_by(count, |a, b| a.1.total_cmp(&b.1));
        nearest.map(|(group, _)| group).collect()
    }

    pub fn stripe_of(&self, group: u32) -> u32 {
        (self.slot_of(group) / self.regions.len()) as u32
    }

    /// What the codes say of a group.
    pub fn anchor<'a>(&self, group: u32, space: &'a Space) -> Anchor<'a> {
        let axis = space.axis();
        let region = Anchor::exact(self.regions.get(self.region_of(group)), space.head(), axis);
        region.child(self.layers(axis.is_some()).map(|layer| layer.rows.get(group)))
    }

    fn is_valid(&self, space: &Space, stripes: u32) -> bool {
        let width = space.width();
        let groups = self.starts.last().map_or(0, |end| *end as usize);
        let bytes =
            [groups * code_bytes::<First>(space.head()), groups * code_bytes::<Second>(width)];
        self.regions.has_width(width)
            && self.regions.len() > 0
            && self.starts.len() == stripes as usize * self.regions.len() + 1
            && self.starts.is_sorted()
            && self.starts[0] == 0
            && self
                .by_product
                .iter()
                .chain([&self.by_distance])
                .all(|it| it.each_ref().map(Bytes::len) == bytes)
    }
}

/// What the sampled cells were like.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Habits {
    /// The directions of some rows' residuals.
    pub residuals: Points,
    /// The rows of the cell that a random row is in.
    pub cell_rows: f32,
    /// The squared distance from its group that half of the entries are within.
    pub usual_offset: f32,
    /// That beyond which an entry is an outlier.
    pub outlying_offset: f32,
    pub spread: Spread,
    /// What a search of the segments takes for each cell.
    pub effort: Effort,
}

/// The tree of one vector column.
#[derive(Debug, Serialize, Deserialize)]
pub struct Tree {
    pub(crate) field: i32,
    pub(crate) dimensions: usize,
    /// A stripe is what one node searches. Each has a share of every region's groups.
    pub(crate) stripes: u32,
    pub(crate) space: Space,
    pub(crate) groups: RegionGroups,
    pub(crate) habits: Habits,
    pub(crate) marking: Option<Marking>,
}

/// A tree as it is stored.
#[derive(Serialize, Deserialize)]
struct StoredTree {
    tree: Tree,
    /// The blocks of each layer of its groups' codes, which it lacks.
    codes: Vec<Vec<Block>>,
}

impl ObjectKind for StoredTree {
    const NAME: &str = "tree";
    const FORMAT: u32 = 5;

    /// Format 4 holds the codes itself, and ends before the marking.
    fn from_earlier(_format: u32, header: &[u8]) -> Result<Self> {
        let (field, dimensions, stripes, space, groups, habits) = from_bytes(header)?;
        let tree = Tree { field, dimensions, stripes, space, groups, habits, marking: None };
        Ok(Self { tree, codes: Vec::new() })
    }
}

impl Tree {
    /// The tree as a new object.
    pub fn write(mut self) -> (ObjectRef, Bytes) {
        let mut out = ObjectWriter::default();
        let write = |layer: &mut Bytes| arrays::write(&std::mem::take(layer), &mut out);
        let codes = self.groups.codes_mut().map(write).collect();
        out.finish(&StoredTree { tree: self, codes })
    }

    /// Reads a tree, in two waves.
    pub fn open(reads: &Reads, object: ObjectRef) -> Result<Self> {
        let StoredTree { mut tree, codes } = reads.header(object)?;
        let codes = all(codes.iter().map(|blocks| arrays::read(reads, object.id, blocks)))?;
        tree.groups.codes_mut().zip(codes).for_each(|(layer, read)| *layer = read.concat().into());
        let width = tree.space.width();
        let is_valid = tree.space.is_valid()
            && tree.stripes > 0
            && tree.habits.residuals.has_width(width)
            && tree.marking.iter().all(|marking| marking.fits(width))
            && tree.groups.is_valid(&tree.space, tree.stripes);
        let contradiction = || Error::Corrupt(format!("the tree {} contradicts itself", object.id));
        is_valid.then_some(tree).ok_or_else(contradiction)
    }

    /// The centre of the table that a stored tree was trained on, as a segment has one. Takes one wave.
    pub fn centre_of(reads: &Reads, object: ObjectRef) -> Result<Vec<f32>> {
        reads.header(object).map(|stored: StoredTree| stored.tree.space.centre)
    }

    /// The field id of its column.
    pub fn field(&self) -> i32 {
        self.field
    }

    /// Into how many stripes its groups are divided.
    pub fn stripes(&self) -> u32 {
        self.stripes
    }

    /// The part of a `segment` that holds its vectors, if there is one.
    pub fn part_of<'a>(&self, segment: &'a Segment) -> Option<&'a VectorPart> {
        segment.vector(self.field).filter(|part| part.dimensions() == Some(self.dimensions))
    }

    /// How its shards' marks are made. A tree of format 3 or 4 has no marks.
    pub(crate) fn marking(&self) -> Option<&Marking> {
        self.marking.as_ref()
    }

    /// The rotated mean of a group.
    pub(crate) fn group_centre(&self, group: u32) -> Vec<f32> {
        self.space.rotated(self.groups.anchor(group, &self.space).point)
    }

    /// That of the group that is nearest to a `rotated` vector.
    pub(crate) fn nearest_centre(&self, rotated: &[f32]) -> Vec<f32> {
        let point = self.space.point(rotated.to_vec());
        self.group_centre(self.groups.nearest(&point, self.habits.usual_offset).1)
    }

    /// Has its stripes searched as those of a table that is so many `times` as large, so that a benchmark
    /// need not build them all. Most queries' nearest groups are then missing, so none counts as odd.
    pub fn into_sample(mut self, times: u32) -> Self {
        if times > 1 {
            (self.stripes, self.habits.outlying_offset) = (self.stripes * times, f32::INFINITY);
        }
        self
    }

    /// The groups of the shard of this `number`, in a level that cuts each stripe into so many `parts`.
    pub(crate) fn groups_of_shard(&self, parts: u32, number: u32) -> Range<u32> {
        let stripe = self.groups.of_stripe(number / parts);
        let start = |part: u32| {
            stripe.start + (stripe.len() as u64 * u64::from(part) / u64::from(parts)) as u32
        };
        start(number % parts)..start(number % parts + 1)
    }

    /// A probe for `point`, and the score of each region.
    pub(crate) fn probe(&self, point: &[f32]) -> (CodeProbe, Vec<f32>) {
        let regions = &self.groups.regions;
        let Some(axis) = self.space.axis() else { return regions.distances(point) };
        let (probe, along) =
            (CodeProbe::new(point, Some(axis)), |region| dot(axis, &regions.get(region)) as f32);
        let products = regions.products(&probe).into_iter().enumerate();
        let scores = products
            .map(|(region, product)| -probe.terms.of_bias * along(region) - product)
            .collect();
        (probe, scores)
    }
}
