//! Which nodes own each segment, and which answer for it meanwhile.
//!
//! Owners follow from the members and the version alone, so every node computes the same. A segment
//! whose owners change is still asked of the former ones, which are warm, until the new ones say
//! that they are too.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use futures::future::join_all;
use itertools::Itertools;
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Members, NodeId};
use lakepin_version::SegmentEntry;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::files::Files;
use super::{Version, file_owners};
use crate::node::Node;
use crate::protocol::{Call, Role};

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
/// A new owner that has not heard of the change yet is asked again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// For each of some segments, nodes in order of preference.
pub type Owners = Arc<[Vec<NodeId>]>;

/// The owners that each segment of a table was last handed over to.
pub type Holders = Arc<HashMap<ObjectId, Vec<NodeId>>>;

/// A value that is computed anew when what it was computed from is replaced.
pub struct Derived<From, T>(Mutex<Option<(Arc<From>, T)>>);

impl<From, T> Default for Derived<From, T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<From, T: Clone> Derived<From, T> {
    pub fn get(&self, from: &Arc<From>, compute: impl FnOnce() -> T) -> T {
        let mut kept = self.0.lock();
        kept.take_if(|(kept_from, _)| !Arc::ptr_eq(kept_from, from));
        kept.get_or_insert_with(|| (from.clone(), compute())).1.clone()
    }

    pub fn was_computed(&self) -> bool {
        self.0.lock().is_some()
    }
}

/// A version's placement on one set of members.
pub struct Placement {
    /// In the order of [`Version::entries`].
    pub owners: Owners,
    routes: Derived<HashMap<ObjectId, Vec<NodeId>>, Owners>,
}

impl Version {
    /// Its segments, and then those that merges are about to bring.
    pub(super) fn entries(&self) -> impl Iterator<Item = &SegmentEntry> {
        self.root.segments.iter().chain(self.root.coming.iter().map(|coming| &coming.merged))
    }

    pub(super) fn placement(&self, members: &Arc<Members>) -> Arc<Placement> {
        self.placement.get(members, || {
            let mut owners = place(members, &self.root.segments);
            if !self.root.coming.is_empty() {
                let mut future = self.root.segments.clone();
                self.root.coming.iter().for_each(|coming| coming.replace_inputs(&mut future));
                let future_owners = place(members, &future);
                owners.extend(self.root.coming.iter().map(|coming| {
                    let at = future.iter().position(|entry| *entry == coming.merged);
                    at.map(|at| future_owners[at].clone()).unwrap_or_default()
                }));
            }
            Arc::new(Placement { owners: owners.into(), routes: Derived::default() })
        })
    }

    /// The nodes to ask about each segment.
    pub fn routes(&self, members: &Arc<Members>) -> Owners {
        let (placement, holders) = (self.placement(members), self.objects.holders.lock().clone());
        placement.routes.get(&holders, || {
            let of_segment = |(entry, owners): (&SegmentEntry, &Vec<NodeId>)| {
                route(holders.get(&entry.segment.id).map_or(&[], Vec::as_slice), owners, members)
            };
            self.root.segments.iter().zip(&*placement.owners).map(of_segment).collect()
        })
    }

    /// The places of the segments that `node` answers for until their first owners are warm.
    pub(super) fn still_answered_by(&self, node: NodeId, members: &Arc<Members>) -> Vec<usize> {
        let (routes, placement) = (self.routes(members), self.placement(members));
        let leads = |nodes: &[NodeId]| nodes.first() == Some(&node);
        let segments = routes.iter().zip(&*placement.owners);
        segments.positions(|(route, owners)| leads(route) && !leads(owners)).collect()
    }

    /// The objects of the segments that this node owns, or still answers for.
    pub fn objects_held_by(&self, node: &Node) -> Vec<ObjectId> {
        let members = node.cluster.members();
        let (routes, placement) = (self.routes(&members), self.placement(&members));
        let nodes = routes.iter().chain(&placement.owners[routes.len()..]);
        let held = self.entries().zip(nodes).filter(|(_, to)| to.contains(&node.cluster.me()));
        held.flat_map(|(entry, _)| [entry.segment.id, entry.row_map.id]).collect()
    }

