//! Vectors of length 1.

use lakepin_segment::vector::kernels::dot;

/// `vector` at length 1, unless it is zero.
pub fn direction(vector: &[f32]) -> Vec<f32> {
    let length = dot(vector, vector).sqrt().max(f64::MIN_POSITIVE);
    vector.iter().map(|value| (f64::from(*value) / length) as f32).collect()
}
