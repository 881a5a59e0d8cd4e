//! `lakepin cluster`: query nodes and indexers on this machine.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tempfile::NamedTempFile;

use super::children::{self, Child};
use super::encoders::EncoderFlags;
use super::serve::CacheSizes;
use super::{DEFAULT_ADDRESS, announce, local_address, url_of};
use crate::settings::{COMPLETE_VARIABLE, Settings, parse_address, setting_variables};
use crate::{exit, process};

/// Each node is told of this many, so that any one may be down when it restarts.
const SEED_NODES: u16 = 3;
/// Worker threads over all query nodes, for each core. Busy nodes can still fill the machine.
const THREADS_PER_CORE: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// Query nodes
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: u16,
    /// Indexers
    #[arg(long, value_name = "M", default_value_t = 1)]
    indexers: u16,
    /// The first node's address. Node i answers on this port plus i
    #[arg(long, value_name = "ADDR", default_value = DEFAULT_ADDRESS, value_parser = parse_address)]
    listen: SocketAddr,
    /// Where to keep processes.json, logs and caches
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    #[command(flatten)]
    cache: CacheSizes,
    #[command(flatten)]
    encoders: EncoderFlags,
}

/// An entry of `processes.json`.
#[derive(serde::Serialize)]
struct ProcessEntry {
    role: &'static str,
    pid: u32,
    url: Option<String>,
    command: Vec<String>,
}

pub async fn run(mut args: Args, settings: &Settings) -> anyhow::Result<()> {
    let stop = process::stop_request()?;
    settings.check_exposure(args.listen)?;
    let has_ports = args.listen.port() > 0
        && args.listen.port().checked_add(args.nodes.saturating_sub(1)).is_some();
    ensure!(has_ports, exit::usage("--listen needs a port that leaves room for every node"));
    args.encoders.encoders()?;
    settings.connect().await?;

    args.dir = std::path::absolute(&args.dir)?;
    let _lock =
        claim_directory(&args.dir).with_context(|| format!("cannot use {}", args.dir.display()))?;
    let env_file = write_env_file(&args, settings)?;
    let mut children = Vec::new();
    let supervise = async {
        start(&args, settings, env_file.path(), &mut children).await?;
        children::report_exits(&mut children).await;
        anyhow::Ok(())
    };
    let outcome = stop.run_until_cancelled(supervise).await;
    // A second signal may end this process while the children drain.
    drop(env_file);
    children::stop_all(children, &settings.catalog).await;
    outcome.unwrap_or(Ok(()))
}

/// Starts the processes, and lists them once all are up.
async fn start(
    args: &Args,
    settings: &Settings,
    env_file: &Path,
    children: &mut Vec<Child>,
) -> anyhow::Result<()> {
    let nodes = (0..args.nodes)
        .map(|i| ("query", i, Some(url_of(args.address(i), settings)), args.of_node(i, settings)));
    let indexers = (0..args.indexers).map(|i| ("indexer", i, None, args.of_indexer(settings)));
    let mut processes = Vec::new();
    for (role, index, url, mut words) in nodes.chain(indexers) {
        words.extend(["--env-file".to_owned(), env_file.display().to_string()]);
        let child = Child::start(words, &args.dir.join(format!("logs/{role}-{index}.log")))?;
        processes.push(ProcessEntry { role, pid: child.pid, url, command: child.command.clone() });
        children.push(child);
    }
    futures::future::try_join_all(children.iter_mut().map(Child::announcement)).await?;

    let (draft, listing) = (args.dir.join("processes.json.new"), args.dir.join("processes.json"));
    std::fs::write(&draft, serde_json::to_vec_pretty(&processes)?)?;
    std::fs::rename(draft, &listing)?;
    let Args { nodes, indexers, .. } = args;
    let first = url_of(args.listen, settings);
    announce(format_args!(
        "query nodes: {nodes}, from {first} on; indexers: {indexers}; see {}",
        listing.display()
    ));
    Ok(())
}

impl Args {
    fn address(&self, node: u16) -> SocketAddr {
        SocketAddr::new(self.listen.ip(), self.listen.port() + node)
    }

    /// The arguments of one indexer. They share the cores, and so the memory that goes with them.
    fn of_indexer(&self, settings: &Settings) -> Vec<String> {
        let share = process::cores().div_ceil(self.indexers.into());
        vec![
            "indexer".into(),
            "--threads".into(),
            settings.threads.map_or(share, usize::from).to_string(),
        ]
    }

    /// The arguments of one query node.
    fn of_node(&self, node: u16, settings: &Settings) -> Vec<String> {
        let seeds = (0..self.nodes.min(SEED_NODES)).filter(|seed| *seed != node);
        let join: Vec<_> =
            seeds.map(|seed| local_address(self.address(seed)).to_string()).collect();
        let share = (THREADS_PER_CORE * process::cores() / usize::from(self.nodes)).max(2);
        let threads = settings.threads.map_or(share.min(process::cores()), usize::from);
        let flags = [
            ("--listen", self.address(node).to_string()),
            ("--join", join.join(",")),
            ("--cache-dir", self.dir.join(format!("caches/query-{node}")).display().to_string()),
            ("--cache-disk", self.cache.cache_disk.0.to_string()),
            ("--cache-memory", self.cache.cache_memory.0.to_string()),
            ("--threads", threads.to_string()),
        ];
        let words = flags.into_iter().flat_map(|(flag, value)| [flag.to_owned(), value]);
        ["serve".to_owned()].into_iter().chain(words).collect()
    }
}

/// Locks `dir` against a second cluster, and removes the listing of an earlier one.
fn claim_directory(dir: &Path) -> anyhow::Result<File> {
    std::fs::create_dir_all(dir.join("logs"))?;
    let lock = File::open(dir)?;
    lock.try_lock().context("another cluster runs there")?;
    let _ = std::fs::remove_file(dir.join("processes.json"));
    Ok(lock)
}

/// The shared settings and the store's variables may be secret, so commands name this file instead.
/// Only its owner can read it, and it is removed when dropped.
fn write_env_file(args: &Args, settings: &Settings) -> anyhow::Result<NamedTempFile> {
    let Args { dir, encoders, .. } = args;
    let mut file = tempfile::Builder::new().prefix("settings-").suffix(".env").tempfile_in(dir)?;
    let complete = vec![(COMPLETE_VARIABLE.to_owned(), "true".to_owned())];
    for (name, value) in
        [complete, setting_variables(), settings.variables()?, encoders.variables()].concat()
    {
        crate::env_file::write(&mut file, &name, &value)?;
    }
    Ok(file)
}
