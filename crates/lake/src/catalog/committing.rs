//! The one way to a commit, on which the permit judges the very state of the table that is changed.

use std::sync::Arc;

use futures::future::BoxFuture;
use iceberg::spec::MAIN_BRANCH;
use iceberg::{TableRequirement, TableUpdate};

use super::Catalog;
use crate::backend::{Review, limited};
use crate::{Error, Result, Table, TableMetadata};

/// Writers that get in before so many tries in a row never pause.
const JUDGED_TRIES: usize = 4;

/// Says why a table may get no commit, if it may not. It gets none either while this fails.
pub(super) type Permit =
    Arc<dyn Fn(Table) -> BoxFuture<'static, Result<Option<String>>> + Send + Sync>;

/// Fits a commit's updates to the very state of the table that they are about to change.
pub type Replan = Arc<dyn Fn(&TableMetadata, &[TableUpdate]) -> Vec<TableUpdate> + Send + Sync>;

impl Catalog {
    /// Applies `updates` to the table as it is now, provided that it is still the same table and
    /// meets `requirements`. Fails with [`Error::Conflict`] if not, with [`Error::Denied`] if it is not
    /// [permitted](Self::permitting), has a [risk](Table::risk_of_commits) or is refused by the catalog, and
    /// with [`Error::CommitUnknown`] if there is no telling.
    ///
    /// It is a conflict too if the table has changed so that the commit is no longer permitted.
    pub async fn commit(
        &self,
        table: &Table,
        mut requirements: Vec<TableRequirement>,
        updates: Vec<TableUpdate>,
    ) -> Result<Table> {
        if let Some(objection) = self.objection_to(table).await? {
            return Err(Error::Denied(objection));
        }
        requirements.push(TableRequirement::UuidMatch { uuid: table.metadata.uuid() });
        match self.has_races() || self.permit.is_none() {
            true => self.send(table, &requirements, &updates).await,
            false => self.send_on_a_judged_head(table, &requirements, &updates).await,
        }
    }

    /// A server applies the updates to a state that we never see, and can only be told which head that has.
    ///
    /// Beside writers that never pause, no commit could land so. The last try then follows its judgement
    /// without that condition, since any commit to such a table meets a writer that it could not judge.
    async fn send_on_a_judged_head(
        &self,
        table: &Table,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<Table> {
        let mut judged = table.clone();
        for _ in 0..JUDGED_TRIES {
            let head = judged.metadata.current_snapshot_id();
            let unmoved = TableRequirement::RefSnapshotIdMatch {
                r#ref: MAIN_BRANCH.into(),
                snapshot_id: head,
            };
            let conflict =
                match self.send(&judged, &[requirements, &[unmoved]].concat(), updates).await {
                    Err(conflict @ Error::Conflict(_)) => conflict,
                    outcome => return outcome,
                };
            match self.discovery.load(&table.name).await {
                Ok(now) if now.metadata.current_snapshot_id() != head => judged = now,
                _ => return Err(conflict),
            }
            self.require_permit_still(&judged).await?;
        }
        self.send(&judged, requirements, updates).await
    }

    async fn send(
        &self,
        table: &Table,
        requirements: &[TableRequirement],
        updates: &[TableUpdate],
    ) -> Result<Table> {
        let (name, review) = (&table.name, Some(self.review_of(table.clone())));
        let known = self.loader.known(name);
        let commit =
            self.loader.backend.commit_reviewed(name, known, requirements, updates, review);
        // A command that gave up would exit, and so stop renewing a lock that it may hold.
        let loaded = match self.is_command {
            true => commit.await,
            false => limited(commit, Error::CommitUnknown).await,
        };
        self.discovery.remember(name, loaded?).await
    }

    fn review_of(&self, table: Table) -> Review {
        let catalog = self.clone();
        Arc::new(move |location, metadata, updates| {
            let (catalog, metadata_location) = (catalog.clone(), location.into());
            let now =
                Table { refs: metadata.refs.clone(), metadata, metadata_location, ..table.clone() };
            Box::pin(async move {
                catalog.require_permit_still(&now).await?;
                let replanned = catalog.replan.map(|replan| replan(&now.metadata, &updates));
                Ok(replanned.unwrap_or(updates))
            })
        })
    }

    async fn objection_to(&self, table: &Table) -> Result<Option<String>> {
        let objection = match &self.permit {
            Some(permit) => permit(table.clone()).await?,
            None => None,
        };
        Ok(objection.or_else(|| table.risk_of_commits.map(|risk| risk.to_string())))
    }

    /// This is no denial, since the catalog has refused nothing. The caller reads the table again, and
    /// then sees the objection itself.
    async fn require_permit_still(&self, now: &Table) -> Result<()> {
        self.objection_to(now).await?.map_or(Ok(()), |objection| Err(Error::Conflict(objection)))
    }
}
