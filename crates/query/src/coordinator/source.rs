//! A request's handle on one snapshot of one table: it finds the version, keeps its files, and replaces it
//! when it is lost.
//!
//! A merge or a repair gives a snapshot a new version, and clean-up then deletes the one before. Work
//! that is under way goes on with the new one, since both hold the same rows at the same addresses.

use std::sync::Arc;

use lakepin_blocks::{ObjectId, ObjectRef, to_bytes};
use lakepin_version::{Resolution, WantedSnapshot};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::reading::view_for;
use super::version_choice::{late, unless_outage};
use crate::api::{ErrorCode, Note, QueryError, Reading, SnapshotChoice, SnapshotId};
use crate::failure::Failure;
use crate::follow::{FollowedTable, Freshness, Staleness};
use crate::limits::SIDE_TABLES;
use crate::mount::View;
use crate::node::Node;

type Result<T> = std::result::Result<T, QueryError>;

/// What a request reads of one table.
#[derive(Clone)]
pub struct Source {
    pub table: Arc<FollowedTable>,
    pub view: View,
    /// The ref that named it. A kept name also keeps its index's definition, which the snapshot's id does not.
    pub tag: Option<String>,
    pub staleness: Staleness,
    /// Whether the table is read as it was before its first snapshot. Any version can stand for that.
    pub is_empty: bool,
    /// Whether the request cannot be tried again on a later snapshot.
    pub is_bound: bool,
    found: HowFound,
}

#[derive(Clone, Copy)]
enum HowFound {
    AsHead,
    ByName,
    /// By an earlier request.
    Before,
}

/// Which snapshot a request asks for.
#[derive(Clone, Default)]
pub struct Wanted {
    pub choice: Option<SnapshotChoice>,
    pub freshness: Freshness,
    /// Each of these refs is used in place of an id for which it still stands.
    pub kept: Vec<String>,
}

/// What a cursor or a batch remembers of a [`Source`]: its version, and what another must share with
/// that to take its place.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub root: ObjectRef,
    /// Whether it is read with its snapshot's own schema.
    pub as_written: bool,
    pub snapshot_id: Option<i64>,
    pub tag: Option<String>,
    /// Stands for that schema, and for how its columns are found and searched.
    pub meaning: ObjectId,
}

/// The refs by which the query that gave this `reading` named its snapshots.
pub fn kept_names(reading: Option<&Reading>) -> Vec<String> {
    let names = reading.into_iter().flat_map(|it| it.notes(Note::Ref));
    names.take(SIDE_TABLES + 1).map(str::to_owned).collect()
}

impl Wanted {
    /// Whether it names one snapshot, which is then read with its own schema.
    pub fn is_named(&self) -> bool {
        !matches!(self.choice, None | Some(SnapshotChoice::AtLeast(_)))
    }

    pub async fn open(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        deadline: Instant,
    ) -> Result<Source> {
        let source = self.find(node, table, None, deadline).await;
        source.map_err(|failure| failure.for_client(self.is_named()))
    }

    /// The same for a request that has read nothing yet. It goes on with any `table` that has taken the name.
    pub async fn open_first(
        &self,
        node: &Node,
        table: &mut Arc<FollowedTable>,
        deadline: Instant,
    ) -> Result<Source> {
        loop {
            match self.open(node, table, deadline).await {
                Err(error) => *table = node.tables.table_after(table, error, deadline).await?,
                source => return source,
            }
        }
    }

    /// The source to start again with, after a `failure` of work on the `last` that has answered nothing yet.
    pub async fn reopen(
        &self,
        node: &Node,
        last: &Source,
        failure: Failure,
        deadline: Instant,
    ) -> Result<Source> {
        let Source { table, view, .. } = last;
        let next = match failure {
            Failure::IndexLost(_) if self.is_named() => {
                let next = self.find(node, table, Some(view.name.root), deadline).await;
                Some(next.map_err(|it| it.for_client(true))?)
                    .filter(|next| next.view.name.root != view.name.root)
            }
            _ if !self.is_named()
                && failure.is_loss()
                && table.moves_on_from(view.name.root, deadline).await =>
            {
                Some(self.open(node, table, deadline).await?)
            }
            _ => None,
        };
        next.ok_or_else(|| last.refusal(failure))
    }

    /// A file of the version with the root `lost` is gone.
    async fn find(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        lost: Option<ObjectRef>,
        deadline: Instant,
    ) -> std::result::Result<Source, Failure> {
        let take = async |choice: Option<SnapshotChoice>| {
            let (version, staleness) = node
                .take_version_after(table, choice.as_ref(), self.freshness, lost, deadline)
                .await?;
            let tag = if let Some(SnapshotChoice::Ref(name)) = choice { Some(name) } else { None };
            let is_bound = self.is_named();
            let found = if is_bound { HowFound::ByName } else { HowFound::AsHead };
            let view = View { version, as_written: is_bound };
            Ok(Source { staleness, is_bound, found, ..Source::found_before(table, view, tag) })
        };
        if let Some(SnapshotChoice::Exact(id)) = self.choice {
            for name in &self.kept {
                let by_name = take(Some(SnapshotChoice::Ref(name.clone())));
                match Box::pin(unless_outage(table, by_name, deadline)).await {
                    Some(Ok(source)) if source.view.snapshot_id() == Some(id.0) => {
                        return Ok(source);
                    }
                    Some(_) => {}
                    None => break,
                }
            }
        }
        take(self.choice.clone()).await
    }
}

impl Origin {
    pub fn new(view: &View, tag: Option<String>) -> Self {
        let meaning = ObjectId::derived(to_bytes(&(view.reading(), view.columns())));
        let (root, snapshot_id) = (view.name.root, view.snapshot_id());
        Self { root, as_written: view.as_written, snapshot_id, tag, meaning }
    }

