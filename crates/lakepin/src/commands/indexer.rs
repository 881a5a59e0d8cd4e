//! `lakepin indexer`: one indexer.

use std::net::SocketAddr;
use std::num::NonZero;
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
    /// How long superseded versions are kept. Less than the default frees files sooner, but can fail slow
    /// queries, so it is only for tests. See journal/publishing-and-clean-up.md
    #[arg(long, value_name = "SECONDS", hide = true)]
    hold_seconds: Option<u64>,
    /// The least time between two commits to a table. Less than the default makes rows searchable
    /// sooner, but crowds writers, so it is only for tests. See journal/tagging-before-serving.md
    #[arg(long, value_name = "MS", hide = true)]
    commit_gap_ms: Option<u64>,
    /// How many data files a planner holds at a time. With few, a small table gets the index of a
    /// large one, but more slowly, so it is only for tests. See journal/many-files.md
    #[arg(long, value_name = "FILES", hide = true)]
    files_in_memory: Option<NonZero<usize>>,
    /// Build segments and trees as for a table of at least this many rows. That suits a smaller table
    /// badly, so it is only for benchmarks that rehearse a large one. See journal/building-in-parts.md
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
    config.files_in_memory = args.files_in_memory.map(NonZero::get);
    config.least_table_rows = args.least_table_rows;
    config.timing.hold = args.hold_seconds.map_or(config.timing.hold, Duration::from_secs);
    config.timing.commit_gap =
        args.commit_gap_ms.map_or(config.timing.commit_gap, Duration::from_millis);
    announce(format_args!("indexing"));
    Ok(lakepin_indexer::run(catalog, config, stop.cancelled_owned()).await?)
}
