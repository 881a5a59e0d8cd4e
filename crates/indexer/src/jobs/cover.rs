//! Builds a run of the directory from segments and from smaller runs.

use std::pin::pin;
use std::sync::Arc;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use lakepin_blocks::Reads;
use lakepin_directory::{BuiltRun, Run, RunBuilder, SegmentSummary};
use lakepin_segment::Segment;
use lakepin_version::{RunEntry, SegmentEntry};

use super::Context;
use crate::Result;
use crate::plan::cover::{run_memory_bytes, segment_memory_bytes, text_memory_bytes};
use crate::plan::directory_jobs::Cover;
use crate::plan::sizes::SCAN_BYTES;

/// Segments are read side by side, up to this many and up to this many rows.
const PARALLEL_SEGMENTS: u32 = 64;
const PARALLEL_ROWS: u32 = 4_000_000;
/// The same for runs, all of which are held to the end anyway.
const PARALLEL_RUNS: usize = 16;

impl Cover {
    /// An estimate of its peak memory.
    pub fn memory_bytes(&self) -> u64 {
        let runs: u64 = self.runs.iter().map(run_memory_bytes).sum();
        runs + self.segments.iter().map(segment_memory_bytes).sum::<u64>()
    }

    pub(super) async fn run(self, context: &Context<'_>) -> Result<Vec<RunEntry>> {
        match self.runs[..] {
            [] => self.cover_segments(context).await,
            _ => Ok(vec![self.merge_runs(context).await?]),
        }
    }

    /// Only its header tells how many keys a segment has. So another run begins where they would take
    /// more memory than the planner allowed for.
    async fn cover_segments(&self, context: &Context<'_>) -> Result<Vec<RunEntry>> {
        let (schema, ahead) = (&context.shape.schema, ahead(&self.segments));
        let text_bytes: u64 = self.segments.iter().map(text_memory_bytes).sum();
        let allowance = self.memory_bytes() - text_bytes + SCAN_BYTES;
        let open = async |entry| context.open(entry).await.map(|segment| (entry, segment));
        let mut opened = pin!(stream::iter(&self.segments).map(open).buffered(ahead));
        let (mut runs, mut group, mut held) = (Vec::new(), Vec::new(), 0);
        while let Some((entry, segment)) = opened.try_next().await? {
            let needed = SegmentSummary::filter_memory_bytes(&segment, schema);
            if held + needed > allowance && !group.is_empty() {
                runs.push(run_of(context, std::mem::take(&mut group), ahead).await?);
                held = 0;
            }
            held += needed;
            group.push((entry, segment));
        }
        runs.push(run_of(context, group, ahead).await?);
        Ok(runs)
    }

    async fn merge_runs(&self, context: &Context<'_>) -> Result<RunEntry> {
        let mut builder = RunBuilder::default();
        let mut bodies =
            stream::iter(&self.runs).map(|it| context.get(it.objects())).buffered(PARALLEL_RUNS);
        for entry in &self.runs {
            let reads = Arc::new(bodies.try_next().await?.expect("each run is read"));
            let is_wanted = |segment| self.gone.binary_search(&segment).is_err();
            builder.add_run(&reads, &Run::open(&reads, entry.outline)?, is_wanted)?;
        }
        store(context, context.pool.install(|| builder.finish())?).await
    }
}

async fn run_of(
    context: &Context<'_>,
    segments: Vec<(&SegmentEntry, Segment)>,
    ahead: usize,
) -> Result<RunEntry> {
    let summarize = async |(entry, segment)| {
        context
            .read_segment(entry, |reads| SegmentSummary::of(reads, &segment, &context.shape.schema))
            .await
    };
    let mut summaries = pin!(stream::iter(segments).map(summarize).buffered(ahead));
    let mut builder = RunBuilder::default();
    while let Some(summary) = summaries.try_next().await? {
        builder.add_segment(summary);
    }
    store(context, context.pool.install(|| builder.finish())?).await
}

pub(super) async fn store(context: &Context<'_>, built: BuiltRun) -> Result<RunEntry> {
    let BuiltRun { outline, body, run } = built;
    context.put(body).await?;
    Ok(RunEntry {
        outline: context.put(outline).await?,
        body: run.body(),
        supplements: run.bodies().skip(1).collect(),
        segments: run.segments().into(),
        posting_bytes: run.posting_bytes(),
    })
}

/// What `compute` makes of each of `segments`, in their order. It reads so many `ahead`.
pub(super) fn read_each<T>(
    context: &Context<'_>,
    segments: &[SegmentEntry],
    ahead: usize,
    compute: impl Fn(&Reads, &Segment) -> lakepin_blocks::Result<T> + Copy,
) -> impl Stream<Item = Result<T>> {
    let read = move |entry| async move {
        let segment = context.open(entry).await?;
        context.read_segment(entry, |reads| compute(reads, &segment)).await
    };
    stream::iter(segments).map(read).buffered(ahead)
}

/// How many of `segments` may have their postings read side by side.
pub(super) fn ahead(segments: &[SegmentEntry]) -> usize {
    let largest = segments.iter().map(|entry| entry.rows).max().unwrap_or(0).max(1);
    (PARALLEL_ROWS / largest).clamp(2, PARALLEL_SEGMENTS) as usize
}
