//! Where the values of some deleted keys lie. A few scattered keys span a whole table by their file's
//! bounds, but lie within those of few data files.

use std::mem::discriminant;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use serde::{Deserialize, Serialize};

use super::bounds::{BoundValue, Bounds};

/// Neighbouring values share a range once there would be more than this, since many tasks are sent them.
const MOST_RANGES: usize = 4096;

/// For some fields, ascending ranges that between them hold each value.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct KeyRanges(Vec<(i32, Vec<[BoundValue; 2]>)>);

impl KeyRanges {
    /// Those of keys that may lie anywhere.
    pub const ANY: Self = Self(Vec::new());

    /// Those of the `keys`, whose columns are these `fields`.
    pub fn of(fields: &[i32], keys: &[RecordBatch]) -> Self {
        let of_field = |(index, field): (usize, &i32)| {
            let mut values = Vec::new();
            for batch in keys {
                values.extend(values_of(batch.column(index))?);
            }
            values.sort_unstable();
            let neighbours = values.chunks(values.len().div_ceil(MOST_RANGES).max(1));
            let ends = |some: &[BoundValue]| [some[0].clone(), some[some.len() - 1].clone()];
            Some((*field, neighbours.map(ends).collect()))
        };
        Self(fields.iter().enumerate().filter_map(of_field).collect())
    }

    /// Those of its keys and of some `others`.
    pub fn and(self, mut others: Self) -> Self {
        let of_field = |(field, mut ranges): (i32, Vec<[BoundValue; 2]>)| {
            ranges.append(&mut others.0.iter_mut().find(|it| it.0 == field)?.1);
            ranges.sort_unstable();
            ranges.dedup_by(|[first, last], [_, end]| {
                let overlaps = *first <= *end;
                if overlaps && *last > *end {
                    std::mem::swap(last, end);
                }
                overlaps
            });
            let neighbours = ranges.chunks(ranges.len().div_ceil(MOST_RANGES).max(1));
            let ends =
                |some: &[[BoundValue; 2]]| [some[0][0].clone(), some[some.len() - 1][1].clone()];
            Some((field, neighbours.map(ends).collect()))
        };
        Self(self.0.into_iter().filter_map(of_field).collect())
    }

    /// False only if none of the keys lies within `bounds`.
    pub fn may_lie_within(&self, bounds: &Bounds) -> bool {
        self.0.iter().all(|(field, ranges)| {
            let Some([lower, upper]) = bounds.of_field(*field) else { return true };
            let next = ranges.get(ranges.partition_point(|[_, last]| last < lower));
            ranges.first().is_some_and(|[first, _]| discriminant(first) != discriminant(lower))
                || next.is_some_and(|[first, _]| first <= upper)
        })
    }
}

/// Nothing if one is null, or if their type has no bounds.
fn values_of(column: &ArrayRef) -> Option<Vec<BoundValue>> {
    let integer = |value: Option<i64>| value.map(BoundValue::Integer);
    match column.data_type() {
        DataType::Int32 => {
            column.as_primitive::<Int32Type>().iter().map(|it| integer(it.map(i64::from))).collect()
        }
        DataType::Int64 => column.as_primitive::<Int64Type>().iter().map(integer).collect(),
        DataType::Utf8 => {
            column.as_string::<i32>().iter().map(|it| Some(BoundValue::Text(it?.into()))).collect()
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Int64Array, StringArray};

    use super::*;

    fn ranges_of(column: ArrayRef) -> KeyRanges {
        KeyRanges::of(&[1], &[RecordBatch::try_from_iter([("id", column)]).unwrap()])
    }

    fn between(ends: [i64; 2]) -> Bounds {
        Bounds::of_one(1, ends.map(BoundValue::Integer))
    }

    #[test]
    fn no_key_is_missed_and_a_few_are_told_exactly() {
        for seed in 0..40 {
            let mut random = fastrand::Rng::with_seed(seed);
            let keys = Vec::from_iter((0..1 << (seed % 15)).map(|_| random.i64(-50_000..50_000)));
            let of_some = |keys: &[i64]| ranges_of(Arc::new(Int64Array::from(keys.to_vec())));
            let joined = keys.chunks(keys.len().div_ceil(3)).map(of_some).reduce(KeyRanges::and);
            for ranges in [of_some(&keys), joined.unwrap()].iter().cycle().take(400) {
                let lower = keys[random.usize(..keys.len())] + random.i64(-6..6);
                let upper = lower + random.i64(0..6);
                let holds_any = keys.iter().any(|key| (lower..=upper).contains(key));
                let may = ranges.may_lie_within(&between([lower, upper]));
                assert!(may == holds_any || may && keys.len() > MOST_RANGES, "seed {seed}");
            }
        }
    }

    #[test]
    fn nulls_other_types_and_missing_bounds_rule_nothing_out() {
        let far = between([7, 8]);
        assert!(ranges_of(Arc::new(Int64Array::from(vec![Some(1), None]))).may_lie_within(&far));
        assert!(ranges_of(Arc::new(StringArray::from(vec!["a"]))).may_lie_within(&far));
        assert!(ranges_of(Arc::new(Int64Array::from(vec![1]))).may_lie_within(&Bounds::default()));
    }
}
