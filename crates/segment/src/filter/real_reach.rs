//! The floats or doubles that lie within some distance of one.
//!
//! Binary arithmetic would lose the edges, since the float 1.1 less 1 is above the float 0.1. So the
//! bounds are worked out in decimal and then cast to the column's type, as the literals of `BETWEEN` are.

use std::ops::RangeInclusive;

/// The digits of a sum, which leave room in an `i128` for its carry.
const SUM_DIGITS: i32 = 36;

/// The values within `reach` of the finite `value`, in a column of doubles or, if it `is_single`, of floats.
pub(super) fn around(value: f64, reach: f64, is_single: bool) -> RangeInclusive<f64> {
    if reach == 0.0 {
        return value..=value;
    }
    let reach = Decimal::of(&format!("{reach:e}"));
    let ([least, most], below) = (meanings(value, is_single), reach.times(-1, 0));
    least.plus(below).cast(is_single)..=most.plus(reach).cast(is_single)
}

/// The least and the greatest number that `value` stands for. A whole or a short one is what it prints
/// as. Any other may be a rounded one, such as the time of frame 32 at 30 a second.
fn meanings(value: f64, is_single: bool) -> [Decimal; 2] {
    let single = value as f32;
    let (printed, sure_digits, neighbours) = match is_single {
        true => {
            let neighbours = [single.next_down(), single.next_up()].map(f64::from);
            (format!("{single:e}"), f32::DIGITS, neighbours)
        }
        false => (format!("{value:e}"), f64::DIGITS, [value.next_down(), value.next_up()]),
    };
    let printed = Decimal::of(&printed);
    if value.fract() == 0.0 || printed.length() <= sure_digits as i32 {
        return [printed; 2];
    }
    let half = |value: f64| Decimal::of(&format!("{value:.24e}")).times(5, -1);
    let own = half(value);
    neighbours.map(|neighbour| own.plus(half(neighbour)))
}

/// The number `digits` times ten to the `exponent`.
#[derive(Clone, Copy)]
struct Decimal {
    digits: i128,
    exponent: i32,
}

impl Decimal {
    /// Reads what `{:e}` prints of a finite number.
    fn of(text: &str) -> Self {
        let (mantissa, exponent) = text.split_once('e').expect("it has an exponent");
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat().parse().expect("its digits fit");
        let exponent = exponent.parse::<i32>().expect("it is a number") - fraction.len() as i32;
        Self { digits, exponent }
    }

    fn length(self) -> i32 {
        self.digits.unsigned_abs().checked_ilog10().map_or(0, |log| log as i32 + 1)
    }

    fn times(self, digits: i128, exponent: i32) -> Self {
        Self { digits: self.digits * digits, exponent: self.exponent + exponent }
    }

    /// It drops what lies over [`SUM_DIGITS`] below the greater one's first digit.
    fn plus(self, other: Self) -> Self {
        let terms = [self, other].into_iter().filter(|term| term.digits != 0);
        let top = terms.clone().map(|term| term.exponent + term.length()).max().unwrap_or(0);
        let exponent = top - SUM_DIGITS;
        let aligned = |term: Self| {
            let factor = 10i128.saturating_pow(term.exponent.abs_diff(exponent));
            if term.exponent >= exponent { term.digits * factor } else { term.digits / factor }
        };
        Self { digits: terms.map(aligned).sum(), exponent }
    }

    /// The nearest finite value of the column's type.
    fn cast(self, is_single: bool) -> f64 {
        let text = format!("{}e{}", self.digits, self.exponent);
        let nearest = match is_single {
            true => text.parse::<f32>().map(|it| it.clamp(f32::MIN, f32::MAX).into()),
            false => text.parse::<f64>().map(|it| it.clamp(f64::MIN, f64::MAX)),
        };
        nearest.expect("it is a number")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_window_has_both_edge_frames_and_no_others_at_any_rate() {
        for is_single in [true, false] {
            for rate in [7, 10, 24, 25, 30, 50, 60, 1000] {
                let time = |frame: i32| match f64::from(frame) / f64::from(rate) {
                    time if is_single => f64::from(time as f32),
                    time => time,
                };
                for (hit, seconds) in (-100..3000).zip([1, 2, 5].into_iter().cycle()) {
                    let window = around(time(hit), seconds.into(), is_single);
                    let edge = seconds * rate;
                    let inside = [-edge - 1, -edge, edge, edge + 1]
                        .map(|offset| window.contains(&time(hit + offset)));
                    assert_eq!(inside, [false, true, true, false], "frame {hit} at {rate}");
                }
            }
        }
    }

    #[test]
    fn any_window_is_finite_and_holds_its_own_value() {
        let values = [0.0, 5e-324, 1e-40, 0.1, 1.0 / 3.0, 16_777_218.0, 3e38, 1e300, f64::MAX];
        for (value, reach) in itertools::iproduct!(values, values) {
            let single = f64::from((value as f32).min(f32::MAX));
            for (value, is_single) in [(value, false), (-value, false), (single, true)] {
                let window = around(value, reach, is_single);
                assert!(window.contains(&value), "{value} by {reach}");
                assert!(window.start().is_finite() && window.end().is_finite());
            }
        }
    }
}
