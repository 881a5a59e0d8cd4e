//! Whom to ask about each stripe of a directory of cells.
//!
//! A stripe's first copy has a route like any other part. The owners of its further copies only share
//! the work, so they are asked while they are warm, and are never made to read the store.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::NodeId;
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::{Routes, View};

/// The routes of one search. Its items are the stripes.
pub struct StripeRoutes {
    placement: Arc<Placement>,
    /// Each stripe's first copy, and its route.
    stripes: Vec<(u32, Vec<NodeId>)>,
}

impl StripeRoutes {
    /// Those of stripes with these `copies`, for the coordinator `me`.
    ///
    /// Every owner has its stripe in memory, so this work can go where the segments leave room: a
    /// node's chance falls with its delay and its number of copies. One that is silent or unsteady has none.
    pub fn new(placement: Arc<Placement>, copies: &[Vec<u32>], view: &View, me: NodeId) -> Self {
        const LEAST_DELAY: Duration = Duration::from_millis(1);
        let (router, now) = (&*view.router, view.now);
        let owners = |&copy: &u32| placement.owners(copy).map(move |node| (copy, node));
        let held = copies.iter().flatten().flat_map(owners).counts_by(|(_, node)| node);
        let group =
            placement.spread().and_then(|spread| router.group_in(spread, fastrand::u64(..), now));
        let mean_wait = |(node, copies): (NodeId, usize)| match node == me {
            true => (node, 0.0),
            false => (node, router.delay(node, now).max(LEAST_DELAY).as_secs_f64() * copies as f64),
        };
        let reliable = held.into_iter().filter(|(node, _)| !view.is_unreliable(*node));
        let mean_waits: HashMap<_, _> = reliable.map(mean_wait).collect();
        // Of waits that are drawn like this, each is the least with a chance in inverse to its mean.
        let wait = |node| mean_waits[&node] * -(1.0 - fastrand::f64()).ln();
        let route = |copies: &Vec<u32>| {
            let first = copies[0];
            let is_warm = |node| router.lack(node, placement.id(first), now).is_none();
            let is_fit = |node| mean_waits.contains_key(&node) && is_warm(node);
            let warm = copies.iter().flat_map(owners).filter(|(_, node)| is_fit(*node));
            let chosen = warm.map(|it| (wait(it.1), it)).min_by(|a, b| a.0.total_cmp(&b.0));
            let (copy, owner) =
                chosen.map_or((first, None), |(_, (copy, node))| (copy, Some(node)));
            let replica = group.and_then(|group| placement.replica(copy, group));
            (
                first,
                replica.into_iter().chain(owner).chain(placement.nodes(first)).unique().collect(),
            )
        };
        let stripes = copies.iter().map(route).collect();
        Self { placement, stripes }
    }

    /// The copy by which a call names a `stripe`.
    pub fn first_copy(&self, stripe: u32) -> u32 {
        self.stripes[stripe as usize].0
    }
}

impl Routes for StripeRoutes {
    fn id(&self, stripe: u32) -> ObjectId {
        self.placement.id(self.first_copy(stripe))
    }

    fn nodes(&self, stripe: u32) -> impl Iterator<Item = NodeId> {
        self.stripes[stripe as usize].1.iter().copied()
    }

    fn is_starting(&self) -> bool {
        self.placement.is_starting()
    }

    fn is_likely_warm(&self, stripe: u32, node: NodeId) -> bool {
        self.placement.is_likely_warm(self.first_copy(stripe), node)
    }

    fn may_read(&self, stripe: u32, node: NodeId) -> bool {
        self.placement.may_read(self.first_copy(stripe), node)
    }

    fn further_nodes(&self, stripe: u32) -> Vec<NodeId> {
        self.placement.further_nodes(self.first_copy(stripe))
    }
}
