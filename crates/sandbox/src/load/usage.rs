//! What the queries cost: CPU time from `/proc`, and reads from the slow store's counters.

use std::time::Duration;

use anyhow::Result;
use reqwest::Url;
use serde::Serialize;

use crate::store::{RequestCount, Statistics};

/// Linux reports CPU time in hundredths of a second on every architecture.
const TICK_MS: f64 = 10.0;
const STORE_WAIT: Duration = Duration::from_secs(10);

/// The flags that say whose costs count.
#[derive(Debug, clap::Args)]
pub struct UsageArgs {
    /// Count the CPU time of these processes
    #[arg(long = "pid", value_delimiter = ',')]
    pids: Vec<u32>,
    /// Count the requests to these slow stores, one URL for each directory
    #[arg(long = "store", value_delimiter = ',')]
    stores: Vec<Url>,
    /// Count only the requests of access keys that match this regular expression
    #[arg(long, default_value = "")]
    store_client: String,
}

pub struct UsageSample {
    /// None for a process that has ended.
    cpu_ticks: Vec<Option<u64>>,
    store: Option<RequestCount>,
}

/// Means over the answered queries.
#[derive(Serialize)]
pub struct MeanCost {
    /// Unknown if a process ended meanwhile.
    pub cpu_ms: Option<f64>,
    pub store_requests: Option<f64>,
    pub store_bytes: Option<f64>,
}

impl UsageArgs {
    pub async fn read(&self, http: &reqwest::Client) -> UsageSample {
        let cpu_ticks = self.pids.iter().map(|pid| cpu_ticks(*pid)).collect();
        let warn = |error: &_| tracing::warn!(%error, "cannot read the stores' counts");
        UsageSample {
            cpu_ticks,
            store: self.read_stores(http).await.inspect_err(warn).unwrap_or(None),
        }
    }

    async fn read_stores(&self, http: &reqwest::Client) -> Result<Option<RequestCount>> {
        let mut store = None;
        for url in &self.stores {
            let request = http.get(url.join("_stats")?).query(&[("client", &self.store_client)]);
            let statistics: Statistics =
                request.timeout(STORE_WAIT).send().await?.error_for_status()?.json().await?;
            *store.get_or_insert_default() += statistics.total;
        }
        Ok(store)
    }
}

impl UsageSample {
    pub fn cost_since(&self, before: &Self, queries: usize) -> MeanCost {
        let mean = |total: Option<u64>| Some(total? as f64 / queries as f64);
        let ticks = self.cpu_ticks.iter().zip(&before.cpu_ticks);
        let ticks = ticks.map(|(after, before)| (*after)?.checked_sub((*before)?)).sum();
        let store =
            |field: fn(RequestCount) -> u64| field(self.store?).checked_sub(field(before.store?));
        MeanCost {
            cpu_ms: mean(ticks).filter(|_| !self.cpu_ticks.is_empty()).map(|ticks| ticks * TICK_MS),
            store_requests: mean(store(|count| count.requests)),
            store_bytes: mean(store(|count| count.bytes_read)),
        }
    }
}

/// User and system time: fields 14 and 15, where the second is the name in parentheses.
fn cpu_ticks(pid: u32) -> Option<u64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    times.map(|ticks| ticks.parse::<u64>().ok()).sum()
}
