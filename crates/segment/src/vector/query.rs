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
//! Scores here are those of rotated vectors. [`Query::published`] gives them as the API does.

use lakepin_blocks::{Error, ObjectId, Reads, Result, all};

use super::floats::{add_bytes, distance_to_bytes, product_with_bytes, subtract};
use super::metric::{Metric, dot, norm};
use super::order::Order;
use super::part::VectorPart;
use super::rotation::{Rotation, SHRINK, width_for};
use super::search::{Scope, Search};
use super::shortlist::Cuts;
use crate::RowSet;

/// The most that rounding moves a vector on its way into a code, as a share of its length.
pub(super) const ROUNDING: f64 = 5e-6;
/// Rounding is seldom more than this share of its most.
const USUAL_ROUNDING: f64 = 0.1;
/// The mean square of a centroid value's rounding is a twelfth of a squared step, and seldom this much.
const CENTROID_ROUNDING: f64 = 1.0 / 8.0;
/// Rounding moves a tiny vector by less than this.
const UNDERFLOW: f64 = 1e-42;

/// A query is far when it lies this many times as far from the centre as rows do.
const FAR_LENGTHS: f64 = 1.5;
/// With fewer best rows than this, where they were found would say little about where others are.
const MIN_TRACKED: usize = 8;

pub(super) struct Query<'a> {
    pub search: &'a Search<'a>,
    /// How many of the best rows are tracked.
    pub limit: usize,
    pub width: usize,
    pub is_dot: bool,
    /// Whether it is far from the rows of most targets, as a text prompt is from images.
    pub is_far: bool,
    pub targets: Vec<Target<'a>>,
    rotated: Vec<f32>,
    length: f64,
    /// How far the true query may lie from `rotated`.
    error: f64,
}

/// A scope that has a rankable row.
pub(super) struct Target<'a> {
    pub scope: usize,
    pub object: ObjectId,
    pub part: &'a VectorPart,
    pub order: Order,
    /// The places of the scope's rows.
    pub places: RowSet,
    /// All places below this are among them.
    all_below: u32,
    /// The arm and base of a cell at the part's centre.
    pub arm: Vec<f32>,
    pub arm_length: f64,
    pub base: f64,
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

impl Target<'_> {
    pub fn matches_in(&self, cell: u32) -> u32 {
        let places = self.part.places(cell);
        if places.end <= self.all_below {
            places.len() as u32
        } else {
            self.places.count_range(places)
        }
    }
}

