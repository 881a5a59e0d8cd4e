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
        sum += Tally { rows: count, facets };
        Ok(())
    }))?;
    Ok(sum)
}
