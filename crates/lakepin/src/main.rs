//! Search over Apache Iceberg tables: vectors, text and filters in one query.

mod cli;
mod commands;
mod env_file;
mod exit;
mod http;
mod process;
mod settings;
mod telemetry;

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Each arena keeps its own freed pages for a while, and by default there are four a core. A query
/// on a large segment takes tens of megabytes, which by default come as new pages every time.
// SAFETY: jemalloc declares this symbol weak, as a pointer to a C string, for programs to define.
#[unsafe(export_name = "_rjem_malloc_conf")]
static ALLOCATOR_OPTIONS: &[u8; OPTIONS.len()] = OPTIONS;

#[cfg(target_os = "linux")]
const OPTIONS: &[u8; 85] =
    b"narenas:4,oversize_threshold:134217728,calloc_madvise_threshold:134217728,thp:always\0";
#[cfg(not(target_os = "linux"))]
const OPTIONS: &[u8; 74] =
    b"narenas:4,oversize_threshold:134217728,calloc_madvise_threshold:134217728\0";

fn main() -> ExitCode {
    // The allocator asks for them, and a node allows them once it has much to hold.
    lakepin_cluster::allow_huge_pages(false);
    run().map_or_else(|error| exit::report(&error), |()| ExitCode::SUCCESS)
}

fn run() -> anyhow::Result<()> {
    let (command, settings) = cli::parse()?;
    let _flush_logs = telemetry::start_logs(&settings);
    let runtime = process::runtime(settings.threads)?;
    let outcome = runtime.block_on(command.run(&settings));
    // Whatever still runs holds only caches and work that can be redone.
    runtime.shutdown_background();
    outcome
}
