//! The floats or doubles that lie within some distance of one.
//!
//! Times are computed, so two frames that are one second apart seldom differ by exactly 1. The distance may therefore
//! be exceeded by the error that the two values can have. That follows from the coarsest [`Grid`] on which both lie,
//! and not from the column's type, so widening a column changes nothing. `journal/edges-of-windows.md` has the reasons.

use std::ops::RangeInclusive;

/// A product and an offset move two values apart by up to so many steps of their grid.
const ROUNDED_STEPS: f64 = 2.0;
/// However coarse the grid, rounding never counts for more than this share of the distance, or of 1.
const MOST_ROUNDING: f64 = 0.25;
/// A clock that adds up 128 frames a second drifts by up to half a step for each.
const DRIFTED_STEPS_A_SECOND: f64 = 64.0;
/// Clocks of doubles may tick far faster, and still drift by less than this share.
const LEAST_DRIFT: f64 = 5e-10;
/// A quarter of a frame, at a thousand a second.
const MOST_DRIFT: f64 = 2.5e-4;
/// That of the doubles which count the seconds since 1970, from 2004 to 2038.
const EPOCH_STEP: f64 = 1.0 / (1 << 22) as f64;

/// The values that some arithmetic can give.
#[derive(Clone, Copy)]
enum Grid {
    Doubles,
    Floats,
    /// The differences of times since 1970.
    Elapsed,
}

const GRIDS: [Grid; 3] = [Grid::Doubles, Grid::Floats, Grid::Elapsed];

/// Whether `other` lies within `reach` of the finite `value`.
pub(super) fn is_near(value: f64, other: f64, reach: f64) -> bool {
    let is_near = |grid: Grid| {
        grid.holds(other) && grid.around(value, reach).is_some_and(|it| it.contains(&other))
    };
    GRIDS.into_iter().any(is_near)
}

/// The least and the greatest value that [is near](is_near) the finite `value`.
pub(super) fn around(value: f64, reach: f64) -> RangeInclusive<f64> {
    let ranges = GRIDS.into_iter().filter_map(|grid| grid.around(value, reach));
    ranges.fold(value..=value, |a, b| a.start().min(*b.start())..=a.end().max(*b.end()))
}

impl Grid {
    /// Its greatest value up to the finite `value`.
    fn floor(self, value: f64) -> f64 {
        match (self, value as f32) {
            (Self::Doubles, _) => value,
            (Self::Floats, near) if f64::from(near) > value => near.next_down().into(),
            (Self::Floats, near) => near.into(),
            (Self::Elapsed, _) => value - value.rem_euclid(EPOCH_STEP),
        }
    }

    fn holds(self, value: f64) -> bool {
        self.floor(value) == value
    }

    /// The distance between its values near the positive `size`.
    fn step(self, size: f64) -> f64 {
        match (self, (size as f32).min(f32::MAX)) {
            (Self::Doubles, _) => size - size.next_down(),
            (Self::Floats, size) => (size - size.next_down()).into(),
            (Self::Elapsed, _) => EPOCH_STEP,
        }
    }

    /// Its values within `reach` of a `value`, if that is one of them.
    fn around(self, value: f64, reach: f64) -> Option<RangeInclusive<f64>> {
        let step = self.step((value.abs() + reach).min(f64::MAX));
        let rounding = (ROUNDED_STEPS * step).min(MOST_ROUNDING * reach.min(1.0));
        let drift = reach * (DRIFTED_STEPS_A_SECOND * step).clamp(LEAST_DRIFT, MOST_ROUNDING);
        let reach = reach + rounding.max(drift.min(MOST_DRIFT));
        let ahead = |from: f64| self.floor((from + reach).min(f64::MAX));
        self.holds(value).then(|| -ahead(-value)..=ahead(value))
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};

    use super::*;

    const EPOCH: f64 = 1_799_591_760.123;

