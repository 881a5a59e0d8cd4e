//! A query as the cells see it.
//!
//! A row is a centroid `c` plus a residual `r`. Every metric's score then has one form: a *base*
//! that the cell fixes, less the inner product of `r` with an *arm*.
//!
//! | Metric | Arm | Score |
//! |---|---|---|
//! | L2, and cosine on unit vectors | `q - c` | `|q - c|² + |r|² - 2 arm·r` |
//! | Dot | `q` | `-q·c - arm·r` |
//!
//! Scores here are those of rotated vectors. [`SegmentsQuery::published`] gives them as the API does.

use std::sync::Arc;

use lakepin_blocks::{Error, ObjectId, Reads, Result, all};

use super::candidate::{Estimate, WIDE};
use super::floats::{Combination, add_bytes, distance_to_bytes, product_with_bytes, subtract};
use super::metric::{Metric, dot, norm};
use super::order::RowOrder;
use super::part::VectorPart;
use super::resident::{FirstLayer, Layer};
use super::rotation::{Rotation, SHRINK, width_for};
use super::rounds::{CellId, Request};
use super::segments::{Segments, VectorScope};
use super::shortlist::Cuts;
use super::simd::vectorised;
use super::surrounding::Move;
use crate::RowSet;
use crate::prefetch;
use crate::rows::RowWindow;

/// The most that rounding moves a vector on its way into a code, as a share of its length.
pub(super) const ROUNDING: f64 = 5e-6;
/// Rounding is seldom more than this share of its most.
const USUAL_ROUNDING: f64 = 0.1;
/// The best residual of a cell is hoped to point at the query with a cosine of this many times that
/// of two random directions, and of the second number at least.
const HOPE: (f64, f64) = (4.0, 0.25);
/// An arm of unit vectors is worth shortening from this length on.
const FAR: f64 = 0.6;
/// Rounding moves a tiny vector by less than this.
const UNDERFLOW: f64 = 1e-42;

/// The cosine with which the best residual of a cell is hoped to point at the query.
pub fn hoped_cosine(dimensions: usize) -> f64 {
    (HOPE.0 / (dimensions as f64).sqrt()).clamp(HOPE.1, 1.0)
}

pub(super) struct SegmentsQuery<'a> {
    pub request: &'a Request,
    pub segments: &'a Segments<'a>,
    pub width: usize,
    pub is_dot: bool,
    pub hoped_cosine: f64,
    /// Whether all matches of its segments are scanned, so that only their signs can lose a hit.
    pub is_whole: bool,
    /// Whether the signs are to rule out only rows that are far from being hits.
    pub has_wide_margin: bool,
    /// That does not hold for the cells beyond this key.
    pub late_key: f64,
    /// In ascending order of their segments.
    pub targets: Vec<RankableScope<'a>>,
    rotated: Vec<f32>,
    pub length: f64,
    /// How far the true query may lie from `rotated`.
    error: f64,
}

/// A scope that has a rankable row.
pub(super) struct RankableScope<'a> {
    pub scope: usize,
    pub segment: u32,
    pub object: ObjectId,
    pub part: &'a VectorPart,
    pub order: RowOrder,
    resident: Option<Arc<FirstLayer>>,
    /// The places of the scope's rows.
    pub places: RowSet,
    /// All places below this are among them.
    all_below: u32,
    /// The arm and base of a cell at the part's centre.
    pub arm: Vec<f32>,
    pub arm_length: f64,
    pub base: f64,
    /// How far the query, or under dot its line, lies from that centre.
    from_centre: f64,
}

impl RankableScope<'_> {
    pub fn cell_id(&self, cell: u32) -> CellId {
        CellId { segment: self.segment, cell }
    }

    #[inline]
    pub fn first_layer(&self, reads: &Reads, cell: u32) -> Result<Layer<'_>> {
        match &self.resident {
            Some(whole) => Ok(whole.of_cell(self.part, cell)),
            None => self.part.shelved(reads, self.object, cell).map(Layer::Shelved),
        }
    }

    pub fn matching_cells(&self) -> impl Iterator<Item = CellId> {
        self.part.partition.touched_by(&self.places).into_iter().map(|cell| self.cell_id(cell))
    }

    pub fn has_match(&self, cell: u32) -> bool {
        let places = self.part.places(cell);
        places.end <= self.all_below || self.places.count_range(places) > 0
    }
}

