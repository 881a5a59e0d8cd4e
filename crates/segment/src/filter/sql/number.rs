//! Integers and decimals, and their casts.

use std::cmp::Ordering;
use std::ops::Range;

const MAX_DIGITS: usize = 38;
/// The digits of every value lie strictly between this and its negative.
const BEYOND: i128 = 10i128.pow(MAX_DIGITS as u32);

/// The number `digits` / 10^`scale`.
#[derive(Clone, Copy)]
pub(super) struct Exact {
    pub digits: i128,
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

    /// DuckDB's cast, which is not always to the nearest double.
    pub fn to_f64(self) -> f64 {
        let (whole, fraction, unit) = self.split(f64::MANTISSA_DIGITS);
        whole as f64 + fraction as f64 / unit as f64
    }

    /// DuckDB's cast, which is not always to the nearest float.
    pub fn to_f32(self) -> f32 {
        let (whole, fraction, unit) = self.split(f32::MANTISSA_DIGITS);
        whole as f32 + fraction as f32 / unit as f64 as f32
    }

    /// Its whole part, its fraction and the fraction's unit. Digits that a mantissa of `bits` can
    /// hold stay in one piece.
    fn split(self, bits: u32) -> (i128, i128, i128) {
        let unit = 10i128.saturating_pow(self.scale);
        if self.digits.unsigned_abs() <= 1 << bits {
            return (0, self.digits, unit);
        }
        (self.digits / unit, self.digits % unit, unit)
    }
}

/// The digits at `scale` of the number in `text`, with halves rounded away from zero.
pub(super) fn rounded_digits(text: &str, scale: u32) -> Option<i128> {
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

/// The digits for which `compare`, which never falls as they rise, gives `Equal`.
pub(super) fn digits_where(compare: impl Fn(i128) -> Ordering) -> Range<i128> {
    let first_from = |least: Ordering| {
        let (mut below, mut reached) = (-BEYOND, BEYOND);
        while below + 1 < reached {
            let middle = below.midpoint(reached);
            if compare(middle) >= least { reached = middle } else { below = middle }
        }
        reached
    };
    first_from(Ordering::Equal)..first_from(Ordering::Greater)
}
