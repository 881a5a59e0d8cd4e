//! Keeps what the segments answered to a count, so that asking again costs only what has changed.
//!
//! A *share* is one reply: the tally of the segments that one node was asked about. It stays true
//! while the table has all those segments, with the same masks.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId, to_bytes};
use lakepin_segment::RowSet;
use parking_lot::Mutex;

use super::directory::DirectoryLookup;
use super::dispatch::Dispatch;
use crate::admission::{Allowance, Use};
use crate::failure::Result;
use crate::protocol::{Counting, Matching, SegmentTask};

/// The tally of some segments.
pub struct PartialTally {
    /// Each by [`lakepin_version::SegmentEntry::live_rows_id`].
    segments: Vec<ObjectId>,
    /// An encoded `Tally`.
    pub tally: Bytes,
}

type Shares = Vec<Arc<PartialTally>>;

/// Collects the segments' tallies.
#[derive(Clone, Copy)]
pub struct TallyCollector<'a> {
    pub dispatch: &'a Dispatch<'a>,
    pub directory: DirectoryLookup<'a>,
}

impl TallyCollector<'_> {
    /// Shares that together count every `matching` row once, and memory that covers them unless it was refused.
    pub async fn shares(
        self,
        matching: Matching,
        counting: Counting,
    ) -> Result<(Shares, Allowance)> {
        let (cache, entries) = (&self.dispatch.node.cache, &self.dispatch.version.root.segments);
        let id_of = |segment: u32| entries[segment as usize].live_rows_id();
        let task = SegmentTask::Tally(counting);
        // This is all that a segment is told, so nothing else can change its answer.
        let question = to_bytes(&(&self.dispatch.version.name.table, &matching, &task));
        // A row is named by its segment's index, which holds in one version only.
        let names_no_row = matching.except.is_empty() && matching.among.is_none();
        let key = names_no_row.then(|| (ObjectId::derived(question), 0));
        let kept = key.and_then(|key| cache.value(key)?.downcast::<Shares>().ok());

        let mut uncounted: HashMap<ObjectId, u32> = HashMap::default();
        uncounted.extend((0..entries.len() as u32).map(|segment| (id_of(segment), segment)));
        let (mut shares, outdated): (Shares, Shares) =
            (kept.iter().flat_map(|it| it.iter().cloned()))
                .partition(|share| share.segments.iter().all(|id| uncounted.contains_key(id)));
        shares.iter().flat_map(|share| &share.segments).for_each(|id| _ = uncounted.remove(id));
        let mut held_bytes: usize = shares.iter().map(|share| share.bytes()).sum();
        let mut memory = self.dispatch.node.admission.allowance(Use::Counts);
        memory.covers(held_bytes);
        let matches = self.directory.segments_matching(&matching).await?;
        uncounted.retain(|_, segment| matches.contains(*segment));
        if uncounted.is_empty() {
            return Ok((shares, memory));
        }

        // Segments that have changed are apt to change again, so they get shares of their own.
        let settled: HashSet<_> = outdated.iter().flat_map(|share| &share.segments).collect();
        let account = &Mutex::new((&mut memory, &mut held_bytes));
        let ask = |is_settled: bool| {
            let chosen = uncounted.iter().filter(|(id, _)| settled.contains(id) == is_settled);
            let segments: RowSet = chosen.map(|(_, segment)| *segment).collect();
            let (matching, task) = (matching.clone(), task.clone());
            async move {
                let replies: Vec<(_, Bytes)> =
                    self.dispatch.ask(fastrand::u64(..), &segments, matching, task).await?;
                let (memory, held_bytes) = &mut *account.lock();
                **held_bytes += replies.iter().map(|(_, tally)| tally.len()).sum::<usize>();
                memory.covers(**held_bytes);
                Result::Ok(replies)
            }
        };
        let replies = tokio::try_join!(ask(true), ask(false))?;
        shares.extend(replies.0.into_iter().chain(replies.1).map(|(segments, tally)| {
            Arc::new(PartialTally {
                segments: segments.into_iter().map(id_of).collect_vec(),
                tally,
            })
        }));
        if let Some(key) = key {
            let bytes = shares.iter().map(|share| share.bytes()).sum();
            cache.keep_value(key, Arc::new(shares.clone()), bytes);
        }
        Ok((shares, memory))
    }
}

impl PartialTally {
    /// Its memory.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.segments[..]) + self.tally.len()
    }
}
