//! A table's segments, and which of their rows a query matches.

use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use itertools::Itertools;
use lakepin_blocks::{ObjectRef, Reads, Result, UnboundedCache};
use lakepin_segment::filter::{KeyColumn, Predicate};
use lakepin_segment::text::TextQuery;
use lakepin_segment::vector::{Approximate, FirstLayer, Metric, Request, VectorPart};
use lakepin_segment::{BuiltSegment, Join, RowSet, Segment, SegmentBuilder};
use rayon::prelude::*;

use crate::kept::TableFolder;
use crate::labels::{self, SCHEMA, VECTOR};
use crate::layout::RowLayout;
use crate::query::CorpusQuery;
use crate::table::CorpusTable;

const BATCH_ROWS: usize = 8000;
const JOINED_COMMIT_ROWS: usize = 33_000;

/// A segment, as a node holds it.
pub struct CorpusSegment {
    pub segment: Segment,
    /// The table's row for each of the segment's numbers.
    pub rows: Vec<u32>,
    live: RowSet,
    _signs: Option<Arc<FirstLayer>>,
}

impl CorpusSegment {
    pub fn part(&self) -> &VectorPart {
        self.segment.vector(VECTOR).expect("every segment has vectors")
    }
}

pub struct CorpusIndex {
    pub metric: Metric,
    pub segments: Vec<CorpusSegment>,
    /// It holds every object.
    pub cache: Arc<UnboundedCache>,
    /// It holds the segments, but has none of their blocks ready.
    pub slow_cache: Arc<UnboundedCache>,
    /// For each row of the table, the segment of its last copy and its number there.
    pub places: Vec<(u32, u32)>,
}

/// A query, as a coordinator passes it on.
pub struct Prepared {
    pub request: Request,
    /// That of its example, if it has just one.
    pub background: Option<Vec<f32>>,
    pub filter: Option<Predicate>,
    pub text: Option<TextQuery>,
    /// Each segment's column for `distinct_by`.
    pub groups: Option<Vec<Arc<KeyColumn>>>,
    /// Those in which its filter passes a row, as the directory's runs mostly know.
    pub segments: RowSet,
    /// The places of its examples.
    pub examples: Vec<(u32, u32)>,
}

impl CorpusIndex {
    pub fn build(
        table: &CorpusTable,
        layout: &RowLayout,
        metric: Metric,
        kept: &TableFolder,
    ) -> anyhow::Result<Self> {
        let cache = Arc::new(UnboundedCache::default());
        // A worker that waited for a build's own parallel work would start further builds meanwhile.
        let build_alone = |rows: &[usize]| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build()?;
            let joined =
                || layout.is_joined.then(|| join(table, rows, metric).transpose()).flatten();
            let build =
                || pool.install(|| joined().unwrap_or_else(|| build(table, rows, metric, &[])));
            std::thread::scope(|scope| scope.spawn(build).join().expect("the build ends"))
        };
        let built = layout.segments.par_iter().enumerate().with_max_len(1).map(|(number, rows)| {
            mount(kept.with_bytes(&format!("segment {number}"), || build_alone(rows))?, &cache)
        });
        let mut segments = built.collect::<anyhow::Result<Vec<_>>>()?;
        let (mut places, mut dead) = (vec![None; table.rows()], vec![Vec::new(); segments.len()]);
        for (segment, mounted) in (0..).zip(&segments) {
            for (number, &row) in (0..).zip(&mounted.rows) {
                if let Some((earlier, number)) = places[row as usize].replace((segment, number)) {
                    dead[earlier as usize].push(number);
                }
            }
        }
        let places: Vec<_> = places.into_iter().collect::<Option<_>>().context("a row is lost")?;
        for (segment, number) in layout.deleted.iter().map(|row| places[*row]) {
            dead[segment as usize].push(number);
        }
        for (mounted, dead) in segments.iter_mut().zip(dead) {
            mounted.live = mounted.live.and_not(&dead.into_iter().collect());
        }
        let disk = cache.disk.read().clone().into();
        let slow_cache = Arc::new(UnboundedCache { disk, is_slow: true, ..Default::default() });
        Ok(Self { metric, segments, cache, slow_cache, places })
    }

    pub fn reads(&self) -> Reads {
        Reads::new(self.cache.clone())
    }

    /// Dead ones count too.
    pub fn rows(&self) -> u64 {
        self.segments.iter().map(|mounted| mounted.rows.len() as u64).sum()
    }

    pub fn prepare(&self, table: &CorpusTable, query: &CorpusQuery) -> anyhow::Result<Prepared> {
        let (reads, metric, columns) = (self.reads(), self.metric, labels::columns(self.metric));
        let examples = query.examples().map(|row| self.places[row]).collect_vec();
        let mut vector = Approximate { values: query.values.clone(), error: 0.0 };
        let gaps = query.like.iter().map(|row| metric.gap(&query.values, &table.vector(*row)));
        let (mut from_examples, mut background) = (gaps.reduce(f64::max), None);
        if let [(segment, number)] = examples[..] {
            let mounted = &self.segments[segment as usize];
            let code = mounted.part().approximate(&reads, mounted.segment.id(), number)?;
            (vector, from_examples) = (code.context("an example has no vector")?, Some(0.0));
            background = mounted.part().background_of_row(&reads, mounted.segment.id(), number)?;
        }
        // One more hit tells whether there is a next page.
        let (limit, ceiling) = (query.limit + 1, f64::INFINITY);
        let request =
            Request { query: vector, from_examples, metric, limit, ceiling, exhaustive: false };
        let sql = Some(query.filter.join(" AND ")).filter(|sql| !sql.is_empty());
        let filter =
            sql.map(|sql| lakepin_sql::predicate(&sql, &SCHEMA, &columns.filters)).transpose()?;
        let text =
            query.text.as_ref().map(|it| TextQuery::parse(it, &columns.texts)).transpose()?;
        let groups = query.distinct.map(|distinct| {
            let column = |CorpusSegment { segment, .. }: &CorpusSegment| {
                segment
                    .filter(distinct.field())
                    .expect("it is indexed")
                    .column(&reads, segment.id())
            };
            self.segments.iter().map(column).try_collect()
        });
        let passes = |CorpusSegment { segment, .. }: &CorpusSegment| {
            let (object, rows, part_of) = (segment.id(), segment.rows(), |id| segment.filter(id));
            let passing = filter.as_ref().map(|it| it.evaluate(&reads, object, rows, &part_of));
            !matches!(passing, Some(Ok(rows)) if rows.is_empty())
        };
        let segments = self.segments.iter().positions(passes).map(|it| it as u32).collect();
        let groups = groups.transpose()?;
        Ok(Prepared { request, background, filter, text, groups, segments, examples })
    }

    /// The rows of a segment that a query matches: all of them, or those among a `few`.
    pub fn matches(
        &self,
        reads: &Reads,
        prepared: &Prepared,
        index: u32,
        few: Option<RowSet>,
    ) -> Result<RowSet> {
        let CorpusSegment { segment, live, .. } = &self.segments[index as usize];
        let (filter, text) = (prepared.filter.as_ref(), prepared.text.as_ref());
        let mut sets = Vec::new();
        if let Some(few) = few {
            sets.push(segment.matches_among(reads, few, filter, text)?);
        } else {
            let (object, rows, part_of) = (segment.id(), segment.rows(), |id| segment.filter(id));
            sets.extend(filter.map(|it| it.evaluate(reads, object, rows, &part_of)).transpose()?);
            sets.extend(text.map(|it| segment.texts().matches(reads, it)).transpose()?);
        }
        if sets.is_empty() || live.len() < segment.rows() {
            sets.push(live.clone());
        }
        let rows = RowSet::intersection(&sets);
        let own = prepared.examples.iter().filter(|it| it.0 == index && rows.contains(it.1));
        let own: RowSet = own.map(|(_, number)| *number).collect();
        Ok(if own.is_empty() { rows } else { rows.and_not(&own) })
    }
}

