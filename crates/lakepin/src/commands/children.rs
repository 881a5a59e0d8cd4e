//! Child processes that end with this one, however it ends.
//!
//! Each child reads a pipe from this process and stops when that closes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use lakepin_lake::{CatalogConfig, UNLOCK_PATIENCE};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{ChildStdin, Command};

use crate::settings::setting_variables;

/// How long children have to drain before they are killed.
const STOP_LIMIT: Duration = Duration::from_secs(8);

/// A run of this program. It is killed if dropped.
pub struct Child {
    pub pid: u32,
    /// The program and its arguments.
    pub command: Vec<String>,
    process: tokio::process::Child,
    lifeline: Option<ChildStdin>,
    log: PathBuf,
}

impl Child {
    /// Starts this program with `args`, and appends its logs to `log`.
    pub fn start(args: Vec<String>, log: &Path) -> anyhow::Result<Self> {
        Self::spawn(Command::new(std::env::current_exe()?), args, log)
    }

    /// Like [`Child::start`], but in `dir`, without the variables that name the user's own lake, and
    /// out of reach of the terminal's Ctrl-C.
    pub fn start_apart(args: Vec<String>, log: &Path, dir: &Path) -> anyhow::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        for (name, _) in setting_variables() {
            command.env_remove(name);
        }
        command.current_dir(dir).process_group(0);
        Self::spawn(command, args, log)
    }

    fn spawn(mut command: Command, args: Vec<String>, log: &Path) -> anyhow::Result<Self> {
        let program = command.as_std().get_program().to_owned();
        let log_file = File::options().create(true).append(true).open(log);
        let mut process = command
            .args(&args)
            .env(crate::process::LIFELINE_VARIABLE, "true")
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(log_file.with_context(|| format!("cannot write {}", log.display()))?)
            .kill_on_drop(true)
            .spawn()
            .context("cannot start a process")?;
        let pid = process.id().context("a new process has no id")?;
        let command = [program.display().to_string()].into_iter().chain(args).collect();
        Ok(Self { pid, command, lifeline: process.stdin.take(), process, log: log.to_owned() })
    }

    /// Reads and drops what the child prints, so that it never waits for a reader.
    pub fn ignore_output(&mut self) {
        if let Some(mut stdout) = self.process.stdout.take() {
            tokio::spawn(async move { tokio::io::copy(&mut stdout, &mut tokio::io::sink()).await });
        }
    }

    /// Waits for the line that the child prints once it is up.
    pub async fn announcement(&mut self) -> anyhow::Result<String> {
        let stdout = self.process.stdout.take().context("a child announces itself only once")?;
        if let Some(line) = BufReader::new(stdout).lines().next_line().await? {
            return Ok(line);
        }
        let status = self.process.wait().await?;
        let log = std::fs::read_to_string(&self.log).unwrap_or_default();
        let last_words = log.lines().last().unwrap_or_default().trim_start_matches("error: ");
        bail!("a process did not start ({status}): {last_words} (from {})", self.log.display())
    }
}

/// Logs each child that ends. It never returns, and restarts none.
pub async fn report_exits(children: &mut [Child]) {
    let mut exits: FuturesUnordered<_> =
        children.iter_mut().map(async |child| (child.process.wait().await, child)).collect();
    while let Some((status, child)) = exits.next().await {
        let status = status.map_or_else(|error| error.to_string(), |status| status.to_string());
        tracing::warn!(pid = child.pid, status, log = %child.log.display(), "a process ended");
    }
    std::future::pending().await
}

/// Lets the children drain and give up their locks in the `catalog`, and kills those that do not.
pub async fn stop_all(mut children: Vec<Child>, catalog: &CatalogConfig) {
    let limit = STOP_LIMIT + if catalog.keeps_locks() { UNLOCK_PATIENCE } else { Duration::ZERO };
    let stops = children.iter_mut().map(async |child| {
        child.lifeline = None;
        if tokio::time::timeout(limit, child.process.wait()).await.is_err() {
            let _ = child.process.kill().await;
        }
    });
    futures::future::join_all(stops).await;
}

/// Ends the children at once, and waits until they are gone.
pub async fn kill_all(mut children: Vec<Child>) {
    futures::future::join_all(children.iter_mut().map(|child| child.process.kill())).await;
}
