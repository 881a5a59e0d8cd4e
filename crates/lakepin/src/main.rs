//! Search over Apache Iceberg tables: vectors, text and filters in one query.

mod allocator;
mod cli;
mod commands;
mod env_file;
mod exit;
mod http;
mod interruption;
mod oidc_settings;
mod policy;
mod process;
mod settings;
mod telemetry;
mod variables;

use std::process::ExitCode;

fn main() -> ExitCode {
    // The allocator asks for them, and a node allows them once it has much to hold.
    lakepin_cluster::allow_huge_pages(false);
    run().map_or_else(|error| exit::report(&error), |()| ExitCode::SUCCESS)
}

fn run() -> anyhow::Result<()> {
    let is_given = |argument| std::env::args_os().skip(1).eq([argument]);
    if is_given(lakepin_lake::HOLD_LOCK) {
        return run_as_child(lakepin_lake::hold_lock());
    }
    if is_given(lakepin_lake::RUN_STATEMENTS) {
        return run_as_child(lakepin_lake::run_statements());
    }
    let (command, mut settings) = cli::parse()?;
    settings.catalog.lock_holder = std::env::current_exe().ok();
    settings.catalog.is_command = command.commits_on_request();
    let _flush_logs = telemetry::start_logs(&settings);
    let is_query_node = matches!(command, commands::Command::Serve(_));
    let runs_queries = is_query_node || matches!(command, commands::Command::Verify(_));
    settings.catalog.is_service = is_query_node || matches!(command, commands::Command::Indexer(_));
    let runtime = process::runtime(settings.threads, is_query_node)?;
    if settings.catalog.is_command && settings.catalog.keeps_locks() {
        interruption::give_up_first(settings.catalog.own_locks.clone())?;
    }
    let outcome = runtime.block_on(command.run(&settings, cli::definition));
    interruption::yield_to_signal();
    // Whatever still runs holds only caches and work that can be redone.
    if runs_queries {
        // Its threads of lower priority use the runtime's timers until the process ends.
        std::mem::forget(runtime);
    } else {
        runtime.shutdown_background();
    }
    outcome
}

fn run_as_child(work: impl Future<Output = ()>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(work);
    runtime.shutdown_background();
    Ok(())
}
