//! Makes the marks of cells.

use std::f64::consts::FRAC_1_SQRT_2;

use lakepin_segment::vector::kernels::dot;
use lakepin_segment::vector::{CellOutline, MarkedPiece, residual};

use super::filing::{FiledMark, Unfiled};
use super::keys::winners;
use super::mark::{GREATEST_BIAS, Half, Tail, Tier};
use super::marking::Marking;
use crate::axes::add;
use crate::codes::put_signs;
use crate::space::Space;

pub struct MarkMaker<'a> {
    space: &'a Space,
    marking: &'a Marking,
    marks: Unfiled,
}

impl<'a> MarkMaker<'a> {
    pub fn new(space: &'a Space, marking: &'a Marking) -> Self {
        Self { space, marking, marks: Unfiled::default() }
    }

    /// Adds the marks of an `entry` of a `stripe`, whose group has this rotated mean.
    /// [`super::Gains`] says what their biases are for.
    pub fn add(&mut self, entry: u32, stripe: u32, outline: CellOutline, group: &[f32]) {
        let (space, CellOutline { centroid, radius, stretches, host }) = (self.space, outline);
        let mut arm = centroid.clone();
        add(&mut arm, -1.0, &space.centre);
        let beyond_centre = dot(&arm, &arm) + 2.0 * dot(&arm, &space.centre);
        let (arm_length, along_arm) = (dot(&arm, &arm).sqrt(), dot(&arm, &centroid));
        let tail = |along: f32, bias: f64| {
            let bias = Half::of(bias.clamp(-GREATEST_BIAS, GREATEST_BIAS) as f32);
            Tail { entry: entry.to_le_bytes(), along: Half::of(along), bias, ..Tail::default() }
        };
        let squared = |radius: f32| f64::from(space.length(radius)).powi(2);
        for (number, stretch) in (0..=u8::MAX).zip(stretches) {
            let (along, residual) = (stretch.along, stretch.residual);
            let bias = match space.axis() {
                Some(axis) => -dot(axis, &residual) / space.unit,
                None => {
                    let of_centroid = f64::from(along) * beyond_centre + 2.0 * dot(&arm, &residual);
                    of_centroid / space.unit.powi(2) + squared(stretch.radius)
                }
            };
            let outwards = f64::from(along) * along_arm + dot(&arm, &residual);
            let is_radial = space.axis().is_none()
                && -outwards > FRAC_1_SQRT_2 * f64::from(stretch.radius) * arm_length;
            let step = Half::of(if is_radial { -1.0 } else { 1.0 });
            self.push(
                stripe,
                MarkedPiece::Stretch(number),
                &residual,
                Tail { step, ..tail(along, bias) },
            );
        }
        let whole = tail(0.0, if space.axis().is_some() { 0.0 } else { squared(radius) });
        if let Some(host) = host {
            self.push(stripe, MarkedPiece::Departure, &residual(&centroid, &host), whole);
        }
        self.push(stripe, MarkedPiece::Offset, &residual(&centroid, group), whole);
    }

    fn push(&mut self, stripe: u32, piece: MarkedPiece, residual: &[f32], tail: Tail) {
        let whitened = self.marking.whitening.whiten(residual, self.space.unit);
        let whitened_length = dot(&whitened, &whitened).sqrt() as f32;
        let suits = |tier: &Tier| {
            tier.is_of_offsets() == (piece == MarkedPiece::Offset)
                && (tier.is_bulk() || whitened_length > self.marking.floors[*tier as usize])
        };
        // Signs have the cosine √(2/π) with values from a bell curve.
        let step = whitened_length / (std::f32::consts::FRAC_2_PI * whitened.len() as f32).sqrt();
        put_signs(&whitened, &mut self.marks.signs);
        self.marks.records.push(FiledMark {
            tier: Tier::ALL.into_iter().find(suits).expect("each sort has a bulk"),
            winners: winners(&self.marking.turned(stripe, &whitened)),
            tail: Tail {
                piece: Tail::code_of(piece),
                step: Half::of(step.copysign(tail.step.get())),
                ..tail
            },
        });
    }

    pub fn finish(mut self) -> Unfiled {
        self.marks.signs.shrink_to_fit();
        self.marks.records.shrink_to_fit();
        self.marks
    }
}
