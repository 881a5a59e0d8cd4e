//! Chooses the index version that answers a query.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, SubsecRound, Utc};
use iceberg::spec::MAIN_BRANCH;
use lakepin_blocks::ObjectRef;
use lakepin_version::Resolution::{Aside, NotIndexedYet, Unknown, Untraced};
use lakepin_version::{Resolution, VersionEntry, WantedSnapshot};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::api::{ErrorCode, NO_SUCH_REF, QueryError, SnapshotChoice};
use crate::failure::{Failure, Result};
use crate::follow::{DatedVersion, FollowedTable, Freshness, Staleness, TableState};
use crate::mount::Version;
use crate::node::Node;

/// How long a node that has just met a table waits to hear of a fresh version.
const STARTING_WAIT: Duration = Duration::from_secs(1);
const RESOLVE_EVERY: Duration = Duration::from_millis(500);
/// A question to the catalog that has been open for this long outdates the answer before it.
const UNANSWERED_AFTER: Duration = Duration::from_secs(1);
/// How far a client's or a writer's clock may be ahead of this node's.
const CLOCK_SLACK: Duration = Duration::from_secs(60);

impl Node {
    pub(super) async fn take_version(
        &self,
        table: &Arc<FollowedTable>,
        choice: Option<&SnapshotChoice>,
        deadline: Instant,
    ) -> Result<Arc<Version>> {
        Ok(self.take_version_after(table, choice, Freshness::default(), None, deadline).await?.0)
    }

    /// The same for a request's `freshness`, or once a file of the version with the root `lost` is gone.
    /// That version comes again only if the latest state still names it, so that the indexers will repair it.
    pub(super) async fn take_version_after(
        &self,
        table: &Arc<FollowedTable>,
        choice: Option<&SnapshotChoice>,
        freshness: Freshness,
        mut lost: Option<ObjectRef>,
        deadline: Instant,
    ) -> Result<DatedVersion> {
        table.observer.uses.note();
        let wanted = match choice {
            None => return self.proving(table, freshness, fresh(table, freshness, deadline)).await,
            Some(SnapshotChoice::AtLeast(id)) => {
                let taken = Box::pin(self.at_least(table, id.0, freshness, deadline));
                return self.proving(table, freshness, taken).await;
            }
            Some(SnapshotChoice::Exact(id)) => WantedSnapshot::Exact(id.0),
            Some(SnapshotChoice::Ref(name)) => WantedSnapshot::Ref(name.clone()),
            Some(SnapshotChoice::AsOf(time)) => WantedSnapshot::AsOf(time.timestamp_millis()),
        };
        if let (WantedSnapshot::Exact(id), Some(version)) =
            (&wanted, table.subscribe().borrow().fresh())
            && version.snapshot_id() == Some(*id)
            && lost.is_none()
        {
            return Ok((version.clone(), Staleness::default()));
        }
        let mounted = match wanted {
            WantedSnapshot::Exact(id) if lost.is_none() => table.mounted.chosen_for(id),
            _ => None,
        };
        let named = async {
            loop {
                let resolution = match lost {
                    None => table.observer.resolve(&wanted).await?,
                    Some(_) => table.observer.resolve_anew(&wanted).await?,
                };
                if let Some(SnapshotChoice::AsOf(time)) = choice {
                    // Only now is the table's last commit known.
                    check_past(*time, table.subscribe().borrow().last_commit())?;
                }
                let Resolution::Root(VersionEntry { root, .. }) = resolution else {
                    return Err(refusal(table, &wanted, resolution));
                };
                match table.version(root).await {
                    Err(Failure::IndexLost(_)) if lost != Some(root) => lost = Some(root),
                    Ok(version) if !matches!(wanted, WantedSnapshot::Ref(_)) => {
                        table.mounted.note_chosen(&version);
                        return Ok(version);
                    }
                    version => return version,
                }
            }
        };
        let late = |_| {
            ErrorCode::DeadlineExceeded.because("the snapshot was not found within the deadline")
        };
        let found = Box::pin(or_mounted(table, named, mounted, deadline));
        Ok((timeout_at(deadline, found).await.map_err(late)??, Staleness::default()))
    }

