//! Vector search on a node's segments.

use std::sync::Arc;

use lakepin_blocks::{Reads, Result, all};
use lakepin_segment::VectorColumn;
use lakepin_segment::filter::Predicate;
use lakepin_segment::vector::{self, Approximate};

use super::Scope;
use super::matching::Groups;
use crate::mount::MountedSegment;
use crate::protocol::{Candidate, Example, RowId};
use crate::shortlist::keep_contenders;

pub(super) struct Nearest<'a> {
    pub column: VectorColumn,
    pub query: &'a Approximate,
    pub exhaustive: bool,
    pub depth: usize,
}

impl Nearest<'_> {
    /// Takes one wave: the chosen cells, with their rows' addresses.
    pub fn run(
        &self,
        reads: &Reads,
        scopes: &[Scope],
        distinct_by: Option<i32>,
    ) -> Result<Vec<Candidate>> {
        let groups = distinct_by.map(|field| Groups::of(reads, scopes, field)).transpose()?;
        let (places, searched): (Vec<usize>, Vec<_>) = (scopes.iter().enumerate())
            .filter_map(|(place, Scope { mounted, rows, .. })| {
                let part = mounted.segment.vector(self.column.field)?;
                Some((place, vector::Scope { object: mounted.id(), part, rows }))
            })
            .unzip();
        let group_of =
            groups.as_ref().map(|groups| |scope: usize, row| groups.get(places[scope], row));
        let search = vector::Search {
            query: &self.query.values,
            query_error: self.query.error,
            metric: self.column.metric,
            limit: self.depth,
            exhaustive: self.exhaustive,
            group_of: group_of.as_ref().map(|group_of| group_of as _),
            will_need: &|scope, rows| scopes[places[scope]].mounted.row_map.hint(reads, rows),
        };
        let mut found = vector::search(reads, &search, &searched)?.candidates;
        found.sort_unstable_by_key(|found| (found.scope, found.row));
        let located = all(found.chunk_by(|a, b| a.scope == b.scope).map(|found| {
            let scope = &scopes[places[found[0].scope]];
            let rows: Vec<u32> = found.iter().map(|found| found.row).collect();
            let addresses = scope.mounted.row_map.addresses(reads, &rows)?;
            Ok(found.iter().zip(addresses).map(|(found, address)| {
                let vector::Candidate { row, group, estimate, lower, upper, .. } = *found;
                Candidate { row: scope.row(row), address, group, estimate, lower, upper }
            }))
        }))?;
        let mut candidates = located.into_iter().flatten().collect();
        keep_contenders(&mut candidates, self.depth, self.exhaustive);
        Ok(candidates)
    }
}

/// The live rows that `like` picks, with their stored codes. Two show that it picks too many.
pub(super) fn examples(
    reads: &Reads,
    segments: &[(u32, Arc<MountedSegment>)],
    like: &Predicate,
    field: i32,
) -> Result<Vec<Example>> {
    let picked =
        all(segments.iter().map(|(_, mounted)| Ok(mounted.live(mounted.filter(reads, like)?))))?;
    let rows = (segments.iter().zip(&picked))
        .flat_map(|(segment, rows)| rows.iter().map(move |number| (segment, number)));
    all(rows.take(2).map(|((index, mounted), number)| {
        let address = mounted.row_map.addresses(reads, &[number]);
        let vector =
            mounted.segment.vector(field).map(|part| part.approximate(reads, mounted.id(), number));
        Ok(Example {
            row: RowId { segment: *index, number },
            vector: vector.transpose()?.flatten(),
            address: address?.swap_remove(0),
        })
    }))
}
