//! Relieves hot nodes: their segments' queries are shared with the next node on each route. If that
//! one is cold it copies the segment, so a segment has as many owners as its queries need.

use lakepin_cluster::NodeId;

use super::query::Query;
use crate::mount::Routes;

impl Query<'_> {
    /// The nodes to ask about each segment. The steps of a `session` go the same way.
    pub fn routes(&self, session: u64) -> Routes {
        let routes = self.version.routes(&self.node.cluster.members());
        match self.node.admission.hot_nodes().as_slice() {
            [] => routes,
            hot => routes.iter().map(|route| around(hot, route, session)).collect(),
        }
    }
}

/// The hot nodes at the head of `route` and the first that is not hot take turns.
fn around(hot: &[NodeId], route: &[NodeId], turn: u64) -> Vec<NodeId> {
    let mut route = route.to_vec();
    if let Some(cool) = route.iter().position(|node| !hot.contains(node)) {
        route[..=(turn % (cool as u64 + 1)) as usize].rotate_right(1);
    }
    route
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hot_owners_share_with_one_more_node_unless_all_are_hot() {
        let [a, b, c] = [1, 2, 3].map(|port| NodeId(([127, 0, 0, 1], port).into()));
        let heads = |hot: &[NodeId]| [0, 1, 2].map(|turn| around(hot, &[a, b, c], turn)[0]);
        assert_eq!(heads(&[b]), [a, a, a]);
        assert_eq!(heads(&[a]), [a, b, a]);
        assert_eq!(heads(&[a, b]), [a, b, c]);
        assert_eq!(heads(&[a, b, c]), [a, a, a]);
        assert_eq!(around(&[a, b], &[a, b, c], 2), [c, a, b]);
    }
}
