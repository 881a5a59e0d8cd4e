//! Whom to ask about each stripe of a directory of cells.
//!
//! A stripe's first copy has a route like any other part. The owners of its further copies only share
//! the work, so they are asked while they are warm, and are never made to read the store.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use itertools::Itertools;
use lakepin_cluster::NodeId;
use lakepin_serving::placement::Placement;
use lakepin_serving::routing::{Routes, Seat, Turn, View};

/// The routes of one search. Its items are the stripes.
pub struct StripeRoutes {
    placement: Arc<Placement>,
    /// Each stripe's first copy, and the nodes that come before its route.
    stripes: Vec<(u32, Vec<Seat>)>,
}

impl StripeRoutes {
    /// Those of stripes with these `copies`, for the coordinator `me`.
    ///
    /// Every owner has its stripe in memory, so this work can go where the segments leave room: a
    /// node's chance falls with its delay and its number of copies. One that is silent or unsteady has none.
    pub fn new(placement: Arc<Placement>, copies: &[Vec<u32>], view: &View, me: NodeId) -> Self {
        const LEAST_DELAY: Duration = Duration::from_millis(1);
        let (router, now) = (&*view.router, view.now);
        let owners = |&copy: &u32| {
            let seats = placement.seats(copy, Turn::FIRST);
            seats.take_while(|seat| seat.is_owner).map(move |seat| (copy, seat))
        };
        let held = copies.iter().flatten().flat_map(owners).counts_by(|(_, seat)| seat.node);
        let mean_wait = |(node, copies): (NodeId, usize)| match node == me {
            true => (node, 0.0),
            false => (node, router.delay(node, now).max(LEAST_DELAY).as_secs_f64() * copies as f64),
        };
        let reliable = held.into_iter().filter(|(node, _)| !view.is_unreliable(*node));
        let mean_waits: HashMap<_, _> = reliable.map(mean_wait).collect();
        // Of waits that are drawn like this, each is the least with a chance in inverse to its mean.
        let wait = |seat: Seat| Some(mean_waits.get(&seat.node)? * -(1.0 - fastrand::f64()).ln());
        let group = router.group_in(placement.spread(), fastrand::u64(..), now);
        let route = |copies: &Vec<u32>| {
            let (first, owners) = (copies[0], copies.iter().flat_map(owners));
            let drawn = owners.filter_map(|it| Some((wait(it.1)?, it)));
            let drawn = drawn.sorted_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, it)| it);
            let is_cold =
                |(_, seat): &(u32, Seat)| !router.copies.holds(*seat, placement.id(first));
            let drawn = drawn.take_while_inclusive(is_cold).collect_vec();
            let replica = group.and_then(|it| placement.replica(drawn.last()?.0, it));
            (first, replica.into_iter().chain(drawn.into_iter().map(|(_, seat)| seat)).collect())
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
    fn placement(&self) -> &Placement {
        &self.placement
    }

    fn part(&self, stripe: u32) -> u32 {
        self.first_copy(stripe)
    }

    fn seats(&self, stripe: u32, turn: Turn) -> impl Iterator<Item = Seat> {
        let (first, drawn) = &self.stripes[stripe as usize];
        drawn.iter().copied().chain(self.placement.seats(*first, turn))
    }

    fn replica(&self, _stripe: u32, _group: usize) -> Option<Seat> {
        None
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use lakepin_blocks::ObjectId;
    use lakepin_cluster::{Capacity, Profile};
    use lakepin_serving::residency::{Role, Tense};
    use lakepin_serving::routing::Router;

    use super::*;

    /// A billion rows have six stripes with three copies each.
    #[test]
    fn h454_the_owners_in_all_zones_hold_the_stripes_and_share_their_work() {
        let node = |number| NodeId(([127, 0, 0, 1], number).into());
        let member = |number: u16| {
            let profile = Profile::new(node(number), None, Some(&(number % 3).to_string()));
            let size = Capacity { disk_mib: 1, ..Capacity::default() };
            (node(number), Profile { size, ..profile })
        };
        let parts = (0..18).map(|copy| (ObjectId::derived(copy), 1)).collect_vec();
        let placement = Placement::new(&Arc::new((0..63).map(member).collect()), &parts, None);
        assert!(Role::of_further_copy(placement.standing(17, 2), Tense::Current).is_some());

        let copies = (0..6).map(|stripe| (stripe..18).step_by(6).collect_vec()).collect_vec();
        let (placement, me, now) = (Arc::new(placement), node(63), Instant::now());
        let (router, own_queue) = (&mut Router::new(me, now), &|| Duration::ZERO);
        let view = View { router, silent_since: &|_| None, own_queue, now };
        let asked = (0..1000).flat_map(|_| {
            let routes = StripeRoutes::new(placement.clone(), &copies, &view, me);
            (0..6).map(move |stripe| routes.seats(stripe, Turn::FIRST).next().unwrap().node)
        });
        assert_eq!(asked.unique().count(), 54);
    }
}
