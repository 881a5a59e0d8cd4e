//! Exact counts and facets.

use lakepin_blocks::{Reads, Result, all};
use lakepin_segment::filter::Count;

use super::Scope;
use super::matching::Groups;
use crate::limits::FACET_VALUES;
use crate::protocol::{Counting, Tally};

pub(super) fn tally(reads: &Reads, scopes: &[Scope], counting: &Counting) -> Result<Tally> {
    let mut sum = Tally::empty(counting);
    all(scopes.iter().filter(|scope| !scope.rows.is_empty()).map(
        |Scope { mounted, rows, .. }| {
            let groups = counting.distinct_by.map(|field| Groups::column(reads, mounted, field));
            // The facets' blocks are asked for in the same wave, even if the groups are missing.
            let known_groups = groups.as_ref().and_then(|groups| groups.as_deref().ok());
            let count = Count::of(rows, known_groups);
            let facets = all(counting.facets.iter().map(|facet| {
                let Some(part) = mounted.segment.filter(facet.field()) else {
                    return Ok([(None, count.clone())].into());
                };
                let counts = part.facets(reads, mounted.id(), rows, facet, known_groups)?;
                Ok(counts.into_iter().take(FACET_VALUES + 1).collect())
            }));
            groups.transpose()?;
            sum += Tally { all: count, facets: facets? };
            Ok(())
        },
    ))?;
    Ok(sum)
}
