//! Measures one case.

use std::sync::Arc;

use anyhow::{Result, ensure};
use itertools::Itertools;
use lakepin_segment::vector::Metric;
use rayon::prelude::*;
use regex::Regex;
use rustix::time::{ClockId, clock_gettime};

use crate::case::{Case, Order};
use crate::directory::Directory;
use crate::index::{Index, Prepared};
use crate::kinds::Aim;
use crate::layout::Layout;
use crate::math::scale;
use crate::query::Query;
use crate::random::Seed;
use crate::search::{Way, Ways, Work, search};
use crate::table::Table;
use crate::truth::Best;
use crate::{tables, truth};

/// Each kind of query must have this recall.
pub const PROMISED_RECALL: f64 = 0.95;
const LEAST_ROWS: usize = 20_000;

/// The size of a measurement.
#[derive(Clone, clap::Parser)]
pub struct Settings {
    /// The rows of each table
    #[arg(long, default_value_t = 500_000)]
    pub rows: usize,
    /// The seed of the rows and the queries
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The queries of each kind
    #[arg(long, default_value_t = 50)]
    pub queries: usize,
    /// Only the kinds whose names match this pattern
    #[arg(long, default_value = "")]
    pub kinds: Regex,
    /// The rows of a segment [default: a tenth of the table, and 2,000,000 at most]
    #[arg(long)]
    pub segment_rows: Option<usize>,
    /// The stripes of the directory
    #[arg(long, default_value_t = 1)]
    pub stripes: u32,
    #[command(flatten)]
    ways: Ways,
}

/// The means of one kind's queries.
#[derive(Clone, Debug)]
pub struct Measured {
    /// The kind's name.
    pub kind: String,
    /// Against a full scan.
    pub recall: f64,
    /// What the searches counted.
    pub work: Work,
    /// Of the search alone, with all that it needs in memory.
    pub cpu_ms: f64,
}

impl Measured {
    /// The mean of `all`, under a new name.
    pub fn mean(kind: &str, all: &[Self]) -> Self {
        let mean = |of: fn(&Self) -> f64| all.iter().map(of).sum::<f64>() / all.len() as f64;
        let work = Work {
            marks: mean(|it| it.work.marks),
            entries: mean(|it| it.work.entries),
            stretches: mean(|it| it.work.stretches),
            cells: mean(|it| it.work.cells),
            rows: mean(|it| it.work.rows),
            blocks: mean(|it| it.work.blocks),
            candidates: mean(|it| it.work.candidates),
            rounds: mean(|it| it.work.rounds),
            looked: mean(|it| it.work.looked),
        };
        Self { kind: kind.into(), recall: mean(|it| it.recall), work, cpu_ms: mean(|it| it.cpu_ms) }
    }
}

/// What was measured of one case.
pub struct Report {
    /// The table's rows.
    pub rows: usize,
    /// Its index's segments.
    pub segments: usize,
    /// Their cells.
    pub cells: usize,
    /// The size of the segments and the directory.
    pub bytes: usize,
    /// For each way to search, its name and the kinds that were asked for.
    pub ways: Vec<(String, Vec<Measured>)>,
}

/// Builds the table and the index of a `case`, and compares its searches with a full scan.
pub fn measure(case: &Case, settings: &Settings) -> Result<Report> {
    ensure!(settings.rows >= LEAST_ROWS, "a table needs at least {LEAST_ROWS} rows");
    ensure!(settings.queries > 0, "each kind needs a query");
    let (table, layout) = table_of(case, settings)?;
    let index = Index::build(&table, &layout, case.metric)?;
    let directory = Directory::build(&index, layout.early, settings.stripes)?;
    drop(layout);

    let kinds = table.kinds.iter().filter(|(name, _)| settings.kinds.is_match(name)).collect_vec();
    let prepare = |number: usize| {
        let (name, make) = kinds[number / settings.queries];
        let query = make(&table, &mut table.size.seed.of(name, number % settings.queries));
        index.prepare(&table, &query).map(|prepared| (query, prepared))
    };
    let numbers = (0..kinds.len() * settings.queries).into_par_iter();
    let queries = numbers.map(prepare).collect::<Result<Vec<_>>>()?;
    let right = truth::right_hits(&table, &index, &queries)?;

    let run = |way: &Way| {
        let run_one = |((query, prepared), right): (&(Query, Prepared), &Best)| {
            let started = thread_cpu_ms();
            let (candidates, work) = search(&index, &directory, prepared, way)?;
            let cpu_ms = thread_cpu_ms() - started;
            let recall = right.recall(&table, case.metric, query, &candidates);
            Ok(Measured { kind: String::new(), recall, work, cpu_ms })
        };
        let measured = queries.par_iter().zip(&right).with_max_len(1).map(run_one);
        let measured = measured.collect::<Result<Vec<_>>>()?;
        let by_kind = kinds.iter().zip(measured.chunks(settings.queries));
        Ok((
            format!("{way:?}"),
            by_kind.map(|((name, _), all)| Measured::mean(name, all)).collect(),
        ))
    };
    Ok(Report {
        rows: table.rows(),
        segments: index.segments.len(),
        cells: index.segments.iter().map(|mounted| mounted.part().cells()).sum(),
        bytes: index.cache.disk.read().values().map(|object| object.len()).sum(),
        ways: settings.ways.each().iter().map(run).collect::<Result<_>>()?,
    })
}

fn table_of(case: &Case, settings: &Settings) -> Result<(Table, Layout)> {
    let table = tables::table(&case.table, settings.rows, case.dimensions, Seed(settings.seed))?;
    let mut table = table.usual_kinds();
    if case.varies_lengths {
        table = with_varied_lengths(table);
    }
    if case.order != Order::Streams(1) || table.late.is_some_and(|late| late.is_in_turn) {
        table.keep_rows();
    }
    let segment_rows = settings.segment_rows.unwrap_or((table.rows() / 10).min(2_000_000));
    let layout = Layout::new(&table, case, segment_rows.max(1));
    for rows in layout.segments.iter().rev().take(layout.commits) {
        let name = format!("commit of {}", rows.len());
        let rows = rows.clone();
        let aim: Aim = Arc::new(move |rng| *rng.pick(&rows));
        table = table.moved_kinds(&name, case.metric, &aim);
    }
    if let Some(late) = table.late {
        table = aimed_from(table, "late row", late.first_row, case.metric);
    }
    if case.has_moved_kinds {
        table = aimed_from(table, "any row", 0, case.metric);
    }
    Ok((table, layout))
}

fn aimed_from(table: Table, name: &str, first_row: usize, metric: Metric) -> Table {
    let count = table.rows() - first_row;
    let aim: Aim = Arc::new(move |rng| first_row + rng.below(count));
    table.moved_kinds(name, metric, &aim)
}

/// A few rows are far longer or shorter still.
fn with_varied_lengths(table: Table) -> Table {
    let dimensions = table.size.dimensions;
    table.changed("lengths", move |_, rng, rows| {
        let of_episode = 0.4 * rng.normal();
        for row in rows.chunks_mut(dimensions) {
            let rare = [3.0, 0.2].get(rng.below(10_000)).unwrap_or(&1.0);
            scale(row, rare * (of_episode + 0.1 * rng.normal()).exp());
        }
    })
}

fn thread_cpu_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}
