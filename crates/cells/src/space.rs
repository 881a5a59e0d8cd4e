//! The coordinates of a tree's points.

use std::f32::consts::FRAC_2_PI;

use lakepin_segment::vector::kernels::dot;
use serde::{Deserialize, Serialize};

use crate::axes::Axes;
use crate::direction::direction;

/// No coordinate is larger, so that single precision holds any sum of their squares.
const FARTHEST: f32 = 1e12;
/// With less, queries that are far from all rows lose hits. With more, too many second layers are read.
const DOUBT: f32 = 1.25;
/// The error of a product with a code of two bits a value, beside that product's deviation by chance.
const TWO_BIT_ERROR: f32 = 0.36;
/// The same for one bit, which is all that a value beyond the head has.
const ONE_BIT_ERROR: f32 = 0.76;

/// Points are rotated as segments are, and measured from the table's centre, in a unit of about the rows'
/// distance from it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Space {
    pub centre: Vec<f32>,
    pub unit: f64,
    pub frame: FrameOfReference,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum FrameOfReference {
    Plain,
    /// Under dot, with the direction of the centre.
    Dot(Vec<f32>),
    /// Points are turned once more, onto these.
    Principal(Axes),
}

impl Space {
    pub fn width(&self) -> usize {
        self.centre.len()
    }

    /// How many coordinates a first layer has bits for.
    pub fn head(&self) -> usize {
        if let FrameOfReference::Principal(axes) = &self.frame { axes.head() } else { self.width() }
    }

    /// About how far a point lies from its parent, squared, if its first layer has this `factor`.
    pub fn squared_offset(&self, factor: f32) -> f32 {
        FRAC_2_PI * self.head() as f32 * factor.powi(2)
    }

    /// The deviation of what both layers of such a point say of its product with a direction in the head.
    pub fn error_of_codes(&self, factor: f32) -> f32 {
        TWO_BIT_ERROR * (self.squared_offset(factor) / self.head() as f32).sqrt()
    }

    /// The same for the direction of any `point`, and a factor of 1.
    pub fn error_along(&self, point: &[f32]) -> f32 {
        let tail = &point[self.head()..];
        let in_tail = (dot(tail, tail) / dot(point, point).max(f64::MIN_POSITIVE)) as f32;
        let times = 1.0 - in_tail + in_tail * (ONE_BIT_ERROR / TWO_BIT_ERROR).powi(2);
        self.error_of_codes(1.0) * times.sqrt()
    }

    /// How much nearer to `point` an entry may be than its first layer says, for not seeing beyond the head.
    /// The unit is that layer's factor times the group's distance, which is about half a deviation of its score.
    pub fn doubt(&self, point: &[f32]) -> f32 {
        let FrameOfReference::Principal(axes) = &self.frame else { return 0.0 };
        let head = &point[..axes.head()];
        // A query that avoids the head leaves the first layers next to nothing to say.
        let even = dot(point, point) * head.len() as f64 / point.len() as f64;
        DOUBT * (even / dot(head, head).max(f64::MIN_POSITIVE)).clamp(1.0, FARTHEST.into()) as f32
    }

    /// Under dot, the direction of the centre.
    pub fn axis(&self) -> Option<&[f32]> {
        if let FrameOfReference::Dot(axis) = &self.frame { Some(axis) } else { None }
    }

    /// The point of a `rotated` vector.
    pub fn point(&self, mut rotated: Vec<f32>) -> Vec<f32> {
        let pairs = rotated.iter_mut().zip(&self.centre);
        pairs.for_each(|(value, centre)| *value = self.length(*value - centre));
        self.turned(rotated)
    }

    /// A `rotated` direction on the points' axes.
    pub fn turned(&self, mut rotated: Vec<f32>) -> Vec<f32> {
        if let FrameOfReference::Principal(axes) = &self.frame {
            axes.turn(&mut rotated);
        }
        rotated
    }

    /// The rotated vector of a `point`.
    pub fn rotated(&self, mut point: Vec<f32>) -> Vec<f32> {
        if let FrameOfReference::Principal(axes) = &self.frame {
            axes.turn_back(&mut point);
        }
        let pairs = point.iter_mut().zip(&self.centre);
        pairs.for_each(|(value, centre)| *value = (f64::from(*value) * self.unit) as f32 + centre);
        point
    }

    /// The point of a `rotated` query, and what a key of zero stands for as segments measure keys.
    pub fn query(&self, rotated: Vec<f32>) -> (Vec<f32>, f64) {
        if self.axis().is_none() {
            return (self.point(rotated), 0.0);
        }
        let point = direction(&rotated);
        let origin = -dot(&point, &self.centre);
        (point, origin)
    }

    pub fn length(&self, rotated: f32) -> f32 {
        ((f64::from(rotated) * self.unit.recip()) as f32).clamp(-FARTHEST, FARTHEST)
    }

    pub fn is_valid(&self) -> bool {
        let fits = match &self.frame {
            FrameOfReference::Plain => true,
            FrameOfReference::Dot(axis) => axis.len() == self.width(),
            FrameOfReference::Principal(axes) => axes.fit(self.width()),
        };
        fits && self.width() > 0 && self.width().is_multiple_of(64)
    }
}
