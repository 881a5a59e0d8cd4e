//! What an index learns from those whose place it takes. The table's tags outlast them, and must not
//! come to mean something else.

use std::sync::Arc;

use itertools::Itertools;
use lakepin_lake::{Catalog, Table};

use crate::error::Result;
use crate::index::Index;
use crate::index::find::{Standing, indexes_of};
use crate::metadata::tags::kept;
use crate::stored::definition::Definition;
use crate::stored::notes::Notes;
use crate::stored::registry::Registration;
use crate::stored::tag_notes::TagNote;

/// The notes of what the tags of `table` have been searched with, for an `heir` that is about to serve it.
pub(crate) async fn inheritance(
    catalog: &Catalog,
    table: &Table,
    heir: &Registration,
) -> Result<Notes> {
    let mut notes = Notes::default();
    for former in predecessors(catalog, table, heir).await? {
        for (name, note) in served_tags(table, &former) {
            let is_its = |it: &&Arc<Definition>| Some(it.id) == note.definition;
            let definition = former.definitions.iter().chain(&former.notes.inherited).find(is_its);
            if !heir.definitions.iter().any(|it| is_its(&it)) {
                let plain = TagNote::new(note.snapshot_id, former.id);
                notes.add_tag(
                    &name,
                    TagNote { definition: note.definition, gives_way: true, ..plain },
                );
                notes.inherit(definition);
            }
        }
    }
    Ok(notes)
}

/// The index that serves `table`, and those that were dropped last while `heir` did not serve it. Each
/// has inherited from the ones before. The table may have had another name then.
async fn predecessors(
    catalog: &Catalog,
    table: &Table,
    heir: &Registration,
) -> Result<Vec<Arc<Registration>>> {
    if let Standing::Owns(index) = Index::find(catalog, table.clone()).await? {
        return Ok(Vec::from_iter(Some(index.registration).filter(|it| it.id != heir.id)));
    }
    let mut dropped = indexes_of(catalog, table).await?;
    let is_new = dropped.iter().all(|it| it.id != heir.id);
    let has_served_on = !is_new && heir.is_live() && heir.binding.name.is_some();
    dropped.retain(|it| !has_served_on && !it.is_live() && it.id != heir.id);
    dropped.retain(|it| it.ended_at_ms() >= heir.ended_at_ms());
    dropped.sort_by_key(|it| it.ended_at_ms());
    let place = |it: &Arc<Registration>| (it.binding.name.clone(), it.binding.addresses.clone());
    Ok(dropped.into_iter().rev().unique_by(place).collect())
}

/// The tags on the snapshots of `table`, once for each definition that `index` may have given them.
fn served_tags(table: &Table, index: &Registration) -> Vec<(String, TagNote)> {
    let (metadata, notes) = (&table.metadata, &index.notes);
    let noted =
        notes.all_tags().filter(|(_, it)| metadata.snapshot_by_id(it.snapshot_id).is_some());
    let mut all = noted.map(|(name, note)| (name.to_owned(), *note)).collect_vec();
    let is_covered = index.latest().covers(metadata);
    // Nodes also serve the tags that no planner has seen.
    for tag in kept(table) {
        let is_head = metadata.current_snapshot_id() == Some(tag.snapshot_id);
        let snapshot = metadata.snapshot_by_id(tag.snapshot_id);
        let Some(snapshot) = snapshot.filter(|it| is_head || is_covered(it)) else { continue };
        let announced = notes.announced.iter().map(|it| &it.takeover);
        let announced =
            announced.filter(|it| it.claims(metadata, snapshot)).map(|it| it.definition);
        let served = notes.definitions_of(metadata, snapshot).into_iter().chain(announced);
        all.extend(served.map(|it| (tag.name.clone(), TagNote::new(tag.snapshot_id, it))));
    }
    all
}
