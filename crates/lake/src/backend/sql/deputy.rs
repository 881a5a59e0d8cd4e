//! Runs SQLite's statements in a process of their own.
//!
//! Even a read holds a lock that fails every writer, for as long as its process is paused. A child
//! ends each statement whatever becomes of its parent, as a server would. It is told the catalog's
//! URI, and then one statement at a time.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use sqlx::Sqlite;
use tokio::io::BufReader;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::child::{Child, ChildReply, receive, send};
use super::dialects::CatalogRow;
use super::{Connections, STATEMENT_LIMIT, silence};
use crate::backend::CatalogConfig;
use crate::{Error, Result};

/// The only argument with which [`CatalogConfig::lock_holder`] is started to run statements.
pub const RUN_STATEMENTS: &str = "run-sqlite-statements";

#[derive(Serialize, Deserialize)]
enum DeputyOutcome {
    Rows(Vec<CatalogRow>),
    Denied(String),
    Failed(String),
}

/// The parent's end.
pub(super) struct Deputy {
    program: PathBuf,
    uri: String,
    /// A child that has answered all that it was asked.
    idle: Mutex<Option<Child>>,
}

impl Deputy {
    pub fn new(program: PathBuf, uri: String) -> Self {
        Self { program, uri, idle: Mutex::default() }
    }

    /// None if no child can be started, as when an upgrade has removed the program.
    pub async fn run(
        &self,
        statement: &str,
        failed: fn(String) -> Error,
    ) -> Result<Option<Vec<CatalogRow>>> {
        let preparing = async {
            let mut idle = self.idle.lock().await;
            let child = match idle.take().and_then(|mut it| it.is_running().then_some(it)) {
                Some(child) => Ok(child),
                None => self.start().await,
            };
            (idle, child)
        };
        let (mut idle, child) =
            timeout(STATEMENT_LIMIT, preparing).await.map_err(|_| silence(failed))?;
        let log = |error: &String| tracing::debug!(error, "no child runs SQLite's statements");
        let Ok(mut child) = child.inspect_err(log) else { return Ok(None) };
        let answer = timeout(STATEMENT_LIMIT, child.ask(&statement)).await;
        let outcome = answer.map_err(|_| silence(failed))?.map_err(failed)?;
        *idle = Some(child);
        match outcome {
            DeputyOutcome::Rows(rows) => Ok(Some(rows)),
            DeputyOutcome::Denied(cause) => Err(Error::Denied(cause)),
            DeputyOutcome::Failed(cause) => Err(failed(cause)),
        }
    }

    async fn start(&self) -> ChildReply<Child> {
        let mut child = Child::start(&self.program, RUN_STATEMENTS)?;
        child.ask(&self.uri).await.map(|()| child)
    }
}

impl Drop for Deputy {
    fn drop(&mut self) {
        self.idle.get_mut().take().into_iter().for_each(Child::see_off);
    }
}

/// The child's part.
pub async fn run_statements() {
    let (mut requests, mut answers) = (BufReader::new(tokio::io::stdin()), tokio::io::stdout());
    let serving = async {
        let config = CatalogConfig::new(receive::<String>(&mut requests).await?);
        let connections = Connections::<Sqlite>::new(&config, 1).map_err(|it| it.to_string())?;
        send(&mut answers, &ChildReply::Ok(())).await?;
        while let Ok(statement) = receive(&mut requests).await {
            let outcome = match connections.run(statement, Error::Catalog).await {
                Ok(rows) => DeputyOutcome::Rows(rows),
                Err(Error::Denied(cause)) => DeputyOutcome::Denied(cause),
                Err(Error::Catalog(cause)) => DeputyOutcome::Failed(cause),
                Err(other) => DeputyOutcome::Failed(other.to_string()),
            };
            send(&mut answers, &ChildReply::Ok(outcome)).await?;
        }
        Ok(())
    };
    let _the_parent_sees_the_end: ChildReply<()> = serving.await;
}
