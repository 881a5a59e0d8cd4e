//! A query that is asked again names its snapshots by their ids, but only a tag keeps an index's definition.

use std::sync::Arc;

use lakepin_blocks::ObjectRef;
use tokio::time::Instant;

use super::pin::unless_outage;
use crate::api::{Note, Reading, SearchRequest, SnapshotChoice};
use crate::failure::Result;
use crate::follow::{FollowedTable, Freshness, Pinned};
use crate::limits::SIDE_TABLES;
use crate::node::Node;

/// The refs by which a query first named its snapshots.
#[derive(Debug, Clone, Default)]
pub struct KeptNames(pub Vec<String>);

impl KeptNames {
    pub fn of(reading: Option<&Reading>) -> Self {
        let names = reading.into_iter().flat_map(|it| it.notes(Note::Ref));
        Self(names.take(SIDE_TABLES + 1).map(str::to_owned).collect())
    }

    /// Whether `request` names a snapshot by its id that it first named by a ref.
    pub fn may_stand_in(request: &SearchRequest) -> bool {
        matches!(request.snapshot, Some(SnapshotChoice::Exact(_)))
            && request.reading.as_ref().is_some_and(Reading::has_refs)
    }

    /// Pins `choice`, by one of these names if that still stands for its snapshot. Also returns what chose it.
    pub async fn pin(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        choice: Option<SnapshotChoice>,
        freshness: Freshness,
        deadline: Instant,
    ) -> Result<(Pinned, Option<SnapshotChoice>)> {
        self.pin_after(node, table, choice, freshness, None, deadline).await
    }

    /// The same once a file of the version with the root `lost` is gone.
    pub async fn pin_after(
        &self,
        node: &Node,
        table: &Arc<FollowedTable>,
        choice: Option<SnapshotChoice>,
        freshness: Freshness,
        lost: Option<ObjectRef>,
        deadline: Instant,
    ) -> Result<(Pinned, Option<SnapshotChoice>)> {
        if let Some(SnapshotChoice::Exact(id)) = choice {
            for name in &self.0 {
                let by_name = Some(SnapshotChoice::Ref(name.clone()));
                let asked = node.pin_after(table, by_name.as_ref(), freshness, lost, deadline);
                let Some(pinned) = Box::pin(unless_outage(table, asked, deadline)).await else {
                    break;
                };
                if let Some(pinned) = pinned.ok().filter(|it| it.0.snapshot_id() == Some(id.0)) {
                    return Ok((pinned, by_name));
                }
            }
        }
        Ok((node.pin_after(table, choice.as_ref(), freshness, lost, deadline).await?, choice))
    }
}
