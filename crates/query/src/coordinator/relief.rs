//! Relieves a hot node: the second owners of its segments take half of their queries, if warm.

use lakepin_cluster::NodeId;

use super::query::Query;
use crate::mount::Routes;

impl Query<'_> {
    /// The nodes to ask about each segment. The steps of a `session` go the same way.
    pub fn routes(&self, session: u64) -> Routes {
        let routes = self.version.routes(&self.node.cluster.members());
        if session.is_multiple_of(2) {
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
