//! The work that the queries of a batch share: looking up their examples, and fetching their rows.

use std::sync::Arc;

use foldhash::HashMap;

use lakepin_segment::filter::Pick;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::fetched::{FetchedRows, Located};
use crate::protocol::Example;

/// The queries of a group that search at once, or that fetch alone. More would only wait in the nodes'
/// queues, and hold memory there.
pub const SEARCHING: usize = 16;
/// A larger fetch gains nothing from company.
const MOST_SHARED_ROWS: usize = 1_024;

/// A vector column, and a filter that picks an example.
pub type ExampleFilter = (i32, Pick);

/// The rows that some filters pick.
#[derive(Default)]
pub struct Examples(pub HashMap<ExampleFilter, Vec<Example>>);

impl Examples {
    pub fn picked_by(&self, filter: &ExampleFilter) -> Option<&Vec<Example>> {
        self.0.get(filter)
    }
}

/// What each query of a group holds.
pub struct GroupMember {
    pub examples: Arc<Examples>,
    fetches: mpsc::UnboundedSender<Fetch>,
    lone_fetches: Semaphore,
}

/// The fetches that a group's queries wait for.
pub struct Fetches(pub mpsc::UnboundedReceiver<Fetch>);

pub struct Fetch {
    pub addresses: Vec<Located>,
    pub fields: Vec<i32>,
    pub reply: oneshot::Sender<FetchedRows>,
}

impl GroupMember {
    pub fn new(examples: Arc<Examples>) -> (Self, Fetches) {
        let (fetches, wanted) = mpsc::unbounded_channel();
        (Self { examples, fetches, lone_fetches: Semaphore::new(SEARCHING) }, Fetches(wanted))
    }

    /// When a shared fetch fails, all the queries of the group turn to fetch alone at once.
    pub async fn turn_to_fetch_alone(&self) -> SemaphorePermit<'_> {
        self.lone_fetches.acquire().await.expect("the semaphore is never closed")
    }

    /// The rows, once all queries of the group want some. If that fails or takes a quarter of the
    /// time until `deadline`, the query has to fetch them alone, and so meets only its own faults.
    pub async fn rows(
        &self,
        addresses: &[Located],
        fields: &[i32],
        deadline: Instant,
    ) -> Option<FetchedRows> {
        if !(1..=MOST_SHARED_ROWS).contains(&addresses.len()) {
            return None;
        }
        let (reply, rows) = oneshot::channel();
        self.fetches
            .send(Fetch { addresses: addresses.to_vec(), fields: fields.to_vec(), reply })
            .ok()?;
        timeout((deadline - Instant::now()) / 4, rows).await.ok()?.ok()
    }
}
