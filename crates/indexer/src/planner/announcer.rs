//! Announces the finished segments of versions that are long in the making, such as that of a backlog.
//! Query nodes then copy them meanwhile, where they would otherwise get them all at once.

use std::sync::{Arc, Weak};
use std::time::Duration;

use itertools::Itertools;
use lakepin_version::{Coming, Root};
use parking_lot::Mutex;

use super::merger::LARGEST_UNANNOUNCED_BYTES;
use super::tasks::Finished;

/// An announcement is due when nothing has been published for this long.
pub const ANNOUNCE_AFTER: Duration = Duration::from_secs(3);

/// What each of a pipeline's transitions has built, until that is applied.
#[derive(Clone, Default)]
pub struct SegmentAnnouncer(Arc<Mutex<Vec<Weak<Finished>>>>);

impl SegmentAnnouncer {
    /// The list for the segments of the next transition.
    pub fn next_list(&self) -> Arc<Finished> {
        let (list, mut lists) = (Arc::default(), self.0.lock());
        lists.retain(|list| list.strong_count() > 0);
        lists.push(Arc::downgrade(&list));
        list
    }

    /// The `served` version with those segments as coming, if that is news and they are many.
    pub fn announcement(&self, served: &Root) -> Option<Root> {
        let lists = self.0.lock().iter().filter_map(Weak::upgrade).collect_vec();
        let built = lists.iter().map(|list| list.lock().clone()).concat();
        let bytes: u64 = built.iter().map(|entry| entry.segment.size()).sum();
        let merges = served.coming.iter().filter(|it| !it.inputs.is_empty()).cloned();
        let new = built.into_iter().map(|merged| Coming { merged, inputs: Vec::new() });
        let coming = merges.chain(new).collect_vec();
        (bytes > LARGEST_UNANNOUNCED_BYTES && coming != served.coming)
            .then(|| Root { coming, ..served.clone() })
    }
}