/// A segment's object and the table's row for each of its numbers, and then its bytes.
type EncodedSegment = ((ObjectRef, Vec<u32>), Bytes);

fn build(
    table: &CorpusTable,
    rows: &[usize],
    metric: Metric,
    centre: &[f32],
) -> anyhow::Result<EncodedSegment> {
    let mut builder = SegmentBuilder::new(&labels::columns(metric), &SCHEMA)?;
    builder.offer_centre(centre);
    for rows in rows.chunks(BATCH_ROWS) {
        builder.push(&labels::batch(table, rows))?;
    }
    let BuiltSegment { object, bytes, numbering } = builder.finish()?;
    let rows = numbering.arrival_of.iter().map(|arrival| rows[*arrival as usize] as u32);
    Ok(((object, rows.collect()), bytes))
}

/// The segment that is joined from the smallest commits that can be, each of which is offered the first one's centre.
fn join(
    table: &CorpusTable,
    rows: &[usize],
    metric: Metric,
) -> anyhow::Result<Option<EncodedSegment>> {
    let (reads, commits) = (Reads::of_objects([]), (rows.len() / JOINED_COMMIT_ROWS).max(1));
    let (mut inputs, mut rows_of, mut centre) = (Vec::new(), Vec::new(), None);
    for rows in rows.chunks(rows.len().div_ceil(commits)) {
        let ((object, rows), bytes) =
            build(table, rows, metric, centre.as_deref().unwrap_or_default())?;
        reads.supply(object.id, 0, bytes);
        let input = Segment::open(&reads, object)?;
        let Some(part) = input.vector(VECTOR).filter(|it| it.has_full_cells()) else {
            return Ok(None);
        };
        centre.get_or_insert_with(|| part.centre().to_vec());
        inputs.push(input);
        rows_of.push(rows);
    }
    let Some(join) = Join::of(&inputs) else { return Ok(None) };
    let rows = join
        .pieces()
        .iter()
        .flat_map(|it| it.rows.clone().map(|row| rows_of[it.input][row as usize]));
    let (object, bytes) = join.whole(&reads)?;
    Ok(Some(((object, rows.collect()), bytes)))
}

fn mount(
    ((object, rows), bytes): EncodedSegment,
    cache: &Arc<UnboundedCache>,
) -> anyhow::Result<CorpusSegment> {
    cache.disk.write().insert(object.id, bytes);
    let reads = Reads::new(cache.clone());
    let segment = Segment::open(&reads, object)?;
    let part = segment.vector(VECTOR).context("the segment has no vectors")?;
    let mut signs = FirstLayer::new(part);
    signs.extend(&reads, object.id, part, u64::MAX)?;
    Ok(CorpusSegment {
        _signs: signs.share_with(part),
        rows,
        live: RowSet::all(segment.rows()),
        segment,
    })
}
