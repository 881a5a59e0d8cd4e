//! Brings changed storage settings and keys to the nodes that do not watch a table's catalog.
//!
//! Any load of a table gives its storage the newest settings. They may hold secrets, so each node
//! asks the catalog itself and never a peer.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lakepin_lake::TableName;
use tokio::time::sleep;

use super::followed::Followed;
use crate::follow::links::{LISTING, Links};

const SHORTEST_PAUSE: Duration = Duration::from_secs(5);
/// A cluster of any size thus adds at most two loads a second for each table.
const PAUSE_PER_NODE: Duration = Duration::from_millis(500);

pub(super) async fn follow(links: Arc<Links>, followed: Arc<Followed>) {
    loop {
        sleep(SHORTEST_PAUSE).await;
        // Nodes that started together must not ask together.
        let nodes = links.peers.cluster.members().nodes().len() as f64;
        sleep(PAUSE_PER_NODE.mul_f64(2.0 * nodes * fastrand::f64())).await;
        let names = followed.names();
        let unwatched = names.iter().filter(|name| !links.peers.watchers(name).is_empty());
        let load = async |name: TableName| {
            metrics::counter!("lakepin_catalog_reads_total").increment(1);
            if let Err(error) = links.catalog.load(&name).await {
                tracing::debug!(table = %name, %error, "cannot look for new storage settings");
            }
        };
        let loads = unwatched.filter_map(|name| name.parse().ok()).map(load);
        if join_all(loads).await.len() == names.len() && !links.peers.watchers(LISTING).is_empty() {
            links.catalog.hang_up().await;
        }
    }
}
