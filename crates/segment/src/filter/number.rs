//! Integers and decimals, and their casts.

use std::ops::Range;
use std::str::FromStr;

/// The most that a decimal has.
pub const MAX_DIGITS: usize = 38;
/// The digits of every value lie strictly between this and its negative.
const BEYOND: i128 = 10i128.pow(MAX_DIGITS as u32);

/// The number `digits` / 10^`scale`.
#[derive(Clone, Copy)]
pub struct Exact {
    /// With its sign.
    pub digits: i128,
    /// How many of the digits follow the point.
    pub scale: u32,
}

impl Exact {
    /// Reads an unsigned literal, unless it is a double: one with an exponent or too many digits.
    pub fn of_literal(text: &str) -> Option<Self> {
        let Some((whole, fraction)) = text.split_once('.') else {
            return text.parse().ok().map(|digits| Self { digits, scale: 0 });
        };
        let digits =
            Some([whole, fraction].concat()).filter(|digits| digits.len() <= MAX_DIGITS)?;
        Some(Self { digits: digits.parse().ok()?, scale: fraction.len() as u32 })
    }

    /// The digits at `scale` of the values that equal it: one or none.
    pub fn equal_digits(self, scale: u32) -> Range<i128> {
        let factor = 10i128.saturating_pow(scale.abs_diff(self.scale));
        if scale >= self.scale {
            let digits = self.digits.saturating_mul(factor).clamp(-BEYOND, BEYOND);
            return digits..digits + 1;
        }
        let floor = self.digits.div_euclid(factor);
        floor + i128::from(self.digits % factor != 0)..floor + 1
    }

    /// The nearest double, or the nearest float if it `is_single`.
    pub fn to_float(self, is_single: bool) -> f64 {
        match (self.scale, is_single) {
            (0, true) => (self.digits as f32).into(),
            (0, false) => self.digits as f64,
            (_, true) => self.nearest::<f32>().into(),
            // Both numbers are exact, so only the quotient is rounded.
            (..=18, false) if self.digits.unsigned_abs() < 1 << f64::MANTISSA_DIGITS => {
                self.digits as f64 / 10u64.pow(self.scale) as f64
            }
            _ => self.nearest(),
        }
    }

    /// Dividing the digits would round twice.
    fn nearest<F: FromStr + Default>(self) -> F {
        format!("{}e-{}", self.digits, self.scale).parse().unwrap_or_default()
    }
}

/// The digits at `scale` of the number in `text`, with halves rounded away from zero.
pub fn rounded_digits(text: &str, scale: u32) -> Option<i128> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let text = text.strip_prefix(['-', '+']).unwrap_or(text);
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat().into_bytes();
    if digits.is_empty() || !digits.iter().all(u8::is_ascii_digit) {
        return None;
    }
    let digit = |place: i64| {
        let found = usize::try_from(place).ok().and_then(|place| digits.get(place));
        found.map_or(0, |digit| i128::from(digit - b'0'))
    };
    let kept = whole.len() as i64 + i64::from(exponent.parse::<i16>().ok()?) + i64::from(scale);
    let value = (0..kept).try_fold(0i128, |sum, at| sum.checked_mul(10)?.checked_add(digit(at)))?;
    Some(sign * value.checked_add((digit(kept) >= 5).into())?)
}

/// The digits at `scale` of the values that `cast` rounds to `target`.
pub fn digits_cast_to(target: f64, scale: u32, cast: impl Fn(Exact) -> f64) -> Range<i128> {
    let scaled = if target.is_nan() { f64::INFINITY } else { target * 10f64.powi(scale as i32) };
    let guess = (scaled as i128).clamp(-BEYOND, BEYOND);
    // Wider than any rounding, even to 32 bits.
    let margin = (guess.abs() >> 20) + 2;
    let first_where = |is_reached: &dyn Fn(f64) -> bool| {
        let (mut below, mut reached) = (guess - margin, guess + margin);
        while below + 1 < reached {
            let digits = below.midpoint(reached);
            if is_reached(cast(Exact { digits, scale })) {
                reached = digits
            } else {
                below = digits
            }
        }
        reached
    };
    first_where(&|value| value >= target)..first_where(&|value| value > target)
}
