//! Exact counts and facets.

use lakepin_blocks::{Reads, Result, all};

use super::Scope;
use crate::limits::FACET_VALUES;
use crate::protocol::Tally;

pub(super) fn tally(reads: &Reads, scopes: &[Scope], facets: &[i32]) -> Result<Tally> {
    let mut sum = Tally::default();
    all(scopes.iter().map(|Scope { mounted, rows, .. }| {
        let count = u64::from(rows.len());
        let facets = all(facets.iter().map(|field| match mounted.segment.filter(*field) {
            Some(part) => Ok(part
                .facets(reads, mounted.id(), rows)?
                .into_iter()
                .take(FACET_VALUES + 1)
                .collect()),
            None => Ok([(None, count)].into()),
        }))?;
        merge_tallies(&mut sum, Tally { rows: count, facets });
        Ok(())
    }))?;
    Ok(sum)
}

/// Adds `more` to `sum`. A facet stops growing once it is past the limit, since it will be refused.
pub fn merge_tallies(sum: &mut Tally, more: Tally) {
    sum.rows += more.rows;
    sum.facets.resize_with(sum.facets.len().max(more.facets.len()), Default::default);
    for (counts, more) in sum.facets.iter_mut().zip(more.facets) {
        if counts.len() <= FACET_VALUES {
            for (value, count) in more {
                *counts.entry(value).or_default() += count;
            }
        }
    }
}
