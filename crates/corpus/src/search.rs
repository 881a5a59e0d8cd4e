//! Carries out the rounds of a search as the nodes would, and counts its work.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_blocks::{Reads, Result};
use lakepin_cells::CellSearch;
use lakepin_segment::Address;
use lakepin_segment::vector::{
    Candidate, CellId, Coverage, Found, Request, Round, Scope, Search, Segments,
};

use crate::directory::Directory;
use crate::index::{Index, Prepared};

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
#[derive(Debug)]
pub struct Way {
    ranker: Ranker,
}

impl Ways {
    pub fn each(&self) -> Vec<Way> {
        self.ranker.iter().map(|&ranker| Way { ranker }).collect()
    }
}

/// The candidates of a query.
pub fn search(
    index: &Index,
    directory: &Directory,
    prepared: &Prepared,
    way: &Way,
) -> Result<(Vec<Candidate>, Work)> {
    let coverage = match way.ranker {
        Ranker::Segments => Coverage::default(),
        Ranker::Cheapest => Coverage::whole(index.segments.len(), index.rows()),
        Ranker::Directory => Coverage { segments: 1000, rows: 1_000_000, directory_rows: 0 },
    };
    let mut search = Search::new(prepared.request.clone(), index.rows(), coverage);
    let (reads, mut work) = (index.reads(), Work::default());
    let all_segments = (0..index.segments.len() as u32).collect_vec();
    while let Some(round) = search.round() {
        work.rounds += 1.0;
        if let Some(cells) = search.cells_from_directory() {
            let (filter, text) = (prepared.filter.clone(), prepared.text.clone());
            let (request, is_distinct) = (search.request().clone(), prepared.groups.is_some());
            let asked = CellSearch { filter, text, request, is_distinct, cells };
            let listings = directory.list(&reads, &asked)?;
            work.entries += listings.iter().map(|listing| listing.scanned as f64).sum::<f64>();
            search.advance(listings.into_iter().map(Found::from));
            continue;
        }
        if let Round::Rank { by_entries: true, .. } = round {
            work.looked = 1.0;
        }
        let segments = search.segments().unwrap_or(&all_segments);
        let found = in_segments(index, &reads, prepared, segments, search.request(), round)?;
        work.rows += found.scored.rows as f64;
        work.stretches += found.scored.stretches as f64;
        search.advance([found]);
    }
    work.cells = search.scanned_cells() as f64;
    let candidates = search.finish();
    work.candidates = candidates.len() as f64;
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
