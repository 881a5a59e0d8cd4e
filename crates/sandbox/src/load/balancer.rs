//! What a load balancer does: it checks its nodes' health, and passes over those that fail.

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::client::{Health, LoadClient, NoAnswer, TimedAnswer};

const CHECK_PAUSE: Duration = Duration::from_millis(50);
/// Among many nodes it is this much for each, or the checks would be most of the load.
const CHECK_PAUSE_A_NODE: Duration = Duration::from_micros(500);
const CHECK_LIMIT: Duration = Duration::from_millis(150);

/// The node that had a query last, and what came of it.
type LastTry = (usize, Result<TimedAnswer, NoAnswer>);

pub struct Balancer {
    client: Arc<LoadClient>,
    health: Vec<watch::Receiver<Health>>,
    _checks: JoinSet<()>,
}

impl Balancer {
    pub fn start(client: Arc<LoadClient>) -> Self {
        let mut checks = JoinSet::new();
        let pause = CHECK_PAUSE.max(CHECK_PAUSE_A_NODE * client.nodes() as u32);
        let start_checking = |node| {
            let (client, (verdict, health)) = (client.clone(), watch::channel(Health::Ready));
            checks.spawn(async move {
                loop {
                    verdict.send_replace(client.health(node, CHECK_LIMIT).await);
                    tokio::time::sleep(pause).await;
                }
            });
            health
        };
        let health = (0..client.nodes()).map(start_checking).collect();
        Self { client, health, _checks: checks }
    }

    /// Gives the ready nodes equal shares. A query is sent once more, and only once, if its node
    /// cannot be reached or falls silent. A refusal stands.
    pub async fn search(&self, number: u64, request: Value, deadline: Duration) -> LastTry {
        let Some(node) = self.pick(number, &[]) else {
            return self.search_anywhere(number, request, deadline).await;
        };
        let mut health = self.health[node].clone();
        tokio::select! {
            outcome = self.client.search(node, request.clone(), deadline) => {
                if !outcome.as_ref().is_err_and(NoAnswer::is_of_connection) {
                    return (node, outcome);
                }
            }
            _ = health.wait_for(|health| *health == Health::Silent) => {}
        }
        // Nodes fail together, and the checks of the others may not have shown it yet.
        let mut failed = vec![node];
        while let Some(node) = self.pick(number, &failed) {
            if self.client.health(node, CHECK_LIMIT).await == Health::Ready {
                return (node, self.client.search(node, request, deadline).await);
            }
            failed.push(node);
        }
        self.search_anywhere(number, request, deadline).await
    }

    /// While no node is ready, some balancers refuse queries and others send them to any node. So
    /// such a query both loads a node and counts as failed.
    async fn search_anywhere(&self, number: u64, request: Value, deadline: Duration) -> LastTry {
        let is_refused = self.health.iter().all(|health| *health.borrow() == Health::Unready);
        let node = number as usize % self.health.len();
        let outcome = self.client.search(node, request, deadline).await;
        (
            node,
            if is_refused {
                Err(NoAnswer::new("no_ready_node", "all fail /readyz"))
            } else {
                outcome
            },
        )
    }

    fn pick(&self, number: u64, except: &[usize]) -> Option<usize> {
        let is_fit =
            |node: &usize| *self.health[*node].borrow() == Health::Ready && !except.contains(node);
        let fit: Vec<_> = (0..self.health.len()).filter(is_fit).collect();
        Some(fit[(number as usize).checked_rem(fit.len())?])
    }
}
