//! Keeps the served definition fresh: starts the pipeline, publishes what comes out of it, and
//! starts it again whenever it ends.

use std::sync::Arc;
use std::time::Duration;

use lakepin_blocks::ObjectId;
use lakepin_lake::Table;
use lakepin_pages::Projection;
use lakepin_version::{Definition, Index, IndexerError, Publisher, Versions};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::announcer::SegmentAnnouncer;
use super::base::{VersionTarget, blaming_expiry};
use super::damage::SpoiledRoots;
use super::left_out::LeftOut;
use super::load::{VersionLoader, sound_root};
use super::pipeline::Pipeline;
use super::publish::{Older, Releaser};
use super::unfinished::Unfinished;
use super::version::Base;
use super::widener::base_for_head;
use crate::backoff::Backoff;
use crate::demand::Urgency;
use crate::plan::history::{is_cut_off, lineage};
use crate::site::Site;
use crate::work::Exchange;
use crate::{Error, Result};

/// After this many failures of the store or the catalog in a row, or of the temporary folder in any
/// kind of work, the planner steps down.
const MOST_FAILURES: u32 = 4;
/// Failures that take long, as when reads hang, must not last until the index is stale.
const LONGEST_FAILING: Duration = Duration::from_secs(15);

/// A definition that is built anew up to a recent snapshot, and is to be served from now on.
pub struct Handover {
    /// The definition.
    pub definition: Definition,
    /// What has been built of it.
    pub base: Base,
    /// Dropped when the pipeline that took it over ends.
    pub _in_use: oneshot::Sender<()>,
}

/// Keeps the current version that of the head.
pub struct HeadFollower<'a> {
    pub loader: &'a Arc<VersionLoader>,
    pub publisher: &'a Publisher,
    /// The versions of earlier snapshots, to publish beside its own.
    pub older: mpsc::Receiver<Older>,
    pub unfinished: &'a Unfinished,
    pub spoiled: &'a SpoiledRoots,
}

impl HeadFollower<'_> {
    /// Returns when the store or the catalog keeps failing.
    pub async fn run(mut self, mut handovers: mpsc::Receiver<Handover>) {
        let site = self.loader.site();
        let served = || site.state().current;
        let (mut backoff, mut handover) = (Backoff::default(), None);
        let (mut is_first_try, mut failing_since) = (true, None);
        let (mut left_out, mut expiries) = (LeftOut::default(), 0);
        loop {
            let resumes = std::mem::take(&mut is_first_try);
            let (before, mut damaged) = (served(), site.damaged.subscribe());
            let holes = self.unfinished.holes();
            let result = tokio::select! {
                result = self.serve_once(handover.take(), resumes, &mut left_out) => result,
                _ = damaged.changed() => continue,
                Some(next) = handovers.recv() => {
                    handover = Some(next);
                    continue;
                }
            };
            if result.is_ok() || served() != before || self.unfinished.holes() < holes {
                (backoff, failing_since, expiries) = (Backoff::default(), None, 0);
            }
            let Err(error) = result else {
                // The last version may lack a column that fits, and the next may be of another snapshot.
                if !std::mem::take(&mut left_out).is_empty() {
                    self.spoiled.lock().extend(served().map(|entry| entry.root.id));
                }
                continue;
            };
            if let Error::Mistyped(misfit) = &error
                && Box::pin(is_indexed(site, misfit.field)).await == Ok(false)
                && left_out.learn_from(&error, site.index().definition())
            {
                continue;
            }
            if let Error::Expired(_) = error {
                tracing::info!(reason = %error, "planning again");
                // The next head may last longer, and a pause would only let it grow old too.
                expiries += 1;
                if expiries == MOST_FAILURES {
                    let index = site.index();
                    let error = Error::Refused(index.with_expiry_remedies(&error));
                    record(self.publisher, index.definition().id, &error).await;
                }
                sleep(Backoff::FIRST_PAUSE).await;
                continue;
            }
            let steps_down =
                matches!(error, Error::Unavailable(_) | Error::Missing(_) | Error::Scratch(_))
                    && (failing_since.get_or_insert_with(Instant::now).elapsed()
                        >= LONGEST_FAILING
                        || backoff.failures >= MOST_FAILURES);
            if let Error::Outdated(reason) = &error {
                tracing::info!(reason, "planning again");
            } else {
                tracing::warn!(%error, "cannot index");
                metrics::counter!("lakepin_indexer_errors_total").increment(1);
            }
            let definition = site.index().definition().id;
            if steps_down {
                return note_stepping_down(site, self.publisher, definition, &error).await;
            }
            if error.is_lasting() {
                record(self.publisher, definition, &error).await;
            }
            backoff.wait().await;
        }
    }

    async fn serve_once(
        &mut self,
        handover: Option<Handover>,
        resumes: bool,
        left_out: &mut LeftOut,
    ) -> Result<()> {
        let (loader, site) = (self.loader.clone(), self.loader.site());
        let index = site.refresh().await?;
        let definition = handover.as_ref().map_or(index.definition(), |new| &new.definition);
        let definition = left_out.applied_to(&index.table, definition);
        let ((unfinished, begun), left_out) = (self.unfinished.begin_try(site), left_out.clone());
        let at_hand =
            handover.as_ref().map(|new| new.base.clone()).into_iter().chain(begun).collect();
        let _in_use = handover.map(|new| new._in_use);
        let id = definition.id;
        let mut tables = site.table.subscribe();
        let is_replaced = |_: &Table| !site.index().is_defined(id);
        let ((output, sealed), announcer) =
            (mpsc::unbounded_channel(), SegmentAnnouncer::default());
        let build = async {
            let target = VersionTarget::head(&index.table, &definition).await?;
            let base = base_for_head(&loader, &target, at_hand, Urgency::Fresh).await?;
            let (shape, announcer) = (target.shape, announcer.clone());
            Pipeline { loader, definition, shape, left_out, resumes, output, announcer, unfinished }
                .run(base)
                .await
        };
        // What was built before an error is still published.
        let head = index.table.metadata.current_snapshot_id();
        let build = async { Ok(blaming_expiry(site, head, build.await).await) };
        let releaser = Releaser { site, publisher: self.publisher, announcer: &announcer };
        let publish = releaser.run(&index, sealed, &mut self.older);
        tokio::select! {
            ended = futures::future::try_join(build, publish) => ended?.0,
            _ = async { tables.wait_for(is_replaced).await.map(drop) } => Ok(()),
        }
    }
}

