//! Search over Apache Iceberg tables: vectors, text and filters in one query.

mod cli;
mod commands;
mod exit;
mod http;
mod process;
mod settings;
mod telemetry;

use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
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
