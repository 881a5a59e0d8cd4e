//! Carries out one stage's [`Round`]: sends the calls that it asks for, and tells it how they ended.

use std::pin::pin;
use std::sync::Arc;

use foldhash::HashMap;
use futures::future::OptionFuture;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::{
    CHECK_EVERY, CallEnd, Question, Round, RoundWork, Router, Routes, Seat, Turn, View,
};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

use super::lateness::{Inquiry, have_stalled, late};
use crate::admission::{Lane, meter};
use crate::api::{ErrorCode, QueryError};
use crate::calls::{CallLimits, Ended, Peers, Traffic};
use crate::failure::{Failure, Result};
use crate::node::Node;
use crate::protocol::{Call, Reply};

/// One stage of a query.
#[derive(Clone, Copy)]
pub struct StagePlan {
    /// What `explain` calls it.
    pub name: &'static str,
    /// The listed cells that it has scanned.
    pub cells: usize,
    /// Whether the work is small enough to do twice when a node that is up is slow.
    pub light: bool,
    /// Whether to find out which items fail, and to go on without them.
    pub partial: bool,
    pub until: Instant,
    /// From when it ends as soon as all that is left has stalled, so that later stages have time.
    pub yields_from: Option<Instant>,
    /// Stages with the same seed tend to go to the same nodes. That of a search is its session.
    pub seed: u64,
}

/// Routes that go back to the nodes which have read the store for a query's earlier stages.
pub struct Resuming<R> {
    pub routes: R,
    /// By item.
    pub readers: HashMap<u32, NodeId>,
}

impl<R: Routes> Routes for Resuming<R> {
    fn placement(&self) -> &Placement {
        self.routes.placement()
    }

    fn part(&self, item: u32) -> u32 {
        self.routes.part(item)
    }

    fn id(&self, item: u32) -> ObjectId {
        self.routes.id(item)
    }

    fn seats(&self, item: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        self.routes.seats(item, turn)
    }

    fn replica(&self, item: u32, group: usize) -> Option<Seat> {
        self.routes.replica(item, group)
    }

    fn resumed_at(&self, item: u32) -> Option<NodeId> {
        self.readers.get(&item).copied()
    }
}

/// What became of some items.
pub struct Outcome<T> {
    pub items: Vec<u32>,
    pub node: NodeId,
    pub reply: Result<Reply<T>>,
}

/// Asks about `items`. `call` makes the call for one node's items, given whether it may decline.
///
/// Each item is in exactly one outcome. A stage that is not partial ends at the first item that cannot
/// be answered, and the items that were still under way then fail with it. So they do
/// when the replies outgrow the query's memory.
pub async fn scatter<T: DeserializeOwned>(
    coordinator: &Node,
    stage: StagePlan,
    routes: impl Routes,
    items: &[u32],
    call: impl Fn(&[u32], bool) -> Call,
) -> (Vec<Outcome<T>>, Traffic) {
    let (began, peers) = (Instant::now(), &coordinator.peers);
    let half_time = began + (stage.yields_from.unwrap_or(stage.until) - began) / 2;
    // On a large table, even a light query has stages that are too long to do twice.
    let is_wide = !stage.light && meter::priority().lane != Lane::Light;
    let work = RoundWork { light: stage.light, is_wide, partial: stage.partial, seed: stage.seed };
    let spread = routes.placement().spread();
    let table = spread.has_groups().then(|| spread.table());
    let mut round = with_view(coordinator, |view| Round::start(routes, items, work, view));
    let memory = coordinator.admission.round_memory();
    let mut under_way =
        peers.calls(Some(CallLimits { until: stage.until, memory: memory.clone() }));
    let mut replies: Vec<Option<Result<Reply<T>>>> = Vec::new();
    let mut check = pin!(sleep_until(stage.until.min(began + work.first_check_after())));
    let (mut callees, mut inquiry, mut refusal) = (Vec::new(), None::<Inquiry>, None);
    let (mut stall, mut stall_check_at) = (None, stage.yields_from);
    while !round.is_done() {
        let is_first = replies.is_empty();
        while let Some(next) = round.next_call() {
            under_way.send(next.node, &call(next.items, next.may_decline), next.spare);
            replies.push(None);
            callees.push(next.node);
            stall = None;
        }
        if is_first {
            // Until a call has a backup, the round needs every reply.
            under_way.gather();
        }
        tokio::select! {
            biased;
            Ended { number: id, node, mut reply, timing, mean_wait } = under_way.next() => {
                if reply.is_err() {
                    refusal = memory.refusal();
                }
                if refusal.is_some() {
                    break;
                }
                if node == peers.cluster.me() && reply.as_ref().is_err_and(Failure::is_overload) {
                    reply = memory.crowded_out().map_or(reply, |error| Err(error.into()));
                }
                with_view(coordinator, |view| {
                    if let Some(wait) = mean_wait {
                        let excess = peers.waits.lock().note_reply(wait, view.now);
                        view.router.note_excess_wait(node, excess, view.now);
                    }
                    if let Some((table, timing)) = table.zip(timing) {
                        view.router.note_work(table, timing.worked, view.now);
                    }
                    // The other lanes are meant to wait, so their delays say nothing of a node.
                    if let Some(timing) = timing.filter(|_| meter::priority().lane == Lane::Light) {
                        view.router.note_delay(node, timing.delay(), view.now);
                        view.router.note_hold_up(node, timing.held_up, view.now);
                    }
                    round.end_call(id, verdict(&reply), view);
                });
                replies[id] = Some(reply);
            }
            Some(has_stalled) = OptionFuture::from(stall.as_mut()) => {
                if has_stalled {
                    break;
                }
                (stall, stall_check_at) = (None, Some(Instant::now() + began.elapsed() / 16));
            }
            () = &mut check => {
                if check.deadline() >= stage.until {
                    break;
                }
                let open = callees.iter().zip(&replies).filter(|(_, reply)| reply.is_none());
                let open = open.map(|(node, _)| *node);
                if inquiry.is_none() && check.deadline() >= half_time {
                    inquiry = Some(Inquiry::begin(peers, open.clone(), stage.seed, began));
                }
                if stall.is_none() && stall_check_at.is_some_and(|it| check.deadline() >= it) {
                    stall = Some(Box::pin(have_stalled(peers, open.collect(), stage.seed, began)));
                }
                let is_search = stage.yields_from.is_some();
                let stalled = inquiry.iter_mut().flat_map(|it| it.newly_stalled(is_search));
                for node in stalled.filter(|_| stage.partial) {
                    round.isolate(node, Instant::now().into_std());
                }
                with_view(coordinator, |view| round.check(view));
                check.as_mut().reset(stage.until.min(Instant::now() + CHECK_EVERY));
            }
        }
    }
    let (ended_early, outcomes) = (round.is_done() && !stage.partial, round.outcomes());
    let failure_of = |call: usize| replies.get(call)?.as_ref()?.as_ref().err().cloned();
    let fatal = outcomes.iter().find_map(|it| failure_of(it.call)).filter(|_| ended_early);
    let fatal = fatal.or(refusal.map(Failure::Query));
    let store_waits = inquiry.map(Inquiry::store_waits).unwrap_or_default();
    let outcomes = outcomes.into_iter().map(|outcome| {
        let reply = match replies.get_mut(outcome.call) {
            // One failure may be the reason for several outcomes.
            Some(Some(Err(failure))) => Some(Err(failure.clone())),
            reply => reply.and_then(Option::take),
        };
        let unanswered = || {
            Err(fatal
                .clone()
                .unwrap_or_else(|| late(peers, stage.name, outcome.node, &store_waits).into()))
        };
        Outcome {
            reply: reply.unwrap_or_else(unanswered),
            items: outcome.items,
            node: outcome.node,
        }
    });
    (outcomes.collect(), under_way.traffic)
}

