//! Measures one case.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::ValueEnum;
use itertools::Itertools;
use lakepin_sandbox::mix::{MixArgs, QueryKind};
use lakepin_sandbox::world::{VectorModel, World};
use lakepin_segment::vector::Metric;
use rayon::prelude::*;
use regex::Regex;

use crate::case::{ArrivalOrder, Case};
use crate::directory::{Directory, DirectoryShape};
use crate::index::{CorpusIndex, Prepared};
use crate::kept::TableFolder;
use crate::kinds::ExamplePicker;
use crate::layout::RowLayout;
use crate::math::{normalise, scale};
use crate::query::CorpusQuery;
use crate::random::Seed;
use crate::search::{SearchWay, Ways, search};
use crate::table::CorpusTable;
use crate::truth::BestScores;
use crate::work::{MeasuredWork, timed};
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
    /// Where the index and the right hits are kept between runs. Empty it when their code changes
    #[arg(long)]
    pub keep: Option<PathBuf>,
    #[command(flatten)]
    shape: DirectoryShape,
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
    pub work: MeasuredWork,
    /// A hash of the rows that they chose. A change that is to leave all hits the same must leave this.
    pub digest: u32,
}

impl Measured {
    /// The mean of `all`, under a new name.
    pub fn mean(kind: &str, all: &[Self]) -> Self {
        Self::weighed(kind, all.iter().map(|it| ((all.len() as f64).recip(), it)))
    }

    /// That of the reference mix's queries that have a vector, if `all` has any of their kinds.
    pub fn of_mix(all: &[Self]) -> Option<Self> {
        let world = World::new(0, 1, VectorModel::Gaussian);
        let shares = all.iter().filter_map(|it| {
            let kind = QueryKind::from_str(it.kind.strip_prefix("mix: ")?, false).ok()?;
            Some((MixArgs { kinds: Vec::new(), query_seed: 0 }.share(&world, kind), it))
        });
        let whole: f64 = shares.clone().map(|(share, _)| share).sum();
        (whole > 0.0).then(|| Self::weighed("(the mix)", shares.map(|it| (it.0 / whole, it.1))))
    }

    fn weighed<'a>(kind: &str, shares: impl Iterator<Item = (f64, &'a Self)>) -> Self {
        let (mut recall, mut work, mut digest) = (0.0, MeasuredWork::default(), 0);
        for (share, one) in shares {
            (recall, work) = (recall + share * one.recall, work.plus(share, one.work));
            digest = one.digest.wrapping_add(digest);
        }
        // A sum's rounding must not decide whether it keeps the promise.
        Self { kind: kind.into(), recall: (recall * 1e9).round() / 1e9, work, digest }
    }
}

