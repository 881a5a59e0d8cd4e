//! A child process that works on a SQLite catalog for this one. They exchange lines of JSON.

use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::process::{self, ChildStdin, ChildStdout, Command};

const LONGEST_EXIT: Duration = Duration::from_secs(1);

pub(super) type ChildReply<T> = Result<T, String>;

/// The parent's end. Without it, the child's input ends, and so does the child.
pub(super) struct Child {
    process: process::Child,
    requests: ChildStdin,
    answers: BufReader<ChildStdout>,
}

impl Child {
    pub fn start(program: &Path, argument: &str) -> ChildReply<Self> {
        let mut command = Command::new(program);
        // In a group of its own, it is not suspended from the terminal with its parent.
        command.arg(argument).process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
        let unstarted = |cause| format!("cannot run {}: {cause}", program.display());
        let mut process = command.spawn().map_err(unstarted)?;
        let (requests, answers) =
            process.stdin.take().zip(process.stdout.take()).expect("they are piped");
        Ok(Self { process, requests, answers: BufReader::new(answers) })
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.process.try_wait(), Ok(None))
    }

    /// Ends an idle child and waits for that. In a container without an init, it would stay a zombie
    /// if its parent ended first.
    pub fn see_off(self) {
        let (Self { mut process, requests, .. }, began) = (self, Instant::now());
        drop(requests);
        while matches!(process.try_wait(), Ok(None)) && began.elapsed() < LONGEST_EXIT {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: &impl Serialize) -> ChildReply<T> {
        send(&mut self.requests, request).await?;
        receive(&mut self.answers).await?
    }
}

pub(super) async fn send(
    to: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> ChildReply<()> {
    let line = serde_json::to_string(message).expect("it has no map") + "\n";
    let sending = async { to.write_all(line.as_bytes()).await.and(to.flush().await) };
    sending.await.map_err(ended)
}

pub(super) async fn receive<T: DeserializeOwned>(
    from: &mut (impl AsyncBufRead + Unpin),
) -> ChildReply<T> {
    let mut line = String::new();
    from.read_line(&mut line).await.map_err(ended)?;
    serde_json::from_str(&line).map_err(ended)
}

fn ended(cause: impl std::fmt::Display) -> String {
    format!("the process that holds SQLite's lock has ended: {cause}")
}
