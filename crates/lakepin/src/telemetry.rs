//! Logs and metrics.

use std::io::IsTerminal;
use std::time::Duration;

use lakepin_cluster::NodeCache;
use lakepin_query::Node;
use metrics::{counter, gauge, histogram};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::prelude::*;

use crate::settings::{LogFormat, Settings};

/// Past this many unwritten lines, logs are dropped: a stalled reader must not stall queries.
const QUEUED_LOG_LINES: usize = 4096;
const BUCKETS_SECONDS: [f64; 18] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.6, 1.0, 2.5, 5.0, 10.0,
    30.0, 60.0,
];
const UPKEEP_PERIOD: Duration = Duration::from_secs(5);
/// A counter that first appeared with an incident would show no increase for it, so these start at zero.
const COUNTERS: [&str; 16] = [
    "lakepin_calls_declined_total",
    "lakepin_catalog_reads_total",
    "lakepin_data_read_bytes_total",
    "lakepin_data_reads_total",
    "lakepin_deleted_objects_total",
    "lakepin_directory_failures_total",
    "lakepin_index_read_bytes_total",
    "lakepin_index_reads_total",
    "lakepin_indexer_errors_total",
    "lakepin_membership_packets_refused_total",
    "lakepin_merges_total",
    "lakepin_peer_read_bytes_total",
    "lakepin_peer_suspicions_total",
    "lakepin_store_hedges_total",
    "lakepin_store_throttles_total",
    "lakepin_versions_published_total",
];

/// Logs to standard error until the guard is dropped.
pub fn start_logs(settings: &Settings) -> WorkerGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(QUEUED_LOG_LINES)
        .finish(std::io::stderr());
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    let lines = match settings.log_format {
        LogFormat::Text => lines.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => lines.json().flatten_event(true).with_span_list(false).boxed(),
    };
    tracing_subscriber::registry().with(lines).with(settings.log.clone()).init();
    guard
}

/// Records every crate's metrics from now on.
pub fn start_metrics(settings: &Settings) -> anyhow::Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &BUCKETS_SECONDS)?
        .install_recorder()?;
    gauge!("lakepin_build_info", "version" => env!("CARGO_PKG_VERSION")).set(1);
    gauge!("lakepin_cores").set(crate::process::threads(settings.threads) as f64);
    gauge!("lakepin_query_memory_bytes").set(0);
    COUNTERS.into_iter().for_each(|name| counter!(name).increment(0));
    _ = [histogram!("lakepin_query_seconds"), histogram!("lakepin_store_wait_seconds")];
    let recorder = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_PERIOD).await;
            recorder.run_upkeep();
        }
    });
    Ok(handle)
}

/// Copies the CPU time of this process and, on Linux, its memory.
pub fn record_process() {
    let used = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    gauge!("process_cpu_seconds").set(used.tv_sec as f64 + used.tv_nsec as f64 / 1e9);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.strip_suffix("kB"));
    if let Some(kib) = resident.and_then(|kib| kib.trim().parse::<f64>().ok()) {
        gauge!("process_resident_memory_bytes").set(kib * 1024.0);
    }
}

/// Copies the caches' own counts, which cost less on each hit than the recorder's would.
pub fn record_cache(cache: &NodeCache) {
    let stats = cache.stats();
    for (tier, bytes, capacity, hits, misses) in [
        (
            "memory",
            stats.memory_bytes,
            cache.memory_capacity(),
            stats.memory_hits,
            stats.memory_misses,
        ),
        ("disk", stats.disk_bytes, cache.disk_capacity(), stats.disk_hits, stats.disk_misses),
    ] {
        gauge!("lakepin_cache_bytes", "tier" => tier).set(bytes as f64);
        gauge!("lakepin_cache_capacity_bytes", "tier" => tier).set(capacity as f64);
        counter!("lakepin_cache_hits_total", "tier" => tier).absolute(hits);
        counter!("lakepin_cache_misses_total", "tier" => tier).absolute(misses);
    }
    counter!("lakepin_cache_dropped_bytes_total", "tier" => "disk")
        .absolute(stats.disk_dropped_bytes);
}

/// The metrics of tables and clients as text. They have a recorder of their own, so that a dropped table's vanish.
pub fn render_tables_and_clients(node: &Node) -> String {
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || {
        node.record_clients();
        for table in node.tables() {
            let label = [("table", table.name.clone())];
            gauge!("lakepin_table_refused", &label).set(u8::from(node.refuses(&table.name)));
            // A node that starts while the index is behind has never known its snapshot to be the head.
            let unproven = table.snapshot.is_some().then_some(f64::INFINITY);
            if let Some(lag) = table.lag_ms.map(|lag_ms| lag_ms as f64 / 1e3).or(unproven) {
                gauge!("lakepin_table_lag_seconds", &label).set(lag);
            }
            gauge!("lakepin_table_failing", &label).set(u8::from(table.error.is_some()));
            gauge!("lakepin_table_rows", &label).set(table.rows as f64);
            gauge!("lakepin_table_segments", &label).set(table.segments as f64);
            gauge!("lakepin_table_uncovered_segments", &label).set(table.uncovered_segments as f64);
            gauge!("lakepin_table_index_bytes", &label).set(table.index_bytes as f64);
        }
    });
    recorder.handle().render()
}
