//! Has the directory's runs carry out tasks for their segments.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use itertools::Itertools;
use lakepin_blocks::from_bytes;
use lakepin_segment::RowSet;
use lakepin_segment::text::TextQuery;
use lakepin_version::RunEntry;
use serde::de::DeserializeOwned;

use super::dispatch::Dispatch;
use crate::failure::{Result, bypass_directory};
use crate::mount::{PartKind, Version};
use crate::protocol::{Call, RunStep, RunTask};

/// A step for each run that has the postings of some of `segments`. `task` is told which.
pub fn run_steps(
    version: &Version,
    segments: &RowSet,
    task: impl Fn(&[u32]) -> RunTask,
) -> Vec<RunStep> {
    let step = |(run, entry): (u32, &RunEntry)| {
        let own = version.directory.segments_posted_in(entry.body.id);
        let segments: Arc<[u32]> = own.filter(|segment| segments.contains(*segment)).collect();
        (!segments.is_empty()).then(|| RunStep { run, task: task(&segments), segments })
    };
    (0..).zip(&version.root.runs).filter_map(step).collect()
}

/// Those of `steps` that their runs have carried out, with the outcomes. All have one kind of task.
pub async fn ask_runs<T: DeserializeOwned>(
    dispatch: &Dispatch<'_>,
    query: &TextQuery,
    steps: Vec<RunStep>,
) -> Result<Vec<(RunStep, T)>> {
    let Some(name) = steps.first().map(|step| step.task.name()) else { return Ok(Vec::new()) };
    let runs = steps.iter().map(|step| step.run).collect_vec();
    let steps: HashMap<_, _> = runs.iter().copied().zip(steps).collect();
    let call = |runs: &[u32], may_decline| Call::SearchRuns {
        version: dispatch.version.name.clone(),
        runs: runs.iter().map(|run| steps[run].clone()).collect(),
        query: query.clone(),
        may_decline,
    };
    let routes = dispatch.version.placement(PartKind::Run);
    let replies = dispatch.gather_light::<Vec<Option<Bytes>>>(name, &*routes, &runs, call).await;
    let replies = replies.or_else(|failure| bypass_directory(failure).map(|()| Vec::new()))?;
    let outcomes = replies.into_iter().flat_map(|(runs, found)| runs.into_iter().zip(found));
    let decode = |(run, found): (u32, Option<Bytes>)| {
        Some(from_bytes(&found?).map(|found| (steps[&run].clone(), found)))
    };
    Ok(outcomes.filter_map(decode).try_collect()?)
}
