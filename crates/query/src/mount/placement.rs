//! Which nodes own each segment, and which others may have a copy.
//!
//! Owners follow from the members and the version alone, so every node computes the same. Nobody
//! tracks who is warm. A node that lacks a segment says so, and the next on its route is asked.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::{Itertools, izip};
use lakepin_blocks::ObjectId;
use lakepin_cluster::{Members, NodeId};
use lakepin_version::SegmentEntry;
use parking_lot::Mutex;

use super::files::Files;
use super::{Version, file_owners};

/// The first owner answers, and the second stands by.
pub const OWNERS: usize = 2;
/// This many of a segment's latest owners are remembered, the present ones included.
const REMEMBERED_OWNERS: usize = 5;

/// For each of some segments, nodes in order of preference. The first [`OWNERS`] own it.
pub type Routes = Arc<[Vec<NodeId>]>;

/// The latest owners of each served segment of a table, newest first.
pub type PastOwners = HashMap<ObjectId, Vec<NodeId>>;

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
    pub owners: Vec<Vec<NodeId>>,
    routes: Routes,
}

impl Version {
    /// Its segments, and then those that merges are about to bring.
    pub(super) fn entries(&self) -> impl Iterator<Item = &SegmentEntry> {
        self.root.segments.iter().chain(self.root.coming.iter().map(|coming| &coming.merged))
    }

    pub(super) fn placement(&self, members: &Arc<Members>) -> Arc<Placement> {
        self.placement.get(members, || {
            let mut owners = place(members, &self.root.segments);
            let past = self.objects.past_owners.lock();
            let of_segment = |(entry, owners): (&SegmentEntry, &Vec<NodeId>)| {
                let id = entry.segment.id;
                route(id, owners, past.get(&id).map_or(&[], Vec::as_slice), members)
            };
            let routes = self.root.segments.iter().zip(&owners).map(of_segment).collect();
            if !self.root.coming.is_empty() {
                let mut future = self.root.segments.clone();
                self.root.coming.iter().for_each(|coming| coming.replace_inputs(&mut future));
                let future_owners = place(members, &future);
                owners.extend(self.root.coming.iter().map(|coming| {
                    let at = future.iter().position(|entry| *entry == coming.merged);
                    at.map(|at| future_owners[at].clone()).unwrap_or_default()
                }));
            }
            Arc::new(Placement { owners, routes })
        })
    }

    /// The nodes to ask about each segment.
    pub fn routes(&self, members: &Arc<Members>) -> Routes {
        self.placement(members).routes.clone()
    }

    /// Notes the owners of the served version, which will still be warm when others replace them.
    pub fn remember_owners(&self, members: &Arc<Members>) {
        let placement = self.placement(members);
        let mut past = self.objects.past_owners.lock();
        let latest = self.entries().zip(&placement.owners).map(|(entry, owners)| {
            let former = past.get(&entry.segment.id).into_iter().flatten();
            let latest = owners.iter().chain(former).copied().unique().take(REMEMBERED_OWNERS);
            (entry.segment.id, latest.collect())
        });
        *past = latest.collect();
    }

    /// The owners of the segments and files that `previous` lacks, with those segments' places.
    pub fn owners_of_additions(
        &self,
        previous: &Self,
        members: &Arc<Members>,
    ) -> HashMap<NodeId, Vec<u32>> {
        let parts = |entry: &SegmentEntry| (entry.row_map.id, entry.mask);
        let old_parts: HashSet<_> = previous.root.segments.iter().map(parts).collect();
        let mut owners = HashMap::<_, Vec<_>>::default();
        let placement = self.placement(members);
        for (place, entry, its) in izip!(0.., &self.root.segments, &placement.owners) {
            for owner in its.iter().filter(|_| !old_parts.contains(&parts(entry))) {
                owners.entry(*owner).or_default().push(place);
            }
        }
        let is_old =
            |list: &Arc<Files>| previous.file_lists.iter().any(|old| Arc::ptr_eq(old, list));
        let of_files = (self.file_lists.iter().filter(|list| !is_old(list)))
            .flat_map(|list| list.iter().map(|file| &file.entry.location))
            .filter(|location| previous.file_lists.iter().all(|old| old.get(location).is_none()))
            .flat_map(|location| file_owners(members, location));
        of_files.for_each(|owner| _ = owners.entry(owner).or_default());
        owners
    }
}

fn place(members: &Members, segments: &[SegmentEntry]) -> Vec<Vec<NodeId>> {
    let weights = segments.iter().map(|entry| (entry.segment.id, entry.rows.into()));
    members.place(&weights.collect_vec(), OWNERS)
}

/// The `owners`, and those of the `past` that are still members. Then come the nodes that rank next
/// for the segment, which may have stood in while this node was away, and which relieve hot owners.
fn route(segment: ObjectId, owners: &[NodeId], past: &[NodeId], members: &Members) -> Vec<NodeId> {
    let past = past.iter().filter(|node| members.contains(**node));
    let next = members.ranked(segment, 2 * OWNERS);
    owners.iter().chain(past).chain(&next).copied().unique().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn former_owners_follow_the_present_ones_for_as_long_as_they_are_members() {
        let nodes = (1..=20).map(|port| NodeId(([127, 0, 0, 1], port).into())).collect_vec();
        let (members, segment) = (Members::from_iter(nodes[1..].to_vec()), ObjectId::derived(1));
        let route = route(segment, &nodes[1..3], &[nodes[0], nodes[2], nodes[3]], &members);
        assert_eq!(route[..3], nodes[1..4]);
        assert!(!route.contains(&nodes[0]) && route.iter().all_unique());
    }
}