pub fn with_view<T>(node: &Node, act: impl FnOnce(&mut View) -> T) -> T {
    let silent_since = &|peer| node.peers.cluster.suspect_since(peer);
    let (own_queue, router) = (&|| node.admission.wait_for_core(), &mut *node.router.lock());
    let now = Instant::now().into_std();
    let outcome = act(&mut View { router, silent_since, own_queue, now });
    for question in router.copies.take_questions() {
        tokio::spawn(ask(node.peers.clone(), node.router.clone(), question));
    }
    outcome
}

/// No query waits for this.
async fn ask(peers: Peers, router: Arc<Mutex<Router>>, question: Question) {
    let Question { node, items, replica_of } = question;
    if let Ok(held) = peers.call::<Vec<ObjectId>>(node, &Call::Copies { items, replica_of }).await {
        router.lock().copies.note_held(node, held.into_iter(), Instant::now().into_std());
    }
}

fn verdict<T>(reply: &Result<T>) -> CallEnd {
    use ErrorCode::{CatalogUnavailable, NotFound, StoreUnavailable};
    match reply {
        Ok(_) => CallEnd::Answered,
        Err(Failure::Cold(offsets)) => CallEnd::Cold(offsets.clone()),
        Err(Failure::NoRoom(offsets)) => CallEnd::NoRoom(offsets.clone()),
        Err(Failure::NoStore) => CallEnd::NoStore,
        Err(Failure::Unanswered(_)) => CallEnd::Unreachable,
        Err(failure) if failure.is_overload() => CallEnd::Full,
        Err(Failure::Query(QueryError {
            code: CatalogUnavailable | NotFound | StoreUnavailable,
            ..
        })) => CallEnd::Unable,
        Err(Failure::NotWarm) => CallEnd::BadRequest,
        Err(Failure::Corrupt(_)) => CallEnd::Unable,
        // No item is to blame for a call whose time ran out, so it is not split.
        Err(failure) if failure.is_skippable() && !failure.is_late() => CallEnd::BadData,
        Err(_) => CallEnd::BadRequest,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// H623.
    #[test]
    fn a_call_whose_time_ran_out_on_its_node_is_not_repeated() {
        let late = Failure::from(lakepin_blocks::Error::Late);
        assert_eq!(verdict::<()>(&Err(late)), CallEnd::BadRequest);
    }

    /// H373.
    #[test]
    fn a_call_that_a_full_node_refuses_goes_to_another_and_is_never_skipped() {
        assert_eq!(verdict::<()>(&Err(Failure::Busy)), CallEnd::Full);
        assert!(!Failure::Busy.is_skippable() && Failure::Busy.is_strain());
        assert_eq!(Failure::Busy.for_client(false).status(), 429);
    }
}
