//! One round of a search, as the holder of some segments carries it out.

use std::ops::Range;

use itertools::Itertools;
use lakepin_blocks::{ObjectId, Reads, Result, all};

use super::query::{RankableScope, SegmentsQuery};
use super::rounds::{CellId, Request, RoundFindings, ScanRound};
use super::scan::{Bars, Pass};
use super::{VectorPart, ranking, scan};
use crate::{Address, RowSet};

/// The cells of one pass take at most about this much memory when they come from the store.
const PASS_BYTES: u64 = 64 << 20;

/// The rows of one segment that may hit. Those that have no score are passed over.
#[derive(Clone, Copy)]
pub struct VectorScope<'a> {
    /// The segment's index in the version.
    pub segment: u32,
    /// The segment's object.
    pub object: ObjectId,
    /// Its vector part.
    pub part: &'a VectorPart,
    /// The rows.
    pub rows: &'a RowSet,
}

type AddressesOf<'a> = dyn Fn(usize, &[u32]) -> Result<Vec<Address>> + 'a;

/// The segments of one holder. Its functions name a scope by its index in `scopes`.
#[derive(Clone, Copy)]
pub struct Segments<'a> {
    /// In ascending order of their segments.
    pub scopes: &'a [VectorScope<'a>],
    /// The group of a row, if only the best row of each group counts.
    pub group_of: Option<&'a dyn Fn(usize, u32) -> u64>,
    /// The addresses of some rows, which are in ascending order.
    pub addresses_of: &'a AddressesOf<'a>,
    /// Hears of rows whose addresses may be asked for after the next wave.
    pub will_need: &'a dyn Fn(usize, Range<u32>),
}

impl RoundFindings {
    /// The cells that were ranked, in no order.
    pub fn ranked_cells(&self) -> impl Iterator<Item = CellId> {
        self.ranked.iter().map(|(_, cell, _)| *cell)
    }
}

impl Segments<'_> {
    /// Begins a round. It reads no cells, but returns those to [`Segments::scan`], cut into passes.
    pub fn begin(
        &self,
        reads: &Reads,
        request: &Request,
        round: &ScanRound,
    ) -> Result<(RoundFindings, Vec<Pass>)> {
        let mut found = RoundFindings::default();
        let passes = |cells: &[CellId]| self.passes(cells).into_iter().map(Pass::of).collect();
        let cells = match round {
            ScanRound::Scan { cells, .. } => return Ok((found, passes(cells))),
            ScanRound::ScanAll => {
                let query = SegmentsQuery::new(reads, request, self, 0..self.scopes.len())?;
                query.targets.iter().flat_map(RankableScope::matching_cells).collect()
            }
            &ScanRound::ScanHidden { cosine, ref except } => {
                let mut query = SegmentsQuery::new(reads, request, self, 0..self.scopes.len())?;
                query.hoped_cosine = cosine;
                let listed = all(query.targets.iter().map(|target| {
                    let mut listed = ranking::MatchingCells::of(target);
                    listed.keep_possible(&query, CellId::of_segment(except, target.segment));
                    listed.by_entries(reads, &query)
                }))?;
                found.scored.stretches = listed.iter().map(|it| it.stretches()).sum();
                listed.iter().flat_map(|it| it.hopeful(&query)).collect()
            }
            &ScanRound::Rank { cells, quick_bytes_a_row }
            | &ScanRound::Look { cells, quick_bytes_a_row, .. } => {
                let by_entries = matches!(round, ScanRound::Look { .. });
                let query = SegmentsQuery::new(reads, request, self, 0..self.scopes.len())?;
                let (mut quick, mut open) = (Vec::new(), Vec::new());
                for target in &query.targets {
                    let mut listed = ranking::MatchingCells::of(target);
                    if by_entries {
                        listed.keep_possible(
                            &query,
                            CellId::of_segment(round.cells(), target.segment),
                        );
                    }
                    let effort = listed.effort();
                    let quick_bytes = quick_bytes_a_row * f64::from(target.part.rankable_rows());
                    if effort.scan_bytes as f64 <= quick_bytes
                        || by_entries && effort.scan_bytes == effort.entry_bytes
                    {
                        quick.extend(listed.cells());
                        continue;
                    }
                    found.open.segments.push(target.segment);
                    found.open.effort += effort;
                    open.push(listed);
                }
                if by_entries {
                    open = all(open.into_iter().map(|listed| listed.by_entries(reads, &query)))?;
                }
                found.scored.stretches = open.iter().map(|it| it.stretches()).sum();
                let best = ranking::best_cells(&query, &open, cells);
                (found.ranked, found.surrounding) = (best.ranked, best.surrounding);
                quick.extend(best.blurred);
                quick.sort_unstable();
                quick
            }
        };
        Ok((found, passes(&cells)))
    }

    /// Scans one `pass` of `round`, in one wave. After that wave it goes on from where it was.
    pub fn scan(
        &self,
        reads: &Reads,
        request: &Request,
        round: &ScanRound,
        pass: &mut Pass,
    ) -> Result<RoundFindings> {
        let segments = pass.cells.iter().map(|cell| cell.segment).dedup();
        let scopes = segments.filter_map(|segment| self.scope_of(segment));
        let mut query = SegmentsQuery::new(reads, request, self, scopes)?;
        if let &ScanRound::Scan {
            bar, ref again, earlier_bar, glances, is_close, late_key, ..
        } = round
        {
            (query.has_wide_margin, query.late_key) = (is_close, late_key);
            return scan::scan(reads, &query, pass, Bars { bar, again, earlier_bar, glances });
        }
        (query.is_whole, query.has_wide_margin) = (true, true);
        Ok(RoundFindings { yields: Vec::new(), ..scan::scan(reads, &query, pass, Bars::NONE)? })
    }

    /// Carries out a whole round. Under a cold cache, all its passes stay in memory.
    pub fn run(
        &self,
        reads: &Reads,
        request: &Request,
        round: &ScanRound,
    ) -> Result<RoundFindings> {
        let (mut found, passes) = self.begin(reads, request, round)?;
        let mut request = request.clone();
        for mut pass in passes {
            let more = self.scan(reads, &request, round, &mut pass)?;
            found.add(more, &mut request);
        }
        Ok(found)
    }

    fn scope_of(&self, segment: u32) -> Option<usize> {
        self.scopes.binary_search_by_key(&segment, |scope| scope.segment).ok()
    }

    /// Leaves out the cells that these segments do not have.
    pub(super) fn passes(&self, cells: &[CellId]) -> Vec<Vec<CellId>> {
        let (mut passes, mut pass, mut bytes) = (Vec::new(), Vec::with_capacity(cells.len()), 0);
        for cells in cells.chunk_by(|a, b| a.segment == b.segment) {
            let Some(scope) = self.scope_of(cells[0].segment) else { continue };
            let part = self.scopes[scope].part;
            for &cell in cells.iter().filter(|cell| (cell.cell as usize) < part.cells()) {
                pass.push(cell);
                bytes += part.cell_bytes(cell.cell);
                if bytes >= PASS_BYTES {
                    passes.push(std::mem::take(&mut pass));
                    bytes = 0;
                }
            }
        }
        passes.extend((!pass.is_empty()).then_some(pass));
        passes
    }
}
