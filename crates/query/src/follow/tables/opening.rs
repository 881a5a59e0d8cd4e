//! Looks each table up once at a time, however many queries ask for it.
//!
//! A look-up is a task of its own. If it ended with the query that began it, a catalog that is slow to
//! connect to would get a new connection for every query, and would finish none.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::api::{ErrorCode, QueryError, without_panic};
use crate::follow::table::FollowedTable;

/// A catalog's failure answers the queries of this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);

type OpeningOutcome<T> = Result<T, QueryError>;
type Opening<T> = Shared<BoxFuture<'static, OpeningOutcome<T>>>;

/// The look-ups that are under way or have just failed, by the table's name.
pub struct Openings<T = Arc<FollowedTable>>(Arc<Mutex<HashMap<String, Opening<T>>>>);

impl<T> Default for Openings<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Clone + Send + Sync + 'static> Openings<T> {
    /// The outcome of the present look-up of `name`, which `open` begins if there is none.
    pub async fn share<F>(&self, name: &str, open: impl Fn() -> F) -> OpeningOutcome<T>
    where
        F: Future<Output = OpeningOutcome<T>> + Send + 'static,
    {
        let under_way = self.0.lock().get(name).cloned();
        if let Some(under_way) = under_way {
            let outcome = under_way.await;
            // The index may have been declared after that look-up began, and before this query did.
            if !outcome.as_ref().is_err_and(|error| error.code == ErrorCode::NotFound) {
                return outcome;
            }
        }
        let begin = || self.begin(name.to_owned(), open());
        let opening = self.0.lock().entry(name.to_owned()).or_insert_with(begin).clone();
        opening.await
    }

    fn begin(
        &self,
        name: String,
        open: impl Future<Output = OpeningOutcome<T>> + Send + 'static,
    ) -> Opening<T> {
        let (openings, (tell, told)) = (self.0.clone(), oneshot::channel());
        tokio::spawn(async move {
            let outcome = without_panic(open).await;
            if outcome.as_ref().is_err_and(|error| error.code != ErrorCode::NotFound) {
                _ = tell.send(outcome);
                sleep(RETRY_AFTER).await;
                openings.lock().remove(&name);
            } else {
                openings.lock().remove(&name);
                _ = tell.send(outcome);
            }
        });
        let stopping = |_| Err(ErrorCode::NodeUnavailable.because("the node is stopping"));
        told.map(move |outcome| outcome.unwrap_or_else(stopping)).boxed().shared()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;
    use std::sync::atomic::Ordering::Relaxed;

    use futures::future::join_all;
    use tokio::time::{Instant, timeout};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test(start_paused = true)]
    async fn impatient_queries_share_one_look_up_a_second_until_the_catalog_is_up() {
        let (openings, begun, start) = (Openings::default(), AtomicU32::new(0), Instant::now());
        let open = || {
            begun.fetch_add(1, Relaxed);
            let is_up = start.elapsed() > 5000 * MS;
            async move {
                sleep(500 * MS).await;
                is_up.then_some(()).ok_or(ErrorCode::CatalogUnavailable.because("down"))
            }
        };
        let query = async |ms| {
            sleep(ms * MS).await;
            timeout(100 * MS, openings.share("db.t", &open)).await == Ok(Ok(()))
        };
        let answered = join_all((0..6490).map(query)).await;
        assert_eq!(begun.load(Relaxed), 5);
        assert!(!answered[6300] && answered[6489]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_query_does_not_take_an_earlier_look_up_for_proof_that_there_is_no_index() {
        let (openings, start) = (Openings::default(), Instant::now());
        let open = || {
            let exists = start.elapsed() > 10 * MS;
            async move {
                sleep(100 * MS).await;
                exists.then_some(()).ok_or(ErrorCode::NotFound.because("no index"))
            }
        };
        let query = async |ms| {
            sleep(ms * MS).await;
            openings.share("db.t", &open).await.is_ok()
        };
        assert_eq!(join_all([0, 20].map(query)).await, [false, true]);
    }
}
