//! Removes a file once this process has ended, however that happens.

use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A process that waits for a pipe to close. A signal handler would miss SIGKILL.
pub struct Sweeper(Child);

impl Sweeper {
    pub fn of(file: &Path) -> io::Result<Self> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", r#"read line; rm -f -- "$0""#]).arg(file);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        // Ctrl-C goes to our whole group.
        shell.process_group(0).spawn().map(Self)
    }
}

impl Drop for Sweeper {
    fn drop(&mut self) {
        // This closes the pipe first.
        _ = self.0.wait();
    }
}
