//! Lets many workers share the watch for tasks, so that together they list no more than a few would.

use std::time::Duration;

use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::site::Site;
use crate::work_folder::{FolderContents, WorkFile};

/// So many workers each watch at the full pace. More spread the same listings over them all.
const FULL_WATCHERS: usize = 3;
/// However many there are, each must soon notice a planner's death.
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A page of a listing has the files of about so many tasks. The pause is for each page.
const TASKS_A_PAGE: usize = 400;
/// How often a worker says that it still watches.
const RENEWAL_PAUSE: Duration = Duration::from_secs(10);
/// One that has not said so for this long no longer does.
pub const GONE_AFTER: Duration = RENEWAL_PAUSE.saturating_mul(3);

/// So many workers are a crowd. Its planner need not work itself, and its slowest member would hold up many.
const LEAST_CROWD: usize = 16;

/// How many workers a `listing` shows, if they are a crowd.
pub fn crowd_in(listing: &FolderContents) -> Option<usize> {
    Some(listing.workers.len()).filter(|workers| *workers >= LEAST_CROWD)
}

/// A worker's place among those that watch.
#[derive(Default)]
pub struct Crowd {
    renewed_at: Option<Instant>,
    renewal: Option<AbortOnDropHandle<()>>,
}

impl Crowd {
    /// Counts this worker in, unless its tasks hang, and returns its pause where one alone would pause for `alone`.
    pub fn share(&mut self, site: &Site, alone: Duration) -> Duration {
        if self.renewed_at.is_none_or(|at| at.elapsed() > RENEWAL_PAUSE) && !site.hangs() {
            self.renewed_at = Some(Instant::now());
            let (folder, name) = (site.folder.clone(), WorkFile::Worker(site.me));
            self.renewal = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                if let Err(error) = folder.put(name, &()).await {
                    tracing::debug!(%error, "cannot join the workers");
                }
            })));
        }
        let listing = site.listing.borrow().clone();
        let (workers, tasks) = listing.map_or((0, 0), |it| (it.workers.len(), it.tasks.len()));
        let longest = LONGEST_PAUSE * (1 + tasks / TASKS_A_PAGE) as u32;
        let mean = (alone * workers as u32 / FULL_WATCHERS as u32).min(longest);
        // At random, since a commit wakes them all at once.
        alone + mean.saturating_sub(alone).mul_f64(2.0 * fastrand::f64())
    }
}
