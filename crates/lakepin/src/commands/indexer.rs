//! `lakepin indexer`: one indexer.

use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;
use lakepin_indexer::IndexerConfig;

use super::announce;
use crate::http::{self, Access, Server};
use crate::settings::{Settings, parse_address};
use crate::{process, telemetry};

#[derive(clap::Args)]
pub struct Args {
    /// The most memory that tasks take together [default: 1GiB a thread, and at least 2GiB]
    #[arg(long, value_name = "SIZE")]
    memory: Option<ByteSize>,
    /// Serve /metrics and /healthz here. An indexer needs no port otherwise
    #[arg(long, value_name = "ADDR", value_parser = parse_address)]
    metrics_listen: Option<SocketAddr>,
    /// How long superseded versions are kept. Less than the default can fail slow queries: for
    /// tests
    #[arg(long, value_name = "SECONDS", hide = true)]
    hold_seconds: Option<u64>,
    /// The least time between two commits to a table. Less than the default crowds writers: for tests
    #[arg(long, value_name = "MS", hide = true)]
    commit_gap_ms: Option<u64>,
    /// Build segments and trees as for a table of at least this many rows: for benchmarks
    #[arg(long, value_name = "ROWS", default_value_t = 0, hide = true)]
    least_table_rows: u64,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let stop = process::stop_request()?;
    if let Some(listen) = args.metrics_listen {
        let routes =
            http::indexer_routes(telemetry::start_metrics(settings)?, Access::new(settings)?);
        tokio::spawn(Server::bind(listen, settings)?.run(routes, stop.clone(), async {}));
    }
    let catalog = settings.connect().await?;
    let mut config = settings.threads.map(IndexerConfig::with_cores).unwrap_or_default();
    config.memory_bytes = args.memory.map_or(config.memory_bytes, |memory| memory.0);
    config.least_table_rows = args.least_table_rows;
    config.timing.hold = args.hold_seconds.map_or(config.timing.hold, Duration::from_secs);
    config.timing.commit_gap =
        args.commit_gap_ms.map_or(config.timing.commit_gap, Duration::from_millis);
    announce(format_args!("indexing"));
    Ok(lakepin_indexer::run(catalog, config, stop.cancelled_owned()).await?)
}
