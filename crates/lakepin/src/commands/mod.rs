//! The commands, one a file.

mod children;
mod cluster;
mod column_list;
mod demo;
mod doctor;
mod encoders;
mod index;
mod indexer;
mod keep;
mod published;
mod queries;
mod refusals;
mod search;
mod serve;
mod vectorless;
mod verify;

use std::io::Write;
use std::net::SocketAddr;
use std::time::Duration;

use comfy_table::ContentArrangement;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

use crate::settings::Settings;

const DEFAULT_ADDRESS: &str = "127.0.0.1:7470";

/// Search over Apache Iceberg tables: vectors, text and filters in one query
#[derive(clap::Parser)]
#[command(name = "lakepin", version, max_term_width = 100)]
pub enum Command {
    /// Try it: a local store, a robot table with live ingest, an indexer and three query nodes
    Demo(demo::Args),
    /// Declare, inspect, change or drop a table's index
    #[command(subcommand)]
    Index(index::IndexCommand),
    /// Run a query node
    Serve(serve::Args),
    /// Run an indexer. Start more to index faster
    Indexer(indexer::Args),
    /// Run query nodes and indexers on this machine
    Cluster(cluster::Args),
    /// Send a query to a node
    Search(Box<search::Args>),
    /// Write up to a million hits to Parquet, without near-duplicates and with the rows around them
    Mine(Box<search::mine::Args>),
    /// List a cluster's running queries and its costliest clients, or cancel a query
    Queries(queries::Args),
    /// Keep a snapshot under a name, so that its queries can be repeated
    Keep(keep::Args),
    /// Find what about a table, its store or its catalog is unsafe or slow, and the remedy
    Doctor(doctor::Args),
    /// Check an index's coverage, checksums and recall against a full scan
    Verify(verify::Args),
    /// A slow store, generated tables and load, for trials and measurements
    #[command(subcommand)]
    Sandbox(Box<lakepin_sandbox::SandboxCommand>),
    /// Print a shell's completion script
    Completions { shell: clap_complete::Shell },
}

impl Command {
    /// Whether its commits to a table are ones that the user has asked for.
    pub fn commits_on_request(&self) -> bool {
        use Command::{Doctor, Index, Keep, Mine, Sandbox, Search};
        matches!(self, Index(_) | Keep(_) | Search(_) | Mine(_) | Doctor(_) | Sandbox(_))
    }

    pub async fn run(
        self,
        settings: &Settings,
        definition: fn() -> clap::Command,
    ) -> anyhow::Result<()> {
        match self {
            Self::Demo(args) => demo::run(args, settings).await,
            Self::Index(command) => index::run(command, settings).await,
            Self::Serve(args) => serve::run(args, settings).await,
            Self::Indexer(args) => indexer::run(args, settings).await,
            Self::Cluster(args) => cluster::run(args, settings).await,
            Self::Search(args) => search::run(*args, settings).await,
            Self::Mine(args) => search::mine::run(*args, settings).await,
            Self::Queries(args) => queries::run(args, settings).await,
            Self::Keep(args) => keep::run(args, settings).await,
            Self::Doctor(args) => doctor::run(args, settings).await,
            Self::Verify(args) => verify::run(args, settings).await,
            Self::Sandbox(command) => tokio::select! {
                outcome = lakepin_sandbox::run(*command, &settings.catalog, settings.token()) => outcome,
                () = crate::process::parent_gone() => Ok(()),
            },
            Self::Completions { shell } => {
                let mut script = Vec::new();
                clap_complete::generate(shell, &mut definition(), "lakepin", &mut script);
                Ok(std::io::stdout().write_all(&script)?)
            }
        }
    }
}

/// Where a client on this machine reaches a process that listens at `listen`.
fn local_address(listen: SocketAddr) -> SocketAddr {
    match listen {
        _ if !listen.ip().is_unspecified() => listen,
        SocketAddr::V4(_) => (std::net::Ipv4Addr::LOCALHOST, listen.port()).into(),
        SocketAddr::V6(_) => (std::net::Ipv6Addr::LOCALHOST, listen.port()).into(),
    }
}

fn url_of(listen: SocketAddr, settings: &Settings) -> String {
    let scheme = if settings.tls_cert.is_some() { "https" } else { "http" };
    format!("{scheme}://{}", local_address(listen))
}

/// Tells whoever started this process that it is up. Nobody need be reading.
fn announce(line: std::fmt::Arguments) {
    let _ = writeln!(std::io::stdout(), "{line}");
}

/// A table with no lines, which fits the terminal.
fn plain_table() -> comfy_table::Table {
    let mut table = comfy_table::Table::new();
    table
        .load_style(comfy_table::presets::NOTHING)
        .set_content_arrangement(ContentArrangement::Dynamic);
    table
}

/// Shows on a terminal that long work goes on.
fn spinner(template: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new_spinner().with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar
}

/// `word` as a user must type it in a command that we suggest.
fn shell_word(word: &str) -> String {
    shlex::try_quote(word).map_or_else(|_| word.to_owned(), String::from)
}
