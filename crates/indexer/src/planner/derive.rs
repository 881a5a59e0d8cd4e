//! Builds a version outside the pipeline. One that starts from nothing takes its manifests a few at a
//! time, so that the planner never holds all their files.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::Manifest;
use lakepin_version::Root;

use super::Planner;
use super::base::{Base, Target};
use crate::Result;
use crate::machine::Urgency;

/// Assumed of a manifest of version 1 whose files are not counted.
const UNCOUNTED_FILES: u64 = 1000;

impl Planner {
    /// Goes from `base` to `target`.
    pub(super) async fn derive(
        self: &Arc<Self>,
        mut base: Base,
        target: &Target<'_>,
        urgency: Urgency,
    ) -> Result<Base> {
        if !self.takes_steps(&base, target) {
            return self.take_step(base, target, urgency, None).await;
        }
        let (all, mut taken) = (files_in(&target.manifests), 0);
        let mut manifests = target.manifests.iter().sorted_by_key(|it| it.order());
        let mut part = Target { manifests: Vec::new(), ..target.clone() };
        while manifests.len() > 0 {
            let enough = taken + self.site.machine.files_at_once() as u64;
            while taken < enough
                && let Some(manifest) = manifests.next()
            {
                taken += files_in([manifest]);
                part.manifests.push(manifest.clone());
            }
            base = self.take_step(base, &part, urgency, Some(taken as f64 / all as f64)).await?;
        }
        Ok(base)
    }

    /// Whether `base` is empty, and `target` has more files than one transition should take.
    pub(super) fn takes_steps(&self, base: &Base, target: &Target<'_>) -> bool {
        base.version.root.snapshot.is_none()
            && files_in(&target.manifests) > self.site.machine.files_at_once() as u64
    }

    /// Takes one transition. If it is one of several, `target` has this `share` of all files.
    async fn take_step(
        self: &Arc<Self>,
        base: Base,
        target: &Target<'_>,
        urgency: Urgency,
        share: Option<f64>,
    ) -> Result<Base> {
        let Base { mut version, mut batches } = base;
        let transition = target.transition_from(&version).await?;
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
        let mut tasks = tasks.for_transition(&transition).await?;
        let rows_to_come = (tasks.table_rows as f64 * (1.0 / share.unwrap_or(1.0) - 1.0)) as u64;
        let _progress = self.exchange.foresee(urgency, rows_to_come);
        tasks.table_rows += rows_to_come;
        tasks.prefers_large |= share.is_some();
        let prepared = transition.prepare(&version.keys, &version.contents, &tasks).await?;
        let mut contents = prepared.apply(&version.contents, &tasks).await?;
        if share.is_some()
            && let Some(merged) = tasks.merge_ledger(contents.files().runs()).await?
        {
            merged.adopt(&self.site, &mut contents);
        }
        version.advance(root, &shape, contents);
        batches.push(tasks.batch);
        Ok(Base { version, batches })
    }
}

fn files_in<'a>(manifests: impl IntoIterator<Item = &'a Manifest>) -> u64 {
    manifests.into_iter().map(|it| it.live_files().unwrap_or(UNCOUNTED_FILES)).sum()
}
