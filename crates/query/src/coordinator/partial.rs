//! What a partial answer may leave out, and how it still loses no row or group that could be read.

use std::sync::Arc;

use itertools::Itertools;
use tokio::time::Instant;

use super::plan::Ranking;
use super::query::{Page, Query};
use crate::failure::{Failure, Result};

impl Query<'_> {
    /// A fused score follows from the ranks of all rows, so leaving any out would falsify it. The same
    /// holds for what is worked out from all the rows within `max_distance`. And where the cursor does
    /// not list a page's groups, later pages take it to have returned all that it passed.
    pub fn may_skip(&self) -> bool {
        self.request.allow_partial
            && match self.plan.ranking {
                Ranking::Fusion(_) => false,
                Ranking::Nearest(_) => !self.needs_all_within(),
                _ => self.plan.distinct_by.is_none() || self.progress.will_list(self.plan.limit),
            }
    }

    /// Whether a stage that may skip does so. What another version may hold is not skipped.
    pub fn may_go_on_after(&self, failure: &Failure) -> bool {
        failure.is_skippable() && !(self.has_origin && matches!(failure, Failure::IndexLost(_)))
    }

    /// A group whose best row lies in a skipped file may have others, so its `page` is ranked again
    /// without that file.
    pub async fn of_readable_rows<F>(&self, page: impl Fn() -> F) -> Result<Page>
    where
        F: Future<Output = Result<Page>>,
    {
        loop {
            let unranked = self.unranked_files().len();
            let page = page().await?;
            if self.unranked_files().len() == unranked {
                return Ok(page);
            }
        }
    }

    /// The skipped files whose rows may stand for no group.
    pub fn unranked_files(&self) -> Vec<Arc<str>> {
        let skipped = self.skipped.lock();
        let files = skipped.iter().filter_map(|it| it.file.as_deref());
        files.filter(|_| self.plan.distinct_by.is_some()).unique().map(Arc::from).collect()
    }

    /// When a try has to end that another may follow.
    pub fn half_time(&self) -> Instant {
        let now = Instant::now();
        now + (self.partial_until - now) / 2
    }
}