/// What was measured of one case.
pub struct CaseReport {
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
pub fn measure(case: &Case, settings: &Settings) -> Result<CaseReport> {
    ensure!(settings.rows >= LEAST_ROWS, "a table needs at least {LEAST_ROWS} rows");
    ensure!(settings.queries > 0, "each kind needs a query");
    let (table, layout) = table_of(case, settings)?;
    let name = format!("{case:?}{:?}", (settings.rows, settings.seed, settings.segment_rows));
    let name = xxhash_rust::xxh3::xxh3_64(name.as_bytes()).to_string();
    let kept = TableFolder(settings.keep.as_ref().map(|folder| folder.join(name)));
    let index = CorpusIndex::build(&table, &layout, case.metric, &kept)?;
    let directory = Directory::build(&index, layout.early, settings.shape, &kept)?;
    drop(layout);

    let kinds = table.kinds.iter().filter(|(name, _)| settings.kinds.is_match(name)).collect_vec();
    let prepare = |number: usize| {
        let (name, make) = kinds[number / settings.queries];
        let query = make(&table, &mut table.size.seed.of(name, number % settings.queries));
        index.prepare(&table, &query).map(|prepared| (query, prepared))
    };
    let numbers = (0..kinds.len() * settings.queries).into_par_iter();
    let queries = numbers.map(prepare).collect::<Result<Vec<_>>>()?;
    let names = kinds.iter().map(|(name, _)| format!("{} of {name}", settings.queries));
    let by_kind = names.zip(queries.chunks(settings.queries)).collect_vec();
    let right = right_hits(&table, &index, &by_kind, &kept)?;

    let run = |way: &SearchWay| {
        let run_one = |((query, prepared), right): (&(CorpusQuery, Prepared), &BestScores)| {
            let mut cpu_ms = 0.0;
            let (candidates, work) =
                timed(&mut cpu_ms, || search(&index, &directory, prepared, way))?;
            let recall = right.recall(&table, case.metric, query, &candidates);
            let rows = candidates.iter().map(|it| (it.cell.segment, it.row)).collect_vec();
            let digest = xxhash_rust::xxh3::xxh3_64(&lakepin_blocks::to_bytes(&rows)) as u32;
            let work = MeasuredWork { cpu_ms, ..work };
            Ok(Measured { kind: String::new(), recall, work, digest })
        };
        let measured = queries.par_iter().zip(&right).with_max_len(1).map(run_one);
        let measured = measured.collect::<Result<Vec<_>>>()?;
        let by_kind = kinds.iter().zip(measured.chunks(settings.queries));
        Ok((
            format!("{way:?}"),
            by_kind.map(|((name, _), all)| Measured::mean(name, all)).collect(),
        ))
    };
    Ok(CaseReport {
        rows: table.rows(),
        segments: index.segments.len(),
        cells: index.segments.iter().map(|mounted| mounted.part().cells()).sum(),
        bytes: index.cache.disk.read().values().map(|object| object.len()).sum(),
        ways: settings.ways.each().iter().map(run).collect::<Result<_>>()?,
    })
}

/// Those of each query of some named `kinds`. One pass finds all that were not kept.
fn right_hits(
    table: &CorpusTable,
    index: &CorpusIndex,
    kinds: &[(String, &[(CorpusQuery, Prepared)])],
    kept: &TableFolder,
) -> Result<Vec<BestScores>> {
    let new = kinds.iter().filter(|(name, _)| kept.get::<Vec<BestScores>>(name).is_none());
    let new = new.flat_map(|(_, queries)| *queries).collect_vec();
    let found = (!new.is_empty()).then(|| truth::right_hits(table, index, &new)).transpose()?;
    let (mut found, mut all) = (found.into_iter().flatten(), Vec::new());
    for (name, queries) in kinds {
        let own =
            kept.get(name).unwrap_or_else(|| found.by_ref().take(queries.len()).collect_vec());
        kept.put(name, &own)?;
        all.extend(own);
    }
    Ok(all)
}

fn table_of(case: &Case, settings: &Settings) -> Result<(CorpusTable, RowLayout)> {
    let table = tables::table(&case.table, settings.rows, case.dimensions, Seed(settings.seed))?;
    let mut table = table.usual_kinds();
    if let Some(looks) = case.looks {
        table = looks.on(table);
    }
    if case.has_unit_rows {
        table = table.each_row("unit", |_, _, row| normalise(row));
    }
    if case.varies_lengths {
        table = with_varied_lengths(table);
    }
    if case.order != ArrivalOrder::Streams(1) || table.late.is_some_and(|late| late.is_in_turn) {
        table.keep_rows();
    }
    let segment_rows = settings.segment_rows.unwrap_or((table.rows() / 10).min(2_000_000));
    let layout = RowLayout::new(&table, case, segment_rows.max(1));
    for rows in layout.segments.iter().rev().take(layout.commits) {
        let name = format!("commit of {}", rows.len());
        let rows = rows.clone();
        let aim: ExamplePicker = Arc::new(move |rng| *rng.pick(&rows));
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

fn aimed_from(table: CorpusTable, name: &str, first_row: usize, metric: Metric) -> CorpusTable {
    let count = table.rows() - first_row;
    let aim: ExamplePicker = Arc::new(move |rng| first_row + rng.below(count));
    table.moved_kinds(name, metric, &aim)
}

/// A few rows are far longer or shorter still.
fn with_varied_lengths(table: CorpusTable) -> CorpusTable {
    let dimensions = table.size.dimensions;
    table.changed("lengths", move |_, rng, rows| {
        let of_episode = 0.4 * rng.normal();
        for row in rows.chunks_mut(dimensions) {
            let rare = [3.0, 0.2].get(rng.below(10_000)).unwrap_or(&1.0);
            scale(row, rare * (of_episode + 0.1 * rng.normal()).exp());
        }
    })
}
