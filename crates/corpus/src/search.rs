//! Carries out the rounds of a search as the nodes would, and counts its work.

use std::sync::Arc;

use anyhow::Context;
use itertools::Itertools;
use lakepin_blocks::{Reads, Result};
use lakepin_cells::CellSearch;
use lakepin_nearest::{Coverage, Rule, Search, Step};
use lakepin_segment::vector::{Candidate, CellId, Found, Request, Round, Scope, Segments};
use lakepin_segment::{Address, RowSet};

use crate::directory::Directory;
use crate::index::{Index, Prepared};

/// A table counts as having so many rows, where the directory is to rank its cells.
const LARGE_TABLE_ROWS: u64 = 100_000_000;

/// What one search did, or the mean of several.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The marks that it read in the directory.
    pub marks: f64,
    /// The entries that it scored there.
    pub entries: f64,
    /// The stretches that it scored in the segments.
    pub stretches: f64,
    /// The cells that it scanned.
    pub cells: f64,
    /// The rows whose signs it scored.
    pub rows: f64,
    /// The blocks of the second layer that it read.
    pub blocks: f64,
    /// The rows whose true vectors it needs.
    pub candidates: f64,
    /// Its rounds of calls.
    pub rounds: f64,
    /// 1 if it took the closer look.
    pub looked: f64,
}

/// The flags that say how to search.
#[derive(Clone, clap::Args)]
pub struct Ways {
    /// Who ranks the cells. Each that is named is measured
    #[arg(long, value_delimiter = ',', default_value = "directory")]
    ranker: Vec<Ranker>,
    /// Changes to the usual rule, such as `aim=0.5,first_cells=64`. Each that is given is measured
    #[arg(long, value_parser = changed_rule, default_value = "")]
    rule: Vec<(String, Rule)>,
}

fn changed_rule(changes: &str) -> anyhow::Result<(String, Rule)> {
    let mut rule = serde_json::to_value(Rule::USUAL)?;
    for change in changes.split_terminator(',') {
        let (name, value) = change.split_once('=').context("a change is NAME=VALUE")?;
        *rule.get_mut(name).with_context(|| format!("the rule has no {name}"))? = value.parse()?;
    }
    Ok((changes.into(), serde_json::from_value(rule)?))
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Ranker {
    /// As on a large table
    Directory,
    /// As before the directory covers them
    Segments,
    /// As a node chooses for a table of this size
    Cheapest,
}

/// One way to search.
pub struct Way {
    ranker: Ranker,
    rule: (String, Rule),
}

impl std::fmt::Debug for Way {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:?} {}", self.ranker, self.rule.0)
    }
}

impl Ways {
    pub fn each(&self) -> Vec<Way> {
        let pairs = self.ranker.iter().cartesian_product(&self.rule);
        pairs.map(|(&ranker, rule)| Way { ranker, rule: rule.clone() }).collect()
    }
}

/// The candidates of a query.
pub fn search(
    index: &Index,
    directory: &Directory,
    prepared: &Prepared,
    way: &Way,
) -> Result<(Vec<Candidate>, Work)> {
    let (all, rows) = (RowSet::all(index.segments.len() as u32), index.rows());
    let rows_of = |segment: u32| index.segments[segment as usize].rows.len() as u64;
    let coverage = match way.ranker {
        Ranker::Segments => Coverage::new(all, None, rows_of),
        Ranker::Cheapest => Coverage::new(all.clone(), Some((&all, rows)), rows_of),
        Ranker::Directory => {
            let times = LARGE_TABLE_ROWS.div_ceil(rows);
            Coverage::new(all.clone(), Some((&all, rows)), |segment| times * rows_of(segment))
        }
    };
    let mut search =
        Search::by(way.rule.1, prepared.request.clone(), prepared.background.clone(), coverage);
    let reads = index.reads();
    while let Some(Step { round, inquiry }) = search.step().cloned() {
        let request = search.request();
        let found = round.map(|(round, segments)| {
            in_segments(index, &reads, prepared, &segments.iter().collect_vec(), request, &round)
        });
        let reports = inquiry.map(|inquiry| {
            let (filter, text) = (prepared.filter.clone(), prepared.text.clone());
            let (request, is_distinct) = (request.clone(), prepared.groups.is_some());
            directory.answer(&reads, &CellSearch { filter, text, request, is_distinct, inquiry })
        });
        search.advance(found.transpose()?, reports.transpose()?.unwrap_or_default());
    }
    let (work, candidates) = (search.work(), search.finish());
    let work = Work {
        marks: work.marks as f64,
        entries: work.entries as f64,
        stretches: work.stretches as f64,
        cells: work.cells as f64,
        rows: work.rows as f64,
        blocks: work.blocks as f64,
        candidates: candidates.len() as f64,
        rounds: work.steps.into(),
        looked: work.has_looked.into(),
    };
    Ok((candidates, work))
}

fn in_segments(
    index: &Index,
    reads: &Reads,
    prepared: &Prepared,
    segments: &[u32],
    request: &Request,
    round: &Round,
) -> Result<Found> {
    let mounted = |segment: u32| &index.segments[segment as usize];
    let matches = |&segment: &u32| {
        let (object, part) = (mounted(segment).segment.id(), mounted(segment).part());
        let few = match round {
            Round::Scan { cells, .. } => {
                Some(part.rows_of(reads, object, CellId::of_segment(cells, segment))?)
            }
            _ => None,
        };
        index.matches(reads, prepared, segment, few)
    };
    let rows: Vec<_> = segments.iter().map(matches).try_collect()?;
    let scope = |(&segment, rows)| {
        let (object, part) = (mounted(segment).segment.id(), mounted(segment).part());
        Scope { segment, object, part, rows }
    };
    let scopes = segments.iter().zip(&rows).filter(|it| !it.1.is_empty()).map(scope).collect_vec();
    let group_of = prepared
        .groups
        .as_ref()
        .map(|groups| |scope: usize, number| groups[scopes[scope].segment as usize].group(number));
    let file: Arc<str> = "".into();
    let address = |scope: usize, number: u32| Address {
        file: file.clone(),
        position: mounted(scopes[scope].segment).rows[number as usize].into(),
    };
    let segments = Segments {
        scopes: &scopes,
        group_of: group_of.as_ref().map(|group_of| group_of as _),
        addresses_of: &|scope, rows| Ok(rows.iter().map(|&row| address(scope, row)).collect()),
        will_need: &|_, _| {},
    };
    segments.run(reads, request, round)
}
