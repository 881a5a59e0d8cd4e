//! Vector search on a node's segments.

use std::sync::Arc;

use lakepin_blocks::{Reads, Result, all};
use lakepin_segment::VectorColumn;
use lakepin_segment::filter::Predicate;
use lakepin_segment::vector::{self, Approximate, Hubs};

use super::Scope;
use super::matching::Groups;
use crate::mount::{MountedSegment, Objects};
use crate::protocol::{Candidate, Example, RowId};
use crate::shortlist::keep_contenders;

/// The cells that one pass of an exhaustive search reads take about this much.
const PASS_BYTES: u64 = 64 << 20;

#[derive(Clone)]
pub(super) struct Nearest<'a> {
    pub column: VectorColumn,
    pub query: &'a Approximate,
    pub exhaustive: bool,
    pub depth: usize,
    /// As they were when the step began, so that a search that runs again needs the same cells.
    pub hubs: Hubs,
    pub objects: &'a Objects,
    /// Enough rows are known to score this or less.
    pub ceiling: f64,
}

impl Nearest<'_> {
    /// Cuts the rows of `scopes` into shares whose cells fit in memory.
    pub fn passes(&self, reads: &Reads, scopes: &[Scope]) -> Result<Vec<Vec<Scope>>> {
        let slices = all(scopes.iter().filter_map(|scope| {
            let part = scope.mounted.segment.vector(self.column.field)?;
            let slices = part.slices(reads, scope.mounted.id(), &scope.rows, PASS_BYTES);
            Some(slices.map(|slices| slices.into_iter().map(move |slice| (scope, slice))))
        }))?;
        let (mut passes, mut room) = (Vec::new(), 0);
        for (scope, (rows, bytes)) in slices.into_iter().flatten() {
            if bytes > room {
                passes.push(Vec::new());
                room = PASS_BYTES;
            }
            room = room.saturating_sub(bytes);
            let last = passes.len() - 1;
            passes[last].push(Scope { index: scope.index, mounted: scope.mounted.clone(), rows });
        }
        Ok(passes)
    }

    /// Lowers the ceiling to what `candidates` with certain bounds are sure to reach, and keeps those
    /// that may still hit.
    pub fn lower_ceiling(&mut self, candidates: &mut Vec<Candidate>) {
        let bounds = |row: &Candidate| (row.lower, row.upper, row.group);
        self.ceiling = self.ceiling.min(vector::shortlist(candidates, self.depth, bounds));
    }

    /// The rows that an ordinary search finds, with certain bounds.
    pub fn likely_best(
        &self,
        reads: &Reads,
        scopes: &[Scope],
        distinct_by: Option<i32>,
    ) -> Result<Vec<Candidate>> {
        let found = Self { exhaustive: false, ..self.clone() }.run(reads, scopes, distinct_by)?;
        let narrowed = scopes.iter().map(|scope| {
            let rows = found.iter().filter(|found| found.row.segment == scope.index);
            Scope { rows: rows.map(|found| found.row.number).collect(), ..scope.clone() }
        });
        let narrowed: Vec<_> = narrowed.filter(|scope| !scope.rows.is_empty()).collect();
        self.run(reads, &narrowed, distinct_by)
    }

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
            ceiling: self.ceiling,
            limit: self.depth,
            exhaustive: self.exhaustive,
            hubs: &self.hubs,
            group_of: group_of.as_ref().map(|group_of| group_of as _),
            will_need: &|scope, rows| scopes[places[scope]].mounted.row_map.hint(reads, rows),
        };
        let vector::Found { candidates: mut found, hubs, .. } =
            vector::search(reads, &search, &searched)?;
        found.sort_unstable_by_key(|found| (found.scope, found.row));
        let located = all(found.chunk_by(|a, b| a.scope == b.scope).map(|found| {
            let scope = &scopes[places[found[0].scope]];
            let rows: Vec<u32> = found.iter().map(|found| found.row).collect();
            let addresses = scope.mounted.row_map.addresses(reads, &rows)?;
            Ok(found.iter().zip(addresses).map(|(found, address)| {
                let vector::Candidate { row, group, estimate, lower, upper, spare, .. } = *found;
                Candidate { row: scope.row(row), address, group, estimate, lower, upper, spare }
            }))
        }))?;
        if let Some(hubs) = hubs {
            self.objects.hubs.lock().entry(self.column.field).or_default().learn(&hubs);
        }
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
