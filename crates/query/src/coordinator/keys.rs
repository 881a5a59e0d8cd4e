//! Finds the distinct keys of a source's matching rows, for a filter on another.
//!
//! A result is kept under the source's live rows and the bound question, in which names, types and `now()`
//! are settled. So one that is asked again costs a look-up, also in a later version with the same segments.

use std::ops::Range;
use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Cache, ObjectId};
use lakepin_segment::filter::{KeyList, KeyUnion, ListName, NamedList};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use super::aside::Aside;
use super::source::Source;
use super::trace::Trace;
use crate::admission::Use;
use crate::failure::{Result, check_subquery_keys};
use crate::key_lists::HeldList;
use crate::node::Node;
use crate::protocol::{Matching, SegmentTask, SelectedKeys, Selecting};

/// Replies of this size are brief to merge.
const BRIEF_BYTES: usize = 32 << 10;

/// Asks the questions that a query has before its own stages. Each is answered whole or fails, also for a
/// partial answer.
pub struct KeyFinder<'a> {
    pub node: &'a Node,
    pub time: Range<Instant>,
    pub traces: Mutex<Vec<Trace>>,
    /// Peers fetch them from here while the query runs.
    pub lists: Mutex<Vec<Arc<HeldList>>>,
}

/// What was selected of some rows.
pub struct FoundKeys {
    pub rows: usize,
    pub has_null: bool,
    pub list: NamedList,
}

/// The same as the cache keeps it.
#[derive(Clone, Copy)]
struct CachedKeys {
    rows: usize,
    has_null: bool,
    list: ListName,
}

impl<'a> KeyFinder<'a> {
    pub fn new(node: &'a Node, time: Range<Instant>) -> Self {
        Self { node, time, traces: Mutex::default(), lists: Mutex::default() }
    }

    pub async fn keys(
        &self,
        source: &Source,
        matching: Matching,
        selecting: Selecting,
    ) -> Result<FoundKeys> {
        let (CachedKeys { rows, has_null, list }, held) =
            self.kept_or_new(source, matching, selecting).await?;
        let list = NamedList::new(list, held.keys.clone());
        self.lists.lock().push(held);
        Ok(FoundKeys { rows, has_null, list })
    }

    async fn kept_or_new(
        &self,
        source: &Source,
        matching: Matching,
        selecting: Selecting,
    ) -> Result<(CachedKeys, Arc<HeldList>)> {
        let Node { cache, key_lists, .. } = self.node;
        source.view.check_confines(self.time.end).await?;
        let rows = source.view.root.segments.iter().map(|it| it.live_rows_id()).collect_vec();
        let Matching { filter, text, vector, among, .. } = &matching;
        let conditions = (filter, text, vector, among);
        let question = (&source.table.name, rows, source.is_empty, &selecting, conditions);
        let key = (ObjectId::derived(("keys of", question)), 0);
        let kept = || {
            let Some(summary) = cache.value(key).and_then(|it| it.downcast::<CachedKeys>().ok())
            else {
                return Ok(None);
            };
            Result::Ok(key_lists.find(summary.list)?.map(|held| (*summary, held)))
        };
        if let Some(result) = kept()? {
            return Ok(result);
        }
        let _turn = key_lists.turn(key.0).await;
        if let Some(result) = kept()? {
            return Ok(result);
        }
        let replies: Vec<SelectedKeys> =
            Box::pin(self.ask(source, matching, SegmentTask::Select(selecting))).await?;
        let rows = replies.iter().map(|reply| reply.rows as usize).sum();
        let has_null = replies.iter().any(|reply| reply.has_null);
        let bytes: usize = replies.iter().map(|reply| reply.keys.bytes()).sum();
        let publish = || {
            let memory = self.node.admission.reserve(Use::Subquery, bytes)?;
            let keys = union_of(replies)?;
            drop(memory);
            key_lists.publish(keys)
        };
        let (list, held) = self.node.compute(bytes <= BRIEF_BYTES, publish).await?;
        let summary = CachedKeys { rows, has_null, list };
        cache.keep_value(key, Arc::new(summary), size_of::<CachedKeys>());
        Ok((summary, held))
    }

    /// What each node makes of a `task` on the `matching` rows of its segments.
    pub async fn ask<T: DeserializeOwned + Send>(
        &self,
        source: &Source,
        matching: Matching,
        task: SegmentTask,
    ) -> Result<Vec<T>> {
        if source.is_empty {
            return Ok(Vec::new());
        }
        let aside = Aside::new(self.node, &source.view, self.time.clone());
        let segments = aside.directory().segments_matching(&matching).await?;
        let replies = aside.dispatch.ask(fastrand::u64(..), &segments, matching, task).await?;
        self.traces.lock().push(aside.dispatch.finish().0);
        Ok(replies.into_iter().map(|(_, reply)| reply).collect())
    }
}

fn union_of(replies: Vec<SelectedKeys>) -> Result<KeyList> {
    let mut union = KeyUnion::default();
    for reply in replies {
        union.add(reply.keys)?;
        union.known_parts().try_for_each(check_subquery_keys)?;
    }
    let keys = union.finish()?;
    check_subquery_keys(&keys)?;
    Ok(keys)
}
