//! Everything needed to try and to measure lakepin on one machine: a slow object store, a
//! generated table with writers, and load whose answers are checked.
//!
//! Nothing here shares search logic with the product, so the checks are independent of it.

mod check;
mod describe;
pub mod encoder;
mod load;
pub mod mix;
mod queries;
pub mod store;
mod table;
#[cfg(test)]
mod testing;
mod turn;
pub mod videos;
pub mod world;
mod write;

use lakepin_lake::{CatalogConfig, TableName};

/// The `lakepin sandbox` commands.
#[derive(Debug, clap::Subcommand)]
pub enum SandboxCommand {
    /// Serve a directory as an S3 store that is slow on purpose and counts what it serves
    Store(store::StoreArgs),
    /// Spread an S3 store's keys over several stores
    Gateway(store::gateway::GatewayArgs),
    /// Create a generated table of robot frames, fill it, and keep changing it
    Write(Box<write::WriteArgs>),
    /// Print the sizes of a generated table's columns, as JSON
    Describe {
        /// The table, as namespace.table
        table: TableName,
    },
    /// Send the reference queries to a generated table's nodes, time them and check the answers
    Load(Box<load::LoadArgs>),
    /// Take a share of the full scan that checks a load's answers
    Scan(check::ScanArgs),
    /// Print the reference queries as JSON Lines, with exact answers on request
    Queries(Box<queries::QueriesArgs>),
}

/// Runs a command to its end. `token` is the nodes' bearer token.
pub async fn run(
    command: SandboxCommand,
    catalog: &CatalogConfig,
    token: Option<&str>,
) -> anyhow::Result<()> {
    match command {
        SandboxCommand::Store(args) => store::run(store::start(args)).await,
        SandboxCommand::Gateway(args) => store::run(store::gateway::start(args)).await,
        SandboxCommand::Scan(args) => check::run(args, catalog).await,
        SandboxCommand::Write(args) => write::run(*args, catalog).await,
        SandboxCommand::Describe { table } => describe::run(&table, catalog).await,
        SandboxCommand::Load(args) => load::run(*args, catalog, token).await,
        SandboxCommand::Queries(args) => queries::run(*args, catalog).await,
    }
}
