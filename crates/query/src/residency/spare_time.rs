//! The turns of all that a node copies and sends.

use std::sync::Arc;

use lakepin_cluster::Cluster;
use lakepin_serving::residency::{BUSY_PEER_PAUSE, CopyPace, Urgency};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use super::cpu_usage::CpuUsage;

pub struct SpareTime {
    cluster: Arc<Cluster>,
    pace: Mutex<CopyPace>,
    usage: CpuUsage,
}

impl SpareTime {
    pub fn new(cluster: Arc<Cluster>) -> Arc<Self> {
        Arc::new(Self { cluster, pace: Mutex::default(), usage: CpuUsage::default() })
    }

    /// Waits until work of this `urgency` may move so many `bytes`, unless that is far off.
    pub async fn try_turn(&self, bytes: u64, urgency: Urgency) -> bool {
        let (node, now) = ((self.cluster.size().cores, self.usage.recent()), Instant::now());
        let at = {
            let (mut pace, now) = (self.pace.lock(), now.into_std());
            pace.has_turn_soon(urgency, now).then(|| pace.take((bytes, urgency), node, now))
        };
        if let Some(at) = at.map(Instant::from_std).filter(|at| *at > now) {
            sleep_until(at).await;
        }
        at.is_some()
    }

    /// The same for the node's own copies, which ask as often as those of its peers do.
    pub async fn turn(&self, bytes: u64, urgency: Urgency) {
        while !self.try_turn(bytes, urgency).await {
            sleep(BUSY_PEER_PAUSE).await;
        }
    }
}