    /// Waits until a version is `taken`. The usual reads are too rare to prove a strict `freshness`, and
    /// in a large cluster too rare to wait for.
    async fn proving(
        &self,
        table: &FollowedTable,
        freshness: Freshness,
        taken: impl Future<Output = Result<DatedVersion>>,
    ) -> Result<DatedVersion> {
        let read = async {
            match freshness.is_strict() {
                true => Box::pin(self.keep_reading(table)).await,
                false => Box::pin(table.observer.check_versions_now()).await,
            }
        };
        tokio::select! {
            biased;
            taken = taken => taken,
            never = read => match never {},
        }
    }

    /// Has the catalog read again and again, which renews the proof of the served version.
    async fn keep_reading(&self, table: &FollowedTable) -> Infallible {
        loop {
            _ = table.observer.resolve(&WantedSnapshot::Ref(MAIN_BRANCH.to_owned())).await;
            sleep(RESOLVE_EVERY).await;
        }
    }

    /// Waits for a fresh version of snapshot `id` or a descendant.
    async fn at_least(
        &self,
        table: &Arc<FollowedTable>,
        id: i64,
        freshness: Freshness,
        deadline: Instant,
    ) -> Result<DatedVersion> {
        let wanted = WantedSnapshot::AtLeast(id);
        let mut state = table.subscribe();
        let descendant = |state: &TableState| {
            state
                .within(freshness)
                .filter(|(version, _)| version.descends_from(id) && state.is_on_main(version))
        };
        let served = async {
            state
                .wait_for(|state| descendant(state).is_some())
                .await
                .ok()
                .and_then(|state| descendant(&state))
        };
        let (mut cause, mut asked_at) = (None, None);
        // A root names only its recent ancestors, and cannot tell of a rollback.
        let resolved = async {
            loop {
                asked_at = Some(Instant::now());
                let resolution = table.observer.resolve(&wanted).await;
                (cause, asked_at) = (None, None);
                match resolution {
                    Ok(Resolution::Root(newest)) => {
                        let served = self.served_descendant(table, id, newest, freshness).await;
                        if let Some((version, staleness)) = served {
                            version.note_ancestor(id);
                            return Ok((version, staleness));
                        }
                        continue;
                    }
                    Ok(resolution @ (Unknown | NotIndexedYet(_) | Aside(_) | Untraced)) => {
                        cause = Some(refusal(table, &wanted, resolution));
                    }
                    Ok(resolution) => return Err(refusal(table, &wanted, resolution)),
                    Err(failure) if failure.ends_table() => return Err(failure),
                    Err(failure) => cause = Some(failure),
                }
                sleep(RESOLVE_EVERY).await;
            }
        };
        let taken = async {
            tokio::select! {
                biased;
                Some(taken) = served => Ok(taken),
                resolved = resolved => resolved,
            }
        };
        let taken = timeout_at(deadline, taken).await;
        taken.unwrap_or_else(|_| {
            if let Some(silence) = asked_at.map(|at| at.elapsed()).filter(|it| *it > UNANSWERED_AFTER) {
                let silence = silence.as_secs();
                let message = format!(
                    "this node has not served snapshot {id} yet, and has had no answer from the catalog for {silence} s"
                );
                return Err(ErrorCode::CatalogUnavailable.because(message).into());
            }
            let is_the_cause =
                |it: &QueryError| cause.is_none() || it.code == ErrorCode::CatalogUnavailable;
            if let Some(unshown) = state.borrow().unshown().filter(is_the_cause) {
                return Err(unshown.into());
            }
            Err(cause.unwrap_or_else(|| match &*state.borrow() {
                state if state.within(freshness).is_none() => state.staleness(freshness).into(),
                state => state.behind(format!("this node does not serve snapshot {id} yet")).into(),
            }))
        })
    }