/// What a cell fixes of its rows' scores.
#[derive(Debug, Clone, Copy)]
pub(super) struct Pivot {
    pub base: f64,
    pub arm_length: f64,
}

impl Pivot {
    /// The score of a row whose residual has `radius` and the inner `product` with the arm.
    #[inline(always)]
    pub fn score(self, is_dot: bool, radius: f64, product: f64) -> f64 {
        if is_dot { self.base - product } else { self.base + radius * radius - 2.0 * product }
    }
}

/// An arm for a cell's signs, and how scores follow from it.
pub(super) struct Lever<'a> {
    pub arm: Combination<'a>,
    pub pivot: Pivot,
    /// The factor of `|r|²` in a score.
    pub of_squared_radius: f64,
    /// How much too great the base may be.
    pub rounding: f64,
}

/// A cell that holds a match, and what its header says of its rows' scores.
pub(super) struct Visit<'a> {
    pub target: &'a RankableScope<'a>,
    pub cell: u32,
    /// The indexes of its matching rows, and how many they are.
    pub rows: RowWindow,
    pub matches: u32,
    pub pivot: Pivot,
    /// The greatest radius of its rows.
    pub outer: f64,
    /// Whether its rows' bounds must hold for certain.
    pub is_certain: bool,
    /// Whether its residuals are largely its centroid's rounding. That follows the rotated axes, so their
    /// signs do not err at random.
    pub is_blurred: bool,
    /// The radius within which that holds for a row.
    blur: f64,
    /// How far the query's own error and rounding may move a score.
    pub drift: f64,
    /// The least score that a row may have.
    pub bound: f64,
    /// The least score that a row is likely to have.
    pub hope: f64,
}

impl Visit<'_> {
    #[inline]
    pub fn id(&self) -> CellId {
        self.target.cell_id(self.cell)
    }

    pub fn first_place(&self) -> u32 {
        self.target.part.places(self.cell).start
    }

    /// Whether so many of its rows match that they are best read as one stream.
    pub fn is_dense(&self) -> bool {
        self.matches > 32
    }

    /// Starts to bring the matching rows of the cell's first `layer` into the processor's cache.
    #[inline(always)]
    pub fn prefetch(&self, layer: &[u8]) {
        let rows = self.target.part.coarse_rows(layer);
        for index in self.rows.iter() {
            prefetch(rows.get(index));
        }
    }
}

/// A cell, its matching rows, and how many they are.
type MatchingCell<'a> = (&'a RankableScope<'a>, u32, RowWindow, u32);

