//! A small generated table in a temporary directory, and processes that serve it.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};

pub const TABLE: &str = "robots.frames";
pub const ROWS: usize = 3000;

pub struct Lake(tempfile::TempDir);

impl Lake {
    /// A lake whose table is indexed. No indexer runs afterwards.
    pub fn indexed() -> Self {
        let lake = Self(tempfile::tempdir().unwrap());
        let location = format!("--location=file://{}", lake.path("frames").display());
        lake.succeed(&[
            "sandbox",
            "write",
            TABLE,
            &location,
            &format!("--rows={ROWS}"),
            "--dimensions=16",
        ]);
        let _indexer = Process::start(&mut lake.command(&["indexer"]));
        lake.succeed(&[
            "index",
            "create",
            TABLE,
            "--vector=embedding",
            "--text=notes",
            "--filter=frame_id,model",
            "--commits",
            "--wait",
        ]);
        lake
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// The catalog's path is relative, as a user's often is.
    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lakepin"));
        command.args(args).current_dir(self.0.path()).env_clear();
        command.envs([("LAKEPIN_CATALOG", "sqlite:///catalog.db"), ("LAKEPIN_THREADS", "2")]);
        command
    }

    pub fn run(&self, args: &[&str]) -> Output {
        self.command(args).output().unwrap()
    }

    /// Returns the standard output.
    #[track_caller]
    pub fn succeed(&self, args: &[&str]) -> String {
        let output = self.run(args);
        assert!(output.status.success(), "{args:?}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    pub fn fail(&self, args: &[&str], code: i32, cause: &str) {
        let output = self.run(args);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(code) && stderr.contains(cause),
            "{args:?}: {}: {stderr}",
            output.status
        );
    }

    pub fn serve(&self, args: &[&str]) -> Process {
        Process::start(self.command(&["serve", "--listen=127.0.0.1:0"]).args(args))
    }
}

/// A process that has printed its first line. It is killed when dropped.
pub struct Process {
    child: Child,
    first_line: String,
}

impl Process {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next();
        Self { child, first_line: first_line.expect("the process ended at once").unwrap() }
    }

    pub fn url(&self) -> &str {
        self.first_line.strip_prefix("listening on ").unwrap()
    }

    pub fn address(&self) -> &str {
        self.url().split_once("://").unwrap().1
    }

    pub fn terminate(&self) {
        signal(self.child.id().into(), Signal::TERM);
    }

    pub fn wait(&mut self) -> ExitStatus {
        self.child.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        self.wait();
    }
}

pub fn signal(pid: u64, signal: Signal) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

pub async fn eventually(holds: impl AsyncFn() -> bool) {
    for _ in 0..1200 {
        if holds().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    panic!("the condition never held");
}

pub async fn until_ready(client: &reqwest::Client, url: &str) {
    let probe = async || client.get(format!("{url}/readyz")).send().await;
    eventually(async || probe().await.is_ok_and(|response| response.status().is_success())).await;
}