    /// The served version, if it descends from snapshot `id` as the `newest` one does, or does so in
    /// a moment. It does not wait for the newest, which one slow owner can hold back for seconds.
    async fn served_descendant(
        &self,
        table: &Arc<FollowedTable>,
        id: i64,
        newest: VersionEntry,
        freshness: Freshness,
    ) -> Option<DatedVersion> {
        let mut state = table.subscribe();
        let served = state.borrow().within(freshness);
        if let Some((served, staleness)) =
            served.filter(|(it, _)| it.snapshot_id() != newest.snapshot_id)
            && let Some(to) = served.snapshot_id()
            && let Ok(Resolution::Root(_)) =
                table.observer.resolve(&WantedSnapshot::Line { from: id, to }).await
            && state
                .borrow()
                .within(freshness)
                .is_some_and(|(it, _)| it.name.root == served.name.root)
        {
            return Some((served, staleness));
        }
        let is_newest = |state: &TableState| {
            state.within(freshness).is_some_and(|(it, _)| it.snapshot_id() == newest.snapshot_id)
        };
        timeout(RESOLVE_EVERY, state.wait_for(is_newest)).await.ok()?.ok()?.within(freshness)
    }
}

/// The version that the catalog has `named`, or the `mounted` one if the catalog gives no answer.
/// A snapshot's rows never change, so only its expiry or a new definition can go unnoticed.
async fn or_mounted(
    table: &FollowedTable,
    named: impl Future<Output = Result<Arc<Version>>>,
    mounted: Option<ObjectRef>,
    deadline: Instant,
) -> Result<Arc<Version>> {
    let Some(root) = mounted else { return named.await };
    match unless_outage(table, named, deadline).await {
        Some(named) => named,
        None => table.version(root).await,
    }
}

/// What was `asked` of the catalog, unless that is down, has been silent, or takes half of the time left.
pub(super) async fn unless_outage<T>(
    table: &FollowedTable,
    asked: impl Future<Output = Result<T>>,
    deadline: Instant,
) -> Option<Result<T>> {
    let is_outage =
        |failure: &Failure| failure.clone().for_client(true).code == ErrorCode::CatalogUnavailable;
    tokio::select! {
        biased;
        _ = timeout((deadline - Instant::now()) / 2, table.observer.catalog_silence()) => None,
        answer = asked => Some(answer).filter(|it| !it.as_ref().is_err_and(is_outage)),
    }
}

pub(super) fn late(_: tokio::time::error::Elapsed) -> QueryError {
    ErrorCode::DeadlineExceeded.because("no answer within the deadline")
}

/// Nobody knows yet which snapshot will be the head at a later time. The table's `last_commit` shows
/// how late it is at least, also to a node whose clock is behind.
fn check_past(time: DateTime<Utc>, last_commit: Option<DateTime<Utc>>) -> Result<()> {
    let now = Utc::now().max(last_commit.unwrap_or_default()).trunc_subsecs(0);
    if time > now + CLOCK_SLACK {
        let cause = format!("{time} lies in the future: it is now {now}");
        return Err(super::plan::bad("snapshot.as_of", cause).into());
    }
    Ok(())
}

/// The served version, once it is proved fresh. This waits only while
/// that is about to happen.
async fn fresh(
    table: &FollowedTable,
    freshness: Freshness,
    deadline: Instant,
) -> Result<DatedVersion> {
    let mut state = table.subscribe();
    let asked_at = Instant::now();
    loop {
        let until = match &*state.borrow_and_update() {
            state if let Some(taken) = state.within(freshness) => return Ok(taken),
            state if state.has_fresh_observation(freshness) || state.fresh().is_some() => deadline,
            state if state.is_starting() => deadline.min(asked_at + STARTING_WAIT),
            state => return Err(state.staleness(freshness).into()),
        };
        if timeout_at(until, state.changed()).await.is_err() {
            return Err(state.borrow().staleness(freshness).into());
        }
    }
}

