//! Starts from the served version where that lacks only filter or text columns, as after an alter or
//! some changes of the schema.

use std::sync::Arc;

use lakepin_lake::Table;
use lakepin_version::{Definition, Versions};

use super::base::VersionTarget;
use super::load::VersionLoader;
use super::reuse::can_reuse;
use super::supplementer::{Gain, Supplementer};
use super::version::{Base, PlannedVersion};
use crate::Result;
use crate::demand::Urgency;
use crate::plan::shape::AppliedDefinition;

/// Keeps what it has made, for the next version that it is asked to widen.
pub struct Widener<'a> {
    loader: &'a VersionLoader,
    definition: &'a Definition,
    urgency: Urgency,
    supplementer: Option<Supplementer>,
}

impl<'a> Widener<'a> {
    /// One that has made nothing yet.
    pub fn new(loader: &'a VersionLoader, definition: &'a Definition, urgency: Urgency) -> Self {
        Self { loader, definition, urgency, supplementer: None }
    }

    /// The served version with the columns of `shape` that it lacks, if there are any and it can take them.
    pub async fn widen(
        &mut self,
        table: &Table,
        shape: &Arc<AppliedDefinition>,
    ) -> Result<Option<Base>> {
        let (loader, site) = (self.loader, self.loader.site());
        let state = site.state();
        let Some(served) = state.current else { return Ok(None) };
        let Some(mut base) = loader.load(served.root).await? else { return Ok(None) };
        let (root, narrow) = (&base.version.root, shape.narrowed_to(&base.version.root));
        if shape.lacking_in(root).is_empty() || !can_reuse(site, &narrow, &base.version).await? {
            return Ok(None);
        }
        // An alter that only undoes the last one may find the version that it asks for.
        for entry in state.altered_away().filter(|it| it.snapshot_id == served.snapshot_id) {
            if let Some(earlier) = loader.load(entry.root).await?
                && can_reuse(site, shape, &earlier.version).await?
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
            let target = VersionTarget::new(table, self.definition, narrow, head).await?;
            base = base.derive(&loader.dispatcher, &target, self.urgency).await?;
        }
        let PlannedVersion { root, contents, keys } = &base.version;
        let gain = Gain::of(root, shape);
        self.supplementer.take_if(|it| !it.is_for(&gain, shape));
        let tasks = || loader.dispatcher.tasks(shape, self.urgency, root, (contents, keys));
        let supplementer =
            self.supplementer.get_or_insert_with(|| Supplementer::new(gain, tasks()));
        supplementer.supplement(base).await
    }
}

/// The best start for a version of the table's `head`.
pub async fn base_for_head(
    loader: &VersionLoader,
    head: &VersionTarget<'_>,
    at_hand: Vec<Base>,
    urgency: Urgency,
) -> Result<Base> {
    let VersionTarget { table, definition, snapshot, .. } = *head;
    let mut state = loader.site().state();
    let versions = Versions::load_what_is_left(&mut state, &loader.site().store).await?;
    let mut base = head.choose_base(loader, at_hand, state.current.as_slice(), &versions).await?;

    // If a column was dropped after the head was written, `exact` still needs it for the head.
    let mut wide = head.clone();
    if let Some(written_with) =
        snapshot.and_then(|one| table.metadata.schema_by_id(one.schema_id()?))
    {
        let as_written = AppliedDefinition::new(table, definition, written_with)?;
        wide.shape = head.shape.with_dropped(table, &as_written.columns)?;
    }
    // An alter has tried this already, and for as long as the served version moved on.
    if base.version.root.snapshot.is_none() && urgency == Urgency::Fresh {
        let widened = Widener::new(loader, definition, urgency).widen(table, &wide.shape).await?;
        base = widened.unwrap_or(base);
    }
    if wide.shape.columns != head.shape.columns
        && (base.version.root.snapshot.is_none()
            || can_reuse(loader.site(), &wide.shape, &base.version).await?)
    {
        return base.derive(&loader.dispatcher, &wide, urgency).await;
    }
    Ok(base)
}