    /// Goes on with what an earlier request has read, which may be the table while it `is_empty`.
    pub async fn resume(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        is_empty: bool,
        deadline: Instant,
    ) -> Result<Source> {
        table.observer.uses.note();
        let source = match timeout_at(deadline, table.version(self.root)).await.map_err(late)? {
            Ok(version) => {
                let view = View { version, as_written: self.as_written };
                Ok(Source { is_empty, ..Source::found_before(table, view, self.tag.clone()) })
            }
            Err(Failure::IndexLost(lost)) => {
                Box::pin(self.successor(node, table, is_empty, lost, deadline)).await
            }
            Err(failure) => Err(failure),
        };
        source.map_err(|failure| table.refusal(failure, self.snapshot_id, true))
    }

    /// What to go on with, now that a file of this version is `lost`.
    async fn successor(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        is_empty: bool,
        lost: String,
        deadline: Instant,
    ) -> std::result::Result<Source, Failure> {
        let id = self.snapshot_id.filter(|_| !is_empty).map(SnapshotId);
        let by_name = self.tag.clone().filter(|_| id.is_some()).map(SnapshotChoice::Ref);
        let mut cause = "the table's columns or its index have changed".to_owned();
        let mut passing = None;
        for choice in by_name.map(Some).into_iter().chain([id.map(SnapshotChoice::Exact)]) {
            let wanted = Wanted { choice, ..Wanted::default() };
            match wanted.find(node, table, Some(self.root), deadline).await {
                // It is still the snapshot's version, so the indexers will repair it.
                Ok(next) if next.view.name.root == self.root => {
                    return Err(Failure::IndexLost(lost));
                }
                Ok(next) if id.is_none() => {
                    let next = Source::found_before(table, next.view, None);
                    return Ok(Source { is_empty: true, ..next });
                }
                // After a change of the columns, the snapshot's own schema may be the one that was used.
                Ok(next) => {
                    let views = View { as_written: self.as_written, ..next.view }.and_other();
                    if let Some(view) = views.into_iter().find(|view| self.is_like(view)) {
                        return Ok(Source::found_before(table, view, self.tag.clone()));
                    }
                }
                Err(failure) if failure.is_absence() => cause = failure.for_client(true).message,
                // The name may have moved to a snapshot that is not served yet.
                Err(failure) => passing = Some(failure),
            }
        }
        let expired = || ErrorCode::SnapshotExpired.because(format!("{cause}, and {lost}")).into();
        Err(passing.unwrap_or_else(expired))
    }

    fn is_like(&self, view: &View) -> bool {
        let other = Self::new(view, None);
        (other.snapshot_id, other.meaning) == (self.snapshot_id, self.meaning)
    }
}

impl Source {
    /// For a `view` that an earlier request has read.
    pub fn found_before(table: &Arc<FollowedTable>, view: View, tag: Option<String>) -> Self {
        let (table, staleness, found) = (table.clone(), Staleness::default(), HowFound::Before);
        Self { table, view, tag, staleness, is_empty: false, is_bound: true, found }
    }

    /// For an expired snapshot that was served within the hold, whose version still has its files.
    pub async fn lately_served(table: &Arc<FollowedTable>, id: i64) -> Result<Option<Self>> {
        let found = async {
            match table.observer.resolve(&WantedSnapshot::Held(id)).await? {
                Resolution::Root(entry) => table.version(entry.root).await.map(Some),
                _ => Ok(None),
            }
        };
        let version = match found.await {
            Err(Failure::IndexLost(_)) => None,
            found => found.map_err(|failure| failure.for_client(true))?,
        };
        Ok(version
            .map(|version| Self::found_before(table, View { version, as_written: true }, None)))
    }

    /// The same for a request that sends back this `reading`.
    pub fn read_as(&self, reading: Option<&Reading>) -> Result<Self> {
        Ok(Self { view: view_for(reading, &self.view)?, ..self.clone() })
    }

    pub fn origin(&self) -> Origin {
        Origin::new(&self.view, self.tag.clone())
    }

    /// Moves on to another version of the same rows if that can mend a `failure`, and else refuses.
    pub async fn recover(
        &mut self,
        node: &Node,
        failure: Failure,
        deadline: Instant,
    ) -> Result<()> {
        let Failure::IndexLost(lost) = failure else { return Err(self.refusal(failure)) };
        let origin = self.origin();
        let next = Box::pin(origin.successor(node, &self.table, self.is_empty, lost, deadline));
        let Self { view, tag, is_empty, .. } = next.await.map_err(|it| self.refusal(it))?;
        (self.view, self.tag, self.is_empty) = (view, tag, is_empty);
        Ok(())
    }

    /// What the client hears of a `failure` of work on it.
    pub fn refusal(&self, failure: Failure) -> QueryError {
        // No pin keeps the files of a stale snapshot.
        let is_bound = self.is_bound || self.staleness.ms().is_some();
        self.table.refusal(failure, self.view.snapshot_id(), is_bound)
    }

    /// Has its snapshot kept for a cursor's next page, or for a stream.
    pub async fn keep(&self, deadline: Instant) -> Result<()> {
        match self.found {
            HowFound::AsHead => {}
            HowFound::Before => self.table.pins.note_page(&self.view),
            HowFound::ByName => self.table.pins.await_pin(&self.view.version, deadline).await?,
        }
        Ok(())
    }

    /// Asks again for its snapshot to be kept, as work that goes on does.
    pub fn renew_pin(&self) {
        self.table.pins.renew_pin(&self.view);
    }
}
