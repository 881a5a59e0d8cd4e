//! The version on which a cursor or a batch began, and the one that takes its place.
//!
//! A merge or a repair gives a snapshot a new version, and clean-up then deletes the one before. Work
//! that is under way goes on with the new one, since both hold the same rows at the same addresses.

use std::sync::Arc;

use lakepin_blocks::{ObjectId, ObjectRef, to_bytes};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::api::{ErrorCode, SnapshotChoice, SnapshotId};
use crate::failure::{Failure, Result};
use crate::follow::{FollowedTable, Freshness};
use crate::mount::Version;
use crate::node::Node;

/// A version, and what another must share with it to take its place.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Origin {
    pub root: ObjectRef,
    /// Whether it is read with its snapshot's own schema.
    pub as_written: bool,
    pub snapshot_id: Option<i64>,
    /// A kept name also keeps its index's definition, which the snapshot's id does not.
    pub tag: Option<String>,
    /// Stands for that schema, and for how its columns are found and searched.
    pub meaning: ObjectId,
}

/// What a query searches.
#[derive(Clone, Copy)]
pub struct Searched<'a> {
    pub version: &'a Arc<Version>,
    /// Whether it is read with its snapshot's own schema.
    pub as_written: bool,
    /// The ref that named it.
    pub tag: Option<&'a str>,
}

impl Origin {
    pub fn new(version: &Version, as_written: bool, tag: Option<String>) -> Self {
        let columns = (version.reading(as_written), version.columns(as_written));
        let meaning = ObjectId::derived(to_bytes(&columns));
        let (root, snapshot_id) = (version.name.root, version.snapshot_id());
        Self { root, as_written, snapshot_id, tag, meaning }
    }

    /// What a query on this `version` of it searches.
    pub fn searched<'a>(&'a self, version: &'a Arc<Version>) -> Searched<'a> {
        Searched { version, as_written: self.as_written, tag: self.tag.as_deref() }
    }

    /// The version to go on with, now that a file of this one is `lost`.
    pub async fn successor(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        lost: &str,
        deadline: Instant,
    ) -> Result<(Arc<Version>, Self)> {
        let exact = self.snapshot_id.map(|id| SnapshotChoice::Exact(SnapshotId(id)));
        let mut cause = "the table's columns or its index have changed".to_owned();
        let mut passing = None;
        for choice in self.tag.clone().map(SnapshotChoice::Ref).into_iter().chain(exact) {
            let pinned = node
                .pin_after(table, Some(&choice), Freshness::default(), Some(self.root), deadline)
                .await
                .map(|(version, _)| version);
            let version = match pinned {
                Ok(version) => version,
                Err(failure) if failure.is_absence() => {
                    cause = failure.for_client(true).message;
                    continue;
                }
                // The name may have moved to a snapshot that is not served yet.
                Err(failure) => {
                    passing = Some(failure);
                    continue;
                }
            };
            if version.name.root == self.root {
                // It is still the snapshot's version, so the indexers will repair it.
                return Err(Failure::IndexLost(lost.to_owned()));
            }
            // After a change of the columns, the snapshot's own schema may be the one that was used.
            let origins = [self.as_written, !self.as_written].into_iter();
            let mut origins = origins.map(|it| Self::new(&version, it, self.tag.clone()));
            let wanted = (self.snapshot_id, self.meaning);
            if let Some(origin) = origins.find(|it| (it.snapshot_id, it.meaning) == wanted) {
                return Ok((version, origin));
            }
        }
        let expired = || ErrorCode::SnapshotExpired.because(format!("{cause}, and {lost}")).into();
        Err(passing.unwrap_or_else(expired))
    }
}

pub fn tag_of(choice: &Option<SnapshotChoice>) -> Option<String> {
    if let Some(SnapshotChoice::Ref(name)) = choice { Some(name.clone()) } else { None }
}
