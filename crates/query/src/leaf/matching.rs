//! The live rows that a query's text and filter allow. They are exact, and take one wave.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use lakepin_blocks::{Reads, Result, all};
use lakepin_segment::filter::{Key, KeyColumn};
use lakepin_segment::vector::{CellId, ScanRound};
use lakepin_segment::{RowSet, Segment};

use super::sample::sample_key;
use super::ties::value_bytes;
use super::{Leaf, SegmentMatches};
use crate::mount::MountedSegment;
use crate::protocol::{Matching, Order, RowId, SegmentTask, Step};

/// The whole row map of such a segment takes one short read.
const SMALL_SEGMENT_ROWS: u32 = 1 << 16;
/// Looking ahead in a column's order stops after keys of this size.
const HINTED_KEY_BYTES: usize = 1 << 20;

/// The matching rows of each segment that a session was asked about, as far as they are known.
#[derive(Default)]
pub(super) struct Matches(HashMap<u32, MatchProgress>);

#[derive(Default)]
struct MatchProgress {
    /// A header often decides the filter a wave before the words' postings come.
    filtered: OnceLock<RowSet>,
    matching: OnceLock<RowSet>,
}

fn once(kept: &OnceLock<RowSet>, compute: impl FnOnce() -> Result<RowSet>) -> Result<RowSet> {
    match kept.get() {
        Some(rows) => Ok(rows.clone()),
        None => compute().inspect(|rows| _ = kept.set(rows.clone())),
    }
}

impl Matches {
    /// Makes room for the `segments` of the next step, which need not be those of the last.
    pub fn expect(&mut self, segments: impl ExactSizeIterator<Item = u32>) {
        self.0.reserve(segments.len().saturating_sub(self.0.len()));
        segments.for_each(|segment| _ = self.0.entry(segment).or_default());
    }

    /// Those of one of the step's segments.
    pub fn of(
        &self,
        reads: &Reads,
        segment: u32,
        mounted: &MountedSegment,
        leaf: &Leaf,
    ) -> Result<RowSet> {
        let MatchProgress { filtered, matching } = &self.0[&segment];
        once(matching, || {
            let filter = leaf.step.matching.filter.as_ref();
            let filtered = filter.map(|filter| once(filtered, || mounted.filter(reads, filter)));
            readable(reads, mounted, leaf, matching_rows(reads, mounted, leaf, filtered)?)
        })
    }

    /// Those of each of the leaf's segments that has any.
    pub fn scopes(&self, reads: &Reads, leaf: &Leaf) -> Result<Vec<SegmentMatches>> {
        let of = |(index, mounted): &(_, Arc<_>)| self.of(reads, *index, mounted, leaf);
        scopes_of(reads, leaf, leaf.segments.iter().map(of).collect())
    }
}

/// The matching rows in some `cells` of the vector column `field`. No other rows are tested.
pub(super) fn in_cells(
    reads: &Reads,
    leaf: &Leaf,
    field: i32,
    cells: &[CellId],
) -> Result<Vec<SegmentMatches>> {
    among_few(reads, leaf, |index, segment| match segment.vector(field) {
        Some(part) => part.rows_of(reads, segment.id(), CellId::of_segment(cells, index)),
        None => Ok(RowSet::empty()),
    })
}

/// Puts all that a scan of such `cells` would read into the next wave.
pub(super) fn hint_cells(reads: &Reads, leaf: &Leaf, field: i32, cells: &[CellId]) {
    let Matching { filter, text, .. } = &leaf.step.matching;
    for (index, mounted) in &leaf.segments {
        let (segment, cells) = (&mounted.segment, CellId::of_segment(cells, *index));
        let Some(part) = segment.vector(field).filter(|_| !cells.is_empty()) else { continue };
        let few = part.rows_of(reads, segment.id(), cells);
        let few = few.unwrap_or_else(|_| RowSet::all(segment.rows()));
        let matching = segment.matches_among(reads, few, filter.as_ref(), text.as_ref());
        if !matching.is_ok_and(|rows| rows.is_empty()) {
            part.hint_cells(reads, segment.id(), cells, |rows| mounted.row_map.hint(reads, rows));
            leaf.step.grouped.inspect(|field| _ = DistinctValues::column(reads, mounted, *field));
        }
    }
}

