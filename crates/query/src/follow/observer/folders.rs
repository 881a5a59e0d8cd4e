//! Keeps a node's list of accepted folders up to date. Only the watchers poll the registry, which holds
//! it, so any node reads that when it has a reason to doubt its own list.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{Observer, RETRY_AFTER};
use crate::api::ErrorCode;
use crate::mount::Version;

const REGISTRY_WAIT: Duration = Duration::from_secs(3);

impl Observer {
    /// Reads the registry whenever a peer has seen another list.
    pub(super) async fn follow_folders(&self) {
        let mut state = self.state.subscribe();
        let own = || self.follower.folders_digest();
        while state.wait_for(|it| it.observation.facts.folders_digest != own()).await.is_ok() {
            _ = self.read_state().await;
            sleep(RETRY_AFTER).await;
        }
    }

    /// Reads it before a newly mounted `version` is refused, since its indexer may have had a later list.
    pub(in crate::follow) async fn confirm_refusal_of(&self, version: &Version) {
        let refusal = version.check_named_folders().map_err(|it| it.for_client(false).code);
        if refusal == Err(ErrorCode::Forbidden) {
            _ = timeout(REGISTRY_WAIT, self.read_state()).await;
        }
    }
}
