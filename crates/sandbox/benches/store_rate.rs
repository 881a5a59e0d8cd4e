//! Sends 25,000 reads of 4 KiB a second to one store, open-loop, and prints their latency.
//! The store's delay alone gives a median of 75 ms and a p99 of 119 ms.

use std::time::Duration;

use anyhow::{Result, ensure};
use lakepin_sandbox::store::{self, Speed, StoreArgs};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const READS_A_SECOND: u32 = 25_000;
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
    let (start, mut reads) = (Instant::now(), JoinSet::new());
    for number in 0..READS_A_SECOND * SECONDS {
        let due = start + Duration::from_secs(number.into()) / READS_A_SECOND;
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let first = fastrand::usize(..OBJECT_BYTES - READ_BYTES);
        let request = client.get(format!("http://{address}/bucket/object"));
        let request = request.header("range", format!("bytes={first}-{}", first + READ_BYTES - 1));
        reads.spawn(async move {
            ensure!(request.send().await?.bytes().await?.len() == READ_BYTES, "a read failed");
            Ok((due, due.elapsed()))
        });
    }
    let mut latencies = Vec::new();
    for read in reads.join_all().await {
        let (due, latency) = read?;
        // The first second opens the connections.
        latencies.extend((due >= start + Duration::from_secs(1)).then_some(latency));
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
