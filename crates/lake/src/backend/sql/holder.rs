//! Holds a SQLite catalog's lock in a process of its own.
//!
//! SQLite has no server that could end the lock of a paused client, and its lock stops the writers of
//! every table. So a child takes the lock, and gives it up in time whatever becomes of its parent.
//! The two exchange lines of JSON: the table, its pointer, the swap, and whether that was made.
//!
//! Turns for different tables would add up to more than a writer waits. So the children take turns by
//! a lock on the catalog's folder, which each keeps for as long again as it has held the catalog's.

use std::fs::File;
use std::path::Path;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use sqlx::Sqlite;
use tokio::io::BufReader;
use tokio::time::{Instant, sleep, timeout};

use super::Sql;
use super::child::{Child, ChildReply, receive, send};
use super::dialects::Dialect;
use crate::backend::CatalogConfig;
use crate::backend::pointer::{LONGEST_TURN, PointerLock, Pointers, Swap};
use crate::{Error, Result, TableName};

/// The only argument with which [`CatalogConfig::lock_holder`] is started for a turn.
pub const HOLD_LOCK: &str = "hold-sqlite-lock";

/// What the child is to lock.
#[derive(Serialize, Deserialize)]
pub(super) struct RowToLock {
    pub uri: String,
    pub catalog: String,
    pub table: TableName,
}

/// The parent's end. The lock ends with it.
pub(super) struct HeldRow {
    location: Option<String>,
    child: Child,
}

impl HeldRow {
    pub async fn take(program: &Path, row: &RowToLock) -> Result<Self> {
        let mut child = Child::start(program, HOLD_LOCK).map_err(Error::Catalog)?;
        Ok(Self { location: child.ask(row).await.map_err(Error::Catalog)?, child })
    }
}

#[async_trait]
impl PointerLock for HeldRow {
    fn metadata_file(&self) -> Option<String> {
        self.location.clone()
    }

    async fn swap(mut self: Box<Self>, swap: &mut Swap) -> Result<bool> {
        swap.is_sent = true;
        self.child.ask(swap).await.map_err(Error::CommitUnknown)
    }
}

/// The child's part.
pub async fn hold_lock() {
    let (mut requests, mut answers) = (BufReader::new(tokio::io::stdin()), tokio::io::stdout());
    let mut queue = None;
    let holding = async {
        let RowToLock { uri, catalog, table } = receive(&mut requests).await?;
        let config = CatalogConfig { name: catalog, ..CatalogConfig::new(uri) };
        let locking = async {
            let folder = Sqlite::options(&config)?.get_filename().with_file_name("");
            // A folder that cannot be locked only costs the pause between turns.
            let folder = File::open(folder).and_then(|folder| folder.lock().map(|()| folder));
            queue = Some((folder, Instant::now()));
            Sql::<Sqlite>::open(&config).await?.take_turn(&table).await
        };
        let turn = locking.await.map_err(|error| error.to_string())?.expect("SQL has turns");
        send(&mut answers, &ChildReply::Ok(turn.metadata_file())).await?;
        let swap = timeout(LONGEST_TURN, receive(&mut requests)).await;
        let mut swap = swap.map_err(|_| format!("the lock has ended after {LONGEST_TURN:?}"))??;
        turn.swap(&mut swap).await.map_err(|error| error.to_string())
    };
    let outcome: ChildReply<bool> = holding.await;
    let _the_parent_may_be_gone = send(&mut answers, &outcome).await;
    if let Some((_folder, since)) = queue {
        sleep(since.elapsed()).await;
    }
}
