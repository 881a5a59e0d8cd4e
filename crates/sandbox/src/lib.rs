//! Everything needed to try and to measure lakepin on one machine: a slow object store, a
//! generated table with writers, and load whose answers are checked.
//!
//! Nothing here shares search logic with the product, so the checks are independent of it.

pub mod store;
mod table;
mod world;
mod write;

/// The `lakepin sandbox` commands.
#[derive(Debug, clap::Subcommand)]
pub enum Command {
    /// Serve a directory as an S3 store that is slow on purpose and counts what it serves
    Store(store::StoreArgs),
    /// Create a generated table of robot frames, fill it, and keep changing it
    Write(Box<write::WriteArgs>),
}

/// Runs a command to its end.
pub async fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Store(args) => store::run(args).await,
        Command::Write(args) => write::run(*args).await,
    }
}
