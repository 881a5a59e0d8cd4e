//! Builds a version outside the pipeline.

use std::sync::Arc;

use lakepin_version::Root;

use super::Planner;
use super::base::{Base, Target};
use crate::Result;
use crate::machine::Urgency;

impl Planner {
    /// Goes from `base` to `target`.
    pub(super) async fn derive(
        self: &Arc<Self>,
        base: Base,
        target: &Target<'_>,
        urgency: Urgency,
    ) -> Result<Base> {
        let Base { mut version, mut batches } = base;
        let way = target.way_from(&version, &self.site.machine).await?;
        let (table, definition) = (target.table, target.definition);
        let mut root = Root::new(table, definition, target.snapshot.map(|s| s.snapshot_id()))?;
        let shape = target.shape.clone();
        let then = target.snapshot.map(|snapshot| definition.as_of(&table.metadata, snapshot));
        let definition = then.as_deref().unwrap_or(definition);
        root.declared_as_written =
            Some(definition.columns_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        root.defaults =
            Some(definition.defaults_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        let tasks = self.tasks(&shape, urgency, &root, &version.contents);
        let contents = way.follow(&version.contents, &version.keys, tasks.clone()).await?;
        version.advance(root, &shape, contents);
        batches.push(tasks.batch);
        Ok(Base { version, batches })
    }
}
