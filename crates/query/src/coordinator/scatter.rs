//! Sends each item of a step to its owner, and to the next owner when that one fails or is slow.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use lakepin_cluster::NodeId;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::ErrorCode;
use crate::failure::Result;
use crate::node::Node;
use crate::protocol::{Call, Reply};

/// Longer than the waves of a cold step, so that only a stalled owner is doubled.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
const RECHECK_EVERY: Duration = Duration::from_millis(100);

/// One round of calls. Items are indexes into `owners`.
pub struct Scatter<'a> {
    pub node: &'a Node,
    /// Each item's owners, in order of preference. Any node can stand in for them.
    pub owners: &'a [Vec<NodeId>],
    /// The call for some items, given whether their other owners are yet to be tried.
    pub call: &'a (dyn Fn(&[u32], bool) -> Call + Sync),
    /// Whether the work is small enough to do twice when a live owner is slow.
    pub light: bool,
    /// Whether to find out which items fail, where a call for several does.
    pub isolate: bool,
    pub until: Instant,
}

/// What became of some items.
pub struct Outcome<T> {
    pub items: Vec<u32>,
    pub node: NodeId,
    pub reply: Result<Reply<T>>,
}

impl Scatter<'_> {
    /// Every item is in exactly one outcome.
    pub async fn run<T: DeserializeOwned + Send>(&self) -> Vec<Outcome<T>> {
        self.ask((0..self.owners.len() as u32).collect(), Vec::new()).await
    }

    fn ask<'s, T: DeserializeOwned + Send + 's>(
        &'s self,
        items: Vec<u32>,
        tried: Vec<NodeId>,
    ) -> BoxFuture<'s, Vec<Outcome<T>>> {
        Box::pin(async move {
            let me = self.node.cluster.me();
            let shares = items
                .into_iter()
                .into_group_map_by(|item| self.next_owner(*item, &tried).unwrap_or(me));
            let asked =
                shares.into_iter().map(|(owner, items)| self.ask_share(owner, items, &tried));
            join_all(asked).await.into_iter().flatten().collect()
        })
    }

    /// Where failures are isolated, the items of a share that is still unanswered at half time are
    /// also asked one by one, so that one stalled read does not take the others with it.
    async fn ask_share<T: DeserializeOwned + Send>(
        &self,
        owner: NodeId,
        items: Vec<u32>,
        tried: &[NodeId],
    ) -> Vec<Outcome<T>> {
        if !self.isolate || items.len() == 1 || !tried.is_empty() {
            return self.ask_owner(owner, items, tried).await;
        }
        let mut apart = Box::pin(async {
            sleep((self.until - Instant::now()) / 2).await;
            let asked = items.iter().map(|item| self.ask_owner(owner, vec![*item], tried));
            join_all(asked).await.into_iter().flatten().collect()
        });
        tokio::select! {
            biased;
            together = self.ask_owner(owner, items.clone(), tried) => {
                let is_whole = together.iter().all(|outcome| outcome.reply.is_ok());
                if is_whole || Instant::now() < self.until { together } else { apart.await }
            }
            apart = &mut apart => apart,
        }
    }

    async fn ask_owner<T: DeserializeOwned + Send>(
        &self,
        owner: NodeId,
        items: Vec<u32>,
        tried: &[NodeId],
    ) -> Vec<Outcome<T>> {
        let tried = [tried, &[owner]].concat();
        let has_backup = || items.iter().all(|item| self.next_owner(*item, &tried).is_some());
        // This node would be colder than any slow owner, and so would every other that stood in.
        let has_other_owner = |item: &u32| {
            self.next_owner(*item, &tried)
                .is_some_and(|next| self.owners[*item as usize].contains(&next))
        };
        let mut first = pin!(self.attempt(owner, items.clone(), tried.len() == 1 && has_backup()));
        let finished = tokio::select! {
            biased;
            outcome = &mut first => Some(outcome),
            () = self.stalled(owner, items.iter().all(has_other_owner)) => None,
        };
        let outcome = match finished {
            Some(outcome) => outcome,
            None if has_backup() => {
                let mut backup = self.ask(items.clone(), tried.clone());
                return tokio::select! {
                    outcome = &mut first => if outcome.reply.is_ok() { vec![outcome] } else { backup.await },
                    outcomes = &mut backup => outcomes,
                };
            }
            None => first.await,
        };
        match &outcome.reply {
            Err(failure)
                if failure.is_local() && has_backup()
                    || failure.is_overload() && items.iter().all(has_other_owner) =>
            {
                self.ask(items, tried).await
            }
            Err(failure)
                if self.isolate
                    && failure.is_skippable()
                    && items.len() > 1
                    && Instant::now() < self.until =>
            {
                join_all(items.iter().map(|item| self.attempt(owner, vec![*item], false))).await
            }
            _ => vec![outcome],
        }
    }

    async fn attempt<T: DeserializeOwned>(
        &self,
        node: NodeId,
        items: Vec<u32>,
        spare: bool,
    ) -> Outcome<T> {
        let late = || {
            ErrorCode::DeadlineExceeded
                .because(format!("node {node} did not answer within the deadline"))
        };
        let reply = timeout_at(self.until, self.node.call(node, &(self.call)(&items, spare))).await;
        Outcome { items, node, reply: reply.unwrap_or_else(|_| Err(late().into())) }
    }

    /// Resolves when `owner` has gone silent, or is slow while the node can afford a second call.
    async fn stalled(&self, owner: NodeId, has_other_owners: bool) {
        let slow = async {
            sleep(HEDGE_AFTER).await;
            if !self.light || !has_other_owners || !self.node.admission.may_hedge() {
                pending::<()>().await;
            }
        };
        let silent = async {
            loop {
                self.node.cluster.suspected(owner).await;
                if self.is_down(owner) {
                    break;
                }
                sleep(RECHECK_EVERY).await;
            }
        };
        tokio::select! {
            () = silent => {}
            () = slow => {}
        }
    }

    fn next_owner(&self, item: u32, tried: &[NodeId]) -> Option<NodeId> {
        let cluster = &self.node.cluster;
        let owners = self.owners[item as usize].iter().copied().chain([cluster.me()]);
        owners.filter(|owner| !tried.contains(owner)).find(|owner| !self.is_down(*owner))
    }

    /// An owner that is silent because its cores are full would only be replaced by a colder one.
    fn is_down(&self, owner: NodeId) -> bool {
        self.node.cluster.is_suspect(owner) && !self.node.admission.is_congested(owner)
    }
}