/// The matching rows of the ascending `rows`. No other rows are tested.
pub(super) fn in_rows(reads: &Reads, leaf: &Leaf, rows: &[RowId]) -> Result<Vec<SegmentMatches>> {
    among_few(reads, leaf, |index, _| Ok(RowSet::from_sorted(numbers_in(rows, index))))
}

fn among_few(
    reads: &Reads,
    leaf: &Leaf,
    few_of: impl Fn(u32, &Segment) -> Result<RowSet>,
) -> Result<Vec<SegmentMatches>> {
    let Matching { filter, text, .. } = &leaf.step.matching;
    let of = |(index, mounted): &(u32, Arc<MountedSegment>)| {
        let segment = &mounted.segment;
        let passing = |few| segment.matches_among(reads, few, filter.as_ref(), text.as_ref());
        // While the few are unknown, the postings can still come in the same wave.
        let few = few_of(*index, segment).inspect_err(|_| _ = passing(RowSet::all(segment.rows())));
        readable(reads, mounted, leaf, mounted.live(passing(few?)?))
    };
    let mut scopes = scopes_of(reads, leaf, leaf.segments.iter().map(of).collect())?;
    narrow(&mut scopes, &leaf.step.matching);
    Ok(scopes)
}

/// Those of `rows` that lie in none of the files that the query could not read.
fn readable(reads: &Reads, mounted: &MountedSegment, leaf: &Leaf, rows: RowSet) -> Result<RowSet> {
    let (row_map, unread) = (&mounted.row_map, &leaf.step.matching.unread);
    let place_of = |file| Some(row_map.files().binary_search(file).ok()? as u32);
    let unread: RowSet = unread.iter().filter_map(place_of).collect();
    if unread.is_empty() {
        return Ok(rows);
    }
    let spans = row_map.spans(reads)?.into_iter().filter(|span| unread.contains(span.file));
    Ok(rows.and_not(&RowSet::from_sorted(spans.flat_map(|span| span.rows()))))
}

/// The numbers of those of the ascending `rows` that are in `segment`.
fn numbers_in(rows: &[RowId], segment: u32) -> impl Iterator<Item = u32> {
    let from = &rows[rows.partition_point(|row| row.segment < segment)..];
    from.iter().take_while(move |row| row.segment == segment).map(|row| row.number)
}

/// Pairs the leaf's segments with their `matching` rows, and leaves out those that have none.
fn scopes_of(
    reads: &Reads,
    leaf: &Leaf,
    matching: Vec<Result<RowSet>>,
) -> Result<Vec<SegmentMatches>> {
    let possible = (leaf.segments.iter().zip(&matching))
        .filter(|(_, rows)| !rows.as_ref().is_ok_and(RowSet::is_empty));
    let scopes = all(possible.clone().map(|((index, mounted), rows)| {
        Ok(SegmentMatches { index: *index, mounted: mounted.clone(), rows: rows.clone()? })
    }));
    scopes.inspect_err(|_| {
        possible.for_each(|((index, mounted), _)| hint_ranking(reads, *index, mounted, leaf.step))
    })
}

/// Applies the lists of rows that earlier steps have made: the examples, and the only ones allowed.
pub(super) fn narrow(scopes: &mut Vec<SegmentMatches>, Matching { except, among, .. }: &Matching) {
    for scope in scopes.iter_mut() {
        let own = except.iter().filter(|row| row.segment == scope.index).map(|row| row.number);
        let matched: RowSet = own.filter(|number| scope.rows.contains(*number)).collect();
        if !matched.is_empty() {
            scope.rows = scope.rows.and_not(&matched);
        }
        if let Some(among) = among {
            let own = numbers_in(among, scope.index);
            scope.rows = own.filter(|number| scope.rows.contains(*number)).collect();
        }
    }
    scopes.retain(|scope| !scope.rows.is_empty());
}