/// Whether the last version on the head's own line has `field`, and found it by today's names. One new file
/// must not cost a column the index that it has, which can take hours to build again.
async fn is_indexed(site: &Site, field: i32) -> Result<bool> {
    let Index { table, mut state, .. } = site.index();
    let (metadata, versions) =
        (&table.metadata, Versions::load_what_is_left(&mut state, &site.store).await?);
    let last = lineage(metadata, metadata.current_snapshot())
        .find_map(|it| versions.entry(it.snapshot_id()));
    let Some(entry) = last.or(state.current) else { return Ok(false) };
    let Some(root) = sound_root(site, entry.root).await? else { return Ok(false) };
    // An expiry may have cut the line before the served version.
    let is_on_line = last.is_some() || root.snapshot.is_none_or(|it| is_cut_off(metadata, &it));
    let read_by = |mapping: &Option<_>| {
        Projection::new(metadata.current_schema(), &[field], mapping.as_ref())
    };
    Ok(is_on_line
        && root.columns.fields().contains(&field)
        && read_by(&root.name_mapping)?.has_names_of(&read_by(&table.name_mapping()?)?))
}

/// Returns when this machine's temporary folder keeps failing.
pub async fn give_up_without_scratch(site: &Site, exchange: &Exchange, publisher: &Publisher) {
    let error = exchange.scratch_fails(MOST_FAILURES as usize).await;
    note_stepping_down(site, publisher, site.index().latest().id, &error).await;
}

/// The trouble may be this machine's own. It becomes the index's only once the others have had their chance,
/// which they have had if the lease came back to this one.
async fn note_stepping_down(site: &Site, publisher: &Publisher, over: ObjectId, error: &Error) {
    let has_before = site.stepped_down_over.lock().replace(over) == Some(over);
    if has_before {
        record(publisher, over, error).await;
    }
}

/// Records why a definition cannot be built.
pub async fn record(publisher: &Publisher, definition: ObjectId, error: &Error) {
    let record = IndexerError { definition, message: error.to_string() };
    if let Err(error) = publisher.report_error(Some(record)).await {
        tracing::warn!(%error, "cannot record an error");
    }
}
