//! Keys that name an example. A filter casts a literal as DuckDB does, which may round or cut it. A key
//! that lost anything in that way would pick another row.

use lakepin_segment::filter::bound::{excerpt, float_of_rank};
use lakepin_segment::filter::{FilterError, Key};

use crate::literal::{ComparedType, Literal};
use crate::temporal;

/// Fails unless `literal` keeps its value when it is compared with a column of `kind`.
pub(crate) fn check(literal: &Literal, kind: ComparedType) -> Result<(), FilterError> {
    let text = match (literal, kind) {
        (Literal::Quoted(text), _) => text.clone(),
        (
            Literal::Typed(ComparedType::Exact { scale }, Key::Number(digits)),
            ComparedType::Float | ComparedType::Double,
        ) => with_point(*digits, *scale as usize),
        // The column is cast here, and several of its values may become this one.
        (
            Literal::Typed(ComparedType::Double, key @ Key::Number(rank)),
            ComparedType::Exact { .. },
        ) => {
            let equal = kind.equal_range(ComparedType::Double, (ComparedType::Double, key.clone()));
            if equal.end <= equal.start.successor() {
                return Ok(());
            }
            return Err(refusal(&format!("{:e}", float_of_rank(*rank)), kind));
        }
        _ => return Ok(()),
    };
    if is_exact(text.trim_ascii(), kind) { Ok(()) } else { Err(refusal(&text, kind)) }
}

/// A decimal as it was written, whose last `scale` `digits` follow the point.
fn with_point(digits: i128, scale: usize) -> String {
    let sign = if digits < 0 { "-" } else { "" };
    let padded = format!("{:0width$}", digits.unsigned_abs(), width = scale + 1);
    let (whole, fraction) = padded.split_at(padded.len() - scale);
    format!("{sign}{whole}.{fraction}").trim_end_matches('.').to_owned()
}

fn refusal(text: &str, kind: ComparedType) -> FilterError {
    let remedy = match kind {
        ComparedType::Exact { .. } => {
            "write all its digits and no more, with no separator or exponent"
        }
        ComparedType::Date => "the column holds dates, without a time or a zone",
        ComparedType::Time => {
            "the column holds times of day in microseconds, without a date or a zone"
        }
        ComparedType::Timestamp { zoned: false, .. } => {
            "it has a zone, which the column lacks, or more digits than the column holds"
        }
        _ => "it has more digits than the column holds",
    };
    FilterError(format!("'{}' is not an exact id; {remedy}", excerpt(text)))
}

fn is_exact(text: &str, kind: ComparedType) -> bool {
    match kind {
        ComparedType::Exact { scale } => is_exact_number(text, scale),
        ComparedType::Float => {
            text.parse().is_ok_and(|it: f32| spells(text, it) || spells(text, f64::from(it)))
        }
        ComparedType::Double => text.parse().is_ok_and(|it: f64| spells(text, it)),
        ComparedType::Date => temporal::is_exact_date(text),
        ComparedType::Timestamp { nanos, zoned } => {
            temporal::is_exact_timestamp(text, nanos, zoned)
        }
        ComparedType::Time => temporal::is_exact_time(text),
        ComparedType::Boolean | ComparedType::Text | ComparedType::Uuid | ComparedType::Binary => {
            true
        }
    }
}

/// Whether `text` is how its nearest float, `value`, is printed: in the fewest digits, or in as many as
/// `text` has. So `0.1` names a float, but `16777217` does not name the float 16777216.
fn spells(text: &str, value: impl std::fmt::LowerExp) -> bool {
    let significant = |text: &str| {
        let mantissa = text.split(['e', 'E']).next().unwrap_or_default();
        mantissa.replace(|c: char| !c.is_ascii_digit(), "").trim_matches('0').to_owned()
    };
    let digits = significant(text);
    let Ok(decimals) = u8::try_from(digits.len().saturating_sub(1)).map(usize::from) else {
        return false;
    };
    [format!("{value:e}"), format!("{value:.decimals$e}")]
        .iter()
        .any(|it| significant(it) == digits)
}

