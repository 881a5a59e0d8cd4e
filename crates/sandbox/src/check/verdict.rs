//! Compares an answer with what the full scan found.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;

use super::Case;
use super::truth::{FilePosition, Truth};

/// The scan computes distances in single precision.
const SCORE_TOLERANCE: f64 = 1e-5;
/// Distances this close count as tied.
const TIE_TOLERANCE: f64 = 1e-6;

/// Fails with the reason if the answer is wrong. Otherwise returns its recall, if a vector ranks
/// and any row matches.
pub fn judge(case: &Case, truth: &Truth) -> Result<Option<f64>> {
    let (query, hits, best) = (&case.query, &case.hits, truth.best(&case.query));
    ensure!(hits.len() == best.len(), "{} hits instead of {}", hits.len(), best.len());
    let addresses: Vec<FilePosition> =
        hits.iter().map(|hit| (hit.file[..].into(), hit.position)).collect();
    ensure!(addresses.iter().all_unique(), "a row comes twice");
    let mut groups = addresses.iter().filter_map(|address| truth.hit(address)?.0.group());
    ensure!(groups.all_unique(), "an episode comes twice");
    let is_scored = query.vector.is_some() || !query.text.is_empty();
    let mut scores = Vec::new();
    for (hit, address, expected) in itertools::izip!(hits, &addresses, &best) {
        let found = truth.hit(address);
        let (basis, fields) = found.with_context(|| format!("{hit:?} is not a live match"))?;
        ensure!(hit.row == *fields, "{hit:?} should have the fields {fields}");
        let score = truth.score(basis);
        let is_near = |other: f64| (other - score).abs() <= SCORE_TOLERANCE * score.max(1.0);
        ensure!(!is_scored || hit.score.is_some_and(is_near), "{hit:?} should score {score}");
        if query.vector.is_none() {
            // Rounding may order near ties either way, but rows with one basis tie exactly.
            let may_swap = *basis != expected.basis && is_near(truth.score(&expected.basis));
            let wanted = &expected.address;
            ensure!(address == wanted || may_swap, "{hit:?} stands in place of {wanted:?}");
        }
        scores.push(score);
    }
    let (Some(_), Some(last)) = (&query.vector, best.last()) else { return Ok(None) };
    ensure!(hits.is_sorted_by_key(|hit| hit.score), "the distances do not ascend");
    let farthest = truth.score(&last.basis) + TIE_TOLERANCE;
    Ok(Some(scores.iter().filter(|score| **score <= farthest).count() as f64 / best.len() as f64))
}