    /// Moves each segment to its owners as these become warm: to the first, and then to the second.
    /// Until then the former owners keep their copies. It is for the served version.
    pub async fn hand_over(&self, node: &Node) {
        let members = node.cluster.members();
        let placement = self.placement(&members);
        let ids = self.root.segments.iter().map(|entry| entry.segment.id);
        let owned = || ids.clone().zip(&*placement.owners);
        let coming = self.root.coming.iter().map(|coming| coming.merged.segment.id);
        let coming = coming.zip(placement.owners[self.root.segments.len()..].iter().cloned());
        self.change_holders(|holders| {
            let served = owned().map(|(segment, owners)| {
                let mut former = holders.remove(&segment).unwrap_or_default();
                former.retain(|holder| members.contains(*holder));
                (segment, if former.is_empty() { owners.clone() } else { former })
            });
            *holders = served.chain(coming).collect();
        });
        for role in [Role::First, Role::Second] {
            let holders = self.objects.holders.lock().clone();
            let moves = owned().filter_map(|(segment, owners)| {
                let (held_by, owner) = (holders.get(&segment)?, *owners.get(role as usize)?);
                let is_done =
                    held_by == owners || (role == Role::First && held_by.first() == Some(&owner));
                (!is_done).then_some((owner, (segment, owners)))
            });
            let moves = moves.into_group_map().into_iter();
            join_all(moves.map(|(to, moves)| self.await_moves(node, to, role, moves))).await;
        }
    }

    async fn await_moves(
        &self,
        node: &Node,
        to: NodeId,
        role: Role,
        mut moves: Vec<(ObjectId, &Vec<NodeId>)>,
    ) {
        loop {
            let warm = node.call(to, &Call::Prepare(self.name.clone(), role)).await;
            let warm: HashSet<ObjectId> = warm.unwrap_or_default();
            self.change_holders(|holders| {
                for (segment, owners) in moves.extract_if(.., |(id, _)| warm.contains(id)) {
                    let held_by = holders.entry(segment).or_default();
                    *held_by = match role {
                        Role::First => [to].iter().chain(&*held_by).copied().unique().collect(),
                        Role::Second => owners.clone(),
                    };
                }
            });
            if moves.is_empty() {
                return;
            }
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    fn change_holders(&self, change: impl FnOnce(&mut HashMap<ObjectId, Vec<NodeId>>)) {
        let mut holders = self.objects.holders.lock();
        let mut next = HashMap::clone(&holders);
        change(&mut next);
        *holders = Arc::new(next);
    }

    /// The nodes that answer for the segments and files that `previous` lacks.
    pub fn owners_of_additions(&self, previous: &Self, members: &Arc<Members>) -> Vec<NodeId> {
        let parts = |entry: &SegmentEntry| (entry.row_map.id, entry.mask);
        let old_parts: HashSet<_> = previous.root.segments.iter().map(parts).collect();
        let routes = self.routes(members);
        let of_segments = (self.root.segments.iter().zip(&*routes))
            .filter(|(entry, _)| !old_parts.contains(&parts(entry)))
            .filter_map(|(_, route)| route.first().copied());
        let is_old =
            |list: &Arc<Files>| previous.file_lists.iter().any(|old| Arc::ptr_eq(old, list));
        let of_files = (self.file_lists.iter().filter(|list| !is_old(list)))
            .flat_map(|list| list.iter().map(|file| &file.entry.location))
            .filter(|location| previous.file_lists.iter().all(|old| old.get(location).is_none()))
            .filter_map(|location| file_owners(members, location).first().copied());
        of_segments.chain(of_files).unique().collect()
    }
}

fn place(members: &Members, segments: &[SegmentEntry]) -> Vec<Vec<NodeId>> {
    let weights = segments.iter().map(|entry| (entry.segment.id, entry.rows.into()));
    members.place(&weights.collect_vec(), OWNERS)
}

/// The `holders` that are still members, and then the other `owners`.
fn route(holders: &[NodeId], owners: &[NodeId], members: &Members) -> Vec<NodeId> {
    let holders = holders.iter().filter(|holder| members.contains(**holder));
    holders.chain(owners).copied().unique().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn former_owners_come_first_for_as_long_as_they_are_members() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|port| NodeId(([127, 0, 0, 1], port).into()));
        assert_eq!(route(&[a, b], &[c, b], &Members::from_iter([a, b, c, d])), [a, b, c]);
        assert_eq!(route(&[a, b], &[c, d], &Members::from_iter([b, c, d])), [b, c, d]);
        assert_eq!(route(&[], &[c, d], &Members::from_iter([c, d])), [c, d]);
    }
}
