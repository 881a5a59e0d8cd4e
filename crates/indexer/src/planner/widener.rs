//! Starts from the served version where that lacks only filter or text columns, as after an alter or
//! some changes of the schema.

use std::sync::Arc;

use lakepin_lake::Table;
use lakepin_version::Definition;

use super::Planner;
use super::base::{Base, Target};
use super::supplementer::{Gain, Supplementer};
use super::version::PlannedVersion;
use crate::Result;
use crate::machine::Urgency;
use crate::plan::shape::Shape;

/// Keeps what it has made, for the next version that it is asked to widen.
pub struct Widener<'a> {
    planner: &'a Arc<Planner>,
    definition: &'a Definition,
    urgency: Urgency,
    supplementer: Option<Supplementer>,
}

impl<'a> Widener<'a> {
    /// One that has made nothing yet.
    pub fn new(planner: &'a Arc<Planner>, definition: &'a Definition, urgency: Urgency) -> Self {
        Self { planner, definition, urgency, supplementer: None }
    }

    /// The served version with the columns of `shape` that it lacks, if there are any and it can take them.
    pub async fn widen(&mut self, table: &Table, shape: &Arc<Shape>) -> Result<Option<Base>> {
        let (planner, state) = (self.planner, self.planner.site.state());
        let Some(served) = state.current else { return Ok(None) };
        let Some(mut base) = planner.load(served.root).await? else { return Ok(None) };
        let (root, narrow) = (&base.version.root, shape.narrowed_to(&base.version.root));
        if shape.lacking_in(root).is_empty() || !planner.can_reuse(&narrow, &base.version).await? {
            return Ok(None);
        }
        // An alter that only undoes the last one may find the version that it asks for.
        for entry in state.altered_away().filter(|it| it.snapshot_id == served.snapshot_id) {
            if let Some(earlier) = planner.load(entry.root).await?
                && planner.can_reuse(shape, &earlier.version).await?
            {
                return Ok(Some(earlier));
            }
        }
        // The served version may be far behind, at files that are gone or that it reads otherwise.
        let is_retained = |id| table.metadata.snapshot_by_id(id).is_some();
        if !(root.snapshot_id().is_none_or(is_retained)
            && shape.reads_like(&root.schema, &root.name_mapping)
            && root.segments.iter().all(|entry| entry.files.is_some()))
        {
            let head = table.metadata.current_snapshot();
            let target = Target::new(table, self.definition, narrow, head).await?;
            base = planner.derive(base, &target, self.urgency).await?;
        }
        let PlannedVersion { root, contents, .. } = &base.version;
        let (columns, indexed) = (shape.lacking_in(root), root.columns_in(&shape.schema).fields());
        let new_fields = columns.only(|field| !indexed.contains(&field)).fields();
        let gain = Gain { columns, new_fields };
        self.supplementer.take_if(|it| !it.is_for(&gain, shape));
        let tasks = || planner.tasks(shape, self.urgency, root, contents);
        let supplementer =
            self.supplementer.get_or_insert_with(|| Supplementer::new(gain, tasks()));
        supplementer.supplement(base).await
    }
}
