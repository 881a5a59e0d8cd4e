//! Keeps a node's share of every table mounted and on its disk.
//!
//! Each table's [`NodeShare`] says which versions are wanted and what the node is being asked about. One
//! task, the reconciler, turns all of them into a plan and works towards it.

mod chore;
mod claims;
mod cpu_usage;
mod held_files;
mod held_parts;
mod held_signs;
mod holdings;
mod owned_files;
mod reconciler;
mod sending;
mod share;
mod sources;
mod spare_time;

use std::sync::Arc;

use lakepin_cluster::{Cluster, NodeCache};
use lakepin_pages::Fetcher;
use tokio::sync::{Notify, mpsc};

pub use sending::{Sender, SenderState};
pub use share::{Need, NodeShare};

use crate::calls::Peers;
use crate::mount::Objects;
use reconciler::Reconciler;
use sources::Sources;
use spare_time::SpareTime;

/// The way to a node's reconciler.
pub struct Residency {
    new_shares: mpsc::UnboundedSender<Arc<NodeShare>>,
    replan: Arc<Notify>,
}

impl Residency {
    /// Also returns what sends the node's copies to its peers, at the pace at which it makes its own.
    pub fn start(cluster: Arc<Cluster>, cache: Arc<NodeCache>, fetcher: Fetcher) -> (Self, Sender) {
        let ((new_shares, added), replan) = (mpsc::unbounded_channel(), Arc::<Notify>::default());
        let spare_time = SpareTime::new(cluster.clone());
        let sources = Sources::new(Peers::new(cluster.clone()), spare_time.clone());
        let reconciler = Reconciler::new(cluster, cache.clone(), fetcher, sources);
        tokio::spawn(reconciler.run(added, replan.clone()));
        (Self { new_shares, replan }, Sender { cache, spare_time })
    }

    /// The node's share of one more table. The reconciler learns of it when it first wants a version.
    pub fn share_of(&self, objects: Arc<Objects>) -> Arc<NodeShare> {
        Arc::new(NodeShare::new(objects, self.new_shares.clone(), self.replan.clone()))
    }
}
