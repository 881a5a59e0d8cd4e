//! Takes in the nodes' requests to pin the snapshots that they are reading.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::sleep;

use super::Planner;
use super::upkeep::complain;
use crate::Result;
use crate::work::File;

/// A first page waits for its pin, so this is part of its latency.
const BELL_PAUSE: Duration = Duration::from_millis(400);

impl Planner {
    pub(super) async fn serve_readers(&self) -> Infallible {
        let listen = async {
            loop {
                // If this fails, the next listing shows the request all the same.
                if self.site.folder.answer_bell().await.unwrap_or_default() {
                    self.site.look_now.notify_one();
                }
                sleep(BELL_PAUSE).await;
            }
        };
        let take_in = async {
            let mut listings = self.site.listing.subscribe();
            loop {
                let read = listings.borrow_and_update().as_ref().map(|it| it.read.clone());
                if let Some(snapshot_ids) = read.filter(|ids| !ids.is_empty()) {
                    complain("keep a snapshot for its readers", self.keep(&snapshot_ids).await);
                    sleep(BELL_PAUSE).await;
                    self.site.look_now.notify_one();
                }
                listings.changed().await.ok();
            }
        };
        tokio::select! {
            never = listen => never,
            never = take_in => never,
        }
    }

    async fn keep(&self, snapshot_ids: &[i64]) -> Result<()> {
        self.publisher.keep_for_readers(snapshot_ids).await?;
        let removals = snapshot_ids.iter().map(|&id| self.site.folder.delete(File::Read(id)));
        try_join_all(removals).await.map(drop)
    }
}