/// Whether the number in `text` can stand for only one value at `scale`. Python writes a small
/// decimal as `1E-8`, but only a number that has lost digits has a positive exponent.
fn is_exact_number(text: &str, scale: u32) -> bool {
    if scale == 0 {
        return is_plain_integer(text);
    }
    let text = text.trim_ascii();
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let Ok(exponent @ ..=0) = exponent.parse::<i64>() else { return false };
    let decimals = mantissa.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let excess = (decimals as i64).saturating_sub(exponent).saturating_sub(scale.into());
    let digits = mantissa.bytes().rev().filter(u8::is_ascii_digit);
    digits.take(usize::try_from(excess).unwrap_or(0)).all(|digit| digit == b'0')
}

/// Whether `text` can stand for only one integer. pandas writes `7.0`, which is exact as far as a
/// double is. A spreadsheet's `81.000` may mean thousands, and its `1.2E+11` has lost digits.
fn is_plain_integer(text: &str) -> bool {
    match text.trim_ascii().split_once('.') {
        None => text.trim_ascii().parse::<i128>().is_ok(),
        Some((whole, "0" | "00")) => {
            whole.parse::<i64>().is_ok_and(|it| it.unsigned_abs() < 1 << f64::MANTISSA_DIGITS)
        }
        Some(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use crate::Context;

    #[test]
    fn a_key_is_refused_if_its_cast_loses_anything() {
        let cases: [(&str, &[&str], &[&str]); 8] = [
            ("long", &["'7'", "7e3"], &["'7.4'", "9007199254740993e0"]),
            (
                "float",
                &["'0.1'", "0.1", "'0.10000000149011612'", "'-0.0'", "'nan'", "'-inf'", "16777216"],
                &["'16777217'", "16777217", "0.1000000001", "'1e39'", "'1e-60'"],
            ),
            (
                "double",
                &["'0.30000000000000004'", "'0.10000000000000001'", "'1E+22'"],
                &["'9007199254740993'"],
            ),
            (
                "date",
                &["'2024-01-02'", "'2024-01-02T00:00:00.000Z'", "'infinity'"],
                &[
                    "'2024-01-02 17:30'",
                    "'2024-01-02 00:00+02'",
                    "'2024-01-02 00:00:00.0000000001'",
                ],
            ),
            (
                "time",
                &["'17:30:00.123456000'", "'17:30:00+00'"],
                &["'17:30:00.1234567'", "'17:30:00+02'", "'2024-01-02 17:30'"],
            ),
            (
                "timestamp",
                &[
                    "'2024-01-02'",
                    "' 2024-01-02 17:30+00:00 '",
                    "TIMESTAMPTZ '2024-01-02 17:30+02'",
                ],
                &[
                    "'2024-01-02 17:30-07:00'",
                    "'2024-01-02 17:30 Asia/Tokyo'",
                    "'2024-01-02 17:30:00.0000001'",
                ],
            ),
            ("timestamptz", &["'2024-01-02 17:30:00.5+02'"], &["'2024-01-02 17:30:00.0000001+02'"]),
            (
                "timestamp_ns",
                &["'2024-01-02 17:30:00.123456789'"],
                &["'2024-01-02 17:30:00.1234567891'"],
            ),
        ];
        for (kind, exact, lossy) in cases {
            let field = json!({"id": 1, "name": "k", "required": false, "type": kind});
            let schema = json!({"type": "struct", "schema-id": 0, "fields": [field]});
            let (schema, now) = (
                serde_json::from_str(&schema.to_string()).unwrap(),
                Context::at(Default::default()),
            );
            for key in exact.iter().chain(lossy) {
                for sql in [format!("k = {key}"), format!("k IN ({key})")] {
                    assert!(
                        crate::predicate_at(&sql, &schema, &[1], &now).is_ok(),
                        "{kind}: {sql}"
                    );
                    let pick = crate::pick(&sql, &schema, &[1], &now);
                    assert_eq!(pick.is_ok(), exact.contains(key), "{kind}: {sql}");
                }
            }
        }
    }
}
