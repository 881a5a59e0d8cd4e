//! Builds a version outside the pipeline.

use lakepin_version::Root;

use super::base::VersionTarget;
use super::dispatcher::Dispatcher;
use super::reuse::distrust_unread_files;
use super::version::Base;
use crate::Result;
use crate::demand::Urgency;

impl Base {
    /// Goes on to `target`. The result may have holes.
    pub async fn derive(
        self,
        dispatcher: &Dispatcher,
        target: &VersionTarget<'_>,
        urgency: Urgency,
    ) -> Result<Self> {
        let Self { mut version, mut batches } = self;
        distrust_unread_files(&target.shape, &mut version).await?;
        let way = target.way_from(&version, &dispatcher.site.machine).await?;
        let (table, definition) = (target.table, target.definition);
        let mut root = Root::new(table, definition, target.snapshot.map(|s| s.snapshot_id()))?;
        let shape = target.shape.clone();
        let then = target.snapshot.map(|snapshot| definition.as_of(&table.metadata, snapshot));
        let definition = then.as_deref().unwrap_or(definition);
        root.declared_as_written =
            Some(definition.columns_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        root.defaults =
            Some(definition.defaults_served(&table.metadata, &root.snapshot_schema, &shape.schema));
        let tasks = dispatcher.tasks(&shape, urgency, &root, (&version.contents, &version.keys));
        let contents = way.follow(&version.contents, &version.keys, tasks.clone()).await?;
        version.advance(root, &shape, contents);
        batches.push(tasks.batch);
        Ok(Self { version, batches })
    }
}