    /// Ways to work out the times of two minutes of frames, each with the greatest rate at which it tells them apart.
    fn clocks(rate: i32) -> Vec<(&'static str, i32, Vec<f64>)> {
        let (frames, rate) = (|| (0..120 * rate).map(f64::from), f64::from(rate));
        let of = |time: &dyn Fn(f64) -> f64| frames().map(time).collect_vec();
        let single = |time: f64| f64::from(time as f32);
        let summed = |first: f64, round: &dyn Fn(f64) -> f64| {
            let next = |time: &f64| Some(round(time + round(rate.recip())));
            std::iter::successors(Some(first), next).take(frames().count()).collect_vec()
        };
        vec![
            ("quotient", 1000, of(&|frame| frame / rate)),
            ("product", 1000, of(&|frame| frame * rate.recip())),
            ("offset", 1000, of(&|frame| frame * rate.recip() - 33.3)),
            ("epoch", 1000, of(&|frame| EPOCH + frame / rate)),
            ("elapsed", 1000, of(&|frame| (EPOCH + frame / rate) - EPOCH)),
            ("float", 1000, of(&|frame| single(frame / rate))),
            ("float product", 1000, of(&|frame| single(frame * single(rate.recip())))),
            ("late float", 60, of(&|frame| single(36_000.0 + frame / rate))),
            ("sum", 1000, summed(0.0, &|time| time)),
            ("epoch sum", 100, summed(EPOCH, &|time| time)),
            ("float sum", 30, summed(0.0, &single)),
        ]
    }

    #[test]
    fn w605_a_window_has_both_edge_frames_and_no_others_however_its_times_were_computed() {
        for (rate, tenths) in iproduct!([7, 10, 20, 24, 25, 30, 50, 60, 100, 1000], [1, 3, 10, 20])
        {
            let (edge, reach) = ((rate * tenths / 10) as usize, f64::from(tenths) / 10.0);
            let is_on_a_frame = rate * tenths % 10 == 0;
            for (name, _, times) in clocks(rate).iter().filter(|it| is_on_a_frame && rate <= it.1) {
                for times in times.windows(2 * edge + 3).step_by(1 + rate as usize / 100) {
                    let (hit, all) = (times[edge + 1], around(times[edge + 1], reach));
                    let edges = [0, 1, 2 * edge + 1, 2 * edge + 2].map(|at| times[at]);
                    let found = edges.map(|it| (is_near(hit, it, reach), all.contains(&it)));
                    let expected = [false, true, true, false].map(|it| (it, it));
                    assert_eq!(found, expected, "{name} at {rate}: {reach} around {hit}");
                }
            }
        }
    }

    #[test]
    fn what_no_rounding_explains_lies_outside() {
        for (value, reach, other) in [
            (10.0, 1.0, 11.000_000_002),
            (0.0, 1.0, -1.000_001),
            (0.1, 0.2, 0.300_000_001),
            (10.0, 1.0, 11.0001_f32.into()),
            (EPOCH, 1.0, EPOCH + 1.000_02),
            (EPOCH, 0.001, EPOCH + 0.001_001),
            (1_700_000_000.0, 100.0, 1_700_000_128.0),
            (1_700_000_000.0, 1.0, 1_700_000_001.01),
            (1.7e12, 60_000.0, 1.7e12 + 60_001.0),
            (1.7e15, 1e6, 1.7e15 + 1e6 + 1.0),
            (16_000_000.0, 10_000.0, 16_010_001.0),
            (16_777_218.0, 0.5, 16_777_216.0),
            (1e-9, 1e-9, 3e-9),
            (0.3, 0.0, 0.1 + 0.2),
        ] {
            let is_near = is_near(value, other, reach) || is_near(other, value, reach);
            assert!(!is_near, "{other} by {reach} from {value}");
        }
    }

    #[test]
    fn any_window_is_finite_and_holds_its_own_value() {
        let values = [0.0, 5e-324, 1e-40, 0.1, 1.0 / 3.0, 16_777_218.0, 3e38, 1e300, f64::MAX];
        for (value, reach) in iproduct!(values, values) {
            for value in [value, -value, f64::from((value as f32).min(f32::MAX))] {
                let window = around(value, reach);
                assert!(
                    window.contains(&value) && is_near(value, value, reach),
                    "{value} by {reach}"
                );
                assert!(window.start().is_finite() && window.end().is_finite());
            }
        }
    }
}
