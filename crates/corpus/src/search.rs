//! Carries out the rounds of a search as the nodes would, and counts its work.

use std::future::ready;
use std::num::NonZeroU32;
use std::sync::Arc;

use anyhow::Context;
use futures::FutureExt;
use itertools::Itertools;
use lakepin_blocks::{Error, Reads, Result, all};
use lakepin_cells::CellSearch;
use lakepin_nearest::{Coverage, Rule, Search, SearchStep};
use lakepin_segment::vector::{
    Candidate, CellId, Request, RoundFindings, ScanRound, Segments, VectorScope,
};
use lakepin_segment::{Address, RowSet};

use crate::directory::Directory;
use crate::index::{CorpusIndex, Prepared};
use crate::work::{MeasuredWork, timed};

/// A table counts as having so many rows, where the directory is to rank its cells.
const LARGE_TABLE_ROWS: u64 = 100_000_000;

/// The flags that say how to search.
#[derive(Clone, clap::Args)]
pub struct Ways {
    /// Who ranks the cells. Each that is named is measured
    #[arg(long, value_delimiter = ',', default_value = "directory,cheapest,segments,mixed")]
    ranker: Vec<Ranker>,
    /// Changes to the usual rule, such as `aim=0.5,first_cells=64`. Each that is given is measured
    #[arg(long, value_parser = changed_rule, default_value = "")]
    rule: Vec<(String, Rule)>,
    /// To how many holders the segments are dealt
    #[arg(long, default_value = "1")]
    nodes: NonZeroU32,
    /// The page cache has nothing, so each block that memory lacks takes a wave of the disk
    #[arg(long)]
    from_disk: bool,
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
    /// As a node chooses for a table of this size. Few segments rank their own cells, and use the directory's marks
    Cheapest,
    /// As on a large table of which the directory lacks every third segment
    Mixed,
    /// As while rows arrive: the directory lacks the last segment
    Ingesting,
}

/// One way to search.
pub struct SearchWay {
    ranker: Ranker,
    rule: (String, Rule),
    nodes: NonZeroU32,
    from_disk: bool,
}

impl std::fmt::Debug for SearchWay {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{:?} {}", self.ranker, self.rule.0)
    }
}

impl Ways {
    pub fn each(&self) -> Vec<SearchWay> {
        let (pairs, &Self { nodes, from_disk, .. }) =
            (self.ranker.iter().cartesian_product(&self.rule), self);
        pairs
            .map(|(&ranker, rule)| SearchWay { ranker, rule: rule.clone(), nodes, from_disk })
            .collect()
    }
}

/// The candidates of a query.
pub fn search(
    index: &CorpusIndex,
    directory: &Directory,
    prepared: &Prepared,
    way: &SearchWay,
) -> Result<(Vec<Candidate>, MeasuredWork)> {
    let (segments, rows) = (index.segments.len() as u32, index.rows());
    let (times, covered): (_, RowSet) = match way.ranker {
        Ranker::Segments => (1, RowSet::default()),
        Ranker::Cheapest => (1, RowSet::all(segments)),
        Ranker::Directory => (LARGE_TABLE_ROWS.div_ceil(rows), RowSet::all(segments)),
        Ranker::Ingesting => (1, RowSet::all(segments - 1)),
        Ranker::Mixed => {
            let covered = (0..segments).filter(|it| (segments - it) % 3 != 1);
            (LARGE_TABLE_ROWS.div_ceil(rows), covered.collect())
        }
    };
    let rows_of = |segment: u32| times * index.segments[segment as usize].rows.len() as u64;
    let coverage = Coverage::new(prepared.segments.clone(), Some((&covered, rows)), rows_of);
    let mut search =
        Search::by(way.rule.1, prepared.request.clone(), prepared.background.clone(), coverage);
    let (reads, mut work) = (index.reads(), MeasuredWork::default());
    let cache = if way.from_disk { &index.slow_cache } else { &index.cache };
    while let Some(SearchStep { round, inquiry }) = search.step().cloned() {
        let (request, mut found, mut reports) = (search.request(), Vec::new(), Vec::new());
        if let Some((round, segments)) = round {
            let held = segments.iter().into_group_map_by(|segment| *segment % way.nodes);
            for own in held.into_values().sorted() {
                let round = round.for_segments(&own);
                let reads = Reads::new(cache.clone());
                let run = || in_segments(index, &reads, prepared, &own, request, &round);
                found.push(timed(&mut work.scan_ms, run)?);
            }
            work.visits += f64::from(segments.len());
            if let ScanRound::Scan { cells, .. } = &round {
                work.named += cells.len() as f64;
            }
        }
        if let Some(inquiry) = inquiry {
            let (filter, text) = (prepared.filter.clone(), prepared.text.clone());
            let (request, is_distinct) = (request.clone(), prepared.groups.is_some());
            let ms = if inquiry.cells > 0 { &mut work.list_ms } else { &mut work.probe_ms };
            let asked = CellSearch { filter, text, request, is_distinct, inquiry };
            reports = timed(ms, || directory.answer(&reads, &asked, &covered))?;
            let listings = reports.iter().flat_map(|it| &it.listing);
            work.listed += listings
                .map(|it| it.cells.len() + it.behind.len() + it.surrounding.len())
                .sum::<usize>() as f64;
        }
        work.calls += (found.len() + reports.len()) as f64;
        search.advance(found, reports);
    }
    let (counted, candidates) = (search.work(), search.finish());
    let work = MeasuredWork {
        marks: counted.marks as f64,
        entries: counted.entries as f64,
        stretches: counted.stretches as f64,
        cells: counted.cells as f64,
        rows: counted.rows as f64,
        blocks: counted.blocks as f64,
        candidates: candidates.len() as f64,
        rounds: counted.steps.into(),
        looked: counted.has_looked.into(),
        ..work
    };
    Ok((candidates, work))
}

fn in_segments(
    index: &CorpusIndex,
    reads: &Reads,
    prepared: &Prepared,
    segments: &[u32],
    request: &Request,
    round: &ScanRound,
) -> Result<RoundFindings> {
    let mounted = |segment: u32| &index.segments[segment as usize];
    let matches = |&segment: &u32| {
        let (object, part) = (mounted(segment).segment.id(), mounted(segment).part());
        let few = match round {
            ScanRound::Scan { cells, .. } => {
                Some(part.rows_of(reads, object, CellId::of_segment(cells, segment))?)
            }
            _ => None,
        };
        index.matches(reads, prepared, segment, few)
    };
    let rows = with_waves(reads, || all(segments.iter().map(matches)))?;
    let scope = |(&segment, rows)| {
        let (object, part) = (mounted(segment).segment.id(), mounted(segment).part());
        VectorScope { segment, object, part, rows }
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
    let (mut found, passes) = with_waves(reads, || segments.begin(reads, request, round))?;
    let mut request = request.clone();
    for mut pass in passes {
        let more = with_waves(reads, || segments.scan(reads, &request, round, &mut pass))?;
        found.add(more, &mut request);
    }
    Ok(found)
}

/// Runs `compute` until the disk has brought all that it needs.
fn with_waves<T>(reads: &Reads, mut compute: impl FnMut() -> Result<T>) -> Result<T> {
    let run = reads.run(|| ready(compute()), |_| ready(Err(Error::Pending)));
    run.now_or_never().expect("nothing here waits")
}
