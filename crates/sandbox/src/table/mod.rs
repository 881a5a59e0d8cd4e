//! A generated table in a catalog, and reading it without the product's code for manifests,
//! deletes and Parquet.

mod contents;
mod read;

use std::collections::HashMap;
use std::num::{NonZeroU64, NonZeroUsize};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ValueEnum;
use iceberg::TableCreation;
use lakepin_lake::{Catalog, CatalogConfig, Table, TableName, Windows};
use parking_lot::Mutex;
use roaring::RoaringTreemap;
use serde::de::DeserializeOwned;

use self::contents::ManifestCache;
pub use self::contents::{LiveFile, files_in, holds_data, rows_in};
pub use self::read::read_columns;
use crate::world::{self, VectorModel, World};

const SEED_PROPERTY: &str = "sandbox.seed";
const DIMENSIONS_PROPERTY: &str = "sandbox.dimensions";
/// A table without this property has plain vectors.
const VECTORS_PROPERTY: &str = "sandbox.vectors";
/// A table without this property has one stream.
const STREAMS_PROPERTY: &str = "sandbox.streams";
/// How many frames have been appended, which are the first to arrive.
pub const FRAMES_PROPERTY: &str = "sandbox.frames";

const POLL_PAUSE: Duration = Duration::from_secs(1);
/// Of millions of requests a few fail, which must not cost a writer or a scanner all its work.
const TRIES: u32 = 10;

/// A table whose rows come from a [`World`].
pub struct GeneratedTable {
    pub catalog: Catalog,
    pub name: TableName,
    pub world: World,
    /// How many episodes send their frames at once.
    pub streams: NonZeroU64,
    /// All of this process's reads and writes of the table's files go through them.
    pub windows: Windows,
    /// What is known of immutable files, by location.
    manifests: Mutex<ManifestCache>,
    delete_files: Mutex<HashMap<String, Arc<RoaringTreemap>>>,
}

impl GeneratedTable {
    pub async fn open(config: &CatalogConfig, name: &TableName) -> Result<Arc<Self>> {
        let catalog = Catalog::connect(config).await?.for_writer();
        Self::new(&catalog.load(name).await?, catalog)
    }

    /// Opens the table. If it is missing, creates it, and a SQL catalog as well.
    pub async fn open_or_create(
        config: &CatalogConfig,
        name: &TableName,
        location: Option<String>,
        seed: u64,
        dimensions: usize,
        vectors: VectorModel,
        streams: NonZeroU64,
    ) -> Result<Arc<Self>> {
        let catalog =
            Catalog::connect(&CatalogConfig { create: true, ..config.clone() }).await?.for_writer();
        let table = match catalog.load(name).await {
            Err(lakepin_lake::Error::NoSuchTable(_)) => {
                let vectors = vectors.to_possible_value().expect("none is hidden");
                let properties = [
                    (SEED_PROPERTY, seed.to_string()),
                    (DIMENSIONS_PROPERTY, dimensions.to_string()),
                    (VECTORS_PROPERTY, vectors.get_name().into()),
                    (STREAMS_PROPERTY, streams.to_string()),
                    (FRAMES_PROPERTY, "0".into()),
                ];
                let creation = TableCreation::builder()
                    .name(name.name.clone())
                    .location_opt(location)
                    .schema(world::schema())
                    .properties(properties.map(|(name, value)| (name.into(), value)))
                    .build();
                catalog.create_table(name, creation).await?
            }
            loaded => loaded?,
        };
        Self::new(&table, catalog)
    }

    fn new(table: &Table, catalog: Catalog) -> Result<Arc<Self>> {
        let dimensions: NonZeroUsize = property(table, DIMENSIONS_PROPERTY)?;
        let vectors = match table.metadata.properties().get(VECTORS_PROPERTY) {
            Some(name) => VectorModel::from_str(name, false).map_err(anyhow::Error::msg)?,
            None => VectorModel::Plain,
        };
        Ok(Arc::new(Self {
            catalog,
            name: table.name.clone(),
            world: World::new(property(table, SEED_PROPERTY)?, dimensions.get(), vectors),
            streams: property(table, STREAMS_PROPERTY).unwrap_or(NonZeroU64::MIN),
            windows: Windows::default(),
            manifests: Mutex::default(),
            delete_files: Mutex::default(),
        }))
    }

    /// The current snapshot's id, and the id below which it has every frame.
    pub fn head(&self, table: &Table) -> Result<(i64, u64)> {
        let id = table.metadata.current_snapshot_id();
        let id = id.with_context(|| format!("{} has no rows", table.name))?;
        Ok((id, self.world.first_unsent(self.streams, frames(table)?)))
    }

    /// The table as it is now.
    pub async fn load(&self) -> Result<Table> {
        let mut table = self.catalog.load(&self.name).await?;
        table.storage = table.storage.through(&self.windows);
        Ok(table)
    }
}

/// How many frames have been appended.
pub fn frames(table: &Table) -> Result<u64> {
    property(table, FRAMES_PROPERTY)
}

fn property<T: FromStr>(table: &Table, name: &str) -> Result<T> {
    let value = table.metadata.properties().get(name).and_then(|text| text.parse().ok());
    value
        .with_context(|| format!("{} was not made by `sandbox write`: it lacks {name}", table.name))
}

/// Waits until another process has left some JSON at `location`.
pub async fn wait_for<T: DeserializeOwned>(table: &Table, location: String) -> Result<T> {
    loop {
        match insist(|| table.storage.get(&location)).await {
            Err(lakepin_lake::Error::Missing(_)) => tokio::time::sleep(POLL_PAUSE).await,
            bytes => return Ok(serde_json::from_slice(&bytes?)?),
        }
    }
}

/// Makes a `request` of the store, again if it fails in a way that may pass.
pub async fn insist<T, F>(request: impl Fn() -> F) -> lakepin_lake::Result<T>
where
    F: Future<Output = lakepin_lake::Result<T>>,
{
    for _ in 1..TRIES {
        match request().await {
            Err(error @ lakepin_lake::Error::Store(_)) => tracing::warn!(%error, "trying again"),
            ended => return ended,
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
    request().await
}
