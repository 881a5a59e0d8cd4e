//! Credentials that are renewed before they expire, without holding up the requests that use them.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_trait::async_trait;
use futures::FutureExt;
use futures::future::BoxFuture;
use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Error, Result};

/// The longest that credentials are taken to last, since a stated expiry rests on our wall clock.
pub(crate) const LONGEST_LIFE: Duration = Duration::from_secs(600);
const SHORTEST_RENEWAL: Duration = Duration::from_secs(1);

/// A value, and when it expires if its source says.
pub(crate) struct Lease<T> {
    pub value: T,
    pub expires_at: Option<SystemTime>,
}

impl<T> Lease<T> {
    /// Takes the expiry as catalogs write it, in milliseconds since 1970.
    pub fn until_ms(value: T, expiry_ms: Option<&str>) -> Self {
        let since_1970 = expiry_ms.and_then(|ms| ms.parse().ok()).map(Duration::from_millis);
        Self { value, expires_at: since_1970.and_then(|since| UNIX_EPOCH.checked_add(since)) }
    }
}

/// A value that is fetched again halfway through its life. Only a caller that finds none, or an
/// expired one, waits for that. If a renewal fails, the old value stays.
pub(crate) struct Renewing<T>(Arc<Renewal<T>>);

struct Renewal<T> {
    state: Mutex<RenewalState<T>>,
    renewing: Arc<tokio::sync::Mutex<()>>,
    fetch: Box<dyn Fn() -> BoxFuture<'static, Result<Lease<T>>> + Send + Sync>,
}

struct RenewalState<T> {
    value: Result<Arc<T>>,
    renew_at: Instant,
    expires_at: Option<Instant>,
    /// Since when renewals have failed.
    failing_since: Option<Instant>,
}

impl<T> RenewalState<T> {
    fn of(lease: Lease<T>) -> Self {
        let life =
            lease.expires_at.map(|end| end.duration_since(SystemTime::now()).unwrap_or_default());
        let renew_in = (life.unwrap_or(LONGEST_LIFE).min(LONGEST_LIFE) / 2).max(SHORTEST_RENEWAL);
        Self {
            value: Ok(Arc::new(lease.value)),
            renew_at: Instant::now() + renew_in,
            expires_at: life.and_then(|life| Instant::now().checked_add(life)),
            failing_since: None,
        }
    }

    /// Every node renews by itself, so the pauses grow, at random, while the old value still holds.
    fn put_off(&mut self) {
        let now = Instant::now();
        let failing_for = now - *self.failing_since.get_or_insert(now);
        let left = self.expires_at.map_or(Duration::ZERO, |end| end - now);
        let pause = failing_for.min(left.min(LONGEST_LIFE) / 2).mul_f64(fastrand::f64());
        self.renew_at = now + pause.max(SHORTEST_RENEWAL);
    }

    /// A value without a stated expiry may have one all the same. It is given the benefit of the
    /// doubt only once its source has failed.
    fn may_have_expired(&self, now: Instant) -> bool {
        let is_old = now >= self.renew_at + LONGEST_LIFE / 2 && self.failing_since.is_none();
        self.expires_at.map_or(is_old, |at| now >= at)
    }

    fn empty() -> Self {
        let (now, none) = (Instant::now(), Error::Store("there are no credentials yet".into()));
        Self { value: Err(none), renew_at: now, expires_at: Some(now), failing_since: None }
    }
}

impl<T: Send + Sync + 'static> Renewing<T> {
    /// Starts from `first`, or else fetches on the first use.
    pub fn new<F>(first: Option<Lease<T>>, fetch: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Lease<T>>> + Send + 'static,
    {
        // It may have waited long for its first use.
        let mut state = first.map_or_else(RenewalState::empty, RenewalState::of);
        state.renew_at = state.expires_at.map_or(state.renew_at, |end| end.min(state.renew_at));
        Self(Arc::new(Renewal {
            state: Mutex::new(state),
            renewing: Arc::default(),
            fetch: Box::new(move || fetch().boxed()),
        }))
    }

    /// Takes a lease that has come unasked, unless that has expired. It gives false once nobody uses the value.
    pub fn inlet(&self) -> impl Fn(Option<Lease<T>>) -> bool + Send + use<T> {
        let renewal = Arc::downgrade(&self.0);
        move |lease| {
            let Some(renewal) = renewal.upgrade() else { return false };
            let is_valid = |it: &Lease<T>| it.expires_at.is_none_or(|at| at > SystemTime::now());
            if let Some(lease) = lease.filter(is_valid) {
                *renewal.state.lock() = RenewalState::of(lease);
            }
            true
        }
    }

    /// The value, which is the same allocation until it is renewed.
    pub async fn get(&self) -> Result<Arc<T>> {
        let now = Instant::now();
        let (due, expired) = {
            let state = self.0.state.lock();
            (now >= state.renew_at, state.may_have_expired(now))
        };
        // A task of its own renews, so that a caller who gives up does not undo the work.
        if due && let Ok(alone) = self.0.renewing.clone().try_lock_owned() {
            tokio::spawn(self.0.clone().renew_if_due().map(|()| drop(alone)));
        }
        if due && expired {
            drop(self.0.renewing.lock().await);
        }
        self.0.state.lock().value.clone()
    }
}

impl<T> Renewal<T> {
    async fn renew_if_due(self: Arc<Self>) {
        if Instant::now() < self.state.lock().renew_at {
            return;
        }
        let fetched = (self.fetch)().await;
        let mut state = self.state.lock();
        state.put_off();
        match fetched {
            Ok(lease) => *state = RenewalState::of(lease),
            Err(error) if state.value.is_ok() => tracing::warn!(%error, "cannot renew credentials"),
            Err(error) => state.value = Err(error),
        }
    }
}

#[async_trait]
impl<T: Send + Sync + 'static> CredentialProvider for Renewing<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let failed =
            |cause| object_store::Error::Generic { store: "sign-in", source: Box::new(cause) };
        self.get().await.map_err(failed)
    }
}

impl<T> Clone for Renewing<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> fmt::Debug for Renewing<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Renewing").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_value_without_an_expiry_is_not_used_after_an_idle_spell() {
        let fetch = || async { Ok(Lease::until_ms("new", None)) };
        let renewing = Renewing::new(Some(Lease::until_ms("old", None)), fetch);
        assert_eq!(*renewing.get().await.unwrap(), "old");
        tokio::time::advance(LONGEST_LIFE).await;
        assert_eq!(*renewing.get().await.unwrap(), "new");
    }

    #[tokio::test(start_paused = true)]
    async fn a_failing_source_is_asked_seldom_while_the_value_holds() {
        let tries = Arc::new(Mutex::new(0));
        let counted = tries.clone();
        let fetch = move || {
            *counted.lock() += 1;
            async { Err(Error::Catalog("down".into())) }
        };
        let first = Lease { value: "old", expires_at: Some(SystemTime::now() + 6 * LONGEST_LIFE) };
        let renewing = Renewing::new(Some(first), fetch);
        for _ in 0..1800 {
            assert_eq!(*renewing.get().await.unwrap(), "old");
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert!((5..100).contains(&*tries.lock()));
    }

    #[tokio::test]
    async fn a_first_value_that_has_expired_is_never_used() {
        let first = Lease::until_ms("expired", Some("1"));
        let fetch = || async { Ok(Lease::until_ms("new", None)) };
        assert_eq!(*Renewing::new(Some(first), fetch).get().await.unwrap(), "new");
    }
}