vectorised! {
    fn matching_cells<'a>(targets: &'a [RankableScope<'a>], cells: &[CellId]) -> Vec<MatchingCell<'a>> {
        let mut matching = Vec::with_capacity(cells.len());
        for target in targets {
            let mut window = target.places.windows();
            for id in CellId::of_segment(cells, target.segment) {
                // Which cells have a match is too random to branch on.
                let (rows, before) = (window(target.part.places(id.cell)), matching.len());
                matching.push((target, id.cell, rows, rows.count()));
                matching.truncate(before + usize::from(rows.count() > 0));
            }
        }
        matching
    }
}

impl<'a> SegmentsQuery<'a> {
    /// The query for some of the `scopes` of `segments`.
    pub fn new(
        reads: &Reads,
        request: &'a Request,
        segments: &'a Segments<'a>,
        scopes: impl Iterator<Item = usize>,
    ) -> Result<Self> {
        let values = &request.query.values;
        let scale = request.metric.scale_of(values);
        let scale = scale.ok_or_else(|| Error::corrupt("the query vector has no score"))?;
        let mut rotated = vec![0.0; width_for(values.len())];
        Rotation::new(values.len()).apply(values, scale, &mut rotated);
        let mut query = Self {
            request,
            segments,
            width: rotated.len(),
            is_dot: request.metric == Metric::Dot,
            is_whole: false,
            has_wide_margin: false,
            late_key: f64::INFINITY,
            hoped_cosine: hoped_cosine(values.len()),
            targets: Vec::new(),
            length: norm(&rotated).max(1e-300),
            error: f64::from(request.query.error) * scale * SHRINK,
            rotated,
        };
        let useful = scopes.filter(|&index| {
            let VectorScope { part, rows, .. } = segments.scopes[index];
            !rows.is_empty() && part.dimensions() == Some(values.len())
        });
        query.targets = all(useful.map(|index| query.target(reads, index)))?;
        Ok(query)
    }

    fn target(&self, reads: &Reads, scope: usize) -> Result<RankableScope<'a>> {
        let VectorScope { segment, object, part, rows } = self.segments.scopes[scope];
        let order = part.order(reads, object)?;
        let mut arm = self.rotated.clone();
        let (arm_length, base) = if self.is_dot {
            (self.length, -dot(&arm, &part.header.centre))
        } else {
            subtract(&mut arm, &part.header.centre);
            let squared = dot(&arm, &arm);
            (squared.sqrt(), squared)
        };
        let from_centre = match self.is_dot {
            true => (part.centre_length.powi(2) - (base / self.length).powi(2)).max(0.0).sqrt(),
            false => arm_length,
        };
        let places = order.places_of(rows);
        let all_below = if places.len() == places.end() { places.len() } else { 0 };
        let resident = part.resident.get();
        Ok(RankableScope {
            scope,
            segment,
            object,
            part,
            order,
            resident,
            places,
            all_below,
            arm,
            arm_length,
            base,
            from_centre,
        })
    }

    /// Those of `cells`, which are in ascending order, that hold a match.
    pub fn visits(&self, cells: &[CellId]) -> Vec<Visit<'_>> {
        const AHEAD: usize = 8;
        let matching = matching_cells(&self.targets, cells);
        let prefetch = |(target, cell, ..): &MatchingCell| target.part.prefetch(*cell);
        matching.iter().take(AHEAD).for_each(prefetch);
        let visits = matching.iter().enumerate().map(|(index, cell)| {
            matching.get(index + AHEAD).into_iter().for_each(prefetch);
            self.visit(*cell)
        });
        visits.collect()
    }

    #[inline(always)]
    fn visit<'b>(&self, (target, cell, rows, matches): MatchingCell<'b>) -> Visit<'b> {
        let (pivot, stored) = (self.pivot(target, cell), &target.part.facts[cell as usize].stored);
        let outer = f64::from(stored.outer);
        // Vectors that lost their digits, to underflow or beside a far longer centroid, err alike,
        // and have equal codes without being copies.
        let longest = target.part.reach(cell);
        let is_certain = self.request.exhaustive
            || longest.min(self.length) * ROUNDING < UNDERFLOW
            || !self.is_dot && self.length < longest / 100.0;
        let (through_product, beyond) =
            self.drift(longest, is_certain, (pivot.arm_length + outer).powi(2));
        let share = if is_certain { 1.0 } else { WIDE / (self.width as f64).sqrt() };
        let drift = through_product * share + beyond;
        let bound = self.nearest(pivot, stored.outer) - drift;
        let hope = self.hope(pivot, [stored.inner, stored.outer]);
        let blur = stored.blur(self.width);
        Visit {
            target,
            cell,
            rows,
            matches,
            pivot,
            outer,
            is_certain,
            is_blurred: f64::from(stored.inner) < blur,
            blur,
            drift,
            bound,
            hope,
        }
    }

    /// The score of a row within the `outer` radius whose residual points straight at the query.
    #[inline]
    pub fn nearest(&self, pivot: Pivot, outer: f32) -> f64 {
        let reach = f64::from(outer) * (1.0 + 10.0 * ROUNDING);
        match self.is_dot {
            true => pivot.base - pivot.arm_length * reach,
            false => (pivot.base.sqrt() - reach).max(0.0).powi(2),
        }
    }

    /// The score of a row that leans to the query, at the best radius from `inner` to `outer`.
    #[inline]
    pub fn hope(&self, pivot: Pivot, [inner, outer]: [f32; 2]) -> f64 {
        let pull = self.hoped_cosine * pivot.arm_length;
        let wanted = if self.is_dot { f64::INFINITY } else { pull };
        let radius = wanted.max(inner.into()).min(outer.into());
        pivot.score(self.is_dot, radius, pull * radius)
    }

    /// A `hope` as a length.
    #[inline]
    pub fn key(&self, hope: f64) -> f64 {
        if self.is_dot { hope / self.length } else { hope.abs().sqrt().copysign(hope) }
    }

    /// The key that a hit must reach. Its own error may move a distance, and so is added.
    pub fn ceiling_key(&self) -> f64 {
        self.key(self.request.ceiling / self.published(1.0)) + self.error
    }

    /// How far it may have been moved from its kin in a `target`, in this `unit`.
    pub fn moved(&self, target: &RankableScope, unit: f64) -> Move {
        Move::of(self.request, target.from_centre, target.part.typical_length.into(), unit)
    }

    /// The kin key of a cell that has this `pivot`, or infinity unless it surrounds the query.
    pub fn kin_key(&self, target: &RankableScope, cell: u32, pivot: Pivot) -> f64 {
        let (part, unit) = (target.part, f64::from(target.part.typical_length));
        let [radius, norm] = [&part.sketch.outer_radii, &part.sketch.norms]
            .map(|column| (f64::from(column[cell as usize]) / unit) as f32);
        let moved = self.moved(target, unit).and(part.sketch.overlaps[cell as usize]);
        let key = if self.is_dot {
            moved.kin_key_of_direction((-pivot.base / self.length / unit) as f32, norm, radius)
        } else {
            moved.kin_key((pivot.base / unit / unit) as f32, radius)
        };
        f64::from(key) * unit
    }

    /// A cell's pivot in single precision, whose base errs only on the low side.
    #[inline]
    pub fn pivot(&self, target: &RankableScope, cell: u32) -> Pivot {
        let (centroid, step) = target.part.centroid(cell);
        // A sum's rounding grows with the terms in each of its lanes.
        let rounding = ROUNDING + self.width as f64 * 1e-8;
        if self.is_dot {
            let product =
                product_with_bytes(&target.arm, centroid, (self.length as f32).max(1e-35));
            let doubt = rounding * self.length * f64::from(target.part.facts[cell as usize].length);
            let base = target.base - product * f64::from(step) - doubt;
            return Pivot { base, arm_length: self.length };
        }
        let unit = (target.arm_length as f32).max(step).max(1e-35);
        let arm_length = distance_to_bytes(&target.arm, centroid, step, unit);
        Pivot { base: arm_length * arm_length * (1.0 - rounding), arm_length }
    }

    /// Writes a cell's arm.
    pub fn arm(&self, target: &RankableScope, cell: u32, arm: &mut [f32]) {
        arm.copy_from_slice(&target.arm);
        if !self.is_dot {
            let (centroid, step) = target.part.centroid(cell);
            add_bytes(arm, centroid, -step);
        }
    }

    /// The shortest arm that a cell has, since the signs' errors grow with it.
    ///
    /// Under cosine, all rows have one length `l`, so `2 c·r = l² - |c|² - |r|²` is known without the signs. The arm
    /// can then be `q - a c` for any `a`. That gains much for a far query, and nothing for a near one.
    #[inline(always)]
    pub fn shortest_arm<'b>(&self, visit: &Visit<'b>) -> Lever<'b> {
        let &Visit { target, cell, pivot, outer, .. } = visit;
        let (bytes, step) = target.part.centroid(cell);
        let arm = Combination { values: &target.arm, other: None, bytes, step: -step };
        if self.request.metric == Metric::Cosine
            && !visit.is_certain
            && pivot.arm_length > FAR * SHRINK
        {
            let own = f64::from(target.part.facts[cell as usize].norm).powi(2);
            let (squared, room) = (pivot.arm_length.powi(2), SHRINK * SHRINK - own);
            let less = ((squared - room) / (2.0 * own).max(f64::MIN_POSITIVE)).clamp(0.0, 2.0);
            let rounding = 10.0 * ROUNDING * less * SHRINK * SHRINK;
            let shorter = squared - less * (squared - room - less * own);
            let arm_length = (shorter.max(0.0) + rounding).sqrt();
            if (pivot.arm_length - arm_length) * outer > rounding * (self.width as f64).sqrt() {
                let other = Some((less as f32, &target.part.header.centre[..]));
                let arm = Combination { other, step: (less - 1.0) as f32 * step, ..arm };
                let pivot = Pivot { base: pivot.base + less * room, arm_length };
                return Lever { arm, pivot, of_squared_radius: 1.0 - less, rounding };
            }
        }
        let arm = if self.is_dot { Combination { step: 0.0, ..arm } } else { arm };
        Lever { arm, pivot, of_squared_radius: f64::from(!self.is_dot), rounding: 0.0 }
    }

    /// Writes a cell's arm, and returns its pivot in double precision.
    pub fn exact_pivot(&self, target: &RankableScope, cell: u32, arm: &mut [f32]) -> Pivot {
        let mut product = 0.0;
        if self.is_dot {
            let (centroid, step) = target.part.centroid(cell);
            arm.fill(0.0);
            add_bytes(arm, centroid, step);
            product = dot(arm, &target.arm);
        }
        self.arm(target, cell, arm);
        let squared = dot(arm, arm);
        let base = if self.is_dot { target.base - product } else { squared };
        Pivot { base, arm_length: squared.sqrt() }
    }

    /// The group of the row at `place`, if the search has groups.
    #[inline]
    pub fn group_at(&self, target: &RankableScope, place: u32) -> Option<u64> {
        self.segments.group_of.map(|group_of| group_of(target.scope, target.order.number_at(place)))
    }

    /// The factor of `arm·r` in a score.
    #[inline]
    pub fn leverage(&self) -> f64 {
        if self.is_dot { 1.0 } else { 2.0 }
    }

    /// The length of the part of the arm that a code's error can act on, if the row has `score`.
    /// That error is at right angles to the residual, so only `q - c - r` counts.
    pub fn exposed_length(&self, pivot: Pivot, score: f64) -> f64 {
        if self.is_dot { pivot.arm_length } else { pivot.arm_length.min(score.max(0.0).sqrt()) }
    }

    /// The least score of a row whose code gives `score` and is up to `error` off along the arm.
    #[inline]
    pub fn floor(&self, pivot: Pivot, score: f64, error: f64) -> f64 {
        let by_arm = score - self.leverage() * pivot.arm_length * error;
        if self.is_dot || score <= 0.0 {
            return by_arm;
        }
        by_arm.max(((score + error * error).sqrt() - error).powi(2))
    }

    /// What is known of a row of `radius` whose code gives `score` and is `error` off.
    pub fn estimate(
        &self,
        visit: &Visit,
        pivot: Pivot,
        radius: f64,
        error: f64,
        score: f64,
    ) -> Estimate {
        let worst = ((score.max(0.0) + error * error).sqrt() + error).powi(2);
        let coding = self.leverage() * self.exposed_length(pivot, worst) * error;
        let (drift, beyond) =
            self.drift(visit.target.part.reach(visit.cell), visit.is_certain, worst);
        let lever = self.leverage() * pivot.arm_length + if self.is_dot { 0.0 } else { radius };
        let certain = beyond + ROUNDING * radius * lever;
        let (certain, deviation) = match visit.is_certain {
            true => (certain + coding + drift, 0.0),
            // Any number of such rows may tie, and the luckiest of them would rule out all others.
            false if radius < visit.blur => {
                (certain + coding, drift / (2.0 * self.width as f64).sqrt())
            }
            // The query's error moves near rows alike, so only part of it changes their order.
            false => {
                (certain, ((coding * coding + drift * drift / 2.0) / self.width as f64).sqrt())
            }
        };
        let tells_copies = !visit.is_certain;
        Estimate { score, certain, deviation, floor: f64::NEG_INFINITY, tells_copies }
    }

    /// What the query's own error and rounding do to a `score` in a cell of this `reach`: the most
    /// that they move it through an inner product, and the most beyond that.
    #[inline]
    fn drift(&self, reach: f64, is_certain: bool, score: f64) -> (f64, f64) {
        let rounding = if is_certain { ROUNDING } else { ROUNDING * USUAL_ROUNDING };
        let reach = reach + UNDERFLOW;
        if self.is_dot {
            let rounded = 2.0 * rounding * self.length * reach + UNDERFLOW * (self.length + reach);
            return (self.error * reach + rounded, 0.0);
        }
        let blur = self.error + rounding * (self.length + reach) + UNDERFLOW;
        (2.0 * blur * score.max(0.0).sqrt(), 3.0 * blur * blur)
    }

    /// A score in the API's units. The factor is a power of two, so nothing is rounded.
    #[inline]
    pub fn published(&self, score: f64) -> f64 {
        let halved = if self.request.metric == Metric::Cosine { 0.5 } else { 1.0 };
        score * halved / (SHRINK * SHRINK)
    }

    pub fn published_estimate(&self, estimate: Estimate) -> Estimate {
        let Estimate { score, certain, deviation, floor, tells_copies } = estimate;
        let [score, certain, deviation, floor] =
            [score, certain, deviation, floor].map(|score| self.published(score));
        Estimate { score, certain, deviation, floor, tells_copies }
    }

    /// The cuts that these scores make, with their groups.
    pub fn cuts(&self, scores: impl Iterator<Item = (f64, Option<u64>)>) -> Cuts {
        let mut cuts = Cuts::of(scores, self.request.limit);
        cuts.overall = cuts.overall.min(self.request.ceiling / self.published(1.0));
        cuts
    }
}