impl<'a> Query<'a> {
    pub fn new(reads: &Reads, search: &'a Search<'a>, scopes: &'a [Scope<'a>]) -> Result<Self> {
        let (dimensions, is_dot) = (search.query.len(), search.metric == Metric::Dot);
        let scale = search.metric.scale_of(search.query);
        let scale = scale.ok_or_else(|| Error::corrupt("the query vector has no score"))?;
        let mut rotated = vec![0.0; width_for(dimensions)];
        Rotation::new(dimensions).apply(search.query, scale, &mut rotated);
        let mut query = Self {
            search,
            limit: search.limit.max(MIN_TRACKED),
            width: rotated.len(),
            is_dot,
            is_far: false,
            targets: Vec::new(),
            length: norm(&rotated),
            error: f64::from(search.query_error) * scale * SHRINK,
            rotated,
        };
        let useful =
            |(_, scope): &(usize, &Scope)| !scope.rows.is_empty() && scope.part.cells() > 0;
        let scopes = scopes.iter().enumerate().filter(useful);
        query.targets = all(scopes.map(|(index, scope)| query.target(reads, index, scope)))?;
        let far = query.targets.iter().filter(|target| query.is_far_from(target));
        query.is_far = far.count() * 2 > query.targets.len();
        Ok(query)
    }

    fn is_far_from(&self, target: &Target) -> bool {
        let (spread, centre) = (f64::from(target.part.typical_length()), target.part.centre_length);
        let mut squared_distance = target.base;
        if self.is_dot {
            // Only the query's direction matters, so it is taken to be as long as a row.
            let length = spread.hypot(centre);
            squared_distance =
                length * (length + 2.0 * target.base / self.length) + centre * centre;
        }
        squared_distance > (FAR_LENGTHS * spread).powi(2)
    }

    fn target(&self, reads: &Reads, index: usize, scope: &Scope<'a>) -> Result<Target<'a>> {
        let &Scope { object, part, rows } = scope;
        let (expected, found) = (part.header.dimensions, self.search.query.len());
        if found != expected {
            let cause = format!("{object} has vectors of {expected} dimensions, not {found}");
            return Err(Error::Corrupt(cause));
        }
        let order = part.order(reads, object)?;
        let mut arm = self.rotated.clone();
        let (arm_length, base) = if self.is_dot {
            (self.length, -dot(&arm, &part.header.centre))
        } else {
            subtract(&mut arm, &part.header.centre);
            let squared = dot(&arm, &arm);
            (squared.sqrt(), squared)
        };
        let places = order.places_of(rows);
        let all_below = if places.len() == places.end() { places.len() } else { 0 };
        Ok(Target { scope: index, object, part, order, places, all_below, arm, arm_length, base })
    }

    /// A cell's pivot in single precision, whose base errs only on the low side.
    pub fn pivot(&self, target: &Target, cell: u32) -> Pivot {
        let (centroid, step) = target.part.centroid(cell);
        // A sum's rounding grows with the terms in each of its lanes.
        let rounding = ROUNDING + self.width as f64 * 1e-8;
        if self.is_dot {
            let product =
                product_with_bytes(&target.arm, centroid, (self.length as f32).max(1e-35));
            let doubt =
                rounding * self.length * f64::from(target.part.sketch.lengths[cell as usize]);
            let base = target.base - product * f64::from(step) - doubt;
            return Pivot { base, arm_length: self.length };
        }
        let unit = (target.arm_length as f32).max(step).max(1e-35);
        let arm_length = distance_to_bytes(&target.arm, centroid, step, unit);
        // The centroid's own rounding is in the arm and in every residual, so they lean together by
        // its square. That decides which cells to scan when the rows lie closer than a step.
        let lean = CENTROID_ROUNDING * self.width as f64 * f64::from(step).powi(2);
        Pivot { base: arm_length * arm_length * (1.0 - rounding) - 2.0 * lean, arm_length }
    }

    /// Writes a cell's arm.
    pub fn arm(&self, target: &Target, cell: u32, arm: &mut [f32]) {
        arm.copy_from_slice(&target.arm);
        if !self.is_dot {
            let (centroid, step) = target.part.centroid(cell);
            add_bytes(arm, centroid, -step);
        }
    }

    /// Writes a cell's arm, and returns its pivot in double precision.
    pub fn exact_pivot(&self, target: &Target, cell: u32, arm: &mut [f32]) -> Pivot {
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
    pub fn group_at(&self, target: &Target, place: u32) -> Option<u64> {
        self.search.group_of.map(|group_of| group_of(target.scope, target.order.number_at(place)))
    }

    /// The factor of `arm·r` in a score.
    pub fn leverage(&self) -> f64 {
        if self.is_dot { 1.0 } else { 2.0 }
    }

    /// The length of the part of the arm that a code's error can act on, if the row has `score`.
    /// That error is at right angles to the residual, so only `q - c - r` counts.
    pub fn exposed_length(&self, pivot: Pivot, score: f64) -> f64 {
        if self.is_dot { pivot.arm_length } else { pivot.arm_length.min(score.max(0.0).sqrt()) }
    }

    /// What the query's own error and rounding do to a `score` in `cell`: the most that they move
    /// it through an inner product, and the most beyond that.
    pub fn drift(&self, target: &Target, cell: u32, score: f64) -> (f64, f64) {
        let rounding = if self.search.exhaustive { ROUNDING } else { ROUNDING * USUAL_ROUNDING };
        let reach = target.part.reach(cell) + UNDERFLOW;
        if self.is_dot {
            let rounded = 2.0 * rounding * self.length * reach + UNDERFLOW * (self.length + reach);
            return (self.error * reach + rounded, 0.0);
        }
        let blur = self.error + rounding * (self.length + reach) + UNDERFLOW;
        (2.0 * blur * score.max(0.0).sqrt(), 3.0 * blur * blur)
    }

    /// The score that the single-precision steps must let through so that an exhaustive search
    /// loses no row of `cell` whose true score is within `cut`.
    pub fn widened(&self, target: &Target, cell: u32, pivot: Pivot, cut: f64) -> f64 {
        if cut.is_infinite() {
            return cut;
        }
        let outer = f64::from(target.part.header.cells[cell as usize].outer);
        let (through_product, beyond) = self.drift(target, cell, cut);
        let lever = self.leverage() * pivot.arm_length + if self.is_dot { 0.0 } else { outer };
        cut + through_product + beyond + 10.0 * ROUNDING * lever * outer
    }

    /// A score in the API's units.
    pub fn published(&self, score: f64) -> f64 {
        let halved = if self.search.metric == Metric::Cosine { 0.5 } else { 1.0 };
        score * halved / (SHRINK * SHRINK)
    }

    /// The cuts that these scores make, with their groups.
    pub fn cuts(&self, scores: impl Iterator<Item = (f64, Option<u64>)>) -> Cuts {
        let mut cuts = Cuts::of(scores, self.limit);
        cuts.overall = cuts.overall.min(self.search.ceiling / self.published(1.0));
        cuts
    }
}
