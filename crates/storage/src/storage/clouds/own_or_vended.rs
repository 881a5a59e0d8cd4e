//! The process's own credentials if it has any, and otherwise those that a catalog vends.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use super::Provider;
use crate::renewing::{LONGEST_LIFE, Renewing};

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);

/// Only asking tells whether there are own credentials, since they may be the machine's. A failure
/// does not show that there are none, so they are asked for again while the vended ones serve.
pub(super) struct OwnOrVended<C> {
    own: Provider<C>,
    vended: Renewing<C>,
    /// None until the first try has ended.
    has_own: watch::Sender<Option<bool>>,
    since: Instant,
    /// When to try again, or none during a try.
    due_at: Arc<Mutex<Option<Instant>>>,
}

impl<C: Send + Sync + 'static> OwnOrVended<C> {
    pub fn new(own: Provider<C>, vended: Renewing<C>) -> Self {
        let (since, has_own) = (Instant::now(), watch::Sender::new(None));
        Self { own, vended, has_own, since, due_at: Arc::new(Mutex::new(Some(since))) }
    }

    /// Only the first try is waited for, since one that fails may take seconds.
    async fn has_own(&self) -> bool {
        if self.due_at.lock().take_if(|at| *at <= Instant::now()).is_some() {
            let (own, has_own) = (self.own.clone(), self.has_own.clone());
            let (since, due_at) = (self.since, self.due_at.clone());
            tokio::spawn(async move {
                let is_found = own.get_credential().await.is_ok();
                let pause = (since.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_LIFE / 2);
                *due_at.lock() = (!is_found).then(|| Instant::now() + pause);
                has_own.send_replace(Some(is_found));
            });
        }
        let mut has_own = self.has_own.subscribe();
        has_own.wait_for(Option::is_some).await.is_ok_and(|has_own| *has_own == Some(true))
    }
}

#[async_trait]
impl<C: Send + Sync + 'static> CredentialProvider for OwnOrVended<C> {
    type Credential = C;

    async fn get_credential(&self) -> object_store::Result<Arc<C>> {
        match self.has_own().await {
            true => self.own.get_credential().await,
            false => self.vended.get_credential().await,
        }
    }
}

impl<C> std::fmt::Debug for OwnOrVended<C> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("OwnOrVended").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;
    use crate::renewing::Lease;

    #[tokio::test(start_paused = true)]
    async fn own_credentials_that_fail_at_first_are_used_soon_after_they_come() {
        let (began, lasting) = (Instant::now(), |value| Lease { value, expires_at: None });
        let own = Renewing::new(None, move || async move {
            let is_up = began.elapsed() > Duration::from_secs(10);
            is_up.then(|| lasting("own")).ok_or(Error::Store("down".into()))
        });
        let vended = Renewing::new(None, move || async move { Ok(lasting("vended")) });
        let either = OwnOrVended::new(Arc::new(own), vended);
        while *either.get_credential().await.unwrap() == "vended" {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        assert!((10..15).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }
}
