//! Sends 25,000 reads of 4 KiB a second to one store, open-loop, and prints their latency.
//! The store's delay alone gives a median of 75 ms and a p99 of 119 ms.

use std::time::Duration;

use anyhow::{Result, ensure};
use lakepin_sandbox::store::{self, Speed, StoreArgs};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const READS_A_SECOND: u32 = 25_000;
/// Enough that each is idle again before its next read is due.
const CONNECTIONS: u32 = 4000;
const READ_BYTES: usize = 4096;
const OBJECT_BYTES: usize = 64 << 20;
const SECONDS: u32 = 6;

#[tokio::main]
async fn main() -> Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let dir = tempfile::tempdir()?;
    let address = store::start(StoreArgs {
        dir: dir.path().into(),
        listen: "127.0.0.1:0".parse()?,
        buckets: vec!["bucket".into()],
        share_port: false,
        speed: Speed { min_ms: 30, max_ms: 120, request_mbps: 90, total_mbps: 2000 },
    })
    .await?;
    std::fs::write(dir.path().join("bucket/object"), vec![1; OBJECT_BYTES])?;

    let client = reqwest::Client::builder().no_proxy().build()?;
    let (url, start) = (format!("http://{address}/bucket/object"), Instant::now());
    let connections: JoinSet<_> =
        (0..CONNECTIONS).map(|first| read(client.clone(), url.clone(), start, first)).collect();
    let mut latencies = Vec::new();
    for measured in connections.join_all().await {
        latencies.extend(measured?);
    }
    latencies.sort();
    let percentile = |percent: usize| latencies[latencies.len() * percent / 100];
    println!(
        "{READS_A_SECOND} reads a second: p50 {:.1?}, p99 {:.1?}",
        percentile(50),
        percentile(99)
    );
    Ok(())
}

/// Makes one connection's share of the reads, and times each from when it was due.
async fn read(
    client: reqwest::Client,
    url: String,
    start: Instant,
    first: u32,
) -> Result<Vec<Duration>> {
    let mut latencies = Vec::new();
    for number in (first..READS_A_SECOND * SECONDS).step_by(CONNECTIONS as usize) {
        let due = start + Duration::from_secs(number.into()) / READS_A_SECOND;
        sleep_until(due).await;
        let offset = fastrand::usize(..OBJECT_BYTES - READ_BYTES);
        let range = format!("bytes={offset}-{}", offset + READ_BYTES - 1);
        let body = client.get(&url).header("range", range).send().await?.bytes().await?;
        ensure!(body.len() == READ_BYTES, "a read failed");
        // The first second opens the connections.
        if number >= READS_A_SECOND {
            latencies.push(due.elapsed());
        }
    }
    Ok(latencies)
}
