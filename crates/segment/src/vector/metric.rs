//! The distances that vectors are ranked by, and how vectors are read from Arrow.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type, Int32Type, Int64Type};
use serde::{Deserialize, Serialize};

use super::floats::{LANES, add_lanes, largest_size};
use super::simd::vectorised;

/// How two vectors are compared. Under each, a smaller score is better.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// One minus the cosine of their angle.
    Cosine,
    /// The squared Euclidean distance.
    L2,
    /// The negative inner product.
    Dot,
}

impl Metric {
    /// The exact score of two rankable vectors of one length. It is the same on every processor.
    pub fn distance(self, a: &[f32], b: &[f32]) -> f64 {
        match self {
            Self::Cosine => (1.0 - dot(a, b) / (dot(a, a) * dot(b, b)).sqrt()).clamp(0.0, 2.0),
            Self::L2 => squared_distance(a, b),
            Self::Dot => 0.0 - dot(a, b),
        }
    }

    /// How far a `query` lies from being a `row`, as a length. Under cosine both have length 1, and under
    /// dot the line through zero and the query stands for the query.
    pub fn gap(self, query: &[f32], row: &[f32]) -> f64 {
        let score = self.distance(query, row);
        let squared = match self {
            Self::Cosine => 2.0 * score,
            Self::L2 => score,
            Self::Dot => dot(row, row) - score * score / dot(query, query),
        };
        squared.max(0.0).sqrt()
    }

    /// Whether `vector` has a score: it is not empty, it is finite, and under cosine it is not zero.
    pub fn can_rank(self, vector: &[f32]) -> bool {
        let largest = largest_size(vector);
        !vector.is_empty() && largest.is_finite() && (largest > 0.0 || self != Self::Cosine)
    }

    /// Whether `vector` has a score, and tells rows apart as a query: under dot it is not zero.
    pub fn can_aim_at(self, vector: &[f32]) -> bool {
        self.can_rank(vector) && (self != Self::Dot || largest_size(vector) > 0.0)
    }

    /// What a rankable vector is multiplied by to be indexed. Under cosine it gets length 1, and
    /// then ranks as under L2.
    pub(super) fn scale_of(self, vector: &[f32]) -> Option<f64> {
        if self != Self::Cosine {
            return self.can_rank(vector).then_some(1.0);
        }
        Some(norm(vector)).filter(|norm| norm.is_finite() && *norm > 0.0).map(f64::recip)
    }
}

impl std::fmt::Display for Metric {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Cosine => "cosine",
            Self::L2 => "l2",
            Self::Dot => "dot",
        })
    }
}

impl std::str::FromStr for Metric {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        [Self::Cosine, Self::L2, Self::Dot]
            .into_iter()
            .find(|metric| name.eq_ignore_ascii_case(&metric.to_string()))
            .ok_or_else(|| format!("unknown metric {name:?}: use cosine, l2 or dot"))
    }
}

/// The vector in `row` of a list of floats, doubles or integers, in single precision. It is `None` where the
/// list is null or holds a null, and for an array of any other type.
pub fn values(array: &dyn Array, row: usize) -> Option<Vec<f32>> {
    let mut converted = Vec::new();
    NumberLists::of(array)?.get(row, &mut converted).map(<[f32]>::to_vec)
}

/// An Arrow array of lists of floats, doubles or integers.
pub(super) struct NumberLists<'a> {
    lists: &'a dyn Array,
    elements: &'a dyn Array,
}

impl<'a> NumberLists<'a> {
    pub fn of(lists: &'a dyn Array) -> Option<Self> {
        let elements = match lists.data_type() {
            DataType::List(_) => lists.as_list::<i32>().values(),
            DataType::LargeList(_) => lists.as_list::<i64>().values(),
            DataType::FixedSizeList(..) => lists.as_fixed_size_list().values(),
            _ => return None,
        };
        matches!(
            elements.data_type(),
            DataType::Float32 | DataType::Float64 | DataType::Int32 | DataType::Int64
        )
        .then_some(Self { lists, elements })
    }

    /// The vector in `row`, unless it is null or holds a null. Other types pass through `converted`.
    pub fn get<'b>(&'b self, row: usize, converted: &'b mut Vec<f32>) -> Option<&'b [f32]> {
        if self.lists.is_null(row) {
            return None;
        }
        let (start, len) = if let Some(lists) = self.lists.as_list_opt::<i32>() {
            (lists.offsets()[row] as usize, lists.value_length(row) as usize)
        } else if let Some(lists) = self.lists.as_list_opt::<i64>() {
            (lists.offsets()[row] as usize, lists.value_length(row) as usize)
        } else {
            let lists = self.lists.as_fixed_size_list();
            (lists.value_offset(row) as usize, lists.value_length() as usize)
        };
        let nulls = self.elements.nulls().filter(|nulls| nulls.null_count() > 0);
        if nulls.is_some_and(|nulls| nulls.slice(start, len).null_count() > 0) {
            return None;
        }
        if let Some(floats) = self.elements.as_primitive_opt::<Float32Type>() {
            return Some(&floats.values()[start..start + len]);
        }
        let (elements, range) = (self.elements, start..start + len);
        converted.clear();
        if let Some(ints) = elements.as_primitive_opt::<Int32Type>() {
            converted.extend(ints.values()[range].iter().map(|&value| value as f32));
        } else if let Some(longs) = elements.as_primitive_opt::<Int64Type>() {
            converted.extend(longs.values()[range].iter().map(|&value| value as f32));
        } else {
            let doubles = elements.as_primitive::<Float64Type>();
            converted.extend(doubles.values()[range].iter().map(|&value| value as f32));
        }
        Some(converted)
    }
}

vectorised! {
    /// The length of `vector`. No finite vector overflows or underflows it.
    pub(super) fn norm(vector: &[f32]) -> f64 {
        sum_of(vector, vector, |value, _| value * value).sqrt()
    }
}

vectorised! {
    /// The inner product, in double precision. It is the same on every processor.
    pub fn dot(a: &[f32], b: &[f32]) -> f64 {
        sum_of(a, b, |a, b| a * b)
    }
}

vectorised! {
    fn squared_distance(a: &[f32], b: &[f32]) -> f64 {
        sum_of(a, b, |a, b| (a - b) * (a - b))
    }
}

#[inline(always)]
fn sum_of(a: &[f32], b: &[f32], term: impl Fn(f64, f64) -> f64) -> f64 {
    let ((a_chunks, a_rest), (b_chunks, b_rest)) = (a.as_chunks::<LANES>(), b.as_chunks::<LANES>());
    let mut sums = [0.0; LANES];
    for (a, b) in a_chunks.iter().zip(b_chunks) {
        for lane in 0..LANES {
            sums[lane] += term(a[lane].into(), b[lane].into());
        }
    }
    a_rest.iter().zip(b_rest).fold(add_lanes(sums), |sum, (&a, &b)| sum + term(a.into(), b.into()))
}
