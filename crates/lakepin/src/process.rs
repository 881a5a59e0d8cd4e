//! This process's threads, limits and signals.

use std::io;
use std::num::NonZeroUsize;
use std::os::fd::AsFd;

use lakepin_query::SPARE_WORKERS;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// Set for a child whose standard input is a pipe that closes when its parent ends.
pub const LIFELINE_VARIABLE: &str = "LAKEPIN_STOP_WITH_STDIN";

/// A query node's threads that may block, beside one for each core. The stacks of the usual 512 would map 1 GiB.
const SPARE_THREADS_UNDER_LIMIT: usize = 64;

/// The kernel's table of open files gets room for so many at once. Once a process has threads, each
/// doubling stops all of those that open a socket, for 10 ms and more.
const EXPECTED_OPEN_FILES: i32 = 8000;

/// Raises the limit on open files, since every store read in flight has a socket, and starts the
/// worker threads.
pub fn runtime(asked: Option<NonZeroUsize>, is_query_node: bool) -> io::Result<Runtime> {
    if let Err(error) = rlimit::increase_nofile_limit(1 << 20) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    if is_query_node {
        drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), EXPECTED_OPEN_FILES));
    }
    let (mut runtime, workers) = (Builder::new_multi_thread(), threads(asked));
    if is_query_node && crate::allocator::address_limit().is_some() {
        runtime.max_blocking_threads(SPARE_THREADS_UNDER_LIMIT + workers.max(cores()));
    }
    let spare_workers = if is_query_node { SPARE_WORKERS } else { 0 };
    runtime.worker_threads(workers + spare_workers).enable_all().build()
}

/// The threads that compute at once: as many as were `asked` for, or one for each core.
pub fn threads(asked: Option<NonZeroUsize>) -> usize {
    asked.map_or_else(cores, usize::from)
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A token that SIGTERM, SIGHUP, Ctrl-C or the parent's end cancels. A second SIGTERM or Ctrl-C ends the process.
pub fn stop_request() -> io::Result<CancellationToken> {
    let stop = CancellationToken::new();
    for kind in [SignalKind::terminate(), SignalKind::interrupt()] {
        let (mut signals, stop) = (signal(kind)?, stop.clone());
        tokio::spawn(async move {
            signals.recv().await;
            stop.cancel();
            signals.recv().await;
            std::process::exit(128 + kind.as_raw_value());
        });
    }
    if !crate::interruption::is_ignored(libc::SIGHUP) {
        // A terminal that closes may send two, so a second one means nothing.
        let (mut hangups, stop) = (signal(SignalKind::hangup())?, stop.clone());
        tokio::spawn(async move {
            hangups.recv().await;
            stop.cancel();
        });
    }
    let orphaned = stop.clone();
    tokio::spawn(async move {
        parent_gone().await;
        orphaned.cancel();
    });
    Ok(stop)
}

/// Resolves when the parent ends, if that parent tied this process to itself.
pub async fn parent_gone() {
    let lifeline = || pipe::Receiver::from_owned_fd(io::stdin().as_fd().try_clone_to_owned()?);
    match std::env::var_os(LIFELINE_VARIABLE).map(|_| lifeline()) {
        Some(Ok(mut lifeline)) => while lifeline.read_u8().await.is_ok() {},
        _ => std::future::pending().await,
    }
}
