//! Sends each item of a step to its owner, and on along its route when that one is cold, fails or
//! is slow.

use std::future::pending;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use lakepin_cluster::NodeId;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout_at};

use crate::api::ErrorCode;
use crate::failure::{Failure, Result};
use crate::mount::OWNERS;
use crate::node::Node;
use crate::protocol::{Call, Choice, Reply};

/// Longer than the waves of a cold step, so that only a stalled owner is doubled.
const HEDGE_AFTER: Duration = Duration::from_millis(500);
/// Owners that fall silent may only be busy. Every coordinator that stood in for them would read the
/// same bytes cold, so in a cluster with more nodes than this, none does.
const MOST_STAND_INS: usize = 16;
const RECHECK_EVERY: Duration = Duration::from_millis(100);

/// One round of calls. Items are indexes into `owners`.
pub struct Scatter<'a> {
    pub node: &'a Node,
    /// Each item's owners, and then the nodes that may be warm for it. Any node can stand in.
    pub owners: &'a [Vec<NodeId>],
    /// The call for some items, given which choice the node is.
    pub call: &'a (dyn Fn(&[u32], Choice) -> Call + Sync),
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

/// What has been tried for some items.
#[derive(Clone, Default)]
struct Tried {
    failed: Vec<NodeId>,
    cold: Vec<NodeId>,
    /// Whether a cold node would be no better than one that was tried.
    needs_warm: bool,
    /// Whether one of the `failed` is only silent, and may yet answer.
    is_awaited: bool,
}

impl Tried {
    fn is_empty(&self) -> bool {
        self.failed.is_empty() && self.cold.is_empty()
    }
}

type Target = (NodeId, Choice);

