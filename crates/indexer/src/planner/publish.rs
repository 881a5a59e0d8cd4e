//! Publishes finished versions, as many at a time as the gap between publications brings together.

use futures::future::{BoxFuture, join_all};
use lakepin_blocks::ObjectRef;
use lakepin_version::{Error as VersionError, Index, IndexState, Publication, Publisher, Root};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use super::announcer::{ANNOUNCE_AFTER, SegmentAnnouncer};
use super::load::sound_header;
use super::version::Sealed;
use crate::site::Site;
use crate::{Error, Result};

/// Versions of earlier snapshots. They ride on the next publication, so that they take none of its
/// turns.
pub struct Older {
    /// The versions.
    pub versions: Vec<Sealed>,
    /// Dropped when the publication has been tried.
    pub _waiting: oneshot::Sender<()>,
}

/// Publishes what one pipeline makes.
pub struct Releaser<'a> {
    pub site: &'a Site,
    pub publisher: &'a Publisher,
    pub announcer: &'a SegmentAnnouncer,
}

impl Releaser<'_> {
    /// Publishes the versions as they come, all that are waiting at once.
    pub async fn run(
        &self,
        index: &Index,
        mut fresh: mpsc::UnboundedReceiver<Sealed>,
        older: &mut mpsc::Receiver<Older>,
    ) -> Result<()> {
        let state = &index.state;
        let mut replaces = state.current.map(|entry| entry.root);
        let mut served = match replaces {
            Some(root) => sound_header::<Root>(self.site, root).await?,
            None => None,
        };
        let (mut waiting, mut batches) = (Vec::new(), Vec::new());
        loop {
            let mut rider = None;
            // The versions on the way to a head wait for it, and take none of its turns.
            while rider.is_none() && !waiting.iter().any(|one: &Sealed| one.was_head) {
                tokio::select! {
                    next = fresh.recv() => match next {
                        Some(next) => waiting.push(next),
                        None if waiting.is_empty() => return Ok(()),
                        None => break,
                    },
                    Some(next) = older.recv() => rider = Some(next),
                    () = sleep(ANNOUNCE_AFTER), if served.is_some() => {
                        self.announce(&mut served, &mut replaces).await?;
                    }
                    () = self.superseded(replaces) => {
                        return Err(Error::Outdated("another planner has published".into()));
                    }
                }
            }
            // Waiting here, and not in the publication, lets later versions join it.
            self.publisher.await_turn().await;
            let mut versions = self.take_servable(&mut waiting, &mut fresh).await;
            let mut rider = rider.or_else(|| older.try_recv().ok());
            let head = versions.iter().rfind(|one| one.was_head);
            let current = head.and_then(|one| successor(served.as_ref(), one.root.clone()));
            let has_older = rider.is_some() || versions.iter().any(|one| !one.was_head);
            versions.splice(..0, rider.iter_mut().flat_map(|older| older.versions.drain(..)));
            batches.extend(versions.iter().flat_map(|one| one.batches.clone()));

            if current.is_some() || has_older {
                let is_too_late = || current.iter().any(|it| self.publisher.is_too_late_for(it));
                let after = match self
                    .commit(versions, current.as_ref(), served.as_ref(), replaces)
                    .await
                {
                    // The later versions still hold, and rest on these batches.
                    Err(Error::Outdated(_)) if is_too_late() => continue,
                    after => after?,
                };
                if current.is_some() {
                    replaces = after.current.map(|entry| entry.root);
                    served = current;
                }
                self.site.announce();
            } else if state.error.as_ref().is_some_and(|e| e.definition == index.definition().id) {
                self.publisher.report_error(None).await?;
            }
            let batches = std::mem::take(&mut batches);
            tokio::spawn(async move { join_all(batches.iter().map(|batch| batch.close())).await });
        }
    }

    /// A publication's future is large, and would take room several times in each caller's stack frame.
    #[inline(never)]
    fn send<'a>(
        &'a self,
        publication: Publication<'a>,
    ) -> BoxFuture<'a, lakepin_version::Result<IndexState>> {
        Box::pin(self.publisher.publish(publication))
    }

    /// Publishes the `served` version again, if the announcer has news for it.
    async fn announce(
        &self,
        served: &mut Option<Root>,
        replaces: &mut Option<ObjectRef>,
    ) -> Result<()> {
        // A publication would clear a recorded error.
        let may_stay =
            |it: &Root| self.publisher.may_serve(it) && self.site.state().error.is_none();
        let root = served.as_ref().and_then(|it| self.announcer.announcement(it)).filter(may_stay);
        let Some(root) = root.and_then(|it| successor(served.as_ref(), it)) else { return Ok(()) };
        let current = Some(&root);
        let publication = Publication { current, replaces: *replaces, older: &[], repaired: &[] };
        match self.send(publication).await {
            Ok(after) => (*served, *replaces) = (Some(root), after.current.map(|it| it.root)),
            // The served version was rolled back or is damaged, which the next one is to mend.
            Err(VersionError::Outdated(_) | VersionError::Collected(_)) => {}
            Err(error) => return Err(error.into()),
        }
        self.site.announce();
        Ok(())
    }

    /// Returns once the current version is no longer the one that this planner `knows`.
    async fn superseded(&self, knows: Option<ObjectRef>) {
        let mut changes = self.site.table.subscribe();
        while self.site.state().current.map(|entry| entry.root) == knows {
            changes.changed().await.ok();
        }
    }

    /// The versions up to the newest head whose tags are set. If any is a head, it waits for that.
    async fn take_servable(
        &self,
        waiting: &mut Vec<Sealed>,
        fresh: &mut mpsc::UnboundedReceiver<Sealed>,
    ) -> Vec<Sealed> {
        loop {
            let is_last_call = fresh.is_closed();
            waiting.extend(std::iter::from_fn(|| fresh.try_recv().ok()));
            let is_servable = |one: &Sealed| one.was_head && self.publisher.may_serve(&one.root);
            match (waiting.iter().rposition(is_servable), waiting.iter().rfind(|one| one.was_head))
            {
                (Some(newest), _) => return waiting.drain(..=newest).collect(),
                (None, Some(last)) if !is_last_call => {
                    self.publisher.ask_for_tags(&last.root).await
                }
                (None, _) => return std::mem::take(waiting),
            }
        }
    }

    async fn commit(
        &self,
        versions: Vec<Sealed>,
        current: Option<&Root>,
        served: Option<&Root>,
        replaces: Option<ObjectRef>,
    ) -> Result<IndexState> {
        let (mut older, started) = (Vec::<(Root, _)>::new(), Instant::now());
        for version in versions {
            version.root.check_distinct().map_err(|error| Error::Bug(error.to_string()))?;
            version.stored.await??;
            older.retain(|(earlier, _)| !is_alike(earlier, &version.root));
            older.push((version.root, version.repairs));
        }
        older.retain(|(root, _)| current.is_none_or(|current| !is_alike(current, root)));
        let repaired: Vec<_> = older.iter().filter_map(|(_, repairs)| *repairs).collect();
        let mut older: Vec<_> = older.into_iter().map(|(root, _)| root).collect();
        older.iter_mut().for_each(|root| root.take_slots_after(served.or(current)));
        let publication = Publication { current, replaces, older: &older, repaired: &repaired };
        let published = self.send(publication).await;
        if let Err(VersionError::Collected(objects)) = &published {
            self.site.note_damage(objects.iter().copied());
        }
        let state = published?;
        if let Some(root) = current {
            let (snapshot, segments) = (root.snapshot_id(), root.segments.len());
            let (older, took) = (older.len(), started.elapsed());
            tracing::info!(snapshot, segments, older, ?took, "published");
        }
        let versions = older.len() as u64 + u64::from(current.is_some());
        metrics::counter!("lakepin_versions_published_total").increment(versions);
        Ok(state)
    }
}

/// `root` with the slots that follow from the `served` version's, unless it is that version.
fn successor(served: Option<&Root>, mut root: Root) -> Option<Root> {
    if let Some(served) = served {
        root.segment_slots.clone_from(&served.segment_slots);
        root.run_slots.clone_from(&served.run_slots);
        if root == *served {
            return None;
        }
    }
    root.take_slots_after(served);
    Some(root)
}

fn is_alike(one: &Root, other: &Root) -> bool {
    (one.snapshot, one.definition) == (other.snapshot, other.definition)
}
