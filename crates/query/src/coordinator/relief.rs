//! Relieves a hot node: the second owners of its segments take half of their queries.

use lakepin_cluster::NodeId;

use super::query::Query;
use crate::mount::{OWNERS, Owners};

/// Second owners are warm only if the disks hold every copy, and this much more for narrow columns.
const SPARE_DISK_PERCENT: u64 = 25;

impl Query<'_> {
    /// The nodes to ask about each segment. The steps of a `session` go the same way.
    pub fn routes(&self, session: u64) -> Owners {
        let members = self.node.cluster.members();
        let routes = self.version.routes(&members);
        let disks = self.node.cache.disk_capacity().saturating_mul(members.nodes().len() as u64);
        let copies =
            self.version.root.index_bytes / 100 * (100 + SPARE_DISK_PERCENT) * OWNERS as u64;
        if session.is_multiple_of(2) || disks < copies {
            return routes;
        }
        match self.node.admission.hot_nodes().as_slice() {
            [] => routes,
            hot => routes.iter().map(|route| around(hot, route)).collect(),
        }
    }
}

fn around(hot: &[NodeId], route: &[NodeId]) -> Vec<NodeId> {
    let mut route = route.to_vec();
    if matches!(&route[..], [first, second, ..] if hot.contains(first) && !hot.contains(second)) {
        route.swap(0, 1);
    }
    route
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_hot_owner_gives_way_and_only_to_one_that_is_not() {
        let [a, b] = [1, 2].map(|port| NodeId(([127, 0, 0, 1], port).into()));
        assert_eq!(around(&[a], &[a, b]), [b, a]);
        assert_eq!(around(&[b], &[a, b]), [a, b]);
        assert_eq!(around(&[a, b], &[a, b]), [a, b]);
        assert_eq!(around(&[a], &[a]), [a]);
    }
}
