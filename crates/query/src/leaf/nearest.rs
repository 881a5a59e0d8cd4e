//! Vector search on a node's segments.

use bytes::Bytes;
use lakepin_blocks::{Reads, Result, all};
use lakepin_segment::filter::Pick;
use lakepin_segment::vector::{self, CellId, Request, ScanRound, Segments, VectorPart};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::matching::{self, DistinctValues};
use super::{Leaf, SegmentMatches};
use crate::calls::reply;
use crate::mount::MountedSegment;
use crate::protocol::{Example, Reply, RowId, UsableVectors};

impl UsableVectors {
    /// A segment's part for the column, unless its vectors have another length.
    pub(super) fn part_of(self, mounted: &MountedSegment) -> Option<&VectorPart> {
        mounted.segment.vector(self.field).filter(|part| part.dimensions() == self.dimensions)
    }
}

impl Leaf<'_> {
    /// The live rows that `like` picks, with their stored codes. Two show that it picks too many.
    pub(super) fn examples(
        &self,
        reads: &Reads,
        like: &Pick,
        vectors: UsableVectors,
    ) -> Result<Vec<Example>> {
        let segments = &self.segments;
        let picked = all(segments.iter().map(|(_, mounted)| match like {
            Pick::Filter(filter) => Ok(mounted.live(mounted.filter(reads, filter)?)),
            Pick::Row(address) => {
                let live = mounted.live(lakepin_segment::RowSet::all(mounted.segment.rows()));
                Ok(mounted.row_map.row_at(reads, &live, address)?.into_iter().collect())
            }
        }))?;
        let rows = (segments.iter().zip(&picked))
            .flat_map(|(segment, rows)| rows.iter().map(move |number| (segment, number)));
        all(rows.take(2).map(|((index, mounted), number)| {
            let address = mounted.row_map.addresses(reads, &[number]);
            let (part, object) = (vectors.part_of(mounted), mounted.id());
            let vector = part.map(|part| part.approximate(reads, object, number));
            let background = part.map(|part| part.background_of_row(reads, object, number));
            Ok(Example {
                row: RowId { segment: *index, number },
                vector: vector.transpose()?.flatten(),
                background: background.transpose()?.flatten(),
                address: address?.swap_remove(0),
            })
        }))
    }

    /// Carries out one round of a vector search.
    pub(super) async fn nearest(
        &self,
        field: i32,
        mut request: Request,
        (round, ahead): (&ScanRound, &[CellId]),
        distinct_by: &[i32],
    ) -> crate::failure::Result<Bytes> {
        let begin = |reads: &Reads, scopes: &[SegmentMatches]| {
            let begin = |segments: &Segments| segments.begin(reads, &request, round);
            Ok((with_segments(reads, scopes, field, distinct_by, begin)?, scopes.to_vec()))
        };
        let mut session;
        let ((mut found, passes), scopes) = if let ScanRound::Scan { cells, .. } = round {
            session = self.session();
            session.ahead.foresee(field, ahead.to_vec());
            let reads = &session.reads;
            let in_cells = || begin(reads, &matching::in_cells(reads, self, field, cells)?);
            self.drive(&session, in_cells, drop).await?
        } else {
            session = self.resume();
            self.on_matches(&session, begin).await?
        };
        if matches!(round, ScanRound::Rank { .. }) && round.is_short() && !passes.is_empty() {
            session.ahead.foresee(field, found.ranked_cells().collect());
        }
        for (index, pass) in passes.into_iter().map(Mutex::new).enumerate() {
            if index > 0 {
                // All passes together may not fit in memory, and a warm one never waits.
                session.let_go(self.searcher);
                tokio::task::yield_now().await;
            }
            let reads = &session.reads;
            let scan =
                |segments: &Segments| segments.scan(reads, &request, round, &mut pass.lock());
            let go_on = || with_segments(reads, &scopes, field, distinct_by, scan);
            let more = self.drive(&session, go_on, drop).await?;
            found.add(more, &mut request);
        }
        if !ahead.is_empty() {
            self.read_ahead(&session, &Vec::new());
        }
        let is_scan = matches!(round, ScanRound::Scan { .. });
        let is_followed = found.leaves_cells() || is_scan && session.has_fetched();
        let cost = if is_followed { self.suspend(session) } else { session.take_cost() };
        Ok(reply(Reply { value: found, cost }))
    }
}

/// Shows `search` the vector parts of `scopes`, with their rows' groups and addresses.
pub(super) fn with_segments<T>(
    reads: &Reads,
    scopes: &[SegmentMatches],
    field: i32,
    distinct_by: &[i32],
    search: impl FnOnce(&Segments) -> Result<T>,
) -> Result<T> {
    let columns = all(distinct_by.iter().map(|field| DistinctValues::of(reads, scopes, *field)))?;
    let (indexes, parts): (Vec<usize>, Vec<_>) = (scopes.iter().enumerate())
        .filter_map(|(index, SegmentMatches { index: segment, mounted, rows })| {
            let part = mounted.segment.vector(field)?;
            Some((
                index,
                vector::VectorScope { segment: *segment, object: mounted.id(), part, rows },
            ))
        })
        .unzip();
    let row_map = |scope: usize| &scopes[indexes[scope]].mounted.row_map;
    let group_of = columns.split_first().map(|(first, others)| {
        |scope: usize, row| {
            let with = |group: u64, other: &DistinctValues| {
                xxh3_64_with_seed(&group.to_le_bytes(), other.get(indexes[scope], row))
            };
            others.iter().fold(first.get(indexes[scope], row), with)
        }
    });
    search(&Segments {
        scopes: &parts,
        group_of: group_of.as_ref().map(|group_of| group_of as _),
        addresses_of: &|scope, rows| row_map(scope).addresses(reads, rows),
        will_need: &|scope, rows| row_map(scope).hint(reads, rows),
    })
}
