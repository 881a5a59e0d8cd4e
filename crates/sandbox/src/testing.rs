//! A generated table in a temporary folder.

use std::sync::Arc;

use clap::Parser;
use tempfile::TempDir;

use crate::Command;
use crate::table::GeneratedTable;

#[derive(Parser)]
struct Line {
    #[command(subcommand)]
    command: Command,
}

pub struct TestLake(pub TempDir);

impl TestLake {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn command(&self, name: &str, flags: &str) -> Command {
        let dir = self.0.path().display();
        let line = format!("sandbox {name} t.frames --catalog sqlite:///{dir}/catalog.db {flags}");
        Line::parse_from(line.split_whitespace()).command
    }

    /// Runs `sandbox write`.
    pub async fn write(&self, flags: &str) {
        let flags = format!("--location file://{}/frames {flags}", self.0.path().display());
        crate::run(self.command("write", &flags)).await.unwrap();
    }

    pub async fn open(&self) -> Arc<GeneratedTable> {
        let Command::Describe(args) = self.command("describe", "") else { unreachable!() };
        GeneratedTable::open(&args).await.unwrap()
    }
}