impl Scatter<'_> {
    /// Every item is in exactly one outcome.
    pub async fn run<T: DeserializeOwned + Send>(&self) -> Vec<Outcome<T>> {
        self.ask((0..self.owners.len() as u32).collect(), Tried::default()).await
    }

    fn ask<'s, T: DeserializeOwned + Send + 's>(
        &'s self,
        items: Vec<u32>,
        tried: Tried,
    ) -> BoxFuture<'s, Vec<Outcome<T>>> {
        Box::pin(async move {
            let shares = items.into_iter().into_group_map_by(|item| self.next(*item, &tried));
            let asked = shares.into_iter().map(async |(target, items)| match target {
                Some(target) => self.ask_share(target, items, &tried).await,
                None => {
                    let (node, reply) = (self.node.cluster.me(), Err(Failure::Cold(Vec::new())));
                    vec![Outcome { items, node, reply }]
                }
            });
            join_all(asked.collect_vec()).await.into_iter().flatten().collect()
        })
    }

    /// Where failures are isolated, the items of a share that is still unanswered at half time are
    /// also asked one by one, so that one stalled read does not take the others with it.
    async fn ask_share<T: DeserializeOwned + Send>(
        &self,
        target: Target,
        items: Vec<u32>,
        tried: &Tried,
    ) -> Vec<Outcome<T>> {
        if !self.isolate || items.len() == 1 || !tried.is_empty() {
            return self.ask_node(target, items, tried).await;
        }
        let mut apart = Box::pin(async {
            sleep((self.until - Instant::now()) / 2).await;
            let asked = items.iter().map(|item| self.ask_node(target, vec![*item], tried));
            join_all(asked).await.into_iter().flatten().collect()
        });
        tokio::select! {
            biased;
            together = self.ask_node(target, items.clone(), tried) => {
                if is_whole(&together) || Instant::now() < self.until { together } else { apart.await }
            }
            apart = &mut apart => apart,
        }
    }

    async fn ask_node<T: DeserializeOwned + Send>(
        &self,
        (node, choice): Target,
        items: Vec<u32>,
        tried: &Tried,
    ) -> Vec<Outcome<T>> {
        let without = |needs_warm: bool, is_awaited: bool| {
            let mut next = tried.clone();
            next.failed.push(node);
            next.needs_warm |= needs_warm;
            next.is_awaited |= is_awaited;
            items.iter().all(|item| self.next(*item, &next).is_some()).then_some(next)
        };
        let mut first = pin!(self.attempt(node, items.clone(), choice));
        let outcome = tokio::select! {
            biased;
            outcome = &mut first => outcome,
            is_down = self.stalled(node) => match without(!is_down, true) {
                Some(next) => {
                    let mut backup = self.ask(items.clone(), next);
                    tokio::select! {
                        outcome = &mut first => match outcome.reply {
                            Err(_) if is_down => return backup.await,
                            _ => outcome,
                        },
                        outcomes = &mut backup => {
                            if is_whole(&outcomes) || (is_down && were_taken(&outcomes)) {
                                return outcomes;
                            }
                            first.await
                        }
                    }
                }
                None => first.await,
            },
        };
        match &outcome.reply {
            Err(Failure::Cold(cold)) if choice != Choice::Last => {
                self.ask_around(node, &items, cold, tried).await
            }
            Err(Failure::Behind) if choice != Choice::Last => {
                self.ask_around(node, &items, &items, tried).await
            }
            Err(failure)
                if failure.is_local()
                    && let Some(next) = without(false, false) =>
            {
                self.ask(items, next).await
            }
            Err(failure)
                if failure.is_overload()
                    && let Some(next) = without(true, false) =>
            {
                let outcomes = self.ask(items, next).await;
                if is_whole(&outcomes) { outcomes } else { vec![outcome] }
            }
            Err(failure)
                if self.isolate
                    && failure.is_skippable()
                    && items.len() > 1
                    && Instant::now() < self.until =>
            {
                join_all(items.iter().map(|item| self.attempt(node, vec![*item], Choice::Last)))
                    .await
            }
            _ => vec![outcome],
        }
    }

    /// Asks others about the items for which `node` is `cold`, and it about the rest.
    fn ask_around<'s, T: DeserializeOwned + Send + 's>(
        &'s self,
        node: NodeId,
        items: &[u32],
        cold: &[u32],
        tried: &'s Tried,
    ) -> BoxFuture<'s, Vec<Outcome<T>>> {
        let (cold, warm): (Vec<_>, Vec<_>) = items.iter().partition(|item| cold.contains(item));
        let mut next = tried.clone();
        next.cold.push(node);
        let here = async move {
            if warm.is_empty() {
                Vec::new()
            } else {
                self.ask_share((node, Choice::Last), warm, tried).await
            }
        };
        let both = join_all([here.boxed(), self.ask(cold, next)]);
        both.map(|outcomes| outcomes.into_iter().flatten().collect()).boxed()
    }

    async fn attempt<T: DeserializeOwned>(
        &self,
        node: NodeId,
        items: Vec<u32>,
        choice: Choice,
    ) -> Outcome<T> {
        let late = || {
            ErrorCode::DeadlineExceeded
                .because(format!("node {node} did not answer within the deadline"))
        };
        let reply =
            timeout_at(self.until, self.node.call(node, &(self.call)(&items, choice))).await;
        Outcome { items, node, reply: reply.unwrap_or_else(|_| Err(late().into())) }
    }

    /// Resolves to true when `owner` has gone silent, and to false when it is slow while this node
    /// can afford a second call.
    async fn stalled(&self, owner: NodeId) -> bool {
        let slow = async {
            sleep(HEDGE_AFTER).await;
            if !self.light || !self.node.admission.may_hedge() {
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
            () = silent => true,
            () = slow => false,
        }
    }

    /// The first node of the item's route that may be warm. If none is, one has to read the store.
    fn next(&self, item: u32, tried: &Tried) -> Option<Target> {
        let route = &self.owners[item as usize];
        let is_up = |node: &NodeId| !tried.failed.contains(node) && !self.is_down(*node);
        let may_be_warm =
            route.iter().copied().find(|node| !tried.cold.contains(node) && is_up(node));
        match may_be_warm {
            Some(node) if route.len() == 1 => Some((node, Choice::Last)),
            Some(node) if tried.is_empty() => Some((node, Choice::First)),
            Some(node) => Some((node, Choice::Later)),
            None if tried.needs_warm => None,
            None => Some((self.last_resort(route, tried)?, Choice::Last)),
        }
    }

    /// An owner that is up, or else this node. In a large cluster, the owners must have failed first.
    fn last_resort(&self, route: &[NodeId], tried: &Tried) -> Option<NodeId> {
        let (cluster, is_untried) =
            (&self.node.cluster, |node: &NodeId| !tried.failed.contains(node));
        let mut owners = route.iter().copied().take(OWNERS).filter(is_untried);
        let me = Some(cluster.me()).filter(is_untried);
        match owners.clone().find(|owner| !self.is_down(*owner)) {
            Some(owner) => Some(owner),
            None if cluster.members().nodes().len() <= MOST_STAND_INS => me,
            None => owners.next().or(me.filter(|_| !tried.is_awaited)),
        }
    }

    /// An owner that is silent because its cores are full would only be replaced by a colder one.
    fn is_down(&self, owner: NodeId) -> bool {
        self.node.cluster.is_suspect(owner) && !self.node.admission.is_congested(owner)
    }
}

fn is_whole<T>(outcomes: &[Outcome<T>]) -> bool {
    outcomes.iter().all(|outcome| outcome.reply.is_ok())
}

/// Whether some node took the call for each item.
fn were_taken<T>(outcomes: &[Outcome<T>]) -> bool {
    !outcomes.iter().any(|outcome| matches!(outcome.reply, Err(Failure::Cold(_))))
}
