//! The distinct values that a subquery selects in a node's segments.

use bytes::Bytes;
use lakepin_blocks::{Reads, all};
use lakepin_segment::filter::{KeyUnion, Selected};
use parking_lot::Mutex;

use super::{Leaf, SegmentMatches};
use crate::admission::{Allowance, Use};
use crate::calls::reply_of_size;
use crate::failure::{Result, check_subquery_keys};
use crate::protocol::{Reply, SelectedKeys};

/// The keys are in memory once more as the reply.
const COPIES: usize = 2;

impl Leaf<'_> {
    pub(super) async fn select(&self, selected: &Selected) -> Result<Bytes> {
        let (session, memory) =
            (self.resume(), Mutex::new(self.searcher.admission.allowance(Use::Subquery)));
        let find = |reads: &Reads, scopes: &[SegmentMatches]| {
            select(reads, scopes, selected, &mut memory.lock())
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
    selected: &Selected,
    memory: &mut Allowance,
) -> lakepin_blocks::Result<SelectedKeys> {
    let mut keys = KeyUnion::default();
    let mut may_grow = |keys: &KeyUnion| {
        keys.known_parts().all(|part| check_subquery_keys(part).is_ok())
            && memory.covers_growing(COPIES * keys.bytes())
    };
    let nulls = all(scopes.iter().map(|SegmentMatches { mounted, rows, .. }| {
        let Some(part) = mounted.segment.filter(selected.field()) else { return Ok(true) };
        part.select(reads, mounted.id(), (selected, rows), &mut keys, &mut may_grow)
    }))?;
    let (has_rows, has_null) = (!scopes.is_empty(), nulls.contains(&true));
    Ok(SelectedKeys { has_rows, has_null, keys: keys.finish()? })
}
