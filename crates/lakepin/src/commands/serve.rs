//! `lakepin serve`: one query node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use lakepin_cluster::{Capacity, Cluster, ClusterConfig, NodeCache};
use lakepin_query::Node;
use tokio::time::{sleep, timeout};

use super::encoders::EncoderFlags;
use super::{DEFAULT_ADDRESS, announce, url_of};
use crate::http::{self, Access, App, Server};
use crate::settings::{Settings, parse_address};
use crate::{process, telemetry};

#[derive(clap::Args)]
pub struct Args {
    /// Where to answer clients and peers: this port on both TCP and UDP
    #[arg(long, value_name = "ADDR", default_value = DEFAULT_ADDRESS, value_parser = parse_address)]
    listen: SocketAddr,
    /// Where peers reach this node, if not at --listen
    #[arg(long, value_name = "ADDR")]
    advertise: Option<String>,
    /// Any other nodes of the cluster. A DNS name may stand for several
    #[arg(long, value_name = "ADDR,…", value_delimiter = ',')]
    join: Vec<String>,
    /// The nodes of a zone may fail together, so a segment's two owners lie in different zones
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// A name that no other node has, by which it keeps its share at a new address [default: its address]
    #[arg(long, value_name = "NAME")]
    node_name: Option<String>,
    /// Where to keep the disk cache, also across restarts [default: a temporary file]
    #[arg(long, value_name = "DIR")]
    cache_dir: Option<PathBuf>,
    #[command(flatten)]
    cache: CacheSizes,
    #[command(flatten)]
    encoders: EncoderFlags,
    /// How long to go on answering after SIGTERM, while /readyz fails
    #[arg(long, value_name = "MS", default_value_t = 1000)]
    drain_ms: u64,
    /// The longest that it goes on after SIGTERM while queries need what no other node has copied yet
    #[arg(long, value_name = "MS", default_value_t = 20_000)]
    handover_ms: u64,
    /// The usual time between the cluster's live queries whose recall is measured. 0 turns that off
    #[arg(long, value_name = "MS", default_value_t = 30_000)]
    recall_every_ms: u64,
}

#[derive(clap::Args)]
pub struct CacheSizes {
    /// A node's disk cache. 0 turns it off
    #[arg(long, value_name = "SIZE", default_value = "10GiB")]
    pub cache_disk: ByteSize,
    /// A node's memory cache. 0 turns it off
    #[arg(long, value_name = "SIZE", default_value = "1GiB")]
    pub cache_memory: ByteSize,
}

pub async fn run(args: Args, settings: &Settings) -> anyhow::Result<()> {
    let stop = process::stop_request()?;
    let (access, encoders) = (Access::new(settings)?, args.encoders.encoders()?);
    let mut server = Server::bind(args.listen, settings)?;
    let url = url_of(server.address, settings);
    let metrics = telemetry::start_metrics(settings)?;
    let catalog = settings.connect().await?;
    let CacheSizes { cache_disk, cache_memory } = args.cache;
    let cache = Arc::new(NodeCache::open(args.cache_dir.as_deref(), cache_memory.0, cache_disk.0));
    metrics::gauge!("lakepin_cache_disk_limit_bytes").set(cache_disk.0 as f64);
    let cluster = Cluster::start(ClusterConfig {
        listen: server.address,
        advertise: args.advertise,
        join: args.join.into_iter().filter(|name| !name.is_empty()).collect(),
        key: settings.cluster_key().map(str::to_owned),
        other_key: settings.other_cluster_key().map(str::to_owned),
        name: trimmed(args.node_name),
        zone: trimmed(args.zone),
        size: Capacity {
            disk_mib: (cache.disk_capacity() >> 20).try_into().unwrap_or(u32::MAX),
            memory_mib: (cache.memory_capacity() >> 20).try_into().unwrap_or(u32::MAX),
            cores: process::threads(settings.threads).try_into().unwrap_or(u16::MAX),
        },
    })
    .await?;
    if !cluster.joined() {
        tracing::warn!(
            "no node of --join has answered yet: is it up, on UDP too, with the same key and release?"
        );
    }
    let node = Node::start(catalog, cluster.clone(), cache.clone(), encoders);
    if args.recall_every_ms > 0 {
        tokio::spawn(node.clone().sample_recall(Duration::from_millis(args.recall_every_ms)));
    }

    let app = App { node: node.clone(), cache: cache.clone(), metrics, stop: stop.clone() };
    let routes = http::node_routes(app, access);
    server.cluster = Some(cluster.clone());
    let drain = async {
        tracing::info!("stopping");
        let handover = timeout(Duration::from_millis(args.handover_ms), node.hand_over());
        if tokio::join!(handover, sleep(Duration::from_millis(args.drain_ms))).0.is_err() {
            tracing::warn!("queries still use this node's copies, but --handover-ms is over");
        }
        cluster.leave().await;
    };
    tracing::info!(node = %cluster.me(), version = env!("CARGO_PKG_VERSION"), "serving");
    announce(format_args!("listening on {url}"));
    server.run(routes, stop, drain).await;
    cache.close().await;
    Ok(())
}

/// A variable that is set to nothing names nothing.
fn trimmed(name: Option<String>) -> Option<String> {
    name.map(|name| name.trim().to_owned()).filter(|name| !name.is_empty())
}
