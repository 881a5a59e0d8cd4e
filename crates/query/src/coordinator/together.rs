//! Does the [shared work](super::shared) of a group of queries.

use std::ops::ControlFlow;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use itertools::Itertools;

use super::examples::FILTERS_A_CALL;
use super::query::Query;
use super::shared::{ExampleFilter, Examples, Fetch, Fetches, SEARCHING};
use crate::failure::Result;

/// Finds the rows that the `filters` pick, through any `query` of the group.
pub async fn look_up_examples(
    query: &Query<'_>,
    filters: impl Iterator<Item = &ExampleFilter>,
) -> Result<Examples> {
    let mut picked = Examples::default();
    for (field, filters) in filters.unique().cloned().into_group_map() {
        for filters in filters.chunks(FILTERS_A_CALL) {
            let rows = query.examples().picked_rows(fastrand::u64(..), filters, field).await?;
            picked.0.extend(filters.iter().map(|filter| (field, filter.clone())).zip(rows));
        }
    }
    Ok(picked)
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
    let rows = Arc::new(fetcher?.fetcher().fetch(addresses, fields).await.ok()?);
    for Fetch { addresses, reply, .. } in fetches {
        _ = reply.send(rows.part(addresses));
    }
    Some(())
}
