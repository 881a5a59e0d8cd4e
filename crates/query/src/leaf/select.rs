//! The distinct values that a subquery selects in a node's segments.

use bytes::Bytes;
use lakepin_blocks::{Reads, all};
use lakepin_segment::filter::{Extent, FilterColumns, FilterPart, KeyUnion};
use parking_lot::Mutex;

use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::reply_of_size;
use crate::failure::{Result, check_subquery_keys};
use crate::protocol::{Reply, SelectedKeys, Selecting, SoughtKeys};

/// The keys are in memory once more as the reply.
const COPIES: usize = 2;

impl Leaf<'_> {
    pub(super) async fn select(&self, selecting: &Selecting) -> Result<Bytes> {
        let (session, memory) =
            (self.resume(), Mutex::new(self.searcher.admission.allowance(Use::Subquery)));
        let find = |reads: &Reads, scopes: &[SegmentMatches]| {
            select(reads, scopes, selecting, &mut memory.lock())
        };
        let value = self.on_matches(&session, find).await?;
        check_subquery_keys(&value.keys)?;
        let _memory = memory.into_inner().finish()?;
        let bytes = value.keys.bytes();
        Ok(reply_of_size(Reply { value, cost: session.take_cost() }, bytes))
    }
}

/// It stops once the keys are past their limit, or `memory` has been refused.
fn select(
    reads: &Reads,
    scopes: &[SegmentMatches],
    selecting: &Selecting,
    memory: &mut Allowance,
) -> lakepin_blocks::Result<SelectedKeys> {
    let mut keys = KeyUnion::default();
    let nulls = all(scopes.iter().map(|SegmentMatches { mounted, rows, .. }| {
        let segment = &mounted.segment;
        let (part_of, object) = (&|field| segment.filter(field), segment.parts_id());
        let columns = FilterColumns { reads, object, rows: segment.rows(), part_of };
        let mut may_grow = |keys: &KeyUnion| {
            keys.known_parts().all(|part| check_subquery_keys(part).is_ok())
                && memory.covers_growing(COPIES * keys.bytes())
        };
        match selecting {
            Selecting::Values(selected) => {
                let Some(part) = segment.filter(selected.field()) else { return Ok(true) };
                part.select(reads, mounted.id(), (selected, rows), &mut keys, &mut may_grow)
            }
            Selecting::Sought(field, sought) => {
                let Some(part) = segment.filter(*field) else { return Ok(true) };
                let sought = match sought {
                    SoughtKeys::Within(ranges) => ranges.as_set(),
                    SoughtKeys::Listed(list) => list.as_set()?,
                };
                part.select_of(reads, mounted.id(), (sought, rows), &mut keys, &mut may_grow)
            }
            Selecting::Tuples(_) if !may_grow(&keys) => Ok(false),
            Selecting::Tuples(fields) => {
                columns.select_tuples((fields, rows), &mut keys, &mut may_grow).map(|()| false)
            }
        }
    }))?;
    let rows = scopes.iter().map(|scope| u64::from(scope.rows.len())).sum();
    Ok(SelectedKeys { rows, has_null: nulls.contains(&true), keys: keys.finish()? })
}

pub(super) fn extents(scopes: &[SegmentMatches], fields: &[i32]) -> Vec<(u32, Vec<Extent>)> {
    let of_segment = |scope: &SegmentMatches| {
        let parts = fields.iter().map(|field| scope.mounted.segment.filter(*field));
        let extents = parts.map(|part| part.map_or(Extent::NULL, FilterPart::extent));
        (scope.rows.len(), extents.collect())
    };
    scopes.iter().map(of_segment).collect()
}