fn matching_rows(
    reads: &Reads,
    mounted: &MountedSegment,
    leaf: &Leaf,
    filtered: Option<Result<RowSet>>,
) -> Result<RowSet> {
    let (segment, matching) = (&mounted.segment, &leaf.step.matching);
    if filtered.as_ref().is_some_and(|rows| rows.as_ref().is_ok_and(RowSet::is_empty)) {
        return Ok(RowSet::empty());
    }
    let worded = matching.text.as_ref().map(|query| segment.texts().matches(reads, query));
    let rankable = matching.vector.map(|vectors| match vectors.part_of(mounted) {
        Some(part) => part.rankable(reads, segment.id()),
        None => Ok(RowSet::empty()),
    });
    let mut conditions = all([filtered, worded, rankable].into_iter().flatten())?;
    if matching.either
        && let [.., worded, rankable] = conditions.as_mut_slice()
    {
        *worded = worded.or(rankable);
        conditions.pop();
    }
    conditions.sort_unstable_by_key(RowSet::len);
    if let Some(rows) = conditions.into_iter().reduce(|rows, more| rows.and(&more)) {
        return Ok(mounted.live(rows));
    }
    let live = reads.memo((segment.rows(), mounted.mask.as_deref()), |_, (rows, mask)| {
        Ok(mask.iter().fold(RowSet::all(rows), |rows, mask| rows.and_not(mask.dead())))
    });
    live.map(Arc::unwrap_or_clone)
}

/// Puts what the ranking will need at its start into the wave that fetches the postings.
fn hint_ranking(reads: &Reads, index: u32, mounted: &MountedSegment, step: &Step) {
    let segment = &mounted.segment;
    let part = match &step.task {
        SegmentTask::Prefetch { field } | SegmentTask::Nearest { field, .. } => {
            segment.vector(*field)
        }
        _ => None,
    };
    if let Some(part) = part {
        part.hint(reads, segment.id());
        if let SegmentTask::Nearest { round: ScanRound::Scan { cells, .. }, .. } = &step.task {
            let cells = CellId::of_segment(cells, index);
            part.hint_cells(reads, segment.id(), cells, |rows| mounted.row_map.hint(reads, rows));
        }
    }
    if let SegmentTask::Statistics { .. } | SegmentTask::First { order: Order::Bm25(_), .. } =
        step.task
        && let Some(query) = &step.matching.text
    {
        segment.texts().hint(reads, query);
    }
    // A ranking may take a second round, so each round finds its addresses in the same wave.
    if matches!(step.task, SegmentTask::First { .. }) && segment.rows() <= SMALL_SEGMENT_ROWS {
        mounted.row_map.hint(reads, 0..segment.rows());
    }
    // Any error but a miss comes again when these are needed.
    if let SegmentTask::First { order: Order::Column { field, descending }, ref window, .. } =
        step.task
        && let Some(part) = segment.filter(field)
    {
        let (rows, from) =
            (RowSet::all(segment.rows()), window.after.as_ref().map(|at| at.key.value()));
        // The keys are of no use here, so long ones are not listed to the end.
        let room = Cell::new(HINTED_KEY_BYTES);
        let goes_on = |key: &Key, _: &RowSet| {
            room.set(room.get().saturating_sub(value_bytes(key)));
            room.get() > 0
        };
        let start = (descending, from.as_ref());
        let _ = part.in_order_while(reads, segment.id(), &rows, start, window.depth, &goes_on);
    }
    if let SegmentTask::First { order: Order::Sample { key, .. }, .. } = &step.task {
        _ = sample_key(reads, mounted, key);
    }
    if let Some(part) = step.grouped.and_then(|field| segment.filter(field)) {
        let _ = part.column(reads, segment.id());
    }
}

/// The value of `distinct_by` in each row of some scopes.
pub(super) struct DistinctValues(Vec<Arc<KeyColumn>>);

impl DistinctValues {
    pub fn of(reads: &Reads, scopes: &[SegmentMatches], field: i32) -> Result<Self> {
        all(scopes.iter().map(|scope| Self::column(reads, &scope.mounted, field))).map(Self)
    }

    pub fn column(reads: &Reads, mounted: &MountedSegment, field: i32) -> Result<Arc<KeyColumn>> {
        match mounted.segment.filter(field) {
            Some(part) => part.column(reads, mounted.id()),
            None => Ok(KeyColumn::all_null().into()),
        }
    }

    /// Narrows `scopes`, which are the ones that it was made of, to the groups that are `wanted`.
    pub fn retain(&self, scopes: &mut [SegmentMatches], wanted: impl Fn(u64) -> bool) {
        for (scope, column) in scopes.iter_mut().zip(&self.0) {
            scope.rows = column.rows_of(&scope.rows, &wanted);
        }
    }

    /// Equal for equal values, in every segment.
    pub fn get(&self, scope: usize, row: u32) -> u64 {
        self.0[scope].group(row)
    }
}
