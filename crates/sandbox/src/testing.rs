//! A generated table in a temporary folder.

use std::sync::Arc;

use clap::Parser;
use lakepin_lake::CatalogConfig;
use tempfile::TempDir;

use crate::SandboxCommand;
use crate::table::GeneratedTable;

const TABLE: &str = "robots.frames";

#[derive(Parser)]
struct Line {
    #[command(subcommand)]
    command: SandboxCommand,
}

pub struct TestLake(pub TempDir);

impl TestLake {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn catalog(&self) -> CatalogConfig {
        CatalogConfig::new(format!("sqlite:///{}/catalog.db", self.0.path().display()))
    }

    /// Runs `sandbox write`.
    pub async fn write(&self, flags: &str) {
        let location = format!("--location=file://{}/frames", self.0.path().display());
        let words = ["sandbox", "write", TABLE, &location].into_iter().chain(flags.split(' '));
        crate::run(Line::parse_from(words).command, &self.catalog(), None).await.unwrap();
    }

    pub async fn open(&self) -> Arc<GeneratedTable> {
        GeneratedTable::open(&self.catalog(), &TABLE.parse().unwrap()).await.unwrap()
    }
}
