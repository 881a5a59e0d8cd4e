//! What a load balancer does: it checks its nodes' health, and passes over those that fail.

use std::sync::Arc;
use std::time::Duration;

use serde_json::Value;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::client::{Answer, Client, Failure};

const CHECK_PAUSE: Duration = Duration::from_millis(50);
const CHECK_LIMIT: Duration = Duration::from_millis(150);

pub struct Balancer {
    client: Arc<Client>,
    is_healthy: Vec<watch::Receiver<bool>>,
    _checks: JoinSet<()>,
}

impl Balancer {
    pub fn start(client: Arc<Client>) -> Self {
        let mut checks = JoinSet::new();
        let start_checking = |node| {
            let (client, (verdict, is_healthy)) = (client.clone(), watch::channel(true));
            checks.spawn(async move {
                loop {
                    verdict.send_replace(client.is_ready(node, CHECK_LIMIT).await);
                    tokio::time::sleep(CHECK_PAUSE).await;
                }
            });
            is_healthy
        };
        let is_healthy = (0..client.nodes()).map(start_checking).collect();
        Self { client, is_healthy, _checks: checks }
    }

    /// Gives the healthy nodes equal shares. A query goes to another whenever its node cannot be
    /// reached, or fails a check meanwhile. A refusal stands.
    pub async fn search(
        &self,
        number: u64,
        request: Value,
        deadline: Duration,
    ) -> (usize, Result<Answer, Failure>) {
        let mut tried = Vec::new();
        while let Some(node) = self.pick(number, &tried) {
            let mut is_healthy = self.is_healthy[node].clone();
            tokio::select! {
                outcome = self.client.search(node, request.clone(), deadline) => {
                    if !outcome.as_ref().is_err_and(Failure::is_of_connection) {
                        return (node, outcome);
                    }
                }
                _ = is_healthy.wait_for(|is_healthy| !is_healthy) => {}
            }
            tried.push(node);
        }
        let any = number as usize % self.is_healthy.len();
        (any, self.client.search(any, request, deadline).await)
    }

    fn pick(&self, number: u64, tried: &[usize]) -> Option<usize> {
        let is_fit = |node: &usize| *self.is_healthy[*node].borrow() && !tried.contains(node);
        let fit: Vec<_> = (0..self.is_healthy.len()).filter(is_fit).collect();
        Some(fit[(number as usize).checked_rem(fit.len())?])
    }
}
