//! The work that the queries of a batch share: looking up their examples, and fetching their rows.

use std::ops::ControlFlow;
use std::sync::Arc;

use foldhash::HashMap;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;

use lakepin_segment::filter::Pick;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::query::Query;
use super::rows::{Located, Rows};
use crate::failure::Result;
use crate::protocol::Example;

/// The filters of one call. Each may make a node read a cell, which the call holds until it ends.
const FILTERS_A_CALL: usize = 1_024;
/// The queries of a group that search at once, or that fetch alone. More would only wait in the nodes'
/// queues, and hold memory there.
const SEARCHING: usize = 16;
/// A larger fetch gains nothing from company.
const MOST_SHARED_ROWS: usize = 1_024;

/// A vector column, and a filter that picks an example.
type ExampleFilter = (i32, Pick);

/// The rows that some filters pick.
#[derive(Default)]
pub struct Examples(HashMap<ExampleFilter, Vec<Example>>);

impl Examples {
    pub async fn look_up(
        query: &Query<'_>,
        filters: impl Iterator<Item = &ExampleFilter>,
    ) -> Result<Self> {
        let mut picked = Self::default();
        for (field, filters) in filters.unique().cloned().into_group_map() {
            for filters in filters.chunks(FILTERS_A_CALL) {
                let rows = query.picked_rows(fastrand::u64(..), filters, field).await?;
                picked.0.extend(filters.iter().map(|filter| (field, filter.clone())).zip(rows));
            }
        }
        Ok(picked)
    }

    pub fn picked_by(&self, filter: &ExampleFilter) -> Option<&Vec<Example>> {
        self.0.get(filter)
    }
}

/// What each query of a group holds.
pub struct Shared {
    pub examples: Arc<Examples>,
    fetches: mpsc::UnboundedSender<Fetch>,
    lone_fetches: Semaphore,
}

/// The fetches that a group's queries wait for.
pub struct Fetches(mpsc::UnboundedReceiver<Fetch>);

struct Fetch {
    addresses: Vec<Located>,
    fields: Vec<i32>,
    reply: oneshot::Sender<Rows>,
}

impl Shared {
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
    ) -> Option<Rows> {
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

impl Fetches {
    /// Runs the `unstarted` queries until all have ended, or one says to stop. Whenever all that remain
    /// wait for rows, a new `fetcher` gets those.
    pub async fn serve<'a>(
        mut self,
        fetcher: &impl Fn() -> Option<Query<'a>>,
        mut unstarted: impl Iterator<Item = impl Future<Output = ControlFlow<()>>>,
    ) {
        let (mut waiting, mut fetching) = (Vec::new(), FuturesUnordered::new());
        let (mut queries, mut served) = (FuturesUnordered::new(), 0);
        loop {
            let room = (SEARCHING + waiting.len() + served).saturating_sub(queries.len());
            queries.extend(unstarted.by_ref().take(room));
            if queries.is_empty() {
                return;
            }
            if served == 0 && waiting.len() >= queries.len() {
                served = waiting.len();
                let by_fields =
                    waiting.drain(..).into_group_map_by(|fetch: &Fetch| fetch.fields.clone());
                let all = by_fields
                    .into_iter()
                    .map(|(fields, fetches)| together(fetcher(), fields, fetches));
                fetching.push(join_all(all));
            }
            tokio::select! {
                Some(flow) = queries.next() => {
                    if flow.is_break() {
                        return;
                    }
                }
                Some(fetch) = self.0.recv() => waiting.push(fetch),
                Some(_) = fetching.next() => served = 0,
            }
        }
    }
}

async fn together(
    fetcher: Option<Query<'_>>,
    fields: Vec<i32>,
    mut fetches: Vec<Fetch>,
) -> Option<()> {
    fetches.retain(|fetch| !fetch.reply.is_closed());
    let addresses = fetches.iter().flat_map(|fetch| &fetch.addresses).cloned().collect_vec();
    let rows = Arc::new(fetcher?.fetch(addresses, fields).await.ok()?);
    for Fetch { addresses, reply, .. } in fetches {
        _ = reply.send(rows.part(addresses));
    }
    Some(())
}