/// Why `resolution`, which names no root, gives no answer.
fn refusal(table: &FollowedTable, wanted: &WantedSnapshot, resolution: Resolution) -> Failure {
    let behind = |what| table.subscribe().borrow().behind(what);
    let name = match wanted {
        WantedSnapshot::AtLeast(id)
        | WantedSnapshot::Exact(id)
        | WantedSnapshot::Protected(id)
        | WantedSnapshot::Held(id)
        | WantedSnapshot::Line { from: id, .. }
        | WantedSnapshot::Descent { from: id, .. } => {
            format!("snapshot {id}")
        }
        WantedSnapshot::Ref(tag) => format!("the snapshot of ref `{tag}`"),
        WantedSnapshot::AsOf(_) => "the snapshot that was the head at that time".to_owned(),
    };
    Failure::from(match (resolution, wanted) {
        (
            Unknown,
            WantedSnapshot::AtLeast(_) | WantedSnapshot::Line { .. } | WantedSnapshot::Descent { .. },
        ) => behind(format!(
            "the catalog does not have {name} yet, or it expired before an indexer saw it"
        )),
        (Unknown, WantedSnapshot::Exact(_) | WantedSnapshot::Protected(_) | WantedSnapshot::Held(_)) => ErrorCode::NotFound.because(format!(
            "the table has no {name}: it never had, or that expired before an indexer saw it"
        )),
        (Unknown, WantedSnapshot::Ref(tag)) => {
            ErrorCode::NotFound.because(format!("{NO_SUCH_REF} `{tag}`"))
        }
        (Unknown, WantedSnapshot::AsOf(_)) => {
            ErrorCode::NotFound.because("the table had no snapshot at that time")
        }
        (Resolution::Root(_) | Resolution::Protected(_) | NotIndexedYet(_), _) => {
            behind(format!("{name} is not indexed yet"))
        }
        (Untraced, _) => behind(format!(
            "the history between {name} and the head has expired, and is not recovered yet"
        )),
        (Aside(Some(branch)), _) => ErrorCode::IndexBehind.because(format!(
            "{name} is on branch `{branch}`, and not on main yet: ask for it with `exact` or `ref`"
        )),
        (Aside(None), _) => ErrorCode::IndexBehind
            .because(format!("{name} is staged, and not on main yet: ask for it with `exact`")),
        (Resolution::CherryPicked(copy), _) => ErrorCode::SnapshotAbandoned.because(format!(
            "{name} is not on main, where it was cherry-picked as snapshot {copy}: ask for that one"
        )),
        (Resolution::Stranded, _) => ErrorCode::SnapshotAbandoned
            .because(format!("{name} is not on main, and no branch leads to it")),
        (Resolution::Abandoned, _) => {
            ErrorCode::SnapshotAbandoned.because(format!("a rollback abandoned {name}"))
        }
        (Resolution::Expired, WantedSnapshot::AsOf(_)) => ErrorCode::SnapshotExpired.because(
            "the table's history no longer shows a retained snapshot as the head at that time",
        ),
        (Resolution::Expired, WantedSnapshot::AtLeast(_)) => ErrorCode::SnapshotExpired.because(format!(
            "nothing shows that the head descends from {name}: the table was replaced, or the history \
             between them expired before an indexer saw it"
        )),
        (Resolution::Expired, WantedSnapshot::Ref(_)) => {
            ErrorCode::SnapshotExpired.because(format!("{name} has expired, and its tag was lost"))
        }
        (Resolution::Expired, _) => {
            ErrorCode::SnapshotExpired.because(format!("{name} has expired"))
        }
        (Resolution::UnknownDefinition, _) => ErrorCode::NotFound.because(format!(
            "{name} is not kept in this index, so nothing fixes its metric, words and default columns: run \
             `lakepin keep` with the table and that name, or ask for its snapshot with `exact`"
        )),
        (Resolution::LostTag, _) => ErrorCode::NotFound.because(format!(
            "{name} was kept, but its tag was lost: run `lakepin keep` with the table and that name, or \
             forget it with --release"
        )),
        (Resolution::BeforeIndex, _) => {
            ErrorCode::NotFound.because(format!("{name} is older than the index"))
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_that_the_table_has_reached_is_past_whatever_our_clock_says() {
        let (time, hour) = (Utc::now() + Duration::from_secs(7200), Duration::from_secs(3600));
        assert!(check_past(time, Some(time)).is_ok());
        assert!(check_past(time, Some(time - hour)).is_err() && check_past(time, None).is_err());
    }
}
